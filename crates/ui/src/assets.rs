//! The page's files, compiled into the binary as they are written.

use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$((concat!("/", $name), include_str!(concat!("../page/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "api.js",
    "base.css",
    "chat.css",
    "chat.js",
    "composer.js",
    "details.js",
    "devices.js",
    "dom.js",
    "follow.js",
    "group.js",
    "held.js",
    "icon.svg",
    "index.html",
    "main.js",
    "message.js",
    "model.js",
    "notify.js",
    "outbox.js",
    "people.js",
    "shares.js",
    "sidebar.js",
    "text.js",
    "time.js",
    "timeline.js",
    "unsent.js",
    "welcome.js",
];

pub(crate) async fn serve(uri: Uri) -> Response {
    let path = if uri.path() == "/" { "/index.html" } else { uri.path() };
    let kind = match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    match FILES.iter().find(|(name, _)| *name == path) {
        Some((_, text)) => ([(header::CONTENT_TYPE, kind)], *text).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}
