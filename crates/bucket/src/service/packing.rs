//! One pack a second, with the latest writes of all the shards that the node leads.
//!
//! A pack that has failed is not repeated. The next has its writes too, under a name that outranks it.

use std::pin::{Pin, pin};

use bytes::Bytes;
use futures_util::future::{Either, select};
use lanternpost_backup::Op;
use lanternpost_cbor as cbor;
use lanternpost_replica::{ShardId, Writes};

use super::BucketService;
use super::backlog::{Backlog, Batch, State};
use super::line::Line;
use super::site::Target;
use crate::format::{self, Head, Layer, PackEnd, Stamp};
use crate::objects::Span;
use crate::receipts::put_receipt;

/// What a pack does for one shard.
struct Step {
    shard: ShardId,
    track: u64,
    since: u64,
    /// What the next layer is to have. There may be none, if only a head is due.
    batches: Vec<Batch>,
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
        for batch in self.batches.iter().filter(|it| it.writes.until > track.end()) {
            if bytes >= room_bytes && batches.last().is_some_and(|it| it.stamp.is_some()) {
                break;
            }
            bytes += batch.writes.bytes;
            batches.push(batch.clone());
        }
        let stamp = batches.last().map_or(Some(track.stamp), |it| it.stamp)?;
        let head = track.head_at(stamp, None);
        let is_due = !batches.is_empty() || head.is_some() && track.published != Some(stamp);
        let (since, tail) = (track.end(), track.tail.clone());
        is_due.then_some(Step { shard, track: track.id, since, batches, stamp, tail, head })
    }
}

impl Step {
    /// Adds its layer to the pack `name`.
    fn write(&mut self, name: &str, pack: &mut Vec<u8>) {
        let writes = self.batches.iter().map(|it| it.writes.merged()).reduce(Writes::then);
        if let Some(writes) = writes {
            let (since, until) = (self.since, self.stamp.moment.commands);
            let writes = Span::append(name, pack, &writes.encode());
            let layer = Layer { since, until, writes, previous: self.tail.take() };
            self.tail = Some(Span::append(name, pack, &cbor::to_vec(&layer)));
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

    fn note_pack(&mut self, steps: Vec<Step>, pack: (String, Bytes), cache_bytes: usize) {
        for Step { shard, track: id, batches, stamp, tail, mut head, .. } in steps {
            let backlog = self.shard(shard);
            let Some(track) = backlog.track(id) else { continue };
            (track.stamp, track.tail) = (stamp, tail);
            track.seen_ms = batches.iter().map(|it| it.current_ms).fold(track.seen_ms, Option::max);
            head.iter_mut().zip(&track.base).for_each(|(head, base)| head.catch_up(base));
            head.iter().for_each(|head| backlog.publish(id, head));
            backlog.unpointed = head.or(backlog.unpointed.take());
        }
        self.packed_bytes += pack.1.len() as u64;
        self.cache.push_back(pack);
        let mut bytes: usize = self.cache.iter().map(|it| it.1.len()).sum();
        while bytes > cache_bytes {
            bytes -= self.cache.pop_front().map_or(bytes, |it| it.1.len());
        }
        (self.trouble, self.needs_pack) = (None, false);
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

    /// `None` once `rest` has ended. A further pack within that time is for a failure, a backlog or a new track.
    async fn next_steps(&self, rest: Pin<&mut impl Future>) -> Option<Vec<Step>> {
        let steps = |state: &mut State| {
            Some(state.steps(self.config.pace.part_bytes))
                .filter(|it| !it.is_empty() || state.needs_pack)
        };
        match select(rest, pin!(self.until(steps))).await {
            Either::Left(_) => None,
            Either::Right((steps, _)) => Some(steps),
        }
    }

    /// Ends once the cluster has left the target.
    pub(super) async fn pack(&self, target: &Target) {
        let (pace, mut number, mut failures) = (&self.config.pace, 0, 0);
        while let Some((time, looks)) = self.look(target).await {
            let mut rest = pin!(self.rest(target));
            self.change(|state| state.take(time, looks, pace));
            while let Some(mut steps) = self.next_steps(rest.as_mut()).await {
                number += 1;
                let (name, mut layers) = (format::pack_name(target.writer, number), Vec::new());
                steps.iter_mut().for_each(|step| step.write(&name, &mut layers));
                let bytes = format::end_pack(&name, layers, &self.state().pack_end(&steps));
                let put = Op::Put { name: name.clone(), bytes: bytes.clone() };
                let line = Line(self, target);
                if line.try_once(put, failures).await.is_some()
                    && line.try_once(put_receipt(&name), failures).await.is_some()
                {
                    self.change(|state| state.note_pack(steps, (name, bytes), pace.cache_bytes));
                    failures = 0;
                } else {
                    failures += 1;
                }
            }
        }
    }
}
