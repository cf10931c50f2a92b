//! What a [`Client`](crate::Client) is opened with.

use std::path::PathBuf;

use lanternpost_crypto::Secret;
use lanternpost_wire::ClusterFile;

use crate::{Config, MemoryStorage, Shaping};

/// Where a device lives and how it behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where its state is kept.
    pub storage: StorageOptions,
    /// The cluster to join. Needed until the device has an account; after that it only adds
    /// addresses.
    pub cluster: Option<ClusterFile>,
    /// Its settings.
    pub config: Config,
    /// Faults to put on its network traffic.
    pub shaping: Shaping,
    /// Whether to connect at once, or wait for [`Client::set_online`](crate::Client::set_online).
    pub online: bool,
    /// Seeds every random choice, **private keys included**. For tests and load generators only.
    pub seed: Option<u64>,
}

/// Where a device's state is kept.
#[derive(Clone, Debug)]
pub enum StorageOptions {
    /// In memory.
    Memory(MemoryStorage),
    /// In a folder, encrypted.
    Home {
        /// The folder, created if missing.
        dir: PathBuf,
        /// The key that its contents are encrypted under.
        key: Secret,
    },
}

impl Options {
    /// A new device that keeps its state in memory.
    pub fn memory(cluster: ClusterFile) -> Self {
        Self::new(StorageOptions::Memory(MemoryStorage::default())).cluster(cluster)
    }

    /// The device in the folder `dir`, encrypted under `key`.
    pub fn home(dir: impl Into<PathBuf>, key: Secret) -> Self {
        Self::new(StorageOptions::Home { dir: dir.into(), key })
    }

    /// The device in `storage`.
    pub fn new(storage: StorageOptions) -> Self {
        let (config, shaping) = Default::default();
        Self { storage, cluster: None, config, shaping, online: true, seed: None }
    }

    /// Sets the cluster.
    #[must_use]
    pub fn cluster(mut self, cluster: ClusterFile) -> Self {
        self.cluster = Some(cluster);
        self
    }
}
