//! Which blocks a reader goes by. A line can't be taken back, so the cluster must confirm them.
//!
//! They are in the settings. But no command calls a block or its end done before the account's
//! shard has been told too, so that shard can stand in while the settings are out of reach.

use std::time::Duration;

use lanternpost_client::{Error, Message};
use lanternpost_platform::Instant;

use super::Reader;
use crate::Event;
use crate::index::Index;
use crate::printed::Unprinted;

/// How long settings that were out of reach a moment ago get to answer.
const SECOND_CHANCE: Duration = Duration::from_millis(200);

impl Reader<'_> {
    /// The index, with the blocks that were last confirmed.
    pub(super) async fn index(&self) -> Result<Index, Error> {
        Ok(self.app.index().await?.with_blocks(self.told.as_ref().map(|told| told.all.clone())))
    }

    /// Notes the messages that blocks hide, before the home's place moves past them.
    pub(super) async fn note_hidden(&self, index: &Index, batch: &[Message]) -> Result<(), Error> {
        let hidden = batch.iter().filter(|it| self.own.is_none() && index.blocks(&it.account));
        Unprinted(&self.app.device).add(Vec::from_iter(hidden)).await
    }

    /// True if the cluster answers, but withholds part of the settings. Then only the messages that
    /// would be hidden are set aside, since a gap in one sender's messages must delay no one else's.
    pub(super) async fn confirm_settings(&mut self) -> Result<bool, Error> {
        let read = match self.told.take() {
            Some(_) => {
                let hurried = self.app.until(Instant::now() + SECOND_CHANCE);
                self.app.read_settings_by(&hurried.device).await?
            }
            None => self.app.read_settings().await?,
        };
        if !read.is_current && !read.is_held {
            self.told = self.app.told_blocks().await.ok();
        }
        let is_confirmed = read.is_current || self.told.is_some();
        let has_warned = std::mem::replace(&mut self.has_warned, !is_confirmed);
        if is_confirmed {
            self.confirmed = read.inbox;
            return Ok(false);
        }
        let message = match read.is_held {
            true => {
                "this device can't read the latest changes to your blocks, and goes by those that it has"
            }
            false if self.app.is_removed().await => {
                "this device can't learn your latest blocks any more, so other accounts' new messages are only in `history`"
            }
            false => "the latest changes to your blocks are out of reach, so new messages wait",
        };
        if !has_warned {
            self.out.emit(Event::Warning { message: message.into() }).await?;
        }
        Ok(read.is_held)
    }
}
