//! Which of a shard's history is in a bucket, and the steps by which it leaves the disks.
//!
//! A leader stores a *segment*, which is an object of records, and has the shard note that. The records stay
//! on the disks until the segment is *dropped*. Every replica checks for itself that the time for that has
//! come. `journal/decisions/old-history.md` has the reasons.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::Hash;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_replica::{Kv, ObjectId, Run, ShardId};
use lanternpost_wire::Version;
use lanternpost_wire::cbor::Tagged;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Times;
use crate::keys::{Key, Space, decode};

/// The version that must be active before any step.
pub const OLD_HISTORY_VERSION: Version = 6;

/// The version that must be active before [`HistoryStep::CopiedBy`].
pub const COPIER_VERSION: Version = 7;

/// An operator's word on a cluster's old history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HistoryPolicy {
    /// The bucket, as a ledger's place is written.
    #[n(0)]
    pub place: String,
    /// Whether that store alone may hold confirmed messages.
    #[n(1)]
    pub is_durable: bool,
    /// For how much running time the disks keep what the bucket has.
    #[n(2)]
    pub wait_ms: u64,
}

/// How far a shard has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct OldHistory {
    /// `None` while all history is to stay on the disks.
    #[n(0)]
    pub policy: Option<HistoryPolicy>,
    /// How many segments there are. They are numbered from 0.
    #[n(1)]
    pub stored: u64,
    /// How many of the first have been dropped.
    #[n(2)]
    pub dropped: u64,
    /// The size of the others.
    #[n(3)]
    pub waiting_bytes: u64,
}

/// One object of old history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct OldSegment {
    /// No other upload has it.
    #[cbor(n(0), with = "cbor::bytes")]
    pub id: ObjectId,
    /// Its size.
    #[n(1)]
    pub bytes: u64,
    #[n(2)]
    hash: Hash,
    /// A running time at which the bucket had it.
    #[n(3)]
    pub stored_ms: u64,
    /// Whether a backup in another store has it too.
    #[n(4)]
    pub is_copied: bool,
    /// The log and position at which the leader's pass over the shard goes on, unless that has ended.
    #[n(5)]
    pub next: Option<(u64, u64)>,
    /// The run of the follower whose folder has that copy.
    #[n(6)]
    #[serde(default)]
    pub copier: Option<u64>,
}

/// Why a segment may not be dropped yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holdup {
    /// So much of the wait is left, in milliseconds.
    Waiting(u64),
    /// No follower that runs has it, and the bucket is not declared durable.
    NotCopied,
}

