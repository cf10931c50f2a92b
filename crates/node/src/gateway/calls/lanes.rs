//! Small calls that cause much work, of which each key has only a few running at a node.
//!
//! The rest wait in line, and go with their connection. So a removal or a recovery is only ever behind
//! calls of its own device, and nothing is gained by connecting again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_wire::{Outage, Request, limits::MAX_GROUP_ACCOUNTS};

use super::Caller;
use crate::{
    ConnId,
    gateway::{Checked, Context, Gateway, sessions::User},
    outage::unavailable,
};

/// A call that has been in line for this long is refused. A device gives its link up after 30 s.
const LONGEST_WAIT_MS: u64 = 10_000;

/// Calls in one lane never wait for those in another, which may be asking a shard that is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// Asks the account's own shard for what may fill a frame.
    Own,
    /// Asks every shard at which the account is registered.
    Removal,
    /// Reads up to a thousand entries, or looks for a hundred pieces.
    Proof,
    /// Reads a few hundred.
    Open,
    /// Holds a piece of a file. These have no line, since that would hold more.
    Piece,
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
            Self::Piece => lanternpost_wire::limits::MAX_PIECES_IN_FLIGHT,
            Self::Register => MAX_GROUP_ACCOUNTS,
        }
    }
}

/// Whose lane it is, by the start of their key, and which.
type LaneId = ([u8; 16], Kind);

/// How much of a lane a call takes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost(LaneId, u16);

impl Cost {
    fn of(request: &Request, user: &User) -> Option<Self> {
        let (kind, size) = match request {
            Request::Secrets(_)
            | Request::SecretsFor { .. }
            | Request::Proposals
            | Request::Acquaintances { .. } => (Kind::Own, 1),
            Request::Facts { account, .. } if *account == user.account => (Kind::Own, 1),
            Request::Removal | Request::EndSenderSessions { .. } => (Kind::Removal, 1),
            // This asks for a chain end alone, and a device asks for many of those at once.
            Request::Proof { after_n: u64::MAX, .. } => (Kind::Open, 1),
            Request::Proof { .. } | Request::GroupFacts { .. } | Request::StoreFile { .. } => {
                (Kind::Proof, 1)
            }
            Request::PutPiece { .. } | Request::GetPiece { .. } => (Kind::Piece, 1),
            Request::Open(_)
            | Request::EarlierEntries(_)
            | Request::Check { .. }
            | Request::CancelAttempts { .. } => (Kind::Open, 1),
            Request::Register { accounts, .. } => (Kind::Register, accounts.len().max(1) as u16),
            Request::ReturnFacts { facts, cuts, .. } => {
                let credentials = facts.iter().map(|it| it.credentials.len()).sum();
                (Kind::Register, facts.len().max(credentials).max(cuts.len()).max(1) as u16)
            }
            _ => return None,
        };
        Some(Self((owner(user), kind), size))
    }
}

fn owner(user: &User) -> [u8; 16] {
    std::array::from_fn(|at| user.key.0[at])
}

#[derive(Debug, Default)]
struct Lane {
    running: usize,
    /// Each with when it came.
    line: VecDeque<(u64, ConnId, Checked)>,
}

/// The lanes that are in use.
#[derive(Debug, Default)]
pub(crate) struct Lanes {
    all: BTreeMap<LaneId, Lane>,
    /// Those in which a call has ended.
    freed: BTreeSet<LaneId>,
    pub pieces: usize,
}

impl Lanes {
    pub(super) fn end(&mut self, Cost(id, size): Cost) {
        self.all.entry(id).and_modify(|lane| lane.running -= usize::from(size));
        self.pieces -= usize::from(id.1 == Kind::Piece);
        self.freed.insert(id);
    }

    /// Drops the calls that a closed connection has in line.
    pub(crate) fn forget(&mut self, conn: ConnId, user: &User) {
        let lanes = self.all.range_mut((owner(user), Kind::Own)..=(owner(user), Kind::Register));
        lanes.for_each(|(_, lane)| lane.line.retain(|(_, from, _)| *from != conn));
    }

    fn next(&mut self) -> Option<(u64, ConnId, Checked)> {
        while let Some(&id @ (_, kind)) = self.freed.first() {
            match self.all.get_mut(&id).filter(|lane| lane.running < kind.width()) {
                Some(lane) if !lane.line.is_empty() => return lane.line.pop_front(),
                Some(lane) if lane.running == 0 => _ = self.all.remove(&id),
                _ => {}
            }
            self.freed.remove(&id);
        }
        None
    }
}

impl Gateway {
    /// Starts a call that its session is ready for, or puts it in line.
    pub(super) fn start_in_turn(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        let asked = call.request.as_ref().ok().zip(self.sessions.user(conn));
        let cost = asked.and_then(|(request, user)| Cost::of(request, user));
        if let Some(Cost(id @ (_, kind), size)) = cost {
            let lane = self.lanes.all.entry(id).or_default();
            if kind == Kind::Piece {
                if lane.running >= kind.width()
                    || self.lanes.pieces + self.router.scheduler.others.pieces
                        >= self.config.limits.open_pieces
                {
                    self.lanes.freed.insert(id);
                    let refusal = Err(unavailable(Outage::Overloaded));
                    return self.answer(cx, Caller::of(conn, &call), refusal);
                }
                self.lanes.pieces += 1;
            } else if lane.running >= kind.width() {
                return lane.line.push_back((cx.now_ms, conn, call));
            }
            lane.running += usize::from(size);
        }
        self.start(cx, Caller { cost, ..Caller::of(conn, &call) }, call);
    }

    /// Offers a call that there is now room for, if there is one. Its session may have changed.
    pub(super) fn give_turn(&mut self, cx: &mut Context) -> bool {
        let Some((since_ms, conn, call)) = self.lanes.next() else { return false };
        if cx.now_ms < since_ms + LONGEST_WAIT_MS {
            self.offer(cx, conn, call);
        } else {
            self.answer(cx, Caller::of(conn, &call), Err(unavailable(Outage::RateLimited)));
        }
        true
    }
}
