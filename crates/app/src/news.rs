//! Telling, once per home, of changes that other devices made and of proposals that wait.
//!
//! A line is recorded as told only once it has been printed. A kill in between repeats it.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Reply, Signer};
use lanternpost_identity::{FactId, ProposalId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::device::ask;
use crate::index::Row;
use crate::turn::Turn;
use crate::{App, Event, Out};

const RETRY_GAP: Duration = Duration::from_secs(1);
/// Long enough for the device to give up on the cluster, and answer from what it holds.
const LEAST_TIMEOUT: Duration = Duration::from_secs(3);

/// The account's changes and proposals that some `sync` or `watch` has shown.
#[derive(Default, Serialize, Deserialize)]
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

impl News<'_> {
    /// Tells all there is. False if it is another reader's turn.
    pub(crate) async fn tell(&self) -> Result<bool, Error> {
        loop {
            let telling = async {
                self.tell_changes().await?;
                self.tell_proposals().await
            };
            match self.app.in_turn("news.lock", telling).await? {
                Turn::Done(()) => return Ok(true),
                Turn::Taken => return Ok(false),
                Turn::GivenUp => {}
            }
        }
    }

    /// Tells again at each change of the account, and after each failure, until it is done.
    /// `told_at` is the pulse's `account` up to which all has been told.
    pub(crate) async fn keep_telling(&self, mut told_at: Option<u64>) {
        let mut pulse = self.app.device.pulse();
        loop {
            let changed = async {
                pulse.wait_for(|now| Some(now.account) != told_at).await.map(|now| now.account)
            };
            let Some(Ok(account)) = self.done.run_until_cancelled(changed).await else { return };
            told_at = (self.tell().await == Ok(true)).then_some(account);
            if told_at.is_none() {
                self.done.run_until_cancelled(sleep(RETRY_GAP)).await;
            }
        }
    }

    async fn tell_changes(&self) -> Result<(), Error> {
        let (device, me) = (&self.app.device, self.app.me().await?.device);
        let patient = device.with_timeout(device.timeout().max(LEAST_TIMEOUT));
        let notices = self.wait(ask!(patient, Ask::Notices, Reply::Notices(all) => all)).await?;
        let notices = self.app.relabel(notices).await?;
        let joined = notices
            .iter()
            .rposition(|it| matches!(it.change, ChangeInfo::Add { device, .. } if device == me));
        let all = notices.into_iter().enumerate().map(|(at, it)| {
            let is_news = Some(at) > joined
                && it.approved_by != [Signer::Device(me)]
                && !matches!(it.change, ChangeInfo::Created(_));
            (it.fact, is_news.then(|| it.into()))
        });
        self.print(all.collect(), |told| &mut told.facts).await
    }

    async fn tell_proposals(&self) -> Result<(), Error> {
        let (device, me) = (&self.app.device, self.app.me().await?.device);
        let all = self.wait(ask!(device, Ask::Proposals, Reply::Proposals(all) => all)).await?;
        let all = all.into_iter().map(|it| {
            (it.proposal, (!it.signed_by.contains(&me)).then(|| Event::Proposal(it.into())))
        });
        self.print(all.collect(), |told| &mut told.proposals).await
    }

    /// Prints those of `all` that are not in the `list` yet, and leaves in it only those of `all`.
    async fn print<Id: Ord>(
        &self,
        all: Vec<(Id, Option<Event>)>,
        list: fn(&mut Told) -> &mut BTreeSet<Id>,
    ) -> Result<(), Error> {
        let (mut row, mut told) = Row::read::<Told>(&self.app.device, b"told").await?;
        let before = std::mem::take(list(&mut told));
        let (mut printed, mut has_told) = (Ok(()), false);
        for (id, event) in all {
            if let Some(event) = event.filter(|_| !before.contains(&id)) {
                if printed.is_ok() {
                    printed = self.out.deliver(vec![(event.into(), None)]).await;
                }
                if printed.is_err() {
                    continue;
                }
                has_told = true;
            }
            list(&mut told).insert(id);
        }
        if has_told {
            row.replace(&self.app.device, &told, Vec::new()).await?;
        }
        printed
    }

    async fn wait<T>(&self, answer: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.done.run_until_cancelled(answer).await.unwrap_or(Err(Error::Closed))
    }
}
