//! A file that is to be sent.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{VIDEO_MARGIN_BYTES, image_type, is_video, remove_location, remove_video_location};
use crate::{Attachment, FileInfo, StoredFile};
use crate::{Content, Error};

type Read = dyn Fn(Range<usize>) -> Result<Vec<u8>, Error> + Send + Sync;

/// What becomes of an image's or a video's record of where it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Location {
    /// It is [taken out](remove_location).
    #[default]
    Remove,
    /// The file is sent byte for byte.
    Keep,
}

impl Location {
    /// A video loses its position piece by piece, so that it need not be in memory.
    fn apply(self, start: &[u8], file_bytes: u64, read: Arc<Read>) -> Arc<Read> {
        if self == Self::Keep || !is_video(start) {
            return read;
        }
        Arc::new(move |span| {
            let from = span.start.saturating_sub(VIDEO_MARGIN_BYTES);
            let mut wider = read(from..(span.end + VIDEO_MARGIN_BYTES).min(file_bytes as usize))?;
            remove_video_location(&mut wider);
            wider.drain(..span.start - from);
            wider.truncate(span.len());
            Ok(wider)
        })
    }
}

/// A file that is to be sent, and what its message will say.
#[derive(Clone)]
pub struct NewFile {
    /// Its name and type.
    pub info: FileInfo,
    /// The text that goes with it.
    pub caption: String,
    /// A JPEG image of up to [`Attachment::MAX_THUMBNAIL_BYTES`], or nothing.
    pub thumbnail: Bytes,
    image: Option<Bytes>,
    pub(super) bytes: u64,
    pub(super) read: Arc<Read>,
}

impl NewFile {
    /// A file whose contents are in memory.
    pub fn new(name: &str, mut contents: Vec<u8>, location: Location) -> Result<Self, Error> {
        let bytes = contents.len() as u64;
        Attachment::check_limits(bytes, "")?;
        if location == Location::Remove {
            remove_location(&mut contents);
        }
        let (image_type, contents) = (image_type(&contents), Bytes::from(contents));
        let image = image_type.map(|_| contents.clone());
        let media_type = image_type.unwrap_or(FileInfo::ANY_TYPE).to_owned();
        let info = FileInfo { name: name.to_owned(), media_type, pixels: None };
        let start = contents.clone();
        let read = location.apply(&start, bytes, Arc::new(move |span| Ok(contents[span].to_vec())));
        Ok(Self { info, caption: String::new(), thumbnail: Bytes::new(), image, bytes, read })
    }

    /// The file at `path`. An image or a pipe is read into memory, and any other large file is read
    /// as it is sent. It blocks.
    #[cfg(unix)]
    pub fn open(path: &std::path::Path, location: Location) -> Result<Self, Error> {
        use std::io::Read;
        use std::os::unix::fs::FileExt;

        use lanternpost_crypto::FileKey;
        use lanternpost_wire::limits::MAX_FILE_BYTES;

        let shown = path.display().to_string();
        let failed = move |cause| Error::invalid(format!("cannot read {shown}: {cause}"));
        let file = std::fs::File::open(path).map_err(&failed)?;
        let (bytes, mut start) = (file.metadata().map_err(&failed)?.len(), Vec::new());
        Attachment::check_limits(bytes, "")?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        (&file).take(StoredFile::PIECE_BYTES as u64).read_to_end(&mut start).map_err(&failed)?;
        if bytes <= start.len() as u64 || image_type(&start).is_some() {
            (&file).take(MAX_FILE_BYTES).read_to_end(&mut start).map_err(&failed)?;
            return Self::new(&name, start, location);
        }
        let read = Arc::new(move |span: Range<usize>| {
            let mut piece = vec![0; span.len() + FileKey::OVERHEAD_BYTES];
            piece.truncate(span.len());
            let read = file.read_exact_at(&mut piece, span.start as u64);
            if file.metadata().map_err(&failed)?.len() != bytes {
                return Err(changed());
            }
            read.map_err(&failed).map(|()| piece)
        });
        let read = location.apply(&start, bytes, read);
        Ok(Self { bytes, read, ..Self::new(&name, Vec::new(), location)? })
    }

    /// Its contents, if it is an image.
    pub fn image(&self) -> Option<Bytes> {
        self.image.clone()
    }

    /// The message that carries it, once it is `stored`.
    pub fn message(&self, stored: &StoredFile) -> Content {
        let Self { info, caption, thumbnail, .. } = self.clone();
        Attachment { file: stored.clone(), info, caption, reply_to: None, thumbnail }.into()
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_has_another_size_than_when_it_was_opened_is_not_sent_in_part() {
        let on_disk = tempfile::NamedTempFile::new().unwrap();
        on_disk.as_file().set_len(2 << 20).unwrap();
        let file = NewFile::open(on_disk.path(), Location::Remove).unwrap();
        assert_eq!((file.read)(0..9), Ok(vec![0; 9]));
        for bytes in [3 << 20, 5] {
            on_disk.as_file().set_len(bytes).unwrap();
            assert_eq!((file.read)(0..9), Err(changed()));
        }
    }
}

pub(super) fn changed() -> Error {
    Error::invalid("the file changed while it was being sent; send it again, or send a copy")
}
