//! The imagined population that the schedule is drawn from, and its state at the start.

use std::collections::{BTreeMap, HashMap};

use rand::seq::{SliceRandom, index};

use super::draw::{self, Pool, Rng, Zipf};
use super::turns::Turns;
use super::{Backlog, ChatKind, Device, Schedule, Start};
use crate::workload::{MAX_DEVICES, Workload};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, User};

/// Where a device stands in the schedule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Online,
    /// Online for good: user 0's devices, and sleepers that have woken.
    Pinned,
    Offline,
    Asleep,
    CutOff {
        until_us: Micros,
        pinned: bool,
    },
    Gone,
}

impl State {
    pub(super) fn sends(self) -> bool {
        matches!(self, Self::Online | Self::Pinned | Self::CutOff { .. })
    }
}

#[derive(Clone, Default)]
pub(super) struct Person {
    pub devices: Vec<DeviceNo>,
    /// Those of `devices` that can be drawn as senders.
    pub senders: Vec<DeviceNo>,
    pub contacts: Vec<ChatNo>,
    pub groups: Vec<ChatNo>,
    pub has_sleeper: bool,
    /// When the last of its sends falls due; in the future while a storm holds one back.
    pub last_due_us: Micros,
}

pub(super) struct World<'a> {
    pub workload: &'a Workload,
    pub rng: Rng,
    pub schedule: Schedule,
    pub now_us: Micros,
    pub people: Vec<Person>,
    pub states: Vec<State>,
    /// The devices that swaps choose from.
    pub online: Pool,
    pub offline: Pool,
    /// Every device that can be drawn as a sender, and those among them in the hot group.
    pub senders: Pool,
    pub hot_senders: Pool,
    pub hot_group: Option<ChatNo>,
    /// Each ordinary group's members, longest-standing first.
    pub rosters: BTreeMap<ChatNo, Vec<User>>,
    pub pairs: HashMap<(User, User), ChatNo>,
    pub sender_zipf: Zipf,
    pub chat_zipf: Zipf,
    pub churn_zipf: Zipf,
    pub turns: Turns,
}

impl<'a> World<'a> {
    pub fn new(workload: &'a Workload, rng: Rng) -> Self {
        let users = if workload.circles.is_some() { 0 } else { workload.users };
        let mut world = Self {
            workload,
            rng,
            schedule: Schedule { users, ..Schedule::default() },
            now_us: 0,
            people: vec![Person::default(); users as usize],
            states: Vec::new(),
            online: Pool::default(),
            offline: Pool::default(),
            senders: Pool::default(),
            hot_senders: Pool::default(),
            hot_group: None,
            rosters: BTreeMap::new(),
            pairs: HashMap::new(),
            sender_zipf: Zipf::new(workload.sender_zipf),
            chat_zipf: Zipf::new(workload.chat_zipf),
            churn_zipf: Zipf::new(workload.churn_zipf),
            turns: Turns::default(),
        };
        if let Some(circles) = workload.turns() {
            world.begin_turns(circles);
            return world;
        }
        if workload.circles.is_some() {
            (0..workload.circle_count()).for_each(|circle| _ = world.add_circle(circle as usize));
        } else {
            world.draw_devices();
            world.draw_chats();
            world.draw_sleepers();
        }
        world.draw_online();
        world
    }

    fn draw_devices(&mut self) {
        for user in 0..self.workload.users {
            let drawn = draw::dist(&mut self.rng, &self.workload.devices) as usize;
            for _ in 0..if self.is_pinned(user) { MAX_DEVICES } else { drawn } {
                self.add_device(user, State::Offline);
            }
        }
    }

    fn draw_chats(&mut self) {
        let users = self.workload.users;
        for user in 0..users {
            let count = draw::dist(&mut self.rng, &self.workload.contacts).min(users - 1);
            for drawn in index::sample(&mut self.rng, users as usize - 1, count as usize) {
                let other = drawn as User + User::from(drawn as User >= user);
                self.pair(user, other, ChatKind::Contacts);
            }
        }
        for _ in 0..self.workload.groups {
            let size = draw::dist(&mut self.rng, &self.workload.group_size).min(users);
            let drawn = index::sample(&mut self.rng, users as usize, size as usize);
            self.add_group(drawn.into_iter().map(|user| user as User).collect());
        }
        if self.workload.hot_size > 0 {
            self.hot_group = Some(
                self.schedule
                    .add_chat(ChatKind::HotGroup, (0..self.workload.hot_size.min(users)).collect()),
            );
        }
        self.shuffle_chats(0);
    }

    pub fn add_group(&mut self, members: Vec<User>) -> ChatNo {
        let chat = self.schedule.add_chat(ChatKind::Group, members.clone());
        members.iter().for_each(|&user| self.people[user as usize].groups.push(chat));
        self.rosters.insert(chat, members);
        chat
    }

