//! What the processes of one home say to each other.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use lanternpost_client::{ChatCommand, ChatEvent, Command, Error, Event, Reply};
use lanternpost_crypto::Secret;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

/// Commands cross the socket in their in-memory shape, so both ends must be one release.
pub(super) const VERSION: &str = env!("CARGO_PKG_VERSION");
const MAX_FRAME_BYTES: usize = 1 << 30;

/// The owner's first frame.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub version: String,
    pub key: Secret,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    pub id: u64,
    pub deadline: Moment,
    pub command: Command,
}

/// An instant that means the same in every process, however long a request has lain unread. A stall
/// in the middle of a conversion can only make it earlier.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Moment(Duration);

impl From<Instant> for Moment {
    fn from(at: Instant) -> Self {
        Self(since_boot() + at.saturating_duration_since(Instant::now()))
    }
}

impl From<Moment> for Instant {
    fn from(at: Moment) -> Self {
        Self::now() + at.0.saturating_sub(since_boot())
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

#[derive(Serialize, Deserialize)]
pub(super) enum Response {
    Reply(u64, Box<Result<Reply, Error>>),
    Pulse(Pulse),
    /// The owner is leaving, and has read the requests up to this one. What it has not answered of
    /// those is safe to repeat.
    Bye(u64),
}

/// A summary of the device's events. A slow reader skips to the latest, and loses nothing by it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// Differs whenever a conversation may have changed.
    pub chats: u64,
    /// Differs whenever the title of one may have.
    pub titles: u64,
    /// Differs whenever the account or its proposals may have changed.
    pub account: u64,
    /// Differs whenever drafts, unsent messages or unconfirmed shares may have changed.
    pub vault: u64,
    /// Differs whenever what is held back may have changed.
    pub held: u64,
    /// Whether the device is signed in at a node.
    pub is_connected: bool,
    /// Whether the device has caught up since it connected, but for what it holds back.
    pub has_synced: bool,
    /// Whether it still is.
    pub caught_up: bool,
    /// Whether it is, and holds nothing back.
    pub current: bool,
    /// The latest warning, with a number that tells it from a repetition.
    pub warning: Option<(u64, String)>,
}

impl Pulse {
    pub(super) fn fresh() -> Self {
        let [chats, titles, account, vault, held] = rand::random();
        Self { chats, titles, account, vault, held, ..Self::default() }
    }

    /// Events may have been missed while the device changed hands.
    pub(super) fn renew(&mut self) {
        *self = Self { warning: self.warning.take(), ..Self::fresh() };
    }

    pub(super) fn record(&mut self, event: &Event) {
        match event {
            Event::Chat(ChatEvent::Held { .. }) => self.held = self.held.wrapping_add(1),
            Event::Chat(ChatEvent::Changed(_)) => {
                (self.chats, self.titles) =
                    (self.chats.wrapping_add(1), self.titles.wrapping_add(1));
            }
            Event::Chat(_) => self.chats = self.chats.wrapping_add(1),
            Event::VaultWritten => self.vault = self.vault.wrapping_add(1),
            Event::Current | Event::Holding => {
                (self.has_synced, self.caught_up) = (true, true);
                self.current = matches!(event, Event::Current);
                self.chats = self.chats.wrapping_add(1);
            }
            Event::Behind => (self.caught_up, self.current) = (false, false),
            Event::Online { .. } | Event::Offline => {
                self.is_connected = matches!(event, Event::Online { .. });
                (self.has_synced, self.caught_up, self.current) = (false, false, false)
            }
            Event::Warning(warning) => {
                self.has_synced &= !warning.is_suspension();
                self.warning = Some((rand::random(), warning.to_string()));
            }
            _ => self.account = self.account.wrapping_add(1),
        }
    }
}

/// Whether a command may be submitted again when no one knows how far it got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Repeat {
    /// It changes nothing that matters.
    Freely,
    /// It changes something, and a repetition picks up where it stopped.
    Resumes,
    /// It might take effect twice.
    Never,
}

impl Repeat {
    pub(super) fn of(command: &Command) -> Self {
        use ChatCommand as Chat;
        match command {
            Command::SignUp(_)
            | Command::Link { .. }
            | Command::Recover { .. }
            | Command::Approve { .. }
            | Command::Sign(_)
            | Command::Chat(Chat::CreateGroup { .. } | Chat::Send { key: None, .. }) => Self::Never,
            Command::Remove(_)
            | Command::Decline(_)
            | Command::InstallShares { .. }
            | Command::Confirmed(_)
            | Command::Rotate
            | Command::SetPolicy { .. }
            | Command::Chat(
                Chat::Send { .. }
                | Chat::SendWithId { .. }
                | Chat::SendKept { .. }
                | Chat::SendNew { .. }
                | Chat::SendAgain { .. }
                | Chat::SendKeyAgain { .. }
                | Chat::AddToGroup { .. }
                | Chat::RemoveFromGroup { .. }
                | Chat::LeaveGroup(_),
            ) => Self::Resumes,
            _ => Self::Freely,
        }
    }
}

pub(super) struct Reader(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);
pub(super) struct Writer(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

pub(super) fn split(stream: UnixStream) -> (Reader, Writer) {
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
    let (read, write) = stream.into_split();
    (Reader(FramedRead::new(read, codec.clone())), Writer(FramedWrite::new(write, codec)))
}

impl Reader {
    /// `None` once the other end is gone.
    pub(super) async fn read<T: DeserializeOwned>(&mut self) -> Option<T> {
        postcard::from_bytes(&self.0.next().await?.ok()?).ok()
    }
}

impl Writer {
    pub(super) async fn write<T: Serialize>(&mut self, frame: T) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&frame).map_err(io::Error::other)?;
        self.0.send(Bytes::from(bytes)).await
    }
}
