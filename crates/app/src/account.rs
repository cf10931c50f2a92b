//! Joining an account, and changing its devices.

use lanternpost_client::{
    ChangeInfo, ChangeStatus, Command as Ask, DeviceInfo, Error, Reply, SignUp,
};
use lanternpost_identity::ProposalId;
use lanternpost_platform::{Instant, timeout};
use lanternpost_wire::{ClusterFile, JoinLink};

use crate::device::ask;
use crate::index::Row;
use crate::removal::Undoings;
use crate::{
    App, DeviceCommand, Event, Joining, Line, Link, Out, Outcome, Progress, ProposalCommand,
    Protection, Signup, Status, by_part, signers,
};

/// The proposal that was last declined here. A repeat may name it by a part of its id.
const DECLINING: &[u8] = b"declining";

/// How long `link` waits. Its code stays good after that.
const APPROVAL_WAIT: std::time::Duration = std::time::Duration::from_secs(24 * 60 * 60);
pub(crate) const MUTES_WAIT: std::time::Duration = std::time::Duration::from_secs(10);
/// A read that took longer has waited for the cluster, and is not repeated.
const REREAD_WITHIN: std::time::Duration = std::time::Duration::from_secs(1);
const MAX_REREADS: usize = 3;
const LABELS_WAIT: std::time::Duration = std::time::Duration::from_secs(1);

impl App {
    pub(crate) async fn sign_up(&self, signup: Signup, out: &Out) -> Result<Outcome, Error> {
        let Signup { name, joining, shares, invitation } = signup;
        self.check_kit(&shares).await?;
        let invitation = match invitation.as_deref() {
            Some(text) => JoinLink::invitation_in(text).map_err(invalid)?,
            None => joining.link()?.and_then(|link| link.invitation),
        };
        let label = self.use_cluster(joining).await?;
        let request = SignUp {
            name: bare(&name),
            label,
            recovery: shares.recovery.unwrap_or_default(),
            invitation,
        };
        let made = ask!(self.device, Ask::SignUp(request), Reply::SignedUp(made) => made).await?;
        // A lost account has returned, and its shares are the ones that the user has.
        if made.shares.is_empty() {
            return self.status(out).await;
        }
        self.show_shares(made.shares, &shares, out).await
    }

    pub(crate) async fn link(&self, link: Link, out: &Out) -> Result<Outcome, Error> {
        let offer =
            Ask::Link { name: bare(&link.name), label: self.use_cluster(link.joining).await? };
        let offer = ask!(self.device, offer, Reply::Linking(offer) => offer).await?;
        let check_code = crate::line::check_code(offer.device);
        out.emit(Line::Linking { device: offer.device, code: offer.code, check_code }).await?;
        if link.no_wait {
            return Ok(Outcome::Done);
        }
        let patient = self.device.with_timeout(APPROVAL_WAIT);
        let mut joined = std::pin::pin!(ask!(patient, Ask::Joined, Reply::Joined(me) => me));
        let mut device_status = self.device.device_status();
        let me = loop {
            self.warn(out).await?;
            tokio::select! {
                me = &mut joined => break me?,
                Ok(()) = device_status.changed() => {}
                () = out.stopped() => return Ok(Outcome::Pending),
            }
        };
        out.finish([Event::Linked { account: me.account, name: me.name }.into()]).await
    }

    pub(crate) async fn status(&self, out: &Out) -> Result<Outcome, Error> {
        let ask = |query| ask!(self.device, query, Reply::Status(status) => status);
        let mut status = match ask(if self.syncs { Ask::Status } else { Ask::LocalStatus }).await {
            Err(Error::NotCurrent) if !self.syncs => ask(Ask::Status).await,
            status => status,
        }?;
        // A device that is cut off hears just as little as one to which no one writes.
        if !self.syncs && !out.follows && status.current && !status.removed {
            let asked = ask(Ask::Status).await?;
            status.account_current = asked.account_current && asked.root == status.root;
            status.current = asked.current && status.account_current;
        }
        if status.account_current && !status.removed {
            self.look_for_resignations().await;
        }
        let resigning = if status.removed { Vec::new() } else { self.resignations().await? };
        let protection = self.home.protection()?;
        let line = Status {
            account: status.account,
            device: status.device,
            name: status.name,
            epoch: status.epoch,
            root: status.root,
            members: status.members,
            key_check: status.key_check,
            grant: status.grant,
            revoke: status.revoke,
            current: status.current,
            account_current: status.account_current,
            removed: status.removed,
            removed_by: signers(&status.removed_by),
            barred_by: status.barred_by,
            removing: status.removing,
            resigning,
            closed: status.closed,
            suspended: status.suspended,
            encrypted: protection != Protection::None,
            protection,
        };
        out.emit(Line::Status(Box::new(line))).await?;
        // A page goes on showing what the device holds.
        Ok(if status.closed && !out.follows { Outcome::Refused } else { Outcome::Done })
    }

