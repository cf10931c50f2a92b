//! What `cluster status` says of the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lanternpost_backup::{Choice, Halt, LEDGER_VERSION};
use lanternpost_node::{LedgerStage, ShardLedger};
use lanternpost_server::control::Report;
use lanternpost_server::ledger::Place;
use serde::Serialize;

/// How a cluster stands with its ledger.
#[derive(Clone, Debug, Serialize)]
pub struct LedgerSummary {
    /// The worst that any shard says.
    pub state: LedgerState,
    /// Its follower's folder, or its bucket.
    pub place: Option<String>,
    /// For how many shards it has every change.
    pub whole_shards: usize,
    /// How many shards take no messages until they have opened it.
    pub waiting_shards: usize,
    /// Why it is down.
    pub cause: Option<String>,
    /// Why some nodes can't reach it while others can, which then lead the shards.
    pub cut_off: Vec<String>,
    /// Whether the cluster is new, and takes no sign-up until it has a whole backup.
    pub awaits_backup: bool,
    /// The latest word on it.
    #[serde(skip)]
    pub choice: Option<Choice>,
    /// The paths of the folders whose followers are connected, by their identities.
    #[serde(skip)]
    pub(super) holders: BTreeMap<u64, String>,
    /// How many shards take changes without it, since they have yet to open it.
    #[serde(skip)]
    pub(super) unrecorded_shards: usize,
    /// It changes as long as shards get further with copying their earlier changes.
    #[serde(skip)]
    pub(super) copied_records: u64,
    #[serde(skip)]
    pub(super) followers: usize,
}

/// How a ledger is doing, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerState {
    /// It has every change.
    Whole,
    /// Some shard has no leader that could say.
    Unknown,
    /// It has all that the cluster has, which may lack changes for the three days of a quarantine.
    InQuarantine,
    /// Shards are opening it, or copying their earlier changes.
    Incomplete,
    /// The cluster has none.
    None,
    /// The cluster's version has no ledgers.
    NeedsUpgrade,
    /// It does not answer, so changes wait or are refused.
    Down,
    /// It has lost some of what it held, or is no longer this cluster's.
    Damaged,
    /// Shards that waited for it have stopped, since it was retired.
    AwaitsRecovery,
    /// It has changes that the nodes' disks have lost.
    Forked,
    /// A later recovery has claimed it.
    Superseded,
}

impl LedgerState {
    fn of(shard: &ShardLedger) -> Self {
        match shard.stage {
            LedgerStage::Halted(Halt::Superseded) => Self::Superseded,
            LedgerStage::Halted(Halt::Forked) => Self::Forked,
            LedgerStage::Halted(Halt::Damaged | Halt::Dead) => Self::Damaged,
            LedgerStage::AwaitsRecovery => Self::AwaitsRecovery,
            _ if shard.outage.is_some() => Self::Down,
            LedgerStage::Without | LedgerStage::Opening | LedgerStage::Copying => Self::Incomplete,
            LedgerStage::InQuarantine => Self::InQuarantine,
            LedgerStage::Whole => Self::Whole,
        }
    }
}

impl LedgerSummary {
    /// `leaders` has what each shard's leader says, if it has one that answers.
    pub(super) fn of<'a>(
        reports: impl Iterator<Item = &'a Report> + Clone,
        leaders: &[Option<&ShardLedger>],
    ) -> Self {
        let words = reports.clone().filter_map(|it| it.ledger.choice.clone());
        let choice = words.reduce(|a, b| a.merge(Some(&b)));
        let routes = reports.clone().flat_map(|it| &it.ledger_routes).map(|it| Place::parse(it));
        let holders =
            BTreeMap::from_iter(routes.filter_map(|it| Some((it.identity()?, it.name().into()))));
        let place = present_place(choice.as_ref(), &holders);
        let followers = reports.clone().flat_map(|it| &it.followers).map(|it| &it.0);
        let is_away = place.iter().flat_map(Place::identity).any(|it| !holders.contains_key(&it));
        let live = choice.as_ref().and_then(Choice::live);
        let least = match &place {
            Some(_) if reports.clone().any(|it| it.ledger.damaged == live) => LedgerState::Damaged,
            Some(_) if is_away => LedgerState::Down,
            Some(_) => LedgerState::Whole,
            None if reports.clone().any(|it| it.status.active_version >= LEDGER_VERSION) => {
                LedgerState::None
            }
            None => LedgerState::NeedsUpgrade,
        };
        let states = leaders.iter().map(|it| it.map_or(LedgerState::Unknown, LedgerState::of));
        // For a moment after a retirement, shards still speak of the ledger that has gone.
        let counts = |it: &LedgerState| place.is_some() || *it >= LedgerState::AwaitsRecovery;
        let state = states.filter(counts).fold(least, LedgerState::max);
        let shards = || leaders.iter().flatten();
        let outage = || shards().find_map(|it| it.outage.clone());
        let is_replaced = holders.values().any(|it| Some(&**it) == place.as_ref().map(Place::name));
        let away = match is_replaced {
            true => "the follower there runs on a copy or a new folder, which is not the ledger",
            false => "its follower is not connected",
        };
        let cause = is_away.then(|| away.into()).or_else(outage);
        let is_unrecorded = |it: &&&ShardLedger| it.serves && it.stage <= LedgerStage::Opening;
        Self {
            state,
            cut_off: reports.clone().filter_map(|it| it.ledger.cut.clone()).collect(),
            awaits_backup: reports.clone().any(|it| it.awaits_backup)
                && choice.as_ref().is_none_or(|it| it.first_whole.is_none()),
            whole_shards: shards()
                .filter(|it| place.is_some() && it.stage == LedgerStage::Whole)
                .count(),
            unrecorded_shards: shards().filter(is_unrecorded).count(),
            copied_records: shards().map(|it| it.copied_records).sum(),
            waiting_shards: shards().filter(|it| !it.serves).count(),
            cause: cause.filter(|_| place.is_some()),
            place: place.map(|it| it.name().into()),
            followers: BTreeSet::from_iter(followers).len(),
            choice,
            holders,
        }
    }

    /// Where the ledger is, unless there is none.
    pub(super) fn live(&self) -> Option<Place> {
        present_place(self.choice.as_ref(), &self.holders)
    }

    /// Whether an operator must act.
    pub fn has_failed(&self) -> bool {
        self.state >= LedgerState::Down
    }

    /// Whether its follower is connected, and some shard has yet to notice.
    pub fn is_returning(&self) -> bool {
        let holder = self.live().and_then(|it| it.identity());
        self.state == LedgerState::Down && holder.is_some_and(|it| self.holders.contains_key(&it))
    }

    /// Whether it will get better by itself, given that a follower runs.
    pub fn is_on_its_way(&self) -> bool {
        match self.state {
            LedgerState::Unknown | LedgerState::Incomplete => true,
            LedgerState::None => self.followers <= 1 && self.holders.len() <= 1,
            _ => false,
        }
    }
}

