//! One device's WebSocket, joined to its stream to a node. Neither is read faster than the other takes.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use lanternpost_edge::Carried;
use lanternpost_edge::websocket::{
    self, BINARY, CLOSE, Decoder, Message, NORMAL_CLOSURE, PING, PONG, TEXT,
};
use lanternpost_wire::{FrontNotice, LINK_ROUND_MS, MAX_TUNNEL_MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::liveness::{Liveness, Verdict};
use crate::tunnels::Entry;

const READ_BYTES: usize = MAX_TUNNEL_MESSAGE_BYTES / 2;
/// A browser hears nothing of a message until it has all of it, so those on a slow line must be short.
const SHORT_BYTES: usize = 4096;
/// A tunnel that has carried this much, as for a file, sends longer ones. Each costs a browser a task.
const BULK_AFTER_BYTES: u32 = 1 << 20;
/// A ping fits in this. A device's word that more is unhurried is passed over.
const UNHURRIED_BYTES: usize = 128;

/// A tunnel's end at its node.
pub(crate) trait NodeEnd: AsyncRead + AsyncWrite + Unpin {
    /// See [`Carried::set_unhurried`]. Only a link has other devices' bytes to wait for.
    fn set_unhurried(&self, _is_unhurried: bool) {}
}

impl NodeEnd for Carried {
    fn set_unhurried(&self, is_unhurried: bool) {
        Carried::set_unhurried(self, is_unhurried);
    }
}

impl NodeEnd for tokio::net::TcpStream {}

impl NodeEnd for tokio::io::Empty {}

/// It ends when either side has.
pub(crate) struct Tunnel<D, N> {
    device: D,
    node: N,
    entry: Entry,
    liveness: Liveness,
    decoder: Decoder<MAX_TUNNEL_MESSAGE_BYTES>,
    /// The start of a frame from the device.
    partial: Vec<u8>,
    to_node: Vec<u8>,
    to_device: Vec<u8>,
    carried_bytes: u32,
    /// The device has spoken last, and so may be waiting for its node.
    is_asking: bool,
    /// Its last message was empty, which says that no one waits for the next.
    is_next_unhurried: bool,
    /// What the node's end was last told of that.
    is_unhurried: bool,
    /// Nothing more is read, and what waits is still written.
    is_ending: bool,
}

impl<D: AsyncRead + AsyncWrite + Unpin, N: NodeEnd> Tunnel<D, N> {
    pub fn new(device: D, node: N, entry: Entry) -> Self {
        Self {
            device,
            node,
            liveness: Liveness::heard(entry.tunnels.now_s()),
            entry,
            decoder: Decoder::default(),
            partial: Vec::new(),
            to_node: Vec::new(),
            to_device: Vec::new(),
            carried_bytes: 0,
            is_asking: false,
            is_next_unhurried: false,
            is_unhurried: false,
            is_ending: false,
        }
    }

    pub fn tell(&mut self, notice: FrontNotice) {
        self.say(TEXT, notice.to_string().as_bytes());
    }

    /// It is ready once the tunnel is ending, and the node has all.
    fn carry_up(&mut self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        loop {
            if write(&mut self.node, cx, &mut self.to_node)?.is_pending() {
                // It can't be heard meanwhile.
                self.liveness = Liveness::heard(self.entry.tunnels.now_s());
                return Poll::Pending;
            }
            if self.is_ending {
                return Poll::Ready(Ok(()));
            }
            buffer.clear();
            ready!(Pin::new(&mut self.device).poll_read(cx, buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            self.liveness = Liveness::heard(self.entry.tunnels.now_s());
            self.unwrap(buffer.filled())?;
        }
    }

    fn unwrap(&mut self, read: &[u8]) -> io::Result<()> {
        let (mut input, mut at) = (std::mem::take(&mut self.partial), 0);
        input.extend_from_slice(read);
        while !self.is_ending
            && let Some((message, length)) =
                self.decoder.next(&mut input[at..]).map_err(io::Error::other)?
        {
            at += length;
            match message {
                Message::Binary(bytes) if bytes.is_empty() => self.is_next_unhurried = true,
                Message::Binary(bytes) => self.pass_up(&bytes),
                Message::Ping(bytes) if self.to_device.len() < READ_BYTES => self.say(PONG, bytes),
                Message::Close => self.end(),
                Message::Ping(_) | Message::Pong | Message::Nothing => {}
            }
        }
        self.partial = if at == 0 { input } else { input[at..].to_vec() };
        Ok(())
    }

    fn pass_up(&mut self, bytes: &[u8]) {
        let is_unhurried = std::mem::take(&mut self.is_next_unhurried)
            && self.to_node.is_empty()
            && bytes.len() <= UNHURRIED_BYTES;
        if std::mem::replace(&mut self.is_unhurried, is_unhurried) != is_unhurried {
            self.node.set_unhurried(is_unhurried);
        }
        if is_unhurried {
            // Its answer is no news, although it comes that much later.
            let held_s = LINK_ROUND_MS.div_ceil(1_000) as u32;
            self.liveness = Liveness::heard(self.entry.tunnels.now_s() + held_s);
        }
        self.is_asking |= !is_unhurried;
        self.to_node.extend_from_slice(bytes);
    }

    /// It is ready once the tunnel is ending, and the device has all.
    fn carry_down(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(write(&mut self.device, cx, &mut self.to_device))?;
            if self.is_ending {
                return Poll::Ready(Ok(()));
            }
            buffer.clear();
            ready!(Pin::new(&mut self.node).poll_read(cx, buffer))?;
            let read = buffer.filled();
            if read.is_empty() && !self.is_asking && self.entry.awaits_turn() {
                return Poll::Pending;
            }
            self.is_asking = false;
            let most = if self.carried_bytes < BULK_AFTER_BYTES { SHORT_BYTES } else { READ_BYTES };
            read.chunks(most).for_each(|chunk| self.say(BINARY, chunk));
            self.carried_bytes = self.carried_bytes.saturating_add(read.len() as u32);
            self.liveness.sent(self.entry.tunnels.now_s(), read.len());
            if read.is_empty() {
                self.entry.last_notice().into_iter().for_each(|it| self.tell(it));
                self.end();
            }
        }
    }

    fn say(&mut self, opcode: u8, payload: &[u8]) {
        if !self.is_ending {
            websocket::header(opcode, payload.len(), &mut self.to_device);
            self.to_device.extend_from_slice(payload);
        }
    }

    fn end(&mut self) {
        self.say(CLOSE, NORMAL_CLOSURE);
        self.is_ending = true;
    }
}

impl<D, N> Future for Tunnel<D, N>
where
    D: AsyncRead + AsyncWrite + Unpin,
    N: NodeEnd,
{
    type Output = io::Result<()>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.entry.listen(cx.waker());
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut buffer);
        // Whatever the device has said counts before it is judged.
        _ = self.carry_up(cx, &mut buffer)?;
        let now_s = self.entry.tunnels.now_s();
        match self.liveness.judge(now_s) {
            Verdict::Wait => {}
            Verdict::Ask => self.say(PING, &[]),
            Verdict::Gone => {
                self.entry.tunnels.vanished.inc();
                return Poll::Ready(Err(ErrorKind::TimedOut.into()));
            }
        }
        while let Some(notice) = self.entry.notice() {
            self.tell(notice);
        }
        let down = self.carry_down(cx, &mut buffer)?;
        self.entry.wake_at(self.liveness.due_s());
        ready!(down);
        self.carry_up(cx, &mut buffer)
    }
}

