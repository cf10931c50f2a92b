//! XMP: fields in XML. They are blanked where they stand, so that no offset moves.

use std::ops::Range;

use xmlparser::{ElementEnd, Token, Tokenizer};

use super::signs;

/// Parts of the names of fields about a place, in small letters.
const PLACE_NAMES: [&str; 7] =
    ["gps", "latitude", "longitude", "location", "coverage", "ciadr", "iso6709"];
/// These also end harmless names, such as `Opacity`.
const PLACE_NAME_STARTS: [&str; 4] = ["city", "state", "province", "country"];
/// The prefixes of XMP's own frame, and of the fields that say how to show the image. Beside a place only
/// those stay, since programs repeat it in keywords, in captions and in fields of their own.
const KEPT_PREFIXES: [&str; 11] = [
    "x",
    "xml",
    "xmlns",
    "rdf",
    "hdrgm",
    "HDRGainMap",
    "apdi",
    "Container",
    "Item",
    "GCamera",
    "GPano",
];

/// Takes any place out of a record. One that can't be read is blanked whole if it shows a sign of one.
pub(super) fn clean(record: &mut [u8]) {
    match doomed_fields(record) {
        Some(fields) => fields.into_iter().for_each(|field| record[field].fill(b' ')),
        None if signs::may_name_place(record) => record.fill(b' '),
        None => {}
    }
}

/// Whether [`clean`] would change the record.
pub(super) fn has_place(record: &[u8]) -> bool {
    doomed_fields(record).map_or_else(|| signs::may_name_place(record), |it| !it.is_empty())
}

/// What must be blanked, or `None` if the record is not plain XML.
fn doomed_fields(record: &[u8]) -> Option<Vec<Range<usize>>> {
    let text = str::from_utf8(record).ok()?.trim_end_matches('\0');
    let (mut fields, mut has_place) = (Vec::new(), false);
    // Where each open element begins, and whether it goes.
    let mut open: Vec<(usize, bool)> = Vec::new();
    let mut judge = |prefix: &str, name: &str, value: &str| {
        let is_place = prefix != "xmlns" && (is_place_name(name) || is_place_value(value));
        has_place |= is_place;
        is_place || !KEPT_PREFIXES.contains(&prefix) && (prefix, name) != ("tiff", "Orientation")
    };
    for token in Tokenizer::from(text) {
        match token.ok()? {
            Token::ElementStart { prefix, local, span } => {
                open.push((span.start(), judge(&prefix, &local, "")));
            }
            Token::Attribute { prefix, local, value, span } => {
                fields.extend(judge(&prefix, &local, &value).then(|| span.range()));
            }
            Token::Text { text } | Token::Cdata { text, .. } => {
                open.last_mut()?.1 |= judge("x", "", &text);
            }
            Token::Comment { text, span } => {
                judge("x", "", &text);
                fields.push(span.range());
            }
            Token::ElementEnd { end: ElementEnd::Open, .. } | Token::Declaration { .. } => {}
            Token::ElementEnd { span, .. } => {
                let (start, goes) = open.pop()?;
                // It replaces the fields inside it, so that no byte is blanked twice.
                if goes {
                    fields.truncate(fields.partition_point(|it| it.start < start));
                    fields.push(start..span.end());
                }
            }
            Token::ProcessingInstruction { target, .. } if target == "xpacket" => {}
            _ => return None,
        }
    }
    open.is_empty().then(|| if has_place { fields } else { Vec::new() })
}

fn is_place_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    PLACE_NAMES.iter().any(|it| name.contains(it))
        || PLACE_NAME_STARTS.iter().any(|it| name.starts_with(it))
}

/// Some programs write a place into keywords or a caption, or a whole record into a field.
fn is_place_value(value: &str) -> bool {
    let lower = value.to_ascii_lowercase();
    let begins_word = |(at, _): (usize, _)| !lower[..at].ends_with(char::is_alphabetic);
    ["gps", "geo:", "location"].iter().any(|it| lower.match_indices(it).any(begins_word))
        || signs::has_place(value.as_bytes())
}
