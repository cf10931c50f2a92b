//! Deleting what no head can lead to any more. It needs nothing but the bucket, so it is safe on any node,
//! however stale. `scripts/models/README.md` has the rule, and what goes wrong without each part of it.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_backup::Op;
use lanternpost_replica::ShardId;

use crate::format::{self, CUTS, Head, PARTS, Pointer, WRITERS};
use crate::objects::{all, ask, first, get, list};
use crate::receipts::RECEIPTS;
use crate::{Contents, Cut, Error, Objects};

const HOLDS: &str = "backup/holds/";
/// A store refuses requests from a clock that is a quarter of an hour off, so all agree on this.
const HOLD_MS: u64 = 7 * 24 * 3_600_000;

/// Keeps a bucket from being trimmed, for a week or until it is ended. It comes before the cut is found.
pub struct Hold(String);

impl Hold {
    /// One from this Unix time. No other may have the same `nonce`.
    pub fn new(now_ms: u64, nonce: u64) -> Self {
        Self(format!("{HOLDS}{now_ms:016x}-{nonce:016x}"))
    }

    /// Puts it in force.
    pub fn begin(&self) -> Op {
        Op::Put { name: self.0.clone(), bytes: Default::default() }
    }

    /// Ends it.
    pub fn end(&self) -> Op {
        Op::Delete { name: self.0.clone() }
    }
}

/// A pointer that every later leader of its shard will see, or one that follows from it.
struct Floor {
    name: String,
    head: Head,
}

/// What a bucket could do without at one time.
pub(crate) struct Floors {
    /// Each writer's newest pack, from before the pointers were read.
    packs: BTreeMap<String, String>,
    shards: BTreeMap<ShardId, Floor>,
}

/// For each shard, the copy behind which nothing is left to delete.
pub(crate) type Trimmed = BTreeMap<ShardId, u64>;

struct Trim<'a> {
    objects: &'a dyn Objects,
    /// The latest cut that was copied there, and all that it needs.
    cut: (Option<String>, BTreeSet<String>),
    deleted: u64,
}

impl Floors {
    pub async fn find(objects: &dyn Objects, shards: u16) -> Result<Self, Error> {
        let newest = |writer: String| async move {
            let folder = format::packs_of(&writer);
            Ok(first(objects, &folder).await?.map(|name| (folder, name)))
        };
        let writers = list(objects, WRITERS, "").await?;
        let packs = all(Vec::from_iter(writers.into_iter().map(newest))).await?;
        let floors = all(Vec::from_iter((0..shards).map(|it| floor(objects, it)))).await?;
        Ok(Self {
            packs: packs.into_iter().flatten().collect(),
            shards: (0..).zip(floors).filter_map(|(shard, it)| Some((shard, it?))).collect(),
        })
    }

