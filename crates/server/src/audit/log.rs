//! A copy of the audit log. Lines are kept as they came, so those of a later release are passed on.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_crypto::Hash;
use serde::de::IgnoredAny;

use super::{Act, Entry};

const FILE: &str = "audit.jsonl";
/// It has the [`STANDING_PART`] again, so that the log can be rotated or trimmed as any other.
const STANDING_FILE: &str = "standing.list";
/// Copies are compared in 256 parts. This one has the certificates, revocations and settings, and so decides who
/// counts. Acts are spread over the others by their hashes.
pub const STANDING_PART: u8 = 0;
/// Room for an operator's certificates under the last authority that a cluster can have.
const MAX_LINE_BYTES: usize = 16 << 10;

/// The lines that one holder has.
#[derive(Clone, Debug, Default)]
pub struct AuditLog {
    parts: BTreeMap<u8, Part>,
}

#[derive(Clone, Debug, Default)]
struct Part {
    lines: BTreeMap<Hash, String>,
    digest: u64,
}

impl AuditLog {
    /// Reads the copy in a folder, if there is one. A line that is torn or damaged is left out.
    pub fn load(dir: &Path) -> Result<Self> {
        let mut log = Self::default();
        [STANDING_FILE, FILE].iter().try_for_each(|file| log.read(&dir.join(file)))?;
        Ok(log)
    }

    /// Those of its lines that decide who counts, and that a trimming of the log in `dir` would lose.
    pub fn standing_at_risk(&self, dir: &Path) -> Result<Vec<String>> {
        let mut kept = Self::default();
        kept.read(&dir.join(STANDING_FILE))?;
        Ok(kept.add(self.lines_in(&[STANDING_PART])))
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        match fs::read(path) {
            Ok(bytes) => drop(self.add(String::from_utf8_lossy(&bytes).lines().map(Into::into))),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error).context(format!("can't read {}", path.display())),
        }
        Ok(())
    }

    /// Names a line.
    pub fn id(line: &str) -> Hash {
        Hash::of("lanternpost 6 audit line", &[line.as_bytes()])
    }

    /// The part that a line belongs in.
    pub fn part_of(line: &str) -> u8 {
        match Entry::parse(line) {
            Some(Entry::Operator(_) | Entry::Revocation(_) | Entry::Setting(_)) => STANDING_PART,
            Some(Entry::Act(_)) | None => Self::id(line).0[0].max(STANDING_PART + 1),
        }
    }

    /// Returns those that were news.
    pub fn add(&mut self, lines: impl IntoIterator<Item = String>) -> Vec<String> {
        let is_whole = |line: &String| {
            line.len() <= MAX_LINE_BYTES
                && !line.contains(['\n', '\r'])
                && serde_json::from_str::<IgnoredAny>(line).is_ok()
        };
        let is_news = |line: &String| {
            let (part, id) = (self.parts.entry(Self::part_of(line)).or_default(), Self::id(line));
            let is_news = part.lines.insert(id, line.clone()).is_none();
            if is_news {
                part.digest ^= u64::from_be_bytes(std::array::from_fn(|i| id.0[i + 1]));
            }
            is_news
        };
        lines.into_iter().filter(is_whole).filter(is_news).collect()
    }

    /// Whether it has this line.
    pub fn has(&self, line: &str) -> bool {
        let part = self.parts.get(&Self::part_of(line));
        part.is_some_and(|it| it.lines.contains_key(&Self::id(line)))
    }

    /// Equal for two copies that have the same lines in this part.
    pub fn digest(&self, part: u8) -> u64 {
        self.parts.get(&part).map_or(0, |it| it.digest)
    }

    /// That of every part.
    pub fn digests(&self) -> Vec<u64> {
        (0..=u8::MAX).map(|part| self.digest(part)).collect()
    }

    /// The parts in which it differs from the copy with these digests, a few at a time.
    pub fn differences(&self, digests: &[u64]) -> Vec<Vec<u8>> {
        let differs = |(part, digest): (u8, &u64)| (self.digest(part) != *digest).then_some(part);
        let parts = Vec::from_iter((0..=u8::MAX).zip(digests).filter_map(differs));
        parts.chunks(8).map(Vec::from).collect()
    }

    /// The lines of these parts.
    pub fn lines_in(&self, parts: &[u8]) -> Vec<String> {
        let parts = self.parts.iter().filter(|(part, _)| parts.contains(part));
        parts.flat_map(|(_, it)| it.lines.values().cloned()).collect()
    }

    /// One part's lines with their ids.
    pub fn part(&self, part: u8) -> impl Iterator<Item = (&Hash, &String)> {
        self.parts.get(&part).into_iter().flat_map(|it| &it.lines)
    }

    /// Every line with its id, those of the [`STANDING_PART`] first.
    pub fn lines(&self) -> impl Iterator<Item = (&Hash, &String)> {
        self.parts.values().flat_map(|it| &it.lines)
    }

    /// Oldest first.
    pub fn acts(&self) -> Vec<Act> {
        let act = |(_, line): (_, &String)| match Entry::parse(line)? {
            Entry::Act(act) => Some(act),
            _ => None,
        };
        let mut acts = Vec::from_iter(self.lines().filter_map(act));
        acts.sort();
        acts
    }
}

