//! The device's own account: joining it, staying in step with it, and changing it.

mod acting;
mod backup;
mod ballots;
mod blocks;
mod change;
mod code;
mod declined;
mod describe;
mod enrol;
mod finishing;
mod flow;
mod foreseen;
mod forget;
mod give_back;
mod given_up;
mod held_ballots;
mod link_dates;
mod link_note;
mod losses;
mod noted_heads;
mod own;
mod payload;
mod pending;
mod people;
mod profile;
mod recover;
mod refetch;
mod reopen;
mod roll_call;
mod secret_pages;
mod shares;
mod status;
mod submit;
mod syncing;
mod takeover;
mod unanswered;
mod unwritten;
mod upkeep;
mod v3_votes;

use std::collections::BTreeMap;
use std::mem;

use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, CheckIn, ClusterFile, Denial, Failure, Notice, Request};

use self::flow::{Env, Flow, Running, Wake, done, synced_if_possible};
use self::own::{OwnAccount, Purpose};
use self::profile::Stage;
use crate::calls::AccountTag;
use crate::catch_up::Standing;
use crate::signal::Signal;
use crate::storage::Table;
use crate::{Blocker, Command, CommandId, Ctx, Error, Event, Lost, Membership, Reply, Warning};

/// Background work that failed is not begun again for this long.
const UPKEEP_REST_MS: u64 = 1_000;

/// What the account's flows wait for in the conversations. Nothing holds but just after a flush.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChatsState {
    /// They have shown all that the store had, or reported it as held.
    pub(crate) caught_up: bool,
    /// They have offered the store every fact of a group that it has lost.
    pub(crate) has_given_back: bool,
    /// They know where history ends.
    pub(crate) bounded: bool,
    /// They have replaced the keys that they meant to after this device's last change.
    pub(crate) renewed: bool,
}

/// A command that waits to hear whether the device has been approved.
struct Parked {
    id: CommandId,
    deadline_ms: u64,
    round: u64,
    /// The account that the device was joining.
    account: Option<AccountId>,
    command: Command,
}

pub(crate) struct Account {
    own: OwnAccount,
    flows: BTreeMap<u64, Running>,
    last_flow: u64,
    parked: Vec<Parked>,
    /// Whether recovery shares have just been handed out, and are to be erased.
    shares_shown: bool,
    rest_until_ms: u64,
    wake_ms: Option<u64>,
}

impl Account {
    pub(crate) fn open(cx: &mut Ctx) -> Result<Self, Error> {
        let (own, flows, parked) = (OwnAccount::open(cx)?, BTreeMap::new(), Vec::new());
        let is_member = cx.member().is_some() && !cx.session_state.out;
        if is_member && cx.db.get::<Vec<String>>(&Table::Unshown.key()).is_some() {
            cx.emit(Event::Warning(Warning::SharesNotShown));
        }
        Ok(Self {
            own,
            flows,
            last_flow: 0,
            parked,
            shares_shown: false,
            rest_until_ms: 0,
            wake_ms: None,
        })
    }

    pub(crate) fn cluster(&self) -> Option<&ClusterFile> {
        self.own.profile.cluster.as_ref()
    }

    pub(crate) fn use_cluster(&mut self, cx: &mut Ctx, cluster: ClusterFile) -> Result<(), Error> {
        self.own.profile.use_cluster(cx, cluster)
    }

    pub(crate) fn standing(&self, cx: &Ctx) -> Standing {
        let state = &cx.session_state;
        match state.barred_by {
            _ if cx.removed() => Standing::ShutOut(Blocker::Removed),
            None if cx.online() && cx.session.is_overdue(cx.now_ms) => Standing::Offline,
            _ if self.own.is_current(cx) => Standing::Confirmed,
            _ if state.lost.is_some() => Standing::ShutOut(Blocker::Closed),
            Some(by) => Standing::ShutOut(Blocker::Barred { by }),
            None if cx.online() => Standing::Unconfirmed,
            None if cx.session.is_resting => Standing::Resting,
            None => Standing::Offline,
        }
    }

