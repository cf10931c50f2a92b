//! All of a front's open tunnels, which have no timers of their own.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use futures_util::task::AtomicWaker;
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
}

/// How one tunnel is roused.
#[derive(Default)]
struct Bell {
    waker: AtomicWaker,
    due_s: AtomicU32,
}

/// A tunnel's place among them.
pub(crate) struct Entry {
    pub tunnels: Arc<Tunnels>,
    key: usize,
    bell: Arc<Bell>,
}

impl Tunnels {
    pub fn enter(self: &Arc<Self>) -> Entry {
        let bell = Arc::new(Bell::default());
        self.opened.inc();
        Entry { tunnels: self.clone(), key: self.all().insert(bell.clone()), bell }
    }

    pub fn count(&self) -> usize {
        self.all().len()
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

    pub fn wake_at(&self, due_s: u32) {
        self.bell.due_s.store(due_s, Relaxed);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.tunnels.all().remove(self.key);
    }
}
