//! What a device asks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::{PublicKey, Seal, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact, FactSecrets};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_BACKLOG_PLACES;
use crate::pending::GiveUpLink;
use crate::{
    Cast, ChatId, Checkpoint, Entry, FactCursor, HeldBallot, HeldFact, Hint, LogHash, LostFact,
    NodeId, OfferId, Position, SenderSession, Stance, Tip,
};

/// A frame from a device.
///
/// A node acts on an id once per connection and drops repeats, so the answer to a call speaks for
/// every copy of it. Ids should rise. Calls sent behind a sign-in wait for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Call {
    /// Echoed in the answer.
    #[n(0)]
    pub id: u64,
    /// The question.
    #[cbor(n(1), with = "cbor::open")]
    pub request: Request,
    /// The `hash` of the last entry that the device had been pushed. It is woken for later ones.
    #[n(2)]
    pub last_push: Option<crate::LogHash>,
    /// `Some(true)` if a removal or a recovery may be waiting for it. A node keeps a reserve for those.
    #[n(3)]
    pub is_urgent: Option<bool>,
}

/// A question. Those up to `GetOffer` are open to guests; the rest need a sign-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Request {
    /// Answered `Done` by the node itself.
    #[n(0)]
    Ping,
    /// Proves a key. Answered `Welcome`, or `NotAMember` if the account has never held the key.
    /// It may be repeated on a connection, with the same or another key.
    #[n(1)]
    SignIn(#[n(0)] SignIn),
    /// Creates an account. Safe to repeat. Answered `Receipt`.
    #[n(2)]
    SignUp(#[n(0)] Box<SignUp>),
    /// Answered `Account`.
    #[n(3)]
    FindName(#[n(0)] String),
    /// Finds the account of a recovery key, by its signing key. Answered `Account`.
    #[n(4)]
    FindRecovery(#[n(0)] PublicKey),
    /// Leaves a new device's encrypted offer. Answered `Done`.
    #[n(5)]
    PutOffer {
        /// Where.
        #[n(0)]
        id: OfferId,
        /// The offer.
        #[cbor(n(1), with = "cbor::bytes")]
        ciphertext: Bytes,
    },
    /// Answered `Offer`.
    #[n(6)]
    GetOffer(#[n(0)] OfferId),

    /// An account's facts in the store's order, parents first. Another account's end at its last
    /// settled state. An out device may ask for its own account's. Answered `Facts`.
    #[n(7)]
    Facts {
        /// Whose.
        #[n(0)]
        account: AccountId,
        /// How many of them the device already has: the `next` of its last answer.
        #[n(1)]
        after: u64,
    },
    /// The caller's own seals, and the links and notes, of these epochs. Answered `Secrets`.
    #[n(8)]
    Secrets(#[n(0)] Vec<EpochId>),
    /// Adds facts to the caller's account, all or none. Safe to repeat. Answered `Done`, `Missed`
    /// or `Pending`.
    #[n(9)]
    Submit(#[n(0)] Vec<(Fact, FactSecrets)>),
    /// Answered `Proposals`.
    #[n(11)]
    Proposals,
    /// How far the account's removals have come. Answered `Removal`.
    #[n(13)]
    Removal,

    /// Registers a conversation at these accounts (the caller's too, when it founds one), which
    /// must precede a key record that seats them. Answered `Published`.
    #[n(14)]
    Register {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// The accounts that are to join.
        #[n(1)]
        accounts: Vec<AccountId>,
    },
    /// Answered `Saved` or `Stale`.
    #[n(15)]
    Append(#[n(0)] Append),
    /// Raises the device's attempt number to at least `attempt`, which ends every unsaved entry
    /// with a lower one. Answered `Chat`.
    #[n(16)]
    CancelAttempts {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// The new attempt number.
        #[n(1)]
        attempt: u32,
    },
    /// What the device needs in order to send. Answered `Chat`, or `NoSuchChat` if the
    /// conversation has no entry yet, or the account has never been in it.
    #[n(17)]
    Open(#[n(0)] ChatId),
    /// Answered `Page`.
    #[n(18)]
    Read(#[n(0)] Read),
    /// The rest of an out device's chain up to its chain end, for a reader that left before the chain end was
    /// written. A device that names itself gets its latest message instead. Answered `Proof`.
    #[n(19)]
    Proof {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// Whose chain.
        #[n(1)]
        device: DeviceId,
        /// The last `n` of that device that the reader holds.
        #[n(2)]
        after_n: u64,
        /// Where the page is to end, if not at the chain end: the `rest` of the page before.
        #[cbor(n(3), with = "cbor::option")]
        until: Option<ChainPlace>,
    },
    /// Which of the account's conversations have grown since `cursor`; all of them if it is
    /// empty. Entries saved after the answer are pushed. Answered `ChangesSince`.
    #[n(20)]
    ChangesSince {
        /// From an earlier answer.
        #[cbor(n(0), with = "cbor::bytes")]
        cursor: Bytes,
        /// Asks for their new entries too. A suspended account is answered only if it does not.
        #[n(1)]
        backlog: Option<WantedBacklog>,
    },
    /// Asks to be told at once if that node should be avoided. It is open to guests, and answered
    /// `Done`, behind any notice of nodes to avoid.
    #[n(21)]
    Standby(#[n(0)] NodeId),
    /// Waits until a following backup holds all that is saved in the conversation, or has stopped.
    /// Answered `BackedUp`.
    #[n(22)]
    BackedUp(#[n(0)] ChatId),
    /// Whether the log still has what the device has seen of it. Answered `Checked`.
    #[n(23)]
    Check {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// What was seen.
        #[n(1)]
        checkpoints: Vec<Checkpoint>,
    },
    /// Makes `run` the device's latest, if `after` is. Safe to repeat. Answered `SenderSession`, with the one
    /// that is the latest then.
    #[n(24)]
    BeginSenderSession {
        /// The latest sender session, as far as the device knows.
        #[n(0)]
        after: SenderSession,
        /// The new one.
        #[n(1)]
        run: SenderSession,
    },

    /// The account's pending removals and ballots. Answered `Pending`.
    #[n(25)]
    Pending,
    /// Returns a fact that a restore lost, even an account's first. It is open to guests, and
    /// answered as `Submit` or `SignUp` is.
    #[n(27)]
    GiveBack(#[n(0)] Box<LostFact>),
    /// Says how another account's conversations are to be treated. Safe to repeat. Answered `Done`.
    #[n(28)]
    SetStance {
        /// The other account.
        #[n(0)]
        account: AccountId,
        /// How.
        #[n(1)]
        stance: Stance,
        /// From `StanceTurn`. A stance of a later turn stays, in whatever order the two arrive. A
        /// turn that has not come yet counts as the present one.
        #[n(2)]
        turn: u64,
    },
    /// Says that a conversation is wanted, which lifts the limits on a request. Answered `Done`.
    #[n(29)]
    Accept(#[n(0)] ChatId),
    /// As `Secrets`, with the seals of another holder, whose keys the caller has too.
    #[n(30)]
    SecretsFor {
        /// That holder.
        #[n(0)]
        holder: DeviceId,
        /// The epochs.
        #[n(1)]
        epochs: Vec<EpochId>,
    },
    /// Lists the accounts that the caller's has a stance on, or has been added to a group by.
    /// Answered `Accounts`, with none at the end.
    #[n(31)]
    Acquaintances {
        /// The last one of the previous answer.
        #[n(0)]
        after: Option<AccountId>,
    },
    /// Asks for a number above all that the account was given before. Answered `Turn`.
    #[n(32)]
    StanceTurn,
    /// As `Submit`, for facts that the cluster has held and lost, and that have no receipts.
    #[n(33)]
    Resubmit(#[n(0)] Vec<(Fact, FactSecrets)>),
    /// Has every shard of the account refuse the device's messages of runs with lower numbers. Safe
    /// to repeat. Answered `Done`.
    #[n(34)]
    EndSenderSessions {
        /// The number of the caller's own sender session.
        #[n(0)]
        before: u64,
    },
    /// Adds new facts to a group, all or none. It is answered as `Append` is.
    #[n(40)]
    ChangeGroup {
        /// A key record or a [`Body::Group`](crate::Body::Group), with the heads after the facts.
        #[n(0)]
        append: Append,
        /// Each builds on the one before, and the first on the group's present heads.
        #[cbor(n(1), with = "cbor::bytes")]
        facts: Vec<Bytes>,
    },
    /// A group's facts. A past member gets those up to its departure. Answered `GroupFacts`.
    #[n(41)]
    GroupFacts {
        /// The group.
        #[n(0)]
        chat: ChatId,
        /// The `next` of the last answer.
        #[n(1)]
        after: FactCursor,
        /// As [`Read::bytes`].
        #[n(2)]
        bytes: Option<u32>,
    },
    /// What was edited or deleted, of the messages that the caller's account may read, while it was out
    /// of the group. Answered `Amendments`.
    #[n(43)]
    Amendments {
        /// The group.
        #[n(0)]
        chat: ChatId,
        /// The `next` of the last answer.
        #[n(1)]
        after: Option<(u64, AccountId)>,
    },
    /// Forgets that the account's devices have asked for its resignation from this group (G9). Safe to
    /// repeat. Answered `Done`.
    #[n(44)]
    WithdrawResignation(#[n(0)] ChatId),
    /// The requests for the account's resignation from these groups. Answered `Resignations`.
    #[n(45)]
    Resignations(#[n(0)] Vec<ChatId>),
    /// Takes back the account's `Accept` of a group, as when that was a thief's. Answered `Done`.
    #[n(46)]
    Unaccept(#[n(0)] ChatId),
    /// When the account's latest devices were linked. Answered `LinkAges`.
    #[n(47)]
    LinkAges,
    /// Returns facts that the store has lost. It leaves out any whose parents or signer it lacks.
    /// Safe to repeat. Answered `Done`.
    #[n(42)]
    ReturnFacts {
        /// The group.
        #[n(0)]
        chat: ChatId,
        /// Parents first.
        #[n(1)]
        facts: Vec<HeldFact>,
        /// Cuts that name facts of the group. Their authors may be away.
        #[n(2)]
        cuts: Vec<crate::Entry>,
        /// Set if the facts are those of a [`HeldBar`](crate::HeldBar) with these seats.
        #[n(3)]
        seats: Option<Vec<crate::GroupFactId>>,
    },
    /// Answered `PushKey`.
    #[n(120)]
    PushKey,
    /// Replaces or ends the device's subscription to wake-ups. Answered `Done`.
    #[n(121)]
    Subscribe(#[n(0)] Option<crate::Subscription>),
    /// Replaces the list of conversations that wake none of the account's devices. Answered `Done`.
    #[n(122)]
    SetMuted {
        /// All of them.
        #[n(0)]
        chats: Vec<ChatId>,
        /// As in `SetStance`.
        #[n(1)]
        turn: u64,
    },
    /// Replaces the caller's ballot. Safe to repeat. Answered `Pending`, with the ballot that stands.
    #[n(50)]
    Cast(#[n(0)] Box<Cast>),
    /// Returns ballots of the caller's account that the cluster has lost. Answered `Pending`.
    #[n(51)]
    ReturnBallots(#[n(0)] Vec<HeldBallot>),
    /// Has an account refuse a key that asked to join it. It is open to guests, and answered `Done`,
    /// or `Account` if the key has been added already.
    #[n(52)]
    GiveUpLink(#[n(0)] GiveUpLink),
    /// From the recovery key: stops the account's devices from adding facts, until that key has added
    /// one or an hour has passed. Answered `Done`.
    #[n(53)]
    HoldFacts,
    /// From a device that is out: its entries before one that a `CancelAttempts` or this call has listed.
    /// Answered `Chat`, with only `recent` set.
    #[n(54)]
    EarlierEntries(#[n(0)] crate::Position),
    /// Returns lost facts of one account that together change no one, such as a link and its removal.
    /// Parents come first. Answered `Done`.
    #[n(57)]
    GiveBackTogether(#[n(0)] Vec<LostFact>),
    /// Says that the device holds nothing more of this kind that a restore has lost. It is sent only
    /// if `Welcome` asks for it. Safe to repeat. Answered `Done`.
    #[n(65)]
    CheckIn(#[n(0)] crate::CheckIn),
    /// Reserves a file, or asks how far its upload has come. Answered `MissingPieces`. The file may
    /// be [sent](Append::file) once that has listed none. Safe to repeat.
    #[n(70)]
    StoreFile {
        /// The conversation that it is for, which need not exist yet.
        #[n(0)]
        chat: ChatId,
        /// In order.
        #[n(1)]
        pieces: Vec<crate::Piece>,
    },
    /// Answered `Done` once a majority has the piece on disk. Safe to repeat.
    #[n(71)]
    PutPiece {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// A file that the caller's account has reserved there.
        #[n(1)]
        file: crate::FileId,
        /// Which piece, from 0.
        #[n(2)]
        index: u32,
        /// Its bytes.
        #[cbor(n(3), with = "cbor::bytes")]
        ciphertext: Bytes,
    },
    /// Answered `Piece`, if the caller's account may read a message that carries the file.
    #[n(72)]
    GetPiece {
        /// The conversation.
        #[n(0)]
        chat: ChatId,
        /// The file.
        #[n(1)]
        file: crate::FileId,
        /// Which piece, from 0.
        #[n(2)]
        index: u32,
    },
    /// Says whether the device shows the messages that it gets on this connection, and so needs no
    /// wake-up for them. Answered `Done`.
    #[n(123)]
    Foreground(#[n(0)] bool),
    /// Passes the caller's signals on, if the node has time. Answered `Shed` at once.
    #[n(130)]
    Signals(#[n(0)] Vec<crate::Signal>),
    /// Has a conversation's signals pushed on this connection. Answered `Signals`.
    #[n(131)]
    WatchSignals(#[n(0)] ChatId),
    /// Signs a [standby](Self::Standby) in as a member, which is pushed nothing until it has
    /// [taken over](crate::Notice::TakenOver). Answered `StandingBy`.
    #[n(160)]
    SignInStandby(#[n(0)] SignIn),
    /// Has such a standby take over, since the device has lost its other connection. Answered `Done`.
    #[n(161)]
    TakeOver,
    /// Starts or ends the notices [`Pulse`](crate::Notice::Pulse) on this connection. Answered `Done`.
    #[n(170)]
    Pulses(#[n(0)] bool),
    /// Part of a long call. The last is answered as that call is, and the others as `Ping` is.
    #[n(162)]
    Part(#[n(0)] crate::Part),
    /// A call of a newer version. Denied as `Unsupported`.
    #[n(65535)]
    Unknown(#[n(0)] cbor::Unknown),
}

impl Request {
    /// Whether this carries what people say or share. No removal waits for that, so it is never urgent.
    pub fn is_traffic(&self) -> bool {
        match self {
            Self::Append(append) => !matches!(append.entry.body, crate::Body::ChainEnd { .. }),
            Self::Read(_)
            | Self::ChangesSince { .. }
            | Self::Part { .. }
            | Self::PutPiece { .. }
            | Self::GetPiece { .. }
            | Self::Signals(_)
            | Self::WatchSignals(_) => true,
            _ => false,
        }
    }

    /// The version that brought [`Self::WithdrawResignation`].
    pub const WITHDRAW_RESIGNATION_VERSION: crate::Version = 6;

    /// The version that brought [`Self::LinkAges`].
    pub const LINK_AGES_VERSION: crate::Version = 7;
    /// The version that brought [`Self::Unaccept`].
    pub const UNACCEPT_VERSION: crate::Version = 7;

    /// The proof with which it signs a connection in.
    pub fn sign_in(&self) -> Option<&SignIn> {
        match self {
            Self::SignIn(proof) | Self::SignInStandby(proof) => Some(proof),
            _ => None,
        }
    }

    /// The entry that it adds to a log.
    pub fn append(&self) -> Option<&Append> {
        match self {
            Self::Append(append) | Self::ChangeGroup { append, .. } => Some(append),
            _ => None,
        }
    }
}

/// Proof that the caller holds a key of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SignIn {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// A device's or the recovery key's signing key.
    #[n(1)]
    pub key: PublicKey,
    /// On the connection's binding and the account.
    #[n(2)]
    pub signature: Signature,
    /// The version of the node list that the device holds, or 0.
    #[n(3)]
    pub nodes_version: u64,
    /// `Some(true)` if the device is to be woken as if it were away, until [`Request::Foreground`].
    #[n(4)]
    #[serde(skip)]
    pub background: Option<bool>,
    /// Always `Some(true)`, without which a node of version 5 would check the device in by itself.
    #[n(5)]
    #[serde(skip)]
    pub checks_in: Option<bool>,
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
        Self {
            account,
            key: key.public(),
            signature,
            nodes_version: 0,
            background: None,
            checks_in: None,
        }
    }

    /// Whether this was signed for the connection with this binding.
    pub fn is_signed(&self, binding: &Binding) -> bool {
        self.key.verify(SIGN_IN_CONTEXT, &[&binding[..], &self.account.0].concat(), &self.signature)
    }
}

/// A new account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SignUp {
    /// Its first fact, which holds its name.
    #[n(0)]
    pub fact: Fact,
    /// That fact's seals.
    #[n(1)]
    pub secrets: FactSecrets,
    /// From the operator, where sign-up is limited.
    #[n(2)]
    pub invitation: Option<String>,
}

/// One entry, to be added to its conversation's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Append {
    /// At least the device's attempt number there, which starts at 0.
    #[n(0)]
    pub attempt: u32,
    /// The entry.
    #[cbor(n(1), with = "cbor::arc")]
    pub entry: Arc<Entry>,
    /// Beside a key record, one for every seat but the author's. Beside a repair, the asker's.
    #[n(2)]
    pub seals: Vec<(AccountId, Seal)>,
    /// Entries to be shown before this one.
    #[n(3)]
    pub hints: Vec<Hint>,
    /// The start of the entry hash of the key record that a message is under, or that a key record
    /// follows. After a loss of data another record may have its generation. Zero is not checked.
    #[n(4)]
    pub key_record: LogHash,
    /// Beside a message, the number of the sender session that chose its hints. `None` is not checked.
    #[n(5)]
    pub run: Option<u64>,
    /// `Some(true)` beside a message that is to wake no one, such as a reaction. `Some(false)` beside
    /// one that mentions someone, which goes to sleeping devices even if they have muted the group.
    #[n(8)]
    #[serde(skip)]
    pub is_quiet: Option<bool>,
    /// Beside a change that names no key record, the `seq` up to which its author has read all that
    /// an earlier version may not skip. `None` is not checked.
    #[n(6)]
    #[serde(skip)]
    pub read_to: Option<u64>,
    /// Beside a message, the file that it carries. Denied `NoSuchFile` unless that is whole, and waits for no backup.
    #[n(7)]
    #[serde(skip)]
    pub file: Option<crate::FileId>,
    /// Beside a quiet message in a group. `None` is not checked.
    #[n(9)]
    #[serde(skip)]
    pub amends: Option<Box<crate::Amending>>,
}

/// Asks for the entries with `after < seq <= until` that the caller's account may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Read {
    /// The conversation.
    #[n(0)]
    pub chat: ChatId,
    /// The exclusive start.
    #[n(1)]
    pub after: u64,
    /// The inclusive end; `u64::MAX` for the head.
    #[n(2)]
    pub until: u64,
    /// Which end of the range to answer, if it doesn't fit in a page.
    #[n(3)]
    pub from: End,
    /// Which entries.
    #[n(4)]
    pub filter: Filter,
    /// The most entries wanted.
    #[n(5)]
    pub limit: u32,
    /// The page ends with the entry that brings it to about this size, if it is not full before.
    #[n(6)]
    pub bytes: Option<u32>,
}

impl Read {
    /// Whether a live message may be waiting for it: it is of key records, or fills a small gap.
    pub fn is_short(&self) -> bool {
        const GAP_ENTRIES: u64 = 4;
        !matches!(self.filter, Filter::All | Filter::HistoryCheckpoints)
            || self.until.saturating_sub(self.after) <= GAP_ENTRIES
    }
}

/// An end of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum End {
    /// Lowest positions.
    #[n(0)]
    Oldest,
    /// Highest positions.
    #[n(1)]
    Newest,
}

/// A kind of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Filter {
    /// Everything.
    #[n(0)]
    All,
    /// Everything but messages. It costs the store nothing to pass over messages.
    #[n(1)]
    Control,
    /// What shows that the author of the key record at `until` was the group's admin: each earlier
    /// admin's last record, and the leavings after it. These may be from before the account joined.
    /// They are read oldest first, and `limit` does not apply.
    #[n(2)]
    Succession,
    /// Everything, but only a [`HistoryCheckpoint`](crate::HistoryCheckpoint) of each entry, from a replica that is current.
    /// Answered `HistoryCheckpoints`.
    #[n(3)]
    HistoryCheckpoints,
}

/// An entry of a device's chain, and where the log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ChainPlace {
    /// Its place in the log.
    #[n(0)]
    pub seq: u64,
    /// Its place in the chain.
    #[n(1)]
    pub tip: Tip,
}

/// Which entries of the conversations that have grown a device lacks. It only saves reads, so none
/// of it need be right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WantedBacklog {
    /// Those that the store took after this time, in any conversation that `places` leaves out.
    #[n(0)]
    pub after_ms: u64,
    /// Those after these places, which are in the order of their conversations' ids.
    #[n(1)]
    pub places: Vec<Position>,
    /// About the most that the answer is to bring.
    #[n(2)]
    pub bytes: u32,
}

impl WantedBacklog {
    /// All that the store took after a time, as far as that fits in an answer.
    pub fn after(after_ms: u64) -> Self {
        Self::with_places(after_ms, BTreeMap::new())
    }

    /// The same, but after its place in each conversation that has one.
    pub fn with_places(after_ms: u64, places: BTreeMap<ChatId, u64>) -> Self {
        let places = places.into_iter().map(|(chat, seq)| Position { chat, seq });
        Self { after_ms, places: places.take(MAX_BACKLOG_PLACES).collect(), bytes: u32::MAX }
    }

    /// The place that is named in `chat`.
    pub fn place_in(&self, chat: ChatId) -> Option<u64> {
        let at = self.places.binary_search_by_key(&chat, |place| place.chat).ok()?;
        Some(self.places[at].seq)
    }
}
