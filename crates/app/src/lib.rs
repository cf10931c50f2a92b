//! What a person or a bot does with a device: one [`Command`] in, a stream of [`Line`]s out.
//!
//! The command line parses commands from arguments and the page sends them as JSON, so both do the
//! same things in the same way. On top of the client library this crate adds replies, reactions,
//! edits and deletions, search, settings that follow an account, the protection of a home's key,
//! and the sharing of one home among processes. Only the module `native` needs an operating system;
//! a browser has [`App::alone`] instead.
//!
//! ```no_run
//! use lanternpost_app::{App, Command, Credentials, Out};
//!
//! # async fn example() -> Result<(), lanternpost_app::Error> {
//! let app = App::open("home".as_ref(), Credentials::from_env()?, App::TIMEOUT).await?;
//! let (out, mut lines) = Out::channel();
//! let print = async {
//!     while let Some(line) = lines.recv().await {
//!         println!("{}", line.to_json());
//!     }
//! };
//! tokio::join!(app.run(Command::Chats, out), print).0?;
//! app.close().await;
//! # Ok(()) }
//! ```

mod account;
mod alone;
mod background;
mod command;
mod cursor;
mod device;
mod device_status;
mod dismissed;
mod display_name;
mod drafts;
mod entrusting;
mod files;
mod flags;
mod forward_keys;
#[doc(hidden)]
pub mod fuzzing;
mod gaps;
mod groups;
mod hazards;
mod held;
mod home;
mod index;
mod labels;
mod legacy;
mod line;
mod lost_deletions;
mod marking;
#[cfg(test)]
mod model;
mod names;
#[cfg(not(target_family = "wasm"))]
mod native;
mod new_file;
mod news;
mod note;
mod out;
mod page;
mod pending;
mod people;
mod printed;
mod profile;
mod protection;
mod queued;
mod reading;
mod recovery;
mod removal;
mod resignations;
mod restore;
mod search;
mod sending;
mod short_id;
mod shown;
mod signal_types;
mod signals;
mod spool;
mod stances;
mod storing;
mod stream;
pub mod text;
mod titles;
mod turn;
mod unicode;
mod unread;
mod unsent;
mod waiting_edits;
mod wakeups;
mod warnings;

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
pub use lanternpost_client::Error;
use lanternpost_client::{Command as Ask, Membership, Reply};
use tokio::sync::OnceCell;

pub use crate::account::read_cluster_file;
use crate::background::BackgroundTasks;
pub use crate::command::*;
use crate::device::{Device, ask};
pub use crate::files::{FileOrder, Spool, Spooling};
use crate::home::Home;
use crate::index::Folded;
pub use crate::labels::default_label;
pub use crate::line::*;
use crate::names::Purpose;
#[cfg(not(target_family = "wasm"))]
pub use crate::native::{Credentials, Prompt};
use crate::note::Flag;
pub use crate::note::{Target, text_of};
pub use crate::out::{Lines, Out};
pub use crate::page::ending;
pub use crate::protection::{Protection, passphrase_key};
pub use crate::queued::Queued;
pub use crate::sending::Input;
use crate::short_id::by_part;
pub use crate::signal_types::{MemberReceipt, Receipts, Switch};
pub use command::Draft;
pub use line::{Mentioned, Notification, Resigning};

/// An open home. Clones share it.
#[derive(Clone)]
pub struct App {
    device: Device,
    home: Arc<dyn Home>,
    me: Arc<OnceCell<Membership>>,
    index: Arc<Folded>,
    warned: Arc<warnings::Audiences>,
    /// Whether the process is about to be suspended. That waits until no receiver is left.
    is_aside: tokio::sync::watch::Sender<bool>,
    syncs: bool,
}

/// How a command ended. The number is the command line's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// Done, or saved.
    Done = 0,
    /// An error that is none of the below.
    Failed = 1,
    /// It did not happen and never will.
    Refused = 3,
    /// Unconfirmed, still removing, or unable to become current.
    Unconfirmed = 4,
    /// Another device must sign.
    Pending = 5,
}

impl App {
    /// The usual limit on how long a send or a change may take.
    pub const TIMEOUT: Duration = Duration::from_secs(10);

    fn new(device: Device, home: Arc<dyn Home>) -> Self {
        let (me, index, warned, is_aside) = Default::default();
        Self { device, home, me, index, warned, is_aside, syncs: true }
    }

