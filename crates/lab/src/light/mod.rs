//! Light devices: they make a real device's calls, with real keys and signatures, at a fraction of its cost.
//!
//! They do the costly work once for the whole process, and have no task while they are offline. An account
//! is light or real as a whole, and a light one never changes. See `journal/decisions/light-devices.md`.

mod bridging;
mod commons;
mod device;
mod inbox;
mod sending;
mod setup;
mod signal_state;
mod signals;
#[cfg(test)]
mod tests;
mod visit;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_client::{Options, Shaping};
use lanternpost_wire::ClusterFile;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};

use self::commons::Commons;
use self::device::{Order, Slot};
use crate::driver::{Stage, in_time};
use crate::pace::Pace;
use crate::record::{Arrival, Record};
use crate::schedule::{Action, Schedule, Start, draw};
use crate::{DeviceNo, MessageNo, Micros, NEVER, User};

/// For each user, whether it is light. Real devices play `real_share` of them, and also all who carry out an
/// operation, have a sleeper, or write a sleeper's backlog.
pub fn choose(schedule: &Schedule, real_share: f64) -> Vec<bool> {
    let mut rng = draw::Rng::seed_from_u64(0);
    let mut is_light: Vec<_> = (0..schedule.users).map(|_| !rng.random_bool(real_share)).collect();
    for step in &schedule.steps {
        if let Action::Operate(user, _) = step.action {
            is_light[user as usize] = false;
        }
    }
    for backlog in &schedule.backlogs {
        let senders = backlog.messages.clone().map(|it| schedule.messages[it as usize].device);
        for device in senders.chain([backlog.sleeper]) {
            is_light[schedule.devices[device as usize].user as usize] = false;
        }
    }
    is_light
}

/// One generator's light users and their devices.
pub(crate) struct LightCrowd {
    stage: Arc<Stage>,
    /// The nodes themselves, whichever way devices take.
    cluster: Arc<ClusterFile>,
    options: Options,
    shaping: Shaping,
    /// Each user's devices.
    people: BTreeMap<User, Vec<DeviceNo>>,
    /// The devices that the schedule ever has online. The others are only enrolled.
    slots: HashMap<DeviceNo, Arc<Slot>>,
    commons: OnceLock<Arc<Commons>>,
    pace: Pace,
}

impl LightCrowd {
    /// Takes on the users that `plays` picks. Their traffic gets `shaping` once setup is over.
    pub fn new(
        stage: Arc<Stage>,
        cluster: Arc<ClusterFile>,
        options: Options,
        shaping: Shaping,
        pace: Pace,
        plays: impl Fn(User) -> bool,
    ) -> Self {
        let Schedule { devices, steps, .. } = &stage.schedule;
        let (mut people, mut slots) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        for (device, planned) in (0..).zip(devices).filter(|(_, planned)| plays(planned.user)) {
            people.entry(planned.user).or_default().push(device);
            if planned.start == Start::Online {
                slots.insert(device, Arc::default());
            }
        }
        for step in steps {
            if let Action::Connect(device, _) = step.action
                && plays(devices[device as usize].user)
            {
                slots.entry(device).or_default();
            }
        }
        let commons = OnceLock::new();
        Self { stage, cluster, options, shaping, people, slots, commons, pace }
    }

    pub fn plays(&self, user: User) -> bool {
        self.people.contains_key(&user)
    }

    fn commons(&self) -> &Arc<Commons> {
        self.commons.get().expect("setup comes first")
    }

    /// Has the devices send receipts and typing from now on.
    pub fn start_signals(&self) -> &signal_state::SignalCounts {
        self.commons().signals.get_or_init(Default::default)
    }

    /// Carries out `action`, if it is a light device's, and says whether it was.
    pub fn act(&self, action: &Action, at_us: Micros) -> bool {
        let (device, order) = match *action {
            Action::Send(message) => {
                (self.stage.schedule.messages[message as usize].device, Order::Send(message, at_us))
            }
            Action::Connect(device, arrival) => (device, Order::Arrive(arrival, at_us)),
            Action::Disconnect(device) => (device, Order::Depart(at_us)),
            Action::CutOff(device) => (device, Order::CutOff(at_us)),
            Action::Operate(..) => return false,
        };
        self.slots.get(&device).map(|slot| slot.order(self.commons(), order)).is_some()
    }

    /// Brings the devices that start online there, and waits until they are current.
    pub async fn connect(&self) -> Result<()> {
        let devices = &self.stage.schedule.devices;
        let (mut online, mut due) = (Vec::new(), Instant::now());
        for (&device, slot) in &self.slots {
            if devices[device as usize].start == Start::Online {
                online.push(Ok((slot, due)));
                due += self.pace.arrival_gap;
            }
        }
        let online = stream::iter(online);
        let arrivals =
            online.try_for_each_concurrent(self.pace.at_once, |(slot, due)| async move {
                sleep_until(due).await;
                slot.order(self.commons(), Order::Arrive(Arrival::Setup, -NEVER));
                in_time(slot.wait(self.commons(), Order::Sync)).await
            });
        arrivals.await
    }

    /// Has its devices send their part of `messages`, and waits until those are saved.
    pub async fn hand_out(&self, messages: impl Iterator<Item = MessageNo>) -> Result<()> {
        let sender = |it: MessageNo| self.stage.schedule.messages[it as usize].device;
        let own = messages.filter_map(|it| Some(Ok((it, self.slots.get(&sender(it))?))));
        let sends =
            stream::iter(own).try_for_each_concurrent(self.pace.at_once, |(message, slot)| {
                slot.order(self.commons(), Order::Send(message, self.stage.clock.now_us()));
                in_time(slot.wait(self.commons(), Order::Flush))
            });
        sends.await
    }

    /// Waits until every send is saved.
    pub async fn flush(&self) {
        for slot in self.slots.values().filter(|slot| !slot.is_resting()) {
            slot.wait(self.commons(), Order::Flush).await;
        }
    }

    /// By user, how many messages the schedule has for each device. It can't say for one who joins a group.
    fn expected(&self) -> Vec<Option<usize>> {
        let Schedule { users, chats, messages, .. } = &self.stage.schedule;
        let (mut counts, mut expected) = (vec![0; chats.len()], vec![0; *users as usize]);
        messages.iter().for_each(|message| counts[message.chat as usize] += 1);
        for (chat, count) in chats.iter().zip(counts) {
            chat.users.iter().for_each(|&user| expected[user as usize] += count);
        }
        let mut expected: Vec<_> = expected.into_iter().map(Some).collect();
        self.stage.invited.iter().for_each(|&(user, _)| expected[user as usize] = None);
        expected
    }

    /// Has every device catch up once, but for those at rest that have shown all that they are to.
    pub async fn catch_up(&self) {
        let expected = self.expected();
        let slots = stream::iter(self.slots.values().filter(|slot| !slot.has_all(&expected)));
        slots
            .for_each_concurrent(self.pace.at_once, |slot| slot.wait(self.commons(), Order::Sync))
            .await;
    }

    /// Stops the devices, and adds their logs to `record`.
    pub async fn finish(&self, record: &mut Record) {
        record.run.light_devices = self.slots.len();
        // All at once, since on a full machine each would wait for every other's turn.
        for mut device in join_all(self.slots.values().map(|it| it.take(self.commons()))).await {
            record.sends.append(&mut device.outbox.sends);
            for reason in device.outbox.refusals {
                *record.run.refusals.entry(reason).or_default() += 1;
            }
            record.devices.push(device.log);
        }
    }
}
