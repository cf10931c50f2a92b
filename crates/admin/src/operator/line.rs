//! An operator's connection to one node.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use lanternpost_dial::{Proxies, within};
use lanternpost_server::audit::{Refusal, UNHEARD, printable};
use lanternpost_server::control::{MAX_LINE_BYTES, OLD_PROGRAM, Order, Reply};
use lanternpost_server::pki::{Authority, connection_name, node_behind, node_name};
use lanternpost_wire::Certified;
use rustls::AlertDescription::{DecryptError, UnknownCA};
use rustls::{CertificateError, ClientConfig, ClientConnection, Error, StreamOwned};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Long enough to get past a proxy or an address that accepts and then says nothing.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A node has answered, in a form that this program does not know.
#[derive(Debug)]
pub(super) struct OtherVersion;

impl std::fmt::Display for OtherVersion {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("it runs another version; upgrade the node, or this program if that is older")
    }
}

/// A node has answered that these credentials no longer count.
#[derive(Clone, Debug)]
pub(super) struct Refused(String);

impl std::fmt::Display for Refused {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

pub(super) struct Line {
    pub stream: BufReader<StreamOwned<ClientConnection, TcpStream>>,
    /// Where the authority's key may be, and the first authority's certificate.
    authority: Option<(PathBuf, String)>,
}

impl Line {
    /// `timeout` bounds each wait for the node.
    pub fn open(tls: Arc<ClientConfig>, addr: &str, timeout: Duration) -> Result<Self> {
        // On a thread of its own, since the caller may be inside a runtime.
        let dialled = std::thread::scope(|scope| scope.spawn(|| dial(tls, addr)).join());
        let (socket, tls) = dialled.map_err(|_| anyhow!("dialling failed"))?.map_err(explain)?;
        socket.set_nonblocking(false)?;
        let line = Self { stream: BufReader::new(StreamOwned::new(tls, socket)), authority: None };
        line.set_timeout(timeout).map(|()| line)
    }

    pub fn set_timeout(&self, timeout: Duration) -> Result<()> {
        let socket = &self.stream.get_ref().sock;
        socket.set_read_timeout(Some(timeout))?;
        Ok(socket.set_write_timeout(Some(timeout))?)
    }

    /// Has the authority with this key vouch for an order, if the node asks for that.
    pub fn with_authority(self, key: &Path, first_cert: &str) -> Self {
        Self { authority: key.exists().then(|| (key.into(), first_cert.into())), ..self }
    }

    /// Whose certificate has answered.
    pub fn node(&self) -> Option<Certified> {
        node_behind(&self.stream.get_ref().conn)
    }

    pub fn ask(&mut self, order: &Order) -> Result<Reply> {
        self.send(order)?;
        let mut reply = self.receive();
        if reply.as_ref().is_err_and(|it| it.to_string() == OLD_PROGRAM) {
            self.send(&Order::Speaks(lanternpost_wire::VERSION))?;
            self.receive()?;
            self.send(order)?;
            reply = self.receive();
        }
        let is_unheard = reply.as_ref().is_err_and(|it| it.to_string().starts_with(UNHEARD));
        let Some((key, first_cert)) = self.authority.take_if(|_| is_unheard) else { return reply };
        let name = connection_name(&self.stream.get_ref().conn)?;
        self.ask(&Order::Vouch(Authority::load(&key, &first_cert)?.vouch(&name)?))?;
        self.ask(order)
    }

    pub fn send(&mut self, order: &Order) -> Result<()> {
        let line = serde_json::to_string(order)? + "\n";
        let stream = self.stream.get_mut();
        stream.write_all(line.as_bytes()).and_then(|()| stream.flush()).map_err(explain)
    }

    pub fn receive(&mut self) -> Result<Reply> {
        let mut line = String::new();
        self.stream.by_ref().take(MAX_LINE_BYTES).read_line(&mut line).map_err(explain)?;
        let reply = match serde_json::from_str(&line) {
            Err(error) if error.is_data() => Err(anyhow!(OtherVersion)),
            reply => reply.context("the node's answer makes no sense"),
        };
        match reply? {
            Reply::Failed(why) if why.starts_with(Refusal::PREFIX) => {
                bail!(Refused(printable(&why)))
            }
            Reply::Failed(why) => bail!(why),
            reply => Ok(reply),
        }
    }
}

fn dial(tls: Arc<ClientConfig>, addr: &str) -> std::io::Result<(TcpStream, ClientConnection)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let dialled = runtime.block_on(async {
        let (socket, tls) = connect(tls, addr).await?.into_inner();
        Ok((socket.into_std()?, tls))
    });
    // A look-up that hangs can't be cancelled.
    runtime.shutdown_background();
    dialled
}

pub(super) async fn connect(
    tls: Arc<ClientConfig>,
    addr: &str,
) -> std::io::Result<TlsStream<tokio::net::TcpStream>> {
    let connector = TlsConnector::from(tls);
    let greet = |socket| connector.connect(node_name(), socket);
    within(CONNECT_TIMEOUT, lanternpost_dial::connect(Proxies::from_env(), addr, greet)).await
}

fn explain(error: std::io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::InvalidCertificate(CertificateError::Revoked)) => {
            anyhow!("its key has been revoked")
        }
        Some(Error::InvalidCertificate(_) | Error::AlertReceived(DecryptError | UnknownCA)) => {
            anyhow!(
                "the operator's credentials are for another cluster, or the node's are of a replaced authority; check --operator"
            )
        }
        _ if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
            anyhow!("it did not answer in time")
        }
        _ => error.into(),
    }
}
