//! Entries and facts that a test writes with a device's keys, behind its back.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::cipher::{Channel, commitment, roster_digest};
use lanternpost_client::{ChatReply, Command, Reply};
use lanternpost_group::{Change, Draft, Fact, FactId, Signer};
use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_identity::{AccountId, FACT_VERSION, HolderKeys, MemoryKv};
use lanternpost_wire::{
    ChatState, ENTRY_VERSION, Failure, GroupFacts, HeldFact, KeyRecord, Members, Origin,
    RosterEntry, Tip,
};

use super::*;

/// A device's keys, and its account's epoch when they were taken.
#[derive(Clone)]
pub struct Pen {
    keys: HolderKeys,
    pub signer: Signer,
}

impl Pen {
    pub fn of(world: &mut World, who: Who) -> Self {
        let ((account, keys), journal) = (world.keys(who), journal(world, who));
        let epoch = journal.sending_epoch().expect("settled");
        Self { signer: Signer { account, device: keys.id(), epoch }, keys }
    }

    pub fn fact(&self, parent: &Fact, change: Change) -> Fact {
        let (chat, parents, signer) = (parent.chat(), vec![parent.id()], self.signer);
        Fact::sign(Draft { chat, parents, era: 0, at_ms: 0, signer, change }, self.keys.signing())
    }

    /// This device's keys as a device of the account of `host`, and the fact that would let it in.
    pub fn in_account_of(&self, host: &Self) -> (Self, lanternpost_identity::Fact) {
        let Signer { account, device, epoch } = host.signer;
        let enrolment = self.keys.enrol(account);
        let (header, key) = ((FACT_VERSION, account, vec![epoch], device), enrolment.kem.clone());
        let change = lanternpost_identity::Change::DeviceAdded(enrolment);
        let body = (change, Vec::<()>::new(), key, lanternpost_crypto::Hash::default());
        let bytes = postcard::to_stdvec(&(header, body)).expect("it encodes");
        let fact = lanternpost_identity::Fact::sign_bytes(bytes, &host.keys).expect("a fact");
        let signer = Signer { account, device: self.signer.device, epoch: fact.id() };
        (Self { keys: self.keys.clone(), signer }, fact)
    }

    pub fn entry(&self, chat: ChatId, after: Tip, body: Body) -> Entry {
        let Signer { account, device, epoch } = self.signer;
        let (version, n, prev) = (ENTRY_VERSION, after.n + 1, after.hash);
        let (id, (original, signature)) =
            (MessageId(u128::from(n).to_be_bytes()), Default::default());
        let mut entry =
            Entry { version, chat, account, device, epoch, n, prev, id, body, original, signature };
        entry.sign(self.keys.signing());
        entry
    }

    fn ask(&self, world: &mut World, request: Request) -> Result<Answer, Failure> {
        world.ask(1, self.signer.account, &self.keys, request)
    }

    fn open(&self, world: &mut World, chat: ChatId) -> Option<ChatState> {
        let Ok(Answer::Chat(state)) = self.ask(world, Request::Open(chat)) else { return None };
        Some(*state)
    }

    /// `body` as the device's next entry.
    pub fn append(&self, world: &mut World, chat: ChatId, body: Body) -> Append {
        let (tip, attempt) =
            self.open(world, chat).map(|it| (it.tip, it.attempt)).unwrap_or_default();
        let (entry, (seals, hints, key_record, run)) =
            (self.entry(chat, tip, body).into(), Default::default());
        Append {
            attempt,
            entry,
            seals,
            hints,
            key_record,
            run,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
        }
    }
}

/// A group's facts, as the store lists them to `who`.
pub fn listed(world: &mut World, who: Who, chat: ChatId) -> Vec<HeldFact> {
    match ask_as(world, who, Request::GroupFacts { chat, after: Default::default(), bytes: None }) {
        Answer::GroupFacts(page) => page.facts,
        other => panic!("not facts: {other:?}"),
    }
}

