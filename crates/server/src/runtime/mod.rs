//! A running node: its threads and sockets.
//!
//! | Thread | Work |
//! |---|---|
//! | front | Accepting, dialling and handshakes; operators, the ledger, metrics and health checks |
//! | hub | The first [lane](lanternpost_node::NodeLane), its links to peers, and every worker while it has the time |
//! | lane | Each further lane, with its links |
//! | worker | Some [`Worker`](lanternpost_node::Worker)s, with their devices' sockets and signature checks |
//! | edge | The links that carry fronts' devices |
//! | files | Files' pieces: their hashes, their disk, and their own connections to peers |
//! | wakeups | Requests to push services |
//! | log, state, bulk, load, read, page | Whatever waits for the disk. Each lane has the first three to itself. |
//! | relief | A lane, while its own thread is held up by a write to the log that should have been quick |
//!
//! Threads pass each other whole batches, and wake each other only when asleep. Under steady load they
//! keep a beat instead: see the module `pace`.

mod acceptor;
mod allocator;
mod audit;
mod backup;
mod bad_link;
mod behind;
mod bulk;
mod clock;
#[cfg(target_os = "linux")]
mod code_pages;
mod devices;
mod disk_threads;
mod driver;
mod edges;
mod file_service;
mod front;
mod gates;
mod gathering;
mod headroom;
mod health;
mod http;
mod inbox_files;
mod input;
mod inquiries;
mod ledger;
mod ledger_scrub;
mod line;
mod link;
mod links;
mod listen;
mod log;
mod mailbox;
mod memory;
mod metrics;
mod monitoring;
mod open;
mod orders;
mod pace;
mod peer_check;
mod permission;
mod piece_links;
mod pings;
mod pool;
mod pool_size;
mod process;
mod push_window;
mod queue;
mod rivals;
mod room;
mod seats;
mod send_queue;
mod socket;
mod sources;
mod steward;
mod stranded;
mod stream;
mod waiting_room;
mod wakeups;
mod worker_thread;

use std::os::fd::RawFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Instant;

use anyhow::Result;
use tokio::sync::{Semaphore, watch};

pub use self::allocator::Allocator;
use self::driver::Driver;
pub use self::health::{FEW_AWAY, against_stopping};
use self::input::Input;
pub use self::log::{LAST_WAIT, exit_soon};
use self::metrics::Counters;
pub use self::open::{disk_to_restore, host_config, is_restored, store_config};
pub use self::process::raise_open_file_limit;
pub use self::process::{STOP_WITH_STDIN, StopSignals};
use crate::faults::Faults;
use crate::pki::Keys;
use crate::settings::Settings;
use crate::token::InvitationKey;

/// Open files that devices can't take: the disk's, the peers' and the operators'.
const RESERVED_FILES: usize = 2048;
/// How many of those its port may need.
const PORT_FILES: usize = 4;
/// Threads for short reads mostly wait, and a disk answers many reads at once.
const READERS_PER_CPU: usize = 4;
/// The memory budget that it takes to put a CPU to use.
const BYTES_PER_CPU: usize = 32 << 20;
/// The same for a worker, whose thread's heap keeps what its devices' frames have taken.
const BYTES_PER_WORKER: usize = 128 << 20;
/// With more workers than this for each lane, the lanes are the limit.
const WORKERS_PER_LANE: usize = 8;

/// What all of a node's threads share.
struct Shared {
    settings: Settings,
    started: Instant,
    /// All that run. Shards belong in the first `lane_count`.
    lanes: Vec<input::LaneDesk>,
    lane_count: u8,
    pool: pool::WorkerPool,
    /// Devices' unfinished frames in and unsent frames out.
    held_bytes: AtomicUsize,
    room: room::Room,
    edges: edges::Edges,
    /// A permit for each socket that may yet be accepted, so that the disk never lacks a descriptor.
    sockets: Arc<Semaphore>,
    /// Where peers' descriptors begin: above those that devices get.
    peers_fd: RawFd,
    /// Where those of its port begin: above the peers'.
    port_fd: RawFd,
    halves: front::Halves,
    /// It is set before the node listens.
    files: std::sync::OnceLock<file_service::Files>,
    peer_check: peer_check::PeerCheck,
    audit: Arc<audit::Audit>,
    /// Whether a signal has said to stop, which a node that is looking for a restore has yet to read.
    is_signalled: AtomicBool,
    stopping: AtomicBool,
    /// Whether a health check has seen all its replicas vote since it started.
    has_caught_up: AtomicBool,
    /// When a follower last said that it lacks files.
    backup_lacked_files: tokio::sync::Mutex<Option<std::time::Instant>>,
    /// When the hub last showed that it runs, counted from `started`.
    hub_seen_ms: AtomicU64,
    /// The least time between two of a thread's rounds.
    round_us: AtomicU64,
    /// Whether the node's own threads fill its processors.
    is_used_up: AtomicBool,
    faults: watch::Sender<Faults>,
    offsets: clock::Offsets,
    wire: bad_link::Wire,
    counters: Counters,
    wakeups: wakeups::Wakeups,
    ledger: ledger::Routes,
}

/// Runs the node in `dir` until it is told to stop.
pub fn run(dir: &Path) -> Result<()> {
    log::start()?;
    let result = serve(dir);
    log::flush();
    if result.is_err() {
        log::exit_soon();
    }
    result
}