    pub(crate) fn needs_network(&self, cx: &Ctx) -> bool {
        let has_business = !cx.removed() || self.own.due.vote_ms.is_some();
        !self.flows.is_empty() || (self.own.profile.account().is_some() && has_business)
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// Erases shares whose reply has left the device. Returns whether there were any.
    pub(crate) fn forget_shown_shares(&mut self, cx: &mut Ctx) -> bool {
        let shown = mem::take(&mut self.shares_shown);
        if shown {
            cx.db.erase(Table::Unshown.key());
        }
        shown
    }

    pub(crate) fn on_command(
        &mut self,
        cx: &mut Ctx,
        id: CommandId,
        deadline_ms: u64,
        command: Command,
    ) {
        let enrols =
            matches!(command, Command::SignUp(_) | Command::Link { .. } | Command::Recover { .. });
        let joining = matches!(self.own.profile.stage, Stage::Joining { .. });
        match command {
            Command::RenewCluster(cluster) => {
                let result = self.renew_cluster(cx, cluster);
                cx.reply(id, result.map(|()| Reply::Done));
            }
            Command::UseCluster(cluster) | Command::TryCluster(cluster)
                if joining
                    && self.cluster().is_some_and(|held| !held.is_same_cluster(&cluster)) =>
            {
                self.start(cx, Purpose::Command(id), deadline_ms, |env| {
                    enrol::after_link(env, None, |env| {
                        env.own.profile.use_cluster(env.cx, cluster)?;
                        done(Reply::Done)
                    })
                });
            }
            Command::UseCluster(cluster) => {
                let result = self.use_cluster(cx, cluster);
                cx.reply(id, result.map(|()| Reply::Done));
            }
            Command::TryCluster(cluster) => {
                let result = self.own.profile.try_cluster(cx, cluster);
                cx.reply(id, result.map(|()| Reply::Done));
            }
            _ if enrols && self.cluster().is_none() => {
                cx.reply(id, Err(Error::invalid("no cluster was given; pass its cluster file")));
            }
            command if enrols || cx.member().is_some() => {
                let recovers = matches!(command, Command::Recover { .. });
                let purpose = if recovers { Purpose::Recovery(id) } else { Purpose::Command(id) };
                self.start(cx, purpose, deadline_ms, move |env| match enrols {
                    true => enrol::in_turn(id, |env| begin(env, command)),
                    false => begin(env, command),
                });
            }
            command if joining && !matches!(command, Command::LocalStatus) => {
                let (round, account) = (self.own.want_sync_pass(), self.own.profile.account());
                self.parked.push(Parked { id, deadline_ms, round, account, command });
                self.own.hurry();
            }
            Command::LocalStatus => cx.reply(id, Err(Error::NoAccount)),
            _ => cx.reply(id, self.own.profile.check_not_signing_up().and(Err(Error::NoAccount))),
        }
    }

    pub(crate) fn extend_deadlines(&mut self, by_ms: u64) {
        self.flows.values_mut().for_each(|flow| flow.extend(by_ms));
        self.parked.iter_mut().for_each(|it| it.deadline_ms = it.deadline_ms.saturating_add(by_ms));
    }

    pub(crate) fn on_link_changed(&mut self, cx: &mut Ctx) {
        self.own.sign_out(cx);
        // A rotation that has not left may be needless by the next connection, whose facts will say.
        // A check-in may by then be of an earlier restore.
        self.flows.retain(|_, it| !matches!(it.purpose, Purpose::Settle | Purpose::CheckIn(_)));
    }

    pub(crate) fn on_answer(
        &mut self,
        cx: &mut Ctx,
        tag: AccountTag,
        answer: Result<Answer, Lost>,
    ) {
        match tag {
            AccountTag::Sync(turn) => self.own.on_answer(cx, turn, answer),
            AccountTag::Flow(id) => self.run(cx, id, ChatsState::default(), Wake::Answer(answer)),
        }
    }

    pub(crate) fn on_notice(&mut self, cx: &mut Ctx, notice: Notice) {
        match notice {
            Notice::Account { facts } => {
                let held = self.own.profile.account().map_or(0, |account| cx.fact_cursor(account));
                if facts > held {
                    self.own.note_unfetched(facts - held);
                    self.want_facts();
                }
                self.own.due.proposals = true;
                self.own.due.refetch = !losses::lacking(cx).is_empty();
            }
            Notice::Nodes { version, nodes } => self.own.profile.learn_nodes(cx, version, nodes),
            Notice::Out | Notice::GoAway => self.want_facts(),
            Notice::Silent(shards) => cx.catch_up.on_silence(shards),
            Notice::Role => self.own.sign_out(cx),
            Notice::Resync => {
                // One may have ended unseen. The node tells of any that are new.
                self.own.due.proposals |= !self.own.announced.is_empty();
                self.want_facts();
                cx.signals.push_back(Signal::Refresh);
            }
            Notice::Closing(Failure::Denied(Denial::Version(_))) => {
                cx.emit(Event::Warning(Warning::Failed(Error::TooOld)));
            }
            Notice::Entry(_)
            | Notice::Signal(_)
            | Notice::Avoid(_)
            | Notice::Queued { .. }
            | Notice::Home(_)
            | Notice::Closing(_)
            | Notice::Active(_)
            | Notice::LeaseLapsed
            | Notice::RenewCursor
            | Notice::Pulse
            | Notice::TakenOver { .. }
            | Notice::Unknown(_) => {}
        }
    }

    pub(crate) fn on_name(&mut self, cx: &mut Ctx, name: &str, found: &Result<AccountId, Error>) {
        let waiting = self.flows.iter().filter(|(_, flow)| flow.awaits_name(name));
        for id in waiting.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.run(cx, id, ChatsState::default(), Wake::Name(found.clone()));
        }
    }

