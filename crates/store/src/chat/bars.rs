//! Devices that are barred while their removal is pending (S7), as this shard's conversations know them.
//!
//! A gateway can't know that it has heard of every bar, so each shard judges for itself. Such a bar
//! can be lifted, and so it touches no chain. Few accounts have one, and all are kept in memory.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};
use lanternpost_wire::Denial;
use minicbor::{Decode, Encode};

use crate::device_set::Bar;
use crate::keys::{Space, decode};

/// The session for which a gateway asks. The default is none, which no bar covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Asker {
    /// Its device.
    #[n(0)]
    pub device: DeviceId,
    /// The [`Session::index`](crate::Session::index) at which that was seen to be a member.
    #[n(1)]
    pub membership_index: u64,
    /// That of its account.
    #[n(2)]
    pub quarantine: Option<lanternpost_wire::Quarantine>,
}

impl Asker {
    /// One whose account is in no quarantine, or that asks for no message.
    pub fn new(device: DeviceId, membership_index: u64) -> Self {
        Self { device, membership_index, quarantine: None }
    }
}

impl Bar {
    /// Says that the whole account is suspended. It names no device, and so covers no session.
    pub(crate) fn suspension(account: AccountId, index: u64) -> Self {
        Self { account, device: DeviceId(account.0), by: DeviceId(account.0), index }
    }

    fn is_suspension(&self) -> bool {
        self.device.0 == self.account.0
    }

    /// A later membership index shows that the bar has been lifted, so no one waits for that news to spread.
    pub fn covers(&self, asker: Asker) -> bool {
        asker.device == self.device && asker.membership_index <= self.index
    }
}

pub(crate) struct Bars {
    all: BTreeMap<AccountId, Vec<Bar>>,
    /// What each change that may be undone has replaced.
    earlier: Vec<(AccountId, Option<Vec<Bar>>)>,
}

impl Bars {
    pub(super) fn open(kv: &Kv) -> Self {
        let rows = Space::Bars.key().all(kv);
        let all = rows.map(|(mut rest, bars)| (AccountId(rest.take()), decode(&bars))).collect();
        Self { all, earlier: Vec::new() }
    }

    pub(super) fn keep(&mut self) {
        self.earlier.clear();
    }

    pub(super) fn undo(&mut self) {
        while let Some((account, bars)) = self.earlier.pop() {
            self.all.remove(&account);
            self.all.extend(bars.map(|bars| (account, bars)));
        }
    }

    /// Replaces the account's bars with those of `all` that are its own.
    pub(super) fn set(&mut self, account: &AccountId, all: &[Bar], kv: &mut Kv) {
        let own: Vec<_> = all.iter().filter(|bar| bar.account == *account).copied().collect();
        if !own.is_empty() {
            Space::Bars.of(account).put(kv, &own);
            self.earlier.push((*account, self.all.insert(*account, own)));
        } else if let earlier @ Some(_) = self.all.remove(account) {
            self.earlier.push((*account, earlier));
            Space::Bars.of(account).delete(kv);
        }
    }

    /// Refuses a session that is barred when this shard is at `index`.
    pub(crate) fn check(&self, of: &AccountId, asker: Asker, index: u64) -> Result<(), Denial> {
        let is_barred = self.of(of, index).any(|bar| bar.covers(asker));
        if is_barred { Err(Denial::Barred) } else { Ok(()) }
    }

    pub(super) fn is_suspended(&self, account: &AccountId, index: u64) -> bool {
        self.of(account, index).any(Bar::is_suspension)
    }

    /// Those of any of `accounts`.
    pub(super) fn among(&self, accounts: &[AccountId], index: u64) -> Vec<Bar> {
        if self.all.is_empty() {
            return Vec::new();
        }
        let all = accounts.iter().flat_map(|account| self.of(account, index));
        all.filter(|it| !it.is_suspension()).copied().collect()
    }

    /// Only bars since the last restore count. Every sign-in since then has seen the earlier ones, but
    /// for any that the account's shard lost, which nothing would ever lift here.
    fn of(&self, account: &AccountId, index: u64) -> impl Iterator<Item = &Bar> {
        let bars = self.all.get(account).into_iter().flatten();
        bars.filter(move |bar| bar.index >> INDEX_ERA_SHIFT >= index >> INDEX_ERA_SHIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bar_covers_one_device_until_a_later_sign_in_or_a_restore() {
        let (account, device, by) = (AccountId([1; 32]), DeviceId([2; 32]), DeviceId([3; 32]));
        let all = [(account, vec![Bar { account, device, by, index: 10 }])].into();
        let bars = Bars { all, earlier: Vec::new() };
        let is_barred = |device, membership_index, index| {
            bars.check(&account, Asker::new(device, membership_index), index).is_err()
        };
        assert!(is_barred(device, 9, 500));
        assert!(!is_barred(by, 9, 500));
        assert!(!is_barred(device, 11, 500));
        assert!(!is_barred(device, 9, (1 << INDEX_ERA_SHIFT) + 1));
    }
}
