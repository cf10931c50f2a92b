//! Runs apps and a world side by side, a millisecond at a time, on Tokio's paused clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use lanternpost_app::{App, Error, Out, Outcome, Spool, Spooling};
use lanternpost_client::{Command, Event, MessageId, Reply};
use lanternpost_node::Inquiry;
use lanternpost_sim::{Ticket, Who, World};
use lanternpost_store as store;
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

type Caller = oneshot::Sender<Result<Reply, Error>>;

/// A device whose commands come from an app.
struct Home {
    who: Who,
    calls: mpsc::UnboundedReceiver<(Command, Duration, Caller)>,
    open: Vec<(Ticket, Caller)>,
    report: Box<dyn Fn(&Event)>,
    reported: usize,
}

pub struct Stage {
    pub world: World,
    homes: Vec<Home>,
    is_lost: fn(&Command) -> bool,
}

/// A command of an app's, with the lines that it has printed so far.
pub struct Running {
    lines: Arc<Mutex<Vec<Value>>>,
    ended: JoinHandle<Result<Outcome, Error>>,
}

impl Running {
    pub fn lines(&self) -> Vec<Value> {
        self.lines.lock().expect("no holder has panicked").clone()
    }

    /// Ends it wherever it is, as a kill would. What the device has been asked goes on.
    pub fn kill(&self) {
        self.ended.abort();
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_finished()
    }

    /// How many of its lines have `value` as their `field`.
    pub fn count(&self, field: &str, value: &str) -> usize {
        self.lines
            .lock()
            .expect("no holder has panicked")
            .iter()
            .filter(|line| line[field] == value)
            .count()
    }
}

/// Has the operator suspend the account of `who`.
pub fn suspend(world: &mut World, who: Who) {
    let (account, via) = (world.keys(who).0, world.node_ids()[0]);
    let Some(Ok(store::Outcome::Profile { quota, .. })) =
        world.query(&store::Query::Profile { account })
    else {
        panic!("there is no such account")
    };
    let inquiry = Inquiry::Restrict(account, store::Restriction::Suspend, quota.index);
    world.operate(via, |node| node.inquire(inquiry, |result| assert!(result.is_ok())));
    world.run_for(2_000);
}

/// Starts a command, which is given as the page would send it.
pub fn start(app: &App, command: Value) -> Running {
    let (app, command) = (app.clone(), serde_json::from_value(command).expect("it is a command"));
    let ((out, mut printed), lines) = (Out::channel(), Arc::<Mutex<Vec<_>>>::default());
    let kept = lines.clone();
    let printing = async move {
        while let Some(line) = printed.recv().await {
            kept.lock()
                .expect("no holder has panicked")
                .push(serde_json::to_value(line).expect("a line is JSON"));
        }
    };
    let ended = tokio::spawn(async move { tokio::join!(app.run(command, out), printing).0 });
    Running { lines, ended }
}

impl Stage {
    pub fn new(world: World) -> Self {
        Self { world, homes: Vec::new(), is_lost: |_| false }
    }

    /// From now on, these commands of apps end as unconfirmed, and reach no device.
    pub fn lose(&mut self, is_lost: fn(&Command) -> bool) {
        self.is_lost = is_lost;
    }

    /// Restarts the device under an app.
    pub fn open(&mut self, who: Who) -> App {
        let (submit, calls) = mpsc::unbounded_channel();
        let submit = move |command, limit| {
            let (caller, reply) = oneshot::channel();
            submit.send((command, limit, caller)).ok();
            reply.map(|reply| reply.unwrap_or(Err(Error::Closed))).boxed()
        };
        let (app, report) = App::driven(self.world.config(who), submit, Arc::new(NoFiles));
        let reported = self.world.events(who).len();
        self.world.restart(who);
        self.homes.push(Home { who, calls, open: Vec::new(), report, reported });
        app
    }

    pub async fn run_for(&mut self, ms: u64) {
        self.run_until(ms, |_| false).await;
    }

    /// False if `limit_ms` pass first.
    pub async fn run_until(
        &mut self,
        limit_ms: u64,
        mut done: impl FnMut(&mut World) -> bool,
    ) -> bool {
        for _ in 0..limit_ms {
            if done(&mut self.world) {
                return true;
            }
            self.homes.iter_mut().for_each(|home| home.exchange(&mut self.world, self.is_lost));
            self.world.run_for(1);
            // The paused clock moves on only once every task waits.
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        false
    }

    /// Runs a command, which must succeed, and gives its lines.
    pub async fn run(&mut self, app: &App, command: Value) -> Vec<Value> {
        self.run_to(Outcome::Done, app, command).await
    }

    pub async fn run_to(&mut self, outcome: Outcome, app: &App, command: Value) -> Vec<Value> {
        let mut running = start(app, command);
        assert!(self.run_until(60_000, |_| running.ended.is_finished()).await, "it never ends");
        assert_eq!(
            (&mut running.ended).await.expect("it does not panic"),
            Ok(outcome),
            "{:?}",
            running.lines()
        );
        running.lines()
    }

    /// Has a device with no app send a text, which must be saved.
    pub async fn say(&mut self, who: Who, chat: &str, text: &str) {
        let (ticket, mut reply) = (self.world.start_send(who, chat, text), None);
        self.run_until(60_000, |world| world.reply(ticket).map(|it| reply = Some(it)).is_some())
            .await;
        let Some(Ok(Reply::Chat(lanternpost_client::ChatReply::Sent(sent)))) = reply else {
            panic!("{text:?} got no answer")
        };
        assert_eq!(sent.status, lanternpost_client::SendStatus::Saved);
    }
}

impl Home {
    fn exchange(&mut self, world: &mut World, is_lost: fn(&Command) -> bool) {
        let events = world.events(self.who);
        events[self.reported..].iter().for_each(&self.report);
        self.reported = events.len();
        for (ticket, caller) in std::mem::take(&mut self.open) {
            match world.reply(ticket) {
                Some(reply) => drop(caller.send(reply)),
                None => self.open.push((ticket, caller)),
            }
        }
        while let Ok((command, limit, caller)) = self.calls.try_recv() {
            if is_lost(&command) {
                caller.send(Err(Error::Unconfirmed)).ok();
                continue;
            }
            let usual_ms = std::mem::replace(&mut world.timeout_ms, limit.as_millis() as u64);
            self.open.push((world.start(self.who, command), caller));
            world.timeout_ms = usual_ms;
        }
    }
}

/// These stories queue no file.
struct NoFiles;

impl Spool for NoFiles {
    fn write(&self, _: MessageId, _: u32, _: Vec<u8>) -> Spooling<()> {
        unreachable!("no file is queued")
    }

    fn read(&self, _: MessageId, _: u32) -> Spooling<Vec<u8>> {
        unreachable!("no file is queued")
    }

    fn remove(&self, _: MessageId) -> Spooling<()> {
        async { Ok(()) }.boxed()
    }
}
