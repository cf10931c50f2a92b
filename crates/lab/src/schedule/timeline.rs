//! Plays the phases and events on the imagined population.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::population::{Person, State, World};
use super::{Action, ChatKind, Fault, FaultSize, draw};
use crate::record::Arrival;
use crate::workload::{Event, EventKind, Phase};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, micros};

/// Things fixed for a later time, by (time, order of fixing).
#[derive(Default)]
struct Agenda<'a> {
    items: BTreeMap<(Micros, usize), Item<'a>>,
    added: usize,
}

enum Item<'a> {
    Event(&'a Event),
    Arrive(DeviceNo, Arrival),
}

impl<'a> Agenda<'a> {
    fn add(&mut self, at_us: Micros, item: Item<'a>) {
        self.added += 1;
        self.items.insert((at_us, self.added), item);
    }
}

impl<'a> World<'a> {
    pub fn play(&mut self) {
        let workload = self.workload;
        self.draw_missed();
        let mut agenda = Agenda::default();
        workload.events.iter().for_each(|event| agenda.add(micros(event.at_s), Item::Event(event)));
        let mut now_s = 0.0;
        for phase in &workload.phases {
            let end_s = now_s + phase.secs;
            // The three Poisson processes run as one, whose arrivals are then split by rate.
            let swaps = workload.swaps_per_s(phase);
            let total = phase.rate + swaps + workload.churn_per_s;
            loop {
                now_s = end_s.min(now_s + draw::gap_s(&mut self.rng, total));
                self.work_off(&mut agenda, micros(now_s));
                if now_s >= end_s {
                    break;
                }
                let point = self.rng.random::<f64>() * total;
                let happened = if point < phase.rate {
                    self.send(phase)
                } else if point < phase.rate + swaps {
                    self.swap()
                } else {
                    self.churn()
                };
                self.schedule.skipped += u64::from(happened.is_none());
            }
            self.schedule.phase_ends_us.push(micros(end_s));
        }
        self.schedule.steps.sort_by_key(|step| step.at_us);
    }

    fn draw_missed(&mut self) {
        let first = self.schedule.messages.len() as MessageNo;
        for _ in 0..self.workload.missed_messages {
            match self.ordinary_send() {
                Some((device, chat)) => _ = self.add_message(device, chat),
                None => self.schedule.skipped += 1,
            }
        }
        self.schedule.missed = first..self.schedule.messages.len() as MessageNo;
    }

    fn work_off(&mut self, agenda: &mut Agenda<'a>, until_us: Micros) {
        while let Some(entry) = agenda.items.first_entry().filter(|entry| entry.key().0 <= until_us)
        {
            self.now_us = entry.key().0;
            match entry.remove() {
                Item::Event(event) => self.begin(event, agenda),
                Item::Arrive(device, why) => {
                    let state = match self.states[device as usize] {
                        State::Asleep | State::CutOff { pinned: true, .. } => State::Pinned,
                        State::CutOff { .. } => State::Online,
                        _ => continue,
                    };
                    self.set_state(device, state);
                    self.push(Action::Connect(device, why));
                }
            }
        }
        self.now_us = until_us;
    }

    fn begin(&mut self, event: &Event, agenda: &mut Agenda<'a>) {
        let end_us = micros(self.workload.secs());
        let for_us = micros(event.for_s.unwrap_or(0.0));
        if event.kind.is_fault() {
            let lasts = for_us == 0 && event.kind != EventKind::Restart;
            let until_us = if lasts { end_us } else { end_us.min(self.now_us + for_us) };
            let (target, count) = (event.target.unwrap_or_default(), event.count.unwrap_or(1));
            self.schedule.faults.push(Fault {
                kind: event.kind,
                from_us: self.now_us,
                until_us,
                on: event.on.unwrap_or_default(),
                target,
                count,
                size: FaultSize {
                    ms: event.ms.unwrap_or(0),
                    every_ms: event.every_ms.unwrap_or(0),
                    share: event.share.unwrap_or(0.0),
                    mbit_s: event.mbit_s,
                },
            });
            return;
        }
        let wake = event.kind == EventKind::Wake;
        let all: Vec<DeviceNo> = match wake {
            true => self.schedule.backlogs.iter().map(|backlog| backlog.sleeper).collect(),
            false => self.senders.items().to_vec(),
        };
        let count = (all.len() as f64 * event.share.unwrap_or(0.0)).round() as usize;
        let eligible = |state| {
            if wake {
                state == State::Asleep
            } else {
                matches!(state, State::Online | State::Pinned)
            }
        };
        let mut chosen: Vec<_> =
            all.into_iter().filter(|&device| eligible(self.states[device as usize])).collect();
        chosen.shuffle(&mut self.rng);
        for device in chosen.into_iter().take(count) {
            let spread_us = micros(self.rng.random::<f64>() * event.over_s.unwrap_or(0.0));
            let until_us = end_us.min(self.now_us + for_us + spread_us);
            agenda.add(
                until_us,
                Item::Arrive(device, if wake { Arrival::Sleeper } else { Arrival::Storm }),
            );
            if !wake {
                let pinned = self.states[device as usize] == State::Pinned;
                self.set_state(device, State::CutOff { until_us, pinned });
                self.push(Action::CutOff(device));
            }
        }
    }

