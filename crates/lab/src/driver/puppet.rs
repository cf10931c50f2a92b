//! One real device, with a log of all that it does.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use lanternpost_client::{ChatEvent, Client, ClusterFile, Event, Options};
use lanternpost_identity::DeviceId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use super::outbox::{Job, Outbox};
use super::stage::Stage;
use crate::record::{self, Arrival};
use crate::{DeviceNo, MessageNo, Micros};

/// A device of the schedule, played by a real [`Client`].
pub struct Puppet {
    /// The device itself.
    pub client: Client,
    /// Its id, once it has asked to join an account.
    pub id: OnceLock<DeviceId>,
    pub(super) cluster: Arc<ClusterFile>,
    pub(super) log: Arc<Mutex<record::Device>>,
    /// The place in its conversation of each message that the log has as history.
    history_seqs: Arc<Mutex<Vec<u64>>>,
    pub(super) sends: Mutex<Vec<record::Send>>,
    /// Why each of its offers was refused, while it was a member.
    pub(super) refusals: Mutex<Vec<String>>,
    pub(super) progress: watch::Sender<Progress>,
    jobs: mpsc::UnboundedSender<Job>,
    holds: Mutex<Holds>,
    /// What it shows no longer counts.
    is_too_late: Arc<AtomicBool>,
}

/// How far a device has come.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub member: bool,
    /// How many of its first sends have ended.
    pub finished: usize,
}

/// The reasons for a device to be connected.
#[derive(Default)]
struct Holds {
    scheduled: bool,
    count: usize,
}

/// Keeps a device connected for as long as it lives.
pub struct Hold(Arc<Puppet>);

impl Hold {
    /// Ends the record of what the device shows, if nothing else keeps it connected.
    pub(super) fn end_shows(&self) {
        let holds = self.0.holds.lock();
        self.0.is_too_late.store(!holds.scheduled && holds.count == 1, Ordering::Relaxed);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.change_holds(|holds| holds.count -= 1);
    }
}

impl Puppet {
    /// Opens a device, offline and with no account.
    pub(super) fn open(
        stage: &Arc<Stage>,
        device: DeviceNo,
        cluster: Arc<ClusterFile>,
        options: Options,
    ) -> Result<Arc<Self>> {
        let user = stage.schedule.devices[device as usize].user;
        let log = Arc::new(Mutex::new(record::Device { device, user, ..Default::default() }));
        let (jobs, inbox) = mpsc::unbounded_channel();
        let history_seqs = Arc::<Mutex<Vec<u64>>>::default();
        let is_too_late = Arc::<AtomicBool>::default();
        let on_event = {
            let (history_seqs, is_too_late) = (history_seqs.clone(), is_too_late.clone());
            let (stage, log, jobs) = (stage.clone(), log.clone(), jobs.clone());
            move |event| match event {
                Event::Chat(ChatEvent::Message(_) | ChatEvent::History(_))
                    if is_too_late.load(Ordering::Relaxed) => {}
                Event::Chat(ChatEvent::Message(message)) => {
                    log.lock().show(stage.witness(&message, false), || describe(&message));
                }
                Event::Chat(ChatEvent::History(message)) => {
                    history_seqs.lock().push(message.seq);
                    log.lock().show(stage.witness(&message, true), || describe(&message));
                }
                Event::Chat(ChatEvent::Settled { id, status, .. }) => {
                    drop(jobs.send(Job::Settled(id, status)))
                }
                Event::Warning(warning) => tracing::warn!(device, %warning),
                _ => {}
            }
        };
        let puppet = Arc::new(Self {
            cluster,
            client: Client::open(Options { online: false, ..options }, on_event)?,
            id: OnceLock::new(),
            log,
            history_seqs,
            sends: Mutex::default(),
            refusals: Mutex::default(),
            progress: watch::Sender::default(),
            jobs,
            holds: Mutex::default(),
            is_too_late,
        });
        let counter = stage.clone();
        puppet.client.withhold(Some(Arc::new(move |frame| counter.count(frame))));
        tokio::spawn(Outbox::new(stage.clone(), puppet.clone()).run(inbox));
        Ok(puppet)
    }

    fn change_holds(&self, change: impl FnOnce(&mut Holds)) {
        let mut holds = self.holds.lock();
        let wanted = |holds: &Holds| holds.scheduled || holds.count > 0;
        let before = wanted(&holds);
        change(&mut holds);
        if wanted(&holds) != before {
            self.client.set_online(!before);
        }
    }

    /// Connects the device, whether or not the schedule has it online.
    pub fn hold(self: &Arc<Self>) -> Hold {
        self.change_holds(|holds| holds.count += 1);
        Hold(self.clone())
    }

    /// Connects the device, or lets it go once nothing holds it, with no note in the record.
    pub fn set_connected(&self, connected: bool) {
        self.change_holds(|holds| holds.scheduled = connected);
    }

    /// Brings the device online, as of `at_us`.
    pub fn arrive(&self, arrival: Arrival, at_us: Micros) {
        self.log.lock().arrive(arrival, at_us);
        self.set_connected(true);
    }

    /// Records that the device is no longer online, as of `at_us`. Its connection is left as it is.
    pub fn depart(&self, at_us: Micros) {
        self.log.lock().depart(at_us);
    }

    /// Since when the device has been online in the schedule.
    pub fn online_since_us(&self) -> Option<Micros> {
        self.log.lock().stays.last().filter(|stay| stay.until_us.is_none()).map(|stay| stay.from_us)
    }

    /// Whether the device has joined its account, and no removal of it has begun.
    pub fn is_member(&self) -> bool {
        self.progress.borrow().member && self.log.lock().removal.is_none()
    }

    /// Hands the device a message, which it offers until it is saved, or just once if it has been removed.
    /// Returns how many it has been handed.
    pub fn send(&self, stage: &Stage, message: MessageNo, due_us: Micros) -> usize {
        let mut sends = self.sends.lock();
        sends.push(stage.schedule.due(message, due_us));
        self.jobs.send(Job::Send(sends.len() - 1)).ok();
        sends.len()
    }

    /// How many messages the device has shown or loaded.
    pub fn shown(&self) -> usize {
        self.log.lock().shows.len()
    }

    /// How many messages the device has been handed.
    pub fn handed(&self) -> usize {
        self.sends.lock().len()
    }

    /// Waits until the first `count` messages that it was handed have ended.
    pub async fn finished(&self, count: usize) {
        self.progress.subscribe().wait_for(|progress| progress.finished >= count).await.ok();
    }

    /// Stops the device for good.
    pub async fn close(&self) {
        self.jobs.send(Job::Stop).ok();
        self.client.close().await;
    }

    /// Takes the log of a stopped device. History loads in any order, so it is listed as the device would display it.
    pub(super) fn take_log(&self) -> record::Device {
        let mut log = std::mem::take(&mut *self.log.lock());
        let loaded = log.shows.extract_if(.., |show| show.history);
        let mut history: Vec<_> =
            std::mem::take(&mut *self.history_seqs.lock()).into_iter().zip(loaded).collect();
        history.sort_by_key(|&(seq, _)| seq);
        log.shows.splice(..0, history.into_iter().map(|(_, show)| show));
        log
    }

    pub(super) fn admit(&self) {
        self.progress.send_modify(|progress| progress.member = true);
        self.jobs.send(Job::Wake).ok();
    }
}

/// With its whole id, which `Debug` shortens.
fn describe(message: &lanternpost_client::Message) -> String {
    format!("{}: {message:?}", message.id)
}
