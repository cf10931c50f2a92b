//! Each replica's latest writes, and how far the bucket has them.
//!
//! Followers keep a few seconds too, so that a new leader can go on from the last one's head.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_files::PieceName;
use lanternpost_node::Time;
use lanternpost_replica::ShardId;
use lanternpost_store::OldSegment;

use super::kept::{Batch, Kept};
use super::notes::Recent;
use super::site::{Leading, Look, Opening};
use super::{BucketStatus, Pace, Upkeep};
use crate::format::{BaseLink, Files, Head, Lead, Stamp};
use crate::objects::Span;

/// For how many packs' time a replica keeps writes that the bucket may have already.
const KEPT_PACKS: u64 = 15;
/// How many of a shard's lost segments are asked for at once.
const MOST_WANTED: usize = 16;

#[derive(Default)]
pub(super) struct State {
    pub shards: BTreeMap<ShardId, Backlog>,
    /// That of the last look.
    pub time: Time,
    /// The latest packs, oldest first.
    pub cache: VecDeque<(String, Bytes)>,
    /// The size of all packs so far.
    pub packed_bytes: u64,
    /// How many tracks and segments have been begun.
    begun: u64,
    /// Where each shard's layers end in all packs so far, stored or not.
    pub reach: BTreeMap<ShardId, u64>,
    /// Whether a pack is due even if no shard has news.
    pub needs_pack: bool,
    /// What has yet to be looked at again, oldest first.
    pub recent: VecDeque<Recent>,
    /// How often the store has lost an object that it had had time to sync.
    pub relapses: u64,
    pub upkeep: Upkeep,
    pub last_damage: Option<(String, u64)>,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The writes of the replica that leads, if the node has that.
    pub kept: Kept,
    /// Those of a second replica, which it has while lanes change.
    spare: Kept,
    /// As of the last look.
    pub leading: Option<Leading>,
    pub opening: Option<Opening>,
    pub track: Option<Track>,
    /// Whether further history is about to leave the disks.
    pub is_dropping: bool,
    /// The latest head that a pack has, until a pointer has it too.
    pub unpointed: Option<Head>,
    /// Objects that may be its own, and may be lost.
    pub suspects: BTreeSet<String>,
    /// Those that are, until a copy has done without them.
    pub spoiled: BTreeSet<String>,
    /// Its lost segments of old history, by number.
    pub lost: BTreeMap<u64, OldSegment>,
    /// The pieces that the bucket lacks, since no node that answered had them.
    pub lacked: BTreeSet<PieceName>,
    /// When the last look was whose writes a restore would have.
    saved_ms: Option<u64>,
    /// The Unix time of the last look at which the shard had no later writes anywhere, or 0.
    current_unix_ms: u64,
}

/// The unbroken layers that a leader writes.
pub(super) struct Track {
    pub id: u64,
    pub lead: Lead,
    /// Where they end, and the last look that found the shard there.
    pub stamp: Stamp,
    pub seen_ms: Option<u64>,
    pub tail: Option<Span>,
    /// Where logs end in the base that it began with, as far as its first layer would repeat that.
    pub held: Arc<BTreeMap<u64, u64>>,
    /// `None` while the shard is being copied.
    pub base: Option<BaseLink>,
    /// The number of the base in the last pointer that leads readers to this writer.
    pub pointed_at: Option<u64>,
    /// The latest state of which a pack or a pointer has a head.
    pub published: Option<Stamp>,
    /// [`State::packed_bytes`] at the last fold.
    pub folded_at_bytes: u64,
}

impl Track {
    pub fn end(&self) -> u64 {
        self.stamp.moment.commands
    }

    /// The head that it has once its layers end with `tail`, at `stamp`.
    pub fn head_at(&self, stamp: Stamp, tail: Option<Span>) -> Option<Head> {
        let base = self.base.clone().filter(|it| it.until <= stamp.moment.commands)?;
        Some(Head { lead: self.lead, stamp, base, tail })
    }

    pub fn head(&self) -> Option<Head> {
        self.head_at(self.stamp, self.tail.clone())
    }
}

impl Backlog {
    pub fn lead(&self) -> Option<Lead> {
        self.leading.map(|it| it.lead)
    }

    pub fn track(&mut self, id: u64) -> Option<&mut Track> {
        self.track.as_mut().filter(|it| it.id == id)
    }

    /// Notes that readers can find `head`, or will once a pointer names this writer.
    pub fn publish(&mut self, id: u64, head: &Head) {
        if let Some(track) = self.track(id)
            && track.published.is_none_or(|it| it.moment.commands <= head.stamp.moment.commands)
        {
            track.published = Some(head.stamp);
        }
        self.note_saved();
    }