/// What a lying store says of a group: its true log and facts so far, and then whatever is added here.
#[derive(Clone)]
pub struct Tale {
    chat: ChatId,
    pub facts: Vec<HeldFact>,
    pub log: Vec<Stored>,
    /// What it answers to every request for a proof.
    pub cut: Option<Entry>,
}

impl Tale {
    pub fn begin(world: &mut World, who: Who, chat: ChatId) -> Self {
        Self { chat, facts: listed(world, who, chat), log: log(world, who, chat), cut: None }
    }

    /// The fact that is `back` before the last.
    pub fn fact(&self, back: usize) -> Fact {
        Fact::from_trusted(self.facts[self.facts.len() - 1 - back].bytes.clone()).expect("a fact")
    }

    /// Adds a change that builds on the last fact.
    pub fn then(&mut self, pen: &Pen, change: Change) -> &mut Self {
        self.add(pen, pen.fact(&self.fact(0), change))
    }

    /// Adds `fact`, with an entry of `pen`'s that brings it.
    pub fn add(&mut self, pen: &Pen, fact: Fact) -> &mut Self {
        let seq = self.log.last().expect("an entry").seq + 1;
        let own = self.log.iter().rfind(|it| it.entry.device == pen.signer.device);
        let (prev_seq, tip) = own
            .map(|it| (it.seq, Tip { n: it.entry.n, hash: it.entry.hash() }))
            .unwrap_or_default();
        let heads: Vec<FactId> = vec![fact.id()];
        let entry = pen.entry(self.chat, tip, Body::Group { heads }).into();
        let (at_ms, hash, hints, seal) = Default::default();
        self.log.push(Stored { seq, prev_seq, at_ms, hash, entry, hints, seal, uptime: None });
        self.facts.push(HeldFact {
            admitted_ms: None,
            bytes: fact.bytes().clone(),
            receipt: Default::default(),
            seq,
            credentials: Vec::new(),
        });
        self
    }

    /// Tells it to `victim` from now on, with no chain end in it, and asks for a key for all of `wanted`.
    /// Returns the accounts that the victim seals a key to.
    pub fn tell(
        &self,
        world: &mut World,
        victim: Who,
        wanted: Vec<RosterEntry>,
    ) -> Rc<RefCell<BTreeSet<AccountId>>> {
        let (Self { chat, facts, mut log, cut }, sealed) =
            (self.clone(), Rc::<RefCell<BTreeSet<_>>>::default());
        let (end, seen) = (log.last().expect("an entry").seq, sealed.clone());
        log.retain(|it| !matches!(it.entry.body, Body::ChainEnd { .. }));
        world.filter(move |who, frame| {
            match frame {
                _ if who != victim => {}
                Frame::Up(call) => {
                    if let Some(append) = call.request.append().filter(|it| it.entry.chat == chat) {
                        seen.borrow_mut().extend(append.seals.iter().map(|(to, _)| *to));
                        return Verdict::Drop;
                    }
                }
                Frame::Down(FromNode::Answer { result, .. }, Some(asked)) => {
                    match (result, asked) {
                        (Ok(Answer::Page(page)), Request::Read(read)) if read.chat == chat => {
                            (page.head, page.after, page.until) =
                                (end, read.after, end.min(read.until).max(read.after));
                            let range = page.after + 1..=page.until;
                            page.entries =
                                log.iter().filter(|it| range.contains(&it.seq)).cloned().collect();
                        }
                        (Ok(Answer::GroupFacts(page)), _) => {
                            *page = GroupFacts {
                                from_start: true,
                                facts: facts.clone(),
                                ..Default::default()
                            };
                        }
                        (Ok(Answer::ChangesSince(moved)), _) => {
                            moved.backlog.clear();
                            moved
                                .heads
                                .iter_mut()
                                .filter(|it| it.chat == chat)
                                .for_each(|it| it.seq = end);
                        }
                        (Ok(Answer::Chat(state)), Request::Open(of)) if *of == chat => {
                            (state.key, state.reseat, state.head) =
                                (None, Some(wanted.clone()), end);
                        }
                        (Ok(Answer::Proof(proof)), _) if let Some(cut) = &cut => {
                            proof.cut = Some(Stored { entry: cut.clone().into(), ..log[0].clone() })
                        }
                        (Ok(Answer::Checked(checked)), _) => checked.held.fill(true),
                        _ => {}
                    }
                }
                Frame::Down(..) => {}
            }
            Verdict::Pass
        });
        sealed
    }

