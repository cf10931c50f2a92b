//! The connection that carries files. It is a second one, so that no text waits behind a piece.

use std::collections::BTreeMap;

use lanternpost_wire::limits::MAX_PIECES_IN_FLIGHT;
use lanternpost_wire::{Answer, Denial, Failure, Outage, Request, SignIn};
use rand::Rng;

use crate::api::FileCall;
use crate::ctx::backoff_ms;
use crate::session::{Session, SessionEvent};
use crate::{CommandId, Ctx, Error, Input, Lost, Output, Reply};

/// How long the connection stays open for the next file.
const IDLE_MS: u64 = 10_000;
/// For each piece, how long a file waits for the cluster's backup to copy it.
const BACKUP_PIECE_MS: u64 = 2_000;
/// A node that has been unable to use the bucket for this long is left, since others may be able to.
const NO_BUCKET_MS: u64 = 1_000;
const GONE: &str =
    "the cluster does not have this file, as after a restore from backup; ask for it again";

struct Open {
    call: FileCall,
    began_ms: u64,
    deadline_ms: u64,
    patience_ms: u64,
    /// When it is to be made. `None` while it awaits an answer.
    due_ms: Option<u64>,
    /// When it was last made.
    asked_ms: u64,
    failures: u32,
    /// When the cluster first could not serve it.
    failed_ms: Option<u64>,
    obstacle: Error,
}

pub(crate) struct FileLink {
    /// A call is for a command, or else signs in.
    session: Session<Option<CommandId>>,
    is_signed_in: bool,
    open: BTreeMap<CommandId, Open>,
    /// When part of a piece last travelled.
    moved_ms: u64,
    /// Since when the node has answered nothing but that the bucket is out of reach.
    no_bucket_ms: Option<u64>,
    close_ms: Option<u64>,
    wake_ms: Option<u64>,
}

impl FileLink {
    pub(crate) fn new(cx: &mut Ctx) -> Box<Self> {
        let (session, open) = (Session::second(cx.rng.next_u64()), BTreeMap::new());
        let (is_signed_in, moved_ms, no_bucket_ms, close_ms, wake_ms) = Default::default();
        Box::new(Self { session, is_signed_in, open, moved_ms, no_bucket_ms, close_ms, wake_ms })
    }

    pub(crate) fn start(
        &mut self,
        cx: &Ctx,
        (id, deadline_ms): (CommandId, u64),
        call: FileCall,
        patience_ms: u64,
    ) {
        let (began_ms, due_ms, obstacle) = (cx.now_ms, Some(cx.now_ms), Error::Unreachable);
        let (failures, failed_ms) = (0, None);
        let open = Open {
            call,
            began_ms,
            deadline_ms,
            patience_ms,
            due_ms,
            asked_ms: began_ms,
            failures,
            failed_ms,
            obstacle,
        };
        self.open.insert(id, open);
    }

    pub(crate) fn handle(&mut self, now_ms: u64, input: Input) {
        if self.is_signed_in && matches!(input, Input::Progress(_)) {
            self.moved_ms = now_ms;
        }
        self.session.handle(now_ms, input);
        self.moved_ms = self.moved_ms.max(self.session.uploaded_ms());
    }

