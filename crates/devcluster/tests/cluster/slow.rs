//! An operator hears which node is slow, and why.

use std::time::Duration;

use crate::raw::metric;
use crate::world::{Cluster, PATIENCE, People, wait_until};

#[test]
fn status_and_metrics_name_a_node_with_a_slow_disk() {
    let mut cluster = Cluster::new(3);
    let mut people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.wait_settled(PATIENCE).unwrap();
    people.start_chatting();
    cluster.slow_disk(0, Duration::from_millis(600)).unwrap();
    cluster.wait_for_status("status names the node and the cause", |status| {
        let (text, name) = (status.to_string(), &status.nodes[0].info.name);
        let is_its_row = |row: &str| row.starts_with(&format!("{name} ")) && row.contains(" slow ");
        text.lines().any(is_its_row)
            && text.contains(&format!("\n{name}: demoted, since its disk is slow: a write took "))
            && serde_json::to_value(status).unwrap()["nodes"][0]["slow"]["cause"] == "disk"
    });
    wait_until("its metrics say so too", || {
        let gauge = |name| metric(&cluster, &format!("lanternpost_slow_{name}"));
        ["disk", "link", "process", "nodes"].map(gauge) == [1.0, 0.0, 0.0, 1.0]
    });
    cluster.mend_disk(0).unwrap();
    people.check(&cluster.cluster_file());
}
