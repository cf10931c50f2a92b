//! The reduction of an account's facts, kept up to date as they arrive.
//!
//! Each fact leaves a small [`Record`], which holds the reduction of that fact and its past. So a
//! new fact is judged from its parents' records alone, however old they are, and the facts
//! themselves stay cold in the [`Kv`].

mod admit;
mod checkpoint;
mod judge;
mod query;
mod view;
mod volume;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashTable};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use admit::{
    Admitted, Audience, Candidate, Holders, MAX_HEADS, MAX_TIPS, Publication, Referee,
};
pub use query::{DeviceInfo, DeviceState};
use view::{Effect, Seat, View};

use crate::kv::Table;
use crate::{AccountId, DeviceId, FACT_VERSION, Fact, FactId, Invalid, Kv};

/// The most facts that wait for a parent. Others are dropped, and come again with the next sync.
const MAX_WAITING: usize = 4096;

/// A fact's place in this journal's own order of arrival. Parents come first. It differs between
/// journals, so it never reaches an output.
pub(crate) type Position = u32;

// These lists are nearly always short, and allocating them would dominate the time to load.
type Positions = SmallVec<[Position; 4]>;
type Seats = SmallVec<[Seat; 2]>;

/// An account's state as a function of the facts seen so far.
#[derive(Clone, Debug)]
pub struct Journal {
    account: AccountId,
    records: Vec<Record>,
    /// By the id in each one's record, which a map would hold a second time.
    positions: HashTable<Position>,
    hasher: DefaultHashBuilder,
    /// The grants of every key that ever joined.
    grants: HashMap<DeviceId, Seats>,
    summary: Summary,
    /// By a parent that is missing, then by id.
    waiting: BTreeMap<(FactId, FactId), Fact>,
}

/// What is known of the set as a whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Summary {
    name: String,
    heads: Vec<Position>,
    today: Arc<View>,
    /// The highest version that a holder has been seen to sign.
    newest_version: u8,
    /// At the store: the epoch that conversations use (S3).
    published: Position,
    /// At the store: how many facts there were when the account was last settled.
    settled_len: Position,
}

/// All that later facts need to know of a valid fact.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Record {
    id: FactId,
    depth: u32,
    parents: Positions,
    author: Seat,
    /// `None` for a rotation.
    effect: Option<Box<Effect>>,
    /// The reduction of this fact and its past.
    view: Arc<View>,
}

/// What [`Journal::insert`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inserted {
    /// The facts that are new to the journal, parents first. Some may have been waiting.
    pub added: Vec<FactId>,
    /// The facts that were dropped as invalid.
    pub dropped: Vec<(FactId, Invalid)>,
}

impl Journal {
    /// A journal with no facts yet.
    pub fn new(account: AccountId) -> Self {
        Self {
            account,
            records: Vec::new(),
            positions: HashTable::new(),
            hasher: DefaultHashBuilder::default(),
            grants: HashMap::new(),
            summary: Summary::default(),
            waiting: BTreeMap::new(),
        }
    }

    /// Merges `facts` into the set, in any order and with any repeats, and saves the result (J2).
    /// A fact with a missing parent waits in memory. This is what a device does; the store uses
    /// [`admit`](Self::admit).
    pub fn insert(
        &mut self,
        kv: &mut (impl Kv + ?Sized),
        facts: impl IntoIterator<Item = Fact>,
    ) -> Inserted {
        let (saved_len, version) = (self.len(), self.summary.newest_version);
        let mut outcome = Inserted::default();
        let mut ready: Vec<Fact> = facts.into_iter().collect();
        ready.reverse();
        while let Some(fact) = ready.pop() {
            let id = fact.id();
            if self.contains(id) {
                continue;
            }
            match self.judge(&fact) {
                Ok(record) => {
                    self.push(record, &fact);
                    Table::Fact.put(kv, self.account, &id.0, &fact);
                    outcome.added.push(id);
                    let children = (id, FactId([0; 32]))..=(id, FactId([0xff; 32]));
                    ready.extend(
                        self.waiting.extract_if(children, |_, _| true).map(|(_, fact)| fact),
                    );
                }
                Err(Invalid::MissingParent) => {
                    let missing = fact.parents().iter().find(|parent| !self.contains(**parent));
                    self.waiting.extend(missing.map(|parent| ((*parent, id), fact.clone())));
                }
                Err(error) => {
                    if error == Invalid::UnknownVersion {
                        let mut signers = self.later_signers(kv);
                        if signers.insert(fact.author()) {
                            Table::LaterSigners.put(kv, self.account, &[], &signers);
                        }
                        self.summary.newest_version =
                            self.summary.newest_version.max(fact.version());
                    }
                    outcome.dropped.push((id, error));
                }
            }
        }
        while self.waiting.len() > MAX_WAITING {
            self.waiting.pop_last();
        }
        if (saved_len, version) != (self.len(), self.summary.newest_version) {
            self.refresh();
            self.save(kv, saved_len);
        }
        outcome
    }

