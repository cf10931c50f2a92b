//! No one device gives a group away at once (G9).
//!
//! An admin can reverse whatever its stolen device has done, for as long as it keeps its post. So the
//! loss of that post is what waits. Nothing here gives anyone a power, and nothing happens by itself:
//! a resignation is refused until it is repeated with enough behind it. A repeat that a device makes
//! by itself says so, and can only finish that device's request.

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Cause, ChatId, Denial, Version, WaitingResignation};
use minicbor::{Decode, Encode};

use super::{Step, Summary};
use crate::chat::Chats;
use crate::chat::device_set::held;
use crate::chat::state::MemberList;
use crate::keys::Space;
use crate::rules::Rules;
use crate::{Asker, Caller, Resigner, Say, Times};

/// From this version on, resignations wait.
pub const RESIGNATIONS_VERSION: Version = 6;
/// A request that no one has finished in this time is forgotten, so that no later thief can use it.
const LAPSE_MS: u64 = 10 * REMOVAL_WAIT_MS;
const WITHDRAWN: &str =
    "another of your devices has called this off; to ask anew, repeat the command";
const ENDED: &str = "the request no longer stands, as after `group stay`, a new heir or 30 days";

/// The devices of one account that have asked for its resignation from one group.
#[derive(Default, Encode, Decode)]
struct Requests {
    /// Who would become the senior admin by it. A request counts for no other heir.
    #[n(0)]
    heir: Option<AccountId>,
    #[n(1)]
    all: Vec<Request>,
    /// Those whose requests another device has withdrawn. They have yet to hear of it.
    #[n(2)]
    withdrawn: Option<Vec<DeviceId>>,
}

#[derive(Encode, Decode)]
struct Request {
    #[n(0)]
    device: DeviceId,
    #[n(1)]
    membership_index: u64,
    #[n(2)]
    say: Say,
    #[n(3)]
    asked_ms: u64,
    /// As [`WaitingResignation::leaves`].
    #[n(4)]
    leaves: Option<bool>,
}

impl Requests {
    /// Drops those that have lapsed, and those of devices that are out or barred.
    fn keep_standing(
        &mut self,
        account: &AccountId,
        times: Times,
        is_barred: impl Fn(Asker) -> bool,
        kv: &Kv,
    ) {
        let devices = held(account, kv);
        self.all.retain(|it| {
            times.waited_ms(it.asked_ms) < LAPSE_MS
                && !devices.as_ref().is_some_and(|set| set.bars(&it.device, it.membership_index))
                && !is_barred(Asker::new(it.device, it.membership_index))
        });
    }
}

impl Chats {
    /// The requests of `account` that a repeat could finish, when the shard is at `index`.
    pub(crate) fn resignations(
        &self,
        account: &AccountId,
        chat: ChatId,
        (times, index): (Times, u64),
        kv: &Kv,
    ) -> Vec<WaitingResignation> {
        let key = Space::Resignations.of(chat).and(account);
        let Some(Tagged::<Requests>(mut requests)) = key.get(kv) else { return Vec::new() };
        let is_barred = |it| self.bars.check(account, it, index).is_err();
        requests.keep_standing(account, times, is_barred, kv);
        let describe = |Request { device, leaves, asked_ms, .. }| {
            let wait_ms = REMOVAL_WAIT_MS.saturating_sub(times.waited_ms(asked_ms));
            WaitingResignation { chat, device, leaves, wait_ms }
        };
        requests.all.into_iter().map(describe).collect()
    }
}

/// Any device may do this, since it takes nothing from the account.
pub(crate) fn withdraw_resignation(chat: ChatId, who: &Caller, kv: &mut Kv) {
    let key = Space::Resignations.of(chat).and(who.account);
    let Some(Tagged::<Requests>(earlier)) = key.get(kv) else { return };
    let mut withdrawn = earlier.withdrawn.unwrap_or_default();
    withdrawn.extend(earlier.all.iter().map(|it| it.device));
    withdrawn.retain(|it| *it != who.device);
    if withdrawn.is_empty() {
        key.delete(kv);
    } else {
        key.put(kv, &Tagged(Requests { withdrawn: Some(withdrawn), ..Requests::default() }));
    }
}

impl Step {
    /// Notes who has used an admin's power over members, as of `at_ms`.
    pub(super) fn note_acts(&mut self, at_ms: u64) {
        let mut acted_ms = self.after.acted_ms.take().unwrap_or_default();
        acted_ms.retain(|_, then_ms| at_ms.saturating_sub(*then_ms) < REMOVAL_WAIT_MS);
        let acts = self.facts.iter().filter(|it| !it.change().targets().is_empty());
        acted_ms.extend(acts.filter_map(|it| Some((it.acting_admin()?, at_ms))));
        self.after.acted_ms = Some(acted_ms).filter(|it| !it.is_empty());
    }

