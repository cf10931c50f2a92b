//! `lanternpost-node`: the commands for servers, without those for devices.

use std::io::Write;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use lanternpost_admin::{ClusterArgs, NodeArgs};
use lanternpost_devcluster::DevArgs;
use lanternpost_server::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Lanternpost's storage node, and the commands that operate a cluster
#[derive(Parser)]
#[command(version)]
struct Args {
    /// Print one JSON object a line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Node(NodeArgs),
    Dev(DevArgs),
    Cluster(ClusterArgs),
}

fn main() -> ExitCode {
    let Args { json, command } = Args::parse();
    let result = match command {
        Command::Node(args) => args.run(json),
        Command::Dev(args) => args.run(json, None),
        Command::Cluster(args) => args.run(json),
    };
    result.unwrap_or_else(|error| {
        writeln!(std::io::stderr(), "error: {error:#}").ok();
        ExitCode::FAILURE
    })
}
