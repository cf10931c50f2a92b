//! What a device is asked about conversations, what it answers, and what it reports unprompted.

mod outgoing;

use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, DeviceId};
pub use lanternpost_wire::{ChatId, MessageId};
use serde::{Deserialize, Serialize};

use crate::Error;

pub use self::outgoing::{Outgoing, SendId, Setback};
pub use crate::api::activity::{Activity, MessageReceipt};
pub use crate::api::content::Content;
pub use crate::api::group_event::{GroupAct, GroupEvent, GroupEventStatus, MemberChange, Named};

/// A way to name a conversation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChatRef {
    /// The one with the account of this name.
    Name(String),
    /// The one with this account. One's own account names the conversation among one's devices.
    Account(AccountId),
    /// The one with this id.
    Id(ChatId),
    /// The group with this title. Anyone can give a group any title, so it means one that this
    /// account has made, written in or [accepted](crate::Client::accept), even after it has left.
    /// It is an error if there are two. If there is none, it serves only to read or leave another.
    Title(String),
}

/// A way to name an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Person {
    /// By name, without the `@`.
    Name(String),
    /// By id.
    Account(AccountId),
}

/// Something to do in conversations. The methods of [`Client`](crate::Client) describe each.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ChatCommand {
    Send {
        chat: ChatRef,
        content: Content,
        key: Option<String>,
    },
    /// As `Send`, for a caller who may try again.
    Submit(Outgoing),
    Open(ChatRef),
    List,
    Info(ChatRef),
    History {
        chat: ChatRef,
        after: u64,
        limit: usize,
    },
    HistoryBefore {
        chat: ChatRef,
        before: u64,
        limit: usize,
    },
    CreateGroup {
        title: String,
        people: Vec<Person>,
    },
    AddToGroup {
        chat: ChatRef,
        people: Vec<Person>,
    },
    RemoveFromGroup {
        chat: ChatRef,
        people: Vec<Person>,
    },
    LeaveGroup(ChatRef),
    Inbox {
        after: u64,
        limit: usize,
    },
    Unread {
        reader: String,
        limit: usize,
        take: bool,
    },
    MarkRead {
        reader: String,
        position: u64,
    },
    Recorded {
        after: u64,
        limit: usize,
        /// Leaves out other conversations' messages, except the very last, which tells the end.
        only: Option<ChatId>,
    },
    Unsettled,
    TakeSettled,
    /// A number that is 0 until this device sees the cluster lose data, and changes each time.
    Era,
    /// Prepares to hand the device to another process. No message leaves any more, and the answer
    /// comes once none is on its way, so that the next process inherits no doubt. Answered `Unsent`.
    HoldSends,
    /// As `TakeSettled`, but each is handed out again until `ForgetSettled` names it.
    Settled,
    ForgetSettled(Vec<Sent>),
    Held,
    MemberChanges(ChatRef),
    /// What gives the ids of the messages that `Send` sends there under a key.
    SendKeys(ChatRef),
    /// Has a send settled as if this device had called it unconfirmed. Its deadline must have passed.
    Abandon(Abandoned),
    /// Waits until the account's conversation with itself has been read to its end. With `anew`
    /// the store is asked for that end, even if pushes should have told of it. It fails with
    /// `NotCurrent` only if the time ran out while reading was making progress.
    ReadOwnChat {
        anew: bool,
    },
    /// As `ReadOwnChat` with `anew`, for a caller who is to judge the inbox's messages by the settings
    /// there. The store is asked only if its pushes may lack a setting that was saved
    /// [`PUSH_LEASE_MS`](lanternpost_wire::PUSH_LEASE_MS) before one of those messages was sent.
    ReadOwnChatForInbox,
    /// How many entries each conversation is known to have left to read, if any.
    Backlogs,
    /// Waits until the device has heard what has moved, and has found out which of that is a group and
    /// what it is called. It reads no backlog for that. Answered `Done`, or `SomeGroups` if it has stopped
    /// waiting for a shard or a group.
    FindGroups,
    /// Waits until this group's own shard has vouched for the title that the device holds, since the
    /// last `FindGroups`. Answered `Done`.
    ConfirmTitle(ChatId),
    /// The groups that the account's other devices have taken up under this one's title. The device
    /// may not know them yet.
    Namesakes(ChatId),
    /// How many milliseconds ago part of a frame last came that takes long to arrive, on the
    /// connection that is in use.
    Trickle,
    /// Says that someone looks at the device's state. For so long, the device is offline once its
    /// connection has been silent for 3 s, at the cost of a frame from its node every 2.5 s. Answered `Done`.
    InSight {
        /// How many milliseconds this holds.
        for_ms: u64,
    },
    /// Starts to read a muted conversation, as far as it is known to reach. The answer
    /// says whether any of that was unread.
    ReadMuted(ChatId),
    /// Which of a conversation's messages this device has.
    Received(ChatId),
    PreviewKeys(Vec<ChatId>),
    AppointAdmins {
        chat: ChatRef,
        people: Vec<Person>,
    },
    DemoteAdmins {
        chat: ChatRef,
        people: Vec<Person>,
    },
    HandOver {
        chat: ChatRef,
        to: Person,
    },
    RenameGroup {
        chat: ChatRef,
        title: String,
    },
    GroupLog(ChatRef),
    /// A change to a group that the application makes by itself, and whose facts say why.
    Automatic {
        change: Box<Self>,
        cause: lanternpost_wire::Cause,
    },
    /// What these devices of the account have done to a group, each since a time in Unix milliseconds.
    GroupUndoing {
        chat: ChatId,
        stolen: Vec<(DeviceId, u64)>,
    },
    /// Takes the user's word that an admin, and no thief, added these members with a device that has
    /// since been removed.
    Vouch {
        chat: ChatRef,
        people: Vec<Person>,
    },
    /// From now on, no receipt, word of typing or profile picture goes where one of these accounts
    /// would get it. Answered `Done`.
    KeepSignalsFrom(Vec<AccountId>),
    SendReceipts(Vec<(ChatId, u64)>),
    SendTyping {
        chat: ChatId,
        is_typing: bool,
    },
    Activity {
        chat: ChatId,
        anew: bool,
    },
    /// The conversations of the inbox's messages above a position, and its last position.
    InboxChats {
        after: u64,
    },
    /// As `ReadOwnChat` with `anew`, for any conversation.
    ReadChat(ChatId),
    /// As `CreateGroup`, but safe to repeat: one account makes one group with a `nonce`, which is random.
    CreateGroupOnce {
        title: String,
        people: Vec<Person>,
        nonce: [u8; 16],
    },
}

