//! Takes out of an image or a video where it was made. Its pixels, colours and orientation stay as they are.
//!
//! One file can hold several images and a video, each with its own records, and containers differ in
//! how they point to those. So records are found by their own signatures, wherever they lie, and
//! are blanked in place, which keeps every offset true.

use std::ops::Range;

use memchr::memmem;

/// The longest record of a position that is found in a video.
pub const VIDEO_MARGIN_BYTES: usize = 256;

const GPS_TAG: usize = 0x8825;
const IPTC_TAG: usize = 0x83bb;
const ENTRY_BYTES: usize = 12;
/// More than any camera writes in one directory. It bounds the work on what only looks like one.
const MAX_ENTRIES: usize = 512;
const XMP_ENVELOPE: [&[u8]; 2] = [b"<rdf:RDF", b"</rdf:RDF>"];
const XMP_PLACE_WORDS: [&[u8]; 6] =
    [b"GPS", b"atitude", b"ocation", b":City", b":State", b":Country"];

/// The media type of an image, from its first bytes.
pub fn image_type(start: &[u8]) -> Option<&'static str> {
    Some(match (start.get(..4)?, start.get(4..8)?, start.get(8..12)?) {
        ([0xff, 0xd8, 0xff, _], ..) => "image/jpeg",
        (b"\x89PNG", ..) => "image/png",
        (b"GIF8", ..) => "image/gif",
        (b"II*\0" | b"MM\0*", ..) => "image/tiff",
        (b"RIFF", _, b"WEBP") => "image/webp",
        (_, b"ftyp", b"avif" | b"avis") => "image/avif",
        (_, b"ftyp", b"heic" | b"heix" | b"hevc" | b"mif1" | b"msf1") => "image/heic",
        _ => return None,
    })
}

/// Removes an image's GPS data, and the places that its XMP and IPTC records name. Any other file
/// stays as it is.
pub fn remove_location(file: &mut [u8]) {
    match image_type(file) {
        None => {}
        Some("image/png") => blank_png_chunks(file),
        Some("image/jpeg") => {
            at_each(file, b"\xff\xd8\xff", blank_jpeg_segments);
            blank_records(file);
        }
        Some(_) => blank_records(file),
    }
}

fn blank_records(bytes: &mut [u8]) {
    // Records that overlap could otherwise have the whole file blanked once for each.
    let mut budget = bytes.len();
    for (signature, is_big_endian) in [(b"II*\0", false), (b"MM\0*", true)] {
        at_each(bytes, signature, |bytes| {
            Tiff { bytes, is_big_endian, budget: &mut budget }.blank_places();
            0
        });
    }
    at_each(bytes, XMP_ENVELOPE[0], |bytes| {
        let Some(end) = memmem::find(bytes, XMP_ENVELOPE[1]) else { return bytes.len() };
        let packet = &mut bytes[..end + XMP_ENVELOPE[1].len()];
        if names_a_place(packet) && !packet.contains(&0xff) {
            packet.fill(b' ');
        }
        end
    });
    // A motion photo ends with a video.
    remove_video_location(bytes);
}

/// Whether a file that starts so is of the family of MP4 and QuickTime, as phones' videos are.
pub fn is_video(start: &[u8]) -> bool {
    start.get(4..8) == Some(b"ftyp") && image_type(start).is_none()
}

/// Removes the position from any stretch of a video. A record may be missed within
/// [`VIDEO_MARGIN_BYTES`] of a chain end, so give it that much more on either side.
pub fn remove_video_location(bytes: &mut [u8]) {
    // Phones write it as ISO 6709 has it: `+48.8584+002.2945/`, perhaps with a height.
    let mut end = 0;
    while let Some(gap) = memchr::memchr(b'/', &bytes[end..]) {
        let before = &mut bytes[end..end + gap];
        end += gap + 1;
        let is_numeric = |it: &&u8| it.is_ascii_digit() || b"+-.".contains(it);
        let length = before.iter().rev().take(VIDEO_MARGIN_BYTES).take_while(is_numeric).count();
        let numbers = before[gap - length..].split_mut(|it| b"+-".contains(it)).skip(1);
        let mut numbers = numbers.skip_while(|it| it.get(2) != Some(&b'.'));
        if let Some((latitude, longitude @ [_, _, _, b'.', ..])) =
            numbers.next().zip(numbers.next())
        {
            let all = [latitude, longitude].into_iter().chain(numbers).flatten();
            all.filter(|it| it.is_ascii_digit()).for_each(|digit| *digit = b'0');
        }
    }
    // FFmpeg writes a box of 3GPP's.
    let mut from = 0;
    while let Some(at) = memmem::find(&bytes[from..], b"loci\0\0\0\0").map(|gap| from + gap) {
        from = at + 8;
        if let Some(&[0, 0, 0, length]) = bytes[..at].last_chunk()
            && let Some(body) = bytes.get_mut(at + 4..at - 4 + usize::from(length))
        {
            body.fill(0);
            bytes[at..at + 4].copy_from_slice(b"free");
        }
    }
}

