//! The device as the app sees it, whether this process runs it or another.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use lanternpost_client::{Client, Command, Config, Error, MessageId, Options, Reply, WithBackup};
use lanternpost_platform::Instant;
use tokio::sync::watch;

pub(crate) use crate::device_status::DeviceStatus;

/// The reply to a command that is under way.
pub(crate) type Answer = BoxFuture<'static, Result<Reply, Error>>;

/// A way to a running device.
pub(crate) trait Handle: Send + Sync {
    /// Submits `command` at once. `send` is the id of the message that it sends, if any.
    fn submit(&self, command: Command, send: Option<MessageId>, limit: Duration) -> Answer;

    /// The sends that were called unconfirmed behind a stalled owner, and that it has yet to hear of.
    fn overdue(&self) -> Result<Vec<MessageId>, Error> {
        Ok(Vec::new())
    }

    /// Leaves the device to other processes, until the result is dropped.
    #[cfg(not(target_family = "wasm"))]
    fn pause(&self) -> BoxFuture<'static, Option<Guard>> {
        Box::pin(async { None })
    }

    /// Says that this process shows new messages, until the result is dropped.
    fn view(&self) -> Guard {
        Box::new(())
    }

    /// Hands the device to another process, if there is one, and waits until the home is free.
    fn close(&self) -> BoxFuture<'_, ()>;
}

/// A handle on the device. Commands start in the order of the calls.
#[derive(Clone)]
pub(crate) struct Device {
    handle: Arc<dyn Handle>,
    device_status: watch::Receiver<DeviceStatus>,
    timeout: Duration,
    /// False once a command has waited for a sync in vain.
    awaits_syncs: bool,
}

/// Starts a client as the app needs it, which reports its events to `device_status`.
pub(crate) fn start_client(
    mut options: Options,
    device_status: watch::Sender<DeviceStatus>,
) -> Result<Client, Error> {
    configure(&mut options.config);
    Client::open(options, move |event| {
        device_status.send_modify(|device_status| device_status.record(&event))
    })
}

pub(crate) fn configure(config: &mut Config) {
    (config.hold_shares, config.hold_warnings, config.keeps_stances) = (true, true, true);
}

impl Device {
    pub(crate) fn new(
        handle: impl Handle + 'static,
        device_status: watch::Receiver<DeviceStatus>,
        timeout: Duration,
    ) -> Self {
        Self { handle: Arc::new(handle), device_status, timeout, awaits_syncs: true }
    }

    /// The same device, with another limit on how long a command may take.
    pub(crate) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The same device, where a sync is begun and not waited for.
    pub(crate) fn without_awaiting_syncs(&self) -> Self {
        Self { awaits_syncs: false, ..self.clone() }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The time by the clock of deadlines, which all but stands while something large gets further.
    pub(crate) fn now(&self) -> Instant {
        let extended = Duration::from_millis(self.device_status.borrow().extended_ms);
        Instant::now().checked_sub(extended).unwrap_or_else(Instant::now)
    }

    /// Submits `command` at once.
    pub(crate) fn call(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        let reply = self.change(command);
        async { Ok(reply.await?.value) }
    }

    /// As [`Device::call`], with whether the backup has the change that `command` made.
    pub(crate) fn change(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<WithBackup<Reply>, Error>> + Send + use<> {
        let waits = self.awaits_syncs || !matches!(command, Command::Sync);
        let limit = if waits { self.timeout } else { Duration::ZERO };
        let reply = self.handle.submit(command, None, limit);
        async { Ok(reply.await?.into()) }
    }

    /// As [`Device::call`], for a command that sends the message `id`. If it fails as unconfirmed,
    /// the device will settle it.
    pub(crate) fn send(
        &self,
        id: MessageId,
        command: Command,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        self.handle.submit(command, Some(id), self.timeout)
    }

    /// See [`Handle::overdue`].
    pub(crate) fn overdue(&self) -> Result<Vec<MessageId>, Error> {
        self.handle.overdue()
    }

    /// Changes whenever the device has news.
    pub(crate) fn device_status(&self) -> watch::Receiver<DeviceStatus> {
        let mut device_status = self.device_status.clone();
        device_status.mark_unchanged();
        device_status
    }

    /// See [`Handle::pause`].
    #[cfg(not(target_family = "wasm"))]
    pub(crate) async fn pause(&self) -> Option<Guard> {
        self.handle.pause().await
    }

    /// See [`Handle::view`].
    pub(crate) fn view(&self) -> Guard {
        self.handle.view()
    }

    /// See [`Handle::close`].
    pub(crate) async fn close(&self) {
        self.handle.close().await;
    }
}

/// Submits a command and unwraps the one kind of reply that it can have.
macro_rules! ask {
    ($device:expr, $command:expr, $reply:pat => $value:expr) => {
        futures_util::TryFutureExt::map_ok($device.call($command), |reply| match reply {
            $reply => $value,
            _ => unreachable!("each command has one kind of reply"),
        })
    };
}

/// As [`ask`], for conversations.
macro_rules! ask_chat {
    ($device:expr, $command:expr => $variant:ident) => {
        $crate::device::ask!(
            $device,
            lanternpost_client::Command::Chat($command),
            lanternpost_client::Reply::Chat(lanternpost_client::ChatReply::$variant(value)) => value
        )
    };
}

pub(crate) use {ask, ask_chat};

/// Holds a lock or a mark until it is dropped.
pub(crate) type Guard = Box<dyn Send + Sync>;
