//! What a device is asked, what it answers, and what it reports unprompted.

pub(crate) mod activity;
pub(crate) mod attachment;
pub(crate) mod chat;
pub(crate) mod content;
pub(crate) mod group_event;
pub(crate) mod state;

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, FactId, ProposalId};
pub use lanternpost_wire::Stance;
use lanternpost_wire::{ChatId, ClusterFile, FileId, Limit, Piece};
use serde::{Deserialize, Serialize};

use crate::error::Signer;
use crate::{ChatCommand, ChatEvent, ChatReply, Error};

/// Pairs a [`Command`] with its [`Reply`]. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommandId(pub u64);

/// Something for a device to do. The methods of [`Client`](crate::Client) describe each.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Command {
    UseCluster(ClusterFile),
    RenewCluster(ClusterFile),
    SignUp(SignUp),
    Link {
        name: String,
        label: String,
    },
    Joined,
    Recover {
        shares: Vec<String>,
        label: String,
    },
    Approve {
        code: String,
    },
    PreviewRemoval(Vec<DeviceId>),
    /// Confirms the removals and leavings that are saved in a group: waits until a backup that
    /// follows the cluster holds them. Answered `Change`.
    ConfirmGroup(lanternpost_wire::ChatId),
    /// Confirms the removals in the account, such as that of replaced shares. Answered `Change`.
    ConfirmRemovals,
    /// A change to a group, and then `ConfirmGroup`. It is answered as the change is, or fails with
    /// `Unconfirmed` if only the change is through.
    Confirmed(crate::ChatCommand),
    /// Waits until a following backup holds all that is saved in a conversation, or with `None` in
    /// the account. Answered `Change`. Commands that change an account or a group do this themselves.
    AwaitBackup(Option<ChatId>),
    /// Says that a removal is about to follow, so that the questions which prepare it pass a crowd too.
    ExpectRemoval,
    Remove(Vec<DeviceId>),
    Rotate,
    SetPolicy {
        grant: Option<u8>,
        revoke: Option<u8>,
    },
    SharesShown(Vec<String>),
    Proposals,
    Sign(ProposalId),
    Decline(ProposalId),
    Devices,
    Notices,
    /// The changes that come before one that has been listed, a page at a time.
    NoticesBefore(FactId),
    Status,
    LocalStatus,
    Sync,
    Contact {
        name: String,
    },
    SealFor {
        name: String,
        plaintext: Bytes,
    },
    Unseal(Bytes),
    AppRead {
        from: Bytes,
        to: Bytes,
        backward: bool,
        limit: usize,
    },
    AppWrite {
        expect: Option<AppRow>,
        batch: Vec<AppRow>,
    },
    Chat(ChatCommand),
    CheckShare(String),
    Shares,
    InstallShares {
        old: Vec<String>,
        new: Vec<String>,
    },
    SetStance {
        account: AccountId,
        stance: Stance,
        /// From `StanceTurn`, or `u64::MAX` for the moment at which it arrives.
        turn: u64,
    },
    /// Of two stances, the cluster keeps the one with the later turn. Answered `Count`.
    StanceTurn,
    Accept(ChatId),
    CountRemoved,
    Acquaintances {
        after: Option<AccountId>,
    },
    /// As `UseCluster`, ahead of a sign-up, a link or a recovery. Another way into the device's
    /// cluster lasts only if that one takes effect, and a member does not even try it.
    TryCluster(ClusterFile),
    PushKey,
    Subscribe(Option<lanternpost_wire::Subscription>),
    /// Tells the cluster all the conversations that are to wake no device. `turn` is as in `SetStance`.
    SetMuted {
        chats: Vec<ChatId>,
        turn: u64,
    },
    /// A step of a file's transfer. It fails once nothing has moved for `patience_ms`.
    File {
        call: crate::FileCall,
        patience_ms: u64,
    },
    /// The user has been shown the warnings with these texts. See
    /// [`Config::hold_warnings`](crate::Config::hold_warnings).
    WarningsShown(Vec<String>),
    /// The devices that are out, by the facts held. Of two, the one that went later has the higher number.
    Departures,
    ShowShares(Vec<String>),
    /// Calls off the account's [waiting](crate::Error::ResignsLater) resignation from a group, whichever
    /// device asked for it.
    WithdrawResignation(ChatId),
    /// The notice of every device's link, oldest first, by the facts held.
    Links,
    /// The requests for the account's resignation from these groups, whichever device made them.
    Resignations(Vec<ChatId>),
    /// The cluster's Unix time in milliseconds, or 0 until the device has signed in. Answered `Count`.
    ClusterTime,
    /// Takes back an `Accept`.
    Unaccept(ChatId),
    /// As `Links`, but the latest have the cluster's dates. A link's own date is the
    /// word of the device that approved it.
    DatedLinks,
    /// The last place up to this one, and since the restore before it, at which the store has an entry.
    /// It is the place itself if the account may not read there. Answered `Count`.
    LastKept(ChatId, u64),
}

