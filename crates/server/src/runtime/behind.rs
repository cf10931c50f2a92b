//! Keeps a flood or a backlog from holding up the answers to a device whose line is behind.

use std::collections::VecDeque;

use lanternpost_edge::websocket::{BINARY, CLOSE};
use lanternpost_node::SharedFrame;
use lanternpost_wire::{Bulk, Failure, FromNode, Notice, Outage, encode};

use super::send_queue::{Frame, SendQueue};

/// Pushes wait only if they are no longer than this together.
const PUSH_BYTES: usize = 32 * 1024;
/// A page of this size holds nothing up, and a removal may be waiting for it.
const SHORT_BYTES: usize = 8 * 1024;
const RETRY_MS: u32 = 2_000;

fn bulk(frame: &Frame) -> Option<Bulk> {
    match frame {
        Frame::Own(kind, frame) => Bulk::of(frame).filter(|_| *kind == BINARY),
        Frame::Shared(_) => Some(Bulk::Push),
    }
}

/// Puts pushes and long pages last. If pushes have piled up, tells the device to read them instead.
pub(super) fn make_way(queue: &mut VecDeque<Frame>) {
    let pushes = queue.iter().filter(|it| bulk(it) == Some(Bulk::Push));
    if pushes.map(Frame::bytes).sum::<usize>() > PUSH_BYTES {
        let resync = encode(&FromNode::Notice(Notice::Resync));
        let is_resync = |it: &Frame| matches!(it, Frame::Own(BINARY, frame) if *frame == resync);
        queue.retain(|it| bulk(it) != Some(Bulk::Push) && !is_resync(it));
        queue.push_back(Frame::Own(BINARY, resync));
    }
    let waits =
        |it: &Frame| bulk(it).is_some_and(|bulk| bulk == Bulk::Push || it.bytes() > SHORT_BYTES);
    queue
        .make_contiguous()
        .sort_by_cached_key(|it| (matches!(it, Frame::Own(CLOSE, _)), waits(it)));
}

/// Has a device ask again later for the shared answers that it is waiting for.
pub(super) fn put_off_shared_answers(queue: &mut SendQueue) {
    for id in queue.take_shared_answers().iter().filter_map(SharedFrame::call) {
        let result = Err(Failure::Unavailable { why: Outage::Overloaded, retry_ms: RETRY_MS });
        queue.push(Frame::Own(BINARY, encode(&FromNode::Answer { id, result })));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use lanternpost_wire::Answer;

    use super::*;

    #[test]
    fn answers_pass_pages_and_one_resync_stands_for_a_pile_of_pushes() {
        let answer = |it| (BINARY, encode(&FromNode::Answer { id: 1, result: Ok(it) }));
        let (done, page) =
            (&answer(Answer::Done), &answer(Answer::Piece(vec![0; SHORT_BYTES].into())));
        let push =
            &(BINARY, [&[5, 0x82, 1, 0x81, 0x82, 0][..], &[0; PUSH_BYTES / 2]].concat().into());
        let resync = &(BINARY, encode(&FromNode::Notice(Notice::Resync)));
        let close = &(CLOSE, Bytes::new());
        for (before, after) in [
            (vec![page, push, done, close], vec![done, page, push, close]),
            (vec![resync, push, page, push, done], vec![done, resync, page]),
        ] {
            let mut queue = before.into_iter().map(|it| Frame::Own(it.0, it.1.clone())).collect();
            make_way(&mut queue);
            let queue = Vec::from_iter(queue.into_iter().map(|it| match it {
                Frame::Own(kind, frame) => (kind, frame),
                Frame::Shared(frame) => (BINARY, frame.to_bytes()),
            }));
            assert_eq!(Vec::from_iter(&queue), after);
        }
    }
}
