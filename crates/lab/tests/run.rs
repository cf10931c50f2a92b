//! The lab's program, on real node processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::UNIX_EPOCH;

use lanternpost_lab::nodes::Local;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_lanternpost-lab");
const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");

/// Small, with changes of devices and groups, bad links and a storm.
const LIVELY: &str = "seed = 8\nscale = 1\nonline_share = 0.5\n\
    devices = [[2, 4, 1]]\ncontacts = [[1, 3, 1]]\ngroup_size = [[3, 8, 1]]\n\
    group_share = 0.5\nmessage_bytes = [[1, 200, 1]]\nduplicate_share = 0.02\n\
    reorder_share = 0.02\nreorder_ms = 30\nchurn_per_s = 4\n\
    churn_mix = { add = 1, remove = 1, rotate = 1, regroup = 1 }\n\
    [[phase]]\nsecs = 3\nrate = 150\n\
    [[event]]\nat_s = 0.5\nkind = 'storm'\nshare = 0.2\nfor_s = 0.5\n";
const THIRTY_USERS: &str = "users = 30\ngroups = 8\nreconnects_per_s = 15\n";

fn command(args: &[&str]) -> Command {
    let mut command = Command::new(LAB);
    command.arg("--json").args(args).env("TOKIO_WORKER_THREADS", "4").stdout(Stdio::piped());
    command.env_remove("RUST_LOG");
    command
}

fn start(args: &[&str]) -> Child {
    command(args).spawn().expect("the lab starts")
}

