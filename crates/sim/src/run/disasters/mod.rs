//! A story of its own: accounts and groups change while the ledger is unreliable, and then all nodes are
//! destroyed or put back. The cluster must recover from the ledger alone, with every honest device off.

mod checks;
mod churn;
mod sightings;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_node::{LedgerStage, ShardLedger};
use lanternpost_replica::MemoryDisk;
use lanternpost_wire::ChatId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::{churn::Intent, sightings::Sightings};
use super::{Checked, Marks, Passed};
use crate::{BUCKET, Backup, LedgerWeather, Setup, Ticket, Weather, Who, World};

const NAMES: [&str; 4] = ["ada", "bob", "cyd", "dee"];
/// The time in which every chat must go on.
const RESUME_MS: u64 = 30_000;

struct User {
    name: String,
    account: AccountId,
    /// The device that is never removed.
    first: Who,
    /// Its other devices, until their removal is begun.
    spares: Vec<Who>,
}

/// What a disaster can take the cluster back to.
struct Snapshot {
    disks: Vec<MemoryDisk>,
    backup: Backup,
}

struct Story {
    world: World,
    shards: u16,
    /// The ledger's.
    place: String,
    users: Vec<User>,
    devices: Vec<Who>,
    keys: BTreeMap<Who, (AccountId, HolderKeys)>,
    sightings: Rc<RefCell<Sightings>>,
    pending: Vec<(Ticket, Who, Intent)>,
    /// Each group, with the user who founded it, and who stays its admin.
    groups: Vec<(ChatId, usize)>,
    /// Each device whose removal has been begun, and whether that has been confirmed.
    removals: BTreeMap<Who, bool>,
    /// The seats whose filling has been begun.
    added: BTreeSet<(ChatId, usize)>,
    /// The seats whose end has been begun.
    ended: BTreeSet<(ChatId, usize)>,
    /// Those of them whose end has been confirmed.
    expelled: BTreeSet<(ChatId, usize)>,
    snapshots: Vec<Snapshot>,
    /// When the faults that have been begun are over.
    calm_at_ms: u64,
    count: usize,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let (mut story, mut agreed_ms) = (Story::new(seed), 0);
    for _ in 0..story.pick(&[1, 1, 2, 3]) {
        story.churn();
        story.strike()?;
        let opened_ms = story.world.now_ms();
        story.check_facts()?;
        story.check_one_device()?;
        agreed_ms = agreed_ms.max(story.world.now_ms() - opened_ms);
        story.check_everyone()?;
    }
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms })
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (nodes, shards) = ([1, 3, 3, 4][rng.random_range(0..4)], rng.random_range(1..=6));
        let mut setup = Setup { nodes, shards, ..Setup::default() };
        (setup.workers, setup.threads) = (1 + (seed % 4) as usize, seed % 3 == 1);
        if rng.random() {
            (setup.store.cache_bytes, setup.tuning.flush_every_ms) = (0, 200);
            setup.miss_rate = [0.0, 0.1, 1.0][rng.random_range(0..3)];
        }
        let mut world = World::with(rng.random(), setup);
        let sightings = Sightings::watch(&mut world);
        let (users, devices, keys, pending, groups, removals) = Default::default();
        let (added, ended, expelled, snapshots, calm_at_ms, count, marks) = Default::default();
        let place = if rng.random() { BUCKET.into() } else { String::new() };
        let mut story = Self {
            world,
            shards,
            place,
            users,
            devices,
            keys,
            sightings,
            pending,
            groups,
            removals,
            added,
            ended,
            expelled,
            snapshots,
            calm_at_ms,
            count,
            marks,
        };
        // The ledger may have to copy earlier changes, and old disks may be from before it.
        let (before, mut old_disks) = (rng.random_range(0..=NAMES.len()), None);
        NAMES[..before].iter().for_each(|name| story.introduce(name));
        if before > 1 {
            story.groups.push((story.world.create_group(Who(0), "old", &NAMES[1..before]), 0));
            old_disks = Some(story.world.copy_disks());
        }
        story.protect();
        story.snapshots[0].disks = old_disks.unwrap_or_else(|| story.disks());
        NAMES[before..].iter().for_each(|name| story.introduce(name));
        story.groups.push((story.world.create_group(Who(0), "first", &NAMES[1..]), 0));
        story
    }

    fn introduce(&mut self, name: &str) {
        let first = self.world.sign_up(name).0;
        self.devices.push(first);
        self.add_user(name.into(), first);
        if self.world.chance(0.7) {
            let spare = self.world.link(&[first]);
            self.devices.push(spare);
            self.add_spare(self.users.len() - 1, spare);
        }
    }

    fn add_user(&mut self, name: String, first: Who) {
        let keys = self.world.keys(first);
        self.users.push(User { name, account: keys.0, first, spares: Vec::new() });
        self.keys.insert(first, keys);
    }

    fn add_spare(&mut self, user: usize, spare: Who) {
        self.keys.insert(spare, self.world.keys(spare));
        self.users[user].spares.push(spare);
    }

    /// Starts a follower in a new folder, and waits for a whole ledger.
    fn protect(&mut self) {
        if self.place == BUCKET {
            self.world.follow();
            self.world.use_bucket_ledger();
        } else {
            self.world.follow_with_ledger();
            self.place = self.world.backup_so_far().place();
        }
        self.take_snapshot();
    }

    fn disks(&mut self) -> Vec<MemoryDisk> {
        self.world.node_ids().into_iter().map(|id| self.world.disk(id).copy()).collect()
    }

    fn take_snapshot(&mut self) {
        let snapshot = Snapshot { disks: self.disks(), backup: self.world.backup_so_far() };
        self.snapshots.push(snapshot);
    }

    /// Switches every device off, strikes, and does what an operator must until every shard serves.
    fn strike(&mut self) -> Checked {
        self.devices.iter().for_each(|who| self.world.crash(*who));
        self.pending.clear();
        self.world.weather = Weather::default();
        let kind = self.world.rng.random_range(0..8);
        let last = self.disks();
        self.world.node_ids().into_iter().for_each(|id| self.world.cut_power(id));
        // Stray PUTs stay on their way. Faults that are under way would start nodes, or stop the ledger.
        let was_calm = self.world.now_ms() >= self.calm_at_ms;
        while self.world.now_ms() < self.calm_at_ms {
            self.world.run_for(1);
            let running =
                self.world.node_ids().into_iter().filter(|it| self.world.node(*it).is_some());
            Vec::from_iter(running).into_iter().for_each(|id| self.world.cut_power(id));
        }
        *self.marks.entry("a disaster struck amid another fault").or_default() +=
            u64::from(!was_calm);
        match kind {
            0..=2 => self.restore()?,
            3 => {
                self.mark("every node lost power");
                self.world.node_ids().into_iter().for_each(|id| self.world.start_node(id));
            }
            7 if last.len() == 3 => self.lose_two_nodes(),
            _ => self.roll_back(last),
        }
        let may_fork = kind > 3;
        let mut has_opened = self.await_opening(if may_fork { 15_000 } else { RESUME_MS })?;
        if has_opened && may_fork && self.world.run_until(10_000, has_follower_stopped_a_shard) {
            self.mark("the follower found lost messages after the opening");
            has_opened = false;
        }
        if !has_opened && may_fork && self.world.chance(0.3) {
            self.mark("a cluster that had forked was restored");
            self.restore()?;
            has_opened = self.await_opening(RESUME_MS)?;
        } else if !has_opened && may_fork {
            self.mark("the disks were trusted");
            self.world.trust_disks(&[]);
            self.world.run_for(100);
            has_opened = self.await_opening(RESUME_MS)?;
        } else if may_fork {
            self.mark("a rollback passed for a power cut");
        }
        self.world.ledger_weather = LedgerWeather::default();
        let shards = self.world.shard_ledgers();
        has_opened.then_some(()).ok_or(format!("P4: the cluster has not opened: {shards:?}"))
    }

    /// The removed devices keep trying to sign in meanwhile.
    fn await_opening(&mut self, limit_ms: u64) -> Checked<bool> {
        let end_ms = self.world.now_ms() + limit_ms;
        while self.world.now_ms() < end_ms {
            let shards = self.world.shard_ledgers();
            let is_open = |it: &ShardLedger| {
                it.serves && it.stage != LedgerStage::Opening && it.outage.is_none()
            };
            if self.world.is_serving()
                && shards.len() == usize::from(self.shards)
                && shards.values().all(is_open)
            {
                return Ok(true);
            }
            self.check_not_let_in()?;
            self.world.run_for(20);
        }
        Ok(false)
    }

    fn restore(&mut self) -> Checked {
        self.mark(if self.place == BUCKET {
            "a bucket was restored"
        } else {
            "a folder was restored"
        });
        let mut backup = self.world.stop_following().expect("a backup follows");
        for shard in 0..self.shards {
            let at = self.world.rng.random_range(0..=self.snapshots.len());
            self.snapshots.get(at).inspect(|it| backup.cut_shard_as_in(shard, &it.backup));
        }
        self.snapshots.clear();
        let is_whole = self.world.restore_with(&backup, Some(&self.place));
        is_whole.then_some(()).ok_or("P12: the restore found no whole ledger".into())
    }

    /// The third has an old disk, and the two come back with empty ones.
    fn lose_two_nodes(&mut self) {
        self.mark("one old disk was all that was left");
        let (kept, at) =
            (self.pick(&[1, 2, 3]), self.world.rng.random_range(0..self.snapshots.len()));
        let mut disks = Vec::from_iter((0..3).map(|_| MemoryDisk::new()));
        disks[kept - 1] = self.snapshots[at].disks[kept - 1].copy();
        self.world.boot_on(disks);
    }

    /// Each disk goes back to the same snapshot, or to one of its own.
    fn roll_back(&mut self, last: Vec<MemoryDisk>) {
        if self.world.chance(0.3) {
            // They then lack only the last moments.
            self.snapshots.drain(..self.snapshots.len() - 1);
        }
        let (count, is_even) = (self.snapshots.len(), self.world.chance(0.7));
        let common = self.world.rng.random_range(0..count);
        let disk = |node: usize| {
            let at = if is_even { common } else { self.world.rng.random_range(0..=count) };
            self.snapshots.get(at).map_or(&last, |it| &it.disks)[node].copy()
        };
        let disks = (0..last.len()).map(disk).collect();
        self.world.boot_on(disks);
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.world.rng).expect("there is a choice")
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }
}

fn has_follower_stopped_a_shard(world: &mut World) -> bool {
    let mut nodes = world.node_ids().into_iter().filter_map(|id| world.node_status(id));
    nodes.any(|it| !it.forked.is_empty())
}
