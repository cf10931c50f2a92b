//! A story of its own: people chat while the cluster is rolled back with no word to anyone, and
//! while their homes are put back from copies or used in two places by turns.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::{
    ChatCommand, ChatEvent, ChatRef, ChatReply, Command, Event, MemoryStorage, Reply, SendStatus,
    Warning,
};
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_replica::MemoryDisk;
use lanternpost_wire::{Body, ChatId, MessageId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::groups::{self, Deeds};
use super::{Checked, Marks, Passed, audit};
use crate::{Backup, SendOrder, Setup, Weather, Who, World};

const NAMES: [&str; 3] = ["ada", "bob", "cyd"];
/// The time that devices have to agree, once all are awake.
const AGREE_MS: u64 = 30_000;

/// Send number `n` has the text `mn`.
struct Send {
    who: Who,
    chat: ChatId,
    key: Option<String>,
    /// Its id, if it was called saved.
    saved: Option<MessageId>,
    /// How often the cluster had lost data by then.
    losses: u64,
}

struct Device {
    person: usize,
    keys: HolderKeys,
    /// It must show as new each message from this send on.
    live_since: usize,
    /// Where in its events it last forgot what it had shown.
    life_began: usize,
    copy: Option<OtherHome>,
    /// How many of its sends have been saved, by any copy of its home.
    saved: usize,
    /// Whether its home was ever replaced by another copy.
    was_copied: bool,
}

/// Another copy of a device's home.
struct OtherHome {
    storage: MemoryStorage,
    /// As [`Device::saved`] was when it was made.
    saved: usize,
    was_stopped: bool,
}

/// The cluster as it once was.
enum Past {
    Disks(Vec<MemoryDisk>),
    Backup(Box<Backup>),
}

struct Story {
    world: World,
    accounts: Vec<AccountId>,
    /// The members and admins of the last one change.
    groups: Vec<ChatId>,
    deeds: Rc<RefCell<Deeds>>,
    devices: BTreeMap<Who, Device>,
    sends: Vec<Send>,
    past: Option<(Past, usize)>,
    losses: u64,
    /// Whether its rollbacks are of the kind that loses more than logs skip.
    reuses_places: bool,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed);
    story.world.check_current(true);
    for _ in 0..story.world.rng.random_range(20..60) {
        story.act()?;
        if story.world.chance(0.25) {
            story.change_group();
        }
        let most_ms = *[1, 20, 300].choose(&mut story.world.rng).unwrap_or(&1);
        let pause_ms = story.world.rng.random_range(0..most_ms);
        story.world.run_for(pause_ms);
    }
    story.world.weather = Weather::default();
    story.everyone().into_iter().for_each(|who| story.wake(who));
    story.world.admit_lost_pushes();
    story.world.run_for(AGREE_MS);
    for who in story.everyone() {
        story.check_holds_all(who)?;
        story.check_shown(who)?;
    }
    if !story.reuses_places {
        story.check_seqs()?;
    }
    let devices = story.devices.iter().map(|(who, it)| (*who, story.accounts[it.person])).collect();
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
        let deeds = Deeds::watch(&mut world);
        let (accounts, groups, devices, sends, marks) = Default::default();
        let mut story = Self {
            world,
            accounts,
            groups,
            deeds,
            devices,
            sends,
            past: None,
            reuses_places: seed.is_multiple_of(2),
            losses: 0,
            marks,
        };
        for (person, name) in NAMES.into_iter().enumerate() {
            let who = story.world.sign_up(name).0;
            story.accounts.push(story.world.keys(who).0);
            story.enter(who, person);
        }
        let laptop = story.world.link(&[Who(0)]);
        story.enter(laptop, 0);
        for title in ["first", "second", "third"] {
            story.groups.push(story.world.create_group(Who(0), title, &NAMES[1..]));
        }
        story.everyone().into_iter().for_each(|who| story.world.sync(who));
        let [late, overtaken, repeated, lost] =
            [0.1, 0.2, 0.1, 0.2].map(|most| if rng.random() { most } else { 0.0 });
        story.world.weather =
            Weather { late, late_ms: 50, overtaken, repeated, lost, ..Weather::default() };
        story
    }

    fn enter(&mut self, who: Who, person: usize) {
        let keys = self.world.keys(who).1;
        let (live_since, life_began, saved) = Default::default();
        let device =
            Device { person, keys, live_since, life_began, copy: None, saved, was_copied: false };
        self.devices.insert(who, device);
    }

    fn act(&mut self) -> Checked {
        let who = self.pick(&self.everyone());
        match self.world.rng.random_range(0..28) {
            0..=9 => self.send_anywhere(who)?,
            10..=11 => self.repeat_a_key(who)?,
            12..=13 => self.world.stop(who),
            14 => self.world.crash(who),
            15..=17 => self.sync(who)?,
            18..=22 => self.lose_data()?,
            23..=25 => self.swap_homes(who)?,
            26 => self.lose_cache(who)?,
            _ => {
                self.wake(who);
                self.world.call(who, Command::Rotate).ok();
            }
        }
        Ok(())
    }

    /// Someone leaves the last group, or one of its admins changes it.
    fn change_group(&mut self) {
        let (mut who, chat) = (self.pick(&self.everyone()), self.groups[self.groups.len() - 1]);
        let group = self.world.is_up(who).then(|| groups::group(&mut self.world, who, chat));
        let drawn = group
            .flatten()
            .and_then(|it| groups::draw_change(&mut self.world, &it, &self.accounts));
        let Some((admin, mut command)) = drawn else { return };
        if self.world.chance(0.15) {
            command = ChatCommand::LeaveGroup(chat.into());
        } else {
            let mut devices = self.everyone();
            devices.retain(|who| self.accounts[self.devices[who].person] == admin);
            who = self.pick(&devices);
        }
        self.world.note(format_args!("d{} changes {chat:?}", who.0));
        if self.world.is_up(who) && self.world.call(who, Command::Chat(command)).is_ok() {
            self.deeds.borrow_mut().note_done(who);
        }
    }

    /// Notes the cluster as it is, or goes back to that. Those who sleep meanwhile may find each
    /// conversation as long as they left it.
    fn lose_data(&mut self) -> Checked {
        let Some((past, sends)) = self.past.take() else {
            let past = match self.world.chance(0.8) {
                true => Past::Disks(self.world.copy_disks()),
                false if self.world.chance(0.5) => Past::Backup(self.world.back_up().into()),
                false => Past::Backup(self.world.back_up_as_follower().into()),
            };
            self.past = Some((past, self.sends.len()));
            return Ok(());
        };
        let mut sleepers = self.everyone();
        sleepers.retain(|_| self.world.chance(0.5));
        // The others may sleep through changes to a group, and then make some that cross those.
        let (mut unaware, crosses) = (self.everyone(), self.world.chance(0.3));
        unaware.retain(|who| crosses && !sleepers.contains(who) && self.world.is_up(*who));
        unaware.iter().for_each(|who| self.world.stop(*who));
        (0..4).filter(|_| crosses).for_each(|_| self.change_group());
        sleepers.iter().for_each(|who| self.world.stop(*who));
        self.losses += 1;
        match past {
            Past::Disks(disks) => {
                self.mark("the cluster was rolled back");
                match self.reuses_places {
                    true => self.world.roll_back(disks),
                    false => self.world.roll_back_and_skip(disks),
                }
            }
            Past::Backup(backup) => {
                self.mark("the cluster was restored");
                self.world.restore(&backup);
                self.world.run_for(8_000);
            }
        }
        unaware.iter().for_each(|who| self.world.restart(*who));
        (0..4).filter(|_| crosses).for_each(|_| self.change_group());
        let lost: Vec<_> = self.sends[sends..].iter().map(|send| (send.who, send.chat)).collect();
        if self.world.chance(0.6) {
            for (who, chat) in lost.into_iter().filter(|(who, _)| !sleepers.contains(who)) {
                self.mark("a lost message was made up for while a reader slept");
                self.send(who, chat, None, self.sends.len())?;
            }
        }
        Ok(())
    }

    /// Copies a home, or goes on with the other copy. The one that was in use may come back later.
    fn swap_homes(&mut self, who: Who) -> Checked {
        if self.world.chance(0.7) {
            self.world.stop(who);
        }
        let (saved, was_stopped) = (self.devices[&who].saved, self.world.has_stopped(who));
        let storage = self.world.storage(who).snapshot();
        let used = OtherHome { storage, saved, was_stopped };
        let Some(copy) = self.device(who).copy.replace(used) else { return Ok(()) };
        if self.world.chance(0.5) {
            self.mark("a home was rewound");
            self.device(who).copy = None;
        } else {
            self.mark("a home was cloned");
        }
        self.world.crash(who);
        *self.world.storage(who) = copy.storage;
        self.begin_life(who)?;
        self.device(who).was_copied = true;
        self.send_anywhere(who)?;
        // A copy of a running home has that run, and a loss may take the evidence with it.
        if copy.was_stopped && copy.saved < saved && self.losses == 0 {
            self.sync(who)?;
            if !self.was_told_of_a_copy(who) {
                return Err(format!("P8: d{} was not told that its home is a copy", who.0));
            }
            self.mark("a user was told that a home is a copy");
        }
        Ok(())
    }

    fn lose_cache(&mut self, who: Who) -> Checked {
        self.mark("a device lost its cache");
        self.world.stop(who);
        self.world.storage(who).clear_cache();
        self.begin_life(who)?;
        self.send_anywhere(who)?;
        self.sync(who)?;
        self.device(who).live_since = self.sends.len();
        Ok(())
    }

    fn begin_life(&mut self, who: Who) -> Checked {
        self.check_shown(who)?;
        self.deeds.borrow_mut().note_forgotten(who);
        let (seen, sends) = (self.world.events(who).len(), self.sends.len());
        let device = self.device(who);
        (device.life_began, device.live_since) = (seen, sends);
        Ok(())
    }

    fn send_anywhere(&mut self, who: Who) -> Checked {
        let me = self.accounts[self.devices[&who].person];
        let direct = self.accounts.iter().map(|other| ChatId::direct(&me, other));
        let chats: Vec<_> = direct.chain(self.groups.repeat(2)).collect();
        let (chat, number) = (self.pick(&chats), self.sends.len());
        let key = self.world.chance(0.3).then(|| format!("k{number}"));
        self.send(who, chat, key, number)
    }

    /// Sends under an earlier key: the same text, or another.
    fn repeat_a_key(&mut self, who: Who) -> Checked {
        let mut keyed: Vec<_> = (0..self.sends.len()).collect();
        keyed.retain(|&n| self.sends[n].who == who && self.sends[n].key.is_some());
        let Some(&first) = keyed.choose(&mut self.world.rng) else { return Ok(()) };
        let Send { chat, ref key, losses, .. } = self.sends[first];
        let (key, is_same) = (key.clone(), self.world.chance(0.6));
        if is_same && losses < self.losses {
            self.mark("a key was repeated after a loss");
        }
        self.send(who, chat, key, if is_same { first } else { self.sends.len() })
    }

    /// Sends the text of send `number`, which may be a new one. If that is called saved, the store
    /// must hold it, and the sender must come to have that very text there (P1).
    fn send(&mut self, who: Who, chat: ChatId, key: Option<String>, number: usize) -> Checked {
        self.wake(who);
        self.world.note(format_args!("d{} sends m{number} to {chat:?} under {key:?}", who.0));
        if number == self.sends.len() {
            self.sends.push(Send { who, chat, key: key.clone(), saved: None, losses: self.losses });
        }
        let me = self.accounts[self.devices[&who].person];
        let peer = self.accounts.iter().find(|other| ChatId::direct(&me, other) == chat);
        let by = peer.map_or(ChatRef::Id(chat), |peer| ChatRef::Account(*peer));
        let (is_keyed, content) = (key.is_some(), format!("m{number}").into());
        let reply =
            self.world.call(who, Command::Chat(ChatCommand::Send { chat: by, content, key }));
        let id = match reply {
            Ok(Reply::Chat(ChatReply::Sent(sent))) if sent.status == SendStatus::Saved => sent.id,
            other => {
                if let Ok(Reply::Chat(told)) = other {
                    self.world.note(format_args!("d{} is told {told:?}", who.0));
                }
                self.mark("a send was not saved");
                return Ok(());
            }
        };
        if is_keyed && !self.stored(who)?.get(&chat).is_some_and(|ids| ids.contains(&id)) {
            return Err(format!("P1: m{number} was called saved, and the store lacks it"));
        }
        let is_first = self.sends[number].saved.replace(id).is_none();
        let rival =
            |send: &&Send| (send.saved, send.chat, send.losses) == (Some(id), chat, self.losses);
        if self.sends.iter().filter(rival).count() > 1 {
            return Err(format!("P1: m{number} and another text were called saved as one message"));
        }
        self.device(who).saved += usize::from(is_first);
        Ok(())
    }

    /// A device that says that it is current has all that the store had when it was asked.
    fn sync(&mut self, who: Who) -> Checked {
        self.wake(who);
        let stored = self.stored(who)?;
        self.world.admit_lost_pushes();
        match self.world.call(who, Command::Sync) {
            Ok(_) => self.check_holds(who, &stored),
            Err(_) => Ok(()),
        }
    }

    fn check_holds_all(&mut self, who: Who) -> Checked {
        let stored = self.stored(who)?;
        self.check_holds(who, &stored)?;
        if let Err(why) = self.world.call(who, Command::Sync) {
            return Err(format!("P4: d{} is never current: {why}", who.0));
        }
        let shown: BTreeSet<_> = self.shown(who).into_iter().map(|(_, id)| id).collect();
        let is_first = |n: usize, id| self.sends[..n].iter().all(|send| send.saved != Some(id));
        for (n, send) in self.sends.iter().enumerate().skip(self.devices[&who].live_since) {
            if let Some(id) = send.saved.filter(|id| send.who != who && is_first(n, *id))
                && stored.get(&send.chat).is_some_and(|ids| ids.contains(&id))
                && !shown.contains(&id)
            {
                return Err(format!("P9: d{} has m{n} in history, but never showed it", who.0));
            }
        }
        Ok(())
    }

    fn check_holds(&mut self, who: Who, stored: &BTreeMap<ChatId, Vec<MessageId>>) -> Checked {
        for (&chat, ids) in stored {
            let history = ChatCommand::History { chat: chat.into(), after: 0, limit: usize::MAX };
            let held = match self.world.call(who, Command::Chat(history)) {
                Ok(Reply::Chat(ChatReply::Messages(held))) => held,
                _ => Vec::new(),
            };
            let is_readable = |id: &&MessageId| {
                held.iter().any(|message| message.id == **id && message.content.text().is_some())
            };
            if let Some(id) = ids.iter().find(|id| !is_readable(id)) {
                return Err(format!("P5: d{} lacks {id:?} of {chat:?}, or can't read it", who.0));
            }
        }
        Ok(())
    }

    /// C6. A message that was saved again under its key may be held at its lost place.
    fn check_seqs(&self) -> Checked {
        let mut seqs = BTreeMap::new();
        for event in self.devices.keys().flat_map(|who| self.world.events(*who)) {
            if let Event::Chat(ChatEvent::Message(message)) = event
                && let Some(n) = super::safety::send_number(message)
                && self.sends[n].key.is_none()
                && *seqs.entry(n).or_insert(message.seq) != message.seq
            {
                return Err(format!("C6: m{n} has the seqs {} and {}", seqs[&n], message.seq));
            }
        }
        Ok(())
    }

    /// P8. A key that is repeated after a loss sends its message anew, at any later time.
    fn check_shown(&self, who: Who) -> Checked {
        let (mut ids, mut order) = (BTreeSet::new(), SendOrder::default());
        for (n, id) in self.shown(who) {
            let send = &self.sends[n];
            if !ids.insert((id, send.chat)) {
                return Err(format!("P8: d{} showed m{n} twice", who.0));
            }
            // Each send ends before the next begins.
            if let Err(late) = order.show(send.who, send.chat, n, Some(n))
                && send.saved.is_some()
                && send.key.is_none()
            {
                return Err(format!("{late}: m{} before m{n} (d{})", late.by, who.0));
            }
        }
        if self.was_told_of_a_copy(who) && !self.devices[&who].was_copied {
            return Err(format!("P8: d{} was told of a copy that there never was", who.0));
        }
        Ok(())
    }

    /// The sends that `who` has shown as new since it last forgot.
    fn shown(&self, who: Who) -> Vec<(usize, MessageId)> {
        let shown = self.life(who).iter().filter_map(|event| match event {
            Event::Chat(ChatEvent::Message(message)) => {
                Some((super::safety::send_number(message)?, message.id))
            }
            _ => None,
        });
        shown.collect()
    }

    fn was_told_of_a_copy(&self, who: Who) -> bool {
        self.life(who).iter().any(|event| matches!(event, Event::Warning(Warning::HomeCopied)))
    }

    fn life(&self, who: Who) -> &[Event] {
        &self.world.events(who)[self.devices[&who].life_began..]
    }

    /// The messages that the store holds for the account of `who`.
    fn stored(&mut self, who: Who) -> Checked<BTreeMap<ChatId, Vec<MessageId>>> {
        self.end_quarantine(who);
        let Device { person, keys, .. } = &self.devices[&who];
        let logs = audit::logs_of(&mut self.world, self.accounts[*person], keys)?;
        let messages = |log: Vec<lanternpost_wire::Stored>| {
            let entries = log.into_iter().map(|stored| stored.entry);
            entries.filter(|it| matches!(it.body, Body::Message { .. })).map(|it| it.id).collect()
        };
        Ok(logs.into_iter().map(|(chat, log)| (chat, messages(log))).collect())
    }

    /// Connects the devices of an account that is in quarantine, which must end it.
    fn end_quarantine(&mut self, who: Who) {
        let (person, keys) = (self.devices[&who].person, self.devices[&who].keys.clone());
        let (account, end_ms) = (self.accounts[person], self.world.now_ms() + AGREE_MS);
        let mut own = self.everyone();
        own.retain(|it| self.devices[it].person == person);
        while self.world.attendance(account, &keys).quarantine.is_some()
            && self.world.now_ms() < end_ms
        {
            self.mark("an account waited in quarantine");
            own.iter().for_each(|it| self.wake(*it));
            self.world.run_for(1_000);
        }
    }

    fn wake(&mut self, who: Who) {
        if !self.world.is_up(who) {
            self.world.restart(who);
        }
    }

    fn everyone(&self) -> Vec<Who> {
        self.devices.keys().copied().collect()
    }

    fn device(&mut self, who: Who) -> &mut Device {
        self.devices.get_mut(&who).expect("every device of the story is listed")
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.world.rng.random_range(0..items.len())]
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }
}
