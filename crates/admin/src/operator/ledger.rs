//! Naming the cluster's ledger, and giving it up.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_backup::{Chain, Choice, LEDGER_VERSION, Mark, Op, Survey};
use lanternpost_replica::NodeState;
use lanternpost_server::control::{LedgerOrder, Order};
use lanternpost_server::ledger::{Access, Place, Store};
use lanternpost_server::token::{InvitationKey, TokenLedger};

use super::ledger_leaving::LeftFolder;
use super::{ClusterStatus, LedgerState, LedgerSummary, ORDER_TIMEOUT, Operator, Roster, lock};
use crate::archive::LedgerFolder;
use crate::ledger_store::LedgerStore;

/// How long a ledger may seem down after it has come back.
pub(super) const RETURN: Duration = Duration::from_secs(8);
/// An empty object, which shows that a key may write.
pub(super) const PROBE: &str = "probe";

impl Operator {
    /// Has the nodes keep the ledger where `access` leads, or gives them a new key to it.
    pub fn keep_ledger_in(&self, access: &Access) -> Result<()> {
        // Even if no node answers, since `restore` may need the key.
        self.add_bucket(access)?;
        self.ensure_history_stays(&access.place().text())?;
        self.name_ledger_in(access, false)
    }

    /// The same, wherever old history is. The nodes back up there too if that `adds_backup`, or if they
    /// have done so beside the last ledger. One word says both, so no interruption parts them.
    pub fn name_ledger_in(&self, access: &Access, adds_backup: bool) -> Result<()> {
        let place = access.place();
        let store = self.open_ledger(access)?;
        let probes = [Op::Put { name: PROBE.into(), bytes: Default::default() }, Mark::list()];
        let replies = store.run_all(probes).with_context(|| format!("can't use {place}"))?;
        store.probe().with_context(|| format!("can't use {place}"))?;
        let found = replies.last().map(Survey::of).unwrap_or_default();
        self.survey().ok();
        self.ensure_key_is_not_replaced(access)?;
        // Even if no node answers, since `restore` may need it.
        lock(&self.dir).and_then(|_lock| access.save(&self.dir))?;
        let status = self.status_for_naming()?;
        let word = self.word_for(&status, (&place, &found), adds_backup)?;
        let left = LeftFolder::open(&status.ledger)?;
        for node in status.nodes.iter().filter(|it| it.is_in_cluster()) {
            let (name, is_dead) = (&node.info.name, node.state == Some(NodeState::Dead));
            // A recorded key reaches a silent node when that is back.
            if node.report.is_some() || !is_dead && !status.has_settings() {
                self.order_ledger(&node.info.addr, LedgerOrder::Grant(access.clone()))
                    .with_context(|| {
                        format!("the ledger is unchanged, since {name} can't take the key")
                    })?;
            }
        }
        self.record_bucket_key(&status, access)?;
        let Some(word) = word else { return Ok(()) };
        self.order_ledger(status.best_addr()?, LedgerOrder::Learn(word.clone()))?;
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        roster.see_ledger(word.clone());
        self.save(&roster)?;
        left.into_iter().try_for_each(|it| it.point_to(&word))
    }

    /// What the nodes are to be told, if anything, so that the ledger is at `place`, where these were `found`.
    fn word_for(
        &self,
        status: &ClusterStatus,
        (place, found): (&Place, &Survey),
        adds_backup: bool,
    ) -> Result<Option<Choice>> {
        let (last, has_backup) =
            (status.ledger.choice.as_ref(), adds_backup || status.bucket_backup.is_some());
        if let Some(word) = last.filter(|_| status.ledger.live().as_ref() == Some(place)) {
            return Ok(
                (has_backup && !word.has_backup).then(|| Choice { has_backup, ..word.clone() })
            );
        }
        // A restore takes a store's latest ledger, so a rehearsal must begin none beside the real one.
        let is_own =
            |id| last.is_some_and(|it| it.id == id || it.retired().is_some_and(|it| it.0 == id));
        ensure!(
            found.live().is_none_or(is_own) || *place == Place::SharedFolder,
            "nothing was changed, since {place} has a live ledger that these nodes don't use. If no \
             cluster uses it any more, first run `cluster retire-backup {place}`"
        );
        self.ensure_may_move(status)?;
        let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let least = found.ledgers().map(|it| it.saturating_add(1)).fold(now_ms, u64::max);
        Ok(Some(Choice { has_backup, ..Choice::after(last, place.text(), least) }))
    }

    /// Has the follower that runs on `dir` keep the ledger.
    pub fn keep_ledger_with(&self, dir: &Path) -> Result<()> {
        let status = self.status_for_naming()?;
        self.ensure_history_stays("")?;
        let path = dir.canonicalize().or_else(|_| std::path::absolute(dir))?;
        self.ensure_may_move(&status)?;
        let left = match LeftFolder::open(&status.ledger) {
            // Between two machines with one path, the nodes take the order only once the first follower has stopped.
            Err(_) if status.ledger.place.as_deref() == path.to_str() => None,
            left => left?,
        };
        let order = LedgerOrder::NameFollower(path.to_string_lossy().into());
        self.order_ledger(status.best_addr()?, order)?;
        let Some(left) = left else { return Ok(()) };
        left.point_to(&self.status()?.ledger.choice.context("the nodes name no ledger")?)
    }

