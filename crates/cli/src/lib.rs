//! The `lanternpost` command line. `docs/commands.md` is its reference.

mod args;
mod demo;
mod device;
mod input;
mod output;
mod paste;
mod questions;
pub mod stage;
mod suspend;
mod web;

use std::io::Write;
use std::process::ExitCode;

use clap::CommandFactory;
use lanternpost_app::{Error, Outcome};

use crate::args::{Action, Cli};

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let Cli { options, action } = Cli::from_arguments();
    let ended = match action {
        Action::Device(command) => device::run(&options, *command).map(exit_code),
        Action::Ui(ui) => device::serve_page(&options, ui).map(exit_code),
        Action::Protect { with } => device::protect(&options, with).map(exit_code),
        Action::Demo => demo::run(options.json).map(|()| ExitCode::SUCCESS),
        Action::Dev(dev) => dev.run(options.json, Some(web::site)),
        Action::Front(front) => front.run(options.json, web::site),
        Action::Web(web) => web.run(options.json).map(|()| ExitCode::SUCCESS),
        Action::Node(node) => node.run(options.json),
        Action::Cluster(cluster) => cluster.run(options.json),
        Action::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "lanternpost", &mut script);
            std::io::stdout().write_all(&script).map(|()| ExitCode::SUCCESS).map_err(Into::into)
        }
    };
    ended.unwrap_or_else(|error| {
        output::complain(&error);
        exit_code(error.downcast_ref::<Error>().map_or(Outcome::Failed, Outcome::from))
    })
}

fn exit_code(outcome: Outcome) -> ExitCode {
    ExitCode::from(outcome as u8)
}
