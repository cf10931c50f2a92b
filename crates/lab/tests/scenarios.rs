//! The three named failures, on real node processes, at a small size.
#![allow(clippy::unwrap_used)]

use std::process::Command;

fn holds(scenario: &str, scale: &str) {
    let lab = env!("CARGO_BIN_EXE_lanternpost-lab");
    let output = Command::new(lab)
        .args(["--json", "scenario", scenario, "--scale", scale])
        .output()
        .unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let findings: serde_json::Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(findings["violations"], 0);
    assert!(findings["checks"].as_object().unwrap().len() >= 4);
}

#[test]
fn race() {
    holds("race", "0.02");
}

#[test]
fn sleeper() {
    holds("sleeper", "0.05");
}

#[test]
fn compaction() {
    holds("compaction", "0.002");
}

/// Times and shares of bytes mean nothing at this size.
#[test]
fn old_history() {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternpost-lab"))
        .args(["--json", "scenario", "old-history", "--scale", "0.002"])
        .output()
        .unwrap();
    let findings: serde_json::Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(output.status.success(), findings["violations"] == 0);
    for claim in [
        "every member reads every saved message, once and in order",
        "old history is whole once the bucket is back",
        "real devices show every message of their year, in order",
    ] {
        assert_eq!(findings["checks"][claim], true, "{claim}");
    }
}
