//! A thief, who has one device and all its keys, and signs what no honest device would.

use lanternpost_crypto::Seal;
use lanternpost_identity::{
    Audience, Change, EpochId, Fact, FullFact, HolderKeys, Journal, Keyring, MemoryKv,
};
use lanternpost_wire::Request;
use rand::RngExt;

use super::Run;
use super::record::{Actor, Hands};
use crate::Who;

/// What a holder's keys make of some facts.
pub(super) struct View {
    pub ring: Keyring,
    pub journal: Journal,
    pub kv: MemoryKv,
}

impl View {
    pub fn opens(&self, epoch: EpochId) -> bool {
        self.ring.secret(&self.kv, epoch).is_some()
    }

    /// Writes a fact on this view, and takes it in.
    pub fn write(&mut self, change: Change, run: &mut Run) -> Option<FullFact> {
        let full = self
            .ring
            .author_alone(&self.kv, &self.journal, change, b"", &mut run.world.rng)
            .ok()?;
        self.ring.accept(&mut self.kv, &mut self.journal, &full);
        Some(full)
    }
}

impl Run {
    /// The view of `keys`, given those that `keep` chooses of all the facts that `person`'s devices
    /// ever sent, seals and all.
    pub(super) fn view(
        &self,
        person: usize,
        keys: &HolderKeys,
        keep: impl Fn(EpochId) -> bool,
    ) -> View {
        let (account, wire) = (self.people[person].account, self.wire.borrow());
        let facts = || {
            wire.facts.iter().filter(|full| full.fact.account() == account && keep(full.fact.id()))
        };
        let (ring, mut journal, mut kv) =
            (Keyring::new(account, keys.clone()), Journal::new(account), MemoryKv::new());
        journal.insert(&mut kv, facts().map(|full| full.fact.clone()));
        ring.learn(
            &mut kv,
            &journal,
            facts().map(|full| (full.fact.id(), full.secrets.for_holder(keys.id()))),
        );
        View { ring, journal, kv }
    }

    /// The view that `keys` had at some epoch of `journal` at which it was a member.
    pub(super) fn old_view(
        &mut self,
        person: usize,
        keys: &HolderKeys,
        journal: &Journal,
    ) -> Option<View> {
        let epochs: Vec<_> = journal
            .ids()
            .filter(|epoch| journal.is_member_at(keys.id(), *epoch) == Some(true))
            .collect();
        let epoch = if self.world.chance(0.5) { *epochs.last()? } else { self.pick(&epochs)? };
        let later = journal.facts_since(&[epoch], Audience::Own);
        Some(self.view(person, keys, |id| journal.contains(id) && !later.contains(&id)))
    }

    pub(super) fn thief_acts(&mut self) {
        let Some(who) = self.pick_actor(|actor| actor.hands == Hands::Thief) else {
            return self.steal();
        };
        let person = self.actors[&who].person;
        match self.world.rng.random_range(0..6) {
            0..=1 => self.send_some(who),
            2..=3 => _ = self.submit_mischief(who),
            _ => {
                if let Some(owner) = self.pick_actor(|actor| {
                    actor.person == person && actor.is_active() && actor.hands == Hands::Owner
                }) {
                    self.remove(owner);
                    self.send_some(who);
                }
            }
        }
    }

    fn steal(&mut self) {
        let Some(who) = self.pick_actor(Actor::is_active) else { return };
        self.mark("a device was stolen");
        self.actor(who).hands = Hands::Thief;
        let sent = self.wire.borrow().entries.len();
        self.wire.borrow_mut().thefts.extend(self.actors[&who].id.map(|id| (id, sent)));
        self.world.config(who).ignore_removal = true;
        self.world.restart(who);
    }

    /// Submits a back-dated add, or a rotation with junk for links or seals.
    fn submit_mischief(&mut self, who: Who) -> Option<()> {
        let (person, keys) = (self.actors[&who].person, self.actors[&who].keys.clone()?);
        let (account, node) = (self.people[person].account, self.pick(&self.world.node_ids())?);
        let journal = self.read_journal(node, person, &keys).ok()?;
        let mut view = self.old_view(person, &keys, &journal)?;
        let (trick, accomplice) =
            (self.world.rng.random_range(0..4), HolderKeys::generate(&mut self.world.rng));
        let change = if trick == 0 {
            Change::DeviceAdded(accomplice.enrol(account))
        } else {
            Change::EpochRotated
        };
        let FullFact { fact, mut secrets } = view.write(change, self)?;
        match trick {
            1 => secrets.links.iter_mut().for_each(|link| link.wrapped[30] ^= 1),
            2 => secrets
                .seals
                .iter_mut()
                .for_each(|(_, seal)| *seal = Seal::junk(&mut self.world.rng)),
            _ => {}
        }
        // The hash of the secrets is a fact's last field.
        let bytes = [&fact.bytes()[..fact.bytes().len() - 32], &secrets.hash().0].concat();
        let fact = Fact::sign_bytes(bytes, &keys).ok()?;
        if trick == 2 {
            self.spoiled.insert(fact.id());
        }
        self.wire
            .borrow_mut()
            .facts
            .push(FullFact { fact: fact.clone(), secrets: secrets.clone() });
        let answer = self.world.ask(node, account, &keys, Request::Submit(vec![(fact, secrets)]));
        self.mark(match (answer == Ok(lanternpost_wire::Answer::Done), trick) {
            (false, _) => "a thief's fact was refused",
            (true, 0) => "a thief added a device",
            (true, 1) => "a thief wrote junk links",
            (true, 2) => "a thief wrote junk seals",
            (true, _) => "a thief rotated",
        });
        Some(())
    }
}
