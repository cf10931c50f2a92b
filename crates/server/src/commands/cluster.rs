//! `cluster`: the operator's commands.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;

use super::say;
use crate::{ClusterStatus, Operator, Plan, Site, Token, files};

/// The exit code of `status` when a shard is unavailable or short of a replica.
const UNHEALTHY: u8 = 4;

/// Found, inspect, grow and shrink a cluster
#[derive(Args, Debug)]
pub struct ClusterArgs {
    /// The operator's folder: the cluster's authority and the operator's credentials
    #[arg(long, global = true, env = "LANTERNPOST_OPERATOR", default_value = "operator")]
    operator: PathBuf,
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
        /// Let anyone who has the cluster file sign up, with no invitation
        #[arg(long)]
        open_signup: bool,
    },
    /// Make the token with which a further node joins
    Token {
        /// The node
        #[arg(value_name = "NAME=HOST[:PORT][/ZONE]")]
        node: Site,
    },
    /// Print invitations, each good for one account
    Invite {
        /// How many
        #[arg(long, default_value_t = 1)]
        count: u32,
    },
    /// Show every node and the health of the shards. Exits 4 unless all shards have all their replicas
    Status,
    /// Wait until every shard is in place, with all its replicas
    Wait(Patience),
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
        #[command(flatten)]
        patience: Patience,
    },
    /// Copy all that is saved to a new folder, while the cluster serves
    Backup {
        /// The folder
        dir: PathBuf,
    },
    /// Replace a cluster that is lost: make tokens for new nodes that start from a backup
    Restore {
        /// The backup's folder
        backup: PathBuf,
        /// The new nodes. Give at least one an old node's address, where devices will look
        #[arg(required = true, value_name = "NAME=HOST[:PORT][/ZONE]")]
        nodes: Vec<Site>,
    },
    /// Let a waiting node vote with the disk it has. If that disk is an old one, saved messages are lost
    TrustDisk {
        /// The node's name
        node: String,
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
        let open = || Operator::open(&self.operator);
        let done = |text: String| say(json, json!({"status": "done"}), text);
        let mut last = String::new();
        let mut progress = |status: &ClusterStatus| {
            let summary = status.summary();
            if !json && summary != last {
                eprintln!("{summary}");
            }
            last = summary;
        };
        match &self.command {
            Command::Init { nodes, shards, replicas, open_signup } => {
                let plan = Plan { shards: *shards, replicas: *replicas, invitations: !open_signup };
                let (operator, tokens) = Operator::init(&self.operator, plan, nodes)?;
                tokens.iter().try_for_each(|token| self.hand_out(token, json))?;
                let file = operator.cluster_file();
                let text = format!(
                    "Devices need {}. Keep the rest of that folder secret, and back it up.",
                    file.display()
                );
                say(json, json!({"cluster_file": file}), text)?;
            }
            Command::Token { node } => self.hand_out(&open()?.token(node)?, json)?,
            Command::Invite { count } => {
                let operator = open()?;
                for _ in 0..*count {
                    let invitation = operator.invite()?;
                    say(json, json!({"invitation": invitation}), &invitation)?;
                }
            }
            Command::Status => {
                let status = open()?.status()?;
                say(json, serde_json::to_value(&status)?, &status)?;
                return Ok(if status.is_healthy() { ExitCode::SUCCESS } else { UNHEALTHY.into() });
            }
            Command::Wait(patience) => {
                open()?.wait(patience.timeout(), |status| {
                    progress(status);
                    status.unsettled(&[])
                })?;
                done("Every shard is in place.".into())?;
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
            Command::Remove { nodes, patience } => {
                open()?.remove(nodes, patience.timeout(), &mut progress)?;
                done(format!("Removed, and safe to switch off: {}.", nodes.join(", ")))?;
            }
            Command::Backup { dir } => {
                let bytes = open()?.back_up(dir, &|done, all| {
                    if !json && done * 10 / all > (done - 1) * 10 / all {
                        eprintln!("{done} of {all} shards");
                    }
                })?;
                let text =
                    format!("Backed up {} MiB to {}.", bytes.div_ceil(1 << 20), dir.display());
                say(json, json!({"status": "done", "bytes": bytes}), text)?;
            }
            Command::Restore { backup, nodes } => {
                open()?
                    .restore(backup, nodes)?
                    .iter()
                    .try_for_each(|token| self.hand_out(token, json))?;
            }
            Command::TrustDisk { node } => {
                open()?.trust_disk(node)?;
                done(format!("{node} votes with the disk it has."))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    fn hand_out(&self, token: &Token, json: bool) -> Result<()> {
        let name = &token.node.name;
        let option = if token.restore.is_some() { " --backup DIR" } else { "" };
        let path = self.operator.join(format!("{name}.token"));
        files::write(&path, &format!("{token}\n"))?;
        let text = format!(
            "Copy {} to {name}, and there run: lanternpost node join {name}.token{option}",
            path.display()
        );
        say(json, json!({"node": name, "token_file": path}), text)
    }
}