    /// Tells it to `victim`, who then tries to send. Returns whether the victim lists `guest` as a
    /// member, and whether it seals a key to them.
    pub fn fools(
        &self,
        world: &mut World,
        victim: Who,
        guest: Who,
        is_rebuilt: bool,
    ) -> (bool, bool) {
        let seat = |Signer { account, epoch, .. }| RosterEntry { account, epoch, admin: false };
        let wanted = [victim, guest].map(|who| seat(Pen::of(world, who).signer));
        let (guest, sealed) = (wanted[1].account, self.tell(world, victim, wanted.to_vec()));
        if is_rebuilt {
            world.rebuild(victim);
            world.run_for(1_000);
        }
        push(world, victim, self.log.last().expect("an entry"));
        let ticket = world.start_send(victim, &self.chat.to_string(), "secret");
        world.finish(ticket).ok();
        let info = world.call(victim, Command::Chat(ChatCommand::Info(self.chat.into())));
        let lists = matches!(info, Ok(Reply::Chat(ChatReply::Info(info))) if info.members.iter().any(|it| it.account == guest));
        (lists, sealed.borrow().contains(&guest))
    }
}

/// A group as version 0.3.0 wrote it, whose members are in its key records and leavings.
#[derive(Clone, Copy)]
pub struct OldGroup(pub ChatId);

impl OldGroup {
    /// As [`club`].
    pub fn club<const N: usize>(seed: u64) -> (World, [Who; N], Self) {
        let (mut world, devices) = people::<N>(seed);
        let (all, nonce) = (devices.map(|who| world.keys(who).0), [7; 16]);
        let (group, origin) =
            (Self(ChatId::group(&all[0], &nonce)), Origin::Group { creator: all[0], nonce });
        let members = Members::founded(origin, &all[0], &all).expect("its creator founds it");
        group.write_record(&mut world, devices[0], (1, &members), (all.to_vec(), Vec::new()), None);
        for who in devices {
            group.accept(&mut world, who);
        }
        (world, devices, group)
    }

    pub fn add(self, world: &mut World, admin: Who, who: Who) {
        let account = world.keys(who).0;
        self.change(world, admin, (vec![account], Vec::new()), None);
        self.accept(world, who);
    }

    /// Repeats the lost addition that was at `seq`.
    pub fn add_again(self, world: &mut World, admin: Who, who: Who, seq: u64) {
        let account = world.keys(who).0;
        self.change(world, admin, (vec![account], Vec::new()), Some(Self::repeat_of(seq)));
    }

    fn repeat_of(seq: u64) -> MessageId {
        MessageId((u128::from(u32::MAX) << 96 | u128::from(seq)).to_be_bytes())
    }

    pub fn remove(self, world: &mut World, admin: Who, who: Who) {
        let account = world.keys(who).0;
        self.change(world, admin, (Vec::new(), vec![account]), None);
    }

    pub fn rekey(self, world: &mut World, who: Who) {
        self.change(world, who, Default::default(), None);
    }

    pub fn leave(self, world: &mut World, who: Who) {
        let (generation, record_seq, _) = self.latest(world, who);
        self.write(world, who, Body::LeaveAt { generation, record_seq }, Vec::new(), None);
    }

    /// A leaving that names no key record.
    pub fn leave_as_in_0_2_0(self, world: &mut World, who: Who) {
        self.write(world, who, Body::Leave, Vec::new(), None);
    }

    fn accept(self, world: &mut World, who: Who) {
        world.sync(who);
        world.call(who, Command::Accept(self.0)).expect("it is accepted");
    }

