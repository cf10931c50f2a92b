//! Makes the light accounts and their conversations, and brings their devices up to date.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, ChatId, ClusterFile, Request};

use super::commons::{Accounts, Commons};
use super::device::{Device, Order};
use super::{AT_ONCE, LightCrowd};
use crate::dormant::{Founder, Line, on_lines};
use crate::driver::{Stage, in_time};
use crate::schedule::ChatKind;
use crate::{ChatNo, User};

impl LightCrowd {
    fn cluster(&self) -> Result<Arc<ClusterFile>> {
        self.options.cluster.clone().map(Arc::new).context("a device needs a cluster")
    }

    /// Signs every user up, with all its devices.
    pub async fn enrol(&self) -> Result<(Vec<(User, AccountId)>, Arc<Accounts>)> {
        let plans = self.people.iter().map(|(&user, devices)| (user, devices.len()));
        let (plans, stage) = (Arc::new(Vec::from_iter(plans)), self.stage.clone());
        let founders = on_lines(&self.cluster()?, plans.len(), move |line, nth| {
            let (name, devices) = (stage.name(plans[nth].0), plans[nth].1);
            Box::pin(async move { Founder::enrol(line, &name, devices).await })
        })
        .await?;
        let ids = self.people.keys().copied().zip(founders.iter().map(|it| it.account)).collect();
        let founders = HashMap::from_iter(founders.into_iter().map(|it| (it.account, it)));
        Ok((ids, Arc::new(Accounts::new(founders))))
    }

    /// Founds the conversations whose first member is light.
    pub async fn open_chats(&self, accounts: &Arc<Accounts>) -> Result<Vec<(ChatNo, ChatId)>> {
        let mut by_opener = BTreeMap::<User, Vec<ChatNo>>::new();
        for (chat, planned) in (0..).zip(&self.stage.schedule.chats) {
            if self.people.contains_key(&planned.users[0]) {
                by_opener.entry(planned.users[0]).or_default().push(chat);
            }
        }
        let lists = Arc::new(Vec::from_iter(by_opener.into_values()));
        let (stage, accounts) = (self.stage.clone(), accounts.clone());
        let opened = on_lines(&self.cluster()?, lists.len(), move |line, nth| {
            let (stage, accounts, lists) = (stage.clone(), accounts.clone(), lists.clone());
            Box::pin(async move {
                let mut ids = Vec::new();
                for &chat in &lists[nth] {
                    ids.push((chat, found(line, &stage, &accounts, chat).await?));
                }
                Ok(ids)
            })
        })
        .await?;
        Ok(opened.concat())
    }

    /// Each device connects once. An account's later ones start from a copy of what the first has read.
    pub async fn bring_up(&self, accounts: Arc<Accounts>) -> Result<()> {
        let commons = Commons::new(self.stage.clone(), accounts, &self.options, self.shaping)?;
        let commons = self.commons.get_or_init(|| Arc::new(commons));
        let people = stream::iter(&self.people);
        let work = people.map(Ok).try_for_each_concurrent(AT_ONCE, |(&user, devices)| async move {
            let mut known = Default::default();
            for (nth, number) in devices.iter().enumerate() {
                let Some(slot) = self.slots.get(number) else { continue };
                slot.put(Device::new(*number, user, nth, known));
                in_time(slot.wait(commons, Order::Sync)).await?;
                let device = slot.take(commons).await;
                known = device.known.clone();
                slot.put(device);
            }
            Ok(())
        });
        work.await
    }
}

async fn found(line: &mut Line, stage: &Stage, all: &Accounts, chat: ChatNo) -> Result<ChatId> {
    let planned = &stage.schedule.chats[chat as usize];
    let members: Vec<_> = planned.users.iter().map(|&user| stage.account(user)).collect();
    let founder = &all.light[&members[0]];
    let is_group = matches!(planned.kind, ChatKind::Group | ChatKind::HotGroup);
    let registered = founder.register(line, members, is_group).await?;
    let mut readers = Vec::new();
    for &seat in &registered.seats {
        let mut after = 0;
        readers.push(loop {
            if let Some(reader) = all.reader(seat) {
                break reader;
            }
            let request = Request::Facts { account: seat.account, after };
            let Answer::Facts(page) = line.call(founder.caller(), request).await? else {
                bail!("a call for facts had another answer");
            };
            all.learn(seat.account, &page);
            after = page.next;
        });
    }
    let title = is_group.then(|| format!("group {chat}"));
    founder.found(line, &registered, &readers, title.as_deref()).await?;
    Ok(registered.chat)
}
