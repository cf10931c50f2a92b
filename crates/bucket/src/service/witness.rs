//! The backup as a witness of what a shard has saved.
//!
//! Old disks look like a power cut, and the ledger shows only lost changes. So a shard that opens is
//! first compared with its head. Only a restore or `trust-disk` gives that up, and each begins an era.

use std::pin::pin;

use futures_util::future::select;
use lanternpost_replica::ShardId;

use super::BucketService;
use super::line::Line;
use super::site::{Opening, Target};
use crate::receipts::Newest;
use crate::{Error, heads};

/// For how many packs' time a shard that can't be compared waits, before it looks again.
const RESTING_PACKS: u64 = 5;

impl BucketService {
    /// It never ends.
    pub(super) async fn witness(&self, target: &Target, shard: ShardId) {
        loop {
            let opening = self.until(|state| state.shard(shard).opening).await;
            let end = self.until(|it| (it.shard(shard).opening != Some(opening)).then_some(()));
            select(pin!(end), pin!(self.compare(target, shard, opening))).await;
        }
    }

    /// A head of a later era is for the ledger to refuse.
    async fn compare(&self, target: &Target, shard: ShardId, Opening { round, era }: Opening) {
        let mut stall = self.stall();
        loop {
            let cause = match heads::furthest(&Line(self, target), shard).await {
                Ok(Newest { found, lost }) => {
                    if let Some(head) = found.filter(|it| it.lead.claim.era() == era)
                        && !self.has_passed(shard, head.stamp.moment).await
                    {
                        stall.end();
                        self.stop_as_forked(shard, round).await;
                    }
                    let Some(name) = lost else { break };
                    Error::Damaged(name)
                }
                Err(error) => error,
            };
            stall.note(format!(
                "shard {shard} waits, since its disks may be old, and can't be compared with the \
                 backup: {cause}. Put that back, restore, or run `cluster trust-disk`"
            ));
            self.sleep(RESTING_PACKS * self.config.pace.pack_ms).await;
        }
        stall.end();
        loop {
            self.clear(shard, round).await;
            self.sleep(self.config.pace.pack_ms / 5).await;
        }
    }

    /// It never ends, since a proposal may be lost.
    pub(super) async fn stop_as_forked(&self, shard: ShardId, round: u64) {
        let mut stall = self.stall();
        stall.note(format!("shard {shard} lacks messages that the bucket has"));
        loop {
            self.halt(shard, round).await;
            self.sleep(self.config.pace.pack_ms).await;
        }
    }
}
