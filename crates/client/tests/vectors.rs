//! The test vectors of `docs/conversations.md`. If they change, stored conversations become unreadable.

use lanternpost_client::cipher::{self, Channel, Ratchet};
use lanternpost_crypto::{Hash, KemSecret, Secret, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_wire::{
    Append, Audience, Body, Call, ChatId, Entry, Hint, KeyRecord, MessageId, Origin, Request,
    RosterEntry, Target, encode_as, to_bytes,
};
use rand::SeedableRng;
use serde_json::{Value, json};

fn hex(bytes: impl AsRef<[u8]>) -> String {
    lanternpost_crypto::id::to_hex(bytes.as_ref())
}

fn vectors(version: u8) -> Value {
    let rng = &mut rand_chacha::ChaCha20Rng::from_seed([0; 32]);
    let [epoch_secret, signing_seed, reader_seed, previous_key] =
        [1, 2, 3, 4].map(|byte| Secret::from_bytes([byte; 32]));
    let (signing, reader) =
        (SigningKey::from_seed(&signing_seed), KemSecret::from_seed(&reader_seed));
    let (account, other, epoch, root) =
        (AccountId([5; 32]), AccountId([6; 32]), FactId([7; 32]), Hash([8; 32]));
    let (device, chat) = (DeviceId(signing.public().0), ChatId::direct(&account, &other));
    let roster = vec![
        RosterEntry { account, epoch, admin: false },
        RosterEntry { account: other, epoch: FactId([9; 32]), admin: false },
    ];

    let channel = Channel { chat, generation: 2 };
    let roster_digest = cipher::roster_digest(&roster);
    let key = channel.derive(&epoch_secret, &root, &roster_digest);
    let seal = channel.seal(&key, reader.public(), rng);
    let (previous, info) =
        (channel.link(&key, &previous_key, rng), channel.encrypt_title(&key, "club", rng));
    assert_eq!(channel.unseal(&seal, &reader).as_ref(), Some(&key));
    assert_eq!(channel.follow(&key, &previous).as_ref(), Some(&previous_key));
    assert_eq!(channel.decrypt_title(&key, &info).as_deref(), Some("club"));
    let record = KeyRecord {
        generation: 2,
        origin: Origin::Direct,
        roster: roster.clone(),
        added: Vec::new(),
        removed: Vec::new(),
        restated: Vec::new(),
        heads: Vec::new(),
        commitment: cipher::commitment(&key, &roster_digest),
        previous: Some(previous.clone()),
        info: info.clone(),
    };
    let (id, body, signature) =
        (MessageId([10; 16]), Body::Key(Box::new(record)), Signature::default());
    let mut first = Entry {
        version,
        original: None,
        chat,
        account,
        device,
        epoch,
        n: 1,
        prev: Hash::default(),
        id,
        body,
        signature,
    };
    let tip = first.sign(&signing);

    let (at, envelope) = (Ratchet { root, device, n: 2, id: MessageId([11; 16]) }, b"\x01\0hello");
    let ciphertext = channel.encrypt(&key, &at, envelope, rng);
    assert_eq!(channel.decrypt(&key, &at, &ciphertext).as_deref(), Some(&envelope[..]));
    let body = Body::Message { generation: 2, ciphertext: ciphertext.clone() };
    let mut second = Entry { n: 2, prev: tip.hash, id: at.id, body, ..first.clone() };
    second.sign(&signing);
    let group = ChatId::group(&account, &[12; 16]);
    let hint = Hint { target: Target::new(group, 300, &tip.hash), audience: Audience::Everyone };
    let append = Append {
        run: None,
        is_quiet: None,
        read_to: None,
        file: None,
        amends: None,
        attempt: 0,
        key_record: Default::default(),
        entry: second.clone().into(),
        seals: Vec::new(),
        hints: vec![hint],
    };

    let signed = |entry: &Entry| json!({ "digest": entry.digest(), "hash": entry.hash(), "encoded": hex(to_bytes(entry)) });
    json!({
        "given": {
            "epoch_secret": hex(epoch_secret.as_bytes()),
            "root": root,
            "roster": roster,
            "generation": channel.generation,
            "ed25519_seed": hex(signing_seed.as_bytes()),
            "second_seat_kem_seed": hex(reader_seed.as_bytes()),
            "previous_key": hex(previous_key.as_bytes()),
            "title": "club",
            "entry_ids": [id, at.id],
            "envelope": hex(envelope),
            "group_nonce": hex([12; 16]),
        },
        "device": device,
        "direct_chat": chat,
        "group_chat": group,
        "roster_digest": roster_digest,
        "channel_key": hex(key.as_bytes()),
        "commitment": cipher::commitment(&key, &roster_digest),
        "seal": hex(seal.as_bytes()),
        "previous": hex(previous),
        "info": hex(info),
        "key_entry": signed(&first),
        "ratchet_key": hex(at.key(&key).as_bytes()),
        "ciphertext": hex(ciphertext),
        "message_entry": signed(&second),
        // The vectors are never made anew, so the frame keeps the version that they were published with.
        "append_frame": hex(encode_as(5, &Call::new(7, Request::Append(append)))),
    })
}

fn assert_published(version: u8, published: &str) {
    let published: Value = serde_json::from_str(published).expect("it is JSON");
    let computed = vectors(version);
    assert!(published == computed, "the vectors are now:\n{computed:#}");
}

#[test]
fn the_published_vectors_hold() {
    assert_published(lanternpost_wire::ENTRY_VERSION, include_str!("vectors.json"));
}

#[test]
fn the_vectors_of_entries_from_earlier_releases_hold() {
    assert_published(1, include_str!("vectors-1.json"));
}
