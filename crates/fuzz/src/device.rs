//! Answers and pushes of any content, from a store whose accomplices sign whatever it likes,
//! given to a real device.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use lanternpost_client::{
    ChatCommand, ChatEvent, ChatId, ChatRef, Command, CommandId, Config, Content, Device, Event,
    Input, LinkId, MemoryStorage, MessageId, Output, Person,
};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, HolderKeys};
use lanternpost_sim::World;
use lanternpost_wire::{
    Answer, Call, Denial, Facts, Failure, FromNode, Notice, Request, Role, Stored, Welcome,
    to_bytes,
};
use serde::{Deserialize, Serialize};

/// A batch of work that puts out more than this is taken not to end.
const MAX_OUTPUTS: usize = 10_000;
const MAX_STEPS: usize = 200;
const START_MS: u64 = 2_000_000_000_000;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every step is an answer")]
enum Step {
    /// To the oldest open call.
    Answer(Result<Answer, Failure>),
    Notice(Box<Notice>),
    Wait {
        ms: u8,
    },
    /// The person sends to the group.
    Send,
}

struct Fixture {
    /// The device, before it has heard of any conversation.
    storage: MemoryStorage,
    group: ChatId,
    accomplices: Vec<HolderKeys>,
    facts: Vec<(AccountId, Facts)>,
    /// What an honest store says.
    script: Vec<Step>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(fixture);

/// The device joins a group whose creator has left, and where a device has been removed.
fn fixture() -> Fixture {
    let mut world = World::new(1, 1);
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[bob]);
    world.sync(cyd);
    let (storage, (account, keys)) = (world.storage(cyd).snapshot(), world.keys(cyd));
    let others = [ada, bob, phone].map(|who| world.keys(who));
    world.crash(cyd);
    let group = world.create_group(ada, "club", &["bob"]);
    world.chat(ada, ChatCommand::LeaveGroup(ChatRef::Id(group)));
    let people = vec![Person::Name("cyd".into())];
    world.chat(bob, ChatCommand::AddToGroup { chat: ChatRef::Id(group), people });
    world.say(phone, "club", "one");
    world.remove(&[bob], phone);
    world.say(bob, "@cyd", "two");
    world.say(bob, "club", "three");
    // A gateway may answer from a journal that it fetched a moment ago.
    world.run_for(10_000);

    let mut ask = |request| world.ask(1, account, &keys, request);
    let facts = [account, others[0].0, others[1].0].map(|account| {
        match ask(Request::Facts { account, after: 0 }) {
            Ok(Answer::Facts(page)) => (account, page),
            other => panic!("not facts: {other:?}"),
        }
    });
    let accomplices = others.map(|(_, keys)| keys).into();
    let (facts, mut script) = (facts.into(), Vec::new());
    let fixture = Fixture { storage, group, accomplices, facts, script: Vec::new() };
    let mut run = Run::new(&fixture);
    for (turn, waits) in [(None, 3), (Some(Step::Send), 1)] {
        let (mut turn, mut waits) = (turn, 0..waits);
        while let Some(step) = turn.take().or_else(|| match run.open.front() {
            Some(Call { request: Request::SignIn(_), .. }) => Some(Step::Answer(Ok(welcome()))),
            Some(call) => Some(Step::Answer(ask(call.request.clone()))),
            None => waits.next().map(|_| Step::Wait { ms: 50 }),
        }) {
            run.take(postcard::from_bytes(&to_bytes(&step)).expect("it was just written"));
            script.push(step);
        }
    }
    assert_eq!(run.shown.len(), 3, "the honest story shows every message");
    Fixture { script, ..fixture }
}

pub(crate) fn welcome() -> Answer {
    Answer::Welcome(Welcome {
        attendance: None,
        bare: None,
        standby: None,
        active: lanternpost_wire::VERSION,
        role: Role::Member,
        current: true,
        node: 1,
        home: None,
        era: 0,
        nodes_version: 0,
        nodes: Default::default(),
        facts: 1,
        root: Hash::default(),
        proposals: 0,
        ballots: None,
        removing: false,
        run: Default::default(),
        now_ms: 0,
        uptime: None,
    })
}

/// The input is steps, back to back. The device must never panic, fail to come to rest or show a
/// message twice, and what it has stored must open again.
pub fn check(mut input: &[u8]) -> bool {
    let mut run = Run::new(&FIXTURE);
    for _ in 0..MAX_STEPS {
        let Ok((step, rest)) = postcard::take_from_bytes(input) else { break };
        input = rest;
        run.take(step);
    }
    run.device = open(&run.storage);
    run.settle();
    !run.shown.is_empty()
}

