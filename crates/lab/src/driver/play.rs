//! The phases and the drain.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::Crowd;
use crate::fleet::Fleet;
use crate::record::{self, Arrival, Comparison};
use crate::schedule::{Action, Operation, Step};
use crate::{DeviceNo, Micros, SECOND_US, User};

const DRAIN_US: Micros = 300 * SECOND_US;
/// How long after the last fault and a user's last operation its online devices must agree.
pub(super) const AGREE_US: Micros = 30 * SECOND_US;
/// A device that came online more recently than this is still catching up, and is not compared.
const SETTLE_US: Micros = 5 * SECOND_US;

impl Crowd {
    /// Begins to play this generator's steps, each at its time. The task ends with the last phase.
    pub fn play(self: &Arc<Self>) -> JoinHandle<()> {
        let crowd = self.clone();
        // Tokio's timers tick in milliseconds, so the pace is kept by a thread of its own.
        tokio::task::spawn_blocking(move || crowd.keep_pace())
    }

    /// The places of this generator's steps. Finding them can take seconds, so it is done before the start.
    pub(super) fn own_steps(&self) -> &[usize] {
        let schedule = &self.stage.schedule;
        let is_own = |&place: &usize| {
            let user = schedule.actor(&schedule.steps[place].action);
            self.people.contains_key(&user) || self.light.as_ref().is_some_and(|it| it.plays(user))
        };
        self.own_steps.get_or_init(|| (0..schedule.steps.len()).filter(is_own).collect())
    }

    fn keep_pace(self: &Arc<Self>) {
        let (schedule, clock) = (&self.stage.schedule, &self.stage.clock);
        let own = || self.own_steps().iter().map(|&place| &schedule.steps[place]);
        let mut operations_left = HashMap::<User, usize>::new();
        for step in own() {
            if let Action::Operate(user, _) = step.action {
                *operations_left.entry(user).or_default() += 1;
            }
        }
        for &user in self.people.keys().filter(|user| !operations_left.contains_key(user)) {
            self.chores.spawn(self.clone().await_agreement(user, None));
        }
        let mut latest = HashMap::<User, JoinHandle<()>>::new();
        for &Step { at_us, ref action } in own() {
            std::thread::sleep(clock.until(at_us));
            if self.cut_short.is_cancelled() {
                return;
            }
            if self.light.as_ref().is_some_and(|light| light.act(action, at_us)) {
                continue;
            }
            match *action {
                Action::Send(message) => {
                    self.puppet(schedule.messages[message as usize].device).send(
                        &self.stage,
                        message,
                        at_us,
                    );
                }
                Action::Connect(device, arrival) => {
                    if arrival == Arrival::Storm {
                        self.puppet(device).client.cut_off(false);
                    }
                    self.puppet(device).arrive(arrival, at_us);
                }
                Action::Disconnect(device) => {
                    self.puppet(device).depart(at_us);
                    self.puppet(device).set_connected(false);
                }
                Action::CutOff(device) => {
                    self.puppet(device).depart(at_us);
                    self.puppet(device).client.cut_off(true);
                }
                Action::Operate(user, ref operation) => {
                    let task = self.begin(user, operation, at_us, latest.remove(&user));
                    if *operations_left.entry(user).and_modify(|left| *left -= 1).or_default() == 0
                    {
                        self.chores.spawn(self.clone().await_agreement(user, Some(task)));
                    } else {
                        latest.insert(user, task);
                    }
                }
            }
        }
        std::thread::sleep(clock.until(schedule.end_us()));
    }

    /// Starts an operation. It waits for the user's previous one, and for the sends that it would strand.
    fn begin(
        self: &Arc<Self>,
        user: User,
        operation: &Operation,
        due_us: Micros,
        previous: Option<JoinHandle<()>>,
    ) -> JoinHandle<()> {
        let (new, gone) = operation.devices();
        if let Some(new) = new {
            self.puppet(new).arrive(Arrival::NewDevice, due_us);
        }
        for &device in gone {
            self.puppet(device).depart(due_us);
            self.puppet(device).client.cut_off(false);
        }
        let stranded = if matches!(operation, Operation::Leave { .. }) {
            &self.person(user).devices
        } else {
            gone
        };
        let stranded = stranded.iter().map(|&device| self.puppet(device).clone());
        let stranded = stranded.filter(|puppet| puppet.log.lock().removal.is_none());
        let stranded: Vec<_> = stranded.map(|puppet| (puppet.handed(), puppet)).collect();
        let place = {
            let mut record = self.record.lock();
            record.operations.push(record::Operation {
                user,
                kind: operation.kind(),
                due_us,
                confirmed_us: None,
            });
            record.operations.len() - 1
        };
        let (crowd, operation) = (self.clone(), operation.clone());
        self.chores.spawn(async move {
            if let Some(previous) = previous {
                previous.await.ok();
            }
            for (count, puppet) in stranded {
                puppet.finished(count).await;
            }
            crowd.operate(user, &operation, due_us).await;
            crowd.record.lock().operations[place].confirmed_us = Some(crowd.stage.clock.now_us());
        })
    }

