//! One pack a second, with the latest writes of all the shards that the node leads.
//!
//! A pack that has failed is not repeated. The next has its writes too, under a name that outranks it.
//! Writes that don't fit one object go ahead in further packs, which have only the earlier heads.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use lanternpost_backup::Op;
use lanternpost_cbor as cbor;
use lanternpost_replica::{ShardId, Writes};

use super::BucketService;
use super::backlog::{Backlog, State};
use super::kept::Batch;
use super::line::Line;
use super::site::Target;
use crate::bases::split;
use crate::format::{self, Head, Layer, PackEnd, SPLIT_LAYERS_VERSION, Stamp};
use crate::objects::Span;
use crate::receipts::put_receipt;
use crate::{Link, retry};

/// The packs that are being filled.
struct Packs {
    writer: u64,
    /// That of the last.
    number: u64,
    object_bytes: usize,
    /// Their names and their layers.
    filled: Vec<(String, Vec<u8>)>,
}

impl Packs {
    fn begin_next(&mut self) {
        self.number += 1;
        self.filled.push((format::pack_name(self.writer, self.number), Vec::new()));
    }

    fn append(&mut self, content: &[u8]) -> Span {
        let has_room =
            |it: &Vec<u8>| it.is_empty() || it.len() + content.len() <= self.object_bytes;
        if !self.filled.last().is_some_and(|it| has_room(&it.1)) {
            self.begin_next();
        }
        let last = self.filled.len() - 1;
        let (name, pack) = &mut self.filled[last];
        Span::append(name, pack, content)
    }
}

/// What a pack does for one shard.
struct Step {
    shard: ShardId,
    track: u64,
    since: u64,
    /// What the next layer is to have. There may be none, if only a head is due.
    batches: Vec<Batch>,
    /// The last of their looks at which the shard had no later writes anywhere.
    seen_ms: Option<u64>,
    /// See [`Track::held`](super::backlog::Track::held).
    held: Arc<BTreeMap<u64, u64>>,
    /// Where the track then ends.
    stamp: Stamp,
    tail: Option<Span>,
    head: Option<Head>,
}

impl Backlog {
    /// The next step, with a layer of about `room_bytes` at most, if one is due.
    fn step(&self, shard: ShardId, room_bytes: usize) -> Option<Step> {
        let track = self.track.as_ref()?;
        let (mut batches, mut bytes) = (Vec::<Batch>::new(), 0);
        for batch in self.kept.batches.iter().filter(|it| it.writes.until > track.end()) {
            if bytes >= room_bytes && batches.last().is_some_and(|it| it.stamp.is_some()) {
                break;
            }
            bytes += batch.writes.bytes;
            batches.push(batch.clone());
        }
        let stamp = batches.last().map_or(Some(track.stamp), |it| it.stamp)?;
        let head = track.head_at(stamp, None);
        let is_due = !batches.is_empty() || head.is_some() && track.published != Some(stamp);
        let (since, tail, held) = (track.end(), track.tail.clone(), track.held.clone());
        let seen_ms = batches.iter().filter_map(|it| it.current_ms).max();
        is_due.then_some(Step {
            shard,
            track: track.id,
            since,
            batches,
            seen_ms,
            held,
            stamp,
            tail,
            head,
        })
    }
}

impl Step {
    /// Adds its layer to the packs.
    fn write(&mut self, packs: &mut Packs) {
        let may_split = self.stamp.version >= Some(SPLIT_LAYERS_VERSION);
        let most_bytes = if may_split { packs.object_bytes } else { usize::MAX };
        // The store may be silent for long, and the backlog must be free to drop these meanwhile.
        let batches = std::mem::take(&mut self.batches);
        let mut writes = batches.into_iter().map(|it| it.writes.merged()).reduce(Writes::then);
        let is_new = |(log, pos): &(u64, u64)| self.held.get(log) < Some(pos);
        writes.iter_mut().for_each(|it| it.records.retain(|place, _| is_new(place)));
        let parts = writes.into_iter().flat_map(|it| split(it, most_bytes));
        let mut spans = Vec::from_iter(parts.map(|it| packs.append(&it.encode()))).into_iter();
        if let Some(writes) = spans.next() {
            let (since, until) = (self.since, self.stamp.moment.commands);
            let more = Some(Vec::from_iter(spans)).filter(|it| !it.is_empty());
            let layer = Layer { since, until, writes, previous: self.tail.take(), more };
            self.tail = Some(packs.append(&cbor::to_vec(&layer)));
        }
        self.head.iter_mut().for_each(|head| head.tail.clone_from(&self.tail));
    }
}

impl State {
    /// Each shard gets a like share of a pack.
    fn steps(&self, pack_bytes: usize) -> Vec<Step> {
        let tracks = self.shards.values().filter(|it| it.track.is_some()).count();
        let room_bytes = pack_bytes / tracks.max(1);
        self.shards.iter().filter_map(|(shard, it)| it.step(*shard, room_bytes)).collect()
    }

