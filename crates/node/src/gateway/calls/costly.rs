//! Small calls that cause much work, of which each key has only a few running at a node.
//!
//! The rest wait in line, and go with their connection. So a removal or a recovery is only ever behind
//! calls of its own device, and nothing is gained by connecting again.
//!
//! A running call also reserves the size of its largest answer. Once an account's calls of one kind have
//! reserved [`ACCOUNT_BYTES`], each of its keys runs those one at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_wire::limits::{
    MAX_FRAME_BYTES, MAX_GROUP_ACCOUNTS, MAX_PIECES_IN_FLIGHT, PAGE_BYTES,
};
use lanternpost_wire::{Outage, Read, Request};

use super::{Caller, Verdict};
use crate::{
    ConnId,
    gateway::{Checked, Context, sessions::User},
};

/// A call that has been in line for this long is refused. A device gives its link up after 30 s.
const LONGEST_WAIT_MS: u64 = 10_000;
/// What an account's calls of one kind may reserve for their answers. As much again may be in line.
const ACCOUNT_BYTES: usize = 16 << 20;
/// A key may have this much in each line, whatever its account's other keys have.
const KEY_LINE_BYTES: usize = 64 << 10;
/// About the largest entry or fact, as one reader gets it.
const ITEM_BYTES: usize = 128 << 10;
/// A page ends with the item that fills it.
const FULL_PAGE_BYTES: usize = PAGE_BYTES + ITEM_BYTES;

/// Calls in one queue never wait for those in another, which may be asking a shard that is down.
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
    /// Reads a page of history.
    Page,
    /// The same, when a live message may be waiting for it.
    ShortPage,
    /// Reads the start of a contact's journal. A device that returns to a large group asks for hundreds,
    /// and other people's messages must pass between them.
    Journal,
    /// Reads the rest of one.
    LaterFacts,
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
            Self::Journal => 8,
            Self::Open | Self::LaterFacts => 64,
            Self::Page | Self::ShortPage => 128,
            Self::Piece => MAX_PIECES_IN_FLIGHT,
            Self::Register => MAX_GROUP_ACCOUNTS,
        }
    }

    /// About the largest answer.
    fn answer_bytes(self) -> usize {
        match self {
            Self::Own | Self::Removal => MAX_FRAME_BYTES / 2,
            Self::Proof | Self::Page | Self::ShortPage | Self::Journal | Self::LaterFacts => {
                FULL_PAGE_BYTES
            }
            Self::Open | Self::Register => ITEM_BYTES,
            // The node counts pieces, whoever asks for them.
            Self::Piece => 0,
        }
    }
}

/// Whose queue it is, by the start of their key, and which.
type LaneId = ([u8; 16], Kind);

/// What a running call takes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost {
    queue: LaneId,
    /// Its part of the queue's width.
    size: u16,
    answer_bytes: u32,
}

