//! Whether a backup lists the pieces that its messages need.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use lanternpost_files::PieceName;
use lanternpost_replica::visit_rows;
use lanternpost_store::SentFiles;

use super::{Backup, Pieces};

/// How far the clocks of the nodes and of the backup's machine may differ.
const CLOCK_SLACK_S: u64 = 60;
/// The first version with files.
const FILES_VERSION: lanternpost_wire::Version = 4;

impl Backup {
    /// Fails if it lacks a piece of a sent file, and does not admit that as left out, lost or yet to come.
    /// Returns how many it has left out, and how many are yet to come.
    pub(super) fn check_sent_files(&self) -> Result<(usize, usize)> {
        let coverage = &self.manifest.files;
        if coverage.is_empty() && self.active_version() < Some(FILES_VERSION) {
            return Ok((0, 0));
        }
        let covered_s = coverage.behind_since_s.unwrap_or(u64::MAX).saturating_sub(CLOCK_SLACK_S);
        let mut shards = Vec::from_iter(self.cut.points.iter().map(|_| SentFiles::default()));
        for (shard, files) in (0..).zip(&mut shards) {
            visit_rows(self.chunks(shard), |key, value| files.see_row(key, value))?;
        }
        self.cut.walk(self.log(), |stretch, _| {
            let files = &mut shards[usize::from(stretch.shard)];
            let trusted = stretch.entries.last.era_time_s().and(self.manifest.catalog.trusted_era);
            let era = trusted.unwrap_or(self.era());
            stretch.entries.commands.iter().for_each(|command| files.see_command(command, era));
            Ok(())
        })?;
        let (pieces, mut missing, mut uncopied) = (Pieces::of(&self.dir), 0, 0);
        // A note goes only after its piece is listed, so the notes are read first.
        let mut lost = BTreeSet::from_iter(pieces.lost());
        lost.retain(|name| !coverage.is_empty() || !pieces.is_unreadable(name));
        for (shard, files) in (0..).zip(shards) {
            let before = |ms| files.whole_before(ms).flat_map(|it| PieceName::all(shard, it));
            let mut lacked = &BTreeSet::from_iter(before(u64::MAX)) - &lost;
            pieces.walk(shard, |name| name.map(|name| _ = lacked.remove(&name)))?;
            missing +=
                before(covered_s.saturating_mul(1_000)).filter(|it| lacked.remove(it)).count();
            uncopied += lacked.len();
        }
        ensure!(
            missing == 0 || coverage.is_empty(),
            "the backup never copied {missing} pieces that its messages need; back up to a new folder"
        );
        Ok((missing, uncopied))
    }
}
