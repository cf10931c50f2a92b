//! A leader's work for one shard: it goes on from the bucket's head, folds the layers now and then, and
//! copies the shard if the layers have a gap, or the folds have grown long.

use std::collections::BTreeMap;

use futures_util::future::{join, pending};
use lanternpost_backup::Mark;
use lanternpost_replica::{DiskError, Pages, ShardId, Writes};

use super::BucketService;
use super::backlog::State;
use super::line::Line;
use super::site::Target;
use super::stalls::Stall;
use crate::bases::BaseWriter;
use crate::contents::{self, Contents, Loader};
use crate::format::{BaseLink, Head, Lead, Pointer, Segment};
use crate::receipts::Newest;
use crate::{Error, Objects, heads};

/// Rows are copied again once the folds have more of them than the last copy, and at least this much.
const LEAST_ROW_BYTES: u64 = 16 << 20;

/// One shard, under one lead.
struct Leader<'a> {
    service: &'a BucketService,
    line: Line<'a>,
    shard: ShardId,
    lead: Lead,
    /// The last base that is known to be stored. A copy keeps what it can of its history.
    base: Option<BaseLink>,
    stall: Stall<'a>,
}

impl BucketService {
    /// It never ends.
    pub(super) async fn lead(&self, target: &Target, shard: ShardId, lead: Lead) {
        let mut leader = Leader {
            service: self,
            line: Line(self, target),
            shard,
            lead,
            base: None,
            stall: self.stall(),
        };
        // It comes before any pointer, and stops disks that are too old to know of the backup.
        let (line, mark) = (leader.line, Mark::BackedUp { era: lead.claim.era(), shard });
        let (_, mut track) = join(line.run(mark.put(target.ledger)), leader.take_over()).await;
        loop {
            let outcome = match track {
                Some(id) => leader.keep_up(id).await,
                None => leader.copy(None).await.map(Some),
            };
            track = match outcome {
                Ok(track) => track,
                Err(error) => {
                    leader.stall.note(format!("shard {shard} is copied again, since {error}"));
                    self.sleep(self.config.pace.pack_ms).await;
                    None
                }
            };
        }
    }

    /// Lets the packs stop naming a shard that this node no longer leads.
    pub(super) async fn hand_over(&self, target: &Target, shard: ShardId) {
        let last = self.change(|state| {
            state.shard(shard).forget_progress();
            state.shard(shard).unpointed.clone()
        });
        if let Some(head) = last {
            self.point(target, shard, head).await;
        }
    }

    async fn point(&self, target: &Target, shard: ShardId, head: Head) {
        let pointer = Pointer { head, writer: target.writer };
        // A line does not fail.
        heads::point(&Line(self, target), shard, &pointer).await.ok();
        self.state().shard(shard).unpointed.take_if(|it| it.rank() <= pointer.head.rank());
    }
}

