//! Tunnels through HTTP and SOCKS proxies.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use http::Uri;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::net::TcpStream;
use tower_service::Service;

use crate::lookup::SYSTEM;
use crate::{alternate_families, direct};

type Failure = Box<dyn std::error::Error + Send + Sync>;

const HTTP_PORT: u16 = 80;
const SOCKS_PORT: u16 = 1080;

/// What a password must have escaped. One that is escaped already stays as it is.
const UNSAFE_IN_LOGIN: &AsciiSet = &NON_ALPHANUMERIC.remove(b'%').remove(b':');

/// Which proxy leads to which host.
#[derive(Debug)]
pub struct Proxies {
    matcher: Matcher,
    /// Why the setting names no proxy.
    flaw: Option<String>,
    /// How the proxy has last failed, unless a connection has been made since.
    failure: Mutex<Option<String>>,
}

pub(crate) struct Proxy<'a>(Intercept, &'a Proxies);

impl Proxies {
    /// Those that `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` name, in upper or lower case.
    pub fn from_env() -> &'static Self {
        static PROXIES: LazyLock<Proxies> = LazyLock::new(|| {
            let first = |names: &[&str]| {
                names.iter().flat_map(std::env::var).find(|it| !it.trim().is_empty())
            };
            let url = first(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]);
            Proxies::new(
                &url.unwrap_or_default(),
                &first(&["NO_PROXY", "no_proxy"]).unwrap_or_default(),
            )
        });
        &PROXIES
    }

    /// The one at `url`, if that is not empty, for all hosts but the `exempt`.
    pub(crate) fn new(url: &str, exempt: &str) -> Self {
        let (scheme, rest) = url.trim().split_once("://").unwrap_or(("http", url.trim()));
        let escaped = match rest.rsplit_once('@') {
            Some((login, host)) => {
                format!("{scheme}://{}@{host}", utf8_percent_encode(login, UNSAFE_IN_LOGIN))
            }
            None => format!("{scheme}://{rest}"),
        };
        let matcher = |exempt| Matcher::builder().all(escaped.as_str()).no(exempt).build_lossy();
        let is_usable = matcher("").intercept(&Uri::from_static("https://a.invalid")).is_some();
        let flaw = "the proxy in HTTPS_PROXY or ALL_PROXY is not a URL such as http://host:3128";
        let flaw = (!rest.is_empty() && !is_usable).then(|| flaw.to_owned());
        Self { matcher: matcher(exempt), flaw, failure: Mutex::default() }
    }

    /// Why the proxy is of no use, if that is so, and no connection has been made since it showed.
    ///
    /// The direct way is tried too and is often silent, so a dial may never end with this cause.
    pub fn failure(&self) -> Option<String> {
        self.failure.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn note(&self, failure: Option<String>) {
        *self.failure.lock().unwrap_or_else(PoisonError::into_inner) = failure;
    }

    /// The proxy for `addr`, if any. None is for this machine.
    pub(crate) fn leading_to(&self, addr: &str) -> Option<Proxy<'_>> {
        let target: Uri = format!("https://{addr}").parse().ok()?;
        if target.host() == Some("localhost")
            || addr.parse().is_ok_and(|addr: SocketAddr| addr.ip().is_loopback())
        {
            return None;
        }
        if self.flaw.is_some() {
            self.note(self.flaw.clone());
        }
        self.matcher.intercept(&target).map(|it| Proxy(it, self))
    }
}

impl Proxy<'_> {
    /// What to ask it for. A `socks5://` proxy gets addresses, and the others look names up.
    pub(crate) async fn targets(&self, addr: &str) -> io::Result<Vec<String>> {
        if self.0.uri().scheme_str() != Some("socks5") {
            return Ok(vec![addr.to_owned()]);
        }
        let addrs = alternate_families(SYSTEM.resolve(addr).await?);
        Ok(addrs.iter().map(SocketAddr::to_string).collect())
    }

    /// A socket that leads to `target`.
    pub(crate) async fn tunnel(&self, target: String) -> io::Result<TcpStream> {
        // Its URI holds no password.
        let explain = |cause| io::Error::other(format!("the proxy {}: {cause}", self.0.uri()));
        let opened = open(&self.0, &target).await.map_err(explain);
        self.1.note(opened.as_ref().err().map(io::Error::to_string));
        opened.inspect_err(|error| tracing::warn!(addr = target, "{error}"))
    }
}

/// Reaches the proxy itself as any other host is reached.
struct Direct;

impl Service<Uri> for Direct {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(HTTP_PORT));
        let addr = format!("{host}:{port}");
        Box::pin(async move { direct(&addr, |socket| ready(Ok(TokioIo::new(socket)))).await })
    }
}

async fn open(proxy: &Intercept, target: &str) -> Result<TcpStream, Failure> {
    let (uri, target) = (proxy.uri(), format!("https://{target}").parse()?);
    let socket = match uri.scheme_str() {
        Some("http") => {
            let mut tunnel = Tunnel::new(uri.clone(), Direct);
            if let Some(auth) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(auth.clone());
            }
            tunnel.call(target).await?
        }
        Some("socks5" | "socks5h") => {
            let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16());
            let uri = format!("http://{host}:{}", port.unwrap_or(SOCKS_PORT)).parse()?;
            let mut socks = SocksV5::new(uri, Direct);
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            socks.call(target).await?
        }
        _ => return Err("only http://, socks5:// and socks5h:// proxies can be used".into()),
    };
    Ok(socket.into_inner())
}
