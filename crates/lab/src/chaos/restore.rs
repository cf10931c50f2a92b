//! Faults of the backup that follows the cluster, and the restore from it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost_client::{ChangeStatus, Client, Error, Options, SignUp};
use lanternpost_wire::ClusterFile;
use rand::RngExt;

use super::nemesis::{Nemesis, PATIENCE};
use crate::nodes::read_cluster_file;

impl Nemesis {
    pub(super) fn stop_backup(&mut self) -> Result<()> {
        self.cluster.follow(PATIENCE)?;
        if self.rng.random() {
            self.cluster.kill_follower()
        } else {
            self.cluster.pause_follower(true)
        }?;
        self.hold(1.0)?;
        self.cluster.pause_follower(false)?;
        self.cluster.follow(PATIENCE)
    }

    /// Every node is lost just as a removal is confirmed. The device that made it never returns, so
    /// only the backup can keep the other out.
    pub(super) fn restore(&mut self) -> Result<()> {
        self.cluster.follow(PATIENCE)?;
        let file = read_cluster_file(&self.cluster.cluster_file())?;
        let runtime = tokio::runtime::Handle::current();
        let stolen = runtime.block_on(remove_a_device(&file, self.losses.len()))?;
        self.losses.push(Instant::now());
        self.kill(&self.all_but(&[]))?;
        self.hold(0.5)?;
        self.forget_nodes();
        self.cluster.restore()?;
        self.cluster.wait_ready(PATIENCE)?;
        self.await_health()?;
        stolen.set_online(true);
        let synced = runtime.block_on(stolen.sync());
        ensure!(
            matches!(synced, Err(Error::Removed { .. })),
            "after the restore, a removed device's sync ended as {synced:?}"
        );
        runtime.block_on(stolen.close());
        self.cluster.follow(PATIENCE)
    }
}

/// Returns the removed device, which is offline and does not know.
async fn remove_a_device(file: &ClusterFile, number: usize) -> Result<Client> {
    let open = || Client::open(Options::memory(file.clone()), drop);
    let [owner, stolen] = [open()?, open()?].map(|it| it.with_timeout(Duration::from_secs(60)));
    let name = format!("robbed{number}");
    let shares = stolen.sign_up(SignUp::new(name, "stolen")).await?.shares;
    stolen.set_online(false);
    // After an earlier restore, only the shares remove a lone device at once.
    let status = owner.recover(shares, "owner").await?.status;
    ensure!(status == ChangeStatus::Confirmed, "a removal ended as {status:?}");
    owner.close().await;
    Ok(stolen)
}
