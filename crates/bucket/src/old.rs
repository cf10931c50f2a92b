//! Objects of old history, on their way between two stores.

use bytes::Bytes;
use futures_executor::block_on;
use lanternpost_replica::ShardId;
use lanternpost_store::OldSegment;

use crate::objects::{all, get, has, put};
use crate::{Error, Objects};

/// Copies those that `to` lacks. It tries all, and returns the first failure.
pub fn copy(
    shard: ShardId,
    segments: &[OldSegment],
    from: &dyn Objects,
    to: &dyn Objects,
) -> Result<(), Error> {
    let copy = |segment| async move {
        match has(to, &OldSegment::name(segment, shard)).await? {
            true => Ok(Ok(())),
            false => Ok(store(shard, segment, from, to).await),
        }
    };
    block_on(all(segments.iter().map(copy)))?.into_iter().collect()
}

/// Reads them at `to`, and copies those that it can't give. It tries all, and returns the first failure, or
/// else how many it has copied.
pub fn mend(
    shard: ShardId,
    segments: &[OldSegment],
    from: &dyn Objects,
    to: &dyn Objects,
) -> Result<usize, Error> {
    let mend = |segment| async move {
        match read(shard, segment, to).await {
            Ok(_) => Ok(Ok(0)),
            Err(_) => Ok(store(shard, segment, from, to).await.map(|()| 1)),
        }
    };
    block_on(all(segments.iter().map(mend)))?.into_iter().sum()
}

/// Reads them, and returns their size.
pub fn verify(shard: ShardId, segments: &[OldSegment], at: &dyn Objects) -> Result<u64, Error> {
    let size = |it| async move { read(shard, it, at).await.map(|it| it.len() as u64) };
    Ok(block_on(all(segments.iter().map(size)))?.iter().sum())
}

async fn store(
    shard: ShardId,
    segment: &OldSegment,
    from: &dyn Objects,
    to: &dyn Objects,
) -> Result<(), Error> {
    put(to, &segment.name(shard), read(shard, segment, from).await?).await
}

async fn read(shard: ShardId, segment: &OldSegment, at: &dyn Objects) -> Result<Bytes, Error> {
    let name = segment.name(shard);
    get(at, &name).await?.filter(|it| segment.is_content(it)).ok_or(Error::Damaged(name))
}
