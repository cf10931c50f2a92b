//! Judges a change as a shard without a ledger would, and keeps the result where no query looks.
//!
//! The command runs in a rehearsal, on top of its subject's prepared changes, and what it writes of the
//! ledger's rows is the change. So no rule knows of the ledger, and a new kind of row needs no code here.

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::{Act, Answer, Barred, Body, CheckIn, Denial, Version};

use super::queue::{Phase, Prepared, Sequel};
use super::{Shard, copying};
use crate::account::{self, EarlyBars, wakeups};
use crate::chat::Stage;
use crate::keys::{InLedger, Space};
use crate::ledger::record::{Part, Row};
use crate::rules::Rules;
use crate::{Change, Closure, Command, Held, Outcome, Reply, Times, Work};

pub(super) type Ran = Result<(Work, Option<Change>), Denial>;

/// What a command changes of all that the ledger holds.
enum Subject<'a> {
    /// It may bar devices, if it names who asks and when.
    Account(AccountId, Option<(DeviceId, Times)>),
    Claim(lanternpost_crypto::Hash),
    /// With the era.
    Closures(&'a [Closure], u64),
    Group,
    Nothing,
}

/// What a rehearsal has found.
struct Verdict {
    reply: Reply,
    change: Option<(Part, Sequel)>,
    bars: EarlyBars,
    dispute_ends_ms: Option<u64>,
}

impl<'a> Subject<'a> {
    fn of(command: &'a Command) -> Self {
        match *command {
            Command::Admit { account, ref facts, times, .. } => {
                let removes = |it: &&(lanternpost_identity::Fact, _)| {
                    it.0.change().is_some_and(|change| !change.removed().is_empty())
                };
                let asker = facts.iter().find(removes).or(facts.first());
                Self::Account(account, asker.map(|(fact, _)| (fact.author(), times)))
            }
            Command::Cast { ref cast, times } => {
                Self::Account(cast.signed.ballot.account, Some((cast.signed.ballot.device, times)))
            }
            Command::ReturnBallots { caller, times, .. } | Command::Vote { caller, times, .. } => {
                Self::Account(caller.account, Some((caller.device, times)))
            }
            Command::CheckIn { caller, subject: CheckIn::Account, .. } => {
                Self::Account(caller.account, None)
            }
            Command::GiveUpLink(ref withdrawal) => Self::Account(withdrawal.account, None),
            Command::Create { account, .. }
            | Command::Submit { account, .. }
            | Command::Propose { account, .. }
            | Command::Withdraw { account, .. }
            | Command::Decline { account, .. }
            | Command::Invited { account, .. }
            | Command::Abandon { account }
            | Command::Revive { account }
            | Command::Restrict { account, .. } => Self::Account(account, None),
            Command::Claim { ref claim, .. }
            | Command::Reclaim { ref claim, .. }
            | Command::Release { ref claim, .. } => Self::Claim(claim.digest()),
            Command::Close { ref closures, era, .. } => Self::Closures(closures, era),
            Command::ChangeGroup { ref new, .. } if !new.facts.is_empty() => Self::Group,
            Command::Append { ref append, .. } | Command::ChangeGroup { ref append, .. }
                if matches!(append.entry.body, Body::ChainEnd { .. }) =>
            {
                Self::Group
            }
            Command::ReturnFacts { .. } => Self::Group,
            // These write none of the rows that the ledger holds, but for noting that a bar has been told.
            Command::Echo { .. }
            | Command::Append { .. }
            | Command::ChangeGroup { .. }
            | Command::CancelAttempts { .. }
            | Command::WithdrawResignation { .. }
            | Command::PutOffer { .. }
            | Command::Register { .. }
            | Command::SetDeviceSets { .. }
            | Command::Told { .. }
            | Command::Confirmed { .. }
            | Command::ReserveOffer { .. }
            | Command::BeginSenderSession { .. }
            | Command::Charge { .. }
            | Command::GroupRequest { .. }
            | Command::SetStance { .. }
            | Command::Consent { .. }
            | Command::Reregister { .. }
            | Command::IndexJump { .. }
            | Command::Skip { .. }
            | Command::Renew { .. }
            | Command::Reconcile { .. }
            | Command::Reconciled { .. }
            | Command::StanceTurn { .. }
            | Command::Assured { .. }
            | Command::Tick { .. }
            | Command::EndSenderSessions { .. }
            | Command::HoldFacts { .. }
            | Command::BeginRollCall { .. }
            | Command::CheckIn { .. }
            | Command::Connected { .. }
            | Command::Wakeups { .. }
            | Command::File { .. }
            | Command::OldHistory { .. }
            | Command::Ledger { .. }
            | Command::Gate { .. } => Self::Nothing,
        }
    }
}

