//! Which cut is the latest. Eras and counts of commands decide that, and no clock does.

use std::collections::BTreeSet;

use futures_executor::block_on;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_backup::{LedgerId, Mark, Survey};
use lanternpost_replica::INDEX_ERA_SHIFT;
use lanternpost_wire::{ERA_SHIFT, era_rank};

use super::Cut;
use crate::format::{self, CUTS, Head};
use crate::objects::{AT_ONCE, all, ask, first, put};
use crate::receipts::{Newest, Series, put_receipt};
use crate::{Contents, Error, Objects, heads};

/// Orders two states of one shard. Each restore and each `trust-disk` begins an era, in which the count
/// of commands may be lower than before. The era's count is left to that of commands, which begins with
/// it, since a follower's folder also counts restores that it has no part in.
pub(super) fn rank(Head { lead, stamp, .. }: &Head) -> (u64, u64) {
    rank_of(lead.claim.era(), stamp.moment.commands)
}

pub(super) fn rank_of(era: u64, commands: u64) -> (u64, u64) {
    (era_rank(era) >> ERA_SHIFT, commands)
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

pub(super) fn cuts(objects: &dyn Objects) -> Series<'_, Cut> {
    Series { objects, folder: CUTS.into(), decode: format::unseal }
}

/// The latest sound cut that was copied to `objects` and ranks below `bound`, and the first name among those
/// that are lost. All are read, since the names that 0.6.0 gave them don't sort by rank.
pub(super) async fn latest_copied(
    objects: &dyn Objects,
    bound: Option<&Cut>,
) -> Result<Newest<Option<(String, Cut)>>, Error> {
    let (cuts, bound) = (&cuts(objects), bound.map(Cut::order));
    let read = |name: String| async move { cuts.read(&name).await.map(|cut| (name, cut)) };
    let mut reads = stream::iter(cuts.names().await?).map(read).buffered(AT_ONCE);
    let (mut found, mut lost) = (None::<(String, Cut)>, None);
    while let Some((name, cut)) = reads.try_next().await? {
        match cut {
            Some(cut) if bound.is_some_and(|it| cut.order() >= it) => {}
            Some(cut) if found.iter().all(|it| cut.order() > it.1.order()) => {
                found = Some((name, cut));
            }
            Some(_) => {}
            None => lost = lost.or(Some(name)),
        }
    }
    Ok(Newest { found, lost })
}

fn ledger_of<'a>(heads: impl IntoIterator<Item = &'a Head>) -> Option<LedgerId> {
    heads.into_iter().filter_map(|it| Some(it.stamp.ledger?.0)).max()
}

/// Which heads a restore takes, before it has read the ledger.
enum Latest {
    Copied(Cut),
    Nodes(Vec<Head>),
}

/// Also says why that lacks something which the store was given, if it does.
async fn choose(objects: &dyn Objects) -> Result<(Latest, Option<String>), Error> {
    let Newest { found: copied, lost: lost_cut } = latest_copied(objects, None).await?;
    let Newest { found: live, lost } =
        live_heads(objects, copied.as_ref().map(|it| it.1.shards().end)).await?;
    let pairs = || live.iter().zip(copied.iter().flat_map(|it| &it.1.heads));
    let ranks = || pairs().map(|(live, copied)| (live.as_ref().map(rank), Some(rank(copied))));
    let live_gains = ranks().any(|(live, copied)| live > copied);
    let copied_gains = ranks().any(|(live, copied)| copied > live);
    let is_finished = live.iter().all(Option::is_some);
    // A rehearsal has a later era than the live cluster, and does without its ledger.
    let ledger = ledger_of(live.iter().flatten());
    let is_foreign = copied_gains
        && copied.iter().any(|it| ledger_of(&it.1.heads) != ledger)
        && ledger.is_some()
        && Survey::of(&ask(objects, Mark::list()).await?).live() == ledger;
    let (latest, own_name, passed_over) = match copied {
        Some((name, cut)) if !is_finished || !live_gains && copied_gains && !is_foreign => {
            let why = "the nodes' own backup is further in some shards, but lacks others";
            let name = name.rsplit_once('-').map_or(&name[..], |it| it.0).to_owned();
            (Latest::Copied(cut), name, live_gains.then(|| why.to_owned()))
        }
        copied if is_finished => {
            let why = copied.filter(|_| copied_gains).map(|(name, _)| match is_foreign {
                true => format!("{name} is of a later cluster, which did without this ledger"),
                false => format!("{name}, which was copied there, is further in some shards"),
            });
            let heads = Vec::from_iter(live.into_iter().flatten());
            (Latest::Nodes(heads.clone()), Cut::of(heads).ranked_name(), why)
        }
        _ => {
            let unfinished = Error::Unfinished(live.iter().flatten().count());
            return Err(lost.or(lost_cut).map_or(unfinished, Error::Damaged));
        }
    };
    let lost = lost.or(lost_cut.filter(|name| *name < own_name));
    Ok((latest, lost.map(|name| Error::Damaged(name).to_string()).or(passed_over)))
}

