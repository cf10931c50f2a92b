//! What these tests do to a world.

use lanternpost_backup::Claim;
use lanternpost_group::{Change as GroupChange, Fact};
use lanternpost_identity::{AccountId, Change, DeviceId, FullFact};
use lanternpost_store::ledger::{GateStep, LedgerStep, OpeningDate, replay_steps};
use lanternpost_store::{Closure, Command, NewFacts, Origin, Outcome, Reply, Times};
use lanternpost_wire::{Barred, Body, Denial, Role};

use crate::group_facts::{held, sign};
use crate::ledger::Ledger;
use crate::people::{Pen, Person};
use crate::world::{SHARDS, World};

impl World {
    pub fn step_all(&mut self, step: impl Fn(Claim) -> LedgerStep) {
        for shard in 0..SHARDS {
            self.apply(Command::Ledger { shard, step: step(self.ledger.claim.unwrap()) }).unwrap();
        }
    }

    /// The ledger stops answering, and the leaders notice.
    pub fn cut_ledger(&mut self) {
        self.ledger.is_paused = true;
        self.step_all(|claim| LedgerStep::Reach { claim, is_down: true });
    }

    pub fn mend_ledger(&mut self) {
        self.ledger.is_paused = false;
        self.step_all(|claim| LedgerStep::Reach { claim, is_down: false });
        self.tell();
    }

    /// Replays all of `ledger` under a new claim, and opens.
    pub fn recover(&mut self, ledger: &Ledger) {
        let claim = Claim::above(ledger.claim.max(self.ledger.claim), 0, 0, 0);
        let date = OpeningDate { era: 0, at_ms: self.now_ms };
        self.ledger = Ledger { claim: Some(claim), is_paused: false, ..ledger.clone() };
        for (shard, records) in (0..).zip(&ledger.records) {
            for step in records.iter().flat_map(|it| replay_steps(claim, date, it).unwrap()) {
                self.apply(Command::Ledger { shard, step }).unwrap();
            }
            while {
                let step = LedgerStep::Open { claim, copies: false, date, is_whole: true };
                self.apply(Command::Ledger { shard, step }).unwrap();
                self.replica(shard).0.ledger().is_replaying
            } {}
            let round = self.replica(shard).0.gate().round;
            let step = GateStep::Serve { round, era: 0, has_shard: true, is_whole: true };
            self.apply(Command::Gate { shard, step }).unwrap();
        }
        self.tell();
    }

    pub fn admit(&mut self, full: &FullFact) -> Reply {
        let (account, facts) =
            (full.fact.account(), vec![(full.fact.clone(), full.secrets.clone())]);
        let times = Times { now_ms: self.now_ms, restored_ms: 0 };
        self.apply(Command::Admit { account, facts, times, origin: Origin::New })
    }

    /// The command by which `pen` makes a change on the heads that it is shown.
    pub fn group_change(&mut self, pen: &Pen, change: GroupChange) -> Command {
        let fact: Fact = sign(pen, held(self, pen).state().heads(), change);
        let append = pen.draft(self, Body::Group { heads: vec![fact.id()] });
        let new = NewFacts { facts: vec![fact.bytes().clone()], ..NewFacts::default() };
        let (hash, membership_index, at_ms) =
            (append.entry.hash(), pen.membership_index, self.now_ms);
        Command::ChangeGroup { append, hash, membership_index, at_ms, new }
    }
}

impl Person {
    /// A change by one device alone.
    pub fn by(&self, world: &mut World, device: usize, change: Change) -> FullFact {
        self.fact(world, &[&self.devices[device]], change)
    }

    pub fn role(&self, world: &mut World, device: usize) -> Result<Role, Denial> {
        self.session(world, &self.devices[device]).map(|it| it.role)
    }
}

pub fn unwritten(devices: &[DeviceId], members: &[AccountId]) -> Reply {
    let mut devices = devices.to_vec();
    devices.sort();
    Ok(Outcome::Unwritten(Barred { devices, members: members.into() }))
}

/// Asks whose device sets the shard of `chat` would renew.
pub fn device_sets(chat: lanternpost_wire::ChatId) -> lanternpost_store::Query {
    lanternpost_store::Query::DeviceSets {
        of: None,
        shard: lanternpost_store::Placed::shard(&chat, SHARDS),
        after: None,
    }
}

pub fn closing(account: AccountId) -> Closure {
    let (name, signature) = ("someone".into(), Some(vec![1].into()));
    Closure {
        account,
        name,
        at_ms: 1,
        signature,
        last_facts: Vec::new(),
        repeated_ms: None,
        part_signatures: None,
    }
}
