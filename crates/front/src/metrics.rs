//! The front's metrics, in Prometheus's text format, on a port of their own.

use std::convert::Infallible;
use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::routes::{Response, text};
use crate::{PATIENCE, Shared, http, next_caller};

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve(shared: &Arc<Shared>, listener: &TcpListener) -> Infallible {
    loop {
        let (socket, shared) = (next_caller(listener).await.0, shared.clone());
        let service = service_fn(move |request: hyper::Request<_>| {
            std::future::ready(match request.uri().path() {
                "/metrics" => render(&shared),
                _ => Ok(text(StatusCode::NOT_FOUND, "the metrics are at /metrics")),
            })
        });
        let answering = http().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        tokio::spawn(timeout(PATIENCE, answering));
    }
}

fn render(shared: &Shared) -> Result<Response, std::fmt::Error> {
    let Shared { nodes, links, callers, tunnels, refused, failed_handshakes, .. } = shared;
    #[rustfmt::skip]
    let gauges = [
        ("ready", "Whether devices should come here", shared.is_ready().into()),
        ("tunnels", "Open tunnels", tunnels.count()),
        ("connections_free", "How many more callers may connect", callers.free()),
        ("nodes", "Nodes that it knows of", nodes.count()),
        ("nodes_heard", "Nodes that speak on a link", links.heard()),
        ("fronts", "Fronts that the nodes hear, and that are not stopping", links.fronts() as usize),
        ("held_bytes", "What waits for devices and nodes that are slow to read", links.budget.held_bytes()),
    ];
    #[rustfmt::skip]
    let counters = [
        ("tunnels_opened", "Tunnels that were opened", &tunnels.opened),
        ("vanished", "Tunnels closed because their device no longer answered", &tunnels.vanished),
        ("notices", "Devices told of a silent node or a lost front", &tunnels.told),
        ("turned_away", "Callers refused for want of room, or for their address's share", &callers.turned_away),
        ("no_node", "Tunnels refused because their node did not answer", refused),
        ("failed_handshakes", "Handshakes that failed or timed out", failed_handshakes),
    ];
    let (mut registry, cpu) = (Registry::default(), clock_gettime(ClockId::ProcessCPUTime));
    let cpu_s = ConstCounter::new(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    registry.register("process_cpu_seconds", "User and system time", cpu_s);
    let own = registry.sub_registry_with_prefix("lanternpost_front");
    for (name, help, value) in gauges {
        own.register(name, help, ConstGauge::new(value as u64));
    }
    for (name, help, counter) in counters {
        own.register(name, help, counter.clone());
    }
    let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    own.register("build", "The release that the front runs", version);
    let mut body = String::new();
    encode(&mut body, &registry)?;
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(FORMAT));
    Ok(response)
}
