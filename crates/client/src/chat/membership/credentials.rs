//! What shows a fact's signer to be a device of its account, where the store has lost that (D1, D7).
//!
//! Only an account's own devices can bring it back, and its group must not wait for them. Credentials
//! never enter the journals that a device holds, since no store has admitted them.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_group::{Fact, Signer};
use lanternpost_identity::Fact as AccountFact;
use lanternpost_wire::HeldFact;
use lanternpost_wire::limits::{MAX_CREDENTIALS, MAX_CREDENTIALS_BYTES, MAX_RETURNED_FACTS};

use crate::Ctx;
use crate::chat::common::facts;

/// As many of the first `lost` facts as one call can give back, with each signer's credentials.
/// Those are made from its journal, or else are among the ones that were `kept`.
pub fn next_offer(
    cx: &mut Ctx,
    lost: &[HeldFact],
    mut kept: BTreeMap<Signer, Vec<AccountFact>>,
) -> Vec<HeldFact> {
    let (mut offer, mut signers, mut count, mut bytes) = (Vec::new(), BTreeSet::new(), 0, 0);
    for held in lost.iter().take(MAX_RETURNED_FACTS) {
        let signer = Fact::from_trusted(held.bytes.clone()).ok().and_then(|it| it.signer());
        let signer = signer.filter(|it| signers.insert(*it));
        let credentials = signer.and_then(|it| from_journal(cx, it).or_else(|| kept.remove(&it)));
        let credentials =
            credentials.filter(|it| size(it) <= MAX_CREDENTIALS_BYTES).unwrap_or_default();
        count += credentials.len();
        bytes += held.bytes.len() + size(&credentials);
        if !offer.is_empty() && (count > MAX_CREDENTIALS || bytes > MAX_CREDENTIALS_BYTES) {
            break;
        }
        offer.push(HeldFact { credentials, ..held.clone() });
    }
    offer
}

/// The signers of `listed` facts that come with sound credentials.
pub fn shown(listed: &[(Fact, HeldFact)]) -> BTreeSet<Signer> {
    let offered =
        listed.iter().filter(|it| (1..=MAX_CREDENTIALS).contains(&it.1.credentials.len()));
    offered
        .filter_map(|(fact, it)| fact.signer().filter(|by| by.is_shown_by(&it.credentials)))
        .collect()
}

fn from_journal(cx: &mut Ctx, signer: Signer) -> Option<Vec<AccountFact>> {
    facts::journal(cx, signer.account)?.device(signer.device)?;
    let journal = cx.journal(&signer.account)?;
    let line = signer.credentials(journal.ids().rev().filter_map(|id| journal.fact(&cx.db, id)));
    (line.len() <= MAX_CREDENTIALS).then_some(line)
}

fn size(credentials: &[AccountFact]) -> usize {
    credentials.iter().map(|it| it.bytes().len()).sum()
}
