//! Who can open which epochs (K1, K2, K5).

use lanternpost_crypto::{Seal, Secret};
use lanternpost_identity::*;
use rand::prelude::*;

use crate::cast::{Actor, Store};
use crate::properties::seeds;

/// A rotation by `thief` whose secrets have been spoiled before signing.
fn spoiled(
    store: &mut Store,
    thief: &Actor,
    spoil: impl Fn(&mut FactSecrets, &mut Store),
) -> FullFact {
    let FullFact { fact, mut secrets } = store.sign(&[thief], Change::EpochRotated);
    spoil(&mut secrets, store);
    signed_again(&fact, secrets, thief)
}

fn signed_again(fact: &Fact, secrets: FactSecrets, thief: &Actor) -> FullFact {
    let bytes = [&fact.bytes()[..fact.bytes().len() - 32], &secrets.hash().0].concat();
    FullFact { fact: Fact::sign_bytes(bytes, thief.ring.keys()).expect("it is canonical"), secrets }
}

fn junk_links(secrets: &mut FactSecrets, _: &mut Store) {
    secrets.links.iter_mut().for_each(|link| link.wrapped[30] ^= 1);
}

fn junk_seals(secrets: &mut FactSecrets, store: &mut Store) {
    secrets.seals.iter_mut().for_each(|(_, seal)| *seal = Seal::junk(&mut store.rng));
}

#[test]
fn junk_links_do_not_cut_a_new_device_off_from_history() {
    let (mut store, [mut a, t], _) = Store::with_members(1, Policy::default());
    let junk = spoiled(&mut store, &t, junk_links);
    store.admit(&[junk]).unwrap();
    let mut c = store.newcomer();
    store.commit(&[a.sync(&store)], c.joining());
    c.sync(&store);
    assert!(store.journal.ids().all(|epoch| c.opens(epoch)));
    assert_eq!(c.ring.note(&c.kv, store.used[0]).unwrap(), b"first");
    assert_eq!(
        store.sign(&[&c], Change::EpochRotated).secrets.links.len(),
        1,
        "the gap is mended once"
    );
}

#[test]
fn a_long_run_of_epochs_takes_no_false_secret_from_a_link() {
    let (mut store, [mut a, mut t], _) = Store::with_members(5, Policy::default());
    for number in 0..150 {
        let mut full = store.sign(&[&t], Change::EpochRotated);
        if number == 100 {
            let mut trial = store.rebuilt(&t);
            trial.take(std::slice::from_ref(&full));
            let secret = trial.ring.secret(&trial.kv, full.fact.id()).unwrap();
            let (link, lie) = (&mut full.secrets.links[0], Secret::generate(&mut store.rng));
            let key = secret.derive("lanternpost epoch link key", &[]);
            assert!(key.open_wrapped(&link.epoch.0, &link.wrapped).is_some());
            link.wrapped = key.wrap(&link.epoch.0, &lie, &mut store.rng);
            full = signed_again(&full.fact, full.secrets, &t);
        }
        store.admit(&[full]).unwrap();
        t.sync(&store);
    }
    a.sync(&store);
    for epoch in store.journal.ids() {
        let key = a.ring.kem(&a.kv, epoch).map(|kem| kem.public().clone());
        assert_eq!(key, store.journal.epoch_key(&store.kv, epoch));
    }
}

#[test]
fn facts_that_are_checked_together_get_their_own_verdicts() {
    let (mut store, [a, t], _) = Store::with_members(6, Policy::default());
    let sign = |by: &Actor, fact: Fact| Fact::sign_bytes(fact.bytes().to_vec(), by.ring.keys());
    let facts =
        [&a, &t, &a].map(|by| sign(by, store.sign(&[&a], Change::EpochRotated).fact).unwrap());
    Fact::check_together(&facts.each_ref(), &mut store.rng);
    assert_eq!(facts.map(|fact| fact.check()), [Ok(()), Err(Invalid::BadSignature), Ok(())]);
}

#[test]
fn a_member_that_cannot_open_the_sending_epoch_rotates() {
    let (mut store, [mut a, t], _) = Store::with_members(2, Policy::default());
    let junk = spoiled(&mut store, &t, junk_seals);
    store.admit(&[junk]).unwrap();
    for due in [true, false] {
        a.sync(&store);
        assert_eq!(a.ring.must_rotate(&a.kv, &a.journal), due);
        let rotation = store.sign(&[&a], Change::EpochRotated);
        assert_eq!(rotation.secrets.links.len(), 1);
        store.admit(&[rotation]).unwrap();
    }
}

