//! A story of its own: devices lose their nodes or links and rest on their standbys, while phones are
//! removed, a sender is blocked, pushes are lost and the cluster is restored.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::{ChangeStatus, ChatReply, Command, Reply, SendStatus, Sent};
use lanternpost_wire::{FromNode, MessageId, NodeId, Notice, Request, Stance};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Checked, Marks, Passed};
use crate::world::messages;
use crate::{Frame, Setup, Verdict, Weather, Who, World};

const NAMES: [&str; 4] = ["ada", "bob", "cyd", "dee"];
/// Ada has phones to lose, and bob comes to block dee.
const ADA: usize = 0;
const BOB: usize = 1;
const DEE: usize = 3;
const PHONES: usize = 3;
/// The time that devices have to agree, once all is mended.
const AGREE_MS: u64 = 30_000;

/// What has passed between devices and nodes.
#[derive(Default)]
struct Wire {
    given: BTreeSet<(Who, MessageId)>,
    /// The devices whose standbys have taken over, and which have yet to sign in there.
    resting: BTreeSet<Who>,
    marks: Marks,
}

struct Story {
    world: World,
    people: [Who; 4],
    /// Those of ada's that she has not tried to remove, and those whose removals are confirmed.
    phones: Vec<Who>,
    removed: Vec<Who>,
    is_dee_blocked: bool,
    sends: usize,
    /// The texts that each device has to show.
    due: Vec<(Who, String)>,
    /// The messages that a device must never be given, each with the promise that says so.
    forbidden: BTreeMap<(Who, MessageId), &'static str>,
    wire: Rc<RefCell<Wire>>,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed);
    story.world.check_current(true);
    for _ in 0..story.world.rng.random_range(6..12) {
        story.mend();
        match story.world.rng.random_range(0..10) {
            0..=2 => story.remove_a_phone(),
            3 => story.block_dee(),
            4 => story.restore(),
            _ => story.plan_fault(),
        }
        story.send_some();
        story.plan_fault();
        story.send_some();
    }
    story.world.weather = Weather::default();
    story.mend();
    story.world.admit_lost_pushes();
    story.world.run_for(AGREE_MS);
    story.judge()?;
    let marks = story.wire.take().marks;
    Ok(Passed { digest: story.world.digest(), marks, agreed_ms: 0 })
}

impl Wire {
    fn mark(&mut self, what: &'static str) {
        *self.marks.entry(what).or_default() += 1;
    }

