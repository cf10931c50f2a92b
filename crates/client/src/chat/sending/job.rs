//! One entry that a device wants saved, and every copy of it that it has signed.

use bytes::Bytes;
use lanternpost_group::{Change, Fact, FactId, Title};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Append, Cause, FileId, MessageId, Tip};

use crate::api::content::{DISCLOSURE, NAMESAKE};
use crate::chat::history::last_sent::Coverage;
use crate::chat::history::own_texts::TextDigest;
use crate::chat::repair::keys::KeyChore;

use crate::{CommandId, Content, Error};

/// A node holds a call for most of a second before it says that there is no majority.
const ANSWER_MS: u64 = 1_000;
/// An overloaded store may take this long over a call that it has let in.
const CROWDED_ANSWER_MS: u64 = 2_000;

/// Who may have used a message's id before.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IdUse {
    None,
    /// An earlier try of the same send. It is not saved again if the store may have lost that.
    Try,
    /// This home, which wants it saved even so.
    Home,
    /// A caller who keeps its key or id elsewhere, so that an old copy of the home may not know of it.
    Caller {
        /// For a key, the id that version 0.2.0 gave it.
        former: Option<MessageId>,
    },
}

#[derive(Clone, PartialEq, Eq)]
pub enum Task {
    Message {
        envelope: Bytes,
        id: IdUse,
    },
    /// Starts the generation after `over`, unless someone else has. After 0, founds the conversation.
    Rekey {
        over: u64,
    },
    Change(GroupRequest),
    /// A key record that seats these members although they are in doubt (D2).
    Vouch(Vec<AccountId>),
    /// As `Rekey`, but only if the store says that the generation is stale.
    Renew {
        over: u64,
    },
    ChainEnd {
        device: DeviceId,
        tip: Tip,
        last_fact: Option<FactId>,
    },
    /// The key is of this conversation, or of a group that one of its two accounts has left.
    KeyRepair(KeyChore),
}

impl Task {
    /// Whether it is a message whose id may have been used before.
    pub fn may_be_repeat(&self) -> bool {
        matches!(self, Self::Message { id, .. } if *id != IdUse::None)
    }

    /// Whether it is a message whose id an old copy of the home may not know to be used.
    pub fn outlives_home(&self) -> bool {
        matches!(self, Self::Message { id: IdUse::Caller { .. }, .. })
    }

    /// What a message says, if another text may have been sent under its id.
    pub fn keyed_text(&self) -> Option<TextDigest> {
        match self {
            Self::Message { envelope, .. } if self.may_be_repeat() => {
                Some(TextDigest::of(envelope))
            }
            _ => None,
        }
    }

    /// Passes on what other devices may have missed: an edit, a deletion, or that groups share a title.
    pub fn disclosure(envelope: Bytes) -> Self {
        Self::Message { envelope, id: IdUse::None }
    }

    pub fn is_disclosure(&self) -> bool {
        matches!(self, Self::Message { envelope, .. } if [DISCLOSURE, NAMESAKE].iter().any(|it| envelope.starts_with(it)))
    }

    pub fn file(&self) -> Option<FileId> {
        if let Self::Message { envelope, .. } = self { Content::file_in(envelope) } else { None }
    }

    pub fn former_id(&self) -> Option<MessageId> {
        if let Self::Message { id: IdUse::Caller { former }, .. } = self { *former } else { None }
    }

    /// Whether a user is told how it ends, so that no copy may outlive the device's memory of it.
    pub fn needs_note(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::Change(_)) && !self.is_disclosure()
    }
}

/// A signed copy. Resealing makes another, under the same id.
#[derive(Clone)]
pub struct Draft {
    pub append: Append,
    /// The group's facts that it brings into the log.
    pub facts: Vec<Fact>,
    pub tip: Tip,
    /// The generation that was current when it was made.
    pub generation: u64,
    pub coverage: Coverage,
}

