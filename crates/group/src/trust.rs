//! What a device must know of the facts' signers, since the store's word is not enough (G8).

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};

use lanternpost_identity::AccountId;

use crate::graph::Index;
use crate::{Change, Effect, Fact, FactId, Group, Kind, State};

/// So many of the latest vouchers whose heads are crossed count, since each can cost a reduction.
const MAX_CROSSED_VOUCHERS: usize = 32;

/// An account that has built on `heads`, with a device that was not stolen.
struct Voucher {
    account: AccountId,
    /// The fact that made it a member.
    seat: Index,
    heads: Vec<FactId>,
    /// The one head, if no fact crosses it.
    uncrossed: Option<Index>,
    support: OnceCell<BTreeSet<FactId>>,
}

impl Voucher {
    /// A device is stopped only by the facts that seats rest on. Any other may seat someone once more
    /// facts cross it, so having built on that says nothing.
    fn has_judged(&self, group: &Group, at: Index) -> bool {
        let support = || group.state_at(&self.heads).map(|it| group.support(&it));
        match self.uncrossed {
            Some(head) => at <= head,
            None => self
                .support
                .get_or_init(|| support().unwrap_or_default())
                .contains(&group.graph.nodes[at].fact.id()),
        }
    }
}

impl Group {
    /// One fact of each signer that must be shown to be a device of its account.
    ///
    /// An ordinary member's leaving is left out once someone who was an admin by then has acted as
    /// one on it. That admin has checked it, and could have removed the member at the same price (G6).
    pub fn signers(&self) -> Vec<&Fact> {
        let graph = &self.graph;
        let (mut seen, mut facts, mut next_by_admin) = (BTreeSet::new(), Vec::new(), None);
        for (at, node) in graph.nodes.iter().enumerate().rev() {
            if let Some(post) = node.basis.post {
                next_by_admin = node.fact.acting_admin().map(|_| (at, post)).or(next_by_admin);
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

    /// The facts that the seats of `state` rest on.
    pub fn support(&self, state: &State) -> BTreeSet<FactId> {
        let (graph, mut found) = (&self.graph, BTreeSet::new());
        let mut next = Vec::from_iter(state.seats.iter().filter_map(|it| graph.index(&it.fact)));
        while let Some(at) = next.pop() {
            if found.insert(graph.nodes[at].fact.id()) {
                next.extend(graph.nodes[at].basis.grants());
            }
        }
        found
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
                graph.includes(at, it.seat)
                    && !change.targets().contains(&it.account)
                    && doubts.get(it.seat) == Some(&None)
                    && it.has_judged(self, at)
            };
            let is_trusted = sound[at]
                || !matches!(change, Change::Add(_) | Change::Appoint(_))
                || joinings.iter().all(|&joining| graph.includes(joining, at))
                || vouchers.iter().any(vouches);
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
        let crossed = self.graph.crossed();
        let voucher = |account, seat, heads: &[FactId]| {
            let only = if let [head] = heads { self.graph.index(head) } else { None };
            let uncrossed = only.filter(|&head| !crossed[head]);
            Voucher { account, seat, heads: heads.to_vec(), uncrossed, support: OnceCell::new() }
        };
        let by_facts = self.graph.nodes.iter().enumerate().rev().filter_map(|(on, node)| {
            let account = node.fact.author().filter(|_| sound[on])?;
            let then = node.basis.seat.filter(|_| counting.contains(&on));
            Some(voucher(account, then.or(seats.get(&account).copied())?, &[node.fact.id()]))
        });
        let by_records =
            witnesses.iter().filter_map(|&(by, heads)| Some(voucher(by, *seats.get(&by)?, heads)));
        let (mut all, costly): (Vec<_>, Vec<_>) =
            by_records.chain(by_facts).partition(|it| it.uncrossed.is_some());
        all.extend(costly.into_iter().take(MAX_CROSSED_VOUCHERS));
        all
    }
}
