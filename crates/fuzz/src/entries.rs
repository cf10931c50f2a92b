//! Runs of entries of any content, from three accounts in one group, applied to a real shard.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lanternpost_crypto::{Hash, Seal, Signature};
use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_replica::{Kv, Machine};
use lanternpost_store::{
    Caller, Change, Command, Config, DeviceSet, Outcome, Query, SavedEntry, Shard,
};
use lanternpost_wire::{
    Answer, Append, Audience, Body, ChatId, End, Entry, Filter, Hint, KeyRecord, MessageId, Origin,
    Read, RosterEntry, Tip, next, to_bytes,
};

const ACCOUNTS: [AccountId; 3] = [AccountId([1; 32]), AccountId([2; 32]), AccountId([3; 32])];
const EPOCH: FactId = FactId([9; 32]);
const NONCE: [u8; 16] = [7; 16];

fn chat() -> ChatId {
    ChatId::group(&ACCOUNTS[0], &NONCE)
}

/// The input is appends, back to back. Each account must read back exactly the entries that were
/// saved for it, also from a shard that is opened again.
pub fn check(mut input: &[u8]) -> bool {
    let (config, mut kv) = (Config::default(), Kv::in_memory());
    let mut shard = Shard::open(&config, 0, 0, &kv);
    let device_set = |account: &AccountId| DeviceSet {
        index: 1,
        epoch: EPOCH,
        devices: vec![DeviceId(account.0)],
    };
    let device_sets = ACCOUNTS.iter().map(|account| (*account, device_set(account))).collect();
    shard.apply(
        1,
        &Command::SetDeviceSets {
            sender_sessions: Vec::new(),
            bars: Vec::new(),
            shard: 0,
            device_sets,
        }
        .encode(),
        &mut kv,
    );

    let mut index = 1;
    let mut tips = BTreeMap::<DeviceId, Tip>::new();
    let mut log = Vec::<(SavedEntry, Arc<[AccountId]>)>::new();
    while let Ok((mut append, rest)) = postcard::take_from_bytes::<Append>(input) {
        input = rest;
        index += 1;
        // As a gateway would have made sure; and a fuzzer can't guess a hash.
        let entry = Arc::make_mut(&mut append.entry);
        entry.account = ACCOUNTS[usize::from(entry.account.0[0].wrapping_sub(1)) % 3];
        entry.device = DeviceId(entry.account.0);
        let tip = tips.entry(entry.device).or_default();
        (entry.chat, entry.n, entry.prev) = (chat(), tip.n + 1, tip.hash);
        let (n, hash) = (entry.n, entry.hash());
        let command =
            Command::Append { append, hash, membership_index: 1, at_ms: index, uptime: None };
        if let Some(Change::Entry { saved, audience, .. }) =
            shard.apply(index, &command.encode(), &mut kv).change
        {
            assert_eq!(saved.seq, log.len() as u64 + 1);
            *tip = Tip { n, hash };
            log.push((saved, audience));
        }
    }

    read_back(&mut shard, &kv, &log);
    shard.flush(&mut kv);
    read_back(&mut Shard::open(&config, 0, index, &kv), &kv, &log);
    !log.is_empty()
}

fn read_back(shard: &mut Shard, kv: &Kv, log: &[(SavedEntry, Arc<[AccountId]>)]) {
    for account in ACCOUNTS {
        let mut ask = |query| shard.query(&query, kv).finish().expect("memory can be read");
        _ = ask(Query::Open {
            asker: Default::default(),
            chat: chat(),
            caller: Caller { account, device: DeviceId(account.0) },
        });
        let (from, filter) = (End::Oldest, Filter::Succession);
        let read =
            Read { chat: chat(), after: 0, until: u64::MAX, from, filter, limit: 1, bytes: None };
        if let Ok(Outcome::Answer(Answer::Page(page))) =
            ask(Query::Read { asker: Default::default(), account, read })
        {
            for stored in page.entries {
                assert!(matches!(
                    stored.entry.body,
                    Body::Key(_) | Body::Leave | Body::LeaveAt { .. }
                ));
                assert_eq!(stored.entry, log[stored.seq as usize - 1].0.entry);
            }
        }
        for (from, filter) in [(End::Oldest, Filter::All), (End::Newest, Filter::Control)] {
            let read = Read {
                chat: chat(),
                after: 0,
                until: u64::MAX,
                from,
                filter,
                limit: 4096,
                bytes: None,
            };
            let entries = match ask(Query::Read { asker: Default::default(), account, read }) {
                Ok(Outcome::Answer(Answer::Page(page))) => page.entries,
                _ => Vec::new(),
            };
            let theirs = log.iter().filter(|(_, audience)| audience.contains(&account));
            let wanted = theirs.filter(|(saved, _)| {
                filter == Filter::All || !matches!(saved.entry.body, Body::Message { .. })
            });
            assert_eq!(
                entries,
                wanted.map(|(saved, _)| saved.for_reader(&account)).collect::<Vec<_>>()
            );
        }
    }
}

