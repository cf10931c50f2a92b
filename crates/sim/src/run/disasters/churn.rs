//! What people do, and what goes wrong, before the disaster.

use lanternpost_client::{
    ChangeStatus, ChatCommand, ChatRef, ChatReply, Command, Person, Reply, SignUp,
};
use lanternpost_node::LedgerStage;
use lanternpost_wire::ChatId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Story;
use crate::{LedgerWeather, Weather, Who, World};

/// Why a command was started. People are named by their place in the list of users.
#[derive(Debug)]
pub(super) enum Intent {
    SignUp(String),
    Offer(usize),
    Join(usize),
    Found(usize),
    /// With the devices that have yet to be asked to sign.
    Remove(Who, Vec<Who>),
    Expel(ChatId, usize),
    Confirm(ChatId, usize),
    Other,
}

impl Story {
    /// It ends at a random moment, or just as a device has been given a fact.
    pub(super) fn churn(&mut self) {
        let [late, failed, repeated] =
            [0.3, 0.2, 0.3].map(|most| most * self.pick(&[0.0, 0.3, 1.0]));
        let late_ms = self.pick(&[20, 200, 1_000]);
        self.world.ledger_weather = LedgerWeather { late, failed, repeated, late_ms };
        let [late, late_inside] = [0.1, 0.05].map(|most| most * self.pick(&[0.0, 1.0]));
        self.world.weather = Weather { late, late_inside, late_ms: 50, ..Weather::default() };
        for _ in 0..self.world.rng.random_range(10..60) {
            match self.world.rng.random_range(0..12) {
                0 => self.fault(),
                1 => self.take_snapshot(),
                2 if self.world.chance(0.05) => self.replace_ledger(),
                _ => self.act(),
            }
            let most_ms = self.pick(&[3, 30, 30, 500]);
            let pause_ms = self.world.rng.random_range(0..most_ms);
            (0..pause_ms).for_each(|_| self.tick());
        }
        if self.world.chance(0.3) {
            self.take_snapshot();
        }
        if self.world.chance(0.5) {
            self.act();
            let given = self.sightings.borrow().given();
            for _ in 0..300 {
                if self.sightings.borrow().given() == given {
                    self.tick();
                }
            }
        }
    }

    fn act(&mut self) {
        self.count += 1;
        let [user, other] = [(); 2].map(|()| self.world.rng.random_range(0..self.users.len()));
        let (chat, admin) = self.pick(&self.groups.clone());
        let (first, name) = (self.users[user].first, format!("n{}", self.count));
        let mut own = [vec![first], self.users[user].spares.clone()].concat();
        let any = self.pick(&own);
        let people = vec![Person::Account(self.users[user].account)];
        let (by_admin, group) = (self.users[admin].first, ChatRef::Id(chat));
        let (who, command, intent) = match self.world.rng.random_range(0..20) {
            0..=1 => (any, Command::Rotate, Intent::Other),
            2 if self.users.len() < 7 => {
                let sign_up = Command::SignUp(SignUp::new(&name, "first"));
                (self.add_device(), sign_up, Intent::SignUp(name))
            }
            3..=4 => {
                let link = Command::Link { name: self.users[user].name.clone(), label: name };
                (self.add_device(), link, Intent::Offer(user))
            }
            5..=7 if own.len() > 1 => {
                let target = self.users[user].spares.remove(0);
                own.retain(|it| ![first, target].contains(it));
                self.removals.insert(target, false);
                let remove = Command::Remove(vec![self.keys[&target].1.id()]);
                (first, remove, Intent::Remove(target, own))
            }
            8 => {
                let people = self.users.sample(&mut self.world.rng, 3);
                let people = people.map(|it| Person::Account(it.account)).collect();
                let create = ChatCommand::CreateGroup { title: name, people };
                (first, Command::Chat(create), Intent::Found(user))
            }
            9..=10 if self.is_newcomer(chat, user) => {
                self.added.insert((chat, user));
                // Any of the admin's devices, so that a removed one has facts in groups.
                let who = self.users[admin].spares.first().copied().unwrap_or(by_admin);
                (who, Command::Chat(ChatCommand::AddToGroup { chat: group, people }), Intent::Other)
            }
            11..=12 if user != admin && self.is_member(by_admin, chat, user) => {
                self.ended.insert((chat, user));
                let remove = ChatCommand::RemoveFromGroup { chat: group, people };
                (by_admin, Command::Chat(remove), Intent::Expel(chat, user))
            }
            13 if user != admin && self.is_member(first, chat, user) => {
                self.ended.insert((chat, user));
                (first, Command::Chat(ChatCommand::LeaveGroup(group)), Intent::Expel(chat, user))
            }
            kind => {
                let direct = format!("@{}", self.users[other].name);
                let to = if kind % 2 == 0 { chat.to_string() } else { direct };
                let ticket = self.world.start_send(any, &to, &name);
                return self.pending.push((ticket, any, Intent::Other));
            }
        };
        self.begin(who, command, intent);
    }

