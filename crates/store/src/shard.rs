//! The state machine: passes each command and query to the part that holds its subject.

mod applying;
mod at_once;
mod copying;
mod finishing;
mod gate;
mod groups;
mod member_bars;
mod opening;
mod preparing;
mod queue;
mod recorded;
mod replaying;
mod set_aside;
mod tiers;

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId, FullFact};
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv, Machine, ShardId};
use lanternpost_wire::{Answer, CheckIn, Denial, ERA_SHIFT, LogHash, Version};

pub use self::recorded::Recorded;
pub use self::tiers::Tier;
use crate::account::{self, Accounts, Terms, wakeups};
use crate::chat::{self, Chats, NewFacts, Occasion, Proposed, Stage};
use crate::files::{File, Files};
use crate::keys::Space;
use crate::ledger::{Gate, LedgerState};
use crate::log_hash::LogHashIndex;
use crate::renewal::{Opened, Renewal};
use crate::roll_call::{self, Loss, RollCall};
use crate::rules::Rules;
use crate::served::{Served, Watch};
use crate::{
    AccountChange, Applied, Asker, Change, Claim, Closure, Command, Commit, HeldDeviceSet,
    IndexJump, Moment, Offered, Outcome, Query, Restriction, Telling, Times, Work, closure,
    directory, hash_command, offers, quota, reconcile, sender_sessions, strangers,
};

/// The version of the layout of keys, values and history records.
const FORMAT: u8 = 1;

/// What a node's shards are opened with.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Roughly how much memory all of a node's replicas may keep conversations in. It changes no result.
    pub cache_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { cache_bytes: 256 << 20 }
    }
}

/// One replica of one shard.
pub struct Shard {
    id: ShardId,
    applied: u64,
    log_hash: LogHash,
    index_jump: IndexJump,
    watch: Watch,
    files: Files,
    roll_call: Option<RollCall>,
    /// Those six, as of the last command that can't be undone.
    kept: (u64, LogHash, IndexJump, Watch, Files, Option<RollCall>),
    queue: queue::Queue,
    kept_queue: queue::Queue,
    gate: Arc<Gate>,
    kept_gate: Arc<Gate>,
    flushed_hash: LogHash,
    opened: Opened,
    kept_opened: Opened,
    trail: LogHashIndex,
    has_subscribers: bool,
    accounts: Accounts,
    chats: Chats,
}

impl Machine for Shard {
    type Config = Config;
    type Output = Applied;

    fn open(config: &Config, id: ShardId, applied: u64, kv: &Kv) -> Self {
        let format = Space::Format.key().get(kv).unwrap_or(FORMAT);
        assert!(format == FORMAT, "shard {id} is stored in format {format}: upgrade this node");
        let chats = Chats::new(config.cache_bytes, kv);
        let gate = gate::load(kv);
        let log_hash = Space::LogHash.key().get(kv).unwrap_or_default();
        let (index_jump, files, queue) =
            (IndexJump::load(kv), Files::load(kv), queue::Queue::load(kv));
        let watch = Served::load(kv).watch.stopped(queue.state().is_down);
        let opened = Renewal::load(kv).opened();
        let roll_call = RollCall::load(kv).and_then(|it| it.at(watch.seen()));
        Self {
            id,
            applied,
            log_hash,
            index_jump,
            watch,
            files,
            roll_call,
            kept: (applied, log_hash, index_jump, watch, files, roll_call),
            queue,
            kept_queue: queue,
            gate: gate.clone(),
            kept_gate: gate,
            flushed_hash: log_hash,
            opened,
            kept_opened: opened,
            trail: LogHashIndex::open(applied, kv),
            has_subscribers: wakeups::has_subscribers(kv),
            accounts: Accounts::open(kv),
            chats,
        }
    }

    fn version_of(command: &[u8]) -> Version {
        Command::version(command)
    }

    fn is_urgent(command: &[u8]) -> bool {
        Command::decode(command).is_ok_and(|(_, it)| it.is_urgent())
    }

