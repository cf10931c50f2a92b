//! Tunnels through HTTP and SOCKS proxies.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use http::Uri;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower_service::Service;

use crate::lookup::SYSTEM;
use crate::{alternate_families, direct};

type Failure = Box<dyn std::error::Error + Send + Sync>;

const HTTP_PORT: u16 = 80;
const SOCKS_PORT: u16 = 1080;

/// Which proxy leads to which host.
#[derive(Debug)]
pub struct Proxies(pub(crate) Matcher);

pub(crate) struct Proxy(Intercept);

impl Proxies {
    /// Those that `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` name, in upper or lower case.
    pub fn from_env() -> &'static Self {
        static PROXIES: LazyLock<Proxies> = LazyLock::new(|| Proxies(Matcher::from_env()));
        &PROXIES
    }

    /// The proxy for `addr`, if any. None is for this machine.
    pub(crate) fn leading_to(&self, addr: &str) -> Option<Proxy> {
        let target: Uri = format!("https://{addr}").parse().ok()?;
        let is_here = target.host() == Some("localhost")
            || addr.parse().is_ok_and(|addr: SocketAddr| addr.ip().is_loopback());
        self.0.intercept(&target).filter(|_| !is_here).map(Proxy)
    }
}

impl Proxy {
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
