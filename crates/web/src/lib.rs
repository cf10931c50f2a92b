//! A device in a browser: what `crates/ui/page/worker.js` calls.
//!
//! The client and the app are the ones that every other device runs. This crate gives them a
//! WebSocket in place of TCP, the browser's private files in place of a folder, and a key.

#![cfg(target_family = "wasm")]

mod device;
mod key;
mod spool;
mod store;
mod tunnel;
mod wakeup;

use wasm_bindgen::prelude::*;

#[wasm_bindgen(start)]
fn start() {
    // A panic's message could quote a user's text, so only its place is told.
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        wasm_bindgen::throw_str(&format!("Lanternpost failed at {place}."));
    }));
}

/// What the browser has thrown, as an error that says what it was thrown by.
fn thrown(doing: &str) -> impl Fn(JsValue) -> JsError {
    move |cause| {
        // A full quota has a name, but no message.
        let cause = cause.dyn_ref().map(js_sys::Error::to_string).map(String::from);
        JsError::new(&format!("the browser failed to {doing}: {}", cause.unwrap_or_default()))
    }
}
