//! What a founder reads of a cut: its own shards, and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_executor::{block_on, block_on_stream};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_files::PieceName;
use lanternpost_node::backup::Later;
use lanternpost_replica::{DiskError, Export, ShardId};
use lanternpost_store::{OldSegment, OldSegments, SentFiles};

use super::{Cut, LaterRecord};
use crate::contents::{Contents, Loader, read_writes};
use crate::format::{Files, loss_name};
use crate::objects::{AT_ONCE, all, has};
use crate::pieces::read_piece;
use crate::read_ahead::ReadAhead;
use crate::{Error, Objects};

/// How much of a shard is read at once.
const BATCH_BYTES: u64 = 32 << 20;

/// How many shards' links are read side by side. Each may wait for hundreds of round trips.
pub(super) const SHARDS_AT_ONCE: usize = 128;

/// Some shards of a cut, whose parts have been looked up.
pub struct Share<'a> {
    cut: &'a Cut,
    objects: Arc<dyn Objects>,
    contents: BTreeMap<ShardId, Contents>,
}

impl Cut {
    /// Looks up the parts of `shards`.
    pub fn share(&self, objects: Arc<dyn Objects>, shards: &[ShardId]) -> Result<Share<'_>, Error> {
        let contents = self.contents(&*objects, shards)?.into_iter().collect();
        Ok(Share { cut: self, objects, contents })
    }

    /// A shard's links are read one after another, so several shards' are read side by side.
    pub(super) fn contents(
        &self,
        objects: &dyn Objects,
        shards: &[ShardId],
    ) -> Result<Vec<(ShardId, Contents)>, Error> {
        let objects = &ReadAhead::of(objects);
        let read = |&shard| async move { Ok((shard, objects.contents(self.head(shard)).await?)) };
        block_on(stream::iter(shards).map(read).buffered(SHARDS_AT_ONCE).try_collect())
    }

    /// Visits each shard with its parts.
    pub(super) fn for_each_shard(
        &self,
        objects: &dyn Objects,
        mut visit: impl FnMut(ShardId, &Contents) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for shards in Vec::from_iter(self.shards()).chunks(SHARDS_AT_ONCE) {
            self.contents(objects, shards)?.iter().try_for_each(|(shard, it)| visit(*shard, it))?;
        }
        Ok(())
    }

    /// The pieces that a shard's messages carry.
    pub(super) fn piece_names(
        &self,
        objects: &dyn Objects,
        (shard, contents): (ShardId, &Contents),
    ) -> Result<Vec<PieceName>, Error> {
        if self.head(shard).stamp.files == Files::None {
            return Ok(Vec::new());
        }
        Ok(contents.named(objects, shard)?.1)
    }
}

impl Contents {
    /// Reads the shard's rows. Returns the segments of old history that have left its disks, and the
    /// pieces that its messages carry.
    pub(super) fn named(
        &self,
        objects: &dyn Objects,
        shard: ShardId,
    ) -> Result<(Vec<OldSegment>, Vec<PieceName>), Error> {
        let (mut segments, mut files) = (OldSegments::default(), SentFiles::default());
        let reads = self.rows.iter().chain(&self.tail).map(|span| read_writes(objects, span));
        for writes in block_on_stream(stream::iter(reads).buffered(AT_ONCE)) {
            let writes = writes?;
            for (key, value) in &writes.keys {
                segments.see_row(key, value.as_deref());
                files.see_row(key, value.as_deref());
            }
        }
        let pieces = files.whole_before(u64::MAX).flat_map(|it| PieceName::all(shard, it));
        Ok((segments.dropped().copied().collect(), pieces.collect()))
    }
}

impl LaterRecord {
    /// The rows of it that count.
    pub(super) async fn read(&self, objects: &dyn Objects) -> Result<Bytes, Error> {
        self.tier.and_later(&self.content.read(objects).await?).map_err(|_| self.content.damaged())
    }
}

impl Share<'_> {
    /// Its shards, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.contents.keys().copied()
    }

    /// The rows and records of one of its shards, for [`Restore::begin`](lanternpost_replica::Restore::begin).
    pub fn chunks(
        &self,
        shard: ShardId,
    ) -> Box<dyn Iterator<Item = Result<Bytes, DiskError>> + Send> {
        let Some(contents) = self.contents.get(&shard) else { return Box::new(std::iter::empty()) };
        let (objects, mut loader) =
            (self.objects.clone(), Loader::new(contents.data().cloned().collect(), BATCH_BYTES));
        let writes = std::iter::from_fn(move || block_on(loader.next(&*objects)).transpose());
        let chunks = writes.map(|it| Ok::<_, DiskError>(Bytes::from(it?.encode())));
        let header = Export::header_at(self.cut.head(shard).stamp.moment.commands);
        Box::new(std::iter::once(Ok(header)).chain(chunks))
    }

    /// What its shards are to take after their chunks.
    pub fn later(&self) -> Result<Later, Error> {
        let Self { cut, objects, contents } = self;
        let own = Vec::from_iter(cut.later.iter().filter(|it| contents.contains_key(&it.shard)));
        let records = block_on(all(own.iter().map(|it| it.read(&**objects))))?;
        let mut later = Later::default();
        for (record, kept) in own.into_iter().zip(records) {
            later.records.entry(record.shard).or_default().push(kept);
        }
        later.causes = cut.causes.iter().map(|it| (it.shard, it.command.clone())).collect();
        Ok(later)
    }

    /// Gives `keep` each piece of its shards' files. Returns how many the cluster had lost, and how many
    /// more are damaged or missing.
    pub fn pieces(
        &self,
        mut keep: impl FnMut(&PieceName, &Bytes) -> std::io::Result<()>,
    ) -> Result<(usize, usize), DiskError> {
        let (objects, mut lost, mut bad) = (&*self.objects, 0, 0);
        let is_copied = |shard: &ShardId| self.cut.head(*shard).stamp.files != Files::LeftOut;
        for (shard, contents) in self.contents.iter().filter(|it| is_copied(it.0)) {
            for names in self.cut.piece_names(objects, (*shard, contents))?.chunks(AT_ONCE) {
                let pieces = block_on(all(names.iter().map(|name| read_piece(objects, name))))?;
                for (name, piece) in names.iter().zip(pieces) {
                    match piece {
                        Some(bytes) => keep(name, &bytes)?,
                        None if block_on(has(objects, &loss_name(name)))? => lost += 1,
                        None => bad += 1,
                    }
                }
            }
        }
        Ok((lost, bad))
    }
}
