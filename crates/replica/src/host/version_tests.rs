use bytes::Bytes;
use lanternpost_cbor::{Unknown, to_vec};

use super::*;
use crate::disk::LogOp;
use crate::frame::{Heartbeat, Item};
use crate::incarnation::Incarnation;
use crate::stored::{ACTIVE_VERSION_KEY, Mark};
use crate::{
    Disk, DiskError, Event, Kv, MemoryDisk, NodeInfo, OpenError, Refusal, ShardId, Version,
};

/// A command is one byte, its version.
struct Versioned(Version);

impl Machine for Versioned {
    type Config = Version;
    type Output = ();

    fn open(version: &Version, _: ShardId, _: u64, _: &Kv) -> Self {
        Self(*version)
    }

    fn version_of(command: &[u8]) -> Version {
        command[0].into()
    }

    fn apply(&mut self, _: u64, command: &Bytes, _: &mut Kv) {
        assert!(Self::version_of(command) <= self.0, "a newer command was applied");
    }

    fn flush(&mut self, _: &mut Kv) {}
}

fn start(version: Version, disk: &Disk) -> Result<Host<Versioned>, OpenError> {
    let me = NodeInfo { id: 1, name: String::new(), addr: String::new(), zone: String::new() };
    let (founders, tuning) = (vec![me.clone()], Default::default());
    let config = Config { me, founders, shards: 1, replicas: 1, seed: 1, version, tuning };
    Host::open(config, version, disk.clone(), 0)
}

/// Lets a second pass, and returns what has stopped the node.
fn work(host: &mut Host<Versioned>) -> Option<DiskError> {
    for _ in 0..100 {
        host.advance(host.control.clock_ms + 10);
        while let Some(event) = host.next_event() {
            match event {
                Event::Job(job) => host.job_done(job.run()),
                Event::Fatal(error) => return Some(error),
                _ => {}
            }
        }
    }
    None
}

fn serving(version: Version, disk: &Disk) -> Host<Versioned> {
    let mut host = start(version, disk).unwrap();
    assert_eq!(work(&mut host), None);
    host.link_up(2);
    host
}

/// From a program of version 9, whose header has a further field.
fn frame(active: Version, items: &[Vec<u8>]) -> Bytes {
    let (incarnation, none) = (Incarnation::default().next(5, 1), None::<u8>);
    let header = (9, active, none, Mark::default(), incarnation, none, none, false, "later");
    [to_vec(&header), items.concat()].concat().into()
}

fn heartbeat() -> Vec<u8> {
    to_vec(&Item::Heartbeat(Heartbeat { stopping: true, ..Heartbeat::default() }.into()))
}

const TOO_OLD: DiskError = DiskError::Newer { needed: 6, own: 5 };

#[test]
fn a_node_can_go_back_until_the_next_version_is_active() {
    let disk = MemoryDisk::new().disk();
    serving(5, &disk);
    assert_eq!(serving(6, &disk).propose(0, vec![6].into()), Err(Refusal::Busy));
    assert_eq!(serving(5, &disk).activate(6), Err(1));

    let mut host = serving(6, &disk);
    host.activate(6).unwrap();
    host.propose(0, vec![6].into()).unwrap();
    assert_eq!((work(&mut host), host.applied(0)), (None, Some(1)));
    assert_eq!(start(5, &disk).err().unwrap().to_string(), TOO_OLD.to_string());
}

#[test]
fn a_newer_command_in_the_log_stops_the_node_before_it_is_applied() {
    let disk = MemoryDisk::new().disk();
    let mut host = serving(6, &disk);
    host.propose(0, vec![6].into()).unwrap();
    work(&mut host);
    disk.log.write(&[LogOp::Put(NODE_SLOT, ACTIVE_VERSION_KEY, stored::encode(&5u16))]).unwrap();
    assert_eq!(work(&mut start(5, &disk).unwrap()), Some(TOO_OLD));
}

#[test]
fn any_frame_brings_the_active_version_and_stops_a_program_that_is_too_old() {
    let disk = MemoryDisk::new().disk();
    let mut old = serving(5, &disk);
    old.receive(2, frame(6, &[heartbeat()]));
    assert_eq!(work(&mut old), Some(TOO_OLD));
    assert!(!old.control.links.peers[&2].heartbeat.stopping, "it has acted on the frame");

    let mut new = serving(6, &disk);
    new.receive(2, frame(6, &[]));
    work(&mut new);
    assert_eq!(start(6, &disk).unwrap().active_version(), 6);
}

#[test]
fn an_unknown_item_takes_no_other_with_it() {
    let mut host = serving(5, &MemoryDisk::new().disk());
    let nested = to_vec(&Unknown::new(6, (7, Unknown::new(900, ("a request",)))));
    host.receive(2, frame(5, &[to_vec(&Unknown::new(900, ("an item",))), nested, heartbeat()]));
    assert!(host.control.links.peers[&2].heartbeat.stopping);
    assert_eq!(host.control.links.peers[&2].version, Some(5));
}

#[test]
fn a_malformed_item_is_reported_and_none_of_its_frame_counts() {
    let mut host = serving(5, &MemoryDisk::new().disk());
    host.receive(2, frame(5, &[heartbeat(), to_vec(&Unknown::new(2, (0, "no number")))]));
    assert!(!host.control.links.peers[&2].heartbeat.stopping);
    assert!(host.status().waiting.iter().any(|it| it.contains("node 2")));
}

#[test]
fn an_older_disk_activates_the_oldest_version_as_it_is_opened() {
    let disk = MemoryDisk::new().disk();
    let mut old = serving(4, &disk);
    old.propose(0, vec![4].into()).unwrap();
    work(&mut old);

    let mut host = start(6, &disk).unwrap();
    assert_eq!(host.active_version(), crate::OLDEST_VERSION);
    assert_eq!((work(&mut host), host.applied(0)), (None, Some(1)));
    assert!(start(4, &disk).is_err(), "the activation was not stored");
    assert_eq!(serving(5, &disk).active_version(), 5);
}
