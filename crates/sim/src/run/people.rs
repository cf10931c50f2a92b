//! What the people in a story do.

use lanternpost_client::{ChatCommand, ChatRef, Command, Failover, Person as Named};
use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::HolderKeys;
use lanternpost_wire::ChatId;
use rand::RngExt;

use super::Run;
use super::record::{Actor, Hands, Intent, Person, Send};
use crate::Who;

const NAMES: [&str; 3] = ["ada", "bob", "cyd"];

impl Run {
    /// Two or three people sign up and link devices, in calm weather.
    pub(super) fn introduce_people(&mut self) {
        let count = self.world.rng.random_range(2..=3);
        for (person, name) in NAMES.into_iter().enumerate().take(count) {
            let (first, shares) = self.world.sign_up(name);
            self.people.push(Person {
                name: name.to_owned(),
                account: self.world.keys(first).0,
                recovery: recovery_key(&shares),
                shares,
            });
            let mut devices = vec![first];
            for _ in 0..[2, 1, 0][person] - usize::from(person < 2 && self.world.chance(0.4)) {
                devices.push(self.world.link(&devices));
            }
            for who in devices {
                self.actors.insert(who, Actor { person, live_since: Some(0), ..Actor::default() });
                self.learn_keys(who);
                self.world.config(who).failover =
                    self.pick_of(&[Failover::Standby, Failover::Background]);
            }
        }
        if self.world.chance(0.7) {
            self.groups.push(self.world.create_group(Who(0), "first", &NAMES[1..count]));
        }
        if self.world.chance(0.5) {
            self.subscribe_all();
        }
    }

    /// Someone starts something, and does not wait for it to end.
    pub(super) fn act(&mut self) {
        let Some(who) = self.pick_actor(Actor::is_active) else { return };
        let person = self.actors[&who].person;
        match self.world.rng.random_range(0..43) {
            0..=20 => self.send_some(who),
            21..=24 => self.link(person),
            25..=28 => self.remove(who),
            29..=31 => self.begin(who, Command::Rotate, Intent::Other),
            32 => {
                let (grant, revoke) = self.pick_of(&[(1, 1), (1, 1), (2, 1), (2, 2)]);
                self.begin(
                    who,
                    Command::SetPolicy { grant: Some(grant), revoke: Some(revoke) },
                    Intent::Other,
                );
            }
            33 if self.world.chance(0.5) => {
                self.mark("a recovery began amid faults");
                let (who, recover) = self.recovering(person);
                self.begin(who, recover, Intent::Other);
            }
            34 => {
                // Two of one person's devices change the account in the same instant.
                self.remove(who);
                if let Some(other) =
                    self.pick_actor(|other| other.person == person && other.is_active())
                {
                    self.begin(other, Command::Rotate, Intent::Other);
                }
            }
            35 => {
                // A removal that crosses an add, or falls just beside it.
                self.link(person);
                let pause_ms = self.world.rng.random_range(5..30);
                self.wait(pause_ms);
                self.remove(who);
            }
            36..=39 => self.change_group(who),
            _ => self.begin_amid_talk(who),
        }
    }

    /// A device draws its line between history and news while `talker` goes from one conversation
    /// to the next, and while some shards answer later than others.
    fn begin_amid_talk(&mut self, talker: Who) {
        let Some(asker) = self.pick_actor(Actor::is_active) else { return };
        self.mark("a device began amid talk");
        self.actor(talker).tour = self.world.rng.random_range(5..25);
        self.send_burst(talker, 1);
        if let Some(&from) = self.world.nodes_of(asker).first() {
            let mut others = self.world.node_ids();
            others.retain(|&id| id != from);
            if let Some(to) = self.pick(&others) {
                let after_ms = self.world.rng.random_range(0..20);
                let until_ms = after_ms + self.world.rng.random_range(40..150);
                self.world.after(after_ms, move |world| world.set_blocked(from, to, true));
                self.world.after(until_ms, move |world| world.set_blocked(from, to, false));
            }
        }
        if asker != talker && self.world.chance(0.5) {
            self.rebuild(asker);
        } else {
            self.link(self.actors[&asker].person);
        }
    }

