//! Checking a cut, and copying it to another store.

use std::collections::BTreeSet;

use futures_executor::block_on;
use lanternpost_files::PieceName;

use super::Cut;
use crate::contents::Contents;
use crate::format::{Files, loss_name, piece_name};
use crate::objects::{Span, all, get, has, put};
use crate::pieces::read_piece;
use crate::{Error, Objects, old};

/// What a check has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The size of all that a restored cluster needs.
    pub bytes: u64,
    /// How many pieces of files it lacks because the cluster had lost them.
    pub lost_pieces: usize,
    /// How many it lacks because it leaves a bucket out.
    pub pieces_left_out: usize,
}

impl Cut {
    /// Reads only what names the shards' parts, and returns their size. Each node checks its own parts.
    pub fn check_links(&self, objects: &dyn Objects) -> Result<u64, Error> {
        let mut bytes = 0;
        self.for_each_shard(objects, |shard, contents| {
            bytes += self.spans(shard, contents).map(|it| it.bytes).sum::<u64>();
            Ok(())
        })?;
        Ok(bytes)
    }

    /// Reads every byte that a restore would, and the indexes and the old history too.
    pub fn verify(&self, objects: &dyn Objects) -> Result<Findings, Error> {
        self.check_is_latest()?;
        let size = |span: Span| async move { span.read(objects).await.map(|_| span.bytes) };
        let mut found = Findings::default();
        self.for_each_shard(objects, |shard, contents| {
            let sizes = block_on(all(self.spans(shard, contents).cloned().map(size)))?;
            found.bytes += sizes.iter().sum::<u64>();
            found.bytes += old::verify(shard, &contents.old_segments(objects)?, objects)?;
            let names = self.piece_names(objects, (shard, contents))?;
            if self.head(shard).stamp.files == Files::LeftOut {
                found.pieces_left_out += names.len();
                return Ok(());
            }
            for size in block_on(all(names.iter().map(|name| piece_size(objects, name))))? {
                found.bytes += size.unwrap_or(0);
                found.lost_pieces += usize::from(size.is_none());
            }
            Ok(())
        })?;
        Ok(found)
    }

    /// Copies the objects that `to` lacks, and then the cut, so an interrupted copy can be repeated.
    /// It leaves out pieces that it can't find, which only [`Cut::verify`] reports.
    pub fn copy(&self, from: &dyn Objects, to: &dyn Objects) -> Result<(), Error> {
        let copy = |name: String| async move {
            if !has(to, &name).await?
                && let Some(object) = get(from, &name).await?
            {
                put(to, &name, object).await?;
            }
            Ok(())
        };
        let copy_piece = |name: PieceName| async move {
            copy(piece_name(&name)).await?;
            if has(to, &piece_name(&name)).await? { Ok(()) } else { copy(loss_name(&name)).await }
        };
        self.for_each_shard(from, |shard, contents| {
            let names =
                BTreeSet::from_iter(self.spans(shard, contents).map(|it| it.object.clone()));
            block_on(all(names.into_iter().map(copy)))?;
            old::copy(shard, &contents.old_segments(from)?, from, to)?;
            if self.head(shard).stamp.files != Files::LeftOut {
                let pieces = self.piece_names(from, (shard, contents))?;
                block_on(all(pieces.into_iter().map(copy_piece)))?;
            }
            Ok(())
        })?;
        block_on(self.save(to))
    }

    /// Gives its own store, `to`, the old history that is still elsewhere.
    pub fn gather_old_history(&self, from: &dyn Objects, to: &dyn Objects) -> Result<(), Error> {
        self.for_each_shard(to, |shard, it| old::copy(shard, &it.old_segments(to)?, from, to))
    }

    fn spans<'a>(&'a self, shard: u16, contents: &'a Contents) -> impl Iterator<Item = &'a Span> {
        let later = self.later.iter().filter(move |it| it.shard == shard).map(|it| &it.content);
        contents.spans().chain(later)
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