    fn status_for_naming(&self) -> Result<ClusterStatus> {
        let status = self.status_between_hand_overs()?;
        ensure!(
            status.active_version >= Some(LEDGER_VERSION),
            "a ledger needs protocol version {LEDGER_VERSION}; first run `cluster upgrade`"
        );
        Ok(status)
    }

    /// A move retires the last ledger, which shards that don't serve may need.
    pub(super) fn ensure_may_move(&self, status: &ClusterStatus) -> Result<()> {
        self.ensure_latest(status)?;
        ensure!(
            status.ledger.live().is_none() || status.unavailable == 0,
            "nothing was changed, since the ledger can move only while every shard serves ({})",
            status.progress()
        );
        Ok(())
    }

    /// Nodes that a later recovery has left behind would confirm changes beside its cluster.
    fn ensure_latest(&self, status: &ClusterStatus) -> Result<()> {
        ensure!(
            status.ledger.state != LedgerState::Superseded
                && !self.roster()?.knows_later_era(status.present_era()),
            "nothing was changed, since the nodes that answer are from before a later restore or \
             `trust-disk`. If they are to replace its nodes, switch those off, and run `cluster \
             trust-disk`, with --without-ledger if the ledger is lost"
        );
        Ok(())
    }

    /// Waits for as long as the ledger is getting nearer to whole, or may just have come back.
    pub fn wait_for_ledger(&self, patience: Duration) -> Result<LedgerSummary> {
        let (mut ledger, started) = (self.status()?.ledger, Instant::now());
        self.wait(patience, |status| {
            ledger = status.ledger.clone();
            let is_due = match ledger.state {
                LedgerState::Down => started.elapsed() < RETURN,
                LedgerState::None if ledger.holders.is_empty() => false,
                _ => ledger.is_on_its_way(),
            };
            is_due.then(|| ledger.to_string())
        })
        .ok();
        Ok(ledger)
    }

    /// Has a cluster on one machine keep the ledger in its own folder, if it has never had one.
    pub fn adopt_ledger(&self) -> Result<()> {
        let status = self.status()?;
        let is_due = status.ledger.state == LedgerState::None && status.ledger.choice.is_none();
        let access = Access::load(&self.dir, &Place::SharedFolder)?.filter(|_| is_due);
        access.iter().try_for_each(|access| self.keep_ledger_in(access))
    }

    /// Retires a ledger that a restore has left in the bucket `name`. Says whether there was one.
    pub(super) fn retire_unused_ledger(&self, status: &ClusterStatus, name: &Path) -> Result<bool> {
        let is_unused =
            |it: &Access| is_named(&it.place(), name) && status.ledger.live() != Some(it.place());
        let Some(access) = Access::load_all(&self.dir)?.into_iter().find(is_unused) else {
            return Ok(false);
        };
        let store = self.open_ledger(&access)?;
        let Some(ledger) = Survey::of(&store.run(Mark::list())?).live() else { return Ok(true) };
        if let Some(used) = status.ledger.live()
            && status.ledger.choice.as_ref().is_some_and(|it| it.id == ledger)
        {
            bail!(
                "nothing was changed, since the ledger there is the one that these nodes use, in {used}. \
                 To give it up, name that. To have them use this address, run `cluster ledger {}`",
                access.place()
            );
        }
        // Some other cluster may use it after all, which must not go on as if it were whole.
        store
            .run_all((0..status.shards as u16).map(|shard| Chain { ledger, shard }.put_notice()))?;
        store.run(Mark::Retired.put(ledger)).map(|_| true)
    }

    /// Retires the ledger if `name` is its bucket, or the folder of its stopped follower. Says whether it has.
    pub(super) fn retire_ledger_at(&self, status: &ClusterStatus, name: &Path) -> Result<bool> {
        let Some(place) = status.ledger.live().filter(|it| is_named(it, name)) else {
            return Ok(false);
        };
        let is_held = place.identity().is_some_and(|it| status.ledger.holders.contains_key(&it));
        ensure!(!is_held, "the follower of {name:?} is connected; stop it, and then try again");
        self.ensure_latest(status)?;
        self.retire_ledger(status)?;
        // The nodes write this too, if its follower ever runs again. The folder may be on another machine.
        if let (Some(identity), Some(word)) = (place.identity(), &status.ledger.choice) {
            let folder = Store::in_folder(&LedgerFolder::of(name, identity).path);
            folder
                .and_then(LedgerStore::new)
                .and_then(|it| it.run(Mark::Retired.put(word.id)))
                .ok();
        }
        Ok(true)
    }

