//! What a journal says: about today, and about any one epoch.

use std::collections::{HashMap, HashSet};

use lanternpost_crypto::{Hash, KemPublic};

use super::view::{Role, View};
use super::{Journal, Position};
use crate::kv::Table;
use crate::{AccountId, DeviceId, EpochId, Fact, FactId, Kv, Policy};

/// How a device came to the account, and what became of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceInfo {
    /// The device.
    pub id: DeviceId,
    /// The fact that added it.
    pub added_in: FactId,
    /// That fact's signers, author first. Empty for the first device.
    pub approved_by: Vec<DeviceId>,
    /// Whether that signer was the recovery key.
    pub recovered: bool,
    /// Where it stands today.
    pub state: DeviceState,
}

/// Whether a device is in or out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeviceState {
    /// It is in.
    Member,
    /// It was removed.
    Removed {
        /// Its earliest-ranked removal.
        fact: FactId,
        /// That fact's signers, author first.
        by: Vec<DeviceId>,
    },
    /// Those who approved it were removed without knowledge of the approval (J4).
    Void,
}

impl Journal {
    /// The account.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// The name in the account's first fact; empty until that arrives.
    pub fn name(&self) -> &str {
        &self.summary.name
    }

    /// The number of valid facts.
    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Whether the first fact has yet to arrive.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Whether the fact is in the set.
    pub fn contains(&self, id: FactId) -> bool {
        self.position(id).is_some()
    }

    /// Every fact's id, parents first.
    pub fn ids(&self) -> impl DoubleEndedIterator<Item = FactId> + ExactSizeIterator {
        self.records.iter().map(|record| record.id)
    }

    /// Reads a fact from cold storage.
    pub fn fact(&self, kv: &(impl Kv + ?Sized), id: FactId) -> Option<Fact> {
        self.position(id).and_then(|_| Table::Fact.get(kv, self.account, &id.0))
    }

    /// The key under which the fact `id` is stored, for passing it on unparsed.
    pub fn fact_key(&self, id: FactId) -> Vec<u8> {
        Table::Fact.key(self.account, &id.0)
    }

    /// The facts that no other descends from, ascending.
    pub fn heads(&self) -> Vec<FactId> {
        let mut heads: Vec<_> = self.summary.heads.iter().map(|head| self.id_at(*head)).collect();
        heads.sort();
        heads
    }

    /// The member devices, ascending.
    pub fn members(&self) -> Vec<DeviceId> {
        self.keys(&self.summary.today, Role::Device).collect()
    }

    /// The members and the recovery key, ascending.
    pub fn holders(&self) -> Vec<DeviceId> {
        self.summary.today.holders.iter().map(|seat| self.key(*seat)).collect()
    }

    /// The recovery key.
    pub fn recovery_key(&self) -> Option<DeviceId> {
        self.keys(&self.summary.today, Role::Recovery).next()
    }

    /// The fact that brought in the recovery key.
    pub fn recovery_grant(&self) -> Option<FactId> {
        let seat = self.summary.today.holders.iter().find(|seat| seat.role == Role::Recovery)?;
        Some(self.id_at(seat.grant))
    }

    /// The policy in force.
    pub fn policy(&self) -> Policy {
        self.summary.today.policy
    }

    /// Whether `device` is a member today.
    pub fn is_member(&self, device: DeviceId) -> bool {
        self.keys(&self.summary.today, Role::Device).any(|id| id == device)
    }

    /// Whether `key` is a member or the recovery key today.
    pub fn is_holder(&self, key: DeviceId) -> bool {
        self.seat_in(&self.summary.today, key).is_some()
    }

    /// Whether `key` once joined, and is now revoked or void. False for a key never seen.
    pub fn is_out(&self, key: DeviceId) -> bool {
        self.grants.contains_key(&key) && !self.is_holder(key)
    }

    /// The greatest depth of any fact. The first has depth 0.
    pub fn epoch_number(&self) -> u64 {
        self.summary.heads.iter().map(|head| self.record(*head).depth).max().unwrap_or(0).into()
    }

