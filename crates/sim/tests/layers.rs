//! No modules of a product crate import each other, and some form the layers that their parent lists.

#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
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
            ["tests.rs", "fuzzing.rs", "legacy/mod.rs", "lib.rs"].map(|it| within.ends_with(it));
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

/// A path from a crate's root.
type Route = Vec<String>;

/// Each module's code, and what that imports from its own crate.
struct Crate(BTreeMap<Route, (String, Vec<Route>)>);

impl Crate {
    fn read(src: &Path) -> Self {
        let module = |file: PathBuf| {
            let within = file.strip_prefix(src).ok()?.to_str()?.strip_suffix(".rs")?;
            let is_apart =
                within.split('/').any(|it| ["tests", "fuzzing", "bin", "main"].contains(&it));
            (!is_apart).then(|| (within.to_owned(), code(&file)))
        };
        Self::of(files(src.to_owned()).into_iter().filter_map(module))
    }

    fn of(files: impl IntoIterator<Item = (String, String)>) -> Self {
        let module = |(file, code): (String, String)| {
            let names = file.split('/').filter(|it| !["mod", "lib"].contains(it));
            let module: Route = names.map(String::from).collect();
            let used = code.split("use ").skip(1);
            let named = ["crate::", "super::"].into_iter().flat_map(|it| code.match_indices(it));
            let named = named.filter(|it| !code[..it.0].ends_with(':')).map(|it| &code[it.0..]);
            let imports = used.chain(named).flat_map(|text| paths(text).0);
            let imports = imports.map(|path| route(&module, &path)).collect();
            (module, (code, imports))
        };
        Self(files.into_iter().map(module).collect())
    }

    /// The module that defines what `route` names, whichever others export it.
    fn source(&self, route: &[String]) -> Route {
        let depth = (0..=route.len()).rfind(|len| self.0.contains_key(&route[..*len])).unwrap();
        let (module, rest) = route.split_at(depth);
        let export = self.0[module].1.iter().find_map(|import| {
            let ((last, from), name) = (import.split_last()?, rest.first()?);
            // A glob ends in an empty name.
            let fits = last == name || last.is_empty() && self.defines(from, name);
            let is_export = fits && self.0.contains_key(from) && !self.defines(module, name);
            (is_export && from != module && !from.is_empty()).then(|| [from, rest].concat())
        });
        export.map_or_else(|| module.to_vec(), |export| self.source(&export))
    }

    fn defines(&self, module: &[String], name: &str) -> bool {
        let code = self.0.get(module).map_or("", |it| &it.0);
        let words: Vec<_> = code.split(|c: char| !c.is_alphanumeric() && c != '_').collect();
        let kinds = ["struct", "enum", "type", "const", "fn", "trait"];
        words.windows(2).any(|pair| pair[1] == name && kinds.contains(&pair[0]))
    }

    /// The modules that lead back to themselves through their siblings. What a module's children
    /// import counts as its own, except that each step under `legacy` stands alone.
    fn cycles(&self) -> Vec<String> {
        let alone = |module: &[String]| match module {
            [first, step @ ..] if first == "legacy" => step.to_vec(),
            _ => module.to_vec(),
        };
        let mut edges = BTreeSet::new();
        for (module, (_, imports)) in &self.0 {
            for import in imports {
                let (from, to) = (alone(module), alone(&self.source(import)));
                if let Some(at) = from.iter().zip(&to).position(|(a, b)| a != b) {
                    edges.insert((from[..=at].join("::"), to[..=at].join("::")));
                }
            }
        }
        loop {
            let (users, used): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
            if users == used {
                return users.into_iter().collect();
            }
            edges.retain(|(from, to)| used.contains(from) && users.contains(to));
        }
    }
}

fn route(module: &[String], path: &str) -> Route {
    let mut route = module.to_vec();
    for name in path.split("::") {
        match name {
            "crate" => route.clear(),
            "super" => drop(route.pop()),
            "self" => {}
            _ => route.push(name.to_owned()),
        }
    }
    route
}

#[test]
fn no_product_crate_has_an_import_cycle() {
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if !["lab", "sim", "fuzz"].contains(&name.as_str()) {
            assert_eq!(Crate::read(&sources(&name)).cycles(), [""; 0], "in `{name}`");
        }
    }
}

#[test]
fn a_cycle_is_found_through_children_and_exports() {
    let files = [
        ("lib", "pub use a::*; pub use b::B;"),
        ("a", "use crate::{B, c}; pub struct A;"),
        ("b/mod", "pub struct B;"),
        ("b/child", "fn make() -> crate::A {}"),
        ("c", "use std::fmt;"),
        ("d", "use super::a::A;"),
    ];
    assert_eq!(
        Crate::of(files.map(|(file, code)| (file.into(), code.into()))).cycles(),
        ["a", "b"]
    );
}
