//! A worker with its devices' sockets: frames in, checked calls to the worker, and frames out.

mod crowd;
mod writing;

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Wake;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_edge::Opener;
use lanternpost_edge::websocket::{BINARY, CLOSE, Decoder, Message, NORMAL_CLOSURE, PONG};
use lanternpost_node::{
    Checked, ConnId, Departure, Gate, LoadShedder, Output, Parsed, Seniority, Visit, Worker,
};
use lanternpost_wire::limits::MAX_FRAME_BYTES;
use lanternpost_wire::{Answer, Denial, Failure, FromNode, Notice, Outage, Version, encode};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use slab::Slab;
use tokio::sync::OwnedSemaphorePermit;

use self::crowd::Crowd;
use super::Shared;
use super::bad_link::BadLink;
use super::bulk::BulkWrites;
use super::gates::Pass;
use super::pings::Pings;
use super::room::Place;
use super::stream::{Scratch, Stream};

/// A [`ConnId`] holds a serial number, then 6 bits of worker and 24 of slot.
pub(super) const MAX_WORKERS: usize = 1 << 6;
const SLOT_BITS: u32 = 24;
/// What one connection may read before the others have their turn.
const TURN_BYTES: usize = 16 * 1024;
/// How much of calls a thread checks together. From about a hundred, each costs half of what it would alone.
pub(super) const BATCH_BYTES: usize = 256 * 1024;
/// What a read counts for by itself, since it may bring no call.
const READ_BYTES: usize = 256;
/// A connection is read ahead of the others for this long after it has said that it is urgent. Only so many
/// are in each round, since anyone can say so.
const URGENT_FOR: Duration = Duration::from_secs(5);
const URGENT_READS: usize = 16;
const EVENTS: usize = 1024;
/// A connection with more than this waiting is written to after the others.
const BULK_BYTES: usize = 32 * 1024;
/// What a connection that is past its rate is told.
const RATE_LIMITED: Failure = Failure::Unavailable { why: Outage::RateLimited, retry_ms: 1_000 };
/// The worker that has a connection.
pub(super) fn worker_of(conn: ConnId) -> usize {
    (conn >> SLOT_BITS) as usize % MAX_WORKERS
}

fn slot_of(conn: ConnId) -> usize {
    conn as usize % (1 << SLOT_BITS)
}

pub(super) enum Input {
    /// A new connection, or one from another worker.
    Adopt(Box<Device>, Option<Departure>),
    Wake,
    Visit(Box<dyn FnOnce(&mut Worker) + Send>),
    /// A newcomer has taken its seat.
    Evict(ConnId),
    Faults,
    /// A connection that a front carries may be read or written.
    News(ConnId),
    /// The devices on this link are to leave within so many milliseconds.
    FrontStops(Opener, u64),
}

/// What a connection that a front carries has in place of a socket's events.
struct Bell(Arc<Shared>, ConnId);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.tell_worker(worker_of(self.1), Input::News(self.1));
    }
}

/// A handshake whose last flight a worker awaits.
pub(super) struct Finishing {
    pub pass: Pass,
    pub until: Instant,
}

/// The worker hears of a connection only once it is open.
#[expect(clippy::large_enum_variant, reason = "each is soon the large one")]
pub(super) enum Stage {
    Finishing(Box<Finishing>),
    Open(Gate),
}

pub(super) struct Device {
    id: ConnId,
    stream: Stream,
    decoder: Decoder<MAX_FRAME_BYTES>,
    stage: Stage,
    pings: Pings,
    urgent_until: Option<Instant>,
    seniority: Seniority,
    /// Whether it is in the set's queue to be read, and in that to be written.
    to_read: bool,
    to_write: bool,
    is_in_crowd: bool,
    /// When it was last written to as one of a crowd.
    crowd_written: Option<Instant>,
    /// The worker has forgotten it. It lasts until the device hangs up too, or a sweep ends it.
    closed: bool,
    /// Its part of the set's `held_bytes`.
    held_bytes: usize,
    /// Since when it has had bytes waiting and taken none.
    stalled: Option<Instant>,
    /// When its queue is next to be rearranged, unless it empties before.
    rearrange_at: Option<Instant>,
    seat: Place,
    _descriptor: OwnedSemaphorePermit,
}

