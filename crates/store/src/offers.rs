//! Link offers. No clock ends one: a shard keeps the latest, and those that members have asked for.
//!
//! Guests leave offers, so a flood can push any of them out of the queue. A member who then misses
//! one *reserves* its id, and the copy that the waiting device posts next stays out of guests' reach.

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::limits::MAX_OFFER_BYTES;
use lanternpost_wire::{Denial, OfferId};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space};

/// The length of the queue. A further offer evicts the oldest.
const MAX_OFFERS: u64 = 4096;

#[derive(Serialize, Deserialize)]
struct Queued {
    /// Repeated in its place in the queue, since an id can have had an earlier place.
    stamp: u64,
    ciphertext: Bytes,
}

pub(crate) fn put(id: &OfferId, ciphertext: Bytes, kv: &mut Kv) -> Result<(), Denial> {
    Denial::check_limit("a link offer's size in bytes", ciphertext.len(), MAX_OFFER_BYTES)?;
    if get(id, kv).is_ok() {
        return Ok(());
    }
    if reserved(id, kv).is_some() {
        Space::ReservedOffer.of(id).put(kv, &Some(&ciphertext));
    }
    let (mut oldest, next): (u64, u64) = Space::OfferQueue.key().get(kv).unwrap_or_default();
    if next - oldest >= MAX_OFFERS {
        evict(oldest, kv);
        oldest += 1;
    }
    Space::Offer.of(id).put(kv, &Queued { stamp: next, ciphertext });
    place(next).put(kv, &(id, next));
    Space::OfferQueue.key().put(kv, &(oldest, next + 1));
    Ok(())
}

/// The offer under `id`, unless its device has withdrawn it.
pub(crate) fn get_open(id: &OfferId, kv: &Kv) -> Result<Bytes, Denial> {
    if get(&id.withdrawal(), kv).is_ok() {
        let why = "that device has given up this code; unless the account lists it already, run link on it again";
        return Err(Denial::Fact(why.into()));
    }
    get(id, kv)
}

fn get(id: &OfferId, kv: &Kv) -> Result<Bytes, Denial> {
    let queued = Space::Offer.of(id).get::<Queued>(kv).map(|offer| offer.ciphertext);
    queued.or_else(|| reserved(id, kv)?).ok_or(Denial::NoSuchOffer)
}

/// Keeps the offer under `id`, now or when it comes, until `by` reserves another at this shard.
pub(crate) fn reserve(id: &OfferId, by: &AccountId, kv: &mut Kv) {
    if reserved(id, kv).is_some() {
        return;
    }
    if let Some(earlier) = Space::Reservation.of(by).get::<OfferId>(kv) {
        Space::ReservedOffer.of(earlier).delete(kv);
    }
    Space::Reservation.of(by).put(kv, id);
    let offer = get(id, kv).ok();
    Space::ReservedOffer.of(id).put(kv, &offer);
}

fn reserved(id: &OfferId, kv: &Kv) -> Option<Option<Bytes>> {
    Space::ReservedOffer.of(id).get(kv)
}

fn evict(count: u64, kv: &mut Kv) {
    if let Some((id, stamp)) = place(count).get::<(OfferId, u64)>(kv)
        && Space::Offer.of(id).get::<Queued>(kv).is_some_and(|offer| offer.stamp == stamp)
    {
        Space::Offer.of(id).delete(kv);
    }
    place(count).delete(kv);
}

fn place(count: u64) -> Key {
    Space::OfferQueue.of(count.to_be_bytes())
}
