//! No one device gives a group away at once (G9).
//!
//! An admin can reverse whatever its stolen device has done, for as long as it keeps its post. So the
//! loss of that post is what waits. Nothing here gives anyone a power, and nothing happens by itself:
//! a resignation is refused until it is repeated with enough behind it.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{ChatId, Denial, Version};
use minicbor::{Decode, Encode};

use super::Step;
use crate::chat::device_set::held;
use crate::chat::state::MemberList;
use crate::keys::Space;
use crate::{Asker, Caller, Resigner, Say};

/// From this version on, resignations wait.
pub const RESIGNATIONS_VERSION: Version = 6;
/// A request that no one has finished in this time is forgotten, so that no later thief can use it.
const LAPSE_MS: u64 = 10 * REMOVAL_WAIT_MS;
const WITHDRAWN: &str =
    "another of your devices has called this off; to ask anew, repeat the command";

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

    /// Dates new facts, and refuses them if they are a resignation that has to wait. It then remembers
    /// the request. `is_barred` tells of the devices that have asked before.
    pub(in crate::chat) fn judge(
        &mut self,
        before: Option<&MemberList>,
        (account, asker, resigner): (AccountId, Asker, Option<Resigner>),
        is_barred: impl Fn(Asker) -> bool,
        at_ms: u64,
        kv: &mut Kv,
    ) -> Result<(), Denial> {
        self.admitted_ms = Some(at_ms);
        self.note_acts(at_ms);
        let imported = before.into_iter().flat_map(|it| &it.members.list).filter(|it| it.admin);
        let mut admins = self.admins_before.iter().copied().chain(imported.map(|it| it.account));
        let Some(rank) = admins.position(|it| it == account) else { return Ok(()) };
        let heir = self.after.state.admins().first().copied().filter(|_| rank == 0);
        let has_acted = self.after.acted_ms.as_ref().is_some_and(|it| it.contains_key(&account));
        let resigns = self.facts.iter().any(|it| it.losers().contains(&account));
        if !resigns || heir.is_none() && !has_acted {
            return Ok(());
        }

        let Resigner { say, times } =
            resigner.ok_or(Denial::ResignsLater { wait_ms: REMOVAL_WAIT_MS })?;
        let (key, devices) = (Space::Resignations.of(self.chat).and(account), held(&account, kv));
        let Tagged::<Requests>(mut earlier) = key.get(kv).unwrap_or_default();
        // A device repeats its request by itself, and would otherwise begin a new wait.
        if let Some(all) = earlier.withdrawn.as_mut().filter(|it| it.contains(&asker.device)) {
            all.retain(|it| *it != asker.device);
            key.put(kv, &Tagged(earlier));
            return Err(Denial::Group(WITHDRAWN.into()));
        }
        let mut all = if earlier.heir == heir { earlier.all } else { Vec::new() };
        all.retain(|it| {
            times.waited_ms(it.asked_ms) < LAPSE_MS
                && !devices.as_ref().is_some_and(|set| set.bars(&it.device, it.membership_index))
                && !is_barred(Asker::new(it.device, it.membership_index))
        });
        let waited_ms = all.iter().map(|it| times.waited_ms(it.asked_ms)).max().unwrap_or(0);
        let is_seconded = say == Say::Settled
            && all.iter().any(|it| it.say == Say::Settled && it.device != asker.device);
        if say == Say::Final || is_seconded || waited_ms >= REMOVAL_WAIT_MS {
            key.delete(kv);
            return Ok(());
        }
        let Asker { device, membership_index, .. } = asker;
        match all.iter_mut().find(|it| it.device == device) {
            Some(own) => own.say = say,
            None => all.push(Request { device, membership_index, say, asked_ms: times.now_ms }),
        }
        key.put(kv, &Tagged(Requests { heir, all, withdrawn: earlier.withdrawn }));
        Err(Denial::ResignsLater { wait_ms: REMOVAL_WAIT_MS - waited_ms })
    }
}