    fn stamp(command: Bytes, active: Version) -> Bytes {
        Command::stamp(command, active)
    }

    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> Applied {
        if std::mem::replace(&mut self.applied, index).trailing_zeros() >= INDEX_ERA_SHIFT {
            Space::Format.key().put(kv, &FORMAT);
        }
        self.log_hash = hash_command(self.log_hash, command);
        self.trail.push(self.moment());
        let (bytes, queue, mut written) = (command.len() as u64, self.queue, None);
        let (rules, watch) = (Rules::of(Command::version(command)), self.watch);
        self.note_opening(rules, kv);
        let mut decoded = Command::decode(command);
        // A restore can bring closings in parts to a version that takes them whole.
        if let Ok((..lanternpost_wire::Closing::PARTS_VERSION, Command::Close { closures, .. })) =
            &mut decoded
        {
            closures.iter_mut().for_each(|it| it.part_signatures = None);
        }
        let result = decoded.and_then(|(version, command)| match command {
            Command::Ledger { step, .. } => {
                let change;
                (change, written) = self.take_step(step, version, kv);
                Ok((Work::Ready(Ok(Outcome::Answer(Answer::Done))), change))
            }
            Command::Gate { step, .. } => {
                self.take_gate_step(step, kv);
                let mut changes = self.settle_without_ledger(kv);
                changes.extend(self.unseat_closed(kv));
                Ok((Work::Ready(Ok(Outcome::Answer(Answer::Done))), Change::all(changes)))
            }
            Command::Close { closures, era, .. } if self.is_closed() => {
                let closed = Vec::from_iter(closures.iter().filter_map(|it| it.apply(kv)));
                closed.iter().for_each(|it| self.unseat_later(it.account, era, kv));
                Ok((Work::Ready(Ok(Outcome::Answer(Answer::Done))), None))
            }
            command if self.is_closed() => match command.passes_gate() {
                true => self.run(version, command, bytes, kv),
                false => Ok((Work::Ready(Ok(Outcome::Throttled)), None)),
            },
            command if self.queue.is_recording() => self.prepare(version, command, bytes, kv),
            command => self.run(version, command, bytes, kv),
        });
        self.note_opening(rules, kv);
        if let Ok((_, Some(change))) = &result {
            self.queue.note_growth(change, kv);
            if rules.keeps_bars() && !self.is_closed() && !self.ledger().is_replaying {
                self.spread_restrictions(change, kv);
            }
        }
        if rules.records_time() && self.watch.is_news_since(watch) {
            self.queue.note_time(kv);
        }
        if self.queue != queue {
            self.queue.fix_record(&self.chats, kv);
            self.queue.save(kv);
        }
        if !kv.may_undo() {
            self.keep(kv);
        }
        let (work, change) = result.unwrap_or_else(|denial| (Work::Ready(Err(denial)), None));
        let work = match work {
            Work::Ready(Ok(Outcome::MovedCopy(copy))) => Work::Job(self.chats.find_copy(*copy, kv)),
            work => work,
        };
        Applied { work, change, written, hash: self.log_hash }
    }

    fn keep(&mut self, kv: &mut Kv) {
        self.kept =
            (self.applied, self.log_hash, self.index_jump, self.watch, self.files, self.roll_call);
        self.kept_queue = self.queue;
        self.kept_gate.clone_from(&self.gate);
        self.kept_opened = self.opened;
        self.accounts.keep();
        self.chats.keep(kv);
    }

    fn undo(&mut self) {
        (self.applied, self.log_hash, self.index_jump, self.watch, self.files, self.roll_call) =
            self.kept;
        self.queue = self.kept_queue;
        self.gate.clone_from(&self.kept_gate);
        self.opened = self.kept_opened;
        self.trail.undo(self.applied);
        self.accounts.undo();
        self.chats.undo(self.applied);
    }

    fn is_closed(&self) -> bool {
        self.gate.closed.is_some()
    }

    fn share(&mut self, config: &Config, replicas: usize) {
        self.chats.resize(config.cache_bytes / replicas);
    }

    fn flush(&mut self, kv: &mut Kv) {
        if std::mem::replace(&mut self.flushed_hash, self.log_hash) != self.log_hash {
            Space::LogHash.key().put(kv, &self.log_hash);
        }
        self.trail.flush(self.applied, kv);
        self.accounts.outbox.flush(kv);
        self.chats.flush(kv);
    }

    fn flush_part(&mut self, rows: usize, kv: &mut Kv) -> bool {
        self.chats.flush_part(rows, kv)
    }
}

impl Shard {
    /// Answers from this replica's state, which it leaves as it is.
    pub fn query(&mut self, query: &Query, kv: &Kv) -> Work {
        self.answer(query, kv).unwrap_or_else(|denial| Work::Ready(Err(denial)))
    }

    /// The command to propose: `offered`, less whatever is under a stale key.
    pub fn redact(&self, offered: &Offered, kv: &Kv) -> Bytes {
        self.chats.redact(offered, kv).unwrap_or_else(|| offered.bytes.clone())
    }

    /// The present members of one of its conversations.
    pub fn members(&self, chat: &lanternpost_wire::ChatId, kv: &Kv) -> Vec<AccountId> {
        self.chats.member_accounts(chat, kv)
    }

    /// The recovery key that is in force for one of its accounts.
    pub fn recovery_key(
        &mut self,
        account: &AccountId,
        kv: &Kv,
    ) -> Option<lanternpost_identity::DeviceId> {
        self.accounts.recovery_key(account, kv)
    }

