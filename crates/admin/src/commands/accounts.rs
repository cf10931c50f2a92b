//! The operator's commands about people: `cluster invite`, `invitation` and `account`.

use std::io::IsTerminal;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand, value_parser};
use lanternpost_store::{OwnLimits, Restriction};
use lanternpost_wire::{BackedUp, JoinLink};
use serde::Serialize;
use serde_json::{json, to_value};

use super::say;
use crate::{AccountInfo, InvitationStatus, Issued, Operator};

const ENDED: &str = "has expired with a restore or `trust-disk`. If that has lost its use, that account can still return; suspend it then.";

#[derive(Subcommand, Debug)]
pub(super) enum Command {
    /// Print invitations, each good for one account
    Invite {
        /// How many
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(..=1_000_000))]
        count: u32,
        /// The only name that the account may take
        #[arg(long, conflicts_with = "count")]
        name: Option<String>,
        /// How long they are good for, such as 12h or 7d [default: for ever]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        /// Print each as a link that is all its holder needs, and at a terminal as a QR code too
        #[arg(long)]
        link: bool,
    },
    /// List and revoke invitations
    #[command(subcommand)]
    Invitation(InvitationCommand),
    /// List accounts, change their limits, and suspend or close them
    #[command(subcommand)]
    Account(AccountCommand),
}

#[derive(Subcommand, Debug)]
pub(super) enum InvitationCommand {
    /// Show every invitation that was made with this folder, and what has become of it
    List,
    /// Make unused invitations useless
    Revoke {
        /// The invitations
        #[arg(required = true, value_name = "CODE")]
        codes: Vec<String>,
    },
}

#[derive(Subcommand, Debug)]
pub(super) enum AccountCommand {
    /// Show the accounts that store the most
    List {
        /// How many
        #[arg(long, default_value_t = 50, value_name = "N")]
        top: usize,
        /// Show every account
        #[arg(long, conflicts_with = "top")]
        all: bool,
    },
    /// Show one account and its limits
    Show(Named),
    /// Change one account's limits. Those that are not given stay as they are
    Limit {
        #[command(flatten)]
        who: Named,
        #[command(flatten)]
        limits: NewLimits,
    },
    /// Stop an account from reading and writing. It can still remove devices and recover
    Suspend(Named),
    /// End a suspension
    Resume(Named),
    /// Shut an account's devices out, and take it out of its groups. It erases nothing
    Close {
        #[command(flatten)]
        who: Named,
        /// Don't ask first. It asks only at a terminal
        #[arg(long)]
        yes: bool,
    },
    /// Undo a closing. The account has its history again, but is in none of its groups
    Reopen(Named),
}

#[derive(Args, Debug)]
pub(super) struct Named {
    /// The account's name or id
    name: String,
}

#[derive(Args, Debug)]
#[group(required = true)]
pub(super) struct NewLimits {
    /// All that it may store, such as 50GiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    total: Option<u64>,
    /// What its files may take
    #[arg(long, value_name = "SIZE", value_parser = size)]
    files: Option<u64>,
    /// What it may store in a second, once its burst is used
    #[arg(long, value_name = "SIZE", value_parser = size)]
    rate: Option<u64>,
    /// What it may store at once
    #[arg(long, value_name = "SIZE", value_parser = size)]
    burst: Option<u64>,
    /// How many conversations it may start in an hour, once its burst is used
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    chats_per_hour: Option<u64>,
    /// How many conversations it may start at once
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    burst_chats: Option<u64>,
    /// Make every limit follow the cluster's default again
    #[arg(long, conflicts_with_all = ["total", "files", "rate", "burst", "chats_per_hour", "burst_chats"])]
    default: bool,
}

fn size(text: &str) -> Result<u64, &'static str> {
    let bytes = text.trim().parse().ok().map(|ByteSize(bytes)| bytes);
    bytes.filter(|bytes| *bytes > 0).ok_or("give a size above zero, such as 500MB or 2GiB")
}

impl NewLimits {
    fn apply(&self, operator: &Operator, name: &str) -> Result<AccountInfo> {
        if let Some(bytes) = self.files {
            operator.restrict(name, Restriction::FileBytes(bytes))?;
        }
        operator.restrict(name, self.restriction())
    }

    fn restriction(&self) -> Restriction {
        if self.default {
            return Restriction::DefaultLimits;
        }
        Restriction::Limits(OwnLimits {
            total_bytes: self.total,
            bytes_per_s: self.rate,
            burst_bytes: self.burst,
            chats_per_hour: self.chats_per_hour,
            burst_chats: self.burst_chats,
        })
    }
}

