//! Accounts and devices that write real facts, and entries with nothing real inside.

use std::sync::Arc;

use lanternpost_crypto::{Hash, Seal, Signature};
use lanternpost_identity::{
    AccountId, Change, DeviceId, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
    Proposal, create_account,
};
use lanternpost_store::{Caller, Command, Outcome, Placed, Progress, Query, Session};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ChatState, Denial, ENTRY_VERSION, Entry, KeyRecord, Members,
    MessageId, MissingChainEnd, Origin, RosterEntry, Saved, StaleReason, Tip,
};
use rand::RngExt;

use crate::world::{SHARDS, World};

/// One view of an account. A clone is a device that stays behind.
#[derive(Clone)]
pub struct Person {
    pub id: AccountId,
    pub devices: Vec<HolderKeys>,
    pub recovery: HolderKeys,
    pub journal: Journal,
    kv: MemoryKv,
}

impl Person {
    pub fn new(world: &mut World, devices: usize) -> Self {
        let [first, recovery] = [(); 2].map(|()| HolderKeys::generate(&mut world.rng));
        let full =
            create_account("someone", Policy::default(), &first, &recovery, &[], &mut world.rng);
        let FullFact { fact, secrets } = full.unwrap();
        let (id, mut kv) = (fact.account(), MemoryKv::new());
        let mut journal = Journal::new(id);
        journal.insert(&mut kv, [fact.clone()]);
        world
            .run(Command::Create { account: id, fact: fact.into(), secrets: secrets.into() })
            .unwrap();
        let mut person = Self { id, devices: vec![first], recovery, journal, kv };
        (1..devices).for_each(|_| person.add(world));
        person
    }

    pub fn device(&self, number: usize) -> DeviceId {
        self.devices[number].id()
    }

    pub fn keyring(&self, keys: &HolderKeys) -> Keyring {
        Keyring::new(self.id, keys.clone())
    }

    pub fn propose(&self, world: &mut World, by: &HolderKeys, change: Change) -> Proposal {
        self.keyring(by).propose(&self.kv, &self.journal, change, &[], &mut world.rng)
    }

    /// A fact on this view's heads, by the first of `signers`.
    pub fn fact(&self, world: &mut World, signers: &[&HolderKeys], change: Change) -> FullFact {
        let mut proposal = self.propose(world, signers[0], change);
        signers.iter().for_each(|keys| proposal.attest(keys));
        let author = self.keyring(signers[0]);
        author.author(&self.kv, &self.journal, &proposal, &[], &mut world.rng).unwrap()
    }

    pub fn merge_after(&self, world: &mut World, by: &HolderKeys, pending: &FullFact) -> FullFact {
        self.keyring(by).merge_after(&self.kv, &self.journal, pending, &mut world.rng).unwrap()
    }

    /// Takes a fact into this view, whether or not the store has it.
    pub fn hold(&mut self, full: &FullFact) {
        self.journal.insert(&mut self.kv, [full.fact.clone()]);
    }

    /// Submits `batch`, and takes it into this view if it is admitted.
    pub fn submit(&mut self, world: &mut World, batch: &[FullFact]) -> Result<Answer, Denial> {
        let facts = batch.iter().map(|full| (full.fact.clone(), full.secrets.clone())).collect();
        let answer = world.run(Command::Submit { account: self.id, facts })?;
        if answer == Answer::Done {
            self.journal.insert(&mut self.kv, batch.iter().map(|full| full.fact.clone()));
        }
        Ok(answer)
    }

    /// Has the recovery key make a change.
    pub fn change(&mut self, world: &mut World, change: Change) {
        let fact = self.fact(world, &[&self.recovery], change);
        assert_eq!(self.submit(world, &[fact]), Ok(Answer::Done));
    }

    pub fn add(&mut self, world: &mut World) {
        let keys = HolderKeys::generate(&mut world.rng);
        self.change(world, Change::DeviceAdded(keys.enrol(self.id)));
        self.devices.push(keys);
    }

