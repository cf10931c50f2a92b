//! G9 of version 5: one device of several can't give a group to a newcomer.
//!
//! It judges the commands that were logged with that version. Later ones go by `resignations`.

use std::collections::BTreeMap;

use lanternpost_group::{Change, Fact};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{ChatId, Denial};
use minicbor::{Decode, Encode};

use super::Step;
use crate::Caller;
use crate::chat::device_set::held;
use crate::chat::state::MemberList;
use crate::keys::Space;

/// Why G9 refuses a resignation.
pub const NEEDS_SECOND_DEVICE: &str = "this would give the group to someone who joined, or got a lost \
    seat back, in the last three days, which one device can't do alone; repeat it on another of your \
    devices, or first let an earlier member be next in line by demoting or removing the newcomer";

/// What has happened to a group's members in the last three days.
#[derive(Clone, Default, PartialEq, Encode, Decode)]
pub(in crate::chat) struct Newcomers {
    /// When each joined. Those with whom the group was founded are none.
    #[n(0)]
    joined_ms: BTreeMap<AccountId, u64>,
    /// The last senior admin to add someone, and when.
    #[n(1)]
    host: Option<(AccountId, u64)>,
    /// When someone was last put out.
    #[n(2)]
    removal_ms: Option<u64>,
    /// The last resignation that was refused: its device and membership index, its heir, and its time.
    #[n(3)]
    refused: Option<((DeviceId, u64), AccountId, u64)>,
}

impl Newcomers {
    fn load(chat: &ChatId, at_ms: u64, kv: &Kv) -> Self {
        let Tagged::<Self>(mut row) = Space::Newcomers.of(chat).get(kv).unwrap_or_default();
        let is_old = |then_ms: u64| at_ms.saturating_sub(then_ms) >= REMOVAL_WAIT_MS;
        row.joined_ms.retain(|_, it| !is_old(*it));
        row.host.take_if(|it| is_old(it.1));
        row.removal_ms.take_if(|it| is_old(*it));
        row.refused.take_if(|it| is_old(it.2));
        row
    }

    pub fn save(&self, chat: &ChatId, kv: &mut Kv) {
        match *self == Self::default() {
            true => Space::Newcomers.of(chat).delete(kv),
            false => Space::Newcomers.of(chat).put(kv, &Tagged(self)),
        }
    }

    /// What to save with facts that are given back. They count from now, since a thief can misdate its own.
    pub fn after_return(step: &Step, before: Option<&MemberList>, at_ms: u64, kv: &Kv) -> Self {
        let senior = step.after.state.admins().first().copied();
        Self::load(&step.chat, at_ms, kv).with(step, before, senior, at_ms)
    }

    fn with(
        mut self,
        step: &Step,
        before: Option<&MemberList>,
        senior: Option<AccountId>,
        at_ms: u64,
    ) -> Self {
        // Additions that come back together keep their order.
        let mut next_ms = self.joined_ms.values().map(|it| it + 1).fold(at_ms, u64::max);
        for fact in after_founding(&step.facts) {
            match fact.change() {
                Change::Add(added) => {
                    for newcomer in
                        added.iter().filter(|it| !before.is_some_and(|all| all.holds(it)))
                    {
                        self.joined_ms.insert(*newcomer, next_ms);
                        let host = senior.filter(|_| fact.author() == senior);
                        self.host = host.map(|it| (it, at_ms)).or(self.host);
                    }
                    next_ms += 1;
                }
                Change::Remove(_) => self.removal_ms = Some(at_ms),
                _ => {}
            }
        }
        self.joined_ms.retain(|it, _| step.after.state.is_member(it));
        self
    }

    /// What to save with `step`, unless that takes a second device. It then remembers the first.
    pub fn after(
        step: &Step,
        before: &MemberList,
        (by, membership_index): (Caller, u64),
        at_ms: u64,
        kv: &mut Kv,
    ) -> Result<Self, Denial> {
        let (earlier, state) = (Self::load(&step.chat, at_ms, kv), &step.after.state);
        let imported = || Some(before.members.list.iter().find(|it| it.admin)?.account);
        let is_senior = step.admins_before.first().copied().or_else(imported) == Some(by.account);
        let row = earlier.clone().with(step, Some(before), is_senior.then_some(by.account), at_ms);

        let heir = state.admins().first().copied().filter(|it| is_senior && *it != by.account);
        let others = state.members().filter(|it| *it != by.account);
        let Some(heir) = heir.filter(|it| row.may_be_planted(it, by.account, others)) else {
            return Ok(row);
        };
        let held = held(&by.account, kv);
        let is_seconded =
            row.refused.is_some_and(|((first, its_membership_index), its_heir, _)| {
                let is_out = held.as_ref().is_some_and(|it| it.bars(&first, its_membership_index));
                its_heir == heir && first != by.device && !is_out
            });
        // A later change than this shard has heard of may be a link.
        let is_alone =
            held.is_some_and(|it| it.devices == [by.device] && membership_index <= it.index);
        if is_seconded || is_alone {
            return Ok(Self { refused: None, ..row });
        }
        Self { refused: Some(((by.device, membership_index), heir, at_ms)), ..earlier }
            .save(&step.chat, kv);
        Err(Denial::Group(NEEDS_SECOND_DEVICE.into()))
    }

    /// Whether `admin` may have brought `heir` in, and past someone who was there before.
    fn may_be_planted(
        &self,
        heir: &AccountId,
        admin: AccountId,
        mut members: impl Iterator<Item = AccountId>,
    ) -> bool {
        let joined_ms = self.joined_ms.get(heir);
        joined_ms.is_some()
            && self.host.is_some_and(|it| it.0 == admin)
            && (self.removal_ms.is_some() || members.any(|it| self.joined_ms.get(&it) < joined_ms))
    }
}

/// `facts` without those of a founding, which signs a title and an addition in one go.
fn after_founding(facts: &[Fact]) -> &[Fact] {
    match facts {
        [root, signed @ ..] if matches!(root.change(), Change::Create { .. }) => {
            &signed
                [signed.iter().take(2).take_while(|it| it.at_ms() == signed[0].at_ms()).count()..]
        }
        _ => facts,
    }
}
