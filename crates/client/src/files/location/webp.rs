//! WebP: the chunks of a RIFF file.

use super::{jpeg, xmp};

/// Cleans the image that `file` starts with, and gives its length.
pub(super) fn clean(file: &mut [u8]) -> usize {
    let (mut at, end) = (12, chunk_end(file, 0).unwrap_or_default());
    while let Some(next) = chunk_end(file, at).filter(|_| at < end) {
        let (head, body) = file[at..next].split_at_mut(8);
        match &head[..4] {
            b"VP8 " | b"VP8L" | b"VP8X" | b"ALPH" | b"ANMF" | b"ICCP" => {}
            b"EXIF" => jpeg::clean_exif(body, 0),
            _ => xmp::clean(body),
        }
        at = next.next_multiple_of(2).min(file.len());
    }
    at
}

fn chunk_end(file: &[u8], at: usize) -> Option<usize> {
    let length = u32::from_le_bytes(*file.get(at + 4..)?.first_chunk()?);
    Some(file.len().min((at + 8).saturating_add(length as usize)))
}
