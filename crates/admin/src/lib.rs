//! What an operator does: found a cluster, start and inspect its nodes, and take and restore backups.
//!
//! A binary mounts [`NodeArgs`] as its `node` command, and [`ClusterArgs`] as its `cluster` command.

mod archive;
mod audit_copy;
mod backup_place;
mod commands;
mod ledger_reading;
mod ledger_store;
mod operator;
mod reading;
mod restore;
mod source;

pub use archive::{BackupSummary, convert_backup};
pub use backup_place::{BackupPlace, verify_backup};
pub use commands::{ClusterArgs, NodeArgs, remark};
pub use operator::{
    AccountInfo, BackupEvent, BackupState, BackupStatus, BucketBackupStatus, ClusterStatus,
    FollowerStatus, InvitationStatus, Issued, LedgerHint, LedgerState, LedgerSummary, NodeStatus,
    OldHistoryState, OldHistoryStatus, Operator, OperatorInfo, RestoreOptions, Restoring, Risk,
    Site, Spread,
};
pub use restore::restore;
