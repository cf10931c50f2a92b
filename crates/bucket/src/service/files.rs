//! Copies the pieces of a shard's files, and tells the shard how far that has come. A file's message
//! waits for that word.

use std::sync::Arc;

use lanternpost_files::{FileService, PieceName, Task};
use lanternpost_replica::ShardId;
use lanternpost_store::{Copier, FileEvent};
use lanternpost_wire::{Answer, Denial, Failure};

use super::BucketService;
use super::line::Line;
use super::site::Target;
use crate::Error;
use crate::objects::all;
use crate::pieces::store_piece;

const RETRY_MS: u64 = 500;

impl BucketService {
    /// It ends only if backups leave the pieces out.
    pub(super) async fn copy_files(&self, target: &Target, shard: ShardId) {
        let Some(files) = &self.config.files else { return };
        loop {
            self.follow_file_log(files, target, shard).await;
            self.sleep(RETRY_MS).await;
        }
    }

    /// It ends at the first failure. The shard knows where to go on.
    async fn follow_file_log(
        &self,
        files: &Arc<FileService>,
        target: &Target,
        shard: ShardId,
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
            files.await_log_past(shard, copier.position).await;
            let page = self.config.runtime.file_log(shard, copier.position).await;
            let page = page.filter(|it| it.until > copier.position)?;
            let names = page.events.iter().flat_map(|event| match event {
                FileEvent::Whole(upload) => PieceName::all(shard, upload),
                FileEvent::Expired(_) | FileEvent::Ended(_) => Vec::new(),
            });
            let copies = Vec::from_iter(names.map(|name| self.copy_piece(files, target, name)));
            all(copies).await.map_err(|error| self.note_trouble(error.to_string())).ok()?;
            copier.position = page.until;
        }
    }

    pub(super) async fn copy_piece(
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
        store_piece(&Line(self, target), &name, piece).await
    }
}
