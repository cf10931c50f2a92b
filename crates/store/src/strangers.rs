//! Who may add an account to groups. A gateway asks here before it lets anyone do so.
//!
//! A one-to-one conversation needs no leave, since each account can open only one with another.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::limits::{MAX_GROUP_REQUESTS, STRANGERS_GROUPS_PER_DAY};
use lanternpost_wire::{self as wire, ChatId, Limit, Stance, Taken};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::debt::{Debt, Rate};
use crate::keys::{Key, Space};
use crate::legacy::v1_rows::{Fields, Row};

const STRANGERS: Rate = Rate::per_day(STRANGERS_GROUPS_PER_DAY);
const ACQUAINTANCES_IN_A_PAGE: usize = 128;

/// One account's wish to add another to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GroupRequest {
    /// Who is to be added.
    #[n(0)]
    pub account: AccountId,
    /// Who adds them.
    #[n(1)]
    pub from: AccountId,
    /// The group.
    #[n(2)]
    pub chat: ChatId,
    /// When, by the gateway's clock.
    #[n(3)]
    pub at_ms: u64,
}

/// What an account's shard makes of a [`GroupRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Verdict {
    /// It has been recorded.
    #[n(0)]
    Recorded,
    /// It would be.
    #[n(1)]
    Room,
    /// It is past this limit, unless the account has answered one of these conversations.
    #[n(2)]
    Full(#[n(0)] Limit, #[n(1)] Vec<ChatId>),
    /// It may go ahead, but the asker is blocked, which the group must know first.
    #[n(3)]
    Blocked(#[n(0)] Taken),
}

/// What an account keeps about another.
#[derive(Default, Serialize)]
struct Acquaintance {
    stance: Stance,
    /// The groups that it was added to by the other, as a stranger, and is not known to have answered.
    open: Vec<ChatId>,
    turn: u64,
}

impl Row for Acquaintance {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self { stance: fields.take()?, open: fields.take()?, turn: fields.added()? })
    }
}

impl GroupRequest {
    fn acquaintance(&self) -> Key {
        Space::Acquaintance.of(self.account).and(self.from)
    }

    fn record(&self) -> Key {
        Space::AddedBy.of(self.account).and(self.from).and(self.chat)
    }

    pub(crate) fn judge(&self, kv: &Kv) -> Verdict {
        let other: Acquaintance = self.acquaintance().get(kv).unwrap_or_default();
        match (self.judge_by(&other, kv), other.stance) {
            (Verdict::Full(limit, _), Stance::Blocked) => Verdict::Full(limit, Vec::new()),
            (Verdict::Full(limit, mut chats), _) => {
                chats.push(ChatId::direct(&self.account, &self.from));
                Verdict::Full(limit, chats)
            }
            (_, stance @ Stance::Blocked) => {
                Verdict::Blocked(Taken { other: self.from, stance, turn: other.turn })
            }
            (verdict, _) => verdict,
        }
    }

    /// A blocked account fares as a stranger does, so that it is not told of the block.
    fn judge_by(&self, other: &Acquaintance, kv: &Kv) -> Verdict {
        if self.record().get::<()>(kv).is_some() {
            Verdict::Recorded
        } else if other.stance == Stance::Known {
            Verdict::Room
        } else if other.open.len() >= MAX_GROUP_REQUESTS {
            Verdict::Full(Limit::Requests, other.open.clone())
        } else {
            let wait_ms = self.debt(kv).wait_ms(0, STRANGERS, self.at_ms);
            wait_ms.map_or(Verdict::Room, |retry_ms| {
                Verdict::Full(Limit::Strangers { retry_ms }, Vec::new())
            })
        }
    }

    /// Records the request, given that the account has accepted or written in `answered`.
    pub(crate) fn admit(&self, answered: &[ChatId], kv: &mut Kv) -> Result<(), Limit> {
        let mut other: Acquaintance = self.acquaintance().get(kv).unwrap_or_default();
        other.open.retain(|chat| !answered.contains(chat));
        let direct = ChatId::direct(&self.account, &self.from);
        if other.stance == Stance::Stranger && answered.contains(&direct) {
            other.stance = Stance::Known;
        }
        match self.judge_by(&other, kv) {
            Verdict::Recorded => return Ok(()),
            Verdict::Full(limit, _) => return Err(limit),
            Verdict::Room | Verdict::Blocked(_) => {}
        }
        if other.stance != Stance::Known {
            other.open.push(self.chat);
            let mut debt = self.debt(kv);
            debt.add(1, STRANGERS, self.at_ms);
            Space::Strangers.of(self.account).put(kv, &debt);
        }
        self.acquaintance().put(kv, &other);
        self.record().put(kv, &());
        Ok(())
    }

    fn debt(&self, kv: &Kv) -> Debt {
        Space::Strangers.of(self.account).get(kv).unwrap_or_default()
    }
}

pub(crate) fn stance(of: &AccountId, on: &AccountId, kv: &Kv) -> Stance {
    Space::Acquaintance.of(of).and(on).get::<Acquaintance>(kv).unwrap_or_default().stance
}

pub(crate) fn acquaintances(
    of: &AccountId,
    after: Option<AccountId>,
    kv: &Kv,
) -> Vec<wire::Acquaintance> {
    let after = after.as_ref().map(|last| &last.0[..]);
    let page = Space::Acquaintance.of(of).page(kv, after, ACQUAINTANCES_IN_A_PAGE);
    let describe = |other| {
        let Acquaintance { stance, turn, .. } =
            Space::Acquaintance.of(of).and(other).get(kv).unwrap_or_default();
        let by = Space::StanceBy.of(of).and(other).get(kv);
        wire::Acquaintance { taken: Taken { other, stance, turn }, by }
    };
    page.into_iter().map(|(mut rest, _)| describe(AccountId(rest.take()))).collect()
}

/// Returns the stance that is then in force, and the groups that the other has added `account` to.
pub(crate) fn set_stance(
    account: &AccountId,
    new: Taken,
    by: Option<DeviceId>,
    kv: &mut Kv,
) -> (Taken, Vec<ChatId>) {
    let key = Space::Acquaintance.of(account).and(new.other);
    let mut known: Acquaintance = key.get(kv).unwrap_or_default();
    if known.turn <= new.turn {
        (known.stance, known.turn) = (new.stance, new.turn);
        key.put(kv, &known);
        if let Some(by) = by {
            Space::StanceBy.of(account).and(new.other).put(kv, &by);
        }
    }
    let groups = Space::AddedBy.of(account).and(new.other).all(kv);
    let groups = groups.map(|(mut rest, _)| ChatId(rest.take())).collect();
    (Taken { stance: known.stance, turn: known.turn, ..new }, groups)
}