/// A follower's folder may have moved since it became the ledger.
fn present_place(choice: Option<&Choice>, holders: &BTreeMap<u64, String>) -> Option<Place> {
    let named = Place::parse(&choice.filter(|it| !it.is_retired)?.place);
    let held = named.identity().and_then(|it| holders.get_key_value(&it));
    Some(held.map_or(named, |(&identity, path)| Place::Follower { path: path.clone(), identity }))
}

impl fmt::Display for LedgerSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (place, name) = (self.live(), self.place.as_deref().unwrap_or_default());
        let ledger = place.as_ref().map_or("the ledger".into(), |it| format!("the ledger in {it}"));
        let retire = format!("`cluster retire-backup {name:?}`");
        let stopped = format!("{} shards have stopped", self.waiting_shards);
        let risk = "a restore can let removed devices back in, and begins a quarantine";
        match self.state {
            LedgerState::Whole => write!(f, "{ledger} has every change"),
            LedgerState::Unknown => {
                write!(f, "{ledger} is in use, but not every shard can say how it stands")
            }
            LedgerState::InQuarantine => write!(
                f,
                "{ledger} counts as incomplete for the three days of the quarantine, so a further restore would begin another"
            ),
            LedgerState::Incomplete => write!(
                f,
                "{ledger} is incomplete, and has every change of {} shards so far. Until it has caught up, {risk}",
                self.whole_shards
            ),
            LedgerState::NeedsUpgrade => {
                write!(f, "there is no ledger before `cluster upgrade`, so {risk}")
            }
            LedgerState::None => write!(
                f,
                "there is no ledger, so {risk}, and the cluster can't notice if every disk is put back. {}",
                match self.followers.max(self.holders.len()) {
                    0 | 1 =>
                        "Run `cluster backup DIR --follow`, or name a bucket with `cluster ledger`",
                    _ => "Choose one of the followers with `cluster ledger DIR`",
                }
            ),
            LedgerState::Down => {
                write!(f, "{ledger} is down ({}), so ", self.cause.as_deref().unwrap_or_default())?;
                if self.waiting_shards > 0 {
                    write!(f, "{} shards wait for it, and ", self.waiting_shards)?;
                }
                if self.unrecorded_shards > 0 {
                    write!(
                        f,
                        "{} shards that have yet to open it take changes without it. In any others, ",
                        self.unrecorded_shards
                    )?;
                }
                let mend = match place {
                    _ if self.holders.values().any(|it| it == name) && !self.is_returning() => {
                        "Start a follower on the original folder"
                    }
                    Some(Place::Follower { .. }) => "Start or mend its follower",
                    _ => "Mend the store",
                };
                write!(
                    f,
                    "sign-ups and changes to accounts and groups are refused. {mend}, or if the ledger is lost for good, run {retire}"
                )
            }
            LedgerState::Damaged => write!(
                f,
                "{ledger} has lost some of what it held, or was left behind by a restore, so changes are refused. Give it up with {retire}"
            ),
            LedgerState::AwaitsRecovery => write!(
                f,
                "{stopped}, since the ledger that they waited for was retired. `cluster trust-disk` lets them go on, with a quarantine"
            ),
            LedgerState::Forked => write!(
                f,
                "{stopped}, since their disks lack changes that {ledger} has. `cluster restore` brings back the backup's messages too, and `cluster trust-disk` only those changes"
            ),
            LedgerState::Superseded => write!(
                f,
                "{stopped}, since a later recovery has claimed {ledger}. Switch these nodes off, or to go on with them in its place, run `cluster trust-disk`"
            ),
        }
    }
}
