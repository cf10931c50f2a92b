//! The envelope around a message's bytes: a version, a kind, and the rest.

use std::fmt;

use bytes::Bytes;
use lanternpost_wire::{Amends, FileId, MessageId, to_bytes};
use serde::{Deserialize, Serialize};

use crate::Attachment;

const VERSION: u8 = 1;
const TEXT: u8 = 0;
const BYTES: u8 = 1;
const FILE: u8 = 4;
/// Begins a reply, within the first kind of the app.
const REPLY: u8 = 0;
/// Begins a mark there. The message that it is on follows, and then its kind.
const MARK: u8 = 1;
const EDIT: u8 = 0;
const REACTION: u8 = 1;
const DELETION: u8 = 2;
/// No one sends it. It stands in history for an edit whose text this account has not been given.
const UNREAD_EDIT: u8 = 3;
/// Begins a display name and a picture there.
const PROFILE: u8 = 7;
/// The bits of a `seq` that are its place at the store.
const PLACE_MASK: u64 = (1 << 40) - 1;
/// Begins the envelope of a message that passes another's entry on. It is never shown.
pub(crate) const DISCLOSURE: [u8; 2] = [VERSION, 2];
/// Begins that of a note to the account's own devices that groups share a title. It is never shown.
pub(crate) const NAMESAKE: [u8; 2] = [VERSION, 3];

/// Whether a message is to wake no device: it is a reaction, an edit, a deletion or a profile, or is
/// never shown.
pub(crate) fn is_quiet(envelope: &[u8]) -> bool {
    envelope.starts_with(&[VERSION, Content::FIRST_APP_KIND, MARK])
        || envelope.starts_with(&[VERSION, Content::FIRST_APP_KIND, PROFILE])
        || envelope.starts_with(&DISCLOSURE)
}

/// Whether a message is of an app's kind, as settings are, and is no reply.
pub(crate) fn is_app_note(envelope: &[u8]) -> bool {
    matches!(envelope, [VERSION, kind, ..] if *kind >= Content::FIRST_APP_KIND)
        && !envelope.starts_with(&[VERSION, Content::FIRST_APP_KIND, REPLY])
}

/// Whether a message is a profile with a picture.
pub(crate) fn has_picture(envelope: &[u8]) -> bool {
    let profile = envelope.strip_prefix(&[VERSION, Content::FIRST_APP_KIND, PROFILE]);
    let start = profile.map(postcard::from_bytes::<(&str, Option<&[u8]>)>);
    matches!(start, Some(Ok((_name, Some([_, ..])))))
}

/// Whether a message's text has anyone's `@name`.
pub(crate) fn has_mention(envelope: &[u8]) -> bool {
    Content::decode(envelope).text().is_some_and(crate::mention::mentions_anyone)
}

/// An edit, a deletion or a reaction from the command line or the page.
#[derive(Clone, Copy, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Amendment {
    /// The store's place of the message that it changes.
    #[n(0)]
    pub on: u64,
    #[n(1)]
    pub is_deletion: bool,
    #[n(2)]
    pub is_reaction: bool,
}

impl Amendment {
    pub(crate) fn of(envelope: &[u8]) -> Option<Self> {
        let (seq, _, kind) = mark_in(envelope)?;
        let amendment = Self {
            on: seq & PLACE_MASK,
            is_deletion: kind == DELETION,
            is_reaction: kind == REACTION,
        };
        matches!(kind, EDIT | REACTION | DELETION).then_some(amendment)
    }

    /// The id of the message that the amendment in `envelope` changes.
    pub(crate) fn target_id(envelope: &[u8]) -> Option<MessageId> {
        mark_in(envelope).map(|(_, id, _)| id)
    }

    /// What history holds for an amendment of which only this much is known.
    pub(crate) fn stand_in(amends: &Amends) -> Bytes {
        let kind = if amends.is_deletion { DELETION } else { UNREAD_EDIT };
        let mark = to_bytes(&(amends.seq, amends.id, kind, ""));
        [&[VERSION, Content::FIRST_APP_KIND, MARK], &mark[..]].concat().into()
    }

    pub(crate) fn is_unread_edit(envelope: &[u8]) -> bool {
        matches!(mark_in(envelope), Some((.., UNREAD_EDIT)))
    }
}

/// The place and id of the message that a mark is on, and its kind.
fn mark_in(envelope: &[u8]) -> Option<(u64, MessageId, u8)> {
    let mark = envelope.strip_prefix(&[VERSION, Content::FIRST_APP_KIND, MARK])?;
    let (seq, id, kind, _): (_, _, _, &str) = postcard::from_bytes(mark).ok()?;
    Some((seq, id, kind))
}

