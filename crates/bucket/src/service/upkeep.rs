//! What a node does for the bucket as a whole: it looks again at what it has stored, and trims.

use bytes::Bytes;
use lanternpost_files::PieceName;
use lanternpost_replica::ShardId;

use super::BucketService;
use super::backlog::State;
use super::line::BackgroundAccess;
use super::notes::Recent;
use super::site::Target;
use crate::format::FILES;
use crate::objects::read_range;
use crate::trimming::{Floors, Trimmed};
use crate::{Cut, addresses};

/// How many objects may wait to be looked at again. Earlier ones are left to the scrub.
const MOST_RECENT: usize = 4_096;

impl State {
    pub fn note_stored(&mut self, object: Recent) {
        if self.recent.len() == MOST_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(Recent { at_ms: self.time.steady_ms, ..object });
    }

    /// Has a shard copied again, without an object that is lost.
    pub fn give_up(&mut self, shard: ShardId, name: &str) {
        self.note_damage(name);
        self.shard(shard).spoil(name.into());
        // Readers go by the newest pack, which may be what is lost.
        self.needs_pack = true;
    }

    /// Has each shard that the node leads check whether it needs this object.
    fn suspect(&mut self, name: &str) {
        let led = self.shards.values_mut().filter(|it| it.leading.is_some());
        led.for_each(|it| _ = it.suspects.insert(name.into()));
    }

    fn note_relapse(&mut self, name: &str) {
        self.relapses += 1;
        self.suspect(name);
    }

    pub fn note_damage(&mut self, name: &str) {
        // Several shards may miss one pack at once.
        let found = Some((name.to_owned(), self.time.steady_ms));
        if std::mem::replace(&mut self.last_damage, found) != self.last_damage {
            tracing::warn!("the object {name} in the bucket is lost or damaged");
            self.upkeep.damaged += 1;
        }
    }
}

impl BucketService {
    /// Notices what a power cut of the store has taken. It never ends.
    ///
    /// A store may also go back further, as in a failover. So the last object that was found sound is looked at
    /// as often, and always before a later one takes its place.
    pub(super) async fn look_again(&self, target: &Target) {
        let (background, settle_ms) =
            (BackgroundAccess::patient(self, target), self.config.pace.settle_ms);
        let mut last_sound = None::<Recent>;
        loop {
            let settled = |state: &mut State| {
                let now_ms = state.time.steady_ms;
                let is_due = |it: &mut Recent| now_ms >= it.at_ms + settle_ms;
                let old = last_sound.take_if(is_due).map(|it| (it, true));
                old.or_else(|| state.recent.pop_front_if(is_due).map(|it| (it, false)))
            };
            let (object, was_sound) = self.until(settled).await;
            let (Recent { name, bytes, end, .. }, now_ms) = (&object, self.state().time.steady_ms);
            let found = read_range(&background, name, bytes - end.len() as u64..*bytes).await;
            if found == Ok(Some(Bytes::copy_from_slice(end))) {
                let at_ms = last_sound.as_ref().map_or(now_ms, |it| it.at_ms);
                last_sound = Some(Recent { at_ms, ..object });
            } else {
                if was_sound {
                    self.change(|state| state.note_relapse(name));
                }
                self.store_again(target, object.name).await;
            }
        }
    }

    /// A piece is always needed. Anything else may have been trimmed, which only the shards can tell.
    async fn store_again(&self, target: &Target, name: String) {
        let piece = name.strip_prefix(FILES).and_then(PieceName::at);
        if let Some((files, piece)) = self.config.files.as_ref().zip(piece) {
            self.state().note_damage(&name);
            self.insist_on_piece(files, target, piece).await;
        } else {
            self.change(|state| state.suspect(&name));
        }
    }

    /// Tells the status if a copied cut would make a restore refuse, while this node leads the first shard. It
    /// never ends.
    pub(super) async fn look_for_rivals(&self, target: &Target) {
        let (background, pace) = (BackgroundAccess::patient(self, target), &self.config.pace);
        loop {
            self.until(|state| state.shard(0).saved_head().map(drop)).await;
            // A first copy that has not ended shows in the status anyway.
            let rival = Cut::rival(&background).await.ok().flatten();
            let rest_ms = if rival.is_some() { 5 * pace.pack_ms } else { pace.trim_ms };
            self.state().upkeep.rival = rival;
            self.sleep(rest_ms.max(pace.pack_ms)).await;
        }
    }

    /// Keeps the bucket's list of the nodes, while this node leads the first shard. It never ends.
    pub(super) async fn note_addresses(&self, target: &Target) {
        let (background, pace) = (BackgroundAccess::brief(self, target), &self.config.pace);
        loop {
            self.until(|state| state.shard(0).leading.map(drop)).await;
            let known = self.patiently(|| self.addresses()).await;
            // A key that can't delete shows in the trimming.
            let is_noted = addresses::note(&background, known.0, &known.1).await.is_ok();
            let change = async {
                while self.addresses().await.is_none_or(|it| it == known) {
                    self.sleep(pace.pack_ms).await;
                }
            };
            let rest_ms = if is_noted { pace.trim_ms.max(pace.settle_ms) } else { pace.settle_ms };
            self.within(rest_ms, change).await;
        }
    }

    /// Trims the bucket whenever this node leads the first shard. It never ends.
    pub(super) async fn trim(&self, target: &Target) {
        let (background, mut trimmed) = (BackgroundAccess::brief(self, target), Trimmed::new());
        loop {
            // Freeing room must need no write.
            self.until(|state| state.shard(0).leading.map(drop)).await;
            let floors = Floors::find(&background, target.shards).await;
            // By then the store has synced the pointers, and a reader that could store no hold has had its time.
            self.sleep(self.config.pace.trim_ms).await;
            let now_ms = self.state().time.unix_ms;
            let outcome = async { floors?.trim(&background, now_ms, &mut trimmed).await }.await;
            let upkeep = &mut self.state().upkeep;
            upkeep.deleted += outcome.as_ref().unwrap_or(&0);
            upkeep.untrimmed = outcome.err().map(|it| it.to_string());
        }
    }
}