/// An honest story, and the same with its entries pushed once more.
pub fn seeds() -> Vec<Vec<u8>> {
    let story: Vec<_> = FIXTURE.script.iter().flat_map(to_bytes).collect();
    let entries = FIXTURE.script.iter().flat_map(|step| match step {
        Step::Answer(Ok(Answer::Page(page))) => page.entries.clone(),
        _ => Vec::new(),
    });
    let pushes = entries.flat_map(|it| to_bytes(&Step::Notice(Notice::Entry(it).into())));
    vec![story.iter().copied().chain(pushes).collect(), story]
}

fn open(storage: &MemoryStorage) -> Device {
    Device::open(Box::new(storage.clone()), Config::default(), None, [1; 32], START_MS)
        .expect("what the device stored opens")
}

struct Run<'a> {
    fixture: &'a Fixture,
    storage: MemoryStorage,
    device: Device,
    now_ms: u64,
    link: Option<LinkId>,
    open: VecDeque<Call>,
    shown: BTreeSet<(ChatId, DeviceId, MessageId)>,
    commands: u64,
}

impl<'a> Run<'a> {
    fn new(fixture: &'a Fixture) -> Self {
        let storage = fixture.storage.snapshot();
        let (device, (link, open, shown)) = (open(&storage), Default::default());
        let mut run =
            Self { fixture, storage, device, now_ms: START_MS, link, open, shown, commands: 0 };
        run.settle();
        run
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Answer(mut result) => {
                match &mut result {
                    Ok(Answer::Page(page)) => page.entries.iter_mut().for_each(|it| self.sign(it)),
                    Ok(Answer::Chat(state)) => state.key.iter_mut().for_each(|it| self.sign(it)),
                    Ok(Answer::Proof(proof)) => proof.cut.iter_mut().for_each(|it| self.sign(it)),
                    _ => {}
                }
                if let Some(Call { id, .. }) = self.open.pop_front() {
                    self.hand(FromNode::Answer { id, result });
                }
            }
            Step::Notice(mut notice) => {
                if let Notice::Entry(stored) = &mut *notice {
                    self.sign(stored);
                }
                self.hand(FromNode::Notice(*notice));
            }
            Step::Wait { ms } => {
                self.now_ms += u64::from(ms) * u64::from(ms);
                self.device.tick(self.now_ms);
            }
            Step::Send => {
                let (chat, content) = (ChatRef::Id(self.fixture.group), Content::Text("hi".into()));
                let send = Command::Chat(ChatCommand::Send { chat, content, key: None });
                self.commands += 1;
                self.device.command(self.now_ms, CommandId(self.commands), send, 10_000);
            }
        }
        self.settle();
    }

    fn sign(&self, stored: &mut Stored) {
        let mut accomplices = self.fixture.accomplices.iter();
        if let Some(keys) = accomplices.find(|keys| keys.id() == stored.entry.device) {
            Arc::make_mut(&mut stored.entry).sign(keys.signing());
        }
    }

    fn hand(&mut self, frame: FromNode) {
        if let Some(link) = self.link {
            self.device.handle(self.now_ms, Input::Frame(link, frame));
        }
    }

    /// Lets the device work until it waits for the next step.
    fn settle(&mut self) {
        for _ in 0..MAX_OUTPUTS {
            match self.device.poll() {
                None => return,
                Some(Output::Dial { link, .. }) => {
                    self.link = Some(link);
                    self.open.clear();
                    self.device.handle(self.now_ms, Input::Connected(link, [0; 32]));
                }
                Some(Output::Send { frame, .. }) => self.call(frame),
                Some(Output::Event(Event::Chat(ChatEvent::Message(message)))) => {
                    let is_new = self.shown.insert((message.chat, message.device, message.id));
                    assert!(is_new, "a message was shown twice");
                }
                Some(_) => {}
            }
        }
        panic!("the device does not come to rest");
    }

    /// Facts are true, which keeps inputs short. They have a target of their own.
    fn call(&mut self, call: Call) {
        let result = match call.request {
            Request::Ping => Ok(Answer::Done),
            Request::Facts { account, after } => {
                match self.fixture.facts.iter().find(|(of, _)| *of == account) {
                    Some((_, page)) => {
                        let facts = page.facts.iter().skip(after as usize).cloned().collect();
                        Ok(Answer::Facts(Facts { facts, ..page.clone() }))
                    }
                    None => Err(Denial::NoSuchAccount.into()),
                }
            }
            _ => return self.open.push_back(call),
        };
        self.hand(FromNode::Answer { id: call.id, result });
    }
}
