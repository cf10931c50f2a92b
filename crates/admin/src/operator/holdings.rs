//! Whether the cluster's files are safe. Only a home's own word counts, and silence is no word.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternpost_files::{FileStatus, LogEnds};
use lanternpost_replica::{NodeId, ShardId};

use super::{ClusterStatus, NodeStatus};

/// How long a replica is given to hear of what another has applied.
pub(super) const HEARING: Duration = Duration::from_millis(200);

/// What one home says of one shard's files. The greatest is the word that counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Holding {
    /// Where its replica's file log ends.
    end: u64,
    is_whole: bool,
}

/// A home does not hold files that another had at an `earlier` look, if it has yet to hear of them.
pub(super) fn note_unheard(files: &mut FileStatus, earlier: &LogEnds) {
    for (shard, end) in files.log_ends.iter().flatten() {
        if Some(end) < earlier.get(shard) && !files.short.contains(shard) {
            files.short.push(*shard);
        }
    }
}

impl NodeStatus {
    /// Whether it will give the homes its pieces, if it is waited for. If not, they must vouch.
    pub(super) fn can_hand_over(&self) -> bool {
        self.report
            .as_ref()
            .is_some_and(|it| !it.status.disk_hung && it.files.hand_over_error.is_none())
    }

    fn holdings(&self) -> Vec<(ShardId, Holding)> {
        let Some(report) = self.report.as_ref().filter(|it| !it.status.disk_hung) else {
            return Vec::new();
        };
        let files = &report.files;
        let word =
            |(&shard, &end)| (shard, Holding { end, is_whole: !files.short.contains(&shard) });
        files.log_ends.iter().flatten().map(word).collect()
    }
}

impl ClusterStatus {
    /// For each shard, the word of the home that knows of the most files.
    fn best_holdings(&self, without: &[NodeId]) -> BTreeMap<ShardId, Holding> {
        let mut best = BTreeMap::<_, Holding>::new();
        let stays = |node: &&NodeStatus| node.is_in_cluster() && !without.contains(&node.info.id);
        for (shard, holding) in self.nodes.iter().filter(stays).flat_map(NodeStatus::holdings) {
            best.entry(shard).and_modify(|it| *it = holding.max(*it)).or_insert(holding);
        }
        best
    }

    /// Where each shard's file log ends by the replica that has come furthest, if another is behind.
    pub(super) fn disputed_file_log_ends(&self) -> Option<LogEnds> {
        let end = |(shard, holding): (ShardId, Holding)| (shard, holding.end);
        let ends = LogEnds::from_iter(self.best_holdings(&[]).into_iter().map(end));
        let members = self.nodes.iter().filter(|node| node.is_in_cluster());
        let mut words = members.flat_map(NodeStatus::holdings).map(end);
        words.any(|(shard, end)| Some(&end) < ends.get(&shard)).then_some(ends)
    }

    /// Why files may be lost with these nodes, or with any if none is named.
    pub(crate) fn stranded_files(&self, leaving: &[NodeId]) -> Option<String> {
        self.stranded_on_disk(leaving)
            .or_else(|| self.stranded_in_bucket(leaving))
            .or_else(|| self.stranded_in_another_bucket(leaving))
    }

    /// Settings can't show that two buckets are one, so the homes that stay must have seen each piece.
    /// They fetch those that their own bucket lacks, for as long as a node that has them is there.
    fn stranded_in_another_bucket(&self, leaving: &[NodeId]) -> Option<String> {
        let mut leavers = self.nodes.iter().filter(|it| leaving.contains(&it.info.id));
        let leaver = leavers.find(|it| it.report.as_ref().is_some_and(|it| it.files.has_bucket))?;
        let short = self.best_holdings(leaving).values().filter(|it| !it.is_whole).count();
        (short > 0).then(|| {
            format!(
                "only {} may reach files of {short} shards, which the other nodes have yet to find \
                 in their bucket; check that all have the same [files.s3] settings",
                leaver.info.name
            )
        })
    }

    /// A node with a bucket hands nothing over, so those that stay must have the bucket too.
    fn stranded_in_bucket(&self, leaving: &[NodeId]) -> Option<String> {
        let with = |has_bucket| {
            self.nodes.iter().filter(move |node| {
                node.is_in_cluster()
                    && node.report.as_ref().is_some_and(|it| it.files.has_bucket == has_bucket)
            })
        };
        let leaver = with(true).find(|it| leaving.is_empty() || leaving.contains(&it.info.id))?;
        let stayer = with(false).find(|it| !leaving.contains(&it.info.id))?;
        Some(format!(
            "{} keeps files in a bucket, so give {} the same [files.s3] settings and restart it",
            leaver.info.name, stayer.info.name
        ))
    }

