//! Receipts for facts (S8) and ballots (S9). They tell what a restore has lost from what is new.

use bytes::Bytes;
use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, Fact, FactId};
use lanternpost_wire::{
    Denial, EncodedFacts, GroupFactId, HeldBallot, HeldBar, HeldFact, Receipt, cbor,
};

pub(crate) fn issue(key: &Secret, fact: FactId, invitation: Bytes) -> Receipt {
    Receipt(Hash::of("lanternpost 1 fact receipt", &[key.as_bytes(), &fact.0]).0, invitation)
}

/// For the facts of a page. Only an account's own devices get one for its first fact, since
/// that brings a lost account back.
pub(crate) fn for_page(
    key: &Secret,
    page: &EncodedFacts,
    reader: Option<AccountId>,
) -> Vec<(FactId, Receipt)> {
    let ids = page.facts.iter().map(|(id, _)| *id).zip(page.next - page.facts.len() as u64..);
    // An account has the id of its first fact.
    let wanted = ids.filter(|&(id, at)| at > 0 || Some(AccountId(id.0)) == reader);
    let invitation = |at| if at == 0 { page.invitation.clone() } else { Bytes::new() };
    wanted.map(|(id, at)| (id, issue(key, id, invitation(at)))).collect()
}

pub(crate) fn check(key: &Secret, fact: &Fact, given: &Receipt) -> Result<(), Denial> {
    require_equal(&given.0, &issue(key, fact.id(), Bytes::new()).0)
}

/// For a fact of a group.
pub(crate) fn for_group(key: &Secret, fact: &[u8]) -> Hash {
    Hash::of("lanternpost 1 group fact receipt", &[key.as_bytes(), fact])
}

pub(crate) fn check_for_group(key: &Secret, fact: &HeldFact) -> Result<(), Denial> {
    require_equal(&fact.receipt.0, &for_group(key, &fact.bytes).0)
}

/// For a fact that bars, and that the store does not hold yet. It can't pass for one that it has held.
pub(crate) fn for_bar(key: &Secret, fact: &[u8], seats: &[GroupFactId]) -> Hash {
    Hash::of("lanternpost 1 bar receipt", &[key.as_bytes(), fact, &cbor::to_vec(&seats)])
}

pub(crate) fn check_bar(key: &Secret, HeldBar { facts, seats }: &HeldBar) -> Result<(), Denial> {
    facts.iter().try_for_each(|it| require_equal(&it.receipt.0, &for_bar(key, &it.bytes, seats).0))
}

pub(crate) fn for_ballot(key: &Secret, held: &HeldBallot) -> Receipt {
    let content = cbor::to_vec(&(&held.signed, &held.votes));
    Receipt(Hash::of("lanternpost 1 ballot receipt", &[key.as_bytes(), &content]).0, Bytes::new())
}

pub(crate) fn check_ballot(key: &Secret, held: &HeldBallot) -> Result<(), Denial> {
    require_equal(&held.receipt.0, &for_ballot(key, held).0)
}

/// Comparing digests takes the same time however much of the receipt was right.
fn require_equal(given: &[u8], right: &[u8]) -> Result<(), Denial> {
    let digest = |receipt| Hash::of("lanternpost 1 receipt digest", &[receipt]);
    (digest(given) == digest(right)).then_some(()).ok_or(Denial::BadSignature)
}