    /// This folder notes it first, so that it never again takes that ledger for whole.
    pub(crate) fn retire_ledger(&self, status: &ClusterStatus) -> Result<()> {
        let Some(word) = status.ledger.choice.clone() else { return Ok(()) };
        let word = Choice { is_retired: true, ..word };
        // This is the last chance to learn from it which eras have been spent.
        let survey = status.ledger.cause.is_none().then(|| self.survey_ledger(status));
        let lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        survey.into_iter().flatten().for_each(|(era, _)| roster.spend(era));
        roster.see_ledger(word.clone());
        self.save(&roster)?;
        drop(lock);
        let mut answering = status.nodes.iter().filter(|node| node.report.is_some());
        answering
            .try_for_each(|it| self.order_ledger(&it.info.addr, LedgerOrder::Learn(word.clone())))
    }

    /// Fails unless shards could open the ledger, since a recovery has each wait for that. Gives the
    /// latest era that has claimed it.
    pub(super) fn ensure_ledger_answers(&self, status: &ClusterStatus) -> Result<u64> {
        let trouble = |ClusterStatus { ledger, .. }: &ClusterStatus| {
            let is_damaged = ledger.state == LedgerState::Damaged;
            let is_down = ledger.cause.is_some().then_some(LedgerState::Down);
            let state = is_damaged.then_some(ledger.state).or(is_down)?;
            Some(LedgerSummary { state, ..ledger.clone() }.to_string())
        };
        if trouble(status).is_some()
            && self.wait(RETURN, trouble).is_err()
            && let Some(trouble) = trouble(&self.status()?)
        {
            bail!("nothing was changed, since {trouble}");
        }
        // It may have been retired since `status` was taken.
        let is_retired = self.roster()?.ledger.is_some_and(|it| {
            it.is_retired && status.ledger.choice.as_ref().is_some_and(|word| word.id == it.id)
        });
        let advice =
            "If it can't be mended, repeat this with --without-ledger, which begins a quarantine";
        match (!is_retired).then(|| self.survey_ledger(status)) {
            None => Ok(0),
            Some(Ok((era, None))) => Ok(era),
            Some(Ok((_, Some(halt)))) => bail!("nothing was changed, since {halt}. {advice}"),
            Some(Err(error)) => {
                bail!(
                    "nothing was changed, since no node can read the ledger ({error:#}). {advice}"
                )
            }
        }
    }

    /// Tells nodes of a ledger that they have forgotten, as when their whole folders were put back, and
    /// gives them a key that they have missed. Returns whether there were any.
    pub(super) fn remind_of_ledger(&self, status: &ClusterStatus, roster: &Roster) -> bool {
        let mut has_told = self.hand_out_history_key(status) | self.record_earlier_keys(status);
        let (Some(word), Some(place)) = (&roster.ledger, roster.live_ledger()) else {
            return has_told;
        };
        let access = Access::load(&self.dir, &place).ok().flatten();
        for node in status.nodes.iter().filter(|it| it.is_in_cluster()) {
            let report = node.report.as_ref();
            let Some(report) = report.filter(|it| it.status.active_version >= LEDGER_VERSION)
            else {
                continue;
            };
            let grant = access.clone().filter(|_| !report.ledger_routes.contains(&word.place));
            let has_forgotten = report
                .ledger
                .choice
                .as_ref()
                .is_none_or(|it| (it.id, it.has_backup) < (word.id, word.has_backup));
            let reminder = has_forgotten.then(|| LedgerOrder::Learn(word.clone()));
            for order in grant.map(LedgerOrder::Grant).into_iter().chain(reminder) {
                has_told |= self.order_ledger(&node.info.addr, order).is_ok();
            }
        }
        has_told
    }

    /// What a node that joins needs.
    pub(super) fn ledger_for_token(&self, roster: &Roster) -> Result<TokenLedger> {
        let access = roster.live_ledger().map(|it| Access::load(&self.dir, &it)).transpose()?;
        Ok(TokenLedger { access: access.flatten(), ..Default::default() })
    }

    pub(super) fn open_ledger(&self, access: &Access) -> Result<LedgerStore> {
        LedgerStore::new(access.open(&InvitationKey::load(&self.dir)?.0)?)
    }

    pub(super) fn order_ledger(&self, addr: &str, order: LedgerOrder) -> Result<()> {
        self.call(addr, ORDER_TIMEOUT)?.ask(&Order::Ledger(order)).map(drop)
    }
}

/// Whether an operator who types `name` means `place`.
pub(super) fn is_named(place: &Place, name: &Path) -> bool {
    let here = name.canonicalize().or_else(|_| std::path::absolute(name));
    let is_there = |identity| {
        LedgerFolder::original(name).is_ok_and(|it| it.is_some_and(|it| it.identity == identity))
    };
    let named = Path::new(place.name());
    named == name || here.is_ok_and(|it| it == named) || place.identity().is_some_and(is_there)
}
