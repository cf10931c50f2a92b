//! An operator's connection to one node.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use rustls::AlertDescription::{DecryptError, UnknownCA};
use rustls::{ClientConfig, ClientConnection, Error, StreamOwned};

use crate::control::{MAX_LINE_BYTES, Order, Reply};
use crate::pki::Holder;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Line {
    pub stream: BufReader<StreamOwned<ClientConnection, TcpStream>>,
}

impl Line {
    /// `timeout` bounds each wait for the node.
    pub fn open(tls: Arc<ClientConfig>, addr: &str, timeout: Duration) -> Result<Self> {
        let mut socket = Err(anyhow!("{addr} has no address"));
        for ip in addr.to_socket_addrs().with_context(|| format!("can't look up {addr}"))? {
            socket = socket
                .or_else(|_| TcpStream::connect_timeout(&ip, CONNECT_TIMEOUT).map_err(Into::into));
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let tls = ClientConnection::new(tls, Holder::AnyNode.name())?;
        Ok(Self { stream: BufReader::new(StreamOwned::new(tls, socket)) })
    }

    pub fn ask(&mut self, order: &Order) -> Result<Reply> {
        self.send(order)?;
        self.receive()
    }

    pub fn send(&mut self, order: &Order) -> Result<()> {
        let line = serde_json::to_string(order)? + "\n";
        let stream = self.stream.get_mut();
        stream.write_all(line.as_bytes()).and_then(|()| stream.flush()).map_err(explain)
    }

    pub fn receive(&mut self) -> Result<Reply> {
        let mut line = String::new();
        self.stream.by_ref().take(MAX_LINE_BYTES).read_line(&mut line).map_err(explain)?;
        match serde_json::from_str(&line).context("the node's answer makes no sense")? {
            Reply::Failed(why) => bail!(why),
            reply => Ok(reply),
        }
    }
}

fn explain(error: std::io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::InvalidCertificate(_) | Error::AlertReceived(DecryptError | UnknownCA)) => {
            anyhow!("the operator's credentials are for another cluster; check --operator")
        }
        _ if error.kind() == ErrorKind::WouldBlock => anyhow!("it did not answer in time"),
        _ => error.into(),
    }
}
