//! A story of its own: an account goes on with its life between one-off backups and restores. It
//! links and removes devices, replaces its shares and loses caches, while nodes fail, and removed
//! devices come first to the restored cluster.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChangeStatus, Command, Reply, SendStatus, Status};
use lanternpost_identity::{AccountId, DeviceId, Journal, MemoryKv};
use lanternpost_wire::{Answer, Request};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{Checked, Marks, Passed};
use crate::{Backup, Setup, Weather, Who, World};

/// The time that devices have to agree, once all are awake.
const AGREE_MS: u64 = 30_000;
/// The time that they have to merge a fact which comes back even later.
const MERGE_MS: u64 = 1_000;
const MOST_DEVICES: usize = 5;
/// What ada and bob call each of their two conversations.
const CHATS: [[&str; 2]; 2] = [["@bob", "@ada"], ["club", "club"]];

/// Something that the user was told is done, and that no restore may undo.
enum Deed {
    Linked(DeviceId),
    Removed(Who, DeviceId),
    /// The shares are at least this set.
    Replaced(usize),
}

struct Story {
    world: World,
    account: AccountId,
    bob: Who,
    /// The devices in the owner's hands.
    owned: BTreeMap<Who, DeviceId>,
    /// Those that the owner has asked to remove.
    stolen: Vec<Who>,
    /// Every set of shares that may have been in force, oldest first.
    shares: Vec<Vec<String>>,
    /// Each with the device that did it, for as long as that keeps its cache.
    deeds: Vec<(Who, Deed)>,
    /// Messages whose senders had removed this device.
    secrets: Vec<(Who, String)>,
    /// The messages that the store must have, each with its place in [`CHATS`].
    saved: Vec<(usize, String)>,
    /// The messages that no restore has ever lost.
    always_kept: BTreeSet<String>,
    rebuilt: BTreeSet<Who>,
    backups: Vec<(Backup, Vec<(usize, String)>)>,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed);
    story.world.check_current(true);
    for number in 0..story.world.rng.random_range(20..70) {
        story.act(number);
        let most_ms = *[5, 50, 3_000].choose(&mut story.world.rng).unwrap_or(&0);
        let pause_ms = story.world.rng.random_range(0..most_ms);
        story.world.run_for(pause_ms);
    }
    story.mend();
    story.wait_out_quarantine()?;
    let journal = story.journal(&[0])?;
    story.check_deeds(&journal)?;
    story.check_members(&journal)?;
    story.check_recovery(&journal)?;
    story.check_what_was_shown()?;
    story.marks.insert("a device said \"current\", and was", story.world.current_claims());
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let nodes = [1, 3][rng.random_range(0..2)];
        let setup = Setup { nodes, shards: rng.random_range(1..=4), ..Setup::default() };
        let mut world = World::with(rng.random(), setup);
        let ((first, shares), (bob, _)) = (world.sign_up("ada"), world.sign_up("bob"));
        let mut devices = vec![first];
        for _ in 0..rng.random_range(0..3) {
            devices.push(world.link(&devices));
        }
        world.create_group(bob, "club", &["ada"]);
        CHATS.iter().for_each(|[chat, _]| _ = world.say(first, chat, "first"));
        let saved = vec![(0, "first".to_owned()), (1, "first".to_owned())];
        let owned = devices.iter().map(|who| (*who, world.keys(*who).1.id())).collect();
        let backup =
            if seed.is_multiple_of(2) { world.back_up() } else { world.back_up_as_follower() };
        let (account, backups) = (world.keys(first).0, vec![(backup, saved.clone())]);
        let [late, overtaken, repeated] =
            [0.1, 0.2, 0.1].map(|most| if rng.random() { most } else { 0.0 });
        world.weather = Weather { late, late_ms: 50, overtaken, repeated, ..Weather::default() };
        let (shares, (stolen, deeds, secrets, marks)) = (vec![shares], Default::default());
        let (always_kept, rebuilt) = Default::default();
        Self {
            world,
            account,
            bob,
            owned,
            stolen,
            shares,
            deeds,
            secrets,
            saved,
            always_kept,
            rebuilt,
            backups,
            marks,
        }
    }

    fn act(&mut self, number: usize) {
        let mut all: Vec<_> = self.owned.keys().copied().chain([self.bob]).collect();
        all.shuffle(&mut self.world.rng);
        let who = all[0];
        if !self.world.is_up(who) {
            return self.world.restart(who);
        }
        all.retain(|it| *it != self.bob && self.world.is_up(*it));
        match self.world.rng.random_range(0..12) {
            0 if number.is_multiple_of(3) => {
                self.backups.push((self.world.back_up(), self.saved.clone()))
            }
            0 => self.backups.push((self.world.back_up_as_follower(), self.saved.clone())),
            1 => self.restore(),
            2 => {
                // It falls in the middle of what comes next.
                let (at_ms, (backup, saved)) =
                    (self.world.rng.random_range(0..80), self.any_backup());
                self.mark("a restore fell in the middle of a command");
                self.world.after(at_ms, move |world| world.restore(&backup));
                self.step(who, all, number);
                self.world.run_for(at_ms);
                self.go_back_to(saved);
            }
            _ => self.step(who, all, number),
        }
    }

    /// `all` are the account's devices that are awake, and begin with `who` if that is one.
    fn step(&mut self, who: Who, all: Vec<Who>, number: usize) {
        match self.world.rng.random_range(0..27) {
            0..=6 => self.send(who, format!("m{number}")),
            7..=10 => self.world.crash(who),
            11..=13 => self.fail_a_node(),
            14..=15 => self.thief_acts(number),
            16 => {
                self.mark("a device lost its cache");
                self.deeds.retain(|(doer, _)| *doer != who);
                self.rebuilt.insert(who);
                self.world.rebuild(who);
            }
            _ if who == self.bob => self.send(who, format!("m{number}")),
            17..=19 if self.owned.len() < MOST_DEVICES => {
                if let Some((new, id)) = self.link(&all) {
                    self.mark("a device was linked");
                    self.owned.insert(new, id);
                    self.deeds.push((who, Deed::Linked(id)));
                }
            }
            20..=22 => self.remove(all),
            23 => self.replace_shares(who),
            24 => {
                let grant = Some(self.world.rng.random_range(1..=2));
                self.change(&all, Command::SetPolicy { grant, revoke: None });
            }
            _ => _ = self.change(&all, Command::Rotate),
        }
    }

    fn send(&mut self, who: Who, text: String) {
        let chat = self.world.rng.random_range(0..CHATS.len());
        for (doer, deed) in &self.deeds {
            if let (true, Deed::Removed(stolen, _)) = (*doer == who, deed) {
                self.secrets.push((*stolen, text.clone()));
            }
        }
        self.always_kept.insert(text.clone());
        let key = text.ends_with(['0', '2', '4', '6', '8']).then_some(text.as_str());
        let ticket =
            self.world.start_send_under(who, CHATS[chat][usize::from(who == self.bob)], &text, key);
        if let Ok(Reply::Chat(lanternpost_client::ChatReply::Sent(sent))) =
            self.world.finish(ticket)
            && sent.status == SendStatus::Saved
        {
            self.saved.push((chat, text));
        }
    }

    /// Has `signers` sign in turn while the change is pending. Gives the last one, if it is through.
    fn change(&mut self, signers: &[Who], mut command: Command) -> Option<(Who, ChangeStatus)> {
        for who in signers {
            let outcome = self.world.call(*who, command);
            self.world.note(format_args!("* d{}'s change ends as {outcome:?}", who.0));
            match outcome {
                Ok(Reply::Change(ChangeStatus::Pending(id))) => command = Command::Sign(id),
                Ok(Reply::Change(status)) => return Some((*who, status)),
                _ => break,
            }
        }
        None
    }

    fn link(&mut self, signers: &[Who]) -> Option<(Who, DeviceId)> {
        let new = self.world.add_device();
        let link = Command::Link { name: "ada".to_owned(), label: String::new() };
        let has_joined = match self.world.call(new, link) {
            Ok(Reply::Linking(it)) => {
                self.change(signers, Command::Approve { code: it.code }).is_some()
                    && self.world.call(new, Command::Joined).is_ok()
            }
            _ => false,
        };
        if !has_joined {
            self.world.crash(new);
        }
        has_joined.then(|| (new, self.world.keys(new).1.id()))
    }

    fn remove(&mut self, mut signers: Vec<Who>) {
        let others: Vec<_> = self.owned.keys().copied().filter(|it| *it != signers[0]).collect();
        let Some(&target) = others.choose(&mut self.world.rng) else { return };
        let Some(id) = self.owned.remove(&target) else { return };
        self.world.note(format_args!("* d{} is stolen", target.0));
        self.world.crash(target);
        self.stolen.push(target);
        signers.retain(|it| *it != target);
        if let Some((doer, ChangeStatus::Confirmed)) =
            self.change(&signers, Command::Remove(vec![id]))
        {
            self.mark("a removal was confirmed");
            self.deeds.push((doer, Deed::Removed(target, id)));
        }
    }

    fn replace_shares(&mut self, who: Who) {
        let old = &self.shares[self.shares.len() - 1];
        let (replace, new) = self.world.replacement(old, Default::default());
        let outcome = self.world.call(who, replace);
        self.world.note(format_args!("* d{} replaces the shares: {outcome:?}", who.0));
        if outcome.is_ok() {
            self.mark("the shares were replaced");
            self.deeds.push((who, Deed::Replaced(self.shares.len())));
        }
        if outcome.is_ok() || outcome.is_err_and(|why| why.is_passing()) {
            self.shares.push(new);
        }
    }

    fn restore(&mut self) {
        self.mark("the cluster was restored");
        for who in self.owned.keys().copied().chain([self.bob]) {
            if self.world.chance(0.5) {
                self.world.crash(who);
            }
        }
        let (backup, saved) = self.any_backup();
        self.world.restore(&backup);
        self.go_back_to(saved);
        if self.world.chance(0.5) {
            self.world.run_for(3_000);
            self.thief_acts(0);
        }
    }

    fn go_back_to(&mut self, saved: Vec<(usize, String)>) {
        self.always_kept.retain(|text| saved.iter().any(|(_, it)| it == text));
        self.saved = saved;
    }

    fn any_backup(&mut self) -> (Backup, Vec<(usize, String)>) {
        self.backups[self.world.rng.random_range(0..self.backups.len())].clone()
    }

    /// A stolen device does what the program lets it, and may first forget that it was removed.
    fn thief_acts(&mut self, number: usize) {
        let Some(&who) = self.stolen.choose(&mut self.world.rng) else { return };
        if self.world.chance(0.7) {
            self.world.storage(who).clear_cache();
        }
        self.world.restart(who);
        self.world.call(who, Command::Sync).ok();
        let has_acted = match self.world.rng.random_range(0..3) {
            0 => self.change(&[who], Command::Rotate).is_some(),
            1 => self.link(&[who]).map(|(accomplice, _)| self.world.crash(accomplice)).is_some(),
            _ => {
                let ticket = self.world.start_send(who, "@bob", &format!("thief {number}"));
                self.world.finish(ticket).ok();
                false
            }
        };
        if has_acted {
            self.mark("a stolen device changed the account");
        }
        self.world.crash(who);
    }

    fn fail_a_node(&mut self) {
        let id = self.world.node_ids().choose(&mut self.world.rng).copied().unwrap_or(1);
        let lasts_ms = self.world.rng.random_range(1..4_000);
        self.mark("a node failed");
        match self.world.rng.random_range(0..3) {
            0 => self.world.kill_node(id),
            1 => self.world.set_frozen(id, true),
            _ => self.world.partition(&[id]),
        }
        self.world.after(lasts_ms, move |world| {
            world.heal();
            world.set_frozen(id, false);
            world.start_node(id);
        });
    }

    fn mend(&mut self) {
        self.world.note(format_args!("* all is mended"));
        self.world.weather = Weather::default();
        self.world.run_for(4_000);
        for who in self.owned.keys().copied().chain([self.bob]) {
            if !self.world.is_up(who) {
                self.world.restart(who);
            }
        }
        self.world.run_for(AGREE_MS);
        // A contact gives back the facts that it holds only when it has something to send.
        CHATS.iter().for_each(|[_, chat]| _ = self.world.start_send(self.bob, chat, "anyone?"));
        self.world.run_for(AGREE_MS);
    }

    /// With all her devices checked in, an owner may still wait for one that she no longer has.
    fn wait_out_quarantine(&mut self) -> Checked {
        let mut waits = false;
        for who in Vec::from_iter(self.owned.keys().copied()) {
            let (keys, status) = (self.world.keys(who).1, self.world.call(who, Command::Status));
            let attendance = self.world.attendance(self.account, &keys);
            if attendance.owes_account
                && matches!(status, Ok(Reply::Status(it)) if it.account_current && !it.removed)
            {
                return Err(format!("S10: d{} has not checked in", who.0));
            }
            waits |= attendance.quarantine.is_some();
        }
        if waits {
            self.mark("a quarantine lasted its three days");
            self.world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
            self.mend();
        }
        Ok(())
    }

    /// What a device has done holds, if the owner still has that device as a member.
    fn check_deeds(&mut self, journal: &Journal) -> Checked {
        let is_kept = |who: &Who| self.owned.get(who).is_some_and(|id| !journal.is_out(*id));
        self.deeds.retain(|(doer, _)| is_kept(doer));
        for (doer, deed) in &self.deeds {
            match *deed {
                Deed::Linked(id) if !journal.is_member(id) && !journal.is_out(id) => {
                    return Err(format!("S8: d{}'s link of {id:?} is not back", doer.0));
                }
                Deed::Removed(who, id) if !journal.is_out(id) => {
                    return Err(format!("S8: d{}'s removal of d{} is not back", doer.0, who.0));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The owner's members agree, and they and the contact write to each other.
    fn check_members(&mut self, journal: &Journal) -> Checked {
        let members = self.owned.iter().filter(|(_, id)| journal.is_member(**id));
        let members: Vec<_> = members.map(|(who, _)| *who).collect();
        self.check_agreement(&members, journal)?;
        for (place, &who) in members.iter().enumerate() {
            // The contact may give a lost fact back only once a member has written to it.
            let has_moved = self.world.status(who).root != journal.root();
            let later = has_moved.then(|| self.journal(&[0, 1])).transpose()?;
            let read = later.as_ref().unwrap_or(journal);
            if let Err(why) = self.check_agreement(&members[..=place], read) {
                // A member then merges that fact, while they are asked or just afterwards.
                self.world.run_for(MERGE_MS);
                let newest = self.journal(&[0, 1])?;
                if !has_moved || newest.root() == read.root() {
                    return Err(why);
                }
                self.mark("a fact was stored while the members were compared");
                self.check_agreement(&members[..=place], &newest)?;
            }
            self.check_chatting(who)?;
        }
        Ok(())
    }

    fn check_agreement(&mut self, members: &[Who], journal: &Journal) -> Checked {
        let mut checks = BTreeSet::new();
        for &who in members {
            let Status { root, key_check, account_current, .. } = self.world.status(who);
            checks.insert(key_check);
            if root != journal.root() || !account_current || key_check.is_none() || checks.len() > 1
            {
                return Err(format!("P4: d{} disagrees: {:?}", who.0, self.world.status(who)));
            }
        }
        Ok(())
    }

    /// The latest shares that are in force read everything, and end any doubt about the members.
    fn check_recovery(&mut self, journal: &Journal) -> Checked {
        let is_in_force = |shares: &Vec<String>| {
            Some(super::people::recovery_key(shares).id()) == journal.recovery_key()
        };
        let set = self.shares.iter().position(is_in_force).ok_or("P10: no shares are in force")?;
        if self.deeds.iter().any(|(_, deed)| matches!(deed, Deed::Replaced(it) if *it > set)) {
            return Err("S8: retired shares are in force".into());
        }
        let heir = self.world.recover(&self.shares[set]);
        self.check_chatting(heir)
    }

    /// The device and the contact write to each other, and both read all that the store has kept.
    fn check_chatting(&mut self, who: Who) -> Checked {
        for (chat, names) in CHATS.iter().enumerate() {
            for (from, name) in [who, self.bob].into_iter().zip(names) {
                let text = format!("from d{} at {}", from.0, self.world.now_ms());
                match self.world.send(from, name, &text).status {
                    SendStatus::Saved => self.saved.push((chat, text)),
                    status => return Err(format!("P10: d{} can't write: {status:?}", from.0)),
                }
            }
            let mut places = BTreeMap::new();
            for (reader, name) in [who, self.bob].into_iter().zip(names) {
                let synced = self.world.call(reader, Command::Sync);
                synced.map_err(|why| format!("P4: d{} is not current: {why}", reader.0))?;
                let history = self.world.history(reader, name);
                for (_, text) in self.saved.iter().filter(|(it, _)| *it == chat) {
                    let held = history.iter().find(|it| it.content.text() == Some(text));
                    let seq = held.ok_or(format!("P5: d{} can't read {text}", reader.0))?.seq;
                    if *places.entry(text).or_insert(seq) != seq {
                        return Err(format!("P2: d{} has {text} at a place of its own", who.0));
                    }
                }
            }
        }
        Ok(())
    }

    fn check_what_was_shown(&mut self) -> Checked {
        for (who, text) in self.secrets.clone() {
            self.world.restart(who);
            if self.world.shown(who).contains(&text) {
                return Err(format!("P6: d{} read {text} from its remover", who.0));
            }
        }
        for who in self.owned.keys().chain([&self.bob]) {
            let mut texts = BTreeSet::new();
            let mut shown = self.world.shown(*who);
            // With no cache, only the store says what is old, and a later restore may bring more back.
            shown.retain(|text| self.always_kept.contains(text) || !self.rebuilt.contains(who));
            shown.retain(|text| text.starts_with('m') && !texts.insert(text.clone()));
            if let Some(text) = shown.first() {
                return Err(format!("P8: d{} showed {text} twice", who.0));
            }
        }
        Ok(())
    }

    /// Reads the facts after each of `starts`. A node may answer from its cache only for 0.
    fn journal(&mut self, starts: &[u64]) -> Checked<Journal> {
        let (account, mut facts) = (self.account, Vec::new());
        let (asker, keys) = self.world.keys(self.bob);
        for &after in starts {
            facts.truncate(after as usize);
            match self.world.ask(1, asker, &keys, Request::Facts { account, after }) {
                Ok(Answer::Facts(page)) if !page.more => facts.extend(page.facts),
                other => return Err(format!("P4: the store does not serve: {other:?}")),
            }
        }
        let mut journal = Journal::new(account);
        journal.insert(&mut MemoryKv::new(), facts);
        Ok(journal)
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }
}
