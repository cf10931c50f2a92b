//! Holds each account to its quota, without asking the account's shard about each call.
//!
//! A gateway judges by its copy of the quota, which comes with a sign-in. It reports what was used
//! afterwards, and the answer brings in what the account has used at other gateways. Calls wait
//! only if they outrun those answers.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use lanternpost_group::{Change, Fact};
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountLimits, Command, Outcome, Placed, Quota, Usage};
use lanternpost_wire::{Answer, Body, Denial, Failure, Limit, Outage, Request, Role};

use super::{Caller, Waiter};
use crate::gateway::sessions::{Known, Sessions};
use crate::{
    ConnId,
    gateway::{
        Checked, Context,
        plan::{Step, StepResult, group},
        router::Router,
    },
};

/// The most that waits for its shard's turn to be reported. A small limit lowers it to a sixteenth.
const UNREPORTED_BYTES: u64 = 256 << 10;
const UNREPORTED_CHATS: u64 = 64;
/// How often one shard has its turn.
const TURN_MS: u64 = 1_000;
/// The most accounts in one report.
const REPORT_ACCOUNTS: usize = 64;
/// A refusal by a copy that is older than this is not final, and the copy is fetched again.
const FRESH_MS: u64 = 1_000;
const REFRESH_MS: u64 = 50;
/// A device is asked to wait this long for a limit. A longer wait is a refusal.
const LONGEST_WAIT_MS: u64 = 2_000;
/// Room for a rotation or a merge in an account of twelve devices, which a removal may need.
const SMALL_CHANGE_BYTES: u64 = 32 << 10;

/// What a call will be charged if it takes effect.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bill {
    account: AccountId,
    usage: Usage,
}

/// What an account has used here that its shard has not heard of. It outlasts connections.
#[derive(Debug, Default)]
struct Tab {
    /// Of calls that are still open.
    pending: Usage,
    unreported: Usage,
    open_reports: usize,
    /// Whether the last report was given up, so that no call waits for the next.
    is_cut_off: bool,
    is_listed: bool,
}

/// What a shard is being told that some accounts have used.
#[derive(Debug)]
pub(crate) struct Report {
    number: u64,
    shard: ShardId,
    usage: Vec<(AccountId, Usage)>,
    is_repeated: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    defaults: AccountLimits,
    tabs: HashMap<AccountId, Tab>,
    /// Those to look at when their shard has its turn.
    listed: BTreeMap<ShardId, Vec<AccountId>>,
    last_turn: (ShardId, u64),
    last_report: u64,
    open_reports: BTreeSet<u64>,
}

/// How the limits treat a call.
#[derive(Clone, Copy, PartialEq)]
enum Class {
    /// A device's removal or a recovery may need it. It is never refused.
    Vital,
    /// Refused only while the account is suspended.
    Exempt,
    Limited,
}

