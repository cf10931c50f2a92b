//! Turns a call that its session is ready for into work, if its role allows it.

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_store::{self as store, Claim, Command, Consent, NewFacts, Origin, Placed, Query};
use lanternpost_wire::{
    Answer, Append, Body, CheckIn, Denial, Failure, Outage, Quarantine, Read, Request, Role,
};

use super::{Caller, Owner, Waiter, not_allowed};
use crate::gateway::admission::Reader;
use crate::gateway::delivery::{take_signals, watch_signals};
use crate::gateway::gate::Change;
use crate::gateway::plan::{self, Adder, Plan, Planned, Step};
use crate::gateway::router::{Freshness, Router, Task};
use crate::gateway::sessions::{Sessions, ShardSet};
use crate::gateway::{Checked, Context, Gateway};
use crate::message::{Barrier, Urgency, Work};
use crate::outage::unavailable;

enum Start {
    Step(Step),
    Task(Task),
    Page(AccountId, Read),
    Plan(Planned),
    Journal(super::journals::PageId),
}

/// Whether an account in quarantine may not make this call. Its device may be one whose removal was lost.
fn waits_out_quarantine(request: &Request) -> bool {
    *request == Request::CheckIn(CheckIn::Groups)
        || request
            .append()
            .is_some_and(|it| Quarantine::stops(&it.entry, it.is_quiet == Some(true)))
        || matches!(request, Request::ChangeGroup { facts, .. } if !facts.is_empty())
}

impl Gateway {
    pub(super) fn start(&mut self, cx: &mut Context, mut caller: Caller, call: Checked) {
        let started = cx.cluster.shards().and_then(|shards| {
            let request = call.request?;
            self.meter.admit(
                cx,
                &mut self.sessions,
                &mut self.router,
                &mut caller,
                &request,
                call.bytes,
            )?;
            let task = match request {
                Request::SignIn(proof) => {
                    self.sign_in(cx, caller, proof, shards);
                    return Ok(());
                }
                Request::SignInStandby(_)
                    if cx.cluster.active_version() < lanternpost_wire::TAKEOVER_VERSION =>
                {
                    return Err(Denial::Unsupported.into());
                }
                Request::SignInStandby(proof) => {
                    self.sign_standby_in(cx, caller, proof, shards);
                    return Ok(());
                }
                request => match self.work_for(cx, caller, request, call.hash, shards)? {
                    Start::Step(step) => step.task(shards),
                    Start::Task(task) => task,
                    Start::Page(account, read) => {
                        let Self { sessions, router, .. } = self;
                        return queue_page(cx, sessions, router, caller, account, read, shards);
                    }
                    Start::Journal(page) => {
                        self.share_journal(cx, caller, page);
                        return Ok(());
                    }
                    Start::Plan(planned) => {
                        self.run_plan(cx, Owner::Call(caller), planned);
                        return Ok(());
                    }
                },
            };
            self.router.route(cx, task, Waiter::Call(caller));
            Ok(())
        });
        if let Err(failure) = started {
            self.answer(cx, caller, Err(failure));
        }
    }

    fn work_for(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        request: Request,
        hash: Hash,
        shards: u16,
    ) -> Result<Start, Failure> {
        if let Some(change) = Change::of(&request)
            && let Some(session) = self.sessions.get_mut(caller.conn)
        {
            let per_s = cx.config.limits.account_signatures_per_s;
            if !cx.common.allowances().spend(
                session.payer(),
                &mut session.guest_changes,
                change,
                cx.now_ms,
                per_s,
            ) {
                return Err(unavailable(Outage::RateLimited));
            }
        }
        let done = Start::Plan(Ok(Plan::Answer(Answer::Done)));
        Ok(match request {
            Request::Ping | Request::Pulses(_) => done,
            Request::Foreground(is_on) => {
                self.watchers.set_foreground(cx, &mut self.sessions, caller.conn, is_on);
                done
            }
            Request::Unknown(request) => {
                let answer = lanternpost_wire::next::answer(&request).ok_or(Denial::Unsupported)?;
                match (member(&mut self.sessions, caller), answer) {
                    (Some(store::Caller { account, .. }), Answer::Turn(number)) => {
                        Start::Step(Step::Do(Command::Echo { account, number }))
                    }
                    (_, answer) => Start::Plan(Ok(Plan::Answer(answer))),
                }
            }
            Request::SignUp(_) if cx.config.awaits_backup && !cx.cluster.backups.has_been_whole => {
                Start::Plan(Err(Denial::NoBackup.into()))
            }
            Request::SignUp(sign_up) => Start::Plan(plan::sign_up(
                *sign_up,
                cx.config,
                cx.cluster.era(),
                cx.cluster.date()?,
            )),
            Request::FindName(name) => {
                Start::Step(Step::Ask(Query::Find(Claim::Name(name)), Freshness::Any))
            }
            Request::FindRecovery(key) => {
                Start::Step(Step::Ask(Query::Find(Claim::Recovery(key)), Freshness::Any))
            }
            Request::PutOffer { id, ciphertext } => {
                Start::Step(Step::Do(Command::PutOffer { id, ciphertext }))
            }
            Request::GiveUpLink(withdrawal) => {
                Start::Step(Step::Do(Command::GiveUpLink(withdrawal)))
            }
            Request::GetOffer(id) => Start::Plan(plan::get_offer(
                id,
                member(&mut self.sessions, caller).map(|it| it.account),
            )),
            Request::Submit(facts) if self.sessions.user(caller.conn).is_none() => {
                Start::Plan(plan::submit_as_guest(facts, cx.cluster.times()?))
            }
            Request::GiveBack(lost) => {
                let member = member(&mut self.sessions, caller);
                Start::Plan(plan::give_back(*lost, member, cx.cluster.times()?, cx.config))
            }
            request => return self.signed_in_work(cx, caller, request, hash, shards),
        })
    }

