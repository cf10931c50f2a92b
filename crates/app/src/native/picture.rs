//! A profile's picture, from a file and to one.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use lanternpost_client::{Location, NewFile};

use super::files::unwritable;
use super::thumbnail;
use crate::note::Picture;
use crate::{Error, invalid};

const SIDE_PIXELS: u32 = 128;

/// The square in the middle of an image.
pub(crate) async fn read(path: PathBuf) -> Result<Picture, Error> {
    let unfit = invalid(format!(
        "{} is no JPEG, PNG, GIF or WebP image of up to 40 megapixels",
        path.display()
    ));
    let scale = move || {
        let Some(image) = NewFile::open(&path, Location::Keep)?.image() else { return Ok(None) };
        Ok::<_, Error>(thumbnail::scaled(&image, Picture::MAX_BYTES, |whole| {
            let (width, height) = (whole.width(), whole.height());
            let side = width.min(height);
            let square = whole.crop_imm((width - side) / 2, (height - side) / 2, side, side);
            square.thumbnail(SIDE_PIXELS.min(side), SIDE_PIXELS.min(side))
        }))
    };
    let (_, jpeg) = tokio::task::spawn_blocking(scale).await.unwrap_or(Ok(None))?.ok_or(unfit)?;
    Ok(Picture(jpeg.into()))
}

pub(crate) fn write(path: &Path, picture: &Picture) -> Result<(), Error> {
    File::create_new(path).and_then(|mut file| file.write_all(&picture.0)).map_err(unwritable(path))
}
