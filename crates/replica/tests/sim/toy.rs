//! A machine that uses every part of the store, and whose outputs betray any lost state.

use bytes::Bytes;
use lanternpost_replica::{Kv, Machine, ShardId};

pub const LOGS: u64 = 4;
/// A command of this length also stores one value of 40 MB.
pub const HUGE_COMMAND_BYTES: usize = 11;
/// One of this length also stores a key that no ordinary command reads.
pub const COLD_COMMAND_BYTES: usize = 999;
/// One of this length reads the cold key of the command at [`RECALLED`], and scans past it.
pub const RECALL_COMMAND_BYTES: usize = 13;
/// Commands of these lengths change that key, and delete one that the scan comes upon.
pub const OVERWRITE_COMMAND_BYTES: usize = 14;
pub const DELETE_COMMAND_BYTES: usize = 15;
/// One of this length reads a key that it names, in place of a record that depends on its index.
pub const KEYED_COMMAND_BYTES: usize = 17;
pub const RECALLED: u64 = 1_001;

/// Keeps a hash of all commands in memory, and writes it back only on a flush.
pub struct Toy {
    chain: u64,
    kept: u64,
}

pub fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("a number"))
}

pub fn cold_key(index: u64) -> Vec<u8> {
    format!("w{index:08}").into()
}

impl Machine for Toy {
    type Config = ();
    /// The command's number, and the hash after it.
    type Output = (u64, u64);

    fn open((): &(), _: ShardId, _: u64, kv: &Kv) -> Self {
        let chain = kv.get(b"chain").map_or(0, |bytes| number(&bytes));
        Self { chain, kept: chain }
    }

    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> (u64, u64) {
        let id = number(command);
        let key = [b'k', (id % 23) as u8];
        let scanned = kv.scan(b"k", Some(&key), 3).into_iter().map(|(_, value)| value);
        let old = match command.len() {
            KEYED_COMMAND_BYTES => kv.get(&cold_key(id)),
            _ => kv.record(index / 2 % LOGS, index / 2),
        };
        let read = scanned.chain(kv.get(&key)).chain(old);
        let recalled = (command.len() == RECALL_COMMAND_BYTES).then(|| {
            let around = kv.scan(b"w", Some(&cold_key(RECALLED - 2)), 3);
            around.into_iter().map(|(_, value)| value).chain(kv.get(&cold_key(RECALLED)))
        });
        self.chain = read
            .chain(recalled.into_iter().flatten())
            .map(|bytes| number(&bytes))
            .chain([id])
            .fold(self.chain, |chain, n| chain.rotate_left(7).wrapping_mul(31) ^ n);
        if id.is_multiple_of(3) {
            kv.delete(&key);
        } else {
            kv.put(&key, command.slice(..8));
        }
        if command.len() == HUGE_COMMAND_BYTES {
            kv.put(b"huge", (0..5_000_000).flat_map(|n| (n ^ id).to_be_bytes()).collect::<Bytes>());
        }
        match command.len() {
            COLD_COMMAND_BYTES => kv.put(&cold_key(index), command.clone()),
            OVERWRITE_COMMAND_BYTES => kv.put(&cold_key(RECALLED), command.clone()),
            DELETE_COMMAND_BYTES => kv.delete(&cold_key(RECALLED + 1)),
            _ => {}
        }
        kv.append(index % LOGS, index, command.clone());
        (id, self.chain)
    }

    fn keep(&mut self, _: &mut Kv) {
        self.kept = self.chain;
    }

    fn undo(&mut self) {
        self.chain = self.kept;
    }

    fn flush(&mut self, kv: &mut Kv) {
        kv.put(b"chain", self.chain.to_be_bytes().to_vec());
    }
}
