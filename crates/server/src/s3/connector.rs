//! The HTTP client under the library. It talks only to the endpoint, with no redirects and no proxy. It
//! notes each request's progress, and refuses answers that are not a store's, which the library would believe.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use super::progress::Progress;

/// A request's body is handed over in parts of this size, each of which shows progress.
const CHUNK_BYTES: usize = 32 << 10;

/// Stands in the extensions of a listing that says that further names follow.
#[derive(Clone, Copy)]
pub(crate) struct Truncated;

/// The root of a listing. The library takes any markup for an empty one.
#[derive(Deserialize)]
enum Listing {
    ListBucketResult {
        #[serde(rename = "IsTruncated", default)]
        is_truncated: bool,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Direct(reqwest::Client);

impl Direct {
    pub fn new() -> reqwest::Result<Self> {
        let tls = rustls::ClientConfig::clone(&lanternpost_dial::tunnel::WEB);
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .http1_only()
            .connect_timeout(Duration::from_secs(3));
        client.build().map(Self)
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((head, body), progress) = (request.into_parts(), Progress::current());
        let mut request = self.0.request(head.method, head.uri.to_string()).headers(head.headers);
        if body.content_length() > 0 {
            let parts: Vec<Bytes> = body.into_data_stream().try_collect().await?;
            let chunks =
                parts.iter().flat_map(|it| it.chunks(CHUNK_BYTES).map(|chunk| it.slice_ref(chunk)));
            let (progress, mut sent) = (progress.clone(), 0);
            let chunks = stream::iter(Vec::from_iter(chunks)).map(move |chunk| {
                sent += chunk.len();
                progress.note_sent(sent);
                io::Result::Ok(chunk)
            });
            request = request.body(reqwest::Body::wrap_stream(chunks));
        }
        let response = http::Response::from(request.send().await.map_err(failure)?);
        progress.note_received();
        Ok(response.map(|body| {
            HttpResponseBody::new(body.map_err(failure).map_frame(move |frame| {
                progress.note_received();
                frame
            }))
        }))
    }
}

impl HttpConnector for Direct {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Direct {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
        let is_read = request.method() == Method::GET;
        let response = self.send(request).await?;
        match response.status() {
            StatusCode::TOO_MANY_REQUESTS => {
                let cause = io::Error::other(lanternpost_bucket::SLOW_DOWN);
                Err(HttpError::new(HttpErrorKind::Request, cause))
            }
            status if !status.is_success() => Ok(response),
            _ if is_listing => checked_listing(response).await,
            _ if is_read && is_page(&response) => Err(not_a_store()),
            _ => Ok(response),
        }
    }
}

async fn checked_listing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (mut head, body) = response.into_parts();
    let body = body.bytes().await?;
    let Listing::ListBucketResult { is_truncated } =
        quick_xml::de::from_reader(&body[..]).map_err(|_| not_a_store())?;
    if is_truncated {
        head.extensions.insert(Truncated);
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// No object is stored as one.
fn is_page(response: &HttpResponse) -> bool {
    response.headers().get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
}

fn not_a_store() -> HttpError {
    let cause = "something other than the store answers, such as a proxy's page";
    HttpError::new(HttpErrorKind::Decode, io::Error::other(cause))
}

/// Every request may be repeated, and the library does that for these two kinds.
fn failure(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
    HttpError::new(kind, error.without_url())
}