/// Adds lines to the copy in a folder, durably. Several processes may do so at once.
pub fn append(dir: &Path, lines: &[String]) -> Result<()> {
    let standing = lines.iter().filter(|it| AuditLog::part_of(it) == STANDING_PART);
    append_to(dir, STANDING_FILE, &Vec::from_iter(standing.cloned()))?;
    append_to(dir, FILE, lines)
}

fn append_to(dir: &Path, file: &str, lines: &[String]) -> Result<()> {
    if lines.is_empty() {
        return Ok(());
    }
    let path = dir.join(file);
    let attempt = || {
        let mut file = File::options().create(true).append(true).mode(0o600).open(&path)?;
        // The first line break ends whatever an earlier write has left torn.
        file.write_all(format!("\n{}\n", lines.join("\n")).as_bytes())?;
        file.sync_all()?;
        File::open(dir)?.sync_all()
    };
    attempt().with_context(|| format!("can't write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn act(at_ms: u64) -> String {
        Entry::Act(Act { at_ms, operator: "ada".into(), act: "acts".into(), node: "n1".into() })
            .line()
    }

    #[test]
    fn two_copies_agree_once_they_have_swapped_the_parts_that_differ() {
        let [mut ours, mut theirs] = [(); 2].map(|()| AuditLog::default());
        ours.add((0..900).map(act).chain([r#"{"later":1}"#.into()]));
        theirs.add((3..903).rev().map(act));
        let differences = ours.differences(&theirs.digests());
        assert!(differences.concat().len() <= 7);
        for parts in differences {
            theirs.add(ours.lines_in(&parts));
            ours.add(theirs.lines_in(&parts));
        }
        assert_eq!(ours.digests(), theirs.digests());
        assert!(theirs.has(r#"{"later":1}"#));
        assert!(ours.acts().iter().map(|it| it.at_ms).eq(0..903));
    }

    #[test]
    fn who_counts_outlasts_the_trimming_of_a_log_that_an_earlier_release_wrote() -> Result<()> {
        let (dir, listing) = (tempfile::tempdir()?, Entry::operator(&[[1]]).line());
        fs::write(dir.path().join(FILE), format!("{}\n{listing}\n", act(1)))?;
        append(dir.path(), &AuditLog::load(dir.path())?.standing_at_risk(dir.path())?)?;
        fs::remove_file(dir.path().join(FILE))?;
        let log = AuditLog::load(dir.path())?;
        assert!(log.has(&listing) && !log.has(&act(1)));
        assert!(log.standing_at_risk(dir.path())?.is_empty());
        Ok(())
    }

    #[test]
    fn a_write_that_was_torn_at_any_byte_costs_no_other_line() -> Result<()> {
        for end in 0..act(2).len() {
            let dir = tempfile::tempdir()?;
            fs::write(dir.path().join(FILE), format!("{}\n{}", act(1), &act(2)[..end]))?;
            append(dir.path(), &[act(3), act(1)])?;
            let log = AuditLog::load(dir.path())?;
            assert!(log.lines().count() == 2 && log.has(&act(1)) && log.has(&act(3)));
        }
        Ok(())
    }
}
