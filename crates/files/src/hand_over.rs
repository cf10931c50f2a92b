//! A node that is no longer a shard's home deletes each piece once all the homes have a sound copy.
//!
//! So a shard's move waits for no piece, and a piece never has fewer copies for it. A node that is
//! being drained passes over full homes, if a majority has the piece or it has given its own copy to another.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use lanternpost_replica::{ClusterMap, NodeState, ShardId};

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
            let turn = async {
                let names = self.in_time(self.on_disk(move |disk| disk.oldest(shard))).await?;
                if !names.is_empty() {
                    return self.give_up(shard, names, &map).await;
                }
                self.state().strays.retain(|it, count| (*it, *count) != (shard, reasons));
                Ok(true)
            };
            let has_progressed = turn.await;
            match &has_progressed {
                Ok(_) => self.state().hand_over_errors.remove(&shard),
                Err(error) => self.state().hand_over_errors.insert(shard, error.to_string()),
            };
            if !matches!(has_progressed, Ok(true)) {
                self.runtime.sleep(RETRY_MS).await;
            }
        }
    }

    /// Returns whether any of the pieces was deleted. An error is this node's disk's.
    async fn give_up(
        &self,
        shard: ShardId,
        names: Vec<PieceName>,
        map: &ClusterMap,
    ) -> io::Result<bool> {
        let give = |name| async move { (name, self.give(name, map).await) };
        let tries: Vec<_> = stream::iter(names).map(give).buffer_unordered(COPIES).collect().await;
        let given =
            Vec::from_iter(tries.iter().filter(|it| matches!(it.1, Ok(true))).map(|it| it.0));
        if given.is_empty() {
            return tries.into_iter().map(|it| it.1).find(Result::is_err).unwrap_or(Ok(false));
        }
        let _saving = self.saving.lock().await;
        {
            let mut state = self.state();
            if state.map.as_ref().is_none_or(|it| it.version != map.version) {
                return Ok(false);
            }
            state.deleting = Some(shard);
            state.given_to.retain(|name, _| !given.contains(name));
        }
        let delete = move |disk: &dyn PieceDisk| {
            if disk.progress(shard) != Progress::default() {
                disk.save_progress(shard, Progress::default())?;
            }
            given.iter().try_for_each(|name| disk.delete(name))
        };
        let deleted = self.on_disk(delete).await;
        self.change(|state| state.deleting = None);
        deleted.map(|()| true)
    }

    /// Returns whether this node's copy may go. A damaged one is of no use to anyone.
    async fn give(&self, name: PieceName, map: &ClusterMap) -> io::Result<bool> {
        let read = || self.in_time(self.on_own_disk(name));
        if let Some(bucket) = &self.config.bucket {
            let Some(bytes) = read().await? else { return Ok(true) };
            let warn = |error: &_| tracing::warn!(%error, "a piece can't be moved to the bucket");
            return Ok(self.in_time(bucket.put(name, bytes)).await.inspect_err(warn).is_ok());
        }
        let homes = map.placement.get(usize::from(name.shard));
        let Some(homes) = homes.filter(|it| !it.contains(&self.config.me)) else {
            return Ok(false);
        };
        let (mut copies, mut is_replaced) = (0, false);
        for &home in homes {
            let keeps = || self.ask(home, Call::Keeps(name, map.version));
            let mut reply = keeps().await;
            if reply == Reply::Missing {
                let Some(bytes) = read().await? else { return Ok(true) };
                self.pace_copy(bytes.len()).await;
                match self.ask(home, Call::Put(name, bytes)).await {
                    Reply::Full if self.is_leaving(map) => continue,
                    Reply::Done => _ = self.state().given_to.insert(name, home),
                    _ => {}
                }
                reply = keeps().await;
            }
            if reply != Reply::Done {
                return Ok(false);
            }
            copies += 1;
            is_replaced |= self.state().given_to.get(&name) == Some(&home);
        }
        Ok(is_replaced || 2 * copies > homes.len())
    }

    fn is_leaving(&self, map: &ClusterMap) -> bool {
        map.nodes.get(&self.config.me).is_some_and(|me| me.state == NodeState::Draining)
    }
}