    /// The root of the device tree: members, policy and recovery key (J6).
    pub fn tree(&self) -> Hash {
        self.summary.today.tree
    }

    /// The commitment to the tree, the epoch number and the heads (J6).
    pub fn root(&self) -> Hash {
        root(self.tree(), self.epoch_number(), &self.heads())
    }

    /// The epoch to send under (K2). `None` while the account is unsettled, when any holder
    /// should rotate.
    pub fn sending_epoch(&self) -> Option<EpochId> {
        self.sending().map(|at| self.id_at(at))
    }

    /// D3: whether a device that holds these facts may send under `epoch`. No one who knows its
    /// secret is out, and every key that is out was out by then.
    pub fn is_safe_epoch(&self, epoch: EpochId) -> bool {
        !self.needs_upgrade()
            && self
                .position(epoch)
                .is_some_and(|at| self.is_safe(at) || self.follows_every_going(at))
    }

    /// The root commitment of `epoch` and its past.
    pub fn root_at(&self, epoch: EpochId) -> Option<Hash> {
        let record = self.record(self.position(epoch)?);
        Some(root(record.view.tree, record.depth.into(), &[epoch]))
    }

    /// The depth of `epoch`.
    pub fn depth_at(&self, epoch: EpochId) -> Option<u64> {
        Some(self.record(self.position(epoch)?).depth.into())
    }

    /// The members at `epoch`, ascending.
    pub fn members_at(&self, epoch: EpochId) -> Option<Vec<DeviceId>> {
        Some(self.keys(&self.record(self.position(epoch)?).view, Role::Device).collect())
    }

    /// D1: whether `device` is a member at `epoch`. `None` if that fact is missing.
    pub fn is_member_at(&self, device: DeviceId, epoch: EpochId) -> Option<bool> {
        Some(
            self.keys(&self.record(self.position(epoch)?).view, Role::Device)
                .any(|id| id == device),
        )
    }

    /// Whether `device` had joined and was out again at `epoch`. `None` if that fact is missing.
    pub fn is_out_at(&self, device: DeviceId, epoch: EpochId) -> Option<bool> {
        let tips = self.record(self.position(epoch)?).view.tips.iter();
        let past: HashSet<_> = tips.flat_map(|tip| self.effects_behind(*tip, 0)).collect();
        let mut seats = self.grants.get(&device).into_iter().flat_map(|seats| seats.iter());
        Some(!self.is_member_at(device, epoch)? && seats.any(|seat| past.contains(&seat.grant)))
    }

    /// The public key of `epoch`, read from cold storage.
    pub fn epoch_key(&self, kv: &(impl Kv + ?Sized), epoch: EpochId) -> Option<KemPublic> {
        self.fact(kv, epoch)?.epoch_key().cloned()
    }

    /// The story of one device that has joined.
    pub fn device(&self, id: DeviceId) -> Option<DeviceInfo> {
        self.describe(|key| key == id).pop()
    }

    /// The signers of the fact that added a member.
    pub fn approvers(&self, member: DeviceId) -> Option<Vec<DeviceId>> {
        let grant = self.seat_in(&self.summary.today, member)?.grant;
        Some(self.effect(grant).signers.iter().map(|seat| self.key(*seat)).collect())
    }

    /// The story of every device that ever joined, oldest first.
    pub fn devices(&self) -> Vec<DeviceInfo> {
        self.describe(|_| true)
    }

    /// Every device that is out, ascending.
    pub fn out_devices(&self) -> Vec<DeviceId> {
        let devices = self
            .grants
            .iter()
            .filter(|(_, seats)| seats.iter().any(|seat| seat.role == Role::Device));
        let mut out: Vec<_> =
            devices.map(|(id, _)| *id).filter(|id| !self.is_holder(*id)).collect();
        out.sort();
        out
    }

