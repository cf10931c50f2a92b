//! Fuzzes the frames between nodes, on a cluster of two that is serving.

use bytes::Bytes;
use lanternpost_cbor::bytes::Blob;

use super::Host;
use crate::frame::{self, Chunk, ChunkAnswer, ChunkBody, Heartbeat, Item};
use crate::kv::Damage;
use crate::stored::{Checkpoint, ORIGIN, Position, replica_id};
use crate::transfer::{Cursor, Part, Summary};
use crate::{Config, Event, Kv, Machine, MemoryDisk, NodeId, NodeInfo, ShardId, Tuning};

const STEP_MS: u64 = 25;

/// Stores each command as a key and as a record.
struct Keeper;

impl Machine for Keeper {
    type Config = ();
    type Output = ();

    fn open((): &(), _: ShardId, _: u64, _: &Kv) -> Self {
        Self
    }

    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) {
        kv.put(command, command.clone());
        kv.append(index % 2, index, command.clone());
    }

    fn flush(&mut self, _: &mut Kv) {}
}

/// The input is items, which the first node sends to the second. Neither may panic or stop.
///
/// Raft messages and maps are only parsed. Peers are trusted, and one that broke Raft's own rules
/// would rightly stop a node.
pub fn check_peers(input: &[u8]) -> bool {
    _ = frame::parse(input);
    let (mut hosts, mut from) = (None, minicbor::Decoder::new(input));
    for item in lanternpost_cbor::open::all_known(&mut from).unwrap_or_default() {
        let hosts = hosts.get_or_insert_with(serving);
        match item {
            Item::Raft(_, message) => drop(message.unpack()),
            Item::Cluster(_) => {}
            Item::ChunkAnswer(_, answer) => {
                if let ChunkAnswer::Wants(summary) = *answer {
                    let state = hosts[0].rafts.group(0).kv.pin();
                    summary.answer(&state).expect("the disk is sound");
                }
            }
            item => hosts[1].take_item(1, item),
        }
        run(hosts, 2);
    }
    hosts.is_some()
}

/// A whole copy, a repair, and the other items that have parts.
pub fn peers_seeds() -> Vec<Vec<u8>> {
    let mut hosts = serving();
    let (checkpoint, state) = hosts[0].rafts.group(0).pin();
    let part = Part::whole(&state, Cursor::START).expect("the disk is sound");
    let summary = Summary::of(&state, Cursor::START).expect("the disk is sound");
    let chunk =
        |body| Item::Chunk(Box::new(Chunk { shard: 0, to: replica_id(2, 9), copy: 1, body }));
    let damage = Damage { log: 1, positions: 0..2 };
    let heartbeat = Heartbeat { lacking: vec![0], ..hosts[0].control.heartbeat.clone() };
    let offers =
        [ChunkBody::Offer, ChunkBody::Offer, ChunkBody::Part(part, checkpoint.clone().into())];
    let empty = Checkpoint { members: Default::default(), ..checkpoint };
    let unsound =
        ChunkBody::Part(Part::whole(&state, Cursor::START).expect("as above"), empty.into());
    let runs = [
        // These two once stopped a node.
        Vec::from([ChunkBody::Offer, ChunkBody::Offer, unsound].map(chunk)),
        vec![Item::Ask(0, 1, Position { term: 0, index: 107 })],
        Vec::from(offers.map(chunk)),
        vec![Item::ChunkAnswer(1, Box::new(ChunkAnswer::Wants(summary)))],
        vec![
            Item::AskRecords(0, damage.clone()),
            Item::Records(0, damage, vec![(1, Blob("a".into()))]),
        ],
        vec![
            Item::Heartbeat(heartbeat.into()),
            Item::Ask(0, 1, ORIGIN),
            Item::Missing(0, replica_id(1, 1)),
        ],
    ];
    runs.iter().map(|items| items.iter().flat_map(lanternpost_cbor::to_vec).collect()).collect()
}

fn serving() -> [Host<Keeper>; 2] {
    let info = |id| NodeInfo { id, name: String::new(), addr: String::new(), zone: String::new() };
    let mut hosts = [1, 2].map(|id| {
        let tuning = Tuning { flush_every_ms: 2 * STEP_MS, ..Tuning::default() };
        let founders = vec![info(1), info(2)];
        let config =
            Config { me: info(id), founders, shards: 1, replicas: 2, seed: 1, version: 4, tuning };
        let mut host = Host::open(config, (), MemoryDisk::new().disk(), 0).expect("an empty disk");
        host.link_up(3 - id);
        host
    });
    while hosts[0].leader(0).is_none() {
        run(&mut hosts, 1);
    }
    for command in ["a", "b", "c"] {
        hosts.iter_mut().for_each(|host| _ = host.propose(0, command.into()));
    }
    run(&mut hosts, 4);
    hosts
}

fn run(hosts: &mut [Host<Keeper>; 2], steps: usize) {
    for _ in 0..steps {
        let now_ms = hosts[0].control.clock_ms + STEP_MS;
        for at in [0, 1, 0, 1] {
            hosts[at].advance(now_ms);
            while let Some(event) = hosts[at].next_event() {
                match event {
                    Event::Send { frame, .. } => hosts[1 - at].receive(at as NodeId + 1, frame),
                    Event::Job(job) => hosts[at].job_done(job.run()),
                    Event::Fatal(error) => panic!("a frame stopped a node: {error}"),
                    _ => {}
                }
            }
        }
    }
}
