//! After an upgrade, one replica replays commands that another applied under version 0.2.0.

use std::path::Path;

use bytes::Bytes;
use lanternpost_replica::{Kv, Machine, ShardId};
use lanternpost_store::{Config, Outcome, Shard};
use lanternpost_wire::Answer;

/// A shard's commands, each with whether it was accepted, and then its keys and history records.
type Recording = (ShardId, Vec<(Bytes, bool)>, Vec<(Vec<u8>, Vec<u8>)>, Vec<(u64, u64, Vec<u8>)>);

fn difference(recording: &[u8]) -> Option<String> {
    let (id, commands, keys, records): Recording = postcard::from_bytes(recording).unwrap();
    let mut kv = Kv::in_memory();
    let mut shard = Shard::open(&Config::default(), id, 0, &kv);
    for (index, (command, was_accepted)) in (1..).zip(&commands) {
        let reply = shard.apply(index, command, &mut kv).work.finish().unwrap();
        // `Stale` is a refusal too, and no one hears the answer to a command that is replayed.
        let is_stale = matches!(reply, Ok(Outcome::Answer(Answer::Stale(_))));
        if reply.is_ok() != *was_accepted && !is_stale {
            return Some(format!("command {index} has the answer {reply:?}"));
        }
    }
    shard.flush(&mut kv);
    let now = kv.scan(&[], None, usize::MAX);
    let now: Vec<_> = now.iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
    if now != keys {
        let odd = now.iter().chain(&keys).filter(|it| !now.contains(it) || !keys.contains(it));
        let mut spaces: Vec<_> = odd.map(|(key, _)| key[0]).collect();
        spaces.dedup();
        return Some(format!("keys differ in the spaces {spaces:?}"));
    }
    let of_log = |log| {
        let records = kv.records(log, 0..u64::MAX, usize::MAX).into_iter();
        records.map(move |(at, record)| (log, at, record.to_vec()))
    };
    let logs = 0..4 * (commands.len() as u64 + 1);
    (!logs.flat_map(of_log).eq(records)).then(|| "history differs".into())
}

/// The store of version 0.2.0 made the recordings, under its own tests. They must never change.
#[test]
fn commands_of_version_0_2_0_give_the_bytes_that_they_gave_then() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.2.0");
    let files: Vec<_> = folder.read_dir().unwrap().map(|file| file.unwrap().path()).collect();
    assert!(!files.is_empty());
    let differences: Vec<_> = files
        .iter()
        .filter_map(|file| Some((file.file_name()?, difference(&std::fs::read(file).unwrap())?)))
        .collect();
    assert!(differences.is_empty(), "{differences:#?}");
}
