//! TIFF and BigTIFF: linked directories of tagged entries. Exif is such a structure too.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{append_digit, xmp};

const STRIP: [usize; 2] = [273, 279];
const SUBDIRECTORIES: usize = 330;
const PREVIEW: [usize; 2] = [513, 514];
const XMP: usize = 700;
const IPTC: usize = 33723;
const PHOTOSHOP: usize = 34377;
const EXIF: usize = 34665;
const GPS: usize = 34853;

/// Cleans every directory, and gives where its JPEG previews lie. `None` if the structure can't be read.
pub(super) fn clean(bytes: &mut [u8]) -> Option<Vec<Range<usize>>> {
    let (is_big_endian, word) = match bytes.get(..4)? {
        b"II*\0" => (false, 4),
        b"MM\0*" => (true, 4),
        b"II+\0" => (false, 8),
        b"MM\0+" => (true, 8),
        _ => return None,
    };
    let mut tiff =
        Tiff { budget: 4 * bytes.len(), bytes, is_big_endian, word, previews: Vec::new() };
    let first = tiff.number(word, word)?;
    tiff.entries(first)?;
    let (mut left, mut seen) = (vec![first], BTreeSet::new());
    while let Some(directory) = left.pop() {
        // Editors often leave a link that leads nowhere.
        if let Some(entries) = tiff.entries(directory).filter(|_| seen.insert(directory)) {
            left.extend(tiff.number(entries.end, word));
            tiff.clean_directory(entries, &mut left)?;
        }
    }
    Some(tiff.previews)
}

struct Tiff<'a> {
    bytes: &'a mut [u8],
    is_big_endian: bool,
    /// The width of an offset.
    word: usize,
    /// How many more bytes may be visited. Records that overlap could otherwise take any time.
    budget: usize,
    previews: Vec<Range<usize>>,
}

struct Entry {
    tag: usize,
    /// The width of each of its values.
    width: usize,
    values: Range<usize>,
}

impl Tiff<'_> {
    fn clean_directory(&mut self, at: Range<usize>, left: &mut Vec<usize>) -> Option<()> {
        let entries = self.read(at)?;
        for Entry { tag, width, values } in &entries {
            match *tag {
                IPTC | PHOTOSHOP => self.visit(values.clone())?.fill(0),
                XMP => xmp::clean(self.visit(values.clone())?),
                GPS if *width >= 4 => self.empty_directory(self.number(values.start, *width)?)?,
                EXIF | SUBDIRECTORIES if *width >= 4 => {
                    self.visit(values.clone())?;
                    let offsets = values.clone().step_by(*width);
                    left.extend(offsets.filter_map(|at| self.number(at, *width)));
                }
                _ => {}
            }
        }
        // A camera's preview can have records of its own.
        for tags in [STRIP, PREVIEW] {
            if let Some(image) = self.jpeg(&entries, tags) {
                self.visit(image.clone())?;
                self.previews.push(image);
            }
        }
        Some(())
    }

    /// The image that these tags give the offset and length of, if it is a JPEG with records.
    fn jpeg(&self, entries: &[Entry], tags: [usize; 2]) -> Option<Range<usize>> {
        let [at, length] = tags.map(|tag| {
            let entry = entries.iter().find(|it| it.tag == tag)?;
            self.number(entry.values.start, entry.width)
        });
        self.span(at?, length?)
            .filter(|it| matches!(self.bytes[it.clone()], [0xff, 0xd8, 0xff, 0xe0 | 0xe1, ..]))
    }

    fn empty_directory(&mut self, directory: usize) -> Option<()> {
        let Some(entries) = self.entries(directory) else { return Some(()) };
        for entry in self.read(entries.clone())? {
            self.visit(entry.values)?.fill(0);
        }
        self.visit(directory..entries.end).map(|it| it.fill(0))
    }

    /// Where a directory's entries lie.
    fn entries(&self, directory: usize) -> Option<Range<usize>> {
        let width = if self.word == 4 { 2 } else { 8 };
        let head = self.span(directory, width)?;
        self.span(head.end, self.number(directory, width)?.checked_mul(self.entry_bytes())?)
    }

    fn read(&mut self, entries: Range<usize>) -> Option<Vec<Entry>> {
        self.visit(entries.clone())?;
        Some(entries.step_by(self.entry_bytes()).filter_map(|at| self.entry(at)).collect())
    }

    fn entry(&self, at: usize) -> Option<Entry> {
        let width = match self.number(at + 2, 2)? {
            1 | 2 | 6 | 7 | 129 => 1,
            3 | 8 => 2,
            4 | 9 | 11 | 13 => 4,
            5 | 10 | 12 | 16..=18 => 8,
            _ => return None,
        };
        let length = self.number(at + 4, self.word)?.checked_mul(width)?;
        let field = at + 4 + self.word;
        let start = if length <= self.word { field } else { self.number(field, self.word)? };
        Some(Entry { tag: self.number(at, 2)?, width, values: self.span(start, length)? })
    }

    fn entry_bytes(&self) -> usize {
        4 + 2 * self.word
    }

    /// These bytes, if they lie between the header and the end.
    fn span(&self, at: usize, length: usize) -> Option<Range<usize>> {
        let end = at.checked_add(length)?;
        (at >= 2 * self.word && end <= self.bytes.len()).then_some(at..end)
    }

    fn visit(&mut self, span: Range<usize>) -> Option<&mut [u8]> {
        self.budget = self.budget.checked_sub(span.len())?;
        self.bytes.get_mut(span)
    }

    fn number(&self, at: usize, width: usize) -> Option<usize> {
        if self.is_big_endian {
            return super::number(self.bytes, at, width);
        }
        self.bytes.get(at..)?.get(..width)?.iter().try_rfold(0, append_digit)
    }
}
