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
const MAX_OFFERS: u32 = 4096;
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
    let count_key = Space::Offer.key();
    let mut count: u32 = count_key.get(kv).unwrap_or(0);
    match Space::Offer.of(id).get::<Offer>(kv) {
        Some(held) if held.expires_ms > now_ms => return Ok(()),
        Some(held) => expiry(held.expires_ms, id).delete(kv),
        None => count += 1,
    }
    for (mut rest, _) in Space::OfferExpiry.key().page(kv, None, OFFERS_SWEPT) {
        let (expires_ms, old) = (u64::from_be_bytes(rest.take()), OfferId(rest.take()));
        if expires_ms <= now_ms || count > MAX_OFFERS {
            expiry(expires_ms, &old).delete(kv);
            Space::Offer.of(old).delete(kv);
            count = count.saturating_sub(1);
        }
    }
    let expires_ms = now_ms.saturating_add(OFFER_LIFETIME_MS);
    Space::Offer.of(id).put(kv, &Offer { expires_ms, ciphertext });
    expiry(expires_ms, id).put(kv, &());
    count_key.put(kv, &count);
    Ok(())
}

pub(crate) fn offer(id: &OfferId, now_ms: u64, kv: &Kv) -> Result<Bytes, Denial> {
    let offer = Space::Offer.of(id).get::<Offer>(kv).filter(|offer| offer.expires_ms > now_ms);
    offer.map(|offer| offer.ciphertext).ok_or(Denial::NoSuchOffer)
}

fn expiry(expires_ms: u64, id: &OfferId) -> Key {
    Space::OfferExpiry.of(expires_ms.to_be_bytes()).and(id)
}
