//! The `node` and `cluster` commands, for a binary to mount. Each `run` blocks, and must be
//! called outside any async runtime.

mod accounts;
mod backup;
mod cluster;
mod front;
mod history;
mod join;
mod ledger;
mod node;
mod operators;

use std::io::{ErrorKind, IsTerminal, Write};

pub use cluster::ClusterArgs;
pub use node::NodeArgs;

/// Prints one result: as a line of JSON for scripts, or as text for people. A reader that has had
/// enough, as `head` does, changes neither what the command does nor its exit code.
fn say(json: bool, value: serde_json::Value, text: impl std::fmt::Display) -> anyhow::Result<()> {
    let mut out = std::io::stdout().lock();
    let written = if json { writeln!(out, "{value}") } else { writeln!(out, "{text}") };
    match written.and_then(|()| out.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}

/// Fails unless a person types yes. It asks only at a terminal.
fn confirm(question: impl std::fmt::Display) -> anyhow::Result<()> {
    if std::io::stdin().is_terminal() {
        write!(std::io::stderr(), "{question} Type yes: ")?;
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        anyhow::ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was changed");
    }
    Ok(())
}

/// Prints progress or advice for people. The command goes on even if that fails.
pub fn remark(text: impl std::fmt::Display) {
    writeln!(std::io::stderr(), "{text}").ok();
}

/// A line of `cluster status`, to stand alone.
fn sentence(line: &impl std::fmt::Display) -> String {
    let mut text = format!("{line}.");
    text.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
    text
}
