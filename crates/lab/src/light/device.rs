//! A light device at rest, and the task that it has while it is connected.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::commons::Commons;
use super::inbox::Known;
use super::sending::Outbox;
use super::visit::Visit;
use crate::record::{self, Arrival};
use crate::{DeviceNo, MessageNo, Micros, User};

/// All that a device keeps while it is offline.
pub(super) struct Device {
    /// Its place among its account's devices.
    pub nth: usize,
    pub known: Known,
    pub outbox: Outbox,
    pub signals: Option<Box<super::signal_state::Owed>>,
    pub log: record::Device,
}

impl Device {
    pub fn new(device: DeviceNo, user: User, nth: usize, known: Known) -> Box<Self> {
        let log = record::Device { device, user, ..Default::default() };
        Box::new(Self { nth, known, outbox: Outbox::default(), signals: None, log })
    }
}

pub(super) enum Order {
    Arrive(Arrival, Micros),
    Depart(Micros),
    CutOff(Micros),
    Send(MessageNo, Micros),
    /// Answered once the device has shown all that the store has now.
    Sync(oneshot::Sender<()>),
    /// Answered once its sends are saved.
    Flush(oneshot::Sender<()>),
    Stop(oneshot::Sender<Box<Device>>),
}

/// Where a device gets its orders.
#[derive(Default)]
pub(super) struct Slot {
    state: Mutex<State>,
    bell: Notify,
}

#[derive(Default)]
struct State {
    orders: Vec<Order>,
    /// The device, unless its task has it.
    resting: Option<Box<Device>>,
}

impl Slot {
    pub fn put(&self, device: Box<Device>) {
        self.state.lock().resting = Some(device);
    }

    pub fn is_resting(&self) -> bool {
        self.state.lock().resting.is_some()
    }

    /// Whether it rests, and has sent or shown as many messages as are `expected` of its user.
    pub fn has_all(&self, expected: &[Option<usize>]) -> bool {
        self.state.lock().resting.as_ref().is_some_and(|device| {
            let count = device.log.shows.len() + device.outbox.sends.len();
            expected[device.log.user as usize] == Some(count)
        })
    }

    pub fn order(self: &Arc<Self>, commons: &Arc<Commons>, order: Order) {
        let resting = {
            let mut state = self.state.lock();
            state.orders.push(order);
            state.resting.take()
        };
        match resting {
            Some(device) => drop(tokio::spawn(self.clone().run(commons.clone(), device))),
            None => self.bell.notify_one(),
        }
    }

    /// Gives an order, and waits for its answer.
    pub async fn wait<T>(
        self: &Arc<Self>,
        commons: &Arc<Commons>,
        order: fn(oneshot::Sender<T>) -> Order,
    ) -> T {
        let (answer, answered) = oneshot::channel();
        self.order(commons, order(answer));
        answered.await.expect("a device answers every order")
    }

    /// Stops the device and takes it out.
    pub async fn take(self: &Arc<Self>, commons: &Arc<Commons>) -> Box<Device> {
        let resting = self.state.lock().resting.take();
        match resting {
            Some(device) => device,
            None => self.wait(commons, Order::Stop).await,
        }
    }

    async fn run(self: Arc<Self>, commons: Arc<Commons>, device: Box<Device>) {
        let mut visit = Visit::new(&commons, device);
        let (mut is_online, mut is_cut_off) = (false, false);
        let (mut syncs, mut flushes) = (Vec::new(), Vec::new());
        loop {
            let orders = std::mem::take(&mut self.state.lock().orders);
            for order in orders {
                match order {
                    Order::Arrive(arrival, at_us) => {
                        if std::mem::take(&mut is_cut_off) {
                            visit = Visit::new(&commons, visit.end());
                        }
                        is_online = true;
                        visit.device.log.arrive(arrival, at_us);
                    }
                    Order::Depart(at_us) => {
                        is_online = false;
                        visit.device.log.depart(at_us);
                    }
                    Order::CutOff(at_us) => {
                        is_cut_off = true;
                        visit.device.log.depart(at_us);
                    }
                    Order::Send(message, due_us) => {
                        visit.device.outbox.add(&commons.ledger.stage, message, due_us);
                        visit.type_out(message);
                    }
                    Order::Sync(answer) => {
                        visit.doubt_heads();
                        syncs.push(answer);
                    }
                    Order::Flush(answer) => flushes.push(answer),
                    Order::Stop(answer) => return drop(answer.send(visit.end())),
                }
            }
            if is_cut_off {
                visit.device.log.end_catch_up(visit.stage.clock.now_us());
                self.bell.notified().await;
                continue;
            }
            visit.step();
            if visit.is_current() || !is_online {
                visit.device.log.end_catch_up(visit.stage.clock.now_us());
            }
            let is_flushed = visit.device.outbox.is_empty();
            for (is_done, waiting) in [(visit.is_current(), &mut syncs), (is_flushed, &mut flushes)]
            {
                if is_done {
                    waiting.drain(..).for_each(|answer| _ = answer.send(()));
                }
            }
            if !is_online && is_flushed && syncs.is_empty() {
                let mut state = self.state.lock();
                if state.orders.is_empty() {
                    state.resting = Some(visit.end());
                    return;
                }
                continue;
            }
            tokio::select! {
                () = self.bell.notified() => {}
                () = visit.wait() => {}
            }
        }
    }
}
