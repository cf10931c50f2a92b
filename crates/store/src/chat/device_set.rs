//! How an account's changes reach its conversations here (S3): keys go stale, devices are barred.

use lanternpost_group::FactId;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};
use lanternpost_wire::{Answer, ChatId, Denial, Member, Members, Origin, RosterEntry};

use super::Chats;
use super::state::{Access, KeyState, Listing, Status, Writer};
use crate::cache::{Cache, Slot};
use crate::keys::{Key, Space, decode};
use crate::{Asker, Bar, Caller, DeviceSet, Outcome};

/// How many writers are looked at at once.
const BAR_BATCH: usize = 64;

impl Chats {
    /// Applies `device_set` unless a newer one is held, and returns the epoch that is then published.
    /// Adds the conversations whose keys it makes stale to `outdated`.
    pub(crate) fn set_device_set(
        &mut self,
        account: &AccountId,
        device_set: &DeviceSet,
        bars: &[Bar],
        outdated: &mut Vec<ChatId>,
        kv: &mut Kv,
    ) -> EpochId {
        let held = held(account, kv);
        if let Some(held) = held.as_ref().filter(|held| held.index >= device_set.index) {
            return held.epoch;
        }
        Space::DeviceSet.of(account).put(kv, device_set);
        self.bars.set(account, bars, kv);
        if held.is_none_or(|held| held.epoch != device_set.epoch) {
            outdated.extend(self.outdate_keys(account, kv));
        }
        self.bar_writers(account, device_set, kv);
        device_set.epoch
    }

    /// Returns the conversations whose keys were current until now.
    pub(super) fn outdate_keys(&mut self, account: &AccountId, kv: &mut Kv) -> Vec<ChatId> {
        let mut outdated = Vec::new();
        for chat in Listing::load(account, kv).into_chats(account, kv) {
            let has_access =
                Access::key(account, &chat).get(kv).is_some_and(|it: Access| it.is_member());
            // A barred member is still seated, and stays if its expulsion is dropped.
            if (has_access || super::expelled(&chat, kv).contains(account))
                && let Some(log) = self.logs.load(&chat, kv)
                && log.key != KeyState::Stale
            {
                outdated.extend((log.key == KeyState::Current).then_some(chat));
                log.edit().key = KeyState::Stale;
            }
        }
        outdated
    }

    /// The device set names who is left, not who went: a device may have come and gone since the
    /// last one. So this visits every device that has written, skipping over the members' keys.
    fn bar_writers(&mut self, account: &AccountId, device_set: &DeviceSet, kv: &mut Kv) {
        let mut after: Option<Vec<u8>> = None;
        loop {
            let page = Space::Unbarred.of(account).page(kv, after.as_deref(), BAR_BATCH);
            let last_page = page.len() < BAR_BATCH;
            for (mut rest, membership_index) in page {
                let (device, chat) = (DeviceId(rest.take()), ChatId(rest.take()));
                let skip = device_set.devices.contains(&device);
                after = Some([&device.0[..], if skip { &[u8::MAX; 16] } else { &chat.0 }].concat());
                if device_set.bars(&device, decode(&membership_index)) {
                    self.bar(&Caller { account: *account, device }, &chat, kv);
                }
            }
            if last_page {
                return;
            }
        }
    }

    /// A restore can lose all the entries of an admin's device, whose facts then come back. It is
    /// listed among the writers again, so that a chain end will name those.
    pub(super) fn enrol_signer(&mut self, who: &Caller, chat: ChatId, kv: &mut Kv) {
        if let Some(device_set) =
            held(&who.account, kv).filter(|it| it.devices.contains(&who.device))
            && self.writers.load(&(chat, who.device), kv).is_none()
        {
            let writer = Writer::new(who.account, Status::Unbarred);
            enrol(&mut self.writers, (chat, who.device), writer, device_set.index, kv);
        }
    }

    /// The device's facts may have gone behind a marker. Its chain end is to name them, even if it is out by now.
    pub(super) fn enrol_author(
        &mut self,
        who: &Caller,
        chat: ChatId,
        membership_index: u64,
        kv: &mut Kv,
    ) {
        let id = (chat, who.device);
        let status = match self.writers.load(&id, kv) {
            Some(writer) => writer.status,
            None => {
                enrol(
                    &mut self.writers,
                    id,
                    newcomer(who, membership_index, kv),
                    membership_index,
                    kv,
                )
                .status
            }
        };
        if status == Status::Barred {
            self.bar(who, &chat, kv);
        }
    }

    /// The chain that a chain end would end. It is empty if only the device's facts came back after a loss,
    /// when it was out already.
    pub(super) fn chain_end_target(
        &mut self,
        who: &Caller,
        chat: ChatId,
        kv: &Kv,
    ) -> Option<Writer> {
        let known = self.writers.load(&(chat, who.device), kv).map(|it| Writer::clone(it));
        known.or_else(|| {
            last_fact(&who.account, &chat, &who.device, kv)?;
            Some(newcomer(who, 0, kv))
        })
    }

    fn bar(&mut self, who: &Caller, chat: &ChatId, kv: &mut Kv) {
        writer_key(Space::Unbarred, who, chat).delete(kv);
        if let Some(writer) = self.writers.load(&(*chat, who.device), kv) {
            writer.edit().status = Status::Barred;
            if writer.tip.n > 0 || last_fact(&who.account, chat, &who.device, kv).is_some() {
                writer_key(Space::Uncut, who, chat).put(kv, &());
            }
        }
    }
}

