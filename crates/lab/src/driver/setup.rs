//! Setup: accounts, devices, conversations and the sleepers' backlogs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternpost_client::{ChatId, Shaping};

use super::Crowd;
use super::operate::{catch_up, persist};
use crate::fleet::Fleet;
use crate::record::Arrival;
use crate::schedule::{Add, Backlog, ChatKind, Message, Start};
use crate::{ChatNo, DeviceNo, MessageNo, NEVER, User};

/// How many users or devices are worked on at once.
const AT_ONCE: usize = 128;
/// How long setup may spend on one user, device or round of a backlog.
const ITEM_TIMEOUT: Duration = Duration::from_secs(300);
/// How much of the backlogs' text one generator has on its way at once.
const UNSAVED_BYTES: u32 = 16 << 20;

impl Crowd {
    /// Runs `work` on each item, [`AT_ONCE`] at a time, and returns the results in any order.
    pub(super) async fn each<I, T, F>(
        self: &Arc<Self>,
        items: Vec<I>,
        work: impl Fn(Arc<Self>, I) -> F,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let tasks = stream::iter(items).map(|item| {
            let task = tokio::spawn(tokio::time::timeout(ITEM_TIMEOUT, work(self.clone(), item)));
            async { task.await?.with_context(no_progress) }
        });
        tasks.buffer_unordered(AT_ONCE).try_collect().await
    }

    /// This generator's devices that start the run in one of these states.
    fn starting(&self, states: &[Start]) -> Vec<DeviceNo> {
        let starts = |device: &DeviceNo| {
            states.contains(&self.stage.schedule.devices[*device as usize].start)
        };
        self.puppets.keys().copied().filter(starts).collect()
    }

    /// Makes all that exists when the first phase begins.
    pub async fn set_up(self: &Arc<Self>, fleet: &mut Fleet) -> Result<()> {
        self.make(fleet).await?;
        fleet.barrier().await?;
        self.connect().await
    }

    /// The first part of [`set_up`](Self::set_up), which leaves every device offline.
    pub async fn make(self: &Arc<Self>, fleet: &mut Fleet) -> Result<()> {
        let users: Vec<User> = self.people.keys().copied().collect();
        let accounts =
            self.each(users.clone(), |crowd, user| async move { (user, crowd.enrol(user).await) });
        let mut accounts = accounts.await.context("while making accounts")?;
        let mut light = None;
        if let Some(crowd) = &self.light {
            let (ids, keys) = crowd.enrol().await.context("while making light accounts")?;
            accounts.extend(ids);
            light = Some((crowd, keys));
        }
        let mut accounts = fleet.share(accounts).await?.concat();
        accounts.sort_unstable();
        self.stage
            .accounts
            .get_or_init(|| accounts.into_iter().map(|(_, account)| account).collect());
        self.progress("accounts and devices made");

        let opened = match &light {
            Some((crowd, keys)) => crowd.open_chats(keys).await,
            None => Ok(Vec::new()),
        };
        let opened = opened.context("while opening light accounts' conversations")?;
        self.open_chats(fleet, opened).await.context("while opening conversations")?;
        self.progress("conversations opened");

        let bring_up =
            |crowd: Arc<Self>, device| async move { catch_up(crowd.puppet(device)).await };
        self.each(self.starting(&[Start::Asleep]), bring_up)
            .await
            .context("while sleepers caught up")?;
        self.write_backlogs(fleet).await.context("while writing the sleepers' backlogs")?;
        self.progress("backlogs written");

        self.each(self.starting(&[Start::Offline]), bring_up)
            .await
            .context("while devices caught up")?;
        if let Some((crowd, keys)) = light {
            crowd.bring_up(keys).await.context("while light devices caught up")?;
        }
        self.progress("offline devices current");
        Ok(())
    }

