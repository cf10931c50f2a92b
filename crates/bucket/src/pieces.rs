//! The pieces of files. Each is an object, whose name has its hash.

use bytes::Bytes;
use lanternpost_files::PieceName;

use crate::format::{loss_name, piece_name};
use crate::objects::{get, put};
use crate::{Error, Objects};

/// Stores a piece, or that the cluster has lost it.
pub(crate) async fn store_piece(
    objects: &dyn Objects,
    name: &PieceName,
    piece: Option<Bytes>,
) -> Result<(), Error> {
    match piece {
        Some(bytes) => put(objects, &piece_name(name), bytes).await,
        None => put(objects, &loss_name(name), Bytes::from_static(b"lost\n")).await,
    }
}

/// `None` if it is missing or damaged.
pub(crate) async fn read_piece(
    objects: &dyn Objects,
    name: &PieceName,
) -> Result<Option<Bytes>, Error> {
    Ok(get(objects, &piece_name(name)).await?.filter(|bytes| name.fits(bytes)))
}
