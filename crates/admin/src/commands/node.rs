//! `node`: setting up and running one storage node.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use lanternpost_server::{Settings, Token, runtime, token};
use serde_json::json;

use super::join::{Joining, join};
use super::say;

/// Set up or run one storage node
#[derive(Args, Debug)]
pub struct NodeArgs {
    /// The node's folder: its settings and certificate
    #[arg(long, global = true, env = "LANTERNPOST_NODE", default_value = "/var/lib/lanternpost")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand, Debug)]
enum Command {
    /// Set this machine up as a node from a token, and run it
    Join {
        /// A file that holds the token, or `-` for standard input
        token: PathBuf,
        /// Where to keep stored state [default: DIR/data]
        #[arg(long)]
        data: Option<PathBuf>,
        /// The memory for caches, buffers and queues
        #[arg(long, value_parser = clap::value_parser!(u64).range(64..))]
        memory_mib: Option<u64>,
        /// The backup to load, with a token from `cluster restore`. A bucket need not be named
        #[arg(long, value_name = "DIR")]
        backup: Option<PathBuf>,
        /// Has no effect, since no token founds a cluster
        #[arg(long, hide = true)]
        found: bool,
        /// Only write the node's folder
        #[arg(long)]
        no_run: bool,
    },
    /// Run a node that has been set up. SIGTERM makes it hand over its work and stop
    Run,
    /// Print a systemd unit that runs this node
    Unit {
        /// The user to run as, who must own the node's folder and data
        #[arg(long, default_value = "lanternpost")]
        user: String,
    },
}

impl NodeArgs {
    /// Runs the command.
    pub fn run(self, json: bool) -> Result<ExitCode> {
        let dir = std::path::absolute(&self.dir)?;
        match self.command {
            Command::Run => runtime::run(&dir)?,
            Command::Join { token, data, memory_mib, backup, no_run, .. } => {
                let token = read_token(&token)?;
                let data = data.map(std::path::absolute).transpose()?;
                join(&dir, &token, &Joining { data, memory_mib, backup })?;
                let name = &token.node.name;
                say(
                    json,
                    json!({"node": name, "dir": dir.to_string_lossy()}),
                    format!("Node {name} is set up in {}.", dir.display()),
                )?;
                if !no_run {
                    runtime::run(&dir)?;
                }
            }
            Command::Unit { user } => {
                let unit = unit(&dir, &Settings::load(&dir)?.data, &user)?;
                say(json, json!({"unit": unit}), unit.trim_end())?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn read_token(source: &Path) -> Result<Token> {
    let unreadable = || format!("can't read {}", source.display());
    let input: Box<dyn Read> = match source.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        Some(text) if text.starts_with(token::PREFIX) => return text.parse(),
        _ => Box::new(File::open(source).with_context(unreadable)?),
    };
    let mut bytes = Vec::new();
    input.take(token::MAX_BYTES + 1).read_to_end(&mut bytes).with_context(unreadable)?;
    ensure!(
        bytes.len() as u64 <= token::MAX_BYTES,
        "that is not a node's token: it is over {} MiB long",
        token::MAX_BYTES >> 20
    );
    String::from_utf8_lossy(&bytes).parse()
}

fn unit(dir: &Path, data: &Path, user: &str) -> Result<String> {
    ensure!(
        !user.is_empty() && user.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c)),
        "{user:?} is not a user's name"
    );
    let quote = |path: &Path| format!("{:?}", path.to_string_lossy().replace('%', "%%"));
    Ok(include_str!("lanternpost.service")
        .replace("@USER@", user)
        .replace("@PROGRAM@", &quote(&std::env::current_exe()?))
        .replace("@DIR@", &quote(dir))
        .replace("@DATA@", &quote(data)))
}
