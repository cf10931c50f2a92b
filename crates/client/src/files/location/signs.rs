//! Judges records whose insides are not walked: XMP that can't be read, makers' own boxes, and what follows an image's
//! end. Each is kept whole, or is blanked whole if it shows a sign of a place.

use memchr::memmem;

/// Each is long enough that compressed data does not spell it by chance.
const SIGNS_OF_A_PLACE: [&[u8]; 26] = [
    // The names of fields.
    b":GPSL",
    b":GPSCoord",
    b":GPSArea",
    b"Latitude",
    b"latitude",
    b":Location",
    b":location",
    b":City",
    b":State",
    b":Country",
    b":CiAdr",
    b"ISO6709",
    b"\xa9xyz\0",
    // A satellite receiver's sentences, as dashcams log them.
    b"$GPRMC,",
    b"$GNRMC,",
    b"$GPGGA,",
    b"$GNGGA,",
    // Exif.
    b"Exif\0\0",
    b"II*\0\x08\0\0\0",
    b"MM\0*\0\0\0\x08",
    // IPTC by itself, and as Photoshop, AFCP and Photo Mechanic wrap it.
    b"\x1c\x02\0\0\x02\0",
    b"8BIM\x04\x04",
    b"AXS!\0\x01",
    b"AXS*\x01\0",
    b"AXS*\0\x01",
    b"cbipcbbl",
];

/// A text needs no such care.
const WORDS_FOR_A_PLACE: [&[u8]; 3] = [b"GPS", b"ocation", b":coverage"];

/// Whether a record may hold a place, in UTF-8 or a wider encoding.
pub(super) fn has_place(record: &[u8]) -> bool {
    shows(record, &SIGNS_OF_A_PLACE)
        || shows(record, &[b"<rdf:RDF"]) && shows(record, &WORDS_FOR_A_PLACE)
}

/// The same for a record that is text.
pub(super) fn may_name_place(record: &[u8]) -> bool {
    has_place(record) || shows(record, &WORDS_FOR_A_PLACE)
}

fn shows(record: &[u8], signs: &[&[u8]]) -> bool {
    let shows = |bytes: &[u8]| signs.iter().any(|it| memmem::find(bytes, it).is_some());
    shows(record) || shows(&record.iter().copied().filter(|it| *it != 0).collect::<Vec<_>>())
}
