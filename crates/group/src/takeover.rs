//! Undoing a takeover (G9): the removals that an account may still sign after a stolen device has
//! given its post up.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;

use crate::state::find;
use crate::{Change, Fact, Group, State};

impl Group {
    /// Whether the author of `resignation`, its own leaving or demotion, may sign `change` on that
    /// fact's parents. The store also asks that the resignation be recent, and its signer out.
    ///
    /// Such a change only takes away, and only once, since a thief's victim looks just like an admin
    /// with regrets.
    pub fn may_undo(&self, resignation: &Fact, change: &Change) -> bool {
        let Some(by) = resignation.author().filter(|it| resignation.losers() == [*it]) else {
            return false;
        };
        let Some(before) = self.state_at(resignation.parents()) else { return false };
        let earlier = self
            .facts()
            .filter(|it| it.author() == Some(by) && it.parents() == resignation.parents())
            .filter(|it| it.change().is_departure() || !change.is_departure());
        let spent = BTreeSet::from_iter(earlier.flat_map(Fact::losers));
        if !matches!(change, Change::Remove(_) | Change::Demote(_))
            || before.check(&by, change).is_err()
        {
            return false;
        }
        let gainers = self.gainers(resignation, &before);
        change.targets().iter().all(|it| *it != by && gainers.contains(it) && !spent.contains(it))
    }

    /// The heir of `resignation`, and those whose seats or posts `before` it rest on its signer.
    fn gainers(&self, resignation: &Fact, before: &State) -> BTreeSet<AccountId> {
        let device = |fact: &Fact| fact.signer().map(|it| (it.account, it.device));
        let mut rests: Vec<bool> = Vec::with_capacity(self.len());
        for node in &self.graph.nodes {
            let is_its = device(&node.fact) == device(resignation);
            rests.push(is_its || node.basis.grants().any(|it| rests[it]));
        }
        let grants = before.seats.iter().chain(&before.posts);
        let granted = grants.filter(|it| self.graph.index(&it.fact).is_some_and(|at| rests[at]));
        let mut heir = self.state_at(&[resignation.id()]).unwrap_or_default().admins();
        heir.retain(|it| find(&before.posts, it).is_none());
        granted.map(|it| it.account).chain(heir).collect()
    }
}
