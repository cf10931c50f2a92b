//! A cluster of real node processes on this machine, and the faults that can befall it.
//!
//! Every method blocks, and none needs an async runtime. Nodes are named by their index, from 0,
//! which is never reused.

mod backup;
mod faults;
mod front;
mod mistakes;
mod ports;
mod process;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_replica::{NodeId, Tuning};
use serde::{Deserialize, Serialize};

pub use self::mistakes::{Twin, TwinData};
pub use self::ports::Ports;
pub use self::process::Process;
use lanternpost_admin::{ClusterStatus, Operator, Site};
use lanternpost_server::Plan;
use lanternpost_server::Usage;
use lanternpost_server::ledger::Access;
use lanternpost_server::settings::{Limits, Settings};
use lanternpost_server::token::Token;
use lanternpost_server::{Report, files};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// Lists the folders that a founding makes, until it has started its nodes. The next try deletes them.
const UNFINISHED: &str = "unfinished.json";
/// How long the nodes of a cluster that was dropped or killed may take to end.
const PREDECESSOR: Duration = Duration::from_secs(5);
const LEDGER: &str = "ledger";
const POLL: Duration = Duration::from_millis(20);

/// How to start a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The program to execute. It must mount [`NodeArgs`](lanternpost_admin::NodeArgs) as its `node` command.
    pub program: PathBuf,
    /// Where everything is kept. If it holds a cluster, that one is resumed.
    pub dir: PathBuf,
    /// How many nodes a new cluster has.
    pub nodes: usize,
    /// How many shards a new cluster has.
    pub shards: u16,
    /// How many replicas each shard of a new cluster has.
    pub replicas: u8,
    /// How many zones the nodes are dealt into, or 0 for none.
    pub zones: usize,
    /// The CPUs that all nodes share, or empty for any.
    pub cpus: Vec<usize>,
    /// If above 0, the nodes do not share `cpus`: each in turn gets this many of them.
    pub cpus_each: usize,
    /// How many lanes each new node has. With `None` it goes by its share of the CPUs, and its memory.
    pub lanes: Option<u8>,
    /// Whether signing up takes an invitation.
    pub invitations: bool,
    // It lets a resumed cluster's nodes vouch for their disks, which has no figure. It is off because
    // most local clusters are thrown away. Turn it on for one that is kept, as `dev` does. See
    // journal/bugs/bug-new-dev-counts-its-end-as-a-reboot.md.
    /// Whether it is meant to be resumed. If not, its end counts as a reboot of every node's machine.
    pub lasts: bool,
    // It lets the cluster notice disks that are put back, and costs each change a write. It is off so
    // that a test can choose where the ledger is. `dev` turns it on. See journal/decisions/operating-the-ledger.md.
    /// Whether it keeps a ledger in its own folder.
    pub has_ledger: bool,
    /// Each node's bounds.
    pub limits: Limits,
    /// Each node's bounds on what accounts ask of it.
    pub load: lanternpost_node::Limits,
    /// The limits of an account that has none of its own.
    pub accounts: lanternpost_node::AccountLimits,
    /// The one push service that new nodes call, in place of the usual ones.
    pub push_stub: Option<std::net::SocketAddr>,
    /// Each node's replication timings.
    pub tuning: Tuning,
}

impl LocalOptions {
    /// `nodes` nodes with one lane each, open sign-up, and otherwise default settings.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>, nodes: usize) -> Self {
        Self {
            program: program.into(),
            dir: dir.into(),
            nodes,
            shards: 48,
            replicas: 3,
            zones: 0,
            cpus: Vec::new(),
            cpus_each: 0,
            lanes: Some(1),
            invitations: false,
            lasts: false,
            has_ledger: false,
            limits: Limits::default(),
            accounts: Default::default(),
            load: Default::default(),
            push_stub: None,
            tuning: Tuning::default(),
        }
    }
}

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    /// Its name: `n1`, `n2` and so on.
    pub name: String,
    /// Its number in the cluster: its index plus one.
    pub id: NodeId,
    /// Where it listens.
    pub addr: String,
    /// Where it serves metrics and health checks over HTTP.
    pub http: String,
    /// The process last started, or found running, for it.
    pub pid: u32,
    /// The folder of its stored state.
    pub data: PathBuf,
    /// The file that its standard error goes to.
    pub log: PathBuf,
    /// The command that runs it.
    pub argv: Vec<String>,
    /// Whether it has left the cluster for good.
    #[serde(default)]
    pub removed: bool,
}

