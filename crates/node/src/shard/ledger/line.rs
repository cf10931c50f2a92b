//! One request at a time to a ledger, repeated until it is answered.

use lanternpost_backup::{Choice, Op, Reply};
use lanternpost_replica::ShardId;

use crate::Output;
use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};
use crate::shard::Context;

/// A ledger that has left a request unanswered for this long is down.
const DOWN_MS: u64 = 2_000;
/// A runtime answers sooner.
const GIVE_UP_MS: u64 = 8_000;
/// The pause after a failure is a quarter of the time that the outage has lasted, within these.
const PAUSE_MS: (u64, u64) = (10, 1_000);

#[derive(Debug, Default)]
pub(super) struct Line {
    /// The request that is under way.
    ticket: Option<u64>,
    reply: Option<Reply>,
    ask_at_ms: u64,
    /// When the first request was made that has had no answer since.
    since_ms: Option<u64>,
    cause: Option<String>,
}

impl Line {
    /// The answer to `op`, once there is one. Until then it must be given the same `op`.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        (choice, shard): (&Choice, ShardId),
        op: impl FnOnce() -> Op,
    ) -> Option<Reply> {
        if self.reply.is_none() && cx.now_ms >= self.ask_at_ms {
            let ticket = LedgerTicket { asker: Asker::Shard(shard), number: cx.host.draw() };
            (self.ticket, self.ask_at_ms) = (Some(ticket.number), cx.now_ms + GIVE_UP_MS);
            self.since_ms.get_or_insert(cx.now_ms);
            let (ledger, place) = (choice.id, choice.place.clone());
            cx.outputs.push_back(Output::Ledger(
                LedgerRequest { ticket, ledger, place, op: op() }.into(),
            ));
        }
        self.reply.take()
    }

    pub fn done(&mut self, ticket: u64, result: LedgerResult, now_ms: u64) {
        if self.ticket.take_if(|it| *it == ticket).is_none() {
            return;
        }
        match result {
            Ok(reply) => *self = Self { reply: Some(reply), ..Self::default() },
            Err(cause) => {
                let lasted_ms = now_ms.saturating_sub(self.since_ms.unwrap_or(now_ms));
                self.ask_at_ms = now_ms + (lasted_ms / 4).clamp(PAUSE_MS.0, PAUSE_MS.1);
                self.cause = Some(cause);
            }
        }
    }

    /// Why the ledger is down, if it is.
    pub fn outage(&self, now_ms: u64) -> Option<&str> {
        let is_down = self.since_ms.is_some_and(|since_ms| now_ms >= since_ms + DOWN_MS);
        is_down.then(|| self.cause.as_deref().unwrap_or("it does not answer"))
    }
}
