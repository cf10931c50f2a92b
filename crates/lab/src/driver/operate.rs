//! Carries out identity and membership operations, retrying each until it applies.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_client::{
    ChangeStatus, ChatCommand, ChatInfo, Client, Command, ProposalId, SignUp,
};

use super::Crowd;
use super::puppet::Puppet;
use crate::record::{Membership, Span};
use crate::schedule::{Add, Operation, Remove};
use crate::{ChatNo, DeviceNo, Micros, User};

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_secs(2);
const LABEL: &str = "lab";

/// Tries until `attempt` succeeds. The caller bounds the time.
pub async fn persist<T, F: Future<Output = Result<T>>>(
    what: &str,
    mut attempt: impl FnMut() -> F,
) -> T {
    let mut wait = FIRST_RETRY;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) if wait < LAST_RETRY => {
                tracing::debug!("{what} failed, and is retried: {error:#}")
            }
            Err(error) => tracing::warn!("{what} keeps failing: {error:#}"),
        }
        tokio::time::sleep(wait).await;
        wait = LAST_RETRY.min(wait * 2);
    }
}

/// Connects a device until it is current.
pub async fn catch_up(puppet: &Arc<Puppet>) {
    let _hold = puppet.hold();
    let device = puppet.log.lock().device;
    let sync = || async {
        let Err(error) = puppet.client.sync().await else { return Ok(()) };
        bail!("on device {device}, which holds back {:?}: {error}", puppet.client.held().await?)
    };
    persist("catching up", sync).await;
}

impl Crowd {
    /// Creates a user's account on its first device.
    pub(super) async fn sign_up(
        &self,
        user: User,
        first: DeviceNo,
    ) -> lanternpost_identity::AccountId {
        let puppet = self.puppet(first);
        let _hold = puppet.hold();
        let request = SignUp::new(self.stage.name(user), LABEL);
        let made =
            persist("signing up", || async { Ok(puppet.client.sign_up(request.clone()).await?) })
                .await;
        puppet.id.get_or_init(|| made.device);
        puppet.admit();
        self.person(user).shares.get_or_init(|| made.shares);
        made.account
    }

    /// Carries out an operation that fell due at `due_us`, and returns once it is confirmed.
    pub async fn operate(&self, user: User, operation: &Operation, due_us: Micros) {
        match *operation {
            Operation::Add(ref add) => self.add(user, add, async {}).await,
            Operation::Remove(ref remove) => self.remove(remove).await,
            Operation::Rotate(by) => self.rotate(by).await,
            Operation::Race(ref add, ref remove) => {
                // The remover connects first, so that its removal and the last signature of the add start together.
                let _hold = self.puppet(remove.by).hold();
                catch_up(self.puppet(remove.by)).await;
                self.add(user, add, self.remove(remove)).await;
            }
            Operation::Recover { new, ref lost } => self.recover(user, new, lost).await,
            Operation::Leave { chat, by } => self.leave(user, chat, by, due_us).await,
            Operation::Invite { chat, by, joiner } => self.invite(joiner, chat, by, due_us).await,
        }
    }

    /// Links a device. `meanwhile` starts together with the approval's last step.
    pub async fn add(&self, user: User, add: &Add, meanwhile: impl Future<Output = ()>) {
        let _holds: Vec<_> =
            add.by.iter().chain([&add.new]).map(|&device| self.puppet(device).hold()).collect();
        let (new, approver) = (self.puppet(add.new), &self.puppet(add.by[0]).client);
        let offer = persist("linking", || async {
            Ok(new.client.link(self.stage.name(user), LABEL).await?)
        })
        .await;
        new.id.get_or_init(|| offer.device);
        let approve = || async {
            match approver.approve(offer.code.clone()).await {
                Ok(status) => Ok(status),
                // An earlier try may have got through unanswered, and used up the offer.
                Err(_) if approver.status().await?.members.contains(&offer.device) => {
                    Ok(ChangeStatus::Done)
                }
                Err(error) => Err(error.into()),
            }
        };
        let first = parking_lot::Mutex::new(Some(persist("approving", approve).await));
        let complete = persist("co-signing", || async {
            let earlier = first.lock().take();
            let status = if let Some(status) = earlier { status } else { approve().await? };
            if let ChangeStatus::Pending(proposal) = status {
                let second =
                    add.by.get(1).context("a second signature is asked of a lone device")?;
                if self.puppet(*second).client.sign(proposal).await? != ChangeStatus::Done {
                    self.sign_on_voters(user, add, proposal).await?;
                }
            }
            Ok(())
        });
        let join = async {
            complete.await;
            persist("joining", || async { Ok(new.client.joined().await?) }).await;
            new.admit();
        };
        tokio::join!(join, meanwhile);
    }

