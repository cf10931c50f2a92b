//! A leader's part in moving old history off the disks. The shard checks each step, and the next leader
//! goes on from what that has noted.
//!
//! A *pass* stores all that may move, as segments. Each is dropped once its wait is over, and then the next
//! pass begins. So the disks keep between one and two waits of history.

use lanternpost_backup::Op;
use lanternpost_cbor as cbor;
use lanternpost_replica::{DiskError, Export, ShardId, Writes};
use lanternpost_store::{
    Dropping, HistoryPolicy, HistoryStep, Holdup, MovedNotes, OldHistory, OldRecords, OldSegment,
    SegmentSizes, Times, pick_old_records,
};

use super::BucketService;
use super::line::Line;
use super::site::Target;
use crate::objects::{get, hash};
use crate::{Error, Objects};

/// How many segments a node stores or drops at once.
pub(super) const SEGMENTS_AT_ONCE: usize = 4;
/// For how many packs' time a segment that must wait is left alone, at most.
const RESTING_PACKS: u64 = 5;

struct Mover<'a> {
    service: &'a BucketService,
    line: Line<'a>,
    shard: ShardId,
}

fn stopped() -> Error {
    Error::Failed("its replica has stopped".into())
}

impl BucketService {
    /// It never ends.
    pub(super) async fn move_history(&self, target: &Target, shard: ShardId) {
        let mover = Mover { service: self, line: Line(self, target), shard };
        let wait_ms = |state: &mut super::State| state.shard(shard).leading?.history_wait_ms;
        loop {
            let rest_ms = self.until(wait_ms).await;
            let outcome = mover.pass().await;
            self.change(|state| state.shard(shard).is_dropping = false);
            match outcome {
                Ok(true) => {}
                Ok(false) => {
                    let change = self.until(|it| (wait_ms(it) != Some(rest_ms)).then_some(()));
                    self.within(rest_ms.max(self.config.pace.pack_ms), change).await;
                }
                Err(error) => {
                    tracing::info!("shard {shard} moves its history later, since {error}");
                    self.sleep(RESTING_PACKS * self.config.pace.pack_ms).await;
                }
            }
        }
    }
}

