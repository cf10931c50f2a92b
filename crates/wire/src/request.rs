//! What a device asks.

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Hash, PublicKey, Seal, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact, FactSecrets, Proposal, ProposalId};
use serde::{Deserialize, Serialize};

use crate::{
    ChainPlace, ChatId, Checkpoint, Entry, Hint, LogHash, LostFact, NodeId, OfferId, Run, Stance,
    Vote,
};

/// A frame from a device.
///
/// A node acts on an id once per connection and drops repeats, so the answer to a call speaks for
/// every copy of it. Ids should rise. Calls sent behind a sign-in wait for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Echoed in the answer.
    pub id: u64,
    /// The question.
    pub request: Request,
}

/// A question. Those up to `GetOffer` are open to guests; the rest need a sign-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered `Done` by the node itself.
    Ping,
    /// Proves a key. Answered `Welcome`, or `NotAMember` if the account has never held the key.
    /// It may be repeated on a connection, with the same or another key.
    SignIn(SignIn),
    /// Creates an account. Safe to repeat. Answered `Receipt`.
    SignUp(Box<SignUp>),
    /// Answered `Account`.
    FindName(String),
    /// Finds the account of a recovery key, by its signing key. Answered `Account`.
    FindRecovery(PublicKey),
    /// Leaves a new device's encrypted offer. Answered `Done`.
    PutOffer {
        /// Where.
        id: OfferId,
        /// The offer.
        ciphertext: Bytes,
    },
    /// Answered `Offer`.
    GetOffer(OfferId),

    /// An account's facts in the store's order, parents first. Another account's end at its last
    /// settled state. An out device may ask for its own account's. Answered `Facts`.
    Facts {
        /// Whose.
        account: AccountId,
        /// How many of them the device already has: the `next` of its last answer.
        after: u64,
    },
    /// The caller's own seals, and the links and notes, of these epochs. Answered `Secrets`.
    Secrets(Vec<EpochId>),
    /// Adds facts to the caller's account, all or none. Safe to repeat. Answered `Done`, `Missed`
    /// or `Pending`.
    Submit(Vec<(Fact, FactSecrets)>),
    /// Stores a proposal, or merges its attestations into the stored one. Answered `Proposals`.
    Propose(Box<Proposal>),
    /// Answered `Proposals`.
    Proposals,
    /// Forgets a proposal, unless another device made it to remove the caller, or it has been made
    /// again since. Answered `Done`.
    Decline {
        /// The proposal.
        proposal: ProposalId,
        /// Its [`Proposal::mark`].
        mark: Hash,
    },
    /// How far the account's removals have come. Answered `Removal`.
    Removal,

    /// Registers a conversation at these accounts (the caller's too, when it founds one), which
    /// must precede a key record that seats them. Answered `Published`.
    Register {
        /// The conversation.
        chat: ChatId,
        /// The accounts that are to join.
        accounts: Vec<AccountId>,
    },
    /// Answered `Saved` or `Stale`.
    Append(Append),
    /// Raises the device's attempt number to at least `attempt`, which ends every unsaved entry
    /// with a lower one. Answered `Chat`.
    Fence {
        /// The conversation.
        chat: ChatId,
        /// The new attempt number.
        attempt: u32,
    },
    /// What the device needs in order to send. Answered `Chat`, or `NoSuchChat` if the
    /// conversation has no entry yet, or the account has never been in it.
    Open(ChatId),
    /// Answered `Page`.
    Read(Read),
    /// The rest of an out device's chain up to its cut, for a reader that left before the cut was
    /// written. A device that names itself gets its latest message instead. Answered `Proof`.
    Proof {
        /// The conversation.
        chat: ChatId,
        /// Whose chain.
        device: DeviceId,
        /// The last `n` of that device that the reader holds.
        after_n: u64,
        /// Where the page is to end, if not at the cut: the `rest` of the page before.
        until: Option<ChainPlace>,
    },
    /// Which of the account's conversations have grown since `cursor`; all of them if it is
    /// empty. Entries saved after the answer are pushed. Answered `Moved`.
    Moved {
        /// From an earlier answer.
        cursor: Bytes,
        /// Asks for a short backlog too: the entries that the store took after this time. A
        /// suspended account is answered only if it asks for none.
        backlog_after_ms: Option<u64>,
    },
    /// Asks to be told at once if that node should be shunned. It is open to guests, and answered
    /// `Done`, behind any notice of nodes to shun.
    Standby(NodeId),
    /// Waits until a following backup holds all that is saved in the conversation, or has stopped.
    /// Answered `BackedUp`.
    BackedUp(ChatId),
    /// Whether the log still has what the device has seen of it. Answered `Checked`.
    Check {
        /// The conversation.
        chat: ChatId,
        /// What was seen.
        checkpoints: Vec<Checkpoint>,
    },
    /// Makes `run` the device's latest, if `after` is. Safe to repeat. Answered `Run`, with the one
    /// that is the latest then.
    BeginRun {
        /// The latest run, as far as the device knows.
        after: Run,
        /// The new one.
        run: Run,
    },

    /// The account's pending removals. Answered `Pending`.
    Pending,
    /// Signs pending removals, or takes a signature back. Answered `Pending`.
    Vote {
        /// The devices to be removed.
        devices: Vec<DeviceId>,
        /// Which of the two.
        vote: Vote,
    },
    /// Returns a fact that a restore lost, even an account's first. It is open to guests, and
    /// answered as `Submit` or `SignUp` is.
    GiveBack(Box<LostFact>),
    /// Says how another account's conversations are to be treated. Safe to repeat. Answered `Done`.
    SetStance {
        /// The other account.
        account: AccountId,
        /// How.
        stance: Stance,
        /// From `StanceTurn`. A stance of a later turn stays, in whatever order the two arrive. A
        /// turn that has not come yet counts as the present one.
        turn: u64,
    },
    /// Says that a conversation is wanted, which lifts the limits on a request. Answered `Done`.
    Accept(ChatId),
    /// As `Secrets`, with the seals of another holder, whose keys the caller has too.
    SecretsFor {
        /// That holder.
        holder: DeviceId,
        /// The epochs.
        epochs: Vec<EpochId>,
    },
    /// Lists the accounts that the caller's has a stance on, or has been added to a group by.
    /// Answered `Accounts`, with none at the end.
    Acquaintances {
        /// The last one of the previous answer.
        after: Option<AccountId>,
    },
    /// Asks for a number above all that the account was given before. Answered `Turn`.
    StanceTurn,
    /// As `Submit`, for facts that the cluster has held and lost, and that have no receipts.
    Resubmit(Vec<(Fact, FactSecrets)>),
    /// Has every shard of the account refuse the device's messages of runs with lower numbers. Safe
    /// to repeat. Answered `Done`.
    EndRuns {
        /// The number of the caller's own run.
        before: u64,
    },
}

