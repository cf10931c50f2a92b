//! Both backends, seen through an open transaction, against a plain map.

use std::collections::BTreeMap;
use std::ops::Bound;

use lanternpost_crypto::Secret;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Batch, Db, Direction, HomeStorage, Key, MemoryStorage, Range, Rows, Space, Storage};
use crate::Error;

fn behaves_like_a_map(storage: impl Storage + 'static) {
    let (mut db, mut rng) = (Db::new(Box::new(storage), 0), ChaCha8Rng::seed_from_u64(1));
    let mut model = BTreeMap::<Vec<u8>, u32>::new();
    // The last table has no successor, and its neighbour must never show through.
    let (table, neighbour) = (Key::new(Space::Cache, u8::MAX), Key::new(Space::Cache, u8::MAX - 1));
    for step in 0..5_000 {
        let key: Vec<u8> =
            (0..rng.random_range(0..3)).map(|_| [0, 1, 254, 255][rng.random_range(0..4)]).collect();
        let (place, limit) = (table.clone().bytes(&key), rng.random_range(0..8));
        match rng.random_range(0..10) {
            0..4 => {
                db.put(place.clone(), &step);
                db.put(neighbour.clone().bytes(&key), &0_u32);
                model.insert(key.clone(), step);
            }
            4..8 => {
                db.delete(place.clone());
                model.remove(&key);
            }
            _ => db.commit().unwrap(),
        }
        let rows = || model.iter().map(|(key, value)| (key.clone(), *value));
        assert_eq!(db.get(&place), model.get(&key).copied());
        let onward: Vec<_> = rows().filter(|(at, _)| *at >= key).take(limit).collect();
        assert_eq!(db.scan(&table, &key, limit), onward);
        let back: Vec<_> = rows().rev().filter(|(at, _)| *at < key).take(limit).collect();
        assert_eq!(db.scan_back(&table, Some(&key), limit), back);
        let under = rows()
            .rev()
            .filter_map(|(at, value)| Some((at.strip_prefix(&key[..])?.to_vec(), value)));
        assert_eq!(db.scan_back(&place, None, usize::MAX), under.collect::<Vec<_>>());
    }
}

#[test]
fn memory_behaves_like_a_map() {
    behaves_like_a_map(MemoryStorage::default());
}

#[test]
fn a_home_behaves_like_a_map() {
    let dir = tempfile::tempdir().unwrap();
    behaves_like_a_map(HomeStorage::open(dir.path(), &Secret::from_bytes([1; 32])).unwrap());
}

fn open(disk: &MemoryStorage, life: u64) -> Db {
    Db::new(Box::new(disk.clone()), life << 32)
}

fn row(space: Space, number: u64) -> Key {
    Key::new(space, 0).u64(number)
}

/// In both spaces, puts this row in the place of the one before it.
fn advance(db: &mut Db, number: u64) -> Result<(), Error> {
    for space in [Space::Vault, Space::Cache] {
        db.delete(row(space, number - 1));
        db.put(row(space, number), &number);
    }
    db.commit()
}

fn values(db: &Db, space: Space) -> Vec<u64> {
    let scanned = db.scan(&Key::new(space, 0), &[], 9).into_iter().map(|(_, value)| value);
    let scanned = Vec::from_iter(scanned);
    assert_eq!(scanned, Vec::from_iter((0..9).filter_map(|at| db.get::<u64>(&row(space, at)))));
    scanned
}

#[test]
fn a_transaction_over_both_spaces_is_whole_wherever_the_disk_fills() {
    for (commits, reopens) in (0..8).flat_map(|commits| [(commits, false), (commits, true)]) {
        let disk = MemoryStorage::default();
        let mut db = open(&disk, 0);
        disk.fill_after(Some(commits));
        let last = Vec::from_iter((1..4).take_while(|at| advance(&mut db, *at).is_ok()).last());
        if reopens {
            db = open(&disk, 1);
        }
        assert_eq!(db.commit(), Ok(()), "reading needs no room");
        assert_eq!([&values(&db, Space::Vault), &values(&db, Space::Cache)], [&last; 2]);
        disk.fill_after(None);
        db.put(row(Space::Cache, 8), &8_u64);
        db.commit().unwrap();
        assert_eq!(values(&open(&disk, 2), Space::Cache), [last, vec![8]].concat());
    }
}

#[test]
fn half_a_transaction_is_given_to_no_other_cache() {
    let mut disk = MemoryStorage::default();
    let mut db = open(&disk, 0);
    advance(&mut db, 1).unwrap();
    let all = (Bound::Unbounded, Bound::Unbounded);
    let older = disk.scan(Space::Cache, all, Direction::Forward, usize::MAX).unwrap();
    db.put(row(Space::Cache, 8), &8_u64);
    db.commit().unwrap();
    disk.fill_after(Some(1));
    advance(&mut db, 2).unwrap();
    disk.fill_after(None);

    disk.clear_cache();
    assert!(values(&open(&disk, 1), Space::Cache).is_empty());
    let older = older.into_iter().map(|(key, value)| (key, Some(value)));
    disk.commit(Space::Cache, older.collect()).unwrap();
    assert_eq!(values(&open(&disk, 2), Space::Cache), [1]);
}

#[test]
fn an_unreadable_record_fails_the_commit() {
    let mut db = Db::new(Box::new(MemoryStorage::default()), 0);
    let key = Key::new(Space::Vault, 0);
    db.put(key.clone(), &200_u8);
    assert_eq!(db.get::<String>(&key), None);
    assert!(db.commit().is_err());
    assert_eq!(db.get::<u8>(&key), None);
}

