//! The state machine.
#![allow(unused_variables)]
use crate::*;
use bytes::Bytes;
use lanternpost_replica::{Kv, Machine, ShardId};

/// What a node's shards are opened with.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Roughly how much memory each shard may keep conversations in. It changes no result.
    pub cache_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { cache_bytes: 4 << 20 }
    }
}

/// One replica of one shard.
pub struct Shard;

impl Machine for Shard {
    type Config = Config;
    type Output = Applied;
    fn open(config: &Config, shard: ShardId, applied: u64, kv: &Kv) -> Self { todo!() }
    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> Applied { todo!() }
    fn flush(&mut self, kv: &mut Kv) { todo!() }
}

impl Shard {
    /// Answers from this replica's state.
    pub fn query(&self, query: &Query, kv: &Kv) -> Work { todo!() }
    /// Up to `limit` standings that other shards have not acknowledged.
    pub fn pending(&self, limit: usize, kv: &Kv) -> Vec<Telling> { todo!() }
}
