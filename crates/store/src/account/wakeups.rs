//! An account's subscriptions to wake-ups, and what deserves one.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, DeviceId, Fact, FactSecrets, MAX_MEMBERS};
use lanternpost_replica::{Kv, ShardId};
use lanternpost_wire::{ChatId, Denial, Stance};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Accounts, BarsInForce, Dispute, require_holder};
use crate::keys::Space;
use crate::legacy::v1_rows::{Fields, Row};
use crate::wakeups::{Cause, Subscriber, WakeupChange, WakeupList};
use crate::{AccountChange, Caller, Change, Quota, closure, strangers};

/// Asks whom to wake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WakeupQuery {
    /// The shard of the accounts.
    #[n(0)]
    pub shard: ShardId,
    /// Each with its messages, oldest first.
    #[n(1)]
    pub accounts: Vec<(AccountId, Vec<Cause>)>,
    /// Whether to add every account that is owed an alert.
    #[n(2)]
    pub with_alerts: bool,
    /// Who added an account to a group that it has not answered. Without that, an author stands in.
    #[n(3)]
    pub added_by: Option<BTreeMap<(AccountId, ChatId), AccountId>>,
}

impl WakeupQuery {
    /// The account whose standing decides whether `cause` is in a request to `reader`.
    pub fn host(&self, reader: AccountId, cause: &Cause) -> AccountId {
        *self
            .added_by
            .as_ref()
            .and_then(|it| it.get(&(reader, cause.chat)))
            .unwrap_or(&cause.author)
    }
}

/// The conversations that wake none of an account's devices.
#[derive(Default, Serialize)]
struct Mutes {
    turn: u64,
    chats: Vec<ChatId>,
    /// That device may be a thief's, so the list ends if another removes it, and rests while it is barred.
    by: Option<DeviceId>,
}

impl Row for Mutes {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self { turn: fields.take()?, chats: fields.take()?, by: fields.added()? })
    }
}

fn load(account: &AccountId, kv: &Kv) -> Vec<Subscriber> {
    Space::Subscribers.of(account).get(kv).unwrap_or_default()
}

fn edit(account: &AccountId, kv: &mut Kv, change: impl FnOnce(&mut Vec<Subscriber>)) {
    let before = load(account, kv);
    let mut all = before.clone();
    change(&mut all);
    if all == before {
        return;
    }
    let (row, alerts) = (Space::Subscribers.of(account), Space::Alerts.of(account));
    if all.is_empty() {
        row.delete(kv)
    } else {
        row.put(kv, &all)
    }
    if all.iter().any(|it| it.alert.is_some()) { alerts.put(kv, &true) } else { alerts.delete(kv) }
}

pub(crate) fn has_subscribers(kv: &Kv) -> bool {
    !Space::Subscribers.key().page(kv, None, 1).is_empty()
}

impl Accounts {
    pub(crate) fn change_wakeups(
        &mut self,
        Caller { account, device }: Caller,
        change: WakeupChange,
        index: u64,
        kv: &mut Kv,
    ) -> Result<Option<Change>, Denial> {
        if let WakeupChange::Subscribe(_) | WakeupChange::Mute(..) = change {
            require_holder(self.load(&account, kv)?.1, &device.key())?;
        }
        match change {
            WakeupChange::Subscribe(new) => edit(&account, kv, |all| {
                let old = all.extract_if(.., |it| it.device == device).last();
                let alert = old.and_then(|it| it.alert);
                let of = |subscription| Subscriber { device, subscription, alert, is_out: false };
                all.extend(new.map(of));
            }),
            WakeupChange::Mute(chats, turn) => {
                let (key, turn) = (Space::Muted.of(account), turn.min(index));
                if key.get::<u64>(kv) <= Some(turn) {
                    key.put(kv, &Mutes { turn, chats, by: Some(device) });
                }
                return Ok(None);
            }
            WakeupChange::Alerted(index) => edit(&account, kv, |all| {
                let own =
                    all.iter_mut().filter(|it| (it.device, it.alert) == (device, Some(index)));
                own.for_each(|it| it.alert = None);
                all.retain(|it| !it.is_out || it.alert.is_some());
            }),
            WakeupChange::Gone(gone) => {
                edit(&account, kv, |all| all.retain(|it| it.subscription != gone));
            }
        }
        Ok(Some(Change::Subscribers(account)))
    }
}

