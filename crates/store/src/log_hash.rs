//! The running hash of a shard's commands, by which a backup knows that its log is the shard's.
//!
//! A term and an index can't tell: a shard whose disks were all put back uses both again.
//! It need only tell accidents apart, and every replica hashes every byte, so the hash is a fast one.

use lanternpost_wire::LogHash;
use xxhash_rust::xxh3::xxh3_64;

use crate::Command;

/// The running hash once `command` has followed those that gave `before`.
///
/// Commands of version 1 don't count, since a replica may have applied them before it had a hash.
pub fn hash_command(before: LogHash, command: &[u8]) -> LogHash {
    match Command::version(command) > 1 {
        true => {
            let both = [before.0, xxh3_64(command).to_be_bytes()];
            LogHash(xxh3_64(both.as_flattened()).to_be_bytes())
        }
        false => before,
    }
}