    /// The same home, with commands that read showing what it holds without syncing first.
    #[must_use]
    pub fn without_sync(self) -> Self {
        Self { syncs: false, ..self }
    }

    /// Runs one command. Its lines end when it does.
    pub async fn run(&self, command: Command, out: Out) -> Result<Outcome, Error> {
        let outcome = self.dispatch(command, &out).await;
        // A reader that has gone can't be warned, and the command's outcome stands.
        self.warn(&out).await.ok();
        outcome
    }

    /// Frees the home, handing the device to any other process that has it open.
    pub async fn close(&self) {
        self.device.close().await;
    }

    async fn dispatch(&self, command: Command, out: &Out) -> Result<Outcome, Error> {
        // A watch waits for the cluster, and a send may have been told to, so those ask for themselves.
        if command.needs_account() && !matches!(command, Command::Send(_) | Command::Watch(_)) {
            self.me().await?;
        }
        let named = match &command {
            Command::Mute { chat }
            | Command::Unmute { chat }
            | Command::Pin { chat }
            | Command::Unpin { chat }
            | Command::Archive { chat }
            | Command::Unarchive { chat } => Some((chat.as_str(), Purpose::Read)),
            Command::Accept { chat } => Some((chat.as_str(), Purpose::Accept)),
            Command::Contact(ContactCommand::Add { .. } | ContactCommand::Remove { .. })
            | Command::Block { .. }
            | Command::Unblock { .. }
            | Command::Safety { verify: true, .. } => None,
            _ => return self.execute(command, out).await,
        };
        Box::pin(self.before_setting(named, out)).await?.execute(command, out).await
    }

    async fn execute(&self, command: Command, out: &Out) -> Result<Outcome, Error> {
        let background = BackgroundTasks { app: self, out };
        match command {
            Command::Signup(signup) => self.sign_up(signup, out).await,
            Command::Link(link) => self.link(link, out).await,
            Command::Recover(recover) => self.recover(recover, out).await,
            Command::Status => self.status(out).await,
            Command::Device(command) => self.manage_devices(command, out).await,
            Command::Proposal(command) => self.manage_proposals(command, out).await,
            Command::Rotate => self.change(Ask::Rotate, out).await,
            Command::Policy(PolicyCommand::Set { grant, revoke }) => {
                self.change(Ask::SetPolicy { grant, revoke }, out).await
            }
            Command::Shares(command) => self.manage_shares(command, out).await,
            #[cfg(not(target_family = "wasm"))]
            Command::Send(ref send @ Send { file: Some(ref path), .. }) => {
                self.send_file(send.clone(), path.clone(), out).await
            }
            #[cfg(not(target_family = "wasm"))]
            Command::Download { message, to } => self.download(message, to, out).await,
            Command::Forward { message, to, keep_location, key } => {
                let send = Send { chat: to, keep_location, key, ..Send::default() };
                self.forward(message, send, out).await
            }
            Command::Send(send) => for_scripts(|| self.send(send, out)).await,
            Command::Reply { to, text } => self.amend(to, sending::Amend::Reply(text), out).await,
            Command::React { to, emoji } => self.amend(to, sending::Amend::React(emoji), out).await,
            Command::Edit { to, text } => self.amend(to, sending::Amend::Edit(text), out).await,
            Command::Delete { to } => self.amend(to, sending::Amend::Delete, out).await,
            Command::Unsettled => self.unsettled(out).await,
            Command::Unsent => self.list_unsent(out).await,
            Command::Queue(message) => self.queue(message).await,
            Command::Withdraw { id } => self.withdraw(id).await,
            Command::Discard { id, unless_in_doubt } => {
                self.discard(id, unless_in_doubt, out).await
            }
            Command::KeepDraft { chat, draft } => self.keep_draft(&chat, draft).await,
            Command::ForwardKey { copy, key } => self.keep_forward_key(&copy, key, out).await,
            Command::Drafts => self.list_drafts(out).await,
            Command::Sync(from) => for_scripts(|| background.sync(from)).await,
            Command::Watch(from) => {
                let watching = || Box::pin(self.in_sight(self.join_and_watch(from, out)));
                for_scripts(|| background.during(true, watching())).await
            }
            Command::WarningShown { message } => self.note_warning_shown(message).await,
            Command::Follow => background.during(false, Box::pin(self.follow(out))).await,
            Command::InSight => self.note_sight().await,
            Command::CatchUp => {
                held::despite_held(self.catch_up(out).await).map(|()| Outcome::Done)
            }
            Command::History(history) => self.history(history, out).await,
            Command::Search(search) => self.search(search, out).await,
            Command::Export { chat } => self.export(chat, out).await,
            Command::Chats => self.list_chats(false, out).await,
            Command::Requests => self.list_chats(true, out).await,
            Command::Read { chat, seq } => self.mark_read(&chat, seq, out).await,
            Command::Seen { chat, from, seq } => {
                self.mark_seen(&chat, from.unwrap_or(0)..=seq).await
            }
            Command::Mute { chat } => self.set_flag(&chat, Flag::Muted, true, out).await,
            Command::Unmute { chat } => self.set_flag(&chat, Flag::Muted, false, out).await,
            Command::Pin { chat } => self.set_flag(&chat, Flag::Pinned, true, out).await,
            Command::Unpin { chat } => self.set_flag(&chat, Flag::Pinned, false, out).await,
            Command::Archive { chat } => self.set_flag(&chat, Flag::Archived, true, out).await,
            Command::Unarchive { chat } => self.set_flag(&chat, Flag::Archived, false, out).await,
            Command::Receipts { chat, follow } => self.show_receipts(&chat, follow, out).await,
            Command::Typing { chat, stop } => self.tell_typing(&chat, !stop, out).await,
            Command::Privacy { receipts, typing } => self.privacy(receipts, typing, out).await,
            Command::Wakeups(command) => self.manage_wakeups(command, out).await,
            Command::Accept { chat } => self.accept(&chat, out).await,
            Command::Group(command) => {
                let gives_title =
                    matches!(command, GroupCommand::Create { .. } | GroupCommand::Rename { .. });
                let outcome = self.manage_group(command, out).await?;
                if gives_title && let Ok(all) = self.chat_infos().await {
                    self.tell_namesakes(&all).await.ok();
                }
                Ok(outcome)
            }
            Command::Profile(command) => self.manage_profiles(command, out).await,
            Command::Contact(command) => self.manage_contacts(command, out).await,
            Command::Block { name } => self.set_standing(&name, ContactStatus::Blocked, out).await,
            Command::Unblock { name } => self.unblock(&name, out).await,
            Command::Safety { name, verify } => self.safety(&name, verify, out).await,
        }
    }

