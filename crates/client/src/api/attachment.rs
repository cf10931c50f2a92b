//! What a message says of its file.

use bytes::Bytes;
use lanternpost_crypto::{FileKey, Hash};
use lanternpost_wire::limits::MAX_FILE_BYTES;
use lanternpost_wire::{FileId, MessageId, Piece};
use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_NAME_BYTES: usize = 255;
const MAX_TYPE_BYTES: usize = 127;

/// A message that carries a file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// What finds and opens it.
    pub file: StoredFile,
    /// What its sender says of it.
    pub info: FileInfo,
    /// The text that goes with it. It may be empty.
    pub caption: String,
    /// The `seq` and id of the message that it answers.
    pub reply_to: Option<(u64, MessageId)>,
    /// A small JPEG image, or nothing.
    pub thumbnail: Bytes,
}

/// What finds a file in its conversation, and opens it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFile {
    /// Its id at the cluster.
    pub id: FileId,
    /// Its key.
    pub key: FileKey,
    /// Its size before it was encrypted.
    pub bytes: u64,
    /// Its encrypted pieces' hashes. Every reader has the key, so only these tie it to its sender.
    pub hashes: Vec<Hash>,
}

/// What a sender says of a file. In a received message it is harmless, but it need not be true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// One part of a path, with no leading dot and no control characters.
    pub name: String,
    /// Such as `image/jpeg`.
    pub media_type: String,
    /// An image's or a video's width and height in pixels.
    pub pixels: Option<(u32, u32)>,
}

impl Attachment {
    /// The largest thumbnail.
    pub const MAX_THUMBNAIL_BYTES: usize = 16 * 1024;
    /// The longest caption. The rest of the message has room for the largest of everything else.
    pub const MAX_CAPTION_BYTES: usize = 32 * 1024;

    /// Refuses a file or a caption that is too large to send.
    pub fn check_limits(file_bytes: u64, caption: &str) -> Result<(), Error> {
        let (most_mib, most) = (MAX_FILE_BYTES >> 20, Self::MAX_CAPTION_BYTES);
        if file_bytes > MAX_FILE_BYTES {
            Err(Error::invalid(format!("the file is over {most_mib} MiB; split or compress it")))
        } else if caption.len() > most {
            Err(Error::invalid(format!("the caption is over {most} bytes; send it by itself")))
        } else {
            Ok(())
        }
    }

    /// Its bytes in a message. `None` if it is past a limit, or its size does not fit its pieces.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let tidy = Self { info: self.info.tidy(), ..self.clone() };
        postcard::to_stdvec(&tidy).ok().filter(|_| self.is_sound())
    }

    /// Undoes [`encode`](Self::encode). A later version may append fields.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let sent = postcard::from_bytes(bytes).ok().filter(Self::is_sound)?;
        Some(Self { info: sent.info.tidy(), ..sent })
    }

    fn is_sound(&self) -> bool {
        self.file.bytes <= MAX_FILE_BYTES
            && self.file.hashes.len() == StoredFile::count_pieces(self.file.bytes) as usize
            && self.thumbnail.len() <= Self::MAX_THUMBNAIL_BYTES
    }
}

impl StoredFile {
    /// The plaintext of every piece but the last.
    pub const PIECE_BYTES: usize = 1 << 20;

    /// An empty file has one piece too.
    pub(crate) fn count_pieces(file_bytes: u64) -> u32 {
        file_bytes.div_ceil(Self::PIECE_BYTES as u64).max(1) as u32
    }

    /// Which bytes of a file the piece at `index` holds.
    pub fn span(file_bytes: u64, index: u32) -> std::ops::Range<usize> {
        let start = |index: usize| (index * Self::PIECE_BYTES).min(file_bytes as usize);
        start(index as usize)..start(index as usize + 1)
    }

    pub(crate) fn pieces(&self) -> Vec<Piece> {
        let bytes = |index| (Self::span(self.bytes, index).len() + FileKey::OVERHEAD_BYTES) as u32;
        (0..).zip(&self.hashes).map(|(index, &hash)| Piece { hash, bytes: bytes(index) }).collect()
    }

    /// Whether this is the encrypted piece at `index`.
    pub fn has_piece(&self, index: u32, ciphertext: &[u8]) -> bool {
        self.pieces().get(index as usize) == Some(&Piece::of(ciphertext))
    }
}

