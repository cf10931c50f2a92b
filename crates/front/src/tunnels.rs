//! All of a front's open tunnels, which have no timers of their own.
//!
//! When a node fails, a device that speaks hears of it at once. The idle ones are roused in turn, so that
//! their number holds up no one's messages. Their standbys bring those meanwhile.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use futures_util::task::AtomicWaker;
use lanternpost_edge::Opener;
use lanternpost_wire::{FrontId, FrontNotice, TunnelTerms};
use prometheus_client::metrics::counter::Counter;
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::sleep;

/// So many tunnels are roused at a time, this far apart, or more if that would take over so many times.
const ROUSED_AT_ONCE: usize = 3;
const MOST_ROUSINGS: usize = 1_000;
const ROUSING_GAP: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Tunnels {
    all: Mutex<Slab<Arc<Bell>>>,
    /// Those that are to be roused in turn.
    line: Mutex<VecDeque<Arc<Bell>>>,
    has_line: Notify,
    /// It stands still while the process does, so that no device is blamed for that.
    now_s: AtomicU32,
    pub opened: Counter,
    pub vanished: Counter,
    pub told: Counter,
}

/// How one tunnel is roused.
#[derive(Default)]
struct Bell {
    waker: AtomicWaker,
    due_s: AtomicU32,
    link: Option<Opener>,
    terms: TunnelTerms,
    /// What its device has yet to be told.
    is_node_silent: AtomicBool,
    is_beside_lost: AtomicBool,
    has_other_fronts: AtomicBool,
    /// Its link has failed, and its turn to close has come.
    is_to_close: AtomicBool,
}

/// A tunnel's place among them.
pub(crate) struct Entry {
    pub tunnels: Arc<Tunnels>,
    key: usize,
    bell: Arc<Bell>,
}

impl Tunnels {
    pub fn enter(self: &Arc<Self>, link: Option<Opener>, terms: TunnelTerms) -> Entry {
        let bell = Arc::new(Bell { link, terms, ..Bell::default() });
        self.opened.inc();
        Entry { tunnels: self.clone(), key: self.all().insert(bell.clone()), bell }
    }

    pub fn count(&self) -> usize {
        self.all().len()
    }

    /// How many of them links carry.
    pub fn carried(&self) -> usize {
        self.all().iter().filter(|(_, bell)| bell.link.is_some()).count()
    }

    pub fn tell_of_silence(&self, link: &Opener) {
        self.line_up(|bell| bell.is_on(link) && self.tell(bell, &bell.is_node_silent));
    }

    /// The node speaks again, so those who have yet to hear of its silence need not.
    pub fn end_silence(&self, link: &Opener) {
        let all = self.all();
        let carried = all.iter().filter(|(_, bell)| bell.is_on(link));
        carried.for_each(|(_, bell)| bell.is_node_silent.store(false, Relaxed));
    }

    /// Closes the tunnels of a link that has failed.
    pub fn close(&self, link: &Opener) {
        self.line_up(|bell| bell.is_on(link));
    }

    /// Its devices get no messages until they hear this, and all other fronts share the work.
    pub fn tell_of_loss(&self, front: FrontId) {
        for (_, bell) in self.all().iter() {
            if bell.terms.beside == Some(front) && self.tell(bell, &bell.is_beside_lost) {
                bell.waker.wake();
            }
        }
    }

    /// Tells the standbys that share this front, which is `own`, that they no longer have to.
    pub fn tell_of_others(&self, own: FrontId) {
        self.line_up(|it| it.terms.beside == Some(own) && self.tell(it, &it.has_other_fronts));
    }

    /// Sets one of a tunnel's flags, and says whether its device takes notices.
    fn tell(&self, bell: &Bell, flag: &AtomicBool) -> bool {
        flag.store(bell.terms.takes_notices, Relaxed);
        self.told.inc_by(bell.terms.takes_notices.into());
        bell.terms.takes_notices
    }

    fn line_up(&self, is_meant: impl Fn(&Bell) -> bool) {
        let all = self.all();
        lock(&self.line)
            .extend(all.iter().map(|(_, bell)| bell).filter(|it| is_meant(it)).cloned());
        self.has_line.notify_one();
    }

    pub async fn rouse_in_turn(&self) -> Infallible {
        let mut at_once = ROUSED_AT_ONCE;
        loop {
            at_once = at_once.max(lock(&self.line).len().div_ceil(MOST_ROUSINGS));
            let next = std::iter::from_fn(|| lock(&self.line).pop_front());
            match next.take(at_once).map(|bell| bell.rouse()).count() {
                0 => {
                    at_once = ROUSED_AT_ONCE;
                    self.has_line.notified().await
                }
                _ => sleep(ROUSING_GAP).await,
            }
        }
    }

    pub fn now_s(&self) -> u32 {
        self.now_s.load(Relaxed)
    }

    pub async fn keep_time(&self) -> Infallible {
        loop {
            sleep(Duration::from_secs(1)).await;
            let (now_s, all) = (self.now_s.fetch_add(1, Relaxed) + 1, self.all());
            let due = all.iter().filter(|(_, bell)| bell.due_s.load(Relaxed) <= now_s);
            due.for_each(|(_, bell)| bell.waker.wake());
        }
    }

    fn all(&self) -> MutexGuard<'_, Slab<Arc<Bell>>> {
        lock(&self.all)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Bell {
    fn is_on(&self, link: &Opener) -> bool {
        self.link.as_ref() == Some(link)
    }

    fn has_lost_link(&self) -> bool {
        self.link.as_ref().is_some_and(Opener::has_failed)
    }

    fn rouse(&self) {
        self.is_to_close.store(self.has_lost_link(), Relaxed);
        self.waker.wake();
    }
}

impl Entry {
    pub fn listen(&self, waker: &Waker) {
        self.bell.waker.register(waker);
    }

    /// The next thing that its device is to be told.
    pub fn notice(&self) -> Option<FrontNotice> {
        let Bell { is_node_silent, is_beside_lost, has_other_fronts, terms, .. } = &*self.bell;
        let take = |flag: &AtomicBool| flag.load(Relaxed) && flag.swap(false, Relaxed);
        let lost = terms.beside.filter(|_| take(is_beside_lost)).map(FrontNotice::Lost);
        lost.or_else(|| take(is_node_silent).then_some(FrontNotice::NodeSilent))
            .or_else(|| take(has_other_fronts).then_some(FrontNotice::TryAnother))
    }

    /// Why it closes, if that is its link's failure. Without it, all those devices would ask their standbys.
    pub fn last_notice(&self) -> Option<FrontNotice> {
        let is_due = self.bell.has_lost_link() && self.bell.terms.takes_notices;
        is_due.then_some(FrontNotice::NodeSilent)
    }

    /// Whether its link has failed, and its turn to close is yet to come.
    pub fn awaits_turn(&self) -> bool {
        self.bell.has_lost_link() && !self.bell.is_to_close.load(Relaxed)
    }

    pub fn wake_at(&self, due_s: u32) {
        self.bell.due_s.store(due_s, Relaxed);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.tunnels.all().remove(self.key);
    }
}
