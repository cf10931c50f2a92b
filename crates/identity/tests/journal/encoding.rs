//! The bytes of facts: one encoding, fixed vectors, later versions and damage.

use lanternpost_identity::*;
use rand::prelude::*;
use serde_json::json;

use crate::cast::Store;
use crate::forge;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");

/// Replays the published vectors from their bytes alone, as a second client would.
#[test]
fn the_published_vectors_hold() {
    let vectors: serde_json::Value =
        serde_json::from_str(&std::fs::read_to_string(VECTORS).unwrap()).unwrap();
    let account = serde_json::from_value(vectors["account"].clone()).unwrap();
    let mut reader = crate::cast::Actor::new(
        account,
        serde_json::from_value(vectors["reader_seed"].clone()).unwrap(),
    );
    for step in vectors["steps"].as_array().unwrap() {
        let full: FullFact =
            postcard::from_bytes(&hex::decode(step["bytes"].as_str().unwrap()).unwrap()).unwrap();
        assert_eq!(&take(&mut reader, &full), step);
    }
    assert_eq!(reader.journal.len(), 6);
}

fn take(reader: &mut crate::cast::Actor, full: &FullFact) -> serde_json::Value {
    reader.take(std::slice::from_ref(full));
    let (journal, id) = (&reader.journal, full.fact.id());
    json!({
        "bytes": hex::encode(postcard::to_stdvec(full).expect("it encodes")),
        "id": id,
        "epoch_secret": reader.ring.secret(&reader.kv, id),
        "epoch_root": journal.root_at(id),
        "members": journal.members(),
        "tree": journal.tree(),
        "root": journal.root(),
        "sending_epoch": journal.sending_epoch(),
        "key_check": reader.ring.key_check(&reader.kv, journal),
    })
}

#[test]
#[ignore = "rewrites the vectors: only for a new fact version"]
fn write_vectors() {
    let (mut store, [mut a, b, t], _) = Store::with_members(0, Policy::default());
    store.commit(
        &[&b, &a],
        Change::PolicyChanged { policy: Policy { grant: 1, revoke: 1 }, recovery: None },
    );
    store.commit(&[&a], Change::remove([t.id()]));
    store.commit(&[a.sync(&store)], Change::EpochRotated);
    let mut reader = crate::cast::Actor::new(a.ring.account(), a.ring.keys().clone());
    let steps: Vec<_> = store.log.iter().map(|full| take(&mut reader, full)).collect();
    let vectors =
        json!({ "account": a.ring.account(), "reader_seed": a.ring.keys(), "steps": steps });
    std::fs::write(VECTORS, format!("{vectors:#}\n")).unwrap();
}

#[test]
fn only_the_canonical_encoding_parses() {
    let (mut store, [a], _) = Store::with_members(1, Policy::default());
    let bytes = store.sign(&[&a], Change::EpochRotated).fact.bytes().to_vec();
    let padded_length = [&bytes[..33], &[0x81, 0], &bytes[34..]].concat();
    for other in [[&bytes[..], &[0]].concat(), padded_length, bytes[..bytes.len() - 1].to_vec()] {
        assert_eq!(Fact::sign_bytes(other, a.ring.keys()), Err(Invalid::Malformed));
    }
}

#[test]
fn a_later_version_from_a_holder_stops_sending_for_good() {
    let (mut store, [mut a], _) = Store::with_members(2, Policy::default());
    let (epoch, stranger) = (a.journal.sending_epoch().unwrap(), forge::keys(0));
    for (author, stops) in [(&stranger, false), (&a.ring.keys().clone(), true)] {
        let bytes =
            postcard::to_stdvec(&(2u8, a.ring.account(), vec![epoch], author.id(), "anything"))
                .unwrap();
        let fact = Fact::sign_bytes(bytes, author).unwrap();
        a.journal.insert(&mut a.kv, [fact.clone()]);
        let journal = Journal::load(&a.kv, a.ring.account()).unwrap();
        assert_eq!((journal.needs_upgrade(), journal.is_safe_epoch(epoch)), (stops, !stops));
        assert!(store.admit(&[FullFact { fact, secrets: store.log[0].secrets.clone() }]).is_err());
    }
}

