//! What commands print. `docs/commands.md` describes each field.

#![allow(missing_docs, reason = "docs/commands.md is the reference for these fields")]

use std::fmt::Write;

use lanternpost_client::{ChatId, ChatMember, MessageId};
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
    },
    Kit {
        kit: String,
    },
    Linking {
        device: DeviceId,
        code: String,
    },
    Recovered {
        account: AccountId,
        device: DeviceId,
        name: String,
        status: Progress,
    },
    Status(Box<Status>),
    Change {
        status: Progress,
        #[serde(skip_serializing_if = "Option::is_none")]
        proposal: Option<ProposalId>,
    },
    RemovalPreview {
        removes: Vec<Named>,
        approved: Vec<Named>,
        voided: Vec<Named>,
    },
    Device {
        device: DeviceId,
        label: String,
        approved_by: Vec<String>,
        this: bool,
    },
    Proposal(Proposal),
    Sent(Sent),
    Message(Box<Shown>),
    Chat(Box<Chat>),
    Group {
        chat: ChatId,
    },
    Person {
        name: String,
        account: AccountId,
        standing: Standing,
        #[serde(skip_serializing_if = "Option::is_none")]
        safety_number: Option<String>,
    },
    HeldShare {
        from: String,
        at_ms: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        share: Option<String>,
    },
    Event(Event),
}

/// A line that is not a text message.
#[derive(Clone, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Ready,
    Offline,
    Online,
    Reset,
    Linked { account: AccountId, name: String },
    Settled(Sent),
    Edited(Amended),
    Reaction(Amended),
    Retracted(Amended),
    Account { epoch: u64, change: String, approved_by: Vec<String> },
    Proposal(Proposal),
    Removed { by: Vec<String> },
    Changed { chats: String, account: String, current: bool, member: bool },
    Progress { messages: u64 },
    Warning { message: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    Done,
    Confirmed,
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
    pub removed: bool,
    pub removed_by: Vec<String>,
    pub removing: bool,
    pub encrypted: bool,
    pub protection: Protection,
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
}

#[derive(Clone, Serialize)]
pub struct Sent {
    pub id: MessageId,
    pub status: SendStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStatus {
    Saved,
    Refused,
    Unconfirmed,
}

/// A message, with its edits and reactions applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shown {
    pub id: MessageId,
    pub chat: ChatId,
    pub from: String,
    pub device: DeviceId,
    #[serde(flatten)]
    pub body: Body,
    pub seq: u64,
    pub at_ms: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub edited: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<Quote>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reactions: Vec<Reaction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
    /// The conversation's title, where lines of several conversations are mixed.
    #[serde(skip)]
    pub title: Option<String>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
}

#[derive(Clone, Serialize)]
pub struct Chat {
    pub chat: ChatId,
    pub title: String,
    pub group: bool,
    pub members: Vec<ChatMember>,
    pub left: bool,
    pub request: bool,
    pub unread: usize,
    pub last: Option<Quote>,
    pub last_at_ms: u64,
}

/// What an account thinks of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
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
        if !json.contains(crate::text::is_hazard) {
            return json;
        }
        json.chars().fold(String::new(), |mut safe, character| {
            match crate::text::is_hazard(character) {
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
            Ended::Unconfirmed => (SendStatus::Unconfirmed, None),
        };
        Self { id: sent.id, status, reason }
    }
}

impl From<lanternpost_client::ProposalInfo> for Proposal {
    fn from(info: lanternpost_client::ProposalInfo) -> Self {
        let (mut change, signed_by) = (info.change.to_string(), info.signed_by);
        change.extend(info.voids.iter().map(|device| format!(", which also puts out {device}")));
        Self { proposal: info.proposal, change, signed_by, needs: info.needs }
    }
}

impl From<lanternpost_client::Notice> for Event {
    fn from(notice: lanternpost_client::Notice) -> Self {
        let (change, approved_by) = (notice.change.to_string(), signers(&notice.approved_by));
        Self::Account { epoch: notice.epoch, change, approved_by }
    }
}

/// Device ids, or `recovery`.
pub(crate) fn signers(signers: &[lanternpost_client::Signer]) -> Vec<String> {
    signers.iter().map(ToString::to_string).collect()
}
