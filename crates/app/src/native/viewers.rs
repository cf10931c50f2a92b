//! Keeps a device in the foreground for as long as any process on its home shows messages.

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
    pub(super) fn new(client: Client, includes_owner: bool) -> Self {
        Self { client, count: Arc::new(Mutex::new(includes_owner.into())) }
    }

    pub(super) fn join(&self) -> Viewer {
        self.add(1);
        Viewer(self.clone())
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
