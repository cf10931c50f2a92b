//! What each call to the store was for, so that its answer finds the way back.

use lanternpost_crypto::Hash;
use lanternpost_wire::{
    Answer, ChatId, Checkpoint, Denial, Failure, MessageId, Read, Request, Target,
};

use crate::chat::chains::ChainId;
use crate::chat::chains::proof::ProofStep;
use crate::chat::log::{Lane, Log, Reach};
use crate::chat::wait::Waiter;
use crate::{Ctx, Lost};

#[derive(Debug)]
pub enum Tag {
    /// Which conversations have grown? `resets` counts the times that the cursor was dropped.
    Moved { resets: u64 },
    /// Where is this device's latest message in that conversation? `losses` dates the question.
    LatestSend { chat: ChatId, losses: u64 },
    /// Where does the account's conversation with itself end? The fields are as below.
    OwnHead { rewinds: u64, purpose: Purpose },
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
    Rungs(Checkpoint),
    Register,
    GroupFacts,
    /// To give back so many of a group's facts.
    ReturnFacts(usize),
    Append(SentCopy),
    Fence,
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

/// Makes a call about the conversation of `log`.
pub fn call(cx: &mut Ctx, log: &Log, purpose: Purpose, request: Request) {
    cx.request(Tag::Conversation { chat: log.chat, rewinds: log.rewinds, purpose }, request);
}

/// Asks for a conversation's head, this device's tip there, and its latest key record.
pub fn open(cx: &mut Ctx, log: &Log, for_outbox: bool) {
    let purpose = Purpose::Open { head: log.head, tip_n: log.tip.n, for_outbox };
    call(cx, log, purpose, Request::Open(log.chat));
}

pub fn prove(cx: &mut Ctx, log: &Log, waiter: Option<Waiter>, step: ProofStep) {
    call(cx, log, Purpose::Proof(waiter, Box::new(step)), step.request());
}

/// Why the store will never do what was asked, if that is what it said. A bar may be lifted.
pub fn denial(answer: &Result<Answer, Lost>) -> Option<&Denial> {
    match answer {
        Err(Lost::Failed(Failure::Denied(denial))) if *denial != Denial::Barred => Some(denial),
        _ => None,
    }
}

/// Whether the store said that it has nothing of the conversation for this account.
pub fn is_absent(answer: &Result<Answer, Lost>) -> bool {
    matches!(denial(answer), Some(Denial::NoSuchChat | Denial::NotInChat))
}