impl Leader<'_> {
    /// The track that goes on from the bucket's head, if the backlog reaches that.
    async fn take_over(&mut self) -> Option<u64> {
        let (service, shard) = (self.service, self.shard);
        // A line does not fail, here or below.
        heads::announce(&self.line, (shard, self.lead), self.line.1.writer).await.ok();
        let damaged = heads::find(&self.line, shard).await.ok()?;
        let Newest { found, lost } = match &damaged.lost {
            Some(_) => heads::furthest(&self.line, shard).await.ok()?,
            None => Newest { found: damaged.found, lost: None },
        };
        if let Some(name) = &damaged.lost {
            service.change(|state| state.give_up(shard, name));
        }
        let head = found?;
        if head.lead > self.lead {
            self.stall.note(format!("a later leader has backed up shard {shard}"));
            return pending().await;
        }
        // The parts of a base that is not the latest may be being trimmed.
        self.base = lost.is_none().then(|| head.base.clone());
        if service.has_passed(shard, head.stamp.moment).await {
            let head = damaged.lost.is_none().then_some(head)?;
            // A base that can't be read is copied anew.
            let held = self.repeated_ends(&head).await.ok()?.into();
            return service.change(|state| {
                let id = state.begin_track(shard, Some(&head))?;
                state.shard(shard).track(id)?.held = held;
                Some(id)
            });
        }
        // Machines that go back with their memory make no opening, so this is their first comparison.
        if head.lead.claim.era() == self.lead.claim.era() {
            let round = service.until(|state| Some(state.shard(shard).leading?.round)).await;
            service.stop_as_forked(shard, round).await;
        }
        None
    }

    /// After a restart, a replica's first writes are all that it has not flushed. A fold would keep for good
    /// those that the base has already, so this finds where the logs end there.
    async fn repeated_ends(&self, head: &Head) -> Result<BTreeMap<u64, u64>, Error> {
        let since =
            self.service.state().shard(self.shard).kept.start_of(head.stamp.moment.commands);
        let Some(since) = since.filter(|it| *it < head.base.until) else {
            return Ok(BTreeMap::new());
        };
        let recent = contents::segments_after(&self.line, &head.base.span, since).await?;
        contents::ends(&self.line, &recent).await
    }

    /// Points readers at the track's head, and makes its next base once that is due. `None` if the track
    /// has a gap.
    async fn keep_up(&mut self, id: u64) -> Result<Option<u64>, Error> {
        let (service, shard) = (self.service, self.shard);
        let Some(head) = self.head_once(id, |_, _| true).await else { return Ok(None) };
        service.point(self.line.1, shard, head.clone()).await;
        service.change(|state| {
            let backlog = state.shard(shard);
            if let Some(track) = backlog.track(id) {
                track.pointed_at = Some(head.base.serial);
                backlog.spoiled.clear();
            }
            state.shard(shard).publish(id, &head);
        });
        self.stall.end();
        let pace = &service.config.pace;
        let is_due = |state: &mut State, head: &Head| {
            let folded_at_bytes = state.shard(shard).track(id).map_or(0, |it| it.folded_at_bytes);
            head.stamp.moment.commands > head.base.until
                && (state.shard(shard).has_shed(&head.base)
                    || state.time.unix_ms.abs_diff(head.base.at_ms) >= pace.fold_ms
                    || state.packed_bytes - folded_at_bytes > pace.cache_bytes as u64 / 2)
        };
        let Some(head) = self.head_once(id, is_due).await else { return Ok(None) };
        let (copied, folded) = head.base.row_bytes;
        if service.state().shard(shard).has_shed(&head.base)
            || head.base.folds >= pace.folds_per_copy
            || folded > copied.max(LEAST_ROW_BYTES)
        {
            return self.copy(Some(id)).await.map(Some);
        }
        self.fold(id, &head).await.map(|()| Some(id))
    }

    /// The track's head, once it has one that is wanted. `None` if the track has ended.
    async fn head_once(&self, id: u64, wants: impl Fn(&mut State, &Head) -> bool) -> Option<Head> {
        let find = |state: &mut State| match state.shard(self.shard).track(id) {
            Some(track) => track.head().filter(|head| wants(state, head)).map(Some),
            None => Some(None),
        };
        self.service.until(find).await
    }

    async fn fold(&mut self, id: u64, head: &Head) -> Result<(), Error> {
        let (service, line, pace) = (self.service, self.line, self.service.config.pace);
        let mut turn = service.fold_turns.take().await;
        let tail = service.unless_stalled(&mut turn, Contents::of_tail(&line, head)).await?.tail;
        let mut layers = Loader::new(tail, pace.part_bytes as u64);
        let owner = (self.shard, self.lead);
        let mut writer = BaseWriter::new(&line, owner, head.stamp.moment, Vec::new());
        writer.object_bytes = pace.object_bytes();
        while let Some(writes) = service.unless_stalled(&mut turn, layers.next(&line)).await? {
            service.unless_stalled(&mut turn, writer.add(writes)).await?;
        }
        drop(turn);
        self.finish(id, writer, Some(&head.base)).await
    }

    /// Copies all rows, and the records that the bucket lacks. Layers go on meanwhile, on `track` or a new one.
    async fn copy(&mut self, track: Option<u64>) -> Result<u64, Error> {
        let (service, line, shard) = (self.service, self.line, self.shard);
        let mut turn = service.copy_turn.take().await;
        // A line does not fail, so that is damaged, and is written anew.
        let shared = service.unless_stalled(&mut turn, self.shared_history()).await;
        let (history, ends) = shared.unwrap_or_default();
        let gone = || Error::Failed("its replica has stopped".into());
        let id = track.or_else(|| service.change(|state| state.begin_track(shard, None)));
        let (id, (moment, export)) = id.zip(service.export(shard).await).ok_or_else(gone)?;
        let kept = self.base.as_ref().filter(|_| !history.is_empty());
        let moved_bytes = kept.map_or(export.moved_bytes, |it| it.moved_bytes);
        let mut pages = export.pages(ends, service.config.pace.part_bytes);
        let mut writer = BaseWriter::new(&line, (shard, self.lead), moment, history);
        (writer.moved_bytes, writer.object_bytes) =
            (moved_bytes, service.config.pace.object_bytes());
        while let Some((writes, rest)) = self.next_page(pages).await? {
            pages = rest;
            let bytes = service.unless_stalled(&mut turn, writer.add(writes)).await?;
            service.sleep(1_000 * bytes / service.config.copy_bytes_per_s.max(1)).await;
        }
        drop(turn);
        self.finish(id, writer, None).await.map(|()| id)
    }

    /// The stored segments that are of this shard's own history, and where each log ends in them.
    /// A recovery may have given up the last ones. None is kept if much of them has moved off the disks.
    async fn shared_history(&self) -> Result<(Vec<Segment>, BTreeMap<u64, u64>), Error> {
        let is_kept = |it: &&BaseLink| !self.service.state().shard(self.shard).has_shed(it);
        let Some(base) = self.base.as_ref().filter(is_kept) else { return Ok(Default::default()) };
        let mut history = Contents::of_base(&self.line, &base.span).await?.history;
        let spoiled = self.service.state().shard(self.shard).spoiled.clone();
        let sound = history.iter().take_while(|it| !spoiled.contains(&it.runs.object)).count();
        let (mut shared, mut most) = (0, sound);
        while shared < most {
            let middle = (shared + most).div_ceil(2);
            match self.service.has_passed(self.shard, history[middle - 1].moment).await {
                true => shared = middle,
                false => most = middle - 1,
            }
        }
        history.truncate(shared);
        contents::ends(&self.line, &history).await.map(|ends| (history, ends))
    }

    async fn next_page(&self, mut pages: Pages) -> Result<Option<(Writes, Pages)>, DiskError> {
        self.service.offload(move || Ok(pages.next().transpose()?.map(|it| (it, pages)))).await
    }

    async fn finish(
        &mut self,
        id: u64,
        writer: BaseWriter<'_>,
        parent: Option<&BaseLink>,
    ) -> Result<(), Error> {
        let at_ms = self.service.state().time.unix_ms;
        let serial = self.base.as_ref().map_or(0, |it| it.serial + 1);
        let base = writer.finish(parent, serial, at_ms).await?;
        self.base = Some(base.clone());
        // A copy may be ahead of the layers, and the last head must stay until they have reached it.
        let adopt = |state: &mut State| {
            let packed_bytes = state.packed_bytes;
            let backlog = state.shard(self.shard);
            let Some(track) = backlog.track(id) else { return Some(()) };
            (track.end() >= base.until).then_some(())?;
            (track.base, track.folded_at_bytes) = (Some(base.clone()), packed_bytes);
            // A pointer with this base may land, and so the last one under this lead must have it.
            backlog.unpointed = track.head();
            Some(())
        };
        self.service.until(adopt).await;
        Ok(())
    }
}