impl Device {
    pub fn new(
        stream: Stream,
        stage: Stage,
        seat: Place,
        descriptor: OwnedSemaphorePermit,
    ) -> Box<Self> {
        let is_urgent = matches!(&stage, Stage::Finishing(it) if it.pass.is_urgent());
        Box::new(Self {
            id: 0,
            urgent_until: is_urgent.then(|| Instant::now() + URGENT_FOR),
            stream,
            decoder: Decoder::default(),
            stage,
            pings: Pings::default(),
            seniority: Seniority::default(),
            to_read: false,
            to_write: false,
            is_in_crowd: false,
            crowd_written: None,
            closed: false,
            held_bytes: 0,
            stalled: None,
            rearrange_at: None,
            seat,
            _descriptor: descriptor,
        })
    }

    /// Parses every whole frame that has arrived. Returns whether the device has said goodbye.
    fn parse(
        &mut self,
        (batch, calls): (&mut Batch, &mut Vec<Parsed>),
        (now_ms, signatures_per_s): (u64, u32),
        (hub_seen_ms, active): (u64, Version),
        mut visit: Visit,
    ) -> Result<bool, Denial> {
        let Stage::Open(gate) = &mut self.stage else { return Ok(false) };
        gate.set_active(active);
        let mut at = 0;
        while let Some((message, length)) = self.decoder.next(&mut self.stream.inbound[at..])? {
            at += length;
            match message {
                Message::Binary(frame) => {
                    let Some(mut call) = gate.parse(&frame)? else { continue };
                    if call.claim_urgency(|| self.seat.address()) {
                        self.urgent_until = Some(Instant::now() + URGENT_FOR);
                    }
                    if call.is_standby() {
                        self.seat.set_standby(true);
                    } else if !call.is_ping() {
                        self.seat.set_standby(false);
                    }
                    if call.is_ping() && self.pings.skips_worker(now_ms, hub_seen_ms) {
                        let pong = FromNode::Answer { id: call.id(), result: Ok(Answer::Done) };
                        self.stream.push_unhurried(BINARY, encode(&pong));
                    } else if let Some(failure) = visit.refusal(&call, &mut self.seniority) {
                        refuse(&mut self.stream, &call, failure);
                        batch.shed += 1;
                    } else if gate.affords(&call, now_ms, signatures_per_s) {
                        // The worker takes a piece as quickly as a small call.
                        let most = if call.is_piece() { BULK_BYTES } else { usize::MAX };
                        batch.bytes += call.bytes().min(most) + size_of::<Parsed>();
                        batch.conns.push(self.id);
                        calls.push(call);
                    } else {
                        refuse(&mut self.stream, &call, RATE_LIMITED);
                    }
                }
                Message::Ping(payload) => {
                    let payload = Bytes::copy_from_slice(payload);
                    self.stream.push(PONG, payload);
                }
                Message::Pong => self.stream.queue().note_pong(),
                Message::Close => return Ok(true),
                Message::Nothing => {}
            }
        }
        self.stream.consume(at);
        let is_partial = !self.stream.inbound.is_empty() || self.decoder.held_bytes() > 0;
        if self.pings.shows_upload(now_ms, is_partial) {
            self.stream.push(PONG, Bytes::new());
        }
        Ok(false)
    }

    /// Reads once. Says whether that has ended its handshake.
    fn read(&mut self, scratch: &mut Scratch) -> io::Result<bool> {
        let read = self.stream.read(scratch);
        let binding = self.stream.finish_handshake()?;
        binding.into_iter().for_each(|it| self.stage = Stage::Open(Gate::new(it)));
        read.map(|_| binding.is_some())
    }

    fn finishing(&self) -> Option<&Finishing> {
        if let Stage::Finishing(it) = &self.stage { Some(it) } else { None }
    }
}

fn refuse(stream: &mut Stream, call: &Parsed, failure: Failure) {
    let result = Err(failure);
    stream.push(BINARY, encode(&FromNode::Answer { id: call.id(), result }));
}

/// Whose calls' signatures have yet to be checked.
#[derive(Default)]
struct Batch {
    conns: Vec<ConnId>,
    bytes: usize,
    /// How many calls were refused unchecked.
    shed: u64,
}

