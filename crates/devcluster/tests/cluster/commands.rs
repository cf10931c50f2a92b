//! The commands, as an operator and a script use them.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{LazyLock, Mutex};

use lanternpost_client::{Client, Options, SignUp};
use lanternpost_devcluster::{LocalNode, Ports};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::raw::{get, metric, tcp, tls};
use crate::world::{Cluster, PROGRAM, People, read_cluster_file, wait_until};

/// A process that ends with the test.
pub struct Running(Child);

impl Running {
    pub fn hang_up(&self) {
        kill_process(Pid::from_child(&self.0), Signal::HUP).unwrap();
    }

    pub fn interrupt(mut self) {
        kill_process(Pid::from_child(&self.0), Signal::INT).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A pipe in which every write blocks.
pub fn full_pipe() -> (PipeReader, PipeWriter) {
    let (unread, mut pipe) = std::io::pipe().unwrap();
    let flags = rustix::fs::fcntl_getfl(&pipe).unwrap();
    rustix::fs::fcntl_setfl(&pipe, flags | rustix::fs::OFlags::NONBLOCK).unwrap();
    while pipe.write(b"x").is_ok() {}
    rustix::fs::fcntl_setfl(&pipe, flags).unwrap();
    (unread, pipe)
}

/// A folder in which commands are typed.
pub struct Shell(pub TempDir);

impl Shell {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.0.path()).args(line.split_whitespace());
        command
    }

