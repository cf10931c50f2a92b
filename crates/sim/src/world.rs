//! The clock and the queue of things that are due. The modules below add nodes, devices and the
//! network between them.

mod backup;
mod bucket;
mod bucket_backup;
mod closures;
mod connections;
mod cpu;
mod currency;
mod devices;
mod drag;
mod files;
mod fronts;
mod inboxes;
mod lanes;
mod ledger;
mod lines;
mod meter;
mod nodes;
mod old_history;
mod peers;
mod push;
mod script;
mod tears;
mod uploads;
mod workers;

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hash, Hasher};

pub use self::bucket::{BucketState, SharedBucket};
pub use backup::Backup;
pub use bucket_backup::BucketCopy;
pub use connections::{Frame, Verdict};
pub(crate) use currency::messages;
pub use devices::{Ticket, Who};
pub use drag::Drag;
use lanternpost_replica::Tuning;
use lanternpost_wire::{ChatId, NodeId};
pub use ledger::{BUCKET, LedgerWeather};
pub use meter::{Counts, HeapReading};
pub use old_history::with_old_history;
pub use peers::Straggler;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use uploads::Upload;

/// The Unix time at which every world begins.
const START_UNIX_MS: u64 = 1_800_000_000_000;
/// More steps than this with no time passing is a busy loop.
const MAX_STEPS_PER_MS: u32 = 200_000;

type Step = Box<dyn FnOnce(&mut World)>;

/// The shape of a world's cluster.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many nodes found it. They are numbered from 1.
    pub nodes: u16,
    /// How many zones they are dealt into, in turn. With 0 they have none.
    pub zones: u16,
    /// How many shards it has.
    pub shards: u16,
    /// How many replicas each shard has, where there are that many nodes.
    pub replicas: u8,
    /// How many workers each node has.
    pub workers: usize,
    /// How many lanes each node has, unless it is [given another number](World::set_lanes). `SIM_LANES`
    /// changes the default.
    pub lanes: u8,
    /// Whether workers and lanes run apart: in any order, and with delays.
    pub threads: bool,
    /// The nodes' timings.
    pub tuning: Tuning,
    /// The nodes' bounds on load.
    pub limits: lanternpost_node::Limits,
    /// The shards' settings.
    pub store: lanternpost_store::Config,
    /// The chance that a read of a shard's state misses the cache, and has to be loaded.
    pub miss_rate: f64,
    /// Whether signing up takes an [invitation](World::invite).
    pub invitations: bool,
    /// Whether sign-ups wait for the cluster's first backup.
    pub awaits_backup: bool,
    /// Where the nodes keep pieces, if not on their disks.
    pub bucket: Option<SharedBucket>,
    // It is off because most stories need an admin to leave at one exact moment, such as just after a
    // backup. Turn it on for stories of thieves. See journal/decisions/resignations-wait.md.
    /// Whether an admin's resignation waits (G9), as it does on every real node.
    pub holds_resignations: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            nodes: 3,
            zones: 0,
            shards: 4,
            replicas: 3,
            // Few rows are kept, so that reads still miss.
            tuning: Tuning { row_cache_bytes: 32 << 10, ..Tuning::default() },
            workers: 3,
            lanes: std::env::var("SIM_LANES").map_or(1, |it| it.parse().expect("it is a number")),
            threads: false,
            // Stories are short, and should see many periods.
            limits: lanternpost_node::Limits { period_ms: 100, ..Default::default() },
            store: Default::default(),
            miss_rate: 0.0,
            invitations: false,
            awaits_backup: false,
            bucket: None,
            holds_resignations: false,
        }
    }
}

/// How badly the network and disks behave. The default is calm: everything takes a millisecond or
/// two. Chances are per frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The chance that a frame between a device and a node, and all behind it, is late.
    pub late: f64,
    /// The same for a frame between nodes, and for a disk's work.
    pub late_inside: f64,
    /// The longest such delay.
    pub late_ms: u64,
    /// The chance that an append, a fence or a push is overtaken by later frames.
    pub overtaken: f64,
    /// The chance that a call or a push comes twice.
    pub repeated: f64,
    /// The chance that a push is lost.
    pub lost: f64,
    /// The chance that a connection breaks, with this frame lost or still on its way.
    pub broken: f64,
    /// The chance that some shards answer a `ChangesSince` much later than the others.
    pub torn: f64,
}

