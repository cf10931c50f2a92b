//! Waiting for the cluster.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_server::control::Report;
use lanternpost_server::runtime::{FEW_AWAY, against_stopping};

use super::{ClusterStatus, NodeStatus, Operator};

const POLL: Duration = Duration::from_millis(200);
/// How long a change that is due, and may never come, is waited for.
const GRACE: Duration = Duration::from_secs(10);

/// How long a shard may take to pass from one leader to the next, which must also open its ledger.
const HAND_OVER: Duration = Duration::from_secs(5);
/// The same while every node answers, for a command that only reports.
const PROMPT_HAND_OVER: Duration = Duration::from_millis(500);

/// No waiting mends this.
#[derive(Debug)]
struct NotFounded;

impl std::fmt::Display for NotFounded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("no cluster was founded")
    }
}

impl Operator {
    /// Founds the cluster if that is due, and waits until every shard is where the map wants it, with
    /// all its replicas voting.
    pub fn wait_settled(&self, timeout: Duration) -> Result<()> {
        poll(timeout, || Ok(self.found_and_look()?.unsettled(&[])))
    }

    /// As [`Operator::wait_settled`], and until every node knows it, no further move is due, and
    /// devices are back on the nodes that have returned. Returns the last status.
    pub fn wait_at_rest(
        &self,
        timeout: Duration,
        progress: &mut dyn FnMut(&ClusterStatus),
    ) -> Result<ClusterStatus> {
        wait_at_rest(|| self.found_and_look().inspect(|status| progress(status)), timeout)
    }

    /// The status for a command that needs to hear from every shard's leader. Nodes answer at different moments,
    /// so a shard that is only being handed over may seem to have none. This outlasts that.
    pub(crate) fn status_between_hand_overs(&self) -> Result<ClusterStatus> {
        look_again_while(|| self.status(), ClusterStatus::lacks_a_leader, HAND_OVER)
    }

    /// The status to show, in which a hand-over does not pass for a fault.
    pub(crate) fn status_to_report(&self) -> Result<ClusterStatus> {
        let may_pass = |it: &ClusterStatus| {
            !it.is_healthy() && it.nodes.iter().all(|it| it.report.is_some() || !it.is_in_cluster())
        };
        look_again_while(|| self.status(), may_pass, PROMPT_HAND_OVER)
    }

    fn found_and_look(&self) -> Result<ClusterStatus> {
        self.found().context(NotFounded)?;
        self.status()
    }

    /// Waits until `obstacle` names none.
    pub(crate) fn wait(
        &self,
        timeout: Duration,
        mut obstacle: impl FnMut(&ClusterStatus) -> Option<String>,
    ) -> Result<()> {
        poll(timeout, || Ok(obstacle(&self.status()?)))
    }
}

fn look_again_while(
    mut look: impl FnMut() -> Result<ClusterStatus>,
    may_pass: impl Fn(&ClusterStatus) -> bool,
    patience: Duration,
) -> Result<ClusterStatus> {
    let (mut status, started) = (look()?, Instant::now());
    while may_pass(&status) && !status.ledger.has_failed() && started.elapsed() < patience {
        std::thread::sleep(POLL);
        status = look()?;
    }
    Ok(status)
}

/// A change that is only due does not fail the wait, if the last look found the cluster settled.
fn wait_at_rest(
    mut look: impl FnMut() -> Result<ClusterStatus>,
    timeout: Duration,
) -> Result<ClusterStatus> {
    let (mut settled, mut due_since) = (None, BTreeMap::new());
    let waited = poll(timeout, || {
        settled = None;
        let status = look()?;
        let obstacle = status.unsettled(&[]).or_else(|| status.dissent());
        let is_fresh = |change: &&'static str| {
            due_since.entry(*change).or_insert_with(Instant::now).elapsed() < GRACE
        };
        Ok(obstacle.or_else(|| {
            let status = settled.insert(status);
            status.due_changes().find(is_fresh).map(String::from).or_else(|| status.crowd_away())
        }))
    });
    settled.ok_or_else(|| waited.expect_err("only a settled cluster ends the wait"))
}

fn poll(timeout: Duration, mut obstacle: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let started = Instant::now();
    while let Some(why) = obstacle().or_else(|error| {
        if error.is::<NotFounded>() || error.is::<super::line::Refused>() {
            Err(error)
        } else {
            Ok(Some(format!("{error:#}")))
        }
    })? {
        ensure!(
            started.elapsed() < timeout,
            "gave up waiting after {} s: {why}",
            timeout.as_secs()
        );
        std::thread::sleep(POLL);
    }
    Ok(())
}

impl ClusterStatus {
    /// The names of the nodes that have a token, and have not joined.
    pub fn not_joined(&self) -> Vec<&str> {
        let nodes = self.nodes.iter().filter(|node| node.state.is_none());
        nodes.map(|node| node.info.name.as_str()).collect()
    }

    fn lacks_a_leader(&self) -> bool {
        self.unavailable > 0 || self.old_history.iter().any(|it| it.unknown_shards > 0)
    }

