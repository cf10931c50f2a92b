//! A JetStream cluster on loopback that syncs every write. Linux only.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::nodes::{Reading, Servers};
use crate::schedule::Fault;
use crate::workload::EventKind;

/// The server processes. Dropping this kills them.
pub struct NatsServers {
    program: PathBuf,
    cpus: String,
    dir: TempDir,
    servers: Vec<Server>,
}

struct Server {
    addr: String,
    child: Child,
    /// CPU time of its earlier processes, and the latest reading.
    earlier_cpu_s: f64,
    reading: Reading,
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

impl NatsServers {
    pub fn start(program: &Path, count: usize, cpus: &[usize]) -> Result<Self> {
        Command::new(program).arg("--version").output().with_context(|| {
            format!(
                "cannot run {}; install nats-server 2.10 or later, or name it with --nats",
                program.display()
            )
        })?;
        let cpus = cpus.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let dir = TempDir::with_prefix("lanternpost-lab-nats-")?;
        let mut this = Self { program: program.into(), cpus, dir, servers: Vec::new() };
        let sockets = (0..count * 2)
            .map(|_| TcpListener::bind("127.0.0.1:0"))
            .collect::<Result<Vec<_>, _>>()?;
        let addrs = sockets
            .into_iter()
            .map(|socket| Ok(socket.local_addr()?.to_string()))
            .collect::<Result<Vec<_>>>()?;
        let (clients, routes) = addrs.split_at(count);
        let all_routes: Vec<_> = routes.iter().map(|addr| format!("nats://{addr}")).collect();
        for (index, (addr, route)) in clients.iter().zip(routes).enumerate() {
            let settings = serde_json::json!({
                "server_name": format!("n{index}"),
                "listen": addr,
                "log_file": this.file(index, "log"),
                "jetstream": { "store_dir": this.file(index, "data"), "sync_interval": "always" },
                "cluster": { "name": "lab", "listen": route, "routes": all_routes },
            });
            fs::write(this.file(index, "conf"), serde_json::to_vec_pretty(&settings)?)?;
            let child = this.spawn(index)?;
            this.servers.push(Server {
                addr: addr.clone(),
                child,
                earlier_cpu_s: 0.0,
                reading: Reading::default(),
            });
        }
        Ok(this)
    }

    pub fn addrs(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.addr.clone()).collect()
    }

    fn file(&self, index: usize, extension: &str) -> PathBuf {
        self.dir.path().join(format!("n{index}.{extension}"))
    }

    fn spawn(&self, index: usize) -> Result<Child> {
        let mut command = Command::new("taskset");
        command.args(["-c", &self.cpus]).arg(&self.program).arg("-c").arg(self.file(index, "conf"));
        command
            .stdin(Stdio::null())
            .spawn()
            .context("cannot run taskset, which pins nats-server to its cores")
    }

    fn signal(&self, servers: &[usize], signal: Signal) -> Result<()> {
        Ok(servers.iter().try_for_each(|&index| {
            kill_process(Pid::from_child(&self.servers[index].child), signal)
        })?)
    }
}

impl Servers for NatsServers {
    fn read(&mut self) -> Vec<Reading> {
        let read = |server: &mut Server| {
            if let Some(usage) = lanternpost_server::measure(server.child.id()) {
                server.reading.cpu_s = server.earlier_cpu_s + usage.cpu.as_secs_f64();
                server.reading.peak_memory_bytes =
                    server.reading.peak_memory_bytes.max(usage.peak_memory_bytes);
            }
            server.reading
        };
        self.servers.iter_mut().map(read).collect()
    }

    fn stored_bytes(&mut self) -> Vec<u64> {
        (0..self.servers.len())
            .map(|index| lanternpost_server::bytes_under(&self.file(index, "data")))
            .collect()
    }

    fn begin(&mut self, fault: &Fault, servers: &[usize]) -> Result<bool> {
        self.read();
        match fault.kind {
            EventKind::Kill => self.signal(servers, Signal::KILL)?,
            EventKind::Pause => self.signal(servers, Signal::STOP)?,
            _ => bail!("NATS servers can only be killed or paused"),
        }
        Ok(true)
    }

    fn end(&mut self, fault: &Fault, servers: &[usize], _: &[(Fault, Vec<usize>)]) -> Result<()> {
        if fault.kind == EventKind::Pause {
            return self.signal(servers, Signal::CONT);
        }
        for &index in servers {
            self.servers[index].child.wait()?;
            self.servers[index].child = self.spawn(index)?;
            self.servers[index].earlier_cpu_s = self.servers[index].reading.cpu_s;
        }
        Ok(())
    }

    fn check_alive(&mut self, faulty: &BTreeSet<usize>) -> Result<()> {
        for index in (0..self.servers.len()).filter(|index| !faulty.contains(index)) {
            let ended = self.servers[index].child.try_wait()?.is_some();
            ensure!(
                !ended,
                "nats-server stopped:\n{}",
                fs::read_to_string(self.file(index, "log")).unwrap_or_default()
            );
        }
        Ok(())
    }
}
