//! One device, shared by every process that opens its home.
//!
//! Whoever holds the home's lock runs the device, and serves the others over a private socket. When
//! that process ends, for any reason, another takes the lock and unanswered commands are submitted
//! again. Everything above this module is written as if it had the device to itself.

use std::collections::VecDeque;
use std::mem::take;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::BoxFuture;
use lanternpost_client::{Command, Error, MessageId};
use lanternpost_crypto::Secret;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::anchor::Anchor;
use super::call::{Call, give_up};
use super::follower::Follower;
use super::link::{Link, Pause, overdue_check};
use super::overdue::Overdue;
use super::owner::{End, FAREWELL, Owner};
use super::rendezvous::{self, Rendezvous};
use super::viewers::Views;
use crate::device::{Answer, Device, Guard, Handle};
use crate::device_status::DeviceStatus;

const ATTACH_RETRY: Duration = Duration::from_millis(3);
/// An owner whose lock file was deleted tries for the new one only now and then, and must find it free.
const CLAIM_RETRY: Duration = Duration::from_millis(200);

/// This process's way to the device, whichever process runs it.
pub(super) struct Shared {
    calls: mpsc::UnboundedSender<Call>,
    pauses: mpsc::UnboundedSender<Pause>,
    closing: CancellationToken,
    overdue: Overdue,
    views: Views,
}

enum Role {
    Owner(Owner),
    Follower(Follower),
}

impl Shared {
    /// Joins the home's owner, or becomes it. Only the latter needs `unlock`: an owner hands the
    /// key to its followers, since any of them may have to take over.
    pub(super) async fn open(
        home: &Path,
        unlock: impl AsyncFnOnce() -> Result<Secret, Error>,
        timeout: Duration,
        shows_messages: bool,
    ) -> Result<Device, Error> {
        let (beat, device_status) = watch::channel(DeviceStatus::fresh());
        let (role, key) = match join(home, Instant::now() + timeout).await? {
            Some((follower, key)) => (Role::Follower(follower), key),
            None => {
                let key = unlock().await?;
                (attach(home, &key, &beat, timeout, shows_messages).await?, key)
            }
        };
        let (calls, queue) = mpsc::unbounded_channel();
        let (closing, overdue) = (CancellationToken::new(), Overdue::new(home, &key));
        let views = Views::new(shows_messages);
        let link = Link {
            views: views.clone(),
            calls: queue,
            orphans: VecDeque::new(),
            device_status: beat,
            closing: closing.clone(),
            overdue: overdue.clone(),
        };
        let (pauses, asked) = mpsc::unbounded_channel();
        tokio::spawn(link.run(role, asked, (Anchor::at(home)?, key), timeout));
        Ok(Device::new(Self { calls, pauses, closing, overdue, views }, device_status, timeout))
    }
}

impl Handle for Shared {
    fn submit(&self, command: Command, send: Option<MessageId>, limit: Duration) -> Answer {
        let (call, reply) = Call::new(command, send, Instant::now() + limit);
        // A stopped link drops the call, and with it the channel, which reads as closed.
        self.calls.send(call).ok();
        Box::pin(async move { reply.await.unwrap_or(Err(Error::Closed)) })
    }

    fn overdue(&self) -> Result<Vec<MessageId>, Error> {
        self.overdue.ids()
    }

    fn pause(&self) -> BoxFuture<'static, Option<Guard>> {
        let (views, calls, pauses) = (self.views.clone(), self.calls.clone(), self.pauses.clone());
        Box::pin(async move {
            // The owner would otherwise keep the device in the foreground, and no wake-up would come.
            let had_views = views.any();
            views.set_aside(true);
            if had_views {
                timeout_at(Instant::now() + ASIDE_PATIENCE, tell_of_views(&calls)).await.ok();
            }
            let (pause, granted) = oneshot::channel();
            pauses.send(pause).ok();
            let runtime = tokio::runtime::Handle::current();
            Some(Box::new(Aside { views, calls, runtime, _grant: granted.await.ok()? }) as Guard)
        })
    }

    fn view(&self) -> Guard {
        let (calls, runtime) = (self.calls.clone(), tokio::runtime::Handle::current());
        Box::new(self.views.open(move || drop(runtime.spawn(tell_of_views(&calls)))))
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.closing.cancel();
        Box::pin(self.calls.closed())
    }
}