    /// So few devices would never be told to wait, so the wait is made up.
    fn see(&mut self, who: Who, frame: Frame<'_>, made_up_ms: u32) {
        match frame {
            Frame::Up(call) if call.request == Request::TakeOver => {
                self.mark("a takeover was asked for")
            }
            Frame::Up(call) if matches!(call.request, Request::SignIn(_)) => {
                self.resting.remove(&who);
            }
            Frame::Down(FromNode::Notice(Notice::TakenOver { wait_ms }), _) => {
                *wait_ms = made_up_ms;
                self.resting.insert(who);
            }
            Frame::Down(frame, _) => {
                for (_, id) in messages(frame) {
                    if self.given.insert((who, id)) && self.resting.contains(&who) {
                        self.mark("a resting device was pushed news");
                    }
                }
            }
            Frame::Up(_) => {}
        }
    }
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (nodes, shards) = (rng.random_range(3..=6), rng.random_range(2..=8));
        let mut setup = Setup { nodes, shards, ..Setup::default() };
        if seed.is_multiple_of(2) {
            setup.limits.round_questions_per_s = 0;
        }
        // Even so few standbys are then told of a loss only after news has come for them.
        if seed.is_multiple_of(3) {
            setup.limits.moves_per_s = 1;
        }
        let mut world = World::with(rng.random(), setup);
        let people = NAMES.map(|name| world.sign_up(name).0);
        let mut hers = vec![people[ADA]];
        (0..PHONES).for_each(|_| hers.push(world.link(&hers)));
        for &phone in &hers[1..] {
            world.config(phone).ignore_removal = true;
            world.restart(phone);
        }
        let (late_inside, lost) = [(0.0, 0.0), (0.05, 0.0), (0.05, 0.1)][rng.random_range(0..3)];
        world.weather = Weather { late_inside, late_ms: 50, lost, ..Weather::default() };
        let wire = Rc::<RefCell<Wire>>::default();
        let seen = wire.clone();
        world.filter(move |who, frame| {
            seen.borrow_mut().see(who, frame, [0, 300, 5_000][rng.random_range(0..3)]);
            Verdict::Pass
        });
        let (removed, is_dee_blocked, sends, due, forbidden) = Default::default();
        let phones = hers.split_off(1);
        Self { world, people, phones, removed, is_dee_blocked, sends, due, forbidden, wire }
    }

    fn judge(&self) -> Checked {
        let given = &self.wire.borrow().given;
        if let Some(((who, id), promise)) = self.forbidden.iter().find(|it| given.contains(it.0)) {
            return Err(format!("{promise}: d{} was given {id}", who.0));
        }
        let is_member = |who: &Who| self.people.contains(who) || self.phones.contains(who);
        for (who, text) in self.due.iter().filter(|(who, _)| is_member(who)) {
            match self.world.shown(*who).iter().filter(|it| *it == text).count() {
                0 => return Err(format!("P4: d{} never showed {text}", who.0)),
                1 => {}
                _ => return Err(format!("P8: d{} showed {text} again", who.0)),
            }
        }
        Ok(())
    }

    fn send_some(&mut self) {
        for _ in 0..self.world.rng.random_range(1..5) {
            let (from, to) = self.pick(&[(BOB, ADA), (2, ADA), (DEE, BOB), (ADA, BOB), (BOB, 2)]);
            self.send(from, to);
            let most_ms = self.pick(&[1, 20, 400]);
            let pause_ms = self.world.rng.random_range(0..most_ms);
            self.world.run_for(pause_ms);
        }
    }

    fn send(&mut self, from: usize, to: usize) {
        let text = format!("m{}", self.sends);
        self.sends += 1;
        let ticket = self.world.start_send(self.people[from], &format!("@{}", NAMES[to]), &text);
        let Ok(Reply::Chat(ChatReply::Sent(Sent { id, status, .. }))) = self.world.finish(ticket)
        else {
            return;
        };
        self.forbidden.extend(self.removed.iter().map(|who| ((*who, id), "P6")));
        if from == DEE {
            // A block that was not confirmed may hold all the same, so he is owed nothing of hers.
            self.forbidden.extend(self.is_dee_blocked.then_some(((self.people[BOB], id), "block")));
        } else if status == SendStatus::Saved {
            let phones = self.phones.iter().filter(|_| to == ADA);
            self.due.extend(phones.chain([&self.people[to]]).map(|who| (*who, text.clone())));
        }
    }

    fn remove_a_phone(&mut self) {
        let Some(phone) = self.phones.pop() else { return };
        if self.world.chance(0.5) {
            self.plan_fault();
        }
        let mut command = Command::Remove(vec![self.world.keys(phone).1.id()]);
        for &signer in [&self.people[ADA]].into_iter().chain(&self.phones) {
            match self.world.call(signer, command) {
                Ok(Reply::Change(ChangeStatus::Pending(proposal))) => {
                    command = Command::Sign(proposal)
                }
                Ok(Reply::Change(ChangeStatus::Confirmed)) => {
                    self.wire.borrow_mut().mark("a removal was confirmed");
                    return self.removed.push(phone);
                }
                _ => return,
            }
        }
    }

    /// A block would also keep back what bob has yet to fetch, so he syncs first.
    fn block_dee(&mut self) {
        if self.world.call(self.people[BOB], Command::Sync).is_err() {
            return;
        }
        self.plan_fault();
        let (account, stance) = (self.world.keys(self.people[DEE]).0, Stance::Blocked);
        let block = Command::SetStance { account, stance, turn: u64::MAX };
        if self.world.call(self.people[BOB], block).is_ok() {
            self.is_dee_blocked = true;
            self.wire.borrow_mut().mark("a sender was blocked");
        }
    }

    /// The messages that it loses have reached some devices through their standbys.
    fn restore(&mut self) {
        let (backup, due) = (self.world.back_up(), self.due.len());
        self.plan_fault();
        self.send_some();
        self.due.truncate(due);
        self.world.run_for(20);
        self.end_faults();
        self.world.restore(&backup);
        self.wire.borrow_mut().mark("the cluster was restored");
    }

    /// It strikes a device's first node or link, while the next command is under way.
    fn plan_fault(&mut self) {
        let devices = [&self.people[..], &self.phones, &self.removed].concat();
        let (who, delay_ms) = (self.pick(&devices), self.world.rng.random_range(0..16));
        let Some(&node) = self.world.nodes_of(who).first() else { return };
        let is_up = |node: &NodeId| self.world.node(*node).is_some();
        let first = if self.world.node_ids().iter().all(is_up) { 0 } else { 3 };
        let fault = self.world.rng.random_range(first..5);
        self.world.after(delay_ms, move |world| match fault {
            0 => world.kill_node(node),
            1 => world.set_frozen(node, true),
            2 => world.partition(&[node]),
            _ => world.disconnect_from(who, node),
        });
    }

    fn end_faults(&mut self) {
        self.world.heal();
        for node in self.world.node_ids() {
            self.world.set_frozen(node, false);
            if self.world.node(node).is_none() {
                self.world.start_node(node);
            }
        }
    }

    /// It also leaves time for new standbys.
    fn mend(&mut self) {
        self.world.run_for(16);
        self.end_faults();
        self.world.run_for(8_000);
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.world.rng).expect("there is a choice")
    }
}
