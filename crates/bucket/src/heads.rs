//! Finding how far a shard is backed up.

use lanternpost_replica::ShardId;

use crate::format::{self, Head, Pointer};
use crate::objects::{first, get, put};
use crate::{Error, Objects};

/// The latest head of `shard`. Its writer may go on meanwhile.
pub(crate) async fn find(objects: &dyn Objects, shard: ShardId) -> Result<Option<Head>, Error> {
    let folder = format::pointers(shard);
    let mut latest = first(objects, &folder).await?;
    loop {
        let Some(name) = latest else { return Ok(None) };
        let Pointer { head, writer } = format::unseal(&name, get(objects, &name).await?)?;
        if let Some(pack) = first(objects, &format::packs(writer)).await? {
            let heads = format::heads_of_pack(&pack, get(objects, &pack).await?)?;
            let own = heads.into_iter().find(|it| it.0 == shard).map(|it| it.1);
            let rank = |it: &Head| (it.lead, it.stamp.moment.commands, it.base.until);
            if let Some(later) = own.filter(|it| rank(it) > rank(&head)) {
                return Ok(Some(later));
            }
        }
        // A head leaves the packs once a pointer has it.
        latest = first(objects, &folder).await?;
        if latest.as_ref() == Some(&name) {
            return Ok(Some(head));
        }
    }
}

pub(crate) async fn point(
    objects: &dyn Objects,
    shard: ShardId,
    pointer: &Pointer,
) -> Result<(), Error> {
    let name = format::pointer_name(shard, pointer);
    put(objects, &name, format::seal(&name, pointer)).await
}
