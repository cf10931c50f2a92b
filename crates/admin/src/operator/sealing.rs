//! A restore's part in the ledger: it finds the live one, claims it, and seals what it holds.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use lanternpost_backup::{
    Chain, Choice, Claim, Halt, Intent, LedgerId, Mark, Op, Recovery, Survey,
};
use lanternpost_server::ledger::{Access, Place, Store};
use lanternpost_server::token::TokenLedger;
use lanternpost_store::ROLL_CALL_VERSION;
use lanternpost_wire::era_rank;

use super::{Operator, Roster};
use crate::archive::{Backup, LedgerFolder};
use crate::ledger_store::LedgerStore;
use crate::source::Source;

/// How many records are held in memory while they are checked.
const BATCH: usize = 256;

/// A ledger that its cluster has not gone on without.
pub(super) struct LiveLedger {
    pub store: LedgerStore,
    place: Place,
    /// `None` in a follower's folder, which the restored cluster leaves.
    access: Option<Access>,
    id: LedgerId,
    shards: u16,
    /// The latest era in which any shard has claimed it.
    pub claimed_era: u64,
    /// The last record that the backup has of each shard. No node replays an earlier one.
    applied: BTreeMap<u16, lanternpost_backup::Place>,
}

impl Operator {
    /// Looks in the backup's own folder or bucket, and in the stores that this folder has keys to. It writes nothing.
    pub(super) fn find_ledger(
        &self,
        backup: &Source,
        roster: &Roster,
    ) -> Result<Option<LiveLedger>> {
        let leads_up_to_it = backup.active_version() >= Some(ROLL_CALL_VERSION)
            && era_rank(backup.eras().0) >= era_rank(roster.ledger_era);
        if !leads_up_to_it {
            return Ok(None);
        }
        let mut found = Vec::new();
        for (store, place, access) in self.stores(backup, roster)? {
            let marks = store.run(Mark::list()).with_context(|| format!("can't read {place}"))?;
            let survey = Survey::of(&marks);
            found
                .extend(survey.ledgers().max().map(|id| (id, survey.live(), store, place, access)));
        }
        let Some((id, Some(_), store, place, access)) = found.into_iter().max_by_key(|it| it.0)
        else {
            return Ok(None);
        };
        let shards = backup.shards();
        let claims = (0..shards).map(|shard| Chain { ledger: id, shard }.list_claims(None));
        let claimed = store.run_all(claims)?.iter().filter_map(Claim::highest).max();
        let claimed_era = claimed.map_or(0, Claim::era);
        let is_left = roster.ledger.as_ref().is_some_and(|it| (it.id, it.is_retired) > (id, false))
            || era_rank(roster.era) > era_rank(claimed_era);
        let ledger =
            LiveLedger { store, place, access, id, shards, claimed_era, applied: BTreeMap::new() };
        Ok((!is_left && !ledger.is_dead(&roster.unfounded)?).then_some(ledger))
    }

    /// A store that the ledger is known to have left need not answer.
    fn stores(
        &self,
        backup: &Source,
        roster: &Roster,
    ) -> Result<Vec<(LedgerStore, Place, Option<Access>)>> {
        let mut stores = Vec::new();
        if let Some(dir) = backup.folder().map(Backup::dir)
            && let Some(LedgerFolder { path, identity }) = LedgerFolder::original(dir)?
        {
            let place = Place::Follower { path: dir.to_string_lossy().into(), identity };
            stores.push((LedgerStore::new(Store::in_folder(&path)?)?, place, None));
        }
        let all = Access::load_all(&self.dir)?;
        let last = all.last().map(Access::place);
        let wanted = if roster.ledger.is_some() { roster.live_ledger() } else { last };
        for access in
            all.into_iter().filter(|it| Some(it.place()) == wanted || Some(it) == backup.access())
        {
            stores.push((self.open_ledger(&access)?, access.place(), Some(access)));
        }
        Ok(stores)
    }
}

impl LiveLedger {
    /// Runs a recovery up to its first write.
    fn is_dead(&self, unfounded: &[u64]) -> Result<bool> {
        let mut recovery = self.recovery(self.claimed_era, unfounded)?;
        let is_read = |ops: &[(u16, Op)]| !ops.iter().any(|it| matches!(it.1, Op::Put { .. }));
        self.drive(&mut recovery, is_read)?;
        match recovery.outcome() {
            Some(Err(Halt::Dead)) => Ok(true),
            outcome => Ok(outcome.transpose().map(|_| false)?),
        }
    }

    /// Fails if it lacks a record that `backup` has applied, on which `node join` would fail.
    pub fn check_against(&mut self, backup: &Source) -> Result<()> {
        let mut records = backup.last_records()?;
        records.retain(|(chain, _)| chain.ledger == self.id);
        self.applied = records.iter().map(|(chain, place)| (chain.shard, *place)).collect();
        self.check_records(records.into_iter())
    }

    /// Stops the old cluster's changes for good, and fixes which records the new nodes replay.
    pub fn seal(self, era: u64, unfounded: &[u64]) -> Result<TokenLedger> {
        let mut recovery = self.recovery(era, unfounded)?;
        self.drive(&mut recovery, |_| true)?;
        let sealed = recovery.outcome().context("the recovery has not ended")??;
        self.check_records((0..).zip(&sealed.histories).flat_map(|(shard, history)| {
            history
                .places(self.applied.get(&shard).copied())
                .map(move |place| (Chain { ledger: sealed.ledger, shard }, place))
        }))?;
        if self.access.is_none() {
            self.store.run(Mark::Ended(era).put(self.id))?;
        }
        let place = self.place.text();
        let goes_on = Choice::found(self.id, place.clone());
        let choice = self.access.is_some().then_some(goes_on);
        Ok(TokenLedger {
            choice,
            access: self.access,
            sealed: Some((sealed, place)),
            ..Default::default()
        })
    }

    fn recovery(&self, era: u64, unfounded: &[u64]) -> Result<Recovery> {
        let intent = Intent {
            shards: self.shards,
            era,
            now_ms: std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            nonce: rand::random(),
            unfounded: unfounded.into(),
            ..Intent::default()
        };
        Ok(Recovery::new(self.id, &intent))
    }

    fn drive(&self, recovery: &mut Recovery, may_run: impl Fn(&[(u16, Op)]) -> bool) -> Result<()> {
        while let Some(round) = Some(recovery.ops()).filter(|it| !it.is_empty() && may_run(it)) {
            let (shards, ops): (Vec<_>, Vec<_>) = round.into_iter().unzip();
            for (shard, reply) in shards.into_iter().zip(self.store.run_all(ops)?) {
                recovery.handle(shard, reply);
            }
        }
        Ok(())
    }

    /// So that no node finds damage hours into its loading.
    fn check_records(
        &self,
        mut records: impl Iterator<Item = (Chain, lanternpost_backup::Place)>,
    ) -> Result<()> {
        while let batch @ [_, ..] = &Vec::from_iter(records.by_ref().take(BATCH))[..] {
            let replies =
                self.store.run_all(batch.iter().map(|(chain, place)| place.get(*chain)))?;
            for ((chain, place), reply) in batch.iter().zip(replies) {
                place.content(*chain, reply)?;
            }
        }
        Ok(())
    }
}
