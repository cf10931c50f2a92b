//! Which facts come before which.
//!
//! The facts are split into *branches*, in each of which every fact builds on the one before. Each
//! fact notes how far it has seen into the other branches, so that ancestry takes one look-up. A
//! group has a single branch until facts cross.

use std::collections::HashMap;
use std::sync::Arc;

use lanternpost_wire::era_rank;

use crate::state::{find, require};
use crate::{Fact, FactId, Invalid, State};

/// Each loss of data can add one.
const MAX_BRANCHES: usize = 1024;

/// A fact's place in [`Graph::nodes`]. Parents have lower ones.
pub(crate) type Index = usize;

#[derive(Clone, Debug, Default)]
pub(crate) struct Graph {
    pub nodes: Vec<Node>,
    /// In rising order.
    pub heads: Vec<FactId>,
    indices: HashMap<FactId, Index>,
    /// The last fact of each branch.
    ends: Vec<Index>,
}

#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub fact: Fact,
    pub parents: Vec<Index>,
    pub basis: Basis,
    /// The rank of the latest era that it or its past names.
    pub era: u64,
    pub depth: usize,
    branch: usize,
    /// For each other branch, one more than the index of its last fact in this one's past.
    seen: Arc<[Index]>,
}

/// What a fact's author held in that fact's own past.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Basis {
    /// The fact that made the author a member.
    pub seat: Option<Index>,
    /// The fact that gave it the post.
    pub post: Option<Index>,
    /// As [`State::is_accession`].
    pub is_accession: bool,
}

impl Basis {
    /// The facts that the author's right rests on.
    pub fn grants(self) -> impl Iterator<Item = Index> {
        self.seat.into_iter().chain(self.post)
    }
}

impl Graph {
    pub fn index(&self, id: &FactId) -> Option<Index> {
        self.indices.get(id).copied()
    }

    pub fn indices(&self, ids: &[FactId]) -> Option<Vec<Index>> {
        ids.iter().map(|id| self.index(id)).collect()
    }

    /// The basis of `fact`, whose past reduces to `past`.
    pub fn basis(&self, fact: &Fact, past: &State) -> Basis {
        let held = |grants| self.index(&find(grants, &fact.author()?)?.fact);
        Basis {
            seat: held(&past.seats),
            post: held(&past.posts),
            is_accession: past.is_accession(fact),
        }
    }

    pub fn push(&mut self, fact: Fact, basis: Basis) -> Result<(), Invalid> {
        let parents = self.indices(fact.parents()).ok_or(Invalid::Missing)?;
        let (index, nodes) = (self.nodes.len(), || parents.iter().map(|&at| &self.nodes[at]));
        let continued = parents.iter().find(|&&at| self.ends[self.nodes[at].branch] == at);
        let branch = continued.map_or(self.ends.len(), |&at| self.nodes[at].branch);
        require(branch < MAX_BRANCHES, Invalid::TooManyBranches)?;
        let seen = match continued {
            Some(&only) if parents.len() == 1 => self.nodes[only].seen.clone(),
            _ => self.seen_from(&parents).into(),
        };
        let era = nodes().map(|it| it.era).fold(era_rank(fact.era()), u64::max);
        let depth = nodes().map(|it| it.depth + 1).max().unwrap_or(0);
        self.ends.resize(self.ends.len().max(branch + 1), index);
        self.ends[branch] = index;
        self.heads.retain(|head| fact.parents().binary_search(head).is_err());
        self.heads.push(fact.id());
        self.heads.sort_unstable();
        self.indices.insert(fact.id(), index);
        self.nodes.push(Node { fact, parents, basis, era, depth, branch, seen });
        Ok(())
    }

    /// Whether `later` is `earlier`, or builds on it.
    pub fn includes(&self, later: Index, earlier: Index) -> bool {
        let (node, branch) = (&self.nodes[later], self.nodes[earlier].branch);
        match node.branch == branch {
            true => earlier <= later,
            false => node.seen.get(branch).is_some_and(|&seen| earlier < seen),
        }
    }

    /// Whether each was made without knowledge of the other.
    pub fn cross(&self, a: Index, b: Index) -> bool {
        !self.includes(a.max(b), a.min(b))
    }

    /// For each fact, whether any other crosses it.
    pub fn crossed(&self) -> Vec<bool> {
        let (mut crossed, mut heads) = (Vec::with_capacity(self.nodes.len()), Vec::new());
        for (at, node) in self.nodes.iter().enumerate() {
            heads.retain(|head| !node.parents.contains(head));
            crossed.push(!heads.is_empty());
            heads.push(at);
        }
        // All later facts build on one if each of them has a parent that is no earlier.
        let mut lowest = Index::MAX;
        for (at, node) in self.nodes.iter().enumerate().rev() {
            crossed[at] |= lowest < at;
            lowest = lowest.min(node.parents.iter().copied().max().unwrap_or(0));
        }
        crossed
    }

    /// `heads` and all their past, in the order in which facts apply (G7).
    pub fn ordered(&self, heads: &[Index]) -> Vec<Index> {
        let seen = self.seen_from(heads);
        let mut all: Vec<_> =
            (0..self.nodes.len()).filter(|&at| at < seen[self.nodes[at].branch]).collect();
        all.sort_by_key(|&at| (self.nodes[at].era, self.nodes[at].depth, self.nodes[at].fact.id()));
        all
    }

    fn seen_from(&self, heads: &[Index]) -> Vec<Index> {
        let mut all = vec![0; self.ends.len()];
        for &head in heads {
            let Node { branch, seen, .. } = &self.nodes[head];
            all.iter_mut().zip(seen.iter()).for_each(|(all, &seen)| *all = seen.max(*all));
            all[*branch] = all[*branch].max(head + 1);
        }
        all
    }
}
