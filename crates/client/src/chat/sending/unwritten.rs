//! Changes to a group that wait for the cluster's ledger.
//!
//! Such a change gives way to the entries behind it. An expulsion or a leaving bars meanwhile, but a
//! recovery can drop it with its bar, so the device asks again until the group's facts show it.

use lanternpost_group::FactId;
use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, Failure, Outage};
use serde::{Deserialize, Serialize};

use super::Sender;
use super::job::{GroupRequest, Job, Outcome, Task};
use super::pump::CHORE_MS;
use crate::chat::common::tables::Table;
use crate::storage::Db;
use crate::{Ctx, Error, Event, Warning};

/// How often a departure that waits is asked for again.
const REPEAT_MS: u64 = 2_000;

/// An expulsion, or this account's leaving.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Departure {
    going: Vec<AccountId>,
    /// As [`Job::heads`].
    heads: Vec<FactId>,
    signed_ms: u64,
}

#[derive(Default)]
pub struct Unwritten {
    /// When to ask again, while the vault lists a departure.
    pub due_ms: Option<u64>,
    /// Whether the user has been told that someone is barred.
    has_told: bool,
}

impl Unwritten {
    pub fn resume(&mut self, db: &Db, chat: ChatId) {
        self.due_ms = (!load(db, chat).is_empty()).then_some(0);
    }
}

fn load(db: &Db, chat: ChatId) -> Vec<Departure> {
    db.get(&Table::UnwrittenDepartures.of(chat)).unwrap_or_default()
}

fn going(job: &Job, me: AccountId) -> Vec<AccountId> {
    match &job.task {
        Task::Change(GroupRequest::Remove(accounts)) => accounts.clone(),
        Task::Change(GroupRequest::Leave) => vec![me],
        _ => Vec::new(),
    }
}

impl Sender<'_> {
    /// Takes the `failure` of a copy of the job at `index`, if that is the ledger's doing.
    pub(super) fn heed_ledger(&mut self, cx: &mut Ctx, index: usize, failure: &Failure) {
        let job = &mut self.outbox.jobs[index];
        let barred = match failure {
            Failure::Unwritten(barred) => &barred.members,
            Failure::Unavailable { why: why @ Outage::LedgerDown, .. } => {
                return job.obstacle = Some(Error::Unavailable(why.to_string()));
            }
            _ => return,
        };
        let (going, signed_ms) =
            (going(job, cx.me().account), *job.signed_ms.get_or_insert(cx.now_ms));
        let has_barred = !going.is_empty() && going.iter().all(|it| barred.contains(it));
        job.obstacle = Some(Error::Unwritten { has_barred });
        if has_barred && !std::mem::replace(&mut self.unwritten.has_told, true) {
            cx.emit(Event::Warning(Warning::Failed(Error::Unwritten { has_barred })));
        }
        if !going.is_empty() {
            let (mut all, mut heads) = (load(&cx.db, self.chat), job.heads.clone());
            let earlier = all.extract_if(.., |it| it.going == going).flat_map(|it| it.heads);
            heads.extend(earlier);
            heads.sort();
            heads.dedup();
            all.push(Departure { going, heads, signed_ms });
            self.save_departures(cx, all);
        }
    }

    /// Ends the first job if it waits for the ledger, unless a caller waits for it and nothing else does.
    pub(super) fn give_way(&mut self) {
        let has_others = self.outbox.jobs.len() > 1;
        if let Some(job) = self.outbox.jobs.front_mut()
            && (has_others || job.commands.is_empty())
            && job.denied.is_none()
        {
            job.denied.clone_from(&job.obstacle);
        }
    }

    /// Forgets the departure that `job` was to make, unless that may yet be needed.
    pub(super) fn close_departure(&mut self, cx: &mut Ctx, job: &Job, outcome: &Outcome) {
        let is_over = match outcome {
            Outcome::Done => true,
            _ => job.denied.as_ref().is_some_and(|why| !why.may_end()),
        };
        if is_over && self.unwritten.due_ms.is_some() {
            let (going, mut all) = (going(job, cx.me().account), load(&cx.db, self.chat));
            all.retain(|it| it.going != going);
            self.save_departures(cx, all);
        }
    }

    /// Queues the first departure that the group's facts do not show.
    pub fn repeat_departure(&mut self, cx: &mut Ctx) {
        let (mut all, me) = (load(&cx.db, self.chat), cx.me().account);
        let state = self.members.store_state(&cx.db).map(|(state, _)| state);
        let is_in = state.is_some_and(|state| state.is_member(&me));
        // One who is no member may be about to join, by a change that waits too.
        all.retain(|it| is_in && !self.members.holds_any(&cx.db, &it.heads));
        let first = all.first().cloned();
        self.save_departures(cx, all);
        let Some(Departure { going, heads, signed_ms }) = first else { return };
        let task = Task::Change(if going == [me] {
            GroupRequest::Leave
        } else {
            GroupRequest::Remove(going)
        });
        if self.outbox.jobs.iter().all(|job| job.task != task) {
            let (serial, id) = (self.shared.next_serial(), self.shared.next_id(cx));
            let job = Job::new(serial, id, task, None, (cx.now_ms, cx.now_ms + CHORE_MS));
            self.outbox.push_back(Job { heads, signed_ms: Some(signed_ms), ..job });
        }
    }

    fn save_departures(&mut self, cx: &mut Ctx, all: Vec<Departure>) {
        let key = Table::UnwrittenDepartures.of(self.chat);
        if all.is_empty() {
            *self.unwritten = Unwritten::default();
            return cx.db.delete(key);
        }
        if all != load(&cx.db, self.chat) {
            cx.db.put(key, &all);
        }
        self.unwritten.due_ms = Some(cx.now_ms + REPEAT_MS);
        self.alarm.set(cx.now_ms + REPEAT_MS);
    }
}
