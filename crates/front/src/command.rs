//! The `front` command, for a binary to mount.

use std::io::{IsTerminal, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use ipnet::IpNet;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Front, MakeSite, Options};

/// Give a cluster one public address, for browsers and other devices
#[derive(Args, Debug)]
#[command(after_help = "Example:\n  \
    lanternpost front --cluster cluster.json --key front.key --tls-cert chain.pem --tls-key key.pem")]
pub struct FrontArgs {
    /// The cluster's cluster.json
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The front.key that `cluster front` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where to listen [default: [::]:443 with a certificate, else 127.0.0.1:7480]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    // It lets Prometheus watch the front. It is off because the figures are not for the public, and
    // no port is sure to be free. Turn it on wherever nodes are monitored. See journal/decisions/edge.md.
    /// Where to serve /metrics, in plain HTTP
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
    /// The certificate chain for its public name, in PEM. A renewed one is taken up as it runs
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A load balancer's address or network, whose X-Forwarded-For names the caller. May be repeated
    #[arg(long, value_name = "ADDRESS[/BITS]", value_parser = network)]
    balancer: Vec<IpNet>,
    // It saves a self-hoster a second web server, which has no figure. It is off because whoever
    // serves the app could steal its keys. Turn it on if users trust the operator with their
    // messages. See journal/decisions/front.md.
    /// Serve the web app too. Whoever controls this front could then steal its users' keys
    #[arg(long)]
    serve_app: bool,
}

fn network(text: &str) -> Result<IpNet, &'static str> {
    let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(Into::into));
    network.map_err(|_| "give an address such as 10.0.0.5, or a network such as 10.0.0.0/24")
}

impl FrontArgs {
    /// Runs the command until it is interrupted.
    pub fn run(self, json: bool, site: MakeSite) -> Result<ExitCode> {
        let log = tracing_subscriber::fmt().with_writer(std::io::stderr);
        log.with_ansi(std::io::stderr().is_terminal()).init();
        let tls = self.tls_cert.zip(self.tls_key);
        let usual = if tls.is_some() { "[::]:443" } else { "127.0.0.1:7480" };
        let scheme = if tls.is_some() { "https" } else { "http" };
        let options = Options {
            cluster: self.cluster,
            key: self.key,
            listen: self.listen.unwrap_or(usual.parse()?),
            metrics: self.metrics,
            tls,
            balancers: self.balancer,
            site: self.serve_app.then_some(site),
        };
        // One is resident as a whole while any part of it is in use.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        let runtime = tokio::runtime::Runtime::new()?;
        let ended = runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let front = Front::bind(options)?;
            let url = format!("{scheme}://{}", front.address()?);
            let line = match json {
                true => serde_json::json!({"event": "ready", "url": url}).to_string(),
                false => format!("ready: {url}"),
            };
            // A second signal ends the wait for devices.
            let (stop, stopped) = tokio::sync::oneshot::channel();
            let signals = async {
                for stop in [Some(stop), None] {
                    tokio::select! {
                        _ = terminate.recv() => {}
                        _ = tokio::signal::ctrl_c() => {}
                    }
                    stop.into_iter().for_each(|stop| _ = stop.send(()));
                }
            };
            let ready = || _ = writeln!(std::io::stdout(), "{line}");
            tokio::select! {
                () = front.serve(ready, async { _ = stopped.await }) => {}
                () = signals => {}
            }
            Ok(ExitCode::SUCCESS)
        });
        // A look-up that hangs can't be cancelled.
        runtime.shutdown_background();
        ended
    }
}
