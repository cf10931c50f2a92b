//! JPEG: segments, each behind a marker, with the coded pixels between them.

use std::ops::Range;

use super::{deeper, number, signs, tiff, xmp};
use crate::Error;

const END: u8 = 0xd9;
const XMP: &[u8] = b"http://ns.adobe.com/xap/1.0/\0";
const SPLIT_XMP: &[u8] = b"http://ns.adobe.com/xmp/extension/\0";
/// The name is followed by a digest, the whole length and this part's offset.
const SPLIT_XMP_HEAD_BYTES: usize = SPLIT_XMP.len() + 40;

/// Cleans the image that `bytes` start with, and gives its length.
pub(super) fn clean(bytes: &mut [u8], depth: u8) -> Result<usize, Error> {
    let depth = deeper(depth)?;
    let (mut at, mut split_xmp, mut parts) = (2, Vec::new(), Vec::new());
    let end = loop {
        let Some((marker, span)) = next_segment(bytes, at) else { break bytes.len() };
        at = span.end;
        let body = &mut bytes[span.clone()];
        match marker {
            END => break at,
            0xe0..=0xef if body.starts_with(b"Exif\0") => clean_exif(body, depth),
            0xe1 if body.starts_with(XMP) => xmp::clean(&mut body[XMP.len()..]),
            0xe1 if body.starts_with(SPLIT_XMP) => {
                split_xmp.extend(body.iter().skip(SPLIT_XMP_HEAD_BYTES));
                parts.push(span);
            }
            // The colour profile, and the index of the images that follow.
            0xe2 if body.starts_with(b"ICC_PROFILE\0") || body.starts_with(b"MPF\0") => {}
            // Photoshop's resources, with IPTC among them, can be split at any byte.
            0xed => body.fill(0),
            0xe0..=0xef | 0xfe if signs::has_place(body) => body.fill(0),
            _ => {}
        }
    };
    if xmp::has_place(&split_xmp) {
        parts.into_iter().for_each(|part| bytes[part].fill(0));
    }
    Ok(end)
}

/// Cleans an Exif record, or blanks it whole if it can't be read.
pub(super) fn clean_exif(record: &mut [u8], depth: u8) {
    let start = if record.starts_with(b"Exif\0") { 6 } else { 0 };
    if record.get_mut(start..).and_then(|it| clean_tiff(it, depth)).is_none() {
        record.fill(0);
    }
}

/// Cleans a TIFF structure with the JPEG previews in it.
pub(super) fn clean_tiff(bytes: &mut [u8], depth: u8) -> Option<()> {
    tiff::clean(bytes)?.into_iter().try_for_each(|it| clean(&mut bytes[it], depth).map(drop).ok())
}

/// The next marker and its body. Like a decoder, it passes over anything else.
fn next_segment(bytes: &[u8], mut at: usize) -> Option<(u8, Range<usize>)> {
    loop {
        at += memchr::memchr(0xff, bytes.get(at..)?)? + 1;
        match *bytes.get(at)? {
            END => return Some((END, at + 1..at + 1)),
            0x00..=0xbf | 0xd0..=0xd8 | 0xff => {}
            marker => {
                let length = number(bytes, at + 1, 2)?.max(2);
                return Some((marker, at + 3..bytes.len().min(at + 1 + length)));
            }
        }
    }
}