/// The answer to a [`ChatCommand`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ChatReply {
    Done,
    Sent(Sent),
    Chat(ChatId),
    Info(ChatInfo),
    Chats(Vec<ChatInfo>),
    Messages(Vec<Message>),
    Recorded(Vec<(u64, Message)>),
    Unsettled(Vec<Sent>),
    /// The new sends of which no copy can be saved.
    Unsent(Vec<MessageId>),
    Era(u64),
    Held(Vec<Held>),
    MemberChanges(Vec<MemberChange>),
    SendKeys(SendKeys),
    OwnChat(OwnChatRead),
    Backlogs(Vec<(ChatId, u64)>),
    Namesakes(Vec<ChatId>),
    Trickle(Option<u64>),
    Unread(bool),
    Received(Received),
    PreviewKeys(PreviewKeys),
    GroupLog(Vec<GroupEvent>),
    GroupUndoing(GroupUndoing),
    Shed(Vec<ChatId>),
    Activity(Activity),
    InboxChats((Vec<ChatId>, u64)),
    /// The account may have groups that the device has not found.
    SomeGroups,
}

/// The answer to [`ChatCommand::GroupUndoing`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GroupUndoing {
    /// What they and the admins whom they appointed have done, oldest first and dated by the cluster,
    /// each with whether it still has its effect.
    pub acts: Vec<(GroupEvent, bool)>,
    /// What reverses that, in this order. The group's rules may refuse any of them.
    pub steps: Vec<ChatCommand>,
}

