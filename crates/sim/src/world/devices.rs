//! The devices' processes and storage.

use std::collections::BTreeMap;

use lanternpost_client::{
    Command, CommandId, Config, Device, Error, Event, Input, MemoryStorage, Output, Reply,
    WithBackup,
};
use lanternpost_wire::{CLUSTER_FILE_VERSION, ClusterFile, NodeAddress};
use rand::RngExt;

use super::World;

/// One of a world's devices, numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Who(pub usize);

/// A command that was started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(super) u64);

#[derive(Default)]
pub(super) struct Devices {
    slots: Vec<Slot>,
    /// By how much devices have put their deadlines off, since that was last looked at.
    extended_ms: u64,
    replies: BTreeMap<Ticket, Result<Reply, Error>>,
}

#[derive(Default)]
struct Slot {
    storage: MemoryStorage,
    config: Config,
    process: Option<Process>,
    events: Vec<Event>,
    clock_skew_ms: i64,
    has_stopped: bool,
}

struct Process {
    device: Device,
    run: u64,
    wake_ms: u64,
    /// The furthest that the clock has been ahead in this run. The runtime's time never goes back.
    ahead_ms: i64,
    open: Vec<Ticket>,
}

impl World {
    /// Starts a device with empty storage and no account.
    pub fn add_device(&mut self) -> Who {
        self.add_device_on(MemoryStorage::default(), Config::default())
    }

    /// Starts a device on `storage`, such as a snapshot of another's.
    pub fn add_device_on(&mut self, storage: MemoryStorage, config: Config) -> Who {
        self.devices.slots.push(Slot { storage, config, ..Slot::default() });
        let who = Who(self.devices.slots.len() - 1);
        self.restart(who);
        who
    }

    /// A device's storage: to copy it, fill it, or clear or replace it while the device is down.
    pub fn storage(&mut self, who: Who) -> &mut MemoryStorage {
        &mut self.devices.slots[who.0].storage
    }

    /// The settings that a device next starts with.
    pub fn config(&mut self, who: Who) -> &mut Config {
        &mut self.devices.slots[who.0].config
    }

    /// Whether a device is running.
    pub fn is_up(&self, who: Who) -> bool {
        self.devices.slots[who.0].process.is_some()
    }

    /// Whether a device has a command that has not ended.
    pub fn is_waiting(&self, who: Who) -> bool {
        self.devices.slots[who.0].process.as_ref().is_some_and(|process| !process.open.is_empty())
    }

    /// Kills a device. Its open commands end as [`Error::Closed`], and the frames that it already
    /// sent still arrive.
    pub fn crash(&mut self, who: Who) {
        let Some(process) = self.devices.slots[who.0].process.take() else { return };
        self.note(format_args!("d{} crashes", who.0));
        self.devices
            .replies
            .extend(process.open.into_iter().map(|ticket| (ticket, Err(Error::Closed))));
        self.close_all_of(who);
    }

    /// Ends a device's process in good order, if it is running.
    pub fn stop(&mut self, who: Who) {
        if self.with_device(who, Device::stop).is_some() {
            self.note(format_args!("d{} stops", who.0));
            self.poll_device(who);
            self.crash(who);
            self.devices.slots[who.0].has_stopped = true;
        }
    }

    /// Whether a device is down since it was [stopped](Self::stop).
    pub fn has_stopped(&self, who: Who) -> bool {
        self.devices.slots[who.0].has_stopped
    }