/// A group's life: founded, joined, repaired, left, and taken over.
pub(crate) fn script() -> Vec<Append> {
    let [a, b, c] = ACCOUNTS;
    let seal = Seal::junk(&mut crate::rng());
    let key = |generation, roster: &[AccountId], added: &[AccountId], removed: &[AccountId]| {
        let record = KeyRecord {
            generation,
            origin: Origin::Group { creator: a, nonce: NONCE },
            roster: roster
                .iter()
                .map(|&account| RosterEntry { account, epoch: EPOCH, admin: account == roster[0] })
                .collect(),
            added: added.to_vec(),
            removed: removed.to_vec(),
            restated: Vec::new(),
            heads: Vec::new(),
            commitment: Hash::default(),
            previous: None,
            info: Bytes::new(),
        };
        (roster[0], Body::Key(Box::new(record)), roster[1..].to_vec())
    };
    let message = |by, generation| {
        (by, Body::Message { generation, ciphertext: Bytes::from_static(b"xyz") }, vec![])
    };
    let steps = [
        key(1, &[a, b], &[a, b], &[]),
        message(b, 1),
        key(2, &[a, b, c], &[c], &[]),
        (c, Body::KeyRequest { generation: 2, epoch: EPOCH }, vec![]),
        (b, Body::KeyRepair { generation: 2, account: c, epoch: EPOCH }, vec![c]),
        message(c, 2),
        (b, Body::Leave, vec![]),
        key(3, &[a], &[], &[c]),
        message(a, 3),
        key(4, &[a, b], &[b], &[]),
        (a, Body::Leave, vec![]),
        key(5, &[b, c], &[c], &[]),
        (c, Body::GroupKeyRequest { group: chat(), generation: 2, epoch: EPOCH }, vec![]),
        (
            b,
            Body::GroupKeyRepair { group: chat(), generation: 2, account: c, epoch: EPOCH },
            vec![c],
        ),
        (b, Body::ChainEnd { device: DeviceId(a.0), tip: Tip::default(), last_fact: None }, vec![]),
    ];
    let append =
        |(id, (account, body, sealed_to)): (u8, (AccountId, Body, Vec<AccountId>))| Append {
            run: None,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
            attempt: 0,
            key_record: Default::default(),
            entry: Arc::new(Entry {
                version: lanternpost_wire::ENTRY_VERSION,
                original: None,
                chat: chat(),
                account,
                device: DeviceId(account.0),
                epoch: EPOCH,
                n: 1,
                prev: Hash::default(),
                id: MessageId([id; 16]),
                body,
                signature: Signature([0; 64]),
            }),
            seals: sealed_to.into_iter().map(|account| (account, seal.clone())).collect(),
            hints: vec![Hint {
                target: lanternpost_wire::Target {
                    chat: ChatId([id; 16]),
                    seq: 3,
                    entry: lanternpost_wire::LogHash([id; 8]),
                    rank: 4,
                },
                audience: Audience::Only(vec![[2; 8]]),
            }],
        };
    (0..).zip(steps).map(append).collect()
}

/// Each prefix of a group's life.
pub fn seeds() -> Vec<Vec<u8>> {
    let script = script();
    let run = |appends: &[Append]| appends.iter().flat_map(to_bytes).collect();
    let newer = NEXT_TEXTS.map(|text| run(&next_script(text)));
    (1..=script.len()).map(|len| run(&script[..len])).chain(newer).collect()
}

/// One for each way in which the made-up next version sends a message.
pub(crate) const NEXT_TEXTS: [&[u8]; 3] = [b"plain", b"next:", b"next!"];

/// The [`script`], with its messages as that version would send `text`.
pub(crate) fn next_script(text: &[u8]) -> Vec<Append> {
    let mut script = script();
    script.iter_mut().for_each(|it| next::rewrite(Arc::make_mut(&mut it.entry), text));
    script
}
