//! A story of its own: groups change while devices sleep and the cluster is restored from backups.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::{
    ChatCommand, ChatInfo, ChatRef, ChatReply, Command, Person, Reply, SendStatus,
};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, Body, ChatId, Denial, ERA_SHIFT, Entry, FromNode, Request};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Checked, Marks, Passed};
use crate::{Backup, Frame, Setup, Verdict, Weather, Who, World};

const NAMES: [&str; 5] = ["ada", "bob", "cyd", "dee", "eve"];
/// The time that devices have to agree, once all are awake.
const AGREE_MS: u64 = 30_000;

/// An account in a group.
type Seat = (ChatId, AccountId);

/// For each group, the place of the latest record that let anyone in.
type Joinings = BTreeMap<ChatId, u64>;

/// What users have really done, whatever the store has lost.
#[derive(Default)]
struct Truth {
    /// The place of the latest change that a user made, and whether it let the account in.
    latest: BTreeMap<Seat, (u64, bool)>,
    creators: BTreeMap<ChatId, AccountId>,
    /// Groups whose creator has left.
    handed_on: BTreeSet<ChatId>,
    joinings: Joinings,
    /// Groups of which a restore has lost a joining, or in which an admin who had gone has made one.
    set_back: BTreeSet<ChatId>,
    /// The place of each seat's latest joining by a user.
    joined: BTreeMap<Seat, u64>,
    /// The seats of the joinings that have set a group back.
    in_doubt: BTreeSet<Seat>,
    /// The seats of accounts that have gone at some time.
    vacated: BTreeSet<Seat>,
    /// How many changes devices have repeated.
    repeats: u64,
    /// The roster of each key record, by its place.
    rosters: BTreeMap<(ChatId, u64), Vec<lanternpost_wire::Seat>>,
    /// For each group, the latest leaving of an admin who had never gone before.
    farewells: BTreeMap<ChatId, Farewell>,
    /// The first repeat that has seated someone who went before such a leaving.
    reseated: Option<String>,
}

struct Farewell {
    seq: u64,
    /// Those who were seated then, and so are shown it.
    seated: Vec<AccountId>,
}

/// A message, and a going that its sender had seen.
struct Secret {
    text: String,
    seat: Seat,
    gone_at: u64,
    deadline_ms: u64,
}