/// A change to what is in the bucket. One that does not fit the shard's state changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum HistoryStep {
    /// An operator's word. The bucket that it names must have every segment that has been dropped.
    #[n(0)]
    Policy(#[n(0)] HistoryPolicy),
    /// The bucket has the segment with this number, at these times.
    #[n(1)]
    Stored(#[n(0)] u64, #[n(1)] OldSegment, #[n(2)] Times),
    /// What version 6 said in place of [`HistoryStep::CopiedBy`]. No leader drops a segment on this word.
    #[n(2)]
    Copied(#[n(0)] u64, #[cbor(n(1), with = "cbor::bytes")] ObjectId),
    /// The first segment that waits has been read back, and equals the leader's records.
    #[n(3)]
    Drop(#[n(0)] Box<Dropping>),
    /// That segment has this id, and can't be dropped. All that wait are forgotten, to be stored anew.
    #[n(4)]
    Abandon(#[cbor(n(0), with = "cbor::bytes")] ObjectId),
    /// A restore has found all segments at this place.
    #[n(5)]
    Relocate(#[n(0)] String),
    /// The folder of the follower with this run has the segment with this number and id, synced and checked.
    #[n(6)]
    CopiedBy(#[n(0)] u64, #[cbor(n(1), with = "cbor::bytes")] ObjectId, #[n(2)] u64),
}

/// What takes the place of a segment's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Dropping {
    /// From before the segment was read back.
    #[n(0)]
    pub times: Times,
    /// All its runs.
    #[n(1)]
    pub runs: Vec<Run>,
    /// Each of their logs, with the floor from which the leader has compared it.
    #[n(2)]
    pub floors: Vec<(u64, u64)>,
    /// What commands and recent pages need to know of them.
    #[n(3)]
    pub notes: MovedNotes,
}

/// What a shard is to keep of a segment's messages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct MovedNotes(#[cbor(n(0), with = "cbor::bytes")] pub(crate) Bytes);

/// The name of an object of old history.
pub fn old_object_name(shard: ShardId, id: &ObjectId) -> String {
    format!("backup/old/{shard:05}/{:032x}", u128::from_be_bytes(*id))
}

fn hash(content: &[u8]) -> Hash {
    Hash::of("lanternpost 6 old history", &[content])
}

fn segment_key(number: u64) -> Key {
    Space::OldSegment.of(number.to_be_bytes())
}

impl OldSegment {
    /// That of `content`, which is yet to be dated.
    pub fn of(id: ObjectId, content: &[u8], next: Option<(u64, u64)>) -> Self {
        let (bytes, hash) = (content.len() as u64, hash(content));
        Self { id, bytes, hash, stored_ms: 0, is_copied: false, next, copier: None }
    }

    /// The segment with this number, if there is one.
    pub fn load(number: u64, kv: &Kv) -> Option<Self> {
        segment_key(number).get(kv).map(|Tagged(it)| it)
    }

    /// Up to `limit` segments from the number `first` on.
    pub fn page(first: u64, limit: usize, kv: &Kv) -> Vec<Self> {
        let before = first.checked_sub(1).map(u64::to_be_bytes);
        let rows = Space::OldSegment.key().page(kv, before.as_ref().map(|it| &it[..]), limit);
        rows.iter().map(|(_, row)| decode::<Tagged<Self>>(row).0).collect()
    }

    /// The name of its object.
    pub fn name(&self, shard: ShardId) -> String {
        old_object_name(shard, &self.id)
    }

    /// Whether `content` is what was stored.
    pub fn is_content(&self, content: &[u8]) -> bool {
        hash(content) == self.hash
    }

    /// What keeps it on the disks at these `times`, while the followers with these `runs` are heard.
    /// The folder of any other may be lost.
    pub fn holdup(&self, policy: &HistoryPolicy, times: Times, runs: &[u64]) -> Option<Holdup> {
        let is_copied = self.copier.is_some_and(|it| runs.contains(&it));
        Self { is_copied, ..*self }.stored_holdup(policy, times)
    }

    /// The same by what every replica knows.
    fn stored_holdup(&self, policy: &HistoryPolicy, times: Times) -> Option<Holdup> {
        match policy.wait_ms.saturating_sub(times.waited_ms(self.stored_ms)) {
            _ if broken(Rule::H1) => None,
            _ if !self.is_copied && !policy.is_durable => Some(Holdup::NotCopied),
            0 => None,
            left_ms => Some(Holdup::Waiting(left_ms)),
        }
    }
}

impl OldHistory {
    /// That of the shard with these keys.
    pub fn load(kv: &Kv) -> Self {
        Space::OldHistory.key().get(kv).map(|Tagged(it)| it).unwrap_or_default()
    }

    /// The first segment that has yet to be dropped.
    pub fn first_waiting(&self, kv: &Kv) -> Option<OldSegment> {
        (self.dropped < self.stored).then(|| OldSegment::load(self.dropped, kv))?
    }

    /// Returns whether the step has fitted. The notes of a drop go to `keep`.
    pub(crate) fn take_step(
        step: HistoryStep,
        keep: fn(&MovedNotes, &mut Kv),
        kv: &mut Kv,
    ) -> bool {
        let mut state = Self::load(kv);
        let fits = state.change(step, keep, kv).is_some();
        if fits {
            Space::OldHistory.key().put(kv, &Tagged(state));
        }
        fits
    }

    fn change(
        &mut self,
        step: HistoryStep,
        keep: fn(&MovedNotes, &mut Kv),
        kv: &mut Kv,
    ) -> Option<()> {
        match step {
            HistoryStep::Policy(policy) => {
                self.leave_for(&policy.place, kv);
                self.policy = Some(policy);
            }
            HistoryStep::Relocate(place) => {
                self.leave_for(&place, kv);
                self.policy.as_mut()?.place = place;
            }
            HistoryStep::Stored(number, segment, times) => {
                self.policy.as_ref().filter(|_| number == self.stored)?;
                let segment = OldSegment { stored_ms: times.now_ms, is_copied: false, ..segment };
                segment_key(number).put(kv, &Tagged(segment));
                self.stored += 1;
                self.waiting_bytes += segment.bytes;
            }
            HistoryStep::Copied(number, id) => {
                let segment = OldSegment::load(number, kv).filter(|it| it.id == id)?;
                segment_key(number).put(kv, &Tagged(OldSegment { is_copied: true, ..segment }));
            }
            HistoryStep::CopiedBy(number, id, run) => {
                let segment = OldSegment::load(number, kv).filter(|it| it.id == id)?;
                let segment = OldSegment { is_copied: true, copier: Some(run), ..segment };
                segment_key(number).put(kv, &Tagged(segment));
            }
            HistoryStep::Drop(dropping) => {
                let (policy, segment) = self.policy.as_ref().zip(self.first_waiting(kv))?;
                let is_due = segment.stored_holdup(policy, dropping.times).is_none();
                (dropping.fits(&segment, kv) && is_due).then_some(())?;
                kv.move_out(&dropping.runs);
                keep(&dropping.notes, kv);
                self.dropped += 1;
                self.waiting_bytes -= segment.bytes;
            }
            HistoryStep::Abandon(id) => {
                self.first_waiting(kv).filter(|it| it.id == id)?;
                self.abandon(kv);
            }
        }
        Some(())
    }

    /// Another store has yet to keep anything for the whole wait.
    fn leave_for(&mut self, place: &str, kv: &mut Kv) {
        if let Some(policy) = self.policy.as_mut().filter(|it| it.place != place) {
            policy.is_durable = false;
            self.abandon(kv);
        }
    }

    fn abandon(&mut self, kv: &mut Kv) {
        (self.dropped..self.stored).for_each(|number| segment_key(number).delete(kv));
        (self.stored, self.waiting_bytes) = (self.dropped, 0);
    }
}

impl Dropping {
    fn fits(&self, segment: &OldSegment, kv: &Kv) -> bool {
        // All that miss are loaded together.
        let floors = Vec::from_iter(self.floors.iter().map(|&(log, _)| (log, kv.floor(log))));
        floors == self.floors
            && self.runs.iter().all(|run| run.object == segment.id)
            && self.runs.iter().map(|run| u64::from(run.bytes)).sum::<u64>() == segment.bytes
    }
}
