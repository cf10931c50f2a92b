//! Serving the web app's files, for an operator whom users trust with that.

use std::collections::BTreeMap;

use bytes::Bytes;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH};
use hyper::{Request, StatusCode};

use crate::routes::{Response, text};

/// Static files, and the headers that go with each.
pub struct Site {
    /// Each file's contents and entity tag.
    files: BTreeMap<&'static str, (Bytes, String)>,
    headers: Vec<(&'static str, String)>,
}

impl Site {
    /// `files` are named without a leading slash.
    pub fn new(
        files: impl IntoIterator<Item = (&'static str, Vec<u8>)>,
        headers: Vec<(&'static str, String)>,
    ) -> Self {
        let tagged = |(name, bytes): (_, Vec<u8>)| {
            let tag = format!("\"{}\"", &blake3::hash(&bytes).to_hex()[..32]);
            (name, (bytes.into(), tag))
        };
        Self { files: files.into_iter().map(tagged).collect(), headers }
    }

    pub(crate) fn answer<B>(&self, request: &Request<B>) -> Response {
        let name = match request.uri().path().trim_start_matches('/') {
            "" => "index.html",
            name => name,
        };
        let Some((bytes, tag)) = self.files.get(name) else {
            return text(StatusCode::NOT_FOUND, "there is no such file");
        };
        let kind = mime_guess::from_path(name).first_or_octet_stream();
        let response = (self.headers.iter())
            .fold(hyper::Response::builder(), |it, (name, value)| it.header(*name, value))
            .header(CONTENT_TYPE, kind.as_ref())
            .header(CACHE_CONTROL, "no-cache")
            .header(ETAG, tag);
        match request.headers().get(IF_NONE_MATCH).is_some_and(|held| held == tag) {
            true => response.status(StatusCode::NOT_MODIFIED).body(Bytes::new().into()),
            false => response.body(bytes.clone().into()),
        }
        .unwrap_or_else(|_| text(StatusCode::INTERNAL_SERVER_ERROR, "a header is malformed"))
    }
}
