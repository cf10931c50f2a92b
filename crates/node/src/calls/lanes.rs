//! Small calls that cause much work, of which each connection has only a few running.
//!
//! The rest wait in their session, and go with it. So a removal or a recovery is only ever behind
//! calls of its own connection.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_wire::{Outage, Request, limits::MAX_GROUP_ACCOUNTS};

use super::Caller;
use crate::{Checked, ConnId, Node, router::unavailable};

/// A call that has been in line for this long is refused. A device gives its link up after 30 s.
const LONGEST_WAIT_MS: u64 = 10_000;

/// Calls in one lane never wait for those in another, which may be asking a shard that is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// Asks the account's own shard for what may fill a frame.
    Own,
    /// Asks every shard at which the account is registered.
    Removal,
    /// Reads up to a thousand entries.
    Proof,
    /// Reads a few hundred.
    Open,
    /// Takes several steps for each account that it names.
    Register,
}

impl Kind {
    /// A call starts while less than this is running.
    fn width(self) -> usize {
        match self {
            Self::Own | Self::Removal => 4,
            Self::Proof => 16,
            Self::Open => 64,
            Self::Register => MAX_GROUP_ACCOUNTS,
        }
    }
}

/// How much of a lane a call takes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost(Kind, usize);

impl Cost {
    fn of(request: &Request, own: &AccountId) -> Option<Self> {
        Some(match request {
            Request::Secrets(_) | Request::SecretsFor { .. } | Request::Proposals => {
                Self(Kind::Own, 1)
            }
            Request::Facts { account, .. } if account == own => Self(Kind::Own, 1),
            Request::Removal => Self(Kind::Removal, 1),
            // This asks for a cut alone, and a device asks for many of those at once.
            Request::Proof { after_n: u64::MAX, .. } => Self(Kind::Open, 1),
            Request::Proof { .. } => Self(Kind::Proof, 1),
            Request::Open(_) | Request::Check { .. } | Request::Fence { .. } => Self(Kind::Open, 1),
            Request::Register { accounts, .. } => Self(Kind::Register, accounts.len()),
            _ => return None,
        })
    }
}

#[derive(Debug, Default)]
struct Lane {
    running: usize,
    /// Each with when it came.
    line: VecDeque<(u64, Checked)>,
}

/// One connection's lanes that are in use.
#[derive(Debug, Default)]
pub(crate) struct Lanes(BTreeMap<Kind, Lane>);

impl Lanes {
    /// Notes that a call has ended. True if another is in line behind it.
    pub(super) fn end(&mut self, Cost(kind, size): Cost) -> bool {
        let Some(lane) = self.0.get_mut(&kind) else { return false };
        lane.running -= size;
        let has_line = !lane.line.is_empty();
        if lane.running == 0 && !has_line {
            self.0.remove(&kind);
        }
        // An empty map keeps its memory, and most connections are idle.
        if self.0.is_empty() {
            *self = Self::default();
        }
        has_line
    }

    fn next(&mut self) -> Option<(u64, Checked)> {
        let mut with_room = self.0.iter_mut().filter(|(kind, lane)| lane.running < kind.width());
        with_room.find_map(|(_, lane)| lane.line.pop_front())
    }
}

impl Node {
    /// Starts a call that its session is ready for, or puts it in line.
    pub(super) fn start_in_turn(&mut self, conn: ConnId, call: Checked) {
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        let asked = call.request.as_ref().ok().zip(session.user.as_ref());
        let cost = asked.and_then(|(request, user)| Cost::of(request, &user.account));
        if let Some(Cost(kind, size)) = cost {
            let lane = session.lanes.0.entry(kind).or_default();
            if lane.running >= kind.width() {
                return lane.line.push_back((self.now.steady_ms, call));
            }
            lane.running += size;
        }
        self.start(Caller { cost, ..Caller::of(conn, &call) }, call);
    }

    /// Offers the calls that there is room for. The session may have changed since they came.
    pub(super) fn give_turns(&mut self, conn: ConnId) {
        while let Some((since_ms, call)) =
            self.sessions.by_conn.get_mut(&conn).and_then(|it| it.lanes.next())
        {
            if self.now.steady_ms < since_ms + LONGEST_WAIT_MS {
                self.offer(conn, call);
            } else {
                self.answer(Caller::of(conn, &call), Err(unavailable(Outage::RateLimited)));
            }
        }
    }
}
