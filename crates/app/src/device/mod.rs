//! One device, shared by every process that opens its home.
//!
//! Whoever holds the home's lock runs the device, and serves the others over a private socket. When
//! that process ends, for any reason, another takes the lock and unanswered commands are submitted
//! again. Everything above this module is written as if it had the device to itself.

mod call;
mod follower;
mod overdue;
mod owner;
mod protocol;
mod rendezvous;

use std::collections::VecDeque;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use lanternpost_client::{Command, Error, MessageId, Reply, WithBackup};
use lanternpost_crypto::Secret;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use self::call::{Call, OVERDUE_CHECK, give_up};
use self::follower::Follower;
pub(crate) use self::overdue::Overdue;
use self::owner::{FAREWELL, Owner};
pub(crate) use self::protocol::Pulse;
pub(crate) use self::rendezvous::Rendezvous;

const ATTACH_RETRY: Duration = Duration::from_millis(3);

/// A handle on the device. Commands start in the order of the calls.
#[derive(Clone)]
pub(crate) struct Device {
    calls: mpsc::UnboundedSender<Call>,
    pauses: mpsc::UnboundedSender<Pause>,
    pulse: watch::Receiver<Pulse>,
    closing: CancellationToken,
    overdue: Overdue,
    timeout: Duration,
}

/// A request to leave the device to other processes. It lasts until what is sent back is dropped.
type Pause = oneshot::Sender<oneshot::Sender<()>>;

enum Role {
    Owner(Owner),
    Follower(Follower),
}

