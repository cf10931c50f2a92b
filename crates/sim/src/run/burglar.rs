//! A thief who wants the whole account, and tries all that one device's keys can sign.

use lanternpost_client::Command;
use lanternpost_identity::{
    AccountId, Change, DeviceId, Fact, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
};
use lanternpost_wire::{Answer, HeldBallot, LostFact, Request};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Marks;
use crate::{Who, World};

pub(super) struct Burglar {
    account: AccountId,
    /// The stolen keys, then those of each accomplice that got in.
    gang: Vec<HolderKeys>,
    device: Who,
    /// Its facts that were admitted, to be given back after a restore.
    admitted: Vec<LostFact>,
    /// Every ballot that it has seen, to be given back whenever that may do harm.
    ballots: Vec<HeldBallot>,
    pub marks: Marks,
}

impl Burglar {
    pub fn new(account: AccountId, keys: HolderKeys, device: Who) -> Self {
        Self {
            account,
            gang: vec![keys],
            device,
            admitted: Vec::new(),
            ballots: Vec::new(),
            marks: Marks::new(),
        }
    }

    pub fn keys(&self) -> &HolderKeys {
        &self.gang[0]
    }

    pub fn act(&mut self, world: &mut World) {
        let actor = self.gang[world.rng.random_range(0..self.gang.len())].clone();
        let all = Request::Facts { account: self.account, after: 0 };
        let Ok(Answer::Facts(page)) = world.ask(1, self.account, &actor, all) else { return };
        let (today, _) = self.reduce(&page.facts);
        let mut owned = today.members();
        owned.retain(|member| self.gang.iter().all(|keys| keys.id() != *member));
        let count = world.rng.random_range(1..=owned.len().max(1));
        let devices: Vec<_> = owned.sample(&mut world.rng, count).copied().collect();
        if let Ok(Answer::Pending(pending)) = world.ask(1, self.account, &actor, Request::Pending) {
            self.ballots.extend(pending.ballots);
        }
        let request = match world.rng.random_range(0..15) {
            0 if world.is_up(self.device) => {
                world.start(self.device, Command::Remove(devices));
                return;
            }
            1 | 12 => return drop(world.cast(self.account, &actor, |ballot| ballot.ask(&devices))),
            2 => return drop(world.cast(self.account, &actor, |ballot| ballot.spare(&devices))),
            13 | 14 => Request::ReturnBallots(
                self.ballots.sample(&mut world.rng, count).cloned().collect(),
            ),
            3 => match self.admitted.choose(&mut world.rng) {
                Some(lost) => Request::GiveBack(Box::new(lost.clone())),
                None => return,
            },
            _ => return self.submit(world, &actor, &page.facts, devices).unwrap_or(()),
        };
        world.ask(1, self.account, &actor, request).ok();
    }

    /// Writes a fact, now and then on an old view, and has every accomplice there sign it.
    fn submit(
        &mut self,
        world: &mut World,
        author: &HolderKeys,
        facts: &[Fact],
        devices: Vec<DeviceId>,
    ) -> Option<()> {
        let held =
            if world.chance(0.4) { world.rng.random_range(1..=facts.len()) } else { facts.len() };
        let ((then, kv), accomplice) =
            (self.reduce(&facts[..held]), HolderKeys::generate(&mut world.rng));
        let change = match world.rng.random_range(0..10) {
            0..=2 => Change::remove(devices),
            3 => Change::remove(devices.first().copied()),
            4..=5 => Change::remove(then.members().choose(&mut world.rng).copied()),
            6..=7 => Change::DeviceAdded(accomplice.enrol(self.account)),
            8 => Change::PolicyChanged { policy: Policy { grant: 1, revoke: 1 }, recovery: None },
            _ => Change::EpochRotated,
        };
        // The keyring is given no secrets, so these facts link to no earlier epoch.
        let ring = Keyring::new(self.account, author.clone());
        let mut proposal = ring.propose(&kv, &then, change, b"", &mut world.rng);
        self.gang
            .iter()
            .filter(|keys| then.is_member(keys.id()))
            .for_each(|keys| proposal.attest(keys));
        let FullFact { fact, secrets } =
            ring.author(&kv, &then, &proposal, b"", &mut world.rng).ok()?;
        let submit = Request::Submit(vec![(fact.clone(), secrets.clone())]);
        let answer = world.ask(1, self.account, author, submit);
        world.note(format_args!("* the thief submits {fact:?}: {answer:?}"));
        let what = match (&answer, &proposal.change) {
            (Ok(Answer::Pending(_)), Change::DevicesRemoved(_)) => {
                "the thief's removal had to wait"
            }
            (Ok(Answer::Pending(_)), _) => "the thief's grant had to wait",
            (Ok(Answer::Done), Change::DevicesRemoved(_)) => "the thief's removal was admitted",
            (Ok(Answer::Done), Change::DeviceAdded(_)) => {
                self.gang.push(accomplice);
                "the thief added an accomplice"
            }
            (Ok(Answer::Done), _) => "the thief changed the keys or the policy",
            _ => "the thief's fact was refused",
        };
        *self.marks.entry(what).or_default() += 1;
        let since = Request::Facts { account: self.account, after: facts.len() as u64 };
        let Ok(Answer::Facts(page)) = world.ask(1, self.account, author, since) else {
            return None;
        };
        let (_, receipt) = page.receipts.into_iter().find(|(id, _)| *id == fact.id())?;
        self.admitted.push(LostFact { fact, secrets, receipt });
        Some(())
    }

    fn reduce(&self, facts: &[Fact]) -> (Journal, MemoryKv) {
        let (mut journal, mut kv) = (Journal::new(self.account), MemoryKv::new());
        journal.insert(&mut kv, facts.iter().cloned());
        (journal, kv)
    }
}