    /// The second part of [`set_up`](Self::set_up), in which the devices that start online come online.
    pub async fn connect(self: &Arc<Self>) -> Result<()> {
        let arrive = |crowd: Arc<Self>, device| async move {
            crowd.puppet(device).arrive(Arrival::Setup, -NEVER);
            catch_up(crowd.puppet(device)).await;
        };
        self.each(self.starting(&[Start::Online]), arrive)
            .await
            .context("while devices caught up")?;
        if let Some(light) = &self.light {
            light.connect().await.context("while light devices caught up")?;
        }
        self.send_missed().await.context("while writing what offline devices miss")?;
        for (&device, puppet) in &self.puppets {
            let delay =
                Duration::from_millis(self.stage.schedule.devices[device as usize].delay_ms.into());
            puppet.client.shape(Shaping { delay, ..self.shaping });
        }
        self.progress("all devices current");
        Ok(())
    }

    /// Sends this generator's part of the missed messages, as fast as they are saved.
    async fn send_missed(&self) -> Result<()> {
        let missed = &self.stage.schedule.missed;
        self.hand_out(missed.clone()).await?;
        for puppet in self.puppets.values() {
            in_time(puppet.finished(puppet.handed())).await?;
        }
        match &self.light {
            Some(light) => light.hand_out(missed.clone()).await,
            None => Ok(()),
        }
    }

    fn progress(&self, done: &str) {
        tracing::info!("{done} after {:.1} s", self.stage.clock.age_us() as f64 / 1e6);
    }

    /// Makes a user's account and links its first devices.
    async fn enrol(&self, user: User) -> lanternpost_identity::AccountId {
        let starts =
            |device: &DeviceNo| self.stage.schedule.devices[*device as usize].start != Start::Later;
        let devices: Vec<_> = self.person(user).devices.iter().copied().filter(starts).collect();
        let _holds: Vec<_> =
            devices.iter().take(2).map(|&device| self.puppet(device).hold()).collect();
        let account = self.sign_up(user, devices[0]).await;
        for (count, &new) in devices.iter().enumerate().skip(1) {
            self.add(user, &Add { new, by: devices[..count.min(2)].to_vec() }, async {}).await;
        }
        account
    }

    /// Opens the conversations of real openers, and shares their ids with those of the `light` ones.
    async fn open_chats(
        self: &Arc<Self>,
        fleet: &mut Fleet,
        light: Vec<(ChatNo, ChatId)>,
    ) -> Result<()> {
        let chats = &self.stage.schedule.chats;
        let mut by_opener = std::collections::BTreeMap::<User, Vec<ChatNo>>::new();
        let owns = |user| fleet.owns(self.stage.schedule.lot(user));
        for (chat, planned) in (0..).zip(chats).filter(|(_, planned)| owns(planned.users[0])) {
            if self.people.contains_key(&planned.users[0]) {
                by_opener.entry(planned.users[0]).or_default().push(chat);
            }
            self.record.lock().memberships.extend(self.stage.schedule.founders(chat));
        }
        let open = |crowd: Arc<Self>, (user, chats): (User, Vec<ChatNo>)| async move {
            let device = crowd.person(user).devices[0];
            let _hold = crowd.puppet(device).hold();
            let opened = stream::iter(chats).map(|chat| crowd.open_chat(device, chat));
            opened.buffer_unordered(8).collect::<Vec<_>>().await
        };
        let opened = self.each(by_opener.into_iter().collect(), open).await?.concat();
        let mut ids = fleet.share([opened, light].concat()).await?.concat();
        ids.sort_unstable();
        self.stage.chats.get_or_init(|| ids.into_iter().map(|(_, id)| id).collect());
        Ok(())
    }

