//! What commands print. `docs/commands.md` describes each field.

#![allow(missing_docs, reason = "docs/commands.md is the reference for these fields")]

use std::collections::BTreeMap;
use std::fmt::Write;

use lanternpost_client::{
    Attachment, ChangeInfo, ChatId, ChatMember, FileInfo, GroupAct, GroupEventStatus, HeldFor,
    Mention, MessageId, Preview, PreviewKeys, Wakeup,
};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, ProposalId};
use serde::{Deserialize, Serialize};

use crate::Protection;

/// One line of output. Its JSON has no wrapper, so scripts read the fields directly.
#[derive(Clone, Serialize)]
#[serde(untagged)]
pub enum Line {
    Shares {
        account: AccountId,
        device: DeviceId,
        name: String,
        shares: Vec<String>,
        need: u8,
        /// Whether they are yet to take the place of older ones.
        #[serde(skip)]
        replace: bool,
        /// Only when the line is repeated, to say that the backup lacks the replacement.
        #[serde(flatten)]
        status: Option<Progress>,
    },
    /// New shares that the user has not yet said are saved.
    Unconfirmed {
        shares: Vec<String>,
        need: u8,
        state: ShareState,
        /// The recovery key in force.
        key: Option<DeviceId>,
    },
    Kit {
        kit: String,
    },
    ForwardKey {
        key: String,
    },
    PushKey {
        key: String,
    },
    Notification(crate::Notification),
    Receipts(crate::Receipts),
    Privacy {
        receipts: crate::Switch,
        typing: crate::Switch,
    },
    Linking {
        device: DeviceId,
        code: String,
        check_code: String,
    },
    Recovered {
        account: AccountId,
        device: DeviceId,
        name: String,
        #[serde(flatten)]
        status: Progress,
    },
    Status(Box<Status>),
    Change {
        #[serde(flatten)]
        status: Progress,
        #[serde(skip_serializing_if = "Option::is_none")]
        proposal: Option<ProposalId>,
    },
    Waiting {
        #[serde(flatten)]
        status: Progress,
        proposal: ProposalId,
        #[serde(flatten)]
        waiting: Waiting,
    },
    RemovalPreview {
        removes: Vec<Named>,
        approved: Vec<Named>,
        voided: Vec<Named>,
    },
    Device {
        device: DeviceId,
        label: String,
        linked_as: String,
        approved_by: Vec<String>,
        this: bool,
    },
    Proposal(Proposal),
    Sent(Sent),
    /// A send under a key, whose conversation and so whose id could not be found.
    Unplaced {
        status: SendStatus,
        code: Refusal,
        reason: String,
    },
    Message(Box<Shown>),
    Downloaded {
        id: MessageId,
        chat: ChatId,
        path: String,
        file: ShownFile,
    },
    Chat(Box<Chat>),
    Group {
        chat: ChatId,
        /// For a removal or a leaving.
        #[serde(flatten)]
        status: Option<Progress>,
    },
    /// An admin's leaving or stepping down that has to wait.
    Resigning {
        chat: ChatId,
        #[serde(flatten)]
        status: Progress,
        wait_ms: u64,
        advice: String,
    },
    Person {
        name: String,
        account: AccountId,
        standing: ContactStatus,
        #[serde(skip_serializing_if = "Option::is_none")]
        safety_number: Option<String>,
    },
    Profile(Profile),
    Picture {
        /// In base64.
        jpeg: String,
    },
    HeldShare {
        from: String,
        at_ms: u64,
        state: ShareState,
        #[serde(skip_serializing_if = "Option::is_none")]
        share: Option<String>,
    },
    GroupChange(GroupChange),
    Entrusted(Entrusted),
    Unsent(Box<Unsent>),
    Draft {
        chat: String,
        text: String,
        reply_to: Option<Quote>,
        edit: Option<(Quote, String)>,
        /// Whether the edit's text differs from the message's own.
        is_edit_typed: bool,
        /// What was typed for a message that has since been deleted. Keeping the draft again erases it.
        dropped_edit: Option<String>,
    },
    Event(Event),
    /// The line of a change that the backup may lack.
    WithoutBackup {
        #[serde(flatten, serialize_with = "as_value")]
        line: Box<Self>,
        backed_up: bool,
    },
}