    /// Whether a third of the history that `base` leads to has moved off the disks, which a restore need not read.
    pub fn has_shed(&self, base: &BaseLink) -> bool {
        let moved_bytes = self.leading.map_or(0, |it| it.moved_bytes);
        !self.is_dropping && moved_bytes.saturating_sub(base.moved_bytes) > base.history_bytes / 3
    }

    /// The track's head, while readers find that.
    pub fn saved_head(&self) -> Option<Head> {
        let track = self.track.as_ref().filter(|it| it.published == Some(it.stamp))?;
        track.head().filter(|it| track.pointed_at == Some(it.base.serial))
    }

    /// Has the shard copied again, without this object.
    pub fn spoil(&mut self, name: String) {
        (self.track, self.saved_ms) = (None, None);
        self.spoiled.insert(name);
    }

    pub fn wanted(&self) -> impl Iterator<Item = (&u64, &OldSegment)> {
        self.lost.iter().take(MOST_WANTED)
    }

    pub fn forget_progress(&mut self) {
        (self.suspects, self.spoiled, self.lost, self.lacked) = Default::default();
        (self.track, self.saved_ms, self.is_dropping) = (None, None, false);
    }

    fn note_saved(&mut self) {
        let is_saved = |it: &&Track| it.pointed_at.is_some() && it.published == Some(it.stamp);
        self.saved_ms =
            self.saved_ms.max(self.track.as_ref().filter(is_saved).and_then(|it| it.seen_ms));
    }

    /// Takes the looks at its replicas on this node, of which the first counts.
    fn take(&mut self, looks: Vec<Look>, now_ms: u64) {
        let mut looks = looks.into_iter();
        let Some(Look { lane, writes, mut leading, opening, is_current, .. }) = looks.next() else {
            return (self.leading, self.opening, self.track) = (None, None, None);
        };
        if lane != self.kept.lane {
            std::mem::swap(&mut self.kept, &mut self.spare);
            self.track = None;
        }
        match looks.next() {
            Some(Look { lane, writes, .. }) => {
                let writes = writes.into();
                self.spare
                    .push(lane, Batch { writes, stamp: None, at_ms: now_ms, current_ms: None });
            }
            None => self.spare = Kept::default(),
        }
        match &mut leading {
            Some(it) if is_current => self.current_unix_ms = it.stamp.at_ms,
            Some(it) => it.stamp.at_ms = self.current_unix_ms,
            None => {}
        }
        (self.leading, self.opening) = (leading, opening);
        let (stamp, lead) = (leading.map(|it| it.stamp), self.lead());
        self.track.take_if(|it| Some(it.lead) != lead);
        let current_ms = is_current.then_some(now_ms);
        if let Some(track) = self.track.as_mut().filter(|it| it.end() == writes.until) {
            track.seen_ms = track.seen_ms.max(current_ms);
        }
        self.kept.push(lane, Batch { writes: writes.into(), stamp, at_ms: now_ms, current_ms });
        self.note_saved();
    }

    fn bytes(&self) -> usize {
        self.kept.bytes() + self.spare.bytes()
    }

    fn drop_oldest(&mut self) {
        if self.spare.batches.is_empty() { &mut self.kept } else { &mut self.spare }.drop_oldest();
    }

    /// A leader that has yet to find the bucket's head keeps all that it can.
    fn trim(&mut self, before_ms: u64) {
        let needed_after = match (&self.track, self.leading) {
            (Some(track), _) => track.end(),
            (None, Some(_)) => self.kept.reach,
            (None, None) => u64::MAX,
        };
        self.kept.trim(before_ms, needed_after);
        self.spare.trim(before_ms, u64::MAX);
    }
}

impl State {
    pub fn shard(&mut self, shard: ShardId) -> &mut Backlog {
        self.shards.entry(shard).or_default()
    }

    pub fn next_number(&mut self) -> u64 {
        self.begun += 1;
        self.begun
    }

    /// Takes a look at all the node's replicas.
    pub fn take(&mut self, time: Time, mut looks: Vec<Look>, pace: &Pace) {
        self.time = time;
        looks.sort_by_key(|it| (std::cmp::Reverse(it.writes.term), it.lane));
        let mut by_shard = BTreeMap::from_iter(self.shards.keys().map(|it| (*it, Vec::new())));
        looks.into_iter().for_each(|look| by_shard.entry(look.shard).or_default().push(look));
        for (shard, looks) in by_shard {
            self.shard(shard).take(looks, time.steady_ms);
        }
        let before_ms = time.steady_ms.saturating_sub(KEPT_PACKS * pace.pack_ms);
        self.shards.values_mut().for_each(|it| it.trim(before_ms));
        let mut sizes = BTreeMap::from_iter(self.shards.iter().map(|(id, it)| (*id, it.bytes())));
        while sizes.values().sum::<usize>() > pace.backlog_bytes
            && let Some((shard, bytes)) = sizes.iter_mut().max_by_key(|it| *it.1)
        {
            self.shard(*shard).drop_oldest();
            *bytes = self.shard(*shard).bytes();
        }
        for backlog in self.shards.values_mut() {
            backlog.track.take_if(|it| it.end() < backlog.kept.reach);
        }
    }