    /// Whether some fact is waiting for a parent, so that a sync is due.
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a holder has signed a fact that this build can't read. Nothing may be sent under
    /// the account until the device is upgraded (J2).
    pub fn needs_upgrade(&self) -> bool {
        self.summary.newest_version > FACT_VERSION
    }

    /// The store has said that it holds no fact of a later version. If only keys that are out have
    /// signed one, they no longer stop the account. Another key's may be a removal that was lost.
    pub fn forget_later_facts(&mut self, kv: &mut (impl Kv + ?Sized)) {
        let signers = self.later_signers(kv);
        if !signers.is_empty() && signers.iter().all(|signer| self.is_out(*signer)) {
            self.summary.newest_version = FACT_VERSION;
            self.save(kv, self.len());
        }
    }

    fn later_signers(&self, kv: &(impl Kv + ?Sized)) -> BTreeSet<DeviceId> {
        Table::LaterSigners.get(kv, self.account, &[]).unwrap_or_default()
    }

    /// Adds a judged fact. `summary.today` is stale until [`refresh`](Self::refresh).
    fn push(&mut self, record: Record, fact: &Fact) {
        if let Some(name) = fact.name() {
            self.summary.name = name.to_owned();
        }
        self.summary.heads.retain(|head| !record.parents.contains(head));
        self.summary.heads.push(self.end());
        self.index(record);
    }

    fn index(&mut self, record: Record) {
        let at = self.end();
        let hash = |at: &Position| self.hasher.hash_one(self.records[*at as usize].id);
        self.positions.insert_unique(self.hasher.hash_one(record.id), at, hash);
        for (seat, grant) in record.effect.iter().flat_map(|effect| effect.grants(at)) {
            self.grants.entry(grant.key).or_default().push(seat);
        }
        self.records.push(record);
    }

    fn refresh(&mut self) {
        self.summary.today = self.view_of(&self.summary.heads);
    }

    fn end(&self) -> Position {
        Position::try_from(self.records.len()).expect("memory runs out long before 2^32 facts")
    }

    fn record(&self, at: Position) -> &Record {
        &self.records[at as usize]
    }

    pub(crate) fn position(&self, id: FactId) -> Option<Position> {
        self.positions.find(self.hasher.hash_one(id), |at| self.id_at(*at) == id).copied()
    }

    pub(crate) fn id_at(&self, at: Position) -> FactId {
        self.record(at).id
    }

    pub(crate) fn parents_at(&self, at: Position) -> &[Position] {
        &self.record(at).parents
    }

    pub(crate) fn is_rotation_at(&self, at: Position) -> bool {
        self.record(at).effect.is_none()
    }

    /// The heads that were sealed to `holder`.
    pub(crate) fn heads_known_to(&self, holder: DeviceId) -> impl Iterator<Item = Position> {
        let heads = self.summary.heads.iter().copied();
        heads.filter(move |head| self.seat_in(&self.record(*head).view, holder).is_some())
    }

    pub(crate) fn positions_of(&self, ids: &[FactId]) -> Result<Positions, Invalid> {
        ids.iter().map(|id| self.position(*id).ok_or(Invalid::MissingParent)).collect()
    }

    fn depth_after(&self, parents: &[Position]) -> u32 {
        parents.iter().map(|parent| self.record(*parent).depth + 1).max().unwrap_or(0)
    }

    /// Facts rank by depth, then id (J5).
    fn rank(&self, at: Position) -> (u32, FactId) {
        (self.record(at).depth, self.record(at).id)
    }
}
