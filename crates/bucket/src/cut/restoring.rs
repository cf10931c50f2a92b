//! What a founder reads of a cut: its own shards, and nothing else.

use std::sync::Arc;

use bytes::Bytes;
use futures_executor::block_on;
use lanternpost_files::PieceName;
use lanternpost_node::backup::Later;
use lanternpost_replica::{Chunks, DiskError, Export, ShardId};
use lanternpost_store::SentFiles;

use super::Cut;
use crate::contents::{Contents, Loader};
use crate::format::Files;
use crate::objects::{AT_ONCE, all};
use crate::pieces::read_piece;
use crate::{Error, Objects};

/// How much of a shard is read at once.
pub(super) const BATCH_BYTES: u64 = 32 << 20;

impl Cut {
    /// A shard's rows and records, for [`Restore::begin`](lanternpost_replica::Restore::begin).
    pub fn chunks(&self, objects: Arc<dyn Objects>, shard: ShardId) -> Chunks {
        let head = self.head(shard);
        let contents = match block_on(Contents::of(&*objects, head)) {
            Ok(contents) => contents,
            Err(error) => return Box::new(std::iter::once(Err(error.into()))),
        };
        let mut loader = Loader::new(contents.data().cloned().collect(), BATCH_BYTES);
        let writes = std::iter::from_fn(move || block_on(loader.next(&*objects)).transpose());
        let chunks = writes.map(|it| Ok::<_, DiskError>(Bytes::from(it?.encode())));
        Box::new(std::iter::once(Ok(Export::header_at(head.stamp.moment.commands))).chain(chunks))
    }

    /// What these shards are to take after their chunks.
    pub fn later(&self, objects: &dyn Objects, shards: &[ShardId]) -> Result<Later, Error> {
        let own = Vec::from_iter(self.later.iter().filter(|it| shards.contains(&it.shard)));
        let contents = block_on(all(own.iter().map(|it| it.content.read(objects))))?;
        let mut later = Later::default();
        for (record, content) in own.into_iter().zip(contents) {
            let kept = record.tier.and_later(&content).map_err(|_| record.content.damaged())?;
            later.records.entry(record.shard).or_default().push(kept);
        }
        later.causes = self.causes.iter().map(|it| (it.shard, it.command.clone())).collect();
        Ok(later)
    }

    /// Gives `keep` each piece of a shard's files, or `None` for one that the backup lacks.
    pub fn pieces<E: From<Error>>(
        &self,
        objects: &dyn Objects,
        shard: ShardId,
        mut keep: impl FnMut(&PieceName, Option<Bytes>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.head(shard).stamp.files == Files::LeftOut {
            return Ok(());
        }
        for names in block_on(self.piece_names(objects, shard))?.chunks(AT_ONCE) {
            let pieces = block_on(all(names.iter().map(|name| read_piece(objects, name))))?;
            names.iter().zip(pieces).try_for_each(|(name, piece)| keep(name, piece))?;
        }
        Ok(())
    }

    /// The pieces that a shard's messages carry.
    pub(super) async fn piece_names(
        &self,
        objects: &dyn Objects,
        shard: ShardId,
    ) -> Result<Vec<PieceName>, Error> {
        if self.head(shard).stamp.files == Files::None {
            return Ok(Vec::new());
        }
        let Contents { rows, tail, .. } = Contents::of(objects, self.head(shard)).await?;
        let (mut loader, mut files) =
            (Loader::new([rows, tail].concat(), BATCH_BYTES), SentFiles::default());
        while let Some(writes) = loader.next(objects).await? {
            writes.keys.iter().for_each(|(key, value)| files.see_row(key, value.as_deref()));
        }
        Ok(files.whole_before(u64::MAX).flat_map(|it| PieceName::all(shard, it)).collect())
    }
}
