//! A store that lies, and is in league with removed devices.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_client::{ChatEvent, Command, Event, Reply};
use lanternpost_identity::{AccountId, Change, EpochId, Fact, HolderKeys};
use lanternpost_wire::{
    Answer, Body, ENTRY_VERSION, Entry, FromNode, MessageId, Notice, Request, RosterEntry, Stale,
    StaleReason, Stored, Tip,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::audit::{Truth, key_record, while_member};
use super::record::{Actor, Hands};
use super::{Checked, Run};
use crate::Who;

/// Rewrites what nodes tell devices.
pub(super) struct Liar {
    rng: ChaCha8Rng,
    /// The chance of each lie.
    chance: f64,
    entries: Vec<Stored>,
    epochs: BTreeMap<AccountId, Vec<EpochId>>,
    /// Added to every answer about their account.
    forged: Vec<Fact>,
}

impl Liar {
    pub fn tamper(&mut self, frame: &mut FromNode, request: Option<&Request>) {
        match frame {
            FromNode::Notice(Notice::Entry(stored)) => self.entry(stored),
            FromNode::Answer { result: Ok(answer), .. } => match answer {
                Answer::Facts(page) => {
                    self.list(&mut page.facts);
                    let asked = |fact: &&Fact| matches!(request, Some(Request::Facts { account, .. }) if *account == fact.account());
                    page.facts.extend(self.forged.iter().filter(asked).cloned());
                }
                Answer::Secrets(secrets) => self.list(secrets),
                Answer::Signals(signals) => self.list(signals),
                Answer::GroupFacts(page) => {
                    self.list(&mut page.facts);
                    if let Some(last) = page.facts.last_mut().filter(|_| self.lies()) {
                        last.seq = self.rng.random_range(0..=last.seq + 2);
                    }
                }
                Answer::ChangesSince(moved) => {
                    self.list(&mut moved.heads);
                    self.list(&mut moved.backlog);
                    moved.backlog.iter_mut().for_each(|stored| self.entry(stored));
                }
                Answer::Page(page) => {
                    self.list(&mut page.entries);
                    page.entries.iter_mut().for_each(|stored| self.entry(stored));
                }
                Answer::Published(epochs) => {
                    epochs.iter_mut().for_each(|(account, epoch)| self.epoch(*account, epoch))
                }
                Answer::Stale(Stale { reason: StaleReason::Roster(seats), .. }) => {
                    self.seats(seats)
                }
                Answer::Chat(state) => {
                    // Hiding the need for a new roster keeps a sender on its old key.
                    state.reseat.take_if(|_| self.lies());
                    state.reseat.iter_mut().for_each(|seats| self.seats(seats));
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn lies(&mut self) -> bool {
        self.rng.random_bool(self.chance)
    }

    /// Withholds, repeats or reorders.
    fn list<T: Clone>(&mut self, items: &mut Vec<T>) {
        if !items.is_empty() && self.lies() {
            let at = self.rng.random_range(0..items.len());
            match self.rng.random_range(0..4) {
                0 => _ = items.remove(at),
                1 => items.truncate(at),
                2 => items.push(items[at].clone()),
                _ => items.shuffle(&mut self.rng),
            }
        }
    }

    /// Puts an old entry in a new place, or alters one.
    fn entry(&mut self, stored: &mut Stored) {
        self.entries.push(stored.clone());
        for seat in key_record(&stored.entry).into_iter().flat_map(|record| &record.roster) {
            self.epochs.entry(seat.account).or_default().push(seat.epoch);
        }
        if self.lies() {
            match self.rng.random_range(0..6) {
                0..=1 => {
                    stored.entry =
                        self.entries[self.rng.random_range(0..self.entries.len())].entry.clone()
                }
                2 => Arc::make_mut(&mut stored.entry).id = MessageId(self.rng.random()),
                3 => stored.prev_seq = self.rng.random_range(0..=stored.seq),
                4 => stored.seq = self.rng.random_range(0..=stored.seq + 2),
                _ => stored.seal = None,
            }
        }
    }

    fn seats(&mut self, seats: &mut [RosterEntry]) {
        seats.iter_mut().for_each(|seat| self.epoch(seat.account, &mut seat.epoch));
    }

    /// Offers an epoch that was published before.
    fn epoch(&mut self, account: AccountId, epoch: &mut EpochId) {
        let lies = self.lies() || self.lies();
        let old = self.epochs.entry(account).or_default();
        old.push(*epoch);
        if lies && let Some(old) = old.choose(&mut self.rng) {
            *epoch = *old;
        }
    }
}

impl Run {
    pub(super) fn start_lying(&mut self) {
        self.world.check_current(false);
        self.mark("the store lied throughout");
        let chance = self.pick_of(&[0.02, 0.1, 0.3]);
        self.lie(chance, Vec::new());
    }

    fn lie(&mut self, chance: f64, forged: Vec<Fact>) {
        let rng = ChaCha8Rng::from_seed(self.world.rng.random());
        self.wire.borrow_mut().liar =
            Some(Liar { rng, chance, entries: Vec::new(), epochs: BTreeMap::new(), forged });
    }

    /// With every device up to date, the store offers what a removed device signs (P7).
    pub(super) fn offer_forgeries(&mut self, truth: &Truth) -> Checked {
        let is_out = |actor: &Actor| {
            actor.keys.as_ref().is_some_and(|keys| truth.journals[actor.person].is_out(keys.id()))
        };
        let Some(thief) = self.pick_actor(is_out) else { return Ok(()) };
        let (person, Some(keys)) = (self.actors[&thief].person, self.actors[&thief].keys.clone())
        else {
            return Ok(());
        };
        let live = |actor: &Actor| {
            actor.hands == Hands::Owner
                && actor.id.is_some_and(|id| truth.journals[actor.person].is_member(id))
        };
        let members: Vec<_> = self
            .actors
            .iter()
            .filter(|(_, actor)| live(actor))
            .map(|(who, actor)| (*who, actor.person))
            .collect();
        // A chain end is no message, so agreement on histories does not mean that every chain end has come.
        members.iter().for_each(|(who, _)| self.world.sync(*who));
        self.world.check_current(false);
        self.offer_messages(truth, person, &keys, &members)?;
        self.offer_facts(truth, person, &keys, &members)
    }

    fn offer_messages(
        &mut self,
        truth: &Truth,
        person: usize,
        keys: &HolderKeys,
        members: &[(Who, usize)],
    ) -> Checked {
        let (journal, device, id) =
            (&truth.journals[person], keys.id(), MessageId(self.world.rng.random()));
        let Some(epoch) =
            journal.ids().rfind(|epoch| journal.is_member_at(device, *epoch) == Some(true))
        else {
            return Ok(());
        };
        for (&chat, log) in &truth.logs {
            let last = log.values().rfind(|stored| stored.entry.device == device);
            let tip = last.map_or(Tip::default(), |stored| Tip {
                n: stored.entry.n,
                hash: stored.entry.hash(),
            });
            let generation =
                log.values().filter_map(|stored| key_record(&stored.entry)).count() as u64;
            let body = Body::Message { generation, ciphertext: vec![0; 48].into() };
            let (account, signature) = (journal.account(), Default::default());
            let mut entry = Entry {
                version: ENTRY_VERSION,
                original: None,
                chat,
                account,
                device,
                epoch,
                n: tip.n + 1,
                prev: tip.hash,
                id,
                body,
                signature,
            };
            entry.sign(keys.signing());
            let (seq, prev_seq) =
                (log.keys().last().map_or(1, |seq| seq + 1), last.map_or(0, |stored| stored.seq));
            let stored = Stored {
                seq,
                prev_seq,
                at_ms: 0,
                hash: Default::default(),
                entry: entry.into(),
                hints: Vec::new(),
                seal: None,
                uptime: None,
            };
            for &(who, of) in members {
                // A device that has seen the chain end has had to fetch the removal.
                let mut seen = while_member(log, self.people[of].account);
                if of == person || seen.any(|stored| matches!(stored.entry.body, Body::ChainEnd { device: out, .. } if out == device)) {
                    self.mark("a message signed after a removal was offered");
                    self.world.inject(who, &FromNode::Notice(Notice::Entry(stored.clone())));
                }
            }
        }
        self.wait(300);
        let shows = |event: &Event| matches!(event, Event::Chat(ChatEvent::Message(message)) if message.id == id);
        match members.iter().find(|(who, _)| self.world.events(*who).iter().any(shows)) {
            Some((who, _)) => Err(format!(
                "P7: a message signed after its device's removal was shown (d{})",
                who.0
            )),
            None => Ok(()),
        }
    }

    /// A branch from before the removal that outranks the true one, and adds an accomplice.
    fn offer_facts(
        &mut self,
        truth: &Truth,
        person: usize,
        keys: &HolderKeys,
        members: &[(Who, usize)],
    ) -> Checked {
        let (journal, accomplice) =
            (&truth.journals[person], HolderKeys::generate(&mut self.world.rng));
        let Some(mut view) = self.old_view(person, keys, journal) else { return Ok(()) };
        let mut changes = vec![
            Change::EpochRotated;
            (journal.epoch_number() - view.journal.epoch_number()) as usize
        ];
        changes.push(Change::DeviceAdded(accomplice.enrol(journal.account())));
        let forged: Option<Vec<_>> =
            changes.into_iter().map(|change| Some(view.write(change, self)?.fact)).collect();
        let Some(forged) = forged else { return Ok(()) };
        self.mark("a back-dated add was offered");
        let notice =
            FromNode::Notice(Notice::Account { facts: (journal.len() + forged.len()) as u64 });
        self.lie(0.0, forged);
        for &(who, _) in members.iter().filter(|(_, of)| *of == person) {
            self.world.inject(who, &notice);
            self.wait(100);
            if let Ok(Reply::Status(status)) = self.world.call(who, Command::LocalStatus)
                && status.members.iter().any(|id| !journal.is_member(*id))
            {
                return Err(format!("P6: a back-dated fact let a device in (d{})", who.0));
            }
        }
        Ok(())
    }
}
