//! New messages and events, as `sync`, `watch` and the page follow them.

mod aside;
mod blocks;
mod follow;
mod lines;
mod position;
mod printing;
mod reader;
mod settled;
mod sight;
mod watch;

use lanternpost_client::{ChatCommand, Error, Message};

use self::reader::Reader;
use crate::device::ask_chat;
use crate::held::ToldHeld;
use crate::{App, Out, Outcome, Resume};

/// How many messages are read from the inbox at once.
const BATCH: usize = 512;

impl App {
    pub(crate) async fn sync(&self, from: Resume, out: &Out) -> Result<Outcome, Error> {
        let mut reader = Reader::new(self, from, out).await?;
        let caught_up = reader.catch_up().await?;
        if out.is_stopped() {
            return Ok(Outcome::Unconfirmed);
        }
        if matches!(caught_up, Ok(()) | Err(Error::Held)) {
            if let Some(news) = reader.news() {
                match news.tell().await {
                    _ if out.is_stopped() => return Ok(Outcome::Unconfirmed),
                    Err(Error::Unreachable) => return Err(Error::NotCurrent),
                    told => drop(told?),
                }
            }
            self.learn_names().await?;
            // The next sync tries again.
            self.send_profile().await.ok();
        }
        if matches!(caught_up, Err(Error::Held | Error::NotCurrent)) {
            ToldHeld::default().update(self.held().await?, out).await?;
        }
        reader.end(caught_up).await
    }
}

async fn inbox(app: &App, after: u64, limit: usize) -> Result<Vec<Message>, Error> {
    ask_chat!(app.device, ChatCommand::Inbox { after, limit } => Messages).await
}
