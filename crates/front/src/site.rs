//! Serving the web app's files, for an operator whom users trust with that.

use std::collections::BTreeMap;

use bytes::Bytes;
use hyper::header::{ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH, VARY};
use hyper::{Request, StatusCode};

use crate::routes::{Response, text};

/// Static files, and the headers that go with each.
pub struct Site {
    /// Each file's contents and entity tag, plain and in Brotli.
    files: BTreeMap<&'static str, [(Bytes, String); 2]>,
    headers: Vec<(&'static str, String)>,
}

impl Site {
    /// Each of the `files` has a name without a leading slash, its contents, and those in Brotli.
    pub fn new(
        files: impl IntoIterator<Item = (&'static str, Vec<u8>, Vec<u8>)>,
        headers: Vec<(&'static str, String)>,
    ) -> Self {
        let tagged = |bytes: Vec<u8>| {
            // The tag covers the headers, so a browser that has the file need not be sent them again.
            let hash = blake3::Hasher::new()
                .update(format!("{headers:?}").as_bytes())
                .update(&bytes)
                .finalize();
            let tag = format!("\"{}\"", &hash.to_hex()[..32]);
            (bytes.into(), tag)
        };
        let both = |(name, plain, brotli)| (name, [plain, brotli].map(tagged));
        Self { files: files.into_iter().map(both).collect(), headers }
    }

    pub(crate) fn answer<B>(&self, request: &Request<B>) -> Response {
        let name = match request.uri().path().trim_start_matches('/') {
            "" => "index.html",
            name => name,
        };
        let Some(forms) = self.files.get(name) else {
            return text(StatusCode::NOT_FOUND, "there is no such file");
        };
        let accepted = request.headers().get(ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
        let is_brotli = accepted.unwrap_or_default().split(',').any(|it| it.trim() == "br");
        let (bytes, tag) = &forms[usize::from(is_brotli)];
        let kind = mime_guess::from_path(name).first_or_octet_stream();
        let response = hyper::Response::builder()
            .header(CACHE_CONTROL, "no-cache")
            .header(VARY, ACCEPT_ENCODING)
            .header(ETAG, tag);
        let encoding = is_brotli.then(|| ("Content-Encoding", "br".to_owned()));
        match request.headers().get(IF_NONE_MATCH).is_some_and(|held| held == tag) {
            true => response.status(StatusCode::NOT_MODIFIED).body(Bytes::new().into()),
            false => (self.headers.iter().chain(&encoding))
                .fold(response, |it, (name, value)| it.header(*name, value))
                .header(CONTENT_TYPE, kind.as_ref())
                .body(bytes.clone().into()),
        }
        .unwrap_or_else(|_| text(StatusCode::INTERNAL_SERVER_ERROR, "a header is malformed"))
    }
}
