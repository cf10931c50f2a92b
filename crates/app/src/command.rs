//! Every command, as both the command line's grammar and the page's JSON.
//!
//! Fields that name files exist on the command line only, and fields that carry secrets never come
//! from arguments, which other users can see.

#![allow(missing_docs, reason = "doc comments here are the command line's help")]

use std::path::PathBuf;

use clap::{Args, Subcommand};
use lanternpost_client::{MessageId, Quorum};
use serde::{Deserialize, Serialize};

use crate::{Queued, Target};

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Create an account, with this device as its first
    #[command(
        after_help = "Example:\n  lanternpost signup alice --cluster cluster.json --kit kit.txt"
    )]
    Signup(Signup),
    /// Join this device to an account that you already have
    #[command(
        after_help = "Example:\n  lanternpost link alice --cluster cluster.json --device laptop\n  \
        lanternpost device approve CODE      # on a device that is already linked"
    )]
    Link(Link),
    /// Take an account back with its recovery shares, and remove all its other devices
    #[command(after_help = "Shares are typed at a prompt, or read from standard input.\n\n\
        Example:\n  lanternpost recover --cluster cluster.json < kit.txt")]
    Recover(Recover),
    /// Show the account as this device sees it
    Status,
    /// Send a message or a file
    #[command(after_help = "Examples:\n  lanternpost send @bob 'Lunch?'\n  \
        lanternpost send @bob --key order-1042 'Your order has shipped'\n  \
        lanternpost send @bob --file map.pdf 'The way there'\n  \
        tail -f alerts.log | lanternpost send ops --lines")]
    Send(Send),
    /// Catch up, and print the messages that this device has not shown yet
    Sync(Resume),
    /// As sync, then keep printing messages as they arrive
    #[command(after_help = "Example:\n  lanternpost --json watch --after start")]
    Watch(Resume),
    /// Print a conversation, oldest first
    #[command(after_help = "Example:\n  lanternpost history @bob --last 20")]
    History(History),
    /// List conversations, with unread counts
    Chats,
    /// Save the file that a message carries
    #[cfg(not(target_family = "wasm"))]
    #[command(after_help = "Example:\n  lanternpost download @bob 3fa9c1d2 --to map.pdf")]
    #[serde(skip)]
    Download {
        #[command(flatten)]
        message: MessageRef,
        /// The new file to write
        #[arg(long, value_name = "PATH")]
        to: PathBuf,
    },
    /// Send a copy of a message, with its file, to another conversation
    #[command(after_help = "Example:\n  lanternpost forward @bob 3fa9c1d2 --to hikers")]
    Forward {
        #[command(flatten)]
        message: MessageRef,
        /// @name, or a group's name or id
        #[arg(long, value_name = "CHAT")]
        to: String,
        // As for `send`.
        /// Leave in a photo or a video where it was made
        #[arg(long)]
        #[serde(default)]
        keep_location: bool,
        /// A page gives the same one each time that its user tries again.
        #[arg(skip)]
        key: Option<String>,
    },
    /// Reply to a message
    #[command(after_help = "Example:\n  lanternpost reply @bob 3fa9c1d2 'Yes, at one'")]
    Reply {
        #[command(flatten)]
        to: MessageRef,
        /// What to say
        text: String,
    },
    /// Set your reaction to a message
    #[command(after_help = "Example:\n  lanternpost react @bob 3fa9c1d2 👍")]
    React {
        #[command(flatten)]
        to: MessageRef,
        /// Leave it out to take your reaction back
        #[arg(default_value = "", hide_default_value = true)]
        emoji: String,
    },
    /// Change the text of one of your messages
    Edit {
        #[command(flatten)]
        to: MessageRef,
        /// The new text
        text: String,
    },
    /// Hide one of your messages for everyone. The encrypted original stays in the cluster
    Delete {
        #[command(flatten)]
        to: MessageRef,
    },
    /// Find messages that contain all of some words, newest first
    #[command(after_help = "Example:\n  lanternpost search train tickets --chat @bob")]
    Search(Search),
    /// Print one conversation or all of them, as text or with --json as JSON
    #[command(after_help = "Example:\n  lanternpost export > chats.txt")]
    Export {
        /// @name, or a group's name or id
        chat: Option<String>,
    },
    /// Mark a conversation as read, on all your devices
    Read {
        /// @name, or a group's name or id
        chat: String,
        /// Only up to this place
        #[arg(long)]
        seq: Option<u64>,
    },
    /// List this device's sends that are still unconfirmed
    Unsettled,
    /// List the messages that the page keeps until they are saved
    Unsent,
    /// Create, change or leave a group
    #[command(subcommand, after_help = "Example:\n  lanternpost group create hikers @bob @carol")]
    Group(GroupCommand),
    /// List conversations that strangers have started
    Requests,
    /// Accept a stranger's conversation
    Accept {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Stop notifications from a conversation, except for mentions of you, on all your devices
    Mute {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Undo a mute
    Unmute {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Keep a conversation at the top of the list
    Pin {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Undo a pin
    Unpin {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Put a conversation away until its next message, or until you are mentioned if it is muted
    Archive {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Bring a conversation back from the archive
    Unarchive {
        /// @name, or a group's name or id
        chat: String,
    },
    /// Show how far the others have received and read a conversation, and who is typing
    Receipts {
        /// @name, or a group's name or id
        chat: String,
        /// Keep running, and show each change
        #[arg(long)]
        #[serde(default)]
        follow: bool,
    },
    /// Tell a conversation that you are typing. That lasts 15 seconds, or until you send
    Typing {
        /// @name, or a group's name or id
        chat: String,
        /// Tell it that you have stopped
        #[arg(long)]
        #[serde(default)]
        stop: bool,
    },
    /// Show or set whether your account sends and sees receipts and typing
    Privacy {
        /// Delivery and read receipts
        #[arg(long)]
        receipts: Option<crate::Switch>,
        /// Word that someone is typing
        #[arg(long)]
        typing: Option<crate::Switch>,
    },
    /// Have this device woken through a push service, such as a UnifiedPush distributor's
    #[command(
        subcommand,
        after_help = "Example:\n  lanternpost wakeups on 'https://ntfy.sh/upAbC123?up=1'"
    )]
    Wakeups(WakeupsCommand),
    /// Set your display name and picture, or see other people's
    #[command(
        subcommand,
        after_help = "Example:\n  lanternpost profile set --name 'José Núñez' --picture me.jpg"
    )]
    Profile(ProfileCommand),
    /// List, add or forget contacts
    #[command(subcommand)]
    Contact(ContactCommand),
    /// Hide everything that someone writes, on all your devices. They are not told
    Block {
        /// Their name
        name: String,
    },
    /// Undo a block
    Unblock {
        /// Their name
        name: String,
    },
    /// Show the number to compare with someone, to be sure that the name is theirs
    Safety {
        /// Their name
        name: String,
        /// Record that their device shows the same number
        #[arg(long)]
        #[serde(default)]
        verify: bool,
    },
    /// Approve, remove, rename or list the account's devices
    #[command(subcommand, after_help = "Example:\n  lanternpost device remove 9b2e41c7")]
    Device(DeviceCommand),
    /// List, sign or decline changes that wait for another device
    #[command(subcommand)]
    Proposal(ProposalCommand),
    /// Replace the account's keys
    Rotate,
    /// Set how many devices must sign a change
    #[command(subcommand, after_help = "Example:\n  lanternpost policy set --grant 2 --revoke 1")]
    Policy(PolicyCommand),
    /// Replace recovery shares, or leave one with a friend
    #[command(subcommand)]
    Shares(SharesCommand),
    /// Tells a page when to look again. It takes no message from `sync` and `watch`.
    #[command(skip)]
    Follow,
    /// Says that one of `Follow`'s warnings has been in sight. Until then it is repeated at each start.
    #[command(skip)]
    WarningShown { message: String },
    /// Keeps a message until [`App::send_unsent`](crate::App::send_unsent) has it saved. The id
    /// makes it safe to repeat.
    #[command(skip)]
    Queue(Queued),
    /// Stops trying a message that no try has saved, and keeps it.
    #[command(skip)]
    Withdraw { id: MessageId },
    /// Drops a message that is kept.
    #[command(skip)]
    Discard {
        id: MessageId,
        /// The user takes it for unsaved, so it stays if a try may have saved it.
        #[serde(default)]
        unless_in_doubt: bool,
    },
    /// Replaces a chat's draft.
    #[command(skip)]
    KeepDraft { chat: String, draft: Draft },
    /// Gives the key of the forward that `copy` describes, which is `key` if it has none. Without `key`, forgets it.
    #[command(skip)]
    ForwardKey { copy: String, key: Option<String> },
    /// Lists the drafts.
    #[command(skip)]
    Drafts,
    /// The user has had a chat's messages in sight, `from` one or else from the first, up to `seq`.
    /// It counts at once, and is saved when it can be.
    #[command(skip)]
    Seen { chat: String, from: Option<u64>, seq: u64 },
    /// Syncs, and shows nothing.
    #[command(skip)]
    CatchUp,
    /// A page that is in sight repeats this, so that it soon hears of a silent connection.
    #[command(skip)]
    InSight,
}

#[derive(Clone, Args, Deserialize)]
pub struct Joining {
    /// The link from the cluster's operator, or its cluster.json
    #[arg(long, value_name = "LINK|FILE")]
    #[serde(skip)]
    pub cluster: PathBuf,
    #[arg(skip)]
    #[serde(deserialize_with = "required")]
    pub cluster_json: Option<String>,
    /// What to call this device
    #[arg(long, value_name = "LABEL", default_value_t = crate::default_label())]
    pub device: String,
}

#[derive(Clone, Args, Deserialize)]
pub struct NewShares {
    /// Make N shares, of which any K recover the account [default: as before, or else 2/3]
    #[arg(long, value_name = "K/N", value_parser = quorum)]
    pub recovery: Option<Quorum>,
    /// Also write the shares to this new file, laid out for printing
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub kit: Option<PathBuf>,
    /// Whether they are shown once printed. A page says so itself, by [`SharesCommand::Shown`].
    #[arg(skip = true)]
    #[serde(skip)]
    pub printed: bool,
}

#[derive(Clone, Args, Deserialize)]
pub struct Signup {
    /// The account's unique name
    pub name: String,
    #[command(flatten)]
    #[serde(flatten)]
    pub joining: Joining,
    #[command(flatten)]
    #[serde(flatten)]
    pub shares: NewShares,
    /// An invitation from the cluster's operator
    #[arg(long, visible_alias = "invite", value_name = "CODE")]
    pub invitation: Option<String>,
}

#[derive(Clone, Args, Deserialize)]
pub struct Link {
    /// The account's name
    pub name: String,
    #[command(flatten)]
    #[serde(flatten)]
    pub joining: Joining,
    /// Exit after printing the code. The next command finishes joining
    #[arg(long)]
    #[serde(default)]
    pub no_wait: bool,
}

#[derive(Clone, Args, Deserialize)]
pub struct Recover {
    #[command(flatten)]
    #[serde(flatten)]
    pub joining: Joining,
    #[arg(skip)]
    pub shares: String,
}

#[derive(Clone, Default, Args, Deserialize)]
pub struct Send {
    /// @name, or a group's name or id
    pub chat: String,
    /// What to say. Put -- before text that starts with a dash
    #[arg(required_unless_present_any = ["lines", "stdin", "file"], allow_negative_numbers = true)]
    pub text: Option<String>,
    /// Send each line of standard input
    #[arg(long, conflicts_with = "text")]
    #[serde(skip)]
    pub lines: bool,
    /// Take all of standard input as the text
    #[arg(long, conflicts_with_all = ["text", "lines"])]
    #[serde(skip)]
    pub stdin: bool,
    /// Send this file, of up to 100 MiB, with the text as its caption
    #[arg(long, value_name = "PATH", conflicts_with = "lines")]
    #[serde(skip)]
    pub file: Option<PathBuf>,
    // It gives readers an exact copy, which has no figure. It is off because a photo's position is
    // often someone's home. Turn it on where the original is wanted. See journal/decisions/files-on-a-device.md.
    /// Leave in a photo or a video where it was made
    #[arg(long, requires = "file")]
    #[serde(skip)]
    pub keep_location: bool,
    /// Makes the send safe to repeat: at most one message is saved under a key
    #[arg(long)]
    pub key: Option<String>,
    // It spares a script its own retries, which was not measured. It is off because the command
    // then has no time limit. Turn it on where a late message is better than none. See
    // journal/bugs/bug-24-refused-but-saved.md.
    /// Wait out any outage: end only once the message is saved, or refused for good
    #[arg(long)]
    #[serde(default)]
    pub keep_trying: bool,
}

#[derive(Clone, Args, Deserialize)]
pub struct MessageRef {
    /// @name, or a group's name or id
    pub chat: String,
    /// The message's id, or its last digits as `history` shows them
    pub id: String,
}

#[derive(Clone, Default, Args, Deserialize)]
pub struct Resume {
    /// Keep your own place: `start`, or the `position` of the last line that you handled
    #[arg(long, value_name = "POSITION")]
    pub after: Option<String>,
}

#[derive(Clone, Default, Args, Deserialize)]
pub struct History {
    /// @name, or a group's name or id
    pub chat: String,
    /// Only the newest N messages
    #[arg(long, value_name = "N", conflicts_with = "first")]
    pub last: Option<usize>,
    /// Only the oldest N messages
    #[arg(long, value_name = "N")]
    pub first: Option<usize>,
    /// Only messages whose seq is above this
    #[arg(long, value_name = "SEQ")]
    pub after: Option<u64>,
    /// Only messages whose seq is below this
    #[arg(long, value_name = "SEQ")]
    pub before: Option<u64>,
}

#[derive(Clone, Args, Deserialize)]
pub struct Search {
    /// Letter case does not matter, and part of a word is enough
    #[arg(required = true)]
    pub words: Vec<String>,
    /// Look in this conversation only
    #[arg(long)]
    pub chat: Option<String>,
    /// The most messages to print
    #[arg(long, default_value_t = 50)]
    pub limit: usize,
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupCommand {
    /// Start a group, as its admin
    Create {
        /// The group's name
        name: String,
        #[arg(value_name = "@NAME")]
        people: Vec<String>,
        /// A page gives the same one each time that its user tries again.
        #[arg(skip)]
        key: Option<String>,
    },
    /// Add people, who read from here on
    Add(Members),
    /// Remove people
    Remove(Members),
    /// Appoint or dismiss admins
    #[command(subcommand)]
    Admin(AdminCommand),
    /// Make a member an admin, and stop being one
    HandOver {
        /// The group's name or id
        chat: String,
        #[arg(value_name = "@NAME")]
        name: String,
    },
    /// Confirm that an admin, and no thief, added these people with a device that is being removed
    Vouch(Members),
    /// Give the group a new name
    Rename {
        /// The group's name or id
        chat: String,
        /// The new name
        name: String,
    },
    /// List the changes of members, admins and name
    Log {
        /// The group's name or id
        chat: String,
        /// Also its start, and the changes while you were not a member
        #[arg(long)]
        #[serde(default)]
        all: bool,
        /// A page needs only the changes among the messages that it shows.
        #[arg(skip)]
        #[serde(default)]
        after: u64,
    },
    /// Call off this device's waiting request to leave or step down
    Stay {
        /// The group's name or id
        chat: String,
    },
    /// Leave. You keep the history up to here
    Leave {
        /// The group's name or id
        chat: String,
    },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    /// Make members admins
    Add(Members),
    /// Step down, or dismiss admins who were appointed after you
    Remove(Members),
}

#[derive(Clone, Args, Deserialize)]
pub struct Members {
    /// The group's name or id
    pub chat: String,
    #[arg(value_name = "@NAME", required = true)]
    pub people: Vec<String>,
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProfileCommand {
    /// Set either or both, for the conversations that you have written in
    Set(NewProfile),
    /// Show someone's, or your own
    Show {
        /// Their name
        name: Option<String>,
        /// Also write the picture to this new file, as JPEG
        #[arg(long, value_name = "PATH")]
        #[serde(skip)]
        picture_to: Option<PathBuf>,
    },
    /// List your own, and those that you have been sent
    List,
    /// Gives someone's picture.
    #[command(skip)]
    Picture { name: String },
}

#[derive(Clone, Default, Args, Deserialize)]
#[group(required = true, multiple = true)]
pub struct NewProfile {
    /// Your display name, in any script. An empty one removes it
    #[arg(long)]
    pub name: Option<String>,
    /// A JPEG, PNG, GIF or WebP image. Only a small copy of its middle is sent
    #[arg(long, value_name = "PATH")]
    #[serde(skip)]
    pub picture: Option<PathBuf>,
    /// Remove your picture
    #[arg(long, conflicts_with = "picture")]
    #[serde(default)]
    pub no_picture: bool,
    /// A picture of up to 8 KiB that the caller has scaled, in base64.
    #[arg(skip)]
    pub jpeg: Option<String>,
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContactCommand {
    /// List contacts and blocked accounts
    List,
    /// Add a contact, whose conversations are then not requests
    Add { name: String },
    /// Forget a contact
    Remove { name: String },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceCommand {
    /// Let in the device that shows this code
    Approve {
        #[arg(required = true)]
        code: Vec<String>,
    },
    /// Shut devices out. One goes at once; more within three days are barred until another device signs
    Remove {
        /// A device's id, the start of it, or its label
        #[arg(required = true, value_name = "DEVICE")]
        devices: Vec<String>,
        /// Only show which other devices the removal would touch
        #[arg(long)]
        #[serde(default)]
        dry_run: bool,
        /// After a theft: also undo its settings, read marks and changes to groups of the last N hours
        #[arg(long, value_name = "N")]
        #[serde(default)]
        undo_hours: Option<u32>,
    },
    /// Give this device a new label
    Rename {
        /// What to call it
        label: String,
    },
    /// List the devices, and who approved each
    List,
    /// List the latest changes to the account
    Log,
    /// Waits until the removals that are stored are confirmed.
    #[command(skip)]
    Confirm,
    /// Give this device a current link or cluster.json, if all the addresses that it knows have gone
    #[serde(skip)]
    UseCluster {
        /// The cluster's link, or its cluster.json
        #[arg(value_name = "LINK|FILE")]
        file: PathBuf,
    },
    /// Connects through the front of a link to this device's cluster, unless it does so already.
    #[command(skip)]
    UseLink { link: String },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProposalCommand {
    /// List the changes that wait for a signature
    List,
    /// Sign one
    Sign {
        id: String,
        /// Sign it even though it comes from a removed device
        #[arg(long)]
        #[serde(default)]
        anyway: bool,
    },
    /// Drop one, or dismiss here one that a removed device asks for
    Decline { id: String },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PolicyCommand {
    /// Set either number or both. Each is capped at one less than the number of devices
    #[group(required = true, multiple = true)]
    Set {
        /// Signatures needed to add a device or change the policy
        #[arg(long, value_name = "N")]
        grant: Option<u8>,
        /// Signatures needed to remove a device
        #[arg(long, value_name = "N")]
        revoke: Option<u8>,
    },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SharesCommand {
    /// Keep this device and remove all the others at once, given a quorum of shares
    Use {
        #[arg(skip)]
        shares: String,
    },
    /// Retire the shares, given at a prompt or on standard input, and print new ones
    Replace {
        #[command(flatten)]
        #[serde(flatten)]
        new: NewShares,
        #[arg(skip)]
        shares: String,
    },
    /// Give one share, typed or on standard input, to someone to keep. Only they can read it
    Entrust {
        /// Their name
        name: String,
        #[arg(skip)]
        share: String,
    },
    /// List who keeps which of your shares
    Entrusted,
    /// List the people whose shares you keep
    Held,
    /// Print the share that someone gave you. Hand it back in person, or by voice
    Reveal {
        /// Their name
        name: String,
    },
    /// Makes new shares for the page to show. The given ones stay in force.
    #[command(skip)]
    Prepare { recovery: Option<Quorum>, shares: String },
    /// Lists the new shares that the user has not yet said are saved.
    #[command(skip)]
    Unconfirmed,
    /// Puts the prepared shares in force, and forgets them.
    #[command(skip)]
    Confirm { old: String, new: Vec<String> },
    /// Forgets these prepared shares, unless they may be in force.
    #[command(skip)]
    Abandon { shares: Vec<String> },
    /// Forgets new shares that are in force, which the user has saved.
    #[command(skip)]
    Shown { shares: Vec<String> },
    /// Lays shares out for printing.
    #[command(skip)]
    Kit { shares: Vec<String>, need: u8 },
}

#[derive(Clone, Subcommand, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WakeupsCommand {
    /// Have the cluster post to an endpoint when there is news and this device is not connected
    On {
        /// The address that the push service gave
        endpoint: String,
        /// If there are none, the device draws its own, and `Open` decrypts.
        #[arg(skip)]
        keys: Option<PushKeys>,
    },
    /// Stop that
    Off,
    /// Print the cluster's VAPID key, which some push services ask for
    Key,
    /// Decrypt a wake-up, and print its notification
    #[serde(skip)]
    Open {
        /// The body that was posted, or /dev/stdin
        file: PathBuf,
    },
}

/// A subscription's keys in base64url, as browsers and UnifiedPush connectors give them.
#[derive(Clone, Deserialize)]
pub struct PushKeys {
    pub p256dh: String,
    pub auth: String,
}

/// How many shares a command takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharesWanted {
    One,
    Quorum,
}

impl Command {
    /// Where the caller must put the shares that this command takes, if it takes any.
    pub fn shares_wanted(&mut self) -> Option<(&mut String, SharesWanted)> {
        match self {
            Self::Recover(Recover { shares, .. })
            | Self::Shares(SharesCommand::Replace { shares, .. } | SharesCommand::Use { shares }) => {
                Some((shares, SharesWanted::Quorum))
            }
            Self::Shares(SharesCommand::Entrust { share, .. }) => Some((share, SharesWanted::One)),
            _ => None,
        }
    }

    /// False for the commands that give a device its account.
    pub fn needs_account(&self) -> bool {
        // Finding the account can take the cluster, which `use-cluster` is there to find.
        !matches!(
            self,
            Self::Signup(_)
                | Self::Link(_)
                | Self::Recover(_)
                | Self::Follow
                | Self::WarningShown { .. }
                | Self::Device(DeviceCommand::UseCluster { .. } | DeviceCommand::UseLink { .. })
        )
    }

    /// Whether it may be run again when no one knows how far it got. That may be much later, so a
    /// setting may not: it would undo what another device has set meanwhile.
    pub fn can_be_repeated(&self) -> bool {
        use SharesCommand as Shares;
        matches!(
            self,
            Self::Status
                | Self::Link(_)
                | Self::History(_)
                | Self::Chats
                | Self::Search(_)
                | Self::Export { .. }
                | Self::Read { .. }
                | Self::Wakeups(_)
                | Self::Receipts { .. }
                | Self::Typing { .. }
                | Self::Privacy { receipts: None, typing: None }
                | Self::Profile(ProfileCommand::List | ProfileCommand::Show { .. })
                | Self::Profile(ProfileCommand::Picture { .. })
                | Self::Unsettled
                | Self::Unsent
                | Self::Requests
                | Self::Safety { verify: false, .. }
                | Self::Group(GroupCommand::Log { .. })
                | Self::Contact(ContactCommand::List)
                | Self::Device(DeviceCommand::List | DeviceCommand::Log | DeviceCommand::Confirm)
                | Self::Device(DeviceCommand::Remove { dry_run: true, .. })
                | Self::Device(DeviceCommand::UseLink { .. })
                | Self::Proposal(ProposalCommand::List)
                | Self::Shares(Shares::Entrusted | Shares::Held | Shares::Unconfirmed)
                | Self::Shares(Shares::Shown { .. } | Shares::Kit { .. })
                | Self::Follow
                | Self::WarningShown { .. }
                | Self::Queue(_)
                | Self::KeepDraft { .. }
                | Self::Drafts
                | Self::ForwardKey { .. }
                | Self::Seen { .. }
                | Self::CatchUp
                | Self::InSight
        )
    }

    /// Whether it goes on until its [`Out`](crate::Out) is stopped.
    pub fn runs_until_stopped(&self) -> bool {
        matches!(self, Self::Watch(_) | Self::Follow | Self::Receipts { follow: true, .. })
    }

    /// Whether it takes messages that no later command would show, so that it should be stopped
    /// through its [`Out`](crate::Out) and not killed.
    pub fn marks_as_shown(&self) -> bool {
        matches!(self, Self::Sync(from) | Self::Watch(from) if from.after.is_none())
    }
}

fn quorum(text: &str) -> Result<Quorum, String> {
    let numbers = text.split_once('/').map(|(need, of)| (need.trim().parse(), of.trim().parse()));
    match numbers {
        Some((Ok(need @ 1..), Ok(of))) if need <= of && of <= lanternpost_crypto::MAX_SHARES => {
            Ok(Quorum { need, of })
        }
        _ => Err(lanternpost_crypto::ShareError::BadSplit.to_string()),
    }
}

fn required<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    String::deserialize(from).map(Some)
}

/// One chat's draft.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Draft {
    pub(crate) text: String,
    pub(crate) reply_to: Option<Target>,
    /// A message that is being edited, and its new text so far, if that differs from its own.
    pub(crate) edit: Option<(Target, Option<String>)>,
}
