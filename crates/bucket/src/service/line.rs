//! Requests that are repeated until they are answered.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Op, Reply};

use super::BucketService;
use super::site::Target;
use crate::Objects;

/// How long the first try may take. Each later one gets twice as long, up to the second of these.
const PATIENCE_MS: (u64, u64) = (2_000, 64_000);
/// The pause after a failure doubles likewise.
const PAUSE_MS: (u64, u64) = (20, 1_000);

/// The target's objects. No request fails, and reads of the latest packs make none.
#[derive(Clone, Copy)]
pub(super) struct Line<'a>(pub &'a BucketService, pub &'a Target);

fn doubled((least, most): (u64, u64), times: u32) -> u64 {
    (least << times.min(16)).min(most)
}

impl Line<'_> {
    /// One try, after so many that have failed. `None` after a pause, if this one fails too.
    pub async fn try_once(self, op: Op, failures: u32) -> Option<Reply> {
        let Self(service, target) = self;
        let asking = service.config.site.ask(&target.place, op);
        let answer = service.within(doubled(PATIENCE_MS, failures), asking).await;
        match answer.unwrap_or_else(|| Err("the bucket does not answer in time".into())) {
            Ok(reply) => return Some(reply),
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
