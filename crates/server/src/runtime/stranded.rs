//! Speaks up for a node with no data that hears from no other, or from no operator. No peer can
//! refuse such a node or list it, so its own log and health check say why it does nothing.

use std::sync::Arc;
use std::time::Duration;

use lanternpost_node::NodeLane;
use lanternpost_replica::Liveness;

use super::{Shared, input};

/// Longer than a first dial takes. Each later pause is twice the one before.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// What to tell the operator, if the node is stranded.
pub(super) fn reason(node: &NodeLane) -> Option<String> {
    let (host, peers) = (node.host(), node.host().peers());
    if host.founding_disk().is_some() {
        return Some(
            "the founders have met, and wait for the operator to run `cluster wait`".into(),
        );
    }
    let is_alone = peers.iter().all(|peer| host.liveness(peer.id) != Liveness::Up);
    (host.map().is_none() && is_alone && !peers.is_empty()).then(|| {
        let peers = peers.iter().map(|peer| format!("{} at {}", peer.name, peer.addr));
        format!(
            "it reaches none of the nodes that its token names ({}); start one of them, or if they \
             have left the cluster, add this machine with a new name and token",
            peers.collect::<Vec<_>>().join(", ")
        )
    })
}

/// Logs that from time to time, until the node has joined.
pub(super) async fn watch(shared: Arc<Shared>) {
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        let look = |node: &mut NodeLane| node.host().map().is_none().then(|| reason(node));
        let Ok(Some(reason)) = input::visit(&shared, look).await else { return };
        if let Some(reason) = reason {
            tracing::warn!("this node has not joined a cluster: {reason}");
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}
