//! What the service worker calls for each push message. It never runs the device.

use lanternpost_app::Notification;
use lanternpost_client::{PreviewKeys, Secret};
use wasm_bindgen::prelude::*;

use crate::key::Record;

/// What keys are sealed for.
pub(crate) const PREVIEWS: &[u8] = b"";
pub(crate) const ONLY_MENTIONS: &[u8] = b"mentions";

/// What preview keys are kept under. There is none while the device has a passphrase.
async fn key() -> Result<Option<Secret>, JsError> {
    let Some(record) = Record::read(false).await? else { return Ok(None) };
    Ok(record.open().await?.map(|key| key.derive("lanternpost browser previews", &[])))
}

pub(crate) async fn seal(keys: &PreviewKeys, purpose: &[u8]) -> Result<Option<Vec<u8>>, JsError> {
    Ok(key().await?.map(|key| key.encrypt(purpose, &keys.0, &mut rand::rng())))
}

/// The notification for a push message, as JSON. `sealed` is from `Device.preview_keys`, or empty.
#[wasm_bindgen]
pub async fn notification(message: Vec<u8>, sealed: Vec<u8>) -> Result<String, JsError> {
    let key = key().await.ok().flatten();
    let open = |purpose| key.as_ref()?.decrypt(purpose, &sealed).map(PreviewKeys);
    Ok(serde_json::to_string(&match open(PREVIEWS) {
        Some(keys) => Notification::of(&message, &keys),
        None => {
            Notification::of(&message, &open(ONLY_MENTIONS).unwrap_or_default()).without_preview()
        }
    })?)
}
