//! Undoing a theft. Its owner says when that was, since a thief's acts look like her own.
//!
//! One [report](crate::index::Thefts) has every device skip the thief's settings once it is out. What
//! others have been told is left to the device that asked: groups, the profile and the cluster's lists.

use std::collections::BTreeMap;

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Reply};
use lanternpost_identity::DeviceId;
use lanternpost_platform::timeout;

use super::acts::Acts;
use super::approved::Approved;
use super::orders::{Order, Orders, Stage};
use super::{LABELS_WAIT, now_ms};
use crate::device::ask;
use crate::held::despite_held;
use crate::index::Settings;
use crate::note::{Flag, Setting, Tail};
use crate::stances::voided_acceptances;
use crate::{App, Event, Out};

/// The undoings of one home.
#[derive(Clone, Copy)]
pub(crate) struct Undoings<'a> {
    pub app: &'a App,
    pub out: &'a Out,
}

/// What has come of the removal of a device.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// It is a member, and no removal of it is known to wait.
    Spared,
    Pending,
    Out,
}

impl Undoings<'_> {
    /// Comes before the removal is asked for, so that the order outlasts the command. Without `hours` it
    /// only ends what an earlier removal of these devices has left. Returns the orders as they were.
    pub(super) async fn order(
        self,
        devices: &[DeviceId],
        hours: Option<u32>,
    ) -> Result<Orders, Error> {
        self.forget_spared().await;
        let (device, now_ms) = (&self.app.device, now_ms());
        let departures = ask!(device, Ask::Departures, Reply::Departures(all) => all).await;
        let is_member = |id| !departures.as_ref().is_ok_and(|all| all.contains_key(id));
        let stage = Stage::Asking { until_ms: now_ms + 3 * device.timeout().as_millis() as u64 };
        let earlier = Orders::read(device).await?;
        let place = |all: &mut Orders| {
            for id in devices {
                match hours {
                    Some(hours) => all.place(*id, is_member(id), Order::new(now_ms, hours, stage)),
                    None if is_member(id) => all.0.retain(|other, it| {
                        other != id
                            || it.was_pending && it.stage != Stage::Over
                            || it.is_resumed_at(now_ms)
                    }),
                    // The list that follows leads to the question of how many hours ago the theft was.
                    None => all.0.retain(|other, it| other != id || it.stage != Stage::Over),
                }
            }
        };
        Orders::change(device, place).await.map(|()| earlier)
    }

    /// Follows a request for the removal that has had no effect.
    pub(super) async fn put_back(self, devices: &[DeviceId], earlier: Orders) -> Result<(), Error> {
        let put_back = |all: &mut Orders| {
            all.0.retain(|id, _| !devices.contains(id));
            all.0.extend(earlier.0.iter().filter(|it| devices.contains(it.0)));
        };
        Orders::change(&self.app.device, put_back).await
    }

    pub(super) async fn edit(
        self,
        devices: &[DeviceId],
        edit: impl Fn(&mut Order),
    ) -> Result<(), Error> {
        let edit = |all: &mut Orders| {
            all.0.iter_mut().filter(|it| devices.contains(it.0)).for_each(|it| edit(it.1));
        };
        Orders::change(&self.app.device, edit).await
    }

    /// The orders, with the cluster's dates if the device has heard its time.
    pub(super) async fn dated(self) -> Result<Orders, Error> {
        let orders = Orders::read(&self.app.device).await?;
        if orders.0.values().all(|it| it.dated_ms.is_some()) {
            return Ok(orders);
        }
        if let Some(cluster_ms) = self.app.cluster_ms().await? {
            let own_ms = now_ms();
            Orders::change(&self.app.device, |all| all.date(own_ms, cluster_ms)).await?;
        }
        Orders::read(&self.app.device).await
    }

    /// Tells the account's devices of the thefts of `devices`, which have been ordered here.
    pub(super) async fn report(self, devices: &[DeviceId]) -> Result<(), Error> {
        self.app.read_settings().await?;
        for (device, order) in self.dated().await?.0 {
            if devices.contains(&device) {
                self.tell(device, Some(order.since_ms().ok_or(Error::NotCurrent)?)).await?;
                self.advance(device, order, Some(Order { stage: Stage::Reported, ..order }))
                    .await?;
            }
        }
        Ok(())
    }

    /// Does the rest, once the thefts of `devices` are reported and their removal is confirmed.
    pub(super) async fn finish(self, devices: &[DeviceId]) -> Result<(), Error> {
        let app = self.app;
        despite_held(app.catch_up(self.out).await)?;
        if Box::pin(self.report_approved(devices)).await? {
            despite_held(Box::pin(app.catch_up(self.out)).await)?;
        }
        let is_current = app.read_settings().await?.is_current;
        let settings = app.settings().await?;
        let stolen = devices.iter().filter_map(|it| Some((*it, settings.thefts.since_ms(it)?)));
        let acts = Acts { app, stolen: stolen.collect(), are_reported: true };
        // An accomplice goes at once, whatever holds the settings back.
        let mended = acts.reverse_in_groups(&settings.thefts, is_current).await?;
        if !is_current {
            return Err(app.why_settings_lag().await?);
        }

        let restated = differences(settings.unfiltered(), &settings);
        if restated.iter().any(|it| matches!(it, Setting::DisplayName(_) | Setting::Picture(_))) {
            app.change_profile(Vec::new()).await?;
        }
        for setting in restated {
            app.tell_self(app.versioned(setting).await?.with_tail(&Tail::Restated)).await?;
        }
        // This device may never have told the cluster of them, and so would not take them back.
        for chat in voided_acceptances(&settings) {
            app.device.call(Ask::Unaccept(chat)).await?;
        }
        app.tell_stances().await?;
        app.tell_mutes().await?;
        acts.list(Some(&mended), true, self.out).await?;
        self.edit(devices, |it| it.stage = Stage::Over).await
    }

    /// Reports the devices that the thief of `devices` linked, and that are out. False if it had no news.
    async fn report_approved(self, devices: &[DeviceId]) -> Result<bool, Error> {
        self.app.read_settings().await?;
        let thefts = self.app.settings().await?.thefts.clone();
        let stolen = Vec::from_iter(thefts.all().filter(|it| devices.contains(&it.0)));
        let mut all = Approved::by(self.app, &stolen, Ask::DatedLinks).await?;
        all.retain(|it| {
            it.is_thiefs && thefts.since_ms(&it.device).is_none_or(|ms| ms > it.through.1)
        });
        for it in &all {
            self.tell(it.device, Some(it.through.1)).await?;
        }
        Ok(!all.is_empty())
    }

    pub(crate) async fn are_awaited(self) -> Result<bool, Error> {
        Ok(Orders::read(&self.app.device).await?.open().next().is_some())
    }

    /// Whether a command has only just given an order, and so is likely to see it through itself.
    pub(crate) async fn are_just_ordered(self) -> bool {
        let orders = Orders::read(&self.app.device).await;
        orders.is_ok_and(|all| all.open().any(|(_, it)| it.is_asking()))
    }

    /// Takes each order as far as it can go. Returns whether it has undone anything.
    pub(crate) async fn carry_on(self) -> Result<bool, Error> {
        let (device, mut due) = (&self.app.device, Vec::new());
        for (id, order, fate) in self.review().await? {
            if order.stage != Stage::Reported {
                self.report(&[id]).await?;
            }
            due.extend((fate == Fate::Out).then_some(id));
        }
        let confirm = || ask!(device, Ask::ConfirmRemovals, Reply::Change(it) => it);
        if due.is_empty() {
            return Ok(false);
        }
        if !confirm().await?.is_confirmed() {
            return Err(Error::Unavailable("its removal is not confirmed yet".into()));
        }
        Box::pin(self.finish(&due)).await?;
        let settings = self.app.settings().await?;
        for id in due {
            match settings.thefts.since_ms(&id) {
                Some(_) => self.warn(id, "are now undone").await?,
                None => self.warn(id, CALLED_OFF).await?,
            }
        }
        Ok(true)
    }

    /// Comes before a vote, so that retiring a device which was spared undoes nothing.
    pub(crate) async fn forget_spared(self) {
        timeout(LABELS_WAIT, Box::pin(self.review())).await.ok();
    }

    /// Whoever ends a removal withdraws the report too, since its author may not hear of that in time.
    pub(crate) async fn withdraw_declined(self) -> Result<(), Error> {
        self.forget_spared().await;
        self.app.read_settings().await?;
        let settings = self.app.settings().await?;
        let fates = self.fates().await?.unwrap_or_default();
        for (id, _) in fates.into_iter().filter(|it| it.1 == Fate::Spared) {
            if settings.reports.name(id) {
                self.tell(id, None).await?;
            }
        }
        Ok(())
    }

    /// Calls off the orders whose removal has ended in nothing, and returns those that can go on.
    async fn review(self) -> Result<Vec<(DeviceId, Order, Fate)>, Error> {
        let (orders, mut live) = (self.dated().await?, Vec::new());
        if orders.open().next().is_none() {
            return Ok(live);
        }
        let Some(fates) = self.fates().await? else { return Ok(live) };
        for (id, order) in orders.open() {
            let fate = fates.get(&id).copied().unwrap_or(Fate::Out);
            if fate == Fate::Pending {
                self.advance(id, order, Some(Order { was_pending: true, ..order })).await?;
            }
            if fate != Fate::Spared {
                // Nothing tells a killed command from one that runs, and two undoings at once are safe.
                live.extend((fate == Fate::Out || !order.is_asking()).then_some((id, order, fate)));
                continue;
            }
            // A request that had no answer may be waiting for the ledger, where no list shows it. Later
            // than that, its order must not lie in wait for a removal that meant no undoing.
            if !order.is_asking() && (order.was_pending || !order.is_resumed_at(now_ms())) {
                self.app.read_settings().await?;
                self.tell(id, None).await?;
                self.warn(id, CALLED_OFF).await?;
                self.advance(id, order, None).await?;
            }
        }
        Ok(live)
    }

    /// Those of the members. `None` unless the cluster has just vouched for them.
    async fn fates(self) -> Result<Option<BTreeMap<DeviceId, Fate>>, Error> {
        let device = &self.app.device;
        // In this order, a removal that moves on meanwhile shows in one of the three.
        let unwritten = ask!(device, Ask::LocalStatus, Reply::Status(it) => it.unwritten).await?;
        let waiting = ask!(device, Ask::Proposals, Reply::Proposals(all) => all).await?;
        self.app.devices().await?;
        let status = ask!(device, Ask::LocalStatus, Reply::Status(it) => it).await?;
        let fate = |id: DeviceId| {
            let mut changes = waiting.iter().map(|it| &it.change);
            let waits =
                changes.any(|it| matches!(it, ChangeInfo::Remove(all) if all.contains(&id)));
            (id, if waits || unwritten.contains(&id) { Fate::Pending } else { Fate::Spared })
        };
        let is_sure = !status.removed && status.account_current;
        Ok(is_sure.then(|| status.members.into_iter().map(fate).collect()))
    }

    async fn tell(self, device: DeviceId, since_ms: Option<u64>) -> Result<(), Error> {
        let note = self.app.versioned(Setting::Theft { device, since_ms }).await?;
        self.app.tell_self(note.skippable()).await
    }

    async fn advance(self, id: DeviceId, seen: Order, next: Option<Order>) -> Result<(), Error> {
        Orders::change(&self.app.device, |all| all.advance(id, seen, next)).await
    }

    async fn warn(self, id: DeviceId, fate: &str) -> Result<(), Error> {
        let message = format!("the latest settings of device {id:.8} {fate}");
        self.out.emit(Event::Warning { message }).await
    }
}