    pub fn remove(&mut self, world: &mut World, number: usize) {
        self.change(world, Change::remove([self.device(number)]));
    }

    pub fn session(&self, world: &mut World, keys: &HolderKeys) -> Result<Session, Denial> {
        world.query(Query::SignIn { account: self.id, key: keys.id().key(), is_check: None }).map(
            |outcome| {
                let Outcome::Session(session) = outcome else { panic!("not a session") };
                session
            },
        )
    }

    pub fn progress(&self, world: &mut World) -> Progress {
        let outcome = world.query(Query::Progress { account: self.id });
        let Ok(Outcome::Progress(progress)) = outcome else { panic!("no progress") };
        progress
    }

    /// Signs a device in, to write in `chat`.
    pub fn pen(&self, world: &mut World, number: usize, chat: ChatId) -> Pen {
        let membership_index = self.session(world, &self.devices[number]).unwrap().index;
        let caller = Caller { account: self.id, device: self.device(number) };
        let epoch = self.journal.heads()[0];
        Pen {
            caller,
            membership_index,
            epoch,
            chat,
            tip: Tip::default(),
            attempt: 0,
            generation: 1,
        }
    }
}

/// A signed-in device in one conversation.
#[derive(Clone)]
pub struct Pen {
    pub caller: Caller,
    pub membership_index: u64,
    pub epoch: lanternpost_identity::EpochId,
    pub chat: ChatId,
    pub tip: Tip,
    pub attempt: u32,
    pub generation: u64,
}

impl Pen {
    /// The next entry, with the seals that it needs.
    pub fn draft(&self, world: &mut World, body: Body) -> Append {
        let Caller { account, device } = self.caller;
        let sealed_to = match &body {
            Body::Key(record) => {
                record.roster.iter().map(|seat| seat.account).filter(|id| *id != account).collect()
            }
            Body::KeyRepair { account, .. } => vec![*account],
            _ => Vec::new(),
        };
        let seals =
            sealed_to.into_iter().rev().map(|id| (id, Seal::junk(&mut world.rng))).collect();
        let entry = Entry {
            version: ENTRY_VERSION,
            original: None,
            chat: self.chat,
            account,
            device,
            epoch: self.epoch,
            n: self.tip.n + 1,
            prev: self.tip.hash,
            id: MessageId(world.rng.random()),
            body,
            signature: Signature(world.rng.random()),
        };
        Append {
            run: None,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
            attempt: self.attempt,
            key_record: Default::default(),
            entry: Arc::new(entry),
            seals,
            hints: Vec::new(),
        }
    }

    /// Proposes `append`, and follows what the answer says of the tip and the generation.
    pub fn post(&mut self, world: &mut World, append: &Append) -> Result<Answer, Denial> {
        let (append, hash) = (append.clone(), append.entry.hash());
        let generation =
            if let Body::Key(record) = &append.entry.body { record.generation } else { 0 };
        let command = Command::Append {
            append,
            hash,
            membership_index: self.membership_index,
            at_ms: world.now_ms,
            uptime: None,
        };
        let answer = world.run(command)?;
        (self.tip, self.generation) = match &answer {
            Answer::Saved(saved) if saved.tip.n < self.tip.n => (self.tip, self.generation),
            Answer::Saved(saved) => (saved.tip, self.generation.max(generation)),
            Answer::Stale(stale) => (stale.tip, stale.generation),
            other => panic!("not an answer to an append: {other:?}"),
        };
        Ok(answer)
    }

    pub fn write(&mut self, world: &mut World, body: Body) -> Result<Answer, Denial> {
        let append = self.draft(world, body);
        self.post(world, &append)
    }

    pub fn message(&self, size_bytes: usize) -> Body {
        Body::Message { generation: self.generation, ciphertext: vec![7; size_bytes].into() }
    }

    pub fn say(&mut self, world: &mut World) -> Result<Answer, Denial> {
        self.write(world, self.message(60))
    }