impl Line {
    /// The line of a change, which says so if a restore could undo that change.
    pub(crate) fn backed_up(self, backed_up: bool) -> Self {
        if backed_up { self } else { Self::WithoutBackup { line: self.into(), backed_up } }
    }
}

/// A line that was flattened straight into a line would need serialisers of ever deeper types.
fn as_value<S: serde::Serializer>(line: &Line, to: S) -> Result<S::Ok, S::Error> {
    serde_json::to_value(line).map_err(serde::ser::Error::custom)?.serialize(to)
}

/// A line that is not a text message.
#[derive(Clone, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Ready,
    Offline,
    Online,
    Reset,
    Missed {
        messages: Vec<Missed>,
    },
    Linked {
        account: AccountId,
        name: String,
    },
    Settled(Sent),
    Edited(Amended),
    /// What a message says that was printed as unreadable.
    Repaired(Amended),
    Reaction(Amended),
    Retracted(Amended),
    /// An edit, a reaction or a deletion that comes out of its sender's order.
    Revised {
        change: &'static str,
        #[serde(flatten)]
        it: Amended,
    },
    Account {
        epoch: u64,
        change: String,
        approved_by: Vec<String>,
        at_ms: Option<u64>,
        labels: BTreeMap<DeviceId, String>,
    },
    Proposal(Proposal),
    Removed {
        by: Vec<String>,
    },
    /// What a device that is being removed has done since a time.
    Acts {
        device: DeviceId,
        /// The device that is being removed, if this is one that it approved.
        #[serde(skip_serializing_if = "Option::is_none")]
        through: Option<DeviceId>,
        /// Whether its undoing has been asked for.
        #[serde(skip)]
        is_reported: bool,
        since_ms: u64,
        acts: Vec<Act>,
        /// How many are left out.
        more: usize,
        /// False if this device could not catch up first.
        complete: bool,
    },
    Changed {
        chats: String,
        account: String,
        vault: String,
        signals: String,
        current: bool,
        /// Whether it has caught up, but for what is held.
        caught_up: bool,
        held: Vec<HeldLine>,
        member: bool,
    },
    Held(HeldLine),
    Released {
        chat: ChatId,
    },
    Progress {
        messages: u64,
    },
    /// How many of a file's bytes have gone up or come down.
    Transfer {
        done: u64,
        total: u64,
    },
    Warning {
        message: String,
    },
    /// Tells a page that the device could not store something. It comes again with each failure.
    StorageFailed {
        cause: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "status")]
pub enum Progress {
    Done,
    Confirmed,
    #[serde(rename = "confirmed")]
    ConfirmedWithoutBackup {
        backed_up: bool,
    },
    Removing,
    Pending,
}

#[derive(Clone, Serialize)]
pub struct Status {
    pub account: AccountId,
    pub device: DeviceId,
    pub name: String,
    pub epoch: u64,
    pub root: Hash,
    pub members: Vec<DeviceId>,
    pub key_check: Option<Hash>,
    pub grant: u8,
    pub revoke: u8,
    pub current: bool,
    pub account_current: bool,
    pub removed: bool,
    pub removed_by: Vec<String>,
    pub barred_by: Option<DeviceId>,
    pub removing: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub resigning: Vec<Resigning>,
    pub closed: bool,
    pub suspended: bool,
    pub encrypted: bool,
    pub protection: Protection,
}

/// An admin's leaving or stepping down that one of the account's devices has asked for, and that waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Resigning {
    pub chat: ChatId,
    /// The device that asked.
    pub device: DeviceId,
    /// Whether this device finishes it by itself after the wait.
    pub finishes_here: bool,
    /// Otherwise the account only steps down.
    pub leaves: bool,
    pub wait_ms: u64,
    pub advice: String,
}

/// What an account says of itself. Only `name` and `account` are checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Profile {
    pub name: String,
    pub account: AccountId,
    pub display_name: Option<String>,
    /// It changes whenever the picture does.
    pub picture: Option<Hash>,
}