#[test]
fn an_erasure_that_a_crash_cut_short_is_finished_at_the_next_start() {
    /// A home whose process dies as it begins to scrub.
    struct Doomed(HomeStorage);

    impl Storage for Doomed {
        fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
            self.0.get(space, key)
        }

        fn scan(&self, at: Space, all: Range<'_>, way: Direction, n: usize) -> Result<Rows, Error> {
            self.0.scan(at, all, way, n)
        }

        fn commit(&mut self, space: Space, batch: Batch) -> Result<(), Error> {
            self.0.commit(space, batch)
        }

        fn scrub(&mut self) -> Result<(), Error> {
            Err(Error::disk(self.location(), "killed"))
        }

        fn location(&self) -> String {
            self.0.location()
        }
    }

    const NAME: &[u8] = b"the shares were here";
    let dir = tempfile::tempdir().unwrap();
    let open = || HomeStorage::open(dir.path(), &Secret::from_bytes([1; 32])).unwrap();
    let has_trace = || {
        let files = ["vault.db", "vault.db-wal"].map(|name| std::fs::read(dir.path().join(name)));
        files.iter().flatten().any(|bytes| bytes.windows(NAME.len()).any(|part| part == NAME))
    };
    let (mut db, key) =
        (Db::new(Box::new(Doomed(open())), 0), Key::new(Space::Vault, 1).bytes(NAME));
    db.put(key.clone(), "secret");
    db.commit().unwrap();
    db.erase(key);
    assert!(db.commit().is_err());
    drop(db);
    assert!(has_trace());
    let _restarted = Db::new(Box::new(open()), 1 << 32);
    assert!(!has_trace());
}

#[test]
fn a_flipped_bit_in_a_key_never_hides_a_row() {
    const MARK: &[u8] = b"row ";
    let dir = tempfile::tempdir().unwrap();
    let open = || HomeStorage::open(dir.path(), &Secret::from_bytes([1; 32]));
    let key = |number: u16| [MARK, &number.to_be_bytes()].concat();
    let rows: Rows = (0..400).map(|number| (key(number), vec![1])).collect();
    let batch = rows.iter().cloned().map(|(key, value)| (key, Some(value)));
    open().unwrap().commit(Space::Cache, batch.collect()).unwrap();

    let path = dir.path().join("cache/cache.db");
    let sound = std::fs::read(&path).unwrap();
    let (mut rng, mut noticed) = (ChaCha8Rng::seed_from_u64(1), 0);
    for start in (0..sound.len()).filter(|at| sound[*at..].starts_with(MARK)) {
        let mut damaged = sound.clone();
        damaged[start + rng.random_range(0..MARK.len() + 2)] ^= 1 << rng.random_range(0..8);
        std::fs::write(&path, damaged).unwrap();
        let Ok(home) = open() else { continue };
        let number = u16::from_be_bytes([sound[start + 4], sound[start + 5]]).min(399);
        let (from, to) = (number.saturating_sub(3), (number + 3).min(400));
        let (first, end) = (key(from), key(to));
        let range = (Bound::Included(&first[..]), Bound::Excluded(&end[..]));
        let mut expected = rows[from.into()..to.into()].to_vec();
        for direction in [Direction::Forward, Direction::Backward] {
            let found = home.scan(Space::Cache, range, direction, usize::MAX);
            noticed += usize::from(found.is_err());
            assert!(found.is_err() || found == Ok(expected.clone()), "near row {number}");
            expected.reverse();
        }
        for (key, _) in expected {
            assert_ne!(home.get(Space::Cache, &key), Ok(None), "near row {number}");
        }
    }
    assert!(noticed >= 400, "only {noticed} flips were met");
}

#[test]
fn a_flipped_bit_in_the_structure_of_a_page_never_hides_a_row_or_brings_one_back() {
    /// SQLite's page, and the part of it that has its header and its first pointers to cells.
    const PAGE: usize = 4096;
    const HEAD: usize = 16;
    let dir = tempfile::tempdir().unwrap();
    let open = || HomeStorage::open(dir.path(), &Secret::from_bytes([1; 32]));
    // Long keys give the indexes inner pages.
    let key = |number: u8| vec![number; 150];
    let mut home = open().unwrap();
    home.commit(Space::Cache, (0..40).map(|at| (key(at), Some(vec![at]))).collect()).unwrap();
    home.commit(Space::Cache, (0..40).step_by(3).map(|at| (key(at), None)).collect()).unwrap();
    drop(home);
    let value = |at: u8| (!at.is_multiple_of(3)).then(|| vec![at]);
    let rows: Rows = (0..40).filter_map(|at| Some((key(at), value(at)?))).collect();

    let path = dir.path().join("cache/cache.db");
    let (sound, mut noticed) = (std::fs::read(&path).unwrap(), 0);
    for at in (PAGE..sound.len()).filter(|at| at % PAGE < HEAD) {
        for bit in 0..8 {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << bit;
            std::fs::write(&path, damaged).unwrap();
            let Ok(home) = open() else { continue };
            let all = (Bound::Unbounded, Bound::Unbounded);
            let found = home.scan(Space::Cache, all, Direction::Forward, usize::MAX);
            noticed += usize::from(found.is_err());
            assert!(found.is_err() || found == Ok(rows.clone()), "bit {bit} of byte {at}");
            for number in 0..40 {
                let found = home.get(Space::Cache, &key(number));
                assert!(found.is_err() || found == Ok(value(number)), "bit {bit} of byte {at}");
            }
        }
    }
    assert!(noticed >= 100, "only {noticed} flips were met");
}