/// A round is [`Sockets::take_in`], [`Sockets::hand_over`], the worker's turn, [`Sockets::carry_out`] and
/// [`Sockets::give_out`].
pub(super) struct Sockets {
    shared: Arc<Shared>,
    pub worker: Worker,
    /// A thread waits for this poll within its own, so the worker changes threads without its sockets.
    poll: Poll,
    pub has_events: bool,
    events: Events,
    mail: Vec<Input>,
    /// A fault: nothing is read or written.
    is_cut_off: bool,
    swept: Instant,
    devices: Slab<Box<Device>>,
    serial: u64,
    /// Each with when it became readable.
    to_read: VecDeque<(usize, Instant)>,
    /// How many have been put at its front since it was last read.
    urgent_reads: usize,
    to_write: VecDeque<usize>,
    bulk: BulkWrites,
    crowd: Crowd,
    /// Those that came in their handshakes, with the time that they have for them.
    finishing: VecDeque<(Instant, ConnId)>,
    load_shedder: LoadShedder,
    /// When this round began.
    now: Instant,
    batch: Batch,
    /// Connections that ended. The worker hears of them after their last calls.
    ended: Vec<ConnId>,
    bad_link: BadLink,
    /// Unfinished frames in and unsent frames out, over all connections.
    held_bytes: usize,
    /// How much of that is in the node's sum.
    counted_bytes: usize,
    scratch: Scratch,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>, worker: Worker) -> io::Result<Self> {
        shared.tell_worker(worker.index(), Input::Faults);
        Ok(Self {
            bad_link: BadLink::on(&shared.wire),
            shared,
            worker,
            poll: Poll::new()?,
            has_events: false,
            events: Events::with_capacity(EVENTS),
            mail: Vec::new(),
            is_cut_off: false,
            swept: Instant::now(),
            devices: Slab::new(),
            serial: 0,
            to_read: VecDeque::new(),
            urgent_reads: 0,
            to_write: VecDeque::new(),
            bulk: BulkWrites::default(),
            crowd: Crowd::default(),
            finishing: VecDeque::new(),
            load_shedder: LoadShedder::default(),
            now: Instant::now(),
            batch: Batch::default(),
            ended: Vec::new(),
            held_bytes: 0,
            counted_bytes: 0,
            scratch: Scratch::new(TURN_BYTES),
        })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.has_events = true;
        registry.register(&mut SourceFd(&self.poll.as_raw_fd()), token, Interest::READABLE)
    }

    pub fn deregister(&self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.poll.as_raw_fd()))
    }

    /// How soon it has work even if nothing arrives, given how soon writes are due.
    pub fn due_in(&self, now: Instant, write_in: Duration) -> Option<Duration> {
        let can_read = !self.to_read.is_empty() && !self.worker.holds_calls();
        let is_due = self.has_events || !self.is_cut_off && (can_read || !self.bulk.is_empty());
        let dues = [
            is_due.then_some(Duration::ZERO),
            self.has_writes().then_some(write_in),
            self.crowd_due_in(),
            self.worker.wake_at_ms().map(|at_ms| self.shared.until(at_ms, now)),
            self.bad_link.due_at().map(|at| at - now),
        ];
        dues.into_iter().flatten().min()
    }

    pub fn has_writes(&self) -> bool {
        !self.is_cut_off && !self.to_write.is_empty()
    }

    /// Takes its mail, and reads about `most_bytes` onto `calls`.
    pub fn take_in(
        &mut self,
        now: Instant,
        most_bytes: usize,
        calls: &mut Vec<Parsed>,
    ) -> io::Result<()> {
        self.now = now;
        if self.has_events {
            self.take_events()?;
        }
        let mut mail = std::mem::take(&mut self.mail);
        self.shared.pool.take_mail(self.worker.index(), &mut mail);
        for input in mail.drain(..) {
            match input {
                Input::Adopt(device, departure) => self.adopt(device, departure),
                Input::Wake => self.worker.wake(),
                Input::Visit(visit) => visit(&mut self.worker),
                Input::Evict(conn) => self.evict(conn),
                Input::News(conn) => self.note_news(conn),
                Input::FrontStops(link, span_ms) => {
                    let all = self.devices.iter().map(|(_, device)| device);
                    let carried = all.filter(|it| !it.closed && it.stream.is_on(&link));
                    self.worker.send_away(carried.map(|it| it.id).collect(), span_ms);
                }
                Input::Faults => {
                    let faults = self.shared.faults.borrow();
                    (self.is_cut_off, self.bad_link.faults) = (faults.no_devices, faults.link);
                }
            }
        }
        self.mail = mail;
        if !self.is_cut_off && !self.worker.holds_calls() && !self.to_read.is_empty() {
            self.read(most_bytes, calls);
        }
        self.read_crowd(most_bytes, calls);
        Ok(())
    }

    fn note_news(&mut self, conn: ConnId) {
        if let Some(device) = self.devices.get_mut(slot_of(conn)).filter(|it| it.id == conn) {
            device.stream.note_news();
            self.schedule_news(slot_of(conn));
        }
    }

    fn take_events(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            other => other?,
        }
        let mut slots = Vec::new();
        for event in &self.events {
            if let Some(device) = self.devices.get_mut(event.token().0) {
                device.stream.note(event);
                slots.push(event.token().0);
            }
        }
        self.has_events = self.events.iter().count() >= EVENTS;
        slots.into_iter().for_each(|slot| self.schedule_news(slot));
        Ok(())
    }

    /// Gives the worker its own of the `checked` calls, and then word of the connections that ended.
    pub fn hand_over(&mut self, checked: &mut impl Iterator<Item = Checked>) {
        if self.batch.shed > 0 {
            self.shared.counters.shed.fetch_add(self.batch.shed, Relaxed);
        }
        (self.batch.bytes, self.batch.shed) = (0, 0);
        self.batch
            .conns
            .drain(..)
            .zip(checked)
            .for_each(|(conn, call)| self.worker.call(conn, call));
        self.ended.drain(..).for_each(|conn| self.worker.disconnected(conn));
    }

    /// Does what the worker asks. Returns how many frames it had for devices, but for crowds'.
    pub fn carry_out(&mut self) -> usize {
        let mut frames = 0;
        while let Some(output) = self.worker.next_output() {
            frames += usize::from(matches!(output, Output::ToDevice { .. }));
            self.bad_link.pass(output, self.now).into_iter().for_each(|it| self.obey(it));
        }
        while let Some(output) = self.bad_link.pop(self.now) {
            self.obey(output);
        }
        while let Some((conn, departure)) = self.worker.next_departure() {
            self.bad_link.release(conn).into_iter().for_each(|output| self.obey(output));
            self.send_away(conn, departure);
        }
        frames
    }

    fn obey(&mut self, output: Output) {
        match output {
            Output::ToDevice { conn, frame } => self.send(conn, frame),
            Output::ToCrowd { conn, frame } => self.send_shared(conn, frame),
            Output::Close(conn) => self.close(conn),
            Output::WakeLane(lane) => self.shared.lane(lane).ring(),
            Output::File(ticket, task) => {
                let (shared, worker) = (self.shared.clone(), self.worker.index());
                self.shared.files.wait().run(task, move |result| {
                    let done = move |worker: &mut Worker| worker.file_done(ticket, result);
                    shared.tell_worker(worker, Input::Visit(Box::new(done)));
                });
            }
            _ => unreachable!("only the hub asks for these"),
        }
    }

    fn send_away(&mut self, conn: ConnId, departure: Departure) {
        if self.open(conn).is_some() {
            let mut device = self.devices.remove(slot_of(conn));
            self.held_bytes -= std::mem::take(&mut device.held_bytes);
            (device.to_read, device.to_write, device.is_in_crowd) = (false, false, false);
            if device.stream.deregister(self.poll.registry()).is_ok() {
                self.shared.tell_worker(departure.to, Input::Adopt(device, Some(departure)));
            }
        }
    }

    /// Makes so many small `writes` and a few bulky ones, and drops the connections that have to go.
    pub fn give_out(&mut self, writes: usize) {
        if !self.is_cut_off {
            self.write(writes);
            self.write_bulk();
        }
        self.drop_stalled();
        self.end_late_handshakes();
        self.keep_within_budget();
        self.hand_over(&mut std::iter::empty());
    }

    fn end_late_handshakes(&mut self) {
        while let Some(&(until, conn)) = self.finishing.front() {
            let is_finishing = self.open(conn).is_some_and(|it| it.finishing().is_some());
            if is_finishing && self.now < until {
                return;
            } else if is_finishing {
                self.remove(slot_of(conn));
            }
            self.finishing.pop_front();
        }
    }

    fn adopt(&mut self, mut device: Box<Device>, departure: Option<Departure>) {
        let (slot, worker) = (self.devices.vacant_key(), self.worker.index() as u64);
        self.serial += 1;
        device.id = (self.serial * MAX_WORKERS as u64 + worker) << SLOT_BITS | slot as u64;
        device.stream.wake_with(|| Arc::new(Bell(self.shared.clone(), device.id)).into());
        if device.seat.occupy(device.id)
            && device.stream.register(self.poll.registry(), Token(slot)).is_ok()
        {
            match (departure, device.finishing()) {
                (Some(departure), _) => self.worker.adopt(device.id, departure),
                (None, Some(it)) => self.finishing.push_back((it.until, device.id)),
                (None, None) => self.worker.connected(device.id),
            }
            self.devices.insert(device);
            self.schedule(slot);
        }
    }

    /// Queues a connection for whatever it now has to do, and counts what it holds.
    fn schedule(&mut self, slot: usize) {
        let device = &mut self.devices[slot];
        if device.stream.is_readable() && !std::mem::replace(&mut device.to_read, true) {
            let is_urgent = device.urgent_until.is_some_and(|until| self.now < until);
            match self.to_read.front() {
                // Its short wait must not pass for the end of an overload.
                Some(&(_, since)) if is_urgent && self.urgent_reads < URGENT_READS => {
                    self.urgent_reads += 1;
                    self.to_read.push_front((slot, since));
                }
                _ => self.to_read.push_back((slot, self.now)),
            }
        }
        if device.stream.has_own_unsent() && !std::mem::replace(&mut device.to_write, true) {
            self.to_write.push_back(slot);
        } else if device.stream.has_unsent() && !device.to_write {
            self.crowd.join(slot, device, self.now);
        }
        self.count(slot);
    }

    fn count(&mut self, slot: usize) {
        let device = &mut self.devices[slot];
        let held = device.stream.own_bytes()
            + device.stream.inbound.capacity()
            + device.decoder.held_bytes()
            + if let Stage::Open(gate) = &device.stage { gate.held_bytes() } else { 0 };
        self.held_bytes = self.held_bytes + held - std::mem::replace(&mut device.held_bytes, held);
    }

    fn open(&mut self, conn: ConnId) -> Option<&mut Device> {
        self.devices
            .get_mut(slot_of(conn))
            .map(Box::as_mut)
            .filter(|device| device.id == conn && !device.closed)
    }

    fn send(&mut self, conn: ConnId, frame: Bytes) {
        if let Some(device) = self.open(conn) {
            device.stream.push(BINARY, frame);
            self.schedule(slot_of(conn));
        }
    }

    fn close(&mut self, conn: ConnId) {
        if let Some(device) = self.open(conn) {
            device.closed = true;
            device.stream.inbound = Vec::new();
            device.stream.queue().take_shared_answers();
            // Its pongs are no longer read.
            device.stream.queue().window = None;
            device.stream.push(CLOSE, Bytes::from_static(NORMAL_CLOSURE));
            self.schedule(slot_of(conn));
        }
    }

    fn evict(&mut self, conn: ConnId) {
        if self.open(conn).is_some() {
            self.remove(slot_of(conn));
        }
    }

    fn remove(&mut self, slot: usize) {
        let device = self.devices.remove(slot);
        self.held_bytes -= device.held_bytes;
        if device.finishing().is_some() {
            self.shared.counters.failed_handshakes.fetch_add(1, Relaxed);
        } else if !device.closed {
            self.ended.push(device.id);
        }
    }

    /// Gives readable connections a turn each, until there is a batch of calls.
    fn read(&mut self, most_bytes: usize, calls: &mut Vec<Parsed>) {
        let excess = self.worker.excess();
        // One that is urgent and has more to be read waits for the next round.
        self.urgent_reads = URGENT_READS;
        for _ in 0..self.to_read.len() {
            if self.batch.bytes >= most_bytes {
                break;
            }
            let Some((slot, since)) = self.to_read.pop_front() else { break };
            let Some(device) = self.devices.get_mut(slot).filter(|device| device.to_read) else {
                continue;
            };
            device.to_read = false;
            self.batch.bytes += READ_BYTES;
            let (conn, read) = (device.id, device.read(&mut self.scratch));
            if matches!(read, Ok(true)) {
                self.worker.connected(conn);
            }
            let parsed = if device.closed {
                device.stream.inbound = Vec::new();
                Ok(false)
            } else {
                let Shared { started, settings, hub_seen_ms, .. } = &*self.shared;
                let [now_ms, waited_ms] =
                    [*started, since].map(|at| (self.now - at).as_millis() as u64);
                let visit = self.load_shedder.visit(now_ms, waited_ms, excess);
                let rate = (now_ms, settings.load.account_signatures_per_s);
                let hub = (hub_seen_ms.load(Relaxed), self.worker.active_version());
                device.parse((&mut self.batch, calls), rate, hub, visit)
            };
            if read.is_err() {
                self.remove(slot);
                continue;
            }
            if let Err(denial) = &parsed {
                self.shared.counters.malformed.fetch_add(1, Relaxed);
                self.send(conn, encode(&FromNode::Notice(Notice::Closing(denial.clone().into()))));
            }
            if parsed != Ok(false) {
                self.close(conn);
                self.ended.push(conn);
            }
            self.schedule(slot);
        }
        self.urgent_reads = 0;
    }
}

/// The number of the hub's thread. The others follow it.
pub(super) const HUB: usize = 0;
