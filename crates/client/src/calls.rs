//! Why a call was made, so that its answer finds the part of the device that waits for it.

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChainPlace, ChatId, Checkpoint, MessageId, Read, Target, Tip};
use serde::{Deserialize, Serialize};

/// What a call about the account was for.
pub(crate) enum AccountTag {
    Sync(u64),
    Flow(u64),
}

/// A part of a log that is read from its start, with chains of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Everything after the split.
    Live,
    /// Old history, up to the split.
    Backfill,
}

/// A log's count of rewinds, and a `seq` in it. What was reached before a rewind is below all after it.
pub type Reach = (u64, u64);

impl Lane {
    /// In the order in which they matter.
    pub const BOTH: [Self; 2] = [Self::Live, Self::Backfill];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainId {
    pub chat: ChatId,
    pub device: DeviceId,
    pub lane: Lane,
}

/// What waits: a conversation's next key record, or one sender's next entry (P9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiter {
    Roster(ChatId),
    Chain(ChainId),
}

/// One question of a proof.
#[derive(Clone, Copy, Debug)]
pub struct ProofStep {
    pub(crate) chat: ChatId,
    /// The entry to be proved: the last that is held of a chain, or a change of members.
    pub held: Tip,
    pub(crate) account: AccountId,
    /// The entry to be shown to lead to its device's chain end: `held`, or a chain end by an out device.
    pub(crate) device: DeviceId,
    pub(crate) from: Tip,
    pub(crate) depth: u32,
    /// The earliest entry that has been shown to lead to that chain end, and the tip that the chain end names.
    pub(crate) reached: Option<(ChainPlace, Tip)>,
}

#[derive(Debug)]
pub enum Tag {
    /// Which conversations have grown? `resets` counts the times that the cursor was dropped.
    ChangesSince { resets: u64 },
    /// Where is this device's latest message in that conversation? `losses` dates the question.
    LatestSend { chat: ChatId, losses: u64 },
    /// The signals of these conversations, for a command.
    Signals { command: crate::CommandId, chats: Vec<ChatId> },
    /// A conversation's receipts. The number tells the question from earlier ones.
    WatchSignals { chat: ChatId, number: u64 },
    /// Where does a conversation end, on which a caller waits? The fields are as below.
    Head { chat: ChatId, rewinds: u64, purpose: Purpose },
    /// One of the next kind, made ahead of the sign-in.
    Ahead { chat: ChatId, rewinds: u64, purpose: Purpose },
    /// A call about one conversation, made when its log had been rewound so often.
    Conversation { chat: ChatId, rewinds: u64, purpose: Purpose },
}

/// Why a call about one conversation was made.
#[derive(Debug)]
pub enum Purpose {
    /// To read its backlog.
    Page {
        lane: Lane,
        after: u64,
    },
    /// To read its key records and the like, ahead of the messages.
    Control {
        after: u64,
    },
    /// To fetch what a hold lacks.
    Probe(Waiter, Box<Read>),
    /// To prove what a hold waits for, or with `None` a change of members that the outbox waits for.
    Proof(Option<Waiter>, Box<ProofStep>),
    /// To learn whether the log reaches `target`, which a hint of `waiter` names, and is still the
    /// one that was read. The waiter's own log had come to `reach`.
    HintedHead {
        waiter: ChainId,
        target: Target,
        reach: Reach,
    },
    /// To fetch the entry at that place, for the same reason.
    HintedEntry {
        waiter: ChainId,
        target: Target,
    },
    /// To learn its state. The log was known to reach `head`, and this device's chain `tip_n`.
    Open {
        head: u64,
        tip_n: u64,
        for_outbox: bool,
    },
    /// To learn whether the log has these. `serial` orders the call among jobs.
    Check {
        question: Vec<Checkpoint>,
        serial: u64,
    },
    /// To learn the last entries of the history that ends there.
    HistoryCheckpoints(Checkpoint),
    Register,
    GroupFacts,
    /// To learn what was edited or deleted during an absence.
    Notices,
    /// To give back so many of a group's facts.
    ReturnFacts(usize),
    ReturnBar,
    Append(SentCopy),
    CancelAttempts,
    /// To see what a message of this device's says.
    OwnText,
    /// To find the ids that this device has used, up to this `seq`.
    OwnIds {
        until: u64,
    },
}

/// One signed copy of a job, on its way.
#[derive(Clone, Copy, Debug)]
pub struct SentCopy {
    pub serial: u64,
    pub id: MessageId,
    pub round: u64,
    pub hash: Hash,
}
