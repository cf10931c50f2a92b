//! A cut through a backup's logs, and the replay of those logs up to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_replica::{DiskError, Entries, Position, Restore, ShardId};
use lanternpost_store::{Mend, Moment, Placed, Shard, Tier};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::Later;

/// Part of one shard's log, as a backup keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Stretch {
    /// The shard.
    #[n(0)]
    pub shard: ShardId,
    /// The number of the copy whose log it continues.
    #[n(1)]
    pub copy: u64,
    /// The entries.
    #[n(2)]
    pub entries: Entries,
}

/// A state of the whole cluster that can be restored. Its shards need not be of one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsistentCut {
    /// One for each shard.
    pub points: Vec<Point>,
    /// The shards that had no leader, so that their last entries may be missing.
    pub behind: Vec<ShardId>,
    /// Set by a follower of 0.5.0 that saw every shard stop. That was a guess, so the operator's commands
    /// clear it. Only the simulator sets it, for a restore whose quarantine has ended too early.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_followed: bool,
}

/// Where a cut passes through one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// The number of the copy to start from.
    pub copy: u64,
    /// The last entry that the copy reflects.
    pub from: Position,
    /// The last entry to apply.
    pub until: u64,
    /// Where the messages ended in the latest cut in which no shard was behind.
    pub whole_until: u64,
    /// Where the shard stood at `until`, unless its copy is from before shards had trails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moment: Option<Moment>,
    /// The term of the entry `until`, unless the cut is from before cuts had terms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<u64>,
    /// How much of the log fits the other shards without a ledger. All of it does in a cut by markers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tiers: Option<Tiers>,
}

/// Two earlier ends of a shard's log. Every shard's `messages` was noted before any shard's
/// `accounts`, and every `accounts` before any [`Point::until`], where the names end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiers {
    /// The last entry that counts whole. Groups end here too, since their messages are in their shards.
    pub messages: u64,
    /// The last whose changes to accounts count.
    pub accounts: u64,
}

/// The commands of a shard that come after its messages' end.
#[derive(Default)]
struct Ahead {
    commands: Vec<Bytes>,
    /// How many of them count for accounts.
    accounts: usize,
}

impl Ahead {
    /// What they change of accounts and names, as the records of a ledger.
    fn records(
        &self,
        restore: &mut Restore<Shard>,
        shard: ShardId,
    ) -> Result<Vec<Bytes>, DiskError> {
        let tiers = [(Tier::Accounts, self.accounts), (Tier::Names, self.commands.len())];
        let mut record = |(tier, count): (Tier, usize)| {
            restore.rehearse(shard, &self.commands[..count], |writes, kv| tier.record(writes, kv))
        };
        tiers.into_iter().filter_map(|tier| record(tier).transpose()).collect()
    }
}

impl Point {
    /// Where each tier ends in a restore. A whole ledger is ahead of all the log.
    fn ends(&self, has_whole_ledger: bool) -> Tiers {
        let tiers = self.tiers.filter(|_| !has_whole_ledger && !sabotage::broken(Rule::L13));
        tiers.unwrap_or(Tiers { messages: self.until, accounts: self.until })
    }

    /// Its last entry. The term may be too early, but not too late.
    pub(super) fn end(&self) -> Position {
        Position { term: self.term.unwrap_or(self.from.term), index: self.until }
    }
}

impl ConsistentCut {
    /// Applies `log` to the copies that `restore` has loaded, up to the end of its messages,
    /// which is later if a ledger `is_whole`.
    pub fn load(
        &self,
        log: impl Iterator<Item = Result<Stretch, DiskError>>,
        restore: &mut Restore<Shard>,
        is_whole: bool,
    ) -> Result<Later, DiskError> {
        let shards = self.points.len() as u16;
        let mut causes: Vec<(ShardId, Bytes)> = Vec::new();
        let mut ahead = BTreeMap::from_iter(restore.shards().map(|it| (it, Ahead::default())));
        self.walk(log, |Stretch { shard, entries, .. }, point| {
            let (index, ends) = (entries.last.index, point.ends(is_whole));
            let is_in_doubt = !self.behind.is_empty() && index > point.whole_until;
            for command in entries.commands {
                let mend = match is_in_doubt && index <= ends.accounts {
                    true => Mend::of(&command, &self.behind),
                    false => Mend::default(),
                };
                let lost = mend.causes.iter().filter(|it| self.behind.contains(&it.shard(shards)));
                causes.extend(lost.map(|cause| (cause.shard(shards), cause.encode())));
                if index <= ends.messages {
                    // An empty command is denied, and takes up the index.
                    restore.apply(shard, &if mend.is_dropped { Bytes::new() } else { command })?;
                } else if let Some(ahead) = ahead.get_mut(&shard) {
                    ahead.commands.push(command);
                    ahead.accounts += usize::from(index <= ends.accounts);
                }
            }
            Ok(())
        })?;
        let records = ahead.into_iter().map(|(shard, it)| Ok((shard, it.records(restore, shard)?)));
        let records = records.collect::<Result<_, DiskError>>()?;
        Ok(Later { records, causes, spares_quarantine: self.is_followed })
    }

    /// Visits the stretches that belong to this cut, and fails unless they reach it with no gap.
    pub fn walk(
        &self,
        log: impl Iterator<Item = Result<Stretch, DiskError>>,
        mut visit: impl FnMut(Stretch, &Point) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let gap = |shard| DiskError::Damaged(format!("part of shard {shard}'s log is missing"));
        let mut reached: Vec<_> = self.points.iter().map(|point| point.from).collect();
        for stretch in log {
            let stretch = stretch?;
            let shard = usize::from(stretch.shard);
            let Some(point) = self.points.get(shard) else { return Err(gap(shard)) };
            if stretch.copy == point.copy && stretch.entries.last.index <= point.until {
                if stretch.entries.after != reached[shard] {
                    return Err(gap(shard));
                }
                reached[shard] = stretch.entries.last;
                visit(stretch, point)?;
            }
        }
        let short = self.points.iter().zip(reached).position(|(point, at)| at.index != point.until);
        short.map_or(Ok(()), |shard| Err(gap(shard)))
    }
}
