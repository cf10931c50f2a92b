//! Tunnels through HTTP and SOCKS proxies.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;

use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::net::TcpStream;
use tower_service::Service;

type Failure = Box<dyn std::error::Error + Send + Sync>;

const SOCKS_PORT: u16 = 1080;

/// Which proxy leads to which host.
#[derive(Debug)]
pub struct Proxies(pub(crate) Matcher);

impl Proxies {
    /// Those that `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` name, in upper or lower case.
    pub fn from_env() -> &'static Self {
        static PROXIES: LazyLock<Proxies> = LazyLock::new(|| Proxies(Matcher::from_env()));
        &PROXIES
    }

    /// A socket that leads to `addr`, unless no proxy is for it. None is for this machine.
    pub(crate) fn tunnel(
        &self,
        addr: &str,
    ) -> Option<impl Future<Output = io::Result<TcpStream>> + use<>> {
        let target: Uri = format!("https://{addr}").parse().ok()?;
        let is_here = target.host() == Some("localhost")
            || addr.parse().is_ok_and(|addr: SocketAddr| addr.ip().is_loopback());
        let proxy = self.0.intercept(&target).filter(|_| !is_here)?;
        Some(async move {
            // Its URI holds no password.
            let explain = |cause| io::Error::other(format!("the proxy {}: {cause}", proxy.uri()));
            open(&proxy, target).await.map_err(explain)
        })
    }
}

async fn open(proxy: &Intercept, target: Uri) -> Result<TcpStream, Failure> {
    let (mut tcp, uri) = (HttpConnector::new(), proxy.uri());
    tcp.set_nodelay(true);
    let socket = match uri.scheme_str() {
        Some("http") => {
            let mut tunnel = Tunnel::new(uri.clone(), tcp);
            if let Some(auth) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(auth.clone());
            }
            tunnel.call(target).await?
        }
        Some(scheme @ ("socks5" | "socks5h")) => {
            let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16());
            let uri = format!("http://{host}:{}", port.unwrap_or(SOCKS_PORT)).parse()?;
            let mut socks = SocksV5::new(uri, tcp).local_dns(scheme == "socks5");
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            socks.call(target).await?
        }
        _ => return Err("only http://, socks5:// and socks5h:// proxies can be used".into()),
    };
    Ok(socket.into_inner())
}
