//! Telling, once per home, of changes that other devices made and of proposals that wait.
//!
//! A line is recorded as told only once it has been printed. A kill in between repeats it.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Notice, ProposalInfo, Reply, Signer};
use lanternpost_identity::{FactId, ProposalId};
use lanternpost_platform::sleep;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::device::ask;
use crate::index::Row;
use crate::turn::Turn;
use crate::{App, Event, Out};

const TOLD: &[u8] = b"told";
/// More than the device lists at once.
const MOST_KEPT: usize = 1_000;
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Long enough for the device to give up on the cluster, and answer from what it holds.
const LEAST_TIMEOUT: Duration = Duration::from_secs(3);

/// The account's changes and proposals that some `sync` or `watch` has shown.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Told {
    facts: BTreeSet<FactId>,
    proposals: BTreeSet<ProposalId>,
}

pub(crate) struct News<'a> {
    pub app: &'a App,
    pub out: &'a Out,
    /// Ends any wait for the cluster.
    pub done: CancellationToken,
}

impl App {
    /// A proposal that is made again has the same id, and is news again once the user has seen it end.
    pub(crate) async fn note_ended_proposals(
        &self,
        has_ended: impl Fn(&ProposalId) -> bool,
    ) -> Result<(), Error> {
        let forget = |told: &mut Told| {
            told.proposals.retain(|id| !has_ended(id));
            Ok(())
        };
        Row::update(&self.device, TOLD, forget).await
    }
}

impl News<'_> {
    /// Tells all there is. False if it is another reader's turn.
    pub(crate) async fn tell(&self) -> Result<bool, Error> {
        loop {
            let telling = async {
                // Side by side, which saves a round trip unless a change has made the answer old.
                let asking = async { Ok(self.proposals().await) };
                let (has_changed, proposals) = tokio::try_join!(self.tell_changes(), asking)?;
                let proposals = if has_changed { self.proposals().await } else { proposals };
                self.tell_proposals(proposals?).await
            };
            match self.app.in_turn("news.lock", telling).await? {
                Turn::Done(()) => return Ok(true),
                Turn::Taken => return Ok(false),
                Turn::GivenUp => {}
            }
        }
    }

    /// Tells again at each change of the account, and after each failure, until it is done.
    /// `told_at` is the device status's `account` up to which all has been told.
    pub(crate) async fn keep_telling(&self, mut told_at: Option<u64>) {
        let mut device_status = self.app.device.device_status();
        loop {
            let changed = async {
                device_status
                    .wait_for(|now| Some(now.account) != told_at)
                    .await
                    .map(|now| now.account)
            };
            let Some(Ok(account)) = self.done.run_until_cancelled(changed).await else { return };
            told_at = (self.tell().await == Ok(true)).then_some(account);
            if told_at.is_none() {
                self.done.run_until_cancelled(sleep(RETRY_GAP)).await;
            }
        }
    }

    /// Says whether there were any.
    async fn tell_changes(&self) -> Result<bool, Error> {
        let (device, me) = (&self.app.device, self.app.me().await?.device);
        let patient = device.with_timeout(device.timeout().max(LEAST_TIMEOUT));
        let latest = self.wait(ask!(patient, Ask::Notices, Reply::Notices(all) => all)).await?;
        let (_, told) = Row::read::<Told>(device, TOLD).await?;
        let is_joining =
            |it: &Notice| matches!(it.change, ChangeInfo::Add { device, .. } if device == me);
        let is_old = |it: &Notice| is_joining(it) || told.facts.contains(&it.fact);
        // The device lists a page at a time. Go back to what has been told, however far that is.
        let mut has_met_old = latest.iter().any(is_old);
        let mut pages = vec![latest];
        while let Some(first) = pages.last().and_then(|it| it.first()).filter(|_| !has_met_old) {
            let before = Ask::NoticesBefore(first.fact);
            let mut page = self.wait(ask!(device, before, Reply::Notices(all) => all)).await?;
            let first_old = page.iter().position(is_old);
            has_met_old = first_old.is_some();
            pages.push(page.split_off(first_old.unwrap_or(0)));
        }
        let notices: Vec<_> = pages.into_iter().rev().flatten().collect();
        let joined = notices.iter().rposition(is_joining);
        let is_news = |at, it: &Notice| {
            Some(at) > joined
                && it.approved_by != [Signer::Device(me)]
                && !matches!(it.change, ChangeInfo::Created(_))
        };
        let all = self.app.relabel(notices).await?.into_iter().enumerate();
        let all = all.map(|(at, it)| (it.fact, is_news(at, &it).then(|| it.into())));
        self.print(all.collect(), |told| &mut told.facts).await
    }

    async fn proposals(&self) -> Result<Vec<ProposalInfo>, Error> {
        self.wait(self.app.proposals()).await
    }

    async fn tell_proposals(&self, mut all: Vec<ProposalInfo>) -> Result<(), Error> {
        let me = self.app.me().await?.device;
        // If one of these lacks this device's signature later, it has been made again.
        all.retain(|it| !it.signed_by.contains(&me));
        self.app.note_ended_proposals(|id| all.iter().all(|it| it.proposal != *id)).await?;
        let all = all.into_iter().map(|it| (it.proposal, Some(Event::Proposal(it.into()))));
        self.print(all.collect(), |told| &mut told.proposals).await.map(drop)
    }

    /// Prints those of `all` that are not in the `list` yet, and leaves in it only the last of `all`.
    /// After a line that can't be printed, the list gains nothing more. Says whether it has grown.
    async fn print<Id: Ord>(
        &self,
        all: Vec<(Id, Option<Event>)>,
        list: fn(&mut Told) -> &mut BTreeSet<Id>,
    ) -> Result<bool, Error> {
        let (mut row, mut told) = Row::read::<Told>(&self.app.device, TOLD).await?;
        let before = std::mem::take(list(&mut told));
        let (mut printed, mut has_grown, mut kept) = (Ok(()), false, Vec::new());
        for (id, event) in all {
            if !before.contains(&id) {
                if let Some(event) = event.filter(|_| printed.is_ok()) {
                    printed = self.out.deliver(vec![(event.into(), None)]).await;
                }
                if printed.is_err() {
                    continue;
                }
                has_grown = true;
            }
            kept.push(id);
        }
        if has_grown {
            list(&mut told).extend(kept.into_iter().rev().take(MOST_KEPT));
            row.replace(&self.app.device, &told, Vec::new()).await?;
        }
        printed.map(|()| has_grown)
    }

    async fn wait<T>(&self, answer: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.done.run_until_cancelled(answer).await.unwrap_or(Err(Error::Closed))
    }
}

#[cfg(test)]
mod tests;
