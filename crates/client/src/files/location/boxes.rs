//! MP4, QuickTime and HEIF: nested boxes, each with a length and a kind.

use memchr::memmem;
use serde::Serialize;

use super::box_headers::{Child, MEDIA, children, header};
use super::{deeper, jpeg, signs, tracks};
use crate::Error;

const POSITIONS: [&[u8; 4]; 3] = [b"\xa9xyz", b"loci", b"CMT4"];
/// The outermost boxes that hold only samples, or where those are. Any other is a maker's own.
const STRUCTURE: [&[u8; 4]; 7] = [MEDIA, b"ftyp", b"styp", b"moof", b"mfra", b"sidx", b"ssix"];
/// The start of the name of the box in which Canon's cameras keep Exif.
const CANON: &[u8] = b"\x85\xc0\xb6\x87\x82\x0f\x11\xe0";

/// The next part of a video. Going by these keeps its pictures and sound out of memory.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct VideoSpan {
    /// Its length.
    pub bytes: usize,
    /// Whether it must go through [`remove_video_location`].
    pub has_records: bool,
}

impl VideoSpan {
    /// The first part of the `left` bytes of a video that follow the earlier parts. `start` is
    /// at least 16 of them, or all. More make for fewer parts.
    pub fn first(start: &[u8], left: usize) -> Self {
        let last = children(start, 0).filter(|it| !it.is_open).last();
        let (bytes, has_records) = match (last, header(start, 0, left)) {
            (Some(last), _) => (last.body.end, true),
            (_, Some(first)) => (first.body.end, &first.kind != MEDIA),
            (_, None) => (left, true),
        };
        Self { bytes, has_records }
    }
}

/// Removes the location from a video, or from a [`VideoSpan`] of it.
pub fn remove_video_location(bytes: &mut [u8]) -> Result<(), Error> {
    clean_inside(bytes, b"file", 0)
}

fn clean_inside(body: &mut [u8], kind: &[u8; 4], depth: u8) -> Result<(), Error> {
    let end = clean_children(body, kind, depth)?;
    clean_unknown(&mut body[end..], depth).map(drop)
}

fn clean_children(bytes: &mut [u8], parent: &[u8; 4], depth: u8) -> Result<usize, Error> {
    let (mut at, depth) = (0, deeper(depth)?);
    while let Some(child) = header(bytes, at, bytes.len()) {
        at = child.body.end;
        if clean_box(&mut bytes[child.body.clone()], (parent, &child.kind), depth)? {
            blank(bytes, child);
        }
    }
    Ok(at)
}

fn blank(bytes: &mut [u8], child: Child) {
    bytes[child.body].fill(0);
    bytes[child.start + 4..][..4].copy_from_slice(b"free");
}

/// Takes a voice memo's position out. A song's or podcast's tags and chapters are people's own words.
fn clean_recording(bytes: &mut [u8], depth: u8) -> Result<(), Error> {
    let (mut at, depth) = (first_child(bytes), deeper(depth)?);
    blank_keyed_places(&mut bytes[at..]);
    while let Some(child) = header(bytes, at, bytes.len()) {
        at = child.body.end;
        match &child.kind {
            b"trak" | b"udta" | b"meta" | b"ilst" => {
                clean_recording(&mut bytes[child.body], depth)?
            }
            kind if POSITIONS.contains(&kind) => blank(bytes, child),
            _ => {}
        }
    }
    Ok(())
}

/// A `meta` box starts with a version in MP4, and in QuickTime it does not.
fn first_child(body: &[u8]) -> usize {
    if body.starts_with(&[0; 4]) { 4 } else { 0 }
}

