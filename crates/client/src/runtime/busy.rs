//! Takes a node's words of [`Busy`] off the front of its stream, so that TLS never sees them.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use lanternpost_wire::Busy;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc::Sender;

use crate::{Input, LinkId};

/// Far more than a node says. A further one goes to TLS, which ends the connection.
const MOST_WORDS: u8 = 16;

pub(super) struct HeedBusy<S> {
    stream: S,
    /// Until the first byte of TLS.
    prelude: Option<Box<Prelude>>,
}

struct Prelude {
    link: LinkId,
    inbound: Sender<Box<Input>>,
    partial: Vec<u8>,
    words: u8,
}

impl<S> HeedBusy<S> {
    pub(super) fn new(stream: S, link: LinkId, inbound: Sender<Box<Input>>) -> Self {
        let prelude = Prelude { link, inbound, partial: Vec::new(), words: 0 };
        Self { stream, prelude: Some(prelude.into()) }
    }
}

impl Prelude {
    /// Whether `byte` belongs to a word.
    fn takes(&mut self, byte: u8) -> bool {
        if self.partial.is_empty() && (byte != Busy::MARK || self.words == MOST_WORDS) {
            return false;
        }
        self.partial.push(byte);
        if let Ok(word) = self.partial[..].try_into() {
            self.partial.clear();
            self.words += 1;
            // A device whose queue is full is no worse off than with a node that says nothing.
            self.inbound.try_send(Box::new(Input::Busy(self.link, Busy::from_bytes(word)))).ok();
        }
        true
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeedBusy<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { stream, prelude }, start) = (self.get_mut(), buf.filled().len());
        loop {
            ready!(Pin::new(&mut *stream).poll_read(cx, buf))?;
            let Some(reading) = prelude else { return Poll::Ready(Ok(())) };
            let new = &mut buf.filled_mut()[start..];
            let taken = new.iter().take_while(|byte| reading.takes(**byte)).count();
            let rest = new.len() - taken;
            new.copy_within(taken.., 0);
            buf.set_filled(start + rest);
            if rest > 0 || taken == 0 {
                *prelude = None;
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeedBusy<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn only_the_words_before_the_handshake_are_taken_however_the_bytes_are_cut() {
        let word = |wait_ms| Busy { wait_ms }.to_bytes();
        let tls = [&[22][..], &word(3)].concat();
        let sent = [&word(0x5757)[..], &word(2), &tls].concat();
        for cut in 1..=sent.len() {
            let ((near, mut far), (inbound, mut heard)) =
                (tokio::io::duplex(cut), tokio::sync::mpsc::channel(8));
            let (mut near, mut read) = (HeedBusy::new(near, LinkId(1), inbound), Vec::new());
            let write = async {
                far.write_all(&sent).await.unwrap();
                drop(far);
            };
            tokio::join!(near.read_to_end(&mut read), write).0.unwrap();
            let waits = std::iter::from_fn(|| match *heard.try_recv().ok()? {
                Input::Busy(_, busy) => Some(busy.wait_ms),
                _ => None,
            });
            assert_eq!((Vec::from_iter(waits), &read), (vec![0x5757, 2], &tls));
        }
    }
}