impl Command {
    pub(super) fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        match self {
            Self::Invite { count, name, expires, link: as_link } => {
                let link = operator.link()?;
                ensure!(
                    link.is_some() || !as_link,
                    "a link needs the cluster's public address; name it with `cluster front URL`"
                );
                for issued in operator.invite(*count, name.as_deref(), *expires)? {
                    let (mut row, mut text) = (to_value(&issued)?, issued.invitation.clone());
                    if let Some(link) = link.clone() {
                        let link = JoinLink {
                            invitation: Some(issued.invitation),
                            name: issued.name,
                            ..link
                        }
                        .to_string();
                        row["link"] = json!(link);
                        if *as_link {
                            text = link;
                        }
                    }
                    if *as_link && !json && std::io::stdout().is_terminal() {
                        text.insert_str(
                            0,
                            &lanternpost_qr::for_terminal(&text).unwrap_or_default(),
                        );
                    }
                    say(json, row, text)?;
                }
                if operator.status().is_ok_and(|it| it.ledger.awaits_backup) {
                    super::remark(crate::operator::AWAITS_BACKUP);
                }
                Ok(())
            }
            Self::Invitation(InvitationCommand::List) => {
                let all = operator.invitations()?;
                all.iter().try_for_each(|(issued, status)| show_invitation(issued, status, json))
            }
            Self::Invitation(InvitationCommand::Revoke { codes }) => {
                let mut failures = Vec::new();
                for code in codes {
                    let (status, text) = match operator.revoke_invitation(code) {
                        Ok(InvitationStatus::Expired) => ("expired", format!("{code} {ENDED}")),
                        Ok(_) => ("revoked", format!("Revoked {code}.")),
                        Err(why) => {
                            failures.push(format!("{code:?} was not revoked: {why:#}"));
                            continue;
                        }
                    };
                    say(json, json!({"invitation": code, "status": status}), text)?;
                }
                anyhow::ensure!(failures.is_empty(), failures.join("; "));
                Ok(())
            }
            Self::Account(command) => command.run(operator, json),
        }
    }
}

impl AccountCommand {
    fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        let info = match self {
            Self::List { top, all } => {
                let (accounts, count) = operator.accounts(if *all { usize::MAX } else { *top })?;
                let mut names = std::collections::BTreeMap::<_, usize>::new();
                accounts.iter().for_each(|info| *names.entry(&info.name).or_default() += 1);
                for info in &accounts {
                    let id = (names[&info.name] > 1).then(|| format!(", id {}", info.account));
                    say(json, to_value(info)?, usage(info) + &id.unwrap_or_default())?;
                }
                if accounts.len() < count {
                    let shown = accounts.len();
                    super::remark(format!(
                        "These are {shown} of {count} accounts. --all shows all."
                    ));
                }
                return Ok(());
            }
            Self::Show(who) => operator.account(&who.name),
            Self::Limit { who, limits } => limits.apply(operator, &who.name),
            Self::Suspend(who) => operator.restrict(&who.name, Restriction::Suspend),
            Self::Resume(who) => operator.restrict(&who.name, Restriction::Resume),
            Self::Close { who, yes } => {
                if !yes && !json {
                    // The closing itself says what is wrong with a name, and takes a lost account's id.
                    let name = operator.account(&who.name).map_or(who.name.clone(), |it| it.name);
                    super::confirm(format!(
                        "Close @{name}? It leaves all its groups, and only their admins can add it again."
                    ))?;
                }
                operator.close_account(&who.name).map(note_backup)
            }
            Self::Reopen(who) => operator.reopen_account(&who.name).map(note_backup),
        }?;
        if info.name.is_empty() {
            let state = if info.closed { "closed" } else { "open" };
            let text = format!("No account has that id now. If it returns, it is {state}.");
            return say(json, to_value(&info)?, text);
        } else if info.closed {
            return say(json, to_value(&info)?, usage(&info).trim_start());
        }
        let limits = info.limits;
        let text = format!(
            "{}\nIt may store {} at once, and then {} a second.\nIt may start {} conversations at once, and then {} an hour.\nIts files take {} of {}.",
            usage(&info).trim_start(),
            ByteSize(limits.burst_bytes),
            ByteSize(limits.bytes_per_s),
            limits.burst_chats,
            limits.chats_per_hour,
            ByteSize(info.file_bytes),
            ByteSize(info.file_limit_bytes),
        );
        say(json, to_value(&info)?, text)
    }
}

fn note_backup((info, backed_up): (AccountInfo, BackedUp)) -> AccountInfo {
    if backed_up != BackedUp::Yes {
        super::remark(
            "No backup has this yet. Until one does, it outlasts a restore only if that is made with this operator's folder.",
        );
    }
    info
}

fn usage(info: &AccountInfo) -> String {
    let [stored, total] =
        [info.stored_bytes, info.limits.total_bytes].map(|bytes| ByteSize(bytes).to_string());
    let plural = if info.devices == 1 { "" } else { "s" };
    let suspended = if info.suspended { ", suspended" } else { "" };
    let closed = if info.closed { ", closed" } else { "" };
    format!(
        "{stored:>10} of {total}  @{}, {} device{plural}{suspended}{closed}",
        info.name, info.devices
    )
}

fn show_invitation(issued: &Issued, status: &InvitationStatus, json: bool) -> Result<()> {
    #[derive(Serialize)]
    struct Row<'a> {
        #[serde(flatten)]
        issued: &'a Issued,
        #[serde(flatten)]
        status: &'a InvitationStatus,
    }
    let expiry = issued.expires_at_s.map(|at_s| UNIX_EPOCH + Duration::from_secs(at_s.into()));
    let state = match (status, expiry.map(humantime::format_rfc3339_seconds)) {
        (InvitationStatus::Open, None) => "open".into(),
        (InvitationStatus::Open, Some(at)) => format!("open until {at}"),
        (InvitationStatus::Used { used_by }, _) => format!("used by @{used_by}"),
        (InvitationStatus::Expired, _) => "expired".into(),
        (InvitationStatus::Revoked, _) => "revoked".into(),
    };
    let name = issued.name.as_ref().map(|name| format!(", for @{name}")).unwrap_or_default();
    say(json, to_value(Row { issued, status })?, format!("{}  {state}{name}", issued.invitation))
}
