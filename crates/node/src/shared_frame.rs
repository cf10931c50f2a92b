//! Frames that a crowd of devices gets alike. Their bytes are kept once, and counted once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use lanternpost_wire::{Failure, FromNode, cbor, encode};

/// Up to so many copies of a frame, and so many bytes in all, are not worth sharing.
const FEW_COPIES: usize = 64;
const FEW_BYTES: usize = 256 << 10;
/// A frame's place in a queue, which may be half empty.
const SLOT_BYTES: usize = 2 * size_of::<SharedFrame>();

/// Whether so many `copies` of a frame of this size are a crowd's.
pub(crate) fn is_crowd(copies: usize, bytes: usize) -> bool {
    copies > FEW_COPIES || copies * bytes > FEW_BYTES
}

/// What one worker's shared frames hold, wherever they are by now.
#[derive(Clone, Debug)]
pub struct SharedMemory {
    held_bytes: Arc<AtomicUsize>,
    budget_bytes: usize,
}

impl SharedMemory {
    /// They are to hold at most `budget_bytes`.
    pub fn new(budget_bytes: usize) -> Self {
        Self { held_bytes: Arc::default(), budget_bytes }
    }

    /// What they hold now.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// What may hold frames that no device waits for.
    pub(crate) fn cache_bytes(&self) -> usize {
        self.budget_bytes / 4
    }

    /// Whether the rest of the budget is to be left for pushes, and for devices that keep up.
    pub fn is_tight(&self) -> bool {
        self.held_bytes() > self.budget_bytes / 4 * 3
    }

    /// Whether even pushes have to go.
    pub fn is_full(&self) -> bool {
        self.held_bytes() > self.budget_bytes
    }

    /// Shares the push of an entry. Its last `own_bytes` are one reader's.
    pub fn push(&self, frame: Bytes, own_bytes: usize) -> Template {
        self.share(frame.len() - own_bytes..frame.len(), frame, true)
    }

    /// Shares the answer to call 0.
    pub fn answer(&self, frame: Bytes) -> Template {
        let other = encode(&FromNode::Answer { id: 1, result: Err(Failure::Unknown) });
        let id_at = frame.iter().zip(&other).take_while(|(a, b)| a == b).count();
        self.share(id_at..id_at + 1, frame, false)
    }

    fn share(&self, own: Range<usize>, frame: Bytes, is_push: bool) -> Template {
        self.held_bytes.fetch_add(frame.len(), Relaxed);
        Template(Arc::new(Shared { frame, own, is_push, held_bytes: self.held_bytes.clone() }))
    }
}

#[derive(Debug)]
struct Shared {
    frame: Bytes,
    /// The part of it that differs between devices.
    own: Range<usize>,
    is_push: bool,
    held_bytes: Arc<AtomicUsize>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.frame.len(), Relaxed);
    }
}

/// A frame from which each device's is made.
#[derive(Clone, Debug)]
pub struct Template(Arc<Shared>);

impl Template {
    /// The frame that it was made from.
    pub fn frame(&self) -> &Bytes {
        &self.0.frame
    }

    /// Whether some device has yet to be sent it.
    pub(crate) fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// The push for a reader whose frame ends with `own`.
    pub fn ending_with(&self, own: &Bytes) -> SharedFrame {
        let is_same = self.0.frame[self.0.own.clone()] == **own;
        self.with(if is_same { Own::Same } else { Own::End(Box::new(own.clone())) })
    }

    /// The answer to call `id`.
    pub fn answering(&self, id: u64) -> SharedFrame {
        self.with(Own::Id(id))
    }

    fn with(&self, own: Own) -> SharedFrame {
        self.0.held_bytes.fetch_add(own.held_bytes(), Relaxed);
        SharedFrame { shared: self.0.clone(), own }
    }
}

#[derive(Debug)]
enum Own {
    Same,
    Id(u64),
    End(Box<Bytes>),
}

impl Own {
    fn held_bytes(&self) -> usize {
        SLOT_BYTES + if let Self::End(end) = self { size_of::<Bytes>() + end.len() } else { 0 }
    }
}

/// One device's frame, most of which others have too.
#[derive(Debug)]
pub struct SharedFrame {
    shared: Arc<Shared>,
    own: Own,
}

impl SharedFrame {
    /// Whether it is a pushed entry. Any other is an answer, which later frames may pass.
    pub fn is_push(&self) -> bool {
        self.shared.is_push
    }

    /// The call that it answers.
    pub fn call(&self) -> Option<u64> {
        if let Own::Id(id) = self.own { Some(id) } else { None }
    }

    /// Its length.
    pub fn bytes(&self) -> usize {
        let Shared { frame, own, .. } = &*self.shared;
        match &self.own {
            Own::Same => frame.len(),
            Own::Id(id) => frame.len() - own.len() + cbor::encoded_len(id),
            Own::End(end) => frame.len() - own.len() + end.len(),
        }
    }

    /// Appends this `range` of it.
    pub fn copy_to(&self, range: Range<usize>, out: &mut Vec<u8>) {
        let (Shared { frame, own, .. }, id) =
            (&*self.shared, self.call().map(|it| cbor::to_vec(&it)));
        let middle = match &self.own {
            Own::End(end) => end,
            _ => id.as_deref().unwrap_or(&frame[own.clone()]),
        };
        let mut at = 0;
        for part in [&frame[..own.start], middle, &frame[own.end..]] {
            let [start, end] =
                [range.start, range.end].map(|it| it.saturating_sub(at).min(part.len()));
            out.extend_from_slice(&part[start..end]);
            at += part.len();
        }
    }

    /// A copy of all of it.
    pub fn to_bytes(&self) -> Bytes {
        let mut whole = Vec::with_capacity(self.bytes());
        self.copy_to(0..self.bytes(), &mut whole);
        whole.into()
    }
}

impl Drop for SharedFrame {
    fn drop(&mut self) {
        self.shared.held_bytes.fetch_sub(self.own.held_bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::Answer;

    use super::*;

    #[test]
    fn a_shared_answer_is_each_callers_own_in_any_parts_and_counts_once() {
        let piece = Bytes::from_iter((0..50_000).map(|at| (at % 251) as u8));
        let answer =
            |id| encode(&FromNode::Answer { id, result: Ok(Answer::Piece(piece.clone())) });
        let memory = SharedMemory::new(1 << 20);
        let template = memory.answer(answer(0));
        let frames = [0, 1, 23, 24, 70_000, u64::MAX].map(|id| (id, template.answering(id)));
        for (id, frame) in &frames {
            for cut in (0..20).chain([frame.bytes()]) {
                let mut joined = Vec::new();
                frame.copy_to(0..cut, &mut joined);
                frame.copy_to(cut..frame.bytes(), &mut joined);
                assert!(joined == answer(*id), "call {id}, cut at {cut}");
            }
        }
        assert_eq!(memory.held_bytes(), answer(0).len() + frames.len() * SLOT_BYTES);
        drop((template, frames));
        assert_eq!(memory.held_bytes(), 0);
    }
}
