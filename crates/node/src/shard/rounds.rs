//! Answers gateways' ReadIndex batches, each with only what has changed since the last answer on its link.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::Terms;
use lanternpost_wire::NodeId;

use super::{Context, feed::Feed};
use crate::message::{PeerMessage, Urgency};

#[derive(Default)]
pub(super) struct Rounds {
    /// Each gateway's latest open ReadIndex batch. Answering it answers all earlier ones.
    open: BTreeMap<NodeId, (u64, Urgency)>,
    told: BTreeMap<NodeId, Arc<Terms>>,
}

impl Rounds {
    pub fn hear(&mut self, from: NodeId, number: u64, urgency: Urgency) {
        let open = self.open.entry(from).or_insert((number, urgency));
        *open = (number, urgency.max(open.1));
    }

    /// A question on a link that has gone may be from a process that has gone too.
    pub fn link_down(&mut self, peer: NodeId) {
        self.open.remove(&peer);
        self.told.remove(&peer);
    }

    /// An answer names no index of a shard that `feed` has yet to pass on.
    pub fn answer(&mut self, cx: &mut Context, feed: &mut Feed) {
        if self.open.is_empty() {
            return;
        }
        let mut terms = cx.host.terms();
        terms.retain_leads(|shard, applied| feed.has_passed_on(shard, applied));
        let terms = Arc::new(terms);
        for (node, (read_index_batch, urgency)) in std::mem::take(&mut self.open) {
            let is_of_version_5 = feed.summarise_for(node, cx.links);
            let told = self.told.insert(node, terms.clone()).filter(|_| !is_of_version_5);
            let answer = match told.and_then(|told| terms.changes_from(&told)) {
                Some(changes) => PeerMessage::TermsChanged { read_index_batch, urgency, changes },
                None => {
                    PeerMessage::Terms { read_index_batch, urgency, terms: Terms::clone(&terms) }
                }
            };
            cx.links.send(node, answer);
        }
    }
}