    pub fn open(&self, world: &mut World) -> Result<ChatState, Denial> {
        world
            .ask(Query::Open { asker: Default::default(), chat: self.chat, caller: self.caller })
            .map(chat_state)
    }

    pub fn cancel_attempts(&mut self, world: &mut World) -> ChatState {
        self.attempt += 1;
        let Self { chat, caller, membership_index, attempt, .. } = *self;
        chat_state(
            world.run(Command::CancelAttempts { chat, caller, membership_index, attempt }).unwrap(),
        )
    }

    /// The next key record, with the roster that the store would admit now.
    pub fn next_key(&self, world: &mut World, added: &[AccountId], removed: &[AccountId]) -> Body {
        let state = self.open(world).unwrap();
        let Body::Key(mut record) = state.key.unwrap().entry.body.clone() else { panic!("no key") };
        record.roster = state.reseat.unwrap_or(record.roster);
        record.roster.retain(|seat| !removed.contains(&seat.account));
        record.roster.extend(added.iter().map(|id| seat(world, self.chat, *id, false)));
        (record.added, record.removed) = (added.to_vec(), removed.to_vec());
        record.generation += 1;
        Body::Key(record)
    }

    pub fn rekey(
        &mut self,
        world: &mut World,
        added: &[AccountId],
        removed: &[AccountId],
    ) -> Saved {
        let body = self.next_key(world, added, removed);
        saved(self.write(world, body))
    }

    pub fn missing_chain_ends(&self, world: &mut World) -> Vec<MissingChainEnd> {
        let at = |shard| match world.query(Query::MissingChainEnds { shard, caller: self.caller }) {
            Ok(Outcome::ChainEnds(cuts)) => cuts,
            other => panic!("not cuts: {other:?}"),
        };
        (0..SHARDS).flat_map(at).collect()
    }
}

/// The first key record of a conversation whose members are registered by now.
pub fn first_key(world: &mut World, chat: ChatId, origin: Origin, accounts: &[AccountId]) -> Body {
    let members = Members::founded(origin, &accounts[0], accounts).unwrap().list;
    Body::Key(Box::new(KeyRecord {
        generation: 1,
        origin,
        roster: members.iter().map(|m| seat(world, chat, m.account, m.admin)).collect(),
        added: accounts.to_vec(),
        removed: Vec::new(),
        restated: Vec::new(),
        heads: Vec::new(),
        commitment: Hash::default(),
        previous: None,
        info: Vec::new().into(),
    }))
}

/// A group of `people`, founded by the first, and the first device of each.
pub fn group<const N: usize>(world: &mut World, people: [&Person; N]) -> [Pen; N] {
    let (creator, nonce) = (people[0].id, world.rng.random());
    let chat = ChatId::group(&creator, &nonce);
    let body = first_key(world, chat, Origin::Group { creator, nonce }, &people.map(|p| p.id));
    let mut pens = people.map(|person| person.pen(world, 0, chat));
    saved(pens[0].write(world, body));
    pens
}

fn seat(world: &mut World, chat: ChatId, account: AccountId, admin: bool) -> RosterEntry {
    let published = Query::Published { shard: chat.shard(SHARDS), accounts: vec![account] };
    if let Ok(Outcome::Unregistered(_)) = world.query(published.clone()) {
        world.register(account, chat);
    }
    let Ok(Answer::Published(epochs)) = world.ask(published) else { panic!("not published") };
    RosterEntry { account, epoch: epochs[0].1, admin }
}

fn chat_state(answer: Answer) -> ChatState {
    let Answer::Chat(state) = answer else { panic!("not a conversation: {answer:?}") };
    *state
}

#[track_caller]
pub fn saved(result: Result<Answer, Denial>) -> Saved {
    let Ok(Answer::Saved(saved)) = result else { panic!("not saved: {result:?}") };
    saved
}

#[track_caller]
pub fn stale(result: Result<Answer, Denial>) -> StaleReason {
    let Ok(Answer::Stale(stale)) = result else { panic!("not stale: {result:?}") };
    stale.reason
}