    pub(crate) fn want_facts(&mut self) {
        self.own.want_sync_pass();
    }

    /// Does whatever has become possible.
    pub(crate) fn step(&mut self, cx: &mut Ctx, chats: ChatsState) {
        self.release_parked(cx);
        for id in self.flows.keys().copied().collect::<Vec<_>>() {
            self.run(cx, id, chats, Wake::Check);
        }
        self.start_upkeep(cx);
        self.own.step(cx);
        let flows = self.flows.values().filter_map(|flow| flow.next_wake_ms(cx.now_ms));
        let parked = self.parked.iter().map(|parked| parked.deadline_ms);
        let rest = Some(self.rest_until_ms).filter(|until_ms| *until_ms > cx.now_ms);
        self.wake_ms =
            flows.chain(parked).chain(rest).chain(self.own.next_wake_ms(cx.now_ms)).min();
    }

    fn release_parked(&mut self, cx: &mut Ctx) {
        for parked in mem::take(&mut self.parked) {
            let Parked { id, deadline_ms, round, .. } = parked;
            let (unapproved, expired) =
                (self.own.unapproved_round >= round, cx.now_ms >= deadline_ms);
            if matches!(parked.command, Command::Joined)
                && parked.account != self.own.profile.account()
            {
                cx.reply(
                    id,
                    Err(Error::refused("another command in this home has given up this link")),
                );
            } else if cx.member().is_some() {
                cx.signals.push_back(Signal::Resume(id, deadline_ms, Box::new(parked.command)));
            } else if self.own.closed_round >= round {
                cx.reply(id, Err(Error::refused(Denial::Closed)));
            } else if self.own.declined && unapproved {
                let why = "a device of the account declined this one; to have it approved after all, link it again";
                cx.reply(id, Err(Error::refused(why)));
            } else if expired || (unapproved && !matches!(parked.command, Command::Joined)) {
                let error = match self.own.profile.stage {
                    _ if !unapproved => Error::Unreachable,
                    Stage::Joining { code: Some(_), .. } => Error::NotApproved,
                    _ => Error::NoAccount,
                };
                cx.reply(id, Err(error));
            } else {
                self.parked.push(parked);
            }
        }
    }

