//! What fronts and nodes share for holding many devices' connections. Nothing here keeps a buffer for
//! a connection that is idle.
//!
//! A front has one [`Link`] to each node, which is HTTP/2 inside TLS. Each device's connection is a
//! [`Carried`] stream on it, with flow control of its own.

mod batched;
mod beats;
mod carried;
mod link;
mod rhythm;
mod silence;
pub mod tls;
pub mod websocket;

use std::io;
use std::os::fd::RawFd;

use rustix::io::fcntl_dupfd_cloexec;
use tokio::net::TcpStream;

pub use self::beats::{FrontBeat, NodeBeat, OfFronts};
pub use self::carried::{Budget, Carried, Opener};
pub use self::link::{Heard, Link};
pub use self::rhythm::Attention;
pub use self::silence::is_credible;

/// Has the present runtime watch `socket`, under a descriptor of `least` or above if one is free.
///
/// Linux closes a dead process's sockets from the highest down, about 80 a millisecond. So the other
/// end of a high one hears of a crash before thousands of devices have.
pub fn reopen(socket: &mut TcpStream, least: RawFd) -> io::Result<()> {
    let copy = fcntl_dupfd_cloexec(&socket, least).or_else(|_| fcntl_dupfd_cloexec(&socket, 0))?;
    TcpStream::from_std(copy.into()).map(|copy| *socket = copy)
}
