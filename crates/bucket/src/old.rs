//! Objects of old history, on their way between two stores.

use bytes::Bytes;
use futures_executor::block_on;
use lanternpost_replica::ShardId;
use lanternpost_store::OldSegment;

use crate::objects::{all, get, has, put};
use crate::{Error, Objects};

/// Copies those that `to` lacks. It tries all, and returns the worst failure.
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
    worst(block_on(all(segments.iter().map(copy)))?).map(drop)
}

/// Reads them at `to`, and copies those that it can't give. It tries all, and returns the worst failure, or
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
    Ok(worst(block_on(all(segments.iter().map(mend)))?)?.into_iter().sum())
}

/// Reads them, and returns their size.
pub fn verify(shard: ShardId, segments: &[OldSegment], at: &dyn Objects) -> Result<u64, Error> {
    let size = |it| async move { read(shard, it, at).await.map(|it| it.len() as u64) };
    Ok(block_on(all(segments.iter().map(size)))?.iter().sum())
}

/// A failure of a store comes before damage, which a caller may go on from.
fn worst<T>(mut outcomes: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    outcomes.sort_by_key(|it| !matches!(it, Err(Error::Failed(_))));
    outcomes.into_iter().collect()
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
