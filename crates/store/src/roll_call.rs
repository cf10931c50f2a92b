//! The roll call that follows a restore (S10).
//!
//! Only devices know what a restore has lost. Each *checks in* once it has given back all that it
//! holds. If the restore may lack confirmed changes, an account or a group is in *quarantine* until
//! enough have done so, and for three days at most.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Answer, ChatId, ERA_SHIFT, End, Member, Outage, Quarantine, restored_ms};
use minicbor::{Decode, Encode};

use crate::keys::Space;
use crate::rules::Rules;
use crate::{Outcome, ReadJob, Times};

/// A device of 0.4.0 never checks in. It is taken to have done so this long after it has synced,
/// less up to a minute by which the shard's time lags.
const SILENT_CHECK_IN_MS: u64 = 120_000;

/// A shard's roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct RollCall {
    /// The era that began it.
    #[n(0)]
    pub era: u64,
    #[n(1)]
    pub quarantine: Option<Quarantine>,
    /// The era of the first roll call whose quarantine it continues. Older rows count for nothing.
    #[n(2)]
    first_era: u64,
    /// Whether groups may be in quarantine, in this shard or another.
    #[n(3)]
    pub asks_for_groups: bool,
    /// The shard's time.
    #[cbor(skip)]
    now_ms: u64,
}

/// Where confirmed changes may have been lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    Nowhere,
    Elsewhere,
    Here,
}

/// A group's part in a roll call.
#[derive(Default, Encode, Decode)]
struct GroupRoll {
    #[n(0)]
    era: u64,
    /// Members whose entries have shown that they hold no fact which the group lacks.
    #[n(1)]
    writers: Vec<AccountId>,
    #[n(2)]
    is_released: bool,
}

impl RollCall {
    pub fn load(kv: &Kv) -> Option<Self> {
        Space::RollCall.key().get(kv).map(|Tagged(it)| it)
    }

    /// Begins that of `era`. What an `open` one has withheld stays withheld.
    pub fn begin(open: Option<Self>, era: u64, loss: Loss, kv: &mut Kv) -> Self {
        let earlier = open.and_then(|it| it.quarantine);
        let continued = open.filter(|it| it.era == era || earlier.is_some() && loss != Loss::Here);
        let new = (loss == Loss::Here).then_some(Quarantine { restores: (era >> ERA_SHIFT) as u8 });
        let call = Self {
            era,
            quarantine: earlier.or(new),
            first_era: continued.map_or(era, |it| it.first_era),
            asks_for_groups: loss != Loss::Nowhere || open.is_some_and(|it| it.asks_for_groups),
            now_ms: 0,
        };
        Space::RollCall.key().put(kv, &Tagged(call));
        call
    }

    /// As it is at the shard's `times`. `None` once its three days are over.
    pub fn at(self, times: Times) -> Option<Self> {
        let began_ms = restored_ms(self.era);
        if times.restored_ms < began_ms {
            return Some(Self { now_ms: began_ms, ..self });
        }
        times.is_soon_after_restore().then_some(Self { now_ms: times.now_ms, ..self })
    }

    /// Whether nothing has been lost since the roll call of `era`, whose quarantine lasts.
    pub fn continues(self, era: u64) -> bool {
        (self.first_era..self.era).contains(&era)
    }

    /// The shard's time, which lags by up to a minute.
    pub fn times(self) -> Times {
        Times { now_ms: self.now_ms, restored_ms: restored_ms(self.era) }
    }

    /// From when a check-in counts that is made now.
    pub fn counts_from_ms(self, is_silent: bool) -> u64 {
        if is_silent { self.now_ms + SILENT_CHECK_IN_MS } else { 0 }
    }

    pub fn counts(self, from_ms: u64) -> bool {
        from_ms <= self.now_ms
    }

    /// From when the account counts as checked in for this shard's groups, in this roll call.
    pub fn groups_from_ms(self, account: &AccountId, kv: &Kv) -> Option<u64> {
        let (era, from_ms) = groups_check_in(account, kv)?;
        (era == self.era).then_some(from_ms)
    }

    pub fn check_in_for_groups(self, account: &AccountId, is_silent: bool, kv: &mut Kv) {
        let from_ms = self.counts_from_ms(is_silent);
        if self.groups_from_ms(account, kv).is_none_or(|old_ms| from_ms < old_ms) {
            Space::CheckedIn.of(account).put(kv, &Tagged((self.era, from_ms)));
        }
    }

    /// Whether a group takes a message or an addition from `writer`, who agrees with its facts.
    /// One that has no `members` yet is new, and can have lost nothing.
    pub fn releases(
        self,
        chat: &ChatId,
        members: impl FnOnce(&Kv) -> Vec<Member>,
        (writer, rules): (AccountId, Rules),
        kv: &mut Kv,
    ) -> bool {
        let (key, era) = (Space::GroupRoll.of(chat), self.first_era);
        let stored = key.get(kv).map(|Tagged::<GroupRoll>(it)| it).filter(|it| it.era == era);
        let mut roll = stored.unwrap_or(GroupRoll { era, ..GroupRoll::default() });
        if roll.is_released {
            return true;
        }
        let is_new_writer = !roll.writers.contains(&writer);
        roll.writers.extend(is_new_writer.then_some(writer));
        let is_present = |it: &Member| {
            roll.writers.contains(&it.account)
                || groups_check_in(&it.account, kv)
                    .is_some_and(|(its_era, ms)| its_era >= era && self.counts(ms))
        };
        if are_enough(&members(kv), is_present, rules) {
            roll = GroupRoll { era, writers: Vec::new(), is_released: true };
        }
        if is_new_writer || roll.is_released {
            key.put(kv, &Tagged(&roll));
        }
        roll.is_released
    }
}

/// The era of an account's latest, and from when it counts.
fn groups_check_in(account: &AccountId, kv: &Kv) -> Option<(u64, u64)> {
    Space::CheckedIn.of(account).get(kv).map(|Tagged(it)| it)
}

/// Ends a page before the first message that `quarantine` covers.
pub(crate) fn withhold(job: ReadJob, from: End, quarantine: Option<Quarantine>) -> ReadJob {
    let Some(quarantine) = quarantine else { return job };
    ReadJob::new(move || {
        let mut reply = job.run()?;
        if let Ok(Outcome::Answer(Answer::Page(page))) = &mut reply
            && let Some(at) =
                page.entries.iter().position(|it| quarantine.covers(it.seq, &it.entry))
        {
            page.entries.truncate(at);
            match page.entries.last().filter(|_| from == End::Oldest) {
                Some(last) => page.until = last.seq,
                None => return Ok(Ok(Outcome::Quarantined(Outage::AccountInQuarantine))),
            }
        }
        Ok(reply)
    })
}

/// Only its author may know of a removal, so every admin must be present, unless there is no third member
/// to read what it should not. Version 5 made do with most members.
fn are_enough(members: &[Member], is_present: impl Fn(&Member) -> bool, rules: Rules) -> bool {
    let absent = Vec::from_iter(members.iter().filter(|it| !is_present(it)));
    let are_few = absent.len() <= 1 || absent.len() * 2 < members.len();
    absent.iter().all(|it| !it.admin)
        || are_few && (members.len() <= 2 || !rules.awaits_all_who_may_know())
}
