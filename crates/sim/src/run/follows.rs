//! A story of its own: a backup follows while people act and nodes fail, and then the cluster is
//! lost. The restored store is checked before any device can give it anything back.

mod bucket;

use std::sync::{Arc, Mutex};

use lanternpost_bucket::Cut;
use lanternpost_client::{
    ChangeStatus, ChatCommand, ChatRef, ChatReply, Command, Person, Reply, SendStatus, SignUp,
};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, Claim, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Body, ChatId, ChatState, End, Filter, Read, Role};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub(super) use self::bucket::play as play_bucket;
use super::{Checked, Marks, Passed};
use crate::{Backup, Setup, Ticket, Weather, Who, World};

const NAMES: [&str; 5] = ["ada", "bob", "cyd", "dee", "eve"];
/// The most that a restore may lose while the backup keeps up.
const LOSS_MS: u64 = 2_000;
/// How many copies of the folder are restored without a ledger.
const COPIES: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Follower,
    /// The restore does without a ledger, at a version that has no markers.
    Cold,
    /// The nodes back up to a bucket, and there is no follower.
    Bucket {
        moves_history: bool,
    },
}

struct User {
    name: String,
    who: Who,
    caller: Caller,
    /// A second device, until its removal is begun.
    spare: Option<DeviceId>,
}

/// Why a command was started. People are named by their place in the list of users.
enum Intent {
    Send(usize),
    SignUp(String, Who),
    Found(usize, Vec<usize>),
    RemoveDevice(usize, DeviceId),
    RemoveMember(Seat),
    Confirm(Seat),
    Other,
}

#[derive(Clone, Copy)]
struct Seat {
    chat: ChatId,
    admin: usize,
    member: usize,
}

struct Saved {
    chat: ChatId,
    by: usize,
    seq: u64,
    at_ms: u64,
}

