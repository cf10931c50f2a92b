//! `cluster`: the operator's commands.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use lanternpost_server::{Plan, Token};
use serde_json::json;

use super::{backup, ledger, remark, say, sentence};
use crate::backup_place::{bucket_url, ensure_no_secret};
use crate::operator::AWAITS_BACKUP;
use crate::{BackupPlace, ClusterStatus, LedgerState, Operator, RestoreOptions, Restoring, Site};

/// The exit code of `status` when a shard is unavailable or short of a replica, or the backup or the ledger has failed.
const UNHEALTHY: u8 = 4;
const FOUND: &str = "Once they all run, found the cluster from here with: lanternpost cluster wait";
const FOLLOW: &str = "Then keep this running, on a machine that is no node, to keep the backup and the \
                      ledger: lanternpost cluster backup --follow DIR";
const FOLLOW_ANEW: &str = "Then start a follower on a new folder.";
const LOSSY: &str = "Without the ledger, shards that wait begin a quarantine: their groups, and their \
                     accounts with several devices, get no messages until enough devices have \
                     connected, for three days at most.";

/// Found, inspect, grow and shrink a cluster
#[derive(Args, Debug)]
pub struct ClusterArgs {
    /// The operator's folder, with the operator's credentials
    #[arg(long, global = true, env = "LANTERNPOST_OPERATOR", default_value = "operator")]
    operator: PathBuf,
    /// The authority's key, for `token`, `restore`, `account close`, `operator add` and `authority` [default: authority.key in the operator's folder]
    #[arg(long, global = true, env = "LANTERNPOST_AUTHORITY", value_name = "FILE")]
    authority: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand, Debug)]
