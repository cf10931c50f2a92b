//! The frames that wait for one connection. A long one leaves in parts, so it is never copied whole.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use lanternpost_edge::websocket::{BINARY, PING};
use lanternpost_node::SharedFrame;
use lanternpost_wire::Bulk;

use super::push_window::PushWindow;

/// Appends the bytes that go before a frame of this kind and length.
pub(super) type Header = fn(kind: u8, length: usize, out: &mut Vec<u8>);

#[derive(Debug)]
pub(super) enum Frame {
    /// With its kind.
    Own(u8, Bytes),
    Shared(SharedFrame),
}

impl Frame {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Own(_, frame) => frame.len(),
            Self::Shared(frame) => frame.bytes(),
        }
    }

    fn is_push(&self) -> bool {
        match self {
            Self::Own(kind, frame) => *kind == BINARY && Bulk::of(frame) == Some(Bulk::Push),
            Self::Shared(frame) => frame.is_push(),
        }
    }

    /// The memory that it takes for this connection alone, counting its place in the queue.
    fn own_bytes(&self) -> usize {
        if let Self::Own(_, frame) = self { frame.len() + size_of::<Self>() } else { 0 }
    }
}

#[derive(Default)]
pub(super) struct SendQueue {
    /// The frame that has partly left, and how much of it has.
    begun: Option<Box<(Frame, usize)>>,
    frames: VecDeque<Frame>,
    /// Shared answers, which all other frames pass.
    later: VecDeque<SharedFrame>,
    /// The length of all but those.
    bytes: usize,
    own_bytes: usize,
    /// For a line whose own buffers can't be kept short.
    pub window: Option<PushWindow>,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.begun.is_none() && self.frames.is_empty() && self.later.is_empty()
    }

    /// Whether its next frame is a push that waits for the device to have earlier ones.
    pub fn is_held(&self) -> bool {
        self.begun.is_none()
            && self.window.as_ref().is_some_and(PushWindow::is_full)
            && self.frames.front().is_some_and(Frame::is_push)
    }

    pub fn note_pong(&mut self) {
        if self.window.as_mut().is_some_and(|it| it.note_pong(Instant::now())) {
            self.ping_next();
        }
    }

    fn ping_next(&mut self) {
        let ping = Frame::Own(PING, Bytes::new());
        self.own_bytes += ping.own_bytes();
        self.frames.push_front(ping);
    }

    /// What a new frame would wait behind.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The memory that no other connection shares.
    pub fn own_bytes(&self) -> usize {
        self.own_bytes
    }

    pub fn push(&mut self, frame: Frame) {
        match frame {
            Frame::Shared(answer) if !answer.is_push() => self.later.push_back(answer),
            frame => {
                self.bytes += frame.bytes();
                self.own_bytes += frame.own_bytes();
                self.frames.push_back(frame);
            }
        }
    }

    /// Takes out the shared answers that have yet to begin.
    pub fn take_shared_answers(&mut self) -> VecDeque<SharedFrame> {
        std::mem::take(&mut self.later)
    }

    /// Lets `edit` change the other frames that have yet to begin.
    pub fn rearrange(&mut self, edit: impl FnOnce(&mut VecDeque<Frame>)) {
        edit(&mut self.frames);
        let all = || self.begun.iter().map(|it| &it.0).chain(&self.frames);
        self.bytes = all().map(Frame::bytes).sum();
        self.own_bytes = all().map(Frame::own_bytes).sum();
    }

    /// Moves about `most_bytes` onto `out`. Shared answers begin only in a `crowds_turn`.
    pub fn gather(
        &mut self,
        out: &mut Vec<u8>,
        most_bytes: usize,
        header: Header,
        crowds_turn: bool,
    ) {
        while out.len() < most_bytes {
            let (frame, start) = match self.begun.take() {
                Some(begun) => *begun,
                None => {
                    let Some(frame) = self.next(crowds_turn) else { break };
                    let kind = if let Frame::Own(kind, _) = frame { kind } else { BINARY };
                    header(kind, frame.bytes(), out);
                    (frame, 0)
                }
            };
            let end = frame.bytes().min(start + most_bytes.saturating_sub(out.len()));
            match &frame {
                Frame::Own(_, frame) => out.extend_from_slice(&frame[start..end]),
                Frame::Shared(frame) => frame.copy_to(start..end, out),
            }
            if end < frame.bytes() {
                self.begun = Some(Box::new((frame, end)));
            } else {
                self.bytes -= frame.bytes();
                self.own_bytes -= frame.own_bytes();
            }
        }
        if self.is_empty() {
            self.frames.shrink_to(4);
            self.later.shrink_to(0);
        }
    }

    fn next(&mut self, crowds_turn: bool) -> Option<Frame> {
        if self.is_held() {
            return None;
        }
        let Some(frame) = self.frames.pop_front() else {
            let answer = self.later.pop_front_if(|_| crowds_turn)?;
            self.bytes += answer.bytes();
            return Some(Frame::Shared(answer));
        };
        let window = self.window.as_mut().filter(|_| frame.is_push());
        if window.is_some_and(|it| it.note_push(frame.bytes(), Instant::now)) {
            self.ping_next();
        }
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_node::SharedMemory;
    use lanternpost_wire::{Answer, FromNode, encode};

    use super::*;

    #[test]
    fn pushes_past_the_window_wait_for_a_pong_where_an_answer_can_pass_them() {
        let memory = SharedMemory::new(1 << 20);
        let mut queue = SendQueue { window: Some(PushWindow::default()), ..SendQueue::default() };
        let push = memory.push(vec![0; 10_000].into(), 0);
        (0..6).for_each(|_| queue.push(Frame::Shared(push.ending_with(&Bytes::new()))));
        let kinds = |queue: &mut SendQueue| {
            let mut out = Vec::new();
            queue.gather(&mut out, usize::MAX / 2, |kind, _, out| out.push(kind), true);
            Vec::from_iter(out.into_iter().filter(|byte| *byte != 0))
        };
        assert_eq!(kinds(&mut queue), [BINARY, BINARY, PING, BINARY, BINARY]);
        queue.push(Frame::Own(BINARY, Bytes::from_static(&[7])));
        queue.rearrange(crate::runtime::behind::make_way);
        assert_eq!(kinds(&mut queue), [BINARY, 7]);
        assert!(queue.is_held());
        queue.note_pong();
        assert!(kinds(&mut queue).contains(&BINARY));
    }

    #[test]
    fn frames_leave_whole_in_parts_and_pass_only_shared_answers_that_have_not_begun() {
        let piece = || Answer::Piece(vec![7; 1_000].into());
        let answer = |id| encode(&FromNode::Answer { id, result: Ok(piece()) });
        let (memory, mut queue) = (SharedMemory::new(1 << 20), SendQueue::default());
        let (push, own) = (Bytes::from(vec![1; 700]), Bytes::from(vec![2; 500]));
        let (shared, header): (_, Header) = (memory.answer(answer(0)), |_, _, _| {});
        (1..3).for_each(|id| queue.push(Frame::Shared(shared.answering(id))));
        let mut parts = vec![Vec::new()];
        queue.gather(&mut parts[0], 300, header, true);
        queue.push(Frame::Shared(memory.push(push.clone(), 0).ending_with(&Bytes::new())));
        assert_eq!(queue.own_bytes(), 0);
        queue.push(Frame::Own(BINARY, own.clone()));
        while !queue.is_empty() {
            let mut part = Vec::new();
            queue.gather(&mut part, 300, header, queue.own_bytes() == 0);
            assert!(part.len() <= 300);
            parts.push(part);
        }
        assert!(parts.concat() == [answer(1), push, own, answer(2)].concat());
        drop(shared);
        assert_eq!([queue.bytes(), queue.own_bytes(), memory.held_bytes()], [0; 3]);
    }
}
