//! What nodes tell each other of their suspects, and which of those are demoted.
//!
//! The verdicts follow from the ballots alone, so nodes with different pasts agree on them.

use minicbor::{Decode, Encode};

use super::{Cause, Slow, median};
use crate::NodeId;

/// One node's word on a peer that it finds slow, or lately did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Vote {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub cause: Cause,
    #[n(2)]
    pub took_ms: u64,
    #[n(3)]
    pub stage: Stage,
    /// The voter's last count had the peer demoted.
    #[n(4)]
    pub is_demoted: bool,
}

/// How a suspect is doing now, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) enum Stage {
    /// It is slow, and has been for longer than a passing spell.
    #[n(0)]
    Lasting,
    /// It is slow, or was a moment ago.
    #[n(1)]
    Slow,
    /// It looks well, but that may be a lull.
    #[n(2)]
    Lull,
    /// It has looked well for half of the time that it must.
    #[n(3)]
    Recovering,
}

/// A suspect's claim to one of the few demotions, strongest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    StillSlow,
    NewAndLasting,
    InALull,
    New,
    Recovering,
}

/// The nodes to demote, by the `ballots` of the members that are up, of `members` in all.
pub(super) fn tally(ballots: &[(NodeId, &[Vote])], members: usize) -> Vec<(Slow, Stage)> {
    let verdict = |&(node, _): &(NodeId, _)| {
        let others = ballots.iter().filter(|(voter, _)| *voter != node);
        let votes = others.filter_map(|(_, votes)| votes.iter().find(|vote| vote.node == node));
        let is_most = 2 * votes.clone().count() >= members;
        let cause = median(votes.clone().map(|vote| vote.cause)).filter(|_| is_most)?;
        let stage = median(votes.clone().map(|vote| vote.stage))?;
        let rank = match (median(votes.clone().map(|vote| vote.is_demoted))?, stage) {
            (true, Stage::Lasting | Stage::Slow) => Rank::StillSlow,
            (true, Stage::Lull) => Rank::InALull,
            (true, Stage::Recovering) => Rank::Recovering,
            (false, Stage::Lasting) => Rank::NewAndLasting,
            (false, Stage::Slow) => Rank::New,
            (false, Stage::Lull | Stage::Recovering) => return None,
        };
        let took_ms = median(votes.filter(|vote| vote.cause == cause).map(|vote| vote.took_ms))?;
        let is_recovering = stage == Stage::Recovering;
        Some((rank, (Slow { node, cause, took_ms, is_recovering }, stage)))
    };
    let mut found: Vec<_> = ballots.iter().filter_map(verdict).collect();
    found.sort_by_key(|(rank, (slow, _))| (*rank, slow.node));
    found.into_iter().take(places(ballots.len())).map(|(_, verdict)| verdict).collect()
}

/// How many of the nodes that are `up` may be demoted. The rest must be most, and able to carry the load.
pub(super) fn places(up: usize) -> usize {
    (up.saturating_sub(1) / 2).min((up / 6).max(2))
}
