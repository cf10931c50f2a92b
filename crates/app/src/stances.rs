//! Telling the cluster of blocks, contacts and accepted groups, so that it can keep floods away.
//!
//! The settings decide, and the cluster only follows them. Each device tells it of every setting
//! that the device has not told it yet. That also covers a crash, two devices at odds, and a restore.
//!
//! Calls can arrive in any order, even after their process has gone. So a device takes a turn at the
//! cluster, then has its settings confirmed, and tells them under that turn. Whoever takes a later
//! turn knows every setting that was saved before this one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_client::{AccountId, ChatCommand, ChatId, Command, Error, Reply, Stance};
use lanternpost_platform::sleep;
use serde::{Deserialize, Serialize};

use crate::device::{DeviceStatus, ask, ask_chat};
use crate::index::{Row, Settings, Version};
use crate::{App, ContactStatus};

const TOLD: &[u8] = b"told1";
const CHECKED: &[u8] = b"checked1";
const AT_ONCE: usize = 32;
/// How long a running command waits before it looks for settings to tell. A failure doubles that.
const TELLING_GAP: Duration = Duration::from_secs(1);
const MAX_TELLING_GAP: Duration = Duration::from_secs(16);
/// How long the account's shard gets to stand in for the settings.
const STAND_IN_PATIENCE: Duration = Duration::from_secs(2);

/// The blocks that the account's shard has been told of.
pub(crate) struct ToldBlocks {
    /// With those that are `doubted`.
    pub all: Arc<BTreeSet<AccountId>>,
    /// The settings on this device differ about these accounts, and may be the later word.
    pub doubted: BTreeSet<AccountId>,
}

/// What this device has told the cluster in one era.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Told {
    era: u64,
    /// Each with the version of its setting: one that was changed and changed back must be told again.
    stances: BTreeMap<AccountId, (Stance, Version)>,
    accepted: BTreeSet<ChatId>,
    /// Those that only a thief has accepted.
    #[serde(skip)]
    voided: BTreeSet<ChatId>,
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
        let known = settings.unfiltered().people.iter().chain(&settings.people);
        let others = known.filter(|(account, _)| **account != me);
        let stances = others.map(|(who, it)| (*who, (stance(settings.standing(who)), it.version)));
        Self {
            era,
            stances: stances.collect(),
            accepted: settings.accepted.keys().copied().collect(),
            voided: voided_acceptances(settings).collect(),
        }
    }

    fn news_since(&self, told: &Self, turn: u64) -> Vec<Command> {
        let none = Self::default();
        let told = if told.era == self.era { told } else { &none };
        let changed = self.stances.iter().filter(|(id, it)| told.stances.get(id) != Some(it));
        let stances =
            changed.map(|(&account, &(stance, _))| Command::SetStance { account, stance, turn });
        let accepted = self.accepted.difference(&told.accepted).copied().map(Command::Accept);
        let voided = self.voided.intersection(&told.accepted).copied().map(Command::Unaccept);
        stances.chain(accepted).chain(voided).collect()
    }
}

pub(crate) fn voided_acceptances(settings: &Settings) -> impl Iterator<Item = ChatId> {
    let all = settings.unfiltered().accepted.keys().copied();
    all.filter(|it| !settings.accepted.contains_key(it))
}

fn stance(standing: ContactStatus) -> Stance {
    match standing {
        ContactStatus::Stranger => Stance::Stranger,
        ContactStatus::Contact | ContactStatus::Verified => Stance::Known,
        ContactStatus::Blocked => Stance::Blocked,
    }
}

impl App {
    /// If there was anything to tell, it also syncs, which fetches what is muted no longer.
    pub(crate) async fn tell_stances(&self) -> Result<(), Error> {
        while self.tell_news().await? {
            self.sync_after_telling().await?;
        }
        Ok(())
    }

    /// Returns whether there was anything to tell. More may have arrived meanwhile.
    pub(crate) async fn tell_news(&self) -> Result<bool, Error> {
        let me = self.me().await?.account;
        let all = async || {
            let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
            Ok::<_, Error>(Told::all(era, me, &*self.settings().await?))
        };
        loop {
            let known = all().await?;
            let (mut row, told) = Row::read::<Told>(&self.device, TOLD).await?;
            if known.news_since(&told, 0).is_empty() {
                return Ok(false);
            }
            let has_stances = (known.era, &known.stances) != (told.era, &told.stances);
            let turn = if has_stances { self.take_turn().await? } else { 0 };
            // A setting that was saved after the turn was taken needs a later turn.
            if all().await? == known {
                self.tell_all(known.news_since(&told, turn)).await?;
                row.replace(&self.device, &known, Vec::new()).await?;
                return Ok(true);
            }
        }
    }

