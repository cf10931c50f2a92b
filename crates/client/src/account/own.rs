//! Keeps the device signed in, and its own account's facts and secrets up to date.
//!
//! Syncing goes in numbered *rounds*: fetch the new facts, then their secrets. A round is
//! *current* if a majority vouched for it. Whoever needs fresh facts asks for the next round and
//! waits until that one or a later one has ended current.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{
    AccountId, DeviceId, DeviceState, EpochId, Fact, FullFact, HolderKeys, Journal, Keyring,
    OwnSecrets, ProposalId,
};
use lanternpost_wire::limits::MAX_SECRETS_ASKED;
use lanternpost_wire::{
    Answer, Attendance, CheckIn, Denial, Facts, Failure, NodeId, Request, Role, SignIn, Welcome,
};
use serde::{Deserialize, Serialize};

use super::acting::{Acting, View};
use super::code::LinkCode;
use super::held_ballots::all;
use super::losses::whole_key;
use super::profile::{Profile, Stage};
use super::secret_pages::SecretPages;
use super::{describe, losses, takeover, unanswered, v3_votes};
use crate::CommandId;
use crate::calls::AccountTag;
use crate::cluster_time::ClusterTime;
use crate::ctx::Kept;
use crate::ctx::{self, Me, backoff_ms};
use crate::signal::{Boundary, Signal};
use crate::storage::Table;
use crate::{Ctx, Error, Event, Lost, Membership, Signer, Warning};

/// After this many failed sign-ins in a row, another node is tried.
const SIGN_INS_PER_NODE: u32 = 4;
/// A device that lacks more facts than this may be unable to keep up with whoever writes them.
const MANY_FACTS: u64 = 16;

/// What the last sign-in said.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct LastSession {
    era: u64,
    home: Option<NodeId>,
    /// How often the cluster was found to have lost facts with no new era to say so.
    rollbacks: u64,
}

/// How far a member has read its own journal.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    /// How many of the journal's facts have had their secrets fetched.
    secrets: usize,
    /// Whether the journal has been whole once, so that further facts are news.
    announces: bool,
}

/// Background work that syncing has found to be due.
#[derive(Default)]
pub(super) struct Due {
    pub(super) settle: bool,
    pub(super) proposals: bool,
    /// When to look whether a change that this device has signed has waited long enough.
    pub(super) waiting_ms: Option<u64>,
    /// While this device may have an open vote: when to look for it next, once the device is out.
    pub(super) vote_ms: Option<u64>,
    /// The targets of removals that wait for the ledger, and that are to be put on this device's ballot.
    pub(super) unwritten_votes: BTreeSet<DeviceId>,
    pub(super) resubmit: bool,
    pub(super) rejoin: bool,
    pub(super) refetch: bool,
    pub(super) offer: bool,
}

/// What the device knows of its account's removals.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Removals {
    Confirmed,
    /// Only a replica that may be behind has spoken. The device asks again, and reports nothing.
    Unknown,
    /// One is stored, and the cluster has not called it confirmed.
    Unconfirmed,
}

pub(super) struct OwnAccount {
    pub(super) profile: Profile,
    /// While a recovery adds this device, it signs in with this instead of its own keys.
    pub(super) recovery: Option<Acting>,
    /// Whether the command that began to take the account over is still running.
    pub(super) is_taking_over: bool,
    pub(super) removals: Removals,
    /// Whether a change may be waiting for this device to finish it.
    pub(super) waiting: bool,
    /// A flow holds a clone while it finishes such a change, and so lets go however it ends.
    pub(super) finishing: Arc<()>,
    pub(super) due: Due,
    /// The latest round at whose start the cluster said that this device had not been added.
    pub(super) unapproved_round: u64,
    /// The latest round in which it was said that the account is closed.
    pub(super) closed_round: u64,
    /// Whether the last sign-in left it open that ballots are to be exchanged or renewed.
    pub(super) reviews_ballots: bool,
    /// The targets of the votes that the user has taken back since the device was opened, in order.
    pub(super) spared: Vec<DeviceId>,
    /// The approved devices of which the user has been told that they found no place.
    pub(super) crowded_out: BTreeSet<DeviceId>,
    /// The devices of which the user has been told that they are barred, and not yet out.
    pub(super) barred_early: BTreeSet<DeviceId>,
    /// Whether the cluster has many facts that are yet to be fetched.
    pub(super) is_far_behind: bool,
    /// Whether the account has declined to add this device.
    pub(super) declined: bool,
    /// The proposals that the user has been told of.
    pub(super) announced: Vec<ProposalId>,
    /// The facts that the cluster has been given again since it lost some, and has taken.
    pub(super) returned: BTreeSet<EpochId>,
    /// How often this device has offered its facts since it could last sign in.
    pub(super) rejoins: u32,
    /// What the last sign-in said of a roll call, less what has been done since.
    pub(super) attendance: Attendance,
    role: Option<Role>,
    /// Whether the cluster's last word was that it does not know this member.
    forgotten: bool,
    /// How many facts the sign-in spoke for, when it said whether a removal was open.
    welcomed: u64,
    /// Answers to calls made under another number are out of date.
    turn: u64,
    asking: bool,
    retry_ms: u64,
    failures: u32,
    wanted: u64,
    begun: u64,
    synced: u64,
    /// The latest round that a removal has waited for.
    urgent: u64,
    /// The latest round whose facts were current while pages of their secrets were still to come.
    backlogged: u64,
    /// Whether the last round ended current, on the present connection.
    current: bool,
    /// Whether the round under way is current so far.
    vouched: bool,
    progress: Progress,
    secret_pages: SecretPages,
}

