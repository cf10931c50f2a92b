//! Telling the cluster of blocks, contacts and accepted groups, so that it can keep floods away.
//!
//! The settings decide, and the cluster only follows them. Each device tells it of every setting
//! that the device has not told it yet. That also covers a crash, two devices at odds, and a restore.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_client::{AccountId, ChatCommand, ChatId, Command, Error, Reply, Stance};
use serde::{Deserialize, Serialize};

use crate::device::{ask, ask_chat};
use crate::index::{Row, Settings};
use crate::{App, Standing};

const AT_ONCE: usize = 32;

/// What this device has told the cluster in one era.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Told {
    era: u64,
    /// Each with the place of its setting: one that was changed and changed back must be told again.
    stances: BTreeMap<AccountId, (Stance, u64)>,
    accepted: BTreeSet<ChatId>,
}

/// How far this device has gone through the stances that a removed one may have taken.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Checked {
    /// The era, and how many devices were out.
    since: (u64, u64),
    after: Option<AccountId>,
    is_done: bool,
}

impl Told {
    fn all(era: u64, me: AccountId, settings: &Settings) -> Self {
        let others = settings.people.iter().filter(|(account, _)| **account != me);
        let stances = others.map(|(account, it)| (*account, (stance(it.standing), it.seq)));
        Self {
            era,
            stances: stances.collect(),
            accepted: settings.accepted.keys().copied().collect(),
        }
    }

    fn news_since(&self, told: &Self) -> Vec<Command> {
        let none = Self::default();
        let told = if told.era == self.era { told } else { &none };
        let changed = self.stances.iter().filter(|(id, it)| told.stances.get(id) != Some(it));
        let stances =
            changed.map(|(&account, &(stance, _))| Command::SetStance { account, stance });
        let accepted = self.accepted.difference(&told.accepted).copied().map(Command::Accept);
        stances.chain(accepted).collect()
    }
}

fn stance(standing: Standing) -> Stance {
    match standing {
        Standing::Stranger => Stance::Stranger,
        Standing::Contact | Standing::Verified => Stance::Known,
        Standing::Blocked => Stance::Blocked,
    }
}

impl App {
    /// If there was anything to tell, it also syncs, which fetches what is muted no longer.
    pub(crate) async fn tell_stances(&self) -> Result<(), Error> {
        let me = self.me().await?.account;
        let mut last: Option<Told> = None;
        loop {
            let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
            let all = Told::all(era, me, self.index().await?.settings());
            let (mut row, mut told) = Row::read::<Told>(&self.device, b"told1").await?;
            if let Some(last) = &last {
                // Another process may have told a later setting, and this one's word have come after.
                told.stances.retain(|account, it| last.stances.get(account) == Some(it));
            }
            let news = all.news_since(&told);
            if news.is_empty() {
                return Ok(());
            }
            self.tell_all(news).await?;
            row.replace(&self.device, &all, Vec::new()).await?;
            last = Some(all);
            // Another device may have changed a setting meanwhile, and been overtaken by this one.
            self.sync_after_telling().await?;
        }
    }

    /// A thief can have the cluster mute or unmute someone with no setting to show for it. So after
    /// each removal, the cluster is told again of every account that it has a stance on.
    pub(crate) async fn correct_stances(&self) -> Result<(), Error> {
        let mut has_told = false;
        loop {
            let removed =
                match ask!(self.device, Command::CountRemoved, Reply::Count(it) => it).await {
                    Ok(0) | Err(Error::Removed { .. }) => return Ok(()),
                    removed => removed?,
                };
            let since = (ask_chat!(self.device, ChatCommand::Era => Era).await?, removed);
            let (mut row, checked) = Row::read::<Checked>(&self.device, b"checked1").await?;
            if checked.since == since && checked.is_done {
                return if has_told { self.sync_after_telling().await } else { Ok(()) };
            }
            let after = checked.after.filter(|_| checked.since == since);
            let list = Command::Acquaintances { after };
            let page = ask!(self.device, list, Reply::Accounts(page) => page).await?;
            has_told |= !page.is_empty();
            self.tell_again(&page).await?;
            let checked = Checked { since, after: page.last().copied(), is_done: page.is_empty() };
            row.replace(&self.device, &checked, Vec::new()).await?;
        }
    }

    /// Goes only by settings that the cluster has just confirmed, and confirms them again afterwards:
    /// whoever changed one meanwhile may have been overtaken, and won't tell it twice.
    async fn tell_again(&self, accounts: &[AccountId]) -> Result<(), Error> {
        let mut told = BTreeSet::new();
        while !accounts.is_empty() {
            let read = self.read_settings().await?;
            if !read.is_current {
                return Err(if read.is_held { Error::Held } else { Error::NotCurrent });
            }
            let index = self.index().await?;
            let settings = index.settings();
            let latest = |&account| (account, settings.people.get(&account).map(|it| it.seq));
            let all: BTreeSet<_> = accounts.iter().map(latest).collect();
            if all == told {
                break;
            }
            let tell = |&(account, _): &(AccountId, _)| Command::SetStance {
                account,
                stance: stance(settings.standing(&account)),
            };
            let news = all.difference(&told).map(tell).collect();
            self.tell_all(news).await?;
            told = all;
        }
        Ok(())
    }

    async fn tell_all(&self, news: Vec<Command>) -> Result<(), Error> {
        let calls = stream::iter(news).map(|command| self.device.call(command));
        calls.buffer_unordered(AT_ONCE).try_collect::<Vec<_>>().await.map(drop)
    }

    async fn sync_after_telling(&self) -> Result<(), Error> {
        match self.device.call(Command::Sync).await {
            // The cluster has been told. That some conversation is out of reach changes nothing.
            Ok(_) | Err(Error::Held | Error::NotCurrent) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests;
