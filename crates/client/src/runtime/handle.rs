//! The asynchronous face of a device.

use std::future::Future;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use lanternpost_identity::{DeviceId, ProposalId};
use lanternpost_platform::Instant;
use lanternpost_wire::ClusterFile;
use tokio::sync::{mpsc, oneshot};

use super::driver::{self, Control, TimeLimit};
use crate::{
    AppRow, ChangeStatus, Command, Contact, DeviceInfo, Error, Event, Linking, Membership, Notice,
    Options, ProposalInfo, Quorum, Recovered, RemovalPreview, Reply, SharesInfo, SignUp, SignedUp,
    Status, WithBackup,
};
#[cfg(feature = "testing")]
use crate::{Filter, Secrets, Shaping};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// A running device. Clones drive the same device, which stops when the last is dropped.
///
/// Every method submits its command before it returns, so commands start in the order of the
/// calls, whether or not their results are awaited.
#[derive(Clone, Debug)]
pub struct Client {
    controls: mpsc::UnboundedSender<Control>,
    limit: TimeLimit,
}

/// The result of a command that is already under way. Dropping it does not cancel the command.
#[derive(Debug)]
pub struct Pending<T> {
    reply: oneshot::Receiver<Result<Reply, Error>>,
    pick: fn(Reply) -> Option<T>,
}

impl<T> Pending<T> {
    /// The same result, and whether the backup has the change that the command made. Every change to
    /// an account or to a group's members, but for a rotation, waits for a backup that follows.
    pub async fn with_backup(mut self) -> Result<WithBackup<T>, Error> {
        std::future::poll_fn(|context| self.poll_reply(context)).await
    }

    fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<Result<WithBackup<T>, Error>> {
        let pick = self.pick;
        Pin::new(&mut self.reply).poll(context).map(|reply| {
            let WithBackup { value, backed_up } = reply.unwrap_or(Err(Error::Closed))?.into();
            let value = pick(value).expect("each command has one kind of reply");
            Ok(WithBackup { value, backed_up })
        })
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_reply(context).map_ok(|reply| reply.value)
    }
}

/// Submits a command and unwraps the named variant of its reply.
macro_rules! ask {
    ($client:ident, $command:expr => $variant:ident) => {
        $client.ask($command, |reply| match reply {
            Reply::$variant(value) => Some(value),
            _ => None,
        })
    };
}

impl Client {
    /// Starts the device without waiting for the network. It must be called inside a Tokio
    /// runtime. `on_event` runs on the device's own task, so it must not block.
    pub fn open(
        options: Options,
        on_event: impl FnMut(Event) + Send + 'static,
    ) -> Result<Self, Error> {
        Ok(Self {
            controls: driver::start(options, Box::new(on_event))?,
            limit: TimeLimit::For(DEFAULT_TIMEOUT),
        })
    }

