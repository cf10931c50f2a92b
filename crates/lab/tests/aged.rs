//! A small aged store, read back by real devices.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::process::Command;

use lanternpost_lab::aged::Aged;

const LOAD: &str = "
seed = 1
scale = 1.0
users = 4
devices = [[1, 2, 1]]
online_share = 1.0
contacts = [[1, 2, 1]]
message_bytes = [[1, 40, 1]]
phase = [{ secs = 1, rate = 5 }, { secs = 1, rate = 5 }]
";

fn succeeds(command: &str, dir: &Path, options: &[&str]) -> bool {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_lanternpost-lab"));
    lab.args(["aged", command]).arg(dir).args(options).status().unwrap().success()
}

#[test]
fn real_devices_read_their_year_and_notice_a_missing_message() {
    let dir = tempfile::tempdir().unwrap();
    let size = ["--records", "20000", "--readers", "1", "--contacts", "2", "--shards", "2"];
    assert!(succeeds("make", dir.path(), &size));
    let load = dir.path().join("load.toml");
    std::fs::write(&load, LOAD).unwrap();
    let options = ["--memory-mib", "64", "--load", load.to_str().unwrap()];
    assert!(succeeds("measure", dir.path(), &options));

    let mut aged = Aged::load(dir.path()).unwrap();
    aged.readers[0][0].1 += 1;
    std::fs::write(dir.path().join("aged.json"), serde_json::to_string(&aged).unwrap()).unwrap();
    assert!(!succeeds("measure", dir.path(), &[]));
}