    pub fn push(&mut self, action: Action) {
        self.schedule.add_step(self.now_us, action);
    }

    fn send(&mut self, phase: &Phase) -> Option<()> {
        let point = self.rng.random::<f64>();
        let (device, chat) = if point < phase.hot_group_share {
            (draw::one(&mut self.rng, self.hot_senders.items())?, self.hot_group?)
        } else if point < phase.hot_group_share + phase.hot_inbox_share {
            self.inbox_send()?
        } else {
            self.ordinary_send()?
        };
        let action = Action::Send(self.add_message(device, chat));
        let at_us = match self.states[device as usize] {
            State::CutOff { until_us, .. } => until_us + 1,
            _ => self.now_us,
        };
        self.schedule.add_step(at_us, action);
        self.hold(device, at_us);
        Some(())
    }

    /// Notes that a user has a send falling due as late as `at_us`.
    fn hold(&mut self, device: DeviceNo, at_us: Micros) {
        let person = &mut self.people[self.schedule.devices[device as usize].user as usize];
        person.last_due_us = person.last_due_us.max(at_us);
    }

    fn inbox_send(&mut self) -> Option<(DeviceNo, ChatNo)> {
        let senders = self.senders.items();
        if senders.len() == self.people[0].senders.len() {
            return None;
        }
        let draws = std::iter::from_fn(|| draw::one(&mut self.rng, senders));
        let (device, user) = draws
            .map(|device| (device, self.schedule.devices[device as usize].user))
            .find(|&(_, user)| user != 0)?;
        Some((device, self.pair(user, 0, ChatKind::Strangers)))
    }

    fn ordinary_send(&mut self) -> Option<(DeviceNo, ChatNo)> {
        let is_online = |person: &Person| !person.senders.is_empty();
        let user =
            self.turns.pick(&mut self.sender_zipf, &mut self.rng, &self.people, is_online)?;
        let person = &self.people[user];
        let device = draw::one(&mut self.rng, &person.senders)?;
        let to_group = self.rng.random_bool(self.workload.group_share) && !person.groups.is_empty();
        let chats = if to_group { &person.groups } else { &person.contacts };
        Some((device, chats[self.chat_zipf.pick(&mut self.rng, chats.len(), |_| true)?]))
    }

    fn swap(&mut self) -> Option<()> {
        if let Some(circles) = self.workload.turns() {
            return self.swap_in_turn(circles);
        }
        let leaver = draw::one(&mut self.rng, self.online.items())?;
        self.connect_any()?;
        self.disconnect(leaver);
        Some(())
    }

    fn connect_any(&mut self) -> Option<()> {
        let device = draw::one(&mut self.rng, self.offline.items())?;
        self.connect(device);
        Some(())
    }

    pub fn connect(&mut self, device: DeviceNo) {
        self.set_state(device, State::Online);
        self.push(Action::Connect(device, Arrival::Swap));
    }

    pub fn disconnect(&mut self, device: DeviceNo) {
        self.set_state(device, State::Offline);
        self.push(Action::Disconnect(device));
    }

    /// Turns devices on or off until `online_share` of those awake are online.
    pub fn restore_share(&mut self) {
        let online = self.senders.items().len();
        let wanted = ((online + self.offline.items().len()) as f64 * self.workload.online_share)
            .round() as usize;
        for _ in online..wanted {
            self.connect_any();
        }
        for _ in wanted..online {
            let Some(device) = draw::one(&mut self.rng, self.online.items()) else { break };
            self.disconnect(device);
        }
    }
}
