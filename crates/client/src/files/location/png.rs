//! PNG: chunks with checksums. A text may be compressed, so its keyword decides its fate.

use super::{jpeg, number, signs, xmp};

/// The keyword, with the flags of a text that is not compressed and has no language.
const PLAIN_XMP: &[u8] = b"XML:com.adobe.xmp\0\0\0\0\0";

/// Cleans the image that `file` starts with, and gives its length.
pub(super) fn clean(file: &mut [u8]) -> usize {
    let mut at = 8;
    while let Some(length) = number(file, at, 4)
        && let Some(chunk) = file[at + 4..].get_mut(..length.saturating_add(8))
    {
        let (checked, checksum) = chunk.split_at_mut(4 + length);
        let (kind, body) = checked.split_at_mut(4);
        at += length + 12;
        match &*kind {
            b"IEND" => break,
            b"eXIf" | b"exIf" => jpeg::clean_exif(body, 0),
            b"iTXt" if body.starts_with(PLAIN_XMP) => xmp::clean(&mut body[PLAIN_XMP.len()..]),
            _ if may_hold_place(kind, body) => {
                // Readers skip a private kind.
                kind.copy_from_slice(b"blNk");
                body.fill(0);
            }
            _ => continue,
        }
        checksum.copy_from_slice(&crc32fast::hash(checked).to_be_bytes());
    }
    at
}

fn may_hold_place(kind: &[u8], body: &[u8]) -> bool {
    match kind {
        b"tEXt" | b"zTXt" | b"iTXt" => {
            let keyword = body.split(|it| *it == 0).next().unwrap_or_default();
            is_about_place(&String::from_utf8_lossy(keyword).to_ascii_lowercase())
        }
        b"zxIf" | b"zXIf" => true,
        b"caBX" | b"tXMP" => signs::has_place(body),
        _ => false,
    }
}

fn is_about_place(keyword: &str) -> bool {
    let anywhere = ["com.adobe.xmp", "raw profile", "gps", "latitude", "longitude", "location"];
    let first = ["city", "state", "province", "country", "ciadr", "iptc"];
    anywhere.iter().any(|it| keyword.contains(it))
        || keyword.split(':').any(|name| first.iter().any(|it| name.starts_with(it)))
}
