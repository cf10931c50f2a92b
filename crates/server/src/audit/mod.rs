//! The audit log: what operators have done, who they are, whose keys are revoked, and what all nodes share.
//!
//! It is a set of lines that only grows, so two copies merge by their union and need no leader. That
//! lets it record `trust-disk`, and take a revocation, while shards have no majority.
//!
//! | Module | Job |
//! |---|---|
//! | `entry` | What a line can say |
//! | `log` | The set, its file, and finding what another copy lacks |
//! | `objects` | Its lines in a ledger's store |
//! | `setting` | Values that all nodes must share, and the keys of secret ones |
//! | `standing` | Who counts, given those lines |

mod entry;
mod log;
pub mod objects;
mod setting;
mod standing;

pub use entry::{Act, Entry, Revocation, Revoked, change_digest, fingerprint, printable};
pub use log::{AuditLog, STANDING_PART, append};
pub use setting::{Keyring, Setting, SettingName};
pub use standing::{Listed, Refusal, Standing};

/// How a node's refusal begins if it can't know whether the caller has been revoked.
pub const UNHEARD: &str = "the node hears neither the ledger nor most nodes";

/// The first version in which operators can be added and revoked.
pub const OPERATORS_VERSION: lanternpost_wire::Version = 6;
/// The first in which the log has settings.
pub const SETTINGS_VERSION: lanternpost_wire::Version = 7;
