//! A set of devices' sockets: frames in, checked calls to the core, and frames out.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_node::{ConnId, Door, Gate, Parsed, Visit};
use lanternpost_wire::{Answer, Denial, Failure, FromNode, Notice, Outage, encode};
use mio::{Events, Poll, Token};
use slab::Slab;
use tokio::sync::OwnedSemaphorePermit;

use super::mailbox::MAIL;
use super::pings::Pings;
use super::seats::Seat;
use super::stream::{Scratch, Stream};
use super::websocket::{self, BINARY, CLOSE, Decoder, Message, PONG};
use super::{Shared, driver};

/// A [`ConnId`] holds a serial number, then 6 bits of set and 24 of slot.
pub(super) const MAX_THREADS: usize = 1 << 6;
const SLOT_BITS: u32 = 24;
/// What one connection may read before the others have their turn.
const TURN_BYTES: usize = 16 * 1024;
/// How many calls are checked together. From about a hundred, each costs half of what it would alone.
const BATCH_CALLS: usize = 256;
/// A connection with more than this waiting is written to after the others.
const BULK_BYTES: usize = 32 * 1024;
const BULK_WRITES: usize = 2;
/// What a connection that is past its rate is told.
const RATE_LIMITED: Failure = Failure::Unavailable { why: Outage::RateLimited, retry_ms: 1_000 };
/// Reading pauses while the core has this much waiting.
const CORE_BACKLOG_BYTES: usize = 1 << 20;
/// A connection that has bytes waiting and takes none for this long is dropped.
const STALL: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// WebSocket's code for a normal closure.
const NORMAL_CLOSURE: &[u8] = &1000u16.to_be_bytes();

/// The set that a connection is in.
pub(super) fn thread_of(conn: ConnId) -> usize {
    (conn >> SLOT_BITS) as usize % MAX_THREADS
}

fn slot_of(conn: ConnId) -> usize {
    conn as usize % (1 << SLOT_BITS)
}

pub(super) enum Input {
    Adopt(Box<Device>),
    Send(ConnId, Bytes),
    Close(ConnId),
    /// A newcomer has taken its seat.
    Evict(ConnId),
    Faults,
}

pub(super) struct Device {
    id: ConnId,
    stream: Stream,
    decoder: Decoder,
    gate: Gate,
    pings: Pings,
    /// Whether it is in the set's queue to be read, and in that to be written.
    to_read: bool,
    to_write: bool,
    /// The core has forgotten it. It lasts until the device hangs up too, or a sweep ends it.
    closed: bool,
    /// Its part of the set's `held_bytes`.
    held_bytes: usize,
    /// Since when it has had bytes waiting and taken none.
    stalled: Option<Instant>,
    seat: Seat,
    _descriptor: OwnedSemaphorePermit,
}

impl Device {
    pub fn new(
        stream: Stream,
        gate: Gate,
        seat: Seat,
        descriptor: OwnedSemaphorePermit,
    ) -> Box<Self> {
        Box::new(Self {
            id: 0,
            stream,
            decoder: Decoder::default(),
            gate,
            pings: Pings::default(),
            to_read: false,
            to_write: false,
            closed: false,
            held_bytes: 0,
            stalled: None,
            seat,
            _descriptor: descriptor,
        })
    }