#[test]
fn a_good_add_does_not_hide_a_spoiled_published_epoch() {
    let (mut store, [mut a, mut t], _) = Store::with_members(4, Policy::default());
    let junk = spoiled(&mut store, &t, junk_seals);
    let published = store.admit(&[junk]).unwrap().published;
    let accomplice = store.newcomer();
    assert_eq!(store.commit(&[t.sync(&store)], accomplice.joining()).published, None);
    a.sync(&store);
    assert!(a.ring.key_check(&a.kv, &a.journal).is_some());
    assert_eq!(a.ring.spoiled_epoch(&a.kv, &a.journal), published);
    let published = store.commit(&[&a], Change::EpochRotated).published.unwrap();
    assert!(a.sync(&store).opens(published) && !a.ring.must_rotate(&a.kv, &a.journal));
}

#[test]
fn the_store_refuses_secrets_that_do_not_match() {
    let (mut store, [a, _], _) = Store::with_members(3, Policy::default());
    let mut swapped = store.sign(&[&a], Change::EpochRotated);
    swapped.secrets.note.push(0);
    let short = spoiled(&mut store, &a, |secrets, _| secrets.seals.truncate(2));
    let long = spoiled(&mut store, &a, |secrets, _| secrets.note = vec![0; MAX_NOTE_BYTES + 1]);
    for full in [swapped, short, long] {
        assert_eq!(store.admit(&[full]), Err(Refusal::Invalid(Invalid::BadSecrets)));
    }
}

/// Holders, out ones too, sign on whatever view they last synced. The store admits what it will.
#[test]
fn members_open_every_used_epoch_and_out_devices_no_safe_one() {
    let (mut refused, mut out) = (0, 0);
    for seed in seeds(60) {
        let (mut store, members, recovery) =
            Store::with_members::<3>(seed, Policy { grant: 1, revoke: 1 });
        let mut actors = Vec::from_iter(members.into_iter().chain([recovery]));
        for _ in 0..24 {
            let mut actor = actors.swap_remove(store.rng.random_range(0..actors.len()));
            if store.rng.random_bool(0.6) {
                actor.sync(&store);
            }
            let (new, target) =
                (store.newcomer(), actor.journal.members().choose(&mut store.rng).copied());
            let change = match store.rng.random_range(0..7) {
                0..=2 => new.joining(),
                3..=4 if target.is_some() => Change::remove(target),
                _ => Change::EpochRotated,
            };
            if !actor.journal.is_empty()
                && let Ok(mut fact) = store.try_sign(&[&actor], change.clone())
            {
                if change == Change::EpochRotated && store.rng.random_bool(0.4) {
                    fact = spoiled(&mut store, &actor, junk_links);
                }
                match store.submit(&mut actor, fact) {
                    Ok(admitted) if !admitted.joined.is_empty() => actors.push(new),
                    outcome => refused += usize::from(outcome.is_err()),
                }
            }
            actors.push(actor);
        }
        let holder = actors.iter_mut().find(|actor| store.journal.is_holder(actor.id())).unwrap();
        if holder.sync(&store).journal.sending_epoch().is_none() {
            store.commit(&[holder], Change::EpochRotated);
        }
        let expected = store.rebuilt(holder);
        for actor in &mut actors {
            let mut shuffled = Actor::new(actor.ring.account(), actor.ring.keys().clone());
            shuffled
                .journal
                .insert(&mut shuffled.kv, store.log.iter().map(|full| full.fact.clone()));
            store.log.shuffle(&mut store.rng);
            store.log.chunks(3).for_each(|batch| shuffled.take(batch));
            actor.sync(&store);
            for epoch in store.journal.ids() {
                assert_eq!(
                    actor.ring.secret(&actor.kv, epoch),
                    shuffled.ring.secret(&shuffled.kv, epoch),
                    "seed {seed}"
                );
                if !store.journal.is_holder(actor.id()) {
                    assert!(
                        !store.journal.is_safe_epoch(epoch) || !actor.opens(epoch),
                        "seed {seed}"
                    );
                } else if store.used.contains(&epoch) {
                    assert!(actor.opens(epoch), "seed {seed}");
                    assert_eq!(
                        actor.ring.secret(&actor.kv, epoch),
                        expected.ring.secret(&expected.kv, epoch)
                    );
                }
            }
            out += usize::from(store.journal.is_out(actor.id()));
        }
    }
    assert!(refused > 10 && out > 50, "{refused} {out}");
}