    /// The [running hash](hash_command) of the commands that it has applied.
    pub fn log_hash(&self) -> LogHash {
        self.log_hash
    }

    /// Where it stands.
    pub fn moment(&self) -> Moment {
        Moment { commands: self.applied, hash: self.log_hash }
    }

    /// Whether it has stood at `moment`, however long ago.
    pub fn has_passed(&self, moment: Moment, kv: &Kv) -> bool {
        moment.commands <= self.applied && self.trail.has(moment, kv)
    }

    /// The same, for a moment of a hashed command, which may be from before a restore.
    pub fn has_surely_passed(&self, moment: Moment, kv: &Kv) -> bool {
        moment.commands <= self.applied && self.trail.has_surely(moment, kv)
    }

    /// False only if no device of its accounts has a subscription to wake-ups.
    pub fn has_subscribers(&self) -> bool {
        self.has_subscribers
    }

    /// Whether it has yet to take the [`Command::Skip`] of `term`.
    pub fn must_skip(&self, term: u64) -> bool {
        self.chats.must_skip(term, self.applied)
    }

    /// How far it has jumped.
    pub fn index_jump(&self) -> IndexJump {
        self.index_jump
    }

    /// For how long it wants to be told the time.
    pub fn watch(&self) -> Watch {
        self.watch
    }

    /// How far it has come with its ledger.
    pub fn ledger(&self) -> LedgerState {
        self.queue.state()
    }

    /// The record that the ledger is to have next. Every replica has the same bytes.
    pub fn unwritten(&self, kv: &Kv) -> Option<crate::ledger::Record> {
        self.queue.record(kv)
    }

    /// How its files stand.
    pub fn files(&self) -> Files {
        self.files
    }

    /// Has the time watched for as long as the account's dispute lasts.
    fn watch_dispute(&mut self, account: &AccountId, times: Times, rules: Rules, kv: &mut Kv) {
        if let Some(until_ms) = account::dispute_ends_ms(account, times, rules, kv) {
            self.note_time(times, until_ms, rules, kv);
        }
    }

    fn begin_roll_call(&mut self, era: u64, loss: Loss, kv: &mut Kv) {
        let call = RollCall::begin(self.roll_call, era, loss, kv);
        self.roll_call = call.at(self.watch.seen());
    }

    fn note_time(&mut self, times: Times, until_ms: u64, rules: Rules, kv: &mut Kv) {
        self.watch = Served::note(self.watch, times, until_ms, rules, kv);
        if let Some(call) = self.roll_call {
            self.roll_call = call.at(self.watch.seen());
            if self.roll_call.is_none() {
                Space::RollCall.key().delete(kv);
            }
        }
    }

    /// The index as accounts know it.
    fn account_index(&self) -> u64 {
        self.index_jump.raise(self.applied)
    }

    /// The last entry of any conversation, which names this replica's history. The default is none.
    pub fn last_entry(&self) -> Commit {
        self.chats.last_entry()
    }

    /// What other shards have not acknowledged: up to `limit` standings for each.
    pub fn pending(&self, limit: usize) -> Vec<Telling> {
        self.accounts.outbox.pending(self.id, limit)
    }

    /// Executes a command, with all that follows from a change to an account.
    fn run(
        &mut self,
        version: Version,
        command: Command,
        bytes: u64,
        kv: &mut Kv,
    ) -> Result<(Work, Option<Change>), Denial> {
        let author = match &command {
            Command::Admit { account, facts, .. } if version >= 5 && self.has_subscribers => {
                wakeups::undisputed_author(account, facts, kv)
            }
            _ => None,
        };
        let (work, change) = self.execute(version, command, (bytes, Stage::Final), kv)?;
        if let Some(Change::Account(change)) = change.as_ref().filter(|_| version > 1) {
            self.follow(change, author, bytes, kv);
        }
        Ok((work, change))
    }

    fn follow(&self, change: &AccountChange, author: Option<DeviceId>, bytes: u64, kv: &mut Kv) {
        quota::follow(change, bytes, self.account_index(), kv);
        if self.has_subscribers {
            wakeups::follow(change, author, self.account_index(), kv);
        }
    }

    fn restrict(&self, account: AccountId, restriction: Restriction, kv: &mut Kv) -> Change {
        let index = self.account_index();
        Space::Restricted.of(account).put(kv, &index);
        crate::file_quota::restrict(&account, restriction, kv);
        let quota = quota::edit(&account, index, kv, |it| it.restrict(restriction));
        Change::Restricted(account, quota.into())
    }

