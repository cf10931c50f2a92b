//! A node that is no longer a shard's home deletes each piece once all the homes have a sound copy.
//!
//! So a shard's move waits for no piece, and a piece never has fewer copies for it.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use lanternpost_replica::{ClusterMap, ShardId};

use crate::service::{COPIES, RETRY_MS, State, in_turn};
use crate::{Call, FileService, PieceDisk, PieceName, Progress, Reply};

impl FileService {
    pub(crate) async fn hand_over(self: Arc<Self>) {
        let mut last = 0;
        loop {
            let next = |state: &mut State| {
                let (shard, reasons) = in_turn(&state.strays, last).next()?;
                Some((shard, *reasons, state.map.clone()?))
            };
            let (shard, reasons, map) = self.until(next).await;
            last = shard;
            let has_progressed = match self.on_disk(move |disk| disk.oldest(shard)).await {
                Ok(names) if names.is_empty() => {
                    self.state().strays.retain(|it, count| (*it, *count) != (shard, reasons));
                    true
                }
                Ok(names) => self.give_up(shard, names, &map).await,
                Err(_) => false,
            };
            if !has_progressed {
                self.runtime.sleep(RETRY_MS).await;
            }
        }
    }

    /// Returns whether any of the pieces was deleted.
    async fn give_up(&self, shard: ShardId, names: Vec<PieceName>, map: &ClusterMap) -> bool {
        let give = |name| async move { self.give(name, map).await.map(|()| name) };
        let given: Vec<_> = stream::iter(names).map(give).buffer_unordered(COPIES).collect().await;
        let given = Vec::from_iter(given.into_iter().flatten());
        let _saving = self.saving.lock().await;
        {
            let mut state = self.state();
            if given.is_empty() || state.map.as_ref().is_none_or(|it| it.version != map.version) {
                return false;
            }
            state.deleting = Some(shard);
        }
        let delete = move |disk: &dyn PieceDisk| {
            if disk.progress(shard) != Progress::default() {
                disk.save_progress(shard, Progress::default())?;
            }
            given.iter().try_for_each(|name| disk.delete(name))
        };
        let deleted = self.on_disk(delete).await;
        self.change(|state| state.deleting = None);
        deleted.is_ok()
    }

    /// `None` if this node's copy is still needed. A damaged one is of no use to anyone.
    async fn give(&self, name: PieceName, map: &ClusterMap) -> Option<()> {
        if let Some(bucket) = &self.config.bucket {
            let Some(bytes) = self.on_own_disk(name).await.ok()? else { return Some(()) };
            return self.in_time(bucket.put(name, bytes)).await.ok();
        }
        let homes = map.placement.get(usize::from(name.shard));
        for &home in homes.filter(|homes| !homes.is_empty() && !homes.contains(&self.config.me))? {
            let keeps = || self.ask(home, Call::Keeps(name, map.version));
            let mut reply = keeps().await;
            if reply == Reply::Missing {
                let Some(bytes) = self.on_own_disk(name).await.ok()? else { return Some(()) };
                self.pace_copy(bytes.len()).await;
                self.ask(home, Call::Put(name, bytes)).await;
                reply = keeps().await;
            }
            (reply == Reply::Done).then_some(())?;
        }
        Some(())
    }
}
