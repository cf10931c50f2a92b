//! Takes out of an image or a video where it was made.
//!
//! Each format's structure is walked, so pixels and sound are never taken for records. Records are
//! blanked in place, which keeps every offset in the file true.

mod box_headers;
mod boxes;
mod gif;
mod heif;
mod jpeg;
mod png;
mod signs;
mod tiff;
mod tracks;
mod webp;
mod xmp;

pub use boxes::{VideoSpan, remove_video_location};

use crate::Error;

/// How deep records may lie inside one another. Cameras' files need about eight levels.
const MAX_DEPTH: u8 = 24;

/// The media type of an image, from its first bytes.
pub fn image_type(start: &[u8]) -> Option<&'static str> {
    Some(match (start.get(..4)?, start.get(4..8)?, start.get(8..12)?) {
        ([0xff, 0xd8, 0xff, _], ..) => "image/jpeg",
        (b"\x89PNG", ..) => "image/png",
        (b"GIF8", ..) => "image/gif",
        (b"II*\0" | b"MM\0*" | b"II+\0" | b"MM\0+", ..) => "image/tiff",
        (b"RIFF", _, b"WEBP") => "image/webp",
        (_, b"ftyp", b"avif" | b"avis") => "image/avif",
        (_, b"ftyp", [b'h', b'e', b'i' | b'v', _] | b"mif1" | b"mif2" | b"msf1") => "image/heic",
        _ => return None,
    })
}

/// Whether a file that starts so is of the family of MP4 and QuickTime, as phones' videos are.
pub fn is_video(start: &[u8]) -> bool {
    match start.get(4..8) {
        Some(b"ftyp") => image_type(start).is_none(),
        // Older QuickTime files name no type. A box's length tells them from a text.
        Some(b"moov" | b"mdat" | b"wide") => start[0] < b'\t',
        _ => false,
    }
}

/// Removes the position of an image or a video, and the places that its records name. Any other
/// file stays as it is. It fails if a place may be left.
pub fn remove_location(file: &mut [u8]) -> Result<(), Error> {
    // A text can begin with a format's name, but no picture or video lacks a zero byte.
    if !file.contains(&0) {
        return Ok(());
    }
    let end = match image_type(file) {
        Some("image/jpeg") => jpeg::clean(file, 0)?,
        Some("image/png") => png::clean(file),
        Some("image/gif") => gif::clean(file).unwrap_or(file.len()),
        Some("image/webp") => webp::clean(file),
        Some("image/tiff") => return jpeg::clean_tiff(file, 0).ok_or_else(unreadable),
        Some(_) => {
            heif::clean(file).ok_or_else(unreadable)?;
            return remove_video_location(file);
        }
        None if is_video(file) => return remove_video_location(file),
        None => return Ok(()),
    };
    boxes::clean_unknown(&mut file[end..], 0).map(drop)
}

fn deeper(depth: u8) -> Result<u8, Error> {
    (depth < MAX_DEPTH).then_some(depth + 1).ok_or_else(unreadable)
}

fn unreadable() -> Error {
    cannot_clean("its records are damaged")
}

fn cannot_clean(cause: &str) -> Error {
    Error::invalid(format!(
        "the location can't be taken out of this file, since {cause}; \
         convert it, or send it with its location (--keep-location)"
    ))
}

/// The big-endian number of `width` bytes at `at`.
fn number(bytes: &[u8], at: usize, width: usize) -> Option<usize> {
    bytes.get(at..)?.get(..width)?.iter().try_fold(0, append_digit)
}

fn append_digit(number: usize, digit: &u8) -> Option<usize> {
    Some(number.checked_mul(256)? | usize::from(*digit))
}
