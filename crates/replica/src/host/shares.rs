//! Spreads a host's groups over several threads.
//!
//! The host that was opened is the *hub*. It keeps the links, the log and the map's group, and can
//! *spread* the other groups into *shares*. A share is a host with some groups and a copy of the
//! node's control. It does only routine work: Raft's messages, proposals, reads and applying.
//!
//! For all else the hub first *gathers*: it waits for each share's turn to end, and takes the groups
//! back. It is then a host that was never spread, so fences, copies and the rest know nothing of
//! threads. Timers and jobs may pass the shares' unread mail, which could as well have been late.
//! Nothing that a peer or an operator says does. See `journal/spreading-the-shards.md`.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use super::Host;
use crate::context::Context;
use crate::control::NodeControl;
use crate::disk::LogOp;
use crate::frame::Item;
use crate::job::Outcome;
use crate::links::Outboxes;
use crate::rafts::RaftHost;
use crate::stored::MAP_GROUP;
use crate::{Done, Machine, NodeId, share_of};

/// The hub reads mail that has waited for this long, so a thread that is starved holds nothing up.
pub const SHARE_PATIENCE_MS: u64 = 50;
/// The most of that wait which one round counts for. Otherwise a long round, in which no share could run,
/// would leave their work to the next, and make that long too. See `journal/full-size.md`.
const ROUND_MS: u64 = SHARE_PATIENCE_MS / 2;
/// What a hub applies in a round between two spreadings. It leaves the rest to the shares.
const GATHERED_APPLY_BYTES: usize = 32 << 10;

/// What the hub has of its shares.
pub(super) struct Shares<M: Machine> {
    all: Vec<Share<M>>,
    common: Arc<Common>,
    stage: Stage,
    /// Those that have been given work since the driver last asked.
    to_wake: BTreeSet<usize>,
    /// See [`Host::share_clock_ms`].
    clock_ms: u64,
    /// When the groups were last spread, unless a share has failed to run since.
    spread_at_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The hub has the groups, and there is no mail.
    Whole,
    Spread,
    /// The hub has the groups. Routine work still goes by mail, since they are about to be spread.
    Gathered,
    /// The same, once it has had its round. If it begins another, it reads the mail itself.
    Advanced,
}

/// One share of a host's groups, which any thread may run.
pub struct Share<M: Machine> {
    desk: Arc<Desk<M>>,
    common: Arc<Common>,
}

struct Desk<M: Machine> {
    /// It is locked for a whole turn, and is `None` while the groups are gathered.
    host: Mutex<Option<Host<M>>>,
    /// Each with the time at which it was posted.
    inbox: Mutex<Vec<(u64, Mail)>>,
}

enum Mail {
    Item(NodeId, Item),
    Done(Done),
    /// The log is durable up to this write.
    Written(u64),
}

#[derive(Default)]
struct Common {
    tray: Mutex<Tray>,
    /// No turn may begin, so that the hub waits for at most one.
    is_gathering: AtomicBool,
}

/// What shares leave for the hub.
#[derive(Default)]
struct Tray {
    /// These go into the write with that number, which the hub raises only under this lock.
    ops: Vec<LogOp>,
    next_write: u64,
    /// The last write that each share may wait for.
    awaited: Vec<u64>,
    outboxes: Outboxes,
    has_halted: bool,
}

/// What a share's own host has of its hub.
pub(super) struct Hub {
    common: Arc<Common>,
    index: usize,
    /// Something has happened that is not routine. The share takes no further turn.
    has_halted: bool,
}

/// The node's control. Shares read it as it was when they were spread, while the hub changes a copy.
#[derive(Clone)]
pub(super) struct Control(pub Arc<NodeControl>);

impl Deref for Control {
    type Target = NodeControl;

    fn deref(&self) -> &NodeControl {
        &self.0
    }
}

impl DerefMut for Control {
    fn deref_mut(&mut self) -> &mut NodeControl {
        Arc::make_mut(&mut self.0)
    }
}

impl<M: Machine> Default for Shares<M> {
    fn default() -> Self {
        Self {
            all: Vec::new(),
            common: Arc::default(),
            stage: Stage::Whole,
            to_wake: [].into(),
            clock_ms: 0,
            spread_at_ms: None,
        }
    }
}

impl<M: Machine> Shares<M> {
    pub fn pass_time(&mut self, passed_ms: u64) {
        self.clock_ms += passed_ms.min(ROUND_MS);
    }

    /// How much the hub may apply in this round.
    pub fn hubs_apply_bytes(&self) -> usize {
        let has_help = self.spread_at_ms.is_some_and(|at_ms| self.clock_ms <= at_ms + ROUND_MS);
        if has_help { GATHERED_APPLY_BYTES } else { usize::MAX }
    }
}

/// A turn that has panicked may have left a group half changed, so nothing goes on after one.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no share has panicked")
}

