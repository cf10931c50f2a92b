//! Plans for files. Shards say who may do what, and the node's file service moves the pieces.

use lanternpost_files::{PieceName, Task};
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{
    Asker, Clearance, Command, FileCharge, FileCommand, FileStage, Hold, Outcome, Query, Upload,
};
use lanternpost_wire::{Answer, BackedUp, ChatId, Denial, Failure, FileId, Outage, Piece, Request};

use super::{Plan, Planned, Step, answer, unexpected};
use crate::backup::STOPPED_MS;
use crate::gateway::router::Freshness;
use crate::outage::unavailable;

/// A piece takes whole blocks of a disk.
const BLOCK_BYTES: u64 = 4096;
/// How long one call waits for a backup. It is well within a device's default time limit.
const BACKUP_WAIT_MS: u64 = 4_000;

/// `None` for a file that has never been whole.
type Whole = Option<Box<Clearance>>;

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
    /// Whether following backups copy files.
    pub is_backed_up: bool,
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
        let Outcome::File(Upload { number, pieces }, ..) = outcome else { return unexpected() };
        let beyond = || Denial::Malformed("the file has no such piece".into());
        let &Piece { hash, bytes } = pieces.get(index as usize).ok_or_else(beyond)?;
        Ok((PieceName { shard: self.shard, upload: number, hash }, bytes))
    }

    fn store(self, pieces: Vec<Piece>) -> Planned {
        let file = FileId::of(&self.chat, &self.account, &pieces);
        self.own(file).with_result(move |found| match found {
            Ok(Outcome::File(upload, stage, whole)) => self.resume(file, &upload, stage, whole),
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
    fn resume(self, file: FileId, upload: &Upload, stage: FileStage, whole: Whole) -> Planned {
        let (Self { chat, shard, at_ms, .. }, number) = (self, upload.number);
        run(Task::Check(shard, PieceName::all(shard, upload), stage), move |outcome| match &outcome
        {
            Outcome::Answer(Answer::MissingPieces(missing)) if missing.is_empty() => {
                let is_mended = whole.is_some_and(|it| it.hold == Some(Hold::Pieces));
                let latest = match stage == FileStage::Reserved || is_mended {
                    true => change(FileCommand::Complete { chat, file, number, at_ms }),
                    false => self.own(file),
                };
                self.await_backup(file, None, latest)
            }
            _ => self.hold(file, whole, Some(Hold::Pieces), || answer(outcome)),
        })
    }

    /// Lets a whole file be sent once every running follower has it, so that no cut has a message without
    /// its file. It waits for as long as the backup makes cuts, and its device has to ask again.
    fn await_backup(self, file: FileId, began_ms: Option<u64>, latest: Step) -> Planned {
        let decide = move |outcome, running: Vec<u64>, now_ms: u64| {
            let began_ms = began_ms.unwrap_or(now_ms);
            let waited_ms = now_ms.saturating_sub(began_ms);
            let Outcome::File(_, stage, whole) = outcome else { return unexpected() };
            let free = move |whole| {
                self.hold(file, whole, None, || Ok(Plan::Answer(Answer::MissingPieces(Vec::new()))))
            };
            if !self.is_backed_up || !must_wait(stage, &whole, &running, self.at_ms + waited_ms) {
                return free(whole);
            }
            if waited_ms >= BACKUP_WAIT_MS {
                return Err(unavailable(Outage::BackupBehind));
            }
            let hold = Some(Hold::Backup);
            let held = whole.clone().map(|it| Box::new(Clearance { hold, ..*it }));
            let after_cut = move |backed_up| match backed_up {
                BackedUp::Yes => self.await_backup(file, Some(began_ms), self.own(file)),
                BackedUp::No | BackedUp::Unfollowed => free(held),
            };
            let wait = move || Ok(Plan::AwaitBackup(vec![self.shard], Box::new(after_cut)));
            self.hold(file, whole, hold, wait)
        };
        latest.then(move |outcome| {
            Ok(Plan::Followers(Box::new(move |runs, now_ms| decide(outcome, runs, now_ms))))
        })
    }

    /// Goes on once the shard has this `hold` on a file that has been whole.
    fn hold(
        self,
        file: FileId,
        whole: Whole,
        hold: Option<Hold>,
        then: impl FnOnce() -> Planned + Send + 'static,
    ) -> Planned {
        let differs = whole.filter(|it| it.hold != hold);
        let Some(position) = differs.map(|it| it.position) else { return then() };
        change(FileCommand::Hold { chat: self.chat, file, position, hold }).then(|_| then())
    }

    fn own(self, file: FileId) -> Step {
        let Self { account, asker, chat, .. } = self;
        Step::current(Query::OwnFile { account, asker, chat, file })
    }
}

/// Whether one of the `running` followers may lack a whole file. One that has just started may have
/// hours of files to copy, so that is waited for only as long as a removal would.
fn must_wait(stage: FileStage, whole: &Whole, running: &[u64], now_ms: u64) -> bool {
    let is_recent = |since_ms: u64| since_ms.abs_diff(now_ms) < STOPPED_MS;
    match (stage, whole.as_deref()) {
        (FileStage::NeedsBackup, _) => true,
        (FileStage::AwaitsBackup(since_ms), _) => is_recent(since_ms),
        (_, Some(Clearance { position, since_ms, copiers, .. })) if !copiers.is_empty() => {
            let is_awaited = |run: &u64| match copiers.iter().find(|it| it.run == *run) {
                Some(copier) if copier.position >= *position => false,
                Some(copier) if copier.has_caught_up => true,
                _ => is_recent(*since_ms),
            };
            // A node that has just started has heard none, and can't yet call them stopped.
            running.is_empty() || running.iter().any(is_awaited)
        }
        _ => false,
    }
}

/// If this is cut short between its two steps, the shard names the same refund to the next try.
pub(super) fn expire(shard: ShardId, at_ms: u64, refunded: Option<FileCharge>) -> Planned {
    change(FileCommand::Expire { shard, at_ms, refunded }).then(move |outcome| match outcome {
        Outcome::Refund(charge) => {
            change(FileCommand::Refund(charge)).then(move |_| expire(shard, at_ms, Some(charge)))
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