/// The class of a call of `bytes`, and what it uses.
fn classify(request: &Request, role: Role, bytes: u64) -> (Class, Usage) {
    let stores = |chats| Usage { bytes, chats, removal_index: 0 };
    match request {
        Request::Append(append) => match &append.entry.body {
            // The store takes one chain end for each removed writer, but any number of hints beside it.
            Body::ChainEnd { .. } if append.hints.is_empty() => (Class::Vital, stores(0)),
            // An account has one conversation with itself, which its devices begin unasked.
            Body::Key(record) if record.added.iter().any(|it| *it != append.entry.account) => {
                (Class::Limited, stores(1))
            }
            _ => (Class::Limited, stores(0)),
        },
        Request::ChangeGroup { facts, .. } => {
            let facts: Vec<_> = group::parse(facts).collect();
            let changes = || facts.iter().map(Fact::change);
            let adds = changes().any(|it| matches!(it, Change::Add(_) | Change::Create { .. }));
            // The group's shard applies the limit after all, if no one goes.
            let is_exempt = !adds && changes().all(|it| it.is_departure() || it.is_root());
            (if is_exempt { Class::Exempt } else { Class::Limited }, stores(adds.into()))
        }
        Request::Signals(_) | Request::WatchSignals(_) => (Class::Exempt, Usage::default()),
        // Files have a limit of their own.
        Request::StoreFile { .. }
        | Request::PutPiece { .. }
        | Request::GetPiece { .. }
        | Request::Amendments { .. }
        | Request::GroupFacts { .. } => (Class::Exempt, Usage::default()),
        // The account's shard counts these itself.
        Request::Submit(facts) | Request::Resubmit(facts) => {
            let mut changes = facts.iter().filter_map(|(fact, _)| fact.change());
            let is_vital = role == Role::Recovery
                || bytes <= SMALL_CHANGE_BYTES
                || changes.any(|change| !change.removed().is_empty());
            (if is_vital { Class::Vital } else { Class::Limited }, Usage::default())
        }
        // What calls an act off is no more limited than the act.
        Request::CancelAttempts { .. } | Request::WithdrawResignation(_) => {
            (Class::Vital, stores(0))
        }
        // A device has one subscription, which each of its syncs renews.
        Request::Subscribe(Some(_)) => (Class::Limited, Usage { bytes: 0, ..stores(0) }),
        Request::SetMuted { .. } => (Class::Limited, stores(0)),
        // Each makes rows whose keys are longer than the call.
        Request::SetStance { .. }
        | Request::StanceTurn
        | Request::Accept(_)
        | Request::Unaccept(_) => (Class::Limited, Usage { bytes: 4 * bytes, ..stores(0) }),
        // A new device must learn where its history ends, or later messages would count as old.
        Request::ChangesSince { backlog: None, .. } => (Class::Vital, Usage::default()),
        Request::Register { .. }
        | Request::Open(_)
        | Request::Read(_)
        | Request::ChangesSince { .. } => (Class::Exempt, Usage::default()),
        _ => (Class::Vital, Usage::default()),
    }
}

impl Meter {
    /// Sets the limits of an account that has none of its own.
    pub fn set_defaults(&mut self, defaults: AccountLimits) {
        self.defaults = defaults;
    }

    /// Whether `call` must wait for the answer to a report, because the next one is already due.
    pub(super) fn outruns_reports(
        &self,
        sessions: &Sessions,
        conn: ConnId,
        call: &Checked,
    ) -> bool {
        let outruns = || {
            let user = sessions.get(conn)?.user.as_ref()?;
            let tab = self.tabs.get(&user.account)?;
            let is_awaited = tab.open_reports > 0 && !tab.is_cut_off;
            if !is_awaited || !self.is_report_due(sessions, &user.account) {
                return None;
            }
            let (class, usage) = classify(call.request.as_ref().ok()?, user.role?, call.bytes);
            Some(class == Class::Limited && !usage.is_empty())
        };
        outruns().unwrap_or(false)
    }

    /// Refuses a call of `bytes` that is past a limit. Otherwise it gives `caller` its bill.
    pub(super) fn admit(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<Waiter>,
        caller: &mut Caller,
        request: &Request,
        bytes: u64,
    ) -> Result<(), Failure> {
        let user = sessions.user(caller.conn).filter(|user| user.is_holder());
        let Some((account, role)) = user.and_then(|user| Some((user.account, user.role?))) else {
            return Ok(());
        };
        let Some(known) = sessions.known_quota(&account) else { return Ok(()) };
        let (class, usage) = classify(request, role, bytes);
        let obstacle = match class {
            Class::Vital => None,
            _ if known.quota.is_suspended => Some(Limit::Suspended),
            Class::Exempt => None,
            Class::Limited => self.obstacle(cx, &account, known.quota, usage),
        };
        if let Some(limit) = obstacle {
            return Err(self.refusal(cx, sessions, router, caller, limit, known));
        }
        if !usage.is_empty() {
            let usage = Usage { removal_index: known.quota.removal_index, ..usage };
            self.tabs.entry(account).or_default().pending.add(usage);
            caller.bill = Some(Bill { account, usage });
        }
        Ok(())
    }

    /// The limit that the account has reached, if it has reached its total or its rate of bytes.
    pub(super) fn byte_limit(
        &self,
        cx: &Context,
        sessions: &Sessions,
        account: &AccountId,
    ) -> Option<Limit> {
        self.obstacle(cx, account, sessions.known_quota(account)?.quota, Usage::default())
    }

    fn obstacle(
        &self,
        cx: &Context,
        account: &AccountId,
        quota: Quota,
        wanted: Usage,
    ) -> Option<Limit> {
        let pending = self.tabs.get(account).map(|tab| tab.pending).unwrap_or_default();
        quota.obstacle((wanted, pending), &self.defaults, cx.cluster.unix_ms())
    }

