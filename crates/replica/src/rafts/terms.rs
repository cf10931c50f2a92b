//! Confirms shards' leaders, for a node that has asked their replicas' nodes for their terms.
//!
//! This is a read barrier whose majority is counted by the reader. If most of a leader's voters say,
//! after the question, that they know no later term, then no later leader had saved anything by then.

use minicbor::{Decode, Encode};

use super::RaftHost;
use crate::control::NodeControl;
use crate::incarnation::Incarnation;
use crate::shared::Shared;
use crate::stored::{MAP_GROUP, ReplicaId, node_of};
use crate::{Machine, NodeId, ShardId};

/// Where one node's replicas stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Terms {
    #[n(0)]
    incarnation: Incarnation,
    /// The latest that it knows of each other node, in order.
    #[n(1)]
    incarnation_table: Vec<(NodeId, Incarnation)>,
    /// Each replica that has forgotten no vote, with its term, in order.
    #[n(2)]
    replicas: Vec<(ShardId, ReplicaId, u64)>,
    /// In order.
    #[n(3)]
    leads: Vec<Lead>,
}

/// A leader that has applied all that it knows to be saved.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct Lead {
    #[n(0)]
    shard: ShardId,
    #[n(1)]
    term: u64,
    #[n(2)]
    voters: Vec<ReplicaId>,
    #[n(3)]
    applied: u64,
}

/// How one shard's leader differs from what a node last said.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LeadChange {
    #[n(0)]
    shard: ShardId,
    /// How many more commands it has applied, if nothing else has changed.
    #[n(1)]
    growth: u64,
    /// With no growth, what it is now.
    #[n(2)]
    lead: Option<Lead>,
}

/// A shard's leader, and an index that covers all that was saved before the question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmed {
    /// The leader.
    pub leader: NodeId,
    /// As [`Host::applied`](crate::Host::applied).
    pub index: u64,
}

impl<M: Machine> RaftHost<M> {
    pub fn terms(&self, control: &NodeControl, shared: &Shared<M>) -> Terms {
        let groups = self.groups.range(..MAP_GROUP).filter(|_| !shared.has_failed());
        let sound = groups.filter(|(_, group)| group.may_answer());
        let leads = sound.clone().filter(|(_, group)| {
            group.is_serving()
                && group.replica.has_applied_all()
                && !group.machine.as_ref().is_some_and(M::is_closed)
        });
        let known = &control.incarnations;
        Terms {
            incarnation: known.own,
            incarnation_table: known.others.iter().map(|(node, it)| (*node, *it)).collect(),
            replicas: sound
                .map(|(shard, group)| (*shard, group.replica.record.id, group.replica.term()))
                .collect(),
            leads: leads
                .map(|(shard, group)| Lead {
                    shard: *shard,
                    term: group.replica.term(),
                    voters: group.replica.applied.members.voters.clone(),
                    applied: group.replica.applied.commands,
                })
                .collect(),
        }
    }
}

impl Terms {
    /// Leaves out the leaders that `keep` does not want, given their shards and indexes.
    pub fn retain_leads(&mut self, mut keep: impl FnMut(ShardId, u64) -> bool) {
        self.leads.retain(|it| keep(it.shard, it.applied));
    }

    /// What makes `old` into these, if only leaders differ.
    pub fn changes_from(&self, old: &Self) -> Option<Vec<LeadChange>> {
        let rest = |it: &'_ Self| (it.incarnation, it.incarnation_table == old.incarnation_table);
        if rest(self) != rest(old) || self.replicas != old.replicas {
            return None;
        }
        let (mut changes, mut before) = (Vec::new(), old.leads.iter().peekable());
        let gone = |it: &Lead| LeadChange { shard: it.shard, growth: 0, lead: None };
        for lead in &self.leads {
            changes.extend(
                std::iter::from_fn(|| before.next_if(|it| it.shard < lead.shard)).map(gone),
            );
            let was = before.next_if(|it| it.shard == lead.shard);
            let was = was.filter(|it| (it.term, &it.voters) == (lead.term, &lead.voters));
            match was.and_then(|it| lead.applied.checked_sub(it.applied)) {
                Some(0) => {}
                Some(growth) => changes.push(LeadChange { growth, ..gone(lead) }),
                None => changes.push(LeadChange { lead: Some(lead.clone()), ..gone(lead) }),
            }
        }
        changes.extend(before.map(gone));
        Some(changes)
    }

    /// Takes what [`Self::changes_from`] has made of these.
    pub fn change(&mut self, changes: Vec<LeadChange>) {
        for LeadChange { shard, growth, lead } in changes {
            match self.leads.binary_search_by_key(&shard, |it| it.shard) {
                Ok(at) if growth > 0 => self.leads[at].applied += growth,
                Ok(at) => drop(self.leads.splice(at..=at, lead)),
                Err(at) => drop(self.leads.splice(at..at, lead)),
            }
        }
    }

