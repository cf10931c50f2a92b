//! A link to one peer: a TLS connection for live frames, and another for bulk ones.
//!
//! A megabyte of history would hold up every vote and message behind it, in the queue, in the kernel
//! and after each lost packet. The two connections open and close together. A bulk frame is read
//! only after the live frames that were sent before it, so the node need only allow for its being late.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_node::{Channel, Priority};
use lanternpost_replica::{NodeId, lane_of_host, node_of_host};
use mio::event::Event;
use mio::{Registry, Token};

use super::stream::{Scratch, Stream};

/// A frame is its kind, its length as four big-endian bytes, and its payload.
const HEADER_BYTES: usize = 5;
const REPLICA: u8 = 0;
const GATEWAY: u8 = 1;
/// An empty frame that refuses a link: another process has this node's name, and answers.
const TWIN: u8 = 2;
/// Eight bytes: how many live frames must be read before what follows on the bulk connection.
const AFTER: u8 = 3;
const MAX_FRAME_BYTES: usize = 32 << 20;
/// How long a lazy frame waits for an urgent one. A link with only lazy traffic then sends one packet
/// between two heartbeats.
const RIDE_ALONG: Duration = Duration::from_millis(25);
/// Lazy frames that fill several packets by themselves gain nothing by waiting.
const RIDE_ALONG_BYTES: usize = 32 << 10;
/// An idle bulk connection speaks this often, so that no firewall forgets it unnoticed.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// Set in the token of a bulk connection. The bits below it are the peer's number.
const BULK_TOKEN: usize = 1 << NodeId::BITS;

pub(super) struct Link {
    live: Stream,
    bulk: Stream,
    /// When each connection was last readable.
    pub heard: Instant,
    bulk_heard: Instant,
    bulk_spoke: Instant,
    /// Live frames queued, and read.
    sent: u64,
    received: u64,
    /// Whether the bulk connection's next frame waits for a live one.
    is_bulk_early: bool,
    /// Whether all live frames should be written as soon as the socket takes them.
    urgent: bool,
    /// When they become urgent in any case.
    pub write_at: Option<Instant>,
    /// The peer hears another process under this node's name.
    pub is_refused: bool,
    /// It was opened while the peer heard this process on another, so a refusal of it shows no twin.
    pub was_rival: bool,
}

impl Link {
    pub fn new(live: Stream, bulk: Stream) -> Self {
        let now = Instant::now();
        Self {
            live,
            bulk,
            heard: now,
            bulk_heard: now,
            bulk_spoke: now,
            sent: 0,
            received: 0,
            is_bulk_early: false,
            urgent: false,
            write_at: None,
            is_refused: false,
            was_rival: false,
        }
    }

    /// Its events' tokens, cut down to a [`NodeId`], name the `peer`.
    pub fn register(&mut self, registry: &Registry, peer: NodeId) -> io::Result<()> {
        (self.heard, self.bulk_heard) = (Instant::now(), Instant::now());
        self.live.register(registry, Token(peer.into()))?;
        self.bulk.register(registry, Token(usize::from(peer) | BULK_TOKEN))
    }

    pub fn note(&mut self, event: &Event) {
        let is_bulk = event.token().0 & BULK_TOKEN != 0;
        if is_bulk { &mut self.bulk } else { &mut self.live }.note(event);
    }

    /// Whether the peer has sent anything, which it doesn't while it holds this link as a rival.
    pub fn has_spoken(&self) -> bool {
        self.received > 0
    }

    /// Since when one of its connections has been silent.
    pub fn silent_since(&self) -> Instant {
        self.heard.min(self.bulk_heard)
    }

    pub fn has_unread(&self) -> bool {
        self.live.is_readable() || self.bulk.is_readable() && !self.is_bulk_early
    }

    /// Reads each connection once, and gives `take` the frames that are due.
    pub fn read(
        &mut self,
        scratch: &mut Scratch,
        now: Instant,
        mut take: impl FnMut(Channel, Bytes),
    ) -> io::Result<()> {
        if self.live.is_readable() {
            self.heard = now;
            let read = self.live.read(scratch);
            take_frames(&mut self.live, |kind, frame| {
                self.is_refused |= kind == TWIN && !self.was_rival;
                take(channel_of(kind)?, Bytes::copy_from_slice(frame));
                self.received += 1;
                Ok(true)
            })?;
            read?;
        }
        if !self.is_bulk_early {
            if !self.bulk.is_readable() {
                return Ok(());
            }
            self.bulk_heard = now;
            self.bulk.read(scratch)?;
        }
        take_frames(&mut self.bulk, |kind, frame| {
            match (kind, frame.try_into()) {
                (AFTER, Ok(count)) => {
                    self.is_bulk_early = u64::from_be_bytes(count) > self.received
                }
                _ => take(channel_of(kind)?, Bytes::copy_from_slice(frame)),
            }
            Ok(!self.is_bulk_early)
        })
    }

    pub fn send(&mut self, channel: Channel, frame: Bytes, priority: Priority) {
        let kind = if channel == Channel::Replica { REPLICA } else { GATEWAY };
        self.urgent |= priority != Priority::Lazy;
        if priority == Priority::Bulk {
            self.bulk.push(AFTER, Bytes::copy_from_slice(&self.sent.to_be_bytes()));
            self.bulk.push(kind, frame);
        } else {
            self.sent += 1;
            self.live.push(kind, frame);
        }
    }

    /// Tells the peer that another process has its name.
    pub fn refuse(&mut self, scratch: &mut Scratch) {
        self.live.push(TWIN, Bytes::new());
        self.live.flush(scratch, header).ok();
    }

