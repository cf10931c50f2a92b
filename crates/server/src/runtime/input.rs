//! What other threads ask of the hub.

use anyhow::Result;
use lanternpost_node::{Node, ReadDone};
use lanternpost_replica::{Admin, AdminError, Done, NodeId};
use tokio::sync::oneshot;

use super::Shared;
use super::link::Link;

pub(super) enum Input {
    Link(NodeId, Box<Link>),
    DialEnded(NodeId),
    JobDone(Done),
    ReadDone(ReadDone),
    Visit(Box<dyn FnOnce(&mut Node) + Send>),
    Change(Admin, oneshot::Sender<Result<(), AdminError>>),
    Faults,
    Stop,
}

/// Runs `look` on the core thread.
pub(super) async fn visit<R: Send + 'static>(
    shared: &Shared,
    look: impl FnOnce(&mut Node) -> R + Send + 'static,
) -> Result<R> {
    let (answer, answered) = oneshot::channel();
    shared.hub.send(Input::Visit(Box::new(|node| drop(answer.send(look(node))))));
    Ok(answered.await?)
}