    fn start_upkeep(&mut self, cx: &mut Ctx) {
        if cx.session_state.out {
            self.flows.retain(|_, flow| {
                matches!(
                    flow.purpose,
                    Purpose::Command(_)
                        | Purpose::Recovery(_)
                        | Purpose::ReturnShares
                        | Purpose::SettleSends
                        | Purpose::KeepVote
                )
            });
            let is_settling = self.flows.values().any(|it| it.purpose == Purpose::SettleSends);
            if !is_settling && !cx.uncancelled.is_empty() {
                let begin = |env: &mut Env<'_>| upkeep::settle_sends(env.cx.uncancelled.clone());
                self.start(cx, Purpose::SettleSends, u64::MAX, begin);
            }
            if self.flows.values().all(|it| it.purpose != Purpose::KeepVote)
                && self.own.take_due(Purpose::KeepVote, cx.now_ms)
            {
                self.start(cx, Purpose::KeepVote, u64::MAX, ballots::keep_vote);
            }
            if self.own.take_due(Purpose::ReturnShares, cx.now_ms) {
                let begin =
                    |env: &mut Env<'_>| give_back::resubmit_replacement(env, |_| done(Reply::Done));
                self.start(cx, Purpose::ReturnShares, u64::MAX, begin);
            }
            return;
        }
        if cx.now_ms < self.rest_until_ms {
            return;
        }
        type Begin = fn(&mut Env<'_>) -> Flow;
        let chores: [(Purpose, Begin); 11] = [
            (Purpose::VoteMeanwhile, ballots::vote_meanwhile),
            (Purpose::Settle, upkeep::settle),
            (Purpose::FinishRemoval, upkeep::finish_removal),
            (Purpose::Proposals, upkeep::announce_proposals),
            (Purpose::FinishWaiting, upkeep::finish_waiting),
            (Purpose::Resubmit, give_back::restore),
            (Purpose::Rejoin, give_back::rejoin),
            (Purpose::Refetch, |env| refetch::after_refetching(env, |_| done(Reply::Done))),
            (Purpose::KeepOffer, enrol::keep_offer),
            (Purpose::CheckIn(CheckIn::Account), roll_call::for_account),
            (Purpose::CheckIn(CheckIn::Groups), roll_call::for_groups),
        ];
        for (purpose, begin) in chores {
            let may_run = match purpose {
                Purpose::Rejoin | Purpose::KeepOffer => true,
                // A device can be barred before it has finished joining.
                Purpose::Proposals | Purpose::CheckIn(_) if cx.member().is_none() => false,
                // A lost fact may be what lifts a bar.
                Purpose::Resubmit
                | Purpose::Proposals
                | Purpose::VoteMeanwhile
                | Purpose::CheckIn(CheckIn::Account)
                    if cx.session_state.barred_by.is_some() =>
                {
                    true
                }
                _ => cx.online(),
            };
            if may_run
                && self.flows.values().all(|flow| flow.purpose != purpose)
                && self.own.take_due(purpose, cx.now_ms)
            {
                self.start(cx, purpose, u64::MAX, begin);
            }
        }
    }

    fn start(
        &mut self,
        cx: &mut Ctx,
        purpose: Purpose,
        deadline_ms: u64,
        first: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
    ) {
        self.last_flow += 1;
        self.flows.insert(self.last_flow, Running::new(purpose, deadline_ms));
        self.run(
            cx,
            self.last_flow,
            ChatsState::default(),
            Wake::Start(Box::new(|env, ()| first(env))),
        );
    }

    fn run(&mut self, cx: &mut Ctx, id: u64, chats: ChatsState, wake: Wake) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let Some(result) = flow.run(id, (cx, &mut self.own, chats), wake) else { return };
        self.shares_shown |= !cx.config.hold_shares && matches!(result, Ok(Reply::SignedUp(_)));
        if let Purpose::Command(command) | Purpose::Recovery(command) = flow.purpose {
            self.own.profile.end_trial(cx, command, result.as_ref().err());
        }
        match flow.purpose {
            Purpose::Command(command) => {
                if matches!(result, Err(Error::Unconfirmed)) && !flow.removes.is_empty() {
                    ballots::note_unanswered(cx, &mut self.own, &flow.removes);
                }
                if !flow.removes.is_empty() && !unwritten::load(cx).is_empty() {
                    self.own.due.waiting_ms = Some(cx.now_ms);
                }
                cx.reply(command, result);
            }
            Purpose::Recovery(command) => {
                self.own.end_recovery(cx);
                self.own.is_taking_over = false;
                cx.reply(command, result);
            }
            _ if result.is_err() => self.rest_until_ms = cx.now_ms + UPKEEP_REST_MS,
            _ => {}
        }
        self.flows.remove(&id);
    }
}

