//! One device, shared by every process that opens its home.
//!
//! Whoever holds the home's lock runs the device, and serves the others over a private socket. When
//! that process ends, for any reason, another takes the lock and unanswered commands are submitted
//! again. Everything above this module is written as if it had the device to itself.

mod follower;
mod overdue;
mod owner;
mod protocol;
mod rendezvous;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lanternpost_client::{ChatCommand, Command, Error, MessageId, Reply};
use lanternpost_crypto::Secret;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use self::follower::Follower;
use self::overdue::Overdue;
use self::owner::Owner;
pub(crate) use self::protocol::Pulse;
use self::protocol::Repeat;
use self::rendezvous::Rendezvous;

/// How long past its deadline a command waits for an owner that may be frozen.
const OVERTIME: Duration = Duration::from_millis(700);
const ATTACH_RETRY: Duration = Duration::from_millis(3);

/// A handle on the device. Commands start in the order of the calls.
#[derive(Clone)]
pub(crate) struct Device {
    calls: mpsc::UnboundedSender<Call>,
    pulse: watch::Receiver<Pulse>,
    closing: CancellationToken,
    /// Once this process runs the device, every call is sure of its answer.
    owning: Arc<AtomicBool>,
    overdue: Overdue,
    timeout: Duration,
}

struct Call {
    command: Command,
    deadline: Instant,
    answer: oneshot::Sender<Result<Reply, Error>>,
}

enum Role {
    Owner(Owner),
    Follower(Follower),
}

/// The task behind every clone of a [`Device`].
struct Link {
    calls: mpsc::UnboundedReceiver<Call>,
    /// Calls that a former owner left unanswered, oldest first.
    orphans: VecDeque<Call>,
    pulse: watch::Sender<Pulse>,
    closing: CancellationToken,
    owning: Arc<AtomicBool>,
}

impl Device {
    /// Joins the home's owner, or becomes it. Only the latter needs `unlock`: an owner hands the
    /// key to its followers, since any of them may have to take over.
    pub(crate) async fn open(
        home: &Path,
        unlock: impl AsyncFnOnce() -> Result<Secret, Error>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let (beat, pulse) = watch::channel(Pulse::fresh());
        let (role, key) = match join(home, Instant::now() + timeout).await? {
            Some((follower, key)) => (Role::Follower(follower), key),
            None => {
                let key = unlock().await?;
                (attach(home, &key, &beat, timeout).await?, key)
            }
        };
        let (calls, queue) = mpsc::unbounded_channel();
        let (closing, owning) = (CancellationToken::new(), Arc::<AtomicBool>::default());
        let link = Link {
            calls: queue,
            orphans: VecDeque::new(),
            pulse: beat,
            closing: closing.clone(),
            owning: owning.clone(),
        };
        tokio::spawn(link.run(role, home.to_owned(), key, timeout));
        Ok(Self { calls, pulse, closing, owning, overdue: Overdue::default(), timeout })
    }

    /// The same device, with another limit on how long a command may take.
    pub(crate) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Submits `command` at once.
    pub(crate) fn call(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        let silence = match Repeat::of(&command) {
            Repeat::Freely => Error::HomeInUse("this device".into()),
            _ => Error::Unconfirmed,
        };
        let deadline = Instant::now() + self.timeout;
        let send = match &command {
            Command::Chat(ChatCommand::SendNew { id, .. }) => Some((*id, self.overdue.clone())),
            _ => None,
        };
        let (answer, mut reply) = oneshot::channel();
        // A stopped link drops the call, and with it the channel, which reads as closed.
        self.calls.send(Call { command, deadline, answer }).ok();
        let owning = self.owning.clone();
        async move {
            // The second wait is for when it was this process that had been suspended.
            let frozen = async {
                sleep_until(deadline).await;
                sleep(OVERTIME).await;
                if owning.load(Ordering::Relaxed) {
                    std::future::pending().await
                }
            };
            tokio::select! {
                biased;
                reply = &mut reply => return reply.unwrap_or(Err(Error::Closed)),
                () = frozen => {}
            }
            if let Some((id, overdue)) = send {
                overdue.add(id, reply);
            }
            Err(silence)
        }
    }

    /// The sends that this process has called unconfirmed, and the owner has yet to answer.
    pub(crate) fn overdue(&self) -> Vec<MessageId> {
        self.overdue.ids()
    }

    /// Changes whenever the device has news.
    pub(crate) fn pulse(&self) -> watch::Receiver<Pulse> {
        let mut pulse = self.pulse.clone();
        pulse.mark_unchanged();
        pulse
    }

    /// Hands the device to another process, if there is one, and waits until the home is free.
    pub(crate) async fn close(&self) {
        self.closing.cancel();
        self.calls.closed().await;
    }
}

impl Link {
    async fn run(mut self, mut role: Role, home: PathBuf, key: Secret, timeout: Duration) {
        loop {
            match role {
                Role::Owner(owner) => {
                    self.owning.store(true, Ordering::Relaxed);
                    return owner.run(&mut self).await;
                }
                Role::Follower(follower) => follower.run(&mut self).await,
            }
            self.pulse.send_modify(Pulse::renew);
            role = loop {
                let attached = tokio::select! {
                    biased;
                    () = self.closing.cancelled() => return,
                    attached = attach(&home, &key, &self.pulse, timeout) => attached,
                };
                match attached {
                    Ok(role) => break role,
                    Err(error) => {
                        let Some(call) = self.next().await else { return };
                        let sent = Repeat::of(&call.command) != Repeat::Freely;
                        call.answer.send(Err(if sent { Error::Unconfirmed } else { error })).ok();
                    }
                }
            };
        }
    }

    /// The next call to submit, or `None` once the device is to close.
    async fn next(&mut self) -> Option<Call> {
        if let Some(call) = self.orphans.pop_front() {
            return Some(call);
        }
        self.closing.run_until_cancelled(self.calls.recv()).await?
    }
}

impl Call {
    /// What is left of its time. Never nothing, so that the device can still say how it ended.
    fn timeout(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now()).max(OVERTIME / 4)
    }
}

async fn join(home: &Path, deadline: Instant) -> Result<Option<(Follower, Secret)>, Error> {
    timeout_at(deadline, Follower::join(home)).await.map_err(|_| in_use(home))?
}

async fn attach(
    home: &Path,
    key: &Secret,
    pulse: &watch::Sender<Pulse>,
    timeout: Duration,
) -> Result<Role, Error> {
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        if let Some(rendezvous) = Rendezvous::claim(home)? {
            match Owner::start(home, key, rendezvous, pulse) {
                // A killed owner's two locks are not released in one instant.
                Err(Error::HomeInUse(_)) => {}
                started => return started.map(Role::Owner),
            }
        } else if let Some((follower, _)) = join(home, deadline).await? {
            return Ok(Role::Follower(follower));
        }
        sleep(ATTACH_RETRY).await;
    }
    Err(in_use(home))
}

fn in_use(home: &Path) -> Error {
    Error::HomeInUse(home.display().to_string())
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
