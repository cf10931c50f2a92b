//! The operator's closing of an account, and the part of it that each group gets.
//!
//! A closing names facts of all its account's groups. A long list is divided by *scopes*, each of which
//! is a range of groups, and the operator also signs each part alone. A scope is written as one more id,
//! which no fact has. So a part is a closing like any other to a program that knows no scopes.

use bytes::Bytes;
use lanternpost_crypto::{Hash, OperatorKey};
use lanternpost_identity::AccountId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_CLOSING_FACTS;
use crate::{ChatId, GroupFactId, Version, cbor};

/// How the id of a scope begins. Its first and last places follow.
const SCOPE: [u8; 16] = *b"closing's groups";
/// A part names at least this many facts, unless it is the last.
const PART_FACTS: usize = 32;

/// The operator's statement that it has closed an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Closing {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// Higher than that of the account's earlier closings and reopenings.
    #[n(1)]
    pub number: u64,
    /// The operator's signature on [`Closing::digest`].
    #[cbor(n(2), with = "cbor::bytes")]
    pub signature: Bytes,
    /// The last facts that the account's devices had signed as admins, in any group of its scopes.
    #[n(3)]
    pub last_facts: Vec<GroupFactId>,
}

/// The groups whose [places](Closing::place) are from the first to the last.
#[derive(Clone, Copy, Debug)]
struct Scope(u64, u64);

impl Scope {
    const ALL: Self = Self(0, u64::MAX);

    fn of(id: &GroupFactId) -> Option<Self> {
        let places = u128::from_be_bytes(id.0.strip_prefix(&SCOPE)?.try_into().ok()?);
        Some(Self((places >> 64) as u64, places as u64))
    }

    fn of_part(part: &[GroupFactId]) -> Self {
        part.first().and_then(Self::of).unwrap_or(Self::ALL)
    }

    fn id(self) -> GroupFactId {
        let bytes = [&SCOPE[..], &self.0.to_be_bytes(), &self.1.to_be_bytes()].concat();
        GroupFactId(std::array::from_fn(|at| bytes[at]))
    }

    fn meets(self, other: Self) -> bool {
        self.0 <= other.1 && other.0 <= self.1
    }

    fn has(self, chat: &ChatId) -> bool {
        (self.0..=self.1).contains(&Closing::place(chat))
    }
}

impl Closing {
    /// From this version on, a long list of facts has scopes.
    pub const PARTS_VERSION: Version = 7;

    /// What the operator signs.
    pub fn digest(account: &AccountId, number: u64, last_facts: &[GroupFactId]) -> Hash {
        let facts = Vec::from_iter(last_facts.iter().flat_map(|it| it.0));
        Hash::of("lanternpost 1 account closing", &[&account.0, &number.to_be_bytes(), &facts])
    }

    /// Whether `operator` has signed it.
    pub fn is_signed(&self, operator: &OperatorKey) -> bool {
        operator
            .verify(&Self::digest(&self.account, self.number, &self.last_facts), &self.signature)
    }

    /// Whether it speaks for `chat`. Another group's part would spare none of this one's facts.
    pub fn is_for(&self, chat: &ChatId) -> bool {
        self.last_facts.is_empty()
            || Self::parts(&self.last_facts).any(|part| Scope::of_part(part).has(chat))
    }

    /// Its part for `chat`, given the `signatures` on all its parts. Without them, that is all of it.
    pub fn part_for(&self, chat: &ChatId, signatures: &[Bytes]) -> Self {
        let mut parts = Self::parts(&self.last_facts).zip(signatures);
        let (last_facts, signature) = (parts.find(|(part, _)| Scope::of_part(part).has(chat)))
            .unwrap_or((&self.last_facts, &self.signature));
        Self { signature: signature.clone(), last_facts: last_facts.into(), ..*self }
    }

