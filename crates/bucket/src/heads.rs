//! Finding how far a shard is backed up.

use lanternpost_replica::ShardId;

use crate::format::{self, Head, Lead, Pointer};
use crate::objects::{all, get, put};
use crate::receipts::{Newest, newest, put_with_receipt};
use crate::{Error, Objects};

/// The latest head of `shard`. Its writer may go on meanwhile.
pub(crate) async fn find(
    objects: &dyn Objects,
    shard: ShardId,
) -> Result<Newest<Option<Head>>, Error> {
    let folder = format::pointers(shard);
    let mut latest = newest(objects, &folder).await?;
    loop {
        let Some(name) = latest.found else { return Ok(Newest { found: None, lost: latest.lost }) };
        let Pointer { head, writer } = format::unseal(&name, get(objects, &name).await?)?;
        let pack = newest(objects, &format::packs(writer)).await?;
        let lost = latest.lost.or(pack.lost);
        if let Some(pack) = pack.found {
            let heads = format::end_of_pack(&pack, get(objects, &pack).await?)?.heads;
            let own = heads.into_iter().find(|it| it.0 == shard).map(|it| it.1);
            if let Some(mut later) = own.filter(|it| it.rank() > head.rank()) {
                // The pack may have been on its way during a fold, and its base is then trimmed.
                if later.lead == head.lead {
                    later.catch_up(&head.base);
                }
                return Ok(Newest { found: Some(later), lost });
            }
        }
        // A head leaves the packs once a pointer has it.
        latest = newest(objects, &folder).await?;
        if latest.found.as_ref() == Some(&name) {
            return Ok(Newest { found: Some(head), lost: latest.lost.or(lost) });
        }
    }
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
    put_with_receipt(objects, &name, format::seal(&name, pointer)).await
}
