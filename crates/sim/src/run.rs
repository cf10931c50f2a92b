//! One seeded story: people chat and change their devices while things go wrong; then all is
//! mended, and every promise is checked against what the store really holds.

mod aftermath;
mod agreement;
mod audit;
mod bars;
mod burglar;
mod disasters;
mod faults;
mod files;
mod follows;
mod groups;
mod liar;
mod old_history;
mod people;
mod record;
mod restores;
mod returns;
mod rollbacks;
mod safety;
mod signals;
mod sleepers;
mod slow;
mod takeovers;
mod thief;
mod thieves;
mod upgrades;
mod wakeups;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_identity::{DeviceId, EpochId};
use lanternpost_wire::ChatId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use record::{Actor, Intent, Person, Send, Wire};

use crate::{Setup, Ticket, Who, World};

/// What goes wrong in a story.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// Late, repeated, reordered and lost traffic; devices that crash, fill up or are rewound; a
    /// thief.
    Devices,
    /// The same, and the store lies. While it does, only safety is checked.
    Liar,
    /// The same as `devices`, on three to five nodes that crash, freeze, lose power or disks, are
    /// cut off, join and drain.
    Cluster,
    /// Groups change while devices sleep, and the cluster is restored from backups.
    Restores,
    /// A backup follows while people act and nodes fail, and then the cluster is restored from it.
    Follows,
    /// The same, and then it and several copies of it are restored without a ledger.
    Cold,
    /// The same with no follower: the nodes back up to a bucket whose requests are late, repeated and lost.
    Bucket,
    /// The cluster is rolled back unannounced, and homes are rewound and cloned.
    Rollbacks,
    /// A thief with one device tries to take the account, over days and across restores.
    Thieves,
    /// Devices return just as nodes and links fail, and each is told of all that it lacks.
    Returns,
    /// Devices rest on their standbys, amid removals, a block, lost pushes and restores.
    Takeovers,
    /// The same as `devices`, on three to nine nodes that turn slow, in zones that are lost whole.
    Slow,
    /// An account changes its devices and shares between restores, while caches and nodes fail.
    Aftermath,
    /// The same as `cluster`, while nodes and devices go to the next version and back, and an operator
    /// tries to activate it.
    Upgrades,
    /// The same as `cluster`, while files are sent and their pieces are damaged. It ends in a restore.
    Files,
    /// Accounts and groups change while the ledger is unreliable. Then all nodes are destroyed or put
    /// back, and the cluster recovers while every honest device is off.
    Disasters,
    /// The same as `cluster`, with a ledger whose requests are late, repeated and lost.
    Ledger,
    /// The same as `ledger`, and the ledger is away for most of the story.
    Outages,
    /// The same as `cluster`, on nodes with several lanes. Their number changes, and one lane alone
    /// stalls, loses a link, or loses its folder.
    Lanes,
    /// The same as `ledger` or `bucket`, while history moves to the bucket, which is down at times, and loses
    /// what it has not synced.
    History,
}

impl Mode {
    fn has_node_faults(self) -> bool {
        matches!(self, Self::Cluster | Self::Upgrades | Self::Files | Self::Lanes)
            || self.has_ledger()
    }

    fn has_ledger(self) -> bool {
        matches!(self, Self::Ledger | Self::Outages | Self::History)
    }
}

/// How often each notable thing happened, to show that the stories reach them.
pub type Marks = BTreeMap<&'static str, u64>;

/// A story in which every promise held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passed {
    /// See [`World::digest`].
    pub digest: u64,
    /// What happened in it.
    pub marks: Marks,
    /// How long after everything was mended all devices were seen to agree.
    pub agreed_ms: u64,
}

/// `Err` names the promise that was broken, and how.
type Checked<T = ()> = Result<T, String>;

/// Plays the story of `seed`. An error names the broken promise, or holds a panic's message.
pub fn run(mode: Mode, seed: u64) -> Result<Passed, String> {
    let play = || match mode {
        Mode::Restores => restores::play(seed),
        Mode::Aftermath => aftermath::play(seed),
        Mode::Rollbacks => rollbacks::play(seed),
        Mode::Thieves => thieves::play(seed),
        Mode::Returns => returns::play(seed),
        Mode::Takeovers => takeovers::play(seed),
        Mode::Disasters => disasters::play(seed),
        Mode::Follows => follows::play(seed),
        Mode::Bucket => follows::play_bucket(seed, false),
        Mode::History if seed % 3 == 2 => follows::play_bucket(seed, true),
        Mode::Cold => follows::play_cold(seed),
        _ => Run::new(mode, seed).play(),
    };
    std::panic::catch_unwind(play).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(format!("panic: {}", text.unwrap_or("no message")))
    })
}

