//! Carries a loaded population's conversations across their restore.
//!
//! A conversation's numbers jump at its first entry after a restore. Devices wait and read there, and
//! the store gives no backlog across it. Left to the phases, that would be most of what they measure.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_client::cipher::{self, Channel};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ERA_SHIFT, End, Filter, LogHash, MessageId, Read, Request, Tip,
};

use super::LightCrowd;
use super::commons::Accounts;
use crate::ChatNo;
use crate::dormant::{Founder, Line, RUN, on_lines};

impl LightCrowd {
    /// If the cluster was restored, gives each of these conversations that is still as it was made one message.
    pub(super) async fn bridge(
        &self,
        accounts: &Arc<Accounts>,
        found: &[(ChatNo, ChatId)],
    ) -> Result<()> {
        let opener = |chat: ChatNo| self.stage.schedule.chats[chat as usize].users[0];
        let mut chats = Vec::from_iter(found.iter().map(|&(chat, id)| (opener(chat), id)));
        chats.sort_unstable();
        let by_opener = chats.chunk_by(|a, b| a.0 == b.0);
        let by_opener = by_opener.map(|own| (self.stage.account(own[0].0), own.to_vec()));
        let by_opener = Arc::new(Vec::from_iter(by_opener));
        let Some((first, _)) = by_opener.first() else { return Ok(()) };
        let restores = Line::new(self.cluster.clone()).restores(&accounts.light[first]).await?;
        let (count, accounts) = (if restores > 0 { by_opener.len() } else { 0 }, accounts.clone());
        let bridged = on_lines(&self.cluster, self.pace.lines, count, move |line, nth| {
            let (accounts, (account, chats)) = (accounts.clone(), by_opener[nth].clone());
            Box::pin(async move {
                for (_, chat) in chats {
                    bridge(line, &accounts.light[&account], chat, restores).await?;
                }
                Ok(())
            })
        });
        bridged.await.map(drop).context("while writing across the restore")
    }
}

async fn bridge(line: &mut Line, me: &Founder, chat: ChatId, restores: u64) -> Result<()> {
    let (from, filter) = (End::Oldest, Filter::All);
    let read = Read { chat, after: 0, until: u64::MAX, from, filter, limit: 2, bytes: None };
    let Answer::Page(page) = line.call(me.caller(), Request::Read(read)).await? else {
        bail!("a read had another answer");
    };
    let [first] = &page.entries[..] else { return Ok(()) };
    let Body::Key(record) = &first.entry.body else { return Ok(()) };
    if first.seq >> ERA_SHIFT == restores {
        return Ok(());
    }
    let (after, generation) =
        (Tip { n: first.entry.n, hash: first.entry.hash() }, record.generation);
    let channel = Channel { chat, generation };
    let key = me.channel_key(channel, &cipher::roster_digest(&record.roster));
    let message = me.message(0, after, (channel, &key), MessageId(rand::random()), Vec::new());
    let (append, _) = message.context("an empty message can't be sent")?;
    let append = Append { run: Some(RUN.number), key_record: LogHash::of(&after.hash), ..append };
    let answer = line.call(me.caller(), Request::Append(append)).await?;
    ensure!(matches!(answer, Answer::Saved(_)), "a message was answered {answer:?}");
    Ok(())
}
