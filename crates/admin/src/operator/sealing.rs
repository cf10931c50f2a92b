//! A restore's part in the ledger: it checks the live one, claims it, seals what it holds, and at the
//! founding ends one that stays behind.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use lanternpost_backup::{Chain, Choice, Claim, Halt, Intent, LedgerId, Mark, Recovery, Sealed};
use lanternpost_server::ledger::knock::{self, Knock};
use lanternpost_server::ledger::{Access, Place};
use lanternpost_server::token::{SealedLedger, TokenLedger};
use lanternpost_store::ROLL_CALL_VERSION;
use lanternpost_wire::era_rank;

use super::ledger_leaving::open_original;
use super::ledger_search::{LedgerHint, Search, Shelf, Trail};
use super::roster::PendingRestore;
use super::{Operator, Roster};
use crate::ledger_reading::records;
use crate::ledger_store::LedgerStore;
use crate::source::Source;

type Positions = BTreeMap<u16, lanternpost_backup::Place>;

/// The folder of a ledger that a restore leaves behind can't be written.
#[derive(Debug)]
pub(super) struct OutOfReach(Place);

impl std::fmt::Display for OutOfReach {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "the ledger in {} must be told that the cluster goes on without it. Run this where that \
             folder is. If it is gone for good, run `cluster wait --found`",
            self.0
        )
    }
}

/// A ledger that its cluster has not gone on without.
pub(super) struct LiveLedger {
    latest: Reading,
    /// The ledger that it took over from, for as long as it lacks some of what that has.
    previous: Option<Reading>,
    /// Whether the nodes backed up beside it.
    has_backup: bool,
}

/// One ledger, as it stands before the claim.
struct Reading {
    shelf: Shelf,
    found: Sealed,
    is_previous: bool,
    /// The first and the latest era in which any shard has claimed it.
    eras: (u64, u64),
    /// The last record that the backup has of each shard. No node replays an earlier one.
    applied: Positions,
}

impl Operator {
    /// Finds the live ledger of the cluster of `backup`, which has `followed` some, and reads all that a
    /// restore needs of it. It writes nothing. `None` if there is known to be none at hand.
    pub(super) fn find_ledger(
        &self,
        (backup, followed): (&Source, Option<&Choice>),
        roster: &Roster,
        hint: &LedgerHint,
    ) -> Result<Option<LiveLedger>> {
        if backup.active_version() < Some(ROLL_CALL_VERSION) {
            return Ok(None);
        }
        let (word, mut search) = (roster.later_word(followed), Search::begin(self, backup, hint)?);
        let Some(Trail { latest: (id, shelf), previous, line }) = search.follow(word.as_ref())?
        else {
            return Ok(None);
        };
        let (is_begun, place) = (shelf.has(id), shelf.place.clone());
        let mut latest = match Reading::begin(id, shelf, backup.shards(), false) {
            Err(error) if error.downcast_ref() == Some(&Halt::Dead) => return Ok(None),
            reading => reading?,
        };
        let applied = backup.last_records()?;
        let read_previous = |(id, place)| {
            let shelf = search.locate(id, &place)?.filter(|it| it.has(id)).context("it is gone")?;
            let mut reading = Reading::begin(id, shelf, backup.shards(), true)?;
            reading.check(&applied).map(|()| reading)
        };
        // It may have been given up as lost. With or without it, the restore begins a quarantine.
        let previous = previous.filter(|_| !latest.found.is_whole).map(read_previous);
        let previous = previous.and_then(|it: Result<_>| it.ok());
        let has_backup = backup.access().is_some_and(|it| it.place() == place)
            || word.is_some_and(|it| it.has_backup && latest.shelf.access.is_some());
        let (claimed_era, (founded, last)) =
            (latest_era(latest.eras.1, previous.as_ref()), backup.eras());
        let last_founded = era_rank(roster.era).max(era_rank(founded));
        // A restored cluster goes on with the ledger that it has claimed, unless that is in a follower's folder.
        let stays_behind = place.identity().is_some() && era_rank(latest.eras.0) < last_founded;
        let is_left = last_founded > era_rank(claimed_era)
            || stays_behind && last_founded == era_rank(claimed_era);
        // A restore between the backup and the ledger's beginning may have lost what the backup has.
        let leads_up_to_it = followed.is_some_and(|it| line.contains(&it.id))
            || era_rank(last) >= era_rank(latest.eras.0)
            || roster.ledger.as_ref().is_some_and(|it| it.id == id)
                && era_rank(founded) >= era_rank(roster.ledger_era);
        if is_left || !leads_up_to_it {
            return Ok(None);
        }
        ensure!(is_begun || previous.is_some(), "{place} does not have the cluster's ledger");
        let seen = self.seen_of_ledger(id)?.into_iter();
        (latest.shelf.store)
            .check_reaches(seen.map(|(shard, place)| (Chain { ledger: id, shard }, place)))
            .with_context(|| {
                format!("{place} lacks changes that this folder has seen confirmed")
            })?;
        latest.check(&applied)?;
        Ok(Some(LiveLedger { latest, previous, has_backup }))
    }

