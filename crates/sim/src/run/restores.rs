//! A story of its own: groups change while devices sleep and the cluster is restored from backups.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternpost_client::{ChatCommand, ChatInfo, ChatRef, Command, Person};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, ChatId, ERA_SHIFT, Request};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::groups::{self, Deeds, Seat, lists};
use super::{Checked, Marks, Passed};
use crate::{Backup, Setup, Weather, Who, World};

const NAMES: [&str; 5] = ["ada", "bob", "cyd", "dee", "eve"];
/// The time that devices have to agree, once all are awake.
const AGREE_MS: u64 = 30_000;

/// A message, and a going that its sender had seen.
struct Secret {
    text: String,
    seat: Seat,
    gone_at: u64,
    deadline_ms: u64,
}

struct Story {
    world: World,
    deeds: Rc<RefCell<Deeds>>,
    accounts: Vec<AccountId>,
    /// Each device's person.
    owners: BTreeMap<Who, usize>,
    /// The place of each going that a device has seen.
    seen: BTreeMap<(Who, Seat), u64>,
    secrets: Vec<Secret>,
    backups: Vec<Backup>,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed);
    story.world.check_current(true);
    for number in 0..story.world.rng.random_range(30..90) {
        story.act(number);
        let most_ms = *[5, 50, 1_500].choose(&mut story.world.rng).unwrap_or(&0);
        let pause_ms = story.world.rng.random_range(0..most_ms);
        story.world.run_for(pause_ms);
    }
    story.world.weather = Weather::default();
    let asleep = story.devices(|world, who| !world.is_up(who));
    asleep.into_iter().for_each(|who| story.world.restart(who));
    story.world.admit_lost_pushes();
    story.world.run_for(AGREE_MS);
    story.check_messages()?;
    let devices = story.owners.keys().map(|who| (*who, story.account(*who))).collect();
    Deeds::check(&story.deeds, &mut story.world, &devices, &mut story.marks)?;
    story.marks.insert("a device said \"current\", and was", story.world.current_claims());
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let nodes = [1, 1, 1, 3][rng.random_range(0..4)];
        let setup = Setup { nodes, shards: rng.random_range(1..=4), ..Setup::default() };
        let mut world = World::with(rng.random(), setup);
        let (mut accounts, mut owners) = (Vec::new(), BTreeMap::new());
        for (person, name) in NAMES.into_iter().enumerate() {
            let first = world.sign_up(name).0;
            accounts.push(world.keys(first).0);
            owners.insert(first, person);
            if person < 2 {
                owners.insert(world.link(&[first]), person);
            }
        }
        let deeds = Deeds::watch(&mut world);
        world.create_group(Who(0), "first", &NAMES[1..4]);
        let backups = vec![world.back_up()];
        let [late, overtaken, repeated, lost] =
            [0.1, 0.2, 0.1, 0.2].map(|most| if rng.random() { most } else { 0.0 });
        world.weather =
            Weather { late, late_ms: 50, overtaken, repeated, lost, ..Weather::default() };
        let (seen, secrets, marks) = Default::default();
        Self { world, deeds, accounts, owners, seen, secrets, backups, marks }
    }

    fn act(&mut self, number: usize) {
        let all = self.devices(|_, _| true);
        let who = all[self.world.rng.random_range(0..all.len())];
        if !self.world.is_up(who) {
            return self.world.restart(who);
        }
        let groups = self.groups(who);
        let group = groups.choose(&mut self.world.rng);
        match (self.world.rng.random_range(0..24), group) {
            (0..=6, Some(group)) => self.send(who, group.chat, format!("m{number}")),
            (7..=9, _) => self.world.crash(who),
            (10, _) => self.backups.push(self.world.back_up_as_follower()),
            (11..=12, _) => {
                *self.marks.entry("the cluster was restored").or_default() += 1;
                let at = self.world.rng.random_range(0..self.backups.len());
                if self.world.chance(0.3) {
                    self.restore_among_sleepers(at);
                } else if let Some(group) = group.filter(|_| self.world.chance(0.5))
                    && let Some((pair, guest)) = self.crossing(group)
                {
                    self.add_beside_a_lost_leaving(group.chat, pair, guest);
                } else {
                    self.world.restore(&self.backups[at]);
                }
            }
            (13, _) => {
                let people = NAMES.sample(&mut self.world.rng, 3);
                let people = people.map(|name| Person::Name((*name).to_owned())).collect();
                self.change(who, ChatCommand::CreateGroup { title: format!("g{number}"), people });
            }
            (14..=15, Some(group)) if !group.left => {
                self.change(who, ChatCommand::LeaveGroup(ChatRef::Id(group.chat)));
            }
            (_, Some(group)) => self.administer(group),
            (_, None) => {}
        }
    }

    /// Only those who have missed changes are there after the restore, so their own cross the lost ones.
    fn restore_among_sleepers(&mut self, backup: usize) {
        let sleepers = self.devices(|world, who| !world.is_up(who));
        for _ in 0..3 {
            self.change_any_group();
        }
        self.devices(World::is_up).into_iter().for_each(|who| self.world.crash(who));
        self.world.restore(&self.backups[backup]);
        sleepers.into_iter().for_each(|who| self.world.restart(who));
        for _ in 0..3 {
            self.change_any_group();
        }
    }

    /// Two devices of one of the group's admins, and the name of someone who is not in it.
    fn crossing(&mut self, group: &ChatInfo) -> Option<([Who; 2], &'static str)> {
        let all = self.devices(|_, _| true);
        let pair = group.members.iter().filter(|it| it.admin).find_map(|admin| {
            let own = all.iter().copied().filter(|who| self.account(*who) == admin.account);
            Vec::from_iter(own).try_into().ok()
        })?;
        Some((pair, NAMES[self.accounts.iter().position(|it| !lists(group, *it))?]))
    }

    /// An admin leaves, a restore loses that, and its device that slept adds someone.
    fn add_beside_a_lost_leaving(
        &mut self,
        chat: ChatId,
        [leaver, sleeper]: [Who; 2],
        guest: &str,
    ) {
        let backup = self.world.back_up_as_follower();
        self.world.crash(sleeper);
        self.world.restart(leaver);
        self.change(leaver, ChatCommand::LeaveGroup(chat.into()));
        self.devices(World::is_up).into_iter().for_each(|who| self.world.crash(who));
        self.world.restore(&backup);
        self.world.restart(sleeper);
        let people = vec![Person::Name(guest.into())];
        self.change(sleeper, ChatCommand::AddToGroup { chat: chat.into(), people });
    }

    fn change_any_group(&mut self) {
        let Some(&who) = self.devices(World::is_up).choose(&mut self.world.rng) else { return };
        match self.groups(who).choose(&mut self.world.rng) {
            Some(group) if self.world.chance(0.2) => {
                self.change(who, ChatCommand::LeaveGroup(group.chat.into()))
            }
            Some(group) => self.administer(group),
            None => {}
        }
    }

    /// A device of one of the group's admins changes it.
    fn administer(&mut self, group: &ChatInfo) {
        let Some((admin, command)) = groups::draw_change(&mut self.world, group, &self.accounts)
        else {
            return;
        };
        let mut devices = self.devices(World::is_up);
        devices.retain(|who| self.account(*who) == admin);
        if let Some(&who) = devices.choose(&mut self.world.rng) {
            self.change(who, command);
        }
    }

    /// Some of the devices that are awake then catch up.
    fn change(&mut self, who: Who, command: ChatCommand) {
        self.world.note(format_args!("d{} changes a group", who.0));
        let before = self.deeds.borrow().all_latest();
        if self.world.call(who, Command::Chat(command)).is_ok() {
            self.deeds.borrow_mut().note_done(who);
        }
        let mut changes = self.deeds.borrow().all_latest();
        changes.retain(|seat, turn| before.get(seat) != Some(turn));
        for (seat, turn) in changes {
            self.world.note(format_args!("* at {}, {seat:?} is in: {}", turn.seq, turn.is_in));
            if turn.is_in {
                self.let_in(seat);
            } else {
                self.show_going(seat, turn.seq);
            }
        }
    }

    fn let_in(&mut self, seat: Seat) {
        let now_ms = self.world.now_ms();
        // A send that began before the change may be saved after it.
        let began_ms = now_ms.saturating_sub(self.world.timeout_ms);
        self.secrets.retain(|secret| secret.seat != seat || secret.deadline_ms < began_ms);
    }

    fn show_going(&mut self, seat: Seat, seq: u64) {
        for who in self.devices(World::is_up) {
            if self.world.chance(0.7) && self.world.call(who, Command::Sync).is_ok() {
                let groups = self.groups(who);
                let group = groups.iter().find(|group| group.chat == seat.0 && !group.left);
                let (me, now) = ((seat.0, self.account(who)), self.latest(seat));
                // Only a member can have seen it, and only one that the store has as such now.
                let is_witness = self.latest(me).is_some_and(|(_, is_in)| is_in)
                    && group.is_some_and(|group| !lists(group, seat.1))
                    && self.has_stored(who, seat.0, seq);
                if is_witness && now == Some((seq, false)) {
                    self.seen.insert((who, seat), seq);
                }
            }
        }
    }

    fn has_stored(&mut self, who: Who, chat: ChatId, seq: u64) -> bool {
        use lanternpost_wire::{End, Filter, Read};
        let (from, filter) = (End::Oldest, Filter::Control);
        let read = Read { chat, after: seq - 1, until: seq, from, filter, limit: 1, bytes: None };
        let (account, keys) = self.world.keys(who);
        let page = self.world.ask(1, account, &keys, Request::Read(read));
        matches!(page, Ok(Answer::Page(page)) if !page.entries.is_empty())
    }

    fn send(&mut self, who: Who, chat: ChatId, text: String) {
        self.world.note(format_args!("d{} sends {text} to {chat:?}", who.0));
        let deadline_ms = self.world.now_ms() + self.world.timeout_ms;
        for seat in self.accounts.iter().map(|account| (chat, *account)) {
            if let Some(&gone_at) = self.seen.get(&(who, seat))
                && self.latest(seat) == Some((gone_at, false))
            {
                self.secrets.push(Secret { text: text.clone(), seat, gone_at, deadline_ms });
            }
        }
        self.world.start_send(who, &chat.to_string(), &text);
    }

    /// No one reads what a witness of their going sent, and a message has one place everywhere.
    fn check_messages(&mut self) -> Checked {
        let mut places = BTreeMap::new();
        for who in self.devices(|_, _| true) {
            for group in self.groups(who) {
                let seat = (group.chat, self.account(who));
                for message in self.world.history(who, &group.chat.to_string()) {
                    let Some(text) = message.content.text() else {
                        return Err(format!("P5: d{} can't read {message:?}", who.0));
                    };
                    if let Some(it) =
                        self.secrets.iter().find(|it| it.seat == seat && it.text == text)
                    {
                        return Err(format!(
                            "P6: d{} went at {}, and read {text}",
                            who.0, it.gone_at
                        ));
                    }
                    // A send that a restore interrupts is saved again, in the new era.
                    let era = message.seq >> ERA_SHIFT;
                    let is_shifted = message.seq >> lanternpost_client::Message::RELAPSE_SHIFT > 0;
                    if *places.entry((message.id, era)).or_insert(message.seq) != message.seq
                        || is_shifted
                    {
                        return Err(format!("P2: d{} has {text} at a place of its own", who.0));
                    }
                }
            }
        }
        self.marks.insert("a witness of a going sent a message", self.secrets.len() as u64);
        Ok(())
    }

    fn latest(&self, seat: Seat) -> Option<(u64, bool)> {
        self.deeds.borrow().latest(seat).map(|turn| (turn.seq, turn.is_in))
    }

    fn account(&self, who: Who) -> AccountId {
        self.accounts[self.owners[&who]]
    }

    fn devices(&self, fit: impl Fn(&World, Who) -> bool) -> Vec<Who> {
        self.owners.keys().copied().filter(|who| fit(&self.world, *who)).collect()
    }

    fn groups(&mut self, who: Who) -> Vec<ChatInfo> {
        groups::groups(&mut self.world, who)
    }
}
