//! Which cut is the latest. Eras and counts of commands decide that, and no clock does.

use std::collections::BTreeSet;

use futures_executor::block_on;
use lanternpost_replica::INDEX_ERA_SHIFT;
use lanternpost_wire::era_rank;

use super::Cut;
use crate::format::{self, CUTS, Head};
use crate::objects::{all, first, get};
use crate::receipts::{Newest, newest, put_with_receipt};
use crate::{Contents, Error, Objects, heads};

/// Orders two states of one shard. A count of commands begins with the count of its era.
fn rank(Head { stamp, .. }: &Head) -> (u64, u64, u64) {
    (stamp.moment.commands >> INDEX_ERA_SHIFT, era_rank(stamp.era), stamp.moment.commands)
}

/// The head that nodes have written of each shard. The count of `shards` may be unknown.
pub(super) async fn live_heads(
    objects: &dyn Objects,
    shards: Option<u16>,
) -> Result<Newest<Vec<Option<Head>>>, Error> {
    let first = heads::find(objects, 0).await?;
    let shards = first.found.as_ref().map(|it| it.stamp.shards).or(shards).unwrap_or(1);
    let others = all(Vec::from_iter((1..shards).map(|shard| heads::find(objects, shard)))).await?;
    let (found, lost): (Vec<_>, Vec<_>) =
        [first].into_iter().chain(others).map(|it| (it.found, it.lost)).unzip();
    Ok(Newest { found, lost: lost.into_iter().flatten().next() })
}

impl Cut {
    /// The latest that `objects` hold, whether nodes have written it or it was copied there.
    /// See [`Cut::check_is_latest`].
    pub fn latest(objects: &dyn Objects) -> Result<Self, Error> {
        block_on(Self::find(objects))
    }

    /// The same, without blocking.
    pub async fn find(objects: &dyn Objects) -> Result<Self, Error> {
        let Newest { found: name, lost: lost_cut } = newest(objects, CUTS).await?;
        let copied: Option<Self> = match name {
            Some(name) => Some(format::unseal(&name, get(objects, &name).await?)?),
            None => None,
        };
        let Newest { found: live, lost } =
            live_heads(objects, copied.as_ref().map(|it| it.shards().end)).await?;
        let pairs = || live.iter().zip(copied.iter().flat_map(|it| &it.heads));
        let ranks = || pairs().map(|(live, copied)| (live.as_ref().map(rank), Some(rank(copied))));
        let live_gains = ranks().filter(|(live, copied)| live > copied).count();
        let copied_gains = ranks().filter(|(live, copied)| copied > live).count();
        let is_finished = live.iter().all(Option::is_some);
        let (mut cut, passed_over) = match copied {
            Some(copied) if !is_finished || live_gains == 0 && copied_gains > 0 => {
                let why = "the nodes' own backup is further in some shards, but lacks others";
                (copied, (live_gains > 0).then_some(why))
            }
            _ if is_finished => {
                let why =
                    "a backup that was copied there is further in some shards, but not in all";
                let cut = Self::of_nodes(objects, live.into_iter().flatten().collect()).await?;
                (cut, (copied_gains > 0).then_some(why))
            }
            _ => {
                let unfinished = Error::Unfinished(live.iter().flatten().count());
                return Err(lost.or(lost_cut).map_or(unfinished, Error::Damaged));
            }
        };
        let lost = lost.or(lost_cut.filter(|name| *name < cut.ranked_name()));
        let lost = lost.map(|name| format!("the object {name} is missing"));
        cut.shortfall = lost.or(passed_over.map(Into::into)).or(cut.shortfall);
        Ok(cut)
    }

    /// The name of the latest that was copied to `objects`, and those of all that it leads to.
    pub(crate) async fn needs_of_copied(
        objects: &dyn Objects,
    ) -> Result<(Option<String>, BTreeSet<String>), Error> {
        let (name, mut needs) = (first(objects, CUTS).await?, BTreeSet::new());
        if let Some(name) = &name {
            let cut: Self = format::unseal(name, get(objects, name).await?)?;
            for head in &cut.heads {
                let contents = Contents::of(objects, head).await?;
                needs.extend(contents.spans().map(|it| it.object.clone()));
            }
        }
        Ok((name, needs))
    }

    /// Fails if its store was given later messages than it has.
    pub fn check_is_latest(&self) -> Result<(), Error> {
        self.shortfall.clone().map_or(Ok(()), |why| Err(Error::Short(why)))
    }

    /// Adds it to the cuts of `objects`, which must have all that it names.
    pub(super) async fn save(&self, objects: &dyn Objects) -> Result<(), Error> {
        let name = format!("{}-{:.16}", self.ranked_name(), self.id());
        put_with_receipt(objects, &name, format::seal(&name, self)).await
    }

    /// How its object's name begins. The latest sorts first.
    pub(super) fn ranked_name(&self) -> String {
        let (count, era, _) = self.heads.iter().map(rank).max().unwrap_or_default();
        let commands: u128 = self.heads.iter().map(|it| u128::from(rank(it).2)).sum();
        let later = self.later.len() as u64;
        format!("{CUTS}{:016x}-{:016x}-{:032x}-{:016x}", !count, !era, !commands, !later)
    }
}
