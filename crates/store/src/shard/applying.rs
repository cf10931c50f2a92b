//! Takes the leader's steps with the ledger, and applies the changes that it has written.

use std::collections::BTreeSet;

use lanternpost_backup::Claim as LedgerClaim;
use lanternpost_replica::Kv;
use lanternpost_wire::Version;

use super::queue::{Phase, Prepared, Sequel};
use super::{Shard, set_aside};
use crate::account::EarlyBars;
use crate::keys::Space;
use crate::ledger::LedgerStep;
use crate::ledger::record::{Part, Row};
use crate::rules::Rules;
use crate::served::Served;
use crate::{Change, Restriction, Written};

impl Shard {
    pub(super) fn take_step(
        &mut self,
        step: LedgerStep,
        version: Version,
        kv: &mut Kv,
    ) -> (Option<Change>, Option<Written>) {
        let (mut changes, mut written, rules) = (Vec::new(), None, Rules::of(version));
        let claim = match step {
            LedgerStep::Open { claim, .. } | LedgerStep::Replay { claim, .. } => {
                if Some(claim) > self.queue.claim && self.is_up_to_date(claim) {
                    self.queue.take_up(claim, kv);
                } else if Some(claim) > self.queue.claim {
                    self.take_up(claim, rules, kv);
                }
                claim
            }
            LedgerStep::Written { claim, .. }
            | LedgerStep::Reach { claim, .. }
            | LedgerStep::End { claim, .. } => claim,
        };
        match (step, self.queue.phase) {
            _ if Some(claim) != self.queue.claim => {}
            (LedgerStep::Replay { parts, date, .. }, Phase::Replaying) => {
                changes.extend(self.replay(&parts, date, version, kv));
            }
            (
                LedgerStep::Open { copies, date, is_whole, .. },
                Phase::Replaying | Phase::Settling,
            ) => {
                if is_whole {
                    Served::note_whole_era(date.era, kv);
                }
                self.queue.phase = Phase::Settling;
                changes.extend(self.prepare_again(kv));
                if self.settle_replay(date.era, &mut changes, kv).is_break() {
                    self.queue.phase = Phase::Recording;
                    changes.extend(self.lift_all_bars(kv));
                    if copies {
                        self.queue.begin_copy(kv);
                    }
                }
            }
            (LedgerStep::Written { number, .. }, Phase::Recording)
                if number == self.queue.state().applied =>
            {
                self.queue.is_down = false;
                written = self.apply_record(&mut changes, version, kv);
            }
            (LedgerStep::Reach { is_down, .. }, Phase::Recording) => {
                self.queue.is_down = is_down;
                let groups = self.queue.changes(kv).filter_map(|it| Some(it.group()?.0));
                let groups = BTreeSet::from_iter(groups.filter(|_| is_down));
                changes.extend(self.bar_and_tell(groups, rules, kv));
            }
            (LedgerStep::End { drops: true, .. }, Phase::Recording | Phase::Ending) => {
                self.take_up(claim, rules, kv);
                self.queue.phase = Phase::Off;
                // From version 7, the step of the gate that follows says whether a replay is to come.
                if !rules.keeps_bars() {
                    changes.extend(self.lift_all_bars(kv));
                    changes.extend(self.settle_without_ledger(kv));
                }
            }
            (LedgerStep::End { .. }, Phase::Recording | Phase::Ending) => {
                (self.queue.phase, self.queue.is_down) = (Phase::Ending, false);
                self.queue.end_copy();
                written = self.apply_record(&mut changes, version, kv);
                if self.queue.counts().is_empty() {
                    self.queue.phase = Phase::Off;
                }
            }
            _ => {}
        }
        self.watch = self.watch.stopped(self.queue.is_down);
        (Change::all(changes), written)
    }

    /// Whether the opening under `claim` has found that the ledger has no record which the shard had not
    /// fixed, as after a power cut. What is prepared then still follows, and is written under that claim.
    /// Its first record may be replayed as well, which does no harm.
    fn is_up_to_date(&self, claim: LedgerClaim) -> bool {
        self.queue.claim.is_some_and(|it| it.era() == claim.era())
            && self.gate.closed.is_some_and(|it| !it.is_recovery && it.holding.is_some())
    }

    /// Drops what is prepared, or [sets it aside](set_aside), since the base of `claim` says whether the
    /// ledger has it. Members and devices stay barred until the replay has ended. Lifting a bar now would also
    /// publish a device set that is newer than every membership index, and yet lacks the links that are to be replayed.
    fn take_up(&mut self, claim: LedgerClaim, rules: Rules, kv: &mut Kv) {
        let dropped = Vec::from_iter(self.queue.counts().filter_map(|_| self.queue.pop(kv)));
        self.queue.take_up(claim, kv);
        for (_, sequel) in dropped.iter().filter_map(Prepared::group) {
            sequel.going.iter().for_each(|it| self.unseat_later(*it, sequel.date.era, kv));
        }
        let shown = dropped.iter().filter(|it| !it.bars.is_empty() || it.preview.is_some());
        shown.filter_map(Prepared::account).for_each(|account| self.settle_later(account, kv));
        if rules.keeps_bars() {
            set_aside::keep(dropped, kv);
        }
    }