impl Cost {
    fn of(request: &Request, user: &User) -> Option<Self> {
        let (kind, size) = match request {
            Request::Secrets(_)
            | Request::SecretsFor { .. }
            | Request::Proposals
            | Request::Pending
            | Request::Acquaintances { .. } => (Kind::Own, 1),
            Request::Facts { account, .. } if *account == user.account => (Kind::Own, 1),
            Request::Facts { after: 0, .. } => (Kind::Journal, 1),
            Request::Facts { .. } => (Kind::LaterFacts, 1),
            Request::Read(read) if read.is_short() => (Kind::ShortPage, 1),
            Request::Read(_) => (Kind::Page, 1),
            Request::Removal | Request::EndSenderSessions { .. } | Request::CheckIn(_) => {
                (Kind::Removal, 1)
            }
            // This asks for a chain end alone, and a device asks for many of those at once.
            Request::Proof { after_n: u64::MAX, .. } => (Kind::Open, 1),
            Request::Proof { .. }
            | Request::GroupFacts { .. }
            | Request::Amendments { .. }
            | Request::StoreFile { .. } => (Kind::Proof, 1),
            Request::PutPiece { .. } | Request::GetPiece { .. } => (Kind::Piece, 1),
            Request::Open(_)
            | Request::EarlierEntries(_)
            | Request::Check { .. }
            | Request::WatchSignals(_)
            | Request::CancelAttempts { .. } => (Kind::Open, 1),
            Request::Register { accounts, .. } => (Kind::Register, accounts.len().max(1) as u16),
            Request::Resignations(chats) => (
                Kind::Register,
                chats.len().clamp(1, lanternpost_wire::MAX_RESIGNATION_GROUPS) as u16,
            ),
            Request::ReturnFacts { facts, cuts, .. } => {
                let credentials = facts.iter().map(|it| it.credentials.len()).sum();
                (Kind::Register, facts.len().max(credentials).max(cuts.len()).max(1) as u16)
            }
            // These take turns among all of the node's devices.
            Request::ChangesSince { .. } => return None,
            // The account's rate of signatures bounds these.
            Request::Submit(_)
            | Request::Resubmit(_)
            | Request::GiveBack(_)
            | Request::GiveBackTogether(_)
            | Request::Cast(_)
            | Request::ReturnBallots(_) => return None,
            // The node counts the bytes of its open commands.
            Request::Append(_) | Request::ChangeGroup { .. } => return None,
            // These have small answers.
            Request::Ping
            | Request::SignIn(_)
            | Request::SignUp(_)
            | Request::FindName(_)
            | Request::FindRecovery(_)
            | Request::PutOffer { .. }
            | Request::GetOffer(_)
            | Request::GiveUpLink(_)
            | Request::Standby(_)
            | Request::SignInStandby(_)
            | Request::TakeOver
            | Request::Part(_)
            | Request::BackedUp(_)
            | Request::BeginSenderSession { .. }
            | Request::SetStance { .. }
            | Request::Accept(_)
            | Request::Unaccept(_)
            | Request::LinkAges
            | Request::WithdrawResignation(_)
            | Request::StanceTurn
            | Request::PushKey
            | Request::Subscribe(_)
            | Request::SetMuted { .. }
            | Request::HoldFacts
            | Request::Foreground(_)
            | Request::Pulses(_)
            | Request::Signals(_)
            | Request::Unknown(_) => return None,
        };
        let answer_bytes = match request {
            Request::Read(read) => asked_bytes(read).min(kind.answer_bytes() as u64),
            _ => kind.answer_bytes() as u64,
        };
        Some(Self { queue: (owner(user), kind), size, answer_bytes: answer_bytes as u32 })
    }
}

/// The most that a read's own bounds let it bring.
fn asked_bytes(read: &Read) -> u64 {
    if read.filter == lanternpost_wire::Filter::Succession {
        return u64::MAX;
    }
    let entries = read.until.saturating_sub(read.after).min(read.limit.into()).max(1);
    let page_bytes = u64::from(read.bytes.unwrap_or(u32::MAX));
    (entries * ITEM_BYTES as u64).min(page_bytes + ITEM_BYTES as u64)
}

fn owner(user: &User) -> [u8; 16] {
    std::array::from_fn(|at| user.key.0[at])
}

#[derive(Debug)]
struct Queue {
    account: AccountId,
    running: usize,
    /// Each with when it came.
    line: VecDeque<(u64, ConnId, Checked)>,
    line_bytes: usize,
}

/// What an account's queues of one kind hold together.
#[derive(Debug, Default)]
struct Total {
    queues: usize,
    answer_bytes: usize,
    line_bytes: usize,
}

impl Queue {
    fn has_room(&self, kind: Kind, total: &Total) -> bool {
        self.running == 0 || self.running < kind.width() && total.answer_bytes < ACCOUNT_BYTES
    }

    fn note_left_line(&mut self, total: &mut Total, bytes: u64) {
        self.line_bytes -= bytes as usize;
        total.line_bytes -= bytes as usize;
    }
}

/// The queues that are in use.
#[derive(Debug, Default)]
pub(crate) struct CostlyCalls {
    all: BTreeMap<LaneId, Queue>,
    totals: BTreeMap<(AccountId, Kind), Total>,
    /// Those in which a call has ended.
    freed: BTreeSet<LaneId>,
    pieces: usize,
}

