//! A leader reads back all that the bucket has of its shard, and mends what is lost or damaged.
//!
//! The backup is copied again from the replica. Old history that has left the disks can only be reported.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::future::{join, join3, select};
use lanternpost_files::PieceName;
use lanternpost_replica::ShardId;
use lanternpost_store::{FileEvent, HistoryStep, OldHistory, OldSegment};

use super::BucketService;
use super::line::{BackgroundAccess, Line};
use super::site::Target;
use crate::contents::Contents;
use crate::format::{Head, loss_name, piece_name};
use crate::objects::{Span, get, has, put};
use crate::pieces::read_piece;
use crate::{Error, heads};

/// How many of a shard's last segments a pass begins with, since a power cut takes the latest.
const NEWEST_SEGMENTS: usize = 16;
/// For how many packs' time old history is left alone after an election, and after it was found lost.
const RESTING_PACKS: u64 = 5;

struct Scrub<'a> {
    service: &'a BucketService,
    target: &'a Target,
    shard: ShardId,
    /// Reads at the scrub's pace.
    paced: BackgroundAccess<'a>,
    /// Where a pass begins. Leaders may change more often than one ends, so each begins elsewhere.
    start: u64,
}

impl BucketService {
    /// It never ends.
    pub(super) async fn scrub(&self, target: &Target, shard: ShardId, term: u64) {
        let (paced, pace) = (BackgroundAccess::paced(self, target), &self.config.pace);
        let start = (target.writer ^ term).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let scrub = Scrub { service: self, target, shard, paced, start };
        let recent = async {
            // The last leader's last objects are only now sure to be synced or gone.
            self.sleep(pace.settle_ms).await;
            loop {
                let pass = join3(scrub.backup(), scrub.waiting_history(), scrub.files());
                join(pass, self.rest_from_scrub()).await;
            }
        };
        let old = async {
            self.sleep(RESTING_PACKS * pace.pack_ms).await;
            loop {
                join(scrub.dropped_history(), self.rest_from_scrub()).await;
            }
        };
        join3(join(recent, old), scrub.follow_suspicions(), scrub.await_lost()).await;
    }

    /// The time until the next pass. A store that has gone back may have lost anything.
    async fn rest_from_scrub(&self) {
        let relapses = self.state().relapses;
        let relapse = self.until(|state| (state.relapses > relapses).then_some(()));
        self.within(self.config.pace.scrub_ms, relapse).await;
    }
}

