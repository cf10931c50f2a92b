//! What a device must know of the facts' signers, since the store's word is not enough (G8).

use std::collections::{BTreeSet, HashMap};

use lanternpost_identity::AccountId;

use crate::graph::Index;
use crate::{Change, Effect, Fact, FactId, Group, Kind};

/// An account that has built on the fact `on`, with a device that was not stolen.
struct Voucher {
    account: AccountId,
    /// The fact that made it a member.
    seat: Index,
    on: Index,
}

impl Group {
    /// One fact of each signer that must be shown to be a device of its account.
    ///
    /// An ordinary member's leaving is left out once someone who was an admin by then has built on
    /// it. That admin has checked it, and could have removed the member anyway.
    pub fn signers(&self) -> Vec<&Fact> {
        let graph = &self.graph;
        let (mut seen, mut facts, mut next_by_admin) = (BTreeSet::new(), Vec::new(), None);
        for (at, node) in graph.nodes.iter().enumerate().rev() {
            if let Some(post) = node.basis.post {
                next_by_admin = Some((at, post));
            } else if *node.fact.change() == Change::Leave
                && next_by_admin.is_some_and(|(next, post)| {
                    graph.includes(next, at) && graph.includes(at, post)
                })
            {
                continue;
            }
            if node.fact.signer().is_some_and(|signer| seen.insert(signer)) {
                facts.push(&node.fact);
            }
        }
        facts
    }

    /// The members whom a thief may have brought in, each with the fact that is in doubt.
    ///
    /// An addition or appointment is in doubt unless it `is_sound`, or is no later than the joining
    /// of `me`, or an earlier member has built on it. That member did so with a sound fact, or is
    /// among the `witnesses`: the authors of sound key records, each with that record's heads.
    /// A return counts as the joining only after a departure that is itself beyond doubt.
    pub fn doubtful(
        &self,
        me: &AccountId,
        mut is_sound: impl FnMut(&Fact) -> bool,
        witnesses: &[(AccountId, &[FactId])],
    ) -> Vec<(AccountId, &Fact)> {
        let graph = &self.graph;
        let sound: Vec<_> = self.facts().map(|it| it.signer().is_none() || is_sound(it)).collect();
        if !sound.contains(&false) {
            return Vec::new();
        }
        let seats_me = |&at: &Index| {
            let change = graph.nodes[at].fact.change();
            (change.is_root() || matches!(change, Change::Add(_))) && change.targets().contains(me)
        };
        let mut joinings: Vec<_> = (0..self.len()).filter(seats_me).collect();
        let seats = self.state().seats.iter();
        let seats: Vec<_> =
            seats.filter_map(|it| Some((it.account, graph.index(&it.fact)?))).collect();
        let vouchers = self.vouchers(&seats, &sound, witnesses);

        let mut doubts = self.doubts(&sound, &joinings, &vouchers);
        if joinings.len() > 1
            && seats.iter().any(|&(_, seat)| doubts[seat].is_some())
            && let Some(departure) = self.last_real_departure(me, &sound, &doubts)
        {
            joinings.retain(|&joining| !graph.includes(departure, joining));
            if !joinings.is_empty() {
                doubts = self.doubts(&sound, &joinings, &vouchers);
            }
        }
        let doubted =
            |(account, seat): (_, Index)| Some((account, &graph.nodes[doubts[seat]?].fact));
        seats.into_iter().filter_map(doubted).collect()
    }

    /// For each fact, the fact in doubt that it is or rests on.
    fn doubts(
        &self,
        sound: &[bool],
        joinings: &[Index],
        vouchers: &[Voucher],
    ) -> Vec<Option<Index>> {
        let graph = &self.graph;
        let mut doubts: Vec<Option<Index>> = Vec::with_capacity(self.len());
        for (at, node) in graph.nodes.iter().enumerate() {
            let change = node.fact.change();
            let vouches = |it: &Voucher| {
                graph.includes(it.on, at)
                    && graph.includes(at, it.seat)
                    && !change.targets().contains(&it.account)
                    && doubts.get(it.seat) == Some(&None)
            };
            let is_trusted = sound[at]
                || !matches!(change, Change::Add(_) | Change::Appoint(_))
                || joinings.iter().all(|&joining| graph.includes(joining, at))
                || vouchers.iter().rev().any(vouches);
            let inherited = node.basis.grants().find_map(|grant| doubts[grant]);
            doubts.push(if is_trusted { inherited } else { Some(at) });
        }
        doubts
    }

    /// The last departure of `me` that no thief can have brought about. It is a sound leaving, or a
    /// sound removal by an admin who could as well have added anyone beyond doubt. A closing is
    /// neither, since a store can use an old one again.
    fn last_real_departure(
        &self,
        me: &AccountId,
        sound: &[bool],
        doubts: &[Option<Index>],
    ) -> Option<Index> {
        self.log().iter().rev().filter(|event| event.account == *me).find_map(|event| {
            let at = self.graph.index(&event.fact).filter(|&at| sound[at])?;
            let basis = self.graph.nodes[at].basis;
            let could_add = event.effect == Effect::Counts
                && doubts[at].is_none()
                && (basis.post.is_some() || basis.is_accession);
            (event.kind == Kind::Left || event.kind == Kind::Removed && could_add).then_some(at)
        })
    }

    /// Someone who has gone can sign on any heads, and so vouches only by an addition that counts.
    fn vouchers(
        &self,
        seats: &[(AccountId, Index)],
        sound: &[bool],
        witnesses: &[(AccountId, &[FactId])],
    ) -> Vec<Voucher> {
        let counting: BTreeSet<_> = seats.iter().map(|(_, seat)| *seat).collect();
        let seats: HashMap<_, _> = seats.iter().copied().collect();
        let by_facts = self.graph.nodes.iter().enumerate().filter_map(|(on, node)| {
            let account = node.fact.author().filter(|_| sound[on])?;
            let then = node.basis.seat.filter(|_| counting.contains(&on));
            Some(Voucher { account, seat: then.or(seats.get(&account).copied())?, on })
        });
        let heads = witnesses.iter().flat_map(|(by, heads)| heads.iter().map(|head| (*by, head)));
        let by_records = heads.filter_map(|(account, head)| {
            Some(Voucher { account, seat: *seats.get(&account)?, on: self.graph.index(head)? })
        });
        by_facts.chain(by_records).collect()
    }
}