/// A change that a device has made to the account's settings or to a group.
#[derive(Clone, Serialize)]
pub struct Act {
    pub at_ms: u64,
    pub chat: Option<ChatId>,
    pub text: String,
    #[serde(skip)]
    pub is_of_group: bool,
    pub undone: bool,
    /// Why the group refused to have it reversed.
    pub obstacle: Option<String>,
}

/// A line of a group's log.
#[derive(Clone, Serialize)]
pub struct GroupChange {
    pub seq: u64,
    #[serde(flatten)]
    pub member: MemberOrEvent,
    pub change: String,
    pub by: Option<String>,
    pub act: GroupAct,
    pub at_ms: u64,
    pub standing: GroupEventStatus,
    pub remedy: Option<String>,
}

/// Who came or went, or else an `event` field.
#[derive(Clone, Serialize)]
#[serde(untagged)]
pub enum MemberOrEvent {
    Member { name: String, added_by: Option<String> },
    Event { event: &'static str },
}

/// A message that may never have been printed, because its reader was killed or the computer restarted.
#[derive(Clone, Serialize)]
pub struct Missed {
    pub id: MessageId,
    pub chat: ChatId,
    pub seq: u64,
}

/// Why a conversation's saved messages can't be shown yet.
#[derive(Clone, Serialize)]
pub struct HeldLine {
    pub chat: ChatId,
    pub waits_for: HeldFor,
    pub account: Option<AccountId>,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Serialize)]
pub struct Named {
    pub device: DeviceId,
    pub label: String,
}

#[derive(Clone, Serialize)]
pub struct Proposal {
    pub proposal: ProposalId,
    pub change: String,
    pub signed_by: Vec<DeviceId>,
    pub needs: u8,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removes: Vec<DeviceId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check_code: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed_signers: Vec<DeviceId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub barred_signers: Vec<DeviceId>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub from_outside: bool,
    #[serde(flatten)]
    pub waiting: Waiting,
}

/// What holds while a change waits, and how it can still be made.
#[derive(Clone, Serialize)]
pub struct Waiting {
    pub barred: bool,
    pub wait_ms: Option<u64>,
    pub advice: String,
    #[serde(skip)]
    pub can_be_signed: bool,
}

#[derive(Clone, Serialize)]
pub struct Sent {
    pub id: MessageId,
    /// Absent if the device never got as far as finding the conversation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chat: Option<ChatId>,
    pub status: SendStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<Refusal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// What a refusal says of the send's key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<lanternpost_client::KeyStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStatus {
    Saved,
    Refused,
    Unconfirmed,
}

/// Why a send was refused, for scripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// The cluster is out of reach, or can take nothing for now. The same send may succeed later.
    Unavailable,
    Removed,
    Denied,
    Invalid,
}

/// A message that the home keeps for the page. It is not saved.
#[derive(Clone, Serialize)]
pub struct Unsent {
    pub id: MessageId,
    pub chat: String,
    pub text: String,
    pub reply_to: Option<Quote>,
    pub edit: Option<Quote>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<ShownFile>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uploaded: Option<u64>,
    pub status: UnsentStatus,
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum UnsentStatus {
    Sending,
    Waiting,
    Unconfirmed,
    Refused,
}

/// A share that someone keeps for this account.
#[derive(Clone, Serialize)]
pub struct Entrusted {
    pub to: String,
    pub number: Option<u8>,
    pub at_ms: u64,
    pub state: ShareState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShareState {
    Prepared,
    InForce,
    Replaced,
    Unknown,
}

/// A message, with its edits and reactions applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shown {
    pub id: MessageId,
    pub chat: ChatId,
    pub from: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    pub device: DeviceId,
    #[serde(flatten)]
    pub body: Body,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<ShownFile>,
    pub seq: u64,
    pub at_ms: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub edited: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub mentions_me: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mentions: Vec<Mention>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<Quote>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reactions: Vec<Reaction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
    /// In a search's results, the part of the text around the match.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excerpt: Option<String>,
    /// The conversation's title, where lines of several conversations are mixed.
    #[serde(skip)]
    pub title: Option<String>,
}

/// The file that a message carries. All but its size is only its sender's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownFile {
    pub name: String,
    #[serde(rename = "type")]
    pub media_type: String,
    pub bytes: u64,
    pub pixels: Option<(u32, u32)>,
}