    /// What is due just before a restore is founded. It fails if another recovery has
    /// claimed the ledger since. A follower's folder is told only now that the cluster has left it, so
    /// that until then any operator can go back to the old nodes.
    pub(super) fn hand_over_ledger(&self, roster: &Roster) -> Result<()> {
        let Some(&PendingRestore { era, ledger: Some(ref word), .. }) = roster.due_restore() else {
            return Ok(());
        };
        let shards = roster.plan.shards;
        let ensure_own = |(_, claimed_era)| {
            ensure!(
                era_rank(claimed_era) <= era_rank(era),
                "another restore or `trust-disk` has claimed the ledger since `cluster restore`, so its \
                 tokens found nothing. Stop the new nodes. To restore after all, run `cluster restore` again"
            );
            Ok(())
        };
        let place = Place::parse(&word.place);
        if place.identity().is_none() {
            // The new nodes look too, and wait for a bucket that is down.
            let access = Access::load(&self.dir, &place)?;
            let claimed = access.map(|it| claimed_eras(&self.open_ledger(&it)?, word.id, shards));
            return claimed.into_iter().flatten().try_for_each(ensure_own);
        }
        let advice = || OutOfReach(place.clone());
        let store = open_original(&place).with_context(advice)?;
        // The mark counts for nothing under a later claim, which in turn has either seen it or is seen here.
        ensure_own(claimed_eras(&store, word.id, shards)?)?;
        store.run(Mark::Ended(era).put(word.id)).with_context(advice)?;
        ensure_own(claimed_eras(&store, word.id, shards)?)
    }
}

fn claimed_eras(store: &LedgerStore, ledger: LedgerId, shards: u16) -> Result<(u64, u64)> {
    let lists =
        store.run_all((0..shards).map(|shard| Chain { ledger, shard }.list_claims(None)))?;
    let claims = || lists.iter().flat_map(Claim::all);
    Ok((claims().min().map_or(0, Claim::era), claims().max().map_or(0, Claim::era)))
}

fn latest_era(era: u64, other: Option<&Reading>) -> u64 {
    std::cmp::max_by_key(era, other.map_or(0, |it| it.eras.1), |it| era_rank(*it))
}

fn recovery(ledger: LedgerId, intent: &Intent, is_previous: bool) -> Recovery {
    let recovery = Recovery::new(ledger, intent);
    if is_previous { recovery.of_predecessor() } else { recovery }
}

impl Reading {
    fn begin(id: LedgerId, shelf: Shelf, shards: u16, is_previous: bool) -> Result<Self> {
        let eras = claimed_eras(&shelf.store, id, shards)?;
        let intent = Intent { shards, ..Intent::default() };
        let found = shelf.store.recover(recovery(id, &intent, is_previous).only_reading())?;
        Ok(Self { shelf, found, is_previous, eras, applied: Positions::new() })
    }