/// Whether it succeeded, and its report.
fn finish(lab: Child) -> (bool, Value) {
    let output = lab.wait_with_output().expect("the lab ends");
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[test]
fn every_operation_survives_a_kill_and_a_loss_planted_in_the_record_is_caught() {
    let dir = tempfile::tempdir().unwrap();
    let record = dir.path().join("record.jsonl");
    let (clean, report) = finish(start(&["run", SMOKE, "--record", record.to_str().unwrap()]));
    assert!(clean, "{report:#}");
    assert_eq!(report["operations"].as_object().unwrap().len(), 6, "{report:#}");
    assert_eq!(report["faults"][0]["nodes"].as_array().unwrap().len(), 1);
    assert!(
        report["shows"].as_u64().unwrap() > 10_000
            && report["server_cpu_us_per_message"].as_f64().unwrap() > 0.0
    );

    let text = std::fs::read_to_string(&record).unwrap();
    let mut lines: Vec<&str> = text.lines().collect();
    let member = |line: &str| line.contains(r#""removal":null"#);
    let first_show =
        lines.windows(2).position(|pair| member(pair[0]) && pair[1].contains(r#""type":"show""#));
    lines.remove(first_show.unwrap() + 1);
    std::fs::write(&record, lines.join("\n")).unwrap();
    let (clean, report) = finish(start(&["check", record.to_str().unwrap()]));
    assert!(!clean && report["violation_kinds"]["missing"]["count"] == 1, "{report:#}");
}

/// Plays a workload on two generators, and returns its clean report and what the first has logged.
fn on_two_generators(nodes: &Local, args: &[&str]) -> (Value, String) {
    let (cluster, operator) = (nodes.cluster.cluster_file(), nodes.cluster.dir().join("operator"));
    let mut ports = lanternpost_devcluster::Ports::default();
    let meet = ports.take().expect("a port is free");
    let log = nodes.cluster.dir().join("first.log");
    let generator = |index| {
        let place = ["--generators", "2", "--generator", index, "--meet", &meet];
        let mut command = command(&[&["run"], args, &place[..]].concat());
        command.arg("--cluster").arg(&cluster).arg("--operator").arg(&operator);
        command
    };
    let file = std::fs::File::create(&log).expect("the log can be written");
    let labs = [generator("1").spawn(), generator("0").stderr(file).spawn()];
    let [(second_clean, _), (clean, report)] = labs.map(|lab| finish(lab.expect("the lab starts")));
    let log = std::fs::read_to_string(log).expect("the log can be read");
    assert!(clean && second_clean, "{log}{report:#}");
    (report, log)
}

#[test]
fn two_generators_share_a_run() {
    let nodes = Local::start(Path::new(LAB), None, 3, |_| {}).unwrap();
    let (report, _) = on_two_generators(&nodes, &[SMOKE]);
    assert!(
        report["shows"].as_u64().unwrap() > 10_000
            && report["clock_error_ms"].as_f64().unwrap() > 0.0
    );
    assert!(report["stored_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn real_devices_recover_dormant_accounts_with_their_conversations() {
    let dir = tempfile::tempdir().unwrap();
    let workload = dir.path().join("dormant.toml");
    let text = "seed = 5\nscale = 1\nusers = 4\ndormant_users = 32\nonline_share = 1\n\
        devices = [[1, 5, 1]]\ncontacts = [[1, 3, 1]]\ngroups = 2\ngroup_size = [[3, 6, 1]]\n\
        message_bytes = [[1, 9, 1]]\n[[phase]]\nsecs = 1\nrate = 10\n";
    std::fs::write(&workload, text).unwrap();
    let (clean, report) = finish(start(&["run", workload.to_str().unwrap()]));
    let count = |key: &str| report["dormant"][key].as_u64();
    assert!(clean, "{report:#}");
    assert_eq!(["accounts", "sampled", "whole"].map(count), [32, 16, 16].map(Some), "{report:#}");
    assert!(count("devices") > Some(64) && count("conversations") > Some(48), "{report:#}");
}

#[test]
fn light_and_real_devices_read_each_other_through_changes_a_storm_and_a_kill() {
    let dir = tempfile::tempdir().unwrap();
    let workload = dir.path().join("light.toml");
    let text =
        [THIRTY_USERS, LIVELY, "[[event]]\nat_s = 1.5\nkind = 'kill'\nfor_s = 0.5\n"].concat();
    std::fs::write(&workload, text).unwrap();
    let (clean, report) = finish(start(&["run", workload.to_str().unwrap(), "--real-share", "0"]));
    let count = |key: &str| report[key].as_u64().unwrap();
    assert!(clean, "{report:#}");
    assert_eq!(report["operations"].as_object().unwrap().len(), 4, "{report:#}");
    assert!((30..count("devices") - 10).contains(&count("light_devices")), "{report:#}");
    assert!(count("shows") > 3_000, "{report:#}");
}

#[test]
fn light_devices_of_two_generators_read_each_other() {
    let nodes = Local::start(Path::new(LAB), None, 3, |_| {}).unwrap();
    let workload = nodes.cluster.dir().join("light.toml");
    std::fs::write(&workload, [THIRTY_USERS, LIVELY].concat()).unwrap();
    let (report, _) = on_two_generators(&nodes, &[workload.to_str().unwrap(), "--real-share", "0"]);
    let count = |key: &str| report[key].as_u64().unwrap();
    assert!(count("light_devices") > 30 && count("shows") > 3_000, "{report:#}");
    assert!(report["until_current"]["swap"]["count"].as_u64() > Some(0), "{report:#}");
}

#[test]
fn later_runs_find_the_circles_that_the_first_has_made_and_written_in() {
    let nodes = Local::start(Path::new(LAB), None, 3, |_| {}).unwrap();
    let workload = nodes.cluster.dir().join("circles.toml");
    let size = "users = 120\ngroups = 30\nreconnects_per_s = 80\n\
        circles = { users = 12, awake = 2, away_s = 0.5, visit_s = 0.3 }\n";
    std::fs::write(&workload, [size, LIVELY].concat()).unwrap();
    // The second run has more circles, and other users are real in it.
    for (scale, real_share, made) in
        [("1", "0.1", "5 circles made and 0"), ("1.2", "0", "1 circles made and 5")]
    {
        let args = [workload.to_str().unwrap(), "--scale", scale, "--real-share", real_share];
        let (report, log) = on_two_generators(&nodes, &args);
        let count = |key: &str| report[key].as_u64().unwrap();
        assert!(log.contains(made), "{log}");
        assert!(count("light_devices") > 100 && count("shows") > 3_000, "{report:#}");
    }
}

#[test]
fn a_part_waits_for_its_start_and_still_reports_when_it_is_cut_short() {
    let nodes = Local::start(Path::new(LAB), None, 3, |options| options.shards = 6).unwrap();
    let (dir, cluster) = (nodes.cluster.dir(), nodes.cluster.cluster_file());
    let endless = "seed = 1\nscale = 1\nusers = 24\nonline_share = 1\ndevices = [[2, 2, 1]]\n\
        contacts = [[1, 2, 1]]\nmessage_bytes = [[1, 9, 1]]\ncircles = { users = 6 }\n\
        [[phase]]\nsecs = 1000\nrate = 100\n[[event]]\nat_s = 1\nkind = 'kill'\n";
    std::fs::write(dir.join("endless.toml"), endless).unwrap();
    let args = "run endless.toml --real-share 0 --parts 2 --part 1 --start-file start --cluster";
    let mut command = command(&Vec::from_iter(args.split(' ')));
    let mut lab = command.arg(cluster).current_dir(dir).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(lab.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("waiting for a time")));
    let start_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    std::fs::write(dir.join("start"), format!("{start_s}\n")).unwrap();
    assert!(log.any(|line| line.contains("now due")));
    kill_process(Pid::from_child(&lab), Signal::USR1).unwrap();
    assert!(log.any(|line| line.contains("cut short")));

    let output = lab.wait_with_output().unwrap().stdout;
    let lines = serde_json::Deserializer::from_slice(&output).into_iter().map(Result::unwrap);
    let [counts, report]: [Value; 2] = Vec::from_iter(lines).try_into().unwrap();
    let seconds = counts["histograms"]["shown"].as_object().unwrap().values();
    let buckets = seconds.flat_map(|second| second.as_object().unwrap().values());
    let shown: u64 = buckets.map(|count| count.as_u64().unwrap()).sum();
    assert!(report["online"] == 24 && report["phases"][0]["due"] == shown, "{report:#}");
}
