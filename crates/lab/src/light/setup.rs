//! Makes the light accounts and their conversations, and brings their devices up to date.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, ChatId, Request};
use rayon::prelude::*;
use tokio::task::spawn_blocking;

use super::LightCrowd;
use super::commons::{Accounts, Commons};
use super::device::{Device, Order};
use super::inbox::Known;
use crate::dormant::{Founder, Line, Seed, on_lines};
use crate::driver::{Stage, in_time};
use crate::schedule::{Chat, ChatKind};
use crate::wakeups::subscriptions;
use crate::{ChatNo, DeviceNo, User};

impl LightCrowd {
    /// Signs every user up, with all its devices. A circle's users exist, so their keys are only worked out.
    pub async fn enrol(&self) -> Result<(Vec<(User, AccountId)>, Arc<Accounts>)> {
        let schedule = &self.stage.schedule;
        let name = |user| match schedule.circle_of(user) {
            Some((circle, place)) => Seed(schedule.circles[circle as usize].0).name(place),
            None => self.stage.name(user),
        };
        let plans = self.people.iter().map(|(&user, devices)| (name(user), devices.len()));
        let plans = Arc::new(Vec::from_iter(plans));
        let founders: Vec<_> = if schedule.circles.is_empty() {
            let enrolled =
                on_lines(&self.cluster, self.pace.lines, plans.len(), move |line, nth| {
                    let (name, devices) = plans[nth].clone();
                    Box::pin(async move { Founder::enrol(line, &name, devices).await })
                });
            enrolled.await?
        } else {
            let derive =
                |(name, devices): &(String, _)| Ok(Founder::write_journal(name, *devices)?.0);
            spawn_blocking(move || plans.par_iter().map(derive).collect::<Result<_>>()).await??
        };
        let ids = self.people.keys().copied().zip(founders.iter().map(|it| it.account)).collect();
        let founders = HashMap::from_iter(founders.into_iter().map(|it| (it.account, it)));
        Ok((ids, Arc::new(Accounts::new(founders))))
    }

    /// The id of a conversation that its circle has already. One with a real member is made anew.
    fn existing(&self, chat: ChatNo) -> Option<ChatId> {
        let (stage, Chat { kind, users }) =
            (&self.stage, &self.stage.schedule.chats[chat as usize]);
        let (circle, _) = stage.schedule.circle_of(users[0])?;
        let (seed, first) = stage.schedule.circles[circle as usize];
        users.iter().all(|&user| self.plays(user)).then(|| match kind {
            ChatKind::Group => {
                ChatId::group(&stage.account(users[0]), &Seed(seed).nonce(chat - first))
            }
            _ => ChatId::direct(&stage.account(users[0]), &stage.account(users[1])),
        })
    }

    /// Founds the conversations whose first member is light.
    pub async fn open_chats(&self, accounts: &Arc<Accounts>) -> Result<Vec<(ChatNo, ChatId)>> {
        let (mut by_opener, mut ids) = (BTreeMap::<User, Vec<ChatNo>>::new(), Vec::new());
        for (chat, planned) in (0..).zip(&self.stage.schedule.chats) {
            match self.existing(chat) {
                Some(id) => ids.push((chat, id)),
                None if self.plays(planned.users[0]) => {
                    by_opener.entry(planned.users[0]).or_default().push(chat);
                }
                None => {}
            }
        }
        self.bridge(accounts, &ids).await?;
        let lists = Arc::new(Vec::from_iter(by_opener.into_values()));
        let (stage, accounts) = (self.stage.clone(), accounts.clone());
        let opened = on_lines(&self.cluster, self.pace.lines, lists.len(), move |line, nth| {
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
        ids.extend(opened.into_iter().flatten());
        Ok(ids)
    }

    /// Has a member accept each conversation, and `share` of the users subscribe on their first devices.
    pub async fn subscribe(&self, service: SocketAddr, share: f64) -> Result<HashSet<DeviceNo>> {
        let (mut calls, subscription) = (BTreeMap::<User, Vec<_>>::new(), subscriptions(service));
        for (chat, planned) in (0..).zip(&self.stage.schedule.chats) {
            for &user in planned.users.iter().skip(1).filter(|it| self.plays(**it)).take(1) {
                calls.entry(user).or_default().push(Request::Accept(self.stage.chat(chat)));
            }
        }
        let mut subscribed = HashSet::new();
        for (&user, devices) in self.people.iter().filter(|_| rand::random_bool(share)) {
            subscribed.insert(devices[0]);
            calls.entry(user).or_default().push(Request::Subscribe(Some(subscription(devices[0]))));
        }
        let (calls, commons) = (Arc::new(Vec::from_iter(calls)), self.commons().clone());
        on_lines(&self.cluster, self.pace.lines, calls.len(), move |line, nth| {
            let ((user, calls), commons) = (calls[nth].clone(), commons.clone());
            Box::pin(async move {
                let me = &commons.ledger.accounts.light[&commons.ledger.stage.account(user)];
                for call in calls {
                    line.call(me.caller(), call).await?;
                }
                Ok(())
            })
        })
        .await?;
        Ok(subscribed)
    }

    /// One device of each account connects, and all start from what that one has read.
    pub async fn bring_up(&self, accounts: Arc<Accounts>) -> Result<()> {
        let commons = Commons::new(self.stage.clone(), accounts, &self.options, self.shaping)?;
        let commons = self.commons.get_or_init(|| Arc::new(commons));
        let people = stream::iter(&self.people);
        let work = people.map(Ok).try_for_each_concurrent(
            self.pace.at_once,
            |(&user, devices)| async move {
                let slots = devices.iter().enumerate();
                let slots = slots.filter_map(|(nth, it)| Some((nth, *it, self.slots.get(it)?)));
                let Some((nth, number, slot)) = slots.clone().next() else { return Ok(()) };
                slot.put(Device::new(number, user, nth, Known::default()));
                in_time(slot.wait(commons, Order::Sync)).await?;
                let mut first = slot.take(commons).await;
                let mut chains = std::mem::take(&mut first.known.chains);
                let me = &commons.ledger.accounts.light[&self.stage.account(user)];
                for (nth, number, slot) in slots {
                    let mut device = Device::new(number, user, nth, first.known.clone());
                    device.log.shows.clone_from(&first.log.shows);
                    device.log.evidence.clone_from(&first.log.evidence);
                    let own = chains.extract_if(.., |((_, device), _)| *device == me.device(nth));
                    device.outbox.tips = own.map(|((chat, _), tip)| (chat, tip)).collect();
                    slot.put(device);
                }
                Ok(())
            },
        );
        work.await
    }
}

async fn found(line: &mut Line, stage: &Stage, all: &Accounts, chat: ChatNo) -> Result<ChatId> {
    let planned = &stage.schedule.chats[chat as usize];
    let members: Vec<_> = planned.users.iter().map(|&user| stage.account(user)).collect();
    let founder = &all.light[&members[0]];
    let is_group = matches!(planned.kind, ChatKind::Group | ChatKind::HotGroup);
    let registered = founder.register(line, members, is_group.then(rand::random)).await?;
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
