//! Waiting files, in the browser's private file system. `spool.js` does the work.

use js_sys::Uint8Array;
use lanternpost_app::{Error, Spool, Spooling};
use lanternpost_client::MessageId;
use lanternpost_platform::spawn;
use tokio::sync::oneshot;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

#[wasm_bindgen(raw_module = "./spool.js")]
extern "C" {
    #[wasm_bindgen(js_name = writePiece)]
    fn write_piece(id: &str, index: u32, piece: Uint8Array) -> js_sys::Promise;
    #[wasm_bindgen(js_name = readPiece)]
    fn read_piece(id: &str, index: u32) -> js_sys::Promise;
    #[wasm_bindgen(js_name = removePieces)]
    fn remove_pieces(id: &str) -> js_sys::Promise;
}

pub(crate) struct PrivateFiles;

impl Spool for PrivateFiles {
    fn write(&self, id: MessageId, index: u32, piece: Vec<u8>) -> Spooling<()> {
        awaited(write_piece(&id.to_string(), index, piece[..].into()), drop)
    }

    fn read(&self, id: MessageId, index: u32) -> Spooling<Vec<u8>> {
        awaited(read_piece(&id.to_string(), index), |buffer| Uint8Array::new(&buffer).to_vec())
    }

    fn remove(&self, id: MessageId) -> Spooling<()> {
        awaited(remove_pieces(&id.to_string()), drop)
    }
}

fn awaited<T: Send + 'static>(promise: js_sys::Promise, take: fn(JsValue) -> T) -> Spooling<T> {
    let (end, ended) = oneshot::channel();
    let failed = |cause: JsValue| Error::Disk {
        path: "this browser's storage".into(),
        cause: cause.unchecked_into::<js_sys::Error>().message().into(),
    };
    spawn(async move { drop(end.send(JsFuture::from(promise).await.map(take).map_err(failed))) });
    Box::pin(async { ended.await.unwrap_or(Err(Error::Closed)) })
}
