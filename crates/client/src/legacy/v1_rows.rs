//! Later versions added fields at the ends of some rows. In an older row each of those is zero,
//! empty or absent, and postcard writes all of that as zero bytes.
//!
//! Rows are completed as they are read, since 0.3.0 left a home with rows of both kinds, and a long
//! history would otherwise have to be rewritten before the first command.

use serde::de::DeserializeOwned;

/// How many bytes each added field takes in a row of `table`.
fn added_fields(table: u8) -> &'static [usize] {
    match table {
        0 => &[1, 3],                                 // Profile, from `zones`
        32 => &[1, 1, 1],                             // Sync, from `latest_ms`
        33 => &[20, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1], // Logs, from `checkpoints`
        34 => &[1, 1, 2, 1, 2, 1],                    // Rosters, from `leaves_by`
        36 => &[1, 1],                                // Chains, from `generation`
        37 => &[1, 1],                                // Parked, from `hinted`
        42 => &[8],                                   // LastSent: `entry`
        43 => &[1, 1],                                // Messages, from `former_seqs`
        45 | 46 => &[1],                              // Inbox and Recorded: `trail`
        48 => &[1, 1, 1, 1, 2, 1, 1],                 // Unsettled, from `text`
        50 => &[1],                                   // MissingKeys: `asks`
        58 => &[1, 1, 1],                             // Overtaken, from `began_ms`
        59 => &[1],                                   // Beginnings: `at_ms`
        211 => &[1],                                  // Deferred: `uptime`
        _ => &[],
    }
}

/// `None` unless `row` is well formed, and ends just before one of the added fields.
pub(crate) fn read<T: DeserializeOwned>(table: u8, row: &[u8]) -> Option<T> {
    let mut row = row.to_vec();
    added_fields(table).iter().rev().find_map(|bytes| {
        row.resize(row.len() + bytes, 0);
        match postcard::take_from_bytes(&row) {
            Ok((value, [])) => Some(value),
            _ => None,
        }
    })
}

/// Checks that a row with the `fields` of 0.2.0 opens, unless it is cut or a malformed field follows.
#[cfg(test)]
pub(crate) fn assert_opens<T: DeserializeOwned>(table: u8, fields: impl serde::Serialize) {
    let row = lanternpost_wire::to_bytes(&(fields, [u8::MAX; 11]));
    let opens = [0, 11, 12].map(|cut| read::<T>(table, &row[..row.len() - cut]).is_some());
    assert_eq!(opens, [false, true, false]);
}