    /// The same device, with another limit on how long each command may take. The default is 10 s.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { controls: self.controls.clone(), limit: TimeLimit::For(timeout) }
    }

    /// As [`with_timeout`](Self::with_timeout), but each command must end by `deadline`. Nothing is
    /// written in a conversation for one that the device comes to only after that.
    #[must_use]
    pub fn with_deadline(&self, deadline: impl Into<Instant>) -> Self {
        Self { controls: self.controls.clone(), limit: TimeLimit::Until(deadline.into()) }
    }

    pub(crate) fn timeout(&self) -> Duration {
        match self.limit {
            TimeLimit::For(timeout) => timeout,
            TimeLimit::Until(at) => at.saturating_duration_since(Instant::now()),
        }
    }

    /// Submits any command.
    pub fn call(&self, command: Command) -> Pending<Reply> {
        self.ask(command, Some)
    }

    /// Sets the cluster, as [`Options::cluster`] does.
    pub fn use_cluster(&self, cluster: ClusterFile) -> Pending<()> {
        self.ask(Command::UseCluster(cluster), |_| Some(()))
    }

    /// Gives a device that reaches none of its nodes a current file of its cluster. Until it next
    /// signs in, it also accepts the nodes that it had been told were removed.
    pub fn renew_cluster(&self, cluster: ClusterFile) -> Pending<()> {
        self.ask(Command::RenewCluster(cluster), |_| Some(()))
    }

    /// Creates an account with this as its first device. Repeating it after a failure resumes.
    pub fn sign_up(&self, request: SignUp) -> Pending<SignedUp> {
        ask!(self, Command::SignUp(request) => SignedUp)
    }

    /// Offers this device to the account `name`, and returns the code to [approve](Self::approve).
    /// The device then joins by itself once approved, even after a restart.
    pub fn link(&self, name: impl Into<String>, label: impl Into<String>) -> Pending<Linking> {
        ask!(self, Command::Link { name: name.into(), label: label.into() } => Linking)
    }

    /// Waits until this device is a member of an account.
    pub fn joined(&self) -> Pending<Membership> {
        ask!(self, Command::Joined => Joined)
    }

    /// Takes over the account that `shares` belong to, removing all its other devices.
    pub fn recover(&self, shares: Vec<String>, label: impl Into<String>) -> Pending<Recovered> {
        ask!(self, Command::Recover { shares, label: label.into() } => Recovered)
    }

    /// Signs for adding the device that shows `code`.
    pub fn approve(&self, code: impl Into<String>) -> Pending<ChangeStatus> {
        ask!(self, Command::Approve { code: code.into() } => Change)
    }

    /// Tells what else removing `devices` would touch.
    pub fn preview_removal(&self, devices: Vec<DeviceId>) -> Pending<RemovalPreview> {
        ask!(self, Command::PreviewRemoval(devices) => RemovalPreview)
    }

    /// Waits until a backup that follows the cluster holds the removals and leavings saved in a group.
    pub fn confirm_group(&self, chat: crate::ChatId) -> Pending<ChangeStatus> {
        ask!(self, Command::ConfirmGroup(chat) => Change)
    }

    /// Waits until the account's removals are confirmed, such as that of replaced shares.
    pub fn confirm_removals(&self) -> Pending<ChangeStatus> {
        ask!(self, Command::ConfirmRemovals => Change)
    }

    /// Removes `devices` and waits for that to be confirmed. Repeating it, on any device, resumes.
    pub fn remove(&self, devices: Vec<DeviceId>) -> Pending<ChangeStatus> {
        ask!(self, Command::Remove(devices) => Change)
    }

    /// Starts a new epoch.
    pub fn rotate(&self) -> Pending<ChangeStatus> {
        ask!(self, Command::Rotate => Change)
    }

    /// Sets how many devices must sign a grant or a removal. `None` keeps a number as it is.
    pub fn set_policy(&self, grant: Option<u8>, revoke: Option<u8>) -> Pending<ChangeStatus> {
        ask!(self, Command::SetPolicy { grant, revoke } => Change)
    }

    /// Makes a set of recovery shares for [`install_shares`](Self::install_shares). It changes nothing.
    pub fn new_shares(&self, quorum: Quorum) -> Result<Vec<String>, Error> {
        quorum.draw_shares(&mut rand::rng())
    }

    /// Retires the `old` shares, and puts a whole `new` set in force. Have the user save that set
    /// first, since the device does not keep it. After an error, keep both and repeat the call.
    pub fn install_shares(&self, old: Vec<String>, new: Vec<String>) -> Pending<()> {
        self.ask(Command::InstallShares { old, new }, |_| Some(()))
    }

    /// Shows the cluster the account's shares. For an hour, its only device can then resign as a
    /// group's admin without [waiting](Error::ResignsLater).
    pub fn show_shares(&self, shares: Vec<String>) -> Pending<()> {
        self.ask(Command::ShowShares(shares), |_| Some(()))
    }

    /// Describes the shares in force, from what this device already holds.
    pub fn shares(&self) -> Pending<SharesInfo> {
        ask!(self, Command::Shares => SharesInfo)
    }

    /// Erases these new shares from the device. See [`Config::hold_shares`](crate::Config).
    pub fn shares_shown(&self, shares: Vec<String>) -> Pending<()> {
        self.ask(Command::SharesShown(shares), |_| Some(()))
    }

    /// Refuses a share that is not of the account's set in force. False if that can't be told,
    /// because the fact that brought the set in has no note that this device can read.
    pub fn check_share(&self, share: impl Into<String>) -> Pending<bool> {
        ask!(self, Command::CheckShare(share.into()) => ShareChecked)
    }

    /// Lists the changes that wait for signatures.
    pub fn proposals(&self) -> Pending<Vec<ProposalInfo>> {
        ask!(self, Command::Proposals => Proposals)
    }

    /// Signs a proposal, and answers as the command that made it would have.
    pub fn sign(&self, proposal: ProposalId) -> Pending<ChangeStatus> {
        ask!(self, Command::Sign(proposal) => Change)
    }

    /// Drops a proposal, unless it is another device's proposal to remove this one.
    pub fn decline(&self, proposal: ProposalId) -> Pending<ChangeStatus> {
        ask!(self, Command::Decline(proposal) => Change)
    }

    /// Lists the account's devices, syncing first if it can.
    pub fn devices(&self) -> Pending<Vec<DeviceInfo>> {
        ask!(self, Command::Devices => Devices)
    }

    /// Lists the latest changes to the account, oldest first, syncing first if it can.
    pub fn notices(&self) -> Pending<Vec<Notice>> {
        ask!(self, Command::Notices => Notices)
    }

    /// Describes the account, syncing first if it can.
    pub fn status(&self) -> Pending<Status> {
        ask!(self, Command::Status => Status)
    }

    /// Describes the account from what this device already holds.
    pub fn local_status(&self) -> Pending<Status> {
        ask!(self, Command::LocalStatus => Status)
    }

    /// Catches up with everything that was saved before the call.
    pub fn sync(&self) -> Pending<()> {
        self.ask(Command::Sync, |_| Some(()))
    }

    /// Looks up another account, and pins its name on first use.
    pub fn contact(&self, name: impl Into<String>) -> Pending<Contact> {
        ask!(self, Command::Contact { name: name.into() } => Contact)
    }

    /// Tells the cluster how to treat another account's conversations. A known account may add this
    /// one to any number of groups. A blocked one is muted: its one-to-one conversation, and the
    /// unanswered groups that it has added this account to, bring no news until the block ends.
    pub fn set_stance(&self, account: crate::AccountId, stance: crate::Stance) -> Pending<()> {
        self.ask(Command::SetStance { account, stance, turn: u64::MAX }, |_| Some(()))
    }

    /// Tells the cluster that a conversation is wanted, which lifts the limits on a request. On this
    /// device, a group's [title](crate::ChatRef::Title) then serves to write there.
    pub fn accept(&self, chat: crate::ChatId) -> Pending<()> {
        self.ask(Command::Accept(chat), |_| Some(()))
    }

    /// Encrypts `plaintext` so that only the account `name` can read it, and this one cannot.
    pub fn seal_for(&self, name: impl Into<String>, plaintext: Bytes) -> Pending<Bytes> {
        ask!(self, Command::SealFor { name: name.into(), plaintext } => Bytes)
    }

    /// Opens what was [sealed](Self::seal_for) for this account, on any of its devices.
    pub fn unseal(&self, sealed: Bytes) -> Pending<Bytes> {
        ask!(self, Command::Unseal(sealed) => Bytes)
    }

    /// The cluster's VAPID key, which a push service may ask for before it gives a subscription.
    pub fn push_key(&self) -> Pending<Bytes> {
        ask!(self, Command::PushKey => Bytes)
    }

    /// Has this device woken through a push service while it is not connected, or with `None` no longer.
    /// Each push message decrypts to a [`Wakeup`](crate::Wakeup). Repeat it after a restore.
    pub fn subscribe(&self, subscription: Option<crate::Subscription>) -> Pending<()> {
        self.ask(Command::Subscribe(subscription), |_| Some(()))
    }

    /// Reads keys in `from..to` of the application's own table, which lives in the cache. Its
    /// values are encrypted at rest; its keys are not.
    pub fn app_read(
        &self,
        from: Bytes,
        to: Bytes,
        backward: bool,
        limit: usize,
    ) -> Pending<Vec<(Bytes, Bytes)>> {
        ask!(self, Command::AppRead { from, to, backward, limit } => AppRows)
    }

    /// Writes `batch` to the application's table atomically, unless `expect` does not hold.
    pub fn app_write(&self, expect: Option<AppRow>, batch: Vec<AppRow>) -> Pending<bool> {
        ask!(self, Command::AppWrite { expect, batch } => AppWritten)
    }

    /// Closes the device's connections and keeps them closed, or lets it connect again.
    pub fn set_online(&self, online: bool) {
        self.control(Control::Online(online));
    }

    /// Sets [`Config::background`](crate::Config::background).
    pub fn set_background(&self, background: bool) {
        self.control(Control::Background(background));
    }

    /// Stops the device and waits until its storage is released. Open commands end as
    /// [`Error::Closed`].
    pub async fn close(&self) {
        self.control(Control::Close);
        self.controls.closed().await;
    }

    pub(crate) fn ask<T>(&self, command: Command, pick: fn(Reply) -> Option<T>) -> Pending<T> {
        let (answer, reply) = oneshot::channel();
        self.control(Control::Command(Box::new(command), self.limit, answer));
        Pending { reply, pick }
    }

    fn control(&self, control: Control) {
        // A stopped device drops the control, and with it any reply channel, which reads as closed.
        self.controls.send(control).ok();
    }
}

/// Fault injection, for tests and load generators.
#[cfg(feature = "testing")]
impl Client {
    /// Replaces the faults on this device's traffic.
    pub fn shape(&self, shaping: Shaping) {
        self.control(Control::Shape(shaping));
    }

    /// Makes the network vanish without telling either end, or brings it back. The device hears
    /// of its return, as a phone does from its operating system.
    pub fn cut_off(&self, cut: bool) {
        self.control(Control::CutOff(cut));
    }

    /// Hides what `filter` picks from this device, or with `None` stops hiding it.
    pub fn withhold(&self, filter: Option<Filter>) {
        self.control(Control::Withhold(filter));
    }

    /// Everything secret that a thief would find on this device.
    pub async fn secrets(&self) -> Result<Secrets, Error> {
        let (answer, reply) = oneshot::channel();
        self.control(Control::Secrets(answer));
        reply.await.unwrap_or(Err(Error::Closed))
    }
}
