//! What this app says inside a message, beyond plain text.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_client::{ChatId, Content, Message, MessageId, image_type};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::ContactStatus;
use crate::unicode::fold;

const KIND: u8 = Content::FIRST_APP_KIND;
/// An empty [`Note::Kept`]. A version that does not know the note which follows it reads only this.
const NOTHING: [u8; 2] = [4, 0];
/// Room for the longest emoji sequences.
pub(crate) const MAX_EMOJI_BYTES: usize = 64;

/// Variants are encoded by position: add new ones at the end. An older version shows them as
/// placeholders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Note {
    Reply {
        to: Target,
        text: String,
    },
    Mark {
        on: Target,
        kind: MarkKind,
        value: String,
    },
    /// What versions up to 0.3 sent for [`Note::Set`].
    Setting(Setting),
    /// What version 0.2 sent for [`Note::Entrusted`].
    Share {
        keeper: AccountId,
        sealed: Bytes,
    },
    /// Sent to the account's conversation with itself, after a restore of the cluster.
    Kept(Vec<Kept>),
    /// A recovery share, sealed so that the sender's own devices cannot open it.
    Entrusted {
        keeper: AccountId,
        sealed: Bytes,
        origin: Origin,
    },
    /// Sent to the account's conversation with itself.
    Set {
        replaces: Version,
        setting: Setting,
    },
    /// The client library knows its position, so that it wakes no one.
    Profile(ProfileNote),
}

/// What an account tells a conversation of itself.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProfileNote {
    /// Empty if it has none.
    pub name: String,
    /// `None` if this conversation is not told.
    pub picture: Option<Picture>,
    /// Stands for the members and the era of the time. Later members can't read the note, and a
    /// restore may lose it.
    pub readers: Hash,
}

impl ProfileNote {
    pub(crate) fn digest(&self) -> Hash {
        Hash::of("lanternpost profile", &[&lanternpost_wire::to_bytes(self)])
    }
}

/// A small JPEG image. Anything else stands for no picture.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Picture(pub Bytes);

impl Picture {
    pub(crate) const MAX_BYTES: usize = 8 * 1024;

    pub(crate) fn id(&self) -> Option<Hash> {
        let is_fit = self.0.len() <= Self::MAX_BYTES && image_type(&self.0) == Some("image/jpeg");
        is_fit.then(|| Hash::of("lanternpost picture", &[&self.0]))
    }
}

/// Which share of which recovery key a sealed one is.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub key: DeviceId,
    pub number: u8,
}

/// Something that the account's devices share, and that a restore may have lost. A setting has
/// its version with it, so it overrides nothing later.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kept {
    /// What versions up to 0.3 sent for [`Kept::Versioned`].
    Setting {
        seq: u64,
        setting: Setting,
    },
    Share {
        owner: AccountId,
        share: HeldShare,
    },
    Entrusted {
        owner: AccountId,
        share: HeldShare,
        origin: Origin,
    },
    Versioned {
        version: Version,
        setting: Setting,
    },
}

/// A message's place at the store, which is the same for every device.
pub(crate) fn place(seq: u64) -> u64 {
    seq % (1 << Message::RELAPSE_SHIFT)
}

/// A message of the same conversation. Its place finds it, and its id confirms it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    /// Its place.
    pub seq: u64,
    /// Its id.
    pub id: MessageId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MarkKind {
    Edit,
    Reaction,
    Delete,
    /// An edit from a time when this account was out of the group, whose text it has not been given.
    UnreadEdit,
}

impl MarkKind {
    /// The name of the event that tells of it.
    pub(crate) fn event(self) -> &'static str {
        match self {
            Self::Edit | Self::UnreadEdit => "edited",
            Self::Reaction => "reaction",
            Self::Delete => "retracted",
        }
    }
}

/// Sent to the account's conversation with itself, so every device, and any recovered one, has it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Setting {
    /// What versions up to 0.3 sent for [`Setting::Seen`].
    Read {
        chat: ChatId,
        seq: u64,
    },
    Accept(ChatId),
    Person {
        account: AccountId,
        name: String,
        standing: ContactStatus,
    },
    Label {
        device: DeviceId,
        label: String,
    },
    /// This share is about to be sent to `keeper`.
    Entrusting {
        keeper: AccountId,
        origin: Origin,
    },
    Seen {
        chat: ChatId,
        seen: Seen,
    },
    /// This group has a title that another has too.
    Namesake {
        title: Title,
        chat: ChatId,
    },
    Flag {
        flag: Flag,
        chat: ChatId,
        is_on: bool,
    },
    DisplayName(String),
    Picture(Picture),
    /// This device's messages are read `after` one place and `up_to` another, although earlier ones are not.
    SeenSince {
        chat: ChatId,
        device: DeviceId,
        after: u64,
        up_to: u64,
    },
    /// A thief has had this device since then, in Unix milliseconds. `None` withdraws that.
    Theft {
        device: DeviceId,
        since_ms: Option<u64>,
    },
}

/// What a setting is about. Of two with one subject, the later replaces the earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Read(ChatId),
    Accept(ChatId),
    Person(AccountId),
    Label(DeviceId),
    Entrusting(AccountId),
    Namesake(Title, ChatId),
    Flag(Flag, ChatId),
    DisplayName,
    Picture,
    Theft(DeviceId),
}

/// The device that has sent a message, and the cluster's date of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Author {
    pub device: DeviceId,
    pub at_ms: u64,
}

