//! Keeps a flood or a backlog from holding up the answers to a device whose line is behind.

use std::collections::VecDeque;

use bytes::Bytes;
use lanternpost_edge::websocket::{BINARY, CLOSE};
use lanternpost_wire::{Bulk, FromNode, Notice, encode};

/// Pushes wait only if they are no longer than this together.
const PUSH_BYTES: usize = 32 * 1024;
/// A page of this size holds nothing up, and a removal may be waiting for it.
const SHORT_BYTES: usize = 8 * 1024;

/// Puts pushes and long pages last. If pushes have piled up, tells the device to read them instead.
pub(super) fn make_way(queue: &mut VecDeque<(u8, Bytes)>) {
    let bulk = |(kind, frame): &(u8, Bytes)| Bulk::of(frame).filter(|_| *kind == BINARY);
    let pushes = queue.iter().filter(|it| bulk(it) == Some(Bulk::Push));
    if pushes.map(|(_, frame)| frame.len()).sum::<usize>() > PUSH_BYTES {
        let resync = (BINARY, encode(&FromNode::Notice(Notice::Resync)));
        queue.retain(|it| bulk(it) != Some(Bulk::Push) && *it != resync);
        queue.push_back(resync);
    }
    let waits = |it: &(u8, Bytes)| {
        bulk(it).is_some_and(|bulk| bulk == Bulk::Push || it.1.len() > SHORT_BYTES)
    };
    queue.make_contiguous().sort_by_cached_key(|it| (it.0 == CLOSE, waits(it)));
}

#[cfg(test)]
mod tests {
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
            let mut queue = before.into_iter().cloned().collect();
            make_way(&mut queue);
            assert_eq!(Vec::from_iter(&queue), after);
        }
    }
}
