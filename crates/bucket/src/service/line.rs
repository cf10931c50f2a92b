//! Requests that are repeated until they are answered, and those that are in no hurry.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Op, Reply};

use super::BucketService;
use super::notes::Recent;
use super::site::Target;
use crate::Objects;

/// How long the first try may take. Each later one gets twice as long, up to the second of these.
const PATIENCE_MS: (u64, u64) = (2_000, 64_000);
/// The pause after a failure doubles likewise.
const PAUSE_MS: (u64, u64) = (20, 1_000);
/// How often a request is tried that may be given up.
const BRIEF_TRIES: u32 = 6;

/// The target's objects. No request fails, and reads of the latest packs make none.
#[derive(Clone, Copy)]
pub(super) struct Line<'a>(pub &'a BucketService, pub &'a Target);

fn doubled((least, most): (u64, u64), times: u32) -> u64 {
    (least << times.min(16)).min(most)
}

impl BucketService {
    async fn ask(&self, target: &Target, op: Op, failures: u32) -> Result<Reply, String> {
        let asking = self.config.site.ask(&target.place, op);
        let answer = self.within(doubled(PATIENCE_MS, failures), asking).await;
        answer.unwrap_or_else(|| Err("the bucket does not answer in time".into()))
    }
}

impl Line<'_> {
    /// One try, after so many that have failed. `None` after a pause, if this one fails too.
    pub async fn try_once(self, op: Op, failures: u32) -> Option<Reply> {
        let Self(service, target) = self;
        let stored = Recent::of(&op);
        match service.ask(target, op, failures).await {
            Ok(reply) => {
                stored.into_iter().for_each(|it| service.state().note_stored(it));
                return Some(reply);
            }
            Err(cause) => service.note_trouble(cause),
        }
        service.sleep(doubled(PAUSE_MS, failures)).await;
        None
    }

    fn cached(self, op: &Op) -> Option<Reply> {
        let Op::Read { name, start, end } = op else { return None };
        let state = self.0.state();
        let (_, pack) = state.cache.iter().rfind(|it| it.0 == *name)?;
        Some(Reply::Object(Some(pack.slice_ref(pack.get(*start as usize..*end as usize)?))))
    }
}

impl Objects for Line<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        async move {
            let (mut reply, mut failures) = (self.cached(&op), 0);
            loop {
                if let Some(reply) = reply {
                    return Ok(reply);
                }
                reply = self.try_once(op.clone(), failures).await;
                failures += 1;
            }
        }
        .boxed()
    }
}

/// The target's objects as the store has them, for work that holds up no backup.
pub(super) struct BackgroundAccess<'a> {
    service: &'a BucketService,
    target: &'a Target,
    tries: u32,
    is_paced: bool,
}

impl<'a> BackgroundAccess<'a> {
    /// No request fails.
    pub fn patient(service: &'a BucketService, target: &'a Target) -> Self {
        Self { service, target, tries: u32::MAX, is_paced: false }
    }

    /// The same, at the pace of the node's scrub.
    pub fn paced(service: &'a BucketService, target: &'a Target) -> Self {
        Self { is_paced: true, ..Self::patient(service, target) }
    }

    /// A request fails after a few tries, since the key may not allow it.
    pub fn brief(service: &'a BucketService, target: &'a Target) -> Self {
        Self { tries: BRIEF_TRIES, ..Self::patient(service, target) }
    }

    async fn repeat(&self, op: Op) -> Result<Reply, String> {
        let mut failures = 0;
        loop {
            let result = self.service.ask(self.target, op.clone(), failures).await;
            if result.is_ok() || failures + 1 == self.tries {
                return result;
            }
            self.service.sleep(doubled(PAUSE_MS, failures)).await;
            failures += 1;
        }
    }

    async fn in_turn(&self, op: Op) -> Result<Reply, String> {
        let (service, pace) = (self.service, &self.service.config.pace);
        let _turn = service.scrub_turn.acquire().await;
        let reply = self.repeat(op).await?;
        let bytes = if let Reply::Object(Some(it)) = &reply { it.len() as u64 } else { 0 };
        service.state().upkeep.checked_bytes += bytes;
        service.sleep(pace.scrub_gap_ms + 1_000 * bytes / pace.scrub_bytes_per_s.max(1)).await;
        Ok(reply)
    }
}

impl Objects for BackgroundAccess<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        if self.is_paced { self.in_turn(op).boxed() } else { self.repeat(op).boxed() }
    }
}
