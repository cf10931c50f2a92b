//! The bytes that a page and its device give each other, whether by HTTP or from a browser's tab.

use std::sync::Arc;

use lanternpost_client::{
    Attachment, ChatId, Error, MessageId, VideoSpan, image_type, is_video, remove_location,
    remove_video_location,
};
use lanternpost_platform::unblock;
use serde::Deserialize;

use super::waiting::THUMBNAIL;
use crate::{App, Target};

/// What a page wants done with some bytes, or which ones it wants. Each is safe to repeat.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FileOrder {
    /// Says in JSON whether a file that starts so is a `video`, and which type of `image` it is.
    Identify,
    /// Gives this image without its location.
    RemoveLocation,
    /// Gives in JSON the [`VideoSpan`] that starts so, with `left` bytes of its video to go.
    VideoSpan { left: usize },
    /// Gives this span of a video without its location.
    RemoveVideoLocation,
    /// Keeps a piece of the file that the message `id` will carry, or else its thumbnail. Gives the
    /// piece's hash as text.
    Keep { id: MessageId, index: Option<u32> },
    /// Gives back what was kept.
    Kept { id: MessageId, index: Option<u32> },
    /// Drops what was kept, unless its message has been queued.
    Forget { id: MessageId },
    /// Gives a piece of a message's file, or else its thumbnail.
    Fetch { chat: ChatId, at: Target, index: Option<u32> },
}

impl App {
    /// Carries out a page's order.
    pub async fn exchange(&self, order: FileOrder, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
        match order {
            FileOrder::Identify => {
                let kind =
                    serde_json::json!({"image": image_type(&bytes), "video": is_video(&bytes)});
                Ok(kind.to_string().into())
            }
            FileOrder::RemoveLocation => cleaned(bytes, remove_location).await,
            FileOrder::VideoSpan { left } => {
                Ok(serde_json::json!(VideoSpan::first(&bytes, left)).to_string().into())
            }
            FileOrder::RemoveVideoLocation => cleaned(bytes, remove_video_location).await,
            FileOrder::Keep { id, index } => {
                Ok(self.keep_piece(id, index.unwrap_or(THUMBNAIL), bytes).await?.to_string().into())
            }
            FileOrder::Kept { id, index } => self.kept_piece(id, index.unwrap_or(THUMBNAIL)).await,
            FileOrder::Forget { id } => self.sweep_files(Some(id)).await.map(|()| Vec::new()),
            FileOrder::Fetch { chat, at, index } => {
                let Attachment { file, thumbnail, .. } = self.file_of(chat, at).await?;
                match index {
                    Some(index) => self.transfers().piece(chat, &Arc::new(file), index).await,
                    None => Ok(thumbnail.into()),
                }
            }
        }
    }
}

async fn cleaned(
    mut bytes: Vec<u8>,
    clean: fn(&mut [u8]) -> Result<(), Error>,
) -> Result<Vec<u8>, Error> {
    Attachment::check_limits(bytes.len() as u64, "")?;
    unblock(move || clean(&mut bytes).map(|()| bytes)).await
}