struct Story {
    world: World,
    shards: u16,
    /// At most one node fails at a time, and the follower is left alone. So it must keep up.
    is_mild: bool,
    has_ledger: bool,
    kind: Kind,
    /// Cuts of the bucket that were read while the cluster went on.
    cuts: Arc<Mutex<Vec<Cut>>>,
    /// The folder as it was at earlier moments.
    copies: Vec<Backup>,
    calm_at_ms: u64,
    users: Vec<User>,
    devices: Vec<Who>,
    /// Each group, with its founder.
    groups: Vec<(ChatId, AccountId)>,
    seats: Vec<Seat>,
    pending: Vec<(Ticket, Intent)>,
    saved: Vec<Saved>,
    removed_devices: Vec<(usize, DeviceId)>,
    removed_members: Vec<Seat>,
    /// The follower's folder, while it is not running.
    folder: Option<Backup>,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    if seed % 4 == 3 {
        return super::sleepers::play(seed);
    }
    let mut story = Story::new(seed, Kind::Follower);
    story.churn();
    story.remove_while_unfollowed();
    let (backup, lost_ms) = story.restore()?;
    story.check_removals()?;
    story.check_messages(|shard| held_until(&backup, shard, backup.round_ms()), lost_ms)?;
    story.check_references(backup.behind())?;
    story.marks.insert("a device said \"current\", and was", story.world.current_claims());
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

/// The same story, but the restore has no ledger, and is repeated from copies of the folder.
pub(super) fn play_cold(seed: u64) -> Checked<Passed> {
    let mut story = Story::new(seed, Kind::Cold);
    story.churn();
    let (backup, lost_ms) = story.restore()?;
    story.check_messages(|shard| held_until(&backup, shard, backup.cut_ms()), lost_ms)?;
    story.check_references(backup.behind())?;
    let copies = std::mem::take(&mut story.copies);
    for copy in Vec::from_iter(copies.sample(&mut story.world.rng, COPIES)) {
        story.world.restore_with(copy, None);
        story.world.run_for(3_000);
        story.check_references(copy.behind())?;
        story.mark("a copy was restored");
    }
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

fn held_until(backup: &Backup, shard: ShardId, cut_ms: u64) -> u64 {
    if backup.behind().contains(&shard) { 0 } else { cut_ms }
}

impl Story {
    fn churn(&mut self) {
        self.world.check_current(true);
        for number in 0..self.world.rng.random_range(20..70) {
            match self.world.rng.random_range(0..6) {
                0 => self.fault(),
                _ => self.act(number),
            }
            let most_ms = *[3, 30, 30, 700].choose(&mut self.world.rng).unwrap_or(&1);
            let pause_ms = self.world.rng.random_range(0..most_ms);
            // The worst moment to lose the cluster is that at which a removal is confirmed.
            if self.wait(pause_ms) && self.world.chance(0.2) {
                break;
            }
            if matches!(self.kind, Kind::Bucket { .. }) {
                self.read_bucket();
            } else if self.kind == Kind::Cold && self.folder.is_none() {
                let now = self.world.backup_so_far();
                let is_new = self.copies.last().is_none_or(|it| it.entries() != now.entries());
                self.copies.extend(is_new.then_some(now));
            }
        }
    }

    /// If the story has ended with no follower and no ledger, someone removes a device even so. The backup
    /// stays as it was, so that removal must not be called backed up.
    fn remove_while_unfollowed(&mut self) {
        if self.folder.is_some()
            && !self.has_ledger
            && let Some(user) = self.users.iter().position(|it| it.spare.is_some())
            && let Some(device) = self.users[user].spare.take()
        {
            let ticket = self.world.start(self.users[user].who, Command::Remove(vec![device]));
            self.pending.push((ticket, Intent::RemoveDevice(user, device)));
            self.wait(15_000);
        }
    }

    fn new(seed: u64, kind: Kind) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (is_mild, shards) = (rng.random_bool(0.4), rng.random_range(2..=8));
        let mut setup = Setup { nodes: rng.random_range(3..=5), shards, ..Setup::default() };
        if rng.random() {
            setup.tuning.flush_every_ms = 200;
        }
        if !is_mild && rng.random() {
            setup.tuning.retain_log_bytes = 4096;
        }
        // Before there were ledgers, the replies to changes waited for the follower.
        let has_ledger = seed % 8 < 4 || matches!(kind, Kind::Bucket { .. });
        let version = if has_ledger || kind == Kind::Cold { lanternpost_wire::VERSION } else { 5 };
        let mut world = World::founded_by(version, rng.random(), setup);
        let mut devices = Vec::new();
        let users = NAMES.map(|name| {
            let who = world.sign_up(name).0;
            let spare = world.link(&[who]);
            devices.extend([who, spare]);
            User { spare: Some(world.keys(spare).1.id()), ..User::new(&mut world, name, who) }
        });
        if rng.random() {
            world.limit_backup_logs(0);
        }
        if let Kind::Bucket { moves_history } = kind {
            bucket::begin(&mut world, is_mild, moves_history)
        } else if has_ledger {
            world.follow_with_ledger()
        } else {
            world.follow()
        }
        if !is_mild {
            let late_inside = [0.0, 0.02, 0.1][rng.random_range(0..3)];
            world.weather = Weather { late_inside, late_ms: 50, ..Weather::default() };
        }
        for node in world.node_ids() {
            world.delay_backups(node, [0, 0, 20, 100][rng.random_range(0..4)]);
        }
        let (seats, pending, saved, removed_devices, removed_members, marks) = Default::default();
        Self {
            world,
            shards,
            is_mild,
            has_ledger,
            kind,
            cuts: Arc::default(),
            copies: Vec::new(),
            calm_at_ms: 0,
            users: users.into(),
            devices,
            groups: Vec::new(),
            seats,
            pending,
            saved,
            removed_devices,
            removed_members,
            folder: None,
            marks,
        }
    }

    fn act(&mut self, number: usize) {
        let [user, other] = [(); 2].map(|()| self.world.rng.random_range(0..self.users.len()));
        let seat = self.world.rng.random_range(0..self.seats.len().max(1));
        let (mut who, text) = (self.users[user].who, format!("n{number}"));
        let (command, intent) = match self.world.rng.random_range(0..12) {
            0..=1 => (Command::Rotate, Intent::Other),
            2 => {
                who = self.world.add_device();
                self.devices.push(who);
                (Command::SignUp(SignUp::new(&text, "first")), Intent::SignUp(text, who))
            }
            3..=4 => {
                let members: Vec<_> =
                    (0..self.users.len()).filter(|it| *it != user).take(3).collect();
                let people = members.iter().map(|it| self.person(*it)).collect();
                let create = ChatCommand::CreateGroup { title: text, people };
                (Command::Chat(create), Intent::Found(user, members))
            }
            5 => {
                let Some(device) = self.users[user].spare.take() else { return };
                (Command::Remove(vec![device]), Intent::RemoveDevice(user, device))
            }
            6..=7 if !self.seats.is_empty() => {
                let seat = self.seats.swap_remove(seat);
                who = self.users[seat.admin].who;
                let (chat, people) = (ChatRef::Id(seat.chat), vec![self.person(seat.member)]);
                let remove = ChatCommand::RemoveFromGroup { chat, people };
                (Command::Chat(remove), Intent::RemoveMember(seat))
            }
            _ => {
                let ticket =
                    self.world.start_send(who, &format!("@{}", self.users[other].name), &text);
                return self.pending.push((ticket, Intent::Send(user)));
            }
        };
        self.pending.push((self.world.start(who, command), intent));
    }

    fn fault(&mut self) {
        let ids = self.world.node_ids();
        let [id, other] = [(); 2].map(|()| ids[self.world.rng.random_range(0..ids.len())]);
        let lasts_ms = [100, 1_000, 4_000, 12_000][self.world.rng.random_range(0..4)];
        if self.is_mild && self.world.now_ms() < self.calm_at_ms {
            return;
        }
        self.calm_at_ms = self.world.now_ms() + lasts_ms + 3_000;
        let start = move |world: &mut World| world.start_node(id);
        match self.world.rng.random_range(0..if self.is_mild { 4 } else { 8 }) {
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
            4 => [id, other].into_iter().for_each(|id| self.world.cut_power(id)),
            _ if matches!(self.kind, Kind::Bucket { .. }) => self.bucket_fault(id, lasts_ms),
            5 => {
                self.world.delay_backups(id, 3_000);
                self.world.after(lasts_ms, move |world| world.delay_backups(id, 0));
            }
            _ => {
                self.mark("the follower was restarted");
                let folder = self.folder.take().or_else(|| self.world.stop_following());
                match self.world.chance(0.7) {
                    true => self.world.start_following(folder),
                    false => {
                        self.folder = folder;
                        self.wait(lasts_ms);
                    }
                }
            }
        }
    }

    /// Lets time pass, but stops once a removal has been confirmed, and says so.
    fn wait(&mut self, ms: u64) -> bool {
        let removals = |story: &Self| story.removed_devices.len() + story.removed_members.len();
        let before = removals(self);
        for _ in 0..ms {
            self.world.run_for(1);
            for (ticket, intent) in std::mem::take(&mut self.pending) {
                match self.world.reply(ticket) {
                    Some(Ok(reply)) => self.react(intent, reply),
                    Some(Err(_)) => {}
                    None => self.pending.push((ticket, intent)),
                }
            }
            if removals(self) > before {
                return true;
            }
        }
        false
    }

    fn react(&mut self, intent: Intent, reply: Reply) {
        match (intent, reply) {
            (Intent::Send(by), Reply::Chat(ChatReply::Sent(sent)))
                if sent.status == SendStatus::Saved =>
            {
                let (chat, at_ms) = (sent.chat, self.world.now_ms());
                let history = self.world.history(self.users[by].who, &chat.to_string());
                let seq = history.iter().find(|it| it.id == sent.id).map(|it| it.seq);
                self.saved.extend(seq.map(|seq| Saved { chat, by, seq, at_ms }));
            }
            (Intent::SignUp(name, who), _) => {
                self.users.push(User::new(&mut self.world, &name, who))
            }
            (Intent::Found(admin, members), Reply::Chat(ChatReply::Chat(chat))) => {
                self.groups.push((chat, self.users[admin].caller.account));
                self.seats.extend(members.into_iter().map(|member| Seat { chat, admin, member }));
            }
            (Intent::RemoveMember(seat), _) => {
                let ticket =
                    self.world.start(self.users[seat.admin].who, Command::ConfirmGroup(seat.chat));
                self.pending.push((ticket, Intent::Confirm(seat)));
            }
            (Intent::RemoveDevice(user, device), Reply::Change(ChangeStatus::Confirmed)) => {
                self.mark("a device's removal was backed up");
                self.removed_devices.push((user, device));
            }
            (Intent::Confirm(seat), Reply::Change(ChangeStatus::Confirmed)) => {
                self.mark("a removal from a group was backed up");
                self.removed_members.push(seat);
            }
            (_, Reply::Change(ChangeStatus::ConfirmedWithoutBackup)) => {
                self.mark("a removal was confirmed without the backup");
            }
            _ => {}
        }
    }

    /// Loses the cluster and every device. Returns the backup, and the time of the loss.
    fn restore(&mut self) -> Checked<(Backup, u64)> {
        let backup = self.folder.take().or_else(|| self.world.stop_following());
        let backup = backup.expect("the follower or its folder is there");
        let lost_ms = self.world.now_ms();
        self.devices.iter().for_each(|who| self.world.crash(*who));
        self.world.weather = Weather::default();
        // The faults that are under way must end before the new cluster starts.
        self.world.run_for(12_000);
        let mut nodes =
            self.world.node_ids().into_iter().filter_map(|id| self.world.node_status(id));
        let has_stopped = nodes.any(|it| !it.forked.is_empty());
        self.world
            .restore_with(&backup, Some(&*backup.place()).filter(|_| self.kind != Kind::Cold));
        self.world.run_for(3_000);
        self.marks.insert("a shard was left behind", backup.behind().len() as u64);
        if has_stopped || backup.before_fork().is_some() {
            return Err("P12: the follower saw a fork where there was none".into());
        }
        self.marks.insert("a shard was copied again", backup.copies() - u64::from(self.shards));
        Ok((backup, lost_ms))
    }

    fn check_removals(&mut self) -> Checked {
        for (user, device) in self.removed_devices.clone() {
            let (account, key) = (self.users[user].caller.account, device.key());
            match self.world.query(&Query::SignIn { account, key, is_check: None }) {
                Some(Ok(Outcome::Session(session))) if session.role == Role::Out => {}
                other => return Err(format!("P6: a removed device is back, as {other:?}")),
            }
        }
        for Seat { chat, admin, member } in self.removed_members.clone() {
            // A group that only the ledger has is left with no key.
            let members = self.world.members(chat).unwrap_or_default();
            let is_member = |user: usize| members.contains(&self.users[user].caller.account);
            if !is_member(admin)
                || is_member(member)
                || !self.has_ledger && self.open(chat, admin).is_none_or(|it| it.key.is_none())
                || self.open(chat, member).is_some_and(|state| state.key.is_some())
            {
                return Err(format!("P6: the removal of user {member} from {chat:?} is lost"));
            }
        }
        Ok(())
    }

    /// `held_until` gives the time before which the backup claims to have all of a shard.
    fn check_messages(&mut self, held_until: impl Fn(ShardId) -> u64, lost_ms: u64) -> Checked {
        for Saved { chat, by, seq, at_ms } in std::mem::take(&mut self.saved) {
            let is_cut = at_ms < held_until(chat.shard(self.shards));
            let is_owed = is_cut || self.is_mild && at_ms + LOSS_MS < lost_ms;
            if self.open(chat, by).is_some_and(|state| state.head >= seq) {
                self.mark("a message was restored");
            } else if is_owed {
                let age_ms = lost_ms - at_ms;
                return Err(format!(
                    "P1: a message that was saved {age_ms} ms before the end is lost"
                ));
            } else {
                self.mark("a message was lost");
            }
        }
        Ok(())
    }

    /// No shard holds an effect whose cause another lacks.
    fn check_references(&mut self, behind: &[ShardId]) -> Checked {
        for user in 0..self.users.len() {
            let User { name, caller: Caller { account, device }, .. } = &self.users[user];
            let (name, account, device) = (Claim::Name(name.clone()), *account, *device);
            let session = match self.world.query(&Query::SignIn {
                account,
                key: device.key(),
                is_check: None,
            }) {
                Some(Ok(Outcome::Session(session))) => Some(session),
                _ => None,
            };
            let owner = self.world.query(&Query::Find(name));
            if session.is_some() && owner != Some(Ok(Outcome::Answer(Answer::Account(account)))) {
                return Err(format!("P12: user {user} has lost its name"));
            }
            // A shard that was left behind may lack the account, or its last facts.
            let (is_behind, mut first) = (self.is_behind(behind, &account), None);
            for shard in (0..self.shards).filter(|_| session.is_some() || !is_behind) {
                let Some(epoch) = self.published(shard, account) else { continue };
                if session.as_ref().is_none_or(|it| !it.shards.contains(&shard)) {
                    return Err(format!("P6: no removal of user {user} would reach shard {shard}"));
                }
                let known = self.world.query(&Query::MemberAt { account, device, epoch });
                let differs = *first.get_or_insert(epoch) != epoch;
                if !is_behind && (differs || !matches!(known, Some(Ok(_)))) {
                    return Err(format!(
                        "P6: shard {shard} has another epoch than user {user}: {epoch:?}, {first:?}, {known:?}"
                    ));
                }
            }
        }
        self.check_epochs(behind)
    }

    /// Every epoch that a conversation's entries name is in its account's shard.
    fn check_epochs(&mut self, behind: &[ShardId]) -> Checked {
        let accounts = Vec::from_iter(self.users.iter().map(|it| it.caller.account));
        let direct = |one| accounts.iter().map(move |other| (ChatId::direct(&one, other), one));
        let chats = accounts.iter().copied().flat_map(direct).chain(self.groups.clone());
        for (chat, account) in Vec::from_iter(chats) {
            let (from, filter, until) = (End::Oldest, Filter::All, u64::MAX);
            let read = Read { chat, after: 0, until, from, filter, limit: 100, bytes: None };
            let read = Query::Read { asker: Default::default(), account, read };
            let Some(Ok(Outcome::Answer(Answer::Page(page)))) = self.world.query(&read) else {
                continue;
            };
            for entry in page.entries.iter().map(|it| &it.entry) {
                let seats = if let Body::Key(it) = &entry.body { &it.roster[..] } else { &[] };
                let named = seats.iter().map(|it| (it.account, it.epoch));
                for (account, epoch) in named.chain([(entry.account, entry.epoch)]) {
                    if !accounts.contains(&account) || self.is_behind(behind, &account) {
                        continue;
                    }
                    let held = self.world.query(&Query::HeldFacts { account, ids: vec![epoch] });
                    if held != Some(Ok(Outcome::HeldFacts(1))) {
                        return Err(format!("P12: an entry of {chat:?} outlives its epoch"));
                    }
                }
            }
        }
        Ok(())
    }

    fn published(
        &mut self,
        shard: ShardId,
        account: AccountId,
    ) -> Option<lanternpost_identity::EpochId> {
        match self.world.query(&Query::Published { shard, accounts: vec![account] })? {
            Ok(Outcome::Answer(Answer::Published(epochs))) => Some(epochs.first()?.1),
            _ => None,
        }
    }

    fn open(&mut self, chat: ChatId, user: usize) -> Option<Box<ChatState>> {
        match self.world.query(&Query::Open {
            asker: Default::default(),
            chat,
            caller: self.users[user].caller,
        })? {
            Ok(Outcome::Answer(Answer::Chat(state))) => Some(state),
            _ => None,
        }
    }

    fn is_behind(&self, behind: &[ShardId], subject: &impl Placed) -> bool {
        behind.contains(&subject.shard(self.shards))
    }

    fn person(&self, user: usize) -> Person {
        Person::Account(self.users[user].caller.account)
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }
}

impl User {
    fn new(world: &mut World, name: &str, who: Who) -> Self {
        let (account, keys) = world.keys(who);
        Self { name: name.into(), who, caller: Caller { account, device: keys.id() }, spare: None }
    }
}