    /// A digest of every key that is out. Two journals with the same one have put out the same keys.
    pub fn out_digest(&self) -> Hash {
        let mut out: Vec<_> = self.grants.keys().filter(|id| !self.is_holder(**id)).collect();
        out.sort();
        Hash::of("lanternpost out keys", &[&out.iter().flat_map(|id| id.0).collect::<Vec<_>>()])
    }

    fn describe(&self, wanted: impl Fn(DeviceId) -> bool) -> Vec<DeviceInfo> {
        let signers = |at| self.effect(at).signers.iter().map(|seat| self.key(*seat)).collect();
        let mut removals = HashMap::new();
        for (at, record) in (0..).zip(&self.records) {
            let revoked = record.effect.iter().flat_map(|effect| &effect.revokes);
            for key in revoked.map(|seat| self.key(*seat)).filter(|key| wanted(*key)) {
                let first = removals.entry(key).or_insert(at);
                *first = std::cmp::min_by_key(*first, at, |at| self.rank(*at));
            }
        }
        let describe = |(&id, seats): (&DeviceId, &super::Seats)| {
            let held = self.seat_in(&self.summary.today, id);
            let seat =
                held.or_else(|| seats.iter().copied().max_by_key(|seat| self.rank(seat.grant)))?;
            let state = match (held, removals.get(&id)) {
                (Some(_), _) => DeviceState::Member,
                (None, Some(&at)) => DeviceState::Removed { fact: self.id_at(at), by: signers(at) },
                (None, None) => DeviceState::Void,
            };
            let recovered = self.record(seat.grant).author.role == Role::Recovery;
            let info = DeviceInfo {
                id,
                added_in: self.id_at(seat.grant),
                approved_by: signers(seat.grant),
                recovered,
                state,
            };
            (seat.role == Role::Device).then_some((self.rank(seat.grant), info))
        };
        let mut devices: Vec<_> =
            self.grants.iter().filter(|(id, _)| wanted(**id)).filter_map(describe).collect();
        devices.sort_by_key(|(rank, _)| *rank);
        devices.into_iter().map(|(_, info)| info).collect()
    }

    pub(super) fn sending(&self) -> Option<Position> {
        // A safe epoch's knowers are all holders, so the counts agree only if the sets do.
        let known_to_all = |at: &Position| {
            let record = self.record(*at);
            let author_apart = self.seat_in(&record.view, self.key(record.author)).is_none();
            record.view.holders.len() + usize::from(author_apart)
                == self.summary.today.holders.len()
        };
        let heads = self.summary.heads.iter().copied();
        heads.filter(|at| self.is_safe(*at)).filter(known_to_all).max_by_key(|at| self.rank(*at))
    }

    pub(super) fn is_safe(&self, at: Position) -> bool {
        self.record(at).view.revocations == self.summary.today.revocations
            && self.is_known_only_to_holders(at)
    }

    /// A removal that a restore has lost can be made again, but nothing at the store will ever
    /// descend from the first one. Either removal keeps the device from every later epoch.
    fn follows_every_going(&self, at: Position) -> bool {
        if !self.is_known_only_to_holders(at) {
            return false;
        }
        let tips = self.record(at).view.tips.iter();
        let past: HashSet<_> = tips.flat_map(|tip| self.effects_behind(*tip, 0)).collect();
        self.grants.iter().all(|(key, seats)| {
            self.is_holder(*key) || seats.iter().all(|seat| past.contains(&seat.grant))
        })
    }

    fn is_known_only_to_holders(&self, at: Position) -> bool {
        let record = self.record(at);
        let mut knowers = record.view.holders.iter().chain([&record.author]);
        knowers.all(|seat| self.is_holder(self.key(*seat)))
    }

    fn keys(&self, view: &View, role: Role) -> impl Iterator<Item = DeviceId> {
        view.seats(role).map(|seat| self.key(seat))
    }
}

fn root(tree: Hash, epoch_number: u64, heads: &[FactId]) -> Hash {
    let heads: Vec<u8> = heads.iter().flat_map(|head| head.0).collect();
    Hash::of("lanternpost root", &[&tree.0, &epoch_number.to_le_bytes(), &heads])
}
