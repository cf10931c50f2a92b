//! Version 0.3.0 added fields at the ends of some rows. In a row of 0.2.0 each of those is zero,
//! empty or absent, and postcard writes all of that as zero bytes.
//!
//! Rows are completed as they are read, since 0.3.0 left a home with rows of both kinds, and a long
//! history would otherwise have to be rewritten before the first command.

use serde::de::DeserializeOwned;

/// How many bytes the added fields take in a row of `table`.
fn added_bytes(table: u8) -> usize {
    match table {
        0 => 4,       // Profile: from `zones`
        32 => 2,      // Sync: from `latest_ms`
        33 => 26,     // Logs: from `checkpoints`
        34 => 8,      // Rosters: from `leaves_by`
        37 => 1,      // Parked: `hinted`
        42 => 8,      // LastSent: `entry`
        43 => 2,      // Messages: from `former_seqs`
        45 | 46 => 1, // Inbox and Recorded: `trail`
        48 => 6,      // Unsettled: from `text`
        50 => 1,      // MissingKeys: `asks`
        58 => 2,      // Overtaken: from `began_ms`
        59 => 1,      // Beginnings: `at_ms`
        _ => 0,
    }
}

/// `None` unless `row` ends just where those of 0.2.0 did.
pub(crate) fn read<T: DeserializeOwned>(table: u8, row: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(&[row, &vec![0; added_bytes(table)]].concat()) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

/// Checks that a row with the `fields` of 0.2.0 opens, and one that is a byte longer or shorter does not.
#[cfg(test)]
pub(crate) fn assert_opens<T: DeserializeOwned>(table: u8, fields: impl serde::Serialize) {
    let row = lanternpost_wire::to_bytes(&(fields, 0u8));
    let opens = [0, 1, 2].map(|cut| read::<T>(table, &row[..row.len() - cut]).is_some());
    assert_eq!(opens, [false, true, false]);
}
