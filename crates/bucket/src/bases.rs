//! Writing a shard's base: its rows, and apart from them its history with an index.

use lanternpost_cbor as cbor;
use lanternpost_replica::{ShardId, Writes};
use lanternpost_store::Moment;

use crate::format::{Base, BaseLink, Lead, Run, Segment, part_name};
use crate::objects::{Span, all, hash, put};
use crate::{Error, Objects};

/// How much of a copy is read at once, and about the most that is packed at once.
pub(crate) const PART_BYTES: usize = 8 << 20;
/// The most writes in one object. With a pack's end, a request stays within the 2 MiB that a store must take.
pub(crate) const OBJECT_BYTES: usize = 3 << 19;
/// More than a row or a record takes beyond its bytes, with its entry in an index.
const ENTRY_BYTES: usize = 80;
/// More than a base takes to name a part.
const LINK_BYTES: usize = 512;

/// The same writes in order, in parts that fit `most_bytes`. There is at least one.
pub(crate) fn split(Writes { keys, records }: Writes, most_bytes: usize) -> Vec<Writes> {
    let (mut parts, mut filled) = (vec![Writes::default()], 0);
    let mut part_for = |parts: &mut Vec<Writes>, bytes: usize| {
        if filled > 0 && filled + bytes + ENTRY_BYTES > most_bytes {
            parts.push(Writes::default());
            filled = 0;
        }
        filled += bytes + ENTRY_BYTES;
        parts.len() - 1
    };
    for (key, value) in keys {
        let at = part_for(&mut parts, key.len() + value.as_ref().map_or(0, |it| it.len()));
        parts[at].keys.insert(key, value);
    }
    for (place, record) in records {
        let at = part_for(&mut parts, record.len());
        parts[at].records.insert(place, record);
    }
    parts
}

pub(crate) struct BaseWriter<'a> {
    objects: &'a dyn Objects,
    owner: (ShardId, Lead),
    moment: Moment,
    base: Base,
    /// For a copy: see [`BaseLink::moved_bytes`].
    pub moved_bytes: u64,
    /// The most writes in one object.
    pub object_bytes: usize,
}

impl<'a> BaseWriter<'a> {
    /// Begins the base of a shard at `moment`, with `history` that is stored already.
    pub fn new(
        objects: &'a dyn Objects,
        owner: (ShardId, Lead),
        moment: Moment,
        history: Vec<Segment>,
    ) -> Self {
        let base = Base { history, ..Base::default() };
        Self { objects, owner, moment, base, moved_bytes: 0, object_bytes: OBJECT_BYTES }
    }

    /// Stores the next writes, and returns their size.
    pub async fn add(&mut self, Writes { keys, records }: Writes) -> Result<u64, Error> {
        let parts = |writes| {
            split(writes, self.object_bytes).into_iter().filter(|it| *it != Writes::default())
        };
        let rows = parts(Writes { keys, ..Writes::default() });
        let rows = all(Vec::from_iter(rows.map(|it| self.store_rows(it)))).await?;
        let history = parts(Writes { records, ..Writes::default() });
        let history = all(Vec::from_iter(history.map(|it| self.store_segment(it)))).await?;
        let spans = rows.iter().chain(history.iter().flat_map(|it| [&it.runs, &it.index]));
        let bytes = spans.map(|it| it.bytes).sum();
        self.base.rows.extend(rows);
        self.base.history.extend(history);
        Ok(bytes)
    }

    async fn store_rows(&self, rows: Writes) -> Result<Span, Error> {
        self.store("rows", rows.encode()).await
    }

    async fn store_segment(&self, records: Writes) -> Result<Segment, Error> {
        let (mut object, index) = runs(&records);
        let name = part_name("history", self.owner, self.moment.commands, &object);
        let runs = Span::of(&name, 0, &object);
        let index = Span::append(&name, &mut object, &cbor::to_vec(&index));
        put(self.objects, &name, object.into()).await?;
        Ok(Segment { moment: self.moment, runs, index })
    }

    /// A long list of parts becomes a chain of bases. Returns the last of them.
    async fn store_base(&mut self, mut parent: Option<Span>) -> Result<Span, Error> {
        let most = (self.object_bytes / LINK_BYTES).max(1);
        let Base { mut rows, mut history, .. } = std::mem::take(&mut self.base);
        loop {
            let own_rows = Vec::from_iter(rows.drain(..most.min(rows.len())));
            let own_history = history.drain(..(most - own_rows.len()).min(history.len())).collect();
            let base = Base { parent, rows: own_rows, history: own_history };
            let span = self.store("bases", cbor::to_vec(&base)).await?;
            if rows.is_empty() && history.is_empty() {
                return Ok(span);
            }
            parent = Some(span);
        }
    }

    /// Ends a fold on top of `parent`, or else a copy.
    pub async fn finish(
        mut self,
        parent: Option<&BaseLink>,
        serial: u64,
        at_ms: u64,
    ) -> Result<BaseLink, Error> {
        let own: u64 = self.base.rows.iter().map(|it| it.bytes).sum();
        let (folds, row_bytes) = match parent {
            Some(it) => (it.folds + 1, (it.row_bytes.0, it.row_bytes.1 + own)),
            None => (0, (own, 0)),
        };
        let (earlier, moved_bytes) =
            parent.map_or((0, self.moved_bytes), |it| (it.history_bytes, it.moved_bytes));
        let history_bytes = self.base.history.iter().fold(earlier, |sum, it| sum + it.runs.bytes);
        let span = self.store_base(parent.map(|it| it.span.clone())).await?;
        Ok(BaseLink {
            span,
            until: self.moment.commands,
            serial,
            at_ms,
            folds,
            row_bytes,
            history_bytes,
            moved_bytes,
        })
    }

    async fn store(&self, kind: &str, content: Vec<u8>) -> Result<Span, Error> {
        let span =
            Span::of(&part_name(kind, self.owner, self.moment.commands, &content), 0, &content);
        put(self.objects, &span.object, content.into()).await.map(|()| span)
    }
}

/// The records of `writes` in their usual encoding, and where each run of them is.
fn runs(writes: &Writes) -> (Vec<u8>, Vec<Run>) {
    let (object, places) = writes.encode_runs();
    let index = Vec::from_iter(places.into_iter().map(|(log, (first, last), span)| {
        let (bytes, sum) = (span.len() as u64, hash(&object[span]));
        Run { log, first, last, bytes, check: std::array::from_fn(|at| sum.0[at]) }
    }));
    (object, index)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_run_can_be_read_and_checked_without_the_rest_of_its_segment() {
        let record = |log: u64, pos: u64| ((log, pos), Bytes::from(vec![pos as u8; 10_000]));
        let records = (1..=9).map(|pos| record(7, pos)).chain([record(9, 3)]).collect();
        let writes = Writes { records, ..Writes::default() };
        let (object, index) = runs(&writes);
        let (mut object, mut found) = (Bytes::from(object), Vec::new());
        assert_eq!(Writes::decode(&object).unwrap(), writes);
        for Run { log, first, last, bytes, check } in index {
            let run = object.split_to(bytes as usize);
            assert!(hash(&run).0.starts_with(&check));
            let records = Writes::decode(&run).unwrap().records;
            assert_eq!(records, (first..=last).map(|pos| record(log, pos)).collect());
            found.push((log, first, last));
        }
        assert_eq!(found, [(7, 1, 4), (7, 5, 8), (7, 9, 9), (9, 3, 3)]);
    }
}
