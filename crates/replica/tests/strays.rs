//! Files that someone else left in a data folder.
#![allow(clippy::unwrap_used)]

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use lanternpost_replica::Disk;

#[test]
fn stray_files_are_not_taken_for_damage() {
    let names: [&[u8]; 6] = [
        b".keep",
        b"007",
        b"0000000000000001 (copy).raftlog",
        b"0000000000000000 (copy).raftlog",
        "fifteen letters\u{e9}.txt".as_bytes(),
        b"not UTF-8: \xff",
    ];
    let dir = tempfile::tempdir().unwrap();
    drop(Disk::open(dir.path()).unwrap());
    for _twice in 0..2 {
        for folder in ["", "log", "state", "state/history", "state/tree", "state/tree/tables"] {
            let folder = dir.path().join(folder);
            fs::create_dir_all(folder.join(".snapshot")).unwrap();
            for name in names {
                fs::write(folder.join(OsStr::from_bytes(name)), "someone's notes").unwrap();
            }
        }
        drop(Disk::open(dir.path()).unwrap());
        assert!(!dir.path().join("damaged").exists());
    }
    assert!(dir.path().join("state/tree/strays/1/.keep").exists());
}
