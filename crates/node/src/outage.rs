//! How long a device is told to wait after each kind of refusal.

use lanternpost_wire::{Failure, Outage};

pub(crate) fn unavailable(why: Outage) -> Failure {
    let retry_ms = match why {
        Outage::NoMajority => 100,
        Outage::Overloaded | Outage::RateLimited | Outage::Limit(_) | Outage::InDoubt => 250,
        Outage::AccountInQuarantine | Outage::GroupInQuarantine => 500,
        Outage::DiskFull
        | Outage::TooManyConnections
        | Outage::Other
        | Outage::Bucket
        | Outage::BucketSizeLimit
        | Outage::LedgerDown
        | Outage::OldHistory
        | Outage::BackupBehind => 1000,
    };
    Failure::Unavailable { why, retry_ms }
}
