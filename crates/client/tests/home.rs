//! A home folder on a real disk.

use std::fs;
use std::path::Path;

use lanternpost_client::{Batch, Error, HomeStorage, Secret, Space, Storage};

const KEY: &[u8] = b"key";
const TEXT: &[u8] = b"meet me at the lantern";

fn open(dir: &Path, key: u8) -> Result<HomeStorage, Error> {
    HomeStorage::open(dir, &Secret::from_bytes([key; 32]))
}

fn filled(dir: &Path) -> HomeStorage {
    let mut home = open(dir, 1).expect("a fresh home opens");
    for space in [Space::Vault, Space::Cache] {
        home.commit(space, Batch::from([(KEY.to_vec(), Some(TEXT.to_vec()))]))
            .expect("there is room");
    }
    home
}

/// Whether any of the home's files holds `needle`.
fn on_disk(dir: &Path, needle: &[u8]) -> bool {
    let entries =
        [dir.to_owned(), dir.join("cache")].into_iter().flat_map(fs::read_dir).flatten().flatten();
    let mut files = entries.filter_map(|entry| fs::read(entry.path()).ok());
    files.any(|bytes| bytes.windows(needle.len()).any(|window| window == needle))
}

#[test]
fn values_are_encrypted_and_need_their_key() {
    let dir = tempfile::tempdir().unwrap();
    drop(filled(dir.path()));
    assert!(on_disk(dir.path(), KEY) && !on_disk(dir.path(), TEXT));
    assert!(matches!(open(dir.path(), 2), Err(Error::Invalid(_))));
    assert_eq!(open(dir.path(), 1).unwrap().get(Space::Cache, KEY), Ok(Some(TEXT.to_vec())));
}

#[test]
fn the_vault_outlives_the_cache() {
    let dir = tempfile::tempdir().unwrap();
    drop(filled(dir.path()));
    fs::remove_dir_all(dir.path().join("cache")).unwrap();
    let home = open(dir.path(), 1).unwrap();
    assert_eq!(home.get(Space::Vault, KEY), Ok(Some(TEXT.to_vec())));
    assert_eq!(home.get(Space::Cache, KEY), Ok(None));
}

#[test]
fn a_deleted_cache_that_comes_back_is_used_only_if_no_other_has_taken_its_place() {
    for has_successor in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let [cache, deleted] = ["cache", "deleted"].map(|name| dir.path().join(name));
        drop(filled(dir.path()));
        fs::rename(&cache, &deleted).unwrap();
        if has_successor {
            drop(open(dir.path(), 1).unwrap());
            fs::remove_dir_all(&cache).unwrap();
        }
        fs::rename(&deleted, &cache).unwrap();
        let home = open(dir.path(), 1).unwrap();
        assert_eq!(home.get(Space::Vault, KEY), Ok(Some(TEXT.to_vec())));
        assert_eq!(home.get(Space::Cache, KEY).unwrap().is_none(), has_successor);
    }
}

#[test]
fn one_process_at_a_time_has_a_home() {
    let dir = tempfile::tempdir().unwrap();
    let home = filled(dir.path());
    assert!(matches!(open(dir.path(), 1), Err(Error::HomeInUse(_))));
    drop(home);
    assert!(open(dir.path(), 1).is_ok());
}

#[test]
fn scrubbing_leaves_no_trace_of_a_deleted_row() {
    let dir = tempfile::tempdir().unwrap();
    let mut home = filled(dir.path());
    let key = b"the shares were here".to_vec();
    home.commit(Space::Vault, Batch::from([(key.clone(), Some(TEXT.to_vec()))])).unwrap();
    home.commit(Space::Vault, Batch::from([(key.clone(), None)])).unwrap();
    assert!(on_disk(dir.path(), &key));
    home.scrub().unwrap();
    assert!(!on_disk(dir.path(), &key));
}

#[test]
fn a_damaged_file_is_named_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    drop(filled(dir.path()));
    let (vault, junk) = (dir.path().join("vault.db"), [7; 8192]);
    fs::write(&vault, junk).unwrap();
    assert!(
        matches!(open(dir.path(), 1), Err(Error::Disk { path, .. }) if path.ends_with("vault.db"))
    );
    assert_eq!(fs::read(vault).unwrap(), junk);
}

#[test]
fn a_home_of_the_first_format_opens_whole_and_is_then_closed_to_earlier_versions() {
    let dir = tempfile::tempdir().unwrap();
    let files = || {
        ["vault.db", "cache/cache.db"]
            .map(|name| rusqlite::Connection::open(dir.path().join(name)).unwrap())
    };
    let formats = || {
        files().map(|file| -> i64 {
            file.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap()
        })
    };
    let set = |format: i64| {
        files().iter().for_each(|file| file.pragma_update(None, "user_version", format).unwrap())
    };
    drop(filled(dir.path()));
    assert_eq!(formats(), [4, 4]);

    set(1);
    assert!(open(dir.path(), 2).is_err());
    assert_eq!(formats(), [1, 1], "a wrong key changes nothing");
    for space in [Space::Vault, Space::Cache] {
        assert_eq!(open(dir.path(), 1).unwrap().get(space, KEY), Ok(Some(TEXT.to_vec())));
    }
    assert_eq!(formats(), [4, 4]);

    set(5);
    assert!(matches!(open(dir.path(), 1), Err(Error::Upgrade)));
}