    fn refusal(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<Waiter>,
        caller: &Caller,
        limit: Limit,
        known: Known,
    ) -> Failure {
        cx.stats.limited += 1;
        let is_fresh = known.fresh_at_ms.is_some_and(|at_ms| cx.now_ms < at_ms + FRESH_MS);
        let retry_ms = match limit.retry_ms() {
            Some(retry_ms) if retry_ms <= LONGEST_WAIT_MS => retry_ms,
            _ if is_fresh => return Denial::Limit(limit).into(),
            _ => {
                sessions.check_role(cx, router, caller.conn);
                REFRESH_MS
            }
        };
        Failure::Unavailable { why: Outage::Limit(limit), retry_ms: retry_ms as u32 }
    }

    /// Charges for a call that has ended, unless it is certain to have stored nothing.
    pub(super) fn settle_bill(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<Waiter>,
        bill: Bill,
        result: &Result<Answer, Failure>,
    ) {
        let Bill { account, usage } = bill;
        let (Ok(shards), now_ms) = (cx.cluster.shards(), cx.cluster.unix_ms()) else { return };
        let tab = self.tabs.entry(account).or_default();
        tab.pending.bytes -= usage.bytes;
        tab.pending.chats -= usage.chats;
        if !std::mem::replace(&mut tab.is_listed, true) {
            self.listed.entry(account.shard(shards)).or_default().push(account);
        }
        if !result.as_ref().is_err_and(Failure::is_uncertain)
            && matches!(result, Ok(Answer::Stale(_)) | Err(_))
        {
            return;
        }
        tab.unreported.add(usage);
        let local = sessions.local_mut(&account);
        if let Some(Known { quota, .. }) = local.and_then(|local| local.quota.as_mut()) {
            quota.charge(usage, &self.defaults, now_ms);
        }
        self.report_if_due(cx, sessions, router, account.shard(shards), account);
    }

    /// Takes an account's quota from its shard, unless the copy here is newer.
    pub(crate) fn learn_quota(
        &mut self,
        cx: &Context,
        sessions: &mut Sessions,
        account: &AccountId,
        mut quota: Quota,
    ) {
        let Some(local) = sessions.local_mut(account) else { return };
        let before = local.quota.map(|known| known.quota);
        match before {
            Some(before) if before.index > quota.index => return,
            Some(before) if before.index == quota.index => quota = before,
            _ => {
                if let Some(tab) = self.tabs.get(account) {
                    quota.charge(tab.unreported, &self.defaults, cx.cluster.unix_ms());
                }
            }
        }
        local.quota = Some(Known { quota, fresh_at_ms: Some(cx.now_ms) });
        if before.is_some_and(|before| before.is_suspended != quota.is_suspended) {
            sessions.conns_of(account).into_iter().for_each(|conn| sessions.resync(conn));
        }
    }

    /// Gives the next shard its turn, if that is due.
    pub(crate) fn sweep(&mut self, cx: &mut Context, router: &mut Router<Waiter>) {
        let (last, at_ms) = self.last_turn;
        let Ok(shards) = cx.cluster.shards() else { return };
        if cx.now_ms >= at_ms + TURN_MS {
            let shard = (last + 1) % shards;
            self.last_turn = (shard, cx.now_ms);
            self.report_listed(cx, router, shard, |tab| tab.open_reports == 0);
        }
    }

    /// Starts reporting all that accounts have used here. Returns a mark for [`Self::has_reported`].
    pub fn report_usage(&mut self, cx: &mut Context, router: &mut Router<Waiter>) -> u64 {
        let shards: Vec<_> = self.listed.keys().copied().collect();
        shards.into_iter().for_each(|shard| self.report_listed(cx, router, shard, |_| true));
        self.last_report
    }

    /// Whether every report up to `mark` has been answered or given up. Later ones don't count.
    pub fn has_reported(&self, mark: u64) -> bool {
        self.open_reports.first().is_none_or(|first| *first > mark)
    }

