//! Dormant accounts: the part of a population that the cluster stores, and that never connects during a run.
//!
//! They are made through the nodes' ordinary calls, with real keys and signatures, but by no device. That
//! takes no lasting memory and few connections. Afterwards real devices recover a sample of them.

pub mod circles;
mod founder;
mod line;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{BoxFuture, join_all, try_join_all};
use lanternpost_client::{AccountId, ChatId, Client, Options, SendStatus};
use lanternpost_wire::ClusterFile;

pub(crate) use self::founder::{Founder, RUN, Reader, Seating};
pub(crate) use self::line::Line;
use crate::fleet::Fleet;
use crate::record::Census;
use crate::schedule::{Chat, ChatKind, Schedule};
use crate::workload::Workload;
use crate::{ChatNo, User};

/// How many of a generator's accounts are recovered.
const SAMPLE: usize = 16;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// One generator's dormant accounts, once they are made.
#[derive(Default)]
pub struct Dormant {
    census: Census,
    sample: Vec<Expected>,
}

/// What a device that recovers an account must find.
struct Expected {
    account: AccountId,
    shares: Vec<String>,
    contacts: BTreeSet<ChatId>,
    titles: BTreeSet<String>,
}

/// What the names of some users, and the ids of their groups, follow from.
#[derive(Clone, Copy)]
pub(crate) struct Seed(pub u64);

impl Seed {
    pub fn name(self, user: User) -> String {
        format!("lab{:016x}d{user}", self.0)
    }

    pub fn nonce(self, chat: ChatNo) -> [u8; 16] {
        (u128::from(self.0) << 64 | u128::from(chat)).to_be_bytes()
    }
}

fn title(chat: usize) -> String {
    format!("dormant group {chat}")
}

/// Does `work` for each of `0..count`, over up to `lines` connections, and returns the results in order.
pub(crate) async fn on_lines<T: Send + 'static>(
    cluster: &Arc<ClusterFile>,
    lines: usize,
    count: usize,
    work: impl Fn(&mut Line, usize) -> BoxFuture<'_, Result<T>> + Clone + Send + 'static,
) -> Result<Vec<T>> {
    let next = Arc::new(AtomicUsize::new(0));
    let lines = (0..lines.min(count)).map(|_| {
        let (mut line, next, work) = (Line::new(cluster.clone()), next.clone(), work.clone());
        let task = tokio::spawn(async move {
            let mut done = Vec::new();
            while let nth = next.fetch_add(1, Ordering::Relaxed)
                && nth < count
            {
                done.push((nth, work(&mut line, nth).await?));
                if (nth + 1).is_multiple_of(10_000) {
                    tracing::info!("{} of {count} accounts", nth + 1);
                }
            }
            anyhow::Ok(done)
        });
        async { task.await? }
    });
    let mut done: Vec<_> = try_join_all(lines).await?.into_iter().flatten().collect();
    done.sort_unstable_by_key(|(nth, _)| *nth);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}

/// Makes the accounts and conversations of `plan`. Whatever of them exists already is left as it is.
async fn make(
    cluster: &Arc<ClusterFile>,
    lines: usize,
    seed: Seed,
    plan: Arc<Schedule>,
) -> Result<Arc<Vec<Founder>>> {
    let mut counts = vec![0; plan.users as usize];
    plan.devices.iter().for_each(|device| counts[device.user as usize] += 1);
    let counts = Arc::new(counts);
    let founders = on_lines(cluster, lines, counts.len(), move |line, user| {
        let (name, devices) = (seed.name(user as User), counts[user]);
        Box::pin(async move { Founder::enrol(line, &name, devices).await })
    });
    let founders = Arc::new(founders.await?);

    let mut by_opener = vec![Vec::new(); founders.len()];
    for (number, chat) in plan.chats.iter().enumerate() {
        by_opener[chat.users[0] as usize].push(number);
    }
    let (by_opener, all) = (Arc::new(by_opener), founders.clone());
    let opened = on_lines(cluster, lines, founders.len(), move |line, user| {
        let (all, by_opener, plan) = (all.clone(), by_opener.clone(), plan.clone());
        Box::pin(async move {
            for &number in &by_opener[user] {
                let Chat { kind, users } = &plan.chats[number];
                let members = || users.iter().map(|&it| &all[it as usize]);
                let title = (*kind == ChatKind::Group).then(|| title(number));
                let nonce = title.as_ref().map(|_| seed.nonce(number as ChatNo));
                let accounts = members().map(|it| it.account).collect();
                let readers: Vec<_> = members().map(Founder::reader).collect();
                let registered = all[user].register(line, accounts, nonce).await?;
                all[user].found(line, &registered, &readers, title.as_deref()).await?;
            }
            Ok(())
        })
    });
    opened.await.context("while opening conversations")?;
    Ok(founders)
}

