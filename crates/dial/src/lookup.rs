//! Looking names up, so that a slow name server does not pass for a dead host.
//!
//! A look-up outlives the dial that began it, and later dials share it. Once a name has had an
//! answer, that stands in whenever the next is late or fails.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use tokio::time::timeout;

/// How long a fresh answer is waited for if there is an earlier one.
const PATIENCE: Duration = Duration::from_millis(250);
/// How long an answer is used without asking again. A front dials thousands of times a second, and
/// each look-up starts a thread.
const FRESH: Duration = Duration::from_millis(250);

pub(crate) static SYSTEM: Resolver =
    Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.collect()));

tokio::task_local! {
    /// Is told again and again while the task waits for a name server.
    static WAITING: Arc<Notify>;
}

type Ask = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(crate) struct Resolver {
    ask: Ask,
    names: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    is_asked: bool,
    /// When the look-up that gave `addrs` began.
    as_of: Option<Instant>,
    addrs: Vec<SocketAddr>,
    failure: String,
}

/// Gives `dial` the time `limit`, which starts anew when a name server has been waited for. The
/// system's resolver has limits of its own.
pub async fn within<T>(
    limit: Duration,
    dial: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let waiting = Arc::new(Notify::new());
    tokio::select! {
        biased;
        dialled = WAITING.scope(waiting.clone(), dial) => dialled,
        () = async { while timeout(limit, waiting.notified()).await.is_ok() {} } => {
            Err(io::ErrorKind::TimedOut.into())
        }
    }
}

impl Resolver {
    const fn new(ask: Ask) -> Self {
        Self { ask, names: Mutex::new(BTreeMap::new()) }
    }

    /// The addresses of a `host:port`.
    pub(crate) async fn resolve(&self, addr: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(addr) = addr.parse() {
            return Ok(vec![addr]);
        }
        let parts = addr.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| io::Error::other(format!("{addr} has no port")))?;
        if let Ok(ip) = host.parse::<IpAddr>() {
            return Ok(vec![(ip, port).into()]);
        }
        let mut name = self.begin(host)?;
        while timeout(PATIENCE, name.wait_for(|it| !it.is_asked)).await.is_err() {
            if !name.borrow().addrs.is_empty() {
                break;
            }
            WAITING.try_with(|waiting| waiting.notify_one()).ok();
        }
        let Name { addrs, failure, .. } = &*name.borrow();
        if addrs.is_empty() {
            let why = format!("the name server gave no address for {host} ({failure})");
            return Err(io::Error::other(why));
        }
        let mut addrs = addrs.clone();
        addrs.iter_mut().for_each(|addr| addr.set_port(port));
        Ok(addrs)
    }

    /// A look-up can't be cancelled, so it has a thread that no runtime waits for.
    fn begin(&self, host: &str) -> io::Result<watch::Receiver<Name>> {
        let mut names = self.names.lock().unwrap_or_else(PoisonError::into_inner);
        let name = names.entry(host.to_owned()).or_default();
        let is_fresh = name.borrow().as_of.is_some_and(|at| at.elapsed() < FRESH);
        if !is_fresh && name.send_if_modified(|it| !std::mem::replace(&mut it.is_asked, true)) {
            let (ask, host, answered) = (self.ask, host.to_owned(), name.clone());
            let look_up = move || {
                let (began, answer) = (Instant::now(), ask(&host));
                answered.send_modify(|it| {
                    it.is_asked = false;
                    match answer {
                        Ok(addrs) => (it.addrs, it.as_of) = (addrs, Some(began)),
                        Err(cause) => it.failure = cause.to_string(),
                    }
                });
            };
            let spawned = std::thread::Builder::new().name("look-up".into()).spawn(look_up);
            spawned.inspect_err(|_| name.send_modify(|it| it.is_asked = false))?;
        }
        Ok(name.subscribe())
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_slow_answer_outlasts_a_dials_limit_is_shared_and_stands_in_for_the_next() {
        static ASKED: AtomicU32 = AtomicU32::new(0);
        let resolver = Resolver::new(|_| {
            if ASKED.fetch_add(1, Relaxed) > 0 {
                loop {
                    std::thread::park();
                }
            }
            std::thread::sleep(6 * PATIENCE);
            Ok(vec![([127, 0, 0, 1], 0).into()])
        });
        drop(resolver.begin("node"));
        for port in [1, 2] {
            let found = within(3 * PATIENCE, resolver.resolve(&format!("node:{port}"))).await;
            assert_eq!(found.unwrap(), [([127, 0, 0, 1], port).into()]);
        }
        assert!(within(Duration::ZERO, pending::<io::Result<()>>()).await.is_err());
    }

    #[tokio::test]
    async fn dials_in_quick_succession_share_an_answer_until_it_is_old() {
        static ASKED: AtomicU32 = AtomicU32::new(0);
        let resolver =
            Resolver::new(|_| Ok(vec![(ASKED.fetch_add(1, Relaxed).to_be_bytes(), 0).into()]));
        let began = Instant::now();
        let first = resolver.resolve("node:1").await.unwrap();
        while resolver.resolve("node:1").await.unwrap() == first {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert!(began.elapsed() >= FRESH);
    }

    #[tokio::test]
    async fn a_failure_names_the_name_server() {
        let failed = Resolver::new(|_| Err(io::Error::other("down"))).resolve("node:1").await;
        assert!(failed.unwrap_err().to_string().contains("name server"));
    }
}