    pub(crate) async fn manage_devices(
        &self,
        command: DeviceCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            DeviceCommand::Approve { code } => {
                self.change(Ask::Approve { code: code.join(" ") }, out).await
            }
            DeviceCommand::Remove { devices, dry_run, undo_hours } => {
                self.remove(&devices, dry_run, undo_hours, out).await
            }
            DeviceCommand::Confirm => self.change(Ask::ConfirmRemovals, out).await,
            DeviceCommand::Rename { label } => self.rename(&label, out).await,
            DeviceCommand::UseCluster { file } => {
                self.device.call(Ask::RenewCluster(read_cluster_file(&file)?)).await?;
                out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
            }
            DeviceCommand::UseLink { link } => {
                let link: JoinLink = link.parse().map_err(invalid)?;
                self.device.call(Ask::UseCluster(link.cluster())).await?;
                out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
            }
            DeviceCommand::List => {
                // New labels come as messages. Someone with a stolen device can't wait for many.
                let early = async {
                    if self.syncs {
                        timeout(LABELS_WAIT, self.read_settings()).await.ok();
                    }
                };
                let synced = timeout(LABELS_WAIT, self.current_index(out));
                if tokio::join!(early, synced).1.is_err() {
                    let message = "a device may have a newer label; `sync` reads those".into();
                    out.emit(Event::Warning { message }).await?;
                }
                let (me, index) = (self.me().await?.device, self.index().await?);
                let devices = self.read_vouched(|| self.devices(), out).await?;
                let lines = devices.into_iter().map(|info| Line::Device {
                    device: info.device,
                    label: index.settings().label(&info.device).unwrap_or(&info.label).clone(),
                    linked_as: info.label,
                    approved_by: signers(&info.approved_by),
                    this: info.device == me,
                });
                out.finish(lines).await
            }
            DeviceCommand::Log => {
                let read = || ask!(self.device, Ask::Notices, Reply::Notices(all) => all);
                let notices = self.relabel(self.read_vouched(read, out).await?).await?;
                out.finish(notices.into_iter().map(|notice| Line::Event(notice.into()))).await
            }
        }
    }

    pub(crate) async fn manage_proposals(
        &self,
        command: ProposalCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let list = || ask!(self.device, Ask::Proposals, Reply::Proposals(all) => all);
        let undoings = Undoings { app: self, out };
        let is_wary = matches!(command, ProposalCommand::Sign { anyway: false, .. });
        let (id, act): (_, fn(ProposalId) -> Ask) = match command {
            ProposalCommand::List => {
                let all = self.proposals().await?;
                undoings.forget_spared().await;
                self.note_ended_proposals(|id| all.iter().all(|it| it.proposal != *id)).await?;
                return out.finish(all.into_iter().map(|it| Line::Proposal(it.into()))).await;
            }
            ProposalCommand::Sign { id, .. } => (id, Ask::Sign),
            ProposalCommand::Decline { id } => (id, Ask::Decline),
        };
        let declines = matches!(act(ProposalId::default()), Ask::Decline(_));
        let id = match id.parse::<ProposalId>() {
            Ok(id) => id,
            Err(_) => {
                let (_, last) = Row::read::<Option<ProposalId>>(&self.device, DECLINING).await?;
                let listed = list().await?.into_iter().map(|it| it.proposal);
                by_part("proposal", &id, listed.chain(last.filter(|_| declines)))?
            }
        };
        if declines {
            let note = |last: &mut Option<ProposalId>| Ok(last.replace(id));
            Row::update(&self.device, DECLINING, note).await?;
        }
        undoings.forget_spared().await;
        let hurried = self.device.with_timeout(self.device.timeout() / 4);
        let listed = match declines {
            true => Vec::new(),
            false => ask!(hurried, Ask::Proposals, Reply::Proposals(all) => all)
                .await
                .unwrap_or_default(),
        };
        let signed = listed.into_iter().find(|it| it.proposal == id);
        if is_wary && signed.iter().any(|it| it.is_from_outside() && !it.removed_signers.is_empty())
        {
            return Err(Error::Refused(
                "this comes from a removed device, which a thief may have; read it in `proposal list`, and if you asked for it there, add --anyway".into(),
            ));
        }
        let outcome = async {
            let (line, outcome) = self.ask_for_change(act(id)).await?;
            if let Some(ChangeInfo::Remove(devices)) = signed.map(|it| it.change) {
                self.list_acts(&devices, out).await;
            } else if declines {
                timeout(MUTES_WAIT, Box::pin(undoings.withdraw_declined())).await.ok();
            }
            self.conclude_change(line, outcome, out).await.map(|()| outcome)
        };
        let mut outcome = outcome.await;
        if declines
            && matches!(outcome, Err(Error::Refused(_)))
            && self.dismiss(id).await == Ok(true)
        {
            outcome = out.finish([Line::Change { status: Progress::Done, proposal: None }]).await;
        }
        // Even a call with no answer may have ended it.
        self.note_ended_proposals(|ended| *ended == id).await.ok();
        outcome
    }

    pub(crate) async fn change(&self, change: Ask, out: &Out) -> Result<Outcome, Error> {
        let may_remove =
            !matches!(change, Ask::Approve { .. } | Ask::Rotate | Ask::SetPolicy { .. });
        let (line, outcome) = self.ask_for_change(change).await?;
        match may_remove {
            true => self.conclude_change(line, outcome, out).await?,
            false => out.emit(line).await?,
        }
        Ok(outcome)
    }

    /// Makes a change to the account, and returns the line that says how it stands.
    pub(crate) async fn ask_for_change(&self, change: Ask) -> Result<(Line, Outcome), Error> {
        let reply = self.device.change(change).await?;
        let Reply::Change(status) = reply.value else { unreachable!("it is a change") };
        // A removal's status speaks of the backup itself.
        let is_unsaid = matches!(status, ChangeStatus::Done | ChangeStatus::Pending(_));
        let (status, proposal, outcome) = progress(status);
        let mut line = Line::Change { status, proposal };
        if let Some(proposal) = proposal {
            // The change stands as a proposal even if the cluster can no longer say more of it.
            let all = ask!(self.device, Ask::Proposals, Reply::Proposals(all) => all).await;
            if let Some(info) = all.iter().flatten().find(|info| info.proposal == proposal) {
                line = Line::Waiting { status, proposal, waiting: info.into() };
            }
        }
        Ok((line.backed_up(reply.backed_up || !is_unsaid), outcome))
    }

    /// Ends a change that may have removed a device.
    pub(crate) async fn conclude_change(
        &self,
        line: Line,
        outcome: Outcome,
        out: &Out,
    ) -> Result<(), Error> {
        out.emit(line).await?;
        self.tell_mutes_again(outcome).await;
        Ok(())
    }

    /// Waits until a following backup has the account's settings, and what the cluster was told of
    /// them. False if it may lack either.
    pub(crate) async fn back_up_settings(&self) -> Result<bool, Error> {
        let me = self.me().await?.account;
        let wait = |chat| ask!(self.device, Ask::AwaitBackup(chat), Reply::Change(it) => it);
        let own = lanternpost_client::ChatId::direct(&me, &me);
        let (settings, stances) = tokio::try_join!(wait(Some(own)), wait(None))?;
        Ok([settings, stances] == [ChangeStatus::Confirmed; 2])
    }

    /// Points the device at the cluster, and returns the device's label.
    pub(crate) async fn use_cluster(&self, joining: Joining) -> Result<String, Error> {
        let cluster = match (joining.link()?, &joining.cluster_json) {
            (Some(link), _) => Ok(link.cluster()),
            (None, Some(json)) => ClusterFile::parse(json).map_err(invalid),
            (None, None) => read_cluster_file(&joining.cluster),
        };
        self.device.call(Ask::TryCluster(cluster?)).await?;
        Ok(joining.device)
    }

    /// Reads something of the account, and warns if the device has answered from what it holds.
    async fn read_vouched<T, F>(&self, read: impl Fn() -> F, out: &Out) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (deadline, mut retries) = (Instant::now() + REREAD_WITHIN, 0..MAX_REREADS);
        loop {
            let answer = read().await?;
            let status = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it).await?;
            if status.account_current || !self.syncs {
                return Ok(answer);
            }
            // Another process may just have handed the home over, to a device that has yet to connect.
            if Instant::now() > deadline || retries.next().is_none() {
                let message = "the cluster did not answer, so this is only what this device knew";
                return out.emit(Event::Warning { message: message.into() }).await.map(|()| answer);
            }
        }
    }

    pub(crate) async fn devices(&self) -> Result<Vec<DeviceInfo>, Error> {
        ask!(self.device, Ask::Devices, Reply::Devices(devices) => devices).await
    }
}