/// It follows a note of settings. A version that does not know it reads the note alone.
#[derive(Serialize, Deserialize)]
pub(crate) enum Tail {
    /// Who first made each setting of a [`Note::Kept`], where that is known.
    Authors(Vec<Option<Author>>),
    /// The note only reverses a thief's setting, for devices that can't skip that.
    Restated,
    /// The note repeats a standing that `author` gave, and its sender asks only for `asked`. So a
    /// thief's verification stays the thief's.
    Repeated { asked: crate::ContactStatus, author: Option<Author> },
}

/// Something that the user turns on or off for one conversation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Flag {
    Muted,
    Pinned,
    Archived,
    /// These two are set on the account's conversation with itself, and hold for all.
    NoReceipts,
    NoTyping,
}

/// Stands for a group's title, however it is typed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Title(Hash);

impl Title {
    pub(crate) fn of(title: &str) -> Self {
        Self(Hash::of("lanternpost group title", &[fold(title).as_bytes()]))
    }
}

impl Setting {
    pub(crate) fn subject(&self) -> Subject {
        match *self {
            Self::Read { chat, .. } | Self::Seen { chat, .. } | Self::SeenSince { chat, .. } => {
                Subject::Read(chat)
            }
            Self::Accept(chat) => Subject::Accept(chat),
            Self::Person { account, .. } => Subject::Person(account),
            Self::Label { device, .. } => Subject::Label(device),
            Self::Entrusting { keeper, .. } => Subject::Entrusting(keeper),
            Self::Namesake { title, chat } => Subject::Namesake(title, chat),
            Self::Flag { flag, chat, .. } => Subject::Flag(flag, chat),
            Self::DisplayName(_) => Subject::DisplayName,
            Self::Picture(_) => Subject::Picture,
            Self::Theft { device, .. } => Subject::Theft(device),
        }
    }

    /// A device renames only itself, or a thief could swap labels and have the wrong one removed.
    pub(crate) fn may_come_from(&self, author: DeviceId) -> bool {
        !matches!(self, Self::Label { device, .. } if *device != author)
    }
}

impl Note {
    pub(crate) fn parse(content: &Content) -> Option<Self> {
        Self::parse_with_tail(content).map(|(note, _)| note)
    }

    pub(crate) fn parse_with_tail(content: &Content) -> Option<(Self, Option<Tail>)> {
        let Content::App { kind: KIND, bytes } = content else { return None };
        let take = |bytes| postcard::take_from_bytes::<Self>(bytes).ok();
        let hidden = bytes.strip_prefix(&NOTHING).and_then(take);
        let (note, rest) = hidden
            .filter(|(it, _)| matches!(it, Self::Set { .. } | Self::Kept(_)))
            .or_else(|| take(bytes))?;
        Some((note, postcard::from_bytes(rest).ok()))
    }

    /// A note of settings, in a form that a version which does not know it passes over, with no placeholder.
    pub(crate) fn skippable(&self) -> Content {
        let bytes = [&NOTHING[..], &lanternpost_wire::to_bytes(self)].concat();
        Content::App { kind: KIND, bytes }
    }

    pub(crate) fn with_tail(&self, tail: &Tail) -> Content {
        Content::App { kind: KIND, bytes: lanternpost_wire::to_bytes(&(self, tail)) }
    }

    pub(crate) fn skippable_with_tail(&self, tail: &Tail) -> Content {
        let bytes = [&NOTHING[..], &lanternpost_wire::to_bytes(&(self, tail))].concat();
        Content::App { kind: KIND, bytes }
    }
}

/// What a text or a reply says, for a program that reads messages through the client library.
pub fn text_of(content: &Content) -> Option<String> {
    content.text().map(str::to_owned)
}

impl From<Note> for Content {
    fn from(note: Note) -> Self {
        Self::App { kind: KIND, bytes: postcard::to_stdvec(&note).expect("a note fits in memory") }
    }
}

/// The cluster's date of a setting, or one above the version that it replaces if that is higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version(pub(crate) u64);

/// Each device's messages are shown in order. So what has been seen ends at one place for most
/// devices, and at an earlier one for those whose messages were held back.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub(crate) up_to: u64,
    pub(crate) behind: BTreeMap<DeviceId, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldShare {
    pub from: String,
    pub at_ms: u64,
    pub sealed: Bytes,
    pub(crate) seq: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_has_the_position_by_which_the_client_keeps_it_quiet() {
        let note = ProfileNote { name: String::new(), picture: None, readers: Hash::default() };
        assert_eq!(lanternpost_wire::to_bytes(&Note::Profile(note))[0], 7);
    }

    #[test]
    fn a_setting_that_is_stored_behind_an_empty_note_counts() {
        let note = Note::Set { replaces: Version(1), setting: Setting::Accept(ChatId([1; 16])) };
        let bytes = [&NOTHING[..], &lanternpost_wire::to_bytes(&note)].concat();
        assert!(matches!(Note::parse(&Content::App { kind: KIND, bytes }), Some(Note::Set { .. })));
    }

    #[test]
    fn texts_and_replies_have_a_text_and_marks_have_none() {
        let to = Target { seq: 1, id: MessageId([1; 16]) };
        let reply = Note::Reply { to, text: "reply".into() };
        let mark = Note::Mark { on: to, kind: MarkKind::Reaction, value: "+".into() };
        let texts = ["text".into(), reply.into(), mark.into()].map(|content| text_of(&content));
        assert_eq!(texts, [Some("text".into()), Some("reply".into()), None]);
    }
}
