use bytes::Bytes;

use super::*;
use crate::disk::LogOp;
use crate::frame::{Answer, Header};
use crate::incarnation::Incarnation;
use crate::stored::{CLUSTER_KEY, MARK_KEY, REPLICA_KEY};
use crate::{Config, Disk, Event, Kv, MemoryDisk, NodeInfo, ShardId};

pub(super) struct Blank;

impl Machine for Blank {
    type Config = ();
    type Output = ();

    fn open((): &(), _: ShardId, _: u64, _: &Kv) -> Self {
        Self
    }

    fn apply(&mut self, _: u64, _: &Bytes, _: &mut Kv) {}

    fn flush(&mut self, _: &mut Kv) {}
}

/// Starts the only node of a cluster, and lets a second pass.
pub(super) fn run(id: NodeId, disk: Disk) -> Result<Host<Blank>, OpenError> {
    run_shards(id, 1, disk)
}

pub(super) fn run_shards(
    id: NodeId,
    shards: ShardId,
    disk: Disk,
) -> Result<Host<Blank>, OpenError> {
    let me = NodeInfo { id, name: format!("n{id}"), addr: String::new(), zone: String::new() };
    let (founders, tuning) = (vec![me.clone()], Default::default());
    let config = Config { me, founders, shards, replicas: 1, seed: 1, version: 4, tuning };
    let mut host = Host::open(config, (), disk, 0)?;
    work(&mut host);
    Ok(host)
}

pub(super) fn work(host: &mut Host<Blank>) {
    for _ in 0..1_000 {
        host.advance(host.control.clock_ms + 1);
        while let Some(event) = host.next_event() {
            if let Event::Job(job) = event {
                host.job_done(job.run());
            }
        }
    }
}

/// A disk with one command, and only the records that version 0.2.0 wrote.
fn earlier_disk() -> Disk {
    let (new, old) = (MemoryDisk::new().disk(), MemoryDisk::new().disk());
    let mut host = run(1, new.clone()).unwrap();
    host.propose(0, Bytes::new()).unwrap();
    work(&mut host);
    let Mark { disk, run, writes } = host.shared.log.mark;
    let uptime_ms = 2_000_u64;
    let mut ops = vec![
        LogOp::Put(NODE_SLOT, MARK_KEY, stored::encode(&(disk, run, writes, uptime_ms))),
        LogOp::Put(NODE_SLOT, CLUSTER_KEY, stored::encode(host.control.cluster.as_ref().unwrap())),
    ];
    for slot in new.log.slots().into_iter().filter(|slot| *slot != NODE_SLOT) {
        let entries = new.log.entries(slot, new.log.span(slot).unwrap(), usize::MAX).unwrap();
        ops.push(LogOp::Append(slot, entries));
        ops.push(LogOp::Put(slot, REPLICA_KEY, new.log.get(slot, REPLICA_KEY).unwrap()));
    }
    for op in &mut ops {
        if let LogOp::Put(_, _, record) = op {
            record[0] = 1;
        }
    }
    old.log.write(&ops).unwrap();
    old
}

#[test]
fn a_start_gives_the_disk_a_mark_that_the_earlier_version_refuses() {
    let disk = earlier_disk();
    let format = || disk.log.get(NODE_SLOT, MARK_KEY).unwrap()[0];
    assert!(run(2, disk.clone()).is_err());
    assert_eq!(format(), 1, "a refused start changes nothing");
    run(1, disk.clone()).unwrap();
    assert_eq!(format(), 3);

    disk.log.write(&[LogOp::Put(NODE_SLOT, MARK_KEY, vec![4, 0, 0, 0])]).unwrap();
    assert!(run(1, disk).err().unwrap().to_string().contains("upgrade this node"));
}

#[test]
fn a_disk_of_the_earlier_format_opens_whole_but_only_for_its_own_node() {
    let disk = earlier_disk();
    assert_eq!(run(2, disk.clone()).err(), Some(OpenError::OtherNode("n1".into())));
    assert_eq!(run(1, disk).unwrap().applied(0), Some(1));
}

#[test]
fn a_lone_disk_of_the_earlier_format_waits_if_its_node_has_had_fellows() {
    for has_had_peer_replicas in [false, true] {
        let config = run(1, MemoryDisk::new().disk()).unwrap().control.config.clone();
        let outside =
            Outside { meetings: Some(has_had_peer_replicas.into()), ..Outside::default() };
        let mut host = Host::<Blank>::open_with(config, (), earlier_disk(), outside, 0).unwrap();
        work(&mut host);
        assert_eq!(host.propose(0, Bytes::new()).is_err(), has_had_peer_replicas);
    }
}

