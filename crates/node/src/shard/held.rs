//! Replies that rest on prepared changes, and wait until the ledger has those.

use std::collections::BTreeMap;

use lanternpost_replica::ShardId;
use lanternpost_store::{Held, Outcome, Reply, Written};

use crate::links::Links;
use crate::message::{Asker, Ended};

/// After this long the asker is told that its change is unwritten. A gateway waits longer.
const HOLD_MS: u64 = 2_500;

#[derive(Debug)]
struct Waiter {
    asker: Asker,
    /// Whether the change is its own, and not only one that it came after.
    is_author: bool,
    reply: Reply,
    until_ms: u64,
}

/// By the shard, and the count of the change that they wait for.
#[derive(Debug, Default)]
pub(super) struct HeldReplies(BTreeMap<(ShardId, u64), Vec<Waiter>>);

impl HeldReplies {
    pub fn hold(&mut self, shard: ShardId, asker: Asker, held: Held, now_ms: u64) {
        let Held { change, is_new: is_author, reply } = held;
        let waiter = Waiter { asker, is_author, reply, until_ms: now_ms + HOLD_MS };
        self.0.entry((shard, change)).or_default().push(waiter);
    }

    pub fn release(
        &mut self,
        shard: ShardId,
        Written { changes, replies }: Written,
        links: &mut Links,
    ) {
        let mut replies = BTreeMap::from_iter(replies);
        let range = (shard, changes.start)..(shard, changes.end);
        for ((_, change), waiters) in self.0.extract_if(range, |_, _| true) {
            for Waiter { asker, is_author, reply, .. } in waiters {
                let late = is_author.then(|| replies.remove(&change)).flatten();
                links.answer(asker, Ended::Reply(late.unwrap_or(reply)));
            }
        }
    }

    pub fn sweep(&mut self, now_ms: u64, links: &mut Links) {
        self.0.retain(|_, waiters| {
            for waiter in waiters.extract_if(.., |it| now_ms >= it.until_ms) {
                links
                    .answer(waiter.asker, Ended::Reply(Ok(Outcome::Unwritten(Default::default()))));
            }
            !waiters.is_empty()
        });
    }
}
