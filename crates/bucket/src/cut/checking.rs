//! Reading all that a cut needs, and saying what its store lacks of that.

use futures_executor::block_on;
use lanternpost_files::PieceName;
use lanternpost_replica::ShardId;

use super::Cut;
use super::restoring::SHARDS_AT_ONCE;
use crate::format::{Files, loss_name, piece_name};
use crate::objects::{all, has};
use crate::pieces::read_piece;
use crate::{Contents, Error, Objects, old, side_by_side};

/// What a check has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The size of all that a restored cluster needs.
    pub bytes: u64,
    /// How many pieces of files it lacks because the cluster had lost them.
    pub lost_pieces: usize,
    /// How many it lacks because it leaves a bucket out.
    pub pieces_left_out: usize,
    /// An object of old history that is missing or damaged.
    pub bad_history: Option<String>,
    /// Such an object of a file.
    pub bad_piece: Option<String>,
}

/// What a check reads beside the shards, without which nothing can be restored.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The history that has left the disks.
    pub old_history: bool,
    /// The pieces of files.
    pub files: bool,
}

impl Scope {
    /// Every byte.
    pub const ALL: Self = Self { old_history: true, files: true };
}

impl Findings {
    fn and(self, later: Self) -> Self {
        Self {
            bytes: self.bytes + later.bytes,
            lost_pieces: self.lost_pieces + later.lost_pieces,
            pieces_left_out: self.pieces_left_out + later.pieces_left_out,
            bad_history: self.bad_history.or(later.bad_history),
            bad_piece: self.bad_piece.or(later.bad_piece),
        }
    }

    /// Fails if an object is missing or damaged.
    pub(super) fn whole(self) -> Result<Self, Error> {
        let bad = self.bad_history.clone().or(self.bad_piece.clone());
        bad.map_or(Ok(self), |name| Err(Error::Damaged(name)))
    }
}

impl Cut {
    /// Reads only what names the shards' parts, and returns their size.
    pub fn check_links(&self, objects: &dyn Objects) -> Result<u64, Error> {
        let mut bytes = 0;
        self.for_each_shard(objects, |shard, contents| {
            bytes += self.spans(shard, contents).map(|it| it.bytes).sum::<u64>();
            Ok(())
        })?;
        Ok(bytes)
    }

    /// Fails unless a restore would have all that the store was given.
    pub fn verify(&self, objects: &dyn Objects) -> Result<Findings, Error> {
        self.check_is_latest()?;
        self.inspect(objects, Scope::ALL)?.whole()
    }

    /// Reads every byte in `scope` once. It fails if the shards can't be loaded, or the store does not answer.
    pub fn inspect(&self, objects: &dyn Objects, scope: Scope) -> Result<Findings, Error> {
        let mut found = Findings::default();
        for shards in Vec::from_iter(self.shards()).chunks(SHARDS_AT_ONCE) {
            let inspect = |(shard, parts)| self.inspect_shard(objects, (shard, &parts), scope);
            let each = side_by_side(objects, self.contents(objects, shards)?.into_iter(), inspect)?;
            found = each.into_iter().fold(found, Findings::and);
        }
        Ok(found)
    }

    fn inspect_shard(
        &self,
        objects: &dyn Objects,
        (shard, contents): (ShardId, &Contents),
        scope: Scope,
    ) -> Result<Findings, Error> {
        let (segments, pieces) = contents.named(objects, shard)?;
        block_on(all(contents.history.iter().map(|it| it.runs.check_with(&it.index, objects))))?;
        let later = self.later.iter().filter(|it| it.shard == shard);
        block_on(all(later.map(async |it| it.read(objects).await.map(drop))))?;
        let bytes = self.spans(shard, contents).map(|it| it.bytes).sum();
        let mut found = Findings { bytes, ..Findings::default() };
        if scope.old_history {
            let size = old::verify(shard, &segments, objects);
            found.bytes += unless_damaged(size, &mut found.bad_history)?.unwrap_or(0);
        }
        if self.head(shard).stamp.files == Files::LeftOut {
            found.pieces_left_out = pieces.len();
        } else if scope.files {
            let sizes = block_on(all(pieces.iter().map(|name| piece_size(objects, name))));
            for size in unless_damaged(sizes, &mut found.bad_piece)?.unwrap_or_default() {
                found.bytes += size.unwrap_or(0);
                found.lost_pieces += usize::from(size.is_none());
            }
        }
        Ok(found)
    }
}

/// Notes the first object that is damaged. A store that does not answer has not said that any is.
fn unless_damaged<T>(
    read: Result<T, Error>,
    first: &mut Option<String>,
) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Damaged(name)) => {
            first.get_or_insert(name);
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// `None` if the cluster had lost it.
async fn piece_size(objects: &dyn Objects, name: &PieceName) -> Result<Option<u64>, Error> {
    match read_piece(objects, name).await? {
        Some(bytes) => Ok(Some(bytes.len() as u64)),
        None if has(objects, &loss_name(name)).await? => Ok(None),
        None => Err(Error::Damaged(piece_name(name))),
    }
}