    /// Lifts the bars of what was dropped, if the shard serves with no ledger, so that no replay will. What
    /// was set aside is then applied by the steps that end a recording.
    pub(super) fn settle_without_ledger(&mut self, kv: &mut Kv) -> Vec<Change> {
        let mut changes = Vec::new();
        if self.queue.phase == Phase::Off && self.gate.closed.is_none() {
            changes.extend(self.prepare_again(kv));
            if !self.queue.counts().is_empty() {
                self.queue.phase = Phase::Ending;
            }
            changes.extend(self.lift_all_bars(kv));
            while self.settle_replay(0, &mut changes, kv).is_continue() {}
        }
        changes
    }

    fn apply_record(
        &mut self,
        changes: &mut Vec<Change>,
        version: Version,
        kv: &mut Kv,
    ) -> Option<Written> {
        let mut written = Written { changes: self.queue.close_record(kv)?, replies: Vec::new() };
        for count in written.changes.clone() {
            match self.queue.pop(kv) {
                Some(Prepared {
                    part: Part::Group(part), sequel: Sequel::Group(sequel), ..
                }) => {
                    let reply = self.apply_to_group(part, *sequel, version, changes, kv);
                    written.replies.extend(reply.map(|reply| (count, reply)));
                }
                Some(change @ Prepared { sequel: Sequel::Closure(era), .. }) => {
                    let account = change.account();
                    self.install(change, kv);
                    changes.extend(account.and_then(|it| self.heed_closure(it, era, kv)));
                }
                Some(
                    change @ Prepared { sequel: Sequel::Restriction(Restriction::Resume), .. },
                ) if Rules::of(version).keeps_bars() => {
                    let (account, resumed) = (change.account(), self.install(change, kv));
                    let suspended = account.and_then(|it| self.keep_suspended(it, kv));
                    changes.extend(suspended.map_or(resumed, |it| vec![it]));
                }
                Some(change) => {
                    let due = self.hand_to_recovery(change, kv);
                    changes.extend(due.into_iter().flat_map(|it| self.install(it, kv)));
                }
                None => {}
            }
        }
        Some(written)
    }

    /// Makes `change` a part of its account's next one, if a recovery has crossed it. Otherwise returns it.
    fn hand_to_recovery(&mut self, change: Prepared, kv: &mut Kv) -> Option<Prepared> {
        let mut later = self.queue.changes_of(&change.subject, kv);
        later.retain(|(_, it)| matches!(it.sequel, Sequel::Account { .. }));
        later.retain(|_| matches!(change.sequel, Sequel::Account { .. }));
        let (Part::Rows(rows), true) =
            (&change.part, later.iter().any(|(_, it)| it.crosses.is_some()))
        else {
            return Some(change);
        };
        let (count, mut next) = later.swap_remove(0);
        if let Part::Rows(own) = &mut next.part {
            own.splice(..0, rows.iter().cloned());
        }
        next.bars = EarlyBars::merge([change.bars, next.bars].into_iter());
        self.queue.replace(count, &next, kv);
        None
    }

    /// Makes a change to an account or a claim. It leaves conversations alone, so it can be rehearsed.
    pub(super) fn install(&mut self, change: Prepared, kv: &mut Kv) -> Vec<Change> {
        match (change.account(), change.part, change.sequel) {
            (.., Sequel::Applied) => Vec::new(),
            (Some(account), _, Sequel::Restriction(restriction)) => {
                vec![self.restrict(account, restriction, kv)]
            }
            (Some(account), Part::Rows(rows), Sequel::Account { arrival, author, bytes, .. }) => {
                let mut before = self.accounts.before(&account, kv);
                let has = |wanted| rows.iter().any(|row| row.key.first() == Some(&(wanted as u8)));
                let has_checked_in = has(Space::AccountRoll);
                before.has_other_facts = has(Space::Journal);
                put_rows(rows, kv);
                self.save_early_bars(&account, kv);
                let change =
                    self.accounts.settle(&account, before, arrival, self.account_index(), kv);
                change.iter().for_each(|change| self.follow(change, author, bytes, kv));
                let check_in = has_checked_in.then_some(Change::Registered(account));
                change.map(Change::Account).into_iter().chain(check_in).collect()
            }
            (_, Part::Rows(rows), _) => {
                put_rows(rows, kv);
                Vec::new()
            }
            _ => Vec::new(),
        }
    }
}

pub(super) fn put_rows(rows: Vec<Row>, kv: &mut Kv) {
    for Row { key, value } in rows {
        match value {
            Some(value) => kv.put(&key, value),
            None => kv.delete(&key),
        }
    }
}