/// A cluster, some devices, and the network between them.
pub struct World {
    /// How the network and disks behave from now on.
    pub weather: Weather,
    /// The same for the way to a ledger.
    pub ledger_weather: LedgerWeather,
    /// The time limit of each command.
    pub timeout_ms: u64,
    /// The version of the program that new nodes and backups are started with.
    pub version: lanternpost_wire::Version,
    // It shows how a seed came to fail, which has no figure. It is off because it prints every
    // frame. Turn it on for one seed at a time. See journal/decisions/simulator.md.
    /// Whether to print all that happens. `SIM_TRACE=1` turns it on from the start.
    pub trace: bool,
    /// The source of all chance.
    pub rng: ChaCha8Rng,
    setup: Setup,
    era: u64,
    /// The latest era that the operator has begun, by a restore or by trusting disks.
    present_era: u64,
    /// As the operator's folder keeps them.
    closures: Vec<lanternpost_store::Closure>,
    /// How far all wall clocks have been moved on.
    skipped_ms: u64,
    now_ms: u64,
    due: BTreeMap<(u64, u64), Step>,
    last_number: u64,
    steps_this_ms: u32,
    digest: DefaultHasher,
    nodes: BTreeMap<NodeId, nodes::Slot>,
    meter: meter::Meter,
    inbox_answers_compared: u64,
    blockers: inboxes::Blockers,
    peers: peers::Peers,
    push: push::PushService,
    devices: devices::Devices,
    connections: connections::Connections,
    tears: tears::Tears,
    currency: currency::Currency,
    backups: backup::Backups,
    /// Set once nodes run the service that backs up to a bucket.
    bucket_pace: Option<lanternpost_bucket::Pace>,
    ledgers: ledger::Ledgers,
    /// The first group that a script made under each title.
    titles: BTreeMap<String, ChatId>,
}

impl World {
    /// A calm world whose cluster of `nodes` nodes is already serving.
    pub fn new(seed: u64, nodes: u16) -> Self {
        Self::with(seed, Setup { nodes, ..Setup::default() })
    }

    /// As [`new`](Self::new), with any shape of cluster.
    pub fn with(seed: u64, setup: Setup) -> Self {
        Self::founded_by(lanternpost_wire::VERSION, seed, setup)
    }

    /// The same, with nodes whose program is of `version`.
    pub fn founded_by(version: lanternpost_wire::Version, seed: u64, setup: Setup) -> Self {
        let mut world = Self {
            weather: Weather::default(),
            ledger_weather: LedgerWeather::default(),
            timeout_ms: 10_000,
            version,
            trace: std::env::var_os("SIM_TRACE").is_some(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            setup,
            era: 0,
            present_era: 0,
            closures: Vec::new(),
            skipped_ms: 0,
            now_ms: 0,
            due: BTreeMap::new(),
            last_number: 0,
            steps_this_ms: 0,
            digest: DefaultHasher::new(),
            nodes: BTreeMap::new(),
            meter: meter::Meter::default(),
            inbox_answers_compared: 0,
            blockers: Default::default(),
            peers: peers::Peers::default(),
            push: push::PushService::default(),
            devices: devices::Devices::default(),
            connections: connections::Connections::default(),
            tears: tears::Tears::default(),
            currency: currency::Currency::default(),
            bucket_pace: None,
            backups: backup::Backups::default(),
            ledgers: ledger::Ledgers::default(),
            titles: BTreeMap::new(),
        };
        (0..world.setup.nodes).for_each(|_| _ = world.add_node());
        world.mend_links();
        assert!(world.run_until(20_000, |world| world.is_serving()), "the cluster was not founded");
        world
    }

    /// Virtual time since the world began.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// A digest of every frame so far and its time. Two runs of one seed have the same.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Lets `ms` pass.
    pub fn run_for(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }

    /// Moves every wall clock on by `ms`, for waits that are too long to play.
    pub fn skip(&mut self, ms: u64) {
        self.skipped_ms += ms;
    }

    /// Runs until `done`, which is asked between milliseconds, or for `limit_ms`. True if done.
    pub fn run_until(&mut self, limit_ms: u64, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end_ms = self.now_ms + limit_ms;
        loop {
            while let Some(step) = self.due.first_entry().filter(|step| step.key().0 <= self.now_ms)
            {
                self.steps_this_ms += 1;
                assert!(self.steps_this_ms < MAX_STEPS_PER_MS, "a busy loop at {} ms", self.now_ms);
                step.remove()(self);
            }
            if done(self) {
                return true;
            }
            if self.now_ms >= end_ms {
                return false;
            }
            self.now_ms = self.due.keys().next().map_or(end_ms, |(at_ms, _)| end_ms.min(*at_ms));
            self.steps_this_ms = 0;
        }
    }

    /// Does `step` after `delay_ms`, behind all else that is due then.
    pub fn after(&mut self, delay_ms: u64, step: impl FnOnce(&mut Self) + 'static) {
        let key = (self.now_ms + delay_ms, self.next_number());
        self.due.insert(key, Box::new(step));
    }

    /// True with probability `chance`.
    pub fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.rng.random_bool(chance)
    }

    /// Prints a line of the trace.
    pub fn note(&self, line: Arguments<'_>) {
        if self.trace {
            println!("{:>7} {line}", self.now_ms);
        }
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// What a wall clock reads that is right.
    pub fn unix_ms(&self) -> u64 {
        START_UNIX_MS + self.skipped_ms + self.now_ms
    }

    /// How long something takes that is late with probability `late`.
    fn latency_ms(&mut self, late: f64) -> u64 {
        let most_ms = if self.chance(late) { self.weather.late_ms.max(2) } else { 2 };
        self.rng.random_range(1..=most_ms)
    }

    fn witness(&mut self, bytes: &[u8]) {
        (self.now_ms, bytes).hash(&mut self.digest);
    }
}
