//! How a shard begins a [`Renewal`], and what waits for it.

use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};
use lanternpost_wire::{Body, Entry};

use super::Shard;
use crate::renewal::{Opened, Renewal};
use crate::rules::Rules;

impl Shard {
    /// Whether it has been restored or has jumped, and no command has begun the [`Renewal`] since.
    pub fn must_open(&self) -> bool {
        let Opened { opening, restores, .. } = self.opened;
        (opening, restores) != (self.index_jump.by, self.applied >> INDEX_ERA_SHIFT)
    }

    /// Whether it has device sets or registrations to renew.
    pub fn is_renewing(&self) -> bool {
        self.opened.is_renewing || self.must_open()
    }

    /// Every opening jumps the index, and begins a renewal.
    pub(super) fn note_opening(&mut self, rules: Rules, kv: &mut Kv) {
        if self.must_open() && rules.renews_device_sets() {
            if self.opened.opening == self.index_jump.by {
                self.index_jump.pass_lost_indexes(kv);
            }
            self.opened = Renewal::begin(self.index_jump.by, self.applied >> INDEX_ERA_SHIFT, kv);
        }
    }

    /// Whether `entry` concerns an account whose device set here may be old.
    pub(super) fn awaits_renewal(&self, entry: &Entry, kv: &Kv) -> bool {
        self.opened.is_renewing && {
            let mut accounts = self.chats.member_accounts(&entry.chat, kv);
            if let Body::Key(record) = &entry.body {
                accounts.extend(record.roster.iter().map(|seat| seat.account));
            }
            let homes = Renewal::load(kv).homes;
            accounts.iter().chain([&entry.account]).any(|it| homes.has_home_of(it))
        }
    }
}
