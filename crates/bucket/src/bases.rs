//! Writing a shard's base: its rows, and apart from them its history with an index.

use lanternpost_cbor as cbor;
use lanternpost_replica::{ShardId, Writes};
use lanternpost_store::Moment;

use crate::format::{Base, BaseLink, Lead, Run, Segment, part_name};
use crate::objects::{Span, hash, put};
use crate::{Error, Objects};

/// The size of a copy's objects, and about the most of a pack.
pub(crate) const PART_BYTES: usize = 8 << 20;

pub(crate) struct BaseWriter<'a> {
    objects: &'a dyn Objects,
    owner: (ShardId, Lead),
    moment: Moment,
    base: Base,
    /// For a copy: see [`BaseLink::moved_bytes`].
    pub moved_bytes: u64,
}

impl<'a> BaseWriter<'a> {
    /// Begins the base of a shard at `moment`, with `history` that is stored already.
    pub fn new(
        objects: &'a dyn Objects,
        owner: (ShardId, Lead),
        moment: Moment,
        history: Vec<Segment>,
    ) -> Self {
        Self { objects, owner, moment, base: Base { history, ..Base::default() }, moved_bytes: 0 }
    }

    /// Stores the next writes, and returns their size.
    pub async fn add(&mut self, Writes { keys, records }: Writes) -> Result<u64, Error> {
        let mut bytes = 0;
        if !keys.is_empty() {
            let rows = Writes { keys, ..Writes::default() }.encode();
            bytes += rows.len();
            let span = self.store("rows", rows).await?;
            self.base.rows.push(span);
        }
        if !records.is_empty() {
            let (mut object, index) = runs(&Writes { records, ..Writes::default() });
            let name = part_name("history", self.owner, self.moment.commands, &object);
            let runs = Span::of(&name, 0, &object);
            let index = Span::append(&name, &mut object, &cbor::to_vec(&index));
            bytes += object.len();
            put(self.objects, &name, object.into()).await?;
            self.base.history.push(Segment { moment: self.moment, runs, index });
        }
        Ok(bytes as u64)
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
        self.base.parent = parent.map(|it| it.span.clone());
        let span = self.store("bases", cbor::to_vec(&self.base)).await?;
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
