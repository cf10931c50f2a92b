//! Any user of the machine can connect to the page's port. Connections that have not shown the token
//! are few, so that they can't use up the files that the device needs.

use std::collections::VecDeque;
use std::io;
use std::net::{self, Shutdown};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};

/// A browser opens six connections. Each takes two files.
const MOST_STRANGERS: usize = 64;

/// A listener that closes the oldest stranger's connection to make room for a new one.
pub(crate) struct Door {
    listener: TcpListener,
    strangers: VecDeque<Weak<Connection>>,
}

/// A second handle on a socket, which lives as long as the connection is served.
#[derive(Debug)]
pub(crate) struct Connection {
    socket: net::TcpStream,
    has_token: AtomicBool,
}

impl Door {
    pub(crate) fn new(listener: TcpListener) -> Self {
        Self { listener, strangers: VecDeque::new() }
    }
}

impl Connection {
    pub(crate) fn trust(&self) {
        self.has_token.store(true, Ordering::Relaxed);
    }

    fn is_stranger(&self) -> bool {
        !self.has_token.load(Ordering::Relaxed)
    }
}

impl Listener for Door {
    type Io = TcpStream;
    type Addr = Arc<Connection>;

    async fn accept(&mut self) -> (TcpStream, Arc<Connection>) {
        loop {
            // A connection that was shut down needs a turn to give its files back.
            tokio::task::yield_now().await;
            let (stream, _) = Listener::accept(&mut self.listener).await;
            let Ok(socket) = stream.as_fd().try_clone_to_owned() else { continue };
            self.strangers.retain(|it| it.upgrade().is_some_and(|it| it.is_stranger()));
            if self.strangers.len() >= MOST_STRANGERS
                && let Some(oldest) = self.strangers.pop_front().and_then(|it| it.upgrade())
            {
                oldest.socket.shutdown(Shutdown::Both).ok();
            }
            let connection =
                Arc::new(Connection { socket: socket.into(), has_token: false.into() });
            self.strangers.push_back(Arc::downgrade(&connection));
            return (stream, connection);
        }
    }

    fn local_addr(&self) -> io::Result<Arc<Connection>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
