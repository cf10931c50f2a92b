//! A device that no other process shares, as in a browser's worker. Its locks and marks are in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::BoxFuture;
use lanternpost_client::{Client, Command, Config, Event, MessageId, Options, Reply};
use tokio::sync::watch;

use crate::cursor::{Cursor, Edition, Noted};
use crate::device::{Answer, Device, DeviceStatus, Guard, Handle, configure, start_client};
use crate::home::Home;
use crate::{App, Error, Protection, Spool};

impl App {
    /// Runs a device for this app alone, and also gives its client. `protection` is what guards the
    /// key in `options`.
    pub fn alone(
        options: Options,
        protection: Protection,
        spool: Arc<dyn Spool>,
    ) -> Result<(Self, Client), Error> {
        let (beat, device_status) = watch::channel(DeviceStatus::fresh());
        let client = start_client(options, beat)?;
        let device = Device::new(client.clone(), device_status, Self::TIMEOUT);
        Ok((Self::in_memory(device, protection, spool), client))
    }

    /// For a simulator, which runs the device itself. It is to start that with `config`, to take each
    /// command and its time limit from `submit`, and to report each event to the function that it gets.
    #[doc(hidden)]
    pub fn driven(
        config: &mut Config,
        submit: impl Fn(Command, Duration) -> Answer + Send + Sync + 'static,
        spool: Arc<dyn Spool>,
    ) -> (Self, Report) {
        configure(config);
        let (beat, device_status) = watch::channel(DeviceStatus::fresh());
        let device = Device::new(Driven(submit), device_status, Self::TIMEOUT);
        let report =
            move |event: &Event| beat.send_modify(|device_status| device_status.record(event));
        (Self::in_memory(device, Protection::None, spool), Box::new(report))
    }

    fn in_memory(device: Device, protection: Protection, spool: Arc<dyn Spool>) -> Self {
        let (locks, trying, cursor) = Default::default();
        Self::new(device, Arc::new(Memory { protection, spool, locks, trying, cursor }))
    }
}

type Report = Box<dyn Fn(&Event)>;

struct Driven<F>(F);

impl<F: Fn(Command, Duration) -> Answer + Send + Sync> Handle for Driven<F> {
    fn submit(&self, command: Command, _: Option<MessageId>, limit: Duration) -> Answer {
        self.0(command, limit)
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

impl Handle for Client {
    fn submit(&self, command: Command, _: Option<MessageId>, limit: Duration) -> Answer {
        Box::pin(self.with_timeout(limit).call(command).with_backup().map_ok(Reply::from))
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(Client::close(self))
    }
}

/// A lock or a mark is held for as long as the other end of its pointer lives.
struct Memory {
    protection: Protection,
    spool: Arc<dyn Spool>,
    locks: Mutex<BTreeMap<String, Weak<()>>>,
    trying: Mutex<Vec<Weak<MessageId>>>,
    cursor: Arc<Mutex<Noted>>,
}

impl Home for Memory {
    fn protection(&self) -> Result<Protection, Error> {
        Ok(self.protection)
    }

    fn try_lock(&self, name: &str) -> Result<Option<Guard>, Error> {
        let mut locks = lock(&self.locks);
        let holder = locks.entry(name.to_owned()).or_default();
        Ok((holder.strong_count() == 0).then(|| {
            let guard = Arc::new(());
            *holder = Arc::downgrade(&guard);
            Box::new(guard) as Guard
        }))
    }

    fn mark_trying(&self, id: MessageId) -> Result<Guard, Error> {
        let (mut marks, guard) = (lock(&self.trying), Arc::new(id));
        marks.retain(|mark| mark.strong_count() > 0);
        marks.push(Arc::downgrade(&guard));
        Ok(Box::new(guard))
    }

    fn trying(&self) -> Result<BTreeSet<MessageId>, Error> {
        Ok(lock(&self.trying).iter().filter_map(Weak::upgrade).map(|id| *id).collect())
    }

    fn spool(&self) -> Arc<dyn Spool> {
        self.spool.clone()
    }

    fn cursor(&self) -> Result<Arc<dyn Cursor>, Error> {
        Ok(self.cursor.clone())
    }

    fn printed(&self) -> Result<u64, Error> {
        Ok(lock(&self.cursor).position.unwrap_or(0))
    }
}

impl Cursor for Mutex<Noted> {
    fn update_any(&self, change: &dyn Fn(Noted) -> Option<(u64, Edition)>) -> Result<Noted, Error> {
        let mut noted = lock(self);
        let before = *noted;
        if let Some((position, edition)) = change(before) {
            *noted = Noted { position: Some(position), of_any_boot: Some(position), edition };
        }
        Ok(before)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
