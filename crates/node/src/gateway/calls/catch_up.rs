//! Has each question of what has moved wait for its [turn](crate::gateway::admission::Turns).

use lanternpost_wire::{Notice, Outage, Request};

use super::{Caller, Verdict};
use crate::{
    ConnId,
    gateway::{
        Checked, Context,
        admission::{Load, Turn, Turns},
        sessions::Sessions,
    },
};

/// The most that one connection may have in line, so that it can't push others back. A device
/// asks one question at a time, and one more while it links another.
const CALLS_PER_CONNECTION: u8 = 4;
/// No more pass the line while so many that did have had to ask shards after all.
const MISJUDGED_TURNS: usize = 64;
const CALL_BYTES: u64 = 128 << 10;

pub(crate) struct CatchUp {
    turns: Turns<(ConnId, Checked)>,
    /// Of the calls in line.
    bytes: u64,
    /// The call whose turn has come, while it is offered to its session again.
    called: Option<(ConnId, u64)>,
}

impl CatchUp {
    pub fn new(workers: usize) -> Self {
        Self { turns: Turns::new(workers), bytes: 0, called: None }
    }

    /// The first call in line, if there is a place for it. It is let in if it comes back before
    /// [`Self::end_offer`].
    pub(super) fn begin_offer(&mut self, sessions: &mut Sessions) -> Option<(ConnId, Checked)> {
        let (conn, call) = self.turns.next()?;
        self.bytes -= call.bytes;
        if let Some(session) = sessions.get_mut(conn) {
            session.calls_in_line -= 1;
            session.user.iter_mut().for_each(|user| user.is_in_line = false);
        }
        self.called = Some((conn, call.id));
        Some((conn, call))
    }

    pub(super) fn end_offer(&mut self) {
        self.called = None;
    }

    pub(super) fn end(&mut self, turn: Turn, now_ms: u64) {
        self.turns.end(turn, now_ms);
    }

    pub fn set_headroom(&mut self, has_headroom: bool) {
        self.turns.has_headroom = has_headroom;
    }

    pub fn set_others_load(&mut self, others: Load) {
        self.turns.spare_elsewhere = others.places.saturating_sub(others.turns);
    }

    /// `rest`, with its own part filled in.
    pub fn load(&self, rest: Load) -> Load {
        Load {
            line_bytes: self.bytes as usize,
            turns: self.turns.open(),
            places: self.turns.places(),
            ..rest
        }
    }

    pub fn waiting(&self) -> usize {
        self.turns.waiting()
    }

    /// Whether there is a line, which a question may pass if it needs no shard. That one ends at once.
    pub(super) fn is_worth_passing(&self) -> bool {
        !self.turns.is_free() && self.turns.open() < self.turns.places() + MISJUDGED_TURNS
    }

    /// Lets a question start that its session is ready for, or puts it in line.
    pub(super) fn enter(
        &mut self,
        cx: &Context,
        sessions: &mut Sessions,
        (others, may_pass): (Load, bool),
        conn: ConnId,
        call: Checked,
    ) -> Verdict {
        let caller = Caller::of(conn, &call);
        if self.called == Some((conn, call.id)) || self.turns.is_free() || may_pass {
            let turn = Some(self.turns.begin(cx.now_ms));
            return Verdict::Start(Caller { turn, ..caller }, call);
        }
        let Some(session) = sessions.get_mut(conn) else { return Verdict::Wait };
        if session.calls_in_line == CALLS_PER_CONNECTION
            || call.bytes > CALL_BYTES
            || self.bytes + others.line_bytes as u64 >= cx.config.limits.open_bytes as u64
        {
            return Verdict::Refuse(caller, Outage::Overloaded);
        }
        session.calls_in_line += 1;
        self.bytes += call.bytes;
        match std::mem::take(&mut session.keeps_place) {
            true => self.turns.rejoin((conn, call)),
            false => self.turns.join(cx.now_ms, (conn, call)),
        }
        Verdict::Wait
    }

    /// `owed` is the least number of turns that the scheduler owes it.
    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions, owed: usize) {
        let turns = &mut self.turns;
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
            if let Some(user) = sessions.user(conn) {
                user.is_in_line |= is_catching_up && pauses_pushes;
                cx.notify(conn, Notice::Queued { call });
            }
        }
    }
}
