//! Repeating the account's deletions that a restore has lost, so that no one is shown those texts again.

use std::collections::BTreeMap;

use lanternpost_client::{ChatCommand, ChatId, Command, Error, Reply};
use lanternpost_wire::ERA_SHIFT;

use crate::App;
use crate::device::{ask, ask_chat};
use crate::index::{BATCH, Row};
use crate::note::{MarkKind, Note, Target, place};

impl App {
    /// Does so once for each `era`. Deletions that can't be sent yet, as in a quarantine, wait for the next sync.
    pub(crate) async fn repeat_deletions(&self, era: u64) -> Result<(), Error> {
        let (mut row, done) = Row::read::<u64>(&self.device, b"deletions repeated").await?;
        if done == era {
            return Ok(());
        }
        // A log loses only the end of what it took between two restores.
        let mut stretches = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((chat, on), at) in self.own_deletions().await? {
            stretches.entry((chat, at >> ERA_SHIFT)).or_default().insert(at, on);
        }
        let mut is_done = true;
        for ((chat, _), mut deletions) in stretches {
            let Some((&last, _)) = deletions.last_key_value() else { continue };
            let asking = Command::LastKept(chat, last);
            let kept = ask!(self.device, asking, Reply::Count(it) => it).await?;
            for on in deletions.split_off(&(kept + 1)).into_values() {
                let note = Note::Mark { on, kind: MarkKind::Delete, value: String::new() };
                if self.submit(chat.into(), note.into()).await?.is_worth_repeating() {
                    is_done = false;
                    break;
                }
            }
        }
        if is_done { row.replace(&self.device, &era, Vec::new()).await.map(drop) } else { Ok(()) }
    }

    /// The place of each message's latest deletion. Those of a device that is out may be a thief's.
    async fn own_deletions(&self) -> Result<BTreeMap<(ChatId, Target), u64>, Error> {
        let me = self.me().await?.account;
        let out = ask!(self.device, Command::Departures, Reply::Departures(it) => it).await?;
        let (mut all, mut after) = (BTreeMap::new(), 0);
        loop {
            let read = ChatCommand::Recorded { after, limit: BATCH, only: None };
            let batch = ask_chat!(self.device, read => Recorded).await?;
            for (_, it) in batch.iter().filter(|(_, it)| it.account == me) {
                if let Some(Note::Mark { on, kind: MarkKind::Delete, .. }) =
                    Note::parse(&it.content)
                    && !out.contains_key(&it.device)
                {
                    let latest: &mut u64 = all.entry((it.chat, on)).or_default();
                    *latest = place(it.seq).max(*latest);
                }
            }
            match batch.last().filter(|_| batch.len() == BATCH) {
                Some((cursor, _)) => after = *cursor,
                None => return Ok(all),
            }
        }
    }
}