    /// A command that is denied has changed nothing that a query shows.
    fn execute(
        &mut self,
        version: Version,
        command: Command,
        (bytes, stage): (u64, Stage),
        kv: &mut Kv,
    ) -> Result<(Work, Option<Change>), Denial> {
        if let Command::Append { append, .. } | Command::ChangeGroup { append, .. } = &command
            && self.awaits_renewal(&append.entry, kv)
        {
            return Ok((Work::Ready(Ok(Outcome::InDoubt)), None));
        }
        let account_index = self.account_index();
        let (index, accounts, chats) = (self.applied, &mut self.accounts, &mut self.chats);
        let done = |()| (Answer::Done, None);
        let ready = |(outcome, change)| (Work::Ready(Ok(outcome)), change);
        let restores = account_index >> INDEX_ERA_SHIFT;
        let (rules, watch) = (Rules::of(version), self.watch);
        let own = |times| watch.date(times, rules);
        let (answer, change) = match command {
            Command::Admit { times, .. }
            | Command::Vote { times, .. }
            | Command::Cast { times, .. }
            | Command::ReturnBallots { times, .. }
            | Command::ReviewWaits { times, .. }
            | Command::Tick { times, .. }
                if self.index_jump.outdates(times, index) =>
            {
                return Ok((Work::Ready(Ok(Outcome::InDoubt)), None));
            }
            Command::Append { append, hash, membership_index, at_ms, uptime } => {
                let new = NewFacts::default();
                let entry = Proposed {
                    bytes,
                    stage,
                    expelled: self.queue.expelled(&append.entry.chat, kv),
                    append,
                    new,
                    hash,
                    membership_index,
                    at_ms,
                    uptime,
                    index,
                    restores,
                    version,
                };
                return chats.append(entry, self.roll_call, kv).map(ready);
            }
            Command::File(command) => {
                return Ok((
                    Work::Ready(self.files.execute(command, account_index, version, kv)),
                    None,
                ));
            }
            Command::ChangeGroup { append, hash, membership_index, at_ms, new } => {
                let uptime = None;
                let entry = Proposed {
                    bytes,
                    stage,
                    expelled: self.queue.expelled(&append.entry.chat, kv),
                    append,
                    new,
                    hash,
                    membership_index,
                    at_ms,
                    uptime,
                    index,
                    restores,
                    version,
                };
                return chats.append(entry, self.roll_call, kv).map(ready);
            }
            Command::ReturnFacts { chat, ref facts, seats: Some(ref seats), .. }
                if chats.still_due(&chat, &member_bars::parse(facts), seats, kv).is_empty() =>
            {
                (Answer::Done, None)
            }
            Command::ReturnFacts {
                chat, facts, era, at_ms, unproven, credentials, cuts, ..
            } => {
                let lost = chat::LostSigners { credentials, unproven };
                let occasion = Occasion { index, shelf: index, restores, era, at_ms };
                let marker = chats.return_facts(chat, facts, lost, (occasion, version), kv);
                cuts.iter().for_each(|cut| chat::keep_lost_chain_end(&chat, cut, kv));
                (Answer::Done, marker)
            }
            Command::Close { closures, era, .. } => (Answer::Done, self.close(&closures, era, kv)),
            Command::CancelAttempts { chat, caller, membership_index, attempt } => {
                chats.bars.check(
                    &caller.account,
                    Asker::new(caller.device, membership_index),
                    index,
                )?;
                chats.cancel_attempts(&chat, &caller, membership_index, attempt, kv)?;
                return Ok((Work::Job(chats.cancelled(&chat, &caller, kv)), None));
            }
            Command::WithdrawResignation { chat, caller, membership_index } => {
                chats.bars.check(
                    &caller.account,
                    Asker::new(caller.device, membership_index),
                    index,
                )?;
                chat::withdraw_resignation(chat, &caller, kv);
                (Answer::Done, None)
            }
            Command::EndSenderSessions { caller, before, .. } => {
                sender_sessions::end(&caller, before, kv);
                (Answer::Done, None)
            }
            Command::BeginSenderSession { caller, after, run } => (
                Answer::SenderSession(accounts.begin_sender_session(&caller, after, run, kv)),
                None,
            ),
            Command::Claim { claim: claim @ Claim::Name(_), .. }
                if self.index_jump.doubts(&claim, kv) =>
            {
                return Ok((Work::Ready(Ok(Outcome::InDoubt)), None));
            }
            Command::Claim { claim, account } | Command::Reclaim { claim, account } => {
                done(directory::claim(&claim, &account, kv)?)
            }
            Command::Create { account, fact, secrets } => accounts.create(
                &account,
                FullFact { fact: *fact, secrets: *secrets },
                (account_index, version),
                kv,
            )?,
            Command::Submit { account, facts } => {
                accounts.submit(&account, facts, None, account_index, kv)?
            }
            Command::Admit { account, facts, times, origin } => {
                if !origin.has_receipts() {
                    closure::check_open(&account, &[account], kv)?;
                }
                let has_unseen_facts = self.queue.has_changes_of(account, kv);
                let terms = Terms {
                    times: own(times),
                    origin,
                    rules,
                    is_vouched_for: false,
                    has_unseen_facts,
                    may_lack_changes: Served::may_lack_changes(times, kv),
                };
                let result = match self.roll_call {
                    Some(call) => {
                        accounts.submit_in(call, &account, facts, (terms, account_index), kv)
                    }
                    None => accounts.submit(&account, facts, Some(terms), account_index, kv),
                }?;
                self.watch_dispute(&account, times, rules, kv);
                result
            }
            Command::Vote { caller, devices, vote, times } => {
                let result =
                    accounts.vote(&caller, (&devices, vote), (times, account_index), kv)?;
                self.watch_dispute(&caller.account, times, rules, kv);
                result
            }
            Command::Cast { cast, times } => {
                let account = cast.signed.ballot.account;
                closure::check_open(&account, &[account], kv)?;
                let terms = (rules, self.queue.has_changes_of(account, kv));
                let result = accounts.cast(*cast, (own(times), account_index), terms, kv)?;
                self.watch_dispute(&account, times, rules, kv);
                result
            }
            Command::ReturnBallots { caller, ballots, times } => {
                let result = accounts.return_ballots(
                    &caller,
                    ballots,
                    (own(times), account_index),
                    rules,
                    kv,
                )?;
                self.watch_dispute(&caller.account, times, rules, kv);
                result
            }
            Command::ReviewWaits { account, times } => {
                let change = accounts.review_waits(&account, own(times), kv);
                self.watch_dispute(&account, times, rules, kv);
                (Answer::Done, change)
            }
            Command::HoldFacts { caller, times } => {
                done(accounts.hold_facts(&caller, own(times), kv)?)
            }
            Command::BeginRollCall { era, may_lack_changes, .. } => {
                let loss = if may_lack_changes { Loss::Here } else { Loss::Nowhere };
                self.begin_roll_call(era, loss, kv);
                (Answer::Done, None)
            }
            Command::CheckIn { caller, subject, is_silent, .. } => {
                match (self.roll_call, subject) {
                    (Some(call), CheckIn::Account) => {
                        (Answer::Done, accounts.check_in(call, caller, is_silent, kv)?)
                    }
                    (Some(call), CheckIn::Groups) => {
                        call.check_in_for_groups(&caller.account, is_silent, kv);
                        (Answer::Done, None)
                    }
                    (None, _) => (Answer::Done, None),
                }
            }
            Command::Wakeups(caller, change) => {
                self.has_subscribers |= matches!(change, crate::WakeupChange::Subscribe(Some(_)));
                (Answer::Done, accounts.change_wakeups(caller, change, account_index, kv)?)
            }
            Command::Connected(caller) => {
                account::unconnected::remove(&caller, kv);
                (Answer::Done, None)
            }
            Command::GiveUpLink(withdrawal) => accounts.give_up_link(withdrawal, kv)?,
            Command::Tick { times, .. } => {
                self.note_time(times, 0, rules, kv);
                (Answer::Done, None)
            }
            Command::Propose { account, by, proposal } => {
                accounts.propose(&account, &by, *proposal, kv)?
            }
            Command::Decline { account, by, proposal, mark } => {
                accounts.decline(&account, &by, (&proposal, mark), kv)?
            }
            Command::Withdraw { account, by, proposal } => {
                accounts.withdraw(&account, &by, &proposal, kv)?
            }
            Command::PutOffer { id, ciphertext } => done(offers::put(&id, ciphertext, kv)?),
            Command::ReserveOffer { id, by } => {
                offers::reserve(&id, &by, kv);
                (Answer::Done, None)
            }
            Command::Register { account, at } => {
                let (device_set, change) = accounts.register(&account, at, kv)?;
                let bars = account::bars(&account, &device_set, kv);
                let sender_sessions = sender_sessions::numbers(account, &device_set.devices, kv);
                return Ok((
                    Work::Ready(Ok(Outcome::DeviceSet(device_set, bars, sender_sessions))),
                    change,
                ));
            }
            Command::Reregister { account, at } => {
                accounts.reregister(&account, at, kv);
                (Answer::Done, None)
            }
            Command::Assured { by, .. } => {
                self.index_jump.assured(by, kv);
                (Answer::Done, None)
            }
            Command::Skip { term, at_ms, .. } => {
                let is_due = chats.must_skip(term, index);
                if is_due && rules.renews_device_sets() {
                    self.index_jump.pass_lost_indexes(kv);
                }
                chats.skip(term, (index, restores), at_ms, kv);
                if is_due {
                    self.close_for_ledger(false, kv);
                }
                (Answer::Done, None)
            }
            Command::Renew { left, .. } => {
                let mut renewal = Renewal::load(kv);
                if let Some(left) = left {
                    self.opened = renewal.narrow_to(left, kv);
                }
                return Ok((Work::Ready(Ok(Outcome::Renewal(renewal))), None));
            }
            Command::IndexJump { recovery_id, was_serving, .. } => {
                let is_new = rules >= Rules::V5 && recovery_id > self.index_jump.recovery_id;
                // One that has skipped places may have been rolled back unnoticed.
                let is_whole = was_serving == Some(true) && !chats.has_skipped(restores);
                if let Some(era) = IndexJump::era_of(recovery_id).filter(|_| is_new)
                    && !self.close_for_ledger(true, kv)
                {
                    self.begin_roll_call(
                        era,
                        if is_whole { Loss::Elsewhere } else { Loss::Here },
                        kv,
                    );
                }
                self.index_jump.obey(recovery_id, kv);
                (Answer::Done, None)
            }
            Command::Reconcile { account, at, held } => {
                // The shard has lost a jump of version 0.3.0, which began no era.
                if held.index > account_index {
                    self.index_jump.further(held.index - account_index + self.index_jump.by, kv);
                }
                let now = self.index_jump.raise(index);
                (Answer::Done, accounts.reconcile(&account, (at, held), now, kv))
            }
            Command::Reconciled { by, .. } => {
                self.index_jump.reconciled(by, kv);
                (Answer::Done, None)
            }
            Command::Invited { account, code } => {
                Space::Invitation.of(account).put(kv, &code);
                (Answer::Done, None)
            }
            Command::Revive { account } => {
                account::revive(&account, kv);
                (Answer::Done, None)
            }
            Command::SetDeviceSets { device_sets, bars, sender_sessions, .. } => {
                sender_sessions
                    .iter()
                    .for_each(|(who, before)| sender_sessions::end(who, *before, kv));
                let mut outdated = Vec::new();
                let set = |(id, new): &(_, _)| {
                    (*id, chats.set_device_set(id, new, &bars, &mut outdated, kv))
                };
                let published = device_sets.iter().map(set).collect();
                outdated.retain(|_| version > 3);
                let markers = chats.mark_stale(outdated, (index, restores), kv);
                let mut change = Change::DeviceSets(device_sets);
                if !markers.is_empty() {
                    change = Change::Several([change].into_iter().chain(markers).collect());
                }
                (Answer::Published(published), Some(change))
            }
            Command::Told { at, accounts: told, .. } => {
                told.iter().for_each(|(id, index)| accounts.told(at, id, *index, kv));
                (Answer::Done, None)
            }
            Command::Charge { usage, defaults, at_ms, .. } => {
                let charge = |(id, usage)| {
                    (
                        id,
                        quota::edit(&id, account_index, kv, |it| {
                            it.charge(usage, &defaults, at_ms)
                        }),
                    )
                };
                let quotas = usage.into_iter().map(charge).collect();
                return Ok((Work::Ready(Ok(Outcome::Quotas(quotas))), None));
            }
            Command::Restrict { account, restriction, seen } => {
                if Space::Restricted.of(account).get(kv) > Some(seen) {
                    return Ok((Work::Ready(Ok(Outcome::Overtaken)), None));
                }
                (Answer::Done, Some(self.restrict(account, restriction, kv)))
            }
            Command::GroupRequest { request, answered } => {
                done(accounts.admit_request(&request, &answered, kv)?)
            }
            Command::OldHistory { step, .. } => {
                match crate::OldHistory::take_step(step, crate::chat::keep_notes, kv) {
                    true => (Answer::Done, None),
                    false => return Ok((Work::Ready(Ok(Outcome::Overtaken)), None)),
                }
            }
            Command::Echo { number, .. } => (Answer::Turn(number), None),
            Command::StanceTurn { .. } => (Answer::Turn(account_index), None),
            Command::SetStance { account, mut taken, by } => {
                // No one can hold a stance in place with a turn that has yet to come.
                taken.turn = taken.turn.min(account_index);
                let (taken, groups) = strangers::set_stance(&account, taken, by, kv);
                return Ok((Work::Ready(Ok(Outcome::Stance(taken, groups))), None));
            }
            Command::Consent { chat, is_direct, account, consent } => (
                Answer::Done,
                chats.consent((&chat, is_direct), &account, consent, (index, version), kv),
            ),
            Command::Abandon { account } => done(account::abandon(&account, kv)?),
            Command::Release { claim, account } => {
                directory::release(&claim, &account, kv);
                (Answer::Done, None)
            }
            Command::Ledger { .. } | Command::Gate { .. } => {
                unreachable!("`apply` takes these steps")
            }
            Command::Confirmed { account, index } => done(account::confirm(&account, index, kv)?),
        };
        Ok((Work::Ready(Ok(Outcome::Answer(answer))), change))
    }

