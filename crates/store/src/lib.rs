//! One shard's accounts and conversations, as a deterministic state machine.
//!
//! A gateway proposes a [`Command`] to the shard that it is [`Placed`] in, and every replica's
//! [`Shard`] applies it to the same effect. A [`Query`] is answered by one replica. Shards never
//! call each other: what an account's shard owes its conversations waits in an outbox
//! ([`Shard::pending`]) for a gateway to carry.

mod account;
mod cache;
mod caller;
mod chat;
mod closure;
mod command;
mod cursor;
mod debt;
mod decode;
mod device_set;
mod directory;
mod file_copiers;
mod file_quota;
mod files;
mod keys;
pub mod ledger;
mod legacy;
mod log_hash;
mod mend;
mod offers;
mod old_history;
mod old_segments;
mod outcome;
mod placement;
mod query;
mod quota;
mod reconcile;
mod renewal;
mod roll_call;
mod rules;
mod sender_sessions;
mod sent_files;
mod served;
mod shard;
mod strangers;
mod uploads;
mod urgency;
mod wakeups;

pub use account::wakeups::WakeupQuery;
pub use caller::{Caller, Origin, Resigner, Say, Times};
pub use chat::{Asker, Bar, Commit, ShardCursor};
pub use chat::{Consent, NEEDS_SECOND_DEVICE, NewFacts, Offered, RESIGNATIONS_VERSION};
pub use chat::{OldRecords, SegmentSizes, pick_old_records};
pub use closure::Closure;
pub use command::{Command, ROLL_CALL_VERSION};
pub use device_set::AccountChange;
pub use device_set::DeviceSet;
pub use file_copiers::Copier;
pub use file_quota::{FileCharge, FileQuota};
pub use files::Files;
pub use log_hash::{Moment, hash_command};
pub use mend::Mend;
pub use old_history::{
    COPIER_VERSION, Dropping, HistoryPolicy, HistoryStep, Holdup, MovedNotes, OLD_HISTORY_VERSION,
    OldHistory, OldSegment, old_object_name,
};
pub use old_segments::OldSegments;
pub use outcome::{
    Applied, Change, Held, Listeners, Outcome, Progress, ReadJob, Reply, SavedEntry, Session,
    Telling, Work, Written,
};
pub use placement::{Claim, Placed};
pub use query::Query;
pub use quota::{AccountLimits, OwnLimits, Quota, Restriction, Usage};
pub use reconcile::{DEVICE_SETS_PAGE, HeldDeviceSet, IndexJump};
pub use renewal::{Renewal, Unchecked};
pub use sent_files::SentFiles;
pub use served::Watch;
pub use shard::{Config, Recorded, Shard, Tier};
pub use strangers::{GroupRequest, Verdict};
pub use uploads::{Clearance, FileCommand, FileEvent, FileLog, FileStage, Hold, Upload};
pub use wakeups::{Cause, Subscriber, WakeupChange, WakeupList};
