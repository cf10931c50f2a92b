//! Modules form layers, in the order of the table at the top of their parent. So they have no cycle.

#![cfg(test)]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

fn sources(of: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(of).join("src")
}

/// The modules in each row of the table's first column, from the top.
fn rows(parent: &str) -> Vec<Vec<&str>> {
    let cells = parent.lines().filter_map(|line| line.strip_prefix("//! | `")?.split_once("` |"));
    cells.map(|(names, _)| names.split("`, `").collect()).collect()
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files(entry.path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn no_part_of_a_conversation_uses_a_later_one() {
    let chat = sources("client").join("chat");
    let parent = fs::read_to_string(chat.join("mod.rs")).unwrap();
    let layers = rows(&parent).concat();
    let rank = |name: &str| {
        let rank = layers.iter().position(|layer| *layer == name);
        rank.unwrap_or_else(|| panic!("`{name}` is not in the table"))
    };
    for file in files(chat.clone()).into_iter().filter(|file| *file != chat.join("mod.rs")) {
        let within = file.strip_prefix(&chat).unwrap();
        let part = within.iter().next().unwrap().to_str().unwrap().trim_end_matches(".rs");
        let text = fs::read_to_string(&file).unwrap();
        for path in text.split("crate::chat::").skip(1) {
            let used = path.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap();
            assert!(rank(used) <= rank(part), "{} uses `{used}`", within.display());
        }
        let is_top = within.iter().count() == 1 || within.ends_with("mod.rs");
        let mut imports = text.lines().filter(|line| line.starts_with("use super::"));
        assert!(
            !imports.any(|line| is_top || line.contains("super::super")),
            "{} is to name other parts from `crate::chat`",
            within.display()
        );
    }
}

/// The paths in the tree that `text` begins with, such as `a::{b, c::d}`, and what follows it.
fn paths(text: &str) -> (Vec<String>, &str) {
    let text = text.trim_start();
    if let Some(mut rest) = text.strip_prefix('{') {
        let mut all = Vec::new();
        while !rest.starts_with('}') {
            let (some, after) = paths(rest);
            all.extend(some);
            rest = after[after.find([',', '}']).unwrap()..].trim_start_matches([',', ' ', '\n']);
        }
        return (all, &rest[1..]);
    }
    let (name, rest) =
        text.split_at(text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap());
    match rest.strip_prefix("::").map(paths) {
        Some((tails, rest)) => (tails.iter().map(|tail| format!("{name}::{tail}")).collect(), rest),
        None => (vec![name.to_owned()], rest),
    }
}

/// A file without its comments and tests.
fn code(file: &Path) -> String {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
    lines.filter(|line| !line.trim_start().starts_with("//")).flat_map(|it| [it, "\n"]).collect()
}

/// Each use, in a crate, of a module that is not in an earlier row than its user.
fn upward_uses(src: &Path) -> Vec<String> {
    let parent = fs::read_to_string(src.join("lib.rs")).unwrap();
    let rows = rows(&parent);
    let layer_of = |path: &str| {
        let holds = |name: &&&str| format!("{path}::").starts_with(&format!("{name}::"));
        rows.iter().enumerate().find_map(|(row, names)| Some((row, *names.iter().find(holds)?)))
    };
    // A name at the crate's root counts as the module that it comes from.
    let root = code(&src.join("lib.rs"));
    let exports = root.split("\npub use ").skip(1).flat_map(|text| paths(text).0);
    let exports: BTreeMap<_, _> =
        exports.map(|path| (path.rsplit("::").next().unwrap().to_owned(), path)).collect();
    let mut upward = Vec::new();
    for file in files(src.to_owned()) {
        let within = file.strip_prefix(src).unwrap().to_str().unwrap();
        let module = within.trim_end_matches(".rs").trim_end_matches("/mod").replace('/', "::");
        let is_exempt =
            ["tests.rs", "fuzzing.rs", "migrate/mod.rs", "lib.rs"].map(|it| within.ends_with(it));
        if is_exempt.contains(&true) || !within.ends_with(".rs") {
            continue;
        }
        let own = layer_of(&module).unwrap_or_else(|| panic!("`{module}` is not in the table"));
        let code = code(&file);
        let way_out = "super::".repeat(module.split("::").count());
        assert!(!code.contains(&way_out), "{within} is to name other modules from `crate`");
        for path in code.split("crate::").skip(1).flat_map(|text| paths(text).0) {
            let export = exports.get(path.split("::").next().unwrap());
            let source = export.map_or(&path, |it| it);
            match layer_of(source) {
                Some(used) if used.0 < own.0 || used == own => {}
                None if source.starts_with("lanternpost_") => {}
                _ => upward.push(format!("{within} uses `{source}`")),
            }
        }
    }
    upward
}

#[test]
fn no_module_of_a_node_uses_one_of_its_own_row_or_a_later_one() {
    for name in ["node", "replica"] {
        assert_eq!(upward_uses(&sources(name)), [""; 0], "in `{name}`");
    }
}