    /// Compares a user's online devices, without prompting them, at the time when they must agree. If that is after
    /// the last phase, agreeing earlier is enough.
    async fn await_agreement(self: Arc<Self>, user: User, last_operation: Option<JoinHandle<()>>) {
        let (schedule, clock) = (&self.stage.schedule, &self.stage.clock);
        let mut quiet_us = schedule.faults.iter().map(|fault| fault.until_us).max().unwrap_or(0);
        if let Some(operation) = last_operation {
            operation.await.ok();
            quiet_us = quiet_us.max(clock.now_us());
        }
        // Up to a second early, so that not all users are compared in one instant.
        let due_us = quiet_us + AGREE_US - Micros::from(user) * 7_919 % SECOND_US;
        clock.sleep_until(due_us.min(schedule.end_us() + SECOND_US)).await;
        loop {
            let now_us = clock.now_us();
            let settled = |device| {
                self.puppet(device).online_since_us().is_some_and(|from| from <= now_us - SETTLE_US)
            };
            let comparison = self.compare(user, settled).await;
            if comparison.agrees() || now_us >= due_us {
                return self.record.lock().comparisons.push(comparison);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Reads the tree state and keys of those of a user's member devices that `include` picks.
    pub async fn compare(&self, user: User, include: impl Fn(DeviceNo) -> bool) -> Comparison {
        let mut comparison =
            Comparison { user, at_us: self.stage.clock.now_us(), ..Comparison::default() };
        for &device in &self.person(user).devices {
            if self.puppet(device).is_member() && include(device) {
                let status = self.puppet(device).client.local_status().await.ok();
                if status.as_ref().is_some_and(|status| status.account_current) {
                    comparison.current.push(device);
                }
                let state = status
                    .and_then(|status| Some(format!("{} {}", status.root, status.key_check?)));
                comparison.states.push((device, state));
            }
        }
        comparison
    }

    /// Lets every send and operation end, then has every member device catch up. What is not done in 300 s is left
    /// for the checker to find.
    pub async fn drain(self: &Arc<Self>, fleet: &mut Fleet) -> Result<()> {
        self.drain_within(fleet, DRAIN_US).await
    }

    /// As [`Self::drain`], with another limit.
    pub async fn drain_within(self: &Arc<Self>, fleet: &mut Fleet, limit_us: Micros) -> Result<()> {
        let clock = &self.stage.clock;
        let begun_us = clock.now_us();
        let until_us = begun_us + limit_us;
        self.chores.close();
        let finish = async {
            self.chores.wait().await;
            for puppet in self.puppets.values().filter(|puppet| puppet.is_member()) {
                puppet.finished(puppet.handed()).await;
            }
            if let Some(light) = &self.light {
                light.flush().await;
            }
        };
        // A third of the time is kept for catching up, so that one stuck send does not count as everything missing.
        if timeout(clock.until(until_us) * 2 / 3, finish).await.is_err() {
            tracing::warn!("some sends or operations have not ended");
        }
        fleet.barrier().await?;
        let visit = |crowd: Arc<Self>, user| async move {
            let look = timeout(crowd.stage.clock.until(until_us), crowd.last_look(user)).await;
            let look = look.context("the drain ended before they had caught up").flatten();
            let comparison = look.unwrap_or_else(|error| Comparison {
                user,
                amiss: vec![format!("the devices can't be compared: {error:#}")],
                ..Comparison::default()
            });
            crowd.record.lock().comparisons.push(comparison);
        };
        self.each(self.people.keys().copied().collect(), visit).await?;
        if let Some(light) = &self.light
            && timeout(clock.until(until_us), light.catch_up()).await.is_err()
        {
            tracing::warn!("some light devices have not caught up");
        }
        self.record.lock().run.drain_us = clock.now_us() - begun_us;
        Ok(())
    }
}
