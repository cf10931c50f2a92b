//! The page's files, compiled into the binary as they are written.

use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_bytes!(concat!("../page/", $name)))),*]
    };
}

pub(crate) const FILES: &[(&str, &[u8])] = files![
    "acts.js",
    "api.js",
    "attach.js",
    "base.css",
    "chat.css",
    "chat.js",
    "composer.js",
    "core.js",
    "details.js",
    "devices.js",
    "dom.js",
    "doubts.js",
    "early.js",
    "file.js",
    "files.css",
    "follow.js",
    "forward.js",
    "front.js",
    "group.js",
    "held.js",
    "icon-192.png",
    "icon-512.png",
    "icon.svg",
    "index.html",
    "install.js",
    "keystore.js",
    "link.js",
    "lock.js",
    "main.js",
    "manifest.json",
    "mentions.js",
    "message.js",
    "model.js",
    "module.js",
    "notify.js",
    "offline.js",
    "outbox.js",
    "people.js",
    "phone.css",
    "pieces.js",
    "pool.js",
    "previews.js",
    "profiles.js",
    "qr.js",
    "qr.wasm",
    "receipts.js",
    "resignations.js",
    "scan.js",
    "shares.js",
    "sidebar.js",
    "spool.js",
    "storage.js",
    "sw.js",
    "tabs.js",
    "text.js",
    "thumbnail.js",
    "time.js",
    "timeline.js",
    "touch.js",
    "unsent.js",
    "wakeups.js",
    "welcome.js",
    "worker.js",
];

pub(crate) async fn serve(uri: Uri) -> Response {
    let path = if uri.path() == "/" { "index.html" } else { uri.path().trim_start_matches('/') };
    let kind = mime_guess::from_path(path).first_or_octet_stream();
    match FILES.iter().find(|(name, _)| *name == path) {
        Some((_, bytes)) => ([(header::CONTENT_TYPE, kind.as_ref())], *bytes).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}
