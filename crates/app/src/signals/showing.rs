//! Showing who has received and read a conversation's messages, and who is typing.

use std::fmt::{self, Display, Formatter};

use lanternpost_client::{AccountId, ChatCommand, ChatId, Error, MessageId};
use lanternpost_wire::MAX_SIGNAL_MEMBERS;

use crate::device::{DeviceStatus, ask_chat};
use crate::note::Flag;
use crate::text::{Safe, Short};
use crate::{App, Line, MemberReceipt, Out, Outcome, Receipts, Switch};

impl Display for Receipts {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let receipts = self.receipts.iter().filter_map(|MemberReceipt { name, ids, .. }| {
            let (name, delivered) = (Safe(name), ids[0]?);
            Some(match ids[1] {
                Some(read) if read == delivered => {
                    format!("@{name} has read up to {}.", Short(read))
                }
                Some(read) => format!(
                    "@{name} has read up to {}, and received up to {}.",
                    Short(read),
                    Short(delivered)
                ),
                None => format!("@{name} has received up to {}.", Short(delivered)),
            })
        });
        let mut lines = Vec::from_iter(receipts);
        if lines.is_empty() {
            lines.push(self.obstacle.clone().unwrap_or("No receipt has come.".into()));
        }
        lines.extend(self.typing.iter().map(|name| format!("@{} is typing.", Safe(name))));
        f.write_str(&lines.join("\n"))
    }
}

impl App {
    pub(crate) async fn show_receipts(
        &self,
        chat: &str,
        follows: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let has_synced = self.try_to_catch_up(out).await? == Outcome::Done;
        let chat = self.chat_info(chat).await?.chat;
        let (mut device_status, mut shown) = (self.device.device_status(), None);
        let news = |now: &DeviceStatus| (now.chats, now.signals);
        loop {
            let now = device_status.borrow_and_update().clone();
            // The home may have passed to another process since the sync.
            let is_in_reach = self.syncs && (has_synced || now.state.is_connected());
            let all = self.receipts(chat, is_in_reach && shown.is_none()).await?;
            if shown.replace(all.clone()).as_ref() != Some(&all) {
                out.emit(Line::Receipts(all)).await?;
            }
            if !follows {
                return Ok(Outcome::Done);
            }
            let changed =
                async { device_status.wait_for(|it| news(it) != news(&now)).await.map(drop) };
            tokio::select! {
                () = out.stopped() => return Ok(Outcome::Done),
                changed = changed => changed.map_err(|_| Error::Closed)?,
            }
        }
    }

    /// Whoever sends none of a kind is shown none.
    async fn receipts(&self, chat: ChatId, anew: bool) -> Result<Receipts, Error> {
        let info = ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await;
        let members = match info {
            Err(Error::NotFound(_)) => Vec::new(),
            info => info?.members,
        };
        let shows_typing = self.switch(Flag::NoTyping).await? == Switch::On;
        let mut all = Receipts { chat, current: true, ..Receipts::default() };
        if members.len() > MAX_SIGNAL_MEMBERS {
            all.obstacle =
                Some(format!("A group of more than {MAX_SIGNAL_MEMBERS} has no receipts."));
            return Ok(all);
        }
        if self.switch(Flag::NoReceipts).await? == Switch::Off {
            all.obstacle = Some("You have turned receipts off; see `privacy`.".into());
        }
        if members.len() == 1 || all.obstacle.is_some() && !shows_typing {
            return Ok(all);
        }
        let heard =
            ask_chat!(self.device, ChatCommand::Activity { chat, anew } => Activity).await?;
        let index = self.index().await?;
        let name = |account: &AccountId| {
            let member = members.iter().find(|it| it.account == *account)?;
            (!index.blocks(account)).then(|| index.name_of(*account, &member.name))
        };
        all.current = heard.is_current;
        all.typing = heard.typing.iter().filter(|_| shows_typing).filter_map(name).collect();
        for receipt in heard.receipts {
            if let (Some(name), None) = (name(&receipt.account), &all.obstacle) {
                let ids = [
                    self.last_shown(chat, receipt.first, receipt.delivered).await?,
                    self.last_shown(chat, receipt.first, receipt.read).await?,
                ];
                all.receipts.push(MemberReceipt { name, receipt, ids });
            }
        }
        all.receipts.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    /// The last message from `first` to `last` that `history` shows. The page needs none.
    async fn last_shown(
        &self,
        chat: ChatId,
        first: u64,
        last: u64,
    ) -> Result<Option<MessageId>, Error> {
        if !self.syncs || last < first {
            return Ok(None);
        }
        let (index, seqs) = (self.index().await?, first..last + 1);
        let mut walk = crate::index::Walk::new(chat, seqs.clone(), true);
        while let Some(page) = walk.next(&index).await? {
            if let Some(post) =
                page.posts().rfind(|it| seqs.contains(&it.at().seq) && !index.hides(*it))
            {
                return Ok(Some(post.at().id));
            }
        }
        Ok(None)
    }
}
