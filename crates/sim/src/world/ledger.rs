//! The places that can hold a ledger, and the unreliable way to them.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_backup::{
    Choice, Halt, Intent, Mark, MemoryStore, Op, Recovery, Reply, Sealed, Survey,
};
use lanternpost_node::{LedgerRequest, LedgerStage, ShardLedger};
use lanternpost_replica::ShardId;
use lanternpost_wire::NodeId;
use rand::RngExt;

use super::{World, nodes::LaneRun};

/// The place of a ledger that is in no follower's folder.
pub const BUCKET: &str = "bucket";
/// How often a place is offered to the nodes.
const OFFER_MS: u64 = 500;
/// How long a runtime waits for a request that gets no answer.
const TIMEOUT_MS: u64 = 5_000;

/// How badly the way to a ledger behaves. Chances are per request.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerWeather {
    /// The chance that a request, or its answer, is late.
    pub late: f64,
    /// The chance that a request fails. A PUT or DELETE that has failed may still land, long after.
    pub failed: f64,
    /// The chance that one of those lands again, long after.
    pub repeated: f64,
    /// The longest delay of a request. That of a stray PUT is ten times as long.
    pub late_ms: u64,
}

#[derive(Default)]
pub(super) struct Ledgers {
    stores: BTreeMap<String, MemoryStore>,
    /// The places that answer.
    up: BTreeSet<String>,
    /// Those that are offered to the nodes whenever they answer.
    offered: BTreeSet<String>,
    /// The nodes whose requests are never answered.
    cut_off: BTreeSet<NodeId>,
    /// PUTs that have yet to land, and land when the test says so.
    held: Option<Vec<(String, Op)>>,
    /// How many requests of each kind the nodes have made.
    requests: BTreeMap<&'static str, usize>,
}

impl World {
    /// Gives the cluster a ledger in a bucket, and runs until that has all its changes.
    pub fn use_bucket_ledger(&mut self) {
        self.offer_ledger(BUCKET);
        self.await_whole_ledger();
    }

    /// Runs until every shard serves, and has all its changes in the ledger.
    pub fn await_whole_ledger(&mut self) {
        let is_whole = self.run_until(30_000, |world| world.is_ledger(LedgerStage::Whole));
        assert!(is_whole, "the ledger is not whole: {:?}", self.shard_ledgers());
    }

    /// Whether every shard has a leader, and is at this stage.
    pub fn is_ledger(&mut self, stage: LedgerStage) -> bool {
        let shards = self.shard_ledgers();
        shards.len() == usize::from(self.setup.shards)
            && shards.values().all(|it| it.stage == stage)
    }

    /// How each shard that has a leader stands with the ledger.
    pub fn shard_ledgers(&mut self) -> BTreeMap<ShardId, ShardLedger> {
        let running = self.nodes.values_mut().filter_map(|slot| slot.process.as_mut());
        let awake = running.filter(|it| it.frozen.is_none());
        awake.flat_map(|it| &mut it.lanes).flat_map(|it| it.ledger_status().shards).collect()
    }

    /// The latest word that a node has on the ledger.
    pub fn ledger_choice(&self) -> Option<Choice> {
        self.nodes.values().filter_map(|slot| slot.ledger_note.clone()).max()
    }

    /// Has `place` answer, and be offered to the nodes from now on.
    pub fn offer_ledger(&mut self, place: &str) {
        self.set_ledger_up(place, true);
        if self.ledgers.offered.insert(place.into()) {
            self.repeat_offer(place.into());
        }
    }

    /// Ends the offers of `place`. No runtime offers a bucket, which a restore may have done without.
    pub(super) fn end_offer(&mut self, place: &str) {
        self.ledgers.offered.remove(place);
    }

    fn repeat_offer(&mut self, place: String) {
        if !self.ledgers.offered.contains(&place) {
            return;
        } else if self.ledgers.up.contains(&place) {
            let found = Survey::of(&self.ledger_store(&place).run(&Mark::list())).live();
            for id in self.node_ids() {
                let place = place.clone();
                if !self.ledgers.cut_off.contains(&id) {
                    self.operate(id, move |node| node.offer_ledger(&place, found));
                }
            }
        }
        self.after(OFFER_MS, move |world| world.repeat_offer(place));
    }

    /// Sets whether `place` answers.
    pub fn set_ledger_up(&mut self, place: &str, is_up: bool) {
        self.note(format_args!("the ledger's place {place} is up: {is_up}"));
        _ = if is_up {
            self.ledgers.up.insert(place.into())
        } else {
            self.ledgers.up.remove(place)
        };
    }

    /// Sets whether a node's requests to any ledger go unanswered.
    pub fn set_cut_from_ledger(&mut self, id: NodeId, is_cut: bool) {
        self.note(format_args!("node {id} is cut off from the ledger: {is_cut}"));
        _ = if is_cut { self.ledgers.cut_off.insert(id) } else { self.ledgers.cut_off.remove(&id) };
    }