    /// A silent node may have left a shard, and have yet to hand over pieces that no home has.
    fn stranded_on_disk(&self, leaving: &[NodeId]) -> Option<String> {
        let is_meant = |node: &&NodeStatus| leaving.is_empty() || leaving.contains(&node.info.id);
        let mut members = self.nodes.iter().filter(|node| node.is_in_cluster()).filter(is_meant);
        let silent = members.find(|node| !node.can_hand_over())?;
        let whole = self.best_holdings(leaving).values().filter(|it| it.is_whole).count();
        (whole < self.shards).then(|| {
            format!(
                "{} may have the only copy of files of {} shards, so bring it back, or remove it with \
                 --give-up-files",
                silent.info.name,
                self.shards - whole
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_replica::{NodeInfo, NodeState};
    use lanternpost_server::control::Report;

    use super::super::status::unasked_node;
    use super::*;

    /// Node 3 is silent. Each of the others may say where its log ends, and whether it holds that.
    fn status(words: [Option<(u64, bool)>; 2]) -> ClusterStatus {
        let node = |id: NodeId| {
            let report = words.get(id as usize - 1).map(|word| {
                let log_ends = Some(word.iter().map(|it| (0, it.0)).collect());
                let short = word.iter().filter(|it| !it.1).map(|_| 0).collect();
                let files = FileStatus { log_ends, short, ..Default::default() };
                Report { files, ..Default::default() }
            });
            let (name, addr) = (format!("n{id}"), format!("n{id}:1"));
            let unasked = unasked_node(&NodeInfo { id, name, addr, zone: String::new() });
            (id, NodeStatus { state: Some(NodeState::Active), report, ..unasked })
        };
        ClusterStatus::of(1, None, [1, 2, 3].map(node).into())
    }

    #[test]
    fn a_silent_node_may_go_only_if_a_home_holds_all_files_that_any_knows_of() {
        let words = [None, Some((5, false)), Some((5, true)), Some((9, false)), Some((9, true))];
        for pair in words.iter().flat_map(|one| words.map(|other| [*one, other])) {
            let end = pair.iter().flatten().map(|it| it.0).max();
            let is_held = end.is_some_and(|end| pair.contains(&Some((end, true))));
            assert_eq!(status(pair).stranded_files(&[3]).is_none(), is_held, "{pair:?}");
        }
        let only_first = status([Some((9, true)), Some((9, false))]);
        assert!(only_first.stranded_files(&[1, 3]).is_some(), "the one that holds it leaves too");
    }

    #[test]
    fn a_node_with_a_bucket_may_go_only_if_those_that_stay_have_one() {
        for (buckets, may_go) in
            [([true; 3], true), ([true, false, true], false), ([true, true, false], true)]
        {
            let mut status = status([None; 2]);
            for (node, has_bucket) in status.nodes.iter_mut().zip(buckets) {
                let files = FileStatus { has_bucket, ..Default::default() };
                node.report = Some(Report { files, ..Default::default() });
            }
            assert_eq!(status.stranded_files(&[3]).is_none(), may_go, "{buckets:?}");
        }
    }

    #[test]
    fn a_node_with_a_bucket_may_go_only_once_a_home_that_stays_has_found_the_files() {
        for is_whole in [false, true] {
            let mut status = status([Some((9, false)), Some((9, is_whole))]);
            for node in &mut status.nodes {
                node.report.get_or_insert_default().files.has_bucket = true;
            }
            assert_eq!(status.stranded_files(&[3]).is_none(), is_whole);
        }
    }

    #[test]
    fn a_node_whose_disk_of_files_fails_may_go_as_a_silent_one_may() {
        for is_whole in [false, true] {
            let mut status = status([Some((9, is_whole)); 2]);
            let hand_over_error = Some("read-only".into());
            let files = FileStatus { handing_over: 1, hand_over_error, ..Default::default() };
            status.nodes[2].report = Some(Report { files, ..Default::default() });
            assert!(status.files_to_hand_over(&[]).unwrap().contains("read-only"));
            assert_eq!(status.files_to_hand_over(&[3]), None);
            assert_eq!(status.stranded_files(&[3]).is_none(), is_whole);
        }
    }

    #[test]
    fn a_home_must_have_heard_of_the_files_of_an_earlier_look_but_not_of_later_ones() {
        assert_eq!(status([Some((9, true)); 2]).disputed_file_log_ends(), None);
        let earlier = status([Some((9, true)), Some((5, true))]).disputed_file_log_ends().unwrap();
        for (end, short) in [(5, vec![0]), (9, vec![]), (12, vec![])] {
            let mut files = FileStatus { log_ends: Some([(0, end)].into()), ..Default::default() };
            note_unheard(&mut files, &earlier);
            assert_eq!(files.short, short);
        }
    }
}
