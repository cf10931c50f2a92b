//! Opening a node's data within its memory budget, and filling it from a backup.

use std::fs::File;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::Secret;
use lanternpost_node::Node;
use lanternpost_replica::{Chunks, Config, Disk, DiskError, Host};

use crate::archive::Manifest;
use crate::settings::Settings;
use crate::token::{InvitationKey, Restore};

/// How long a node's last process, just killed, may take to let go of its files and ports.
const PREDECESSOR: Duration = Duration::from_secs(5);

/// Locks the node's folder, once its ports are free too.
pub(super) fn claim(dir: &Path, settings: &Settings) -> Result<File> {
    let (started, lock) = (Instant::now(), File::open(dir)?);
    let is_taken =
        |addr| TcpListener::bind(addr).is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    while (lock.try_lock().is_err()
        || settings.http.into_iter().chain([settings.listen]).any(is_taken))
        && started.elapsed() < PREDECESSOR
    {
        std::thread::sleep(Duration::from_millis(20));
    }
    ensure!(lock.try_lock().is_ok(), "the node in {} is already running", dir.display());
    Ok(lock)
}

pub(super) fn node(dir: &Path, settings: &Settings) -> Result<Node> {
    let invitation_key =
        settings.cluster.invitations.then(|| InvitationKey::load(dir)).transpose()?;
    let share = |parts| settings.limits.memory_share(parts);
    let shard =
        lanternpost_store::Config { cache_bytes: share(4) / usize::from(settings.cluster.shards) };
    let host = disk(&settings.data, settings)
        .and_then(|disk| Host::open(host_config(settings), shard, disk, 0));
    let host =
        host.with_context(|| format!("can't use the data in {}", settings.data.display()))?;
    let mut limits = settings.load;
    limits.open_bytes = limits.open_bytes.min(share(8));
    limits.ring_bytes = limits.ring_bytes.min(share(32));
    let invitation_key = invitation_key.map(|key| Secret::from_bytes(key.0));
    Ok(Node::new(lanternpost_node::Config { me: settings.node.id, invitation_key, limits }, host))
}

/// Loads a founder's share of `backup` into its empty data folder.
pub(crate) fn restore(
    dir: &Path,
    settings: &Settings,
    restore: &Restore,
    backup: &Path,
) -> Result<()> {
    let manifest = Manifest::load(backup)?;
    ensure!(manifest.id() == restore.backup, "this token was made for another backup");
    let unreadable = |error: anyhow::Error| DiskError::Failed(format!("{error:#}"));
    let mut chunks = |shard| -> Chunks {
        match manifest.chunks(backup, shard) {
            Ok(chunks) => {
                Box::new(chunks.map(move |chunk| chunk.map_err(|error| unreadable(error.into()))))
            }
            Err(error) => Box::new(std::iter::once(Err(unreadable(error)))),
        }
    };
    let data = dir.join(&settings.data);
    let restored = disk(&data, settings)
        .and_then(|disk| disk.restore(&host_config(settings), restore.era, &mut chunks));
    restored.with_context(|| {
        format!("can't restore into {}; empty it before trying again", data.display())
    })
}

fn disk(data: &Path, settings: &Settings) -> Result<Disk, DiskError> {
    Disk::open_with_cache(data, settings.limits.memory_share(8) as u64)
}

fn host_config(settings: &Settings) -> Config {
    let mut tuning = settings.tuning.clone();
    tuning.flush_after_bytes =
        tuning.flush_after_bytes.min(settings.limits.memory_share(32) as u64);
    tuning.retain_log_bytes = tuning.retain_log_bytes.min(settings.limits.memory_share(1) as u64);
    Config {
        me: settings.node.clone(),
        founders: settings.seeds.clone(),
        shards: settings.cluster.shards,
        replicas: settings.cluster.replicas,
        seed: rand::random(),
        tuning,
    }
}
