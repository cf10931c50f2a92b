//! Fuzzes what is read from history's files and its index.

use bytes::Bytes;

use super::Tiers;
use super::index::Index;
use super::layout::Layout;
use super::segments::{self, Batch};
use super::tree::Change;
use crate::transfer::unpack;
use crate::{Writes, moved, stored};

const LOG: u64 = 7;
const LAST: u64 = 300;

/// The first byte says what the rest is. An extent is given its checksum, so that the parser sees it.
pub fn check_history(input: &[u8]) -> bool {
    let Some((kind, rest)) = input.split_first() else { return false };
    match kind % 5 {
        0 => check_extent(rest),
        1 => check_entry(rest),
        2 => stored::decode(rest).map(|layout: Layout| layout.due(tiers())).is_ok(),
        4 => moved::decode(rest).map(|run: moved::Run| run.least_bytes()).is_ok(),
        _ => unpack(1, &Bytes::copy_from_slice(rest)).is_ok(),
    }
}

/// One of each kind.
pub fn history_seeds() -> Vec<Vec<u8>> {
    let mut batch = Batch::default();
    [1, 2, LAST].into_iter().for_each(|pos| batch.push(LOG, pos, b"record"));
    let extent = batch.close()[0];
    let (key, Change::Put(value)) = index().put(&extent) else { unreachable!("a run is put") };
    let mut layout = Layout::unsorted(9);
    layout.for_new(false);
    let records = [((LOG, LAST), "record".into())].into();
    let (_, runs) = Writes { records, ..Writes::default() }.encode_moved([1; 16]);
    vec![
        [&[4], &moved::encode(&runs[0])[..]].concat(),
        [&[0], &batch.bytes()[..extent.length - 4]].concat(),
        [&[1, key.len() as u8], &key[..], &value].concat(),
        [&[2], &stored::encode(&layout)[..]].concat(),
        b"\x03\x00\x01k\x01v\x01\x07\x09\x01r".to_vec(),
    ]
}

/// What parses is in order, and gives the same records when it is regrouped.
fn check_extent(body: &[u8]) -> bool {
    let bytes = [body, &segments::checksum(LOG, LAST, body)].concat().into();
    let Some(records) = segments::parse(LOG, LAST, &bytes) else { return false };
    assert!(records.is_sorted_by(|a, b| a.0 < b.0) && records[records.len() - 1].0 == LAST);
    assert_eq!(segments::parse(LOG + 1, LAST, &bytes), None);
    let mut batch = Batch::default();
    records.iter().for_each(|(pos, record)| batch.push(LOG, *pos, record));
    let again = batch.close().to_vec().into_iter().flat_map(|extent| {
        let bytes =
            Bytes::copy_from_slice(&batch.bytes()[extent.offset as usize..][..extent.length]);
        segments::parse(LOG, extent.last, &bytes).expect("a new run parses")
    });
    assert!(again.eq(records));
    true
}

/// What parses means the same once written again.
fn check_entry(input: &[u8]) -> bool {
    let parts = input.split_first().and_then(|(at, rest)| rest.split_at_checked((*at).into()));
    let Some(Ok(extent)) = parts.map(|(key, value)| index().parse(key, value)) else {
        return false;
    };
    let (key, Change::Put(value)) = index().put(&extent) else { unreachable!("a run is put") };
    assert_eq!(index().parse(&key, &value), Ok(extent));
    true
}

fn index() -> Index {
    Index::of(1, 5)
}

fn tiers() -> Tiers {
    crate::Tuning::default().tiers()
}