/// The device that wrote all of `facts`, unless another has barred it.
pub(crate) fn undisputed_author(
    account: &AccountId,
    facts: &[(Fact, FactSecrets)],
    kv: &Kv,
) -> Option<DeviceId> {
    let author = facts.first()?.0.author();
    let is_sole = facts.iter().all(|it| it.0.author() == author);
    (is_sole && Dispute::load(account, kv).barred_by(author).is_none()).then_some(author)
}

/// In the step that removes or bars a device, alerts them all. If a thief has removed it, its owner has
/// three days to answer, and may have no other device.
///
/// It also drops the mutes that the device told of, unless that is the removal's `author`. No other
/// device would then be there to tell of them again.
pub(crate) fn follow(change: &AccountChange, author: Option<DeviceId>, index: u64, kv: &mut Kv) {
    let key = Space::Muted.of(change.account);
    if !change.out.is_empty()
        && let Some(Mutes { turn, by: Some(by), .. }) = key.get(kv)
        && change.out.contains(&by.key())
        && author != Some(by)
    {
        key.put(kv, &Mutes { turn, ..Mutes::default() });
    }
    if !change.out.is_empty() || change.bars.iter().any(|(_, by)| by.is_some()) {
        edit(&change.account, kv, |all| {
            // A push service that takes no alert must not make the row grow for ever.
            let excess = all.iter().filter(|it| it.is_out).count().saturating_sub(MAX_MEMBERS);
            all.extract_if(.., |it| it.is_out).take(excess).for_each(drop);
            for it in all.iter_mut().filter(|it| !it.is_out) {
                (it.alert, it.is_out) = (Some(index), change.out.contains(&it.device.key()));
            }
        });
    }
}

/// Those that are only owed an alert come last.
pub(crate) fn answer(query: &WakeupQuery, kv: &Kv) -> Vec<WakeupList> {
    let mut lists =
        Vec::from_iter(query.accounts.iter().map(|(id, all)| list(query, *id, all, kv)));
    if query.with_alerts {
        let owed = Space::Alerts.key().all(kv);
        lists.extend(owed.map(|(mut rest, _)| list(query, AccountId(rest.take()), &[], kv)));
    }
    lists
}

fn list(query: &WakeupQuery, account: AccountId, causes: &[Cause], kv: &Kv) -> WakeupList {
    let subscribers = load(&account, kv);
    if subscribers.is_empty() || closure::check_open(&account, &[account], kv).is_err() {
        return WakeupList { account, ..WakeupList::default() };
    }
    let bars = BarsInForce::load(&account, kv);
    let counts = |it: &Mutes| it.by.is_none_or(|by| bars.by(by).is_none());
    let muted = Space::Muted.of(account).get(kv).filter(counts).unwrap_or_default().chats;
    let stance = |on| strangers::stance(&account, &on, kv);
    let deserves = |cause: &Cause| match stance(query.host(account, cause)) {
        _ if stance(cause.author) == Stance::Blocked => false,
        Stance::Known => true,
        Stance::Stranger => !cause.is_unanswered,
        Stance::Blocked => false,
    };
    let is_suspended = Quota::load(&account, kv).is_suspended;
    let causes = if is_suspended { &[] } else { causes };
    let latest = causes.iter().rposition(|it| !muted.contains(&it.chat) && deserves(it));
    let gets_through =
        |it: &Cause| it.mention.is_some() && muted.contains(&it.chat) && deserves(it);
    let mentions = (0..causes.len()).filter(|at| gets_through(&causes[*at])).collect();
    let barred = subscribers.iter().filter(|it| it.is_out || bars.by(it.device).is_some());
    let barred = barred.map(|it| it.device).collect();
    WakeupList { account, subscribers, barred, latest, mentions }
}
