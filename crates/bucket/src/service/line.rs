//! Requests that are repeated until they are answered, and those that are in no hurry.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Op, Reply};

use super::BucketService;
use super::notes::Recent;
use super::site::Target;
use crate::{Link, Objects, persist};

/// How often a request is tried that may be given up.
const BRIEF_TRIES: u32 = 6;

/// The target's objects. No request fails, and reads of the latest packs make none.
#[derive(Clone, Copy)]
pub(super) struct Line<'a>(pub &'a BucketService, pub &'a Target);

impl Link for Line<'_> {
    fn ask(&self, op: Op, patience_ms: u64) -> BoxFuture<'_, Result<Reply, String>> {
        let (Self(service, target), stored) = (*self, Recent::of(&op));
        async move {
            let reply = service.config.site.ask(&target.place, op, patience_ms).await?;
            stored.into_iter().for_each(|it| service.state().note_stored(it));
            Ok(reply)
        }
        .boxed()
    }

    fn sleep(&self, ms: u64) -> BoxFuture<'_, ()> {
        self.0.sleep(ms).boxed()
    }
}

impl Line<'_> {
    /// Asks the store until it answers. The status has the cause meanwhile.
    async fn insist(self, op: Op) -> Result<Reply, String> {
        let (mut stall, request) = (self.0.stall(), op.clone());
        let note = |cause: &str| {
            stall.note(format!("{cause}, to {}", describe(&request)));
            true
        };
        persist(&self, op, note).await.or_else(|it| it.or_damaged(&request))
    }

    fn cached(self, op: &Op) -> Option<Reply> {
        let Op::Read { name, start, end } = op else { return None };
        let state = self.0.state();
        let (_, pack) = state.cache.iter().rfind(|it| it.0 == *name)?;
        Some(Reply::Object(Some(pack.slice_ref(pack.get(*start as usize..*end as usize)?))))
    }
}

/// The request with its object's folder, which tells the job and its shard.
fn describe(op: &Op) -> String {
    let (verb, name) = match op {
        Op::Put { name, .. } => ("a write", name),
        Op::Get { name } | Op::Read { name, .. } => ("a read", name),
        Op::Delete { name } => ("a deletion", name),
        Op::List { folder, .. } | Op::First { folder } => ("a listing", folder),
    };
    format!("{verb} in {}/", name.rsplit_once('/').map_or("", |it| it.0))
}

impl Objects for Line<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        async move {
            match self.cached(&op) {
                Some(reply) => Ok(reply),
                None => self.insist(op).await,
            }
        }
        .boxed()
    }
}

/// The target's objects as the store has them, for work that holds up no backup.
pub(super) struct BackgroundAccess<'a> {
    line: Line<'a>,
    manner: Manner,
}

enum Manner {
    Patient,
    Paced,
    Brief,
}

impl<'a> BackgroundAccess<'a> {
    /// No request fails.
    pub fn patient(service: &'a BucketService, target: &'a Target) -> Self {
        Self { line: Line(service, target), manner: Manner::Patient }
    }

    /// The same, at the pace of the node's scrub.
    pub fn paced(service: &'a BucketService, target: &'a Target) -> Self {
        Self { line: Line(service, target), manner: Manner::Paced }
    }

    /// A request fails after a few tries, since the key may not allow it.
    pub fn brief(service: &'a BucketService, target: &'a Target) -> Self {
        Self { line: Line(service, target), manner: Manner::Brief }
    }

    async fn in_turn(&self, op: Op) -> Result<Reply, String> {
        let (service, pace) = (self.line.0, &self.line.0.config.pace);
        let mut turn = service.scrub_turn.take().await;
        let reply = service.unless_stalled(&mut turn, self.line.insist(op)).await?;
        let bytes = if let Reply::Object(Some(it)) = &reply { it.len() as u64 } else { 0 };
        service.state().upkeep.checked_bytes += bytes;
        service.sleep(pace.scrub_gap_ms + 1_000 * bytes / pace.scrub_bytes_per_s.max(1)).await;
        Ok(reply)
    }

    async fn briefly(&self, op: Op) -> Result<Reply, String> {
        let mut tries = 1..BRIEF_TRIES;
        let outcome = persist(&self.line, op.clone(), |_| tries.next().is_some()).await;
        outcome.or_else(|it| it.or_damaged(&op))
    }
}

impl Objects for BackgroundAccess<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        match self.manner {
            Manner::Patient => self.line.insist(op).boxed(),
            Manner::Paced => self.in_turn(op).boxed(),
            Manner::Brief => self.briefly(op).boxed(),
        }
    }
}