/// The answer to a [`Command`].
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reply {
    Done,
    /// The texts of those that have yet to be shown.
    Warnings(Vec<String>),
    SignedUp(SignedUp),
    Linking(Linking),
    Joined(Membership),
    Recovered(Recovered),
    Change(ChangeStatus),
    RemovalPreview(RemovalPreview),
    Proposals(Vec<ProposalInfo>),
    Devices(Vec<DeviceInfo>),
    Notices(Vec<Notice>),
    Status(Status),
    Contact(Contact),
    Bytes(Bytes),
    AppRows(Vec<(Bytes, Bytes)>),
    AppWritten(bool),
    Chat(ChatReply),
    ShareChecked(bool),
    SharesInfo(SharesInfo),
    Count(u64),
    Stances(Vec<(AccountId, Stance)>),
    /// The reply to a change that the backup may lack. A [`Client`](crate::Client) unwraps it.
    WithoutBackup(Box<Self>),
    MissingPieces(Vec<u32>),
    Departures(BTreeMap<DeviceId, u64>),
    /// `None` from a cluster that is too old to list them.
    Resignations(Option<Vec<lanternpost_wire::WaitingResignation>>),
}

/// A key in the application's own table, with its value or `None` for no value.
pub type AppRow = (Bytes, Option<Bytes>);

/// Something that happened, reported once what it depends on is on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Signed in.
    Online {
        /// The address of the node.
        node: String,
    },
    /// The connection ended. The device reconnects by itself.
    Offline,
    /// Caught up with the account and all its conversations, and holding no message back.
    Current,
    /// Caught up but for what [`ChatEvent::Held`] has reported, and so not current.
    Holding,
    /// Still connected, but no longer caught up, as when a shard is out of reach.
    Behind,
    /// The device became a member of an account.
    Joined(Membership),
    /// The account changed.
    Notice(Notice),
    /// A change waits for this device's signature.
    Proposal(ProposalInfo),
    /// A change no longer waits: it was made, declined or overtaken.
    ProposalEnded(ProposalId),
    /// This device has been barred because its removal is pending, or the bar has ended.
    Barred {
        /// The device that asked for the removal, or `None` at the end.
        by: Option<DeviceId>,
    },
    /// This device is out of its account.
    Removed {
        /// Who signed the removal.
        by: Vec<Signer>,
    },
    /// The application changed a row under [`Command::VAULT_PREFIX`].
    VaultWritten,
    /// Something that the user should know.
    Warning(Warning),
    /// Something happened in a conversation.
    Chat(ChatEvent),
    /// The state has changed, or is `Current` again after a lag too short to report. `Current`,
    /// `Holding` and `Behind` only repeat what this says.
    State(state::SyncState),
    /// Something large has got further, such as the upload of a large group's key, or the fetching of a
    /// long history of changes. The open commands have been given back nearly all the time that it took.
    Extended {
        /// By how much their deadlines were put off.
        by_ms: u64,
    },
}

