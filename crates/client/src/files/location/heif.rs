//! HEIC and AVIF: records are items, which one table names and another locates.

use std::collections::BTreeMap;
use std::ops::Range;

use super::box_headers::children;
use super::{jpeg, number, xmp};

/// Cleans an image's Exif and XMP. `None` if its tables can't be read.
pub(super) fn clean(file: &mut [u8]) -> Option<()> {
    let Some(meta) = children(file, 0).find(|it| &it.kind == b"meta") else {
        // A sequence of images may be laid out as a video is.
        return children(file, 0).any(|it| &it.kind == b"moov").then_some(());
    };
    let find = |kind| {
        let mut tables = children(&file[..meta.body.end], meta.body.start + 4);
        tables.find(|it| &it.kind == kind).map(|it| it.body)
    };
    let cleaners = cleaners(&file[find(b"iinf")?])?;
    let bases = [Some(0), find(b"idat").map(|it| it.start)];
    let mut table = Fields { bytes: file[find(b"iloc")?].to_vec(), at: 0 };
    let (version, _flags, widths) = (table.take(1)?, table.take(3)?, table.take(2)?);
    let [offset_width, length_width, base_width, index_width] =
        [12, 8, 4, 0].map(|shift| widths >> shift & 15);
    let index_width = if version == 0 { 0 } else { index_width };
    let id_width = if version < 2 { 2 } else { 4 };
    // Items that overlap could otherwise take any time.
    let mut budget = file.len();
    for _ in 0..table.take(id_width)? {
        let id = table.take(id_width)?;
        let method = if version == 0 { 0 } else { table.take(2)? & 15 };
        let (_source, base, count) = (table.take(2)?, table.take(base_width)?, table.take(2)?);
        let Some(cleaner) = cleaners.get(&id) else {
            table.at += count * (index_width + offset_width + length_width);
            continue;
        };
        let base = base.checked_add((*bases.get(method)?)?)?;
        let mut extents = Vec::new();
        for _ in 0..count {
            table.take(index_width)?;
            let start = base.checked_add(table.take(offset_width)?)?;
            let length = table.take(length_width).filter(|it| *it > 0)?;
            budget = budget.checked_sub(length)?;
            extents.push(start..start.checked_add(length)?);
        }
        clean_item(file, extents, *cleaner)?;
    }
    Some(())
}

type Cleaner = fn(&mut [u8]);

/// What cleans each item that is a record, by the item's id.
fn cleaners(names: &[u8]) -> Option<BTreeMap<usize, Cleaner>> {
    let mut cleaners = BTreeMap::new();
    for child in children(names, if *names.first()? == 0 { 6 } else { 8 }) {
        let entry = &names[child.body];
        let id_width = if *entry.first()? < 3 { 2 } else { 4 };
        let cleaner: Cleaner = match entry.get(6 + id_width..10 + id_width)? {
            b"Exif" => clean_exif,
            b"mime" if entry.ends_with(b"deflate\0") => |packed| packed.fill(0),
            b"mime" => xmp::clean,
            _ => continue,
        };
        cleaners.insert(number(entry, 4, id_width)?, cleaner);
    }
    Some(cleaners)
}

/// The item starts with the number of bytes to pass over, though some programs leave that out.
fn clean_exif(item: &mut [u8]) {
    let start = number(item, 0, 4).map(|it| it.saturating_add(4)).filter(|it| *it < item.len());
    jpeg::clean_exif(&mut item[start.unwrap_or(0)..], 0);
}

fn clean_item(file: &mut [u8], extents: Vec<Range<usize>>, cleaner: Cleaner) -> Option<()> {
    let parts: Option<Vec<&[u8]>> = extents.iter().map(|it| file.get(it.clone())).collect();
    let mut item = parts?.concat();
    cleaner(&mut item);
    extents.into_iter().flatten().zip(item).for_each(|(at, byte)| file[at] = byte);
    Some(())
}

struct Fields {
    bytes: Vec<u8>,
    at: usize,
}

impl Fields {
    fn take(&mut self, width: usize) -> Option<usize> {
        self.at += width;
        number(&self.bytes, self.at - width, width)
    }
}