    /// Starts a device again on its storage, first killing it if it is running. With a full disk
    /// it may stay down.
    pub fn restart(&mut self, who: Who) {
        self.crash(who);
        let address = |id| NodeAddress { id, addr: super::nodes::info(id).addr };
        let nodes = (1..=self.setup.nodes).map(address).collect();
        let cluster = ClusterFile { version: CLUSTER_FILE_VERSION, ca: String::new(), nodes };
        let (seed, now_ms, run) = (self.rng.random(), self.device_ms(who), self.next_number());
        let slot = &mut self.devices.slots[who.0];
        slot.has_stopped = false;
        let opened = Device::open(
            Box::new(slot.storage.clone()),
            Config { operator_key: super::nodes::operator_key(), ..slot.config.clone() },
            Some(cluster),
            seed,
            now_ms,
        );
        match opened {
            Ok(device) => {
                let (ahead_ms, open) = (slot.clock_skew_ms, Vec::new());
                slot.process = Some(Process { device, run, wake_ms: u64::MAX, ahead_ms, open })
            }
            Err(error) => return self.note(format_args!("d{} can't start: {error}", who.0)),
        }
        self.note(format_args!("d{} starts", who.0));
        self.currency.on_start(who);
        self.wake_device(who, self.now_ms);
    }

    /// Does something to a running device, given the time by its clock.
    pub fn with_device<R>(
        &mut self,
        who: Who,
        act: impl FnOnce(&mut Device, u64) -> R,
    ) -> Option<R> {
        let now_ms = self.device_ms(who);
        let result = act(&mut self.devices.slots[who.0].process.as_mut()?.device, now_ms);
        self.wake_device(who, self.now_ms);
        Some(result)
    }

    /// Sets how far a device's wall clock is ahead.
    pub fn skew_device_clock(&mut self, who: Who, skew_ms: i64) {
        self.note(format_args!("d{}'s clock is {skew_ms} ms ahead", who.0));
        let slot = &mut self.devices.slots[who.0];
        slot.clock_skew_ms = skew_ms;
        slot.process
            .iter_mut()
            .for_each(|process| process.ahead_ms = process.ahead_ms.max(skew_ms));
        self.wake_device(who, self.now_ms);
    }

    fn device_ms(&self, who: Who) -> u64 {
        let slot = &self.devices.slots[who.0];
        let ahead_ms = slot.process.as_ref().map_or(slot.clock_skew_ms, |process| process.ahead_ms);
        self.unix_ms().saturating_add_signed(ahead_ms)
    }

    /// Has a device close its connections and stay away, or come back.
    pub fn set_online(&mut self, who: Who, online: bool) {
        self.note(format_args!("d{} online: {online}", who.0));
        self.with_device(who, |device, now_ms| device.set_online(now_ms, online));
    }

    /// Sets whether a device shows no messages.
    pub fn set_background(&mut self, who: Who, background: bool) {
        self.with_device(who, |device, now_ms| device.set_background(now_ms, background));
    }

    /// Starts a command, and lets no time pass.
    pub fn start(&mut self, who: Who, command: Command) -> Ticket {
        let (ticket, timeout_ms) = (Ticket(self.next_number()), self.timeout_ms);
        self.currency.on_command(self.now_ms, ticket, &command);
        self.note_blocker(who, &command);
        match &mut self.devices.slots[who.0].process {
            Some(process) => process.open.push(ticket),
            None => _ = self.devices.replies.insert(ticket, Err(Error::Closed)),
        }
        self.with_device(who, |device, now_ms| {
            device.command(now_ms, CommandId(ticket.0), command, timeout_ms)
        });
        ticket
    }

    /// Takes a command's reply, if it has come.
    pub fn reply(&mut self, ticket: Ticket) -> Option<Result<Reply, Error>> {
        Some(self.reply_with_backup(ticket)?.map(|reply| reply.value))
    }

    /// As [`reply`](Self::reply), with whether the backup has the change that the command made.
    pub fn reply_with_backup(
        &mut self,
        ticket: Ticket,
    ) -> Option<Result<WithBackup<Reply>, Error>> {
        Some(self.devices.replies.remove(&ticket)?.map(WithBackup::from))
    }

    /// Runs until a command ends.
    pub fn finish(&mut self, ticket: Ticket) -> Result<Reply, Error> {
        self.finish_with_backup(ticket).map(|reply| reply.value)
    }

