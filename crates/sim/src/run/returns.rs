//! A story of its own: devices return, through any node, just as nodes and links fail. Each whole
//! answer to `ChangesSince` is checked against all that had been saved when it was asked.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_client::{ChatEvent, ChatReply, Event, Reply};
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_wire::{Answer, ChatId, NodeId, Request};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Checked, Marks, Passed};
use crate::{Setup, Weather, Who, World};

const NAMES: [&str; 4] = ["ada", "bob", "cyd", "dee"];
/// The time that devices have to agree, once all is mended.
const AGREE_MS: u64 = 30_000;

/// A person's device, and a bare cursor on the same keys whose every answer can be judged.
struct Person {
    who: Who,
    account: AccountId,
    keys: HolderKeys,
    cursor: Bytes,
    listed: BTreeMap<ChatId, u64>,
    /// Each message that others were told is saved for it.
    due: Vec<(ChatId, u64, String)>,
}

struct Story {
    world: World,
    people: Vec<Person>,
    sends: usize,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed);
    story.world.check_current(true);
    for _ in 0..story.world.rng.random_range(60..120) {
        let person = story.world.rng.random_range(0..NAMES.len());
        match story.world.rng.random_range(0..20) {
            0..=5 => story.send(person),
            6..=13 => story.ask(person)?,
            14..=15 => {
                let (who, is_online) = (story.people[person].who, story.world.chance(0.5));
                story.world.set_online(who, is_online);
            }
            16..=17 => {
                story.plan_fault();
                story.ask(person)?;
            }
            _ => story.mend(),
        }
        let most_ms = story.pick(&[1, 20, 400]);
        let pause_ms = story.world.rng.random_range(0..most_ms);
        story.world.run_for(pause_ms);
    }
    story.mend();
    story.world.weather = Weather::default();
    story.people.iter().for_each(|person| story.world.set_online(person.who, true));
    story.world.run_for(AGREE_MS);
    for Person { who, due, .. } in &story.people {
        let shown = story.world.shown(*who);
        if let Some((_, _, text)) = due.iter().find(|(_, _, text)| !shown.contains(text)) {
            return Err(format!("P4: d{} never showed {text}", who.0));
        }
    }
    if story.world.inbox_answers_compared() > 0 {
        story.mark("an inbox's answer was compared with a shard's");
    }
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (nodes, shards) = (rng.random_range(3..=6), rng.random_range(2..=8));
        let mut setup = Setup { nodes, shards, ..Setup::default() };
        setup.limits.period_ms = [0, 100, 1_000][rng.random_range(0..3)];
        if rng.random_bool(0.2) {
            setup.limits.inbox_bytes = [0, 16 << 10][(seed / 2 % 2) as usize];
        }
        if seed.is_multiple_of(2) {
            setup.limits.round_questions_per_s = 0;
        } else if seed % 4 == 1 {
            // Gateways are then busy, but seldom have a crowd.
            setup.limits.round_questions_per_s = 2;
        }
        let mut world = World::with(rng.random(), setup);
        let person = |name| {
            let who = world.sign_up(name).0;
            let (account, keys) = world.keys(who);
            let (cursor, listed, due) = Default::default();
            Person { who, account, keys, cursor, listed, due }
        };
        let people = NAMES.map(person).into();
        let late_inside = if rng.random() { 0.05 } else { 0.0 };
        world.weather = Weather { late_inside, late_ms: 50, ..Weather::default() };
        Self { world, people, sends: 0, marks: Marks::new() }
    }

    fn send(&mut self, from: usize) {
        let to = (from + self.world.rng.random_range(1..NAMES.len())) % NAMES.len();
        let (who, text) = (self.people[from].who, format!("m{}", self.sends));
        self.sends += 1;
        self.world.set_online(who, true);
        let ticket = self.world.start_send(who, &format!("@{}", NAMES[to]), &text);
        let Ok(Reply::Chat(ChatReply::Sent(sent))) = self.world.finish(ticket) else { return };
        let place = |event: &Event| match event {
            Event::Chat(ChatEvent::Own(message)) if message.id == sent.id => Some(message.seq),
            _ => None,
        };
        if let Some(seq) = self.world.events(who).iter().rev().find_map(place) {
            self.mark("a message was saved");
            self.people[to].due.push((sent.chat, seq, text));
        }
    }

    fn ask(&mut self, person: usize) -> Checked {
        let node = self.any_node();
        let passed_over = |world: &World| world.node(node).map(|it| it.stats().shards_passed_over);
        let before = passed_over(&self.world);
        let Person { who, account, keys, cursor, listed, due } = &mut self.people[person];
        let request = Request::ChangesSince {
            cursor: cursor.clone(),
            backlog: Some(lanternpost_wire::WantedBacklog::after(0)),
        };
        let Ok(Answer::ChangesSince(moved)) = self.world.ask(node, *account, keys, request) else {
            self.mark("a return got no answer");
            return Ok(());
        };
        if moved.cursor.is_empty() {
            return Err(format!("D10: node {node} told d{} of a fork, with nothing lost", who.0));
        }
        *cursor = moved.cursor;
        listed.extend(moved.heads.iter().map(|head| (head.chat, head.seq)));
        let missed = due.iter().find(|(chat, seq, _)| listed.get(chat) < Some(seq));
        if let Some((_, _, text)) = missed.filter(|_| moved.complete) {
            return Err(format!("D11: node {node} left {text} out of its answer to d{}", who.0));
        }
        self.mark(if moved.complete { "an answer was whole" } else { "an answer was not whole" });
        if passed_over(&self.world) > before {
            self.mark("a shard was passed over");
        }
        Ok(())
    }

    /// It strikes while the next call is under way.
    fn plan_fault(&mut self) {
        let (node, other, delay_ms) =
            (self.any_node(), self.any_node(), self.world.rng.random_range(0..16));
        let fault = self.world.rng.random_range(0..6);
        self.mark("a fault struck during a return");
        self.world.after(delay_ms, move |world| match fault {
            0 => world.kill_node(node),
            1 => world.set_frozen(node, true),
            2 => world.partition(&[node]),
            3 => world.partition(&[node, other]),
            _ if node == other => {}
            4 => world.set_blocked(node, other, true),
            _ => world.reset_link(node, other),
        });
    }

    fn mend(&mut self) {
        self.world.run_for(16);
        self.world.heal();
        for node in self.world.node_ids() {
            self.world.set_frozen(node, false);
            if self.world.node(node).is_none() {
                self.world.start_node(node);
            }
        }
    }

    fn any_node(&mut self) -> NodeId {
        self.pick(&self.world.node_ids())
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.world.rng).expect("there is a choice")
    }

    fn mark(&mut self, what: &'static str) {
        *self.marks.entry(what).or_default() += 1;
    }
}
