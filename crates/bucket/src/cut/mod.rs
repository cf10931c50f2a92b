//! One state of the whole cluster: a head of each shard, and the ledger's records that came after.

mod checking;
mod choosing;
mod copying;
mod extent;
mod falling_back;
mod importing;
mod restoring;

use lanternpost_backup::{Chain, History, LedgerId, Place, Reading};
use lanternpost_cbor as cbor;
use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_replica::ShardId;
use lanternpost_store::Tier;
use lanternpost_wire::{Version, era_rank};
use minicbor::{Decode, Encode};

pub use self::checking::{Findings, Scope};
pub use self::extent::Extent;
pub use self::importing::Import;
pub use self::restoring::Share;
use crate::format::{Files, Head};
use crate::objects::{Span, all, ask, get, hash};
use crate::{Error, Objects};

/// Busy shards that keep up are written within this time of each other.
const QUIET_MS: u64 = 2_000;

/// What a restore loads. It names each byte of that by a hash, so every node gets the same.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cut {
    /// One for each shard.
    #[n(0)]
    heads: Vec<Head>,
    /// What makes the heads fit together without a live ledger.
    #[n(1)]
    later: Vec<LaterRecord>,
    /// Commands for shards that a follower had left behind.
    #[n(2)]
    causes: Vec<Cause>,
    /// The certificate of the cluster's authority. A bucket is known by the cluster's key instead.
    #[n(3)]
    pub authority: Option<String>,
    /// A shard whose part of the ledger lacks records that it has applied, or is damaged.
    #[n(4)]
    pub damaged_ledger: Option<ShardId>,
    /// Why it lacks messages that its store was given. A copy keeps this.
    #[n(5)]
    shortfall: Option<String>,
}

/// A record of a ledger, of which the rows from `tier` on count.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct LaterRecord {
    #[n(0)]
    shard: ShardId,
    #[n(1)]
    content: Span,
    #[n(2)]
    tier: Tier,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct Cause {
    #[n(0)]
    shard: ShardId,
    #[cbor(n(1), with = "cbor::bytes")]
    command: bytes::Bytes,
}

impl Cut {
    /// After the messages of `heads` it reads groups, then accounts and then names, so that nothing lacks what it rests on.
    async fn of_nodes(objects: &dyn Objects, heads: Vec<Head>) -> Result<Self, Error> {
        let mut cut = Self::of(heads);
        let Some(ledger) = cut.heads.iter().filter_map(|it| Some(it.stamp.ledger?.0)).max() else {
            return Ok(cut);
        };
        let mut listings = Vec::new();
        for tier in [Tier::Groups, Tier::Accounts, Tier::Names] {
            let lists = cut.shards().map(|shard| cut.list(objects, Chain { ledger, shard }));
            listings.push((tier, all(Vec::from_iter(lists)).await?));
        }
        let reads = cut.shards().map(|shard| {
            let own = listings.iter().map(|(tier, all)| (*tier, all[usize::from(shard)].clone()));
            cut.read_later(objects, Chain { ledger, shard }, own.collect())
        });
        for (shard, later) in (0..).zip(all(Vec::from_iter(reads)).await?) {
            cut.damaged_ledger = cut.damaged_ledger.or(later.is_none().then_some(shard));
            cut.later.extend(later.unwrap_or_default());
        }
        if sabotage::broken(Rule::L13) {
            cut.heads =
                choosing::live_heads(objects, None).await?.found.into_iter().flatten().collect();
        }
        Ok(cut)
    }

    fn of(heads: Vec<Head>) -> Self {
        Self {
            heads,
            later: Vec::new(),
            causes: Vec::new(),
            authority: None,
            damaged_ledger: None,
            shortfall: None,
        }
    }

    /// The first record of `chain` that its shard has not applied, if it follows that ledger.
    fn next(&self, chain: Chain) -> Option<Place> {
        self.head(chain.shard).stamp.ledger.filter(|it| it.0 == chain.ledger).map(|it| it.1)
    }

    /// `None` if the chain is damaged.
    async fn list(&self, objects: &dyn Objects, chain: Chain) -> Result<Option<History>, Error> {
        let mut reading = Reading::new(chain, self.next(chain));
        loop {
            match reading.handle(ask(objects, reading.op()).await?) {
                Ok(None) => {}
                found => return Ok(found.ok().flatten().map(|it| it.history)),
            }
        }
    }

