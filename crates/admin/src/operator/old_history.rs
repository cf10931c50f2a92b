//! Having old history move to a bucket, and keeping it within the nodes' reach.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use lanternpost_node::Inquiry;
use lanternpost_replica::{ObjectId, ShardId};
use lanternpost_server::control::LedgerOrder;
use lanternpost_server::ledger::{Access, Place};
use lanternpost_store::{HistoryPolicy, HistoryStep};

use super::{BackupEvent, ClusterStatus, Operator};

impl ClusterStatus {
    /// The buckets in which shards have their old history.
    fn history_places(&self) -> BTreeSet<String> {
        let reports = self.nodes.iter().flat_map(|it| &it.report);
        let shards = reports.flat_map(|it| it.old_history.shards.values());
        shards.filter_map(|it| Some(it.state.policy.clone()?.place)).collect()
    }

    fn old_history_elsewhere(&self, place: &str) -> Option<String> {
        self.history_places().into_iter().find(|it| it != place)
    }

    /// The objects that reads have found missing or damaged.
    pub(super) fn damaged_history(&self) -> BTreeSet<(ShardId, ObjectId)> {
        let reports = self.nodes.iter().flat_map(|it| &it.report);
        reports.flat_map(|it| it.old_history.damaged.iter().copied()).collect()
    }
}

impl Operator {
    /// Has the nodes keep the ledger, a backup and old history where `access` leads. Old history that is
    /// in another bucket is copied from there, unless this one has it already.
    pub fn keep_history_in(
        &self,
        access: &Access,
        (is_durable, wait_ms): (bool, u64),
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<ClusterStatus> {
        let place = access.place().text();
        let gather = || {
            let status = self.status_between_hand_overs()?;
            ensure!(status.unavailable == 0, "every shard must serve ({})", status.progress());
            if let Some(old) = status.old_history_elsewhere(&place) {
                let reports = status.nodes.iter().flat_map(|it| &it.report);
                let told = BTreeSet::from_iter(reports.flat_map(|it| it.old_history.shards.keys()));
                ensure!(
                    told.len() == status.shards,
                    "some shards have not said what they have in {old}. Repeat this, and if that does \
                     not help, first run `cluster history {old}`"
                );
                self.gather_history(&status, &place)?;
            }
            Ok(status)
        };
        // The backup follows only then, since a restore looks for old history beside it.
        if self
            .status_between_hand_overs()
            .is_ok_and(|it| it.old_history_elsewhere(&place).is_some())
        {
            self.add_bucket(access)?;
            gather()?;
        }
        self.name_ledger_in(access, true)?;
        self.await_bucket_backup(tell)?;
        // More may have been dropped before the backup moved.
        let status = gather()?;
        let step = HistoryStep::Policy(HistoryPolicy { place, is_durable, wait_ms });
        let steps = (0..status.shards as u16).map(|shard| Inquiry::OldHistory(shard, step.clone()));
        self.desk()?.ask_all(steps)?.into_iter().try_for_each(|it| it.map(drop))?;
        self.status_between_hand_overs()
    }

    /// Gives nodes the key to old history if they lack it, since a token has only that of the ledger.
    /// Returns whether there were any.
    pub(super) fn hand_out_history_key(&self, status: &ClusterStatus) -> bool {
        let mut has_told = false;
        for place in status.history_places() {
            let Ok(Some(access)) = Access::load(&self.dir, &Place::parse(&place)) else { continue };
            for node in status.nodes.iter().filter(|it| it.is_in_cluster()) {
                if node.report.as_ref().is_some_and(|it| !it.ledger_routes.contains(&place)) {
                    let grant = LedgerOrder::Grant(access.clone());
                    has_told |= self.order_ledger(&node.info.addr, grant).is_ok();
                }
            }
        }
        has_told
    }

    /// Fails if the nodes' backup in `place` would lack old history.
    pub(super) fn ensure_history_is_in(&self, place: &str) -> Result<()> {
        if let Some(old) =
            self.status_between_hand_overs().ok().and_then(|it| it.old_history_elsewhere(place))
        {
            bail!(
                "nothing was changed, since a backup there would lack the old history in {old}. To \
                 move that too, run `cluster history {place}`"
            );
        }
        Ok(())
    }

    /// Fails if the ledger, and with it the backup, would leave old history behind for `place`.
    pub(super) fn ensure_history_stays(&self, place: &str) -> Result<()> {
        // A key is to be kept even if no node answers.
        let Ok(status) = self.status_between_hand_overs() else { return Ok(()) };
        let live = status.ledger.live().map(|it| it.text());
        let left = status.old_history_elsewhere(place).filter(|it| Some(it) == live.as_ref());
        ensure!(
            left.is_none(),
            "nothing was changed, since old history lives beside the ledger in {}. To move both to \
             another bucket, run `cluster history BUCKET`",
            left.unwrap_or_default()
        );
        Ok(())
    }
}
