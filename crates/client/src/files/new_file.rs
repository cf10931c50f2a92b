//! A file that is to be sent.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{image_type, remove_location};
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
            remove_location(&mut contents)?;
        }
        let (image_type, contents) = (image_type(&contents), Bytes::from(contents));
        let image = image_type.map(|_| contents.clone());
        let media_type = image_type.unwrap_or(FileInfo::ANY_TYPE).to_owned();
        let info = FileInfo { name: name.to_owned(), media_type, pixels: None };
        let read = Arc::new(move |span: Range<usize>| Ok(contents[span].to_vec()));
        Ok(Self { info, caption: String::new(), thumbnail: Bytes::new(), image, bytes, read })
    }

    /// The file at `path`. An image or a pipe is read into memory, and any other large file is read
    /// as it is sent. It blocks.
    #[cfg(unix)]
    pub fn open(path: &std::path::Path, location: Location) -> Result<Self, Error> {
        use super::on_disk::{self, Contents};

        let name = path.file_name().unwrap_or_default().to_string_lossy();
        match on_disk::open(path, location == Location::Remove)? {
            Contents::Whole(contents) => Self::new(&name, contents, location),
            Contents::Large(file) => Ok(Self {
                bytes: file.bytes(),
                read: Arc::new(move |span| file.read(span)),
                ..Self::new(&name, Vec::new(), location)?
            }),
        }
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