impl fmt::Debug for GroupUndoing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("GroupUndoing").field("acts", &self.acts).finish_non_exhaustive()
    }
}

/// The present keys of some conversations, and who may write there. The bytes are as secret as those.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviewKeys(pub Vec<u8>);

impl fmt::Debug for PreviewKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PreviewKeys(..)")
    }
}

/// A device's secret for one conversation, from which the id of each caller's key follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendKeys(pub(crate) Secret);

/// A send whose caller stopped waiting, with no word from the device.
#[derive(Clone, Serialize, Deserialize)]
pub struct Abandoned {
    /// Where it was to go.
    pub chat: ChatRef,
    /// The id that the caller knows it by.
    pub id: MessageId,
    /// Its key, if it had one, and then what it said.
    pub keyed: Option<(String, Content)>,
}

/// Which of a conversation's new messages a device has, by their places at the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    /// It has fetched all up to here. That is `u64::MAX` if it knows of no more.
    pub up_to: u64,
    /// The devices whose messages are held back, each with the place after which they are.
    pub held: Vec<(DeviceId, u64)>,
}

/// How [`ChatCommand::ReadOwnChat`] ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnChatRead {
    /// False if the conversation is out of reach, or holds back something that is not in `early`.
    pub is_current: bool,
    /// Whether it has been read to its end, and lacks only what has been reported as held.
    pub is_held: bool,
    /// Its [`Content::App`] messages that wait only for earlier ones in other conversations. They
    /// are not in history yet.
    pub early: Vec<Message>,
    /// The inbox's last [position](Message::position) when the command began.
    pub inbox: u64,
}

/// Something that happened in a conversation. It is on disk by the time it is reported.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChatEvent {
    /// A new message from another device, this account's included. Each is reported once.
    Message(Message),
    /// A message that this device sent has taken its place in history.
    Own(Message),
    /// A message from before this device was linked, recovered or rebuilt has been loaded. Reported
    /// only if [`Config::report_history`](crate::Config::report_history) is set.
    History(Message),
    /// A message that was reported as [`Content::Unreadable`] has had its key repaired, or one that
    /// was [missed](Message::is_repair) has been passed on.
    Repaired(Message),
    /// An unconfirmed send has ended, as saved or as refused. It ends as unconfirmed if nothing can
    /// show which, as when the cluster has lost data since.
    Settled {
        /// The message.
        id: MessageId,
        /// Its conversation.
        chat: ChatId,
        /// How it ended.
        status: SendStatus,
    },
    /// A conversation appeared, its members changed or a name of theirs came, or one of its messages moved to another `seq`.
    Changed(ChatId),
    /// What a conversation holds back has changed. While it holds anything, the device is not current.
    Held {
        /// The conversation.
        chat: ChatId,
        /// All that it waits for now. Empty once it waits for nothing.
        held: Vec<Held>,
    },
    /// The [activity](crate::Client::activity) of a conversation may have changed. It is reported
    /// only for those that have been asked about.
    Activity(ChatId),
}

/// Why saved messages of a conversation, or a change of its members, can't be shown yet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Held {
    /// The conversation.
    pub chat: ChatId,
    /// What is missing.
    pub waits_for: HeldFor,
    /// Whose removal, facts or earlier message that is.
    pub account: Option<AccountId>,
    /// That account's name. Empty if there is none, or its facts have not come.
    pub name: String,
}

