//! Having old history move to a bucket, and keeping it within the nodes' reach.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use lanternpost_node::Inquiry;
use lanternpost_replica::{ObjectId, ShardId};
use lanternpost_server::control::LedgerOrder;
use lanternpost_server::ledger::{Access, Place};
use lanternpost_store::{HistoryPolicy, HistoryStep};

use super::history_status::PAUSED_MS;
use super::{BackupEvent, ClusterStatus, Operator};

impl ClusterStatus {
    /// That of each shard which has a leader and a policy.
    fn history_policies(&self) -> BTreeMap<ShardId, HistoryPolicy> {
        let reports = self.nodes.iter().flat_map(|it| &it.report);
        let shards = reports.flat_map(|it| &it.old_history.shards);
        shards.filter_map(|(shard, it)| Some((*shard, it.state.policy.clone()?))).collect()
    }

    /// The buckets in which shards have their old history.
    fn history_places(&self) -> BTreeSet<String> {
        self.history_policies().into_values().map(|it| it.place).collect()
    }

    /// Another bucket that has old history. It fails if that is unknown, since only a shard's leader can say.
    fn old_history_elsewhere(&self, place: &str) -> Result<Option<String>> {
        let found = self.history_places().into_iter().find(|it| it != place);
        ensure!(
            found.is_some() || self.unavailable == 0,
            "nothing was changed, since every shard must serve to say where its old history is ({})",
            self.progress()
        );
        Ok(found)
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
        self.add_bucket(access)?;
        let status = self.status_between_hand_overs()?;
        let old = status.old_history_elsewhere(&place)?.and(status.old_history.as_ref());
        // The backup moves last, since a restore looks for old history beside it.
        let prepare = || {
            if old.is_some() {
                self.change_history_policy(|it| HistoryPolicy { wait_ms: PAUSED_MS, ..it })?;
                self.gather_history(&self.status_of_all_history()?, &place)?;
            }
            self.name_ledger_in(access, true)
        };
        if let Err(error) = prepare() {
            // If this fails too, `status` says that history is paused.
            if let Some(wait_ms) = old.map(|it| it.keep_ms) {
                self.change_history_policy(|it| HistoryPolicy { wait_ms, ..it }).ok();
            }
            return Err(error);
        }
        self.await_bucket_backup(tell)?;
        let policy = HistoryPolicy { place, is_durable, wait_ms };
        self.set_history_policies((0..status.shards as u16).map(|it| (it, policy.clone())))?;
        self.status_between_hand_overs()
    }

    /// The status, once every shard has said what it has in a bucket.
    fn status_of_all_history(&self) -> Result<ClusterStatus> {
        let status = self.status_between_hand_overs()?;
        ensure!(status.unavailable == 0, "every shard must serve ({})", status.progress());
        ensure!(
            status.history_policies().len() == status.shards,
            "some shards have not said what old history they have. Repeat this, and if that does not \
             help, first run `cluster history` with the bucket that `cluster status` names"
        );
        Ok(status)
    }

    /// Each shard keeps its own bucket, since an earlier command may have been cut short.
    fn change_history_policy(&self, change: impl Fn(HistoryPolicy) -> HistoryPolicy) -> Result<()> {
        let policies = self.status_of_all_history()?.history_policies();
        self.set_history_policies(policies.into_iter().map(|(shard, it)| (shard, change(it))))
    }

    fn set_history_policies(
        &self,
        policies: impl Iterator<Item = (ShardId, HistoryPolicy)>,
    ) -> Result<()> {
        let steps = policies.map(|(shard, it)| Inquiry::OldHistory(shard, HistoryStep::Policy(it)));
        Ok(self.desk()?.ask_all(steps)?.into_iter().try_for_each(|it| it.map(drop))?)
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
        if let Some(old) = self.status_between_hand_overs()?.old_history_elsewhere(place)? {
            bail!(
                "nothing was changed, since a backup there would lack the old history in {old}. To \
                 move that too, run `cluster history {place}`"
            );
        }
        Ok(())
    }

    /// Fails if the ledger, and with it the backup, would leave old history behind for `place`.
    pub(super) fn ensure_history_stays(&self, place: &str) -> Result<()> {
        let status = self.status_between_hand_overs()?;
        let live = status.ledger.live().map(|it| it.text());
        // A new key moves nothing, and may be what the shards wait for.
        if live.as_ref().is_none_or(|it| it == place) {
            return Ok(());
        }
        // Shards that don't serve can't say what they have.
        self.ensure_may_move(&status)?;
        let left = status.old_history_elsewhere(place)?.filter(|it| Some(it) == live.as_ref());
        ensure!(
            left.is_none(),
            "nothing was changed, since old history lives beside the ledger in {}. To move both to \
             another bucket, run `cluster history BUCKET`",
            left.unwrap_or_default()
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_backup::Choice;
    use lanternpost_node::ShardOldHistory;
    use lanternpost_server::control::Report;
    use lanternpost_store::OldHistory;

    use super::super::OldHistoryStatus;
    use super::*;

    #[test]
    fn shards_that_do_not_serve_have_not_said_that_they_have_no_old_history() {
        let status = ClusterStatus::of(2, None, BTreeMap::new());
        assert!(status.old_history_elsewhere("https://new/chat").is_err());
    }

    #[test]
    fn history_that_is_paused_or_apart_from_the_backup_is_a_fault() {
        let has_failed = |backup: &str, wait_ms| {
            let policy = HistoryPolicy { place: "old".into(), is_durable: true, wait_ms };
            let state = OldHistory { policy: Some(policy), ..Default::default() };
            let mut report = Report::default();
            report.old_history.shards =
                [(0, ShardOldHistory { state, moved_bytes: 1, holdup: None })].into();
            report.ledger.choice =
                Some(Choice { has_backup: true, ..Choice::found(1, backup.into()) });
            OldHistoryStatus::of(1, [&report].into_iter()).unwrap().has_failed()
        };
        assert_eq!(
            [("old", 1), ("old", PAUSED_MS), ("new", 1)].map(|it| has_failed(it.0, it.1)),
            [false, true, true]
        );
    }
}
