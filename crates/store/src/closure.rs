//! Accounts that the operator has closed. Every shard is told, so none has to ask another.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::{self, Tagged};
use lanternpost_wire::limits::MAX_CLOSING_FACTS;
use lanternpost_wire::{ChatId, Closing, Denial, GroupFactId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space};

/// A closing names earlier facts only up to this many in all.
const WITH_EARLIER_FACTS: usize = 256;

/// How many later facts its device has signed in its group, and a fact.
pub type AgedFact = (u16, GroupFactId);

/// A [`Closing`], whose fields it begins with, and the signatures on its parts.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Closed {
    #[n(0)]
    pub account: AccountId,
    #[n(1)]
    pub number: u64,
    #[cbor(n(2), with = "cbor::bytes")]
    signature: Bytes,
    #[n(3)]
    last_facts: Vec<GroupFactId>,
    #[n(4)]
    part_signatures: Option<Vec<PartSignature>>,
}

impl Closed {
    /// What shows it to the members of `chat`.
    pub fn in_group(&self, chat: &ChatId) -> Closing {
        let Self { account, number, signature, last_facts, part_signatures } = self.clone();
        let signatures = Vec::from_iter(part_signatures.into_iter().flatten().map(|it| it.0));
        Closing { account, number, signature, last_facts }.part_for(chat, &signatures)
    }
}

/// The operator's signature on one of a closing's [parts](Closing::parts).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct PartSignature(#[cbor(n(0), with = "cbor::bytes")] Bytes);

/// The operator's decision to close an account, or to open it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Closure {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// Its name, or nothing if the cluster had lost the account.
    #[n(1)]
    pub name: String,
    /// The Unix time of the decision, and above that of every earlier one.
    #[n(2)]
    pub at_ms: u64,
    /// The operator's signature on [`Closing::digest`] of these fields. `None` opens the account.
    #[cbor(n(3), with = "cbor::bytes")]
    pub signature: Option<Bytes>,
    /// As [`Closing::last_facts`].
    #[n(4)]
    pub last_facts: Vec<GroupFactId>,
    /// When a closing was last repeated. Groups know it by `at_ms`, so that stays. From version 5.
    #[n(5)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeated_ms: Option<u64>,
    /// One for each part, if it has several. From version 7.
    #[n(6)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_signatures: Option<Vec<PartSignature>>,
}

impl Closure {
    /// When the operator last gave this decision. The highest counts.
    pub fn decided_ms(&self) -> u64 {
        self.repeated_ms.unwrap_or(self.at_ms)
    }

    /// Makes it a closing, with the operator's signatures on the whole and on each part.
    pub fn sign<E>(&mut self, sign: impl Fn(&Hash) -> Result<Bytes, E>) -> Result<(), E> {
        let sign = |facts| sign(&Closing::digest(&self.account, self.at_ms, facts));
        let parts = Vec::from_iter(Closing::parts(&self.last_facts));
        let each = parts.iter().map(|part| sign(part).map(PartSignature));
        self.part_signatures = (parts.len() > 1).then(|| each.collect()).transpose()?;
        self.signature = Some(sign(&self.last_facts)?);
        Ok(())
    }

    /// Those of an account's `facts` that its closing names. The last ones stand for their past, but
    /// a restore loses one for good if no device has seen it, so earlier ones fill the room that is left.
    pub fn choose<T: Ord>(facts: impl Iterator<Item = (AgedFact, T)>) -> Vec<(AgedFact, T)> {
        let mut facts = Vec::from_iter(facts);
        facts.sort_unstable();
        let last = facts.partition_point(|((later, _), _)| *later == 0);
        facts.truncate(last.clamp(WITH_EARLIER_FACTS, MAX_CLOSING_FACTS));
        facts
    }

    /// The time and the facts of a closing of `account`, given the time of a new decision and the facts
    /// just `found`. If the last of `all` decisions on it is a closing, and the cluster holds none
    /// later than that, this amends it. A restore would otherwise apply the one that names less.
    pub fn amend(
        all: &mut Vec<Self>,
        account: &AccountId,
        held_ms: u64,
        (mut at_ms, mut found): (u64, Vec<GroupFactId>),
    ) -> (u64, Vec<GroupFactId>) {
        let last = all.iter().rposition(|it| it.account == *account);
        if let Some(at) =
            last.filter(|&at| all[at].signature.is_some() && all[at].decided_ms() >= held_ms)
        {
            let first = all.remove(at);
            (at_ms, found) = (first.at_ms, Closing::join(&found, &first.last_facts));
        }
        (at_ms, found)
    }

    pub(crate) fn load(account: &AccountId, kv: &Kv) -> Option<Self> {
        Space::Closure.of(account).get(kv).map(|Tagged(it)| it)
    }

    /// Stores it unless a later one is held, and gives the closing that it then is.
    pub(crate) fn apply(&self, kv: &mut Kv) -> Option<Closed> {
        let is_news = Self::load(&self.account, kv).is_none_or(|held| {
            (held.decided_ms(), held.last_facts.len()) < (self.decided_ms(), self.last_facts.len())
        });
        if is_news {
            Space::Closure.of(self.account).put(kv, &Tagged(self));
        }
        let closing = self.closing().filter(|_| is_news)?;
        last_key(&self.account).put(kv, &Tagged(&closing));
        Some(closing)
    }

    fn closing(&self) -> Option<Closed> {
        Some(Closed {
            account: self.account,
            number: self.at_ms,
            signature: self.signature.clone()?,
            last_facts: self.last_facts.clone(),
            part_signatures: self.part_signatures.clone(),
        })
    }
}

/// What shows the members of a group that `account` is closed, if it is.
pub(crate) fn closing(account: &AccountId, kv: &Kv) -> Option<Closed> {
    Closure::load(account, kv)?.closing()
}

/// The latest closing of `account`, even if that has been undone.
pub(crate) fn last_closing(account: &AccountId, kv: &Kv) -> Option<Closed> {
    last_key(account).get(kv).map(|Tagged(it)| it)
}

fn last_key(account: &AccountId) -> Key {
    Space::Closure.of(account).and("last")
}

/// Refuses `caller` if any of `accounts` is closed.
pub(crate) fn check_open(
    caller: &AccountId,
    accounts: &[AccountId],
    kv: &Kv,
) -> Result<(), Denial> {
    match accounts.iter().find(|account| closing(account, kv).is_some()) {
        Some(closed) if closed == caller => Err(Denial::Closed),
        Some(closed) => Err(Denial::PeerClosed(*closed)),
        None => Ok(()),
    }
}
