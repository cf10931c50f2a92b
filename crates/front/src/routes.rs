//! What each request gets.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use lanternpost_wire::TUNNEL_PATH;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use crate::Shared;
use crate::callers::Place;
use crate::tunnel::Tunnel;

pub(crate) type Response = hyper::Response<Full<Bytes>>;

pub(crate) async fn answer(
    shared: &Shared,
    request: Request<Incoming>,
    from: IpAddr,
    place: Arc<Place>,
) -> Response {
    match request.uri().path() {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
            text(StatusCode::METHOD_NOT_ALLOWED, "a front takes only GET and HEAD")
        }
        path if path.starts_with(TUNNEL_PATH) => open_tunnel(shared, request, from, place).await,
        "/health/ready" if shared.is_ready() => text(StatusCode::OK, "ready"),
        "/health/ready" => text(StatusCode::SERVICE_UNAVAILABLE, "no node answers"),
        _ => match &shared.site {
            Some(site) => site.answer(&request),
            None => text(StatusCode::NOT_FOUND, "this is a Lanternpost front, and serves no app"),
        },
    }
}

/// Any origin may open one. No cookie stands behind it, and the device proves itself inside.
async fn open_tunnel(
    shared: &Shared,
    request: Request<Incoming>,
    from: IpAddr,
    place: Arc<Place>,
) -> Response {
    let Ok(id) = request.uri().path()[TUNNEL_PATH.len()..].parse() else {
        return text(StatusCode::NOT_FOUND, "a tunnel is named by a node's number");
    };
    let Ok(response) = create_response_with_body(&request, Full::default) else {
        return text(StatusCode::UPGRADE_REQUIRED, "open a WebSocket (version 13) here");
    };
    let caller = shared.callers.behind(from, request.headers());
    let Some(share) = shared.callers.charge(&place, caller) else {
        return text(StatusCode::TOO_MANY_REQUESTS, "your address holds its share of connections");
    };
    let Some(node) = shared.nodes.connect(id, caller).await else {
        shared.refused.inc();
        return text(StatusCode::BAD_GATEWAY, "the node does not answer");
    };
    let (upgrade, entry) = (hyper::upgrade::on(request), shared.tunnels.enter());
    tokio::spawn(async move {
        let _held = (place, share);
        anyhow::Ok(Tunnel::new(TokioIo::new(upgrade.await?), node, entry).await?)
    });
    response
}

pub(crate) fn text(status: StatusCode, text: &str) -> Response {
    let mut response = Response::new(format!("{text}\n").into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain"));
    response
}