struct Story {
    world: World,
    truth: Rc<RefCell<Truth>>,
    accounts: Vec<AccountId>,
    /// Each device's person.
    owners: BTreeMap<Who, usize>,
    /// The place of each going that a device has seen.
    seen: BTreeMap<(Who, Seat), u64>,
    secrets: Vec<Secret>,
    backups: Vec<(Backup, Joinings)>,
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
    let repeats = story.truth.borrow().repeats;
    story.check_messages()?;
    story.truth.borrow().reseated.clone().map_or(Ok(()), Err)?;
    story.check_members()?;
    story.check_agreement()?;
    if story.truth.borrow().repeats != repeats {
        return Err("P4: devices are still repeating changes".into());
    }
    story.marks.insert("a change of members was repeated", repeats);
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
        let truth = Rc::new(RefCell::new(Truth::default()));
        let watched = truth.clone();
        world.filter(move |_, frame| {
            watched.borrow_mut().watch(&frame);
            Verdict::Pass
        });
        world.create_group(Who(0), "first", &NAMES[1..4]);
        let backups = vec![(world.back_up(), truth.borrow().joinings.clone())];
        let [late, overtaken, repeated, lost] =
            [0.1, 0.2, 0.1, 0.2].map(|most| if rng.random() { most } else { 0.0 });
        world.weather =
            Weather { late, late_ms: 50, overtaken, repeated, lost, ..Weather::default() };
        let (seen, secrets, marks) = Default::default();
        Self { world, truth, accounts, owners, seen, secrets, backups, marks }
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
            (10, _) => {
                let joinings = self.truth.borrow().joinings.clone();
                self.backups.push((self.world.back_up(), joinings));
            }
            (11..=12, _) => {
                *self.marks.entry("the cluster was restored").or_default() += 1;
                let at = self.world.rng.random_range(0..self.backups.len());
                let (backup, joinings) = &self.backups[at];
                self.world.restore(backup);
                self.truth.borrow_mut().go_back_to(joinings);
            }
            (13, _) => {
                let people = NAMES.sample(&mut self.world.rng, 3);
                let people = people.map(|name| Person::Name((*name).to_owned())).collect();
                self.change(who, ChatCommand::CreateGroup { title: format!("g{number}"), people });
            }
            (14..=15, Some(group)) if !group.left => {
                self.change(who, ChatCommand::LeaveGroup(ChatRef::Id(group.chat)));
            }
            (_, Some(group)) => self.add_or_remove(group),
            (_, None) => {}
        }
    }

    /// A device of the group's admin adds someone whom it does not list, or removes one whom it does.
    fn add_or_remove(&mut self, group: &ChatInfo) {
        let admin = group.members.iter().find(|member| member.admin).map(|member| member.account);
        let mut devices = self.devices(World::is_up);
        devices.retain(|who| Some(self.account(*who)) == admin);
        let Some(&who) = devices.choose(&mut self.world.rng) else { return };
        let account = self.accounts[self.world.rng.random_range(0..NAMES.len())];
        let (chat, people) = (ChatRef::Id(group.chat), vec![Person::Account(account)]);
        if !lists(group, account) {
            self.change(who, ChatCommand::AddToGroup { chat, people });
            return;
        }
        let seat = (group.chat, account);
        let before = self.latest(seat);
        if self.change(who, ChatCommand::RemoveFromGroup { chat, people })
            && self.latest(seat) == before
        {
            // The account was out at the store already, and the log does not show the wish.
            self.truth.borrow_mut().latest.remove(&seat);
        }
    }

    /// Says whether it succeeded. Some of the devices that are awake then catch up.
    fn change(&mut self, who: Who, command: ChatCommand) -> bool {
        self.world.note(format_args!("d{} changes a group", who.0));
        let before = self.truth.borrow().latest.clone();
        let is_done = self.world.call(who, Command::Chat(command)).is_ok();
        let mut changes = self.truth.borrow().latest.clone();
        changes.retain(|seat, change| before.get(seat) != Some(change));
        for (seat, (seq, is_in)) in changes {
            self.world.note(format_args!("* at {seq}, {seat:?} is in: {is_in}"));
            if is_in {
                self.let_in(seat);
            } else {
                self.show_going(seat, seq);
            }
        }
        is_done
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
        let read = Read { chat, after: seq - 1, until: seq, from, filter, limit: 1 };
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

    /// Every group has the members that its users last chose, unless it may have lost a joining for good.
    fn check_members(&mut self) -> Checked {
        let mut latest = self.truth.borrow().latest.clone();
        latest.retain(|(chat, _), _| !self.truth.borrow().may_lack_joinings(chat));
        for who in self.devices(|_, _| true) {
            let (me, groups) = (self.account(who), self.groups(who));
            for (&(chat, _), _) in latest.iter().filter(|(seat, it)| seat.1 == me && it.1) {
                let group = groups.iter().find(|group| group.chat == chat);
                let group = group.ok_or(format!("P4: d{} lacks {chat:?}", who.0))?;
                let mut others = latest.iter().filter(|(seat, _)| seat.0 == chat);
                if let Some(it) = others.find(|(seat, it)| lists(group, seat.1) != it.1) {
                    return Err(format!("P4: d{} has {group:?}, against {it:?}", who.0));
                }
                let status = self.world.send(who, &chat.to_string(), "last").status;
                if status != SendStatus::Saved {
                    return Err(format!("P4: d{} can't send to {chat:?}: {status:?}", who.0));
                }
            }
        }
        Ok(())
    }

    /// In the other groups, all who can send list the same members, and the rest are told the cause.
    fn check_agreement(&mut self) -> Checked {
        let mut lists = BTreeMap::new();
        for who in self.devices(|_, _| true) {
            for ChatInfo { chat, members, left, .. } in self.groups(who) {
                if left || !self.truth.borrow().may_lack_joinings(&chat) {
                    continue;
                }
                let is_in = self.latest((chat, self.account(who))).is_some_and(|it| it.1);
                let members = Vec::from_iter(members.iter().map(|it| (it.account, it.admin)));
                let status = self.world.send(who, &chat.to_string(), "last").status;
                if status == SendStatus::Saved {
                    self.check_list(who, chat, &members)?;
                }
                match status {
                    SendStatus::Saved
                        if *lists.entry(chat).or_insert(members.clone()) == members => {}
                    // It has gone, and the log that told it so is lost.
                    SendStatus::Refused(why) if !is_in && why == Denial::NoSuchChat.to_string() => {
                    }
                    SendStatus::Refused(why) if why.starts_with("a restore of the cluster") => {}
                    status => {
                        return Err(format!(
                            "P4: d{} lists {members:?} in {chat:?}: {status:?}",
                            who.0
                        ));
                    }
                }
            }
        }
        Ok(())
    }

    /// A list may be wrong only about someone whose own joining is in doubt, or lack one who has returned.
    fn check_list(&self, who: Who, chat: ChatId, members: &[(AccountId, bool)]) -> Checked {
        let truth = self.truth.borrow();
        for (seat, (_, is_in)) in
            truth.latest.iter().filter(|(seat, _)| seat.0 == chat && !truth.in_doubt.contains(seat))
        {
            let is_listed = members.iter().any(|it| it.0 == seat.1);
            if *is_in && !is_listed && !truth.vacated.contains(seat) {
                return Err(format!("P4: d{} sends without {seat:?}, who never went", who.0));
            }
            if !*is_in && is_listed {
                return Err(format!("P4: d{} sends to {seat:?}, who has gone", who.0));
            }
        }
        Ok(())
    }

    fn latest(&self, seat: Seat) -> Option<(u64, bool)> {
        self.truth.borrow().latest.get(&seat).copied()
    }

    fn account(&self, who: Who) -> AccountId {
        self.accounts[self.owners[&who]]
    }

    fn devices(&self, fit: impl Fn(&World, Who) -> bool) -> Vec<Who> {
        self.owners.keys().copied().filter(|who| fit(&self.world, *who)).collect()
    }

    fn groups(&mut self, who: Who) -> Vec<ChatInfo> {
        match self.world.call(who, Command::Chat(ChatCommand::List)) {
            Ok(Reply::Chat(ChatReply::Chats(all))) => all,
            other => panic!("d{} lists nothing: {other:?}", who.0),
        }
    }
}