const CALLED_OFF: &str = "will not be undone, since its removal was called off; if it was stolen, run `device remove` with --undo-hours again";

/// The settings that lead from one fold to another, as far as settings can.
pub(super) fn differences(now: &Settings, wanted: &Settings) -> Vec<Setting> {
    let mut all = Vec::new();
    for (&account, person) in BTreeMap::from_iter(now.people.iter().chain(&wanted.people)) {
        let (name, standing) = (person.name.clone(), wanted.standing(&account));
        let is_renamed = now.people.get(&account).is_some_and(|it| it.name != name);
        if is_renamed || now.standing(&account) != standing {
            all.push(Setting::Person { account, name, standing });
        }
    }
    for flag in [Flag::Muted, Flag::Pinned, Flag::Archived, Flag::NoReceipts, Flag::NoTyping] {
        for chat in BTreeMap::from_iter(now.flagged(flag).chain(wanted.flagged(flag))).into_keys() {
            let (now_ms, wanted_ms) = (now.flagged_ms(flag, chat), wanted.flagged_ms(flag, chat));
            // Archiving anew would hide what has come since the first time.
            let is_on = wanted_ms.is_some() && (flag != Flag::Archived || wanted_ms == now_ms);
            all.extend((is_on != now_ms.is_some()).then_some(Setting::Flag { flag, chat, is_on }));
        }
    }
    let (name, picture) = (&wanted.display_name.1, &wanted.picture.1);
    all.extend((now.display_name.1 != *name).then(|| Setting::DisplayName(name.clone())));
    all.extend((now.picture.1 != *picture).then(|| Setting::Picture(picture.clone())));
    all
}