/// A problem that no command was waiting to hear of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Warning {
    /// Another device opened an epoch that this one cannot read, so this one rotated.
    #[error(
        "a device gave this one a key that does not work, so the keys were rotated; remove it if you do not trust it"
    )]
    SpoiledEpoch {
        /// Who wrote that epoch.
        author: Signer,
    },
    /// The cluster has lost data that this device saw.
    #[error(
        "the cluster has lost recent data, as after a restore from backup; this device is reading again what has changed"
    )]
    StoreRestored,
    /// A sign-up or a replacement of shares was interrupted before it could hand them out.
    #[error(
        "new recovery shares are still on this device and may not have been shown; repeat the sign-up or replacement that made them"
    )]
    SharesNotShown,
    /// Background work failed.
    #[error("{0}")]
    Failed(crate::Error),
    /// A loss of the cluster's data has upset a change to a group, and a person may have to mend that.
    #[error("in the group {title:?}, {why}")]
    GroupUndone {
        /// The group.
        chat: crate::ChatId,
        /// Its title.
        title: String,
        /// What was undone, and what will mend it.
        why: String,
    },
    /// The device has sent messages from another copy of this home.
    #[error(
        "this home is an older copy, or another copy of it has been used; it finds what that one sent before it sends more. Use one copy only, and link a new device for the other"
    )]
    HomeCopied,
    /// Only the nodes' clocks could say which messages came after the device began.
    #[error(
        "the cluster restarted while this device was finding its chats, so it went by the nodes' clocks to tell new messages from old ones. If those were wrong, a message may be unannounced or be shown again; `history` has them all"
    )]
    NewsByClocks,
}

/// A request for a new account.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignUp {
    /// The account's unique name.
    pub name: String,
    /// What to call this device.
    pub label: String,
    /// How to split the recovery secret.
    pub recovery: Quorum,
    /// Needed by clusters that admit people by invitation only.
    pub invitation: Option<String>,
}

impl SignUp {
    /// A request with the default recovery quorum and no invitation.
    pub fn new(name: impl Into<String>, label: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            label: label.into(),
            recovery: Quorum::default(),
            invitation: None,
        }
    }
}

/// How many recovery shares there are, and how many recover the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// Shares needed.
    pub need: u8,
    /// Shares made.
    pub of: u8,
}

impl Default for Quorum {
    fn default() -> Self {
        Self { need: 2, of: 3 }
    }
}

impl Quorum {
    /// Makes a set of shares, which belongs to no account until it is installed.
    pub fn draw_shares(self, rng: &mut impl rand::CryptoRng) -> Result<Vec<String>, Error> {
        let secret = lanternpost_crypto::RecoverySecret::generate(rng);
        secret.split(self.need, self.of, rng).map_err(Error::invalid)
    }
}

/// What a device knows of the recovery shares in force.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharesInfo {
    /// How many there are. `None` for shares that were made before version 0.3.
    pub quorum: Option<Quorum>,
    /// The recovery key in force, as far as this device knows.
    pub key: Option<DeviceId>,
    /// The shares, if this device made them and they have yet to be [shown](crate::Config::hold_shares).
    pub unshown: Vec<String>,
    /// Whether the cluster's version allows new shares to be [reworded](lanternpost_crypto::reworded).
    pub may_reword: bool,
}

/// A new account.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedUp {
    /// Its id.
    pub account: AccountId,
    /// This device.
    pub device: DeviceId,
    /// The recovery shares, as words. The device keeps no copy. There are none if the sign-up has
    /// brought back a lost account, whose shares were handed out before.
    pub shares: Vec<String>,
}

/// A device that waits to be approved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Linking {
    /// This device.
    pub device: DeviceId,
    /// To be entered on a device of the account.
    pub code: String,
}

/// A device's place in an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The account's id.
    pub account: AccountId,
    /// This device.
    pub device: DeviceId,
    /// The account's name.
    pub name: String,
}