#[test]
fn a_key_that_anyone_can_sign_for_is_not_enrolled() {
    let (mut store, [a], _) = Store::with_members(3, Policy::default());
    let (mut identity, mut consent) =
        (DeviceId::default(), lanternpost_crypto::Signature::default());
    (identity.0[0], consent.0[0]) = (1, 1);
    assert!(identity.key().verify("any", b"thing", &consent));
    let weak = Enrolment { id: identity, kem: a.ring.keys().kem().public().clone(), consent };
    assert_eq!(store.try_sign(&[&a], Change::DeviceAdded(weak)), Err(Invalid::WeakKey));
}

/// Damages real facts and signs them again, so that the damage gets past the author's signature.
#[test]
fn damaged_facts_never_panic_and_a_refusal_changes_nothing() {
    let (mut store, [a, b, _], _) = Store::with_members(4, Policy::default());
    let changes = [
        store.newcomer().joining(),
        Change::remove([b.id()]),
        Change::PolicyChanged { policy: Policy::default(), recovery: None },
    ];
    let mut samples = changes.map(|change| store.sign(&[&a, &b], change)).to_vec();
    samples.extend([store.log[0].clone(), store.sign(&[&a], Change::EpochRotated)]);
    let (mut parsed, pristine) = (0, (store.journal.clone(), store.kv.clone()));
    for _ in crate::properties::seeds(20_000) {
        let FullFact { fact, secrets } = samples.choose(&mut store.rng).unwrap().clone();
        let (mut bytes, rng) = (fact.bytes().to_vec(), &mut store.rng);
        for _ in 0..rng.random_range(1..3) {
            let reach = if rng.random() { 140 } else { bytes.len() };
            let at = rng.random_range(0..reach);
            match rng.random_range(0..6) {
                0 => bytes.insert(at, rng.random()),
                1 => _ = bytes.remove(at),
                2 => bytes[at] = rng.random_range(0..5),
                _ => bytes[at] = rng.random(),
            }
        }
        let Ok(fact) = Fact::sign_bytes(bytes, a.ring.keys()) else { continue };
        parsed += 1;
        let mut reader = b.clone();
        let full = [FullFact { fact, secrets }];
        reader.take(&full);
        if store.admit(&full).is_ok() {
            assert_eq!(reader.journal.root(), store.journal.root());
            (store.journal, store.kv) = pristine.clone();
        }
    }
    assert!(parsed > 100);
}

#[test]
fn a_name_that_could_pass_for_another_is_invalid() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mut create = |name: &str| {
        create_account(name, Policy::default(), &forge::keys(0), &forge::keys(1), b"", &mut rng)
            .err()
    };
    for name in ["", "Ada", "\u{430}da", "ada ", "-ada", "a\u{200b}da", &"a".repeat(65)] {
        assert_eq!(create(name), Some(Invalid::BadName));
    }
    assert_eq!([create("7ada.l_b-c"), create(&"a".repeat(64))], [None, None]);
}

#[test]
fn a_later_version_that_the_store_lacks_stops_an_account_only_while_its_signer_is_in() {
    let (mut store, [mut a, thief], _) = Store::with_members(2, Policy::default());
    let (account, epoch) = (a.ring.account(), a.journal.sending_epoch().unwrap());
    let later = (2u8, account, vec![epoch], thief.id(), "anything");
    let fact = Fact::sign_bytes(postcard::to_stdvec(&later).unwrap(), thief.ring.keys()).unwrap();
    a.journal.insert(&mut a.kv, [fact]);
    a.journal.forget_later_facts(&mut a.kv);
    assert!(a.journal.needs_upgrade());

    store.commit(&[&thief], Change::remove([thief.id()]));
    assert!(a.sync(&store).journal.needs_upgrade(), "the store may hold it");
    a.journal.forget_later_facts(&mut a.kv);
    assert!(!Journal::load(&a.kv, account).unwrap().needs_upgrade());
}