    /// Each is added once at most, so that no addition comes after a going.
    fn is_newcomer(&mut self, chat: ChatId, user: usize) -> bool {
        let is_new = !self.added.contains(&(chat, user)) && !self.ended.contains(&(chat, user));
        is_new
            && self
                .world
                .members(chat)
                .is_some_and(|it| !it.is_empty() && !it.contains(&self.users[user].account))
    }

    /// Whether `who` takes `user` for a member.
    fn is_member(&mut self, who: Who, chat: ChatId, user: usize) -> bool {
        let group = crate::run::groups::group(&mut self.world, who, chat).filter(|it| !it.left);
        group.is_some_and(|it| crate::run::groups::lists(&it, self.users[user].account))
    }

    fn add_device(&mut self) -> Who {
        let who = self.world.add_device();
        self.devices.push(who);
        who
    }

    fn begin(&mut self, who: Who, command: Command, intent: Intent) {
        self.world.note(format_args!("* d{} begins: {intent:?}", who.0));
        self.pending.push((self.world.start(who, command), who, intent));
    }

    /// The ledger is retired, and its place becomes a new one while people go on. A power cut before
    /// every shard has heard of that would be a recovery without a ledger, so no node fails meanwhile.
    fn replace_ledger(&mut self) {
        self.mark("the ledger was replaced");
        (self.world.now_ms()..self.calm_at_ms + 5_000).for_each(|_| self.tick());
        let end_ms = self.world.now_ms() + 60_000;
        while !self.world.is_ledger(LedgerStage::Whole) {
            assert!(self.world.now_ms() < end_ms, "the ledger has not opened");
            self.tick();
        }
        let old = self.world.ledger_choice().map(|it| it.id);
        self.world.retire_ledger();
        for _ in 0..60_000 {
            if self.world.ledger_choice().map(|it| it.id) > old
                && self.world.is_ledger(LedgerStage::Whole)
            {
                return;
            } else if self.world.chance(0.01) && self.pending.len() < 8 {
                self.act();
            }
            self.tick();
        }
        panic!("the new ledger is not whole: {:?}", self.world.shard_ledgers());
    }

    fn fault(&mut self) {
        let (id, place) = (self.pick(&self.world.node_ids()), self.place.clone());
        let lasts_ms = self.pick(&[100, 1_000, 5_000]);
        self.calm_at_ms = self.calm_at_ms.max(self.world.now_ms() + lasts_ms + 1);
        let start = move |world: &mut World| world.start_node(id);
        match self.world.rng.random_range(0..6) {
            0 => {
                self.world.kill_node(id);
                self.world.after(lasts_ms, start);
            }
            1 => {
                self.world.cut_power(id);
                self.world.after(lasts_ms, start);
            }
            2 => {
                self.world.set_frozen(id, true);
                self.world.after(lasts_ms, move |world| world.set_frozen(id, false));
            }
            3 => {
                self.world.partition(&[id]);
                self.world.after(lasts_ms, World::heal);
            }
            4 => {
                self.world.set_cut_from_ledger(id, true);
                self.world.after(lasts_ms, move |world| world.set_cut_from_ledger(id, false));
            }
            _ => {
                self.mark("the ledger was down");
                self.world.set_ledger_up(&place, false);
                self.world.after(lasts_ms, move |world| world.set_ledger_up(&place, true));
            }
        }
    }

    fn tick(&mut self) {
        self.world.run_for(1);
        for (ticket, who, intent) in std::mem::take(&mut self.pending) {
            match self.world.reply(ticket) {
                Some(Ok(reply)) => self.react(who, intent, reply),
                Some(Err(error)) => self.world.note(format_args!("d{} is told {error:?}", who.0)),
                None => self.pending.push((ticket, who, intent)),
            }
        }
    }

    fn react(&mut self, who: Who, intent: Intent, reply: Reply) {
        match (intent, reply) {
            (Intent::SignUp(name), _) => {
                self.mark("someone signed up");
                self.add_user(name, who)
            }
            (Intent::Offer(user), Reply::Linking(linking)) => {
                self.begin(who, Command::Joined, Intent::Join(user));
                let approve = Command::Approve { code: linking.code };
                self.begin(self.users[user].first, approve, Intent::Other);
            }
            (Intent::Join(user), Reply::Joined(_)) => {
                self.mark("a device was linked");
                self.add_spare(user, who)
            }
            (Intent::Found(admin), Reply::Chat(ChatReply::Chat(chat))) => {
                self.groups.push((chat, admin))
            }
            (Intent::Remove(target, mut signers), Reply::Change(ChangeStatus::Pending(it))) => {
                if let Some(signer) = signers.pop() {
                    self.begin(signer, Command::Sign(it), Intent::Remove(target, signers));
                }
            }
            (Intent::Remove(target, _), Reply::Change(ChangeStatus::Confirmed)) => {
                self.mark("a device's removal was confirmed");
                self.removals.insert(target, true);
            }
            (Intent::Expel(chat, user), _) => {
                self.begin(who, Command::ConfirmGroup(chat), Intent::Confirm(chat, user))
            }
            (Intent::Confirm(chat, user), Reply::Change(ChangeStatus::Confirmed)) => {
                self.mark("a member's going was confirmed");
                self.expelled.insert((chat, user));
            }
            _ => {}
        }
    }
}
