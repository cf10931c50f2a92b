//! A conversation's queue of unsaved entries, and the rounds in which they are sent (S4, D6).
//!
//! Messages are pipelined, each chained to the one before. They may follow a key record that
//! changes no member. Any other entry goes alone. The first
//! failure in a round starts the next, which sends everything unsaved again from the store's tip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{MessageId, RosterEntry, Tip};

use super::job::{Job, Task};
use crate::Error;
use crate::chat::common::timing::Retry;
use crate::chat::repair::keys::KeyChore;

/// Half of what the store remembers, so that a retry always finds its id there.
pub const MAX_WINDOW: usize = PIPELINE_WINDOW / 2;

/// What it takes to found a one-to-one conversation.
pub struct Founding {
    pub accounts: Vec<AccountId>,
}

impl Founding {
    /// That of the conversation of two accounts, or of one with itself.
    pub fn direct(accounts: [AccountId; 2]) -> Self {
        Self { accounts: BTreeSet::from(accounts).into_iter().collect() }
    }
}

/// What the store has said of the current generation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RekeyTurn {
    #[default]
    Unknown,
    /// It is stale, and another sender may be replacing it.
    Stale,
    /// This device is to replace it.
    Ours,
}

/// What has been learned from the store under one generation.
#[derive(Default)]
pub struct StoreView {
    pub generation: u64,
    /// The `seq` of the group's last fact at that time, or of a later entry that may have made the key stale.
    pub listed_to: u64,
    pub turn: RekeyTurn,
    /// Whether `Open` has been answered.
    pub opened: bool,
    /// The `seq` of this device's latest entry, if so.
    pub own_seq: u64,
    /// Published epochs.
    pub epochs: BTreeMap<AccountId, EpochId>,
    /// The members whose accounts the store has, once it has said.
    pub seatable: Option<BTreeSet<AccountId>>,
    /// Accounts that the store wants registered.
    pub unregistered: Vec<AccountId>,
    /// When to send again, while another device writes the key record.
    pub wait_until_ms: u64,
    /// When the store first said that another device would write it.
    pub waited_since_ms: Option<u64>,
    /// Accounts with a fact of a later version, whose facts have been asked for again.
    pub asked_of_version: BTreeSet<AccountId>,
    /// Whether facts have been fetched for the sake of the present key's seats.
    pub asked_of_seats: bool,
    /// The members that the store last named as barred.
    pub barred: Vec<AccountId>,
}

impl StoreView {
    /// Takes the seats that the store wants in a key record.
    pub fn take_seats(&mut self, seats: &[RosterEntry]) {
        self.epochs.extend(seats.iter().map(|seat| (seat.account, seat.epoch)));
        self.seatable = Some(seats.iter().map(|seat| seat.account).collect());
    }
}

/// The account's other devices are being told that this group shares a title with an `older` one.
#[derive(Clone, Copy)]
pub struct Namesake {
    pub older: lanternpost_wire::ChatId,
    /// When the command stops waiting for that, if it may go ahead without.
    pub until_ms: Option<u64>,
}

pub struct Outbox {
    pub namesakes: BTreeMap<crate::CommandId, Namesake>,
    pub jobs: VecDeque<Job>,
    /// The ids of the queued messages.
    ids: BTreeSet<MessageId>,
    pub founding: Option<Founding>,
    pub store: StoreView,
    /// The latest generation that the store has named.
    pub store_generation: u64,
    /// Accounts whose facts are being fetched.
    pub awaited: BTreeSet<AccountId>,
    /// Whether an `Open` or a `Register` is unanswered.
    pub asking: bool,
    pub ask_retry: Retry,
    pub round: u64,
    /// The last entry sent in this round.
    pub next: Option<Tip>,
    /// The generation whose record has just been sent, with its key, while messages may follow it.
    pub ahead: Option<(u64, Secret)>,
    pub window: usize,
    pub retry: Retry,
    /// Whether the store's last answer was that it can't take anything.
    pub outage: Option<bool>,
    /// Set by a refusal for load: the next round waits for the copies that are still on their way.
    pub crowded: bool,
    /// What stood in the way last.
    pub obstacle: Error,
    /// No job's deadline is earlier.
    deadline_ms: u64,
}

impl Default for Outbox {
    fn default() -> Self {
        Self {
            jobs: VecDeque::new(),
            ids: BTreeSet::new(),
            founding: None,
            namesakes: BTreeMap::new(),
            store: StoreView::default(),
            store_generation: 0,
            awaited: BTreeSet::new(),
            asking: false,
            ask_retry: Retry::default(),
            round: 1,
            next: None,
            ahead: None,
            window: MAX_WINDOW,
            retry: Retry::default(),
            outage: None,
            crowded: false,
            obstacle: Error::Unreachable,
            deadline_ms: u64::MAX,
        }
    }
}