    /// Follows the advice for a link that two signatures have left pending. That is right only if the
    /// device says that one of the two has no vote (S7), and two that have one must then be enough.
    async fn sign_on_voters(&self, user: User, add: &Add, proposal: ProposalId) -> Result<()> {
        let all = self.puppet(add.by[0]).client.proposals().await?;
        let info = all.iter().find(|it| it.proposal == proposal).context("it no longer waits")?;
        let votes = |device: &&DeviceNo| {
            self.puppet(**device).id.get().is_some_and(|id| !info.non_voters.contains(id))
        };
        let missing = add.by.len() - add.by.iter().filter(votes).count();
        let others = self.person(user).devices.iter().filter(|it| !add.by.contains(it));
        let voters = others.filter(votes).map(|it| self.puppet(*it)).filter(|it| it.is_member());
        for voter in voters.take(missing) {
            let _hold = voter.hold();
            if voter.client.sign(proposal).await? == ChangeStatus::Done {
                return Ok(());
            }
        }
        bail!("the voters' signatures left it pending: {info:?}")
    }

    /// Starts a new epoch on a device.
    pub async fn rotate(&self, by: DeviceNo) {
        let _hold = self.puppet(by).hold();
        persist("rotating", || async { Ok(self.puppet(by).client.rotate().await?) }).await;
    }

    /// Records, for each of `devices`, that `removal` removes it.
    async fn removing(&self, devices: &[DeviceNo], removal: impl Future<Output = ()>) {
        let begun_us = self.stage.clock.now_us();
        let note = |confirmed_us| {
            for &device in devices {
                self.puppet(device).log.lock().removal = Some(Span { begun_us, confirmed_us });
            }
        };
        note(None);
        removal.await;
        note(Some(self.stage.clock.now_us()));
    }