    /// A restore runs this before the shard's index is of the new `era`.
    fn close(&mut self, closures: &[Closure], era: u64, kv: &mut Kv) -> Option<Change> {
        let closed: Vec<_> = closures.iter().filter_map(|it| it.apply(kv)).collect();
        self.unseat(&closed, era, kv)
    }

    fn unseat(
        &mut self,
        closed: &[crate::closure::Closed],
        era: u64,
        kv: &mut Kv,
    ) -> Option<Change> {
        let at_ms = closed.iter().map(|it| it.number).max()?;
        let markers = self.chats.unseat(closed, self.occasion(era, at_ms), kv);
        let own = closed.iter().map(|it| it.account).filter(|it| Accounts::shards(it, kv).is_ok());
        Some(Change::Several(own.map(Change::Closed).chain(markers).collect()))
    }

    fn occasion(&self, era: u64, at_ms: u64) -> Occasion {
        let restores = (self.account_index() >> INDEX_ERA_SHIFT).max(era >> ERA_SHIFT);
        Occasion { index: self.applied, shelf: self.applied, restores, era, at_ms }
    }

    fn answer(&mut self, query: &Query, kv: &Kv) -> Result<Work, Denial> {
        let account_index = self.account_index();
        let (accounts, chats) = (&mut self.accounts, &self.chats);
        if let Some((account, asker)) = query.asker() {
            chats.bars.check(account, asker, self.applied)?;
            chat::check_reader(account, asker, self.applied, kv)?;
        }
        let outcome = match query {
            Query::MayRead { index, .. } if self.applied < *index => {
                return Err(Denial::NoSuchChat);
            }
            Query::MayRead { .. } => Outcome::Answer(Answer::Done),
            Query::SignIn { account, key, is_check } => {
                let mut session = accounts.session(account, key, self.roll_call, kv)?;
                if *is_check != Some(true) {
                    let bare = accounts.bare_facts(account, kv);
                    session.bare = (!bare.is_empty()).then(|| Box::new(bare));
                }
                session.has_all_shards = (!self.opened.is_renewing).then_some(true);
                Outcome::Session(session)
            }
            Query::MemberAt { account, device, epoch } => {
                Outcome::Answer(accounts.member_at(account, device, epoch, kv)?)
            }
            Query::EverMember { account, device } => {
                Outcome::Answer(accounts.ever_member(account, *device, kv)?)
            }
            Query::LinkAges { account, times } => {
                let ages = crate::account::tenure::Tenure::link_ages(account, *times, kv);
                Outcome::Answer(Answer::LinkAges(ages))
            }
            Query::Say { caller, times } => {
                Outcome::Say(crate::account::tenure::Tenure::say(caller, *times, kv))
            }
            Query::HeldFacts { account, ids } => {
                Outcome::HeldFacts(accounts.held_facts(account, ids, kv)?)
            }
            Query::Wakeups(query) => {
                let mut lists = wakeups::answer(query, kv);
                if let Some(call) = self.roll_call {
                    lists.iter_mut().for_each(|list| accounts.withhold_wakeups(call, list, kv));
                }
                Outcome::Wakeups(lists)
            }
            Query::Signal { signal, .. } => {
                Outcome::Listeners(chats.listeners(&signal.account, &signal.chat, kv))
            }
            Query::Receipts { account, chat, .. } => {
                Outcome::Listeners(chats.heard_by(account, chat, kv))
            }
            Query::IsInLedger { .. } => Outcome::Answer(Answer::BackedUp(self.is_in_ledger())),
            Query::IndexJump { .. } => Outcome::IndexJump(self.index_jump),
            Query::Find(claim) if self.index_jump.doubts(claim, kv) => Outcome::InDoubt,
            Query::Find(claim) => Outcome::Answer(Answer::Account(directory::find(claim, kv)?)),
            Query::Quotas { after, .. } => Outcome::Quotas(quota::page(after.as_ref(), kv)),
            Query::DeviceSets { after, of, .. } => {
                Outcome::DeviceSets(reconcile::device_sets(after.as_ref(), *of, kv))
            }
            Query::Astray { at, held, .. } => {
                let is_astray = |(id, held): &(_, HeldDeviceSet)| {
                    Accounts::is_astray(id, (*at, held.index), account_index, kv)
                };
                Outcome::DeviceSets(held.iter().copied().filter(is_astray).collect())
            }
            Query::Profile { account } => accounts.profile(account, kv)?,
            Query::GroupRequest(request) => accounts.judge(request, kv)?,
            Query::AddedBy { chat, account } => Outcome::AddedBy(chats.added_by(chat, account, kv)),
            Query::IsAnswered { chat, account } => {
                Outcome::IsAnswered(chats.is_answered(chat, account, kv))
            }
            Query::Acquaintances { account, after } => Outcome::Answer(Answer::Acquaintances(
                strangers::acquaintances(account, *after, kv),
            )),
            Query::GetOffer { id } => Outcome::Answer(Answer::Offer(offers::get_open(id, kv)?)),
            Query::Facts { account, after, own } => {
                Outcome::Facts(accounts.facts(account, *after, *own, kv)?)
            }
            Query::Secrets { account, key, epochs } => {
                Outcome::Answer(accounts.secrets(account, key, epochs, kv)?)
            }
            Query::Proposals { account } => Outcome::Answer(Accounts::proposals(
                account,
                account_index >> INDEX_ERA_SHIFT > 0,
                kv,
            )),
            Query::Pending { caller, times } => {
                let mut answer =
                    accounts.pending(caller, self.watch.date(*times, Rules::V5), kv)?;
                if let Answer::Pending(pending) = &mut answer {
                    let has_skipped = chats.has_skipped(account_index >> INDEX_ERA_SHIFT);
                    pending.may_lack_facts =
                        (has_skipped && self.gate.ledger().is_none()).then_some(true);
                }
                Outcome::Answer(answer)
            }
            Query::Shards { account } => match Accounts::shards(account, kv)? {
                shards if !self.opened.is_renewing => Outcome::Shards(shards),
                some => {
                    Renewal::load(kv).with_holders(some).map_or(Outcome::InDoubt, Outcome::Shards)
                }
            },
            Query::Progress { account } => Outcome::Progress(accounts.progress(account, kv)?),
            Query::Published { accounts, .. } => chat::published(accounts, kv),
            // A chain end names its device's last fact, and the removal is confirmed only after that.
            Query::MissingChainEnds { caller, .. }
                if self.queue.authors(&caller.account, kv).any(|(who, membership_index)| {
                    chat::check_reader(
                        &who.account,
                        Asker::new(who.device, membership_index),
                        0,
                        kv,
                    )
                    .is_err()
                }) =>
            {
                Outcome::Unwritten(Default::default())
            }
            Query::MissingChainEnds { caller, .. } => match chats.missing_chain_ends(caller, kv) {
                none if none.is_empty() && self.has_unwritten_ends(&caller.account, kv) => {
                    Outcome::Unwritten(Default::default())
                }
                missing => Outcome::ChainEnds(missing),
            },
            Query::ChangesSince { account, cursor, backlog, .. } => {
                return Ok(chats.moved(account, *cursor, backlog.as_ref(), kv));
            }
            Query::Check { account, chat, checkpoints, .. } => {
                let (asked, restores) = (checkpoints.clone(), account_index >> INDEX_ERA_SHIFT);
                return Ok(Work::Job(chats.check(account, chat, asked, restores, kv)));
            }
            Query::GroupFacts { account, chat, after, bytes, .. } => {
                let bars = self.held_bars(*chat, kv);
                let asked = (*after, *bytes);
                return self.chats.group_facts(account, chat, (asked, bars), kv).map(Work::Job);
            }
            Query::Resignations { account, chat, times, .. } => {
                let at = (*times, self.applied);
                Outcome::Answer(Answer::Resignations(chats.resignations(account, *chat, at, kv)))
            }
            Query::Amendments { account, chat, after, .. } => {
                Outcome::Answer(chats.amendments(account, chat, *after, kv)?)
            }
            Query::LastFacts { account, .. } => {
                let (facts, places) = chat::last_facts(account, kv).into_iter().unzip();
                Outcome::LastFacts(facts, Some(places))
            }
            Query::OwnFile { account, chat, file, .. } => {
                File::own((chat, file), account, account_index >> INDEX_ERA_SHIFT, kv)?
                    .outcome(&self.files, kv)
            }
            Query::SentFile { account, chat, file, .. } => {
                let file = File::load(chat, file, kv)?;
                let may_read = chats.may_read_file(account, chat, &file, kv);
                may_read.then(|| file.outcome(&self.files, kv)).ok_or(Denial::NoSuchFile)?
            }
            Query::FileLog { after, .. } => {
                Outcome::FileLog(self.files.page(*after, account_index, kv))
            }
            Query::LacksFacts { chat, ids } => Outcome::GroupFactIds(chat::lacking(chat, ids, kv)),
            Query::Open { chat, caller, .. } => return chats.open(chat, caller, kv).map(Work::Job),
            Query::EarlierEntries { before, caller } => {
                return chats.earlier_entries(*before, *caller, kv).map(Work::Job);
            }
            Query::Read { account, read, asker } => {
                let job = chats.read(account, *read, kv)?;
                return Ok(Work::Job(roll_call::withhold(job, read.from, asker.quarantine)));
            }
            Query::Proof { account, chat, device, after_n, until, .. } => {
                return chats
                    .proof(account, (*chat, *device), (*after_n, *until), kv)
                    .map(Work::Job);
            }
        };
        Ok(Work::Ready(Ok(outcome)))
    }
}
