//! The ledger, in a follower's folder and in real buckets.

mod backups;
mod churn;
mod disasters;
mod finding;
mod first_backup;
mod leaving;
mod old_history;
mod operating;
mod returns;
mod stores;

use std::time::Duration;

use lanternpost_admin::{ClusterStatus, LedgerState};
use lanternpost_client::{ChangeStatus, ChatRef, Client, DeviceId, Options, SendStatus, SignUp};
use lanternpost_server::ledger::Access;
use lanternpost_wire::ClusterFile;
use tokio::runtime::Runtime;

use crate::s3_server::S3Server;
use crate::world::{Cluster, PATIENCE, read_cluster_file};

/// What is promised after a recovery, for any one device.
const SENDS_WITHIN: Duration = Duration::from_secs(30);
/// For a call that must not succeed.
const A_WHILE: Duration = Duration::from_secs(2);

fn wait_for(cluster: &Cluster, state: LedgerState) -> ClusterStatus {
    cluster.wait_for_status(&format!("the ledger is {state:?}"), |it| it.ledger.state == state)
}

fn keep_ledger_in(cluster: &Cluster, server: &S3Server) {
    cluster.operator().keep_ledger_in(&Access::Bucket(server.access())).unwrap();
    wait_for(cluster, LedgerState::Whole);
}

/// Kills every node, and loses its machine's memory.
fn cut_power(cluster: &mut Cluster) -> Vec<usize> {
    let all = Vec::from_iter((0..cluster.nodes().len()).filter(|it| !cluster.nodes()[*it].removed));
    cluster.kill_together(&all).unwrap();
    all.iter().for_each(|node| cluster.reboot(*node).unwrap());
    all
}

/// A restore does not compare backups that end within 3 s of each other, and no event marks that time.
fn let_backups_part() {
    std::thread::sleep(Duration::from_secs(5));
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

fn device(file: &ClusterFile) -> Client {
    Client::open(Options::memory(file.clone()), drop).unwrap().with_timeout(PATIENCE)
}

/// A further device, which has synced and is then switched off.
async fn link_sleeper(
    file: &ClusterFile,
    name: &str,
    approver: &Client,
) -> Option<(Client, DeviceId)> {
    let new = device(file);
    let linking = new.link(name, "another").await.ok()?;
    assert_eq!(approver.approve(linking.code).await.ok()?, ChangeStatus::Done);
    new.joined().await.ok()?;
    new.sync().await.ok()?;
    new.set_online(false);
    Some((new, linking.device))
}

/// An account whose owner has a phone, a tablet that sleeps, and a device that will be stolen.
struct Ada {
    runtime: Runtime,
    phone: Client,
    tablet: Client,
    stolen: (Client, DeviceId),
}

impl Ada {
    fn sign_up(cluster: &Cluster) -> Self {
        let (runtime, file) = (runtime(), read_cluster_file(&cluster.cluster_file()));
        let (phone, tablet, stolen) = runtime.block_on(async {
            let phone = device(&file);
            phone.sign_up(SignUp::new("ada", "phone")).await.unwrap();
            let tablet = link_sleeper(&file, "ada", &phone).await.unwrap().0;
            let stolen = link_sleeper(&file, "ada", &phone).await.unwrap();
            (phone, tablet, stolen)
        });
        Self { runtime, phone, tablet, stolen }
    }

    fn remove_stolen(&self) {
        let status = self.runtime.block_on(self.phone.remove(vec![self.stolen.1]));
        assert_eq!(status.unwrap(), ChangeStatus::Confirmed);
    }

    fn saves(&self, from: &Client, within: Duration) -> bool {
        from.set_online(true);
        let sending = from.with_timeout(within).send(ChatRef::Name("ada".into()), "note".into());
        self.runtime.block_on(sending).is_ok_and(|it| it.status == SendStatus::Saved)
    }

    /// With the phone off, so that only the cluster can know of the removal.
    fn assert_removal_holds_with_no_quarantine(&self) {
        self.stolen.0.set_online(true);
        // A status alone does not wait for a device that is still dialling.
        let synced = self.runtime.block_on(self.stolen.0.sync());
        assert!(matches!(synced, Err(lanternpost_client::Error::Removed { .. })), "{synced:?}");
        assert!(self.runtime.block_on(self.stolen.0.status()).unwrap().removed);
        assert!(self.saves(&self.tablet, SENDS_WITHIN));
    }
}