impl<M: Machine> Share<M> {
    /// Takes the share's mail, and has `work` use it as a host of [its own shards](share_of): make
    /// requests, [advance](Host::advance) it and take all its events. The hub should advance next.
    ///
    /// `None` if the hub has the groups, or has to take them first. It then wakes the share again.
    pub fn turn<R>(&self, work: impl FnOnce(&mut Host<M>) -> R) -> Option<R> {
        if self.common.is_gathering.load(SeqCst) {
            return None;
        }
        let mut host = lock(&self.desk.host);
        let host = host.as_mut().filter(|host| !host.has_halted())?;
        self.read_mail(host);
        Some(work(host))
    }

    fn read_mail(&self, host: &mut Host<M>) {
        let inbox = take(&mut *lock(&self.desk.inbox));
        host.rafts(|rafts, cx| {
            for (_, mail) in inbox {
                match mail {
                    Mail::Item(from, item) => rafts.take_shard_item(cx, from, item),
                    Mail::Done(done) => rafts.take_outcome(cx, done),
                    Mail::Written(write) => rafts.log_written(cx, write),
                }
            }
        });
    }
}

impl<M: Machine> Host<M> {
    /// Makes `count` shares, in place of any others. Nothing that is stored depends on the count.
    pub fn make_shares(&mut self, count: usize) -> Vec<Share<M>> {
        self.recall();
        let desk = |_| Arc::new(Desk { host: Mutex::new(None), inbox: Mutex::default() });
        let desks = Vec::from_iter((0..count).map(desk));
        let common = &self.shares.common;
        let share = |desk| Share { desk: Arc::clone(desk), common: common.clone() };
        self.shares.all = desks.iter().map(share).collect();
        desks.iter().map(share).collect()
    }

    /// Whether the shares have the groups. Any call may end that.
    pub fn is_spread(&self) -> bool {
        self.shares.stage == Stage::Spread
    }

    /// The clock by which [`SHARE_PATIENCE_MS`] runs out.
    pub fn share_clock_ms(&self) -> u64 {
        self.shares.clock_ms
    }

    /// Whether the node is fit to spread. What a full disk may still take is counted in one place.
    pub fn can_spread(&self) -> bool {
        !self.shares.all.is_empty()
            && self.control.cluster.is_some()
            && !self.control.disk_full
            && !self.shared.has_failed()
    }

    /// Hands the groups to the shares, unless the hub has events left or needs them at once.
    pub fn spread(&mut self) {
        let is_settled = self.shared.events.is_empty() && !self.needs_groups();
        if self.is_spread() || !self.can_spread() || !is_settled {
            return;
        }
        let count = self.shares.all.len();
        let Some(parts) = self.rafts.get_mut().split(count) else { return };
        let Shares { all, common, stage, to_wake, .. } = &mut self.shares;
        let next_write = self.shared.log.next_write;
        let may_wait = |it: &RaftHost<M>| it.awaits_write() || it.due_ms().is_some();
        let awaited = parts.iter().map(|it| if may_wait(it) { next_write } else { 0 });
        *lock(&common.tray) = Tray { next_write, awaited: awaited.collect(), ..Tray::default() };
        for (index, rafts) in parts.into_iter().enumerate() {
            let is_due = rafts.due_ms().is_some() || !lock(&all[index].desk.inbox).is_empty();
            to_wake.extend(is_due.then_some(index));
            *lock(&all[index].desk.host) = Some(Self {
                control: self.control.clone(),
                rafts: rafts.into(),
                shared: self.shared.for_share(index, count),
                shares: Shares::default(),
                hub: Some(Hub { common: common.clone(), index, has_halted: false }),
            });
        }
        *stage = Stage::Spread;
        common.is_gathering.store(false, SeqCst);
    }

    /// Takes the groups back, once the turns that are under way have ended.
    pub fn gather(&mut self) {
        if !self.is_spread() {
            return;
        }
        self.shares.stage = Stage::Gathered;
        self.shares.spread_at_ms = Some(self.shares.clock_ms);
        self.shares.common.is_gathering.store(true, SeqCst);
        self.shares.to_wake.clear();
        let mut ended = Vec::new();
        for share in &self.shares.all {
            let host = lock(&share.desk.host).take().expect("the share was given its groups");
            self.shared.absorb(host.shared);
            ended.extend(self.rafts.get_mut().absorb(host.rafts.into_inner()));
        }
        self.with_tray(|_| ());
        for shard in ended {
            self.rafts(|it, cx| it.close_group(cx, shard));
        }
        // The driver must hear that a group has begun to serve before it proposes anything there.
        self.publish_news();
        self.rafts(|it, cx| it.end_waits_for_log(cx, cx.shared.log.mark.writes));
    }

    /// Gathers, and reads the shares' mail.
    pub(super) fn recall(&mut self) {
        self.gather();
        if std::mem::replace(&mut self.shares.stage, Stage::Whole) != Stage::Whole {
            self.read_mail_up_to(u64::MAX);
        }
    }

    /// Reads all the mail of each share that has some from before that time, and says whether one had.
    fn read_mail_up_to(&mut self, then_ms: u64) -> bool {
        let all = take(&mut self.shares.all);
        let is_due = |it: &&Share<M>| lock(&it.desk.inbox).first().is_some_and(|it| it.0 < then_ms);
        let count = all.iter().filter(is_due).inspect(|share| share.read_mail(self)).count();
        self.shares.all = all;
        count > 0
    }