/// The first step of a command.
fn begin(env: &mut Env<'_>, command: Command) -> Flow {
    let status = |env: &mut Env<'_>| done(Reply::Status(status::status(env)?));
    match command {
        Command::SignUp(request) => enrol::sign_up(env, request),
        Command::Link { name, label } => enrol::link(env, &name, &label),
        Command::Recover { shares, label } => recover::recover(env, &shares, &label),
        Command::LocalStatus => status(env),
        Command::Status => syncing::status(env),
        Command::Devices => synced_if_possible(|env| {
            roll_call::reply(env, Reply::Devices(describe::devices(env.cx, env.journal()?)))
        }),
        Command::Notices => synced_if_possible(|env| {
            roll_call::reply(env, Reply::Notices(describe::notices(env.cx, env.journal()?, None)))
        }),
        Command::NoticesBefore(fact) => {
            done(Reply::Notices(describe::notices(env.cx, env.journal()?, Some(fact))))
        }
        Command::Departures => done(Reply::Departures(describe::departures(env.journal()?))),
        Command::Links => done(Reply::Notices(describe::links(env.cx, env.journal()?))),
        Command::ClusterTime if env.cx.session_state.signed_in.date_ms == 0 => {
            done(Reply::Count(0))
        }
        Command::ClusterTime => done(Reply::Count(env.cx.cluster_ms())),
        Command::Shares => shares::describe(env),
        Command::SharesShown(shown) => shares::forget(env, &shown),
        Command::Unseal(sealed) => people::unseal(&sealed),
        Command::PreviewRemoval(devices) => change::preview_removal(devices),
        Command::Remove(devices) => change::remove(devices),
        Command::Proposals => change::list_proposals(env),
        Command::Sign(proposal) => change::sign(env, proposal),
        Command::Decline(proposal) => change::decline(proposal),
        Command::AwaitBackup(chat) => backup::await_backup(env, chat),
        Command::Sync if env.cx.removed() => syncing::sync_when_out(env),
        _ if env.cx.session_state.out => Err(env.denied(Denial::Removed)),
        Command::Joined => {
            let me = env.cx.me();
            done(Reply::Joined(Membership {
                account: me.account,
                device: me.device,
                name: me.name.clone(),
            }))
        }
        Command::Approve { code } => change::approve(env, &code),
        Command::ConfirmGroup(chat) => backup::confirm_chat(env, chat),
        Command::ConfirmRemovals => submit::conclude(env, true),
        Command::Rotate => change::rotate(),
        Command::SetPolicy { grant, revoke } => change::set_policy(grant, revoke),
        Command::InstallShares { old, new } => shares::install(&old, &new),
        Command::ShowShares(shares) => shares::show(&shares),
        Command::CheckShare(share) => shares::check(&share),
        Command::Sync => syncing::sync(env),
        Command::Contact { name } => people::contact(name),
        Command::SetStance { account, stance, turn } => {
            people::tell(Request::SetStance { account, stance, turn })
        }
        Command::PushKey => people::push_key(),
        Command::Subscribe(new) => {
            env.cx.db.put(crate::storage::Table::Subscribed.key(), &());
            people::tell(Request::Subscribe(new))
        }
        Command::SetMuted { chats, turn } => people::tell(Request::SetMuted { chats, turn }),
        Command::StanceTurn => people::stance_turn(),
        Command::CountRemoved => done(Reply::Count(env.journal()?.out_devices().len() as u64)),
        Command::Acquaintances { after } => people::acquaintances(after),
        Command::LastKept(chat, place) => people::last_kept(chat, place),
        Command::Accept(chat) => people::accept(chat),
        Command::WithdrawResignation(chat) => people::withdraw_resignation(chat),
        Command::DatedLinks => link_dates::links(),
        Command::Unaccept(chat) => people::unaccept(chat),
        Command::Resignations(chats) => people::resignations(chats),
        Command::SealFor { name, plaintext } => people::seal_for(name, plaintext),
        Command::UseCluster(_)
        | Command::RenewCluster(_)
        | Command::TryCluster(_)
        | Command::AppRead { .. }
        | Command::AppWrite { .. }
        | Command::WarningsShown(_)
        | Command::ExpectRemoval
        | Command::Confirmed(_)
        | Command::File { .. }
        | Command::Chat(_) => {
            unreachable!("the device handles these before they become flows")
        }
    }
}