    /// Forgets the requests that its facts have fulfilled, and those for an heir whom they displace. So
    /// none lies in wait for a return, or for the old order of succession.
    pub(super) fn end_requests(&self, rules: Rules, kv: &mut Kv) {
        if !rules.ends_resignations() {
            return;
        }
        let state = &self.after.state;
        let seniors = self
            .admins_before
            .first()
            .copied()
            .into_iter()
            .chain(state.admins().into_iter().take(1));
        let losers = Vec::from_iter(self.facts.iter().flat_map(|it| it.losers()).copied());
        // An undoing demotes an admin and appoints it again, to restore the ranks.
        let decided = self.facts.iter().filter(|it| it.cause() != Some(Cause::Undoing));
        let demoted = Vec::from_iter(decided.flat_map(|it| it.losers()).copied());
        for account in BTreeSet::from_iter(seniors.chain(losers.iter().copied())) {
            let key = Space::Resignations.of(self.chat).and(account);
            let Some(Tagged::<Requests>(mut requests)) = key.get(kv) else { continue };
            let heir = state.successor_of(&account);
            // A handing over names its heir before it appoints that one.
            let is_displaced = heir != requests.heir
                && heir != Summary::load(&self.chat, kv).state.successor_of(&account);
            let count = requests.all.len();
            requests.all.retain(|it| {
                let is_met = demoted.contains(&account) && it.leaves == Some(false);
                state.is_member(&account) && !is_met && !is_displaced
            });
            if requests.all.is_empty() && requests.withdrawn.is_none() {
                key.delete(kv);
            } else if requests.all.len() < count {
                key.put(kv, &Tagged(requests));
            }
        }
    }

    /// Dates new facts, and refuses them if they are a resignation that has to wait. It then remembers
    /// the request. `is_barred` tells of the devices that have asked before.
    pub(in crate::chat) fn judge(
        &mut self,
        before: Option<&MemberList>,
        author: (AccountId, Asker, Option<Resigner>),
        is_barred: impl Fn(Asker) -> bool,
        (at_ms, rules): (u64, Rules),
        kv: &mut Kv,
    ) -> Result<(), Denial> {
        self.admitted_ms = Some(at_ms);
        self.note_acts(at_ms);
        self.hold(before, author, is_barred, rules, kv)?;
        self.end_requests(rules, kv);
        Ok(())
    }

    fn hold(
        &self,
        before: Option<&MemberList>,
        (account, asker, resigner): (AccountId, Asker, Option<Resigner>),
        is_barred: impl Fn(Asker) -> bool,
        rules: Rules,
        kv: &mut Kv,
    ) -> Result<(), Denial> {
        let Some(fact) = self.facts.iter().find(|it| it.losers().contains(&account)) else {
            return Ok(());
        };
        let imported = before.into_iter().flat_map(|it| &it.members.list).filter(|it| it.admin);
        let mut admins = self.admins_before.iter().copied().chain(imported.map(|it| it.account));
        let rank = admins.position(|it| it == account);
        let heir = self.after.state.admins().first().copied().filter(|_| rank == Some(0));
        let has_acted = self.after.acted_ms.as_ref().is_some_and(|it| it.contains_key(&account));
        let must_wait = heir.is_some() || rank.is_some() && has_acted;
        let is_repeat = rules.ends_resignations() && fact.cause() == Some(Cause::Repeat);
        let key = Space::Resignations.of(self.chat).and(account);
        let Tagged::<Requests>(mut earlier) = key.get(kv).unwrap_or_default();
        let is_withdrawn = rules.ends_resignations()
            && earlier.withdrawn.as_ref().is_some_and(|it| it.contains(&asker.device));
        if !must_wait && !is_repeat && !is_withdrawn {
            return Ok(());
        }

        let Resigner { say, times } =
            resigner.ok_or(Denial::ResignsLater { wait_ms: REMOVAL_WAIT_MS })?;
        // A device of 0.6.0 does not mark its repeat, which would otherwise begin a new wait, or need none.
        if let Some(all) = earlier.withdrawn.as_mut().filter(|it| it.contains(&asker.device)) {
            all.retain(|it| *it != asker.device);
            key.put(kv, &Tagged(earlier));
            return Err(Denial::Group(WITHDRAWN.into()));
        }
        earlier.keep_standing(&account, times, is_barred, kv);
        let mut all = if earlier.heir == heir { earlier.all } else { Vec::new() };
        let leaves = rules.ends_resignations().then(|| !self.after.state.is_member(&account));
        let is_meant = |it: &Request| it.device == asker.device && it.leaves.or(leaves) == leaves;
        if is_repeat && !all.iter().any(is_meant) {
            return Err(Denial::Group(ENDED.into()));
        }
        let waited_ms = all.iter().map(|it| times.waited_ms(it.asked_ms)).max().unwrap_or(0);
        let is_seconded = say == Say::Settled
            && all.iter().any(|it| it.say == Say::Settled && it.device != asker.device);
        if !must_wait || say == Say::Final || is_seconded || waited_ms >= REMOVAL_WAIT_MS {
            key.delete(kv);
            return Ok(());
        }
        let (Asker { device, membership_index, .. }, asked_ms) = (asker, times.now_ms);
        match all.iter_mut().find(|it| it.device == device) {
            Some(own) => (own.say, own.leaves) = (say, leaves),
            None => all.push(Request { device, membership_index, say, asked_ms, leaves }),
        }
        key.put(kv, &Tagged(Requests { heir, all, withdrawn: earlier.withdrawn }));
        Err(Denial::ResignsLater { wait_ms: REMOVAL_WAIT_MS - waited_ms })
    }
}
