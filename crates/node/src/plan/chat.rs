//! Plans that span an account and its conversations.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Command, Outcome, Query};
use lanternpost_wire::{Answer, Moved, to_bytes};

use super::{Plan, Planned, Step, StepResult, all, answer, each, unexpected};
use crate::router::Freshness;

/// The most heads in one answer, give or take one shard's.
const MOST_HEADS: usize = 16_384;

/// Makes sure that `shard` holds a standing of each account, and answers with their epochs (S3).
pub(crate) fn register(shard: ShardId, accounts: Vec<AccountId>) -> Planned {
    let published = Query::Published { shard, accounts };
    Step::Ask(published.clone(), Freshness::Any).then(move |outcome| {
        let Outcome::Unregistered(missing) = outcome else { return answer(outcome) };
        let registrations =
            missing.iter().map(|&account| Step::Do(Command::Register { account, at: shard }));
        all(registrations.collect(), move |outcomes| {
            let standing = |(account, outcome)| match outcome {
                Outcome::Standing(standing) => Ok((account, standing)),
                _ => unexpected(),
            };
            let standings =
                missing.into_iter().zip(outcomes).map(standing).collect::<Result<_, _>>()?;
            Step::Do(Command::SetStandings { shard, standings })
                .then(|_| Step::current(published).last())
        })
    })
}

/// How far each shard has been scanned, in one era.
type Cursor = (u8, u64, BTreeMap<ShardId, u64>);
const CURSOR_VERSION: u8 = 1;

/// Asks each shard that holds a conversation of the account what has grown since `cursor`.
pub(crate) fn moved(account: AccountId, cursor: &Bytes, era: u64) -> Planned {
    // A cursor is only a saving: without a usable one, everything is listed.
    let scanned = match postcard::from_bytes::<Cursor>(cursor) {
        Ok((CURSOR_VERSION, its_era, scanned)) if its_era == era => scanned,
        _ => BTreeMap::new(),
    };
    Step::current(Query::Shards { account }).then(move |outcome| {
        let Outcome::Shards(shards) = outcome else { return unexpected() };
        let scanned: Vec<_> = shards
            .into_iter()
            .map(|shard| (shard, scanned.get(&shard).copied().unwrap_or(0)))
            .collect();
        let ask = |&(shard, since): &(ShardId, u64)| {
            Step::current(Query::Moved { shard, account, since })
        };
        each(scanned.iter().map(ask).collect(), move |results| Ok(gather(scanned, results, era)))
    })
}

fn gather(mut scanned: Vec<(ShardId, u64)>, results: Vec<StepResult>, era: u64) -> Plan {
    let (mut all_heads, mut complete) = (Vec::new(), true);
    for ((_, since), result) in scanned.iter_mut().zip(results) {
        match result {
            // The shard is behind the cursor, so it has lost data: all of it is listed next time.
            Ok(Outcome::Moved { index, .. }) if index < *since => (*since, complete) = (0, false),
            Ok(Outcome::Moved { heads, index, more }) if all_heads.len() < MOST_HEADS => {
                all_heads.extend(heads);
                *since = index;
                complete &= !more;
            }
            _ => complete = false,
        }
    }
    all_heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    let cursor: Cursor = (CURSOR_VERSION, era, scanned.into_iter().collect());
    Plan::Answer(Answer::Moved(Moved {
        heads: all_heads,
        cursor: to_bytes(&cursor).into(),
        complete,
    }))
}
