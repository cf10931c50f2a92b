//! `dev`: a local cluster in the foreground.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use lanternpost_admin::remark;
use lanternpost_front::{Front, MakeSite};
use lanternpost_server::runtime::StopSignals;

use crate::{LocalCluster, LocalOptions};

const FRONT_TIMEOUT: Duration = Duration::from_secs(30);
const WATCH_EVERY: Duration = Duration::from_millis(50);

/// Run a cluster of node processes on this machine, until interrupted
#[derive(Args, Debug)]
pub struct DevArgs {
    /// How many nodes a new cluster has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=100))]
    nodes: u8,
    /// Where the cluster is kept. A folder that holds one resumes it
    #[arg(long, default_value = "lanternpost-dev")]
    dir: PathBuf,
    /// How many shards a new cluster has
    #[arg(long)]
    shards: Option<u16>,
    // It bounds the number of accounts as a real cluster does, which was not measured. It is off
    // because `dev` listens only on loopback, and a trial should need no code. Turn it on to try
    // the invited sign-up. See journal/decisions/limits-for-accounts.md.
    /// Make a new cluster ask for an invitation at sign-up
    #[arg(long)]
    invitations: bool,
    // It lets a test play the push service, which has no figure. It is off because browsers use their
    // makers' services. Turn it on to see what a node posts. See journal/decisions/wake-ups.md.
    /// Make a new cluster post wake-ups only to this address on loopback, over plain HTTP
    #[arg(long, value_name = "IP:PORT")]
    push_stub: Option<std::net::SocketAddr>,
}

impl DevArgs {
    /// Runs the command. Its `ready` line is the same with or without JSON.
    /// Its front serves the web app if there is a `site`.
    pub fn run(self, _json: bool, site: Option<MakeSite>) -> Result<ExitCode> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let mut signals = runtime.block_on(async { StopSignals::listen() })?;
        let dir = self.dir.display();
        std::fs::create_dir_all(&self.dir).with_context(|| format!("can't create {dir}"))?;
        let lock = std::fs::File::open(&self.dir)?;
        ensure!(
            lock.try_lock().is_ok(),
            "another `dev` is running in {dir}; stop it, or choose another --dir"
        );
        let mut options = LocalOptions::new(std::env::current_exe()?, self.dir, self.nodes.into());
        options.shards = self.shards.unwrap_or(options.shards);
        options.invitations = self.invitations;
        options.push_stub = self.push_stub;
        (options.lasts, options.has_ledger) = (true, true);
        let mut cluster = LocalCluster::start(options)?;
        let mut running: Vec<usize> =
            (0..cluster.nodes().len()).filter(|&index| cluster.is_running(index)).collect();
        for node in cluster.outsiders().iter().map(|&index| &cluster.nodes()[index]) {
            let (name, pid) = (&node.name, node.pid);
            writeln!(
                std::io::stderr(),
                "node {name} already runs as process {pid}, and is left to whoever started it"
            )?;
        }
        let (file, (front, link)) = (cluster.cluster_file(), cluster.front(site)?);
        let browser = match runtime.block_on(start_front(front)) {
            Ok(()) if site.is_some() => format!("\nchat in a browser: {link}"),
            Ok(()) => format!("\nor through its front, with --cluster '{link}'"),
            // The nodes are of use without it.
            Err(error) => {
                remark(format!("there is no front: {error:#}"));
                String::new()
            }
        };
        let (count, file) = (running.len() + cluster.outsiders().len(), file.display());
        // In one write, since a script may read the first line and close the pipe.
        let ready = format!("ready: {count} nodes; sign up with --cluster {file}{browser}\n");
        std::io::stdout().write_all(ready.as_bytes())?;
        while runtime
            .block_on(async { tokio::time::timeout(WATCH_EVERY, signals.next()).await.is_err() })
        {
            running.retain(|&index| {
                let alive = cluster.is_running(index);
                if !alive {
                    let node = &cluster.nodes()[index];
                    let _ = writeln!(
                        std::io::stderr(),
                        "node {} has stopped; start it again with: {}",
                        node.name,
                        node.argv.join(" ")
                    );
                }
                alive
            });
        }
        runtime.shutdown_background();
        cluster.stop_all()?;
        Ok(ExitCode::SUCCESS)
    }
}

async fn start_front(options: lanternpost_front::Options) -> Result<()> {
    let (ready, is_ready) = tokio::sync::oneshot::channel();
    tokio::spawn(Front::bind(options)?.serve(|| _ = ready.send(()), std::future::pending()));
    Ok(tokio::time::timeout(FRONT_TIMEOUT, is_ready).await.context("no node answers it")??)
}
