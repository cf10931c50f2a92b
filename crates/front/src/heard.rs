//! The addresses that the front has heard from the cluster, in a file beside the cluster's. With them it
//! comes back from a restart, although every node that the cluster's file names has been replaced.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

fn path(cluster_file: &Path) -> PathBuf {
    cluster_file.with_extension("heard")
}

/// They are only places to ask, since whoever answers must show a node's certificate.
pub(crate) fn load(cluster_file: &Path) -> BTreeSet<String> {
    let text = fs::read_to_string(path(cluster_file)).unwrap_or_default();
    text.lines().map(Into::into).collect()
}

/// It waits for the disk. Several fronts may share the file.
pub(crate) fn save(cluster_file: &Path, addresses: &BTreeSet<String>) {
    let path = path(cluster_file);
    let unfinished = path.with_extension(format!("heard-{:x}", rand::random::<u64>()));
    let attempt = || -> io::Result<()> {
        let mut file = File::create(&unfinished)?;
        addresses.iter().try_for_each(|addr| writeln!(file, "{addr}"))?;
        file.sync_all()?;
        fs::rename(&unfinished, &path)
    };
    if let Err(error) = attempt() {
        fs::remove_file(&unfinished).ok();
        tracing::warn!(
            "can't keep the nodes' new addresses in {} ({error}); copy the cluster's file again before the next start",
            path.display()
        );
    }
}
