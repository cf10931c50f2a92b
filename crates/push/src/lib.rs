//! Posts wake-ups to push services (RFC 8030), encrypted to their subscriptions (RFC 8291).
//!
//! Devices choose the addresses. So the client follows no redirect, uses no proxy, dials only public
//! addresses, and tells no one what a service has answered.

mod encryption;
mod pauses;
mod resolver;
mod vapid;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::{Request, StatusCode, Uri, response::Parts};
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use lanternpost_node::{PushServices, WakeupFate};
use lanternpost_wire::{Subscription, Wakeup};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};

use crate::pauses::Pauses;
use crate::resolver::PublicResolver;
pub use crate::vapid::VapidKey;

/// For one request, with its wait for a turn.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A service that stalls can hold up only its own requests.
const REQUESTS_PER_SERVICE: usize = 128;
/// Further wake-ups for one service fail at once.
const WAITING_PER_SERVICE: usize = 2048;
/// The same for all busy services together, which leaves the caller room for the others.
pub const WAITING: usize = 4 * WAITING_PER_SERVICE;
/// A service is busy once this many wake-ups wait for it.
const BUSY: usize = 256;
/// Each can take a socket.
const REQUESTS: usize = 512;
/// A service can make this many more, however many others have stalled.
const OWN_REQUESTS: usize = 16;
const IDLE_CONNECTION: Duration = Duration::from_secs(30);
const MAX_ANSWER_BYTES: usize = 8 << 10;
/// How long a service keeps a wake-up: as long as a device has to answer a removal.
const TTL_S: u64 = lanternpost_wire::limits::REMOVAL_WAIT_MS / 1000;
/// A token is used for this long, and is good for twice that.
const TOKEN_S: u64 = 6 * 60 * 60;
const MAX_SERVICES: usize = 1024;
const WARNING_GAP_S: u64 = 60;

struct Service {
    authorization: String,
    /// When the token is used. A clock that is put back needs a new one too.
    used_s: std::ops::Range<u64>,
    turns: Semaphore,
    own_turns: Semaphore,
}

/// A node's client for push services.
pub struct Pusher {
    key: VapidKey,
    allowed: PushServices,
    client: Client<HttpsConnector<HttpConnector<PublicResolver>>, Full<Bytes>>,
    /// By origin.
    services: Mutex<HashMap<String, Arc<Service>>>,
    turns: Semaphore,
    room: Semaphore,
    /// Bounds the services' own turns together.
    spare_turns: Semaphore,
    pauses: Pauses,
    warned_at: AtomicU64,
}

impl Pusher {
    /// Trusts the system's certificate authorities.
    pub fn new(key: VapidKey, allowed: PushServices) -> Self {
        let mut tcp = HttpConnector::new_with_resolver(PublicResolver);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let tls = HttpsConnectorBuilder::new().with_tls_config(lanternpost_dial::tunnel::web_tls());
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION)
            .http2_keep_alive_interval(TIMEOUT)
            .build(tls.https_or_http().enable_all_versions().wrap_connector(tcp));
        let (services, pauses, warned_at) = Default::default();
        let [turns, spare_turns, room] = [REQUESTS, REQUESTS, WAITING].map(Semaphore::new);
        Self { key, allowed, client, services, turns, room, spare_turns, pauses, warned_at }
    }

    /// Makes one attempt.
    pub async fn post(&self, to: &Subscription, wakeup: &Wakeup) -> WakeupFate {
        let Ok(uri) = self.allowed.check(&to.endpoint) else {
            return self.failed("a subscription's host", "it is not in `wakeups.hosts`");
        };
        let Ok(body) = encryption::encrypt(to, wakeup.to_bytes()) else { return WakeupFate::Gone };
        let origin = origin(&uri);
        if self.pauses.holds(&to.endpoint) {
            return self.failed(&origin, "it has asked for a pause");
        }
        let status = async {
            let answer = self.request(uri, topic(wakeup), body).await;
            answer.inspect(|it| self.pauses.note(&to.endpoint, it)).map(|it| it.status)
        };
        match tokio::time::timeout(TIMEOUT, status).await {
            Ok(Ok(status)) if status.is_success() => WakeupFate::Taken,
            Ok(Ok(StatusCode::NOT_FOUND | StatusCode::GONE)) => WakeupFate::Gone,
            Ok(Ok(status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN))) => {
                let why = format!("it answers {status}; check the clock and `wakeups.contact`");
                self.failed(&origin, &why)
            }
            Ok(Ok(status)) => self.failed(&origin, &format!("it answers {status}")),
            Ok(Err(error)) => {
                let causes = std::iter::successors(Some(&*error as &dyn std::error::Error), |it| {
                    (*it).source()
                });
                self.failed(&origin, &causes.last().map(ToString::to_string).unwrap_or_default())
            }
            Err(_) => self.failed(&origin, "it does not answer"),
        }
    }

    async fn request(
        &self,
        uri: Uri,
        topic: Option<&str>,
        body: Vec<u8>,
    ) -> Result<Parts, Box<dyn std::error::Error + Send + Sync>> {
        let service = self.service(&uri, now_s());
        // The table and this request each hold it too.
        let (waiting, place) =
            (Arc::strong_count(&service).saturating_sub(2), self.room.try_acquire());
        if waiting >= if place.is_ok() { WAITING_PER_SERVICE } else { BUSY } {
            return Err("too many wake-ups are waiting for it".into());
        }
        let _turns = tokio::select! {
            biased;
            turns = both(&service.turns, &self.turns) => turns?,
            turns = both(&service.own_turns, &self.spare_turns) => turns?,
        };
        let mut request = Request::post(uri)
            .header("authorization", &service.authorization)
            .header("content-encoding", "aes128gcm")
            .header("content-type", "application/octet-stream")
            .header("ttl", TTL_S)
            .header("urgency", "high");
        if let Some(topic) = topic {
            request = request.header("topic", topic);
        }
        let (head, body) = self.client.request(request.body(body.into())?).await?.into_parts();
        // Only a connection whose answer has been read is used again.
        Limited::new(body, MAX_ANSWER_BYTES).collect().await.ok();
        Ok(head)
    }

    fn service(&self, uri: &Uri, now_s: u64) -> Arc<Service> {
        let origin = origin(uri);
        let mut services = self.services.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = services.get(&origin).filter(|it| it.used_s.contains(&now_s)) {
            return known.clone();
        }
        if services.len() >= MAX_SERVICES {
            services.retain(|_, it| Arc::strong_count(it) > 1);
        }
        // Apple's service wants a contact in a real domain, and a node may know of no other.
        let own = || format!("https://{}", uri.host().unwrap_or_default());
        let (contact, used_s) =
            (self.allowed.contact.clone().unwrap_or_else(own), now_s..now_s + TOKEN_S);
        let authorization = self.key.header(&origin, &contact, used_s.end + TOKEN_S);
        let [turns, own_turns] = [REQUESTS_PER_SERVICE, OWN_REQUESTS].map(Semaphore::new);
        let service = Arc::new(Service { authorization, used_s, turns, own_turns });
        services.insert(origin, service.clone());
        service
    }

    /// The rest of an endpoint is a secret, so only its origin is logged.
    fn failed(&self, origin: &str, why: &str) -> WakeupFate {
        let spell = now_s() / WARNING_GAP_S;
        if self.warned_at.swap(spell, Relaxed) != spell {
            tracing::warn!("a wake-up through {origin} failed, and will be tried again: {why}");
        }
        WakeupFate::Failed
    }
}

