use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::MemoryDisk;
use crate::disk::StateStore;

const SLOT: Slot = 1;

fn store(keys: &Keys, records: &Records) -> MemoryDisk {
    let (disk, keys, records) = (MemoryDisk::new(), keys.clone().into(), records.clone().into());
    disk.load(&[StateWrite { slot: SLOT, checkpoint: None, keys, records }]).unwrap();
    disk
}

/// Enough for several summaries of keys and of logs, and several chunks of each.
fn draw(rng: &mut StdRng) -> (Keys, Records) {
    let mut bytes = |most| Bytes::from(vec![rng.random(); rng.random_range(0..most)]);
    let key = |n: u16| Bytes::from((n * 2).to_be_bytes().to_vec());
    let keys = (0..10_000).map(|n| (key(n), Some(bytes(600)))).collect();
    let places = (0..400).flat_map(|log| (0..log % 40).map(move |pos| (log * 2, pos * 3)));
    (keys, places.map(|at| (at, bytes(900))).collect())
}

/// Sends at most `parts`, and gives the bytes of keys and records in them. `None` if they diverge.
fn copy(from: &MemoryDisk, to: &MemoryDisk, parts: usize) -> Option<usize> {
    let (from, mut next, mut bytes) = (from.snapshot(SLOT), Some(Cursor::START), 0);
    for _ in 0..parts {
        let (Some(cursor), held) = (next, to.snapshot(SLOT)) else { break };
        let part = Summary::of(&*held, cursor).unwrap().answer(&*from).unwrap()?;
        to.load(&[part.changes(SLOT, &*held).unwrap()]).unwrap();
        (bytes, next) = (bytes + part.pieces.len(), part.next);
    }
    Some(bytes)
}

/// An increment on the copy that has `inventory`, and the new inventory. `None` if they diverge.
fn back_up(from: &MemoryDisk, inventory: &[Bytes]) -> Option<(Vec<Bytes>, Vec<Bytes>)> {
    let answer = |question: &[u8]| answer(&*from.snapshot(SLOT), question);
    Inventory::in_memory(inventory.to_vec(), answer).unwrap().map(Into::into)
}

fn contents(disk: &MemoryDisk) -> Vec<Bytes> {
    let state = disk.snapshot(SLOT);
    let part = |from| Part::whole(&*state, from).unwrap();
    let parts = std::iter::successors(Some(part(Cursor::START)), |it| it.next.clone().map(part));
    parts.map(|part| part.pieces).collect()
}

#[test]
fn any_older_state_becomes_the_same_however_often_the_copy_is_broken_off() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (keys, records) = draw(rng);
        let (sender, share) = (store(&keys, &records), [0.0, 0.5, 0.99][seed as usize % 3]);
        let (mut old_keys, mut old_records) = (keys.clone(), records.clone());
        old_keys.retain(|_, _| rng.random_bool(share));
        let cut = Vec::from_iter(
            (0..800).map(|_| (!rng.random_bool(share)).then(|| rng.random_range(0..60))),
        );
        old_records
            .retain(|&(log, pos), _| cut[log as usize].is_none_or(|cut| share > 0.0 && pos < cut));
        // Keys that have since been changed or deleted.
        for _ in 0..(3_000.0 * (1.0 - share)) as usize {
            let key = rng.random_range(0..21_000_u16).to_be_bytes().to_vec();
            old_keys.insert(key.into(), Some("stale".into()));
        }
        let (mut lacked_keys, mut lacked_records) = (keys, records);
        lacked_keys.retain(|key, value| old_keys.get(key) != Some(value));
        lacked_records.retain(|at, _| !old_records.contains_key(at));
        let lacked: usize =
            contents(&store(&lacked_keys, &lacked_records)).iter().map(Bytes::len).sum();

        let receiver = store(&old_keys, &old_records);
        // The same as a backup does it, with a full copy of the old state and an increment on that.
        let (restored, (full, inventory)) = (MemoryDisk::new(), back_up(&receiver, &[]).unwrap());
        let (increment, inventory) = back_up(&sender, &inventory).unwrap();
        for pieces in full.iter().chain(&increment) {
            restored.load(&[unpack(SLOT, pieces).unwrap()]).unwrap();
        }
        assert_eq!(contents(&restored), contents(&sender));
        let deleted = old_keys.keys().filter(|key| sender.get(SLOT, key) == Ok(None)).count();
        assert_eq!(increment.concat().len(), lacked + 4 * deleted);
        assert!(back_up(&sender, &inventory).unwrap().0.concat().is_empty());

        let sent = [1, 2, 5, usize::MAX].map(|parts| copy(&sender, &receiver, parts).unwrap());
        assert_eq!(contents(&receiver), contents(&sender));
        assert_eq!(sent.iter().sum::<usize>(), lacked);
    }
}

#[test]
fn nothing_is_built_on_records_that_the_sender_lacks() {
    let (keys, records) = draw(&mut StdRng::seed_from_u64(1));
    let sender = store(&keys, &records);
    // Another last record, one too many, and logs of its own before, between and behind the others.
    for at in [(4, 3), (4, 4), (4, 9), (0, 0), (5, 0), (601, 0), (9_999, 0)] {
        let mut records = records.clone();
        records.insert(at, "other".into());
        assert_eq!(copy(&sender, &store(&keys, &records), usize::MAX), None, "{at:?}");
        let (_, inventory) = back_up(&store(&keys, &records), &[]).unwrap();
        assert_eq!(back_up(&sender, &inventory), None, "{at:?}");
    }
}

#[test]
fn what_has_moved_is_not_sent_and_nothing_is_built_on_a_replica_that_has_moved_more() {
    let with = |floor: u64, positions: std::ops::Range<u64>| {
        let keys = (floor > 0).then(|| (moved::floor_key(7).into(), Some(moved::encode(&floor))));
        let records = positions.map(|pos| ((7, pos), Bytes::from(vec![pos as u8; 100])));
        store(&Keys::from_iter(keys), &records.collect())
    };
    for (held, lacked) in [(0..0, 4), (0..3, 4), (0..8, 2), (0..10, 0)] {
        let (sender, receiver) = (with(6, 2..10), with(0, held));
        assert_eq!(copy(&sender, &receiver, usize::MAX).unwrap() / 100, lacked);
        assert_eq!(contents(&receiver), contents(&sender));
    }
    for floor in [0, 3] {
        let (sender, held) = (with(floor, 0..10).snapshot(SLOT), with(6, 6..8).snapshot(SLOT));
        let part = Summary::of(&*held, Cursor::START).unwrap().answer(&*sender).unwrap().unwrap();
        assert!(matches!(part.changes(SLOT, &*held), Err(DiskError::Damaged(_))));
    }
}

#[test]
fn chunks_of_the_first_backups_still_unpack() {
    let write = unpack(SLOT, &Bytes::from_static(b"\x00\x01k\x02vv\x01\x07\x09\x03rec")).unwrap();
    assert_eq!(*write.keys, Keys::from([("k".into(), Some("vv".into()))]));
    assert_eq!(*write.records, Records::from([((7, 9), "rec".into())]));
}