/// Makes a call at once, since each tells the owner whether this process shows messages.
fn tell_of_views(calls: &mpsc::UnboundedSender<Call>) -> impl Future<Output = ()> + use<> {
    let (call, reply) = Call::new(Command::LocalStatus, None, Instant::now() + FAREWELL);
    calls.send(call).ok();
    async { drop(reply.await) }
}

/// How long Ctrl-Z waits for the owner to hear of it.
const ASIDE_PATIENCE: Duration = Duration::from_millis(500);

/// Keeps this process away from the device, until it is dropped.
struct Aside {
    views: Views,
    calls: mpsc::UnboundedSender<Call>,
    runtime: tokio::runtime::Handle,
    _grant: oneshot::Sender<()>,
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.views.set_aside(false);
        if self.views.any() {
            self.runtime.spawn(tell_of_views(&self.calls));
        }
    }
}

impl crate::App {
    /// Calls `suspend` once the home's other processes no longer depend on this one. Its own commands
    /// go on afterwards.
    pub async fn step_aside<T>(&self, suspend: impl FnOnce() -> T) -> T {
        self.is_aside.send_replace(true);
        self.is_aside.closed().await;
        let _pause = self.device.pause().await;
        let done = super::cursor::while_unlocked(suspend);
        self.is_aside.send_replace(false);
        done
    }
}

impl Link {
    async fn run(
        mut self,
        mut role: Role,
        mut pauses: mpsc::UnboundedReceiver<Pause>,
        (anchor, key): (Anchor, Secret),
        timeout: Duration,
    ) {
        loop {
            match role {
                Role::Owner(owner) => match owner.run(&mut self, &mut pauses, &anchor).await {
                    End::Paused(pause) => grant(pause).await,
                    End::Displaced => {}
                    End::Closed => return,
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
            self.device_status.send_modify(DeviceStatus::renew);
            role = loop {
                let (device_status, shows_messages) =
                    (self.device_status.clone(), self.views.any());
                let attaching = async {
                    anchor.check()?;
                    attach(anchor.home(), &key, &device_status, timeout, shows_messages).await
                };
                match self.wait_for(attaching).await {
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
}

/// Ends when the pause does.
async fn grant(pause: Pause) {
    let (held, over) = oneshot::channel();
    pause.send(held).ok();
    over.await.ok();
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
    device_status: &watch::Sender<DeviceStatus>,
    timeout: Duration,
    shows_messages: bool,
) -> Result<Role, Error> {
    // An owner that is leaving holds the home and no longer listens. That wait is not the caller's.
    let (mut deadline, left_by) = (Instant::now() + timeout, Instant::now() + FAREWELL);
    while Instant::now() < deadline {
        if let Some(rendezvous) = Rendezvous::claim(home)? {
            super::key::settle(home)?;
            match Owner::start(home, key, rendezvous, device_status, shows_messages) {
                // A killed owner's two locks are not released in one instant.
                Err(Error::HomeInUse(_)) => sleep(CLAIM_RETRY).await,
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

#[cfg(test)]
mod tests {
    use lanternpost_client::{Client, Options};

    use super::*;

    /// The client stands for an owner whose lock file has been deleted.
    #[tokio::test(start_paused = true)]
    async fn a_command_that_cannot_open_the_device_leaves_the_new_lock_file_to_its_owner() {
        let (home, key) = (tempfile::tempdir().unwrap(), Secret::generate(&mut rand::rng()));
        let _owner = Client::open(Options::home(home.path(), key.clone()), |_| {}).unwrap();
        let (device_status, mut claims) =
            (watch::Sender::default(), std::collections::BTreeSet::new());
        // Each claim writes the name of another folder into the file.
        let counting = async {
            loop {
                claims.extend(std::fs::read(home.path().join("owner")));
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            role = attach(home.path(), &key, &device_status, Duration::from_secs(1), false) => {
                assert!(matches!(role, Err(Error::HomeInUse(_))));
            }
            () = counting => {}
        }
        assert!((2..=6).contains(&claims.len()), "it took the lock {} times", claims.len());
    }
}