    pub fn keep_alive(&mut self, now: Instant) {
        if now - self.bulk_spoke >= KEEP_ALIVE {
            self.bulk_spoke = now;
            self.bulk.push(AFTER, Bytes::from_static(&[0; 8]));
        }
    }

    /// Writes the live frames, if they are due.
    pub fn flush_live(&mut self, scratch: &mut Scratch, now: Instant) -> io::Result<()> {
        self.urgent |= self.live.unsent_bytes() > RIDE_ALONG_BYTES;
        if self.live.unsent_bytes() > 0
            && (self.urgent || now >= *self.write_at.get_or_insert(now + RIDE_ALONG))
        {
            self.live.flush(scratch, header)?;
            self.write_at = None;
            self.urgent = true;
        }
        self.urgent &= self.live.unsent_bytes() > 0;
        Ok(())
    }

    pub fn flush_bulk(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        if self.bulk.unsent_bytes() > 0 {
            self.bulk.flush(scratch, header)?;
        }
        Ok(())
    }

    /// What waits on whichever connection has more.
    pub fn unsent_bytes(&self) -> usize {
        self.live.unsent_bytes().max(self.bulk.unsent_bytes())
    }
}

/// What logs call a peer.
pub(super) fn name(peer: NodeId) -> String {
    match lane_of_host(peer) {
        0 => format!("node {peer}"),
        lane => format!("lane {lane} of node {}", node_of_host(peer)),
    }
}

fn header(kind: u8, length: usize, out: &mut Vec<u8>) {
    out.push(kind);
    out.extend((length as u32).to_be_bytes());
}

fn channel_of(kind: u8) -> io::Result<Channel> {
    match kind {
        REPLICA => Ok(Channel::Replica),
        GATEWAY => Ok(Channel::Gateway),
        TWIN => Err(io::Error::other("it hears another process under this node's name")),
        _ => Err(io::Error::other("it sent a malformed frame")),
    }
}

/// Offers each whole frame that has arrived, until `take` leaves one.
fn take_frames(
    stream: &mut Stream,
    mut take: impl FnMut(u8, &[u8]) -> io::Result<bool>,
) -> io::Result<()> {
    let mut rest = &stream.inbound[..];
    while let Some(([kind, length @ ..], body)) = rest.split_first_chunk::<HEADER_BYTES>() {
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other("it sent a frame that is too long"));
        }
        match body.split_at_checked(length) {
            Some((frame, after)) if take(*kind, frame)? => rest = after,
            _ => break,
        }
    }
    stream.consume(stream.inbound.len() - rest.len());
    Ok(())
}

#[cfg(test)]
pub(super) mod tests {
    use anyhow::Result;
    use mio::{Events, Poll};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;
    use crate::pki::{Authority, Keys, PEER_PROTOCOL, node_name};

    async fn connection(credentials: &std::sync::Arc<Keys>) -> Result<(Stream, Stream)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let near = TcpStream::connect(listener.local_addr()?).await?;
        let connector = TlsConnector::from(credentials.client_config(PEER_PROTOCOL)?);
        let (near, far) = tokio::try_join!(
            connector.connect(node_name(), near),
            TlsAcceptor::from(credentials.server_config()?).accept(listener.accept().await?.0),
        )?;
        let (near, far) = (near.into_inner(), far.into_inner());
        Ok((Stream::new(near.0, near.1, Vec::new())?, Stream::new(far.0, far.1, Vec::new())?))
    }

    /// The two ends of a link.
    pub async fn pair() -> Result<(Link, Link)> {
        let dir = tempfile::tempdir()?;
        let node = lanternpost_wire::Certified { id: 1, era: None };
        let credentials = Keys::new(Authority::create(dir.path())?.issue_node(node)?)?;
        let (live, bulk) = (connection(&credentials).await?, connection(&credentials).await?);
        Ok((Link::new(live.0, bulk.0), Link::new(live.1, bulk.1)))
    }

    #[tokio::test]
    async fn live_frames_pass_bulk_ones_and_never_the_reverse() -> Result<()> {
        let (mut near, mut far) = pair().await?;
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(4));
        far.register(poll.registry(), 1)?;
        let mut read_until = |is_over: fn(&Link, &[Bytes]) -> bool| {
            let (mut frames, mut scratch) = (Vec::new(), Scratch::new(1024));
            while !is_over(&far, &frames) {
                poll.poll(&mut events, far.has_unread().then_some(Duration::ZERO))?;
                events.iter().for_each(|event| far.note(event));
                far.read(&mut scratch, Instant::now(), |_, frame| frames.push(frame))?;
            }
            io::Result::Ok(frames)
        };
        let mut scratch = Scratch::new(0);

        near.send(Channel::Gateway, "first page".into(), Priority::Bulk);
        near.send(Channel::Replica, "vote".into(), Priority::Urgent);
        near.flush_live(&mut scratch, Instant::now())?;
        assert_eq!(read_until(|_, frames| !frames.is_empty())?, ["vote"]);

        near.send(Channel::Gateway, "marker".into(), Priority::Lazy);
        near.send(Channel::Gateway, "second page".into(), Priority::Bulk);
        near.flush_bulk(&mut scratch)?;
        assert_eq!(
            read_until(|far, frames| far.is_bulk_early || frames.len() > 1)?,
            ["first page"]
        );
        near.flush_live(&mut scratch, Instant::now())?;
        assert_eq!(read_until(|_, frames| frames.len() == 2)?, ["marker", "second page"]);
        Ok(())
    }
}
