//! Finding how far a shard is backed up.

use lanternpost_replica::ShardId;

use crate::format::{self, Head, Lead, PackEnd, Pointer};
use crate::objects::{all, put};
use crate::receipts::{Newest, Reading, Series, put_receipt};
use crate::{Error, Objects};

pub(crate) fn pointers(objects: &dyn Objects, shard: ShardId) -> Series<'_, Pointer> {
    Series { objects, folder: format::pointers(shard), decode: format::unseal }
}

pub(crate) fn packs(objects: &dyn Objects, writer: u64) -> Series<'_, PackEnd> {
    Series { objects, folder: format::packs(writer), decode: format::end_of_pack }
}

/// The latest head of `shard` in objects that are sound. Its writer may go on meanwhile.
pub(crate) async fn find(
    objects: &dyn Objects,
    shard: ShardId,
) -> Result<Newest<Option<Head>>, Error> {
    latest(objects, shard, Reading::Objects).await
}

/// The latest head of `shard` that the store was given, even if only a receipt still tells of it. If
/// something is lost all the same, no one can tell how far the shard had come.
pub(crate) async fn furthest(
    objects: &dyn Objects,
    shard: ShardId,
) -> Result<Newest<Option<Head>>, Error> {
    latest(objects, shard, Reading::ObjectsOrReceipts).await
}

async fn latest(
    objects: &dyn Objects,
    shard: ShardId,
    reading: Reading,
) -> Result<Newest<Option<Head>>, Error> {
    let pointers = pointers(objects, shard);
    let mut latest = pointers.newest(reading).await?;
    loop {
        let Some((name, Pointer { head, writer })) = latest.found else {
            return Ok(Newest { found: None, lost: latest.lost });
        };
        let pack = packs(objects, writer).newest(reading).await?;
        let lost = latest.lost.or(pack.lost);
        if let Some(later) = pack.found.and_then(|(_, end)| later_head(end, shard, &head)) {
            return Ok(Newest { found: Some(later), lost });
        }
        // A head leaves the packs once a pointer has it.
        latest = pointers.newest(reading).await?;
        if latest.found.as_ref().is_some_and(|it| it.0 == name) {
            return Ok(Newest { found: Some(head), lost: latest.lost.or(lost) });
        }
    }
}

/// The shard's head in a pack, if that is later than the one in a pointer.
pub(crate) fn later_head(end: PackEnd, shard: ShardId, pointed: &Head) -> Option<Head> {
    let own = end.heads.into_iter().find(|it| it.0 == shard).map(|it| it.1);
    let mut later = own.filter(|it| it.rank() > pointed.rank())?;
    // The pack may have been on its way during a fold, and its base is then trimmed.
    if later.lead == pointed.lead {
        later.catch_up(&pointed.base);
    }
    Some(later)
}

/// Tells trimming of a leader that is about to look for the head, and of whose packs it will write.
pub(crate) async fn announce(
    objects: &dyn Objects,
    (shard, lead): (ShardId, Lead),
    writer: u64,
) -> Result<(), Error> {
    let names = [
        format!("{}{}", format::leads(shard), lead.reversed()),
        format!("{}{}", format::WRITERS, format::writer_name(writer)),
    ];
    all(Vec::from_iter(names.iter().map(|it| put(objects, it, Default::default())))).await.map(drop)
}

pub(crate) async fn point(
    objects: &dyn Objects,
    shard: ShardId,
    pointer: &Pointer,
) -> Result<(), Error> {
    let name = format::pointer_name(shard, pointer);
    let content = format::seal(&name, pointer);
    put(objects, &name, content.clone()).await?;
    objects.run(put_receipt(&name, content)).await.map(drop).map_err(Error::Failed)
}
