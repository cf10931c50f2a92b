//! Judges a video's track by its description. Samples are never read or changed, so a video is
//! refused if those of a track can hold a place.

use memchr::memmem;

use super::box_headers::children;
use super::{cannot_clean, signs};
use crate::Error;

/// The length of the fixed fields in the description of a track of pictures.
const VISUAL_FIELDS: usize = 78;
/// MPEG-4's numbers for frames that are JPEG and PNG files.
const PHOTO_OBJECT_TYPES: [u8; 2] = [0x6c, 0x6d];

/// The kinds of track that hold pictures, sound or a time code.
const PLAIN_HANDLERS: [&[u8]; 5] = [b"vide", b"pict", b"auxv", b"soun", b"tmcd"];
/// How Android's camera names its tracks of motion and focus.
const ANDROID_TYPES: [&[u8]; 3] =
    [b"application/meta\0", b"application/microvideo-", b"application/motionphoto-"];

/// Makers invent tracks of data faster than any list could follow, so only known ones pass.
pub(super) fn check_data(media: &[u8]) -> Result<(), Error> {
    let is_plain = |it: &[u8]| it.get(8..12).is_some_and(|it| PLAIN_HANDLERS.contains(&it));
    if bodies(media, b"hdlr").all(is_plain) {
        return Ok(());
    }
    let tables = bodies(media, b"minf").flat_map(|it| bodies(it, b"stbl"));
    for table in tables.flat_map(|it| bodies(it, b"stsd")) {
        for format in children(table, 8) {
            let description = &table[format.body];
            check(&format.kind, description)?;
            let names = |name: &&[u8]| memmem::find(description, name).is_some();
            match &format.kind {
                b"mebx" | b"tmcd" => {}
                b"mett" if ANDROID_TYPES.iter().any(names) => {}
                _ => {
                    return Err(cannot_clean(
                        "it has a track that is unknown or damaged, and could record the camera's way",
                    ));
                }
            }
        }
    }
    Ok(())
}

pub(super) fn check(format: &[u8; 4], description: &[u8]) -> Result<(), Error> {
    let has_photos = || cannot_clean("each of its frames can hold a photo's records");
    match format {
        // Action cameras, drones, spherical cameras and Sony's cameras.
        b"gpmd" | b"djmd" | b"camm" | b"rtmd" => Err(has_positions()),
        // Apple's tracks of metadata list their keys.
        b"mebx" if signs::has_place(description) => Err(has_positions()),
        b"tx3g" | b"text" | b"wvtt" | b"stpp" | b"sbtt" | b"stxt" => Err(cannot_clean(
            "it has subtitles or chapters, in which drones and dashcams write their way",
        )),
        b"jpeg" | b"mjpa" | b"mjpb" | b"png " => Err(has_photos()),
        b"mp4v" if object_type(description).is_some_and(|it| PHOTO_OBJECT_TYPES.contains(&it)) => {
            Err(has_photos())
        }
        _ => Ok(()),
    }
}

/// Whether a movie has sound, and no other track but chapters.
pub(super) fn are_only_sound(movie: &[u8]) -> bool {
    let media = bodies(movie, b"trak").flat_map(|it| bodies(it, b"mdia"));
    let handlers: Vec<_> =
        media.flat_map(|it| bodies(it, b"hdlr")).map(|it| it.get(8..12)).collect();
    handlers.contains(&Some(b"soun"))
        && handlers.iter().all(|it| matches!(it, Some(b"soun" | b"text")))
}

fn bodies<'a>(parent: &'a [u8], kind: &'a [u8; 4]) -> impl Iterator<Item = &'a [u8]> {
    children(parent, 0).filter(move |it| it.kind == *kind).map(|it| &parent[it.body])
}

pub(super) fn has_positions() -> Error {
    cannot_clean("it has a track that can record the camera's way")
}

/// The codec that an `esds` box names. Its version, the stream's descriptor with an id and flags,
/// and the head of the decoder's descriptor come first.
fn object_type(description: &[u8]) -> Option<u8> {
    let esds = children(description, VISUAL_FIELDS).find(|it| &it.kind == b"esds")?;
    let stream = descriptor_body(description[esds.body].get(4..)?)?;
    descriptor_body(stream.get(3..)?)?.first().copied()
}

/// Skips a tag, and a length whose last byte has its high bit clear.
fn descriptor_body(descriptor: &[u8]) -> Option<&[u8]> {
    let last = descriptor.iter().skip(1).position(|it| it & 0x80 == 0)?;
    descriptor.get(last + 2..)
}