/// A recovered account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// The account's id.
    pub account: AccountId,
    /// This device.
    pub device: DeviceId,
    /// How far the removal of every other device has come.
    pub status: ChangeStatus,
}

/// How far a change to the account has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeStatus {
    /// Stored. For a device that removes itself this is the end, since it can learn no more.
    Done,
    /// A removal holds in every conversation.
    Confirmed,
    /// The same, but the backup that follows the cluster has stopped. A restore could undo it.
    ConfirmedWithoutBackup,
    /// A removal is stored, and has not yet reached every conversation.
    Removing,
    /// It is a proposal for now: see [`ProposalInfo`] for what it needs.
    Pending(ProposalId),
}

impl ChangeStatus {
    /// Whether a removal holds in every conversation, with or without the backup.
    pub fn is_confirmed(self) -> bool {
        matches!(self, Self::Confirmed | Self::ConfirmedWithoutBackup)
    }
}

/// What else a removal would touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalPreview {
    /// Members that the targets helped to approve. They stay.
    pub approved: Vec<DeviceId>,
    /// Always empty: a removal is made on a view in which it voids no one.
    pub voided: Vec<DeviceId>,
}

/// A change to an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeInfo {
    /// The account was created on this device.
    Created(DeviceId),
    /// A device joins.
    Add {
        /// The device.
        device: DeviceId,
        /// What it calls itself. Empty if unknown.
        label: String,
    },
    /// Devices leave.
    Remove(Vec<DeviceId>),
    /// The thresholds are set.
    Policy {
        /// Signatures needed to add a device or change the policy.
        grant: u8,
        /// Signatures needed to remove a device.
        revoke: u8,
        /// Whether the recovery shares are replaced too.
        new_shares: bool,
    },
    /// The keys are replaced.
    Rotate,
}

/// A change that waits for signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalInfo {
    /// Its id.
    pub proposal: ProposalId,
    /// What it would do.
    pub change: ChangeInfo,
    /// Who has signed so far.
    pub signed_by: Vec<DeviceId>,
    /// Signatures still missing.
    pub needs: u8,
    /// Members that a removal does not name but would put out, because a device that it names
    /// approved them after it was proposed. Signing such a removal makes it afresh, so they stay.
    pub voids: Vec<DeviceId>,
    /// Whether the devices that it would remove are kept from reading and sending meanwhile.
    pub bars: bool,
    /// How long until it is made without further signatures, if it ever is.
    pub wait_ms: Option<u64>,
    /// Members whose signatures don't count for it. They were not in the account when a restore, or
    /// a removal by a single device, began the present wait.
    pub non_voters: Vec<DeviceId>,
    /// How long that lasts at the least, if the cluster says. It also lasts while any device is barred.
    pub non_voters_wait_ms: Option<u64>,
    /// The members whose signatures would count, and are still missing.
    pub may_sign: Vec<DeviceId>,
    /// Those that signed a removal before the cluster lost data. Their signatures bar its targets, but
    /// help to make it final only once they have connected again.
    pub must_connect: Vec<DeviceId>,
    /// Signers that have been removed. Such a device keeps a vote for three days, and may be a thief's.
    pub removed_signers: Vec<DeviceId>,
    /// Signers that are barred until their own removal is settled.
    pub barred_signers: Vec<DeviceId>,
}

impl ProposalInfo {
    /// Whether no device in good standing has signed it.
    pub fn is_from_outside(&self) -> bool {
        let outsiders = self.removed_signers.len() + self.barred_signers.len();
        outsiders > 0 && outsiders == self.signed_by.len()
    }
}

/// A change that was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The fact that made it.
    pub fact: FactId,
    /// The number of the epoch that it opened.
    pub epoch: u64,
    /// What it did.
    pub change: ChangeInfo,
    /// Who signed it.
    pub approved_by: Vec<Signer>,
    /// When, by its author's clock. Changes that no user asked for, or made before version 0.3, have no date.
    pub at_ms: Option<u64>,
    /// The labels of the devices that it names or that signed it, removed ones included.
    pub labels: BTreeMap<DeviceId, String>,
}

