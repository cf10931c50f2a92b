//! The sockets that a node listens on.

use std::net::{Ipv6Addr, SocketAddr};
use std::os::fd::RawFd;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::settings::Settings;

const BACKLOG: u32 = 16_384;
/// How often a node that listens on IPv4 alone looks whether its name has gained an IPv6 address.
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);

/// Opens the node's port, and gives each of its listeners to `serve`. Needs a runtime.
///
/// Their descriptors are `least_fd` or above, so that a dead process's port [closes](super::stream::Stream::closing_first)
/// before its links do. A peer whose link breaks stands still until this port has answered, and one that
/// still took calls would hold up the whole cluster until every device's socket had closed.
pub(super) fn start(
    settings: &Settings,
    least_fd: RawFd,
    serve: impl Fn(TcpListener) + Send + 'static,
) -> Result<()> {
    let serve = move |listener: TcpListener| {
        let copy = fcntl_dupfd_cloexec(&listener, least_fd).map_err(std::io::Error::from);
        serve(copy.and_then(|it| TcpListener::from_std(it.into())).unwrap_or(listener))
    };
    // A node that has moved keeps its old port if it can, for those who have yet to hear.
    let (moved, own) = (settings.moved_to().map(bind), bind(settings.listen));
    let listeners = match (moved, own) {
        (None, own) => vec![own?],
        (Some(Ok(moved)), own) => [moved].into_iter().chain(own).collect(),
        (Some(Err(error)), own) => {
            tracing::warn!("{error:#}");
            vec![own?]
        }
    };
    let addrs = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
    addrs.iter().for_each(|addr| tracing::info!("listening on {addr}"));
    let serve = move |listener| {
        #[cfg(target_os = "linux")]
        defer_accept(&listener);
        serve(listener)
    };
    listeners.into_iter().for_each(&serve);
    let name = settings.node.addr.clone();
    if addrs[0].is_ipv4() && addrs[0].ip().is_unspecified() && name.parse::<SocketAddr>().is_err() {
        tokio::spawn(async move {
            let listener = ipv6_too(&name, addrs[0].port()).await;
            serve(listener);
        });
    }
    Ok(())
}

/// Has the kernel hold a connection back until it has spoken, or for a second. That spares a wake-up.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library has a safe call for this option")]
fn defer_accept(listener: &TcpListener) {
    use std::os::fd::AsRawFd;
    let (socket, secs): (_, libc::c_int) = (listener.as_raw_fd(), 1);
    let (value, length) = ((&raw const secs).cast(), size_of_val(&secs) as libc::socklen_t);
    // SAFETY: the descriptor is borrowed, and `value` points to `length` bytes that outlive the call.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, value, length) };
}

/// Listens on IPv6 once `name` has such an address. Until then the operator may not expect it to be open.
async fn ipv6_too(name: &str, port: u16) -> TcpListener {
    let addr = (Ipv6Addr::UNSPECIFIED, port).into();
    loop {
        if lookup_host(name).await.is_ok_and(|mut found| found.any(|addr| addr.is_ipv6())) {
            match open(addr, Families::Own) {
                Ok(listener) => {
                    tracing::info!("listening on {addr}");
                    return listener;
                }
                Err(error) => tracing::debug!("can't listen on {addr}: {error}"),
            }
        }
        tokio::time::sleep(LOOK_UP_EVERY).await;
    }
}

/// Listens on an address from the settings. `[::]` takes both families, whatever the system's default.
pub(super) fn bind(addr: SocketAddr) -> Result<TcpListener> {
    open(addr, Families::Both)
        .with_context(|| format!("can't listen on {addr}, which node.toml names"))
}

#[derive(PartialEq)]
enum Families {
    Own,
    Both,
}

fn open(addr: SocketAddr, families: Families) -> std::io::Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if addr.is_ipv6() {
        sockopt::set_ipv6_v6only(&socket, families == Families::Own)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    socket.listen(BACKLOG)
}