impl ShownFile {
    pub(crate) fn new(FileInfo { name, media_type, pixels }: FileInfo, bytes: u64) -> Self {
        Self { name, media_type, bytes, pixels }
    }
}

impl From<&Attachment> for ShownFile {
    fn from(it: &Attachment) -> Self {
        Self::new(it.info.clone(), it.file.bytes)
    }
}

/// Either a `text` field or an `event` field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Body {
    Text(String),
    Event(Placeholder),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Placeholder {
    Deleted,
    Unreadable,
    Share,
    Outdated,
}

/// The start of another message. `from` and `excerpt` are empty if it is not to be seen here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Quote {
    pub id: MessageId,
    pub seq: u64,
    pub from: String,
    pub excerpt: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Reaction {
    pub from: String,
    pub emoji: String,
}

/// An edit, reaction or deletion, as it arrives.
#[derive(Clone, Serialize)]
pub struct Amended {
    pub id: MessageId,
    pub chat: ChatId,
    pub from: String,
    pub target: MessageId,
    /// The new text, or the emoji.
    pub value: String,
    /// The file of a message that is repaired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<ShownFile>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
}

#[derive(Clone, Serialize)]
pub struct Chat {
    pub chat: ChatId,
    pub title: String,
    /// That of the other account, unless this is a group or a request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    pub group: bool,
    pub members: Vec<ChatMember>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub seniors: Vec<AccountId>,
    pub left: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resigning: Option<Resigning>,
    pub request: bool,
    pub unread: usize,
    pub first_unread: Option<u64>,
    /// The latest unread message that mentions this account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mention: Option<Quote>,
    pub last: Option<Quote>,
    pub last_at_ms: u64,
    #[serde(flatten)]
    pub flags: Flags,
}

/// What the user has set for a conversation. Each is left out while it is false.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Flags {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub muted: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub pinned: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub archived: bool,
}

/// What an account thinks of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContactStatus {
    #[default]
    Stranger,
    Contact,
    /// A contact whose safety number was compared.
    Verified,
    Blocked,
}

impl Line {
    /// Exact JSON on one line. Characters that a terminal or a line splitter acts on are escaped.
    pub fn to_json(&self) -> String {
        let json = serde_json::to_string(self).expect("lines have only string keys");
        // JSON escapes all hazards below this one by itself.
        if json.bytes().fold(0, u8::max) < 0x7f || !json.contains(crate::hazards::is_hazard) {
            return json;
        }
        json.chars().fold(String::new(), |mut safe, character| {
            match crate::hazards::is_hazard(character) {
                true => drop(write!(safe, "\\u{:04x}", u32::from(character))),
                false => safe.push(character),
            }
            safe
        })
    }
}

impl From<Event> for Line {
    fn from(event: Event) -> Self {
        Self::Event(event)
    }
}

impl From<Shown> for Line {
    fn from(shown: Shown) -> Self {
        Self::Message(Box::new(shown))
    }
}

impl From<lanternpost_client::Sent> for Sent {
    fn from(sent: lanternpost_client::Sent) -> Self {
        use lanternpost_client::SendStatus as Ended;
        let (status, reason) = match sent.status {
            Ended::Saved => (SendStatus::Saved, None),
            Ended::Refused(reason) => (SendStatus::Refused, Some(reason)),
            Ended::Unconfirmed => {
                (SendStatus::Unconfirmed, sent.cause.as_ref().map(ToString::to_string))
            }
        };
        let cause = sent.cause.as_ref().map_or(Refusal::Unavailable, Refusal::from);
        let code = reason.is_some().then_some(cause);
        let chat = Some(sent.chat).filter(|chat| *chat != ChatId::default());
        Self { id: sent.id, chat, status, code, reason, key: sent.key }
    }
}

