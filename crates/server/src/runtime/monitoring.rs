//! Serves the health checks and the metrics over plain HTTP.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::http::{OK, TEXT, read_request};
use super::{Shared, health, metrics};

/// The most connections to the plain port, and how many of them may still owe their request.
const PLAIN_CONNECTIONS: usize = 64;

const UNHEARD_CONNECTIONS: usize = 48;

/// Serves the plain port. A new connection takes the place of the one that has owed its request the
/// longest, so no number of those keeps a health check waiting.
pub(super) async fn serve_plain(shared: Arc<Shared>, listener: TcpListener, patience: Duration) {
    let sockets = Arc::new(Semaphore::new(PLAIN_CONNECTIONS));
    let mut unheard = VecDeque::<oneshot::Sender<()>>::new();
    while let Ok(permit) = sockets.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        unheard.retain(|place| !place.is_closed());
        if unheard.len() == UNHEARD_CONNECTIONS {
            unheard.pop_front();
        }
        let ((place, displaced), shared) = (oneshot::channel(), shared.clone());
        unheard.push_back(place);
        tokio::spawn(async move {
            timeout(patience, answer_plain(&shared, socket, displaced)).await.ok();
            drop(permit);
        });
        // A request that has already come is read before the next connection can displace it.
        tokio::task::yield_now().await;
    }
}

/// Serves one connection to the plain port, which has metrics too.
async fn answer_plain(
    shared: &Shared,
    mut socket: TcpStream,
    displaced: oneshot::Receiver<()>,
) -> Result<()> {
    let request = tokio::select! {
        biased;
        request = read_request(&mut socket) => request?,
        _ = displaced => return Ok(()),
    };
    let (response, content_type) = match request.path.as_str() {
        "/metrics" => ((OK, metrics::render(shared).await?), metrics::CONTENT_TYPE),
        path => (health::answer(shared, path).await, TEXT),
    };
    Ok(request.answer_as(&mut socket, response, content_type).await?)
}