impl OwnAccount {
    pub(super) fn open(cx: &mut Ctx) -> Result<Self, Error> {
        let profile = Profile::open(cx)?;
        let last: LastSession = cx.db.get(&Table::Session.key()).unwrap_or_default();
        (cx.session_state.era, cx.session_state.cluster_era) =
            (last.era + last.rollbacks, last.era);
        cx.session.set_home(last.home);
        cx.session
            .set_nodes(profile.cluster.iter().flat_map(|cluster| cluster.nodes.clone()).collect());
        let progress = cx.db.get(&Table::Progress.key());
        let mut own = Self {
            profile,
            recovery: None,
            is_taking_over: false,
            removals: Removals::Confirmed,
            waiting: false,
            finishing: Arc::default(),
            due: Due::default(),
            unapproved_round: 0,
            closed_round: 0,
            reviews_ballots: false,
            spared: Vec::new(),
            crowded_out: BTreeSet::new(),
            barred_early: BTreeSet::new(),
            is_far_behind: false,
            declined: false,
            announced: Vec::new(),
            returned: BTreeSet::new(),
            rejoins: 0,
            attendance: Attendance::default(),
            role: None,
            forgotten: false,
            welcomed: 0,
            turn: 0,
            asking: false,
            retry_ms: 0,
            failures: 0,
            wanted: 0,
            begun: 0,
            synced: 0,
            urgent: 0,
            backlogged: 0,
            current: false,
            vouched: false,
            secret_pages: SecretPages::default(),
            progress: progress.unwrap_or(Progress { secrets: 0, announces: false }),
        };
        own.profile.account().inspect(|account| cx.load_journal(account));
        if own.take_seat(cx).is_some() && progress.is_none() {
            own.save_progress(cx);
        }
        let has_voted = cx.member().is_some() && !super::held_ballots::own(cx).against.is_empty();
        own.due.vote_ms = has_voted.then_some(0);
        Ok(own)
    }