    /// The generation and the place of the latest record, and the members now.
    fn latest(self, world: &mut World, who: Who) -> (u64, u64, Members) {
        let next = |latest: Option<(u64, u64, Members)>, it: Stored| match (
            &it.entry.body,
            it.entry.leaver(),
        ) {
            (Body::Key(record), _) => {
                Some((record.generation, it.seq, Members::stated(&self.0, record).ok()?))
            }
            (_, Some(leaver)) => {
                latest.and_then(|(a, b, members)| Some((a, b, members.after_leave(&leaver).ok()?)))
            }
            _ => latest,
        };
        log(world, who, self.0).into_iter().fold(None, next).expect("a record")
    }

    fn change(
        self,
        world: &mut World,
        who: Who,
        (added, removed): (Vec<AccountId>, Vec<AccountId>),
        id: Option<MessageId>,
    ) {
        let (generation, _, before) = self.latest(world, who);
        let members =
            before.changed(&world.keys(who).0, &added, &removed).expect("it has the right");
        self.write_record(world, who, (generation + 1, &members), (added, removed), id);
    }

    fn write_record(
        self,
        world: &mut World,
        who: Who,
        (generation, members): (u64, &Members),
        (added, removed): (Vec<AccountId>, Vec<AccountId>),
        id: Option<MessageId>,
    ) {
        let (chat, accounts) = (self.0, members.list.iter().map(|it| it.account).collect());
        let Answer::Published(epochs) = ask_as(world, who, Request::Register { chat, accounts })
        else {
            panic!("not registered")
        };
        let epochs = BTreeMap::from_iter(epochs);
        let (mut roster, mut kv, mut journals) = (Vec::new(), MemoryKv::new(), Vec::new());
        for &lanternpost_wire::Member { account, admin } in &members.list {
            let Answer::Facts(page) = ask_as(world, who, Request::Facts { account, after: 0 })
            else {
                panic!("not facts")
            };
            let mut journal = Journal::new(account);
            journal.insert(&mut kv, page.facts);
            roster.push(RosterEntry { account, epoch: epochs[&account], admin });
            journals.push(journal);
        }
        let secrets = world
            .with_device(who, |device, _| device.secrets())
            .expect("it is up")
            .expect("it has joined");
        let (channel, digest) = (Channel { chat, generation }, roster_digest(&roster));
        let (own, others): (Vec<_>, Vec<_>) =
            roster.iter().zip(&journals).partition(|(seat, _)| seat.account == secrets.account);
        let (seat, journal) = own[0];
        let (_, secret) =
            secrets.epochs.iter().find(|(epoch, _)| *epoch == seat.epoch).expect("its own epoch");
        let key = channel.derive(secret, &journal.root_at(seat.epoch).expect("its root"), &digest);
        let seal = |(seat, journal): (&RosterEntry, &Journal)| {
            (
                seat.account,
                channel.seal(
                    &key,
                    &journal.epoch_key(&kv, seat.epoch).expect("its key"),
                    &mut world.rng,
                ),
            )
        };
        let seals = others.into_iter().map(seal).collect();
        let (commitment, info) =
            (commitment(&key, &digest), channel.encrypt_title(&key, "club", &mut world.rng));
        let (origin, (restated, heads, previous)) = (members.origin, Default::default());
        let record = KeyRecord {
            generation,
            origin,
            roster,
            added,
            removed,
            restated,
            heads,
            commitment,
            previous,
            info,
        };
        self.write(world, who, Body::Key(record.into()), seals, id);
    }

    fn write(
        self,
        world: &mut World,
        who: Who,
        body: Body,
        seals: Vec<(AccountId, lanternpost_crypto::Seal)>,
        id: Option<MessageId>,
    ) {
        let pen = Pen::of(world, who);
        let mut append = Append { seals, ..pen.append(world, self.0, body) };
        if let Some(id) = id {
            let entry = std::sync::Arc::make_mut(&mut append.entry);
            entry.id = id;
            entry.sign(pen.keys.signing());
        }
        sabotage::set(Some(Rule::S5));
        let answer = ask_as(world, who, Request::Append(append));
        sabotage::set(None);
        assert!(matches!(answer, Answer::Saved(_)), "{answer:?}");
        world.run_for(200);
    }
}
