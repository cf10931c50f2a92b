//! Short chaos runs on real node processes.

use std::process::Command;

fn chaos(seed: &str, secs: &str, nodes: &str, faults: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternpost-lab"))
        .args(["chaos", "--scale", "0.2", "--hold-secs", "2", "--seed", seed, "--secs", secs])
        .args(["--nodes", nodes, "--fault", faults])
        .output()
        .expect("the lab runs");
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{err}\n{out}");
}

#[test]
fn nodes_that_die_or_freeze_break_no_promise() {
    chaos("1", "50", "3", "kill,kill-two,kill-all,freeze,clock-jump");
}

#[test]
fn cut_links_break_no_promise() {
    chaos("2", "50", "5", "partition,split,one-way,isolate-leader,move");
}

#[test]
fn bad_disks_break_no_promise() {
    chaos("3", "50", "3", "wipe,roll-back,roll-back-cut-off,flip-bits");
}