enum Command {
    /// Create the operator's folder, the cluster file, and a token for each founding node
    #[command(
        after_help = "Example:\n  lanternpost cluster init n1=10.0.0.1/a n2=10.0.0.2/b n3=10.0.0.3/c"
    )]
    Init {
        /// The founding nodes
        #[arg(required = true, value_name = "NAME=HOST[:PORT][/ZONE]")]
        nodes: Vec<Site>,
        /// How many shards the cluster has, for good. Allow about eight for each node it will reach
        #[arg(long, default_value_t = 256)]
        shards: u16,
        /// How many replicas each shard has
        #[arg(long, default_value_t = 3)]
        replicas: u8,
        // It saves handing out invitations, which was not measured. It is off because limits are
        // for each account, and only invitations bound how many there are. Turn it on for a load
        // test, or if all who have the file are trusted. See journal/decisions/limits-for-accounts.md.
        /// Let anyone who has the cluster file sign up, with no invitation
        #[arg(long)]
        open_signup: bool,
        // It saves starting a follower or naming a bucket. It is off because old disks then lose saved
        // messages and removals unnoticed. Turn it on for trials and tests. See
        // journal/decisions/no-sign-up-before-a-backup.md.
        /// Take sign-ups at once, with no backup and no ledger. Either can still be added later
        #[arg(long)]
        without_ledger: bool,
    },
    /// Make the token with which a further node joins
    Token {
        /// The node
        #[arg(value_name = "NAME=HOST[:PORT][/ZONE]")]
        node: Site,
    },
    /// Name the cluster's public address, write the key for its fronts, and print the link for devices
    #[command(after_help = "Example:\n  lanternpost cluster front https://chat.example.org")]
    Front(super::front::Address),
    #[command(flatten)]
    People(super::accounts::Command),
    #[command(flatten)]
    Operators(super::operators::Command),
    /// Show every node and the health of the shards. Exits 4 unless all shards have all their replicas and files
    Status {
        // It keeps a loss that no one can mend from hiding later faults. It is off so that a loss is
        // noticed. Turn it on once the files can't be sent again. See journal/bugs/model-review-files.md.
        /// Exit 0 although pieces of files are lost
        #[arg(long)]
        give_up_files: bool,
    },
    /// Wait until every shard is in place, with all its replicas
    Wait {
        /// Let a copy of the operator's folder found the cluster, which no other copy has. Or found a restore whose follower's folder is gone
        #[arg(long)]
        found: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Once every node and the backup run a new release, begin to use what it adds. No node can go back afterwards
    Upgrade,
    /// Start moving all replicas off a node, which stays in the cluster
    Drain {
        /// The node's name
        node: String,
    },
    /// End a drain
    Resume {
        /// The node's name
        node: String,
    },
    /// Move all replicas off nodes, alive or dead, and retire them for good. Repeating it resumes
    Remove {
        /// The nodes' names
        #[arg(required = true)]
        nodes: Vec<String>,
        // It lets a removal end although a lost disk had the last copy of a file. It is off because a
        // node that is merely down looks the same. Turn it on once that disk is gone for good. See
        // journal/bugs/model-review-files.md.
        /// Go on although a node that is down may have the only copy of some files, which are then lost
        #[arg(long)]
        give_up_files: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Copy all that is saved to a folder or a bucket while the cluster serves, or bring that up to date
    Backup {
        /// The folder, or a bucket as https://HOST/BUCKET
        #[arg(value_name = "DIR|BUCKET")]
        dir: PathBuf,
        #[command(flatten)]
        key: ledger::BucketKey,
        // While it keeps up, a restore loses at most 2 s of messages and no change. It raised p99 by
        // 4% in one run, at `c134594`, and by 15% in another, at `0195667`. It is off because the
        // command then never ends, and changes wait for it. Turn it on, as a service, for any
        // cluster in real use. See journal/decisions/following-backup.md.
        /// Go on for good, adding all that is saved. A cluster's first follower also keeps its ledger, for which changes wait. With a bucket, the nodes do both, and the command ends
        #[arg(long)]
        follow: bool,
    },
    /// Move the ledger to a bucket or to another follower's folder, or give the nodes a new key to its bucket
    #[command(
        after_help = "Example:\n  lanternpost cluster ledger https://s3.example.com/chat --region eu-1 --credentials s3.key"
    )]
    Ledger(ledger::Naming),
    /// Have old history move from the nodes' disks to a bucket, or to another bucket
    #[command(
        after_help = "Example:\n  lanternpost cluster history https://s3.example.com/chat --region eu-1 --credentials s3.key"
    )]
    History(super::history::Moving),
    /// Read all old history in the bucket, and put back what it has lost, from a backup in another store
    Mend {
        /// The backup's folder, or its bucket as https://HOST/BUCKET
        #[arg(value_name = "DIR|BUCKET")]
        backup: PathBuf,
        #[command(flatten)]
        key: ledger::BucketKey,
    },
    /// Give up a stopped follower or a lost ledger for good, so that nothing waits for it
    RetireBackup {
        /// Its folder or bucket, as `cluster status` names it
        dir: PathBuf,
    },
    /// Check that a backup is whole. It needs no cluster, and the backup may be following one
    Verify {
        /// The backup's folder or bucket
        backup: PathBuf,
        #[command(flatten)]
        key: ledger::BucketKey,
        /// Pass a backup that leaves out the bucket, which has backups of its own
        #[arg(long)]
        skip_bucket: bool,
    },
    /// Copy a backup to a new folder or to a bucket, and verify the copy. The backup may be following a cluster
    CopyBackup {
        /// The backup's folder or bucket
        backup: PathBuf,
        #[command(flatten)]
        key: ledger::BucketKey,
        /// A folder that does not exist yet, or a bucket. With two buckets, --credentials is for this one
        to: PathBuf,
    },
    /// Replace a cluster that is lost: make tokens for new nodes that start from a backup
    Restore {
        /// The backup's folder or bucket
        backup: PathBuf,
        #[command(flatten)]
        key: ledger::BucketKey,
        /// The new nodes. Give at least one an old node's address, where devices will look
        #[arg(required = true, value_name = "NAME=HOST[:PORT][/ZONE]")]
        nodes: Vec<Site>,
        #[command(flatten)]
        options: RestoreOptions,
    },
    /// Let shards that wait go on from the disks that are left. What only others had is lost, and open invitations end
    TrustDisk {
        /// Only this node's replicas [default: the whole cluster]
        node: Option<String>,
        /// Nodes that are off, and stay so until they reach the others. Needed if those out of reach could serve a shard
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        off: Vec<String>,
        // It ends the wait for a ledger that is lost. It is off because a ledger that is only out of
        // reach has confirmed removals. See journal/decisions/operating-the-ledger.md.
        /// Retire the ledger first. Changes that the disks lack are lost, and a quarantine begins
        #[arg(long)]
        without_ledger: bool,
        /// Don't ask first. It asks only at a terminal
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Args, Debug)]
struct Patience {
    /// Stop waiting after this many seconds [default: never]
    #[arg(long, value_name = "SECS")]
    within: Option<u64>,
}

impl Patience {
    fn timeout(&self) -> Duration {
        self.within.map_or(Duration::MAX, Duration::from_secs)
    }
}