impl Shard {
    /// Takes a command while the shard is recording.
    pub(super) fn prepare(
        &mut self,
        version: Version,
        command: Command,
        bytes: u64,
        kv: &mut Kv,
    ) -> Ran {
        let (subject, account, asker) = match Subject::of(&command) {
            Subject::Account(account, asker) => (account.0, Some(account), asker),
            Subject::Claim(digest) => (digest.0, None, None),
            Subject::Closures(closures, era) => {
                return Ok((self.prepare_closures(closures, era, kv), None));
            }
            Subject::Group => return self.prepare_for_group(version, command, bytes, kv),
            Subject::Nothing => return self.run(version, command, bytes, kv),
        };
        if self.queue.phase != Phase::Recording {
            return Ok((Work::Ready(Ok(Outcome::Throttled)), None));
        }
        let rules = Rules::of(version);
        // A device may have signed afresh what is prepared already, which must not seem refused.
        let is_repeat = self.queue.is_down
            && account.is_some_and(|it| EarlyBars::load(&it, kv).has_all_of(&targets(&command)));
        let Verdict { reply, change, bars, dispute_ends_ms } =
            self.rehearse(&subject, account, kv, |shard, seen, kv| {
                shard.judge((version, command, bytes), account.zip(asker), seen, kv)
            });
        let Some((part, sequel)) = change else {
            let reply = if is_repeat { Ok(Outcome::LedgerDown) } else { reply };
            return Ok((self.hold(&subject, account, reply, false, kv), None));
        };
        if let Some(refusal) = self.obstacle(&subject, kv)
            && bars.is_empty()
            && !self.queue.has_room_to_sign(&subject, &sequel, kv)
        {
            let work = match is_repeat {
                true => self.hold(&subject, account, Ok(refusal), false, kv),
                false => Work::Ready(Ok(refusal)),
            };
            return Ok((work, None));
        }
        let has_bars = !bars.is_empty();
        let subject = Bytes::copy_from_slice(&subject);
        self.queue.push(&Prepared { subject: subject.clone(), part, sequel, bars }, kv);
        if let Some(((_, times), until_ms)) = asker.zip(dispute_ends_ms) {
            self.note_time(times, until_ms, rules, kv);
        }
        let change = account.filter(|_| has_bars).and_then(|it| self.renew_early_bars(&it, kv));
        Ok((self.hold(&subject, account, reply, true, kv), change))
    }

    /// Runs `look` as if the prepared changes of `subject` had been applied, and leaves all as it was.
    /// It is given the members that the `account` has without them.
    fn rehearse<R>(
        &mut self,
        subject: &[u8],
        account: Option<AccountId>,
        kv: &mut Kv,
        look: impl FnOnce(&mut Self, &[DeviceId], &mut Kv) -> R,
    ) -> R {
        let seen = account.map(|it| self.accounts.members(&it, kv)).unwrap_or_default();
        let (memory, savepoint) = ((self.watch, self.roll_call), self.accounts.savepoint());
        let (result, _) = kv.rehearse(|kv| {
            for (_, earlier) in self.queue.changes_of(subject, kv) {
                self.install(earlier, kv);
            }
            look(self, &seen, kv)
        });
        (self.watch, self.roll_call) = memory;
        self.accounts.roll_back(savepoint);
        result
    }

    fn judge(
        &mut self,
        (version, command, bytes): (Version, Command, u64),
        asker: Option<(AccountId, (DeviceId, Times))>,
        seen: &[DeviceId],
        kv: &mut Kv,
    ) -> Verdict {
        let rules = Rules::of(version);
        let sequel = self.sequel_of(&command, bytes, rules, kv);
        let restricted = match command {
            Command::Restrict { account, .. } => Some(account),
            _ => None,
        };
        let free = asker.map(|(account, _)| self.accounts.free_members(&account, kv));
        let (mut verdict, writes) = kv.rehearse(|kv| {
            let ran = self.execute(version, command, (bytes, Stage::Final), kv);
            let has_changed = matches!(ran, Ok((_, Some(_))));
            let reply = ran.and_then(|(work, _)| work.into_reply());
            let mut verdict =
                Verdict { reply, change: None, bars: Default::default(), dispute_ends_ms: None };
            if let Some(((account, (by, times)), free)) = asker.zip(free).filter(|_| has_changed) {
                let when = self.watch.date(times, rules);
                verdict.bars = self.accounts.bar_early((&account, by), (&free, seen), when, kv);
                verdict.dispute_ends_ms = account::dispute_ends_ms(&account, times, rules, kv);
            }
            if let Some(account) = restricted.filter(|_| has_changed) {
                verdict.change = Some((copying::restrictions(account, kv), sequel.clone()));
            }
            verdict
        });
        verdict.change = verdict.change.or_else(|| Some((changed_rows(writes, kv)?, sequel)));
        verdict
    }