    pub(crate) fn hang_up(&mut self) {
        self.session.hang_up();
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// Nothing here depends on the device's storage, so these need not wait for a commit.
    pub(crate) fn outputs(&mut self) -> impl Iterator<Item = Output> {
        self.session.outputs.drain(..)
    }

    pub(crate) fn step(&mut self, cx: &mut Ctx, may_connect: bool) {
        if !self.open.is_empty() {
            self.close_ms = Some(cx.now_ms + IDLE_MS);
        }
        self.close_ms.take_if(|at_ms| *at_ms <= cx.now_ms);
        self.session.wanted = may_connect && self.close_ms.is_some();
        self.session.hurried = !self.open.is_empty();
        self.session.follow(&cx.session);
        loop {
            while let Some(session_event) = self.session.session_events.pop_front() {
                self.hear(cx, session_event);
            }
            self.wake_ms = self.close_ms;
            self.give_up(cx);
            self.make_calls(cx.now_ms);
            self.session.step(cx.now_ms);
            if self.session.session_events.is_empty() {
                return self.wake_by(self.session.next_wake_ms());
            }
        }
    }

    fn wake_by(&mut self, at_ms: Option<u64>) {
        self.wake_ms = self.wake_ms.into_iter().chain(at_ms).min();
    }

    fn give_up(&mut self, cx: &mut Ctx) {
        let (moved_ms, now_ms) = (self.moved_ms, cx.now_ms);
        let end_ms = |it: &Open| {
            it.deadline_ms.min(it.began_ms.max(moved_ms).saturating_add(it.patience_ms))
        };
        let bar =
            if cx.removed() { Some(Error::Removed { by: Vec::new() }) } else { cx.shut_out() };
        for (id, open) in self.open.extract_if(.., |_, it| bar.is_some() || end_ms(it) <= now_ms) {
            self.session.withdraw(|it| *it == Some(id));
            cx.reply(id, Err(bar.clone().unwrap_or(open.obstacle)));
        }
        self.wake_by(self.open.values().map(end_ms).min());
    }

    fn make_calls(&mut self, now_ms: u64) {
        let flying = self.open.values().filter(|it| it.due_ms.is_none()).count();
        let room = if self.is_signed_in { MAX_PIECES_IN_FLIGHT - flying } else { 0 };
        let due = self.open.iter_mut().filter(|(_, it)| it.due_ms.is_some_and(|ms| ms <= now_ms));
        for (id, open) in due.take(room) {
            (open.due_ms, open.asked_ms) = (None, now_ms);
            self.session.call(now_ms, Some(*id), open.call.clone().into());
        }
        self.wake_by(self.open.values().filter_map(|it| it.due_ms).filter(|ms| *ms > now_ms).min());
    }

    fn hear(&mut self, cx: &mut Ctx, session_event: SessionEvent<Option<CommandId>>) {
        match session_event {
            SessionEvent::Up => {
                if let Some(((binding, _), me)) = self.session.link().zip(cx.member()) {
                    let proof = SignIn::new(me.account, &me.signing, &binding);
                    self.session.call(cx.now_ms, None, Request::SignIn(proof));
                }
            }
            SessionEvent::Down => (self.is_signed_in, self.no_bucket_ms) = (false, None),
            SessionEvent::Notice(_) => {}
            SessionEvent::Answer(None, Ok(_)) => {
                self.is_signed_in = true;
                self.session.signed_in(cx.now_ms, None);
            }
            SessionEvent::Answer(None, Err(Lost::Failed(_))) => self.session.reject_node(cx.now_ms),
            SessionEvent::Answer(None, Err(_)) => {}
            SessionEvent::Answer(Some(id), answer) => {
                match answer {
                    Ok(_) => (self.moved_ms, self.no_bucket_ms) = (cx.now_ms, None),
                    Err(Lost::Failed(Failure::Unavailable { why: Outage::Bucket, .. })) => {
                        let asked_ms = self.open.get(&id).map_or(cx.now_ms, |it| it.asked_ms);
                        let since_ms =
                            *self.no_bucket_ms.get_or_insert(asked_ms.max(self.moved_ms));
                        if cx.now_ms >= since_ms + NO_BUCKET_MS {
                            self.session.reject_node(cx.now_ms);
                        }
                    }
                    Err(_) => {}
                }
                if let Some(reply) = self.open.get_mut(&id).and_then(|it| it.hear(cx, answer)) {
                    self.open.remove(&id);
                    cx.reply(id, reply);
                }
            }
        }
    }
}

impl Open {
    /// `None` if the call is to be made again. Each is safe to repeat.
    fn hear(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) -> Option<Result<Reply, Error>> {
        let wait_ms = match answer {
            Ok(Answer::MissingPieces(missing)) => return Some(Ok(Reply::MissingPieces(missing))),
            Ok(Answer::Piece(ciphertext)) => return Some(Ok(Reply::Bytes(ciphertext))),
            Ok(_) => return Some(Ok(Reply::Done)),
            Err(Lost::Failed(Failure::Denied(denial))) if denial != Denial::NotSignedIn => {
                return Some(Err(match (&self.call, &denial) {
                    (FileCall::Get { .. }, Denial::NoSuchFile) => Error::NotFound(GONE.into()),
                    (FileCall::Get { .. }, Denial::FileLost) => Error::NotFound(denial.to_string()),
                    _ => crate::error::refusal(&denial),
                }));
            }
            Err(Lost::Failed(Failure::Unavailable { why, retry_ms })) => {
                self.obstacle = Error::Unavailable(why.to_string());
                if why == Outage::DiskFull {
                    return Some(Err(self.obstacle.clone()));
                }
                if let (Outage::BackupBehind, FileCall::Store { pieces, .. }) = (why, &self.call) {
                    self.patience_ms = self.patience_ms.max(pieces.len() as u64 * BACKUP_PIECE_MS);
                }
                retry_ms.into()
            }
            Err(_) => 0,
        };
        self.failures += 1;
        self.due_ms = Some(cx.now_ms + backoff_ms(self.failures, &mut cx.rng).max(wait_ms));
        let failing_ms = cx.now_ms - *self.failed_ms.get_or_insert(cx.now_ms);
        (failing_ms > self.patience_ms).then(|| Err(self.obstacle.clone()))
    }
}

impl From<FileCall> for Request {
    fn from(call: FileCall) -> Self {
        match call {
            FileCall::Store { chat, pieces } => Self::StoreFile { chat, pieces },
            FileCall::Put { chat, file, index, ciphertext } => {
                Self::PutPiece { chat, file, index, ciphertext }
            }
            FileCall::Get { chat, file, index } => Self::GetPiece { chat, file, index },
        }
    }
}
