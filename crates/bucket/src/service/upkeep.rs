//! What a node does for the bucket as a whole: it looks again at what it has stored, and trims.

use bytes::Bytes;
use lanternpost_files::PieceName;

use super::BucketService;
use super::backlog::State;
use super::line::BackgroundAccess;
use super::notes::Recent;
use super::site::Target;
use crate::format::FILES;
use crate::objects::read_range;
use crate::trimming::{Floors, Trimmed};

/// How many objects may wait to be looked at again. Earlier ones are left to the scrub.
const MOST_RECENT: usize = 4_096;

impl State {
    pub fn note_stored(&mut self, object: Recent) {
        if self.recent.len() == MOST_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(Recent { at_ms: self.time.steady_ms, ..object });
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
    pub(super) async fn look_again(&self, target: &Target) {
        let (background, settle_ms) =
            (BackgroundAccess::patient(self, target), self.config.pace.settle_ms);
        loop {
            let settled = |state: &mut State| {
                let now_ms = state.time.steady_ms;
                state.recent.pop_front_if(|it| now_ms >= it.at_ms + settle_ms)
            };
            let Recent { name, bytes, end, .. } = self.until(settled).await;
            let found = read_range(&background, &name, bytes - end.len() as u64..bytes).await;
            if found != Ok(Some(Bytes::from(end))) {
                self.store_again(target, name).await;
            }
        }
    }

    /// A piece is always needed. Anything else may have been trimmed, which only the shards can tell.
    async fn store_again(&self, target: &Target, name: String) {
        let piece = name.strip_prefix(FILES).and_then(PieceName::at);
        if let Some((files, piece)) = self.config.files.as_ref().zip(piece) {
            self.state().note_damage(&name);
            // The scrub tries again.
            self.copy_piece(files, target, piece).await.ok();
        } else {
            self.change(|state| {
                let led = state.shards.values_mut().filter(|it| it.leading.is_some());
                led.for_each(|it| _ = it.suspects.insert(name.clone()));
            });
        }
    }

    /// Trims the bucket whenever this node leads the first shard. It never ends.
    pub(super) async fn trim(&self, target: &Target) {
        let (background, mut trimmed) = (BackgroundAccess::brief(self, target), Trimmed::new());
        loop {
            let is_saved = |state: &mut State| state.shard(0).saved_head().map(drop);
            self.until(is_saved).await;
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