    /// Has every PUT from now on fail, and stay on its way.
    pub fn hold_ledger_puts(&mut self) {
        self.ledgers.held.get_or_insert_default();
    }

    /// Ends [`World::hold_ledger_puts`]. The function that is returned lands those that were held.
    pub fn take_held_puts(&mut self) -> impl FnOnce(&mut Self) + use<> {
        let held = self.ledgers.held.take().unwrap_or_default();
        move |world| held.iter().for_each(|(place, put)| _ = world.ledger_store(place).run(put))
    }

    /// How many requests of a `kind`, such as `PUT`, the nodes have made so far.
    pub fn bucket_requests(&self, kind: &str) -> usize {
        self.ledgers.requests.get(kind).copied().unwrap_or(0)
    }

    /// The objects at `place`.
    pub fn ledger_store(&mut self, place: &str) -> &mut MemoryStore {
        self.ledgers.stores.entry(place.into()).or_default()
    }

    /// Tells every node that the present ledger will never be used again.
    pub fn retire_ledger(&mut self) {
        let Some(Choice { id: ledger, place, .. }) = self.ledger_choice() else { return };
        self.note(format_args!("the ledger at {place} is retired"));
        for id in self.node_ids() {
            self.operate(id, move |node| node.retire_ledger(ledger));
        }
    }

    /// What `cluster restore` does at `place`, for `era`. `None` if no live ledger is there.
    pub fn seal_ledger(&mut self, place: &str, era: u64) -> Option<Result<Sealed, Halt>> {
        let ledger = Survey::of(&self.ledger_store(place).run(&Mark::list())).live()?;
        let (shards, now_ms, nonce) = (self.setup.shards, self.unix_ms(), self.rng.random());
        let mut recovery =
            Recovery::new(ledger, &Intent { shards, era, now_ms, nonce, ..Intent::default() });
        while recovery.outcome().is_none() {
            for (shard, op) in recovery.ops() {
                recovery.handle(shard, self.ledger_store(place).run(&op));
            }
        }
        recovery.outcome()
    }

    pub(super) fn ask_ledger(&mut self, (run @ (id, _), lane): LaneRun, request: LedgerRequest) {
        let LedgerRequest { ticket, place, op, .. } = request;
        self.carry(id, (place, op), move |world, result| {
            world.feed_node(run, lane, move |node| node.ledger_done(ticket, result))
        });
    }

    /// A node's request on its way to `place` and back.
    pub(super) fn carry(
        &mut self,
        id: NodeId,
        (place, op): (String, Op),
        done: impl FnOnce(&mut Self, Result<Reply, String>) + 'static,
    ) {
        let answer = move |world: &mut Self, delay_ms, result: Result<Reply, &'static str>| {
            world.after(delay_ms, move |world| done(world, result.map_err(String::from)))
        };
        let (weather, is_write) =
            (self.ledger_weather, matches!(op, Op::Put { .. } | Op::Delete { .. }));
        let kind = match op {
            Op::Put { .. } => "PUT",
            Op::Delete { .. } => "DELETE",
            Op::Get { .. } | Op::Read { .. } => "GET",
            Op::List { .. } | Op::First { .. } => "LIST",
        };
        *self.ledgers.requests.entry(kind).or_default() += 1;
        if self.ledgers.cut_off.contains(&id) {
            return answer(self, TIMEOUT_MS, Err("it did not answer"));
        } else if let Some(held) = self.ledgers.held.as_mut().filter(|_| is_write) {
            held.push((place, op));
            return answer(self, 1, Err("it did not answer"));
        }
        let has_failed = self.chance(weather.failed);
        if is_write && self.chance(if has_failed { 0.5 } else { weather.repeated }) {
            let delay_ms = self.rng.random_range(0..=10 * weather.late_ms);
            let (place, op) = (place.clone(), op.clone());
            self.after(delay_ms, move |world| _ = world.reach_ledger(&place, &op));
        }
        let [there_ms, back_ms] = [(); 2].map(|()| {
            let most_ms = if self.chance(weather.late) { weather.late_ms.max(2) } else { 2 };
            self.rng.random_range(1..=most_ms)
        });
        self.after(there_ms, move |world| {
            let reply = if has_failed { None } else { world.reach_ledger(&place, &op) };
            answer(world, back_ms, reply.ok_or("the connection failed"))
        });
    }

    fn reach_ledger(&mut self, place: &str, op: &Op) -> Option<Reply> {
        let reply = self.ledgers.up.contains(place).then(|| self.ledger_store(place).run(op));
        if let (Op::Put { name, .. }, Some(_)) = (op, &reply) {
            self.note(format_args!("{name} lands in {place}"));
        }
        reply
    }
}
