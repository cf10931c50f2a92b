//! What is found by something other than an account's id: claims and link offers.

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::limits::{MAX_OFFER_BYTES, OFFER_LIFETIME_MS};
use lanternpost_wire::{Denial, OfferId};
use serde::{Deserialize, Serialize};

use crate::Claim;
use crate::keys::{Key, Space};

/// The most offers that a shard keeps. Guests can leave them, so a further one evicts the oldest.
const MAX_OFFERS: u64 = 4096;
/// How many expired offers each new one clears away.
const OFFERS_SWEPT: usize = 4;

#[derive(Serialize, Deserialize)]
struct Offer {
    expires_ms: u64,
    ciphertext: Bytes,
}

pub(crate) fn claim(claim: &Claim, account: &AccountId, kv: &mut Kv) -> Result<(), Denial> {
    let key = Space::Claim.of(claim.digest());
    match (key.get::<AccountId>(kv), claim) {
        (None, _) => key.put(kv, account),
        (Some(owner), _) if owner == *account => {}
        (_, Claim::Name(_)) => return Err(Denial::NameTaken),
        (_, Claim::Invitation(_)) => return Err(Denial::Invitation),
        (_, Claim::Recovery(_)) => {
            return Err(Denial::Fact("another account has this recovery key".into()));
        }
    }
    Ok(())
}

pub(crate) fn release(claim: &Claim, account: &AccountId, kv: &mut Kv) {
    if find(claim, kv) == Ok(*account) {
        Space::Claim.of(claim.digest()).delete(kv);
    }
}

pub(crate) fn find(claim: &Claim, kv: &Kv) -> Result<AccountId, Denial> {
    Space::Claim.of(claim.digest()).get(kv).ok_or(Denial::NoSuchAccount)
}

pub(crate) fn put_offer(
    id: &OfferId,
    ciphertext: Bytes,
    now_ms: u64,
    kv: &mut Kv,
) -> Result<(), Denial> {
    Denial::check_limit("a link offer's size in bytes", ciphertext.len(), MAX_OFFER_BYTES)?;
    if offer(id, now_ms, kv).is_ok() {
        return Ok(());
    }
    let (mut oldest, next): (u64, u64) = Space::OfferQueue.key().get(kv).unwrap_or_default();
    for _ in 0..OFFERS_SWEPT {
        let Some((old, expires_ms)) = queued(oldest).get::<(OfferId, u64)>(kv) else { break };
        if expires_ms > now_ms && next - oldest < MAX_OFFERS {
            break;
        }
        // The id may have been used again since.
        let key = Space::Offer.of(old);
        if key.get::<Offer>(kv).is_some_and(|offer| offer.expires_ms == expires_ms) {
            key.delete(kv);
        }
        queued(oldest).delete(kv);
        oldest += 1;
    }
    let expires_ms = now_ms.saturating_add(OFFER_LIFETIME_MS);
    Space::Offer.of(id).put(kv, &Offer { expires_ms, ciphertext });
    queued(next).put(kv, &(id, expires_ms));
    Space::OfferQueue.key().put(kv, &(oldest, next + 1));
    Ok(())
}

pub(crate) fn offer(id: &OfferId, now_ms: u64, kv: &Kv) -> Result<Bytes, Denial> {
    let offer = Space::Offer.of(id).get::<Offer>(kv).filter(|offer| offer.expires_ms > now_ms);
    offer.map(|offer| offer.ciphertext).ok_or(Denial::NoSuchOffer)
}

fn queued(count: u64) -> Key {
    Space::OfferQueue.of(count.to_be_bytes())
}
