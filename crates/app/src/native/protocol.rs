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

use crate::device_status::DeviceStatus;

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
    DeviceStatus(DeviceStatus),
    /// The owner is leaving, and this request has had no effect.
    Untouched(u64),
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
    /// No arm is a wildcard, so that a new command can't pass for harmless unexamined.
    pub(super) fn of(command: &Command) -> Self {
        match command {
            Command::Chat(command) => Self::of_chat(command),
            Command::SignUp(_)
            | Command::Link { .. }
            | Command::Recover { .. }
            | Command::Approve { .. }
            | Command::Sign(_) => Self::Never,
            Command::Remove(_)
            | Command::Decline(_)
            | Command::InstallShares { .. }
            | Command::ShowShares(_)
            | Command::WithdrawResignation(_)
            | Command::Confirmed(_)
            | Command::Rotate
            | Command::SetPolicy { .. }
            | Command::RenewCluster(_)
            | Command::Subscribe(_)
            | Command::SetStance { turn: u64::MAX, .. }
            | Command::SetMuted { turn: u64::MAX, .. } => Self::Resumes,
            // These repeat a setting that is saved already, and a turn keeps a late one from counting.
            Command::SetStance { .. } | Command::SetMuted { .. } | Command::Accept(_) => {
                Self::Freely
            }
            Command::UseCluster(_)
            | Command::TryCluster(_)
            | Command::Joined
            | Command::ExpectRemoval
            | Command::PreviewRemoval(_)
            | Command::ConfirmGroup(_)
            | Command::ConfirmRemovals
            | Command::AwaitBackup(_)
            | Command::SharesShown(_)
            | Command::WarningsShown(_)
            | Command::Proposals
            | Command::Devices
            | Command::Notices
            | Command::NoticesBefore(_)
            | Command::Status
            | Command::LocalStatus
            | Command::Sync
            | Command::Contact { .. }
            | Command::SealFor { .. }
            | Command::Unseal(_)
            | Command::AppRead { .. }
            | Command::AppWrite { .. }
            | Command::CheckShare(_)
            | Command::Shares
            | Command::StanceTurn
            | Command::CountRemoved
            | Command::Departures
            | Command::Links
            | Command::ClusterTime
            | Command::DatedLinks
            | Command::Unaccept(_)
            | Command::Resignations(_)
            | Command::LastKept(..)
            | Command::Acquaintances { .. }
            | Command::PushKey
            | Command::File { .. } => Self::Freely,
        }
    }

    fn of_chat(command: &ChatCommand) -> Self {
        use ChatCommand as Chat;
        match command {
            Chat::Automatic { change, .. } => Self::of_chat(change),
            Chat::CreateGroup { .. }
            | Chat::Send { key: None, .. }
            | Chat::TakeSettled
            | Chat::Unread { take: true, .. } => Self::Never,
            Chat::Send { .. }
            | Chat::CreateGroupOnce { .. }
            | Chat::Submit(_)
            | Chat::AddToGroup { .. }
            | Chat::RemoveFromGroup { .. }
            | Chat::AppointAdmins { .. }
            | Chat::DemoteAdmins { .. }
            | Chat::HandOver { .. }
            | Chat::RenameGroup { .. }
            | Chat::Vouch { .. }
            | Chat::LeaveGroup(_) => Self::Resumes,
            Chat::Open(_)
            | Chat::List
            | Chat::Info(_)
            | Chat::History { .. }
            | Chat::HistoryBefore { .. }
            | Chat::Inbox { .. }
            | Chat::InboxChats { .. }
            | Chat::Unread { .. }
            | Chat::MarkRead { .. }
            | Chat::Recorded { .. }
            | Chat::Unsettled
            | Chat::Settled
            | Chat::ForgetSettled(_)
            | Chat::Era
            | Chat::HoldSends
            | Chat::Held
            | Chat::MemberChanges(_)
            | Chat::SendKeys(_)
            | Chat::Abandon(_)
            | Chat::ReadOwnChat { .. }
            | Chat::ReadOwnChatForInbox
            | Chat::ReadChat(_)
            | Chat::Backlogs
            | Chat::FindGroups
            | Chat::Namesakes(_)
            | Chat::Trickle
            | Chat::InSight { .. }
            | Chat::ReadMuted(_)
            | Chat::Received(_)
            | Chat::PreviewKeys(_)
            | Chat::GroupLog(_)
            | Chat::GroupUndoing { .. }
            | Chat::SendReceipts(_)
            | Chat::SendTyping { .. }
            | Chat::ConfirmTitle(_)
            | Chat::KeepSignalsFrom(_)
            | Chat::Activity { .. } => Self::Freely,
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
