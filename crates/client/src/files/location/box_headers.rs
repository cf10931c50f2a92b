//! Finds where the boxes of MP4, QuickTime and HEIF begin and end.

use std::ops::Range;

use super::number;

/// The box that holds the coded pictures and sound.
pub(super) const MEDIA: &[u8; 4] = b"mdat";

pub(super) struct Child {
    pub kind: [u8; 4],
    pub body: Range<usize>,
    pub start: usize,
    /// Whether it takes all that is left, and may go on beyond that.
    pub is_open: bool,
}

/// The box at `at` in something that ends at `limit`.
pub(super) fn header(bytes: &[u8], at: usize, limit: usize) -> Option<Child> {
    let kind = *bytes.get(at + 4..)?.first_chunk()?;
    let (head, end) = match number(bytes, at, 4)? {
        0 if kind != [0; 4] => (8, None),
        1 => (16, Some(at.saturating_add(number(bytes, at + 8, 8)?))),
        length => (8, Some(at.saturating_add(length))),
    };
    // A video that is cut short still plays.
    let end = end.filter(|it| *it <= limit || &kind != MEDIA);
    let body = at + head..end.unwrap_or(limit);
    let fits = body.start <= body.end && body.end <= limit;
    fits.then_some(Child { kind, body, start: at, is_open: end.is_none() })
}

/// The boxes from `at` on, as far as they are sound.
pub(super) fn children(bytes: &[u8], at: usize) -> impl Iterator<Item = Child> {
    let read = |at| header(bytes, at, bytes.len());
    std::iter::successors(read(at), move |it| read(it.body.end))
}
