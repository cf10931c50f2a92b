//! The command line's grammar. A device's commands are defined by the app crate.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Args, CommandFactory, Parser, Subcommand};
use lanternpost_admin::{ClusterArgs, NodeArgs};
use lanternpost_app::{Command, Protection};
use lanternpost_devcluster::DevArgs;
use lanternpost_front::FrontArgs;

use crate::web::Web;

const MAX_TIMEOUT_SECS: f64 = 86_400.0;
const AFTER_HELP: &str = "\
To try it on this machine:
  lanternpost dev --dir dev &
  lanternpost --home alice signup alice --cluster dev/cluster.json
  lanternpost --home bob signup bob --cluster dev/cluster.json
  lanternpost --home alice send @bob 'Hello'
  lanternpost --home bob sync
  lanternpost --home bob ui

Exit codes: 0 done or saved, 1 error, 2 usage, 3 refused, 4 unconfirmed or not current,
5 waiting for another device's signature.";

/// An end-to-end encrypted messenger in which your devices are one recoverable identity
#[derive(Parser)]
#[command(name = "lanternpost", version, after_help = AFTER_HELP)]
pub(crate) struct Cli {
    #[command(subcommand)]
    pub action: Action,
    #[command(flatten)]
    pub options: Options,
}

#[derive(Args)]
#[command(next_help_heading = "Options for any command")]
pub(crate) struct Options {
    /// The device's folder [default: lanternpost in your data folder]
    #[arg(long, global = true, env = "LANTERNPOST_HOME", value_name = "DIR")]
    pub home: Option<PathBuf>,
    /// Print one JSON object a line
    #[arg(long, global = true)]
    pub json: bool,
    /// How long to wait for the cluster
    #[arg(long, global = true, value_name = "SECS", default_value = "10", value_parser = seconds)]
    pub timeout: Duration,
    // It answers at once while the cluster is out of reach; the time saved was not measured. It is
    // off because the answer may be out of date. Turn it on to read offline. See
    // journal/bugs/bug-36-done-from-an-old-view.md.
    /// Show what the device holds, without syncing first
    #[arg(long, global = true)]
    pub no_sync: bool,
}

#[derive(Subcommand)]
pub(crate) enum Action {
    /// Chat in your browser, on a page that this device serves
    Ui(Ui),
    #[command(flatten)]
    Device(Box<Command>),
    /// Choose what protects this device's keys and history on disk
    #[command(after_help = "A new passphrase or key is typed, or read from \
        LANTERNPOST_NEW_PASSPHRASE or LANTERNPOST_NEW_KEY.\n\nExample:\n  lanternpost protect passphrase")]
    Protect { with: Protection },
    /// Start a throwaway cluster and play the product's story on it
    Demo,
    /// Run a cluster on this machine
    Dev(DevArgs),
    /// Run a storage node
    Node(NodeArgs),
    /// Give a cluster one public address, for browsers and other devices
    Front(FrontArgs),
    /// Publish the web app, which makes a browser a device
    #[command(subcommand)]
    Web(Web),
    /// Set up and operate a cluster
    Cluster(ClusterArgs),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(lanternpost completions bash)")]
    Completions { shell: clap_complete::Shell },
}

#[derive(Args)]
pub(crate) struct Ui {
    /// The cluster to offer when signing up, linking or recovering
    #[arg(long, value_name = "LINK|FILE")]
    pub cluster: Option<PathBuf>,
    /// The loopback port [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    pub port: u16,
    /// Only print the address
    #[arg(long)]
    pub no_open: bool,
}

impl Cli {
    /// Reads the process's arguments, or exits.
    pub(crate) fn from_arguments() -> Self {
        Self::from_words(&Vec::from_iter(std::env::args_os())).unwrap_or_else(|end| end.exit())
    }

    /// Help exits 0, which a script takes for done. So it is wrong usage wherever the word that asks
    /// for it may have been meant as text, as in `send @bob -honey` or `send @bob -h`.
    fn from_words(words: &[OsString]) -> Result<Self, clap::Error> {
        let help = match Self::try_parse_from(words) {
            Err(help) if !help.use_stderr() => help,
            parsed => return parsed,
        };
        let asks =
            |at: &usize| Self::try_parse_from(&words[..=*at]).is_err_and(|it| !it.use_stderr());
        let Some(at) = (1..words.len()).find(asks) else { return Err(help) };
        let shown = match words[at].to_str() {
            Some("help") => return Err(help),
            Some("-h" | "--help" | "-V" | "--version") => {
                if !has_operand(&[&words[..at], &words[at + 1..]].concat()) {
                    return Err(help);
                }
                format!("\n{help}")
            }
            _ => String::new(),
        };
        let why = format!(
            "nothing was done, since {:?} reads as an option; put -- before text that starts with a dash\n{shown}",
            words[at]
        );
        Err(clap::Error::raw(ErrorKind::UnknownArgument, why))
    }
}

/// Whether the command that `words` name is given anything besides options.
fn has_operand(words: &[OsString]) -> bool {
    let grammar = Cli::command().ignore_errors(true);
    let Ok(matches) = grammar.clone().try_get_matches_from(words) else { return true };
    let (mut grammar, mut matches) = (&grammar, &matches);
    while let Some((name, inner)) = matches.subcommand()
        && let Some(command) = grammar.find_subcommand(name)
    {
        (grammar, matches) = (command, inner);
    }
    let mut sources =
        grammar.get_positionals().map(|it| matches.value_source(it.get_id().as_str()));
    sources.any(|source| source == Some(ValueSource::CommandLine))
}

impl Options {
    pub(crate) fn home(&self) -> anyhow::Result<PathBuf> {
        let default = || Some(dirs::data_local_dir()?.join("lanternpost"));
        let home = self.home.clone().or_else(default);
        let home = home.context("you have no data folder; pass --home DIR")?;
        anyhow::ensure!(!home.is_file(), "{} is a file; --home takes a folder", home.display());
        Ok(home)
    }
}

fn seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=MAX_TIMEOUT_SECS).contains(seconds));
    seconds
        .map(Duration::from_secs_f64)
        .ok_or(format!("give seconds, above 0 and up to {MAX_TIMEOUT_SECS}"))
}

#[cfg(test)]
mod tests {
    fn exit_code(line: &str) -> Option<i32> {
        let words =
            Vec::from_iter(["lanternpost"].into_iter().chain(line.split(' ')).map(Into::into));
        super::Cli::from_words(&words).err().map(|end| end.exit_code())
    }

    #[test]
    fn text_that_reads_as_a_call_for_help_is_wrong_usage() {
        for line in [
            "send @bob -honey",
            "send @bob -h",
            "reply @bob 3fa9c1d2 --help",
            "edit @bob 3fa9c1d2 -ham",
            "react @bob 3fa9c1d2 -h-",
            "group create -h @bob",
            "device rename -home",
            "search -hat",
        ] {
            assert_eq!(exit_code(line), Some(2), "{line}");
        }
        for line in ["-h", "-V", "help send", "--home h send --help", "react -h", "group help add"]
        {
            assert_eq!(exit_code(line), Some(0), "{line}");
        }
        assert_eq!(["send @bob -- -honey", "send @bob help"].map(exit_code), [None; 2]);
    }

    #[test]
    fn the_grammar_is_consistent() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }
}