impl FileInfo {
    /// The type of a file of which nothing is known.
    pub const ANY_TYPE: &str = "application/octet-stream";

    fn tidy(&self) -> Self {
        // The invisible ones could hide a name's real ending, or show it backwards.
        let is_unfit = |it: char| {
            it.is_control()
                || matches!(it, '/' | '\\' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}')
                || matches!(it, '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
        };
        let name = self.name.replace(is_unfit, "_");
        let name = &name[name.ceil_char_boundary(name.len().saturating_sub(MAX_NAME_BYTES))..];
        let name = name.trim_matches(|it: char| it == '.' || it.is_whitespace());
        let is_word = |word: &str| {
            let is_fit = |it: u8| it.is_ascii_alphanumeric() || b".+-_".contains(&it);
            (1..=MAX_TYPE_BYTES).contains(&word.len()) && word.bytes().all(is_fit)
        };
        let bare_type = self.media_type.split(';').next().filter(|it| {
            it.split_once('/').is_some_and(|(kind, format)| is_word(kind) && is_word(format))
        });
        Self {
            name: if name.is_empty() { "file" } else { name }.to_owned(),
            media_type: bare_type.unwrap_or(Self::ANY_TYPE).to_ascii_lowercase(),
            pixels: self.pixels.filter(|(width, height)| *width > 0 && *height > 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_crypto::Secret;
    use lanternpost_wire::limits::MAX_TEXT_BYTES;

    use super::*;

    fn sent(name: &str, media_type: &str, bytes: u64, pieces: usize) -> Attachment {
        let (key, hashes) = (FileKey(Secret::from_bytes([1; 32])), vec![Hash::default(); pieces]);
        Attachment {
            file: StoredFile { id: FileId::default(), key, bytes, hashes },
            info: FileInfo { name: name.into(), media_type: media_type.into(), pixels: None },
            caption: "c".repeat(Attachment::MAX_CAPTION_BYTES),
            reply_to: Some((u64::MAX, MessageId([1; 16]))),
            thumbnail: vec![0; Attachment::MAX_THUMBNAIL_BYTES].into(),
        }
    }

    /// As a changed program would send it.
    fn received(sent: &Attachment) -> Option<Attachment> {
        Attachment::decode(&postcard::to_stdvec(sent).unwrap())
    }

    #[test]
    fn a_received_name_is_one_visible_part_of_a_path() {
        let long = format!("{}.pdf", "é".repeat(999));
        for (name, tidy) in [
            ("../../.ssh/keys", "_.._.ssh_keys"),
            ("..", "file"),
            (" .profile", "profile"),
            ("a\u{202e}gpj.exe", "a_gpj.exe"),
            ("a\n\u{1b}[2Jb\\c", "a__[2Jb_c"),
            ("résumé 2.pdf", "résumé 2.pdf"),
            (&long, &long[long.len() - 254..]),
        ] {
            assert_eq!(received(&sent(name, "", 1, 1)).unwrap().info.name, tidy);
        }
    }

    #[test]
    fn a_received_type_is_two_plain_words() {
        let tidy = |it| received(&sent("a", it, 1, 1)).unwrap().info.media_type;
        assert_eq!(tidy("Audio/WebM;codecs=opus"), "audio/webm");
        assert_eq!(["", "a/b\r\nc: d", "image/png,text/html"].map(tidy), [FileInfo::ANY_TYPE; 3]);
    }

    #[test]
    fn a_size_must_fit_the_pieces_and_the_limit() {
        for (bytes, pieces) in
            [(0, 0), (1, 2), (1 << 21, 1), (MAX_FILE_BYTES + 1, 101), (1 << 60, 0)]
        {
            assert!(received(&sent("a", "a/b", bytes, pieces)).is_none());
        }
    }

    #[test]
    fn the_largest_of_everything_fits_in_a_message() {
        let word = "x".repeat(MAX_TYPE_BYTES);
        let largest = sent(&word.repeat(9), &format!("{word}/{word}"), MAX_FILE_BYTES, 100);
        assert!(largest.encode().unwrap().len() < MAX_TEXT_BYTES);
    }
}
