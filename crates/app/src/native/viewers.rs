//! Keeps a device in the foreground for as long as any process on its home shows messages.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};

use lanternpost_client::Client;

#[derive(Clone)]
pub(super) struct Viewers {
    pub client: Client,
    count: Arc<Mutex<isize>>,
}

/// Stands for one such process, until it is dropped.
pub(super) struct Viewer(Viewers);

impl Viewers {
    pub(super) fn new(client: Client) -> Self {
        Self { client, count: Arc::default() }
    }

    /// Keeps one process's `viewer` for as long as it `shows_messages`.
    pub(super) fn count(&self, viewer: &mut Option<Viewer>, shows_messages: bool) {
        if viewer.is_some() != shows_messages {
            *viewer = shows_messages.then(|| {
                self.add(1);
                Viewer(self.clone())
            });
        }
    }

    fn add(&self, change: isize) {
        let mut count = self.count.lock().unwrap_or_else(PoisonError::into_inner);
        *count += change;
        self.client.set_background(*count == 0);
    }
}

impl Drop for Viewer {
    fn drop(&mut self) {
        self.0.add(-1);
    }
}

/// How many things in this process show messages. Each of its calls tells the owner whether any does.
#[derive(Clone)]
pub(super) struct Views {
    count: Arc<AtomicUsize>,
    /// A suspended process shows nothing.
    is_aside: Arc<AtomicBool>,
}

/// One of those. When it is dropped, its function makes such a call.
pub(super) struct View<F: Fn()>(Views, F);

impl Views {
    pub(super) fn new(always_shows: bool) -> Self {
        Self { count: Arc::new(usize::from(always_shows).into()), is_aside: Arc::default() }
    }

    pub(super) fn any(&self) -> bool {
        self.count.load(SeqCst) > 0 && !self.is_aside.load(SeqCst)
    }

    pub(super) fn set_aside(&self, is_aside: bool) {
        self.is_aside.store(is_aside, SeqCst);
    }

    pub(super) fn open<F: Fn()>(&self, call: F) -> View<F> {
        self.count.fetch_add(1, SeqCst);
        call();
        View(self.clone(), call)
    }
}

impl<F: Fn()> Drop for View<F> {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, SeqCst);
        self.1();
    }
}
