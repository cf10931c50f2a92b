//! Putting questions and changes to the shards, for an operator or for the node itself.

use anyhow::{Result, anyhow};
use lanternpost_node::{Inquiry, NodeLane};
use tokio::sync::oneshot;

use super::Shared;
use super::input::visit;
use crate::control::Reply;

pub(super) async fn inquire(shared: &Shared, inquiries: Vec<Inquiry>) -> Result<Reply> {
    let start = |node: &mut NodeLane, inquiry| {
        let (answer, answered) = oneshot::channel();
        node.inquire(inquiry, |result| drop(answer.send(result)));
        answered
    };
    let start_all =
        move |node: &mut NodeLane| Vec::from_iter(inquiries.into_iter().map(|it| start(node, it)));
    let mut results = Vec::new();
    for answered in visit(shared, start_all).await? {
        results
            .push(answered.await.map_err(|_| anyhow!("the node has not joined the cluster yet"))?);
    }
    Ok(Reply::Outcomes(results, shared.settings.accounts))
}