    /// Removes a device, which listens on, and tries to send a second later.
    pub async fn remove(&self, remove: &Remove) {
        let (target, by) = (self.puppet(remove.target), self.puppet(remove.by));
        let _hold = by.hold();
        target.set_connected(true);
        // After a restore only the devices of that time have a vote, so any of them may be needed.
        let user = self.stage.schedule.devices[remove.target as usize].user;
        let others = self.person(user).devices.iter().filter(|it| self.puppet(**it).is_member());
        let signers = remove
            .seconder
            .iter()
            .chain(others)
            .filter(|it| ![remove.by, remove.target].contains(it));
        let signers: Vec<_> = signers.chain([&remove.target]).map(|it| self.puppet(*it)).collect();
        self.removing(&[remove.target], confirm_removal(by, &signers, vec![target])).await;
        if let Some(message) = remove.forbidden {
            let (stage, target) = (self.stage.clone(), target.clone());
            self.chores.spawn(async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let handed = target.send(&stage, message, stage.clock.now_us());
                // A removed device may never learn how its send ended. The checker sees whether anyone shows it.
                tokio::time::timeout(Duration::from_secs(2), target.finished(handed)).await.ok();
            });
        }
    }

    async fn recover(&self, user: User, new: DeviceNo, lost: &[DeviceNo]) {
        for &device in lost {
            self.puppet(device).close().await;
        }
        let new = self.puppet(new);
        let _hold = new.hold();
        let shares = self.person(user).shares.get().expect("sign-up comes before any operation");
        let recovery = async {
            let recovered = persist("recovering", || async {
                match new.client.recover(shares[..2].to_vec(), LABEL).await {
                    Ok(recovered) => Ok((recovered.device, recovered.status)),
                    // An earlier try got as far as joining.
                    Err(lanternpost_client::Error::HasAccount) => {
                        Ok((new.client.joined().await?.device, ChangeStatus::Removing))
                    }
                    Err(error) => Err(error.into()),
                }
            });
            let (device, status) = recovered.await;
            new.id.get_or_init(|| device);
            new.admit();
            if status != ChangeStatus::Confirmed {
                confirm_removal(
                    new,
                    &[new],
                    lost.iter().map(|&device| self.puppet(device)).collect(),
                )
                .await;
            }
        };
        self.removing(lost, recovery).await;
    }

    /// Waits until a device's view of a group allows a change. Other users' earlier changes may still be under way.
    async fn await_group(&self, by: DeviceNo, chat: ChatNo, allows: impl Fn(&ChatInfo) -> bool) {
        let client = &self.puppet(by).client;
        let look = || async {
            client.sync().await?;
            let info = client.chat_info(self.stage.chat(chat).into()).await?;
            ensure!(
                !info.left && allows(&info),
                "device {by} lacks an earlier change of group {chat}, whose users are {:?}",
                self.members(&info)
            );
            Ok(())
        };
        persist("waiting for a group", look).await;
    }

    /// A group's users as a device sees them.
    fn members(&self, info: &ChatInfo) -> Vec<User> {
        let user =
            |account| (0..self.stage.schedule.users).find(|it| self.stage.account(*it) == account);
        info.members.iter().filter_map(|member| user(member.account)).collect()
    }

    /// Tries `change` until it has made `user` join or leave, and sees that no restore undoes it.
    async fn regrouping<F: Future<Output = Result<()>>>(
        &self,
        mut membership: Membership,
        client: &Client,
        change: impl Fn() -> F,
    ) {
        let id = self.stage.chat(membership.chat);
        membership.span = Span { begun_us: self.stage.clock.now_us(), confirmed_us: None };
        let place = {
            let mut record = self.record.lock();
            record.memberships.push(membership);
            record.memberships.len() - 1
        };
        let Membership { user, chat, joins, .. } = membership;
        let what =
            format!("{} user {user} of group {chat}", if joins { "adding" } else { "dropping" });
        let attempt = || async {
            let Err(error) = change().await else { return Ok(()) };
            self.record.lock().memberships[place].is_retried = true;
            let members = self.members(&client.chat_info(id.into()).await?);
            Err(error.context(format!("among users {members:?}")))
        };
        persist(&what, attempt).await;
        let saved_us = self.stage.clock.now_us();
        // A restore waits for the backup to be back. But if one has come between, the change may have
        // been lost, and holds only since the device made it again.
        let confirm = || async {
            let status = client.confirm_group(id).await?;
            ensure!(status.is_confirmed(), "it is still {status:?}");
            Ok(())
        };
        let holds_us = match confirm().await {
            Ok(()) => saved_us,
            Err(_) => {
                persist("confirming a change of a group", confirm).await;
                self.stage.clock.now_us()
            }
        };
        self.record.lock().memberships[place].span.confirmed_us = Some(holds_us);
    }

    async fn leave(&self, user: User, chat: ChatNo, by: DeviceNo, due_us: Micros) {
        let _hold = self.puppet(by).hold();
        self.await_group(by, chat, |_| true).await;
        let (client, id) = (&self.puppet(by).client, self.stage.chat(chat));
        // An account whose joining a restore has lost is no member either, but will be again.
        let has_left = || async {
            let is_settled = client.confirm_group(id).await?.is_confirmed();
            anyhow::Ok(is_settled && client.chat_info(id.into()).await?.left)
        };
        let leave = || async {
            match client.call(Command::Chat(ChatCommand::LeaveGroup(id.into()))).await {
                Err(error) if !has_left().await? => bail!(error),
                _ => Ok(()),
            }
        };
        self.regrouping(
            Membership { chat, user, joins: false, due_us, is_retried: false, span: Span::SETUP },
            client,
            leave,
        )
        .await;
    }

    async fn invite(&self, joiner: User, chat: ChatNo, by: DeviceNo, due_us: Micros) {
        let _hold = self.puppet(by).hold();
        let account = self.stage.account(joiner);
        self.await_group(by, chat, |info| {
            info.members.iter().all(|member| member.account != account)
        })
        .await;
        let (client, id) = (&self.puppet(by).client, self.stage.chat(chat));
        let add =
            || async { Ok(client.add_to_group(id.into(), vec![account.into()]).await.map(drop)?) };
        self.regrouping(
            Membership {
                chat,
                user: joiner,
                joins: true,
                due_us,
                is_retried: false,
                span: Span::SETUP,
            },
            client,
            add,
        )
        .await;
    }
}

async fn confirm_removal(by: &Puppet, signers: &[&Arc<Puppet>], targets: Vec<&Arc<Puppet>>) {
    let ids: Vec<_> = targets.iter().filter_map(|target| target.id.get().copied()).collect();
    let remove = || async {
        let mut status = by.client.remove(ids.clone()).await?;
        for signer in signers {
            let ChangeStatus::Pending(proposal) = status else { break };
            let _hold = signer.hold();
            signer.client.sign(proposal).await?;
            status = by.client.remove(ids.clone()).await?;
        }
        ensure!(status == ChangeStatus::Confirmed, "it is still {status:?}");
        Ok(())
    };
    persist("removing", remove).await;
}