/// The task behind every clone of a [`Device`].
struct Link {
    calls: mpsc::UnboundedReceiver<Call>,
    /// Calls that wait for an owner, oldest first.
    orphans: VecDeque<Call>,
    pulse: watch::Sender<Pulse>,
    closing: CancellationToken,
    overdue: Overdue,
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
        let (closing, overdue) = (CancellationToken::new(), Overdue::new(home, &key));
        let link = Link {
            calls: queue,
            orphans: VecDeque::new(),
            pulse: beat,
            closing: closing.clone(),
            overdue: overdue.clone(),
        };
        let (pauses, asked) = mpsc::unbounded_channel();
        tokio::spawn(link.run(role, asked, (home.to_owned(), key), timeout));
        Ok(Self { calls, pauses, pulse, closing, overdue, timeout })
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
        let reply = self.change(command);
        async { Ok(reply.await?.value) }
    }

    /// As [`Device::call`], with whether the backup has the change that `command` made.
    pub(crate) fn change(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<WithBackup<Reply>, Error>> + Send + use<> {
        let reply = self.submit(command, None);
        async { Ok(reply.await?.into()) }
    }

    /// As [`Device::call`], for a command that sends the message `id`. If it fails as unconfirmed,
    /// the device will settle it.
    pub(crate) fn send(
        &self,
        id: MessageId,
        command: Command,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        self.submit(command, Some(id))
    }

    fn submit(
        &self,
        command: Command,
        send: Option<MessageId>,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        let (call, reply) = Call::new(command, send, Instant::now() + self.timeout);
        // A stopped link drops the call, and with it the channel, which reads as closed.
        self.calls.send(call).ok();
        async move { reply.await.unwrap_or(Err(Error::Closed)) }
    }

    /// The sends that were called unconfirmed behind a stalled owner, and that it has yet to hear of.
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

impl crate::App {
    /// Calls `suspend` once the home's other processes no longer depend on this one. Its own commands
    /// go on afterwards.
    pub async fn step_aside<T>(&self, suspend: impl FnOnce() -> T) -> T {
        self.is_aside.send_replace(true);
        self.is_aside.closed().await;
        let (pause, granted) = oneshot::channel();
        self.device.pauses.send(pause).ok();
        let _pause = granted.await;
        let done = crate::shown::while_unlocked(suspend);
        self.is_aside.send_replace(false);
        done
    }
}

impl Link {
    async fn run(
        mut self,
        mut role: Role,
        mut pauses: mpsc::UnboundedReceiver<Pause>,
        (home, key): (PathBuf, Secret),
        timeout: Duration,
    ) {
        loop {
            match role {
                Role::Owner(owner) => match owner.run(&mut self, &mut pauses).await {
                    Some(pause) => grant(pause).await,
                    None => return,
                },
                Role::Follower(follower) => {
                    let mut following = pin!(follower.run(&mut self));
                    loop {
                        tokio::select! {
                            () = &mut following => break,
                            Some(pause) = pauses.recv() => grant(pause).await,
                        }
                    }
                }
            }
            self.pulse.send_modify(Pulse::renew);
            role = loop {
                let pulse = self.pulse.clone();
                match self.wait_for(attach(&home, &key, &pulse, timeout)).await {
                    None => return,
                    Some(Ok(role)) => break role,
                    Some(Err(error)) => {
                        tokio::select! {
                            call = self.next() => match call {
                                Some(call) => give_up(vec![call], &error, &self.overdue),
                                None => return,
                            },
                            Some(pause) = pauses.recv() => grant(pause).await,
                        }
                    }
                }
            };
        }
    }

    /// Keeps the calls until `attaching` ends or their time is up. `None` if the device is to close.
    async fn wait_for<T>(&mut self, attaching: impl Future<Output = T>) -> Option<T> {
        let (mut attaching, mut check) = (pin!(attaching), overdue_check());
        loop {
            tokio::select! {
                biased;
                () = self.closing.cancelled() => return None,
                attached = &mut attaching => return Some(attached),
                _ = check.tick() => {
                    let (now, mut calls) = (Instant::now(), Vec::from(take(&mut self.orphans)));
                    self.give_up(calls.extract_if(.., |call| call.is_overdue(now)).collect());
                    self.orphans = calls.into();
                }
                call = self.calls.recv() => self.orphans.push_back(call?),
            }
        }
    }

    /// Ends calls that have waited too long for a stalled owner.
    fn give_up(&self, calls: Vec<Call>) {
        give_up(calls, &Error::HomeInUse("this device".into()), &self.overdue);
    }

    /// The next call to submit, or `None` once the device is to close.
    async fn next(&mut self) -> Option<Call> {
        if let Some(call) = self.orphans.pop_front() {
            return Some(call);
        }
        self.closing.run_until_cancelled(self.calls.recv()).await?
    }
}

/// Ends when the pause does.
async fn grant(pause: Pause) {
    let (held, over) = oneshot::channel();
    pause.send(held).ok();
    over.await.ok();
}

fn overdue_check() -> Interval {
    let mut check = interval(OVERDUE_CHECK);
    check.set_missed_tick_behavior(MissedTickBehavior::Delay);
    check
}

async fn join(home: &Path, deadline: Instant) -> Result<Option<(Follower, Secret)>, Error> {
    if let Ok(joined) = timeout_at(deadline, Follower::join(home)).await {
        return joined;
    }
    Err(match rendezvous::stopped_owner(home).await {
        Some(pid) => Error::HomeInUse(format!(
            "process {pid} is stopped, and `kill -CONT {pid}` continues it: {}",
            home.display()
        )),
        None => in_use(home),
    })
}

async fn attach(
    home: &Path,
    key: &Secret,
    pulse: &watch::Sender<Pulse>,
    timeout: Duration,
) -> Result<Role, Error> {
    // An owner that is leaving holds the home and no longer listens. That wait is not the caller's.
    let (mut deadline, left_by) = (Instant::now() + timeout, Instant::now() + FAREWELL);
    while Instant::now() < deadline {
        if let Some(rendezvous) = Rendezvous::claim(home)? {
            crate::key::settle(home)?;
            match Owner::start(home, key, rendezvous, pulse) {
                // A killed owner's two locks are not released in one instant.
                Err(Error::HomeInUse(_)) => {}
                started => return started.map(Role::Owner),
            }
        } else if let Some((follower, owners_key)) = join(home, deadline).await? {
            if owners_key != *key {
                return Err(crate::invalid("this device's key has just been changed; start again"));
            }
            return Ok(Role::Follower(follower));
        } else {
            deadline = left_by.min(Instant::now()) + timeout;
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

#[cfg(test)]
impl Device {
    /// A device whose commands are answered by `answer`, each in a task of its own.
    pub(crate) fn answered_by<F>(
        home: &Path,
        answer: impl Fn(Command) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Reply, Error>> + Send + 'static,
    {
        let (calls, mut queue) = mpsc::unbounded_channel();
        let (beat, pulse) = watch::channel(Pulse::fresh());
        tokio::spawn(async move {
            let _beat = beat;
            while let Some(Call { command, caller, .. }) = queue.recv().await {
                let reply = answer(command);
                tokio::spawn(async move { caller.answer(reply.await) });
            }
        });
        Self {
            calls,
            pauses: mpsc::unbounded_channel().0,
            pulse,
            closing: CancellationToken::new(),
            overdue: Overdue::new(home, &Secret::from_bytes([1; 32])),
            timeout: crate::App::TIMEOUT,
        }
    }
}
