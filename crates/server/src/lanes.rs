//! How many lanes a node has, and where each keeps its data.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternpost_replica::MAX_LANES;

use crate::settings::Settings;
use crate::{counter, files};

/// Beside the settings: the number that a founder has chosen for itself.
const CHOSEN: &str = "lanes";
/// Beside them too, while the node's data was last found to be of a version that has no lanes.
const AWAITS_UPGRADE: &str = "lanes-await-upgrade";
/// Lanes do about a third of a node's work, and the first also runs workers. An idle one still costs
/// packets and syncs, so a small node has just that one.
const CPUS_PER_LATER_LANE: usize = 3;
const LEAST_CPUS: usize = 4;
/// Each has caches and buffers of its own.
const MIB_PER_LANE: u64 = 256;

/// The number of lanes that suits a new node with so many CPUs to itself.
pub fn usual_count(cpus: usize, memory_mib: u64) -> u8 {
    let most = (memory_mib / MIB_PER_LANE).min(MAX_LANES.into()) as usize;
    let wanted = if cpus < LEAST_CPUS { 1 } else { 1 + cpus / CPUS_PER_LATER_LANE };
    wanted.min(most).max(1) as u8
}

/// The node's part of its machine's CPUs, which it shares with the other founders at its address.
pub(crate) fn own_cpus(settings: &Settings, machine_cpus: usize) -> usize {
    let own = Some(settings.cpus.len()).filter(|cpus| *cpus > 0).unwrap_or(usize::MAX);
    own.min(machine_cpus / founders_here(settings).max(1))
}

fn founders_here(settings: &Settings) -> usize {
    fn host(addr: &str) -> Option<&str> {
        addr.rsplit_once(':').map(|it| it.0)
    }
    settings.seeds.iter().filter(|it| host(&it.addr) == host(&settings.node.addr)).count()
}

/// As [`usual_count`], for one of several nodes that may each use any CPU, and have so many apiece. Whatever
/// else runs on such a machine takes its part too, so it is full before the lanes are.
fn shared_count(cpus: usize, memory_mib: u64) -> u8 {
    usual_count(cpus.saturating_sub(CPUS_PER_LATER_LANE), memory_mib)
}

/// Among how many lanes the node in `dir` is to divide its shards. Unless its settings say, a founder
/// chooses before it first joins, and keeps to that whatever becomes of its machine or its data.
pub(crate) fn count(dir: &Path, settings: &Settings, machine_cpus: usize) -> Result<u8> {
    let path = dir.join(CHOSEN);
    let is_founder = settings.seeds.iter().any(|seed| seed.id == settings.node.id);
    if let Some(count) = settings.lanes {
        return Ok(count);
    } else if is_founder && settings.joined_at.is_some() && !counter::has_joined(dir) {
        let is_shared = settings.cpus.is_empty() && founders_here(settings) > 1;
        let choose = if is_shared { shared_count } else { usual_count };
        let count = choose(own_cpus(settings, machine_cpus), settings.limits.memory_mib);
        if count > 1 || path.exists() {
            files::write(&path, &format!("{count}\n"))?;
        }
    }
    if !path.exists() {
        return Ok(1);
    }
    let count =
        files::read_text(&path)?.trim().parse().ok().filter(|it| (1..=MAX_LANES).contains(it));
    count.with_context(|| format!("{} is damaged; set `lanes` in the settings", path.display()))
}

/// Whether the node must keep to one lane. An empty disk can't say, so then the last answer holds.
pub(crate) fn awaits_upgrade(dir: &Path, is_data_old: bool, is_disk_empty: bool) -> Result<bool> {
    let path = dir.join(AWAITS_UPGRADE);
    let awaits = is_data_old || is_disk_empty && path.exists();
    match (path.exists(), awaits) {
        (false, true) => files::write(&path, "")?,
        (true, false) => fs::remove_file(&path)?,
        _ => {}
    }
    Ok(awaits)
}

/// The first lane has the data folder itself, as a node without lanes does.
pub(crate) fn folder(data: &Path, lane: u8) -> PathBuf {
    if lane == 0 { data.into() } else { data.join(format!("lane-{lane}")) }
}

/// Deletes the folder of a lane that has handed everything over. One that can't be deleted, as when it
/// is a disk of its own, stays as it is and does no harm.
pub(crate) fn discard(data: &Path, lane: u8) {
    let folder = folder(data, lane);
    if let Err(error) = delete_whole(data, &folder) {
        tracing::warn!("{} is no longer needed, but can't be deleted: {error:#}", folder.display());
    }
}

/// Half of a lane's folder would stop a start.
fn delete_whole(data: &Path, folder: &Path) -> Result<()> {
    let aside = data.join("lane-discarded");
    fs::remove_dir_all(&aside).ok();
    fs::rename(folder, &aside)?;
    lanternpost_replica::sync_path(data)?;
    Ok(fs::remove_dir_all(aside)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_wiped_before_its_cluster_is_upgraded_keeps_to_one_lane() {
        let dir = tempfile::tempdir().unwrap();
        let (empty, old, upgraded) = ((false, true), (true, false), (false, false));
        let start = |(is_old, is_empty)| awaits_upgrade(dir.path(), is_old, is_empty).unwrap();
        let starts = [empty, old, empty, upgraded, empty];
        assert_eq!(starts.map(start), [false, true, true, false, false]);
    }

    #[test]
    fn a_new_node_has_as_many_lanes_as_its_cpus_and_its_memory_can_use() {
        let machines = [
            (0, 64),
            (3, 8_192),
            (4, 8_192),
            (8, 8_192),
            (16, 16_384),
            (16, 1_024),
            (128, 1 << 20),
        ];
        assert_eq!(machines.map(|(cpus, mib)| usual_count(cpus, mib)), [1, 1, 2, 3, 6, 4, 8]);
        assert_eq!([0, 5, 7, 10].map(|cpus| shared_count(cpus, 8_192)), [1, 1, 2, 3]);
    }
}
