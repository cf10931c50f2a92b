//! Fuzzes what is read from history's files and its index.

use bytes::Bytes;

use super::Tiers;
use super::index::Index;
use super::layout::Layout;
use super::segments::{self, Batch};
use super::tree::Change;
use crate::stored;
use crate::transfer::unpack;

const LOG: u64 = 7;
const LAST: u64 = 300;

/// The first byte says what the rest is. A run is given its checksum, so that the parser sees it.
pub fn check_history(input: &[u8]) -> bool {
    let Some((kind, rest)) = input.split_first() else { return false };
    match kind % 4 {
        0 => check_run(rest),
        1 => check_entry(rest),
        2 => stored::decode(rest).map(|layout: Layout| layout.due(tiers())).is_ok(),
        _ => unpack(1, &Bytes::copy_from_slice(rest)).is_ok(),
    }
}

/// One of each kind.
pub fn history_seeds() -> Vec<Vec<u8>> {
    let mut batch = Batch::default();
    [1, 2, LAST].into_iter().for_each(|pos| batch.push(LOG, pos, b"record"));
    let run = batch.close()[0];
    let (key, Change::Put(value)) = index().put(&run) else { unreachable!("a run is put") };
    let mut layout = Layout::unsorted(9);
    layout.for_new(false);
    vec![
        [&[0], &batch.bytes()[..run.length - 4]].concat(),
        [&[1, key.len() as u8], &key[..], &value].concat(),
        [&[2], &stored::encode(&layout)[..]].concat(),
        b"\x03\x00\x01k\x01v\x01\x07\x09\x01r".to_vec(),
    ]
}

/// What parses is in order, and gives the same records when it is regrouped.
fn check_run(body: &[u8]) -> bool {
    let bytes = [body, &segments::checksum(LOG, LAST, body)].concat().into();
    let Some(records) = segments::parse(LOG, LAST, &bytes) else { return false };
    assert!(records.is_sorted_by(|a, b| a.0 < b.0) && records[records.len() - 1].0 == LAST);
    assert_eq!(segments::parse(LOG + 1, LAST, &bytes), None);
    let mut batch = Batch::default();
    records.iter().for_each(|(pos, record)| batch.push(LOG, *pos, record));
    let again = batch.close().to_vec().into_iter().flat_map(|run| {
        let bytes = Bytes::copy_from_slice(&batch.bytes()[run.offset as usize..][..run.length]);
        segments::parse(LOG, run.last, &bytes).expect("a new run parses")
    });
    assert!(again.eq(records));
    true
}

/// What parses means the same once written again.
fn check_entry(input: &[u8]) -> bool {
    let parts = input.split_first().and_then(|(at, rest)| rest.split_at_checked((*at).into()));
    let Some(Ok(run)) = parts.map(|(key, value)| index().parse(key, value)) else { return false };
    let (key, Change::Put(value)) = index().put(&run) else { unreachable!("a run is put") };
    assert_eq!(index().parse(&key, &value), Ok(run));
    true
}

fn index() -> Index {
    Index::of(1, 5)
}

fn tiers() -> Tiers {
    crate::Tuning::default().tiers()
}
