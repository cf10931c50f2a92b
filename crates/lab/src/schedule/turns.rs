//! Circles of users that take turns online, so that a few sockets can carry a large population's traffic.
//!
//! A circle joins the schedule at its first turn, so one that has none costs nothing.

use std::collections::{HashMap, VecDeque};

use rand::RngExt;
use rand::seq::SliceRandom;

use super::draw::{Rng, Zipf};
use super::population::{Person, State, World};
use super::{Action, Chat, ChatKind, Schedule, Start};
use crate::record::Arrival;
use crate::workload::Circles;
use crate::{DeviceNo, Micros, NEVER, User, micros};

/// Whose turn it is.
#[derive(Default)]
pub(super) struct Turns {
    /// Oldest first.
    awake: VecDeque<Turn>,
    /// The latest turn's devices that have yet to come online.
    arriving: Vec<DeviceNo>,
    /// For each circle that has had a turn, its first user, and when it may have another.
    known: HashMap<usize, (User, Micros)>,
}

struct Turn {
    circle: usize,
    first: User,
    /// The devices that miss it.
    absent: Vec<DeviceNo>,
}

impl Turns {
    /// Draws an `eligible` user: of the circles that are awake, or of all if there are no circles.
    /// Each circle's first user ranks before any circle's second.
    pub fn pick(
        &self,
        zipf: &mut Zipf,
        rng: &mut Rng,
        people: &[Person],
        eligible: impl Fn(&Person) -> bool,
    ) -> Option<usize> {
        let Some(size) = people.len().checked_div(self.known.len()) else {
            return zipf.pick(rng, people.len(), |user| eligible(&people[user]));
        };
        let count = self.awake.len();
        let user = |rank: usize| self.awake[rank % count].first as usize + rank / count;
        zipf.pick(rng, count * size, |rank| eligible(&people[user(rank)])).map(user)
    }
}

impl World<'_> {
    /// Begins the first turns, with all their devices online.
    pub fn begin_turns(&mut self, circles: Circles) {
        for _ in 0..circles.awake {
            self.begin_turn(circles);
            for device in std::mem::take(&mut self.turns.arriving) {
                self.set_state(device, State::Online);
                self.schedule.devices[device as usize].start = Start::Online;
            }
        }
    }

    /// A device of the latest turn comes online, and one of the oldest leaves. The other connects are those
    /// of absent devices, which [`Self::end_turn`] plans.
    pub fn swap_in_turn(&mut self, circles: Circles) -> Option<()> {
        if !self.rng.random_bool(self.workload.online_share) {
            return Some(());
        }
        let leaver = loop {
            let first = self.turns.awake.front()?.first as usize;
            let people = &self.people[first..first + circles.users as usize];
            match people.iter().rev().find_map(|person| person.senders.first()) {
                Some(&device) => break device,
                None => self.end_turn(circles),
            }
        };
        // A storm holds the turns up until that device is back.
        (self.states[leaver as usize] == State::Online).then_some(())?;
        let comer = loop {
            match self.turns.arriving.pop() {
                Some(device) if self.states[device as usize] == State::Offline => break device,
                Some(_) => {}
                None => self.begin_turn(circles)?,
            }
        };
        self.connect(comer);
        self.disconnect(leaver);
        Some(())
    }

    fn begin_turn(&mut self, circles: Circles) -> Option<()> {
        let (known, now_us) = (&self.turns.known, self.now_us);
        let is_free = |circle| known.get(&circle).is_none_or(|&(_, free_us)| free_us < now_us);
        let count = self.workload.circle_count() as usize;
        let circle = self.sender_zipf.pick(&mut self.rng, count, is_free)?;
        let first = known.get(&circle).map(|it| it.0).unwrap_or_else(|| self.add_circle(circle));
        self.turns.known.insert(circle, (first, NEVER));
        let people = &self.people[first as usize..][..circles.users as usize];
        let mut absent: Vec<_> = people.iter().flat_map(|it| it.devices.iter().copied()).collect();
        absent.shuffle(&mut self.rng);
        let online = (absent.len() as f64 * self.workload.online_share).ceil() as usize;
        self.turns.arriving = absent.drain(..online).collect();
        self.turns.awake.push_back(Turn { circle, first, absent });
        Some(())
    }

    /// Has each device that missed the oldest turn pay a visit.
    fn end_turn(&mut self, Circles { away_s, visit_s, .. }: Circles) {
        let Some(Turn { circle, first, absent }) = self.turns.awake.pop_front() else { return };
        self.turns.known.insert(circle, (first, self.now_us + micros(away_s + visit_s)));
        for device in absent.into_iter().filter(|&it| self.states[it as usize] == State::Offline) {
            let at_us = self.now_us + micros(self.rng.random::<f64>() * away_s);
            let come = (at_us, Action::Connect(device, Arrival::Swap));
            for (at_us, action) in [come, (at_us + micros(visit_s), Action::Disconnect(device))] {
                if at_us < micros(self.workload.secs()) {
                    self.schedule.add_step(at_us, action);
                }
            }
        }
    }

    /// Adds a circle's users, devices and conversations, and returns its first user.
    pub fn add_circle(&mut self, circle: usize) -> User {
        let circle = self.workload.circle(circle as u32);
        let Schedule { users, devices, chats, .. } = Schedule::of(&circle);
        let first = self.schedule.users;
        self.schedule.users += users;
        self.schedule.circles.push((circle.seed as u64, self.schedule.chats.len() as u32));
        self.people.resize(self.schedule.users as usize, Person::default());
        for planned in devices {
            let device = self.add_device(first + planned.user, State::Offline);
            self.schedule.devices[device as usize].start = Start::Offline;
        }
        for Chat { kind, users } in chats {
            let members: Vec<_> = users.into_iter().map(|user| first + user).collect();
            match kind {
                ChatKind::Group => self.add_group(members),
                _ => self.add_pair(members[0], members[1], kind),
            };
        }
        self.shuffle_chats(first);
        first
    }
}
