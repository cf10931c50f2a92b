//! Has each question of what has moved wait for its [turn](crate::gateway::admission::Turns).

use lanternpost_wire::{Notice, Outage, Request};

use super::Caller;
use crate::{
    ConnId,
    gateway::{Checked, Context, Gateway, admission::Turns},
    outage::unavailable,
};

/// The most that one connection may have in line, so that it can't push others back. A device
/// asks one question at a time, and one more while it links another.
const CALLS_PER_CONNECTION: u8 = 4;
const CALL_BYTES: u64 = 128 << 10;

pub(crate) struct Returns {
    pub turns: Turns<(ConnId, Checked)>,
    /// Of the calls in line.
    pub bytes: u64,
    /// The call whose turn has come, while it is offered to its session again.
    called: Option<(ConnId, u64)>,
}

impl Returns {
    pub fn new(cores: usize) -> Self {
        Self { turns: Turns::new(cores), bytes: 0, called: None }
    }
}

impl Gateway {
    pub(super) fn start_return(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        let (returns, caller) = (&mut self.returns, Caller::of(conn, &call));
        if returns.called == Some((conn, call.id)) || returns.turns.is_free() {
            let turn = Some(returns.turns.begin(cx.now_ms));
            return self.start(cx, Caller { turn, ..caller }, call);
        }
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        if session.calls_in_line == CALLS_PER_CONNECTION
            || call.bytes > CALL_BYTES
            || returns.bytes + self.router.scheduler.others.line_bytes as u64
                >= self.config.limits.open_bytes as u64
        {
            return self.answer(cx, caller, Err(unavailable(Outage::Overloaded)));
        }
        session.calls_in_line += 1;
        returns.bytes += call.bytes;
        returns.turns.join(cx.now_ms, (conn, call));
    }

    /// Offers the first call in line, if there is a place for it. Its key may have gone out meanwhile.
    pub(super) fn call_next_return(&mut self, cx: &mut Context) -> bool {
        let Some((conn, call)) = self.returns.turns.next() else { return false };
        self.returns.bytes -= call.bytes;
        if let Some(session) = self.sessions.by_conn.get_mut(&conn) {
            session.calls_in_line -= 1;
            session.user.iter_mut().for_each(|user| user.is_in_line = false);
            self.returns.called = Some((conn, call.id));
            self.offer(cx, conn, call);
            self.returns.called = None;
        }
        true
    }

    /// A crowd could also fill a narrow link, and every message would then be slow to be saved.
    pub(crate) fn set_headroom(&mut self, has_headroom: bool) {
        self.returns.turns.has_headroom = has_headroom && !self.router.scheduler.are_all_saves_slow;
    }

    pub(crate) fn sweep_returns(&mut self, cx: &mut Context) {
        let turns = &mut self.returns.turns;
        let owed = self.router.scheduler.least_turns();
        turns.set_distance(cx.cluster.distance_ms(), owed);
        turns.advance(cx.now_ms, owed);
        let pauses_pushes = !turns.has_headroom;
        let untold = turns.take_untold(cx.now_ms).map(|(conn, call)| {
            (
                *conn,
                call.id,
                matches!(call.request, Ok(Request::ChangesSince { backlog: Some(_), .. })),
            )
        });
        for (conn, call, is_catching_up) in Vec::from_iter(untold) {
            if let Some(user) = self.sessions.user(conn) {
                user.is_in_line |= is_catching_up && pauses_pushes;
                self.notify(cx, conn, Notice::Queued { call });
            }
        }
    }
}
