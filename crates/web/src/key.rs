//! The random key that the device's files are encrypted under, as the browser keeps it.
//!
//! It is wrapped under a passphrase, or under a key that the browser lets no script read. There are two
//! copies of that record, which the browser stores apart, since it drops a damaged one without a word.

use js_sys::{Array, Uint8Array};
use lanternpost_app::{Protection, passphrase_key};
use lanternpost_client::{Error, Secret};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;
use web_sys::{AesGcmParams, AesKeyGenParams, CryptoKey, SubtleCrypto, WorkerGlobalScope};

use crate::thrown;

const VERSION: u32 = 1;
const PURPOSE: &[u8] = b"lanternpost browser key";
const CIPHER: &str = "AES-GCM";

#[wasm_bindgen(raw_module = "./keystore.js")]
extern "C" {
    /// The record in IndexedDB.
    #[derive(Clone)]
    pub(crate) type Record;

    #[wasm_bindgen(js_name = newRecord)]
    fn new_record(
        version: u32,
        folder: &str,
        salt: Uint8Array,
        wrapped: Uint8Array,
        outer: Option<CryptoKey>,
    ) -> Record;
    #[wasm_bindgen(catch, js_name = readRecord)]
    async fn read_record(is_spare: bool) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(catch, js_name = writeRecord)]
    async fn write_record(record: &Record, is_spare: bool) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = deleteRecords)]
    async fn delete_records() -> Result<(), JsValue>;

    #[wasm_bindgen(method, getter)]
    fn version(this: &Record) -> u32;
    /// Where the files under this key are.
    #[wasm_bindgen(method, getter)]
    pub(crate) fn folder(this: &Record) -> String;
    /// The passphrase's salt, or the nonce for `outer`.
    #[wasm_bindgen(method, getter)]
    fn salt(this: &Record) -> Uint8Array;
    #[wasm_bindgen(method, getter)]
    fn wrapped(this: &Record) -> Uint8Array;
    /// The browser's key, unless there is a passphrase.
    #[wasm_bindgen(method, getter)]
    fn outer(this: &Record) -> Option<CryptoKey>;
}

/// Each key has a folder of its own, so writing the record changes both in one step.
pub(crate) fn folder_of(key: &Secret) -> String {
    hex::encode(&key.commitment("lanternpost browser folder").0[..16])
}

impl Record {
    pub(crate) async fn read(is_spare: bool) -> Result<Option<Self>, JsError> {
        let found = read_record(is_spare).await.map_err(thrown("read the device's key"))?;
        match (!found.is_undefined()).then(|| found.unchecked_into::<Self>()) {
            Some(record) if record.version() != VERSION => Err(Error::Upgrade.into()),
            Some(record) => record.open().await.map(|_| Some(record)),
            None => Ok(None),
        }
    }

    pub(crate) async fn delete() -> Result<(), JsError> {
        delete_records().await.map_err(thrown("delete the device's key"))
    }

    /// Stores a second copy. If that fails, the next start tries again.
    pub(crate) async fn copy(&self, is_spare: bool) {
        write_record(self, is_spare).await.ok();
    }

    /// Makes `key` the device's, durably.
    pub(crate) async fn write(key: &Secret, passphrase: Option<&str>) -> Result<Self, JsError> {
        let salt = rand::random::<[u8; 16]>();
        let nonce = Uint8Array::from(&salt[..]);
        let (wrapped, outer) = match passphrase {
            Some(passphrase) => {
                let outer = passphrase_key(passphrase, &salt)?;
                (outer.wrap(PURPOSE, key, &mut rand::rng())[..].into(), None)
            }
            None => wrap(key, &nonce).await.map_err(thrown("protect the device's key"))?,
        };
        let record = new_record(VERSION, &folder_of(key), nonce, wrapped, outer);
        write_record(&record, false).await.map_err(thrown("store the device's key"))?;
        record.copy(true).await;
        Ok(record)
    }

    pub(crate) fn differs_from(&self, other: &Self) -> bool {
        let bytes = |it: &Self| [it.salt().to_vec(), it.wrapped().to_vec()];
        bytes(self) != bytes(other)
    }

    pub(crate) fn protection(&self) -> Protection {
        if self.outer().is_some() { Protection::Browser } else { Protection::Passphrase }
    }

    /// The key, unless it needs a passphrase.
    pub(crate) async fn open(&self) -> Result<Option<Secret>, JsError> {
        let Some(outer) = self.outer() else { return Ok(None) };
        let unwrap = async {
            let cipher = AesGcmParams::new(CIPHER, &self.salt());
            let opening = subtle()?.decrypt_with_object_and_buffer_source(
                &cipher,
                &outer,
                &self.wrapped(),
            )?;
            JsFuture::from(opening).await
        };
        let key = Uint8Array::new(&unwrap.await.map_err(thrown("open the device's key"))?);
        Ok(Some(Secret::from_bytes(key.to_vec()[..].try_into()?)))
    }

    pub(crate) fn open_with(&self, passphrase: &str) -> Result<Secret, JsError> {
        let outer = passphrase_key(passphrase, &self.salt().to_vec())?;
        let key = outer.open_wrapped(PURPOSE, &self.wrapped().to_vec());
        key.ok_or_else(|| JsError::new("the passphrase does not open this device; check it"))
    }
}

async fn wrap(
    key: &Secret,
    nonce: &Uint8Array,
) -> Result<(Uint8Array, Option<CryptoKey>), JsValue> {
    let (subtle, is_extractable) = (subtle()?, false);
    let uses = Array::of2(&"encrypt".into(), &"decrypt".into());
    let drawing = subtle.generate_key_with_object(
        &AesKeyGenParams::new(CIPHER, 256),
        is_extractable,
        &uses,
    )?;
    let outer: CryptoKey = JsFuture::from(drawing).await?.unchecked_into();
    let cipher = AesGcmParams::new(CIPHER, nonce);
    let wrapping = subtle.encrypt_with_object_and_u8_array(&cipher, &outer, key.as_bytes())?;
    Ok((Uint8Array::new(&JsFuture::from(wrapping).await?), Some(outer)))
}

fn subtle() -> Result<SubtleCrypto, JsValue> {
    Ok(js_sys::global().unchecked_into::<WorkerGlobalScope>().crypto()?.subtle())
}
