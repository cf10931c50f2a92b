//! What the nodes say of their lanes.

use super::ClusterStatus;

impl ClusterStatus {
    /// The number of lanes of each node in the cluster that answers.
    fn lanes(&self) -> impl Iterator<Item = (&str, u8)> + Clone {
        let nodes = self.nodes.iter().filter(|node| node.is_in_cluster());
        nodes.filter_map(|it| Some((&*it.info.name, it.report.as_ref()?.status.lanes.max(1))))
    }

    /// The number that most of them have.
    pub(super) fn usual_lanes(&self) -> Option<u8> {
        let counts = self.lanes().map(|it| it.1);
        counts.clone().max_by_key(|count| (counts.clone().filter(|it| it == count).count(), *count))
    }

    /// Names the nodes that have another number. Every lane then needs a link to every other.
    pub(super) fn unlike_lanes(&self) -> Option<String> {
        let usual = self.usual_lanes()?;
        let unlike = Vec::from_iter(self.lanes().filter(|it| it.1 != usual).map(|it| it.0));
        (!unlike.is_empty()).then(|| {
            format!(
                "Nodes differ in their lanes, which costs CPU. Set `lanes = {usual}` on {}, or \
                 another number on all.",
                unlike.join(", ")
            )
        })
    }
}