    fn sequel_of(&self, command: &Command, bytes: u64, rules: Rules, kv: &Kv) -> Sequel {
        match command {
            Command::Admit { account, facts, times, origin } => Sequel::Account {
                arrival: Some((*origin, self.watch.date(*times, rules))),
                author: wakeups::undisputed_author(account, facts, kv),
                bytes,
                signer: None,
            },
            Command::Cast { cast, .. } => {
                let signs = matches!(cast.act, Act::Sign(_)) && !cast.act.targets().is_empty();
                let signer = signs.then_some(cast.signed.ballot.device);
                Sequel::Account { arrival: None, author: None, bytes, signer }
            }
            Command::Restrict { restriction, .. } => Sequel::Restriction(*restriction),
            Command::Claim { .. } | Command::Reclaim { .. } | Command::Release { .. } => {
                Sequel::None
            }
            _ => Sequel::Account { arrival: None, author: None, bytes, signer: None },
        }
    }

    /// Each closure is a change of its own account, and the reply waits for the last.
    fn prepare_closures(&mut self, closures: &[Closure], era: u64, kv: &mut Kv) -> Work {
        let mut work = Work::Ready(Ok(Outcome::Answer(Answer::Done)));
        for closure @ Closure { account, .. } in closures {
            let rows = self.rehearse(&account.0, None, kv, |_, _, kv| {
                let (_, writes) = kv.rehearse(|kv| closure.apply(kv));
                changed_rows(writes, kv)
            });
            if let Some(part) = rows {
                if let Some(refusal) = self.obstacle(&account.0, kv) {
                    return Work::Ready(Ok(refusal));
                }
                let (subject, bars) = (Bytes::copy_from_slice(&account.0), EarlyBars::default());
                self.queue
                    .push(&Prepared { subject, part, sequel: Sequel::Closure(era), bars }, kv);
            }
            if self.queue.has_changes_of(account, kv) {
                work = self.hold_for_all(Ok(Outcome::Answer(Answer::Done)));
            }
        }
        work
    }

    /// Why a change of `subject` that bars no one can't be prepared now.
    pub(super) fn obstacle(&self, subject: &[u8], kv: &Kv) -> Option<Outcome> {
        if self.queue.is_down {
            return Some(Outcome::LedgerDown);
        }
        let is_open = self.queue.phase == Phase::Recording && self.queue.has_room(subject, kv);
        (!is_open).then_some(Outcome::Throttled)
    }

    /// Holds `reply` until all that it may rest on has been applied.
    pub(super) fn hold(
        &mut self,
        subject: &[u8],
        account: Option<AccountId>,
        reply: Reply,
        is_new: bool,
        kv: &Kv,
    ) -> Work {
        match self.queue.changes_of(subject, kv).pop() {
            None => Work::Ready(reply),
            Some(_) if self.queue.is_down && reply.is_err() => Work::Ready(Ok(Outcome::LedgerDown)),
            Some(_) if self.queue.is_down => {
                let devices = account.map(|it| self.accounts.barred_everywhere(&it, kv));
                let barred = Barred { devices: devices.unwrap_or_default(), ..Barred::default() };
                Work::Ready(Ok(Outcome::Unwritten(barred)))
            }
            Some((change, _)) => Work::Held(Held { change, is_new, reply }),
        }
    }

    fn hold_for_all(&self, reply: Reply) -> Work {
        match self.queue.counts().next_back() {
            Some(_) if self.queue.is_down => Work::Ready(Ok(Outcome::Unwritten(Barred::default()))),
            Some(change) => Work::Held(Held { change, is_new: false, reply }),
            None => Work::Ready(reply),
        }
    }

    /// Puts the bars of the account's prepared changes in force, and no others.
    fn renew_early_bars(&mut self, account: &AccountId, kv: &mut Kv) -> Option<Change> {
        let before = self.accounts.before(account, kv);
        self.save_early_bars(account, kv);
        self.accounts.settle(account, before, None, self.account_index(), kv).map(Change::Account)
    }

    pub(super) fn save_early_bars(&self, account: &AccountId, kv: &mut Kv) {
        let changes = self.queue.changes_of(&account.0, kv).into_iter();
        EarlyBars::merge(changes.map(|(_, change)| change.bars)).save(account, kv);
    }
}

/// The devices whose removal `command` asks for.
fn targets(command: &Command) -> Vec<DeviceId> {
    match command {
        Command::Admit { facts, .. } => {
            let changes = facts.iter().filter_map(|(fact, _)| fact.change());
            changes.flat_map(|change| change.removed()).copied().collect()
        }
        Command::Cast { cast, .. } => cast.act.targets().to_vec(),
        _ => Vec::new(),
    }
}

/// Those of a rehearsal's `writes` that change what the ledger holds.
fn changed_rows(writes: Vec<(Bytes, Option<Bytes>)>, kv: &Kv) -> Option<Part> {
    let is_change = |(key, value): &(Bytes, Option<Bytes>)| match Space::find(key) {
        // A journal writes only what is new, and looking would cost a read of the disk for each fact.
        Some((Space::Journal, _)) => true,
        Some((_, InLedger::Row)) => kv.get(key) != *value,
        _ => false,
    };
    let rows = writes.into_iter().filter(is_change).map(|(key, value)| Row { key, value });
    Some(Vec::from_iter(rows)).filter(|rows| !rows.is_empty()).map(Part::Rows)
}
