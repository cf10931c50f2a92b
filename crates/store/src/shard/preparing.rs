//! Judges a change as a shard without a ledger would, and keeps the result where no query looks.
//!
//! The command runs in a rehearsal, on top of its subject's prepared changes, and what it writes of the
//! ledger's rows is the change. So no rule knows of the ledger, and a new kind of row needs no code here.

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId, Publication, Refusal};
use lanternpost_replica::Kv;
use lanternpost_wire::{Act, Answer, Barred, Body, CheckIn, Denial, Version};

use super::queue::{Phase, Prepared, Sequel, Vote};
use super::{Shard, copying};
use crate::account::{self, EarlyBars, Preview, wakeups};
use crate::chat::Stage;
use crate::keys::{InLedger, Space};
use crate::ledger::record::{Part, Row};
use crate::rules::Rules;
use crate::{Change, Closure, Command, Held, Origin, Outcome, Reply, Restriction, Times, Work};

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
    preview: Preview,
    crosses: Option<()>,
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
            Command::ReviewWaits { account, times } => {
                Self::Account(account, Some((DeviceId::default(), times)))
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
        let rules = Rules::of(version);
        match command {
            _ if !rules.keeps_bars() => {}
            Command::Admit { account, ref facts, origin: Origin::New, .. }
                if self.accounts.is_stale_recovery(&account, facts, kv) =>
            {
                return Ok((Work::Ready(Ok(Outcome::Answer(Answer::Missed(Vec::new())))), None));
            }
            Command::Restrict { account, restriction: Restriction::Suspend, .. } => {
                return self.suspend_at_once(account, (version, command, bytes), kv);
            }
            Command::WithdrawResignation { chat, caller, .. } => {
                return self.withdraw_at_once((chat, caller), (version, command, bytes), kv);
            }
            _ => {}
        }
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
        let vote = vote_in(&command).filter(|_| rules.keeps_bars());
        // Only what devices once held comes back, so that needs no allowance.
        let returner = match command {
            Command::ReturnBallots { caller, .. } if rules.keeps_bars() => Some(caller),
            _ => None,
        };
        let is_repeat = self.queue.is_down
            && account.zip(asker).is_some_and(|(it, (by, _))| self.is_asked(&it, by, &command, kv));
        let unseen =
            account.filter(|it| rules.keeps_a_device() && self.queue.has_changes_of(it, kv));
        let published = unseen.map(|it| self.accounts.publication(&it, kv));
        let Verdict { reply, change, bars, mut preview, crosses, dispute_ends_ms } =
            self.rehearse(&subject, account, kv, |shard, seen, kv| {
                shard.judge((version, command, bytes), account.zip(asker), (seen, published), kv)
            });
        let (mut news, is_new) = (None, change.is_some());
        if let Some((part, sequel)) = change {
            let has_own_room = match &vote {
                Some(vote) => self.queue.has_room_to_vote(&subject, vote, kv),
                None => returner.is_some() || self.queue.has_room_to_sign(&subject, &sequel, kv),
            };
            if let Some(refusal) = self.obstacle(&subject, kv)
                && bars.is_empty()
                && !has_own_room
            {
                let work = match is_repeat {
                    true => self.hold(&subject, account, Ok(refusal), false, kv),
                    false => Work::Ready(Ok(refusal)),
                };
                return Ok((work, None));
            }
            preview.ballots.retain(|_| vote.is_some() || returner.is_some());
            let is_news = !bars.is_empty() || !preview.ballots.is_empty();
            let preview = Some(preview).filter(|it| !it.is_empty());
            let has_preview = preview.is_some();
            self.queue.push(
                &Prepared { bars, preview, vote, crosses, ..Prepared::new(&subject, part, sequel) },
                kv,
            );
            if let Some(((_, times), until_ms)) = asker.zip(dispute_ends_ms) {
                self.note_time(times, until_ms, rules, kv);
            }
            match account {
                Some(account) if is_news => news = self.renew_early_bars(&account, kv),
                Some(account) if has_preview => self.save_early_bars(&account, kv),
                _ => {}
            }
        }
        let work = match (returner.zip(asker), reply) {
            // Its device goes on to vote, which must not wait for the ledger.
            (Some((caller, (_, times))), Ok(_)) if self.queue.is_down => {
                let pending = self.accounts.pending(&caller, self.watch.date(times, rules), kv);
                Work::Ready(pending.map(Outcome::Answer))
            }
            _ if is_repeat && !is_new => {
                self.hold(&subject, account, Ok(Outcome::LedgerDown), false, kv)
            }
            // Its user must hear at once that this device is of no use any more.
            (_, Err(denial)) if denial == Denial::Fact(Refusal::KeeperOut.to_string()) => {
                Work::Ready(Err(denial))
            }
            (_, reply) => self.hold(&subject, account, reply, is_new, kv),
        };
        Ok((work, news))
    }

    /// Whether the removal that `command` asks for is prepared already, or its device's vote for that.
    /// A device may have signed it afresh, and it must not seem refused.
    fn is_asked(&self, account: &AccountId, by: DeviceId, command: &Command, kv: &Kv) -> bool {
        let (targets, votes) = (targets(command), self.queue.votes(&account.0, by, kv));
        let is_voted = |target| votes.iter().any(|it| it.targets.contains(target));
        EarlyBars::load(account, kv).has_all_of(&targets)
            || !targets.is_empty() && targets.iter().all(is_voted)
    }

    /// Runs `look` as if the prepared changes of `subject` had been applied, and leaves all as it was.
    /// It is given the members that the `account` has without them.
    pub(super) fn rehearse<R>(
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
        (seen, published): (&[DeviceId], Option<Publication>),
        kv: &mut Kv,
    ) -> Verdict {
        let rules = Rules::of(version);
        let sequel = self.sequel_of(&command, bytes, rules, kv);
        let restricted = match command {
            Command::Restrict { account, .. } => Some(account),
            _ => None,
        };
        let free = asker.map(|(account, _)| self.accounts.free_members(&account, kv));
        let shown = asker.map(|(account, _)| account).filter(|_| rules.keeps_bars());
        let before =
            shown.map(|it| (self.accounts.ballots(&it, kv), self.accounts.members(&it, kv)));
        let (mut verdict, writes) = kv.rehearse(|kv| {
            let ran = self.execute(version, command, (bytes, Stage::Final), kv);
            let has_changed = matches!(ran, Ok((_, Some(_))));
            let reply = ran.and_then(|(work, _)| work.into_reply());
            let (change, bars, preview, crosses, dispute_ends_ms) = Default::default();
            let mut verdict = Verdict { reply, change, bars, preview, crosses, dispute_ends_ms };
            if let Some(((account, (by, times)), free)) = asker.zip(free).filter(|_| has_changed) {
                let when = self.watch.date(times, rules);
                verdict.bars = self.accounts.bar_early((&account, by), (&free, seen), when, kv);
                verdict.dispute_ends_ms = account::dispute_ends_ms(&account, times, rules, kv);
            }
            if let Some((account, (ballots, members))) = shown.zip(before).filter(|_| has_changed) {
                let Preview { ballots: cast, joiners } = &mut verdict.preview;
                *cast = self.accounts.ballots(&account, kv);
                cast.retain(|new| ballots.iter().all(|old| old.signed != new.signed));
                *joiners = self.accounts.members(&account, kv);
                joiners.retain(|it| !members.contains(it));
            }
            if let Some(((account, (by, _)), published)) = asker.zip(published)
                && !verdict.preview.joiners.is_empty()
                && self.accounts.recovery_key(&account, kv) == Some(by)
            {
                self.accounts.withhold(&account, published, kv);
                verdict.crosses = Some(());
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
                self.queue.push(&Prepared::new(&account.0, part, Sequel::Closure(era)), kv);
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

    /// Also saves what its devices are shown of those changes.
    pub(super) fn save_early_bars(&self, account: &AccountId, kv: &mut Kv) {
        let changes = self.queue.changes_of(&account.0, kv).into_iter();
        let (bars, previews): (Vec<_>, Vec<_>) =
            changes.map(|(_, it)| (it.bars, it.preview)).unzip();
        EarlyBars::merge(bars.into_iter()).save(account, kv);
        Preview::merge(previews.into_iter().flatten()).save(account, kv);
    }
}

fn vote_in(command: &Command) -> Option<Vote> {
    let Command::Cast { cast, .. } = command else { return None };
    let (by, is_signature) = (cast.signed.ballot.device, matches!(cast.act, Act::Sign(_)));
    Some(Vote { by, targets: targets(command), is_signature }).filter(|it| !it.targets.is_empty())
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