fn serve(dir: &Path) -> Result<()> {
    let settings = Settings::load(dir)?;
    let keys = Keys::load(dir)?;
    let credentials = keys.credentials();
    peer_check::ensure_not_barred(dir)?;
    let machine_cpus = std::thread::available_parallelism()?.get();
    process::prepare(&settings.cpus)?;
    if !credentials.names_its_issuers_key()? {
        tracing::warn!(
            "strict TLS clients refuse this node's certificate; to renew it, repeat \
             `cluster token` and `node join` for this node"
        );
    }
    memory::prepare(&settings.limits)?;
    let files =
        usize::try_from(raise_open_file_limit()).unwrap_or(usize::MAX).min(Semaphore::MAX_PERMITS);
    let sockets = files.saturating_sub(RESERVED_FILES).max(files / 2);
    // A full node keeps some for the handshakes of peers and operators, and to turn devices away.
    let seats = settings.limits.connections.min(sockets - sockets / 32);
    // Each thread keeps a heap and buffers of its own, so a small budget allows few of them.
    let most_threads = settings.limits.memory_share(BYTES_PER_CPU);
    let mut cpus = std::thread::available_parallelism()?.get().min(most_threads);
    if settings.cpus.is_empty() {
        cpus = cpus.min(crate::lanes::own_cpus(&settings, machine_cpus).max(2));
    }
    let front_threads = cpus.div_ceil(4).min(4);
    let front = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(front_threads)
        .thread_name("front")
        .on_thread_start(|| process::yield_cpu(process::FRONT_NICENESS))
        .enable_all()
        .build()?;
    let _entered = front.enter();
    let signals = StopSignals::listen_as_service()?;
    let _lock = open::claim(dir, &settings)?;
    let workers = |lanes: usize| match settings.limits.socket_threads {
        0 => cpus
            .min(settings.limits.memory_share(BYTES_PER_WORKER))
            .clamp(1, WORKERS_PER_LANE * lanes),
        chosen => chosen,
    };
    let workers = |lanes| workers(lanes).min(devices::MAX_WORKERS);
    let audit = audit::Audit::open(dir, keys.clone())?;
    let (mut lanes, workers) = open::node(dir, &settings, &audit, machine_cpus, workers)?;
    audit.bind(&mut lanes[0]);
    let ledger = ledger::Routes::open(dir, &mut lanes[0])?;

    let (desks, lane_polls): (_, Vec<_>) =
        lanes.iter().map(|_| input::LaneDesk::new()).collect::<std::io::Result<_>>()?;
    let (pool, polls) = pool::WorkerPool::new(workers.len())?;
    let faults = settings.faults.as_deref().map(Faults::load).transpose()?.unwrap_or_default();
    let room = room::Room::new(settings.limits.connections, seats);
    let (edges, edge, arrivals) = edges::Edges::new(&settings, front_threads)?;
    let shared = Arc::new(Shared {
        settings,
        started: Instant::now(),
        lanes: desks,
        lane_count: lanes[0].host().lane().count,
        pool,
        held_bytes: AtomicUsize::new(0),
        room,
        edges,
        sockets: Arc::new(Semaphore::new(sockets)),
        peers_fd: RawFd::try_from(seats + (files - sockets) / 2).unwrap_or(0),
        port_fd: RawFd::try_from((seats + files - sockets).saturating_sub(PORT_FILES)).unwrap_or(0),
        halves: front::Halves::default(),
        files: Default::default(),
        peer_check: peer_check::PeerCheck::new(&credentials, &lanes),
        is_signalled: AtomicBool::new(false),
        stopping: AtomicBool::new(false),
        has_caught_up: AtomicBool::new(false),
        hub_seen_ms: AtomicU64::new(0),
        backup_lacked_files: Default::default(),
        round_us: AtomicU64::new(0),
        is_used_up: AtomicBool::new(false),
        faults: watch::Sender::new(faults),
        offsets: Default::default(),
        wire: Default::default(),
        counters: Counters::default(),
        ledger,
        audit,
        wakeups: wakeups::Wakeups::new(lanternpost_crypto::Secret::from_bytes(
            InvitationKey::load(dir)?.0,
        )),
    });
    for worker in workers {
        shared.pass_on(devices::Sockets::new(shared.clone(), worker)?);
    }
    worker_thread::start(&shared, polls)?;
    let readers = (READERS_PER_CPU * cpus).min(most_threads).clamp(2, 16);
    let disk_threads = disk_threads::DiskThreads::start(&shared, readers, cpus.clamp(2, 8))?;
    shared
        .files
        .set(file_service::Files::start(&shared, &keys, &InvitationKey::load(dir)?.0, cpus)?)
        .ok();
    let dialler = front::start(&shared, &keys, front_threads, arrivals)?;
    process::watch_for_stop(&shared, signals)?;
    front.spawn(audit::keep(shared.clone()));
    front.spawn(stranded::watch(shared.clone()));
    front.spawn(ledger::answer_knocks(shared.clone()));
    front.spawn(ledger_scrub::keep(shared.clone()));
    let me = &shared.settings.node;
    let carried = shared.room.free(false);
    tracing::info!(
        "node {} ({}) has room for {seats} devices, or {carried} through fronts",
        me.id,
        me.name
    );

    if lanes.len() > 1 {
        tracing::info!("its shards belong in {} lanes", shared.lane_count);
    }

    // The node ends with the first of its lanes to end.
    let (ended, first_end) = std::sync::mpsc::channel();
    for ((lane, poll), disk_threads) in lanes.into_iter().zip(lane_polls).zip(disk_threads) {
        let (name, ended) = (if lane.lane() == 0 { "hub" } else { "lane" }, ended.clone());
        let driver = Driver::new(shared.clone(), lane, poll, disk_threads, dialler.clone());
        process::spawn(name, move || driver.run(ended))?;
    }
    let result = first_end.recv()?;
    drop(_entered);
    front.shutdown_background();
    edge.into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    shared.peer_check.bar_if_outdated(dir).and(result)
}
