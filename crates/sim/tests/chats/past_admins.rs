//! Random attempts by a past admin to stay in a group, while the cluster loses data and members replace their devices.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{
    ChatCommand, ChatId, ChatReply, Command, MemoryStorage, Person, Reply, SendStatus, Sent,
};
use lanternpost_identity::{AccountId, FullFact, sabotage};
use lanternpost_sim::{Backup, Frame, Verdict, Who, World, thief};
use lanternpost_store::SavedEntry;
use lanternpost_wire::{Answer, Append, FromNode, Request};
use rand::RngExt;

/// The first three are honest. The witness sees eve go, and keeps its device. The last is eve's friend.
const NAMES: [&str; 6] = ["ada", "bob", "cyd", "witness", "eve", "friend"];
const WITNESS: usize = 3;
const EVE: usize = 4;
const FRIEND: usize = 5;

struct Story {
    world: World,
    chat: ChatId,
    people: Vec<(Who, AccountId, Vec<String>)>,
    /// Those that eve and her friend have had.
    hostile: Vec<Who>,
    backups: Vec<Backup>,
    saved: Rc<RefCell<(Vec<FullFact>, Vec<SavedEntry>)>>,
}

impl Story {
    /// The oldest backups lack whole accounts.
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed, 1);
        let saved = record(&mut world);
        let (mut people, mut backups) = (Vec::new(), Vec::new());
        for name in NAMES.into_iter().rev() {
            let (who, shares) = world.sign_up(name);
            people.insert(0, (who, world.keys(who).0, shares));
            backups.extend(matches!(name, "bob" | "ada").then(|| world.back_up_as_follower()));
        }
        let founder = [0, 1, EVE][world.rng.random_range(0..3)];
        let others =
            Vec::from_iter(NAMES[..FRIEND].iter().copied().filter(|it| *it != NAMES[founder]));
        let chat = world.create_group(people[founder].0, "club", &others);
        backups.push(world.back_up_as_follower());
        let hostile = vec![people[EVE].0, people[FRIEND].0];
        let mut story = Self { world, chat, people, hostile, backups, saved };
        for admin in [0, EVE, 1] {
            story.ask(
                founder,
                ChatCommand::AppointAdmins { chat: chat.into(), people: story.one(admin) },
            );
        }
        story
    }

    fn one(&self, person: usize) -> Vec<Person> {
        vec![Person::Account(self.people[person].1)]
    }

    fn ask(&mut self, person: usize, command: ChatCommand) -> Option<Reply> {
        self.world.call(self.people[person].0, Command::Chat(command)).ok()
    }

    fn saves(&mut self, person: usize, text: &str) -> Option<Sent> {
        let send = ChatCommand::Send { chat: self.chat.into(), content: text.into(), key: None };
        match self.ask(person, send)? {
            Reply::Chat(ChatReply::Sent(it)) if it.status == SendStatus::Saved => Some(it),
            _ => None,
        }
    }

    /// The honest add only each other.
    fn act(&mut self, person: usize) {
        let is_hostile = person >= EVE;
        let other = match is_hostile && self.world.chance(0.6) {
            true => EVE + FRIEND - person,
            false => self.world.rng.random_range(0..EVE),
        };
        let (chat, people, (who, account, shares)) =
            (self.chat.into(), self.one(other), self.people[person].clone());
        let step = self.world.rng.random_range(0..14);
        self.world.note(format_args!("* {} takes step {step} on {}", NAMES[person], NAMES[other]));
        let command = match step {
            0..=3 => ChatCommand::AddToGroup { chat, people },
            4..=5 => ChatCommand::AppointAdmins { chat, people },
            6 => ChatCommand::HandOver { chat, to: people[0].clone() },
            7 if is_hostile || other != WITNESS => ChatCommand::RemoveFromGroup { chat, people },
            8 if is_hostile => ChatCommand::LeaveGroup(chat),
            9 if person != WITNESS => {
                let new = self.world.add_device();
                self.world.note(format_args!("* {} recovers on {new:?}", NAMES[person]));
                if self.world.call(new, Command::Recover { shares, label: String::new() }).is_ok() {
                    self.people[person].0 = new;
                    self.hostile.extend(is_hostile.then_some(new));
                }
                return;
            }
            10 if person != WITNESS => return self.world.rebuild(who),
            11 => return drop(self.world.call(who, Command::Rotate)),
            12 if person < WITNESS => {
                [true, false]
                    .into_iter()
                    .for_each(|it| _ = self.world.set_closed(account, NAMES[person], it));
                return;
            }
            _ => return drop(self.saves(person, "chatter")),
        };
        self.ask(person, command);
    }

    fn act_among(&mut self, people: &[usize], most: usize) {
        for _ in 0..self.world.rng.random_range(0..=most) {
            let person = people[self.world.rng.random_range(0..people.len())];
            self.act(person);
            if self.world.chance(0.15) {
                self.backups.push(self.world.back_up_as_follower());
            }
        }
    }

    /// Whether the witness, as a member, sees that eve has gone.
    fn eve_goes(&mut self) -> bool {
        let (chat, eve, witness) = (self.chat, self.people[EVE].1, self.people[WITNESS].0);
        let remove = ChatCommand::RemoveFromGroup { chat: chat.into(), people: self.one(EVE) };
        if self.world.chance(0.2) {
            assert!(self.world.set_closed(eve, "eve", true));
            self.world.run_for(3_000);
            assert!(self.world.set_closed(eve, "eve", false));
        } else if self.ask(0, remove).is_none() {
            self.ask(EVE, ChatCommand::LeaveGroup(chat.into()));
        }
        self.world.sync(witness);
        let ChatReply::Chats(all) = self.world.chat(witness, ChatCommand::List) else { panic!() };
        all.iter()
            .any(|it| it.chat == chat && !it.left && it.members.iter().all(|it| it.account != eve))
    }

    /// Eve comes first to the restored cluster, on a home from before she went.
    fn restore(&mut self, (eve, home): &(Who, MemoryStorage)) {
        let last = self.world.add_device();
        (0..=last.0).for_each(|who| self.world.crash(Who(who)));
        let at = self.world.rng.random_range(0..self.backups.len());
        self.world.note(format_args!("* backup {at} is restored"));
        self.world.restore(&self.backups[at]);
        if self.world.chance(0.8) {
            (self.people[EVE].0, *self.world.storage(*eve)) = (*eve, home.snapshot());
        }
        let mut awake = vec![EVE, EVE, EVE, FRIEND, FRIEND];
        [EVE, FRIEND].into_iter().for_each(|it| self.world.restart(self.people[it].0));
        for person in 0..WITNESS {
            if self.world.chance(0.4) {
                self.world.rebuild(self.people[person].0);
                awake.push(person);
            }
        }
        self.ask(EVE, ChatCommand::AddToGroup { chat: self.chat.into(), people: self.one(FRIEND) });
        self.act_among(&awake, 10);
    }
}

