//! Following a shard's layers without a round trip for each.
//!
//! Each link names the one before, and there may be hundreds. But they lie in their writer's packs, which are
//! numbered. So whole packs are fetched ahead, once for all the shards that are in them.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use lanternpost_backup::{Op, Reply};

use crate::bases::OBJECT_BYTES;
use crate::format::{Head, earlier_packs};
use crate::objects::Span;
use crate::{Contents, Error, Objects};

/// So many packs are fetched ahead at most, and fewer if they fill an object.
const MOST_AHEAD: usize = 32;
/// About how much of the packs is kept.
const KEPT_BYTES: usize = 128 << 20;
/// Writes up to this size stay with their shard's [`Contents`], since a request for them would be all wait.
const SMALL_BYTES: u64 = 16 << 10;
/// How much of those a shard keeps.
const SHARD_BYTES: u64 = 4 << 20;

/// `None` if the store has not given it.
type Pack<'a> = Shared<BoxFuture<'a, Option<Bytes>>>;

/// A store, for one reading.
pub(crate) struct ReadAhead<'a> {
    objects: &'a dyn Objects,
    packs: Mutex<Packs<'a>>,
}

#[derive(Default)]
struct Packs<'a> {
    by_name: HashMap<String, Pack<'a>>,
    /// Oldest first, each with its likely size.
    order: VecDeque<(String, usize)>,
    bytes: usize,
}

impl<'a> ReadAhead<'a> {
    pub fn of(objects: &'a dyn Objects) -> Self {
        Self { objects, packs: Mutex::default() }
    }

    pub async fn contents(&self, head: &Head) -> Result<Contents, Error> {
        let mut room_bytes = SHARD_BYTES;
        let keep = |span: &mut Span| {
            let pack = self.packs().by_name.get(&span.object).and_then(|it| it.peek()?.clone());
            if let Some(pack) = pack.filter(|_| span.bytes <= SMALL_BYTES.min(room_bytes)) {
                room_bytes -= span.bytes;
                span.keep_from(&pack);
            }
        };
        Contents::seeing_writes(self, head, keep).await
    }

    fn packs(&self) -> MutexGuard<'_, Packs<'a>> {
        self.packs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn fetch(&self, name: String, likely_bytes: usize) -> Pack<'a> {
        let Packs { by_name, order, bytes } = &mut *self.packs();
        let begin = |name: &String| {
            order.push_back((name.clone(), likely_bytes));
            *bytes += likely_bytes;
            let found = |it| if let Ok(Reply::Object(pack)) = it { pack } else { None };
            self.objects.run(Op::Get { name: name.clone() }).map(found).boxed().shared()
        };
        let pack = by_name.entry(name).or_insert_with_key(begin).clone();
        while let Some((name, size)) = order.pop_front_if(|_| *bytes > KEPT_BYTES) {
            by_name.remove(&name);
            *bytes -= size;
        }
        pack
    }

    /// `None` unless `op` reads from a pack, and that could be read whole.
    async fn read_in_pack(&self, op: &Op) -> Option<Bytes> {
        let Op::Read { name, start, end } = op else { return None };
        let earlier = earlier_packs(name)?;
        let pack = self.fetch(name.clone(), OBJECT_BYTES).await?;
        let ahead = (OBJECT_BYTES / pack.len().max(1)).clamp(1, MOST_AHEAD);
        earlier.take(ahead).for_each(|name| drop(self.fetch(name, pack.len())));
        Some(pack.slice_ref(pack.get(*start as usize..*end as usize)?))
    }
}

impl Objects for ReadAhead<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        async move {
            match self.read_in_pack(&op).await {
                Some(bytes) => Ok(Reply::Object(Some(bytes))),
                None => self.objects.run(op).await,
            }
        }
        .boxed()
    }
}
