//! All of a front's open tunnels, which have no timers of their own.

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
use tokio::time::sleep;

#[derive(Default)]
pub(crate) struct Tunnels {
    all: Mutex<Slab<Arc<Bell>>>,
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
        self.tell(|bell| (bell.link.as_ref() == Some(link)).then_some(&bell.is_node_silent));
    }

    pub fn tell_of_loss(&self, front: FrontId) {
        self.tell(|bell| (bell.terms.beside == Some(front)).then_some(&bell.is_beside_lost));
    }

    fn tell(&self, flag_of: impl Fn(&Bell) -> Option<&AtomicBool>) {
        for (_, bell) in self.all().iter().filter(|(_, bell)| bell.terms.takes_notices) {
            if let Some(flag) = flag_of(bell) {
                flag.store(true, Relaxed);
                bell.waker.wake();
                self.told.inc();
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
        self.all.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Entry {
    pub fn listen(&self, waker: &Waker) {
        self.bell.waker.register(waker);
    }

    /// The next thing that its device is to be told.
    pub fn notice(&self) -> Option<FrontNotice> {
        let Bell { is_node_silent, is_beside_lost, terms, .. } = &*self.bell;
        let take = |flag: &AtomicBool| flag.load(Relaxed) && flag.swap(false, Relaxed);
        let lost = terms.beside.filter(|_| take(is_beside_lost)).map(FrontNotice::Lost);
        lost.or_else(|| take(is_node_silent).then_some(FrontNotice::NodeSilent))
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
