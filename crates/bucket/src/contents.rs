//! Reading a shard from its head.

use std::collections::{BTreeMap, VecDeque};

use futures_util::future::try_join;
use lanternpost_replica::Writes;

use crate::format::{Base, Head, Layer, Run, Segment};
use crate::objects::{Span, all};
use crate::{Error, Objects};

/// How many spans are read and merged at once.
const BATCH_SPANS: usize = 256;
/// How many bases may have been written while a replica did not flush.
const RECENT_BASES: usize = 32;

/// The parts of a shard, each kind from the oldest.
#[derive(Default)]
pub(crate) struct Contents {
    pub rows: Vec<Span>,
    pub history: Vec<Segment>,
    /// The writes of the layers, which have both rows and records.
    pub tail: Vec<Span>,
    /// The bases and layers that name those.
    pub links: Vec<Span>,
}

impl Contents {
    pub async fn of(objects: &dyn Objects, head: &Head) -> Result<Self, Error> {
        Self::seeing_writes(objects, head, |_| {}).await
    }

    /// The same, and `see` is given each layer's writes just after its link has been read.
    pub async fn seeing_writes(
        objects: &dyn Objects,
        head: &Head,
        see: impl FnMut(&mut Span),
    ) -> Result<Self, Error> {
        let base = Self::of_base(objects, &head.base.span);
        let (base, tail) = try_join(base, Self::follow_tail(objects, head, see)).await?;
        Ok(Self { tail: tail.tail, links: [base.links, tail.links].concat(), ..base })
    }

    pub async fn of_base(objects: &dyn Objects, last: &Span) -> Result<Self, Error> {
        let (mut contents, mut next) = (Self::default(), Some(last.clone()));
        while let Some(link) = next {
            let base: Base = link.decode(objects).await?;
            contents.rows.extend(base.rows.into_iter().rev());
            contents.history.extend(base.history.into_iter().rev());
            contents.links.push(link);
            next = base.parent;
        }
        contents.rows.reverse();
        contents.history.reverse();
        Ok(contents)
    }

    pub async fn of_tail(objects: &dyn Objects, head: &Head) -> Result<Self, Error> {
        Self::follow_tail(objects, head, |_| {}).await
    }

    async fn follow_tail(
        objects: &dyn Objects,
        head: &Head,
        mut see: impl FnMut(&mut Span),
    ) -> Result<Self, Error> {
        let (mut contents, mut next) = (Self::default(), head.tail.clone());
        let mut reached = head.stamp.moment.commands;
        while reached > head.base.until {
            let link = next.ok_or_else(|| head.base.span.damaged())?;
            let layer: Layer = link.decode(objects).await?;
            if layer.until != reached || layer.since >= reached {
                return Err(link.damaged());
            }
            for mut writes in layer.more.into_iter().flatten().rev().chain([layer.writes]) {
                see(&mut writes);
                contents.tail.push(writes);
            }
            contents.links.push(link);
            (reached, next) = (layer.since, layer.previous);
        }
        contents.tail.reverse();
        Ok(contents)
    }

    /// All that holds rows or records, in the order of loading.
    pub fn data(&self) -> impl Iterator<Item = &Span> {
        self.history.iter().map(|it| &it.runs).chain(&self.rows).chain(&self.tail)
    }

    /// All but the links, which have been read by now.
    pub fn parts(&self) -> impl Iterator<Item = &Span> {
        self.data().chain(self.history.iter().map(|it| &it.index))
    }

    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.parts().chain(&self.links)
    }
}

/// Some of the last segments of a base, which the shard had only after `commands`. It reads few links.
pub(crate) async fn segments_after(
    objects: &dyn Objects,
    last: &Span,
    commands: u64,
) -> Result<Vec<Segment>, Error> {
    let (mut recent, mut next) = (Vec::new(), Some(last.clone()));
    for _ in 0..RECENT_BASES {
        let Some(link) = next else { break };
        let Base { parent, history, .. } = link.decode(objects).await?;
        next = parent.filter(|_| history.iter().all(|it| it.moment.commands > commands));
        recent.extend(history.into_iter().filter(|it| it.moment.commands > commands));
    }
    recent.truncate(BATCH_SPANS);
    Ok(recent)
}

/// The last position of each log in these segments.
pub(crate) async fn ends(
    objects: &dyn Objects,
    history: &[Segment],
) -> Result<BTreeMap<u64, u64>, Error> {
    let mut ends = BTreeMap::new();
    for segments in history.chunks(BATCH_SPANS) {
        let reads = Vec::from_iter(segments.iter().map(|it| it.index.decode::<Vec<Run>>(objects)));
        for run in all(reads).await?.into_iter().flatten() {
            let end = ends.entry(run.log).or_insert(run.last);
            *end = run.last.max(*end);
        }
    }
    Ok(ends)
}

pub(crate) async fn read_writes(objects: &dyn Objects, span: &Span) -> Result<Writes, Error> {
    Writes::decode(&span.read(objects).await?).map_err(|_| span.damaged())
}

/// Reads spans of writes in order, and gives each record once.
pub(crate) struct Loader {
    spans: VecDeque<Span>,
    batch_bytes: u64,
    ends: BTreeMap<u64, u64>,
}

impl Loader {
    pub fn new(spans: Vec<Span>, batch_bytes: u64) -> Self {
        Self { spans: spans.into(), batch_bytes, ends: BTreeMap::new() }
    }

    /// About a batch of them, merged.
    pub async fn next(&mut self, objects: &dyn Objects) -> Result<Option<Writes>, Error> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < self.batch_bytes
            && batch.len() < BATCH_SPANS
            && let Some(span) = self.spans.pop_front()
        {
            bytes += span.bytes;
            batch.push(async move { read_writes(objects, &span).await });
        }
        let Some(mut writes) = all(batch).await?.into_iter().reduce(Writes::then) else {
            return Ok(None);
        };
        writes.records.retain(|(log, pos), _| {
            self.ends.get(log) < Some(pos) && self.ends.insert(*log, *pos) < Some(*pos)
        });
        Ok(Some(writes))
    }
}