impl Cut {
    /// The latest that `objects` hold, whether nodes have written it or it was copied there. If the newest
    /// pointer, pack or cut is lost, it is the state before that. See [`Cut::check_is_latest`].
    pub fn latest(objects: &dyn Objects) -> Result<Self, Error> {
        block_on(Self::find(objects))
    }

    /// The same, without blocking.
    pub async fn find(objects: &dyn Objects) -> Result<Self, Error> {
        let (mut cut, shortfall) = match choose(objects).await? {
            (Latest::Copied(cut), shortfall) => (cut, shortfall),
            (Latest::Nodes(heads), shortfall) => (Self::of_nodes(objects, heads).await?, shortfall),
        };
        cut.shortfall = shortfall.or(cut.shortfall);
        Ok(cut)
    }

    /// Why a cut that was copied to `objects` keeps a restore from simply taking the nodes' heads, if one does.
    pub(crate) async fn rival(objects: &dyn Objects) -> Result<Option<String>, Error> {
        if cuts(objects).names().await?.is_empty() {
            return Ok(None);
        }
        Ok(match choose(objects).await? {
            (Latest::Copied(_), _) => None,
            (Latest::Nodes(_), shortfall) => shortfall.filter(|it| it.contains(CUTS)),
        })
    }

    /// The first name among the cuts of `objects`, and all that the latest of them leads to.
    pub(crate) async fn needs_of_copied(
        objects: &dyn Objects,
    ) -> Result<(Option<String>, BTreeSet<String>), Error> {
        let (name, mut needs) = (first(objects, CUTS).await?, BTreeSet::new());
        let latest = latest_copied(objects, None).await?.found;
        for head in latest.map_or(Vec::new(), |it| it.1.heads) {
            let contents = Contents::of(objects, &head).await?;
            needs.extend(contents.spans().map(|it| it.object.clone()));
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
        put(objects, &name, format::seal(&name, self)).await?;
        ask(objects, put_receipt(&name, Default::default())).await.map(drop)
    }

    /// Orders the cuts of one cluster.
    pub(super) fn order(&self) -> (u64, u128, usize) {
        let era = self.heads.iter().map(|it| rank(it).0).max().unwrap_or(0);
        (era, self.heads.iter().map(|it| u128::from(rank(it).1)).sum(), self.later.len())
    }

    /// How its object's name begins. The latest sorts first, so a name still tells of a cut that is lost.
    fn ranked_name(&self) -> String {
        let (time, commands, later) = self.order();
        let count = self.heads.iter().map(|it| rank(it).1 >> INDEX_ERA_SHIFT).max().unwrap_or(0);
        let (era, later) = (time << ERA_SHIFT | count, later as u64);
        format!("{CUTS}{:016x}-{:016x}-{:032x}-{:016x}", !count, !era, !commands, !later)
    }
}