impl Joining {
    fn link(&self) -> Result<Option<JoinLink>, Error> {
        link_in(self.cluster_json.as_deref().or(self.cluster.to_str()))
    }
}

fn link_in(text: Option<&str>) -> Result<Option<JoinLink>, Error> {
    text.filter(|it| JoinLink::is_meant_by(it)).map(str::parse).transpose().map_err(invalid)
}

fn invalid(cause: impl ToString) -> Error {
    Error::Invalid(cause.to_string())
}

/// Reads a `cluster.json`, or the link that is given in place of its path.
pub fn read_cluster_file(path: &std::path::Path) -> Result<ClusterFile, Error> {
    if let Some(link) = link_in(path.to_str())? {
        return Ok(link.cluster());
    }
    std::fs::File::open(path).map_err(Into::into).and_then(ClusterFile::read).map_err(|cause| {
        let path = path.display();
        Error::Invalid(format!("cannot use {path}: {cause}; get cluster.json from the operator"))
    })
}

pub(crate) fn progress(status: ChangeStatus) -> (Progress, Option<ProposalId>, Outcome) {
    match status {
        ChangeStatus::Done => (Progress::Done, None, Outcome::Done),
        ChangeStatus::Confirmed => (Progress::Confirmed, None, Outcome::Done),
        ChangeStatus::ConfirmedWithoutBackup => {
            (Progress::ConfirmedWithoutBackup { backed_up: false }, None, Outcome::Done)
        }
        ChangeStatus::Removing => (Progress::Removing, None, Outcome::Unconfirmed),
        ChangeStatus::Pending(id) => (Progress::Pending, Some(id), Outcome::Pending),
    }
}

