//! Draws identity and membership operations.

use rand::seq::SliceRandom;

use super::draw::{self, Zipf};
use super::population::{Person, State, World};
use super::{Action, Add, Operation, Remove};
use crate::workload::{Churn, MAX_DEVICES};
use crate::{DeviceNo, Micros, User};

fn eligible(kind: Churn, person: &Person, now_us: Micros) -> bool {
    let devices = person.devices.len();
    // A send that a storm holds back must still have its device and its group when it falls due.
    let nothing_held = person.last_due_us <= now_us;
    !person.has_sleeper
        && match kind {
            Churn::Add => devices < MAX_DEVICES,
            Churn::Remove => devices >= 2 && nothing_held,
            Churn::Rotate => true,
            Churn::Race => (4..MAX_DEVICES).contains(&devices) && nothing_held,
            Churn::Recover => nothing_held,
            Churn::Regroup => !person.groups.is_empty() && nothing_held,
        }
}

impl World<'_> {
    pub fn churn(&mut self) -> Option<()> {
        let kind = draw::weighted(&mut self.rng, self.workload.churn_mix.weights().into_iter())?;
        let can = |person: &Person| eligible(kind, person, self.now_us);
        let user = self.turns.pick(&mut self.churn_zipf, &mut self.rng, &self.people, can)?;
        let user = user as User;
        let mut devices = self.people[user as usize].devices.clone();
        devices.shuffle(&mut self.rng);
        let operation = match kind {
            Churn::Add => Operation::Add(self.add(user, self.handiest(&devices))),
            Churn::Remove => {
                Operation::Remove(self.remove(user, devices[0], &self.handiest(&devices[1..])))
            }
            Churn::Rotate => Operation::Rotate(self.handiest(&devices)[0]),
            Churn::Race => {
                let others = self.handiest(&devices[1..]);
                Operation::Race(
                    self.add(user, others[1..].to_vec()),
                    self.remove(user, devices[0], &others),
                )
            }
            Churn::Recover => {
                devices.iter().for_each(|&device| self.set_state(device, State::Gone));
                Operation::Recover { new: self.add(user, Vec::new()).new, lost: devices }
            }
            Churn::Regroup => self.regroup(user)?,
        };
        self.push(Action::Operate(user, Box::new(operation)));
        if self.workload.circles.is_none() {
            self.restore_share();
        }
        Some(())
    }

    /// The same devices, those with a connection first and those in a storm last.
    fn handiest(&self, devices: &[DeviceNo]) -> Vec<DeviceNo> {
        let mut devices = devices.to_vec();
        devices.sort_by_key(|&device| match self.states[device as usize] {
            State::Online | State::Pinned => 0,
            State::Offline => 1,
            State::CutOff { .. } | State::Asleep | State::Gone => 2,
        });
        devices
    }

    fn add(&mut self, user: User, mut by: Vec<DeviceNo>) -> Add {
        by.truncate(2);
        Add {
            new: self
                .add_device(user, if self.is_pinned(user) { State::Pinned } else { State::Online }),
            by,
        }
    }

    fn remove(&mut self, user: User, target: DeviceNo, others: &[DeviceNo]) -> Remove {
        self.set_state(target, State::Gone);
        let person = &self.people[user as usize];
        let chat = person.contacts.first().or(person.groups.first()).copied();
        let (by, seconder) = (others[0], others.get(1).copied());
        Remove { target, by, seconder, forbidden: chat.map(|chat| self.add_message(target, chat)) }
    }

    /// Has the admin invite someone, and a member leave. It schedules one of the two, and returns the one
    /// that is the user's. An admin's own leaving would wait for days, so the next member goes in its place.
    fn regroup(&mut self, user: User) -> Option<Operation> {
        let chat = draw::one(&mut self.rng, &self.people[user as usize].groups)?;
        let roster = self.rosters.get_mut(&chat)?;
        let admin = roster[0];
        let leaver = if user == admin { *roster.get(1)? } else { user };
        let size = self.workload.circles.map_or(self.workload.users, |circles| circles.users);
        let first = user - user % size;
        let is_outside = |nth| !roster.contains(&(first + nth as User));
        let joiner = first + Zipf::new(0.0).pick(&mut self.rng, size as usize, is_outside)? as User;
        roster.retain(|&member| member != leaver);
        roster.push(joiner);
        self.people[leaver as usize].groups.retain(|&group| group != chat);
        self.people[joiner as usize].groups.push(chat);
        let by = self.handiest(&self.people[admin as usize].devices)[0];
        let invite = Operation::Invite { chat, by, joiner };
        let by = self.handiest(&self.people[leaver as usize].devices)[0];
        let leave = Operation::Leave { chat, by };
        let (own, (other, theirs)) =
            if user == admin { (invite, (leaver, leave)) } else { (leave, (admin, invite)) };
        self.push(Action::Operate(other, Box::new(theirs)));
        Some(own)
    }
}
