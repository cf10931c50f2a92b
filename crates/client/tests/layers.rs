//! The parts of `src/chat` form layers, in the order of the table at the top of its `mod.rs`.

use std::fs;
use std::path::{Path, PathBuf};

/// The modules in the table's first column, from the top.
fn layers(chat: &Path) -> Vec<String> {
    let root = fs::read_to_string(chat.join("mod.rs")).expect("the module is there");
    let cells = root.lines().filter_map(|line| line.strip_prefix("//! | `")?.split_once("` |"));
    cells.flat_map(|(names, _)| names.split("`, `")).map(str::to_owned).collect()
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files(entry.path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn no_part_of_a_conversation_uses_a_later_one() {
    let chat = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/chat");
    let layers = layers(&chat);
    let rank = |name: &str| {
        let rank = layers.iter().position(|layer| layer == name);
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
