//! The device's files, in the browser's private file system (OPFS).

use std::sync::Arc;
use std::time::Duration;

use lanternpost_client::{HomeStorage, Options, Secret};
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
    /// `None` if the browser has lost it.
    record: Option<Record>,
}

#[wasm_bindgen]
impl Store {
    /// Takes the files. A new device gets a key that the browser protects.
    pub async fn mount() -> Result<Store, JsError> {
        let pool = OpfsSAHPoolCfgBuilder::new().directory("lanternpost").initial_capacity(FILES);
        let (pool, began) = (pool.build(), Instant::now());
        let files = loop {
            match install::<WasmOsCallback>(&pool, true).await {
                Err(_) if began.elapsed() < RELEASE_WAIT => sleep(RELEASE_POLL).await,
                installed => break installed?,
            }
        };
        let record = match Record::read().await? {
            Some(record) => record,
            None if files.names()?.is_empty() => {
                Record::write(&Secret::generate(&mut rand::rng()), None).await?
            }
            // A record is written before any file, and only the user may give a device up.
            None => return Ok(Self { files, record: None }),
        };
        remove_other_files(&files, &record)?;
        Ok(Self { files, record: Some(record) })
    }

    /// Whether a device's files are here without their key. They can then only be erased.
    pub fn has_lost_key(&self) -> bool {
        self.record.is_none()
    }

    /// Starts the device, unless it needs a key from [`Store::unlock`] and `unlocked` is not that.
    pub async fn start(&self, unlocked: Option<Vec<u8>>) -> Result<Option<Device>, JsError> {
        let Some(key) = self.key(unlocked).await? else { return Ok(None) };
        let mut options = Options::home(self.record()?.folder(), key);
        options.transport = Some(Arc::new(Tunnels));
        Ok(Some(Device::start(options, self.record()?.protection())?))
    }

    /// The key that `passphrase` opens. Tabs keep it in memory, so that any of them can take over.
    pub fn unlock(&self, passphrase: &str) -> Result<Vec<u8>, JsError> {
        Ok(self.record()?.open_with(passphrase)?.as_bytes().to_vec())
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

    /// Forgets a stopped device for good. The worker must then end.
    pub async fn erase(&self) -> Result<(), JsError> {
        // A new key ends the device in one step, but a full quota has no room for one.
        let key = Secret::generate(&mut rand::rng());
        let has_new_key = Record::write(&key, None).await.is_ok();
        self.files.clear()?;
        if has_new_key { Ok(()) } else { Record::delete().await }
    }

    fn record(&self) -> Result<&Record, JsError> {
        self.record.as_ref().ok_or_else(|| JsError::new("the browser has lost the device's key"))
    }

    async fn key(&self, unlocked: Option<Vec<u8>>) -> Result<Option<Secret>, JsError> {
        let unlocked = unlocked.and_then(|key| key.try_into().ok()).map(Secret::from_bytes);
        let record = self.record()?;
        let unlocked = unlocked.filter(|key| folder_of(key) == record.folder());
        Ok(record.open().await?.or(unlocked))
    }
}

/// Files under any other key were erased, or are on the losing side of a change of key.
fn remove_other_files(files: &OpfsSAHPoolUtil, record: &Record) -> Result<(), JsError> {
    let folder = record.folder();
    for name in files.names()?.iter().filter(|name| !name.contains(&folder)) {
        files.remove(name)?;
    }
    Ok(())
}
