//! The `lanternpost-lab` program.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: lanternpost_server::Allocator = lanternpost_server::Allocator;

fn main() -> ExitCode {
    lanternpost_lab::commands::Cli::parse().run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
