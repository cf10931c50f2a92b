//! Copying a cut to another store. Only checked bytes are written, and the cut itself comes last, once all
//! that it needs has been read back there. So a copy that fails or is cut short spoils no earlier one.

use std::collections::BTreeMap;

use futures_executor::block_on;
use lanternpost_files::PieceName;
use lanternpost_replica::ShardId;
use lanternpost_store::OldSegment;

use super::{Cut, Findings, Scope};
use crate::contents::Contents;
use crate::draft::Draft;
use crate::format::{Files, loss_name, piece_name};
use crate::objects::{Span, all, get, has, put};
use crate::pieces::{read_piece, store_piece};
use crate::{Error, Objects, old};

/// Which of the objects that a cut needs are written to its new store.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fill {
    /// Those that it lacks, which costs a small request for each of the others.
    Missing,
    /// Also those that it has damaged, which reads them all.
    Unsound,
}

impl Cut {
    /// Copies it, and returns what `to` then has of it. An interrupted copy can be repeated.
    ///
    /// A cut that is not whole is added only to a store that has no other.
    pub fn copy(&self, from: &dyn Objects, to: &dyn Objects) -> Result<Findings, Error> {
        let copy_piece = async |name: &PieceName, fill: Fill| {
            if fill.keeps_piece(to, name).await? {
                return Ok(());
            }
            let piece = read_piece(from, name).await?;
            match piece.is_some() || has(from, &loss_name(name)).await? {
                true => store_piece(to, name, piece).await,
                false => Ok(()),
            }
        };
        self.publish(to, |fill| {
            self.for_each_shard(from, |shard, contents| {
                let mut objects = BTreeMap::<_, Vec<_>>::new();
                for span in self.spans(shard, contents) {
                    objects.entry(span.object.as_str()).or_default().push(span);
                }
                block_on(all(objects.iter().map(|(name, it)| fill.object(name, it, from, to))))?;
                let (segments, mut pieces) = contents.named(from, shard)?;
                fill.old_history(shard, &segments, from, to)?;
                pieces.retain(|_| self.head(shard).stamp.files != Files::LeftOut);
                block_on(all(pieces.iter().map(|name| copy_piece(name, fill)))).map(drop)
            })
        })
    }

    /// Has `fill` write what it needs to `to`, reads that back, and adds the cut unless the store would be
    /// the worse for it.
    pub(super) fn publish(
        &self,
        to: &dyn Objects,
        fill: impl Fn(Fill) -> Result<(), Error>,
    ) -> Result<Findings, Error> {
        let attempt = |how| fill(how).and_then(|()| self.inspect(to, Scope::ALL));
        let found = match attempt(Fill::Missing).and_then(Findings::whole) {
            Err(Error::Damaged(_)) => attempt(Fill::Unsound)?,
            found => found?,
        };
        let before = match Self::latest(to) {
            Err(Error::Unfinished(0)) => return block_on(self.save(to)).map(|()| found),
            Err(error @ Error::Failed(_)) => return Err(error),
            before => before,
        };
        self.check_is_latest()?;
        if self.lacks_files() || self.damaged_ledger.is_some() {
            return Err(Error::Worse("it lacks files, or changes of the ledger"));
        }
        let (found, draft) = (found.whole()?, Draft::of(to));
        block_on(self.save(&draft))?;
        let was_whole = before.is_ok_and(|it| it.check_is_latest().is_ok());
        if was_whole && Self::latest(&draft)?.check_is_latest().is_err() {
            return Err(Error::Worse("each has messages that the other lacks"));
        }
        block_on(self.save(to)).map(|()| found)
    }

    /// Whether a restore from it would have no more than one from `other`.
    pub fn is_no_later_than(&self, other: &Self) -> bool {
        self.order() <= other.order()
    }

    pub(super) fn spans<'a>(
        &'a self,
        shard: u16,
        contents: &'a Contents,
    ) -> impl Iterator<Item = &'a Span> {
        let later = self.later.iter().filter(move |it| it.shard == shard).map(|it| &it.content);
        contents.spans().chain(later)
    }
}

impl Fill {
    async fn object(
        self,
        name: &str,
        spans: &[&Span],
        from: &dyn Objects,
        to: &dyn Objects,
    ) -> Result<(), Error> {
        let sound = async |objects| {
            let found = get(objects, name).await;
            found.map(|it| it.filter(|object| spans.iter().all(|span| span.is_in(object))))
        };
        let is_kept = match self {
            Self::Missing => has(to, name).await?,
            Self::Unsound => sound(to).await?.is_some(),
        };
        if is_kept {
            return Ok(());
        }
        put(to, name, sound(from).await?.ok_or_else(|| Error::Damaged(name.into()))?).await
    }

    /// It leaves out what is damaged at `from`, which the reading of the copy reports.
    pub(super) fn old_history(
        self,
        shard: ShardId,
        segments: &[OldSegment],
        from: &dyn Objects,
        to: &dyn Objects,
    ) -> Result<(), Error> {
        let copied = match self {
            Self::Missing => old::copy(shard, segments, from, to),
            Self::Unsound => old::mend(shard, segments, from, to).map(drop),
        };
        if matches!(copied, Err(Error::Damaged(_))) { Ok(()) } else { copied }
    }

    pub(super) async fn keeps_piece(
        self,
        to: &dyn Objects,
        name: &PieceName,
    ) -> Result<bool, Error> {
        match self {
            Self::Missing => has(to, &piece_name(name)).await,
            Self::Unsound => Ok(read_piece(to, name).await?.is_some()),
        }
    }
}
