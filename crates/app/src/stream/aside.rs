//! One-to-one messages that a reader has passed over for a block, and prints once that has ended.
//!
//! The cluster keeps most of those back. But a device fetches the ones that precede a message in a
//! shared group, and others cross the block. The home's readers share one list of them. A caller with
//! a place of its own carries its list in its position.

use std::collections::BTreeMap;

use lanternpost_client::{AccountId, ChatId, Error, Message};

use super::{BATCH, Reader};
use crate::index::Row;

const KEY: &[u8] = b"aside1";

/// For each account, the position from which its one-to-one messages have been passed over.
pub(super) type Aside = BTreeMap<AccountId, u64>;

pub(super) fn is_one_to_one(me: AccountId, message: &Message) -> bool {
    message.account != me && message.chat == ChatId::direct(&me, &message.account)
}

impl Reader<'_> {
    /// What is set aside, and the row that has it if this reader shares the home's place.
    pub(super) async fn aside(&self) -> Result<(Option<Row>, Aside), Error> {
        match self.own {
            Some(_) => Ok((None, self.aside.clone())),
            None => Row::read(&self.app.device, KEY).await.map(|(row, all)| (Some(row), all)),
        }
    }

    /// Comes before the reader's place moves past those messages.
    pub(super) async fn set_aside(&mut self, more: &Aside) -> Result<(), Error> {
        let add = |all: &mut Aside| {
            for (account, from) in more {
                all.entry(*account).and_modify(|it| *it = *from.min(it)).or_insert(*from);
            }
            Ok(())
        };
        match self.own {
            Some(_) => add(&mut self.aside),
            None => Row::update(&self.app.device, KEY, add).await,
        }
    }

    /// False if another reader has changed the row since it was read.
    async fn replace_aside(&mut self, row: &mut Option<Row>, all: &Aside) -> Result<bool, Error> {
        let Some(row) = row else {
            self.aside.clone_from(all);
            return Ok(true);
        };
        row.replace(&self.app.device, all, Vec::new()).await
    }

    /// Prints what was set aside up to `place` for the blocks that have ended. False if nothing more
    /// may be printed for now.
    pub(super) async fn print_unblocked(&mut self, place: u64) -> Result<bool, Error> {
        let (out, mut is_confirmed) = (self.out, false);
        while !out.is_stopped() {
            let (mut row, mut all) = self.aside().await?;
            if all.is_empty() {
                return Ok(true);
            }
            let mut index = self.app.index().await?;
            let Some((&account, &from)) = all.iter().find(|(it, _)| !index.blocks(it)) else {
                return Ok(true);
            };
            if !std::mem::replace(&mut is_confirmed, true) {
                let may_go_on = tokio::select! {
                    futile = self.confirm_settings() => futile? || !self.has_warned,
                    () = out.stopped() => false,
                };
                self.is_stuck = !may_go_on;
                if self.is_stuck {
                    break;
                }
                continue;
            }
            let last = self.inbox(place.saturating_sub(1), 1).await?.pop();
            let mut left = self.passed_over(account, from, place).await?.into_iter().peekable();
            while !out.is_stopped() {
                let (before, next) = (all.clone(), left.next());
                all.remove(&account);
                all.extend(left.peek().map(|next| (account, *next)));
                let mut line = None;
                if let Some((position, last)) = next.zip(last.as_ref()) {
                    for message in self.inbox(position - 1, 1).await? {
                        line = self.line(&mut index, &message, (last, &all)).await?;
                    }
                }
                // As with the home's place, a line is taken before it is printed.
                if !self.replace_aside(&mut row, &all).await? {
                    break;
                }
                if let Err(error) = out.deliver(Vec::from_iter(line.map(|it| (it, None)))).await {
                    self.set_aside(&Aside::from([(account, before[&account])])).await?;
                    return Err(error);
                }
                if left.peek().is_none() {
                    break;
                }
            }
        }
        Ok(false)
    }

    /// The positions of the account's one-to-one messages, from `from` up to `place`.
    async fn passed_over(
        &self,
        account: AccountId,
        mut from: u64,
        place: u64,
    ) -> Result<Vec<u64>, Error> {
        let (me, mut found) = (self.app.me().await?.account, Vec::new());
        while from <= place {
            let page = self.inbox(from - 1, BATCH).await?;
            let Some(last) = page.last() else { break };
            from = last.position + 1;
            let own = page.iter().filter(|it| it.account == account && is_one_to_one(me, it));
            found.extend(own.map(|it| it.position).filter(|position| *position <= place));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests;
