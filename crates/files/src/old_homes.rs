//! A home of 0.4.0 can't say whether it holds a shard, so it is asked for each piece.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use lanternpost_replica::{NodeId, ShardId};
use lanternpost_store::FileEvent;

use crate::service::{COPIES, Shown};
use crate::{Call, FileService, LogEnds, PieceName, Reply};

impl FileService {
    /// Whether this `run` of `home` has shown all that this node can give, up to these positions.
    pub(crate) async fn has_shown(&self, home: NodeId, run: u32, ends: LogEnds) -> bool {
        let asked = stream::iter(ends).map(|(shard, end)| self.ask_for_each(home, run, shard, end));
        asked.buffer_unordered(COPIES).all(|shown| std::future::ready(shown.is_some())).await
    }

    async fn ask_for_each(&self, home: NodeId, run: u32, shard: ShardId, end: u64) -> Option<()> {
        let key = (home, shard);
        loop {
            let after = self.shown(key, run, |it| it.until);
            if after >= end {
                return Some(());
            }
            let page = self.runtime.file_log(shard, after).await.filter(|it| it.until > after)?;
            for event in page.events {
                let FileEvent::Whole(upload) = event else { continue };
                for name in PieceName::all(shard, &upload) {
                    if !self.shown(key, run, |it| it.later.contains(&name)) {
                        self.is_no_worse_off(home, name).await.then_some(())?;
                        self.shown(key, run, |it| it.later.insert(name));
                    }
                }
            }
            self.shown(key, run, |it| (it.until, it.later) = (page.until, BTreeSet::new()));
        }
    }

    fn shown<T>(&self, key: (NodeId, ShardId), run: u32, edit: impl FnOnce(&mut Shown) -> T) -> T {
        let mut state = self.state();
        let shown = state.shown.entry(key).or_default();
        if shown.run != run {
            *shown = Shown { run, ..Shown::default() };
        }
        edit(shown)
    }

    async fn is_no_worse_off(&self, home: NodeId, name: PieceName) -> bool {
        if self.ask(home, Call::Has(vec![name])).await == Reply::Held(vec![true]) {
            return true;
        }
        // Only this call makes it look in its bucket.
        match self.ask(home, Call::Get(name)).await {
            Reply::Piece(_) => true,
            Reply::Missing => {
                self.ask(home, Call::Seek(name)).await;
                self.answer(Call::Get(name)).await == Reply::Missing
            }
            // A home that is down fails too, and so does this node once the whole bucket is down.
            Reply::Failed if self.counts_as_lost(name) => {
                self.ask(home, Call::Has(Vec::new())).await == Reply::Held(Vec::new())
                    && self.answer(Call::Get(name)).await == Reply::Failed
            }
            _ => false,
        }
    }

    fn counts_as_lost(&self, name: PieceName) -> bool {
        self.state().homes.get(&name.shard).is_some_and(|it| it.lost.contains_key(&name))
    }
}