/// Node processes on loopback ports. Dropping it kills them.
pub struct LocalCluster {
    options: LocalOptions,
    operator: Operator,
    nodes: Vec<LocalNode>,
    processes: Vec<Process>,
    outsiders: BTreeSet<usize>,
    ports: Ports,
    follower: Process,
    restores: u32,
}

impl LocalCluster {
    /// Founds or resumes the cluster in `options.dir`, and waits until every node serves.
    pub fn start(mut options: LocalOptions) -> Result<Self> {
        fs::create_dir_all(&options.dir)
            .with_context(|| format!("can't create {}", options.dir.display()))?;
        options.dir = options.dir.canonicalize()?;
        options.program = std::path::absolute(&options.program)?;
        let mut cluster = if options.dir.join("nodes.json").exists() {
            Self::reopen(options)?
        } else {
            Self::found(options)?
        };
        let has_ledger = cluster.options.has_ledger;
        if has_ledger {
            cluster.share_ledger_folder()?;
        }
        cluster.restart_all()?;
        fs::remove_file(cluster.dir().join(UNFINISHED)).ok();
        cluster.wait_ready(START_TIMEOUT)?;
        if has_ledger {
            cluster.operator.adopt_ledger()?;
            cluster.operator.wait_for_ledger(START_TIMEOUT)?;
        }
        Ok(cluster)
    }

    /// At each start, since the cluster's folder may have been moved or copied.
    fn share_ledger_folder(&self) -> Result<()> {
        let folder = self.dir().join(LEDGER);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let nodes = (0..self.nodes.len()).filter(|index| !self.nodes[*index].removed);
        let mut dirs = nodes.map(|index| self.node_dir(index)).chain([self.dir().join("operator")]);
        dirs.try_for_each(|dir| Access::SharedFolder(folder.clone()).save(&dir))
    }

    fn found(options: LocalOptions) -> Result<Self> {
        let node_dirs = (0..options.nodes).map(|index| options.dir.join(name(index)));
        let note = options.dir.join(UNFINISHED);
        if note.exists() {
            for made in
                files::read_json::<Vec<PathBuf>>(&note)?.iter().filter_map(|it| it.file_name())
            {
                fs::remove_dir_all(options.dir.join(made)).ok();
            }
        }
        for dir in node_dirs.chain([options.dir.clone(), options.dir.join("operator")]) {
            lanternpost_server::pki::ensure_no_keys(&dir, None)?;
        }
        let mut ports = Ports::default();
        let sites = (0..options.nodes)
            .map(|index| site(&options, index, &mut ports))
            .collect::<Result<Vec<_>>>()?;
        let plan = Plan {
            shards: options.shards,
            replicas: options.replicas,
            invitations: options.invitations,
        };
        plan.check()?;
        let folders = (0..options.nodes).map(name).chain(["operator".into()]);
        files::write_json(
            &note,
            &Vec::from_iter(folders.filter(|it| !options.dir.join(it).exists())),
        )?;
        let (operator, tokens) = Operator::init(&options.dir.join("operator"), plan, &sites)?;
        let mut cluster = Self {
            options,
            operator,
            nodes: Vec::new(),
            processes: Vec::new(),
            outsiders: BTreeSet::new(),
            ports,
            follower: Process::default(),
            restores: 0,
        };
        for token in &tokens {
            cluster.install(token)?;
        }
        Ok(cluster)
    }

