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
fn a_restore_from_a_following_backup_loses_two_seconds_at_most() {
    chaos("5", "40", "3", "restore,stop-backup,kill");
}

#[test]
fn bad_disks_break_no_promise() {
    chaos("3", "50", "3", "wipe,roll-back,roll-back-cut-off,flip-bits");
}

#[test]
fn slow_nodes_and_lost_zones_break_no_promise() {
    chaos("4", "50", "5", "slow-disk,hung-disk,bad-link,stutter,zone");
}

#[test]
fn twins_swapped_disks_and_reboots_break_no_promise() {
    chaos("5", "50", "3", "twin,twin-takes-over,swap-disks,reboot,reboot-all");
}