    /// Begins a shard's layers at `head`, if the backlog reaches that far back, or else at the last look.
    pub fn begin_track(&mut self, shard: ShardId, head: Option<&Head>) -> Option<u64> {
        let (id, folded_at_bytes) = (self.next_number(), self.packed_bytes);
        let backlog = self.shard(shard);
        let Leading { lead, stamp: now, .. } = backlog.leading?;
        let stamp = head.map_or(now, |it| it.stamp);
        backlog.track = (stamp.moment.commands >= backlog.kept.reach).then(|| Track {
            id,
            lead,
            stamp,
            seen_ms: backlog
                .kept
                .batches
                .back()
                .filter(|_| stamp.moment == now.moment)
                .and_then(|it| it.current_ms),
            tail: head.and_then(|it| it.tail.clone()),
            base: head.map(|it| it.base.clone()),
            held: Arc::default(),
            pointed_at: None,
            published: None,
            folded_at_bytes,
        });
        backlog.track.as_ref().map(|_| id)
    }

    pub fn status(&self, now_ms: u64) -> BucketStatus {
        let mut status = BucketStatus { upkeep: self.upkeep.clone(), ..BucketStatus::default() };
        status.upkeep.rival.take_if(|_| self.shards.get(&0).is_none_or(|it| it.leading.is_none()));
        for (shard, backlog) in &self.shards {
            let Some(Leading { stamp, .. }) = backlog.leading else { continue };
            let Upkeep { mending, lost, wanted, .. } = &mut status.upkeep;
            mending.extend((!backlog.spoiled.is_empty()).then_some(shard));
            wanted.extend(backlog.wanted().map(|it| (*shard, *it.1)));
            *lost += backlog.lost.len();
            match backlog.saved_ms.filter(|_| stamp.files != Files::Copying) {
                Some(at_ms) => _ = status.ages_ms.insert(*shard, now_ms.saturating_sub(at_ms)),
                None => status.uncopied.push(*shard),
            }
        }
        status
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_replica::Tapped;
    use lanternpost_store::Moment;

    use super::*;

    /// A look at the replica of shard 0 in `lane`, which leads if it has a `term`.
    fn look(lane: u8, (since, until): (u64, u64), term: Option<u64>) -> Look {
        let mut writes = Tapped::default();
        (writes.since, writes.until, writes.term) = (since, until, term);
        let (moment, files) = (Moment { commands: until, ..Moment::default() }, Files::None);
        let stamp =
            Stamp { moment, ledger: None, version: None, era: 0, shards: 1, at_ms: 0, files };
        let leading = term.map(|term| Leading {
            lead: Lead { claim: Default::default(), term },
            stamp,
            file_log_end: 0,
            history_wait_ms: None,
            moved_bytes: 0,
            round: 0,
        });
        Look { shard: 0, lane, writes, leading, opening: None, is_current: true }
    }

    #[test]
    fn a_second_replica_on_the_node_neither_ends_the_track_nor_continues_its_writes() {
        for (first, second) in [(0, 1), (1, 0)] {
            let mut state = State::default();
            let take =
                |state: &mut State, looks| state.take(Time::default(), looks, &Pace::default());
            take(&mut state, vec![look(first, (0, 5), Some(1))]);
            let id = state.begin_track(0, None).unwrap();
            take(&mut state, vec![look(first, (5, 8), Some(1)), look(second, (3, 6), None)]);
            take(&mut state, vec![look(second, (6, 9), None), look(first, (8, 9), Some(1))]);
            assert!(state.shard(0).track(id).is_some());
            assert_eq!(state.shard(0).kept.reach, 0);

            take(&mut state, vec![look(first, (9, 10), None), look(second, (9, 10), Some(2))]);
            let backlog = state.shard(0);
            let ends = Vec::from_iter(backlog.kept.batches.iter().map(|it| it.writes.until));
            assert_eq!((backlog.lead().map(|it| it.term), ends), (Some(2), vec![6, 9, 10]));
        }
    }
}
