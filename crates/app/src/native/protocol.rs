//! What the processes of one home say to each other.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use lanternpost_client::{ChatCommand, Command, Error, Reply};
use lanternpost_crypto::Secret;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::pulse::Pulse;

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
    /// Whether it comes from a follower that shows new messages.
    pub shows_messages: bool,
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
