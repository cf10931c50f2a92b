//! What each request gets.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::upgrade::OnUpgrade;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use lanternpost_edge::Opener;
use lanternpost_wire::{FrontNotice, TUNNEL_PATH, TunnelTerms};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use crate::callers::Place;
use crate::nodes::Reached;
use crate::tunnel::{NodeEnd, Tunnel};
use crate::{STALL, Shared, tune};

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
        "/health/ready" => {
            text(StatusCode::SERVICE_UNAVAILABLE, "it is stopping, or no node answers")
        }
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
    let terms = TunnelTerms::of(request.uri().query().unwrap_or_default());
    let (own, upgrade) = (shared.links.own(), hyper::upgrade::on(request));
    if shared.links.is_stopping() {
        return text(StatusCode::SERVICE_UNAVAILABLE, "this front is stopping");
    }
    let held = (place, share);
    if terms.rule_out(own.front, shared.links.fronts()) {
        let notices = vec![FrontNotice::TryAnother];
        carry(shared, (upgrade, notices), (tokio::io::empty(), None), terms, held);
        return response;
    }
    let device =
        (upgrade, Vec::from_iter(terms.takes_notices.then_some(FrontNotice::Through(own.front))));
    match shared.nodes.connect(id, caller).await {
        Some(Reached::Carried(stream, link)) => {
            carry(shared, device, (stream, Some(link)), terms, held)
        }
        Some(Reached::Socket(socket)) => match (shared.callers.take_file(), tune(&socket, STALL)) {
            (Some(file), Ok(())) => carry(shared, device, (socket, None), terms, (held, file)),
            _ => return text(StatusCode::SERVICE_UNAVAILABLE, "this front is full"),
        },
        None => {
            shared.refused.inc();
            return text(StatusCode::BAD_GATEWAY, "the node does not answer");
        }
    }
    response
}

/// Starts a tunnel whose device gets these notices first. It keeps what is `held` for as long as it lasts.
fn carry(
    shared: &Shared,
    (upgrade, mut notices): (OnUpgrade, Vec<FrontNotice>),
    (node, link): (impl NodeEnd + Send + 'static, Option<Opener>),
    terms: TunnelTerms,
    held: impl Send + 'static,
) {
    let (entry, threads) = (shared.tunnels.enter(link, terms), shared.carrying.clone());
    // Only now, since a loss is told just to the tunnels that have entered.
    let lost = terms.beside.filter(|it| terms.takes_notices && shared.links.is_lost(*it));
    notices.extend(lost.map(FrontNotice::Lost));
    tokio::spawn(async move {
        let Ok(device) = upgrade.await else { return };
        let mut tunnel = Tunnel::new(TokioIo::new(device), node, entry);
        notices.into_iter().for_each(|notice| tunnel.tell(notice));
        threads.spawn(tunnel.map(move |_| drop(held)));
    });
}

pub(crate) fn text(status: StatusCode, text: &str) -> Response {
    let mut response = Response::new(format!("{text}\n").into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain"));
    response
}