impl Truth {
    /// Only the admin can repeat a joining or vouch for one, and a new admin need not have seen it.
    fn may_lack_joinings(&self, chat: &ChatId) -> bool {
        self.handed_on.contains(chat) && self.set_back.contains(chat)
    }

    fn go_back_to(&mut self, kept: &Joinings) {
        let lost = self.joinings.iter().filter(|(chat, seq)| kept.get(chat) != Some(seq));
        self.set_back.extend(lost.map(|(chat, _)| chat));
        let lost = self.joined.iter().filter(|(seat, seq)| kept.get(&seat.0) < Some(seq));
        self.in_doubt.extend(lost.map(|(seat, _)| seat));
    }

    /// No one who was shown an admin's leaving brings back an account that had gone before it. This is
    /// judged at the repeat, since a leaver who is seated again has left again by the story's end.
    fn watch_succession(&mut self, entry: &Entry, seq: u64) {
        let chat = entry.chat;
        match &entry.body {
            &Body::LeaveAt { record_seq, .. } => {
                let Some(roster) = self.rosters.get(&(chat, record_seq)) else { return };
                let is_admin = roster.iter().any(|it| it.admin && it.account == entry.account);
                // One who has gone before may have the post only by a restore, and know too little.
                if is_admin && !self.vacated.contains(&(chat, entry.account)) {
                    let seated = roster.iter().map(|seat| seat.account).collect();
                    self.farewells.insert(chat, Farewell { seq, seated });
                }
            }
            Body::Key(record) => {
                self.rosters.insert((chat, seq), record.roster.clone());
                let Some(left) = self.farewells.get(&chat).filter(|left| {
                    is_stamped(entry)
                        && left.seq < seq
                        && left.seq >> ERA_SHIFT == seq >> ERA_SHIFT
                        && left.seated.contains(&entry.account)
                }) else {
                    return;
                };
                let back = record.added.iter().find(|account| {
                    let latest = self.latest.get(&(chat, **account));
                    !left.seated.contains(account)
                        && latest.is_some_and(|(went, is_in)| !is_in && *went < left.seq)
                });
                if let Some(back) = back {
                    let why =
                        format!("P6: {back:?} had gone from {chat:?}, and is seated at {seq}");
                    self.reseated.get_or_insert(why);
                }
            }
            _ => {}
        }
    }

    fn watch(&mut self, frame: &Frame<'_>) {
        let Frame::Down(FromNode::Answer { result, .. }, Some(Request::Append(append))) = frame
        else {
            return;
        };
        let (Ok(Answer::Saved(saved)), entry) = (result, &append.entry) else { return };
        if let Body::Key(record) = &entry.body
            && (!record.added.is_empty()
                || record.roster.iter().any(|seat| record.restated.contains(&seat.account)))
        {
            let latest = self.joinings.entry(entry.chat).or_default();
            *latest = saved.seq.max(*latest);
        }
        self.watch_succession(entry, saved.seq);
        if is_stamped(entry) {
            return self.repeats += 1;
        }
        let creator = *self.creators.entry(entry.chat).or_insert(entry.account);
        let (added, gone) = match &entry.body {
            Body::Key(record) => {
                let is_in = |it: &&AccountId| record.roster.iter().any(|seat| seat.account == **it);
                let named = record.added.iter().chain(&record.removed).chain(&record.restated);
                named.partition::<Vec<AccountId>, _>(is_in)
            }
            Body::Leave | Body::LeaveAt { .. } => (Vec::new(), vec![entry.account]),
            _ => return,
        };
        if !added.is_empty()
            && self.latest.get(&(entry.chat, entry.account)).is_some_and(|(_, is_in)| !is_in)
        {
            self.set_back.insert(entry.chat);
            self.in_doubt.extend(added.iter().map(|account| (entry.chat, *account)));
        }
        for account in &added {
            let joined = self.joined.entry((entry.chat, *account)).or_default();
            *joined = saved.seq.max(*joined);
        }
        self.vacated.extend(gone.iter().map(|account| (entry.chat, *account)));
        self.handed_on.extend(gone.contains(&creator).then_some(entry.chat));
        for (accounts, is_in) in [(added, true), (gone, false)] {
            for account in accounts {
                let latest = self.latest.entry((entry.chat, account)).or_default();
                *latest = (saved.seq, is_in).max(*latest);
            }
        }
    }
}

fn is_stamped(entry: &Entry) -> bool {
    entry.id.0.starts_with(&[0xff; 3])
}

fn lists(group: &ChatInfo, account: AccountId) -> bool {
    group.members.iter().any(|member| member.account == account)
}