struct Run {
    mode: Mode,
    /// It may begin with a restore and end with `trust-disk`. Each loses nothing, and leaves a gap in every log.
    new_eras: u64,
    world: World,
    people: Vec<Person>,
    actors: BTreeMap<Who, Actor>,
    groups: Vec<ChatId>,
    sends: Vec<Send>,
    pending: Vec<(Ticket, Who, Intent)>,
    /// The devices whose removal someone was told is confirmed.
    confirmed: BTreeSet<DeviceId>,
    /// The epochs that the thief sealed junk for.
    spoiled: BTreeSet<EpochId>,
    wire: Rc<RefCell<Wire>>,
    /// Rises with each thing that a user does or is told, to say which came first.
    moment: u64,
    /// The node whose disk may be lost or rolled back, until it has been.
    fragile: Option<(u16, lanternpost_replica::MemoryDisk)>,
    marks: Marks,
}

impl Run {
    fn new(mode: Mode, seed: u64) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed ^ (mode as u64) << 60);
        let nodes = match mode {
            _ if mode.has_node_faults() => rng.random_range(3..=5),
            Mode::Slow => rng.random_range(3..=9),
            _ => [1, 1, 1, 3][rng.random_range(0..4)],
        };
        let mut setup = Setup { nodes, shards: rng.random_range(1..=4), ..Setup::default() };
        (setup.workers, setup.threads) = (1 + (seed % 5) as usize, seed % 3 == 1);
        if seed % 4 == 1 {
            setup.limits.round_questions_per_s = 0;
        }
        if mode == Mode::Lanes {
            (setup.lanes, setup.shards) = (rng.random_range(1..=4), setup.shards + 3);
            setup.nodes = [3, 3, 4, 5, 7][rng.random_range(0..5)];
        }
        if mode == Mode::Slow {
            (setup.zones, setup.shards) = (3, setup.shards + nodes);
            // A few devices are then a crowd, whose node is doubted before it is left.
            if seed % 2 == 1 {
                setup.limits.moves_per_s = 1;
            }
        }
        if rng.random() {
            setup.store.cache_bytes = 0;
            setup.tuning.flush_every_ms = 200;
            setup.miss_rate = [0.0, 0.1, 0.5, 1.0, 0.02][seed as usize % 5];
        }
        if mode.has_node_faults() && rng.random() {
            setup.tuning.retain_log_bytes = 4096;
            setup.tuning.replace_after_ms = 1_500;
            setup.limits.ring_bytes = 4096;
        }
        if mode == Mode::History {
            setup.tuning.flush_every_ms = 200;
            setup.limits.old_history_bytes = [0, 4_000, 1 << 20][rng.random_range(0..3)];
        }
        if rng.random_bool(0.1) {
            (setup.limits.open_calls, setup.limits.open_reads) = (24, 3);
            (setup.limits.account_calls_per_s, setup.limits.burst_s) = (100, 1);
        }
        Self {
            mode,
            new_eras: (seed % 8 == 7).into(),
            world: World::with(rng.random(), setup),
            people: Vec::new(),
            actors: BTreeMap::new(),
            groups: Vec::new(),
            sends: Vec::new(),
            pending: Vec::new(),
            confirmed: BTreeSet::new(),
            spoiled: BTreeSet::new(),
            wire: Rc::default(),
            moment: 0,
            fragile: None,
            marks: Marks::new(),
        }
    }

    fn check_once_agreed(&mut self, since_ms: u64) -> Checked<audit::Truth> {
        let truth = self.await_agreement(since_ms)?;
        self.check_what_devices_did()?;
        self.check_answers(&truth)?;
        self.check_secrecy(&truth.journals, &truth.logs)?;
        if matches!(self.mode, Mode::Outages | Mode::History) {
            self.check_bars(&truth)?;
        }
        Ok(truth)
    }

    fn play(mut self) -> Checked<Passed> {
        if self.mode.has_ledger() {
            self.world.use_bucket_ledger();
        }
        self.watch_wire();
        self.world.check_current(true);
        self.introduce_people();
        let mut files = (self.mode == Mode::Files).then(|| files::Files::new(&mut self.world));
        if self.new_eras > 0 {
            self.mark("the story was played on a restored cluster");
            let backup = self.world.back_up();
            self.world.restore(&backup);
            self.world.run_for(3_000);
        }
        if self.mode == Mode::History {
            self.begin_moving_history();
        }
        let lies_throughout = self.mode == Mode::Liar && self.world.chance(0.5);
        if lies_throughout {
            self.start_lying();
        }
        let map = self.world.node(1).and_then(|node| node.host().map().cloned());
        self.start_faults();
        if self.mode == Mode::History {
            self.bound_stray_puts();
        }
        let (steps, mut gap_ms) =
            (self.world.rng.random_range(15..60), self.pick_of(&[5, 30, 30, 200, 600]));
        if matches!(self.mode, Mode::Slow | Mode::History) {
            // A verdict takes about a second, and so does a move.
            gap_ms = gap_ms.max(200);
        }
        for _ in 0..steps {
            match self.world.rng.random_range(0..20) {
                0..=13 => self.act(),
                14..=15 => self.thief_acts(),
                16..=19 if self.mode.has_node_faults() && self.world.chance(0.8) => {
                    self.node_fault()
                }
                16..=18 if self.mode == Mode::Slow => self.slow_fault(),
                _ => self.device_fault(),
            }
            if self.world.chance(0.25) {
                self.open_a_chat();
            }
            if self.mode == Mode::Outages && self.world.chance(0.2) {
                self.switch_ledger();
            }
            if self.mode == Mode::History && self.world.chance(0.15) {
                self.bucket_fault();
            }
            if self.mode == Mode::Upgrades {
                self.upgrade_step();
            }
            files.iter_mut().try_for_each(|files| self.file_step(files))?;
            let pause_ms = self.world.rng.random_range(0..=gap_ms);
            self.wait(pause_ms);
            if let Some(map) = map.as_ref().filter(|_| self.mode == Mode::Slow) {
                self.check_verdicts(map)?;
            }
        }
        if self.mode == Mode::Upgrades {
            self.finish_upgrade();
        }
        let mended_ms = self.mend();
        let mut agreed_ms = 0;
        if lies_throughout {
            self.wait(3_000);
            self.check_what_devices_did()?;
            let journals = self.audit_journals()?;
            self.check_secrecy(&journals, &audit::Logs::new())?;
        } else {
            self.await_agreement(mended_ms)?;
            agreed_ms = self.world.now_ms() - mended_ms;
            self.start_afresh(mended_ms)?;
            self.check_once_agreed(self.world.now_ms())?;
            if self.mode == Mode::Liar {
                // A crashed device's call, or its late repeat, can still change who is a member.
                let now_ms = self.world.now_ms();
                self.wait((mended_ms + 2 * faults::LATEST_MS).saturating_sub(now_ms));
                let truth = self.check_once_agreed(now_ms)?;
                self.offer_forgeries(&truth)?;
            } else {
                self.await_every_node(mended_ms)?;
            }
        }
        self.check_receipts()?;
        if self.mode == Mode::History {
            old_history::count(&mut self.world, &mut self.marks);
        }
        self.marks.insert("a device said \"current\", and was", self.world.current_claims());
        files.iter().try_for_each(|files| self.check_files(files))?;
        Ok(Passed { digest: self.world.digest(), marks: self.marks, agreed_ms })
    }

    /// Lets time pass, while users react to what they are told.
    fn wait(&mut self, ms: u64) {
        let end_ms = self.world.now_ms() + ms;
        loop {
            let slice_ms = if self.pending.is_empty() { ms } else { 10 };
            self.world.run_for(slice_ms.min(end_ms.saturating_sub(self.world.now_ms())));
            self.collect_replies();
            if self.world.now_ms() >= end_ms {
                return;
            }
        }
    }

    fn next_moment(&mut self) -> u64 {
        self.moment += 1;
        self.moment
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.world.rng).cloned()
    }

    fn pick_of<T: Copy, const N: usize>(&mut self, items: &[T; N]) -> T {
        items[self.world.rng.random_range(0..N)]
    }

    /// One of the devices that `fit`.
    fn pick_actor(&mut self, fit: impl Fn(&Actor) -> bool) -> Option<Who> {
        let fitting: Vec<_> =
            self.actors.iter().filter(|(_, actor)| fit(actor)).map(|(who, _)| *who).collect();
        self.pick(&fitting)
    }

    fn actor(&mut self, who: Who) -> &mut Actor {
        self.actors.get_mut(&who).expect("every device of a story is an actor")
    }
}
