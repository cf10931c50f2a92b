//! Founds a cluster with its own program's commands, as an operator would, so that any release will do.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use lanternpost_devcluster::{LocalNode, Ports};
use lanternpost_server::{Settings, files};
use rayon::prelude::*;
use toml::{Table, Value};

use super::population::{self, Population};
use crate::nodes::Local;

const NODES: &str = "nodes.json";
/// What a node behind fronts may hold. By default two could not take 250,000 devices with their standbys.
const CONNECTIONS_BEHIND_FRONTS: u32 = 1_000_000;

/// The servers that a run starts.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The program of the nodes and fronts.
    pub program: PathBuf,
    /// How many nodes a new cluster has.
    pub nodes: usize,
    /// How many fronts there are.
    pub fronts: usize,
    /// How many shards a new cluster has.
    pub shards: u16,
    /// How many zones its nodes are dealt into, or 0 for none.
    pub zones: usize,
    /// The CPUs of each node and then of each front, or none if they all share the machine's.
    pub cpus: Vec<Vec<usize>>,
    /// Each node's budget of memory.
    pub memory_mib: Option<u32>,
    /// Each node's number of lanes, unless it is to choose.
    pub lanes: Option<u8>,
    /// The one push service that nodes call.
    pub push_stub: Option<SocketAddr>,
    /// Where the nodes of a new cluster listen.
    pub host: Ipv4Addr,
}

/// Runs a command to its end, and returns what it printed.
pub(super) fn run(command: &mut Command) -> Result<String> {
    let Output { status, stdout, stderr } =
        command.output().with_context(|| format!("can't run {:?}", command.get_program()))?;
    let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    ensure!(status.success(), "{command:?} failed: {said}");
    Ok(said)
}

fn name(index: usize) -> String {
    format!("n{}", index + 1)
}

impl Layout {
    pub(super) fn cpus_of(&self, server: usize) -> &[usize] {
        self.cpus.get(server).map_or(&[], Vec::as_slice)
    }

    /// Starts the cluster that `dir` holds, or else a new one.
    pub(super) fn found_or_resume(&self, dir: &Path) -> Result<Local> {
        let mut ports = Ports::default();
        if !dir.join(NODES).exists() {
            let mut init = self.cluster_command(dir, "init");
            init.args(["--open-signup", "--without-ledger"])
                .arg(format!("--shards={}", self.shards));
            run(init.args(self.sites(&mut ports)?))?;
            self.join(dir, None)?;
        }
        self.start(dir)
    }

    /// Starts a new cluster from `population`.
    pub(super) fn restore(&self, dir: &Path, population: &Population) -> Result<Local> {
        ensure!(
            !dir.join("operator").exists(),
            "{} holds a cluster; delete it, or leave out --population to resume it",
            dir.display()
        );
        let (mut ports, backup) = (Ports::default(), population.copy_into(dir)?);
        let old = Vec::from_iter((0..population::NODES).map(name)).join(",");
        let mut restore = self.cluster_command(dir, "restore");
        restore.arg(&backup).arg("--missed=0").arg(format!("--off={old}"));
        ensure!(
            !run(restore.args(self.sites(&mut ports)?))?.contains("quarantine"),
            "{} would be restored with a quarantine, as any is by 0.5.0 after a day; delete it, \
             and the next run makes it again",
            population.0.display()
        );
        self.join(dir, Some(&backup))?;
        fs::remove_dir_all(backup)?;
        self.start(dir)
    }

    fn cluster_command(&self, dir: &Path, name: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(["cluster", name, "--operator"]).arg(dir.join("operator"));
        command
    }

    fn sites(&self, ports: &mut Ports) -> Result<Vec<String>> {
        let site = |index: usize| {
            let port = ports.take_pair()?.parse::<SocketAddr>()?.port();
            let zone = index.checked_rem(self.zones).map(|zone| format!("/z{}", zone + 1));
            Ok(format!("{}={}:{port}{}", name(index), self.host, zone.unwrap_or_default()))
        };
        (0..self.nodes).map(site).collect()
    }

    /// Makes each node's folder, and lists them as a local cluster does.
    fn join(&self, dir: &Path, backup: Option<&Path>) -> Result<()> {
        let join = |index| {
            let (name, mut join) = (name(index), Command::new(&self.program));
            let (home, token) = (dir.join(&name), dir.join(format!("operator/{name}.token")));
            join.args(["node", "join", "--no-run"]).arg(token).arg("--dir").arg(&home);
            run(join.args(backup.iter().flat_map(|it| [Path::new("--backup"), it])))?;
            let Settings { node, http, .. } = Settings::load(&home)?;
            let (pid, data, log, argv, removed) = Default::default();
            let http = http.map(|it| it.to_string()).unwrap_or_default();
            Ok(LocalNode {
                name,
                id: node.id,
                addr: node.addr,
                http,
                pid,
                data,
                log,
                argv,
                removed,
            })
        };
        let nodes = (0..self.nodes).into_par_iter().map(join).collect::<Result<Vec<_>>>()?;
        files::write_json(&dir.join(NODES), &nodes)
    }

    fn start(&self, dir: &Path) -> Result<Local> {
        let nodes: Vec<LocalNode> = files::read_json(&dir.join(NODES))?;
        for (index, node) in nodes.iter().enumerate() {
            self.configure(index, &dir.join(&node.name).join("node.toml"))?;
        }
        // Or the next start would count as a reboot of all machines, after which every log skips
        // numbers, and each reader of the next run stops to read across the gap.
        Local::start(&self.program, Some(dir), nodes.len(), |options| options.lasts = true)
    }

    /// Only these keys are written, since another release would refuse those that it doesn't know.
    fn configure(&self, index: usize, path: &Path) -> Result<()> {
        let mut settings: Table = files::read_text(path)?.parse()?;
        settings.insert("faults".into(), "faults.json".into());
        settings.insert("cpus".into(), Value::try_from(self.cpus_of(index))?);
        settings.extend(self.lanes.map(|lanes| ("lanes".into(), lanes.into())));
        let memory_mib = self.memory_mib.map(Value::from);
        let stub = self.push_stub.map(|addr| addr.to_string().into());
        let connections = (self.fronts > 0).then_some(CONNECTIONS_BEHIND_FRONTS.into());
        for (section, key, value) in [
            ("limits", "memory_mib", memory_mib),
            ("limits", "connections", connections),
            ("wakeups", "stub", stub),
        ] {
            let table = settings.entry(section).or_insert(Table::new().into()).as_table_mut();
            let table = table.with_context(|| format!("{} is damaged", path.display()))?;
            table.remove(key);
            table.extend(value.map(|value| (key.into(), value)));
        }
        files::replace(path, settings.to_string().as_bytes())
    }
}