#[test]
fn a_lone_disk_waits_after_a_reboot_if_no_one_can_tell_whether_its_node_has_had_peers() {
    for meetings in [Some(0), None] {
        let disk = MemoryDisk::new();
        let config = run(1, disk.disk()).unwrap().control.config.clone();
        let outside = Outside { meetings, ..Outside::default() };
        let mut host = Host::<Blank>::open_with(config, (), disk.disk(), outside, 0).unwrap();
        work(&mut host);
        assert_eq!(host.propose(0, Bytes::new()).is_err(), meetings.is_none());
    }
}

#[test]
fn a_new_incarnation_gives_no_vote_again_and_sends_nothing_that_the_last_one_owed() {
    let mut host = run(1, MemoryDisk::new().disk()).unwrap();
    host.link_up(2);
    host.shared.outboxes.of(2).live.push(vec![0]);
    let group = host.rafts.group(0);
    group.owe_vote(stored::replica_id(2, 1));
    host.control(|it, cx| {
        it.take_incarnation_table(cx, [(1, Incarnation::default().next(0, 0).next(0, 0))].into())
    });
    assert!(host.shared.outboxes.of(2).live.is_empty());
    let group = host.rafts.group(0);
    assert!(!group.owes_messages());
    group.weigh_recovery(&mut Context::new(&host.control, &mut host.shared));
    assert_eq!(group.replica.promises().1, group.replica.record.id);
}

#[test]
fn a_process_whose_count_of_writes_goes_back_is_fenced_off() {
    let mut host = run(1, MemoryDisk::new().disk()).unwrap();
    let incarnation = Incarnation::default().next(5, 6);
    host.link_up(2);
    for (writes, latest) in [(10, incarnation), (10, incarnation), (9, incarnation.ended())] {
        let mark = Mark { disk: 5, run: 7, writes };
        let header = Header {
            is_bulk: false,
            version: 4,
            active: 4,
            cluster: None,
            mark,
            incarnation,
            incarnation_table: None,
            stamp: None,
        };
        host.receive(2, lanternpost_cbor::to_vec(&header).into());
        assert_eq!(host.control.incarnations.others[&2], latest);
    }
}

#[test]
fn two_incarnations_from_copies_of_one_disk_end_each_other() {
    let [a, b] = [1, 2].map(|tag| Incarnation::default().next(5, tag));
    assert_eq!([a.latest(b), b.latest(a)], [a.ended(); 2]);
    assert_eq!(a.ended().latest(b.next(5, 3)), b.next(5, 3));
}

#[test]
fn answers_from_before_a_change_of_incarnations_are_dropped() {
    let mut host = run(1, MemoryDisk::new().disk()).unwrap();
    let round = host.control.round;
    host.rafts.group(0).take_answer(3, Answer::Absent);
    host.control(|it, cx| it.learn(cx, 2, Incarnation::default().next(5, 6)));
    assert!(host.control.round != round && !host.rafts.group(0).recovery.has_answers());
}

#[test]
fn a_duplicate_ends_the_node_if_its_write_fails_but_not_if_the_original_is_damaged() {
    use crate::job::{Done, Outcome};
    let ends = |error| {
        let mut host = run(1, MemoryDisk::new().disk()).unwrap();
        host.job_done(Done(Outcome::Duplicate(0, Err(error))));
        std::iter::from_fn(|| host.next_event()).any(|event| matches!(event, Event::Fatal(_)))
    };
    assert!(ends(crate::DiskError::Failed("fsync".into())));
    assert!(!ends(crate::DiskError::Damaged("a bit".into())) && !ends(crate::DiskError::Full));
}

/// The log's library brings trimmed entries back once it has dropped the file that trimmed them.
#[test]
fn trimmed_entries_that_come_back_do_not_make_the_disk_an_old_one() {
    for (indexes, term) in [(2..=3, 2), (2..=9, 1)] {
        let disk = MemoryDisk::new().disk();
        let mut host = run(1, disk.clone()).unwrap();
        for _ in 0..3 {
            host.propose(0, Bytes::new()).unwrap();
            work(&mut host);
        }
        (0..30).for_each(|_| work(&mut host));
        let slot = host.rafts.group(0).kv.slot();
        assert_eq!(disk.log.span(slot), None);
        let entry = |index| raft::eraftpb::Entry { index, term, ..Default::default() };
        disk.log.write(&[LogOp::Append(slot, indexes.map(entry).collect())]).unwrap();

        let (config, outside) =
            (host.control.config.clone(), host.control.identity.outside.clone());
        let mut host = Host::<Blank>::open_with(config, (), disk, outside, 0).unwrap();
        assert_eq!(host.applied(0), Some(3));
        work(&mut host);
        host.propose(0, Bytes::new()).unwrap();
        work(&mut host);
        assert_eq!(host.applied(0), Some(4));
    }
}