    /// Reads the last record that the backup has `applied` of each shard, and all later ones, so that
    /// no node finds damage hours into its loading.
    fn check(&mut self, applied: &[(Chain, lanternpost_backup::Place)]) -> Result<()> {
        let own = applied.iter().copied().filter(|(chain, _)| chain.ledger == self.found.ledger);
        self.applied = own.clone().map(|(chain, place)| (chain.shard, place)).collect();
        let later = records(&self.found, |shard| self.applied.get(&shard).copied());
        self.shelf.store.check_records(own.chain(later))
    }

    fn word(&self) -> Choice {
        Choice::found(self.found.ledger, self.shelf.place.text())
    }

    fn seal(self, era: u64) -> Result<SealedLedger> {
        let Self { shelf: Shelf { store, place, access, .. }, found, .. } = &self;
        let intent = Intent {
            shards: found.histories.len() as u16,
            era,
            now_ms: std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            nonce: rand::random(),
            ..Intent::default()
        };
        if self.is_previous {
            store.run(Mark::Retired.put(found.ledger))?;
        }
        let sealed = store.recover(recovery(found.ledger, &intent, self.is_previous))?;
        let is_new = |(chain, place): &(Chain, lanternpost_backup::Place)| {
            let next = lanternpost_backup::Place { number: place.number + 1, ..*place };
            !found.histories[usize::from(chain.shard)].reaches(next)
        };
        store
            .check_records(records(&sealed, |it| self.applied.get(&it).copied()).filter(is_new))?;
        Ok(SealedLedger { sealed, place: place.text(), access: access.clone() })
    }
}

impl LiveLedger {
    pub fn store(&self) -> &LedgerStore {
        &self.latest.shelf.store
    }

    /// With that of the ledger before it, if that is needed.
    pub fn stores(&self) -> impl Iterator<Item = &LedgerStore> {
        self.previous.iter().chain([&self.latest]).map(|it| &*it.shelf.store)
    }

    /// The latest era in which any shard has claimed it.
    pub fn claimed_era(&self) -> u64 {
        latest_era(self.latest.eras.1, self.previous.as_ref())
    }

    /// Fails if a cluster still runs on it, which a claim would stop.
    pub fn ensure_unused(&self) -> Result<()> {
        if self.latest.shelf.access.is_none() {
            return Ok(());
        }
        let (store, knock) = (self.store(), Knock(rand::random()));
        store.run(knock.put())?;
        std::thread::sleep(2 * knock::LOOK_EVERY);
        let answerer = knock.answerer(&store.run(knock::list())?);
        // They are empty, and a key may have no right to delete.
        knock.deletions(answerer).try_for_each(|it| store.run(it).map(drop)).ok();
        ensure!(
            answerer.is_none(),
            "a cluster still runs on the ledger in {}, and this restore would stop it. To rehearse, pass \
             --without-ledger. Otherwise switch its nodes off, or pass --stop-old-nodes if you can't",
            self.latest.shelf.place
        );
        Ok(())
    }

    /// Stops the old cluster's changes for good, and fixes which records the new nodes replay. They go
    /// on with a ledger in a bucket.
    pub fn seal(self, era: u64) -> Result<TokenLedger> {
        let Self { latest, previous, has_backup } = self;
        let (word, access) = (latest.word(), latest.shelf.access.clone());
        let choice = access.is_some().then_some(Choice { has_backup, ..word });
        let sealed = previous.into_iter().chain([latest]).map(|it| it.seal(era));
        Ok(TokenLedger {
            choice,
            access,
            sealed: sealed.collect::<Result<_>>()?,
            ..Default::default()
        })
    }

    /// The least word on it.
    pub fn word(&self) -> Choice {
        self.latest.word()
    }
}