/// Proof that the caller holds a key of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignIn {
    /// The account.
    pub account: AccountId,
    /// A device's or the recovery key's signing key.
    pub key: PublicKey,
    /// On the connection's binding and the account.
    pub signature: Signature,
    /// The version of the node list that the device holds, or 0.
    pub nodes_version: u64,
}

/// Ties a sign-in to one connection: TLS keying material exported under [`BINDING_LABEL`], with no
/// context.
pub type Binding = [u8; 32];
/// The exporter label of a [`Binding`].
pub const BINDING_LABEL: &[u8] = b"EXPORTER-lanternpost-sign-in";
const SIGN_IN_CONTEXT: &str = "lanternpost 1 sign-in";

impl SignIn {
    /// Signs in to `account` on the connection with this binding.
    pub fn new(account: AccountId, key: &SigningKey, binding: &Binding) -> Self {
        let signature = key.sign(SIGN_IN_CONTEXT, &[&binding[..], &account.0].concat());
        Self { account, key: key.public(), signature, nodes_version: 0 }
    }

    /// Whether this was signed for the connection with this binding.
    pub fn is_signed(&self, binding: &Binding) -> bool {
        self.key.verify(SIGN_IN_CONTEXT, &[&binding[..], &self.account.0].concat(), &self.signature)
    }
}

/// A new account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignUp {
    /// Its first fact, which holds its name.
    pub fact: Fact,
    /// That fact's seals.
    pub secrets: FactSecrets,
    /// From the operator, where sign-up is limited.
    pub invitation: Option<String>,
}

/// One entry, to be added to its conversation's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// At least the device's attempt number there, which starts at 0.
    pub attempt: u32,
    /// The entry.
    pub entry: Arc<Entry>,
    /// Beside a key record, one for every seat but the author's. Beside a repair, the asker's.
    pub seals: Vec<(AccountId, Seal)>,
    /// Entries to be shown before this one.
    pub hints: Vec<Hint>,
    /// The start of the entry hash of the key record that a message is under, or that a key record
    /// follows. After a loss of data another record may have its generation. Zero is not checked.
    pub key_record: LogHash,
    /// Beside a message, the number of the run that chose its hints. `None` is not checked.
    pub run: Option<u64>,
}

/// Asks for the entries with `after < seq <= until` that the caller's account may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The conversation.
    pub chat: ChatId,
    /// The exclusive start.
    pub after: u64,
    /// The inclusive end; `u64::MAX` for the head.
    pub until: u64,
    /// Which end of the range to answer, if it doesn't fit in a page.
    pub from: End,
    /// Which entries.
    pub filter: Filter,
    /// The most entries wanted.
    pub limit: u32,
}

impl Read {
    /// Whether a live message may be waiting for it: it is of key records, or fills a small gap.
    pub fn is_short(&self) -> bool {
        const GAP_ENTRIES: u64 = 4;
        !matches!(self.filter, Filter::All | Filter::Rungs)
            || self.until.saturating_sub(self.after) <= GAP_ENTRIES
    }
}

/// An end of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// Lowest positions.
    Oldest,
    /// Highest positions.
    Newest,
}

/// A kind of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filter {
    /// Everything.
    All,
    /// Everything but messages. It costs the store nothing to pass over messages.
    Control,
    /// What shows that the author of the key record at `until` was the group's admin: each earlier
    /// admin's last record, and the leavings after it. These may be from before the account joined.
    /// They are read oldest first, and `limit` does not apply.
    Succession,
    /// Everything, but only a [`Rung`](crate::Rung) of each entry, from a replica that is current.
    /// Answered `Rungs`.
    Rungs,
}
