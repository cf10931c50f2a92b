//! A long call in parts, between which other calls can pass on a slow line.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_FRAME_BYTES;
use crate::{Denial, Version, cbor};

/// The version that brought [`Part`].
pub const PARTS_VERSION: Version = 7;

/// Some bytes of a call's frame. A connection carries the parts of one frame at a time, in order.
/// One that begins a frame drops any unfinished one, which is all that the default does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Part {
    /// Where they begin in the frame.
    #[n(0)]
    pub offset: u32,
    /// The frame's length.
    #[n(1)]
    pub total: u32,
    /// The bytes.
    #[cbor(n(2), with = "cbor::bytes")]
    pub bytes: Bytes,
}

impl Part {
    /// Up to `most_bytes` of `frame`, from `offset` on.
    pub fn of(frame: &Bytes, offset: usize, most_bytes: usize) -> Self {
        let bytes = frame.slice(offset..frame.len().min(offset + most_bytes));
        Self { offset: offset as u32, total: frame.len() as u32, bytes }
    }

    /// Whether it completes a frame.
    pub fn is_last(&self) -> bool {
        self.total > 0 && self.end() == u64::from(self.total)
    }

    fn end(&self) -> u64 {
        u64::from(self.offset) + self.bytes.len() as u64
    }

    /// Adds it to what has come of its frame, and takes that out if it is now whole.
    pub fn join(&self, so_far: &mut Vec<u8>) -> Result<Option<Vec<u8>>, Denial> {
        Denial::check_limit("a frame's size in bytes", self.total as usize, MAX_FRAME_BYTES)?;
        if self.offset == 0 {
            *so_far = Vec::new();
        }
        if self.offset as usize != so_far.len() || self.end() > u64::from(self.total) {
            return Err(Denial::Malformed("a part of a call is out of place".into()));
        }
        so_far.extend_from_slice(&self.bytes);
        Ok(self.is_last().then(|| std::mem::take(so_far)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_join_only_in_order_and_within_a_frames_limit() {
        let (frame, mut so_far) = (Bytes::from_static(b"lantern"), Vec::new());
        let mut join = |part: Part| part.join(&mut so_far);
        assert_eq!(join(Part::of(&"given up".into(), 0, 3)), Ok(None));
        assert_eq!(join(Part::of(&frame, 0, 4)), Ok(None));
        assert!(join(Part::of(&frame, 5, 4)).is_err());
        assert!(join(Part { total: 5, ..Part::of(&frame, 4, 4) }).is_err());
        assert_eq!(join(Part::of(&frame, 4, 4)), Ok(Some(frame.to_vec())));
        assert!(join(Part { total: MAX_FRAME_BYTES as u32 + 1, ..Part::default() }).is_err());
        assert_eq!((join(Part::of(&frame, 0, 4)), join(Part::default())), (Ok(None), Ok(None)));
        assert_eq!(so_far.capacity(), 0);
    }
}