impl CostlyCalls {
    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty() && self.totals.is_empty()
    }

    fn open(&mut self, id: LaneId, account: AccountId) -> (&mut Queue, &mut Total) {
        let queue = self.all.entry(id).or_insert_with(|| {
            self.totals.entry((account, id.1)).or_default().queues += 1;
            Queue { account, running: 0, line: VecDeque::new(), line_bytes: 0 }
        });
        let total = self.totals.entry((queue.account, id.1)).or_default();
        (queue, total)
    }

    fn get(&mut self, id: LaneId) -> Option<(&mut Queue, &mut Total)> {
        let queue = self.all.get_mut(&id)?;
        let total = self.totals.get_mut(&(queue.account, id.1))?;
        Some((queue, total))
    }

    pub(super) fn end(&mut self, cost: Cost) {
        if let Some((queue, total)) = self.get(cost.queue) {
            queue.running -= usize::from(cost.size);
            total.answer_bytes -= cost.answer_bytes as usize;
        }
        self.pieces -= usize::from(cost.queue.1 == Kind::Piece);
        self.freed.insert(cost.queue);
    }

    /// Drops the calls that a closed connection has in line.
    pub(crate) fn forget(&mut self, conn: ConnId, user: &User) {
        let queues = self.all.range_mut((owner(user), Kind::Own)..=(owner(user), Kind::Register));
        for (&(_, kind), queue) in queues {
            let own = queue.line.iter().filter(|(_, from, _)| *from == conn);
            let bytes = own.map(|(.., call)| call.bytes).sum();
            queue.line.retain(|(_, from, _)| *from != conn);
            queue.note_left_line(self.totals.entry((queue.account, kind)).or_default(), bytes);
        }
    }

    /// How many pieces of files the running calls hold.
    pub fn pieces(&self) -> usize {
        self.pieces
    }

    /// A call that there is now room for, with why it is refused if it has waited for too long.
    pub(super) fn next(&mut self, now_ms: u64) -> Option<(ConnId, Checked, Option<Outage>)> {
        let (since_ms, conn, call) = self.take_first()?;
        // Pages move at the pace of the whole node, and a device that hears so pauses all its reads.
        let is_read = matches!(call.request, Ok(Request::Read(_)));
        let why = if is_read { Outage::Overloaded } else { Outage::RateLimited };
        Some((conn, call, (now_ms >= since_ms + LONGEST_WAIT_MS).then_some(why)))
    }

    fn take_first(&mut self) -> Option<(u64, ConnId, Checked)> {
        while let Some(id @ (_, kind)) = self.freed.pop_first() {
            let Some((queue, total)) = self.get(id) else { continue };
            if queue.has_room(kind, total)
                && let Some(first) = queue.line.pop_front()
            {
                queue.note_left_line(total, first.2.bytes);
                self.freed.insert(id);
                return Some(first);
            }
            if queue.running == 0 {
                let account = queue.account;
                total.queues -= 1;
                if total.queues == 0 {
                    self.totals.remove(&(account, kind));
                }
                self.all.remove(&id);
            }
        }
        None
    }

    /// Lets a call start that its session is ready for, or puts it in line.
    pub(super) fn enter(
        &mut self,
        cx: &Context,
        (conn, user): (ConnId, Option<&User>),
        pieces_elsewhere: usize,
        call: Checked,
    ) -> Verdict {
        let caller = Caller::of(conn, &call);
        let asked = call.request.as_ref().ok().zip(user);
        let cost = asked.and_then(|(request, user)| Some((Cost::of(request, user)?, user.account)));
        let Some((cost, account)) = cost else { return Verdict::Start(caller, call) };
        let pieces = self.pieces + pieces_elsewhere;
        let (kind, (queue, total)) = (cost.queue.1, self.open(cost.queue, account));
        let has_room = queue.has_room(kind, total);
        if kind == Kind::Piece && (!has_room || pieces >= cx.config.limits.open_pieces) {
            self.freed.insert(cost.queue);
            Verdict::Refuse(caller, Outage::Overloaded)
        } else if has_room {
            queue.running += usize::from(cost.size);
            total.answer_bytes += cost.answer_bytes as usize;
            self.pieces += usize::from(kind == Kind::Piece);
            Verdict::Start(Caller { cost: Some(cost), ..caller }, call)
        } else if queue.line_bytes < KEY_LINE_BYTES || total.line_bytes < ACCOUNT_BYTES {
            queue.line_bytes += call.bytes as usize;
            total.line_bytes += call.bytes as usize;
            queue.line.push_back((cx.now_ms, conn, call));
            Verdict::Wait
        } else {
            Verdict::Refuse(caller, Outage::RateLimited)
        }
    }
}