/// A member of the account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceInfo {
    /// Its id.
    pub device: DeviceId,
    /// What it calls itself.
    pub label: String,
    /// Who let it in. The first device approved itself.
    pub approved_by: Vec<Signer>,
}

/// The account as this device sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The account's id.
    pub account: AccountId,
    /// This device.
    pub device: DeviceId,
    /// The account's name.
    pub name: String,
    /// The epoch number.
    pub epoch: u64,
    /// Commits to the members, the policy, the epoch number and the heads.
    pub root: Hash,
    /// The member devices, in order.
    pub members: Vec<DeviceId>,
    /// A one-way digest of the sending epoch's secret. `None` while the account is unsettled.
    pub key_check: Option<Hash>,
    /// Signatures needed to add a device or change the policy.
    pub grant: u8,
    /// Signatures needed to remove a device.
    pub revoke: u8,
    /// Whether the account is current, and every saved message has been shown.
    pub current: bool,
    /// Whether a majority of the account's replicas vouched for this view on a live connection.
    pub account_current: bool,
    /// Whether this device is out.
    pub removed: bool,
    /// Who removed it.
    pub removed_by: Vec<Signer>,
    /// The device that has asked to remove this one, which is barred until that is settled.
    pub barred_by: Option<DeviceId>,
    /// Whether a removal has yet to reach every conversation.
    pub removing: bool,
    /// The devices whose removal it has asked for, while that waits for the cluster's ledger.
    pub unwritten: Vec<DeviceId>,
    /// Whether the operator has closed the account.
    pub closed: bool,
    /// Whether the operator has suspended it.
    pub suspended: bool,
}

/// Another account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Its name, pinned to `account` on first use.
    pub name: String,
    /// Its id.
    pub account: AccountId,
    /// The same on both sides unless the cluster lied about a name. It never changes.
    pub safety_number: String,
    /// How many devices it has.
    pub devices: usize,
    /// The public name of its recovery key, which changes with its shares.
    pub recovery_key: Option<DeviceId>,
    /// Whether it has ever replaced its shares.
    pub shares_replaced: bool,
}

impl fmt::Display for ChangeInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created(device) => write!(f, "create the account on {device}"),
            Self::Add { device, label } if label.is_empty() => write!(f, "add {device}"),
            Self::Add { device, label } => write!(f, "add {device} ({label})"),
            Self::Remove(devices) => {
                f.write_str("remove")?;
                devices.iter().try_for_each(|device| write!(f, " {device}"))
            }
            Self::Policy { new_shares: true, .. } => f.write_str("replace the recovery shares"),
            Self::Policy { grant, revoke, .. } => write!(f, "set grant {grant}, revoke {revoke}"),
            Self::Rotate => f.write_str("rotate the keys"),
        }
    }
}

/// Gives types that can hold shares, codes or text a `Debug` that shows none of it.
macro_rules! opaque_debug {
    ($($name:ident),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.debug_struct(stringify!($name)).finish_non_exhaustive()
            }
        }
    )*};
}

opaque_debug!(Command, Reply, SharesInfo, SignUp, SignedUp, Linking);

impl Warning {
    /// Whether it says that the account has been suspended. No message comes until it is resumed.
    pub fn is_suspension(&self) -> bool {
        matches!(self, Self::Failed(Error::Restricted(Limit::Suspended)))
    }
}

/// One step of a transfer. [`Transfers`](crate::Transfers) takes them.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum FileCall {
    /// Makes room for a file, and is answered with the pieces that the cluster lacks.
    Store { chat: ChatId, pieces: Vec<Piece> },
    /// Is answered once the piece is saved.
    Put { chat: ChatId, file: FileId, index: u32, ciphertext: Bytes },
    /// Is answered with the piece.
    Get { chat: ChatId, file: FileId, index: u32 },
}
