//! Finding how far a shard is backed up.

use lanternpost_replica::ShardId;

use crate::format::{self, Head, Pointer};
use crate::objects::get;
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
            let heads = format::heads_of_pack(&pack, get(objects, &pack).await?)?;
            let own = heads.into_iter().find(|it| it.0 == shard).map(|it| it.1);
            let rank = |it: &Head| (it.lead, it.stamp.moment.commands, it.base.until);
            if let Some(later) = own.filter(|it| rank(it) > rank(&head)) {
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

pub(crate) async fn point(
    objects: &dyn Objects,
    shard: ShardId,
    pointer: &Pointer,
) -> Result<(), Error> {
    let name = format::pointer_name(shard, pointer);
    put_with_receipt(objects, &name, format::seal(&name, pointer)).await
}