impl Dormant {
    /// Makes this generator's share of the workload's dormant accounts, and their conversations with each other.
    pub async fn preload(
        workload: &Workload,
        cluster: &ClusterFile,
        fleet: &Fleet,
    ) -> Result<Self> {
        let Some(share) = workload.dormant_share(|user| fleet.owns(user)) else {
            return Ok(Self::default());
        };
        let (began, cluster) = (Instant::now(), Arc::new(cluster.clone()));
        let plan = Arc::new(Schedule::of(&share));
        let founders = make(&cluster, fleet.pace.lines, Seed(rand::random()), plan.clone()).await;
        let founders = founders.context("while making dormant accounts")?;
        let expect = |user| Expected::of(user, &founders, &plan.chats);
        let sample = (0..founders.len()).step_by(founders.len().div_ceil(SAMPLE));
        let sample = sample.map(expect).collect::<Result<_>>()?;
        let census = Census {
            accounts: plan.users.into(),
            devices: plan.devices.len() as u64,
            conversations: plan.chats.len() as u64,
            ..Census::default()
        };
        tracing::info!("dormant accounts and conversations made in {:.1?}", began.elapsed());
        Ok(Self { census, sample })
    }

    /// Has real devices recover each generator's sample. The first generator gets the sum of all.
    pub async fn examine(mut self, cluster: &ClusterFile, fleet: &mut Fleet) -> Result<Census> {
        for found in join_all(self.sample.iter().map(|expected| expected.recover(cluster))).await {
            self.census.sampled += 1;
            match found {
                Ok(()) => self.census.whole += 1,
                Err(error) => tracing::warn!("a dormant account is not whole: {error:#}"),
            }
        }
        Ok(fleet.gather(self.census).await?.into_iter().fold(Census::default(), Census::plus))
    }
}

impl Expected {
    fn of(user: usize, founders: &[Founder], chats: &[Chat]) -> Result<Self> {
        let Founder { account, ref recovery, .. } = founders[user];
        let shares = recovery.split(1, 1, &mut rand::rng())?;
        let (mut contacts, mut titles) = (BTreeSet::new(), BTreeSet::new());
        let is_own = |(_, chat): &(_, &Chat)| chat.users.contains(&(user as _));
        for (number, Chat { kind, users }) in chats.iter().enumerate().filter(is_own) {
            let account = |nth: usize| &founders[users[nth] as usize].account;
            match kind {
                ChatKind::Group => titles.insert(title(number)),
                _ => contacts.insert(ChatId::direct(account(0), account(1))),
            };
        }
        Ok(Self { account, shares, contacts, titles })
    }

    /// A group's title can be read only with its key, so that proves the seals and the journal too.
    async fn recover(&self, cluster: &ClusterFile) -> Result<()> {
        let client = Client::open(Options::memory(cluster.clone()), drop)?;
        let client = client.with_timeout(RECOVERY_TIMEOUT);
        let recovered = client.recover(self.shares.clone(), "lab").await?;
        ensure!(recovered.account == self.account, "its share leads to another account");
        client.sync().await?;
        let (groups, contacts): (Vec<_>, Vec<_>) =
            client.chats().await?.into_iter().partition(|chat| chat.group);
        let titles: BTreeSet<_> = groups.into_iter().map(|group| group.title).collect();
        ensure!(titles == self.titles, "it has the groups {titles:?}, not {:?}", self.titles);
        let contacts: BTreeSet<_> = contacts.into_iter().map(|contact| contact.chat).collect();
        ensure!(contacts == self.contacts, "it has {contacts:?}, not {:?}", self.contacts);
        for chat in contacts {
            let sent = client.send(chat.into(), "awake".into()).await?;
            ensure!(sent.status == SendStatus::Saved, "its message ended as {:?}", sent.status);
        }
        Ok(())
    }
}
