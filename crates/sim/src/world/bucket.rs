//! A bucket that all nodes share.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt, pending, ready};
use lanternpost_crypto::Hash;
use lanternpost_files::{Bucket, PieceName};
use lanternpost_wire::NodeId;

/// A handle on a bucket.
#[derive(Clone, Debug, Default)]
pub struct SharedBucket(Arc<Mutex<BucketState>>);

/// What a bucket holds, and whom it refuses.
#[derive(Debug, Default)]
pub struct BucketState {
    /// Tells it from other buckets.
    pub address: u8,
    /// Its objects.
    pub objects: BTreeMap<PieceName, Bytes>,
    /// The nodes that can't use it.
    pub refused: BTreeSet<NodeId>,
    /// The nodes whose requests are never answered.
    pub hung: BTreeSet<NodeId>,
    /// How many of its next requests are never answered.
    pub ignores: usize,
    /// Whether it refuses every second request.
    pub is_throttled: bool,
    /// The objects that it lists, but fails to read.
    pub damaged: BTreeSet<PieceName>,
    /// Whether it fails every read, while it lists and takes objects.
    pub fails_reads: bool,
    requests: u64,
}

impl SharedBucket {
    /// For looking at it, or changing it.
    pub fn state(&self) -> MutexGuard<'_, BucketState> {
        self.0.lock().expect("nothing has panicked")
    }

    pub(super) fn path_from(&self, node: NodeId) -> Arc<dyn Bucket> {
        Arc::new(Path(self.clone(), node))
    }
}

struct Path(SharedBucket, NodeId);

impl Path {
    fn serve<T: Send + 'static>(
        &self,
        request: impl FnOnce(&mut BTreeMap<PieceName, Bytes>) -> T,
    ) -> BoxFuture<'_, io::Result<T>> {
        let mut state = self.0.state();
        if state.hung.contains(&self.1) || state.ignores > 0 {
            state.ignores = state.ignores.saturating_sub(1);
            return pending().boxed();
        }
        state.requests += 1;
        let refuses =
            state.refused.contains(&self.1) || state.is_throttled && state.requests % 2 == 1;
        let answer = (!refuses).then(|| request(&mut state.objects));
        ready(answer.ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }
}

impl Bucket for Path {
    fn address(&self) -> Hash {
        Hash([self.0.state().address; 32])
    }

    fn put(&self, name: PieceName, bytes: Bytes) -> BoxFuture<'_, io::Result<()>> {
        self.serve(|objects| drop(objects.insert(name, bytes)))
    }

    fn get(&self, name: PieceName) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        let fails_reads = self.0.state().fails_reads;
        if fails_reads || self.0.state().damaged.contains(&name) {
            return ready(Err(io::ErrorKind::UnexpectedEof.into())).boxed();
        }
        self.serve(|objects| objects.get(&name).cloned())
    }

    fn has(&self, name: PieceName) -> BoxFuture<'_, io::Result<bool>> {
        self.serve(|objects| objects.contains_key(&name))
    }

    fn delete(&self, name: PieceName) -> BoxFuture<'_, io::Result<()>> {
        self.serve(|objects| drop(objects.remove(&name)))
    }
}