/// Keeps every account's facts, and every entry that the store has saved.
fn record(world: &mut World) -> Rc<RefCell<(Vec<FullFact>, Vec<SavedEntry>)>> {
    let saved = Rc::new(RefCell::new((Vec::new(), Vec::new())));
    let both = saved.clone();
    world.filter(move |_, frame| {
        let (facts, entries) = &mut *both.borrow_mut();
        let Frame::Down(FromNode::Answer { result: Ok(answer), .. }, Some(request)) = frame else {
            return Verdict::Pass;
        };
        match (request.clone(), answer) {
            (Request::SignUp(new), _) => {
                facts.push(FullFact { fact: new.fact, secrets: new.secrets })
            }
            (Request::Submit(batch), _) => {
                facts.extend(batch.into_iter().map(|(fact, secrets)| FullFact { fact, secrets }))
            }
            (Request::Append(append) | Request::ChangeGroup { append, .. }, Answer::Saved(it))
                if it.tip.hash == append.entry.hash() =>
            {
                let (Append { entry, seals, hints, .. }, (bars, prev_seq, at_ms, hash)) =
                    (append, Default::default());
                entries.push(SavedEntry {
                    bars,
                    seq: it.seq,
                    prev_seq,
                    at_ms,
                    hash,
                    entry,
                    hints,
                    seals,
                    uptime: None,
                });
            }
            _ => {}
        }
        Verdict::Pass
    });
    saved
}

/// Returns how many later messages were kept from eve.
fn attempt(seed: u64) -> usize {
    let mut story = Story::new(seed);
    let early = story.saves(WITNESS, "early").expect("nothing has gone wrong yet");
    story.act_among(&[0, 1, 2, WITNESS], 6);
    let eve = story.people[EVE].0;
    story.world.sync(eve);
    story.backups.push(story.world.back_up_as_follower());
    let home = (eve, story.world.storage(eve).snapshot());
    if !story.eve_goes() {
        return 0;
    }
    let mut secrets = Vec::new();
    for _ in 0..3 {
        story.act_among(&[0, 1, 2, WITNESS], 4);
        story.restore(&home);
        let witness = story.people[WITNESS].0;
        story.world.restart(witness);
        story.world.call(witness, Command::Sync).ok();
        story.world.run_for(10_000);
        story.act_among(&[EVE, FRIEND], 3);
        for person in [EVE, FRIEND] {
            assert_eq!(story.saves(person, "late"), None, "seed {seed}: {} writes", NAMES[person]);
        }
        for person in 0..EVE {
            story.world.restart(story.people[person].0);
            secrets.extend(story.saves(person, "secret"));
        }
    }
    for who in story.hostile {
        story.world.restart(who);
        let keys = story
            .world
            .with_device(who, |it, _| it.secrets().ok())
            .flatten()
            .expect("it has joined");
        let (facts, entries) = &*story.saved.borrow();
        let read = thief::opens(&keys, facts, entries);
        assert!(who != eve || read.contains(&early.id), "seed {seed}: the check opens nothing");
        assert_eq!(
            secrets.iter().find(|it| read.contains(&it.id)),
            None,
            "seed {seed}: {who:?} reads"
        );
    }
    secrets.len()
}

#[test]
fn a_past_admin_and_its_friend_neither_read_nor_write_once_a_witness_is_back() {
    assert!((0..12).map(attempt).sum::<usize>() >= 50);
}

#[test]
#[should_panic(expected = "writes")]
fn such_an_attempt_succeeds_if_no_device_gives_facts_back() {
    sabotage::set(Some(sabotage::Rule::D7));
    (0..12).for_each(|seed| _ = attempt(seed));
}