/// Writes all of `bytes`, and frees them.
fn write(
    to: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context<'_>,
    bytes: &mut Vec<u8>,
) -> Poll<io::Result<()>> {
    while !bytes.is_empty() {
        match ready!(Pin::new(&mut *to).poll_write(cx, bytes))? {
            0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
            written => drop(bytes.drain(..written)),
        }
    }
    *bytes = Vec::new();
    Pin::new(to).poll_flush(cx)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures_util::{FutureExt, SinkExt, StreamExt};
    use lanternpost_edge::{Budget, Link};
    use lanternpost_wire::TunnelTerms;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::{Instant, sleep, timeout};
    use tokio_tungstenite::WebSocketStream;
    use tokio_tungstenite::tungstenite::Message;
    use tokio_tungstenite::tungstenite::protocol::Role;

    use super::*;
    use crate::tunnels::Tunnels;

    impl NodeEnd for DuplexStream {}

    /// The device's and the node's ends, each of which buffers this much.
    async fn tunnel(bytes: usize) -> (WebSocketStream<DuplexStream>, DuplexStream) {
        let ((device, outer), (node, inner)) = (duplex(bytes), duplex(bytes));
        let tunnels = Arc::<Tunnels>::default();
        tokio::spawn(Tunnel::new(outer, inner, tunnels.enter(None, Default::default())));
        tokio::spawn(async move { tunnels.keep_time().await });
        (WebSocketStream::from_raw_socket(device, Role::Client, None).await, node)
    }

    #[tokio::test]
    async fn a_long_stream_arrives_whole_in_messages_that_grow() {
        let (mut device, mut node) = tunnel(4 << 20).await;
        let sent = Vec::from_iter((0..2 * BULK_AFTER_BYTES).map(|at| (at % 251) as u8));
        node.write_all(&sent).await.unwrap();
        drop(node);
        let mut chunks = Vec::new();
        while let Some(Ok(Message::Binary(chunk))) = device.next().await {
            chunks.push(chunk);
        }
        assert!(chunks.concat() == sent && chunks[0].len() == SHORT_BYTES);
        assert!(chunks.iter().any(|it| it.len() == READ_BYTES));
    }

    #[tokio::test(start_paused = true)]
    async fn an_end_that_does_not_read_holds_up_the_other_and_a_device_is_given_up_in_the_end() {
        let (mut device, mut node) = tunnel(1024).await;
        let (second, mut up, mut down) = (Duration::from_secs(1), 0, 0);
        while timeout(second, device.send(vec![7; 100].into())).await.is_ok() {
            up += 100;
            assert!(up < 8192, "it takes more than it passes on");
        }
        node.read_exact(&mut vec![0; up]).await.unwrap();
        while let Ok(written) = timeout(second, node.write(&[7; 100])).await {
            down += written.unwrap();
            assert!(down < 8192, "it takes more than it passes on");
        }
        timeout(120 * second, node.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_hears_that_a_device_has_vanished_although_its_balancer_takes_all() {
        let (mut device, mut node) = tunnel(1 << 20).await;
        // Reading answers pings.
        let awake = async { while device.next().await.is_some() {} };
        assert!(timeout(Duration::from_secs(1000), awake).await.is_err(), "it was given up");
        device.send(vec![1].into()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        node.write_all(b"a push").await.unwrap();
        let pushed = Instant::now();
        assert_eq!(node.read_to_end(&mut Vec::new()).await.unwrap(), 1);
        assert!(pushed.elapsed() <= Duration::from_secs(31));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_short_message_behind_an_empty_one_waits_for_the_links_round() {
        let ((near, far), budget) = (duplex(1 << 20), Budget::new(usize::MAX));
        let link = Link::to_node(near, budget.clone()).await.unwrap();
        let ((device, outer), stream) = (duplex(1024), link.opener().open([0; 4].into()).unwrap());
        let (accept, mut accepted) = tokio::sync::mpsc::unbounded_channel();
        let beat = || tokio::sync::watch::channel(0).1;
        tokio::spawn(link.run::<u8>(beat(), drop, |_, _| {}));
        let link = Link::to_front(far, budget).await.unwrap();
        tokio::spawn(link.run::<u8>(beat(), drop, move |_, it| drop(accept.send(it))));
        let entry = Arc::<Tunnels>::default().enter(None, Default::default());
        tokio::spawn(Tunnel::new(outer, stream, entry));
        let mut device = WebSocketStream::from_raw_socket(device, Role::Client, None).await;
        let mut node = accepted.recv().await.unwrap();
        for (lengths, waits) in [(&[0, 40][..], true), (&[40], false), (&[0, 200], false)] {
            let began = Instant::now();
            for length in lengths {
                device.send(vec![1; *length].into()).await.unwrap();
            }
            node.read_exact(&mut vec![0; lengths.iter().sum()]).await.unwrap();
            assert_eq!(!began.elapsed().is_zero(), waits, "{lengths:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_links_tunnels_close_in_turn_unless_their_devices_speak() {
        let ((near, far), tunnels) = (duplex(1 << 20), Arc::<Tunnels>::default());
        let link = Link::to_node(near, Budget::new(usize::MAX)).await.unwrap();
        let (opener, mut devices) = (link.opener(), Vec::new());
        for _ in 0..100 {
            let ((device, outer), stream) = (duplex(1024), opener.open([0; 4].into()).unwrap());
            let terms = TunnelTerms { takes_notices: true, ..TunnelTerms::default() };
            let entry = tunnels.enter(Some(opener.clone()), terms);
            tokio::spawn(Tunnel::new(outer, stream, entry));
            devices.push(WebSocketStream::from_raw_socket(device, Role::Client, None).await);
        }
        let open_after = async |ms| {
            sleep(Duration::from_millis(ms)).await;
            tunnels.count()
        };
        devices[99].send(vec![1].into()).await.unwrap();
        assert_eq!(open_after(1).await, 100);
        drop((link, far));
        tunnels.close(&opener);
        assert_eq!(open_after(1).await, 99);
        assert!(devices[0].next().now_or_never().is_none(), "it was told ahead of its turn");
        devices[98].send(vec![1].into()).await.unwrap();
        assert_eq!(open_after(1).await, 98);
        let rousing = tunnels.clone();
        tokio::spawn(async move { rousing.rouse_in_turn().await });
        assert_eq!([open_after(1).await, open_after(100).await], [95, 0]);
        let why = Message::text(FrontNotice::NodeSilent.to_string());
        assert_eq!(devices[0].next().await.unwrap().unwrap(), why);
    }
}
