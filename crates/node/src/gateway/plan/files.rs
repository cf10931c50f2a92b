//! Plans for files. Shards say who may do what, and the node's file service moves the pieces.

use lanternpost_files::{PieceName, Task};
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{
    Asker, Command, FileCharge, FileCommand, FileStage, Outcome, Query, Upload,
};
use lanternpost_wire::{Answer, BackedUp, ChatId, Denial, Failure, FileId, Outage, Piece, Request};

use super::{Plan, Planned, Step, answer, unexpected};
use crate::backup::{ROUND_MS, STOPPED_MS};
use crate::gateway::router::Freshness;
use crate::outage::unavailable;

/// A piece takes whole blocks of a disk.
const BLOCK_BYTES: u64 = 4096;
/// How long one call waits for a backup. It is well within a device's default time limit.
const BACKUP_WAIT_MS: u64 = 4_000;

/// A member's call about a file of `chat`.
#[derive(Clone, Copy)]
pub(crate) struct FileCall {
    pub account: AccountId,
    pub asker: Asker,
    pub chat: ChatId,
    pub shard: ShardId,
    pub at_ms: u64,
    /// What an account's files may take by default.
    pub limit_bytes: u64,
    /// Backups don't copy a bucket.
    pub has_bucket: bool,
}

impl FileCall {
    pub fn plan(self, request: Request) -> Planned {
        let Self { account, asker, chat, .. } = self;
        match request {
            Request::StoreFile { pieces, .. } => self.store(pieces),
            // If a replica is behind, the piece only goes to waste.
            Request::PutPiece { file, index, ciphertext, .. } => {
                let query = Query::OwnFile { account, asker, chat, file };
                Step::Ask(query, Freshness::Any).then(move |outcome| {
                    let (name, bytes) = self.piece(outcome, index)?;
                    Denial::check_limit("the piece's size", ciphertext.len(), bytes as usize)?;
                    run(Task::Put(name, ciphertext), answer)
                })
            }
            Request::GetPiece { file, index, .. } => {
                Step::current(Query::SentFile { account, asker, chat, file })
                    .then(move |outcome| run(Task::Get(self.piece(outcome, index)?.0), answer))
            }
            _ => unexpected(),
        }
    }

    /// A piece of the file that a shard has answered with, and the size that was charged for it.
    fn piece(self, outcome: Outcome, index: u32) -> Result<(PieceName, u32), Failure> {
        let Outcome::File(Upload { number, pieces }, _) = outcome else { return unexpected() };
        let beyond = || Denial::Malformed("the file has no such piece".into());
        let &Piece { hash, bytes } = pieces.get(index as usize).ok_or_else(beyond)?;
        Ok((PieceName { shard: self.shard, upload: number, hash }, bytes))
    }

    fn store(self, pieces: Vec<Piece>) -> Planned {
        let file = FileId::of(&self.chat, &self.account, &pieces);
        self.own(file).with_result(move |found| match found {
            Ok(Outcome::File(upload, stage)) => self.resume(file, &upload, stage),
            Err(Failure::Denied(Denial::NoSuchFile)) => self.reserve(file, pieces),
            found => found.and_then(|_| unexpected()),
        })
    }

    fn reserve(self, file: FileId, pieces: Vec<Piece>) -> Planned {
        let Self { account, chat, at_ms, limit_bytes: default_limit_bytes, .. } = self;
        let size = |piece: &Piece| u64::from(piece.bytes.max(1)).next_multiple_of(BLOCK_BYTES);
        let (charge, bytes) = (FileCharge { account, file, at_ms }, pieces.iter().map(size).sum());
        let all = Answer::MissingPieces((0..pieces.len() as u32).collect());
        change(FileCommand::Charge { charge, bytes, default_limit_bytes }).then(move |_| {
            change(FileCommand::Reserve { chat, charge, pieces }).then(|_| Ok(Plan::Answer(all)))
        })
    }

    /// A whole file is checked too, so that its sender can give back what has been lost.
    fn resume(self, file: FileId, upload: &Upload, stage: FileStage) -> Planned {
        let (Self { chat, shard, at_ms, .. }, number) = (self, upload.number);
        run(Task::Check(shard, PieceName::all(shard, upload), stage), move |outcome| match &outcome
        {
            Outcome::Answer(Answer::MissingPieces(missing)) if missing.is_empty() => {
                let latest = match stage {
                    FileStage::Reserved => {
                        change(FileCommand::Complete { chat, file, number, at_ms })
                    }
                    _ => self.own(file),
                };
                latest.then(move |now| self.await_backup(file, 0, now))
            }
            _ => answer(outcome),
        })
    }

    /// Lets a whole file be sent once a following backup has it, so that no cut has a message without
    /// its file. It waits for as long as that backup makes cuts, and its device has to ask again. But one
    /// that has just started may have hours of files to copy, so that is waited for as a removal would.
    fn await_backup(self, file: FileId, waited_ms: u64, latest: Outcome) -> Planned {
        let Outcome::File(_, stage) = latest else { return unexpected() };
        let ready = || Ok(Plan::Answer(Answer::MissingPieces(Vec::new())));
        let after_cut = move |backed_up| match backed_up {
            BackedUp::Yes => {
                self.own(file).then(move |now| self.await_backup(file, waited_ms + ROUND_MS, now))
            }
            BackedUp::No | BackedUp::Unfollowed => ready(),
        };
        let must_wait = match stage {
            FileStage::NeedsBackup => true,
            FileStage::AwaitsBackup(since_ms) => {
                since_ms.abs_diff(self.at_ms + waited_ms) < STOPPED_MS
            }
            FileStage::Reserved | FileStage::Ready => false,
        };
        match must_wait && !self.has_bucket {
            false => ready(),
            true if waited_ms >= BACKUP_WAIT_MS => Err(unavailable(Outage::BackupBehind)),
            true => Ok(Plan::AwaitBackup(vec![self.shard], Box::new(after_cut))),
        }
    }

    fn own(self, file: FileId) -> Step {
        let Self { account, asker, chat, .. } = self;
        Step::current(Query::OwnFile { account, asker, chat, file })
    }
}

/// If this is cut short between its two steps, one file stays on its account's bill.
pub(super) fn expire(shard: ShardId, at_ms: u64) -> Planned {
    change(FileCommand::Expire { shard, at_ms }).then(move |outcome| match outcome {
        Outcome::Refund(charge) => {
            change(FileCommand::Refund(charge)).then(move |_| expire(shard, at_ms))
        }
        outcome => answer(outcome),
    })
}

fn change(command: FileCommand) -> Step {
    Step::Do(Command::File(command))
}

fn run(task: Task, then: impl FnOnce(Outcome) -> Planned + Send + 'static) -> Planned {
    Ok(Plan::File(task, Box::new(|mut results| then(results.pop().unwrap_or_else(unexpected)?))))
}