    async fn open_chat(&self, device: DeviceNo, chat: ChatNo) -> (ChatNo, ChatId) {
        let (client, planned) =
            (&self.puppet(device).client, &self.stage.schedule.chats[chat as usize]);
        let accounts: Vec<_> = planned.users.iter().map(|&user| self.stage.account(user)).collect();
        let open = || async {
            Ok(match planned.kind {
                ChatKind::Strangers => ChatId::direct(&accounts[0], &accounts[1]),
                ChatKind::Contacts => client.open_chat(accounts[1].into()).await?,
                ChatKind::Group | ChatKind::HotGroup => {
                    let others = accounts[1..].iter().map(|&account| account.into()).collect();
                    client.create_group(format!("group {chat}"), others).await?
                }
            })
        };
        (chat, persist("opening a conversation", open).await)
    }

    /// Writes all backlogs side by side, in rounds: a share of the messages, then a rotation.
    async fn write_backlogs(self: &Arc<Self>, fleet: &mut Fleet) -> Result<()> {
        let schedule = &self.stage.schedule;
        let senders = schedule.backlogs.iter().flat_map(|backlog| {
            let senders =
                backlog.messages.clone().map(|message| schedule.messages[message as usize].device);
            senders.chain([backlog.rotator])
        });
        let senders: std::collections::BTreeSet<_> = senders.collect();
        let senders: Vec<_> =
            senders.into_iter().filter(|device| self.puppets.contains_key(device)).collect();
        let _holds: Vec<_> = senders.iter().map(|&device| self.puppet(device).hold()).collect();
        let rounds = schedule.backlogs.iter().map(|backlog| backlog.epochs + 1).max().unwrap_or(0);
        for round in 0..rounds {
            fleet.barrier().await?;
            let (mut shares, mut rotators) = (Vec::new(), Vec::new());
            for Backlog { rotator, messages, epochs, .. } in
                schedule.backlogs.iter().filter(|b| round <= b.epochs)
            {
                let edge = |round| {
                    messages.start
                        + (messages.len() as u64 * u64::from(round) / u64::from(epochs + 1)) as u32
                };
                shares.extend((edge(round)..edge(round + 1)).enumerate());
                rotators.extend(
                    Some(*rotator)
                        .filter(|device| round < *epochs && self.puppets.contains_key(device)),
                );
            }
            // Backlogs take turns, so that each is scattered over the disk as real history is.
            shares.sort_unstable();
            self.hand_out(shares.into_iter().map(|(_, message)| message)).await?;
            let flush = |crowd: Arc<Self>, device| async move {
                crowd.puppet(device).finished(crowd.puppet(device).handed()).await;
            };
            self.each(senders.clone(), flush).await?;
            fleet.barrier().await?;
            self.each(rotators, |crowd, device| async move { crowd.rotate(device).await }).await?;
        }
        fleet.barrier().await
    }

    /// Hands this generator's part of `messages` to their senders, as fast as they are saved.
    async fn hand_out(&self, messages: impl Iterator<Item = MessageNo>) -> Result<()> {
        let (mut unsaved, mut unsaved_bytes) = (stream::FuturesUnordered::new(), 0);
        for message in messages {
            let Message { device, bytes, .. } = self.stage.schedule.messages[message as usize];
            let Some(puppet) = self.puppets.get(&device) else { continue };
            let handed = puppet.send(&self.stage, message, self.stage.clock.now_us());
            unsaved.push(puppet.finished(handed).map(move |()| bytes));
            unsaved_bytes += bytes;
            while unsaved_bytes > UNSAVED_BYTES {
                let saved = tokio::time::timeout(ITEM_TIMEOUT, unsaved.next());
                unsaved_bytes -= saved.await.with_context(no_progress)?.unwrap_or(0);
            }
        }
        Ok(())
    }
}

/// Gives one item of setup its time.
pub(crate) async fn in_time(work: impl Future<Output = ()>) -> Result<()> {
    tokio::time::timeout(ITEM_TIMEOUT, work).await.with_context(no_progress)
}

fn no_progress() -> String {
    format!("the cluster made no progress in {ITEM_TIMEOUT:?}")
}