    fn reopen(options: LocalOptions) -> Result<Self> {
        let operator = Operator::open(&options.dir.join("operator"))?;
        let nodes: Vec<LocalNode> = files::read_json(&options.dir.join("nodes.json"))?;
        let processes = nodes.iter().map(|_| Process::default()).collect();
        let ports = Ports::of(&nodes);
        let mut cluster = Self {
            options,
            operator,
            nodes,
            processes,
            outsiders: BTreeSet::new(),
            ports,
            follower: Process::default(),
            restores: 0,
        };
        for index in 0..cluster.nodes.len() {
            // The folder or the program may have moved.
            let (dir, argv) = (cluster.node_dir(index), cluster.argv(index));
            let node = &mut cluster.nodes[index];
            (node.data, node.log, node.argv) = (dir.join("data"), dir.join("node.log"), argv);
            // A restore into its folder gives a node another number.
            node.id = Settings::load(&dir).map_or(node.id, |settings| settings.node.id);
            node.removed |= cluster.operator.has_removed(node.id)?;
        }
        cluster.heal()?;
        cluster.find_outsiders();
        for index in 0..cluster.nodes.len() {
            // Without its counter, a node starts as after a reboot.
            lanternpost_server::counter::unshelve(&cluster.node_dir(index)).ok();
        }
        Ok(cluster)
    }

    /// Notes the nodes that someone else runs, once those that are only ending have had time to.
    fn find_outsiders(&mut self) {
        let deadline = Instant::now() + PREDECESSOR;
        for index in 0..self.nodes.len() {
            let dir = self.node_dir(index);
            while process::lock_holder(&dir).is_some() && Instant::now() < deadline {
                std::thread::sleep(POLL);
            }
            if let Some(pid) = process::lock_holder(&dir) {
                self.nodes[index].pid = pid;
                self.outsiders.insert(index);
            }
        }
    }

    /// The nodes that someone else was running when the cluster was resumed. They are left alone.
    pub fn outsiders(&self) -> &BTreeSet<usize> {
        &self.outsiders
    }

    fn install(&mut self, token: &Token) -> Result<usize> {
        let index = self.nodes.len();
        let dir = self.node_dir(index);
        let http = self.ports.take()?;
        let mut settings = token.settings("data".into());
        settings.listen = token.node.addr.parse()?;
        settings.http = Some(http.parse()?);
        settings.cpus = match (&self.options.cpus, self.options.cpus_each) {
            (all, 0) => all.clone(),
            (all, each) => all.iter().cycle().skip(index * each).take(each).copied().collect(),
        };
        settings.lanes = self.options.lanes.or(settings.lanes);
        settings.limits = self.options.limits.clone();
        settings.accounts = self.options.accounts;
        settings.load = self.options.load;
        settings.wakeups.stub = self.options.push_stub;
        settings.tuning = self.options.tuning.clone();
        settings.faults = Some("faults.json".into());
        token.install(&dir, &settings)?;
        self.nodes.push(LocalNode {
            name: token.node.name.clone(),
            id: token.node.id,
            addr: token.node.addr.clone(),
            http,
            pid: 0,
            data: dir.join(settings.data),
            log: dir.join("node.log"),
            argv: self.argv(index),
            removed: false,
        });
        self.processes.push(Process::default());
        Ok(index)
    }

    fn node_dir(&self, index: usize) -> PathBuf {
        self.options.dir.join(name(index))
    }

    fn argv(&self, index: usize) -> Vec<String> {
        let program = self.options.program.display().to_string();
        vec![
            program,
            "node".into(),
            "run".into(),
            "--dir".into(),
            self.node_dir(index).display().to_string(),
        ]
    }

    fn publish(&self) -> Result<()> {
        fs::copy(self.operator.cluster_file(), self.cluster_file())?;
        files::write_json(&self.options.dir.join("nodes.json"), &self.nodes)
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.options.dir
    }

    /// The path of `cluster.json`.
    pub fn cluster_file(&self) -> PathBuf {
        self.options.dir.join("cluster.json")
    }

    /// Every node that was ever started.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    /// The operator's credentials, for anything that has no method here.
    pub fn operator(&self) -> &Operator {
        &self.operator
    }

    /// What every node within reach says of itself.
    pub fn status(&self) -> Result<ClusterStatus> {
        self.operator.status()
    }

    /// Whether a node's process exists, paused or not. Reaps it if it has ended.
    pub fn is_running(&mut self, index: usize) -> bool {
        self.processes[index].is_running()
    }