    fn signed_in_work(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        request: Request,
        hash: Hash,
        shards: u16,
    ) -> Result<Start, Failure> {
        let times = cx.cluster.times();
        let at_ms = cx.cluster.date()?;
        let user = self.sessions.user(caller.conn).ok_or(Denial::NotSignedIn)?;
        let (account, key, membership_index) = (user.account, user.key, user.membership_index);
        let who = store::Caller { account, device: DeviceId(key.0) };
        let member = user.role == Some(Role::Member);
        let (holder, asker) = (user.is_holder(), user.asker());

        Ok(Start::Step(match request {
            Request::Facts { account: whose, after } if whose == account => {
                Step::Ask(Query::Facts { account, after, own: true }, Freshness::BestEffort)
            }
            Request::Facts { account, after } if member => {
                return Ok(Start::Journal((account, after)));
            }
            Request::Secrets(epochs) if holder => {
                Step::Ask(Query::Secrets { account, key, epochs }, Freshness::BestEffort)
            }
            Request::Submit(facts) if holder => {
                return Ok(Start::Plan(plan::submit(account, facts, times?, Origin::New)));
            }
            Request::GiveBackTogether(all) if holder => {
                return Ok(Start::Plan(plan::give_back_together(all, times?, cx.config)));
            }
            Request::Resubmit(facts) if holder => {
                let origin = Origin::Claimed(who.device);
                return Ok(Start::Plan(plan::submit(account, facts, times?, origin)));
            }
            Request::Proposals if holder => Step::current(Query::Proposals { account }),
            Request::Pending => Step::current(Query::Pending { caller: who, times: times? }),
            Request::Cast(cast) => return Ok(Start::Plan(plan::cast(who, cast, times?))),
            Request::ReturnBallots(ballots) => {
                let key = &cx.config.receipt_key;
                return Ok(Start::Plan(plan::return_ballots(who, ballots, times?, key)));
            }
            Request::CancelAttempts { chat, .. } if user.role == Some(Role::Out) => {
                return Ok(Start::Plan(plan::last_entries(chat, who)));
            }
            Request::EarlierEntries(before) if user.role == Some(Role::Out) => {
                Step::current(Query::EarlierEntries { before, caller: who })
            }
            Request::HoldFacts if user.role == Some(Role::Recovery) => {
                Step::Do(Command::HoldFacts { caller: who, times: times? })
            }
            Request::EarlierEntries(_) | Request::HoldFacts => return Err(not_allowed(user.role)),
            // A device that is barred or out may have voted, or removed itself.
            Request::BackedUp(chat) => return Ok(Start::Plan(plan::backed_up(chat.shard(shards)))),
            Request::CheckIn(subject @ CheckIn::Account) if holder => {
                return Ok(Start::Plan(plan::check_in(who, subject, shards)));
            }
            _ if !member => return Err(not_allowed(user.role)),
            request if asker.quarantine.is_some() && waits_out_quarantine(&request) => {
                return Err(unavailable(Outage::AccountInQuarantine));
            }
            Request::CheckIn(subject) => {
                return Ok(Start::Plan(plan::check_in(who, subject, shards)));
            }

            Request::Append(Append { amends: Some(_), .. })
            | Request::ChangeGroup { append: Append { amends: Some(_), .. }, .. }
            | Request::Amendments { .. }
                if cx.cluster.active_version() < lanternpost_wire::AMENDS_VERSION =>
            {
                return Err(Denial::Unsupported.into());
            }
            Request::WithdrawResignation(chat) => {
                if cx.cluster.active_version() < Request::WITHDRAW_RESIGNATION_VERSION {
                    return Err(Denial::Unsupported.into());
                }
                Step::Do(Command::WithdrawResignation { chat, caller: who, membership_index })
            }
            Request::Resignations(_)
                if cx.cluster.active_version() < lanternpost_wire::CAUSES_VERSION =>
            {
                return Err(Denial::Unsupported.into());
            }
            Request::Resignations(chats) => {
                return Ok(Start::Plan(plan::group::resignations((account, asker), chats, times?)));
            }
            Request::Amendments { chat, after } => {
                Step::current(Query::Amendments { account, asker, chat, after })
            }
            Request::Append(append)
                if (append.entry.account, append.entry.device) == (account, who.device) =>
            {
                let entry = append.entry.clone();
                let uptime = cx.cluster.uptime();
                let step =
                    Step::Do(Command::Append { append, hash, membership_index, at_ms, uptime });
                match &entry.body {
                    Body::Key(record) if !record.added.is_empty() => {
                        let adder = Adder { account, chat: entry.chat, at_ms };
                        return Ok(Start::Plan(adder.add(&record.added, step)));
                    }
                    _ => step,
                }
            }
            Request::ChangeGroup { append, facts }
                if (append.entry.account, append.entry.device) == (account, who.device) =>
            {
                let adder = Adder { account, chat: append.entry.chat, at_ms };
                let added = plan::group::added(&facts)?;
                let resigns = added.is_empty() && plan::group::resigns(&facts, &account);
                let is_waived = !cx.config.holds_resignations
                    && cx.cluster.active_version() >= store::RESIGNATIONS_VERSION;
                let resigner = is_waived
                    .then_some(store::Resigner { say: store::Say::Final, times: <_>::default() });
                let limit = self.meter.byte_limit(cx, &self.sessions, &account);
                let new = NewFacts { facts, era: cx.cluster.era(), limit, resigner };
                let change = Command::ChangeGroup { append, hash, membership_index, at_ms, new };
                return Ok(Start::Plan(match resigns {
                    true => plan::group::resign(change, (who, adder.chat.shard(shards)), times),
                    false => adder.add(&added, Step::Do(change)),
                }));
            }
            Request::StoreFile { chat, .. }
            | Request::PutPiece { chat, .. }
            | Request::GetPiece { chat, .. } => {
                let (shard, limit_bytes) =
                    (chat.shard(shards), cx.config.limits.account_file_bytes);
                let call = plan::files::FileCall {
                    account,
                    asker,
                    chat,
                    shard,
                    at_ms,
                    limit_bytes,
                    is_backed_up: cx.config.are_files_backed_up,
                };
                return Ok(Start::Plan(call.plan(request)));
            }
            Request::GroupFacts { chat, after, bytes } => {
                let query = Query::GroupFacts { account, asker, chat, after, bytes };
                return Ok(Start::Plan(plan::group::list(query, cx.config.receipt_key.clone())));
            }
            Request::ReturnFacts { chat, facts, cuts, seats } => {
                let (shard, era) = (chat.shard(shards), cx.cluster.era());
                let call = plan::group::Return { chat, shard, era, at_ms, cuts };
                return Ok(Start::Plan(match seats {
                    None => call.plan(facts, cx.config),
                    Some(_) if cx.cluster.active_version() < lanternpost_wire::BARS_VERSION => {
                        Err(Denial::Unsupported.into())
                    }
                    Some(seats) => {
                        call.plan_bar(lanternpost_wire::HeldBar { facts, seats }, cx.config)
                    }
                }));
            }
            Request::CancelAttempts { chat, attempt } => {
                let cancel_attempts = Step::Do(Command::CancelAttempts {
                    chat,
                    caller: who,
                    membership_index,
                    attempt,
                });
                match self.meter.byte_limit(cx, &self.sessions, &account) {
                    Some(limit) => {
                        return Ok(Start::Plan(plan::cancel_if_joined(
                            chat,
                            who,
                            cancel_attempts,
                            limit,
                        )));
                    }
                    None => cancel_attempts,
                }
            }
            Request::SetStance { account: other, stance, turn } => {
                let taken = lanternpost_wire::Taken { other, stance, turn };
                return Ok(Start::Plan(plan::set_stance(who, taken)));
            }
            Request::PushKey => {
                let key = Answer::PushKey(cx.config.wakeups.key.clone());
                return Ok(Start::Plan(Ok(Plan::Answer(key))));
            }
            Request::Subscribe(new) => {
                let services = &cx.config.wakeups.services;
                return Ok(Start::Plan(plan::wakeups::subscribe(who, new, services)));
            }
            Request::SetMuted { chats, turn } => {
                Step::Do(Command::Wakeups(who, store::WakeupChange::Mute(chats, turn)))
            }
            Request::Signals(all) => {
                let has_time = self.router.scheduler.has_time_to_spare();
                let urgency =
                    if self.read_index_batches.is_busy { Urgency::Lazy } else { Urgency::Urgent };
                let answer =
                    take_signals(cx, &mut self.sessions, has_time, urgency, (account, asker), all);
                return Ok(Start::Plan(answer.map(Plan::Answer)));
            }
            Request::WatchSignals(chat) => {
                let has_time = self.router.scheduler.has_time_to_spare();
                return watch_signals(user, has_time, caller.id, chat, shards).map(Start::Task);
            }
            Request::StanceTurn => Step::Do(Command::StanceTurn { account }),
            Request::Acquaintances { after } => {
                Step::current(Query::Acquaintances { account, after })
            }
            Request::SecretsFor { holder, epochs } => {
                Step::current(Query::Secrets { account, key: holder.key(), epochs })
            }
            Request::LinkAges if cx.cluster.active_version() < Request::LINK_AGES_VERSION => {
                return Err(Denial::Unsupported.into());
            }
            Request::LinkAges => Step::current(Query::LinkAges { account, times: times? }),
            Request::Unaccept(chat) => {
                if cx.cluster.active_version() < Request::UNACCEPT_VERSION {
                    return Err(Denial::Unsupported.into());
                }
                let consent = Consent::Unaccept;
                Step::Do(Command::Consent { chat, is_direct: false, account, consent })
            }
            Request::Accept(chat) => Step::Do(Command::Consent {
                chat,
                is_direct: false,
                account,
                consent: Consent::Accept,
            }),
            Request::Open(chat) => {
                self.pushes.leasing.note_open(cx, &mut self.sessions, caller.conn, chat, shards);
                Step::current(Query::Open { chat, caller: who, asker })
            }
            Request::Proof { chat, device, after_n, until } => {
                Step::current(Query::Proof { account, asker, chat, device, after_n, until })
            }
            Request::Check { chat, checkpoints } => {
                Step::current(Query::Check { account, asker, chat, checkpoints })
            }
            Request::BeginSenderSession { after, run } => {
                Step::Do(Command::BeginSenderSession { caller: who, after, run })
            }
            Request::EndSenderSessions { before } => {
                return Ok(Start::Plan(plan::end_sender_sessions(who, before)));
            }
            Request::Read(read) => return Ok(Start::Page(account, read)),
            Request::Removal => return Ok(Start::Plan(plan::removal(who, shards))),
            Request::Register { chat, accounts } => {
                let adder = Adder { account, chat, at_ms };
                return Ok(Start::Plan(plan::register(adder, chat.shard(shards), accounts)));
            }
            Request::ChangesSince { cursor, backlog } => {
                user.expects_pushes = true;
                let backlog = backlog.filter(|_| asker.quarantine.is_none());
                let likely = user.shards.with(ShardSet::of([account.shard(shards)]));
                let can_wait =
                    std::mem::take(&mut user.is_renewing) && self.read_index_batches.is_busy;
                let batch = (likely, if can_wait { Urgency::Lazy } else { Urgency::Urgent });
                return Ok(Start::Plan(plan::moved((account, asker), batch, &cursor, backlog)));
            }
            _ => {
                return Err(Denial::Malformed(
                    "the entry is by another device than the session's".into(),
                )
                .into());
            }
        }))
    }
}

