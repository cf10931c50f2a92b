//! Gives a returning device one ReadIndex batch for both its sign-in and its question of what has changed.
//!
//! The question was made before that batch began, and the session's presence went ahead of it. So the batch
//! shows all that the answer owes, and all later entries come here. Until the role is known they are not
//! pushed, so a session that has missed one needs a batch of its own.

use lanternpost_store::Placed;
use lanternpost_wire::Request;

use super::AfterReadIndexBatch;
use crate::gateway::plan::{Step, shards_of_cursor};
use crate::gateway::{Context, Gateway, admission::Class, router::Freshness, shard_set::ShardSet};
use crate::message::Urgency;

impl Gateway {
    /// Comes after the calls that were read with the sign-ins. Says whether there were any.
    pub(super) fn ask_roles(&mut self, cx: &mut Context) -> bool {
        let has_any = !self.arrivals.is_empty();
        for arrival in self.arrivals.drain(..) {
            let session = self.sessions.get(arrival.caller.conn);
            let cursor = session.and_then(|it| match &it.waiting.front()?.request {
                Ok(Request::ChangesSince { cursor, .. }) => Some(cursor),
                _ => None,
            });
            let is_return = cursor.is_some();
            // A barrier takes fewer packets than a ReadIndex batch, unless the ReadIndex batch is going anyway.
            // It also waits for no other shard, and for no gap between batches.
            let shares_batch =
                if self.read_index_batches.is_busy { !arrival.is_hurried } else { is_return };
            let is_urgent = session.is_some_and(|it| cx.now_ms < it.urgent_until_ms);
            if shares_batch && !is_urgent {
                let own = ShardSet::of([arrival.query.shard(arrival.shards)]);
                let shards = cursor.map_or(own, |it| own.with(shards_of_cursor(it)));
                // No one waits for a standby, nor for a device whose rest on one has ended by its turn.
                let user = session.and_then(|it| it.user.as_ref());
                let is_idle = user.is_some_and(|it| it.is_standing_by || it.was_member);
                let can_wait = is_idle && self.read_index_batches.is_busy;
                let urgency = if can_wait { Urgency::Lazy } else { Urgency::Urgent };
                let waiter = AfterReadIndexBatch::SignIn { arrival: Box::new(arrival), is_return };
                self.read_index_batches.join(waiter, shards, urgency);
            } else {
                // A message may be waiting for a hurried one.
                let is_live =
                    is_urgent || arrival.is_hurried && self.router.scheduler.admits(Class::Live);
                let (shards, (query, waiter)) = (arrival.shards, arrival.into_question(None));
                let task = Step::Ask(query, Freshness::BestEffort).task(shards);
                let class = if is_live { Class::Live } else { Class::SignIn };
                self.router.route_as(cx, class, task, waiter);
            }
        }
        has_any
    }
}