async fn both<'a>(
    first: &'a Semaphore,
    second: &'a Semaphore,
) -> Result<[SemaphorePermit<'a>; 2], AcquireError> {
    Ok([first.acquire().await?, second.acquire().await?])
}

/// A service keeps only the latest wake-up of each topic, so that one has to stand for them all.
fn topic(wakeup: &Wakeup) -> Option<&'static str> {
    match wakeup {
        Wakeup::Alert => Some("acct"),
        Wakeup::Messages { .. } => Some("chat"),
        Wakeup::Mention { .. } => None,
    }
}

fn origin(uri: &Uri) -> String {
    let authority = uri.authority().map_or("", |it| it.as_str().trim_end_matches(":443"));
    format!("{}://{authority}", uri.scheme_str().unwrap_or_default()).to_ascii_lowercase()
}

fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use lanternpost_crypto::Secret;

    use super::*;

    #[test]
    fn a_token_is_not_kept_once_the_clock_is_put_back() {
        let key = VapidKey::of_cluster(&Secret::from_bytes([1; 32]));
        let pusher = Pusher::new(key, PushServices::default());
        let uri = Uri::from_static("https://push.example/");
        let token = |now_s| pusher.service(&uri, now_s).authorization.clone();
        let right = token(1_000);
        assert_eq!(token(1_001), right);
        assert_ne!(token(3_000_000), right);
        assert_eq!(token(1_000), right);
    }

    #[tokio::test]
    async fn a_service_that_stalls_gets_only_its_share_of_the_queue() {
        let deaf = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stub = deaf.local_addr().unwrap();
        let key = VapidKey::of_cluster(&Secret::from_bytes([1; 32]));
        let endpoint = format!("http://{stub}/");
        let to = Subscription { endpoint, p256dh: key.public(), auth: [0; 16] };
        let pusher = Pusher::new(key, PushServices { stub: Some(stub), ..PushServices::default() });
        let mut waiting = Vec::new();
        for _ in 0..WAITING_PER_SERVICE + 10 {
            let mut post = Box::pin(pusher.post(&to, &Wakeup::Alert));
            tokio::select! {
                biased;
                fate = &mut post => assert_eq!(fate, WakeupFate::Failed),
                () = async {} => waiting.push(post),
            }
        }
        assert_eq!(waiting.len(), WAITING_PER_SERVICE);
    }

    #[tokio::test]
    async fn a_service_is_reached_while_stalled_ones_hold_all_that_is_shared() {
        let sound = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stub = sound.local_addr().unwrap();
        let key = VapidKey::of_cluster(&Secret::from_bytes([1; 32]));
        let endpoint = format!("http://{stub}/");
        let to = Subscription { endpoint, p256dh: key.public(), auth: [0; 16] };
        let pusher = Pusher::new(key, PushServices { stub: Some(stub), ..PushServices::default() });
        pusher.turns.forget_permits(REQUESTS);
        pusher.room.forget_permits(WAITING);
        tokio::select! {
            fate = pusher.post(&to, &Wakeup::Alert) => panic!("{fate:?}, and it was never sent"),
            accepted = sound.accept() => assert!(accepted.is_ok()),
        }
    }
}