impl ClusterArgs {
    /// Runs the command.
    pub fn run(self, json: bool) -> Result<ExitCode> {
        let open = || {
            let operator = Operator::open(&self.operator)?;
            anyhow::Ok(self.authority.iter().fold(operator, |it, key| it.with_authority_key(key)))
        };
        let done = |text: String| say(json, json!({"status": "done"}), text);
        let mut last = String::new();
        let mut progress = |status: &ClusterStatus| {
            let summary = status.progress();
            if !json && summary != last {
                remark(&summary);
            }
            last = summary;
        };
        match &self.command {
            Command::Init { nodes, shards, replicas, open_signup, without_ledger } => {
                let plan = Plan { shards: *shards, replicas: *replicas, invitations: !open_signup };
                let (operator, tokens) =
                    Operator::init_with(&self.operator, plan, nodes, !without_ledger)?;
                tokens.iter().try_for_each(|token| self.hand_out(token, json))?;
                let file = operator.cluster_file();
                let gate = if *without_ledger { "" } else { "\nNo one can sign up before that." };
                let text = format!(
                    "{FOUND}\n{FOLLOW}{gate}\nDevices need {}. Keep the rest of that folder secret, and back it up.",
                    file.display()
                );
                say(json, json!({"cluster_file": file.to_string_lossy()}), text)?;
            }
            Command::Token { node } => {
                let operator = open()?;
                let token = operator.token(node)?;
                self.hand_out(&token, json)?;
                if token.seeds.iter().all(|it| it.id > token.node.id)
                    && !operator.has_met_cluster()?
                {
                    remark(
                        "This token joins a cluster, and founds none. If the founders have never \
                         met, use a copy of this node's first token, or run `cluster init` in a new folder.",
                    );
                }
            }
            Command::Front(address) => {
                address.run(&open()?, json)?;
            }
            Command::People(command) => command.run(&open()?, json)?,
            Command::Operators(command) => command.run(&open()?, json)?,
            Command::Status { give_up_files } => {
                let status = open()?.status_to_report()?;
                say(json, serde_json::to_value(&status)?, &status)?;
                let is_well = status.is_healthy()
                    && !status.backup.is_some_and(|it| it.has_failed())
                    && status.bucket_backup.iter().all(|it| !it.has_failed())
                    && status.old_history.iter().all(|it| !it.has_failed())
                    && !status.ledger.has_failed()
                    && status.ledger.cut_off.is_empty()
                    && status.followers.iter().all(|it| it.running)
                    && !status.has_failing_bucket()
                    && status.key_trouble().is_none()
                    && (*give_up_files
                        || !status.has_lost_files() && !status.has_unreadable_files());
                return Ok(if is_well { ExitCode::SUCCESS } else { UNHEALTHY.into() });
            }
            Command::Wait { found, patience } => {
                if *found {
                    open()?.vouch_for_founding()?;
                }
                let status = open()?.wait_at_rest(patience.timeout(), &mut progress)?;
                let not_joined = status.not_joined();
                let mut lines = vec!["Every shard is in place.".into()];
                lines.extend(
                    not_joined.iter().map(|it| format!("{it} has a token, but has not joined.")),
                );
                lines.extend(status.cost_of_a_loss());
                open()?.repeat_suspensions()?.iter().for_each(remark);
                let awaits_backup = status.ledger.awaits_backup;
                lines.extend(awaits_backup.then(|| AWAITS_BACKUP.into()));
                let result = json!({
                    "status": "done", "risks": status.risks, "not_joined": not_joined,
                    "awaits_backup": awaits_backup,
                });
                say(json, result, lines.join("\n"))?;
            }
            Command::Upgrade => {
                let operator = open()?;
                let (before, active) = operator.upgrade()?;
                operator.adopt_ledger()?;
                let ledger = operator.wait_for_ledger(ledger::COPYING)?;
                let since = if before < active { "now" } else { "already" };
                let mut text =
                    format!("Protocol version {active} is {since} active.\n{}", sentence(&ledger));
                if ledger.place.is_some() {
                    text += " Changes to accounts and groups wait for it, so keep it running.";
                }
                say(
                    json,
                    json!({"status": "done", "active_version": active, "ledger": ledger}),
                    text,
                )?;
            }
            Command::Drain { node } => {
                open()?.drain(node)?;
                done(format!(
                    "{node} is draining. `lanternpost cluster wait` returns once it is empty."
                ))?;
            }
            Command::Resume { node } => {
                open()?.resume(node)?;
                done(format!("{node} takes its share again."))?;
            }
            Command::Remove { nodes, give_up_files, patience } => {
                open()?.retire(nodes, *give_up_files, patience.timeout(), &mut progress)?;
                done(format!("Removed, and safe to switch off: {}.", nodes.join(", ")))?;
            }
            Command::Backup { dir, key, follow } => {
                backup::take(&open()?, (dir, key.access(dir, &self.operator)?), *follow, json)?
            }
            Command::Ledger(naming) => naming.run(&open()?, &self.operator, json)?,
            Command::History(moving) => moving.run(&open()?, &self.operator, json)?,
            Command::Mend { backup, key } => {
                let count = open()?.mend_history(&key.find(backup, &self.operator)?)?;
                let text =
                    format!("{count} objects were put back, and the bucket has all the others.");
                say(json, json!({"status": "done", "mended_objects": count}), text)?;
            }
            Command::RetireBackup { dir } => {
                ensure_no_secret(dir)?;
                let operator = open()?;
                let status = operator.status()?;
                if !json && status.unavailable > 0 && status.ledger.has_failed() {
                    super::confirm(format!("{}\n{LOSSY} Go on?", sentence(&status.ledger)))?;
                }
                operator.retire_backup(dir)?;
                let ledger = operator.wait_for_ledger(ledger::COPYING)?;
                if let Some(old) = operator.status().ok().and_then(|it| it.old_history)
                    && bucket_url(dir) == Some(old.place.as_str())
                {
                    remark(
                        "Do not delete that bucket: old history is still read from it. To move that, \
                         run `cluster history BUCKET`.",
                    );
                }
                let text =
                    format!("Nothing waits for {} now. {}", dir.display(), sentence(&ledger));
                say(json, json!({"status": "done", "ledger": ledger}), text)?;
            }
            Command::Verify { backup, key, skip_bucket } => {
                let summary = key.find(backup, &self.operator)?.verify()?;
                backup::describe(backup, &summary, json)?;
                if summary.unreadable_pieces + summary.uncopied_pieces > 0
                    || summary.pieces_left_out > 0 && !skip_bucket
                {
                    return Ok(UNHEALTHY.into());
                }
            }
            Command::CopyBackup { backup, key, to } => {
                let (from, copy) = match bucket_url(to) {
                    Some(_) => {
                        (BackupPlace::find(backup, &self.operator), key.find(to, &self.operator))
                    }
                    None => {
                        (key.find(backup, &self.operator), BackupPlace::find(to, &self.operator))
                    }
                };
                backup::describe(to, &from?.copy_to(&copy?)?, json)?;
            }
            Command::Restore { backup, key, nodes, options } => {
                let mut options = options.clone();
                let place = key.find_to_restore(backup, &self.operator, &mut options.ledger)?;
                let Restoring {
                    tokens,
                    is_noted,
                    begins_quarantine,
                    unused_ledger,
                    has_old_authority,
                    replaces_later_backup,
                } = open()?.restore_from(&place, nodes, &options)?;
                tokens.iter().try_for_each(|token| self.hand_out(token, json))?;
                remark(FOUND);
                if !tokens.iter().flat_map(|it| &it.ledger.choice).any(|it| it.has_backup) {
                    remark(FOLLOW_ANEW);
                }
                if begins_quarantine {
                    remark(
                        "Without a whole ledger this backup may lack removals, so the restore begins a \
                         quarantine of up to three days. Ask everyone to connect all their devices.",
                    );
                }
                if replaces_later_backup {
                    remark(
                        "The backup in the ledger's bucket may have later messages, and the new nodes will \
                         replace it. To keep them, start no node, and restore from that bucket's URL.",
                    );
                }
                if let Some(place) = unused_ledger {
                    remark(format!(
                        "The cluster's ledger was in {place:?}, and this restore does without it. If that \
                         still exists, restore from it instead. Never do so once this restore is founded."
                    ));
                }
                if has_old_authority {
                    remark(
                        "The authority has been replaced since this folder was copied, and this restore \
                         would bring the old one back. Repeat it with a newer folder and key, if any is left.",
                    );
                }
                if !is_noted {
                    remark(format!(
                        "This restore could not be noted in {}. Use no older copy of the operator's \
                         folder for a later one.",
                        backup.display()
                    ));
                }
            }
            Command::TrustDisk { node, off, without_ledger, yes } => {
                let operator = open()?;
                let status = operator.status()?;
                let evidence = status.evidence();
                say(json, json!({"evidence": evidence}), evidence.join("\n"))?;
                operator.ensure_gone_are_off(&status, off)?;
                let is_lossy = *without_ledger
                    || status.ledger.place.is_none()
                    || matches!(
                        status.ledger.state,
                        LedgerState::Incomplete | LedgerState::InQuarantine
                    );
                if !json && is_lossy {
                    remark(LOSSY);
                }
                if !yes && !json {
                    super::confirm("Go on from the disks that answer?")?;
                }
                if *without_ledger {
                    operator.retire_ledger(&status)?;
                }
                if let Some(node) = node {
                    operator.trust_disk(&status, node)?;
                    done(format!("{node} goes on from the disks that answer."))?;
                } else {
                    operator.trust_disks(&status)?;
                    operator.repeat_suspensions()?.iter().for_each(remark);
                    done("Every shard serves.".into())?;
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    fn hand_out(&self, token: &Token, json: bool) -> Result<()> {
        let name = &token.node.name;
        let option = if token.needs_backup_folder() { " --backup DIR" } else { "" };
        let path = token.save(&self.operator)?;
        let text = format!(
            "Copy {} to {name}, and there run: lanternpost node join {name}.token{option}",
            path.display()
        );
        say(json, json!({"node": name, "token_file": path.to_string_lossy()}), text)
    }
}
