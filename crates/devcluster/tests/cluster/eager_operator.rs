//! An operator destroys whatever a check lets go, at once, and no saved file is lost.

use std::fs;

use crate::files::pieces_in;
use crate::health::passes;
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, wait_until};

fn send(uploader: &mut Uploader, cluster: &Cluster, node: usize) {
    let pieces = vec![vec![uploader.saved.len() as u8; 1 << 18].into()];
    let mut file = None;
    wait_until("the file may be sent", || {
        file = uploader.store(cluster, node, &pieces).ok();
        file.is_some()
    });
    uploader.say(cluster, node, file);
    uploader.saved.push((file.unwrap(), pieces));
}

#[test]
fn an_operator_who_acts_as_soon_as_a_check_allows_it_loses_no_file() {
    // Slow repairs give a check time to be wrong.
    let mut cluster = Cluster::with(3, |options| options.tuning.copy_bytes_per_s = 1 << 20);
    let mut uploader = Uploader::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    (0..8).for_each(|_| send(&mut uploader, &cluster, 0));
    for node in 0..3 {
        wait_until("it is safe to stop", || passes(&cluster, node, "safe-to-stop"));
        cluster.kill(node).unwrap();
        for other in [1, 2].map(|step| &cluster.nodes()[(node + step) % 3]) {
            assert_eq!(pieces_in(&other.data).len(), uploader.saved.len(), "on {}", other.name);
        }
        fs::remove_dir_all(cluster.nodes()[node].data.join("files")).unwrap();
        send(&mut uploader, &cluster, (node + 1) % 3);
        cluster.restart(node).unwrap();
    }

    let new = [(); 3].map(|()| cluster.add_node().unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.drain(&[0, 1, 2], 4 * PATIENCE).unwrap();
    uploader.check(&cluster, new[0]).unwrap();

    cluster.wait_for_status("the backup keeps up", |status| {
        status.backup.is_some_and(|it| it.state == lanternpost_admin::BackupState::Following)
    });
    cluster.kill_together(&new).unwrap();
    let restored = cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    uploader.check(&cluster, restored[0]).unwrap();
}
