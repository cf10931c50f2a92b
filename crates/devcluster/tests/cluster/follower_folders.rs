//! The folders that a follower reads and writes.

use std::fs;

use lanternpost_admin::{BackupEvent, Operator};

use crate::world::{Cluster, read_cluster_file, wait_until};

#[test]
fn a_follower_keeps_its_own_operators_folder_up_to_date() {
    let mut cluster = Cluster::new(1);
    let (own, backup) = (cluster.dir().join("own"), cluster.backup_dir());
    fs::create_dir(&own).unwrap();
    for file in fs::read_dir(cluster.dir().join("operator")).unwrap().flatten() {
        fs::copy(file.path(), own.join(file.file_name())).unwrap();
    }
    let (operator, (tell, events)) = (Operator::open(&own).unwrap(), std::sync::mpsc::channel());
    let file = operator.cluster_file();
    std::thread::spawn(move || operator.follow(&backup, &mut |event| Ok(tell.send(event)?)));
    assert!(events.iter().any(|event| event == BackupEvent::Ready));
    cluster.add_node().unwrap();
    wait_until("the folder has the new node", || read_cluster_file(&file).nodes.len() == 2);
}