fn queue_page(
    cx: &Context,
    sessions: &mut Sessions,
    router: &mut Router<Waiter>,
    caller: Caller,
    account: AccountId,
    read: Read,
    shards: u16,
) -> Result<(), Failure> {
    let reader = Reader { conn: caller.conn, is_short: read.is_short() };
    let asker = sessions.user(caller.conn).ok_or(Denial::NotSignedIn)?.asker();
    let query = Query::Read { account, asker, read };
    let task = Task {
        shard: query.shard(shards),
        work: Work::Page { query, call: caller.id, barrier: Barrier::Without },
        // Nothing fetches the history checkpoints that a replica which is behind would leave out.
        freshness: match read.filter {
            lanternpost_wire::Filter::HistoryCheckpoints => Freshness::Current,
            _ => Freshness::Any,
        },
    };
    let work = (task, Waiter::Call(caller));
    let has_joined = router.scheduler.join_read(reader, cx.now_ms, work);
    has_joined.then_some(()).ok_or(unavailable(Outage::Overloaded))
}

/// The caller, if it is a member of its account and not barred.
fn member(sessions: &mut Sessions, caller: Caller) -> Option<store::Caller> {
    let user = sessions.user(caller.conn)?;
    let who = store::Caller { account: user.account, device: DeviceId(user.key.0) };
    (user.role == Some(Role::Member)).then_some(who)
}
