//! One stream, as its link sees it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use h2::client::ResponseFuture;
use h2::{RecvStream, SendStream};

use crate::carried::{Ends, Pipe};

/// What one stream sends before the others have their turn.
const TURN_BYTES: usize = 16 * 1024;

/// Dropping it resets the stream, unless both ends have ended it.
pub(super) struct Entry {
    pub pipe: Arc<Pipe>,
    pub is_deferred: bool,
    inbound: Inbound,
    outbound: SendStream<Bytes>,
    has_sent_end: bool,
}

pub(super) enum Inbound {
    Awaited(ResponseFuture),
    Open(RecvStream),
}

pub(super) enum Served {
    /// For its user or the other end.
    Waiting,
    /// It has more to send.
    Deferred,
    Over,
}

impl Entry {
    pub fn new(pipe: Arc<Pipe>, inbound: Inbound, outbound: SendStream<Bytes>) -> Self {
        Self { pipe, is_deferred: false, inbound, outbound, has_sent_end: false }
    }

    /// Moves its bytes both ways, of which `room_bytes` may go out.
    pub fn serve(&mut self, room_bytes: &mut usize) -> Served {
        let (pipe, waker) = (self.pipe.clone(), Waker::from(self.pipe.clone()));
        let cx = &mut Context::from_waker(&waker);
        let (served, user) = pipe.change(|ends| {
            let seen = |ends: &Ends| (ends.inbox.len(), ends.is_drained);
            let (before, unsent_bytes) = (seen(ends), ends.outbox.len());
            let served = self.receive(ends, cx).and_then(|()| self.send(ends, cx, room_bytes));
            let has_room = ends.outbox.len() < unsent_bytes && std::mem::take(&mut ends.wants_room);
            let has_news = has_room || seen(ends) != before;
            (served.unwrap_or(Served::Over), ends.waker.take_if(|_| has_news))
        });
        user.into_iter().for_each(Waker::wake);
        served
    }

    fn receive(&mut self, ends: &mut Ends, cx: &mut Context<'_>) -> Result<(), h2::Error> {
        if let Inbound::Awaited(response) = &mut self.inbound
            && let Poll::Ready(response) = Pin::new(response).poll(cx)?
        {
            self.inbound = Inbound::Open(response.into_body());
        }
        let Inbound::Open(inbound) = &mut self.inbound else { return Ok(()) };
        while !ends.is_drained
            && let Poll::Ready(bytes) = inbound.poll_data(cx)?
        {
            match bytes {
                Some(bytes) if ends.is_dropped => ends.taken_bytes += bytes.len(),
                Some(bytes) => ends.inbox.extend(&bytes[..]),
                None => ends.is_drained = true,
            }
        }
        match std::mem::take(&mut ends.taken_bytes) {
            bytes if bytes > 0 && !ends.is_drained => {
                inbound.flow_control().release_capacity(bytes)
            }
            _ => Ok(()),
        }
    }

    fn send(
        &mut self,
        ends: &mut Ends,
        cx: &mut Context<'_>,
        room_bytes: &mut usize,
    ) -> Result<Served, h2::Error> {
        let wanted = ends.outbox.len().min(TURN_BYTES).min(*room_bytes);
        if wanted > 0 {
            let is_open = matches!(self.inbound, Inbound::Open(_));
            self.outbound.reserve_capacity(wanted);
            while self.outbound.capacity() == 0 {
                match self.outbound.poll_capacity(cx)? {
                    Poll::Ready(Some(_)) => {}
                    // Its user has gone, so no one waits for a reader that has let the window fill.
                    Poll::Pending if !(ends.is_dropped && is_open) => return Ok(Served::Waiting),
                    _ => return Ok(Served::Over),
                }
            }
            let length = self.outbound.capacity().min(wanted);
            let bytes = match length == ends.outbox.len() {
                true => std::mem::take(&mut ends.outbox),
                false => ends.outbox.split_to(length),
            };
            self.outbound.send_data(bytes.freeze(), false)?;
            (*room_bytes, ends.still_looks) = (*room_bytes - length, 0);
        }
        if !ends.outbox.is_empty() {
            return Ok(Served::Deferred);
        }
        if ends.is_shut && !std::mem::replace(&mut self.has_sent_end, true) {
            self.outbound.send_data(Bytes::new(), true)?;
        }
        // A reset could overtake its last bytes, so it waits for the other end's last word.
        Ok(if self.has_sent_end && ends.is_drained { Served::Over } else { Served::Waiting })
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.pipe.cut();
    }
}