/// Cleans a box's body, or says that the whole box must go.
fn clean_box(
    body: &mut [u8],
    (parent, kind): (&[u8; 4], &[u8; 4]),
    depth: u8,
) -> Result<bool, Error> {
    match (parent, kind) {
        _ if POSITIONS.contains(&kind) => return Ok(true),
        (_, b"moov") if tracks::are_only_sound(body) => clean_recording(body, depth)?,
        (b"moov", b"gps ") => return Err(tracks::has_positions()),
        (_, [b'g', b'p', b's', _] | [b'G', b'P', b'S', _]) => return Ok(true),
        (_, b"mdia") => {
            tracks::check_data(body)?;
            clean_inside(body, kind, depth)?;
        }
        (_, b"stsd") => {
            children(body, 8).try_for_each(|it| tracks::check(&it.kind, &body[it.body]))?;
        }
        (_, b"moov" | b"trak" | b"minf" | b"stbl" | b"udta" | b"ilst" | b"mpvd") => {
            clean_inside(body, kind, depth)?;
        }
        (_, b"meta") => {
            let start = first_child(body);
            blank_keyed_places(&mut body[start..]);
            clean_inside(&mut body[start..], kind, depth)?;
        }
        (_, b"uuid") if body.starts_with(CANON) => {
            clean_inside(body.get_mut(16..).unwrap_or_default(), kind, depth)?;
        }
        (_, b"sefd") => drop(clean_unknown(body, depth)?),
        (b"udta" | b"ilst", _) | (_, b"uuid" | b"xml " | b"free" | b"skip") => {
            return clean_unknown(body, depth);
        }
        (b"file", _) if !STRUCTURE.contains(&kind) => return clean_unknown(body, depth),
        _ => {}
    }
    Ok(false)
}

/// Empties the items of a `meta` box whose keys are about a place. An item's kind is its key's number.
fn blank_keyed_places(meta: &mut [u8]) -> Option<()> {
    let find = |kind| children(meta, 0).find(|it| &it.kind == kind).map(|it| it.body);
    let (keys, items) = (&meta[find(b"keys")?], find(b"ilst")?);
    let is_place = |key: Child| {
        let name = keys[key.body].to_ascii_lowercase();
        ["location", "gps", "xyz"].iter().any(|it| memmem::find(&name, it.as_bytes()).is_some())
    };
    let places: Vec<bool> = [false].into_iter().chain(children(keys, 8).map(is_place)).collect();
    let values: Vec<Child> = children(&meta[..items.end], items.start)
        .filter(|item| places.get(u32::from_be_bytes(item.kind) as usize) == Some(&true))
        .flat_map(|item| children(&meta[..item.body.end], item.body.start))
        .collect();
    for value in values {
        // Its type and language come first.
        meta[value.body].iter_mut().skip(8).for_each(|it| *it = 0);
    }
    Some(())
}

/// Cleans the photos and videos among `bytes`, and judges what lies between them. Says whether
/// any of that was blanked.
pub(super) fn clean_unknown(mut bytes: &mut [u8], depth: u8) -> Result<bool, Error> {
    let mut has_blanked = false;
    while !bytes.is_empty() {
        let start = (0..bytes.len()).find(|at| is_photo(&bytes[*at..]) || is_clip(&bytes[*at..]));
        let (between, rest) = bytes.split_at_mut(start.unwrap_or(bytes.len()));
        if signs::has_place(between) {
            between.fill(0);
            has_blanked = true;
        }
        let end = if is_photo(rest) {
            jpeg::clean(rest, depth)
        } else {
            clean_children(rest, b"file", depth)
        }?;
        bytes = &mut rest[end..];
    }
    Ok(has_blanked)
}

fn is_photo(bytes: &[u8]) -> bool {
    matches!(bytes, [0xff, 0xd8, 0xff, 0xc0 | 0xc4 | 0xdb | 0xe0..=0xef | 0xfe, ..])
}

fn is_clip(bytes: &[u8]) -> bool {
    matches!(bytes, [0, 0, 0, length @ 8..=255, b'f', b't', b'y', b'p', ..] if usize::from(*length) <= bytes.len())
}