    pub fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    pub fn run(&self, line: &str) -> String {
        let output = self.output(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The first status that exits with 0. One may not, rightly, if a node has just stalled.
    pub fn healthy_status(&self) -> String {
        let mut printed = String::new();
        wait_until("status exits with 0", || {
            let output = self.output("cluster status");
            printed = String::from_utf8(output.stdout).unwrap();
            assert!(!printed.contains("draining"), "no stall undoes a drain: {printed}");
            output.status.success()
        });
        printed
    }

    pub fn fails(&self, line: &str, cause: &str) {
        let output = self.output(line);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(cause), "{line}: {error}");
    }

    pub fn start(&self, line: &str) -> Running {
        Running(
            self.command(line)
                .env("LANTERNPOST_LOG", "warn")
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    }

    pub fn start_printing_to(&self, line: &str, pipe: &PipeWriter) -> Running {
        let [out, errors] = [(); 2].map(|()| pipe.try_clone().unwrap());
        Running(self.command(line).stdout(out).stderr(errors).spawn().unwrap())
    }

    /// Runs the node in `dir` with no port for metrics, which may be another test's.
    pub fn start_without_http(&self, dir: &str) -> Running {
        let mut settings = lanternpost_server::Settings::load(&self.path(dir)).unwrap();
        settings.http = None;
        settings.save(&self.path(dir)).unwrap();
        self.start(&format!("node run --dir {dir}"))
    }

    /// Returns once `dev` is ready.
    fn dev(&self) -> Running {
        let mut dev = self.start("dev --dir dev --shards 6");
        let line = BufReader::new(dev.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(line.starts_with("ready"), "{line}");
        dev
    }
}

/// An address whose port, and the next, no other test will pick.
pub fn free_addr() -> String {
    static CLAIMED: LazyLock<Mutex<Ports>> = LazyLock::new(Mutex::default);
    CLAIMED.lock().unwrap().take_pair().unwrap()
}

#[test]
fn an_operator_founds_grows_and_shrinks_a_cluster() {
    let shell = Shell::new();
    shell.fails("cluster status", "cluster init");
    let [a, b, c, d] = [(); 4].map(|()| free_addr());
    shell.run(&format!(
        "cluster init --without-ledger --shards 6 a={a}/east b={b}/west c={c}/north"
    ));
    shell.fails(&format!("cluster init a={a}"), "already holds a cluster");
    shell.fails("cluster status", "no node answers");
    let join = |name: &str| shell.start(&format!("node join operator/{name}.token --dir {name}"));
    let [first, _second, _third] = ["a", "b", "c"].map(join);
    shell.run("cluster wait --within 60");
    shell.run(&format!("cluster init --operator other a={a}"));
    shell.fails("cluster status --operator other", "another cluster");
    shell.fails("node join operator/b.token --dir a", "belongs to another node");
    shell.fails("node run --dir a", "already running");
    shell.fails("cluster remove a", "too few nodes");
    assert!(
        shell.run("node unit --dir a").contains(&format!("node run --dir {:?}", shell.path("a")))
    );

    let file = shell.path("operator/cluster.json");
    let invitations: Vec<_> = shell
        .run("cluster invite --count 3")
        .lines()
        .map(|line| Some(line.to_uppercase()))
        .collect();
    let used = invitations[0].clone();
    let mut people = People::invited(&file, invitations);
    for invitation in [None, used, Some("0".repeat(48))] {
        let refused = people.runtime.block_on(async {
            let client = Client::open(Options::memory(read_cluster_file(&file)), drop).unwrap();
            client.sign_up(SignUp { invitation, ..SignUp::new("uninvited", "phone") }).await
        });
        assert!(refused.is_err_and(|error| error.to_string().contains("invitation")));
    }

    people.start_chatting();
    shell.run(&format!("cluster token d={d}/east"));
    let _fourth = join("d");
    wait_until("it has joined", || {
        let status = String::from_utf8(shell.output("cluster status").stdout).unwrap();
        status.lines().any(|row| row.starts_with("d ") && row.contains(" ready "))
    });
    shell.run("cluster drain a");
    shell.run("cluster wait --within 60");
    assert!(shell.healthy_status().contains("drained"));
    shell.run("cluster remove a --within 60");
    first.interrupt();
    assert!(!shell.healthy_status().contains(&a));
    assert!(read_cluster_file(&file).nodes.iter().map(|node| &node.addr).eq([&b, &c, &d]));
    people.wait_for_saves(8);
    people.assert_no_send_failed();
    people.check(&file);
}

#[test]
fn dev_outlives_a_node_and_resumes_its_cluster() {
    let shell = Shell::new();
    let dev = shell.dev();
    shell.fails("dev --dir dev", "is running in dev");
    let file = shell.path("dev/cluster.json");
    let people = People::sign_up(&file, 3);
    let nodes = |path: &Path| -> Vec<LocalNode> {
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    };
    // Between one `dev` and the next, another test's cluster could pick them.
    let _ports = Ports::of(&nodes(&shell.path("dev/nodes.json")));
    let node = nodes(&shell.path("dev/nodes.json")).remove(0);
    let pid = Pid::from_raw(node.pid as i32).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    wait_until("dev has reaped it", || rustix::process::test_kill_process(pid).is_err());
    people.all_send();
    assert_eq!(shell.output("cluster status --operator dev/operator").status.code(), Some(4));

    std::fs::remove_dir_all(&node.data).unwrap();
    let restarted = Running(
        Command::new(&node.argv[0]).args(&node.argv[1..]).stderr(Stdio::null()).spawn().unwrap(),
    );
    shell.run("cluster wait --within 60 --operator dev/operator");
    dev.interrupt();

    // The restarted node is not the next `dev`'s to start or to stop, but it is listed truly.
    let dev = shell.dev();
    assert_eq!(nodes(&shell.path("dev/nodes.json"))[0].pid, restarted.0.id());
    people.all_send();
    dev.interrupt();
    assert!(get(tcp(&node.http), "/health/alive").starts_with("HTTP/1.1 200"));
    restarted.interrupt();

    // The end of a `dev` is no reboot, so the other two can vouch for their disks.
    std::fs::remove_dir_all(&node.data).unwrap();
    let _dev = shell.dev();
    assert_eq!(nodes(&shell.path("dev/nodes.json"))[0].addr, node.addr);
    people.all_send();
    people.check(&file);
}

#[test]
fn a_command_whose_reader_has_gone_does_its_work_quietly() {
    let (shell, (_, pipe)) = (Shell::new(), std::io::pipe().unwrap());
    let output = shell.command("cluster init a=node.invalid").stdout(pipe).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    shell.run("node join operator/a.token --dir a --no-run");
}

#[test]
fn a_node_on_a_real_address_takes_no_faults() {
    let shell = Shell::new();
    shell.run("cluster init a=node.invalid");
    shell.run("node join operator/a.token --dir a --no-run");
    let settings = std::fs::read_to_string(shell.path("a/node.toml")).unwrap();
    assert!(!settings.contains("faults"));
    std::fs::write(shell.path("a/node.toml"), format!("faults = \"faults.json\"\n{settings}"))
        .unwrap();
    shell.fails("node unit --dir a", "only for nodes that listen on loopback");
}

#[test]
fn health_tells_alive_from_in_reach_of_a_majority() {
    let mut cluster = Cluster::new(3);
    let is_ok = |cluster: &Cluster, path| {
        get(tcp(&cluster.nodes()[0].http), path).starts_with("HTTP/1.1 200")
    };
    cluster.wait_for_last_hand_over();
    assert!(is_ok(&cluster, "/health/ready"));
    assert!(get(tls(&cluster, "http/1.1", None), "/health/ready").ends_with("ready\n"));
    assert_eq!(metric(&cluster, "lanternpost_peers_up"), 2.0);
    cluster.cut(&[0], &[1, 2]).unwrap();
    wait_until("it is not ready", || !is_ok(&cluster, "/health/ready"));
    assert!(is_ok(&cluster, "/health/alive"));
    cluster.heal().unwrap();
    wait_until("it is ready again", || is_ok(&cluster, "/health/ready"));
}

#[test]
fn status_counts_full_disks_as_missing_replicas() {
    let mut cluster = Cluster::new(3);
    for (node, expected) in [(0, (0, 12)), (1, (12, 0))] {
        cluster.stop(node).unwrap();
        cluster.configure(node, |settings| settings.tuning.reserve_bytes = 1 << 60).unwrap();
        cluster.restart(node).unwrap();
        cluster.wait_for_status("status shows it", |status| {
            (status.unavailable, status.degraded) == expected
                && status.to_string().matches("disk full").count() == node + 1
        });
    }
}
