//! Gives a returning device one ReadIndex batch for both its sign-in and its question of what has changed.
//!
//! The question was made before that batch began, and the session's presence went ahead of it. So the batch
//! shows all that the answer owes, and all later entries come here. Until the role is known they are not
//! pushed, so a session that has missed one needs a batch of its own.

use lanternpost_wire::Request;

use super::AfterReadIndexBatch;
use crate::gateway::{Checked, Context, Gateway, plan::Step, router::Freshness};

impl Gateway {
    /// Comes after the calls that were read with the sign-ins. Says whether there were any.
    pub(super) fn ask_roles(&mut self, cx: &mut Context) -> bool {
        let has_any = !self.arrivals.is_empty();
        for arrival in self.arrivals.drain(..) {
            let is_question = |it: &Checked| matches!(it.request, Ok(Request::ChangesSince { .. }));
            let session = self.sessions.get(arrival.caller.conn);
            let is_return = session.and_then(|it| it.waiting.front()).is_some_and(is_question);
            // A barrier takes fewer packets than a ReadIndex batch, unless the ReadIndex batch is going anyway.
            // It is also quicker than a busy gateway's, which waits for other traffic.
            let shares_batch =
                if self.read_index_batches.is_busy { !arrival.is_hurried } else { is_return };
            if shares_batch {
                let arrival = Box::new(arrival);
                self.read_index_batches.join(AfterReadIndexBatch::SignIn { arrival, is_return });
            } else {
                let (shards, (query, waiter)) = (arrival.shards, arrival.into_question(None));
                self.router.route(cx, Step::Ask(query, Freshness::BestEffort).task(shards), waiter);
            }
        }
        has_any
    }
}
