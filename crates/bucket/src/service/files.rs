//! Copies the pieces of a shard's files, and tells the shard how far that has come. A file's message
//! waits for that word.

use std::pin::pin;
use std::sync::Arc;

use futures_util::future::{Either, join, select};
use lanternpost_backup::Op;
use lanternpost_files::{FileService, PieceName, Task};
use lanternpost_replica::ShardId;
use lanternpost_store::{Copier, FileEvent};
use lanternpost_wire::{Answer, Denial, Failure};

use super::BucketService;
use super::backlog::State;
use super::line::{BackgroundAccess, Line};
use super::site::Target;
use super::stalls::Stall;
use crate::format::{Files, loss_name};
use crate::objects::{all, has};
use crate::pieces::store_piece;
use crate::{Error, Objects};

const RETRY_MS: u64 = 500;

impl BucketService {
    /// It ends only if backups leave the pieces out.
    pub(super) async fn copy_files(&self, target: &Target, shard: ShardId) {
        let Some(files) = &self.config.files else { return };
        let follow = async {
            let mut stall = self.stall();
            loop {
                self.follow_file_log(files, target, shard, &mut stall).await;
                self.sleep(RETRY_MS).await;
            }
        };
        join(follow, self.seek_lacked(files, target, shard)).await;
    }

    /// A node that was away may have a piece that was taken for lost. It never ends.
    async fn seek_lacked(&self, files: &Arc<FileService>, target: &Target, shard: ShardId) {
        let lacked =
            |it: &mut State| Some(it.shard(shard).lacked.clone()).filter(|it| !it.is_empty());
        loop {
            let names = self.until(lacked).await;
            self.sleep(self.config.pace.settle_ms).await;
            for name in names {
                // It stays among the lacked ones if this fails.
                self.copy_piece(files, target, name).await.ok();
                self.sleep(self.config.pace.scrub_gap_ms).await;
            }
        }
    }

    /// It ends at the first failure. The shard knows where to go on.
    async fn follow_file_log(
        &self,
        files: &Arc<FileService>,
        target: &Target,
        shard: ShardId,
        stall: &mut Stall<'_>,
    ) -> Option<()> {
        let mut told = self.copier(target, shard).await?;
        let (run, folder) = (target.ledger, target.ledger);
        let mut copier = told.unwrap_or(Copier { run, folder, position: 0, has_caught_up: false });
        loop {
            let end = self.state().shard(shard).leading?.file_log_end;
            copier.has_caught_up |= copier.position >= end;
            if told.replace(copier) != Some(copier) {
                self.tell_copied(shard, copier).await.then_some(())?;
            }
            // A shard remembers only so many copiers, and followers may have pushed the bucket out.
            let is_forgotten = |state: &mut State| {
                let files = state.shard(shard).leading?.stamp.files;
                (copier.has_caught_up && files == Files::Copying).then_some(())
            };
            let forgotten = async {
                self.sleep(2 * self.config.pace.pack_ms).await;
                self.until(is_forgotten).await
            };
            let news = files.await_log_past(shard, copier.position);
            if matches!(select(pin!(news), pin!(forgotten)).await, Either::Right(_)) {
                told = None;
                continue;
            }
            let page = self.config.runtime.file_log(shard, copier.position).await;
            let page = page.filter(|it| it.until > copier.position)?;
            let names = page.events.iter().flat_map(|event| match event {
                FileEvent::Whole(upload) => PieceName::all(shard, upload),
                FileEvent::Expired(_) | FileEvent::Ended(_) => Vec::new(),
            });
            let copies = Vec::from_iter(names.map(|name| self.copy_piece(files, target, name)));
            all(copies).await.map_err(|error| stall.note(error.to_string())).ok()?;
            stall.end();
            copier.position = page.until;
        }
    }

    /// Copies a piece that the bucket has lost. If it can't be read now, it is sought with the lacked ones.
    pub(super) async fn insist_on_piece(
        &self,
        files: &Arc<FileService>,
        target: &Target,
        name: PieceName,
    ) {
        if self.copy_piece(files, target, name).await.is_err() {
            self.change(|state| state.shard(name.shard).lacked.insert(name));
        }
    }

    async fn copy_piece(
        &self,
        files: &Arc<FileService>,
        target: &Target,
        name: PieceName,
    ) -> Result<(), Error> {
        let _turn = self.piece_turns.acquire().await;
        let piece = match files.clone().run(Task::BackUp(name)).await {
            Ok(Answer::Piece(bytes)) => Some(bytes),
            Err(Failure::Denied(Denial::FileLost)) => None,
            _ => return Err(Error::Failed(format!("the piece {} can't be read", name.path()))),
        };
        let (is_lost, was_lacked) =
            (piece.is_none(), self.state().shard(name.shard).lacked.contains(&name));
        let line = Line(self, target);
        if !(is_lost && was_lacked && has(&line, &loss_name(&name)).await?) {
            store_piece(&line, &name, piece).await?;
        }
        if is_lost {
            self.change(|state| state.shard(name.shard).lacked.insert(name));
        } else if was_lacked {
            self.state().shard(name.shard).lacked.remove(&name);
            // Readers prefer the piece, so a note that stays does harm only if that is lost too.
            let background = BackgroundAccess::brief(self, target);
            background.run(Op::Delete { name: loss_name(&name) }).await.ok();
        }
        Ok(())
    }
}