pub struct Job {
    /// Unlike the id, never used again.
    pub serial: u64,
    pub id: MessageId,
    pub task: Task,
    /// Set for a change that the application makes by itself.
    pub cause: Option<Cause>,
    pub commands: Vec<CommandId>,
    pub deadline_ms: u64,
    /// After this, no copy leaves while the store seems to be down.
    pub last_call_ms: u64,
    /// After this, none leaves while it is overloaded.
    pub last_crowded_call_ms: u64,
    pub drafts: Vec<Draft>,
    /// The last fact of each copy of a change. The change is made once any of them is held.
    pub heads: Vec<FactId>,
    /// The draft that the store's chain is known to hold, though no answer has said where.
    pub landed: Option<usize>,
    /// The round in which it was last sent.
    pub round: u64,
    /// How many copies await an answer.
    pub flying: u32,
    /// Whether a copy was lost track of, and so may be saved at any time.
    pub maybe: bool,
    /// Where the store holds a message under its id that this process has not signed.
    pub id_taken_at: Option<u64>,
    /// Why it will not be sent again.
    pub denied: Option<Error>,
    /// The attempt number that the vault holds for it.
    pub noted: Option<u32>,
    /// The date of its facts, once a copy waits for the ledger. Further copies then bring the same ones.
    pub signed_ms: Option<u64>,
    /// Set if the ledger has held up its last copy.
    pub obstacle: Option<Error>,
}

/// How a job ends.
pub enum Outcome {
    Done,
    /// No copy can be admitted any more.
    Refused(Error),
    Unconfirmed,
}

impl Job {
    pub fn new(
        serial: u64,
        id: MessageId,
        task: Task,
        command: Option<CommandId>,
        (now_ms, deadline_ms): (u64, u64),
    ) -> Self {
        let half_ms = deadline_ms.saturating_sub(now_ms) / 2;
        Self {
            serial,
            id,
            task,
            cause: None,
            commands: command.into_iter().collect(),
            deadline_ms,
            last_call_ms: deadline_ms - half_ms.min(ANSWER_MS),
            last_crowded_call_ms: deadline_ms - half_ms.min(CROWDED_ANSWER_MS),
            drafts: Vec::new(),
            heads: Vec::new(),
            landed: None,
            round: 0,
            flying: 0,
            maybe: false,
            id_taken_at: None,
            denied: None,
            noted: None,
            signed_ms: None,
            obstacle: None,
        }
    }

    pub fn extend(&mut self, by_ms: u64) {
        for at_ms in [&mut self.deadline_ms, &mut self.last_call_ms, &mut self.last_crowded_call_ms]
        {
            *at_ms = at_ms.saturating_add(by_ms);
        }
    }

    pub fn is_message(&self) -> bool {
        matches!(self.task, Task::Message { .. })
    }

    /// Whether some copy has been saved, or yet may be.
    pub fn is_in_doubt(&self) -> bool {
        self.maybe || self.flying > 0
    }

    /// How it ends if it is given up now (D6).
    pub fn given_up(&self, why: impl FnOnce() -> Error) -> Outcome {
        if self.is_in_doubt() { Outcome::Unconfirmed } else { Outcome::Refused(why()) }
    }
}

/// What a user wants done to a group.
#[derive(Clone, PartialEq, Eq)]
pub enum GroupRequest {
    Create { nonce: [u8; 16], title: Title, others: Vec<AccountId> },
    Add(Vec<AccountId>),
    Remove(Vec<AccountId>),
    Leave,
    Appoint(Vec<AccountId>),
    Demote(Vec<AccountId>),
    HandOver(AccountId),
    Rename(Title),
}

impl GroupRequest {
    /// A change is signed even if it changes nothing, since it then overrides one that the store has lost.
    pub(super) fn changes(&self, me: AccountId) -> Vec<Change> {
        match self.clone() {
            Self::Create { title, others, .. } => {
                vec![Change::Rename(title.commitment()), Change::Add(others)]
            }
            Self::Add(mut accounts) => {
                accounts.retain(|account| *account != me);
                vec![Change::Add(accounts)]
            }
            Self::Remove(accounts) => vec![Change::Remove(accounts)],
            Self::Leave => vec![Change::Leave],
            Self::Appoint(accounts) => accounts.into_iter().map(Change::Appoint).collect(),
            Self::Demote(mut accounts) => {
                accounts.sort_by_key(|account| *account == me);
                accounts.into_iter().map(Change::Demote).collect()
            }
            Self::HandOver(heir) => vec![Change::Appoint(heir), Change::Demote(me)],
            Self::Rename(title) => vec![Change::Rename(title.commitment())],
        }
    }
}