/// What held messages wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeldFor {
    /// A device was removed, and its account has yet to sign where its messages end. Until then
    /// they can't be told from a thief's.
    Removal,
    /// An account's latest changes to its devices.
    Facts,
    /// A key record, or the proof that its author may write it.
    Members,
    /// A repair of a key that does not open.
    Key,
    /// An earlier message of the same device.
    EarlierMessage,
    /// An update of this program. A newer version has written something that can't be skipped.
    Update,
}

impl fmt::Display for Held {
    /// What it waits for, to follow the words "waiting for".
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let who =
            if self.name.is_empty() { "a member".to_owned() } else { format!("@{}", self.name) };
        match self.waits_for {
            HeldFor::Removal => write!(f, "{who} to connect and finish removing a device"),
            HeldFor::Facts => write!(f, "the cluster to supply the list of devices of {who}"),
            HeldFor::Members => {
                f.write_str("the cluster to supply the proof of who is in the chat")
            }
            HeldFor::Update => f.write_str(
                "you to update Lanternpost, since a newer version has changed this chat",
            ),
            HeldFor::Key => f.write_str("another member to supply a key"),
            HeldFor::EarlierMessage => write!(f, "an earlier message from {who}"),
        }
    }
}

/// How a send ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// The message.
    pub id: MessageId,
    /// Its conversation. All zeros if the send was refused before its name could be looked up.
    pub chat: ChatId,
    /// What became of it.
    pub status: SendStatus,
    /// Why it was refused, unless that is only that it was not saved before its deadline. An
    /// unconfirmed send has one if this try was refused, and an earlier try's end can't be known.
    pub cause: Option<Error>,
    /// What a refusal says of the caller's key or id, unless that is known to be unused.
    pub key: Option<KeyStatus>,
}

/// How the key of a refused send stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyStatus {
    /// A message with other content is saved under it. The answer has that message's id.
    Saved,
    /// It belongs to a message with other content, which is not known to be saved.
    Taken,
    /// No try from this home has used it. Only the cluster knows if another copy of the home has.
    Unknown,
}

impl Sent {
    pub(crate) fn new(id: MessageId, chat: ChatId, status: SendStatus) -> Self {
        Self { id, chat, status, cause: None, key: None }
    }

    pub(crate) fn refused(id: MessageId, chat: ChatId, cause: Error) -> Self {
        let key = match cause {
            Error::KeyUsed { is_saved: true } => Some(KeyStatus::Saved),
            Error::KeyUsed { is_saved: false } => Some(KeyStatus::Taken),
            _ => None,
        };
        Self { id, chat, status: SendStatus::Refused(cause.to_string()), cause: Some(cause), key }
    }

    /// A refusal under a caller's key, by a device that can't ask the cluster about that key.
    pub(crate) fn refused_unasked(id: MessageId, chat: ChatId, cause: Error) -> Self {
        let why = format!(
            "{cause}. Whether another copy of this home has used the key is unknown, so repeat the send under the same key"
        );
        let (status, key) = (SendStatus::Refused(why), Some(KeyStatus::Unknown));
        Self { id, chat, status, cause: Some(cause), key }
    }

    /// Whether it is not known to be saved, and the same send may succeed later.
    pub fn is_worth_repeating(&self) -> bool {
        self.status != SendStatus::Saved && self.cause.as_ref().is_none_or(Error::may_end)
    }
}

/// What became of a send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SendStatus {
    /// It is on the disks of a majority.
    Saved,
    /// It will never appear. The text names the cause.
    Refused(String),
    /// It may or may not have been saved. [`ChatEvent::Settled`] will say which, if that can be known.
    Unconfirmed,
}

