//! Reduces facts that may cross (G3 to G7).

use std::collections::{BTreeSet, HashMap, HashSet};

use lanternpost_identity::AccountId;

use crate::graph::{Graph, Index, Node};
use crate::state::{Crossing, find};
use crate::{Change, Effect, Event, FactId, State};

/// The state and the log of `heads` and all their past.
pub(crate) fn reduce(graph: &Graph, heads: &[Index]) -> (State, Vec<Event>) {
    let mut reducer = Reducer::new(graph, graph.ordered(heads));
    loop {
        let Pass { mut state, log, overtaken } = reducer.pass();
        if !reducer.learn(&overtaken) {
            state.heads = heads.iter().map(|&head| graph.nodes[head].fact.id()).collect();
            return (state, log);
        }
    }
}

struct Reducer<'a> {
    graph: &'a Graph,
    order: Vec<Index>,
    /// Whether each of the graph's facts is in that.
    is_reduced: Vec<bool>,
    /// The facts that end each account's post.
    losses: HashMap<AccountId, Vec<Index>>,
    /// The authors of the facts that earlier passes found overtaken.
    skipped: BTreeSet<AccountId>,
    /// The accessions of heirs whom succession should have skipped.
    forfeited: HashSet<Index>,
}

struct Pass {
    state: State,
    log: Vec<Event>,
    overtaken: BTreeSet<Index>,
}

impl<'a> Reducer<'a> {
    fn new(graph: &'a Graph, order: Vec<Index>) -> Self {
        let mut losses = HashMap::<_, Vec<_>>::new();
        let mut is_reduced = vec![false; graph.nodes.len()];
        for &at in &order {
            is_reduced[at] = true;
            for account in graph.nodes[at].fact.losers() {
                losses.entry(*account).or_default().push(at);
            }
        }
        Self {
            graph,
            order,
            is_reduced,
            losses,
            skipped: BTreeSet::new(),
            forfeited: HashSet::new(),
        }
    }

    fn pass(&self) -> Pass {
        let (mut state, mut log, mut overtaken) = (State::default(), Vec::new(), BTreeSet::new());
        state.skipped.extend(&self.skipped);
        let mut void_grants = HashSet::new();
        for &at in &self.order {
            let Node { fact, basis, .. } = &self.graph.nodes[at];
            let seats = fact.losers().iter().filter_map(|it| find(&state.seats, it));
            if matches!(fact.change(), Change::Close(_))
                && seats.filter_map(|it| self.graph.index(&it.fact)).any(|it| self.is_spent(at, it))
            {
                continue;
            }
            let is_overtaken = fact.acting_admin().is_some_and(|author| {
                let is_void = |it| overtaken.contains(&it) || void_grants.contains(&(it, author));
                // The author chooses its parents, so only its seat can show that a closing is over.
                let overtakes = |loss| {
                    !self.is_spared(at, loss)
                        && !basis.seat.is_some_and(|it| self.is_spent(loss, it))
                };
                self.forfeited.contains(&at)
                    || basis.grants().any(is_void)
                    || self.crossing_losses(at, &author).any(overtakes)
            });
            if is_overtaken {
                overtaken.insert(at);
            } else if basis.is_accession {
                state.accede(fact);
            }
            state.apply(fact, &Crossing { is_overtaken, beaten: self.beaten(at) }, &mut |event| {
                void_grants.extend((event.effect == Effect::Void).then_some((at, event.account)));
                log.push(event);
            });
        }
        Pass { state, log, overtaken }
    }

    /// Skips the authors of `overtaken`, and says whether that calls for another pass.
    fn learn(&mut self, overtaken: &BTreeSet<Index>) -> bool {
        let (graph, known) = (self.graph, self.skipped.len() + self.forfeited.len());
        let author = |at: Index| graph.nodes[at].fact.author();
        self.skipped.extend(overtaken.iter().filter_map(|&at| author(at)));
        // Otherwise a skipped member could go back to heads at which it was the heir.
        let is_forfeited = |&at: &Index| {
            graph.nodes[at].basis.is_accession
                && overtaken.iter().any(|&it| author(it) == author(at) && !graph.includes(it, at))
        };
        self.forfeited.extend(self.order.iter().copied().filter(is_forfeited));
        self.skipped.len() + self.forfeited.len() > known
    }

    /// Those whom a fact adds or appoints, and whose departure of no earlier an era crosses it.
    fn beaten(&self, at: Index) -> Vec<AccountId> {
        let Node { fact, era, .. } = &self.graph.nodes[at];
        let change @ (Change::Add(_) | Change::Appoint(_)) = fact.change() else {
            return Vec::new();
        };
        let beats = |index: Index| {
            let loss = &self.graph.nodes[index];
            loss.era >= *era
                && !self.is_spent(index, at)
                && !matches!((change, loss.fact.change()), (Change::Add(_), Change::Demote(_)))
        };
        let is_beaten = |account: &AccountId| self.crossing_losses(at, account).any(beats);
        change.targets().iter().copied().filter(is_beaten).collect()
    }

    /// Whether `loss` is a closing whose signature shows that the fact `at` came first. A restore
    /// repeats a closing on older heads.
    fn is_spared(&self, at: Index, loss: Index) -> bool {
        let Change::Close(closing) = self.graph.nodes[loss].fact.change() else { return false };
        let held = |id: &FactId| self.graph.index(id).filter(|&last| self.is_reduced[last]);
        closing.last_facts.iter().filter_map(held).any(|last| self.graph.includes(last, at))
    }

    /// Whether `loss` crosses the fact `at` only because a restore has repeated a closing, which that
    /// fact builds on already.
    fn is_spent(&self, loss: Index, at: Index) -> bool {
        let change = |it: Index| self.graph.nodes[it].fact.change();
        let Change::Close(closing) = change(loss) else { return false };
        let is_same = |it| matches!(change(it), Change::Close(it) if it.number >= closing.number);
        self.graph.cross(loss, at)
            && self.losses[&closing.account]
                .iter()
                .any(|&it| is_same(it) && self.graph.includes(at, it))
    }

    fn crossing_losses(&self, at: Index, account: &AccountId) -> impl Iterator<Item = Index> {
        let losses = self.losses.get(account).into_iter().flatten().copied();
        losses.filter(move |&loss| self.graph.cross(at, loss))
    }
}
