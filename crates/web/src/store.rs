//! The device's files, in the browser's private file system (OPFS).

use std::sync::Arc;
use std::time::Duration;

use lanternpost_client::{HomeStorage, Lineage, Options, Secret};
use lanternpost_platform::{Instant, sleep};
use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::VfsFilesManager;
use sqlite_wasm_vfs::sahpool::{OpfsSAHPoolCfgBuilder, OpfsSAHPoolUtil, install};
use wasm_bindgen::prelude::*;

use crate::device::Device;
use crate::key::{Record, folder_of};
use crate::tunnel::Tunnels;

/// Two databases with a log and a journal each, and as many for their copies under a new key.
const FILES: usize = 12;
/// A dead worker's lock can be released before its files are.
const RELEASE_WAIT: Duration = Duration::from_secs(10);
const RELEASE_POLL: Duration = Duration::from_millis(50);

/// The files and their wrapped key. Only the worker that holds the device's Web Lock may have it.
#[wasm_bindgen]
pub struct Store {
    files: OpfsSAHPoolUtil,
    /// The copies of the key that belong to the files.
    records: Vec<Record>,
}

#[wasm_bindgen]
impl Store {
    /// Takes the files. That is enough to erase them.
    pub async fn mount() -> Result<Store, JsError> {
        let pool = OpfsSAHPoolCfgBuilder::new().directory("lanternpost").initial_capacity(FILES);
        let (pool, began) = (pool.build(), Instant::now());
        let files = loop {
            match install::<WasmOsCallback>(&pool, true).await {
                Err(_) if began.elapsed() < RELEASE_WAIT => sleep(RELEASE_POLL).await,
                installed => break installed?,
            }
        };
        Ok(Self { files, records: Vec::new() })
    }

    /// Whether this browser has no device yet.
    pub fn is_empty(&self) -> Result<bool, JsError> {
        Ok(self.files.names()?.is_empty())
    }

    /// Finds the files' key, or gives a new device one that the browser protects. False if files are
    /// here without their key. They can then only be erased.
    pub async fn find_key(&mut self) -> Result<bool, JsError> {
        let names = self.files.names()?;
        if names.is_empty() {
            self.records = vec![Record::write(&Secret::generate(&mut rand::rng()), None).await?];
            return Ok(true);
        }
        // Damage can also bring back an earlier record, whose files are gone.
        let has_files = |it: &Record| names.iter().any(|name| name.contains(&it.folder()));
        let copies = [Record::read(false).await, Record::read(true).await];
        self.records = match copies.map(|copy| copy.map(|it| it.filter(has_files))) {
            [Ok(Some(first)), Ok(Some(spare))] if first.folder() == spare.folder() => {
                vec![first, spare]
            }
            [Ok(Some(first)), _] => {
                first.copy(true).await;
                vec![first]
            }
            [_, Ok(Some(spare))] => {
                spare.copy(false).await;
                vec![spare]
            }
            [Err(error), _] | [_, Err(error)] => return Err(error),
            [Ok(None), Ok(None)] => return Ok(false),
        };
        remove_other_files(&self.files, self.record()?).map(|()| true)
    }

    /// Starts the device, unless it needs a key from [`Store::unlock`] and `unlocked` is not that.
    /// `worker` and `ended` are the [`Lineage`] of workers.
    pub async fn start(
        &self,
        unlocked: Option<Vec<u8>>,
        worker: u64,
        ended: Option<u64>,
    ) -> Result<Option<Device>, JsError> {
        let Some(key) = self.key(unlocked).await? else { return Ok(None) };
        let mut options = Options::home(self.record()?.folder(), key);
        options.config.lineage = Some(Lineage { this: worker, ended });
        options.transport = Some(Arc::new(Tunnels));
        Ok(Some(Device::start(options, self.record()?.protection())?))
    }

    /// The key that `passphrase` opens. Tabs keep it in memory, so that any of them can take over.
    pub fn unlock(&self, passphrase: &str) -> Result<Vec<u8>, JsError> {
        let (first, spare) = (self.record()?, self.records.get(1));
        let key = first.open_with(passphrase).or_else(|error| match spare {
            // Only the passphrase can tell which of two that differ is the damaged one.
            Some(spare) if spare.differs_from(first) => spare.open_with(passphrase),
            _ => Err(error),
        });
        Ok(key?.as_bytes().to_vec())
    }

    /// Moves a stopped device under a new key, so that nothing which opened it before does so after.
    /// With a passphrase it gives that key. The worker must then end.
    pub async fn protect(
        &self,
        unlocked: Option<Vec<u8>>,
        passphrase: Option<String>,
    ) -> Result<Option<Vec<u8>>, JsError> {
        let old = self.key(unlocked).await?.ok_or_else(|| JsError::new("the device is locked"))?;
        let new = Secret::generate(&mut rand::rng());
        let open = |key| HomeStorage::open(folder_of(key).as_ref(), key);
        open(&old)?.copy_into(open(&new)?)?;
        remove_other_files(&self.files, &Record::write(&new, passphrase.as_deref()).await?)?;
        Ok(passphrase.map(|_| new.as_bytes().to_vec()))
    }

    /// Forgets a stopped device for good.
    pub async fn erase(&self) -> Result<(), JsError> {
        Record::delete().await?;
        Ok(self.files.clear()?)
    }

    fn record(&self) -> Result<&Record, JsError> {
        self.records.first().ok_or_else(|| JsError::new("the browser has lost the device's key"))
    }

    async fn key(&self, unlocked: Option<Vec<u8>>) -> Result<Option<Secret>, JsError> {
        let unlocked = unlocked.and_then(|key| key.try_into().ok()).map(Secret::from_bytes);
        let record = self.record()?;
        let unlocked = unlocked.filter(|key| folder_of(key) == record.folder());
        Ok(record.open().await?.or(unlocked))
    }
}

/// Files under any other key are on the losing side of a change of key.
fn remove_other_files(files: &OpfsSAHPoolUtil, record: &Record) -> Result<(), JsError> {
    let folder = record.folder();
    for name in files.names()?.iter().filter(|name| !name.contains(&folder)) {
        files.remove(name)?;
    }
    Ok(())
}