    pub(super) fn journal<'a>(&self, cx: &'a Ctx) -> Option<&'a Journal> {
        cx.journal(&self.profile.account()?)
    }

    /// The keys that the device acts with.
    pub(super) fn keyring(&self, account: AccountId) -> Keyring {
        Keyring::new(account, self.keys().clone())
    }

    fn keys(&self) -> &HolderKeys {
        self.recovery.as_ref().map_or(&self.profile.keys, |acting| acting.keyring.keys())
    }

    /// How many facts have had their secrets fetched for the keys in use.
    fn secrets_fetched(&self) -> usize {
        self.recovery.as_ref().map_or(self.progress.secrets, |acting| acting.secrets)
    }

    pub(super) fn removed_by(&self, cx: &Ctx) -> Vec<Signer> {
        let Some(journal) = self.journal(cx).filter(|_| cx.session_state.out) else {
            return Vec::new();
        };
        match journal.device(self.profile.keys.id()).map(|device| device.state) {
            Some(DeviceState::Removed { fact, .. }) => journal
                .fact(&cx.db, fact)
                .map(|fact| describe::signers(journal, &fact))
                .unwrap_or_default(),
            _ => Vec::new(),
        }
    }

    /// Asks for a round that begins after now, and returns its number.
    pub(super) fn want_sync_pass(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    /// As [`want_sync_pass`](Self::want_sync_pass), without waiting for a backlog of secrets to end.
    pub(super) fn want_urgent_sync_pass(&mut self) -> u64 {
        self.urgent = self.want_sync_pass();
        self.urgent
    }

    /// Whether `round` or a later one has current facts, and is still fetching many secrets.
    pub(super) fn is_backlogged_since(&self, round: u64) -> bool {
        self.backlogged >= round && self.backlogged > self.synced
    }

    pub(super) fn note_unfetched(&mut self, facts: u64) {
        self.is_far_behind = facts > MANY_FACTS;
    }

    pub(super) fn has_synced(&self, round: u64) -> bool {
        self.synced >= round
    }

    /// Any fact but a removal must be authored only while this holds, or it could not link to the
    /// latest epochs. A removal brings in no one who would need the links.
    pub(super) fn has_all_secrets(&self, cx: &Ctx) -> bool {
        self.journal(cx).is_none_or(|journal| journal.len() <= self.secrets_fetched())
            || self.is_shut_out(cx)
    }

    /// The journal has only `len` facts left, all of whose secrets have been fetched.
    pub(super) fn on_journal_shortened(&mut self, cx: &mut Ctx, len: usize) {
        self.progress.secrets = len;
        self.save_progress(cx);
        self.want_sync_pass();
    }

    /// Whether the keys in use get no more secrets.
    fn is_shut_out(&self, cx: &Ctx) -> bool {
        let key = self.keys().id();
        self.role == Some(Role::Out) || self.journal(cx).is_some_and(|journal| journal.is_out(key))
    }

    pub(super) fn is_current(&self, cx: &Ctx) -> bool {
        self.current && cx.online() && cx.session.is_fresh(cx.now_ms) && !self.holds_lost_facts(cx)
    }

    /// Whether this device has facts beyond those that the cluster has given it since its last loss.
    pub(super) fn holds_lost_facts(&self, cx: &Ctx) -> bool {
        self.journal(cx).is_some_and(|journal| {
            journal.len() as u64 > cx.fact_cursor(journal.account()) && !journal.needs_upgrade()
        })
    }

    /// Whether the cluster takes this device for a member, although its own facts put it out.
    pub(super) fn is_out_only_here(&self, cx: &Ctx) -> bool {
        cx.session_state.out && self.role.is_some_and(|role| role != Role::Out)
    }

    pub(super) fn is_signed_in(&self) -> bool {
        self.role.is_some()
    }

    pub(super) fn looks_unreachable(&self, cx: &Ctx) -> bool {
        cx.session.link().is_none() || self.failures > 0
    }

    pub(super) fn can_ask(&self, cx: &Ctx, request: &Request) -> bool {
        use Request::{FindName, FindRecovery, GetOffer, GiveBack, GiveUpLink, PutOffer, SignUp};
        let open_to_guests = matches!(
            request,
            SignUp(_)
                | FindName(_)
                | FindRecovery(_)
                | PutOffer { .. }
                | GetOffer(_)
                | GiveBack(_)
                | GiveUpLink(_)
        ) || (self.forgotten && matches!(request, Request::Submit(_)));
        self.role.is_some() && !self.follows_check_in(cx, request)
            || (open_to_guests && cx.session.link().is_some())
    }

    /// Whether `request` is a new grant, which the check-in that is under way may be needed for.
    fn follows_check_in(&self, cx: &Ctx, request: &Request) -> bool {
        let (Request::Submit(facts), Some(journal)) = (request, self.journal(cx)) else {
            return false;
        };
        let new = facts.iter().map(|(fact, _)| fact).filter(|it| !journal.contains(it.id()));
        self.attendance.owes_account
            && cx.online()
            && !self.holds_lost_facts(cx)
            && new.filter_map(Fact::change).any(|change| change.is_grant())
    }

    /// Starts over with a sign-in, because the link or the keys to use have changed.
    pub(super) fn sign_out(&mut self, cx: &mut Ctx) {
        self.turn += 1;
        self.secret_pages.reset();
        cx.session.set_signer(None);
        (self.role, self.asking, self.current, self.retry_ms) = (None, false, false, 0);
        if std::mem::take(&mut cx.session_state.online) {
            cx.signals.push_back(Signal::Offline);
            cx.emit(Event::Offline);
        }
    }

    /// Starts to sign in to `account` until it is a member there.
    pub(super) fn begin_joining(
        &mut self,
        cx: &mut Ctx,
        account: AccountId,
        code: Option<LinkCode>,
    ) {
        self.profile.set_stage(cx, Stage::Joining { account, code });
        (self.progress.secrets, self.declined) = (0, false);
        cx.db.delete(Table::Unshown.key());
        cx.load_journal(&account);
        self.sign_out(cx);
    }

    /// Forgets the recovery key, and goes back to the device's own.
    pub(super) fn end_recovery(&mut self, cx: &mut Ctx) {
        if self.recovery.take().is_some() {
            self.sign_out(cx);
        }
    }

    /// Whether background work of this kind is due. The caller is to start it.
    pub(super) fn take_due(&mut self, purpose: Purpose, now_ms: u64) -> bool {
        match purpose {
            Purpose::Settle => std::mem::take(&mut self.due.settle),
            Purpose::Proposals => std::mem::take(&mut self.due.proposals),
            Purpose::FinishWaiting => {
                self.due.waiting_ms.take_if(|at_ms| *at_ms <= now_ms).is_some()
            }
            Purpose::Resubmit | Purpose::ReturnShares => std::mem::take(&mut self.due.resubmit),
            Purpose::VoteMeanwhile => !self.due.unwritten_votes.is_empty(),
            Purpose::KeepVote => self.due.vote_ms.is_some_and(|at_ms| at_ms <= now_ms),
            Purpose::Rejoin => std::mem::take(&mut self.due.rejoin),
            Purpose::Refetch => std::mem::take(&mut self.due.refetch),
            Purpose::KeepOffer => std::mem::take(&mut self.due.offer),
            Purpose::CheckIn(CheckIn::Account) => self.attendance.owes_account,
            Purpose::CheckIn(CheckIn::Groups) => self.attendance.owes_groups,
            Purpose::FinishRemoval => self.removals != Removals::Confirmed,
            Purpose::Command(_) | Purpose::Recovery(_) | Purpose::SettleSends => false,
        }
    }

    /// Someone is waiting, so don't sit out a long pause.
    pub(super) fn hurry(&mut self) {
        self.retry_ms = 0;
    }

    pub(super) fn next_wake_ms(&self, now_ms: u64) -> Option<u64> {
        let all = [self.due.waiting_ms, self.due.vote_ms, Some(self.retry_ms)];
        all.into_iter().flatten().filter(|at_ms| *at_ms > now_ms).min()
    }

    /// Signs in, or begins a round, if either is due.
    pub(super) fn step(&mut self, cx: &mut Ctx) {
        let Some((account, (binding, _))) = self.profile.account().zip(cx.session.link()) else {
            return;
        };
        if self.asking
            || cx.now_ms < self.retry_ms
            || (self.role.is_some() && self.has_synced(self.wanted))
        {
            return;
        }
        self.begun += 1;
        self.wanted = self.begun;
        if self.role.is_some() {
            return self.ask_facts(cx, account);
        }
        let keys = self.keys();
        let nodes_version = self.profile.nodes_version;
        let background = cx.foreground.sign_in(&cx.db, cx.config.background);
        self.ask(
            cx,
            Request::SignIn(SignIn {
                nodes_version,
                background,
                checks_in: Some(true),
                ..SignIn::new(account, keys.signing(), &binding)
            }),
        );
        let is_member = self.recovery.is_none() && !self.forgotten && cx.shut_out().is_none();
        cx.signals.push_back(Signal::SigningIn { is_member });
    }

    pub(super) fn on_answer(&mut self, cx: &mut Ctx, turn: u64, answer: Result<Answer, Lost>) {
        let Some(account) = self.profile.account().filter(|_| turn == self.turn) else { return };
        let answer = match answer {
            Ok(Answer::Secrets(page)) => {
                let Some(all) = self.secret_pages.take(cx.now_ms, page) else { return };
                Ok(Answer::Secrets(all))
            }
            other => {
                self.turn += u64::from(self.secret_pages.reset());
                other
            }
        };
        self.asking = false;
        match answer {
            Ok(Answer::Welcome(welcome)) => self.on_welcome(cx, account, welcome),
            Ok(Answer::Facts(page)) => self.on_facts(cx, account, page),
            Ok(Answer::Secrets(secrets)) => self.on_secrets(cx, account, secrets),
            Err(Lost::Failed(Failure::Denied(Denial::NotAMember))) if cx.member().is_none() => {
                cx.session.awaits_approval(cx.now_ms);
                (self.unapproved_round, self.due.offer) = (self.begun, true);
                self.retry_ms = cx.now_ms + (100 + 20 * self.begun).min(1_000);
            }
            Err(Lost::Failed(Failure::Denied(Denial::Removed))) if self.role.is_some() => {
                self.role = Some(Role::Out);
                self.fail(cx, 0);
            }
            // It keeps trying, since the operator may open the account again.
            Err(Lost::Failed(Failure::Denied(denial @ Denial::Closed))) => {
                let closed = Error::refused(denial);
                self.closed_round = self.begun;
                if cx.session_state.lost.replace(closed.clone()).is_none() {
                    cx.emit(Event::Warning(Warning::Failed(closed)));
                }
                self.fail(cx, 0);
            }
            Err(Lost::Failed(Failure::Denied(denial))) => {
                self.forgotten = self.role.is_none()
                    && cx.member().is_some()
                    && matches!(denial, Denial::NotAMember | Denial::NoSuchAccount);
                self.due.rejoin = self.forgotten;
                if self.failures == SIGN_INS_PER_NODE && cx.session_state.lost.is_none() {
                    cx.emit(Event::Warning(Warning::Failed(Error::refused(denial))));
                }
                self.fail(cx, 0);
            }
            Err(lost) => self.fail(cx, lost.retry_ms()),
            Ok(_) => self.fail(cx, 0),
        }
    }

    /// The cluster has lost data. Facts are never forgotten here, so that an old store can't undo
    /// a removal; the cluster's are fetched afresh, and those that it lacks are offered again.
    fn on_store_behind(&mut self, cx: &mut Ctx) {
        let Some(account) = self.profile.account() else { return };
        cx.rewind_facts(account);
        self.returned.clear();
        cx.db.put(Table::Refill.key(), &true);
        self.want_sync_pass();
        cx.warn(Kept::StoreRestored);
    }

    /// Becomes a member of the account whose journal now holds this device.
    pub(super) fn join(&mut self, cx: &mut Ctx, account: AccountId, boundary: Option<Boundary>) {
        let name = cx.journal(&account).map(Journal::name).unwrap_or_default().to_owned();
        self.profile.set_stage(cx, Stage::Member { account, name });
        cx.db.delete(Table::Offer.key());
        cx.db.delete(Table::Takeover.key());
        if let Some(membership) = self.take_seat(cx) {
            cx.emit(Event::Joined(membership));
        }
        cx.signals.extend(boundary.map(Signal::Boundary));
        self.save_progress(cx);
    }

    fn take_seat(&mut self, cx: &mut Ctx) -> Option<Membership> {
        let Stage::Member { account, name } = &self.profile.stage else { return None };
        let (account, keys) = (*account, &self.profile.keys);
        let (device, signing, keyring) =
            (keys.id(), keys.signing().clone(), Keyring::new(account, keys.clone()));
        cx.session_state.me = Some(Me { account, device, name: name.clone(), signing, keyring });
        cx.session_state.out = cx.journal(&account).is_some_and(|journal| journal.is_out(device));
        Some(Membership { account, device, name: name.clone() })
    }

    fn save_progress(&self, cx: &mut Ctx) {
        if cx.member().is_some() {
            cx.db.put(Table::Progress.key(), &self.progress);
        }
    }

    fn on_welcome(&mut self, cx: &mut Ctx, account: AccountId, welcome: Welcome) {
        self.role = Some(welcome.role);
        cx.session_state.signed_in =
            ClusterTime { date_ms: welcome.now_ms, uptime: welcome.uptime };
        cx.session_state.signed_in_steady_ms = cx.now_ms;
        (self.forgotten, self.due.rejoin, self.rejoins) = (false, false, 0);
        // A replica that may be behind can't say that nothing is open, so the device asks.
        let is_stale = !welcome.current;
        let has_removed = |journal: &Journal| !journal.out_devices().is_empty();
        self.removals = self.removals.max(match welcome.removing {
            true if welcome.current => Removals::Unconfirmed,
            true => Removals::Unknown,
            false if is_stale && cx.journal(&account).is_some_and(has_removed) => Removals::Unknown,
            false => Removals::Confirmed,
        });
        self.welcomed = welcome.facts;
        let attendance = *welcome.attendance.clone().unwrap_or_default();
        if attendance.awaited != self.attendance.awaited {
            super::describe::name_awaited(cx, &attendance.awaited);
        }
        self.attendance = attendance;
        cx.catch_up
            .on_sign_in(self.attendance.quarantine.is_some() && !self.attendance.owes_account);
        let may_wait = welcome.proposals > 0 || is_stale;
        self.reviews_ballots = may_wait || differ(cx, welcome.ballots);
        self.due.proposals |= self.reviews_ballots || !self.announced.is_empty();
        self.due.vote_ms = self.due.vote_ms.and(Some(0));
        self.waiting = may_wait;
        if !super::unwritten::load(cx).is_empty() {
            self.due.waiting_ms = Some(0);
        }
        self.due.refetch = !losses::lacking(cx).is_empty();
        self.note_unfetched(welcome.facts.saturating_sub(cx.fact_cursor(account)));
        Self::take_role(cx, welcome.role);
        self.profile.learn_nodes(cx, welcome.nodes_version, *welcome.nodes);
        let last = cx.db.get::<LastSession>(&Table::Session.key());
        let was = last.unwrap_or(LastSession { era: welcome.era, ..LastSession::default() });
        // With as many facts as before, only their reduction shows that some are others now.
        let fetched = cx.fact_cursor(account);
        let is_other = |journal: &Journal| {
            (journal.len() as u64, fetched) == (welcome.facts, welcome.facts)
                && journal.root() != welcome.root
        };
        let behind = welcome.current
            && (welcome.facts < fetched || cx.journal(&account).is_some_and(is_other));
        let rollbacks = was.rollbacks + u64::from(behind);
        let this = LastSession { era: welcome.era, home: welcome.home.or(was.home), rollbacks };
        if last != Some(this) {
            cx.db.put(Table::Session.key(), &this);
        }
        (cx.session_state.era, cx.session_state.cluster_era) =
            (this.era + this.rollbacks, this.era);
        if behind || was.era != this.era {
            self.on_store_behind(cx);
        }
        let is_held = |fact: &EpochId| cx.db.get::<FullFact>(&whole_key(*fact)).is_some();
        // Contacts may have given back all that a rollback lost, so that nothing above shows it.
        if welcome.role == Role::Member && welcome.bare.is_some_and(|it| it.iter().any(is_held)) {
            cx.db.put(Table::Refill.key(), &true);
        }
        if super::given_up::next_lost(cx).is_some() {
            (self.reviews_ballots, self.due.proposals) = (true, true);
        }
        if matches!(welcome.role, Role::Member | Role::Barred { .. } | Role::Out) && welcome.current
        {
            cx.on_latest_sender_session(welcome.run);
        }
        if welcome.role == Role::Member {
            cx.session.signed_in(cx.now_ms, welcome.home);
            cx.session.set_signer(Some((account, self.keys().signing().clone())));
        }
        if welcome.role == Role::Member && super::losses::lacks_receipts(cx, account) {
            cx.rewind_facts(account);
        }
        self.vouched = welcome.current;
        // A removal may have overtaken the count.
        if welcome.facts > cx.fact_cursor(account) || welcome.role == Role::Out {
            self.ask_facts(cx, account);
        } else {
            self.ask_secrets(cx, account);
        }
    }

    fn take_role(cx: &mut Ctx, role: Role) {
        cx.session_state.lost = None;
        let barred_by = if let Role::Barred { by } = role { Some(by) } else { None };
        if std::mem::replace(&mut cx.session_state.barred_by, barred_by) != barred_by {
            cx.emit(Event::Barred { by: barred_by });
        }
    }

    fn ask_facts(&mut self, cx: &mut Ctx, account: AccountId) {
        self.ask(cx, Request::Facts { account, after: cx.fact_cursor(account) });
    }

    fn on_facts(&mut self, cx: &mut Ctx, account: AccountId, page: Facts) {
        let (more, current) = (page.more && !page.facts.is_empty(), page.current);
        // A removal waits for current facts before it makes any call that could be refused.
        if !current && self.urgent > self.synced {
            cx.session.note_stale_answer(cx.now_ms);
        }
        self.is_far_behind = more;
        let out_before = cx.journal(&account).map_or(0, |journal| journal.out_devices().len());
        // A removal that the cluster has got back is no news here, but its chain ends may be lost.
        let removes = |fact: &Fact| fact.change().is_some_and(|it| !it.removed().is_empty());
        let has_new_removal = page.next > self.welcomed && page.facts.iter().any(removes);
        let taken = cx.take_facts(account, page, None);
        let Some(journal) = cx.journal(&account) else { return self.fail(cx, 0) };
        if has_new_removal
            || journal.len() as u64 > self.welcomed && journal.out_devices().len() > out_before
        {
            self.removals = Removals::Unconfirmed;
        }
        self.vouched = current && (taken.whole || journal.needs_upgrade());
        if more && taken.whole {
            self.ask_facts(cx, account);
        } else {
            self.ask_secrets(cx, account);
        }
    }

    /// The next epochs whose secrets have not been fetched.
    fn lacking(&self, cx: &Ctx) -> Vec<EpochId> {
        let ids = self.journal(cx).into_iter().flat_map(Journal::ids);
        ids.skip(self.secrets_fetched()).take(MAX_SECRETS_ASKED).collect()
    }

    fn ask_secrets(&mut self, cx: &mut Ctx, account: AccountId) {
        match self.lacking(cx) {
            lacking if lacking.is_empty() || self.is_shut_out(cx) => {
                self.secret_pages.reset();
                self.end_sync_pass(cx, account)
            }
            lacking => {
                for epochs in self.secret_pages.ask(cx.now_ms, &lacking) {
                    self.ask(cx, Request::Secrets(epochs));
                }
            }
        }
    }

    fn on_secrets(
        &mut self,
        cx: &mut Ctx,
        account: AccountId,
        mut secrets: Vec<(EpochId, OwnSecrets)>,
    ) {
        let (keyring, mut asked) = (self.keyring(account), self.lacking(cx));
        // A fact may have come back without its secrets, which its author won't ask for again.
        for (id, own) in secrets.iter_mut().filter(|(_, own)| losses::is_bare(own)) {
            if let Some(full) = cx.db.get::<FullFact>(&whole_key(*id)) {
                *own = full.secrets.for_holder(keyring.id());
            }
        }
        let Some(journal) = cx.contacts.journal(&account) else { return self.fail(cx, 0) };
        let view = View::new(&mut cx.db, &mut self.recovery);
        let journal_len = journal.len() as u64;
        let came = |id: &EpochId| secrets.iter().any(|(epoch, _)| epoch == id);
        // An epoch can be open by a link while its own links were cut from a page. Only the first is
        // never cut, so if that did not come, the cluster lacks it.
        let is_settled = |(at, id): &(usize, &EpochId)| {
            came(id)
                || keyring.has_received(&view, **id)
                || *at == 0 && keyring.secret(&view, **id).is_some()
        };
        let settled = asked.iter().enumerate().take_while(is_settled);
        asked.truncate(settled.count());
        self.take_secrets(cx, account, secrets);
        if asked.is_empty() {
            // The cluster may have lost a fact before this device could fetch its secrets.
            self.due.rejoin |= self.vouched && journal_len > cx.fact_cursor(account);
            return self.fail(cx, 0);
        }
        if let Some(acting) = &mut self.recovery {
            acting.advance(&mut cx.db, asked.len());
            return self.ask_more_secrets(cx, account);
        }
        self.progress.secrets += asked.len();
        self.save_progress(cx);
        if self.progress.announces {
            let notices: Vec<_> =
                asked.into_iter().filter_map(|id| describe::notice(cx, id)).collect();
            notices.into_iter().for_each(|notice| cx.emit(Event::Notice(notice)));
        }
        self.ask_more_secrets(cx, account);
    }

    /// Opens what `secrets` lead to, and keeps the facts that came with every holder's seal.
    pub(super) fn take_secrets(
        &mut self,
        cx: &mut Ctx,
        account: AccountId,
        secrets: Vec<(EpochId, OwnSecrets)>,
    ) {
        if self.recovery.is_none() {
            losses::note(cx, &secrets);
        }
        let Some(journal) = cx.contacts.journal(&account) else { return };
        let keyring = self.keyring(account);
        let mut view = View::new(&mut cx.db, &mut self.recovery);
        let whole =
            |(id, own): &(EpochId, OwnSecrets)| own.whole(keyring.id(), journal.fact(&view, *id)?);
        let has_others = secrets.iter().filter(|(_, own)| !own.other_seals.is_empty());
        let whole: Vec<_> = has_others.filter_map(whole).collect();
        keyring.learn(&mut view, journal, secrets);
        whole.iter().for_each(|full| cx.db.put(whole_key(full.fact.id()), full));
    }

    /// A thief can write secrets faster than this device fetches them. So once they run to several
    /// pages, a removal goes ahead on the facts alone, and a round that it waits for begins at once.
    fn ask_more_secrets(&mut self, cx: &mut Ctx, account: AccountId) {
        if !self.has_all_secrets(cx) {
            if self.vouched {
                self.backlogged = self.begun;
            }
            if self.urgent > self.begun {
                return;
            }
        }
        self.ask_secrets(cx, account);
    }

    fn end_sync_pass(&mut self, cx: &mut Ctx, account: AccountId) {
        let Some(journal) = cx.journal(&account) else { return self.fail(cx, 0) };
        let (device, keyring) = (self.profile.keys.id(), self.keyring(account));
        let (member, out) = (journal.is_member(device), journal.is_out(device));
        self.due.settle |= self.vouched
            && member
            && self.recovery.is_none()
            && (keyring.must_rotate(&cx.db, journal) || super::losses::is_unsealed(cx, journal));
        self.due.resubmit |= self.vouched
            && member
            && (self.holds_lost_facts(cx) || super::losses::must_refill(cx))
            && !journal.needs_upgrade();
        self.due.resubmit |= out && super::losses::lost_replacement(cx, journal).is_some();
        self.vouched &= self.role != Some(Role::Out) || journal.is_out(keyring.id());
        let mut was_out = cx.session_state.out;
        if let Stage::Joining { code, .. } = &self.profile.stage
            && self.recovery.is_none()
            && (member || out)
        {
            let boundary = match journal.device(device).filter(|_| code.is_some()) {
                Some(grant) => {
                    let link = grant.added_in;
                    super::noted_heads::read(&mut cx.db, &keyring, link).map(Boundary::Heads)
                }
                None => takeover::began(cx, account).map(|began| Boundary::Recovery {
                    began,
                    was_interrupted: !self.is_taking_over,
                }),
            };
            self.join(cx, account, boundary);
            was_out = false;
        }
        self.current = self.vouched;
        if self.vouched {
            (self.synced, self.failures) = (self.begun, 0);
        } else {
            self.fail(cx, 0);
        }
        if cx.member().is_none() {
            return;
        }
        self.waiting |= !super::held_ballots::crowded_out(cx).is_empty();
        cx.session_state.out = out;
        cx.session_state.barred_by.take_if(|_| out);
        cx.session_state.unvouched = !self.vouched;
        cx.session_state.facts_opened = self.progress.secrets;
        if out && !was_out {
            cx.emit(Event::Removed { by: self.removed_by(cx) });
        }
        if !self.progress.announces {
            self.progress.announces = true;
            self.save_progress(cx);
        }
        cx.signals.push_back(Signal::Journal(account));
        let admitted = self.role == Some(Role::Member) || cx.config.plays_thief();
        if let Some((_, node)) =
            cx.session.link().filter(|_| admitted && !cx.online() && !cx.removed())
        {
            cx.emit(Event::Online { node: node.to_owned() });
            cx.session_state.online = true;
            cx.signals.push_back(Signal::Online);
        }
    }

    fn ask(&mut self, cx: &mut Ctx, request: Request) {
        self.asking = true;
        cx.session.call(cx.now_ms, ctx::Tag::Account(AccountTag::Sync(self.turn)), request);
    }

    /// The round is to be tried again after a pause.
    fn fail(&mut self, cx: &mut Ctx, at_least_ms: u64) {
        let failures =
            if cx.open_commands.is_empty() { self.failures } else { self.failures.min(3) };
        self.retry_ms = cx.now_ms + backoff_ms(failures, &mut cx.rng).max(at_least_ms);
        self.failures += 1;
        self.current = false;
        if self.role.is_none() && self.failures.is_multiple_of(SIGN_INS_PER_NODE) {
            cx.session.reject_node(cx.now_ms);
        }
    }
}

/// Why a flow runs. Background work of one kind runs once at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Command(CommandId),
    /// A command during which the device may sign in with the recovery key.
    Recovery(CommandId),
    Settle,
    FinishRemoval,
    Proposals,
    /// A removal or a link that this device has signed may have waited long enough.
    FinishWaiting,
    /// A removal that this device has asked for waits for the ledger.
    VoteMeanwhile,
    Resubmit,
    /// This device is out, and holds a replacement of the shares that the cluster has lost.
    ReturnShares,
    /// This device is out, and has unconfirmed sends.
    SettleSends,
    /// This device is out, and may have an open vote.
    KeepVote,
    /// The cluster has lost the facts that made this device a member.
    Rejoin,
    /// Secrets that the cluster lacked may be back.
    Refetch,
    /// The device waits to be approved.
    KeepOffer,
    /// A restored cluster waits to hear from this device.
    CheckIn(CheckIn),
}

/// Whether a cluster with this digest has a ballot to give or to take.
pub(super) fn differ(cx: &Ctx, digest: Option<Hash>) -> bool {
    all(cx).digest() != digest || v3_votes::are_kept(cx) || unanswered::are_kept(cx)
}
