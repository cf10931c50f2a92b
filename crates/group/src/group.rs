//! A set of facts, and their union.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use lanternpost_wire::ChatId;

use crate::graph::{Graph, Index};
use crate::reduce::reduce;
use crate::state::require;
use crate::{Event, Fact, FactId, Invalid, State};

/// The state at any fact takes at most this many facts to work out.
const SNAPSHOT_DEPTH: usize = 256;

/// The facts of one group that someone holds. Each is valid in its own past, which is held too.
#[derive(Clone, Debug)]
pub struct Group {
    chat: ChatId,
    pub(crate) graph: Graph,
    state: State,
    /// The states at some facts, and at all that don't have exactly one parent.
    snapshots: HashMap<Index, Arc<State>>,
}

impl Group {
    /// No facts.
    pub fn new(chat: ChatId) -> Self {
        Self { chat, graph: Graph::default(), state: State::default(), snapshots: HashMap::new() }
    }

    /// Adds those of `facts` that are new, whose parents must come first. It stops at an invalid
    /// one, and keeps those before it.
    pub fn extend(&mut self, facts: impl IntoIterator<Item = Fact>) -> Result<(), Invalid> {
        let result = facts.into_iter().try_for_each(|fact| self.insert(fact));
        self.move_to(&self.graph.heads.clone()).and(result)
    }

    /// What all the facts reduce to.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// What `heads` and their past reduce to, if they are held.
    pub fn state_at(&self, heads: &[FactId]) -> Option<Cow<'_, State>> {
        if heads == self.state.heads {
            return Some(Cow::Borrowed(&self.state));
        }
        let heads = self.graph.indices(heads)?;
        let [mut at] = heads[..] else { return Some(Cow::Owned(reduce(&self.graph, &heads).0)) };
        let mut since = Vec::new();
        while !self.snapshots.contains_key(&at) {
            since.push(&self.graph.nodes[at].fact);
            at = self.graph.nodes[at].parents[0];
        }
        let mut state = State::clone(&self.snapshots[&at]);
        since.into_iter().rev().try_for_each(|fact| state.push(fact)).ok()?;
        Some(Cow::Owned(state))
    }

    /// Who did what, oldest first. The same facts give the same log.
    pub fn log(&self) -> Vec<Event> {
        reduce(&self.graph, &self.graph.indices(&self.graph.heads).unwrap_or_default()).1
    }

    /// In the order in which they came, so parents are first.
    pub fn facts(&self) -> impl DoubleEndedIterator<Item = &Fact> + ExactSizeIterator {
        self.graph.nodes.iter().map(|node| &node.fact)
    }

    /// The fact with this id.
    pub fn get(&self, id: &FactId) -> Option<&Fact> {
        Some(&self.graph.nodes[self.graph.index(id)?].fact)
    }

    /// Whether the fact is held.
    pub fn contains(&self, id: &FactId) -> bool {
        self.graph.index(id).is_some()
    }

    /// Whether both facts are held, and `later` is `earlier` or builds on it.
    pub fn includes(&self, later: &FactId, earlier: &FactId) -> bool {
        let both = self.graph.index(later).zip(self.graph.index(earlier));
        both.is_some_and(|(later, earlier)| self.graph.includes(later, earlier))
    }

    /// How many facts are held.
    pub fn len(&self) -> usize {
        self.graph.nodes.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.graph.nodes.is_empty()
    }

    /// Leaves `state` at the new fact, where the next of its branch wants it.
    fn insert(&mut self, fact: Fact) -> Result<(), Invalid> {
        if self.contains(&fact.id()) {
            return Ok(());
        }
        require(fact.chat() == self.chat, Invalid::OtherGroup)?;
        require(self.is_empty() || !fact.parents().is_empty(), Invalid::OtherRoot)?;
        self.move_to(fact.parents())?;
        let (index, basis) = (self.len(), self.graph.basis(&fact, &self.state));
        self.state.push(&fact)?;
        self.graph.push(fact, basis)?;
        let node = &self.graph.nodes[index];
        if node.parents.len() != 1 || node.depth.is_multiple_of(SNAPSHOT_DEPTH) {
            self.snapshots.insert(index, Arc::new(self.state.clone()));
        }
        Ok(())
    }

    fn move_to(&mut self, heads: &[FactId]) -> Result<(), Invalid> {
        if let Cow::Owned(state) = self.state_at(heads).ok_or(Invalid::Missing)? {
            self.state = state;
        }
        Ok(())
    }
}
