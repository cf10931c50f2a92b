//! GIF: frames and extensions, each of which ends in a chain of short blocks.

use super::xmp;

const XMP: &[u8] = b"\x21\xff\x0bXMP DataXMP";
/// As ImageMagick writes it.
const IPTC: [&[u8]; 2] = [b"\x21\xff\x0bMGK8BIM", b"\x21\xff\x0bMGKIPTC"];
/// XMP is not cut into blocks. It ends with a ramp that leads any chain to its end.
const RAMP_BYTES: usize = 258;

/// Cleans the image that `file` starts with, and gives its length unless it is cut short.
pub(super) fn clean(file: &mut [u8]) -> Option<usize> {
    let mut at = 13 + palette_bytes(*file.get(10)?);
    loop {
        let (start, is_iptc) = (at, IPTC.iter().any(|it| file.get(at..at + it.len()) == Some(it)));
        at += match file.get(at)? {
            b'!' => 2,
            b',' => 11 + palette_bytes(*file.get(at + 9)?),
            _ => return Some(at),
        };
        while let length @ 1.. = *file.get(at)? {
            if is_iptc && at > start + 2 {
                file[at + 1..].iter_mut().take(length.into()).for_each(|it| *it = 0);
            }
            at += 1 + usize::from(length);
        }
        at += 1;
        if file[start..].starts_with(XMP) {
            let text = start + XMP.len()..at.saturating_sub(RAMP_BYTES);
            xmp::clean(file.get_mut(text).unwrap_or_default());
        }
    }
}

fn palette_bytes(flags: u8) -> usize {
    if flags & 0x80 == 0 { 0 } else { 6 << (flags & 7) }
}