/// What a message says.
///
/// History keeps the envelope as it was sent and parses it when asked, so a later version can read
/// what this one could not.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Plain text.
    Text(String),
    /// Bytes with no stated meaning.
    Bytes(Vec<u8>),
    /// A kind that an app defines. An app shows a placeholder for kinds that it does not know.
    App {
        /// At least [`Content::FIRST_APP_KIND`].
        kind: u8,
        /// The app's own encoding.
        bytes: Vec<u8>,
    },
    /// A signed message that this device cannot read: it is garbled, of a newer version, or under
    /// a key that no member has repaired. It cannot be sent.
    Unreadable,
    /// A file that has been [uploaded](crate::Transfers::upload) to the same conversation.
    File(Box<Attachment>),
}

impl Content {
    /// Lower kinds are reserved for this library.
    pub const FIRST_APP_KIND: u8 = 16;

    /// The bytes that the envelope adds.
    pub(crate) const OVERHEAD_BYTES: usize = 2;

    /// What a plain text or a file's caption says, or a reply from the command line or the page.
    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::File(file) if !file.caption.is_empty() => Some(&file.caption),
            Self::App { kind: Self::FIRST_APP_KIND, bytes } => {
                match postcard::take_from_bytes::<(u8, (u64, MessageId), &str)>(bytes) {
                    Ok(((REPLY, _quoted, text), [])) => Some(text),
                    _ => None,
                }
            }
            _ => None,
        }
    }

    /// `None` for content that cannot be sent.
    pub(crate) fn encode(&self) -> Option<Vec<u8>> {
        let (kind, bytes) = match self {
            Self::Text(text) => (TEXT, text.as_bytes()),
            Self::Bytes(bytes) => (BYTES, &bytes[..]),
            Self::App { kind, bytes } if *kind >= Self::FIRST_APP_KIND => (*kind, &bytes[..]),
            Self::File(file) => return Some([vec![VERSION, FILE], file.encode()?].concat()),
            Self::App { .. } | Self::Unreadable => return None,
        };
        Some([&[VERSION, kind], bytes].concat())
    }

    /// The file that the store must hold before it takes this message.
    pub(crate) fn file_in(envelope: &[u8]) -> Option<FileId> {
        Some(Attachment::decode(envelope.strip_prefix(&[VERSION, FILE])?)?.file.id)
    }

    pub(crate) fn decode(envelope: &[u8]) -> Self {
        match envelope {
            [VERSION, TEXT, rest @ ..] => {
                str::from_utf8(rest).map_or(Self::Unreadable, |text| Self::Text(text.to_owned()))
            }
            [VERSION, FILE, rest @ ..] => {
                Attachment::decode(rest).map_or(Self::Unreadable, Self::from)
            }
            [VERSION, BYTES, rest @ ..] => Self::Bytes(rest.to_vec()),
            [VERSION, kind @ Self::FIRST_APP_KIND..=u8::MAX, rest @ ..] => {
                Self::App { kind: *kind, bytes: rest.to_vec() }
            }
            _ => Self::Unreadable,
        }
    }
}

impl From<Attachment> for Content {
    fn from(file: Attachment) -> Self {
        Self::File(Box::new(file))
    }
}

impl From<String> for Content {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl From<&str> for Content {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl fmt::Debug for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => write!(f, "Text({} bytes)", text.len()),
            Self::Bytes(bytes) => write!(f, "Bytes({} bytes)", bytes.len()),
            Self::App { kind, bytes } => write!(f, "App({kind}, {} bytes)", bytes.len()),
            Self::File(it) => write!(f, "File({} bytes)", it.file.bytes),
            Self::Unreadable => f.write_str("Unreadable"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sendable_kind_round_trips() {
        let app = Content::App { kind: 200, bytes: vec![1, 2] };
        for content in ["héllo".into(), "".into(), Content::Bytes(vec![0xff]), app] {
            assert_eq!(Content::decode(&content.encode().expect("sendable")), content);
        }
    }

    #[test]
    fn anything_else_is_a_placeholder() {
        for envelope in [&[][..], &[1], &[2, 0, b'a'], &[1, 0, 0xff], &[1, 7, 1]] {
            assert_eq!(Content::decode(envelope), Content::Unreadable);
        }
        assert_eq!(Content::App { kind: 0, bytes: vec![] }.encode(), None);
    }
}
