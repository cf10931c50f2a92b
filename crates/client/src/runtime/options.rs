//! What a [`Client`](crate::Client) is opened with.

use std::path::PathBuf;
use std::sync::Arc;

use lanternpost_crypto::Secret;
use lanternpost_wire::ClusterFile;

use crate::{Config, MemoryStorage, Transport};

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
    /// How it reaches the nodes, if not by TCP.
    pub transport: Option<Arc<dyn Transport>>,
    // It lets a test slow or cut one device's link, which has no figure. It is off because it only
    // does harm. Set it only in tests. See journal/bugs/chaos.md.
    /// Faults to put on its network traffic.
    #[cfg(feature = "testing")]
    pub shaping: crate::Shaping,
    /// Whether to connect at once, or wait for [`Client::set_online`](crate::Client::set_online).
    pub online: bool,
    // It makes a sender session repeatable, which has no figure. It is off because whoever knows the seed has
    // the keys. Set it only in tests. See journal/decisions/simulator.md.
    /// Seeds every random choice, **private keys included**.
    #[cfg(feature = "testing")]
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
        Self {
            storage,
            cluster: None,
            config: Config::default(),
            transport: None,
            #[cfg(feature = "testing")]
            shaping: Default::default(),
            online: true,
            #[cfg(feature = "testing")]
            seed: None,
        }
    }

    /// What the device draws its keys and nonces from.
    pub(super) fn device_seed(&self) -> [u8; 32] {
        #[cfg(feature = "testing")]
        if let Some(seed) = self.seed {
            return lanternpost_crypto::Hash::of("lanternpost test seed", &[&seed.to_le_bytes()]).0;
        }
        rand::random()
    }

    /// Sets the cluster.
    #[must_use]
    pub fn cluster(mut self, cluster: ClusterFile) -> Self {
        self.cluster = Some(cluster);
        self
    }
}
