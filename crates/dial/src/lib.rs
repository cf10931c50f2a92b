//! How devices, nodes and operators reach a `host:port`.
//!
//! A name may have several addresses, and any of them may refuse, stay silent or belong to someone
//! else. So attempts overlap, as in Happy Eyeballs (RFC 8305), and the first to finish the caller's
//! handshake wins. Nothing here gives up on a silent address: the caller sets the deadline.

mod lookup;
mod proxy;
#[cfg(test)]
mod tests;
pub mod tunnel;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::sleep;

pub use self::lookup::within;
pub use self::proxy::Proxies;

/// How long a silent address has before the next is tried too.
const SILENT: Duration = Duration::from_millis(250);
/// What is added for one that has accepted. It may be a busy node, which a second handshake would only burden.
const ACCEPTED: Duration = Duration::from_millis(1_500);

/// Connects to `addr`, and returns what `handshake` makes of the first socket on which it succeeds.
pub async fn direct<T, F>(addr: &str, handshake: impl Fn(TcpStream) -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    race(alternate_families(lookup::SYSTEM.resolve(addr).await?), handshake).await
}

/// As [`direct`], but through the proxy that `proxies` name for `addr`, if any.
///
/// Many proxies allow only the web's ports, so if that fails or is slow, the direct way is tried too.
pub async fn connect<T, F>(
    proxies: &Proxies,
    addr: &str,
    handshake: impl Fn(TcpStream) -> F,
) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let mut directly =
        pin!(async { direct(addr, &handshake).await.inspect(|_| proxies.note(None)) });
    let Some(proxy) = proxies.leading_to(addr) else { return directly.await };
    let mut proxied = pin!(async {
        race_by(proxy.targets(addr).await?, |target| proxy.tunnel(target), &handshake).await
    });
    let late = async {
        sleep(SILENT + ACCEPTED).await;
        directly.as_mut().await
    };
    let outcome = tokio::select! {
        outcome = &mut proxied => outcome,
        outcome = late => match outcome {
            Ok(done) => Ok(done),
            Err(_) => return proxied.await,
        },
    };
    match outcome {
        Ok(done) => Ok(done),
        Err(error) => directly.await.or(Err(error)),
    }
}

/// Keeps the resolver's order within each family, so a broken family costs one turn.
fn alternate_families(addrs: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut turns: Vec<_> = (addrs.into_iter())
        .map(|addr| {
            let count = &mut counts[usize::from(addr.is_ipv6())];
            *count += 1;
            (*count, addr)
        })
        .collect();
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, addr)| addr).collect()
}

async fn race<T, F>(addrs: Vec<SocketAddr>, handshake: impl Fn(TcpStream) -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    race_by(addrs, TcpStream::connect, handshake).await
}

/// As [`race`], with `open` as the way to get a socket that leads to an address.
async fn race_by<A, T, O, F>(
    addrs: Vec<A>,
    open: impl Fn(A) -> O,
    handshake: impl Fn(TcpStream) -> F,
) -> io::Result<T>
where
    O: Future<Output = io::Result<TcpStream>>,
    F: Future<Output = io::Result<T>>,
{
    let accepted = AtomicUsize::new(0);
    let attempt = async |addr: A| {
        let socket = open(addr).await?;
        socket.set_nodelay(true)?;
        accepted.fetch_add(1, Relaxed);
        let outcome = handshake(socket).await;
        accepted.fetch_sub(1, Relaxed);
        Ok(outcome)
    };
    let head_start = || async {
        sleep(SILENT).await;
        if accepted.load(Relaxed) > 0 {
            sleep(ACCEPTED).await;
        }
    };
    let (mut addrs, mut attempts) = (addrs.into_iter(), FuturesUnordered::new());
    let (mut unreached, mut unfit) = (io::Error::other("the name has no address"), None);
    loop {
        attempts.extend(addrs.next().map(&attempt));
        tokio::select! {
            ended = attempts.next() => match ended {
                Some(Ok(Ok(done))) => return Ok(done),
                Some(Ok(Err(error))) => unfit = Some(error),
                Some(Err(error)) => unreached = error,
                // A failed handshake says more than a refused connection.
                None => return Err(unfit.unwrap_or(unreached)),
            },
            () = head_start(), if addrs.len() > 0 => {}
        }
    }
}
