//! Harm to a node's files: flipped bits, and a file system with no room.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use walkdir::WalkDir;

const FLIPS: usize = 8;
/// Room on a small disk beyond twice what the node holds.
const SPARE_BYTES: u64 = 512 << 20;

fn files_under(dir: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(dir).sort_by_file_name() {
        let entry = entry?;
        let size = entry.metadata()?.len();
        if entry.file_type().is_file() && size > 0 {
            files.push((entry.into_path(), size));
        }
    }
    Ok(files)
}

/// Flips a few bits among the files under `dir`, small ones as likely as large.
pub(super) fn flip_bits(dir: &Path, rng: &mut impl Rng) -> Result<()> {
    let files = files_under(dir)?;
    for _ in 0..rng.random_range(1..=FLIPS) {
        let (path, _) = files.choose(rng).context("the node has no files")?;
        let bytes = fs::read(path)?;
        // Logs are allocated ahead, and a flip in the unused part would test nothing.
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        let at = rng.random_range(0..=used);
        let flipped = bytes[at] ^ 1 << rng.random_range(0..8);
        File::options().write(true).open(path)?.write_all_at(&[flipped], at as u64)?;
        tracing::info!("flipped a bit of byte {at} of {}", path.display());
    }
    Ok(())
}

/// A tmpfs over a node's data folder, holding a copy of it. Dropping it unmounts it.
pub(super) struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(dir: &Path) -> Result<Self> {
        let size = 2 * files_under(dir)?.iter().map(|(_, size)| size).sum::<u64>() + SPARE_BYTES;
        let aside = dir.with_extension("aside");
        fs::rename(dir, &aside)?;
        fs::create_dir(dir)?;
        run(Command::new("mount")
            .args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"])
            .arg(dir))
        .context("a full disk needs the right to mount: run this under `unshare -rm`")?;
        let disk = Self(dir.into());
        run(Command::new("cp").arg("-aT").args([&aside, dir]))?;
        fs::remove_dir_all(aside)?;
        Ok(disk)
    }

    /// Takes all the room that is left.
    pub fn fill(&self) -> Result<()> {
        let mut ballast = File::options().create(true).append(true).open(self.ballast())?;
        match io::copy(&mut io::repeat(0), &mut ballast) {
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn free(&self) -> Result<()> {
        Ok(fs::remove_file(self.ballast())?)
    }

    pub fn copy_back(self) -> Result<()> {
        let (dir, aside) = (self.0.clone(), self.0.with_extension("aside"));
        run(Command::new("cp").arg("-aT").args([&dir, &aside]))?;
        drop(self);
        Ok(fs::rename(aside, dir)?)
    }

    fn ballast(&self) -> PathBuf {
        self.0.join("ballast")
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        if let Err(error) = run(Command::new("umount").arg("--lazy").arg(&self.0)) {
            tracing::warn!("{error:#}");
        }
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
