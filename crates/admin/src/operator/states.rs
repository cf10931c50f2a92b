//! Draining, resuming and removing nodes, while others may die.

use std::borrow::Cow;
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use lanternpost_replica::{Admin, AdminError, NodeId, NodeState};

use super::{ClusterStatus, ORDER_TIMEOUT, Operator};

/// One try can use up an order's time on a node that has frozen.
const PATIENCE: Duration = ORDER_TIMEOUT.saturating_add(Duration::from_secs(10));
const PAUSE: Duration = Duration::from_millis(100);

impl Operator {
    /// Changes a node's state so that no earlier command which is still on its way can undo that.
    /// If the node that it asks fails, it asks another.
    pub(super) fn set(&self, status: &ClusterStatus, node: NodeId, state: NodeState) -> Result<()> {
        let mut first = Some(status.best_addr()?);
        until_decided(|| {
            let addr = match first.take() {
                Some(addr) => Cow::from(addr),
                None => self.status()?.best_addr()?.to_owned().into(),
            };
            self.change_at(&addr, |seen| Admin::Set { node, state, seen })
        })
    }
}

fn is(error: &Error, refusal: AdminError) -> bool {
    error.to_string() == refusal.to_string()
}

fn until_decided(mut attempt: impl FnMut() -> Result<()>) -> Result<()> {
    let started = Instant::now();
    let is_final = |it: &Error| {
        it.is::<super::line::Refused>()
            || is(it, AdminError::TooFewNodes)
            || is(it, AdminError::NoSuchNode)
    };
    loop {
        match attempt() {
            Err(error) if !is_final(&error) && started.elapsed() < PATIENCE => {
                std::thread::sleep(PAUSE)
            }
            result => return result,
        }
    }
}

/// Drains these nodes. If a death has left too few for that, it ends the drains that it began.
pub(super) fn drain_all(
    nodes: &[NodeId],
    was_active: impl Fn(NodeId) -> bool,
    mut set: impl FnMut(NodeId, NodeState) -> Result<()>,
) -> Result<()> {
    for (done, node) in nodes.iter().enumerate() {
        let result = set(*node, NodeState::Draining);
        if result.as_ref().is_err_and(|error| is(error, AdminError::TooFewNodes)) {
            let mut begun = nodes[..done].iter().filter(|node| was_active(**node));
            begun.try_for_each(|node| set(*node, NodeState::Active))?;
        }
        result?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_outlasts_a_dead_node_and_an_election_but_not_a_refusal() {
        let death = std::io::Error::from(std::io::ErrorKind::ConnectionReset);
        let mut answers = [Err(death.into()), Err(AdminError::TimedOut.into()), Ok(())].into_iter();
        until_decided(|| answers.next().unwrap()).unwrap();
        let mut answers = [Err(AdminError::TooFewNodes.into()), Ok(())].into_iter();
        until_decided(|| answers.next().unwrap()).unwrap_err();
    }

    #[test]
    fn a_removal_that_is_refused_halfway_ends_the_drains_that_it_began() {
        use NodeState::{Active, Draining};
        let mut states = [Draining, Active, Active];
        let set = |node: NodeId, state| {
            anyhow::ensure!(node < 2, AdminError::TooFewNodes);
            states[usize::from(node)] = state;
            Ok(())
        };
        drain_all(&[0, 1, 2], |node| node > 0, set).unwrap_err();
        assert_eq!(states, [Draining, Active, Active]);
    }
}