    /// Returns how many objects it has deleted, which is none while a reader holds the bucket.
    pub async fn trim(
        mut self,
        objects: &dyn Objects,
        now_ms: u64,
        trimmed: &mut Trimmed,
    ) -> Result<u64, Error> {
        let mut trim = Trim { objects, cut: Cut::needs_of_copied(objects).await?, deleted: 0 };
        let mut holds = list(objects, HOLDS, "").await?;
        let oldest = format!("{:016x}", now_ms.saturating_sub(HOLD_MS));
        if holds.extract_if(.., |it| *it >= oldest).count() > 0 {
            return Ok(0);
        }
        trim.delete(HOLDS, holds).await?;
        for (shard, floor) in std::mem::take(&mut self.shards) {
            match trim.shard(shard, &floor, trimmed).await {
                Ok(()) => _ = self.shards.insert(shard, floor),
                // Its leader will copy the shard anew. Until then, what came before is all that is left.
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        for (folder, newest) in &self.packs {
            self.trim_packs(&mut trim, folder, &newest[folder.len()..]).await?;
        }
        Ok(trim.deleted)
    }

    /// A pack says how far it and all before it reach, so those that are folded come first. The newest
    /// stays, since readers look there for heads.
    async fn trim_packs(
        &self,
        trim: &mut Trim<'_>,
        folder: &str,
        newest: &str,
    ) -> Result<(), Error> {
        let mut names = list(trim.objects, folder, newest).await?;
        let (mut kept, mut most) = (0, names.len());
        while kept < most {
            let middle = (kept + most) / 2;
            let name = format!("{folder}{}", names[middle]);
            let is_folded = |(shard, until): &(ShardId, u64)| {
                self.shards.get(shard).is_some_and(|it| it.head.base.until >= *until)
            };
            match format::end_of_pack(&name, get(trim.objects, &name).await?) {
                Ok(end) if end.reach.iter().all(is_folded) => most = middle,
                // One that is damaged goes with a later one.
                _ => kept = middle + 1,
            }
        }
        let last_kept = kept.checked_sub(1).map_or(newest, |at| &names[at]).to_owned();
        trim.delete(folder, names.split_off(kept)).await?;
        trim.delete_after(&format!("{RECEIPTS}{folder}"), &last_kept).await
    }
}

/// `None` if the newest pointer is damaged, or a later leader may have read an earlier one.
async fn floor(objects: &dyn Objects, shard: ShardId) -> Result<Option<Floor>, Error> {
    let Some(name) = first(objects, &format::pointers(shard)).await? else { return Ok(None) };
    let Ok(Pointer { head, .. }) = format::unseal(&name, get(objects, &name).await?) else {
        return Ok(None);
    };
    let own = format!("{}{}", format::leads(shard), head.lead.reversed());
    let is_last = first(objects, &format::leads(shard)).await?.is_none_or(|it| it >= own);
    Ok(is_last.then_some(Floor { name, head }))
}

impl Trim<'_> {
    /// It deletes nothing unless it has just read the floor.
    async fn shard(
        &mut self,
        shard: ShardId,
        Floor { name, head }: &Floor,
        trimmed: &mut Trimmed,
    ) -> Result<(), Error> {
        // A store that does not sync may have lost these since.
        format::unseal::<Pointer>(name, get(self.objects, name).await?)?;
        head.base.span.read(self.objects).await?;
        let copy = head.base.serial - u64::from(head.base.folds);
        let contents = match trimmed.get(&shard) == Some(&copy) {
            true => None,
            false => Some(Contents::of_base(self.objects, &head.base.span).await?),
        };
        let folder = format::pointers(shard);
        self.delete_after(&folder, &name[folder.len()..]).await?;
        self.delete_after(&format!("{RECEIPTS}{folder}"), &name[folder.len()..]).await?;
        self.delete_after(&format::leads(shard), &head.lead.reversed()).await?;
        let Some(contents) = contents else { return Ok(()) };
        let needed = BTreeSet::from_iter(contents.spans().map(|it| it.object.as_str()));
        let bound = head.lead.at(head.base.until);
        for folder in PARTS.map(|kind| format::parts(kind, shard)) {
            let mut names = list(self.objects, &folder, "").await?;
            names.retain(|it| {
                *it < bound
                    && !format::is_imported(it)
                    && !needed.contains(format!("{folder}{it}").as_str())
            });
            self.delete(&folder, names).await?;
        }
        trimmed.insert(shard, copy);
        Ok(())
    }

    async fn delete_after(&mut self, folder: &str, kept: &str) -> Result<(), Error> {
        self.delete(folder, list(self.objects, folder, kept).await?).await
    }

    async fn delete(&mut self, folder: &str, names: Vec<String>) -> Result<(), Error> {
        let names = names.into_iter().map(|it| format!("{folder}{it}"));
        let names = Vec::from_iter(names.filter(|it| !self.cut.1.contains(it)));
        if !names.is_empty() && first(self.objects, CUTS).await? != self.cut.0 {
            return Err(Error::Failed("a backup has just been copied to the bucket".into()));
        }
        let objects = self.objects;
        let deletes = names.into_iter().map(move |name| ask(objects, Op::Delete { name }));
        self.deleted += all(deletes).await?.len() as u64;
        Ok(())
    }
}