/// A message in a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Chosen by the sender, and unique among that device's messages.
    pub id: MessageId,
    /// Its conversation.
    pub chat: ChatId,
    /// Its place in the conversation. Not every place holds a message, and a restore of the cluster
    /// leaves a wide gap. It is the same on every device, but see [`Message::RELAPSE_SHIFT`].
    pub seq: u64,
    /// Who sent it.
    pub account: AccountId,
    /// That account's name.
    pub from: String,
    /// The device that sent it.
    pub device: DeviceId,
    /// Its place among that device's entries in the conversation.
    pub n: u64,
    /// When the cluster saved it, by the cluster's word, in Unix milliseconds.
    pub at_ms: u64,
    /// What it says.
    pub content: Content,
    /// Its place in this device's inbox, which only grows. Zero for history and for this device's
    /// own messages.
    pub position: u64,
    /// The places where this device held it before, if a restore lost it and it was saved again.
    pub former_seqs: Vec<u64>,
    /// In the inbox, a checksum of the messages up to this one, and zero elsewhere. A home that was
    /// put back from a copy may have a message at the same position, with others before it.
    pub trail: u32,
    /// In the inbox, whether this is no new message, but the content of one that an earlier position
    /// has as [`Content::Unreadable`], or an app's edit, reaction or deletion that this account missed
    /// while it was out of the group.
    pub is_repair: bool,
}

impl Message {
    /// The bits of `seq` from here up are zero, unless this device has seen the cluster lose data
    /// with no restore and use its places again. They count those times, so that later messages
    /// still sort later.
    pub const RELAPSE_SHIFT: u32 = 40;
}

/// A member of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatMember {
    /// The account.
    pub account: AccountId,
    /// Its name. Empty until this device has fetched the account's facts.
    pub name: String,
    /// Whether it may add and remove members.
    pub admin: bool,
}

/// A conversation as this device knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatInfo {
    /// Its id.
    pub chat: ChatId,
    /// A group's title, or `@name` of the other account.
    pub title: String,
    /// The other titles that this device has seen a group have.
    pub former_titles: Vec<String>,
    /// Whether it is a group.
    pub group: bool,
    /// The account that made it, if it is a group.
    pub creator: Option<AccountId>,
    /// The account that last brought this one into the group. If that is not known, its creator.
    pub added_by: Option<AccountId>,
    /// Whether this account has left by its own act.
    pub has_quit: bool,
    /// Whether this account has lost a post as an admin since it was last added.
    pub was_demoted: bool,
    /// Its members, this account included unless it has left.
    pub members: Vec<ChatMember>,
    /// If this account is an admin, those who have been for longer. It can't remove or dismiss them.
    pub seniors: Vec<AccountId>,
    /// Whether this account has left or been removed. Its history stays readable.
    pub left: bool,
    /// Whether any device of this account has sent a message or a reaction there.
    pub answered: bool,
    /// The [`Message::seq`] of its latest message, or zero.
    pub last_seq: u64,
    /// The [`Message::at_ms`] of its latest message. With none, when this account came into it.
    pub last_at_ms: u64,
}

impl FromStr for ChatRef {
    type Err = Infallible;

    /// Reads `@name`, a conversation's id, or else a group's title.
    fn from_str(text: &str) -> Result<Self, Infallible> {
        let text = text.trim();
        Ok(match (text.strip_prefix('@'), text.parse()) {
            (Some(name), _) => Self::Name(name.to_owned()),
            (None, Ok(id)) => Self::Id(id),
            (None, Err(_)) => Self::Title(text.to_owned()),
        })
    }
}

impl FromStr for Person {
    type Err = Infallible;

    /// Reads a name, with or without its `@`.
    fn from_str(text: &str) -> Result<Self, Infallible> {
        let text = text.trim();
        Ok(Self::Name(text.strip_prefix('@').unwrap_or(text).to_owned()))
    }
}

impl From<ChatId> for ChatRef {
    fn from(chat: ChatId) -> Self {
        Self::Id(chat)
    }
}

impl From<AccountId> for ChatRef {
    fn from(account: AccountId) -> Self {
        Self::Account(account)
    }
}

impl From<AccountId> for Person {
    fn from(account: AccountId) -> Self {
        Self::Account(account)
    }
}