    pub(super) fn send_some(&mut self, who: Who) {
        let burst = if self.world.chance(0.005) { 150 } else { self.pick_of(&[1, 1, 1, 2, 5]) };
        self.send_burst(who, burst);
    }

    /// Begins `burst` sends to one conversation.
    pub(super) fn send_burst(&mut self, who: Who, burst: usize) {
        let (me, other) = (
            self.people[self.actors[&who].person].account,
            self.world.rng.random_range(0..self.people.len()),
        );
        let (chat, by) = match self.pick(&self.groups.clone()).filter(|_| self.world.chance(0.5)) {
            Some(group) => (group, ChatRef::Id(group)),
            None => (
                ChatId::direct(&me, &self.people[other].account),
                ChatRef::Name(self.people[other].name.clone()),
            ),
        };
        for _ in 0..burst {
            let (n, begun) = (self.sends.len(), self.next_moment());
            // A thief's device sends under whatever key it has.
            let honest = self.actors[&who].hands == Hands::Owner;
            let (confirmed_out, known_out) =
                (self.confirmed.clone(), self.removals_known_to(who).filter(|_| honest).collect());
            self.sends.push(Send {
                who,
                chat,
                begun,
                answer: None,
                id: None,
                confirmed_out,
                known_out,
            });
            self.world.note(format_args!("d{} sends m{n} to {chat:?}", who.0));
            let text = if n % 4 == 3 { format!("m{n} @{}", NAMES[other]) } else { format!("m{n}") };
            let send = ChatCommand::Send { chat: by.clone(), content: text.into(), key: None };
            self.begin(who, Command::Chat(send), Intent::Send(n));
        }
    }

    /// A new device, and the command that recovers `person`'s account on it.
    pub(super) fn recovering(&mut self, person: usize) -> (Who, Command) {
        let mut shares = self.people[person].shares.clone();
        shares.remove(self.world.rng.random_range(0..shares.len()));
        (self.new_actor(person), Command::Recover { shares, label: "recovered".into() })
    }

    fn new_actor(&mut self, person: usize) -> Who {
        let who = self.world.add_device();
        self.world.note(format_args!("d{} is {}'s", who.0, self.people[person].name));
        self.actors.insert(who, Actor { person, ..Actor::default() });
        who
    }

    fn link(&mut self, person: usize) {
        let (who, name) = (self.new_actor(person), self.people[person].name.clone());
        self.begin(who, Command::Link { name, label: "linked".into() }, Intent::Other);
    }

    /// Removes the stolen device if there is one, or else any, now and then `who` itself.
    pub(super) fn remove(&mut self, who: Who) {
        let (person, me, myself) =
            (self.actors[&who].person, self.actors[&who].id, self.world.chance(0.15));
        let confirmed = self.confirmed.clone();
        let fit = |other: &Actor| {
            other.person == person
                && other.id.is_some_and(|id| !confirmed.contains(&id))
                && (myself || other.id != me)
        };
        let target = self
            .pick_actor(|other| fit(other) && other.hands == Hands::Thief)
            .or_else(|| self.pick_actor(fit));
        let Some(target) = target else { return };
        self.world.note(format_args!("d{} removes d{}", who.0, target.0));
        let devices = Vec::from_iter(self.actors[&target].id);
        self.begin(who, Command::Remove(devices.clone()), Intent::Remove(devices));
    }

    fn change_group(&mut self, who: Who) {
        let someone = self.world.rng.random_range(0..self.people.len());
        let people = vec![Named::Name(self.people[someone].name.clone())];
        let command = match (
            self.pick(&self.groups.clone()).map(ChatRef::Id),
            self.world.rng.random_range(0..8),
        ) {
            (Some(chat), 0..=3) => ChatCommand::AddToGroup { chat, people },
            (Some(chat), 4..=5) => ChatCommand::RemoveFromGroup { chat, people },
            (Some(chat), 6) => ChatCommand::LeaveGroup(chat),
            _ => ChatCommand::CreateGroup { title: format!("g{}", self.next_moment()), people },
        };
        self.begin(who, Command::Chat(command), Intent::Other);
    }
}

pub(super) fn recovery_key(shares: &[String]) -> HolderKeys {
    HolderKeys::recovery(
        &RecoverySecret::from_shares(&shares.join("\n")).expect("the shares are good"),
    )
}
