//! Runs the account's many-step operations.
//!
//! A flow is a chain of closures. Each returns a [`Step`]: what to wait for, and what to do then.
//! Every call that a flow makes is safe to repeat, so the runner retries it across outages and
//! reconnections, and a flow sees only an answer or a final denial. No flow keeps state on disk:
//! after a crash, what is left to do is found again from the facts.

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, Change, DeviceId, Journal};
use lanternpost_wire::{Act, Answer, Denial, Failure, Outage, Request};

use super::foreseen::Foreseen;
use super::own::{OwnAccount, Purpose};
use super::{ChatsState, unwritten};
use crate::calls::AccountTag;
use crate::ctx::{self, backoff_ms};
use crate::{Ctx, Error, Lost, Reply};

/// How long a flow that can do without a sync waits for a cluster that looks unreachable.
const GIVE_UP_MS: u64 = 1_500;

pub(super) type Flow = Result<Step, Error>;
type Then<T> = Box<dyn FnOnce(&mut Env<'_>, T) -> Flow + Send>;
type Answers = Vec<Result<Answer, Lost>>;
type Condition = Box<dyn Fn(&Env<'_>) -> bool + Send>;

pub(super) enum Step {
    Done(Box<Reply>),
    Call(Box<Request>, Then<Result<Answer, Denial>>),
    Calls(Vec<Request>, Then<Answers>),
    Sleep(u64, Then<()>),
    Sync {
        must: bool,
        /// A round that has been asked for, if that will do.
        round: Option<u64>,
        then: Then<()>,
    },
    /// With a patience, it goes on after that long or at its deadline in any case.
    When(Condition, Option<u64>, Then<()>),
    Resolve(String, Then<AccountId>),
    /// Runs the first flow to its end, and goes on with the second. The first does not wait for a ledger.
    Both(Then<()>, Then<Option<Error>>),
}

/// What a flow works with.
pub(super) struct Env<'a> {
    pub(super) cx: &'a mut Ctx,
    pub(super) own: &'a mut OwnAccount,
    pub(super) chats: ChatsState,
    /// What to answer if the deadline passes before the next step.
    pub(super) at_deadline: &'a mut Result<Reply, Error>,
    pub(super) foreseen: &'a mut Foreseen,
}

pub(super) struct Running {
    pub(super) purpose: Purpose,
    deadline_ms: u64,
    at_deadline: Result<Reply, Error>,
    foreseen: Foreseen,
    /// Whether a call has changed the account, or may have. `Unreachable` would then be untrue.
    has_acted: bool,
    /// The devices whose removal it has asked for, in calls that may have arrived.
    pub(super) removes: BTreeSet<DeviceId>,
    wait: Option<Wait>,
    rest: Option<Rest>,
    /// Set if the cluster's ledger has held up the call in hand.
    obstacle: Option<Error>,
}

/// What follows once the flow in hand has ended, and what to answer at the deadline meanwhile.
type Rest = (Then<Option<Error>>, Result<Reply, Error>);

enum Wait {
    Call(Call),
    /// To send these side by side.
    Calls(Vec<Request>, Then<Answers>),
    /// For so many answers in all.
    Answers(usize, Answers, Then<Answers>),
    Until(u64, Then<()>),
    /// For this round of syncing to end current, or to give up on it from the given time on.
    Round(u64, Option<u64>, Then<()>),
    When(Condition, Option<u64>, Then<()>),
    Name(String, Then<AccountId>),
}

struct Call {
    request: Box<Request>,
    then: Then<Result<Answer, Denial>>,
    /// When to send it. `None` while it is in flight.
    send_ms: Option<u64>,
    failures: u32,
}

pub(super) fn done(reply: Reply) -> Flow {
    Ok(Step::Done(Box::new(reply)))
}

/// Makes a call, and hands on its answer or its denial.
pub(super) fn try_call(
    request: Request,
    then: impl FnOnce(&mut Env<'_>, Result<Answer, Denial>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Call(Box::new(request), Box::new(then)))
}

/// Makes a call whose denial ends the flow.
pub(super) fn call(
    request: Request,
    then: impl FnOnce(&mut Env<'_>, Answer) -> Flow + Send + 'static,
) -> Flow {
    try_call(request, |env, answer| match answer {
        Ok(answer) => then(env, answer),
        Err(denial) => Err(env.denied(denial)),
    })
}

/// Makes calls that change nothing, side by side and only once, and hands on how they ended, in any order.
pub(super) fn call_each(
    requests: Vec<Request>,
    then: impl FnOnce(&mut Env<'_>, Answers) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Calls(requests, Box::new(then)))
}

/// Asks what waits at the account, and `also`, beside a `round` of syncing. See [`Foreseen`].
pub(super) fn foresee(
    round: u64,
    also: Option<Request>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let requests = also.into_iter().chain([Request::Pending, Request::Proposals]);
    call_each(requests.collect(), move |env, answers| {
        let answers = answers.into_iter().flatten().collect();
        *env.foreseen = Foreseen { answers, at_ms: env.cx.now_ms, round: Some(round) };
        then(env)
    })
}

pub(super) fn sleep(
    pause_ms: u64,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Sleep(pause_ms, plain(then)))
}

/// Goes on once the device holds every fact that the account had when this was called.
pub(super) fn synced(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    synced_by(None, then)
}

/// As [`synced`], for a `round` that has been asked for, if there is one.
pub(super) fn synced_by(
    round: Option<u64>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Sync { must: true, round, then: plain(then) })
}

/// As [`synced`], but does not wait for a backlog of the facts' secrets.
pub(super) fn synced_facts(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    sleep(0, |env| with_facts_of(env.own.want_urgent_sync_pass(), then))
}

/// As [`synced_facts`], for a round that has been asked for.
pub(super) fn with_facts_of(
    round: u64,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    when(
        move |env| env.has_facts_of(round) || env.cx.session_state.lost.is_some(),
        move |env| if env.has_facts_of(round) { then(env) } else { synced(then) },
    )
}

/// As [`synced`], but goes on without if the cluster is out of reach, or has too many facts to fetch soon.
pub(super) fn synced_if_possible(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    Ok(Step::Sync { must: false, round: None, then: plain(then) })
}

pub(super) fn when(
    condition: impl Fn(&Env<'_>) -> bool + Send + 'static,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::When(Box::new(condition), None, plain(then)))
}

/// As [`when`], but goes on without after a short while.
pub(super) fn when_if_soon(
    condition: impl Fn(&Env<'_>) -> bool + Send + 'static,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::When(Box::new(condition), Some(GIVE_UP_MS), plain(then)))
}

pub(super) fn resolve(
    name: String,
    then: impl FnOnce(&mut Env<'_>, AccountId) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Resolve(name, Box::new(then)))
}

/// Runs `first`, which must not use this itself, and goes on however that ends.
pub(super) fn after(
    first: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    after_trying(first, |env, _| then(env))
}

/// As [`after`], and hands on the error with which `first` has ended.
pub(super) fn after_trying(
    first: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
    then: impl FnOnce(&mut Env<'_>, Option<Error>) -> Flow + Send + 'static,
) -> Flow {
    Ok(Step::Both(plain(first), Box::new(then)))
}

/// The error for an answer of the wrong kind.
pub(super) fn unexpected() -> Error {
    Error::refused("the cluster's answer makes no sense here; check that both sides are up to date")
}

fn plain(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Then<()> {
    Box::new(|env, ()| then(env))
}

impl Env<'_> {
    /// This account's journal.
    pub(super) fn journal(&self) -> Result<&Journal, Error> {
        self.own.journal(self.cx).ok_or(Error::NotCurrent)
    }

    /// Whether `round` has brought all its facts, if not yet their secrets.
    pub(super) fn has_facts_of(&self, round: u64) -> bool {
        (self.own.has_synced(round) && self.own.has_all_secrets(self.cx))
            || self.own.is_backlogged_since(round)
            || self.cx.session_state.out
    }

    pub(super) fn denied(&self, denial: Denial) -> Error {
        match denial {
            Denial::Version(_) => Error::TooOld,
            Denial::Removed => Error::Removed { by: self.own.removed_by(self.cx) },
            Denial::Barred => self.cx.shut_out().unwrap_or_else(|| Error::refused(denial)),
            Denial::NoSuchOffer => {
                Error::NotFound(format!("{denial}; check it, or link the new device again"))
            }
            _ => Error::refused(denial),
        }
    }
}

/// What resumes a flow.
pub(super) enum Wake {
    Start(Then<()>),
    /// Nothing in particular: see whether what it waits for has come.
    Check,
    Answer(Result<Answer, Lost>),
    Name(Result<AccountId, Error>),
}

impl Running {
    pub(super) fn new(purpose: Purpose, deadline_ms: u64) -> Self {
        let at_deadline = Err(Error::Unreachable);
        Self {
            purpose,
            deadline_ms,
            at_deadline,
            foreseen: Foreseen::default(),
            has_acted: false,
            removes: BTreeSet::new(),
            wait: None,
            rest: None,
            obstacle: None,
        }
    }

    pub(super) fn extend(&mut self, by_ms: u64) {
        self.deadline_ms = self.deadline_ms.saturating_add(by_ms);
    }

    pub(super) fn awaits_name(&self, name: &str) -> bool {
        matches!(&self.wait, Some(Wait::Name(awaited, _)) if awaited == name)
    }

    pub(super) fn next_wake_ms(&self, now_ms: u64) -> Option<u64> {
        let wait_ms = match &self.wait {
            Some(Wait::Call(call)) => call.send_ms,
            Some(Wait::Until(at_ms, _)) => Some(*at_ms),
            Some(Wait::Round(_, give_up_ms, _) | Wait::When(_, give_up_ms, _)) => *give_up_ms,
            _ => None,
        };
        let times = wait_ms.into_iter().chain([self.deadline_ms]);
        times.filter(|at_ms| (now_ms + 1..u64::MAX).contains(at_ms)).min()
    }

    /// Runs the flow until it has to wait. Returns its result if it has ended.
    pub(super) fn run(
        &mut self,
        id: u64,
        (cx, own, chats): (&mut Ctx, &mut OwnAccount, ChatsState),
        wake: Wake,
    ) -> Option<Result<Reply, Error>> {
        let (at_deadline, foreseen) = (&mut self.at_deadline, &mut self.foreseen);
        let env = &mut Env { cx, own, chats, at_deadline, foreseen };
        let expired = env.cx.now_ms >= self.deadline_ms;
        let mut next = match (wake, self.wait.take()) {
            (Wake::Start(first), _) => Next::SenderSession(first(env, ())),
            (Wake::Answer(answer), Some(Wait::Call(call))) => {
                if call.has_acted(&answer) {
                    self.has_acted = true;
                    self.removes.extend(call.removes().into_iter().filter(|_| self.rest.is_none()));
                }
                let obstacle = call.obstacle(env, &answer);
                if obstacle.is_some() && !call.is_vote() {
                    self.has_acted |= plan_vote(env, call.removes());
                }
                if obstacle.is_some() || !matches!(answer, Err(Lost::Link | Lost::NotSent)) {
                    self.obstacle.clone_from(&obstacle);
                }
                match obstacle.filter(|_| self.rest.is_some()) {
                    Some(obstacle) => Next::SenderSession(Err(obstacle)),
                    None => call.answered(env, answer),
                }
            }
            (Wake::Answer(answer), Some(Wait::Answers(count, mut answers, then))) => {
                answers.push(answer);
                Wait::Answers(count, answers, then).check(env, id, expired)
            }
            (Wake::Name(found), Some(Wait::Name(_, then))) => {
                Next::SenderSession(found.and_then(|account| then(env, account)))
            }
            (_, wait) => wait?.check(env, id, expired),
        };
        let wait = loop {
            next = match next {
                Next::SenderSession(Ok(Step::Both(first, then))) => {
                    self.rest = Some((then, env.at_deadline.clone()));
                    Next::SenderSession(first(env, ()))
                }
                Next::SenderSession(end @ (Ok(Step::Done(_)) | Err(_)))
                    if let Some((then, at_deadline)) = self.rest.take() =>
                {
                    (*env.at_deadline, self.has_acted) = (at_deadline, false);
                    self.obstacle = None;
                    Next::SenderSession(then(env, end.err()))
                }
                Next::SenderSession(Err(error)) => return Some(Err(error)),
                Next::SenderSession(Ok(step)) => match Wait::begin(env, step) {
                    Ok(wait) => wait.check(env, id, expired),
                    Err(reply) => return Some(Ok(*reply)),
                },
                Next::Wait(wait) => break wait,
            };
        };
        // A recovery can bring back more than this device can.
        if let (Purpose::Command(_), Wait::Round(_, None, _), Some(lost)) =
            (self.purpose, &wait, &env.cx.session_state.lost)
        {
            return Some(Err(lost.clone()));
        }
        // A device that is shut out can look nothing up.
        if let (Wait::Name(..), Some(why)) = (&wait, env.cx.shut_out()) {
            return Some(Err(why));
        }
        if !expired {
            self.wait = Some(wait);
            return None;
        }
        if let Some((_, at_deadline)) = self.rest.take() {
            return Some(at_deadline);
        }
        let is_acting = matches!(&wait, Wait::Call(it) if it.is_change() && it.send_ms.is_none());
        if let (true, Wait::Call(call)) = (is_acting, &wait) {
            self.removes.extend(call.removes());
        }
        Some(match &*env.at_deadline {
            Err(Error::Unreachable | Error::Unconfirmed)
                if let Some(why) = self.obstacle.take() =>
            {
                let is_in_doubt = (self.has_acted || is_acting) && !why.is_unconfirmed();
                Err(if is_in_doubt { Error::Unwritten { has_barred: false } } else { why })
            }
            Err(Error::Unreachable) if self.has_acted || is_acting => Err(Error::Unconfirmed),
            Err(Error::Unreachable) if env.cx.member().is_none() => {
                Err(env.cx.shut_out().unwrap_or(Error::Unreachable))
            }
            reply => reply.clone(),
        })
    }
}

enum Next {
    SenderSession(Flow),
    Wait(Wait),
}

impl Wait {
    /// What `step` waits for, or else the flow's reply.
    fn begin(env: &mut Env<'_>, step: Step) -> Result<Self, Box<Reply>> {
        let now_ms = env.cx.now_ms;
        Ok(match step {
            Step::Done(reply) => return Err(reply),
            Step::Call(request, then) => match env.foreseen.take(&request, now_ms) {
                Some(answer) => Self::Until(0, Box::new(|env, ()| then(env, Ok(answer)))),
                None => Self::Call(Call { request, then, send_ms: Some(0), failures: 0 }),
            },
            Step::Calls(requests, then) => Self::Calls(requests, then),
            Step::Both(..) => unreachable!("the runner takes this step itself"),
            Step::Sleep(pause_ms, then) => Self::Until(now_ms + pause_ms, then),
            Step::Sync { must, round, then } => {
                let round = round.unwrap_or_else(|| env.own.want_sync_pass());
                Self::Round(round, (!must).then_some(now_ms + GIVE_UP_MS), then)
            }
            Step::When(condition, patience_ms, then) => {
                Self::When(condition, patience_ms.map(|ms| now_ms + ms), then)
            }
            Step::Resolve(name, then) => match env.cx.resolve(&name) {
                Some(account) => Self::Until(0, Box::new(move |env, ()| then(env, account))),
                None => Self::Name(name, then),
            },
        })
    }

    fn check(self, env: &mut Env<'_>, id: u64, expired: bool) -> Next {
        let now_ms = env.cx.now_ms;
        let is_stuck = env.own.looks_unreachable(env.cx) || env.own.is_far_behind;
        let gives_up = |give_up_ms| expired || (now_ms >= give_up_ms && is_stuck);
        match self {
            Self::Until(at_ms, then) if at_ms <= now_ms => Next::SenderSession(then(env, ())),
            Self::Round(round, give_up_ms, then)
                if (env.own.has_synced(round) && env.own.has_all_secrets(env.cx))
                    || env.cx.session_state.out
                    || give_up_ms.is_some_and(gives_up) =>
            {
                Next::SenderSession(then(env, ()))
            }
            Self::When(condition, give_up_ms, then)
                if env.cx.signals.is_empty() && condition(env)
                    || give_up_ms.is_some_and(|at_ms| expired || now_ms >= at_ms) =>
            {
                Next::SenderSession(then(env, ()))
            }
            Self::Call(mut call) => {
                let due = call.send_ms.is_some_and(|send_ms| send_ms <= now_ms) && !expired;
                if due && env.own.can_ask(env.cx, &call.request) {
                    call.send_ms = None;
                    env.cx.session.call(
                        env.cx.now_ms,
                        ctx::Tag::Account(AccountTag::Flow(id)),
                        (*call.request).clone(),
                    );
                }
                Next::Wait(Self::Call(call))
            }
            Self::Calls(requests, then)
                if !expired && requests.iter().all(|it| env.own.can_ask(env.cx, it)) =>
            {
                let wait = Self::Answers(requests.len(), Vec::new(), then);
                for request in requests {
                    env.cx.session.call(now_ms, ctx::Tag::Account(AccountTag::Flow(id)), request);
                }
                wait.check(env, id, expired)
            }
            Self::Answers(count, answers, then) if answers.len() == count => {
                Next::SenderSession(then(env, answers))
            }
            wait => Next::Wait(wait),
        }
    }
}

impl Call {
    fn answered(mut self, env: &mut Env<'_>, answer: Result<Answer, Lost>) -> Next {
        match answer {
            Ok(answer) => Next::SenderSession((self.then)(env, Ok(answer))),
            Err(Lost::Failed(Failure::Denied(denial))) => {
                Next::SenderSession((self.then)(env, Err(denial)))
            }
            Err(lost) => {
                // Someone is waiting, and the flow's deadline bounds the retries.
                let pause_ms =
                    backoff_ms(self.failures.min(4), &mut env.cx.rng).max(lost.retry_ms());
                self.send_ms = Some(env.cx.now_ms + pause_ms);
                self.failures += 1;
                Next::Wait(Wait::Call(self))
            }
        }
    }

    /// Why the call has to wait, if that is for the ledger. A removal is noted then, to be repeated.
    fn obstacle(&self, env: &mut Env<'_>, answer: &Result<Answer, Lost>) -> Option<Error> {
        match answer {
            Err(Lost::Failed(Failure::Unwritten(barred))) => {
                if self.is_by_recovery_key(env) {
                    unwritten::note_recovery(env.cx, self.removes());
                }
                let me = env.cx.member().map(|me| me.device).filter(|_| env.own.recovery.is_none());
                let told = &mut env.own.barred_early;
                let is_outnumbered = me.is_some()
                    && (env.cx.removed() || env.cx.shut_out().is_some())
                    && !self.removes().is_empty();
                let signs = is_outnumbered
                    || matches!(&*self.request, Request::Cast(it) if matches!(it.act, Act::Sign(_)));
                Some(unwritten::note(env.cx, (me, told), (self.removes(), signs), &barred.devices))
            }
            Err(Lost::Failed(Failure::Unavailable { why: why @ Outage::LedgerDown, .. })) => {
                Some(Error::Unavailable(why.to_string()))
            }
            _ => None,
        }
    }

    fn is_by_recovery_key(&self, env: &Env<'_>) -> bool {
        let Request::Submit(facts) = &*self.request else { return false };
        let key = env.journal().ok().and_then(|it| it.recovery_key());
        facts.iter().any(|(fact, _)| fact.signers().any(|it| Some(it) == key))
    }

    fn is_vote(&self) -> bool {
        matches!(&*self.request, Request::Cast(it) if matches!(it.act, Act::Ask(_)))
    }

    fn is_change(&self) -> bool {
        match &*self.request {
            Request::Cast(cast) => cast.act != Act::Renew,
            request => matches!(request, Request::Submit(_) | Request::SignUp(_)),
        }
    }

    /// The devices that it votes or signs against.
    fn removes(&self) -> Vec<DeviceId> {
        match &*self.request {
            Request::Cast(cast) => cast.act.targets().to_vec(),
            Request::Submit(facts) => {
                let changes = facts.iter().filter_map(|(fact, _)| fact.change());
                changes.flat_map(Change::removed).copied().collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether the copy that got `answer` has changed the account, or may have.
    fn has_acted(&self, answer: &Result<Answer, Lost>) -> bool {
        self.is_change()
            && match answer {
                Ok(answer) => !matches!(answer, Answer::Missed(_)),
                Err(lost) => lost.is_uncertain(),
            }
    }
}

/// Has this device vote against `targets` while their removal waits for the ledger, and says whether it will.
fn plan_vote(env: &mut Env<'_>, targets: Vec<DeviceId>) -> bool {
    let Some(me) = env.cx.member().map(|me| me.device) else { return false };
    let votes = env.cx.session.versions.agreed() >= lanternpost_wire::BARS_VERSION
        && matches!(&targets[..], all @ [_, ..] if !all.contains(&me));
    env.own.due.unwritten_votes.extend(targets.into_iter().filter(|_| votes));
    votes
}