    /// As [`finish`](Self::finish), with whether the backup has the change that the command made.
    pub fn finish_with_backup(&mut self, ticket: Ticket) -> Result<WithBackup<Reply>, Error> {
        let mut left_ms = self.timeout_ms + 1_000;
        let is_over = |world: &mut Self| world.devices.replies.contains_key(&ticket);
        self.devices.extended_ms = 0;
        while left_ms > 0 && !self.run_until(left_ms, is_over) {
            left_ms = std::mem::take(&mut self.devices.extended_ms);
        }
        self.reply_with_backup(ticket).expect("a command ends within its time limit")
    }

    /// Starts a command and runs until it ends.
    pub fn call(&mut self, who: Who, command: Command) -> Result<Reply, Error> {
        let ticket = self.start(who, command);
        self.finish(ticket)
    }

    /// All that a device has reported, over all its runs.
    pub fn events(&self, who: Who) -> &[Event] {
        &self.devices.slots[who.0].events
    }

    pub(super) fn device_run(&self, who: Who) -> Option<u64> {
        self.devices.slots[who.0].process.as_ref().map(|process| process.run)
    }

    pub(super) fn feed_device(&mut self, who: Who, run: u64, input: Input) {
        if self.device_run(who) == Some(run) {
            if let Input::Frame(_, frame) = &input {
                self.currency.on_handed(who, frame);
            }
            self.with_device(who, |device, now_ms| device.handle(now_ms, input));
        }
    }

    fn wake_device(&mut self, who: Who, at_ms: u64) {
        let process = self.devices.slots[who.0].process.as_mut();
        let Some(process) = process.filter(|process| at_ms < process.wake_ms) else { return };
        process.wake_ms = at_ms;
        self.after(at_ms - self.now_ms, move |world| world.poll_device(who));
    }

    fn poll_device(&mut self, who: Who) {
        let (now_ms, unix_ms) = (self.now_ms, self.device_ms(who));
        let process = self.devices.slots[who.0].process.as_mut();
        let Some(process) = process.filter(|process| process.wake_ms == now_ms) else { return };
        process.wake_ms = u64::MAX;
        process.device.tick(unix_ms);
        let outputs: Vec<_> = std::iter::from_fn(|| process.device.poll()).collect();
        let may_wait = |output: &Output| matches!(output, Output::Send { link, frame } if process.device.is_unhurried(*link, frame));
        let may_wait = Vec::from_iter(outputs.iter().map(may_wait));
        let run = process.run;
        if let Some(wake_ms) = process.device.next_wake_ms() {
            self.wake_device(who, now_ms + wake_ms.saturating_sub(unix_ms).clamp(1, 3_600_000));
        }
        for (output, may_wait) in outputs.into_iter().zip(may_wait) {
            self.check_output(who, &output);
            match output {
                Output::Dial { link, node, purpose } => {
                    self.dial_by_any_way((who, run, link), &node, purpose)
                }
                Output::Send { link, frame } => self.send_by_any_way(who, link, frame, may_wait),
                Output::Close(link) => self.close_from_device(who, link),
                Output::Reply(id, reply) => self.answer(who, Ticket(id.0), reply),
                Output::Event(event) => {
                    self.note(format_args!("d{} reports {event:?}", who.0));
                    if let Event::Extended { by_ms } = event {
                        self.devices.extended_ms += by_ms;
                    }
                    self.devices.slots[who.0].events.push(event);
                }
            }
        }
    }

    fn answer(&mut self, who: Who, ticket: Ticket, reply: Result<Reply, Error>) {
        let open = self.devices.slots[who.0].process.as_mut().map(|process| &mut process.open);
        let answered = open.and_then(|open| open.extract_if(.., |other| *other == ticket).next());
        assert!(answered.is_some(), "d{} answered a command twice", who.0);
        self.devices.replies.insert(ticket, reply);
    }
}
