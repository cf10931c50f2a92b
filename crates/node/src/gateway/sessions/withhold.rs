//! Keeps entries from a session whose key may have gone out unheard, until their shard allows them.
//!
//! The account's shard may be out of reach for long, but a conversation's shard holds the account's
//! device set. It is asked once for each such session. Later device sets come in its stream of changes.

use std::collections::BTreeMap;

use lanternpost_replica::ShardId;
use lanternpost_store::Query;
use lanternpost_wire::{Denial, Failure};

use super::{Check, Sessions, Trust};
use crate::{
    ConnId, Output,
    gateway::{
        Context,
        plan::{Step, StepResult},
        router::{Freshness, Router},
    },
};

/// A question about one session at one shard.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    conn: ConnId,
    shard: ShardId,
    number: u64,
}

enum Leave {
    /// The question's number, and the pushes that wait for its answer.
    Asked(u64, Vec<Output>),
    Given,
}

#[derive(Default)]
pub(super) struct Withheld {
    leaves: BTreeMap<ConnId, BTreeMap<ShardId, Leave>>,
    last_question: u64,
}

impl Withheld {
    /// Drops what shards have said of the session, and the pushes that wait.
    pub fn forget(&mut self, conn: ConnId) {
        self.leaves.remove(&conn);
    }

    /// The same for all sessions. Returns those whose pushes it has dropped.
    pub fn forget_all(&mut self) -> impl Iterator<Item = ConnId> + use<> {
        let waits = |it: &Leave| matches!(it, Leave::Asked(..));
        let all = std::mem::take(&mut self.leaves).into_iter();
        all.filter(move |(_, leaves)| leaves.values().any(waits)).map(|(conn, _)| conn)
    }
}

impl Sessions {
    /// Pushes the entry at this `index` of `shard`, once that shard has allowed the session to read.
    pub fn push_if_allowed(
        &mut self,
        cx: &mut Context,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
        (shard, index): (ShardId, u64),
        push: Output,
    ) {
        let (Ok(shards), Some(user)) = (cx.cluster.shards(), self.user(conn)) else {
            return;
        };
        let (account, asker) = (user.account, user.asker());
        if user.trust == Trust::Lapsed {
            self.ask_later(conn);
        }
        let leaves = self.withheld.leaves.entry(conn).or_default();
        match leaves.get_mut(&shard) {
            Some(Leave::Given) => cx.outputs.push_back(push),
            Some(Leave::Asked(_, frames)) => frames.push(push),
            None => {
                self.withheld.last_question += 1;
                let number = self.withheld.last_question;
                leaves.insert(shard, Leave::Asked(number, vec![push]));
                let query = Query::MayRead { shard, account, asker, index };
                let waiter = Check::MayRead(Question { conn, shard, number });
                router.route(cx, Step::Ask(query, Freshness::Any).task(shards), waiter);
            }
        }
    }

    pub fn reader_judged(
        &mut self,
        cx: &mut Context,
        Question { conn, shard, number }: Question,
        result: StepResult,
    ) {
        let Some(leaves) = self.withheld.leaves.get_mut(&conn) else { return };
        let frames = match leaves.get_mut(&shard) {
            Some(Leave::Asked(asked, frames)) if *asked == number => std::mem::take(frames),
            _ => return,
        };
        if result.is_ok() {
            leaves.insert(shard, Leave::Given);
            return self.push_withheld(cx, conn, frames);
        }
        leaves.remove(&shard);
        if !matches!(result, Err(Failure::Denied(Denial::Removed))) {
            self.resyncs.insert(conn);
        }
    }

    /// The account's shard has vouched for the session, so nothing need wait for another.
    pub(super) fn release_withheld(&mut self, cx: &mut Context, conn: ConnId) {
        for leave in self.withheld.leaves.remove(&conn).into_iter().flat_map(BTreeMap::into_values)
        {
            if let Leave::Asked(_, frames) = leave {
                self.push_withheld(cx, conn, frames);
            }
        }
    }

    fn push_withheld(&mut self, cx: &mut Context, conn: ConnId, frames: Vec<Output>) {
        if self.user(conn).is_some_and(|user| user.takes_pushes()) {
            cx.outputs.extend(frames);
        }
    }
}