    /// Waits until every running node that is not paused has a leader in reach for every shard.
    ///
    /// Fails at once, quoting its log, if a node ends by itself meanwhile.
    pub fn wait_ready(&mut self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let awake: Vec<usize> =
            (0..self.nodes.len()).filter(|&index| self.processes[index].is_awake()).collect();
        for index in awake.iter().copied().chain(self.outsiders.clone()) {
            loop {
                let why = match self.operator.report(&self.nodes[index].addr) {
                    Ok(report)
                        if report.unready.is_empty()
                            && report.status.leaderless == 0
                            && report.ledger.shards.values().all(|it| it.serves) =>
                    {
                        break;
                    }
                    Ok(Report { unready, status, founding_disk, .. }) => {
                        if founding_disk.is_some() {
                            self.operator.found()?;
                        }
                        let reasons = [unready, status.waiting].concat().join("; ");
                        format!("{} shards have no leader; {reasons}", status.leaderless)
                    }
                    Err(error) => format!("{error:#}"),
                };
                if let Some(&ended) =
                    awake.iter().find(|&&other| !self.processes[other].is_running())
                {
                    bail!("node {} stopped:\n{}", name(ended), self.log_tail(ended));
                }
                ensure!(Instant::now() < deadline, "node {} is not ready: {why}", name(index));
                std::thread::sleep(POLL);
            }
        }
        Ok(())
    }

    /// Waits until every shard is where the map wants it, with all its replicas voting.
    pub fn wait_settled(&self, timeout: Duration) -> Result<()> {
        self.operator.wait_settled(timeout)
    }

    /// Waits as `cluster wait` does, which is also for devices to go back to a node that has returned.
    pub fn wait_at_rest(&self, timeout: Duration) -> Result<()> {
        self.operator.wait_at_rest(timeout, &mut |_| ()).map(drop)
    }

    /// The last lines that a node logged.
    pub fn log_tail(&self, index: usize) -> String {
        let log = fs::read_to_string(&self.nodes[index].log).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(20)..].join("\n")
    }

    /// Starts a node that is not running, from whatever its disk holds. Does not wait for it.
    pub fn restart(&mut self, index: usize) -> Result<()> {
        self.spawn(index)?;
        self.publish()
    }

    /// Starts every node that is not running and has not been removed. Does not wait for them.
    pub fn restart_all(&mut self) -> Result<()> {
        for index in 0..self.nodes.len() {
            let is_ours = !self.nodes[index].removed && !self.outsiders.contains(&index);
            if is_ours && !self.is_running(index) {
                self.spawn(index)?;
            }
        }
        self.publish()
    }

    fn spawn(&mut self, index: usize) -> Result<()> {
        ensure!(!self.is_running(index), "node {} is already running", name(index));
        let node = &mut self.nodes[index];
        node.pid = self.processes[index].spawn(&node.argv, &node.log)?;
        self.outsiders.remove(&index);
        Ok(())
    }

    /// Stops a node with SIGTERM, so that it first hands over what it leads, and waits for it.
    pub fn stop(&mut self, index: usize) -> Result<()> {
        self.processes[index].terminate()?;
        self.processes[index].wait_for_exit()
    }

    /// Stops all nodes at once, with no hand-over, and waits for them.
    pub fn stop_all(&mut self) -> Result<()> {
        self.processes.iter_mut().try_for_each(Process::terminate_at_once)?;
        self.processes.iter_mut().try_for_each(Process::wait_for_exit)
    }

    /// Changes a node's settings. They take effect when it next starts.
    pub fn configure(&self, index: usize, change: impl FnOnce(&mut Settings)) -> Result<()> {
        let dir = self.node_dir(index);
        let mut settings = Settings::load(&dir)?;
        change(&mut settings);
        settings.save(&dir)
    }

    /// Has a node speak the [made-up next version](lanternpost_wire::next), or not, from its next start.
    pub fn install_next_version(&mut self, index: usize, is_next: bool) {
        let env = ["env".into(), format!("{}=1", lanternpost_wire::next::VARIABLE)];
        self.nodes[index].argv =
            env.into_iter().filter(|_| is_next).chain(self.argv(index)).collect();
    }

    /// Starts a new node, which joins the cluster, and returns its index. Does not wait for it.
    pub fn add_node(&mut self) -> Result<usize> {
        let token =
            self.operator.token(&site(&self.options, self.nodes.len(), &mut self.ports)?)?;
        let index = self.install(&token)?;
        self.restart(index)?;
        Ok(index)
    }

    /// Moves all replicas off these nodes, waits for that, then retires and stops them.
    pub fn drain(&mut self, indexes: &[usize], timeout: Duration) -> Result<()> {
        let names: Vec<String> = indexes.iter().map(|&index| name(index)).collect();
        self.operator.remove(&names, timeout, &mut |_| ())?;
        for &index in indexes {
            self.nodes[index].removed = true;
            self.stop(index)?;
        }
        self.publish()
    }

    /// The CPU time and memory of a node, over all the processes started for it. Linux only.
    pub fn usage(&mut self, index: usize) -> Usage {
        self.processes[index].usage()
    }

    /// The disk space that a node's data takes.
    pub fn stored_bytes(&self, index: usize) -> u64 {
        files::bytes_under(&self.nodes[index].data)
    }
}

