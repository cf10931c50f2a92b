//! What a backup's folder holds: copies of the shards, how far their logs go, and a cut.

use std::collections::BTreeSet;

use lanternpost_replica::{Entries, Position, ShardId};
use lanternpost_store::Moment;
use lanternpost_wire::{ERA_SHIFT, LogHash, Version};
use serde::{Deserialize, Serialize};

use super::{ConsistentCut, Pin, Point, hash_commands};

/// What a backup's folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Drawn when the folder was made.
    pub folder: u64,
    /// The era in which the cluster was founded.
    pub era: u64,
    /// How many copies have been begun.
    pub copies: u64,
    /// For each shard, the copies whose logs are being fetched, oldest first. It has two while a
    /// fresh copy is on its way into a cut.
    pub heads: Vec<Vec<Head>>,
    /// The size of all commands ever added to the log.
    pub(super) log_bytes: u64,
    /// What a restore would give.
    pub cut: Option<ConsistentCut>,
    /// The highest active version that a node has named. Nothing in the cut is newer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub active_version: Option<Version>,
    /// The highest era that `trust-disk` has begun since. A restore counts on from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trusted_era: Option<u64>,
}

/// A copy of one shard, and its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The copy's number.
    pub copy: u64,
    /// Its size, once it is whole.
    pub(super) bytes: Option<u64>,
    /// [`Catalog::log_bytes`] when it began.
    began_at_bytes: u64,
    pub(super) from: Position,
    pub(super) last: Position,
    /// The running hash of the commands up to `last`.
    pub(super) hash: LogHash,
    /// The last entry at which a replica had the same hash. What follows may be of another log.
    pub(super) checked: u64,
    /// Where the shard stood at `last` and at `checked`, unless the copy is from before shards had trails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) moments: Option<(Moment, Moment)>,
}

/// How much is logged after a copy before a fresh one is due. A fresh copy adds only what is new, and
/// frees the log, which every node of a restore must read whole.
#[derive(Clone, Copy, Debug)]
pub struct LogLimit {
    /// The log may grow to this size, however small the copies are.
    pub least_bytes: u64,
    /// It may grow to the size of all copies, divided by this.
    pub part_of_copies: u64,
}

impl Default for LogLimit {
    fn default() -> Self {
        Self { least_bytes: 256 << 20, part_of_copies: 64 }
    }
}

impl Catalog {
    /// An empty folder's.
    pub fn new(folder: u64, era: u64, shards: u16) -> Self {
        let heads = vec![Vec::new(); shards.into()];
        Self {
            folder,
            era,
            copies: 0,
            heads,
            log_bytes: 0,
            cut: None,
            active_version: None,
            trusted_era: None,
        }
    }

    /// The era that the whole cut has reached. A backup hears of one before it has any of its entries.
    pub fn era_of_cut(&self) -> u64 {
        let Some(heard) = self.trusted_era else { return self.era };
        let points = self.cut.iter().flat_map(|cut| &cut.points).filter(|it| it.term.is_some());
        match points.map(|point| point.end().era_time_s()).min() {
            Some(None) => self.era,
            // Terms don't tell an era's count, so this is the highest that it can have.
            Some(Some(time_s)) if time_s < heard as u32 => {
                (heard >> ERA_SHIFT).saturating_sub(1) << ERA_SHIFT | u64::from(time_s)
            }
            _ => heard,
        }
    }

    /// How many shards have a whole copy.
    pub fn copied(&self) -> usize {
        self.heads.iter().filter(|heads| heads.iter().any(|head| head.bytes.is_some())).count()
    }

    /// The numbers of the copies that are still needed.
    pub fn needed(&self) -> BTreeSet<u64> {
        let points = self.cut.iter().flat_map(|cut| &cut.points).map(|point| point.copy);
        self.heads.iter().flatten().map(|head| head.copy).chain(points).collect()
    }

    pub(super) fn head(&mut self, shard: ShardId, copy: u64) -> Option<&mut Head> {
        self.heads.get_mut(usize::from(shard))?.iter_mut().find(|head| head.copy == copy)
    }

    /// Where the cut passes through `shard`.
    pub(super) fn point(&self, shard: ShardId) -> Option<Point> {
        self.cut.as_ref()?.points.get(usize::from(shard)).copied()
    }

    pub(super) fn begin(&mut self, shard: ShardId, copy: u64, Pin { at, moment, .. }: Pin) {
        let (bytes, began_at_bytes, checked) = (None, self.log_bytes, at.index);
        let (hash, moments) = (moment.hash, Some((moment, moment)));
        let head = Head { copy, bytes, began_at_bytes, from: at, last: at, hash, checked, moments };
        self.heads[usize::from(shard)].push(head);
    }

    /// Adds `entries` to a copy's log, if they are its next, and says so.
    pub(super) fn extend(&mut self, shard: ShardId, copy: u64, entries: &Entries) -> bool {
        let Some(head) = self.head(shard, copy).filter(|head| head.last == entries.after) else {
            return false;
        };
        (head.last, head.hash) = (entries.last, hash_commands(head.hash, &entries.commands));
        if let Some((last, _)) = &mut head.moments {
            *last =
                Moment { commands: last.commands + entries.commands.len() as u64, hash: head.hash };
        }
        self.log_bytes += entries.commands.iter().map(|it| it.len() as u64).sum::<u64>();
        true
    }

    /// Keeps `cut`, and gives up the copies that are older than its own.
    pub(super) fn set_cut(&mut self, cut: ConsistentCut) {
        for (heads, point) in self.heads.iter_mut().zip(&cut.points) {
            heads.retain(|head| head.copy >= point.copy);
        }
        self.cut = Some(cut);
    }

    /// The shards that are due a fresh copy, oldest first.
    pub(super) fn outgrown(&self, limit: LogLimit) -> Vec<ShardId> {
        let copied: Option<u64> = self.heads.iter().map(|heads| heads.first()?.bytes).sum();
        let Some(most_bytes) = copied.map(|it| limit.least_bytes.max(it / limit.part_of_copies))
        else {
            return Vec::new();
        };
        let due = (0..).zip(&self.heads).filter_map(|(shard, heads)| match heads[..] {
            [head] if self.log_bytes - head.began_at_bytes > most_bytes => Some((head.copy, shard)),
            _ => None,
        });
        due.collect::<BTreeSet<_>>().into_iter().map(|(_, shard)| shard).collect()
    }
}