    pub(super) fn gather_for_round(&mut self) {
        self.gather();
        if self.shares.stage != Stage::Gathered {
            return self.recall();
        }
        self.shares.stage = Stage::Advanced;
        if self.read_mail_up_to(self.shares.clock_ms.saturating_sub(SHARE_PATIENCE_MS)) {
            self.shares.spread_at_ms = None;
        }
    }

    /// Whether routine work goes by mail.
    pub(super) fn uses_mail(&self) -> bool {
        self.shares.stage != Stage::Whole
    }

    fn post(&mut self, to: usize, mail: Mail) {
        lock(&self.shares.all[to].desk.inbox).push((self.shares.clock_ms, mail));
        self.shares.to_wake.insert(to);
    }

    /// The shares that have been given work since the last call, and so need a [`Share::turn`].
    pub fn shares_to_wake(&mut self) -> BTreeSet<usize> {
        take(&mut self.shares.to_wake)
    }

    /// In a share: whether the hub has to act before anything more is done here.
    pub fn has_halted(&self) -> bool {
        self.hub.as_ref().is_some_and(|hub| hub.has_halted)
    }

    /// In a share: whether it needs another turn, even without mail.
    pub fn has_work_left(&self) -> bool {
        !self.has_halted() && self.rafts.borrow().due_ms().is_some()
    }

    /// Looks at all the groups, wherever they are. The shares wait meanwhile.
    pub(super) fn whole<R>(&self, look: impl FnOnce(&RaftHost<M>) -> R) -> R {
        if !self.is_spread() {
            return look(&self.rafts.borrow());
        }
        let mut hosts = Vec::from_iter(self.shares.all.iter().map(|it| lock(&it.desk.host)));
        let hosts = hosts.iter_mut().filter_map(|host| host.as_mut());
        self.rafts.borrow_mut().look_with(hosts.map(|it| it.rafts.get_mut()).collect(), look)
    }

    /// Takes an item of a routine frame.
    pub(super) fn post_item(&mut self, from: NodeId, item: Item) {
        match item {
            Item::Raft(shard, _) => {
                self.post(share_of(shard, self.shares.all.len()), Mail::Item(from, item))
            }
            Item::Heartbeat(heartbeat) => {
                self.routine(|it, cx| it.take_heartbeat(cx, from, heartbeat))
            }
            _ => unreachable!("no other item is routine"),
        }
    }

    /// Passes a routine job's result on to the shares that wait for it, or else gives it back.
    pub(super) fn post_done(&mut self, done: Done) -> Option<Done> {
        match done.0 {
            _ if !self.uses_mail() => return Some(done),
            Outcome::Load(shard, _) | Outcome::OldLog(shard, _) if shard != MAP_GROUP => {
                self.post(share_of(shard, self.shares.all.len()), Mail::Done(done));
            }
            Outcome::Log(Ok(())) if self.is_spread() => {
                let before = self.shared.log.mark.writes;
                let write = self.shared.log.written(Ok(()), self.control.now_ms).ok()?;
                let awaited = lock(&self.shares.common.tray).awaited.clone();
                for index in (0..awaited.len()).filter(|index| awaited[*index] > before) {
                    self.post(index, Mail::Written(write));
                }
            }
            _ => return Some(done),
        }
        None
    }

    /// The hub's round while the groups are spread. False if it needs them.
    pub(super) fn advance_spread(&mut self) -> bool {
        self.is_spread() && !self.needs_groups() && self.with_tray(Self::start_log_write)
    }

    /// Takes what the shares have left. They can leave no more during `act`, which may begin a write.
    ///
    /// False if a share has halted. What it has left goes out only with what the hub does about that.
    fn with_tray(&mut self, act: impl FnOnce(&mut Self)) -> bool {
        let common = self.shares.common.clone();
        let mut tray = lock(&common.tray);
        if tray.has_halted && self.is_spread() {
            return false;
        }
        self.shared.log.ops.append(&mut tray.ops);
        act(self);
        tray.next_write = self.shared.log.next_write;
        let outboxes = take(&mut tray.outboxes);
        drop(tray);
        self.shared.outboxes.append(outboxes);
        true
    }

    /// A share's round.
    pub(super) fn advance_share(&mut self) {
        let rafts = self.rafts.get_mut();
        let calls_hub = rafts.advance_share(&mut Context::new(&self.control, &mut self.shared));
        let must_halt = calls_hub || self.needs_groups() || self.shared.has_failed();
        let Some(hub) = &mut self.hub else { return };
        hub.has_halted |= must_halt;
        let mut tray = lock(&hub.common.tray);
        tray.has_halted |= must_halt;
        tray.ops.append(&mut self.shared.log.ops);
        tray.outboxes.append(take(&mut self.shared.outboxes));
        let write = tray.next_write;
        if self.rafts.get_mut().awaits_write() {
            tray.awaited[hub.index] = write;
        }
        drop(tray);
        self.rafts.get_mut().number_write(write);
    }
}
