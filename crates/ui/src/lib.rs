//! The chat page, served by the device itself so that keys never leave it.
//!
//! The page's files are public and hold nothing. Everything else needs a token that is drawn at
//! start and given to the user in the link's fragment. The page sends it in a header, which no
//! other page can make a browser do. It is not a cookie, since a browser shows those to every port
//! on the host, and so to other users' servers.

mod assets;
mod origin;
mod strangers;
mod web_app;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{ConnectInfo, DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use futures_util::StreamExt;
use lanternpost_app::{App, Command};
use lanternpost_wire::limits::MAX_FILE_BYTES;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;

use crate::origin::Origin;
use crate::strangers::{Connection, Door};
pub use crate::web_app::{Offer, WebApp};

const HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; \
         img-src 'self' blob:; media-src blob:; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
    (header::CACHE_CONTROL, "no-store"),
    (header::REFERRER_POLICY, "same-origin"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

/// The page's server, listening but not yet answering.
pub struct Server {
    listener: TcpListener,
    site: Arc<Site>,
}

struct Site {
    app: App,
    origin: Origin,
    token: String,
    /// What the page needs to know of how it was started, as JSON.
    about: String,
}

impl Server {
    /// Listens on loopback. Port 0 picks a free one. `cluster_json` saves a new user from choosing
    /// the file in the page. `command` is how to serve the page again once this has stopped, and
    /// `protect` how to encrypt the home.
    pub async fn bind(
        app: App,
        port: u16,
        cluster_json: Option<String>,
        command: String,
        protect: String,
    ) -> io::Result<Self> {
        let label = lanternpost_app::default_label();
        let about = serde_json::json!({"cluster": cluster_json, "command": command, "protect": protect, "label": label});
        let (origin, listener) = Origin::bind(port).await?;
        let site = Site {
            app,
            origin,
            token: hex::encode(rand::random::<[u8; 24]>()),
            about: about.to_string(),
        };
        Ok(Self { listener, site: Arc::new(site) })
    }

    /// The link that opens the page. Whoever has it, on this machine, can use the device.
    pub fn url(&self) -> String {
        format!("http://{}/#{}", self.site.origin.host, self.site.token)
    }

    /// Answers requests, and sends what the page has queued, until it is dropped.
    pub async fn serve(self) -> io::Result<()> {
        let router = Router::new()
            .route("/api/run", post(run))
            .route(
                "/api/file",
                post(exchange).layer(DefaultBodyLimit::max(MAX_FILE_BYTES as usize)),
            )
            .route("/api/leave", post(leave))
            .route("/api/about", get(async |State(site): State<Arc<Site>>| site.about.clone()))
            .fallback(get(assets::serve))
            .layer(middleware::from_fn_with_state(self.site.clone(), guard))
            .with_state(self.site.clone())
            .into_make_service_with_connect_info::<Arc<Connection>>();
        let listener = Door::new(self.listener).tap_io(|socket| drop(socket.set_nodelay(true)));
        tokio::select! {
            ended = axum::serve(listener, router) => ended,
            never = self.site.app.send_unsent() => match never {},
        }
    }
}

impl Site {
    fn admits(&self, path: &str, headers: &HeaderMap, connection: &Connection) -> bool {
        let get = |name| headers.get(name).map(HeaderValue::as_bytes);
        let (host, bearer) = (&self.origin.host, format!("Bearer {}", self.token));
        // Another host name here would be a foreign site that resolves to loopback.
        let own_host = get(header::HOST) == Some(host.as_bytes());
        let own_origin =
            get(header::ORIGIN).is_none_or(|it| it == format!("http://{host}").as_bytes());
        let token = get(header::AUTHORIZATION).is_some_and(|it| it.ct_eq(bearer.as_bytes()).into());
        if token {
            connection.trust();
        }
        own_host && own_origin && (token || !path.starts_with("/api/"))
    }
}

async fn guard(
    State(site): State<Arc<Site>>,
    ConnectInfo(connection): ConnectInfo<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match site.admits(request.uri().path(), request.headers(), &connection) {
        true => next.run(request).await,
        false => {
            (StatusCode::FORBIDDEN, "Open the link that `lanternpost ui` printed.").into_response()
        }
    };
    response
        .headers_mut()
        .extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// Takes a closing tab's last commands.
async fn leave(State(site): State<Arc<Site>>, body: Bytes) -> StatusCode {
    let Ok(commands) = serde_json::from_slice::<Vec<Command>>(&body) else {
        return StatusCode::BAD_REQUEST;
    };
    site.app.run_unread(commands);
    StatusCode::ACCEPTED
}

/// Streams a command's lines, as JSON or as text, then one JSON line that says how it ended.
async fn run(State(site): State<Arc<Site>>, headers: HeaderMap, body: Bytes) -> Response {
    let command: Command = match serde_json::from_slice(&body) {
        Ok(command) => command,
        Err(cause) => {
            return (StatusCode::BAD_REQUEST, format!("not a command: {cause}")).into_response();
        }
    };
    let as_text = headers.get(header::ACCEPT).is_some_and(|accept| accept == "text/plain");
    let body = Body::from_stream(site.app.answer(command, as_text).map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE, "application/jsonl")], body).into_response()
}

/// Takes and gives a file's bytes. What to do with them is in the header `order`.
async fn exchange(State(site): State<Arc<Site>>, headers: HeaderMap, body: Bytes) -> Response {
    let order = headers.get("order").and_then(|it| serde_json::from_slice(it.as_bytes()).ok());
    let Some(order) = order else {
        return (StatusCode::BAD_REQUEST, "not an order").into_response();
    };
    match site.app.exchange(order, body.into()).await {
        Ok(bytes) => bytes.into_response(),
        Err(why) => (StatusCode::CONFLICT, why.to_string()).into_response(),
    }
}
