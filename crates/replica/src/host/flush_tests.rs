use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;
use crate::{Kv, MemoryDisk, NodeInfo, Refusal, ShardId, Tuning};

/// It writes many keys at each flush, and counts the flushes of all shards.
struct Wide(Arc<AtomicUsize>);

impl Machine for Wide {
    type Config = Arc<AtomicUsize>;
    type Output = ();

    fn open(flushes: &Self::Config, _: ShardId, _: u64, _: &Kv) -> Self {
        Self(flushes.clone())
    }

    fn is_urgent(command: &[u8]) -> bool {
        command[0] == 1
    }

    fn apply(&mut self, _: u64, _: &Bytes, _: &mut Kv) {}

    fn flush(&mut self, kv: &mut Kv) {
        self.0.fetch_add(1, Relaxed);
        (0..1_280_u16).for_each(|key| kv.put(&key.to_be_bytes(), "value"));
    }
}

fn with_four_shards<M: Machine<Config = Arc<AtomicUsize>>>(flushes: M::Config) -> Host<M> {
    let me = NodeInfo { id: 1, name: String::new(), addr: String::new(), zone: String::new() };
    let tuning = Tuning { flush_after_bytes: 4_000, ..Tuning::default() };
    let (founders, version) = (vec![me.clone()], 6);
    let config = Config { me, founders, shards: 4, replicas: 1, seed: 1, version, tuning };
    Host::open(config, flushes, MemoryDisk::new().disk(), 0).unwrap()
}

fn advance(host: &mut Host<impl Machine>, now_ms: u64) {
    host.advance(now_ms);
    while let Some(event) = host.next_event() {
        if let Event::Job(job) = event {
            host.job_done(job.run());
        }
    }
}

/// The times between the freezing of four shards, once each has applied a command of this size.
fn pauses_ms(command_bytes: usize) -> Vec<u64> {
    let (flushes, mut times_ms) = (Arc::<AtomicUsize>::default(), Vec::new());
    let mut host = with_four_shards::<Wide>(flushes.clone());
    for now_ms in 0..2_000 {
        if now_ms == 1_000 {
            (0..4).for_each(|it| _ = host.propose(it, vec![0; command_bytes].into()).unwrap());
        }
        advance(&mut host, now_ms);
        times_ms.extend((flushes.swap(0, Relaxed) > 0 && now_ms >= 1_000).then_some(now_ms));
    }
    times_ms.windows(2).map(|it| it[1] - it[0]).collect()
}

#[test]
fn a_flush_pauses_between_shards_unless_it_is_overdue() {
    assert_eq!([1_000, 2_000].map(pauses_ms), [[10; 3], [1; 3]]);
}

#[test]
fn an_overloaded_leader_keeps_a_bounded_reserve_for_urgent_commands() {
    let mut host = with_four_shards::<Wide>(Arc::default());
    (0..1_000).for_each(|now_ms| advance(&mut host, now_ms));
    let fill = |host: &mut Host<Wide>, first| {
        (0..100).take_while(|_| host.propose(0, vec![first; 1 << 20].into()).is_ok()).count()
    };
    assert_eq!([0, 1].map(|first| fill(&mut host, first)), [32, 4]);

    (1_000..2_000).for_each(|now_ms| advance(&mut host, now_ms));
    host.shared.unflushed_bytes = 8 << 20;
    let refusals = [0, 1].map(|first| host.propose(1, vec![first].into()).err());
    assert_eq!(refusals, [Some(Refusal::Busy), None]);
}

/// Each command leaves it with many changed rows. It notes the most that it has written back in one call.
struct Laden(usize, Arc<AtomicUsize>);

impl Machine for Laden {
    type Config = Arc<AtomicUsize>;
    type Output = ();

    fn open(most_rows: &Self::Config, _: ShardId, _: u64, _: &Kv) -> Self {
        Self(0, most_rows.clone())
    }

    fn apply(&mut self, _: u64, _: &Bytes, _: &mut Kv) {
        self.0 += 1_000;
    }

    fn flush(&mut self, _: &mut Kv) {
        self.1.fetch_max(std::mem::take(&mut self.0), Relaxed);
    }

    fn flush_part(&mut self, rows: usize, _: &mut Kv) -> bool {
        self.0.checked_sub(rows).map(|left| self.0 = left).is_some()
    }
}

#[test]
fn changed_rows_are_written_back_in_parts_unless_the_flush_is_overdue() {
    let most_rows_after = |command_bytes| {
        let most_rows = Arc::<AtomicUsize>::default();
        let mut host = with_four_shards::<Laden>(most_rows.clone());
        (0..1_000).for_each(|now_ms| advance(&mut host, now_ms));
        (0..4).for_each(|it| _ = host.propose(it, vec![0; command_bytes].into()).unwrap());
        (1_000..2_000).for_each(|now_ms| advance(&mut host, now_ms));
        most_rows.load(Relaxed)
    };
    assert_eq!([1_000, 2_000].map(most_rows_after), [1_000 % 64, 1_000]);
}