impl Outbox {
    pub fn new_round(&mut self) {
        self.round += 1;
        self.next = None;
    }

    pub fn rewind(&mut self) {
        self.new_round();
        // The key that a repair holds may not be that generation's any more.
        self.jobs.retain(|job| !matches!(job.task, Task::KeyRepair(KeyChore::Answer(..))));
        (self.store, self.store_generation) = (StoreView::default(), 0);
        for job in &mut self.jobs {
            job.drafts.clear();
            (job.landed, job.id_taken_at) = (None, None);
        }
    }

    pub fn push_front(&mut self, job: Job) {
        self.deadline_ms = self.deadline_ms.min(job.deadline_ms);
        self.jobs.push_front(job);
        self.new_round();
    }

    /// Queues `job`. If a message with its id is queued already, that one answers its callers too.
    pub fn push_back(&mut self, job: Job) {
        if job.is_message()
            && !self.ids.insert(job.id)
            && let Some(first) = self.jobs.iter_mut().find(|queued| queued.id == job.id)
        {
            return first.commands.extend(job.commands);
        }
        self.deadline_ms = self.deadline_ms.min(job.deadline_ms);
        self.jobs.push_back(job);
    }

    /// The queued message with this id.
    pub fn message(&self, id: MessageId) -> Option<&Job> {
        self.ids.contains(&id).then(|| self.jobs.iter().find(|job| job.id == id)).flatten()
    }

    /// Gives another id to a message of which no copy has been signed.
    pub fn rename(&mut self, index: usize, id: MessageId) {
        self.ids.remove(&std::mem::replace(&mut self.jobs[index].id, id));
        self.ids.insert(id);
    }

    pub fn remove(&mut self, index: usize) -> Option<Job> {
        self.jobs.remove(index).inspect(|job| _ = self.ids.remove(&job.id))
    }

    /// Takes out the jobs that are past their deadline.
    pub fn take_expired(&mut self, now_ms: u64) -> Vec<Job> {
        if self.deadline_ms > now_ms {
            return Vec::new();
        }
        let (expired, waiting): (Vec<_>, Vec<_>) =
            self.jobs.drain(..).partition(|job| job.deadline_ms <= now_ms);
        self.deadline_ms = waiting.iter().map(|job| job.deadline_ms).min().unwrap_or(u64::MAX);
        self.jobs = waiting.into();
        expired.iter().for_each(|job| _ = self.ids.remove(&job.id));
        expired
    }

    /// Gives up every job but the chain ends, which nothing may refuse.
    pub fn deny_all(&mut self, why: &Error) {
        let jobs = self.jobs.iter_mut().filter(|job| !matches!(job.task, Task::ChainEnd { .. }));
        jobs.for_each(|job| job.denied = Some(why.clone()));
    }

    pub fn next_deadline_ms(&self) -> Option<u64> {
        (!self.jobs.is_empty()).then_some(self.deadline_ms)
    }

    pub fn has_messages(&self) -> bool {
        !self.ids.is_empty()
    }

    /// Finds the drafts that the store's chain holds, given that it holds `tip`.
    pub fn mark_landed(&mut self, tip: Tip) {
        let mut drafts = BTreeMap::new();
        for (index, job) in self.jobs.iter().enumerate().take(2 * MAX_WINDOW) {
            for (at, draft) in job.drafts.iter().enumerate() {
                drafts.insert(draft.tip.hash, (index, at, draft.append.entry.prev));
            }
        }
        let mut hash = tip.hash;
        while let Some((index, at, prev)) = drafts.remove(&hash) {
            self.jobs[index].landed = Some(at);
            hash = prev;
        }
    }

    /// Whether a key request, a repair, a renewal or the repeat of a departure is on its way.
    pub fn is_repairing(&self) -> bool {
        let first = self.jobs.front().map(|job| &job.task);
        let awaits_answer = self.asking || self.jobs.front().is_some_and(|job| job.flying > 0);
        matches!(first, Some(Task::KeyRepair(_)))
            || matches!(first, Some(Task::Renew { .. })) && awaits_answer
            || self
                .jobs
                .front()
                .is_some_and(|job| job.signed_ms.is_some() && job.commands.is_empty())
            || self.jobs.back().is_some_and(|job| job.task.is_disclosure())
    }
}