    /// Where a group comes among all.
    pub fn place(chat: &ChatId) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|at| chat.0[at]))
    }

    /// The parts of a list, each with its scope first. One that has no scopes is its only part.
    pub fn parts(last_facts: &[GroupFactId]) -> impl Iterator<Item = &[GroupFactId]> {
        last_facts.chunk_by(|_, next| Scope::of(next).is_none())
    }

    /// The list of these facts, each of which comes with its group's place. Its scopes leave no group out.
    pub fn divide(mut facts: Vec<(u64, GroupFactId)>) -> Vec<GroupFactId> {
        if facts.len() <= 2 * PART_FACTS {
            return facts.into_iter().map(|(_, id)| id).collect();
        }
        facts.sort_unstable();
        let (mut list, mut first, mut rest) = (Vec::new(), 0, &facts[..]);
        while let Some(&(place, _)) = rest.get(PART_FACTS - 1).or(rest.last()) {
            let part;
            (part, rest) = rest.split_at(rest.partition_point(|it| it.0 <= place));
            let last = if rest.is_empty() { u64::MAX } else { place };
            list.push(Scope(first, last).id());
            list.extend(part.iter().map(|(_, id)| *id));
            first = last.saturating_add(1);
        }
        list
    }

    /// The list `found`, with those of an `earlier` one's facts that it lacks. If they don't fit its
    /// parts, it has none.
    pub fn join(found: &[GroupFactId], earlier: &[GroupFactId]) -> Vec<GroupFactId> {
        let is_fact = |id: &&GroupFactId| Scope::of(id).is_none();
        let lacked = |scope: Scope| {
            let parts = Self::parts(earlier).filter(move |it| Scope::of_part(it).meets(scope));
            parts.flatten().filter(is_fact).filter(|it| !found.contains(it))
        };
        let parts = Self::parts(found).flat_map(|it| it.iter().chain(lacked(Scope::of_part(it))));
        let list = Vec::from_iter(parts.copied());
        if !found.is_empty() && list.iter().filter(is_fact).count() <= MAX_CLOSING_FACTS {
            return list;
        }
        let all = found.iter().filter(is_fact).chain(lacked(Scope::ALL));
        all.take(MAX_CLOSING_FACTS).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two facts in each of these groups.
    fn facts(groups: std::ops::Range<u32>) -> Vec<(ChatId, GroupFactId)> {
        let hash = |kind, number: u32| Hash::of(kind, &[&number.to_be_bytes()]).0;
        let chat = |it| ChatId(*hash("group", it).first_chunk().unwrap());
        let fact = |it| (chat(it / 2), GroupFactId(hash("fact", it)));
        (2 * groups.start..2 * groups.end).map(fact).collect()
    }

    fn divided(facts: &[(ChatId, GroupFactId)]) -> Vec<GroupFactId> {
        Closing::divide(facts.iter().map(|(chat, id)| (Closing::place(chat), *id)).collect())
    }

    fn part_for(chat: &ChatId, list: &[GroupFactId]) -> Closing {
        let (account, last_facts) = (AccountId([1; 32]), list.to_vec());
        let whole = Closing { account, number: 1, signature: Bytes::new(), last_facts };
        assert!(whole.is_for(chat));
        whole.part_for(chat, &vec![Bytes::new(); Closing::parts(list).count()])
    }

    #[test]
    fn each_group_gets_a_short_part_that_has_its_facts_and_fits_no_distant_group() {
        let (named, unnamed) = (facts(0..512), facts(512..600));
        let list = divided(&named);
        for (chat, fact) in &named {
            let part = part_for(chat, &list);
            assert!(part.is_for(chat) && part.last_facts.contains(fact));
            assert!(part.last_facts.len() <= PART_FACTS + 2);
            let is_right =
                |(other, id): &(_, _)| part.is_for(other) == part.last_facts.contains(id);
            assert!(named.iter().all(is_right));
        }
        assert!(unnamed.iter().all(|(chat, _)| part_for(chat, &list).is_for(chat)));
    }

    #[test]
    fn a_repeated_closing_still_names_each_groups_earlier_facts() {
        for (earlier, found) in
            [(0..200, 5..210), (0..10, 5..300), (0..300, 0..0), (0..500, 250..510)]
        {
            let (earlier, found) = (facts(earlier), facts(found));
            let list = Closing::join(&divided(&found), &divided(&earlier));
            for (chat, fact) in earlier.iter().chain(&found) {
                assert!(part_for(chat, &list).last_facts.contains(fact));
            }
        }
    }
}
