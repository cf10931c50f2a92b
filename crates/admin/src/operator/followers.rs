//! Giving up a follower, or the ledger, so that shards no longer wait for it.

use std::path::Path;

use anyhow::{Result, ensure};
use lanternpost_server::control::Order;
use lanternpost_server::ledger::Place;

use super::ledger::{RETURN, is_named};
use super::{ClusterStatus, LedgerState, ORDER_TIMEOUT, Operator};

impl Operator {
    /// Has the nodes do without the stopped follower whose folder is or was at `path`, and without the
    /// ledger if that is there. `path` may also be the URL of the ledger's bucket.
    ///
    /// Shards that were waiting for that ledger go on as after [`Operator::trust_disks`].
    pub fn retire_backup(&self, path: &Path) -> Result<()> {
        let status = self.status()?;
        let here = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let named = status
            .followers
            .iter()
            .filter(|it| [path, &here].contains(&Path::new(&it.folder.path)));
        let (running, silent): (Vec<_>, Vec<_>) = named.partition(|it| it.running);
        // Two machines may have their folders at one path. The one that holds the ledger is then not meant.
        let identity = status.ledger.live().and_then(|it| it.identity());
        let is_held = identity.is_some_and(|it| status.ledger.holders.contains_key(&it));
        let is_namesake = is_held && !running.is_empty() && !silent.is_empty();
        let was_ledger =
            !is_namesake && (self.retire_ledger_at(&status, path)? || has_left(&status, path));
        if !was_ledger && self.retire_unused_ledger(&status, path)? {
            return Ok(());
        }
        // The command may have run before, on a machine that does not have the folder.
        let is_retired = crate::archive::Backup::open(path).is_ok_and(|backup| {
            backup.authority() == self.credentials.authority
                && status.followers.iter().all(|it| it.folder.number != backup.folder())
        });
        ensure!(
            running.len() + silent.len() > 0 || is_retired || was_ledger,
            "no follower is listed at {path:?}; the nodes that answer list {:?}",
            Vec::from_iter(status.followers.iter().map(|it| &it.folder.path))
        );
        // A follower that has just stopped still counts as running, but no longer as connected.
        let has_stopped = was_ledger && status.ledger.holders.is_empty();
        let stopped = Vec::from_iter(silent.iter().chain(running.iter().filter(|_| has_stopped)));
        for node in status.nodes.iter().filter(|node| node.report.is_some()) {
            let mut line = self.call(&node.info.addr, ORDER_TIMEOUT)?;
            for follower in &stopped {
                line.ask(&Order::RetireBackup(follower.folder.clone()))?;
            }
        }
        ensure!(
            !stopped.is_empty() || is_retired || was_ledger,
            "the follower of {path:?} has spoken in the last 8 s; stop it, and then try again"
        );
        if was_ledger { self.release_waiting_shards() } else { Ok(()) }
    }

    fn release_waiting_shards(&self) -> Result<()> {
        let awaits_recovery = |it: &ClusterStatus| it.ledger.state == LedgerState::AwaitsRecovery;
        let is_opening = |it: &ClusterStatus| it.unavailable > 0 && !awaits_recovery(it);
        self.wait(RETURN, |it| is_opening(it).then(|| it.summary())).ok();
        let status = self.status()?;
        if !awaits_recovery(&status) {
            return Ok(());
        }
        ensure!(
            status.nodes.iter().all(|it| it.report.is_some() || !it.is_in_cluster()),
            "the ledger is retired, and shards that waited for it now wait for `cluster trust-disk`. \
             First bring back any node that you can"
        );
        self.trust_disks(&status)
    }
}

/// Whether the last ledger that was retired is at `path`.
fn has_left(status: &ClusterStatus, path: &Path) -> bool {
    let word = status.ledger.choice.as_ref().filter(|it| it.is_retired);
    word.is_some_and(|it| is_named(&Place::parse(&it.place), path))
}