    /// Each record counts for the first tier whose listing has it. `None` if the chain is damaged.
    async fn read_later(
        &self,
        objects: &dyn Objects,
        chain: Chain,
        listings: Vec<(Tier, Option<History>)>,
    ) -> Result<Option<Vec<LaterRecord>>, Error> {
        let Some((_, Some(last))) = listings.last() else { return Ok(None) };
        let mut later = Vec::new();
        for place in last.places(self.next(chain)) {
            let after = Place { number: place.number + 1, ..place };
            let has = |it: &&(Tier, Option<History>)| it.1.iter().any(|it| it.reaches(after));
            let tier = listings.iter().find(has).map_or(Tier::Names, |it| it.0);
            let (name, shard) = (place.name(chain), chain.shard);
            let object = get(objects, &name).await?.unwrap_or_default();
            let Ok(content) = lanternpost_backup::check(&name, Some(object.clone())) else {
                return Ok(None);
            };
            let content = Span::of(&name, object.len() - content.len(), &content);
            later.push(LaterRecord { shard, content, tier });
        }
        Ok(Some(later))
    }

    fn head(&self, shard: ShardId) -> &Head {
        &self.heads[usize::from(shard)]
    }

    /// The cluster's shards.
    pub fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.heads.len() as ShardId
    }

    /// What a token carries.
    pub fn encode(&self) -> Vec<u8> {
        cbor::to_vec(self)
    }

    /// The inverse of [`Cut::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        cbor::from_slice(bytes).ok()
    }

    /// A name that no other cut has.
    pub fn id(&self) -> String {
        hash(&self.encode()).to_string()
    }

    /// A Unix time until which it has all of every shard, or 0 if none is known. An idle shard writes
    /// nothing, so it looks like one that is behind.
    pub fn taken_at_ms(&self) -> u64 {
        self.heads.iter().map(|it| it.stamp.at_ms).min().unwrap_or(0)
    }

    /// Whether nodes have written its heads, each at a time of its own.
    pub fn is_of_nodes(&self) -> bool {
        self.heads.iter().any(|it| it.lead.term > 0)
    }

    /// The shards that were last written well before some other.
    pub fn quiet_shards(&self) -> Vec<ShardId> {
        let last_ms = self.heads.iter().map(|it| it.stamp.at_ms).max().unwrap_or(0);
        self.shards().filter(|it| last_ms - self.head(*it).stamp.at_ms > QUIET_MS).collect()
    }

    /// The version that a program must speak to restore it, if it says.
    pub fn active_version(&self) -> Option<Version> {
        self.heads.iter().filter_map(|it| it.stamp.version).max()
    }

    /// The era in which its cluster was founded or restored.
    pub fn era(&self) -> u64 {
        self.heads.iter().map(|it| it.stamp.era).max_by_key(|it| era_rank(*it)).unwrap_or(0)
    }

    /// The era that all its shards have reached, and the latest that any has.
    pub fn eras(&self) -> (u64, u64) {
        let claims = || self.heads.iter().map(|it| it.lead.claim);
        (claims().min().unwrap_or_default().era(), claims().max().unwrap_or_default().era())
    }

    /// How many commands its shards have applied in their eras. This orders two cuts of one era.
    pub fn commands(&self) -> u64 {
        let in_era = (1 << lanternpost_replica::INDEX_ERA_SHIFT) - 1;
        self.heads.iter().map(|it| it.stamp.moment.commands & in_era).sum()
    }

    /// Whether some shard's first copying of files had not ended.
    pub fn lacks_files(&self) -> bool {
        self.heads.iter().any(|it| it.stamp.files == Files::Copying)
    }

    /// The last record that each shard has applied.
    pub fn last_records(&self) -> Vec<(Chain, Place)> {
        let last = |(shard, head): (ShardId, &Head)| {
            let (ledger, next): (LedgerId, Place) = head.stamp.ledger?;
            Some((Chain { ledger, shard }, Place { number: next.number.checked_sub(1)?, ..next }))
        };
        (0..).zip(&self.heads).filter_map(last).collect()
    }
}
