//! The loop that feeds a device its inputs and carries out its outputs.
//!
//! Inputs that are already waiting are taken together, so that they share one commit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lanternpost_platform::{AbortHandle, Instant, cooperate, sleep, spawn, unix_time};
use lanternpost_wire::{Call, FromNode, Notice, Purpose};
use tokio::sync::{mpsc, oneshot};

use super::link;
use super::shaper::Shaper;
use super::traffic::Traffic;
use super::transport::{Route, Transport};
use crate::{
    Command, CommandId, Device, Error, Event, HomeStorage, Input, LinkId, Options, Output, Reply,
    Storage, StorageOptions,
};
#[cfg(feature = "testing")]
use crate::{Filter, Secrets, Shaping};

/// Frames read ahead of the device. Beyond this, TCP pushes back on the node.
const INBOUND_FRAMES: usize = 64;
/// The most inputs of each kind that share a commit.
const BATCH_INPUTS: usize = 256;
/// How long one batch may hold back the outputs of its first input.
const BATCH_TIME: Duration = Duration::from_millis(20);
const IDLE: Duration = Duration::from_secs(3600);

type Answer<T> = oneshot::Sender<Result<T, Error>>;
type OnEvent = Box<dyn FnMut(Event) + Send>;

/// How long a command may take.
#[derive(Clone, Copy, Debug)]
pub(super) enum TimeLimit {
    For(Duration),
    Until(Instant),
}

pub(super) enum Control {
    Command(Box<Command>, TimeLimit, Answer<Reply>),
    Online(bool),
    Background(bool),
    #[cfg(feature = "testing")]
    Shape(Shaping),
    #[cfg(feature = "testing")]
    CutOff(bool),
    #[cfg(feature = "testing")]
    Withhold(Option<Filter>),
    #[cfg(feature = "testing")]
    Secrets(Answer<Secrets>),
    Close,
}

struct Driver {
    /// It comes first, so that it is gone before the home is unlocked.
    #[cfg(target_os = "linux")]
    shutdown_marker: Option<super::shutdown_marker::ShutdownMarker>,
    device: Device,
    version: lanternpost_wire::Version,
    clock: Clock,
    on_event: OnEvent,
    answers: HashMap<CommandId, Answer<Reply>>,
    next_command: u64,
    links: HashMap<LinkId, Link>,
    inbound: mpsc::Sender<Box<Input>>,
    tls: Option<Arc<rustls::ClientConfig>>,
    /// The certificate that `tls` trusts.
    ca: Option<String>,
    transport: Option<Arc<dyn Transport>>,
    obstacle: link::Obstacle,
    shaper: Shaper,
    /// While the network is cut off: the sockets that must not be seen to close.
    stranded: Option<Vec<Link>>,
}

