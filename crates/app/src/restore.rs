//! Giving a restored cluster back what the account's devices share: blocks, contacts, accepted
//! requests, read marks and entrusted shares.

use lanternpost_client::{ChatCommand, Error};
use lanternpost_wire::ERA_SHIFT;
use lanternpost_wire::limits::MAX_TEXT_BYTES;

use crate::device::ask_chat;
use crate::index::Row;
use crate::note::{Kept, Note, place};
use crate::{App, Event, Out};

impl App {
    /// Does so once after each restore, and tells the cluster of any new block or contact.
    /// A failure is only a warning, and the next sync tries again. Returns whether the cluster was
    /// told anything, in which case the caller is to sync, and then to call this again.
    pub(crate) async fn give_back(&self, out: &Out) -> Result<bool, Error> {
        let (kept, corrected) = (self.send_kept().await, self.correct_stances().await);
        let told = self.tell_news().await;
        if corrected == Ok(true) || told == Ok(true) {
            return Ok(true);
        }
        let Err(error) = kept.and(corrected).and(told) else { return Ok(false) };
        let message = format!("blocks, contacts and read marks are not yet saved again: {error}");
        out.emit(Event::Warning { message }).await.map(|()| false)
    }

    async fn send_kept(&self) -> Result<(), Error> {
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        if era == 0 {
            return Ok(());
        }
        let (mut row, done_in_era) = Row::read::<u64>(&self.device, b"given back").await?;
        if done_in_era != era {
            let mut all = self.index().await?.kept().await?;
            // A restore uses no place again, so only a rollback can have freed that of a setting.
            let is_since_restore = |number: u64| number >> ERA_SHIFT == era >> ERA_SHIFT;
            let may_be_reused =
                |kept: &Kept| matches!(kept, Kept::Setting { seq, .. } if is_since_restore(*seq));
            if is_since_restore(done_in_era) && all.iter().any(may_be_reused) {
                all = self.kept_after_rollback().await?;
            }
            for part in in_parts(all) {
                self.note_to_self(Note::Kept(part)).await?;
            }
            row.replace(&self.device, &era, Vec::new()).await?;
        }
        Ok(())
    }

    /// A place in a lost log can be above that of a setting which is being saved right now. So no
    /// setting is given back with a place beyond what this device has read of the present log. An
    /// empty note goes first, so that this is still beyond every setting that outlasted the rollback.
    async fn kept_after_rollback(&self) -> Result<Vec<Kept>, Error> {
        self.note_to_self(Note::Kept(Vec::new())).await?;
        let read = self.read_settings().await?;
        if !read.is_current && !read.is_held {
            return Err(Error::NotCurrent);
        }
        let chat = self.me().await?.account.into();
        let last = ChatCommand::HistoryBefore { chat, before: u64::MAX, limit: 1 };
        let last = ask_chat!(self.device, last => Messages).await?;
        let end = last.iter().chain(&read.early).map(|it| it.seq).max();
        // One that counts no rollback may itself be of the lost log.
        let end = end.filter(|seq| *seq != place(*seq)).map_or(u64::MAX, place);
        let mut all = self.index().await?.kept().await?;
        for kept in &mut all {
            if let Kept::Setting { seq, .. } = kept {
                *seq = end.min(*seq);
            }
        }
        Ok(all)
    }
}

/// Each part fits in a message. Only a stranger's oversized share fits in none, and is left out.
fn in_parts(all: Vec<Kept>) -> Vec<Vec<Kept>> {
    let (mut parts, mut room_bytes) = (Vec::<Vec<Kept>>::new(), 0);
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
    parts
}