impl Mover<'_> {
    /// Says whether there was anything to move.
    async fn pass(&self) -> Result<bool, Error> {
        let (mut state, last) = self.state(|it| it.stored.saturating_sub(1)).await?;
        let mut next =
            last.filter(|_| state.dropped < state.stored).map_or(Some((0, 0)), |it| it.next);
        while let Some(from) = next {
            let Some(segment) = self.store(state.stored, from).await? else { break };
            (next, state.stored) = (segment.next, state.stored + 1);
        }
        while let (state, Some(segment)) = self.state(|it| it.dropped).await? {
            let (times, policy) = (self.times().await?, state.policy.ok_or_else(stopped)?);
            let holdup = segment.holdup(&policy, times, &self.service.follower_runs().await);
            let is_soon = |it| matches!(it, Holdup::Waiting(ms) if ms <= self.resting_ms());
            self.service
                .change(|it| it.shard(self.shard).is_dropping &= holdup.is_none_or(is_soon));
            match holdup {
                Some(Holdup::Waiting(ms)) => self.service.sleep(ms.min(self.resting_ms())).await,
                Some(Holdup::NotCopied) => self.service.sleep(self.resting_ms()).await,
                None => self.drop(segment, &policy, times).await?,
            }
        }
        Ok(state.dropped < state.stored)
    }

    fn resting_ms(&self) -> u64 {
        RESTING_PACKS * self.service.config.pace.pack_ms
    }

    /// The shard's state with one of its segments, while its history is to go to the target.
    async fn state(
        &self,
        number: fn(&OldHistory) -> u64,
    ) -> Result<(OldHistory, Option<OldSegment>), Error> {
        let read = self.service.read(self.shard, move |_, kv| {
            let state = OldHistory::load(kv);
            let segment = OldSegment::load(number(&state), kv);
            (state, segment)
        });
        let is_here = |it: &OldHistory| it.policy.iter().any(|it| it.place == self.line.1.place);
        read.await.filter(|it| is_here(&it.0)).ok_or_else(stopped)
    }

    async fn times(&self) -> Result<Times, Error> {
        let times = self.service.running_times(self.shard).await;
        times.ok_or_else(|| Error::Failed("the running time is unknown".into()))
    }

    /// Stores the segment with this number, unless nothing is left to move.
    async fn store(&self, number: u64, from: (u64, u64)) -> Result<Option<OldSegment>, Error> {
        let (service, pace) = (self.service, self.service.config.pace);
        let _turn = service.segment_turns.acquire().await;
        let (moment, export) = service.export(self.shard).await.ok_or_else(stopped)?;
        let sizes =
            SegmentSizes { least_log_bytes: pace.least_log_bytes, most_bytes: pace.object_bytes() };
        let upload =
            cbor::to_vec(&(self.line.1.writer, service.change(|it| it.next_number()), moment));
        let id = std::array::from_fn(|at| hash(&upload).0[at]);
        let pack = move || {
            let (records, next) = pick_old_records(&export, from, sizes)?;
            let (content, _) = Writes { records, ..Writes::default() }.encode_runs();
            Ok((OldSegment::of(id, &content, next), content))
        };
        let (segment, content) = service.offload(pack).await?;
        if content.is_empty() {
            return Ok(None);
        }
        let put = Op::Put { name: segment.name(self.shard), bytes: content.into() };
        self.line.run(put).await.map_err(Error::Failed)?;
        self.take(HistoryStep::Stored(number, segment, self.times().await?)).await?;
        self.keep_pace(&segment).await;
        Ok(Some(segment))
    }

    /// Reads `segment` back, whose wait was over by `times`, and gives its records up if it has them all.
    async fn drop(
        &self,
        segment: OldSegment,
        policy: &HistoryPolicy,
        times: Times,
    ) -> Result<(), Error> {
        let (service, name) = (self.service, segment.name(self.shard));
        service.change(|state| state.shard(self.shard).is_dropping = true);
        let _turn = service.segment_turns.acquire().await;
        let content = get(&self.line, &name).await?.unwrap_or_default();
        let (_, export) = service.export(self.shard).await.ok_or_else(stopped)?;
        let check = move || match segment.is_content(&content) {
            true => compare(&export, &segment, Writes::decode(&content)?, times),
            false => Ok(None),
        };
        let Some(dropping) = service.offload(check).await? else {
            tracing::warn!("{name} is not as it was stored, so its history is stored again");
            self.take(HistoryStep::Abandon(segment.id)).await?;
            return Err(Error::Damaged(name));
        };
        // The wait for a turn and for the bucket may have outlasted the follower.
        if segment.holdup(policy, times, &service.follower_runs().await).is_some() {
            return Ok(());
        }
        self.take(HistoryStep::Drop(dropping.into())).await?;
        self.keep_pace(&segment).await;
        Ok(())
    }

    async fn take(&self, step: HistoryStep) -> Result<(), Error> {
        let is_taken = self.service.take_step(self.shard, step).await;
        is_taken.then_some(()).ok_or_else(|| Error::Failed("a step was not taken".into()))
    }

    async fn keep_pace(&self, segment: &OldSegment) {
        let bytes_per_s = self.service.config.copy_bytes_per_s / SEGMENTS_AT_ONCE as u64;
        self.service.sleep(1_000 * segment.bytes / bytes_per_s.max(1)).await;
    }
}

/// The drop of a segment, if what it `holds` of each log is just what `shard` has from the floor on.
fn compare(
    shard: &Export,
    segment: &OldSegment,
    holds: Writes,
    times: Times,
) -> Result<Option<Dropping>, DiskError> {
    let (_, runs) = holds.encode_moved(segment.id);
    let (mut own, mut floors) = (OldRecords::new(), Vec::new());
    for last in runs.chunk_by(|a, b| a.log == b.log).filter_map(<[_]>::last) {
        let (log, movable) = (last.log, shard.movable(last.log)?);
        if last.last >= movable.end {
            return Ok(None);
        }
        shard.records(log, movable.start..last.last + 1, |pos, it| {
            own.insert((log, pos), it).is_none()
        })?;
        floors.push((log, movable.start));
    }
    Ok((own == holds.records).then(|| Dropping {
        times,
        runs,
        floors,
        notes: MovedNotes::of(&own),
    }))
}