/// Leaves nothing behind in the machine's memory.
impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.processes.clear();
        let end = if self.options.lasts {
            lanternpost_server::counter::shelve
        } else {
            lanternpost_server::counter::forget
        };
        for index in (0..self.nodes.len()).filter(|index| !self.outsiders.contains(index)) {
            end(&self.node_dir(index)).ok();
        }
    }
}

fn name(index: usize) -> String {
    format!("n{}", index + 1)
}

fn site(options: &LocalOptions, index: usize, ports: &mut Ports) -> Result<Site> {
    let zone = index.checked_rem(options.zones).map(|zone| format!("z{}", zone + 1));
    Ok(Site { name: name(index), addr: ports.take()?, zone: zone.unwrap_or_default() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternpost_server::{counter, settings::Settings};

    #[test]
    fn a_copy_of_a_stopped_clusters_folder_has_its_own_counts() -> Result<()> {
        let top = tempfile::tempdir()?;
        let options =
            |lasts| LocalOptions { lasts, ..LocalOptions::new("unused", top.path().to_owned(), 1) };
        let dir = top.path().join(name(0));
        let counter = || counter::open(&dir, &Settings::load(&dir)?, START_TIMEOUT);
        let first = LocalCluster::found(options(true))?;
        first.publish()?;
        counter()?.counter.write(b"one")?;
        drop(first);
        let copy = |dir: &Path| -> Result<Vec<_>> {
            let paths = fs::read_dir(dir)?.flatten().map(|entry| entry.path());
            Ok(paths.filter_map(|path| Some((fs::read(&path).ok()?, path))).collect())
        };
        let put_back = |copy: Vec<(Vec<u8>, PathBuf)>| {
            copy.into_iter().try_for_each(|(bytes, path)| fs::write(path, bytes))
        };
        let (of_node, of_cluster) = (copy(&dir)?, copy(top.path())?);

        let second = LocalCluster::reopen(options(true))?;
        assert_eq!(counter()?.counter.read(), b"one");
        counter()?.counter.write(b"two")?;
        drop(second);
        put_back(of_node)?;
        let third = LocalCluster::reopen(options(true))?;
        assert_eq!(counter()?.counter.read(), b"two");
        drop(third);
        put_back(of_cluster)?;
        let _fourth = LocalCluster::reopen(options(false))?;
        assert_eq!(counter()?.counter.read(), b"one");
        Ok(())
    }

    #[test]
    #[should_panic(expected = "the count is ahead of the copy")]
    fn known_issue_a_copy_has_its_own_counts_after_a_cluster_was_killed() {
        let top = tempfile::tempdir().unwrap();
        let options = |lasts| LocalOptions { lasts, ..LocalOptions::new("unused", top.path(), 1) };
        let (dir, shelf) = (top.path().join("n1"), top.path().join("n1.counter"));
        let counter =
            || counter::open(&dir, &Settings::load(&dir).unwrap(), START_TIMEOUT).unwrap().counter;
        let first = LocalCluster::found(options(true)).unwrap();
        first.publish().unwrap();
        counter().write(b"one").unwrap();
        drop(first);
        let copy = fs::read(&shelf).unwrap();
        // A cluster that is killed is never dropped.
        std::mem::forget(LocalCluster::reopen(options(true)).unwrap());
        counter().write(b"two").unwrap();
        fs::write(shelf, copy).unwrap();
        let _last = LocalCluster::reopen(options(false)).unwrap();
        assert_eq!(counter().read(), b"one", "the count is ahead of the copy");
    }
}
