//! Receipts for facts (S8). With one, a fact that a restore lost can be told from a new one.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, Fact, FactId};
use lanternpost_wire::{Denial, EncodedFacts, Receipt};

/// As many as a device is given every seal of.
const RECEIPTS_PER_PAGE: usize = 64;

pub(crate) fn issue(key: &Secret, fact: FactId) -> Receipt {
    Receipt(Hash::of("lanternpost 1 fact receipt", &[key.as_bytes(), &fact.0]).0)
}

/// For the last facts of a page. Only an account's own devices get one for its first fact, since
/// that stands in for an invitation.
pub(crate) fn for_page(
    key: &Secret,
    page: &EncodedFacts,
    reader: Option<AccountId>,
) -> Vec<(FactId, Receipt)> {
    let newest_first = page.facts.iter().map(|(id, _)| *id).rev().enumerate();
    let wanted = newest_first.filter(|&(age, id)| match page.next - age as u64 {
        // An account has the id of its first fact.
        1 => Some(AccountId(id.0)) == reader,
        _ => age < RECEIPTS_PER_PAGE,
    });
    wanted.rev().map(|(_, id)| (id, issue(key, id))).collect()
}

pub(crate) fn check(key: &Secret, fact: &Fact, given: &Receipt) -> Result<(), Denial> {
    // Comparing digests takes the same time however much of the receipt was right.
    let digest = |receipt: &Receipt| Hash::of("lanternpost 1 receipt digest", &[&receipt.0]);
    (digest(given) == digest(&issue(key, fact.id()))).then_some(()).ok_or(Denial::BadSignature)
}