    /// Does `work`, and meanwhile tells of each setting that arrives. Whoever saved it may have been
    /// cut short before it told the cluster. It also saves the read marks that wait, tells of namesakes, and sends the profile.
    pub(crate) async fn telling_stances<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut device_status, mut gap) = (self.device.device_status(), TELLING_GAP);
        let telling = async {
            let mut compared = None;
            loop {
                sleep(gap).await;
                let news = |now: &DeviceStatus| (now.chats, now.vault, now.state.is_caught_up());
                let seen = news(&device_status.borrow_and_update());
                let seen_titles = device_status.borrow().titles;
                let told = self.tell_stances().await.and(self.tell_wakeups().await);
                let told = told.and(self.offer_marks().await);
                let (is_caught_up, titles) =
                    (device_status.borrow().state.is_caught_up(), Some(seen_titles));
                let told = told.and(match compared == titles {
                    true => Ok(()),
                    false => async { self.tell_namesakes(&self.chat_infos().await?).await }.await,
                });
                compared = titles.filter(|_| told.is_ok());
                if told.is_err() || is_caught_up && self.send_profile().await.is_err() {
                    gap = MAX_TELLING_GAP.min(2 * gap);
                    continue;
                }
                gap = TELLING_GAP;
                if device_status.wait_for(|now| news(now) != seen).await.is_err() {
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = telling => never,
            never = Box::pin(self.keep_sending_receipts()) => never,
        }
    }

    /// Returns a turn once the index has every setting that was saved before it.
    pub(crate) async fn take_turn(&self) -> Result<u64, Error> {
        let turn = ask!(self.device, Command::StanceTurn, Reply::Count(it) => it).await?;
        match self.read_settings().await? {
            read if read.is_current => Ok(turn),
            read if read.is_held || self.are_settings_held().await? => Err(Error::Held),
            _ => Err(Error::NotCurrent),
        }
    }

    /// A thief can have the cluster mute or unmute someone with no setting to show for it. So after
    /// each removal, the cluster is told again of every account that it has a stance on.
    /// Returns whether it was told of any.
    pub(crate) async fn correct_stances(&self) -> Result<bool, Error> {
        let mut has_told = false;
        loop {
            let removed =
                match ask!(self.device, Command::CountRemoved, Reply::Count(it) => it).await {
                    Ok(0) | Err(Error::Removed { .. }) => return Ok(false),
                    removed => removed?,
                };
            let since = (ask_chat!(self.device, ChatCommand::Era => Era).await?, removed);
            let (mut row, checked) = Row::read::<Checked>(&self.device, CHECKED).await?;
            if checked.since == since && checked.is_done {
                return Ok(has_told);
            }
            let after = checked.after.filter(|_| checked.since == since);
            let list = Command::Acquaintances { after };
            let page = ask!(self.device, list, Reply::Stances(page) => page).await?;
            let page = Vec::from_iter(page.into_iter().map(|(account, _)| account));
            has_told |= !page.is_empty();
            self.tell_again(&page).await?;
            let checked = Checked { since, after: page.last().copied(), is_done: page.is_empty() };
            row.replace(&self.device, &checked, Vec::new()).await?;
        }
    }

    /// Where the shard differs from a setting that this device has told it, another device has
    /// changed that since. That holds unless a thief has been removed since the last check.
    pub(crate) async fn told_blocks(&self) -> Result<ToldBlocks, Error> {
        let hurried = self.device.with_timeout(self.device.timeout().min(STAND_IN_PATIENCE));
        let (mut all, mut after) = (BTreeSet::new(), None);
        loop {
            let list = Command::Acquaintances { after };
            let page = ask!(hurried, list, Reply::Stances(page) => page).await?;
            let Some(&(last, _)) = page.last() else { break };
            after = Some(last);
            all.extend(page.iter().filter(|(_, it)| *it == Stance::Blocked).map(|(who, _)| who));
        }
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        let removed = ask!(self.device, Command::CountRemoved, Reply::Count(it) => it).await?;
        let (_, told) = Row::read::<Told>(&self.device, TOLD).await?;
        let (_, checked) = Row::read::<Checked>(&self.device, CHECKED).await?;
        let is_checked = removed == 0 || checked.is_done && checked.since == (era, removed);
        let own = Told::all(era, self.me().await?.account, &*self.settings().await?).stances;
        let blocked = own.iter().filter(|(_, (it, _))| *it == Stance::Blocked).map(|(who, _)| *who);
        let mut doubted = &all ^ &blocked.collect();
        doubted
            .retain(|who| !is_checked || told.era != era || told.stances.get(who) != own.get(who));
        Ok(ToldBlocks { all: Arc::new(&all | &doubted), doubted })
    }

    async fn tell_again(&self, accounts: &[AccountId]) -> Result<(), Error> {
        if accounts.is_empty() {
            return Ok(());
        }
        let (turn, settings) = (self.take_turn().await?, self.settings().await?);
        let tell = |&account| Command::SetStance {
            account,
            stance: stance(settings.standing(&account)),
            turn,
        };
        self.tell_all(accounts.iter().map(tell).collect()).await
    }

    async fn tell_all(&self, news: Vec<Command>) -> Result<(), Error> {
        let calls = stream::iter(news).map(|command| self.device.call(command));
        calls.buffer_unordered(AT_ONCE).try_collect::<Vec<_>>().await.map(drop)
    }

    async fn sync_after_telling(&self) -> Result<(), Error> {
        match self.unless_withheld(self.device.call(Command::Sync)).await {
            // The cluster has been told. That some conversation is out of reach changes nothing.
            Ok(_) | Err(Error::Held | Error::NotCurrent | Error::Quarantined) => Ok(()),

            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests;