/// A connection's task, which ends when this is dropped.
struct Link {
    frames: mpsc::UnboundedSender<link::Outbound>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[cfg(target_os = "linux")]
fn with_shutdown_marker(
    config: crate::Config,
    storage: &StorageOptions,
) -> (crate::Config, Option<super::shutdown_marker::ShutdownMarker>) {
    if let (StorageOptions::Home { dir, key }, None) = (storage, config.lineage)
        && let Some((shutdown_marker, ended)) =
            super::shutdown_marker::ShutdownMarker::succeed(dir, key)
    {
        let lineage = Some(crate::Lineage { this: rand::random(), ended });
        return (crate::Config { lineage, counts_rests: true, ..config }, Some(shutdown_marker));
    }
    (config, None)
}

/// Opens the device and starts its loop: as a task, or on a thread if its storage can block.
pub(super) fn start(
    options: Options,
    on_event: OnEvent,
) -> Result<mpsc::UnboundedSender<Control>, Error> {
    let (seed, shaper) = (options.device_seed(), Shaper::new(&options));
    let (storage, blocks): (Box<dyn Storage>, _) = match &options.storage {
        StorageOptions::Memory(memory) => (Box::new(memory.clone()), false),
        StorageOptions::Home { dir, key } => (Box::new(HomeStorage::open(dir, key)?), true),
    };
    options.cluster.as_ref().map(link::trust).transpose()?;
    let mut clock = Clock::new();
    let version = options.config.version.unwrap_or_else(lanternpost_wire::next::version_from_env);
    let config = crate::Config { version: Some(version), ..options.config };
    #[cfg(target_os = "linux")]
    let (config, shutdown_marker) = with_shutdown_marker(config, &options.storage);
    let mut device = Device::open(storage, config, options.cluster, seed, clock.now_ms())?;
    device.set_online(clock.now_ms(), options.online);

    let (controls, control_queue) = mpsc::unbounded_channel();
    let (inbound, input_queue) = mpsc::channel(INBOUND_FRAMES);
    let driver = Driver {
        #[cfg(target_os = "linux")]
        shutdown_marker,
        device,
        version,
        clock,
        on_event,
        answers: HashMap::new(),
        next_command: 0,
        links: HashMap::new(),
        inbound,
        tls: None,
        ca: None,
        transport: options.transport,
        obstacle: link::Obstacle::default(),
        shaper,
        stranded: None,
    };
    let run = async move {
        let mut control_queue = control_queue;
        // The queue outlives the device, so whoever waits for it to close finds the home unlocked.
        Box::new(driver).run(&mut control_queue, input_queue, blocks).await;
    };
    #[cfg(not(target_family = "wasm"))]
    if blocks {
        return super::own_thread::spawn(run).map(|()| controls).map_err(Error::refused);
    }
    spawn(run);
    Ok(controls)
}

impl Driver {
    async fn run(
        mut self: Box<Self>,
        controls: &mut mpsc::UnboundedReceiver<Control>,
        mut inputs: mpsc::Receiver<Box<Input>>,
        #[cfg_attr(target_family = "wasm", expect(unused_variables))] blocks: bool,
    ) {
        let mut timer = std::pin::pin!(sleep(IDLE));
        let mut open = true;
        while open {
            self.carry_out();
            cooperate().await;
            let wake = self.next_wake();
            let due = async {
                #[cfg(not(target_family = "wasm"))]
                if blocks {
                    return super::own_thread::sleep_until(wake).await;
                }
                // A timer that fires early is harmless, and cheaper than moving it on every turn.
                if wake < timer.deadline() || timer.is_elapsed() {
                    timer.as_mut().reset(wake);
                }
                timer.as_mut().await;
            };
            tokio::select! {
                biased;
                control = controls.recv() => open = self.control(control.unwrap_or(Control::Close)),
                Some(input) = inputs.recv() => self.arrive(input, &mut inputs),
                () = due => {}
                // A browser's timer takes 4 ms even if it is due, and a backlog has a turn for each batch.
                () = async {}, if cfg!(target_family = "wasm") && wake <= Instant::now() => {}
            }
            let started = Instant::now();
            for _ in 0..BATCH_INPUTS {
                let (control, input) = (controls.try_recv().ok(), inputs.try_recv().ok());
                let drained = control.is_none() && input.is_none();
                open &= control.is_none_or(|control| self.control(control));
                input.into_iter().for_each(|input| self.arrive(input, &mut inputs));
                if drained || !open || started.elapsed() > BATCH_TIME {
                    break;
                }
            }
            while let Some(traffic) = self.shaper.pop_due() {
                self.pass(traffic);
            }
            self.device.tick(self.clock.now_ms());
        }
        self.carry_out();
        self.device.stop(self.clock.now_ms());
        // Nothing is reported any more, but the first poll commits.
        self.device.poll();
    }

    fn poll(&mut self) -> Option<Output> {
        let output = self.device.poll();
        #[cfg(target_os = "linux")]
        if let Some(shutdown_marker) = &mut self.shutdown_marker {
            shutdown_marker.note(self.device.at_rest());
        }
        output
    }

    fn next_wake(&mut self) -> Instant {
        let (now, now_ms) = (Instant::now(), self.clock.now_ms());
        let wait = |wake_ms: u64| Duration::from_millis(wake_ms.saturating_sub(now_ms)).min(IDLE);
        let device = now + self.device.next_wake_ms().map_or(IDLE, wait);
        self.shaper.next_due().map_or(device, |due| due.min(device))
    }

    /// Returns whether to keep running.
    fn control(&mut self, control: Control) -> bool {
        let now_ms = self.clock.now_ms();
        match control {
            Control::Command(command, limit, answer) => {
                if let Command::UseCluster(cluster)
                | Command::RenewCluster(cluster)
                | Command::TryCluster(cluster) = &*command
                    && let Err(error) = link::trust(cluster)
                {
                    drop(answer.send(Err(error)));
                    return true;
                }
                self.next_command += 1;
                let id = CommandId(self.next_command);
                self.answers.insert(id, answer);
                let timeout = match limit {
                    TimeLimit::For(timeout) => timeout,
                    TimeLimit::Until(at) => at.saturating_duration_since(Instant::now()),
                };
                let timeout_ms = timeout.as_millis().try_into().unwrap_or(u64::MAX);
                self.device.command(now_ms, id, *command, timeout_ms);
            }
            Control::Online(online) => self.device.set_online(now_ms, online),
            Control::Background(background) => self.device.set_background(now_ms, background),
            #[cfg(feature = "testing")]
            Control::Shape(shaping) => self.shaper.shaping = shaping,
            #[cfg(feature = "testing")]
            Control::CutOff(true) => {
                let links = self.links.drain().map(|(_, link)| link);
                self.stranded.get_or_insert_default().extend(links);
            }
            #[cfg(feature = "testing")]
            Control::CutOff(false) => {
                if self.stranded.take().is_some() {
                    self.device.network_changed(now_ms);
                }
            }
            #[cfg(feature = "testing")]
            Control::Withhold(filter) => self.shaper.filter = filter,
            #[cfg(feature = "testing")]
            Control::Secrets(answer) => drop(answer.send(self.device.secrets())),
            Control::Close => return false,
        }
        true
    }