    /// Decides which conversations are the busiest, for the users from `first` on.
    pub fn shuffle_chats(&mut self, first: User) {
        for person in &mut self.people[first as usize..] {
            person.contacts.shuffle(&mut self.rng);
            person.groups.shuffle(&mut self.rng);
        }
    }

    fn draw_sleepers(&mut self) {
        let mut eligible: Vec<usize> =
            (1..self.people.len()).filter(|&u| self.people[u].devices.len() > 1).collect();
        eligible.shuffle(&mut self.rng);
        self.schedule.skipped +=
            (self.workload.sleepers as usize).saturating_sub(eligible.len()) as u64;
        eligible.truncate(self.workload.sleepers as usize);
        let Workload { sleeper_bytes, message_bytes, .. } = self.workload;
        let sizes = if sleeper_bytes.0.is_empty() { message_bytes } else { sleeper_bytes };
        for user in eligible {
            self.people[user].has_sleeper = true;
            let Person { devices, contacts, .. } = self.people[user].clone();
            // A user's first device is never a sleeper, so it can always send a backlog.
            let (rotator, sleeper) = (devices[0], devices[devices.len() - 1]);
            self.set_state(sleeper, State::Asleep);
            let first = self.schedule.messages.len() as MessageNo;
            for &chat in contacts.iter().cycle().take(self.workload.sleeper_messages as usize) {
                let pair = &self.schedule.chats[chat as usize].users;
                let contact = if pair[0] as usize == user { pair[1] } else { pair[0] };
                let bytes = draw::dist(&mut self.rng, sizes);
                self.schedule.add_message(self.people[contact as usize].devices[0], chat, bytes);
            }
            let messages = first..self.schedule.messages.len() as MessageNo;
            self.schedule.backlogs.push(Backlog {
                sleeper,
                rotator,
                messages,
                epochs: self.workload.sleeper_epochs,
            });
        }
    }

    fn draw_online(&mut self) {
        if self.is_pinned(0) {
            self.people[0]
                .devices
                .clone()
                .into_iter()
                .for_each(|device| self.set_state(device, State::Pinned));
        }
        self.restore_share();
        self.schedule.steps.clear();
        for (device, state) in self.schedule.devices.iter_mut().zip(&self.states) {
            device.start = match state {
                State::Asleep => Start::Asleep,
                State::Offline => Start::Offline,
                _ => Start::Online,
            };
        }
    }

    pub fn is_pinned(&self, user: User) -> bool {
        user == 0 && self.workload.hot_size > 0
    }

    pub fn add_device(&mut self, user: User, state: State) -> DeviceNo {
        let device = self.states.len() as DeviceNo;
        let delay_ms = draw::dist(&mut self.rng, &self.workload.delay_ms);
        self.schedule.devices.push(Device { user, delay_ms, start: Start::Later });
        self.states.push(State::Gone);
        self.people[user as usize].devices.push(device);
        self.set_state(device, state);
        device
    }

    pub fn set_state(&mut self, device: DeviceNo, state: State) {
        self.states[device as usize] = state;
        let user = self.schedule.devices[device as usize].user;
        self.online.set(device, state == State::Online);
        self.offline.set(device, state == State::Offline);
        self.senders.set(device, state.sends());
        self.hot_senders.set(device, state.sends() && user < self.workload.hot_size);
        let person = &mut self.people[user as usize];
        person.devices.retain(|&own| self.states[own as usize] != State::Gone);
        person.senders = person
            .devices
            .iter()
            .copied()
            .filter(|&own| self.states[own as usize].sends())
            .collect();
    }

    /// The one-to-one conversation of two users, made as `kind` if they have none.
    pub fn pair(&mut self, user: User, other: User, kind: ChatKind) -> ChatNo {
        let key = (user.min(other), user.max(other));
        if let Some(&chat) = self.pairs.get(&key) {
            return chat;
        }
        let chat = self.add_pair(user, other, kind);
        self.pairs.insert(key, chat);
        chat
    }

    pub fn add_pair(&mut self, user: User, other: User, kind: ChatKind) -> ChatNo {
        let chat = self.schedule.add_chat(kind, vec![user, other]);
        if kind == ChatKind::Contacts {
            [user, other]
                .into_iter()
                .for_each(|member| self.people[member as usize].contacts.push(chat));
        }
        chat
    }

    pub fn add_message(&mut self, device: DeviceNo, chat: ChatNo) -> MessageNo {
        let bytes = draw::dist(&mut self.rng, &self.workload.message_bytes);
        self.schedule.add_message(device, chat, bytes)
    }
}
