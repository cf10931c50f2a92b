//! Tells a path to the bucket that hangs from a store that is slow for every node.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use futures_util::future::{Either, select, select_all};

use crate::bucket_health::absent_piece;
use crate::service::RETRY_MS;
use crate::{Call, FileService, PieceName, Reply};

/// A request that takes this long has the path tested. So much later than a peer, a path counts as hung.
const LATE_MS: u64 = 1_000;
/// How many requests a test makes. A store may be late with some, whoever asks.
const PROBES: usize = 8;

impl FileService {
    /// Waits for a request, unless other nodes reach the bucket and this one does not. The failure
    /// then comes soon enough for a device to move to one of those.
    pub(crate) async fn with_bucket<T>(
        &self,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let hang = async {
            self.runtime.sleep(LATE_MS).await;
            self.change(|state| state.doubts_bucket_path = true);
            self.until(|state| state.bucket_path_hangs.then_some(())).await;
            Err(io::Error::other("other nodes reach the bucket, and this one does not"))
        };
        let answer = select(pin!(self.in_time(request)), pin!(hang)).await.factor_first().0?;
        let mut state = self.state();
        (state.has_bucket_answered, state.bucket_path_hangs) = (true, false);
        Ok(answer)
    }

    /// Asks the bucket for an object that it does not have, both from here and through each peer.
    pub(crate) async fn test_bucket_path(self: Arc<Self>) {
        let Some(bucket) = &self.config.bucket else { return };
        let name = absent_piece();
        loop {
            self.until(|state| std::mem::take(&mut state.doubts_bucket_path).then_some(())).await;
            self.state().has_bucket_answered = false;
            let any = async { select_all((0..PROBES).map(|_| bucket.get(name))).await.0 };
            let (own, theirs) = (pin!(self.in_time(any)), pin!(self.peer_reaches(name)));
            let is_late = matches!(select(own, theirs).await, Either::Right((true, _)));
            self.change(|state| {
                let hangs = is_late && !state.has_bucket_answered;
                state.bucket_path_hangs = hangs;
                state.doubts_bucket_path |= hangs;
            });
            self.runtime.sleep(RETRY_MS).await;
        }
    }

    /// Ends [`LATE_MS`] after a peer's prompt answer, if any gives one.
    async fn peer_reaches(&self, name: PieceName) -> bool {
        let Some(map) = self.map() else { return false };
        for (node, member) in &map.nodes {
            if *node != self.config.me
                && member.state.is_in_cluster()
                && let Some(Reply::Held(_)) =
                    self.within(LATE_MS, self.ask(*node, Call::Has(vec![name]))).await
            {
                self.runtime.sleep(LATE_MS).await;
                return true;
            }
        }
        false
    }
}