/// A name, with or without its `@`.
pub(crate) fn bare(name: &str) -> String {
    let name = name.trim();
    name.strip_prefix('@').unwrap_or(name).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model;

    #[tokio::test]
    async fn a_read_is_repeated_if_the_home_has_passed_to_a_device_that_has_yet_to_connect() {
        use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
        let (looks, reads) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let status = move |_| Ok(Reply::Status(model::status(looks.fetch_add(1, Relaxed) > 0)));
        let app = App { syncs: true, ..model::app(std::path::Path::new("unused"), status) };
        let (out, mut lines) = Out::channel();
        let read = || std::future::ready(Ok(reads.fetch_add(1, Relaxed)));
        tokio::select! {
            line = lines.recv() => panic!("{}", serde_json::to_value(line).unwrap()),
            answer = app.read_vouched(read, &out) => assert_eq!(answer, Ok(1)),
        }
    }

    #[tokio::test]
    async fn status_without_a_sync_is_current_only_if_the_cluster_says_so() {
        for is_confirmed in [false, true] {
            let app = model::app(std::path::Path::new("unused"), move |command| match command {
                Ask::LocalStatus => Ok(Reply::Status(model::status(true))),
                Ask::Status => Ok(Reply::Status(model::status(is_confirmed))),
                _ => Err(Error::Unreachable),
            });
            let (out, mut lines) = Out::channel();
            let line = tokio::select! {
                line = lines.recv() => serde_json::to_value(line).unwrap(),
                Err(error) = app.status(&out) => panic!("{error}"),
            };
            assert_eq!(line["current"], is_confirmed);
        }
    }
}
