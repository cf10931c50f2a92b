//! One command that starts nodes, fronts and generators.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// 96 users in circles, whose offline devices miss 300 messages.
const CROWD: &str = "seed = 3\nscale = 1\nusers = 96\ngroups = 30\nonline_share = 0.6\n\
    devices = [[1, 3, 1]]\ncontacts = [[1, 2, 1]]\ngroup_size = [[3, 6, 1]]\ngroup_share = 0.3\n\
    message_bytes = [[1, 200, 1]]\nreconnects_per_s = 20\nmissed_messages = 300\n\
    circles = { users = 12 }\n[[phase]]\nsecs = 3\nrate = 100\n";
const FAULTS: &str = "\
    [[event]]\nat_s = 0.3\nkind = 'kill'\non = 'fronts'\ntarget = 'unharmed'\nfor_s = 0.4\n\
    [[event]]\nat_s = 0.9\nkind = 'pause'\non = 'fronts'\ntarget = 'unharmed'\nfor_s = 0.3\n\
    [[event]]\nat_s = 1.4\nkind = 'kill'\nfor_s = 0.4\n\
    [[event]]\nat_s = 2.2\nkind = 'restart'\non = 'fronts'\ncount = 9\n";

/// Whether it succeeded, its report, and its log.
fn lab(dir: &Path, args: &str) -> (bool, Value, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternpost-lab"));
    command.current_dir(dir).env_remove("RUST_LOG").arg("--json").args(args.split(' '));
    let output = command.output().expect("the lab runs");
    let report = serde_json::from_slice(&output.stdout).unwrap_or_default();
    (output.status.success(), report, String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn three_generators_go_through_failing_fronts_and_a_loss_on_each_is_caught() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("crowd.toml"), [CROWD, FAULTS].concat()).unwrap();
    let (clean, _, log) = lab(dir.path(), "run crowd.toml");
    assert!(!clean && log.contains("needs --fronts"), "{log}");

    let args = "run crowd.toml --shards 6 --fronts 2 --generators 3 --real-share 0.05 --record r";
    let (clean, report, log) = lab(dir.path(), args);
    assert!(clean, "{log}{report:#}");
    let list = |value: &Value| value.as_array().unwrap().clone();
    let hit = |fault: Value| format!("{} {}", list(&fault["nodes"]).len(), fault["on"]);
    let hits = Vec::from_iter(list(&report["faults"]).into_iter().map(hit));
    assert_eq!(hits, [r#"1 "fronts""#, r#"1 "fronts""#, r#"1 "nodes""#, r#"2 "fronts""#]);
    assert_ne!(report["faults"][0]["nodes"], report["faults"][1]["nodes"]);
    let used = list(&report["phases"][0]["used"]);
    assert_eq!(Vec::from_iter(used.iter().map(|it| it["processes"].clone())), [3, 2, 3]);
    assert!(used.iter().all(|it| it["memory_bytes"].as_u64() > Some(0)), "{report:#}");

    // Each generator has every third circle.
    let text = std::fs::read_to_string(dir.path().join("r")).unwrap();
    let (mut generator, mut is_spared) = (0, [true; 3]);
    let keeps = |line: &&str| {
        let line: Value = serde_json::from_str(line).unwrap();
        generator = line["user"].as_u64().map_or(generator, |user| user as usize / 12 % 3);
        line["type"] != "show" || !std::mem::take(&mut is_spared[generator])
    };
    std::fs::write(dir.path().join("r"), Vec::from_iter(text.lines().filter(keeps)).join("\n"))
        .unwrap();
    let (clean, report, _) = lab(dir.path(), "check r");
    assert!(!clean && report["violation_kinds"]["missing"]["count"] == 3, "{report:#}");
}

#[test]
fn clusters_of_any_size_load_the_population_that_the_first_run_has_kept() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("crowd.toml"), CROWD).unwrap();
    for (nodes, is_first) in [(3, true), (4, false)] {
        let args = format!(
            "run crowd.toml --shards 6 --real-share 0 --population p --nodes {nodes} --record r"
        );
        let (clean, report, log) = lab(dir.path(), &args);
        assert!(clean && log.contains("0 circles made and 8 found"), "{log}{report:#}");
        assert_eq!(log.contains("8 circles made"), is_first, "{log}");
        // Each conversation had its first entry of the new era in setup.
        let record = std::fs::read_to_string(dir.path().join("r")).unwrap();
        let lines = record.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let first = lines.filter_map(|line| line["seq"].as_u64()).min();
        assert_eq!(first, Some((1 << 32) + 2));
        assert!(report["catch_up"]["swap"]["count"].as_u64() > Some(20), "{report:#}");
    }
}