impl From<lanternpost_client::ProposalInfo> for Proposal {
    fn from(info: lanternpost_client::ProposalInfo) -> Self {
        let (removes, check_code) = match &info.change {
            ChangeInfo::Remove(devices) => (devices.clone(), None),
            ChangeInfo::Add { device, .. } => (Vec::new(), Some(check_code(*device))),
            _ => (Vec::new(), None),
        };
        Self {
            proposal: info.proposal,
            change: info.change.to_string(),
            needs: info.needs,
            removes,
            check_code,
            waiting: Waiting::from(&info),
            from_outside: info.is_from_outside(),
            signed_by: info.signed_by,
            removed_signers: info.removed_signers,
            barred_signers: info.barred_signers,
        }
    }
}

impl From<lanternpost_client::Notice> for Event {
    fn from(notice: lanternpost_client::Notice) -> Self {
        let (change, approved_by) = (notice.change.to_string(), signers(&notice.approved_by));
        let lanternpost_client::Notice { epoch, at_ms, labels, .. } = notice;
        Self::Account { epoch, change, approved_by, at_ms, labels }
    }
}

/// What a device that waits to be linked shows, and so does each device that is asked to sign for it.
pub(crate) fn check_code(device: DeviceId) -> String {
    let digits = device.to_string();
    [0, 5, 10, 15].map(|at| &digits[at..at + 5]).join(" ")
}

/// Device ids, or `recovery`.
pub(crate) fn signers(signers: &[lanternpost_client::Signer]) -> Vec<String> {
    signers.iter().map(ToString::to_string).collect()
}

const BODY_CHARS: usize = 120;

const ALERT: &str = "One of your devices was removed or barred, or your recovery shares were replaced. Open the app to check.";

/// What to show for a wake-up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Notification {
    /// The conversation's title, or the app's name.
    pub title: String,
    /// The start of the message, or what has happened.
    pub body: String,
    /// The conversation, if the title names it.
    pub chat: Option<ChatId>,
    /// Whether it is about the account's devices.
    pub alert: bool,
    /// Whom the message mentions, if that is why it has come through a mute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mentions: Option<Mentioned>,
}

/// Whom a message in a muted group mentions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mentioned {
    /// This account.
    Me,
    /// Only others, so the user is not to be disturbed.
    Others,
    /// The device can't tell without connecting.
    Unknown,
}

impl Notification {
    /// For the plaintext of a push message. It names no conversation that `keys` lack.
    pub fn of(plaintext: &[u8], keys: &PreviewKeys) -> Self {
        let (chat, entry, is_muted, is_late) = match Wakeup::parse(plaintext) {
            Some(Wakeup::Messages { chat, entry }) => (chat, entry, false, false),
            Some(Wakeup::Mention { chat, entry, is_late }) => (chat, entry, true, is_late),
            Some(Wakeup::Alert) => {
                return Self { body: ALERT.into(), alert: true, ..Self::plain(None) };
            }
            None => return Self { body: "Something new has come.".into(), ..Self::plain(None) },
        };
        let preview = keys.open(chat, entry.as_deref());
        let plain = Self::plain(is_muted.then_some(match &preview {
            Some(Preview { mentions_me: true, .. }) => Mentioned::Me,
            Some(Preview { message: Some(_), .. }) => Mentioned::Others,
            _ => Mentioned::Unknown,
        }));
        let preview = preview.filter(|_| plain.mentions != Some(Mentioned::Others));
        let Some(Preview { title, is_group, message, .. }) = preview else { return plain };
        let body = message.filter(|_| !is_late).and_then(|(from, content)| {
            let text = String::from_iter(content.text()?.chars().take(BODY_CHARS));
            Some(if is_group { format!("{from}: {text}") } else { text })
        });
        Self { title, body: body.unwrap_or(plain.body), chat: Some(chat), ..plain }
    }

    /// The same, with no names and no text.
    #[must_use]
    pub fn without_preview(self) -> Self {
        if self.chat.is_some() { Self::plain(self.mentions) } else { self }
    }

    fn plain(mentions: Option<Mentioned>) -> Self {
        let body = match mentions {
            None => "New message",
            Some(Mentioned::Me) => "You were mentioned",
            Some(Mentioned::Others) => "New messages in a muted group",
            Some(Mentioned::Unknown) => "You may have been mentioned",
        };
        Self { title: "Lanternpost".into(), body: body.into(), chat: None, alert: false, mentions }
    }
}