    /// Takes an input, and with it any run of pushes that is waiting.
    fn arrive(&mut self, first: Box<Input>, waiting: &mut mpsc::Receiver<Box<Input>>) {
        let mut run = vec![first];
        while run.len() < INBOUND_FRAMES
            && run.last().is_some_and(|input| is_quick(input))
            && let Ok(next) = waiting.try_recv()
        {
            run.push(next);
        }
        self.device.foresee(run.iter().map(Box::as_ref));
        for input in run {
            if let Some(traffic) = self.shaper.admit(Traffic::In(input)) {
                self.pass(traffic);
            }
        }
    }

    fn pass(&mut self, traffic: Traffic) {
        match traffic {
            Traffic::In(input) if self.links.contains_key(&input.link()) => {
                self.device.handle(self.clock.now_ms(), *input);
            }
            Traffic::In(_) => {}
            Traffic::Out(link, frame) => self.write(link, &frame),
        }
    }

    fn write(&self, link: LinkId, frame: &Call) {
        let is_unhurried = self.device.is_unhurried(link, frame);
        if let Some(link) = self.links.get(&link) {
            // If the task has ended, its report of that is already on the way to the device.
            link.frames
                .send(link::Outbound { frame: frame.frame(self.version), is_unhurried })
                .ok();
        }
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.poll() {
            match output {
                Output::Dial { link, node, purpose } => self.dial(link, (node.addr, purpose)),
                Output::Send { link, frame } => {
                    if let Some(traffic) = self.shaper.admit(Traffic::Out(link, Box::new(frame))) {
                        self.pass(traffic);
                    }
                }
                Output::Close(link) => drop(self.links.remove(&link)),
                Output::Reply(id, reply) => {
                    if let Some(answer) = self.answers.remove(&id) {
                        drop(answer.send(self.obstacle.explain(reply, self.device.is_too_old())));
                    }
                }
                Output::Event(event) => (self.on_event)(event),
            }
        }
    }

    fn dial(&mut self, id: LinkId, to: (String, Purpose)) {
        if self.stranded.is_some() {
            return;
        }
        let ca = self.device.cluster().map(|cluster| &cluster.ca);
        if self.ca.as_ref() != ca {
            self.ca = ca.cloned();
            self.tls = self.device.cluster().and_then(|cluster| link::trust(cluster).ok());
            let key = self.device.cluster().and_then(link::operator_key);
            self.device.set_operator_key(key.unwrap_or_default());
        }
        let (frames, outbound) = mpsc::unbounded_channel();
        let task = spawn(link::run(
            id,
            Route::new(id, to, self.transport.as_deref(), self.inbound.clone()),
            self.tls.clone(),
            self.device.retired_nodes().clone(),
            outbound,
            self.inbound.clone(),
            self.obstacle.clone(),
        ));
        self.links.insert(id, Link { frames, task });
    }
}

/// Whether it is a push or a send's receipt. A sender session of those stays well within [`BATCH_TIME`].
fn is_quick(input: &Input) -> bool {
    matches!(
        input,
        Input::Frame(
            _,
            FromNode::Notice(Notice::Entry(_))
                | FromNode::Answer { result: Ok(lanternpost_wire::Answer::Saved(_)), .. }
        )
    )
}

/// Unix time that never runs backwards, and that counts the time spent suspended.
struct Clock {
    started: Instant,
    start_ms: u64,
}

impl Clock {
    fn new() -> Self {
        Self { started: Instant::now(), start_ms: 0 }
    }

    fn now_ms(&mut self) -> u64 {
        let wall_ms = unix_time().as_millis() as u64;
        let elapsed_ms = self.started.elapsed().as_millis() as u64;
        self.start_ms = self.start_ms.max(wall_ms.saturating_sub(elapsed_ms));
        self.start_ms + elapsed_ms
    }
}