    /// Reports the tabs that are `picked`, and forgets those that have been idle.
    fn report_listed(
        &mut self,
        cx: &mut Context,
        router: &mut Router<Waiter>,
        shard: ShardId,
        picked: fn(&Tab) -> bool,
    ) {
        let Some(mut accounts) = self.listed.remove(&shard) else { return };
        let tabs = &mut self.tabs;
        accounts.retain(|account| {
            let is_busy = |tab: &Tab| {
                tab.open_reports > 0 || !tab.unreported.is_empty() || !tab.pending.is_empty()
            };
            tabs.get(account).is_some_and(is_busy) || tabs.remove(account).is_none()
        });
        let due = accounts.iter().filter(|account| tabs.get(account).is_some_and(picked));
        let due: Vec<_> = due.copied().collect();
        due.chunks(REPORT_ACCOUNTS).for_each(|some| self.report(cx, router, shard, some));
        self.listed.extend((!accounts.is_empty()).then_some((shard, accounts)));
    }

    /// Whether the account has used too much here to wait for its shard's turn.
    fn is_report_due(&self, sessions: &Sessions, account: &AccountId) -> bool {
        let Some(Tab { unreported, .. }) = self.tabs.get(account) else { return false };
        let defaults = self.defaults;
        let limits =
            sessions.known_quota(account).map_or(defaults, |it| it.quota.limits(&defaults));
        let bytes = UNREPORTED_BYTES.min(limits.burst_bytes.min(limits.total_bytes) / 16);
        unreported.bytes > bytes || unreported.chats > UNREPORTED_CHATS.min(limits.burst_chats / 16)
    }

    fn report_if_due(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        router: &mut Router<Waiter>,
        shard: ShardId,
        account: AccountId,
    ) {
        let is_free = self.tabs.get(&account).is_some_and(|tab| tab.open_reports == 0);
        if is_free && self.is_report_due(sessions, &account) {
            self.report(cx, router, shard, &[account]);
        }
    }

    fn report(
        &mut self,
        cx: &mut Context,
        router: &mut Router<Waiter>,
        shard: ShardId,
        accounts: &[AccountId],
    ) {
        let take = |account: &AccountId| {
            let tab = self.tabs.get_mut(account)?;
            (!tab.unreported.is_empty()).then(|| {
                tab.open_reports += 1;
                (*account, std::mem::take(&mut tab.unreported))
            })
        };
        let usage: Vec<_> = accounts.iter().filter_map(take).collect();
        if !usage.is_empty() {
            self.last_report += 1;
            let number = self.last_report;
            self.open_reports.insert(number);
            self.send_report(cx, router, Report { number, shard, usage, is_repeated: false });
        }
    }

    fn send_report(&mut self, cx: &mut Context, router: &mut Router<Waiter>, report: Report) {
        let shards = cx.cluster.shards().expect("calls have been served, so there is a map");
        let (defaults, at_ms) = (self.defaults, cx.cluster.unix_ms());
        let (shard, usage) = (report.shard, report.usage.clone());
        let charge = Command::Charge { shard, usage, defaults, at_ms };
        router.route(cx, Step::Do(charge).task(shards), Waiter::Report(report));
    }

    /// Returns the accounts whose calls need wait for it no longer.
    pub(super) fn reported(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<Waiter>,
        mut report: Report,
        result: StepResult,
    ) -> Vec<AccountId> {
        // What may have been counted is not counted again: too little harms no one's chats.
        if !matches!(result, Err(Failure::Unavailable { .. })) {
            report.usage.iter_mut().for_each(|(_, usage)| *usage = Usage::default());
        }
        // One failure may be a failover. Only a second shows the shard to be out of reach.
        if result.is_err() && !report.is_repeated {
            self.send_report(cx, router, Report { is_repeated: true, ..report });
            return Vec::new();
        }
        self.open_reports.remove(&report.number);
        for (account, usage) in &report.usage {
            let Some(tab) = self.tabs.get_mut(account) else { continue };
            tab.open_reports -= 1;
            tab.is_cut_off = result.is_err();
            tab.unreported.add(*usage);
        }
        if let Ok(Outcome::Quotas(quotas)) = result {
            for (account, quota) in quotas {
                self.learn_quota(cx, sessions, &account, quota);
                self.report_if_due(cx, sessions, router, report.shard, account);
            }
        }
        report.usage.into_iter().map(|(account, _)| account).collect()
    }
}