impl Scrub<'_> {
    async fn follow_suspicions(&self) {
        loop {
            let taken = |state: &mut super::State| {
                Some(std::mem::take(&mut state.shard(self.shard).suspects))
                    .filter(|it| !it.is_empty())
            };
            let suspects = self.service.until(taken).await;
            let OldHistory { dropped, stored, .. } = self.old_state().await;
            for number in dropped..stored {
                let segment = self.segment(number).await;
                if segment.is_some_and(|it| suspects.contains(&it.name(self.shard))) {
                    self.check_segment(number).await;
                }
            }
            self.sound_contents(&suspects).await;
        }
    }

    /// Reads from every object that the head leads to. A fold reads the rest of the layers soon enough.
    async fn backup(&self) {
        let (mut sound, mut suspects) = (BTreeSet::new(), BTreeSet::new());
        'refreshed: loop {
            let Contents { rows, mut history, mut tail, links } =
                self.sound_contents(&suspects).await;
            // A long layer fills packs in which it has no link.
            let linked = BTreeSet::from_iter(links.iter().map(|it| &it.object));
            tail.retain(|it| !linked.contains(&it.object));
            let older = history.len().saturating_sub(NEWEST_SEGMENTS);
            history[..older].rotate_left(self.start as usize % older.max(1));
            let mut parts = [
                Vec::from_iter(tail.chunk_by(|a, b| a.object == b.object).map(Vec::from)),
                Vec::from_iter(history.into_iter().map(|it| vec![it.runs, it.index])),
                Vec::from_iter(rows.into_iter().map(|it| vec![it])),
            ];
            while parts.iter().any(|it| !it.is_empty()) {
                for spans in Vec::from_iter(parts.iter_mut().filter_map(Vec::pop)) {
                    let name = spans[0].object.clone();
                    if sound.contains(&name) {
                        continue;
                    } else if self.is_sound(&spans).await {
                        sound.insert(name);
                    } else {
                        // It may only have been trimmed.
                        suspects = BTreeSet::from([name]);
                        continue 'refreshed;
                    }
                }
            }
            return;
        }
    }

    /// These spans are all of one object.
    async fn is_sound(&self, spans: &[Span]) -> bool {
        let object = get(&self.paced, &spans[0].object).await.ok().flatten();
        object.is_some_and(|object| spans.iter().all(|it| it.is_in(&object)))
    }

    /// The shard's parts, once readers can find them all, and none of the `suspects` among them is damaged.
    async fn sound_contents(&self, suspects: &BTreeSet<String>) -> Contents {
        let (service, shard) = (self.service, self.shard);
        loop {
            let head = service.until(|state| state.shard(shard).saved_head()).await;
            let name = match self.inspect(&head, suspects).await {
                Ok(contents) => return contents,
                Err(Error::Damaged(name)) => name,
                Err(_) => head.base.span.object.clone(),
            };
            let pack = service.change(|state| {
                // What an earlier base needed may have been trimmed.
                state
                    .shard(shard)
                    .track
                    .as_ref()
                    .filter(|it| it.base.as_ref() == Some(&head.base))?;
                let pack = state.cache.iter().find(|it| it.0 == name).map(|it| it.1.clone());
                if pack.is_some() {
                    state.note_damage(&name)
                } else {
                    state.give_up(shard, &name)
                }
                pack
            });
            if let Some(pack) = pack {
                // A line does not fail.
                put(&Line(service, self.target), &name, pack).await.ok();
            }
        }
    }

    async fn inspect(&self, head: &Head, suspects: &BTreeSet<String>) -> Result<Contents, Error> {
        let objects = BackgroundAccess::patient(self.service, self.target);
        let newest = heads::find(&objects, self.shard).await?;
        if let Some(name) = newest.lost {
            return Err(Error::Damaged(name));
        }
        let found = newest.found.filter(|it| it.rank() >= head.rank());
        let found = found.ok_or_else(|| Error::Damaged(crate::format::pointers(self.shard)))?;
        if found.lead != head.lead {
            // This node has yet to hear of its successor.
            return futures_util::future::pending().await;
        }
        let contents = Contents::of(&objects, head).await?;
        for span in Vec::from_iter(contents.spans().filter(|it| suspects.contains(&it.object))) {
            span.read(&objects).await?;
        }
        Ok(contents)
    }

    async fn waiting_history(&self) {
        let OldHistory { dropped, stored, .. } = self.old_state().await;
        for number in (dropped..stored).rev() {
            self.check_segment(number).await;
        }
    }

    async fn dropped_history(&self) {
        let dropped = self.old_state().await.dropped;
        for nth in 0..dropped {
            self.check_segment((self.start + nth) % dropped).await;
        }
    }

    /// Empty unless the shard's old history is in the target.
    async fn old_state(&self) -> OldHistory {
        let read = || self.service.read(self.shard, |_, kv| OldHistory::load(kv));
        let state = Some(self.service.patiently(read).await);
        let is_here = |it: &OldHistory| it.policy.iter().any(|it| it.place == self.target.place);
        state.filter(is_here).unwrap_or_default()
    }

    async fn segment(&self, number: u64) -> Option<OldSegment> {
        let read = || self.service.read(self.shard, move |_, kv| OldSegment::load(number, kv));
        self.service.patiently(read).await
    }

    async fn check_segment(&self, number: u64) {
        let (service, shard) = (self.service, self.shard);
        let Some(segment) = self.segment(number).await else { return };
        let name = segment.name(shard);
        let object = get(&self.paced, &name).await.ok().flatten();
        if object.is_some_and(|it| segment.is_content(&it)) {
            return service.change(|state| _ = state.shard(shard).lost.remove(&number));
        }
        // A step may be lost, and the segment may be dropped or abandoned meanwhile.
        let mut is_counted = service.state().shard(shard).lost.contains_key(&number);
        while self.segment(number).await.is_some_and(|it| it.id == segment.id) {
            if !std::mem::replace(&mut is_counted, true) {
                service.state().note_damage(&name);
            }
            let dropped = self.old_state().await.dropped;
            if number < dropped {
                return service.change(|state| _ = state.shard(shard).lost.insert(number, segment));
            } else if let Some(first) = self.segment(dropped).await
                && !service.take_step(shard, HistoryStep::Abandon(first.id)).await
            {
                service.sleep(service.config.pace.pack_ms).await;
            }
        }
    }

    /// Notices when lost history is back.
    async fn await_lost(&self) {
        let (service, shard) = (self.service, self.shard);
        loop {
            let wanted = |state: &mut super::State| {
                Some(Vec::from_iter(state.shard(shard).wanted().map(|it| *it.0)))
                    .filter(|it| !it.is_empty())
            };
            for number in service.until(wanted).await {
                self.check_segment(number).await;
            }
            let mended = service.until(|state| state.shard(shard).lost.is_empty().then_some(()));
            select(pin!(mended), pin!(service.sleep(RESTING_PACKS * service.config.pace.pack_ms)))
                .await;
        }
    }

    /// Reads the pieces that the shard takes the bucket to have.
    async fn files(&self) -> Option<()> {
        let (service, shard, mut position) = (self.service, self.shard, 0);
        let files = service.config.files.as_ref()?;
        let copied = service.patiently(|| service.copier(self.target, shard)).await?.position;
        while position < copied {
            let read = || service.config.runtime.file_log(shard, position);
            let page = Some(service.patiently(read).await).filter(|it| it.until > position)?;
            for event in page.events.iter().take((copied - position) as usize) {
                let FileEvent::Whole(upload) = event else { continue };
                for name in PieceName::all(shard, upload) {
                    if read_piece(&self.paced, &name).await.ok()?.is_some() {
                        continue;
                    } else if has(&self.paced, &loss_name(&name)).await.ok()? {
                        service.change(|state| state.shard(shard).lacked.insert(name));
                    } else {
                        service.state().note_damage(&piece_name(&name));
                        service.insist_on_piece(files, self.target, name).await;
                    }
                }
            }
            position = page.until;
        }
        Some(())
    }
}