/// Gives `act` the bytes from each `signature` on. It says how many of them it has dealt with.
fn at_each(mut bytes: &mut [u8], signature: &[u8], mut act: impl FnMut(&mut [u8]) -> usize) {
    let finder = memmem::Finder::new(signature);
    while let Some(at) = finder.find(bytes) {
        let done = act(&mut bytes[at..]).max(signature.len());
        bytes = &mut bytes[at + done..];
    }
}

fn names_a_place(xmp: &[u8]) -> bool {
    XMP_PLACE_WORDS.iter().any(|word| memmem::find(xmp, word).is_some())
}

/// Blanks the segments that have no signature of a record: IPTC, and XMP that is split over several.
fn blank_jpeg_segments(image: &mut [u8]) -> usize {
    let mut at = 2;
    while let Some(&[0xff, marker @ (0xc0..=0xcf | 0xdb..=0xff), high, low, ..]) = image.get(at..) {
        let length =
            if marker == 0xff { 1 } else { 2 + usize::from(u16::from_be_bytes([high, low])) };
        let body = image.get_mut(at + 4..at + length).unwrap_or_default();
        at += length;
        let is_split = body.starts_with(b"http://ns.adobe.com/xmp/extension/");
        if body.starts_with(b"Photoshop 3.0") || is_split && names_a_place(body) {
            body.fill(0);
        }
    }
    at.min(image.len())
}

/// Its chunks have checksums, and its texts may be compressed. So a text that can hold a place becomes
/// a blank chunk of a private kind, which readers skip.
fn blank_png_chunks(file: &mut [u8]) {
    let mut at = 8;
    while let Some(length) = file[at..].first_chunk().map(|it| u32::from_be_bytes(*it) as usize)
        && let Some(chunk) = file[at + 4..].get_mut(..length.saturating_add(8))
    {
        let (checked, checksum) = chunk.split_at_mut(4 + length);
        let (kind, body) = checked.split_at_mut(4);
        at += length + 12;
        let keywords: [&[u8]; 3] = [b"XML:com.adobe.xmp", b"Raw profile type", b"exif:GPS"];
        match &*kind {
            b"eXIf" => blank_records(body),
            b"tEXt" | b"zTXt" | b"iTXt" if keywords.iter().any(|it| body.starts_with(it)) => {
                kind.copy_from_slice(b"blNk");
                body.fill(0);
            }
            _ => continue,
        }
        checksum.copy_from_slice(&crc32fast::hash(checked).to_be_bytes());
    }
    blank_records(&mut file[at..]);
}

/// What may be a TIFF structure, as Exif is. Its offsets count from its start.
struct Tiff<'a> {
    bytes: &'a mut [u8],
    is_big_endian: bool,
    budget: &'a mut usize,
}

impl Tiff<'_> {
    fn blank_places(&mut self) -> Option<()> {
        for entry in self.entries(self.number(4, 4)?)?.step_by(ENTRY_BYTES) {
            match (self.number(entry, 2)?, self.number(entry + 2, 2)?, self.number(entry + 4, 4)?) {
                (GPS_TAG, 4 | 13, 1) => self.blank_directory(self.number(entry + 8, 4)?),
                (IPTC_TAG, 1 | 4 | 7, _) => self.blank_value(entry),
                _ => None,
            };
        }
        Some(())
    }

    /// Leaves a directory with no entries.
    fn blank_directory(&mut self, at: usize) -> Option<()> {
        let entries = self.entries(at)?;
        for entry in entries.clone().step_by(ENTRY_BYTES) {
            self.blank_value(entry);
        }
        self.blank(at, entries.end - at)
    }

    /// Blanks a value that is too long to lie in its entry.
    fn blank_value(&mut self, entry: usize) -> Option<()> {
        let width = match self.number(entry + 2, 2)? {
            3 | 8 => 2,
            4 | 9 | 11 => 4,
            5 | 10 | 12 => 8,
            _ => 1,
        };
        let length = self.number(entry + 4, 4)?.checked_mul(width).filter(|it| *it > 4)?;
        self.blank(self.number(entry + 8, 4)?, length)
    }

    fn blank(&mut self, at: usize, length: usize) -> Option<()> {
        let bytes = self.bytes.get_mut(at..)?.get_mut(..length).filter(|_| at >= 8)?;
        *self.budget = self.budget.checked_sub(length)?;
        bytes.fill(0);
        Some(())
    }

    fn entries(&self, directory: usize) -> Option<Range<usize>> {
        let count = self.number(directory, 2).filter(|it| *it <= MAX_ENTRIES)?;
        Some(directory + 2..directory + 2 + count * ENTRY_BYTES)
    }

    fn number(&self, at: usize, width: usize) -> Option<usize> {
        let digits = self.bytes.get(at..)?.get(..width)?.iter();
        let append = |number: usize, digit: &u8| number << 8 | usize::from(*digit);
        Some(if self.is_big_endian { digits.fold(0, append) } else { digits.rfold(0, append) })
    }
}