    fn pack_end(&mut self, steps: &[Step]) -> PackEnd {
        for step in steps {
            let until = self.reach.entry(step.shard).or_default();
            *until = step.stamp.moment.commands.max(*until);
        }
        let head = |(shard, backlog): (&ShardId, &Backlog)| {
            let new = steps.iter().find(|it| it.shard == *shard).and_then(|it| it.head.as_ref());
            Some((*shard, new.or(backlog.unpointed.as_ref())?.clone()))
        };
        let reach = self.reach.iter().map(|(shard, until)| (*shard, *until)).collect();
        PackEnd { heads: self.shards.iter().filter_map(head).collect(), reach }
    }

    fn note_pack(&mut self, steps: Vec<Step>, packs: Vec<(String, Bytes)>, cache_bytes: usize) {
        for Step { shard, track: id, seen_ms, stamp, tail, mut head, .. } in steps {
            let backlog = self.shard(shard);
            let Some(track) = backlog.track(id) else { continue };
            if stamp.moment.commands > track.end() {
                track.held = Arc::default();
            }
            (track.stamp, track.tail) = (stamp, tail);
            track.seen_ms = track.seen_ms.max(seen_ms);
            head.iter_mut().zip(&track.base).for_each(|(head, base)| head.catch_up(base));
            head.iter().for_each(|head| backlog.publish(id, head));
            backlog.unpointed = head.or(backlog.unpointed.take());
        }
        self.packed_bytes += packs.iter().map(|it| it.1.len() as u64).sum::<u64>();
        self.cache.extend(packs);
        let mut bytes: usize = self.cache.iter().map(|it| it.1.len()).sum();
        while bytes > cache_bytes {
            bytes -= self.cache.pop_front().map_or(bytes, |it| it.1.len());
        }
        self.needs_pack = false;
    }
}

impl BucketService {
    /// The time between two looks. It ends early once the node leads a further shard, whose last
    /// leader may have left writes unpacked.
    async fn rest(&self, target: &Target) {
        let pack_ms = self.config.pace.pack_ms;
        let election = async {
            loop {
                self.sleep(pack_ms / 5).await;
                let led = self.led(target.shards).await;
                if led.into_iter().any(|shard| self.state().shard(shard).leading.is_none()) {
                    return;
                }
            }
        };
        self.within(pack_ms, election).await;
    }

    /// Takes the replicas' writes, whether or not the bucket answers. It ends once the cluster has left the target.
    pub(super) async fn gather(&self, target: &Target) {
        while let Some((time, looks)) = self.look(target).await {
            self.change(|state| state.take(time, looks, &self.config.pace));
            self.rest(target).await;
        }
    }

    /// It never ends. A further pack between two looks is for a failure, a backlog or a new track.
    pub(super) async fn pack(&self, target: &Target) {
        let (pace, mut stall, mut failures) = (&self.config.pace, self.stall(), 0);
        let (writer, object_bytes) = (target.writer, pace.object_bytes());
        let mut packs = Packs { writer, number: 0, object_bytes, filled: Vec::new() };
        let due = |state: &mut State| {
            Some(state.steps(pace.part_bytes)).filter(|it| !it.is_empty() || state.needs_pack)
        };
        loop {
            if due(&mut self.state()).is_none() {
                stall.end();
            }
            let mut steps = self.until(due).await;
            packs.begin_next();
            steps.iter_mut().for_each(|step| step.write(&mut packs));
            let filled = std::mem::take(&mut packs.filled);
            match self.store_packs(target, filled, &steps, retry::patience_ms(failures)).await {
                Ok(stored) => {
                    self.change(|state| state.note_pack(steps, stored, pace.cache_bytes));
                    stall.end();
                    failures = 0;
                }
                Err(cause) => {
                    stall.note(cause.clone());
                    self.sleep(retry::pause_ms(failures, &cause)).await;
                    failures += 1;
                }
            }
        }
    }

    /// The last has the new heads, so it is stored once the others are.
    async fn store_packs(
        &self,
        target: &Target,
        mut filled: Vec<(String, Vec<u8>)>,
        steps: &[Step],
        patience_ms: u64,
    ) -> Result<Vec<(String, Bytes)>, String> {
        let (line, end) = (Line(self, target), self.state().pack_end(steps));
        let earlier_end = self.state().pack_end(&[]);
        let store = async |(name, layers): (String, Vec<u8>), end: &PackEnd| {
            let bytes = format::end_pack(&name, layers, end);
            line.ask(Op::Put { name: name.clone(), bytes: bytes.clone() }, patience_ms).await?;
            Ok::<_, String>((name, bytes))
        };
        let last = filled.pop().unwrap_or_default();
        let mut stored = try_join_all(filled.into_iter().map(|it| store(it, &earlier_end))).await?;
        let (name, bytes) = store(last, &end).await?;
        line.ask(put_receipt(&name, format::end_pack(&name, Vec::new(), &end)), patience_ms)
            .await?;
        stored.push((name, bytes));
        Ok(stored)
    }
}