    fn members_reports(&self) -> impl Iterator<Item = (&NodeStatus, &Report)> {
        let members = self.nodes.iter().filter(|node| node.is_in_cluster());
        members.filter_map(|node| Some((node, node.report.as_ref()?)))
    }

    /// A node that does not yet call itself safe to stop, although the cluster needs no one node.
    fn dissent(&self) -> Option<String> {
        if self.too_few_nodes > 0 || self.risks.iter().any(|it| it.losing.starts_with("node ")) {
            return None;
        }
        self.members_reports().find_map(|(node, report)| {
            Some(format!("{} says that {}", node.info.name, against_stopping(&report.status)?))
        })
    }

    /// A node that would pass other nodes' devices on if it were stopped next.
    fn crowd_away(&self) -> Option<String> {
        let (node, report) = self.members_reports().find(|(_, it)| it.away_from_home > FEW_AWAY)?;
        Some(format!(
            "{} devices have yet to go back from {}",
            report.away_from_home, node.info.name
        ))
    }

    /// What is likely to stir a settled cluster at any moment.
    fn due_changes(&self) -> impl Iterator<Item = &'static str> {
        let is_led_elsewhere = |(_, report): (_, &Report)| {
            let placement = report.map.iter().flat_map(|map| &map.placement);
            placement.map(|homes| homes.first().copied()).ne(report.status.leaders.iter().copied())
        };
        let hands_back = self.nodes.iter().all(|node| node.slow.is_none())
            && self.members_reports().any(is_led_elsewhere);
        let joining = (!self.not_joined().is_empty()).then_some("a node may be about to join");
        joining.into_iter().chain(hands_back.then_some("leaders are handing shards back"))
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_replica::{NodeInfo, NodeState, Role, ShardStatus};

    use super::super::status::unasked_node;
    use super::*;

    #[test]
    fn a_wait_that_lingers_for_a_token_fails_if_the_nodes_die_meanwhile() {
        let info = NodeInfo { id: 4, name: "n4".into(), addr: "n4:1".into(), zone: String::new() };
        let lingering = ClusterStatus::of(0, None, [(4, unasked_node(&info))].into());
        assert!(wait_at_rest(|| Ok(lingering.clone()), Duration::ZERO).is_ok());
        let mut looks = 0;
        let look = || {
            looks += 1;
            ensure!(looks == 1, "no node answers");
            Ok(lingering.clone())
        };
        let waited = wait_at_rest(look, 2 * POLL);
        assert_eq!(waited.is_ok(), looks == 1, "the last look decides");
    }

    /// Three nodes with a whole shard, which the one that is `late` has yet to hear.
    fn status(late: u16) -> ClusterStatus {
        let node = |id| {
            let (name, addr) = (format!("n{id}"), format!("n{id}:1"));
            let role = if id == 1 { Role::Leader } else { Role::Follower };
            let (shard, term, applied, healthy_voters, in_place) = (0, 1, 0, 3, true);
            let (mut report, voters) = (Report::default(), vec![1, 2, 3]);
            report.status.shards =
                vec![ShardStatus { shard, role, term, applied, voters, healthy_voters, in_place }];
            (report.status.node, report.status.leaders) = (id, vec![Some(1)]);
            (report.status.map_is_whole, report.status.any_degraded) = (true, id == late);
            let unasked = unasked_node(&NodeInfo { id, name, addr, zone: String::new() });
            (id, NodeStatus { state: Some(NodeState::Active), report: Some(report), ..unasked })
        };
        ClusterStatus::of(1, None, [1, 2, 3].map(node).into())
    }

    #[test]
    fn a_command_looks_past_a_hand_over_but_not_past_an_outage() {
        let leaderless = || ClusterStatus::of(1, None, BTreeMap::new());
        let mut looks = [leaderless(), status(0)].into_iter();
        let lacks = ClusterStatus::lacks_a_leader;
        let seen = look_again_while(|| Ok(looks.next().unwrap()), lacks, Duration::MAX);
        assert_eq!(seen.unwrap().unavailable, 0);
        assert_eq!(look_again_while(|| Ok(leaderless()), lacks, POLL).unwrap().unavailable, 1);
    }

    #[test]
    fn a_wait_lasts_until_devices_have_gone_back_to_their_nodes() {
        let mut status = status(0);
        let mut obstacle = |away| {
            status.nodes[1].report.as_mut().unwrap().away_from_home = away;
            status.crowd_away()
        };
        assert_eq!(obstacle(FEW_AWAY), None);
        assert_eq!(obstacle(5_000).unwrap(), "5000 devices have yet to go back from n2");
    }

    #[test]
    fn a_wait_lasts_until_each_node_has_heard_that_the_shards_are_whole() {
        assert_eq!(status(0).dissent(), None);
        assert_eq!(status(3).unsettled(&[]), None);
        assert_eq!(status(3).dissent().unwrap(), "n3 says that some shards are short of a replica");
    }
}