/// A writer's key in one of its account's lists.
pub(super) fn writer_key(space: Space, who: &Caller, chat: &ChatId) -> Key {
    space.of(who.account).and(who.device).and(chat)
}

/// The account's devices that have written on this shard, but for those whose chains have been cut.
/// A device set would not do: it names no device that has been linked since it was told.
pub(super) fn writing_devices(account: &AccountId, kv: &Kv) -> impl Iterator<Item = DeviceId> {
    [Space::Unbarred, Space::Uncut].into_iter().flat_map(move |space| {
        let next = move |after: Option<&DeviceId>| {
            let after = after.map(|device| [&device.0[..], &[u8::MAX; 16]].concat());
            let (mut rest, _) = space.of(account).page(kv, after.as_deref(), 1).pop()?;
            Some(DeviceId(rest.take()))
        };
        std::iter::successors(next(None), move |device| next(Some(device)))
    })
}

/// The chain of a device that has neither written nor fenced in a conversation.
pub(super) fn newcomer(who: &Caller, membership_index: u64, kv: &Kv) -> Writer {
    let barred =
        held(&who.account, kv).is_some_and(|held| held.bars(&who.device, membership_index));
    Writer::new(who.account, if barred { Status::Barred } else { Status::Unbarred })
}

/// Refuses a session whose device is known to be out, when this shard is at `index`. As with bars, only
/// a device set since the last restore counts, since the account's shard may have lost an earlier one.
pub(crate) fn check_reader(
    account: &AccountId,
    asker: Asker,
    index: u64,
    kv: &Kv,
) -> Result<(), Denial> {
    let is_out = |held: DeviceSet| {
        held.index >> INDEX_ERA_SHIFT >= index >> INDEX_ERA_SHIFT
            && held.bars(&asker.device, asker.membership_index)
    };
    let is_out = asker != Asker::default() && held(account, kv).is_some_and(is_out);
    if is_out { Err(Denial::Removed) } else { Ok(()) }
}

/// Stores a [`newcomer`], where later device sets will find it.
pub(super) fn enrol<'a>(
    writers: &'a mut Cache<Writer>,
    (chat, device): (ChatId, DeviceId),
    writer: Writer,
    membership_index: u64,
    kv: &mut Kv,
) -> &'a mut Slot<Writer> {
    if writer.status == Status::Unbarred {
        let who = Caller { account: writer.account, device };
        writer_key(Space::Unbarred, &who, &chat).put(kv, &membership_index);
    }
    writers.insert((chat, device), writer)
}

/// `members` at their published epochs. A group goes on without those that have no device set here,
/// since their accounts are lost. In any other conversation they are the error.
pub(super) fn seats(members: &Members, kv: &Kv) -> Result<Vec<RosterEntry>, Vec<AccountId>> {
    let (mut seats, mut missing) = (Vec::with_capacity(members.list.len()), Vec::new());
    for &Member { account, admin } in &members.list {
        match held(&account, kv) {
            Some(device_set) => seats.push(RosterEntry { account, epoch: device_set.epoch, admin }),
            None => missing.push(account),
        }
    }
    if missing.is_empty() || members.origin != Origin::Direct { Ok(seats) } else { Err(missing) }
}

pub(crate) fn published(accounts: &[AccountId], kv: &Kv) -> Outcome {
    match epochs(accounts.iter().copied(), kv) {
        Ok(epochs) => Outcome::Answer(Answer::Published(epochs)),
        Err(missing) => Outcome::Unregistered(missing),
    }
}

fn epochs(
    accounts: impl Iterator<Item = AccountId>,
    kv: &Kv,
) -> Result<Vec<(AccountId, EpochId)>, Vec<AccountId>> {
    let (mut found, mut missing) = (Vec::new(), Vec::new());
    for account in accounts {
        match held(&account, kv) {
            Some(device_set) => found.push((account, device_set.epoch)),
            None => missing.push(account),
        }
    }
    if missing.is_empty() { Ok(found) } else { Err(missing) }
}

pub(super) fn held(account: &AccountId, kv: &Kv) -> Option<DeviceSet> {
    Space::DeviceSet.of(account).get(kv).filter(|it: &DeviceSet| it.index > 0)
}

/// Has the renewal that follows an opening fetch the account's device set, if none is held.
pub(crate) fn await_device_set(account: &AccountId, kv: &mut Kv) {
    if held(account, kv).is_none() {
        let none = DeviceSet { index: 0, epoch: EpochId::default(), devices: Vec::new() };
        Space::DeviceSet.of(account).put(kv, &none);
    }
}

/// The last fact that a device has signed as an admin of `chat`, which its chain end is to name.
pub(super) fn last_fact(
    account: &AccountId,
    chat: &ChatId,
    device: &DeviceId,
    kv: &Kv,
) -> Option<FactId> {
    let latest: Vec<FactId> = last_fact_key(account, chat, device).get(kv)?;
    latest.first().copied()
}

pub(super) fn last_fact_key(account: &AccountId, chat: &ChatId, device: &DeviceId) -> Key {
    Space::LastFact.of(account).and(chat).and(device)
}