    /// This device's place in its account. A link that was left waiting is finished here.
    async fn me(&self) -> Result<&Membership, Error> {
        let status = |query| ask!(self.device, query, Reply::Status(status) => status);
        let find = async || {
            let status = match status(Ask::LocalStatus).await {
                Err(Error::NoAccount) => status(Ask::Status).await,
                // The cache is gone, and with it the facts that a status is made from.
                Err(Error::NotCurrent) => {
                    return ask!(self.device, Ask::Joined, Reply::Joined(me) => me).await;
                }
                known => known,
            }?;
            Ok(Membership { account: status.account, device: status.device, name: status.name })
        };
        self.me.get_or_try_init(find).await
    }
}

impl From<&Error> for Outcome {
    fn from(error: &Error) -> Self {
        match error {
            Error::Removed { .. }
            | Error::Barred { .. }
            | Error::AccountLost(_)
            | Error::Refused(_)
            | Error::KeyUsed { .. }
            | Error::Restricted(_)
            | Error::Quarantined
            | Error::ResignsLater { .. }
            | Error::Unavailable(_) => Self::Refused,
            Error::Unreachable
            | Error::NotCurrent
            | Error::Held
            | Error::Unconfirmed
            | Error::Unwritten { .. }
            | Error::UnwrittenSignature => Self::Unconfirmed,
            _ => Self::Failed,
        }
    }
}

/// Starts a command that no page uses. Behind a pointer, its code stays out of a browser's module.
fn for_scripts<'a, F>(start: impl FnOnce() -> F) -> BoxFuture<'a, Result<Outcome, Error>>
where
    F: Future<Output = Result<Outcome, Error>> + std::marker::Send + 'a,
{
    if cfg!(target_family = "wasm") {
        return Box::pin(async { Err(invalid("only the command line has this command")) });
    }
    Box::pin(start())
}

fn invalid(cause: impl Display) -> Error {
    Error::Invalid(cause.to_string())
}

fn disk_error<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |cause| Error::Disk { path: path.display().to_string(), cause: cause.to_string() }
}

#[cfg(test)]
mod tests;