    /// Whether the nodes' answers confirm that `leader` leads `shard`. Each must have been given after the question.
    pub fn confirm<'a>(
        shard: ShardId,
        leader: NodeId,
        answer_of: impl Fn(NodeId) -> Option<&'a Self>,
    ) -> Option<Confirmed> {
        let own = answer_of(leader)?;
        let lead = &own.leads[own.leads.binary_search_by_key(&shard, |it| it.shard).ok()?];
        let agrees = |&&id: &&ReplicaId| {
            let node = node_of(id);
            answer_of(node).is_some_and(|voter| {
                let hear_each_other =
                    node == leader || own.hears(node, voter) && voter.hears(leader, own);
                hear_each_other && voter.term(shard, id) == Some(lead.term)
            })
        };
        let has_majority = lead.voters.iter().filter(agrees).count() > lead.voters.len() / 2;
        has_majority.then_some(Confirmed { leader, index: lead.applied })
    }

    /// Whether `other` is the process that this node takes for `node`, and no twin that is fenced off.
    fn hears(&self, node: NodeId, other: &Self) -> bool {
        let at = self.incarnation_table.binary_search_by_key(&node, |(node, _)| *node);
        at.is_ok_and(|at| self.incarnation_table[at].1 == other.incarnation)
    }

    fn term(&self, shard: ShardId, id: ReplicaId) -> Option<u64> {
        let at = self.replicas.binary_search_by_key(&(shard, id), |(shard, id, _)| (*shard, *id));
        at.ok().map(|at| self.replicas[at].2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored::replica_id;

    const SHARD: ShardId = 7;

    /// Three nodes, of which the first leads in term 5.
    fn agreed() -> [Terms; 3] {
        let voters: Vec<_> = (1..=3).map(|node| replica_id(node, 0)).collect();
        let lead = Lead { shard: SHARD, term: 5, voters, applied: 40 };
        [1, 2, 3].map(|node| Terms {
            incarnation: Incarnation::default(),
            incarnation_table: (1..=3).map(|node| (node, Incarnation::default())).collect(),
            replicas: vec![(SHARD, replica_id(node, 0), 5)],
            leads: Vec::from_iter((node == 1).then(|| lead.clone())),
        })
    }

    fn confirmed_by(answers: [(NodeId, &Terms); 2]) -> Option<Confirmed> {
        let answer_of = |node| answers.iter().find(|it| it.0 == node).map(|it| it.1);
        (1..=3).find_map(|leader| Terms::confirm(SHARD, leader, answer_of))
    }

    /// What the first two confirm, after a change to the second.
    fn with_second(change: impl FnOnce(&mut Terms)) -> Option<Confirmed> {
        let [first, mut second, _] = agreed();
        change(&mut second);
        confirmed_by([(1, &first), (2, &second)])
    }

    #[test]
    fn only_a_majority_of_the_leaders_own_voters_in_its_term_confirms_it() {
        assert_eq!(with_second(|_| ()), Some(Confirmed { leader: 1, index: 40 }));
        assert_eq!(with_second(|it| it.replicas.clear()), None);
        assert_eq!(with_second(|it| it.replicas[0].2 = 6), None);
        assert_eq!(with_second(|it| it.replicas[0].1 = replica_id(2, 9)), None);
        let [_, second, third] = agreed();
        assert_eq!(confirmed_by([(2, &second), (3, &third)]), None);
    }

    #[test]
    fn changes_make_any_leaders_into_any_others_and_name_only_those_that_differ() {
        let terms = |code: u64| {
            let lead = |shard: ShardId| {
                let (term, applied) =
                    [(5, 40), (5, 43), (6, 40)].get((code >> (2 * shard)) as usize % 4).copied()?;
                Some(Lead { shard, term, voters: Vec::new(), applied })
            };
            Terms { leads: (0..3).filter_map(lead).collect(), ..Terms::default() }
        };
        for (from, to) in (0..64).flat_map(|from| (0..64).map(move |to| (from, to))) {
            let (mut old, new) = (terms(from), terms(to));
            let changes = new.changes_from(&old).unwrap();
            assert_eq!(changes.len(), (0..3).filter(|at| (from ^ to) >> (2 * at) & 3 != 0).count());
            old.change(changes);
            assert_eq!(old, new);
        }
        let [first, second, _] = agreed();
        assert_eq!(first.changes_from(&second), None);
    }

    #[test]
    fn a_process_that_is_fenced_off_counts_for_nothing() {
        let later = Incarnation::default().next(1, 1);
        assert_eq!(with_second(|it| it.incarnation = later), None);
        assert_eq!(with_second(|it| it.incarnation_table[0].1 = later), None);
    }
}
