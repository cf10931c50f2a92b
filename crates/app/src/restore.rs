//! Giving a restored cluster back what the account's devices share: blocks, contacts, accepted
//! requests, read marks and entrusted shares.

use lanternpost_client::{ChatCommand, Error};
use lanternpost_wire::limits::MAX_TEXT_BYTES;

use crate::device::ask_chat;
use crate::index::{Authors, Row, replay};
use crate::note::{Author, Kept, Note, Tail};
use crate::{App, Event, Out};

impl App {
    /// Does so once after each restore, and tells the cluster of any new block or contact.
    /// A failure is only a warning, and the next sync tries again. Returns whether the cluster was
    /// told anything, in which case the caller is to sync, and then to call this again.
    pub(crate) async fn give_back(&self, out: &Out) -> Result<bool, Error> {
        or_warn(self.try_to_give_back().await, out).await
    }

    pub(crate) async fn try_to_give_back(&self) -> Result<bool, Error> {
        let (kept, corrected) = (self.send_kept().await, self.correct_stances().await);
        let told = self.tell_news().await;
        if corrected == Ok(true) || told == Ok(true) {
            return Ok(true);
        }
        // The subscription most likely stands, so a failure is worth no warning.
        Box::pin(self.renew_subscription()).await.ok();
        let marked = self.offer_marks().await.and(self.tell_wakeups().await);
        kept.and(corrected).and(told).and(marked).map(|()| false)
    }

    async fn send_kept(&self) -> Result<(), Error> {
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        if era == 0 {
            return Ok(());
        }
        let (settings, deletions) =
            (self.send_settings(era).await, self.repeat_deletions(era).await);
        settings.and(deletions)
    }

    async fn send_settings(&self, era: u64) -> Result<(), Error> {
        // An undoing brings out settings that the thief's had covered, and those may be lost too.
        let thefts = self.settings().await?.thefts.all().fold(0, |all, (_, ms)| all ^ ms ^ 1 << 63);
        let (mut row, done) = Row::read::<u64>(&self.device, b"given back").await?;
        if done == era ^ thefts {
            return Ok(());
        }
        let index = self.index().await?;
        let (settings, kept) = (index.settings(), index.kept().await?);
        for (note, tail) in in_parts(settings.reports.kept(&settings.thefts)) {
            self.tell_self(note.skippable_with_tail(&tail)).await?;
        }
        let mut authors = Authors::of(&kept);
        let read = |said| {
            if !settings.thefts.void(&said) {
                authors.read(&said);
            }
        };
        replay(&self.device, self.me().await?.account, read).await?;
        for (note, tail) in in_parts(kept.into_iter().map(|it| authors.name(it)).collect()) {
            self.tell_self(note.with_tail(&tail)).await?;
        }
        row.replace(&self.device, &(era ^ thefts), Vec::new()).await.map(drop)
    }
}

pub(crate) async fn or_warn(given: Result<bool, Error>, out: &Out) -> Result<bool, Error> {
    let Err(error) = given else { return given };
    let message = format!("blocks, contacts and read marks are not yet saved again: {error}");
    out.emit(Event::Warning { message }).await.map(|()| false)
}

/// Each part fits in a message. Only a stranger's oversized share fits in none, and is left out.
fn in_parts(all: Vec<(Kept, Option<Author>)>) -> Vec<(Note, Tail)> {
    let (mut parts, mut room_bytes) = (Vec::<Vec<_>>::new(), 0);
    for kept in all {
        let bytes = postcard::to_stdvec(&kept).map_or(usize::MAX, |encoded| encoded.len());
        match parts.last_mut() {
            _ if bytes > MAX_TEXT_BYTES => continue,
            Some(part) if bytes <= room_bytes => part.push(kept),
            _ => {
                parts.push(vec![kept]);
                room_bytes = MAX_TEXT_BYTES;
            }
        }
        room_bytes -= bytes;
    }
    let parts = parts.into_iter().map(|part| part.into_iter().unzip());
    parts.map(|(kept, authors)| (Note::Kept(kept), Tail::Authors(authors))).collect()
}