    /// Parses every whole frame that has arrived. Returns whether the device has said goodbye.
    fn parse(
        &mut self,
        batch: &mut Batch,
        (now_ms, signatures_per_s): (u64, u32),
        core_seen_ms: u64,
        mut visit: Visit,
    ) -> Result<bool, Denial> {
        let mut at = 0;
        while let Some((message, length)) = self.decoder.next(&mut self.stream.inbound[at..])? {
            at += length;
            match message {
                Message::Binary(frame) => {
                    let Some(call) = self.gate.parse(&frame)? else { continue };
                    if call.is_standby() {
                        self.seat.set_standby(true);
                    } else if !call.is_ping() {
                        self.seat.set_standby(false);
                    }
                    if call.is_ping() && self.pings.skips_core(now_ms, core_seen_ms) {
                        let pong = FromNode::Answer { id: call.id(), result: Ok(Answer::Done) };
                        self.stream.push(BINARY, encode(&pong));
                    } else if let Some(failure) = visit.refusal(&call) {
                        self.refuse(&call, failure);
                        batch.shed += 1;
                    } else if self.gate.affords(&call, now_ms, signatures_per_s) {
                        // The core takes a piece as quickly as a small call.
                        let most = if call.is_piece() { BULK_BYTES } else { usize::MAX };
                        batch.bytes += frame.len().min(most) + size_of::<Parsed>();
                        batch.conns.push(self.id);
                        batch.calls.push(call);
                    } else {
                        self.refuse(&call, RATE_LIMITED);
                    }
                }
                Message::Ping(payload) => {
                    let payload = Bytes::copy_from_slice(payload);
                    self.stream.push(PONG, payload);
                }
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

    fn refuse(&mut self, call: &Parsed, failure: Failure) {
        let result = Err(failure);
        self.stream.push(BINARY, encode(&FromNode::Answer { id: call.id(), result }));
    }
}

/// Calls whose signatures have yet to be checked.
#[derive(Default)]
struct Batch {
    conns: Vec<ConnId>,
    calls: Vec<Parsed>,
    bytes: usize,
    /// How many calls were refused unchecked.
    shed: u64,
}

/// A round is [`Sockets::wait`], [`Sockets::take_in`], [`Sockets::hand_over`] and [`Sockets::give_out`].
pub(super) struct Sockets {
    shared: Arc<Shared>,
    index: usize,
    poll: Poll,
    events: Events,
    mail: Vec<Input>,
    /// A fault: nothing is read or written.
    is_cut_off: bool,
    swept: Instant,
    devices: Slab<Box<Device>>,
    serial: u64,
    /// Each with when it became readable.
    to_read: VecDeque<(usize, Instant)>,
    to_write: Vec<usize>,
    /// Those with pages or key records waiting, which take turns between rounds of messages.
    bulk: VecDeque<usize>,
    door: Door,
    /// When this round began.
    now: Instant,
    batch: Batch,
    /// Connections that ended. The core hears of them after their last calls.
    ended: Vec<ConnId>,
    to_core: Vec<driver::Input>,
    /// Unfinished frames in and unsent frames out, over all connections.
    held_bytes: usize,
    scratch: Scratch,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>, index: usize, poll: Poll) -> Self {
        let is_cut_off = shared.faults.borrow().no_devices;
        Self {
            shared,
            index,
            poll,
            events: Events::with_capacity(1024),
            mail: Vec::new(),
            is_cut_off,
            swept: Instant::now(),
            devices: Slab::new(),
            serial: 0,
            to_read: VecDeque::new(),
            to_write: Vec::new(),
            bulk: VecDeque::new(),
            door: Door::default(),
            now: Instant::now(),
            batch: Batch::default(),
            ended: Vec::new(),
            to_core: Vec::new(),
            held_bytes: 0,
            scratch: Scratch::new(TURN_BYTES),
        }
    }

    fn core_is_behind(&self) -> bool {
        self.shared.counters.core_backlog_bytes.load(Relaxed) > CORE_BACKLOG_BYTES
    }

    /// How soon it has work even if nothing arrives, given how soon writes are due.
    pub fn due_in(&self, write_in: Duration) -> Duration {
        let read_in = Duration::from_millis(self.core_is_behind().into());
        let dues = [
            (!self.to_read.is_empty()).then_some(read_in),
            (!self.to_write.is_empty()).then_some(write_in),
            (!self.bulk.is_empty()).then_some(Duration::ZERO),
        ];
        dues.into_iter().flatten().min().filter(|_| !self.is_cut_off).unwrap_or(SWEEP_EVERY)
    }

    /// Waits for a socket or for mail, and returns how much mail came.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<usize> {
        let mailbox = &self.shared.devices[self.index];
        mailbox.wait(&mut self.poll, &mut self.events, timeout, &mut self.mail)?;
        Ok(self.mail.len())
    }

    /// Queues the mail's frames, and reads a batch of calls.
    pub fn take_in(&mut self) {
        self.now = Instant::now();
        let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        for event in events.iter().filter(|event| event.token() != MAIL) {
            if let Some(device) = self.devices.get_mut(event.token().0) {
                device.stream.note(event);
                self.schedule(event.token().0);
            }
        }
        let mut mail = std::mem::take(&mut self.mail);
        for input in mail.drain(..) {
            match input {
                Input::Adopt(device) => self.adopt(device),
                Input::Send(conn, frame) => self.send(conn, frame),
                Input::Close(conn) => self.close(conn),
                Input::Evict(conn) => self.evict(conn),
                Input::Faults => self.is_cut_off = self.shared.faults.borrow().no_devices,
            }
        }
        (self.events, self.mail) = (events, mail);
        if !self.is_cut_off && !self.core_is_behind() {
            self.read();
        }
    }

    /// Takes over all that `other` has yet to tell the core.
    pub fn take_news_of(&mut self, other: &mut Self) {
        let Batch { conns, calls, bytes, shed } = std::mem::take(&mut other.batch);
        self.batch.conns.extend(conns);
        self.batch.calls.extend(calls);
        self.batch.bytes += bytes;
        self.batch.shed += shed;
        self.to_core.append(&mut other.to_core);
        self.ended.append(&mut other.ended);
    }

    /// Writes, if `writes` are due or are bulky, and drops the connections that have to go.
    pub fn give_out(&mut self, writes: bool) {
        if !self.is_cut_off {
            if writes {
                self.write();
            }
            self.write_bulk();
        }
        let now = self.now;
        if now - self.swept >= SWEEP_EVERY {
            self.swept = now;
            let patience = |device: &Device| if device.closed { SWEEP_EVERY } else { STALL };
            self.drop_all(|device| {
                device.stalled.is_some_and(|since| now - since > patience(device))
            });
        }
        self.keep_within_budget();
        self.hand_over();
    }

    fn adopt(&mut self, mut device: Box<Device>) {
        let slot = self.devices.vacant_key();
        if device.stream.register(self.poll.registry(), Token(slot)).is_ok() {
            self.serial += 1;
            device.id =
                (self.serial * MAX_THREADS as u64 + self.index as u64) << SLOT_BITS | slot as u64;
            device.seat.occupy(device.id);
            self.to_core.push(driver::Input::Connected(device.id));
            self.devices.insert(device);
            self.schedule(slot);
        }
    }

    /// Queues a connection for whatever it now has to do, and counts what it holds.
    fn schedule(&mut self, slot: usize) {
        let device = &mut self.devices[slot];
        if device.stream.is_readable() && !std::mem::replace(&mut device.to_read, true) {
            self.to_read.push_back((slot, self.now));
        }
        if device.stream.unsent_bytes() > 0 && !std::mem::replace(&mut device.to_write, true) {
            self.to_write.push(slot);
        }
        self.count(slot);
    }

    fn count(&mut self, slot: usize) {
        let device = &mut self.devices[slot];
        let held = device.stream.unsent_bytes()
            + device.stream.inbound.capacity()
            + device.decoder.held_bytes();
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
        if !device.closed {
            self.ended.push(device.id);
        }
    }

    /// Gives readable connections a turn each, until there is a batch of calls.
    fn read(&mut self) {
        for _ in 0..self.to_read.len() {
            if self.batch.calls.len() >= BATCH_CALLS {
                break;
            }
            let Some((slot, since)) = self.to_read.pop_front() else { break };
            let Some(device) = self.devices.get_mut(slot).filter(|device| device.to_read) else {
                continue;
            };
            device.to_read = false;
            let (conn, read) = (device.id, device.stream.read(&mut self.scratch));
            let parsed = if device.closed {
                device.stream.inbound = Vec::new();
                Ok(false)
            } else {
                let Shared { started, settings, is_full, core_seen_ms, .. } = &*self.shared;
                let [now_ms, waited_ms] =
                    [*started, since].map(|at| (self.now - at).as_millis() as u64);
                let visit = self.door.visit(now_ms, waited_ms, is_full.load(Relaxed));
                let rate = (now_ms, settings.load.account_signatures_per_s);
                device.gate.set_active(self.shared.active_version.load(Relaxed));
                device.parse(&mut self.batch, rate, core_seen_ms.load(Relaxed), visit)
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
    }

    /// Checks the batch's signatures, and tells the core all that has happened.
    pub fn hand_over(&mut self) {
        let Batch { conns, calls, bytes, shed } = std::mem::take(&mut self.batch);
        if shed > 0 {
            self.shared.counters.shed.fetch_add(shed, Relaxed);
        }
        let is_urgent = !calls.is_empty();
        if is_urgent {
            let checked = Gate::verify_batch(calls);
            self.shared.counters.core_backlog_bytes.fetch_add(bytes, Relaxed);
            self.to_core.push(driver::Input::Calls { conns, calls: checked, bytes });
        }
        self.to_core.extend(self.ended.drain(..).map(driver::Input::Disconnected));
        // Nobody waits for the core to hear that a connection has opened or closed.
        match is_urgent {
            true => self.shared.core.send_all(&mut self.to_core),
            false => self.shared.core.leave_all(&mut self.to_core),
        }
    }

    /// Writes to all who have little waiting, and queues the others for [`Sockets::write_bulk`].
    fn write(&mut self) {
        let mut slots = std::mem::take(&mut self.to_write);
        let is_bulk = |slot: &mut usize| {
            self.devices.get(*slot).is_some_and(|device| device.stream.unsent_bytes() > BULK_BYTES)
        };
        self.bulk.extend(slots.extract_if(.., is_bulk));
        slots.drain(..).for_each(|slot| self.flush(slot));
        self.to_write = slots;
    }

    fn write_bulk(&mut self) {
        for _ in 0..BULK_WRITES {
            self.bulk.pop_front().into_iter().for_each(|slot| self.flush(slot));
        }
    }

    fn flush(&mut self, slot: usize) {
        let Some(device) = self.devices.get_mut(slot).filter(|device| device.to_write) else {
            return;
        };
        device.to_write = false;
        let flushed = device.stream.flush(&mut self.scratch, websocket::header);
        let unsent = device.stream.unsent_bytes();
        device.stalled = match flushed {
            _ if unsent == 0 && !device.closed => None,
            Ok(false) if device.stalled.is_some() => device.stalled,
            _ => Some(Instant::now()),
        };
        let overflows = unsent > self.shared.settings.limits.device_queue_bytes;
        if overflows {
            self.shared.counters.dropped.fetch_add(1, Relaxed);
        }
        if device.closed && unsent == 0 {
            device.stream.finish();
        }
        if overflows || flushed.is_err() {
            self.remove(slot);
        } else {
            self.count(slot);
        }
    }

    /// Past its share of memory, drops the connections that hold the most until a quarter is free.
    fn keep_within_budget(&mut self) {
        let budget = self.shared.settings.limits.socket_bytes(self.shared.devices.len());
        if self.held_bytes <= budget {
            return;
        }
        let mut sizes: Vec<usize> =
            self.devices.iter().map(|(_, device)| device.held_bytes).collect();
        sizes.sort_unstable();
        let mut kept = 0;
        let too_large = sizes.into_iter().find(|size| {
            kept += size;
            kept > budget / 4 * 3
        });
        self.drop_all(|device| too_large.is_some_and(|size| device.held_bytes >= size));
    }

    fn drop_all(&mut self, doomed: impl Fn(&Device) -> bool) {
        let slots: Vec<usize> = self
            .devices
            .iter()
            .filter(|(_, device)| doomed(device))
            .map(|(slot, _)| slot)
            .collect();
        self.shared.counters.dropped.fetch_add(slots.len() as u64, Relaxed);
        slots.into_iter().for_each(|slot| self.remove(slot));
    }
}
