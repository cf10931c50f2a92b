//! Claims and link offers.

use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::AccountId;
use lanternpost_store::{Claim, Command, Query};
use lanternpost_wire::limits::{MAX_OFFER_BYTES, OFFER_LIFETIME_MS};
use lanternpost_wire::{Answer, Denial, OfferId};

use crate::world::World;

fn put(world: &mut World, number: u128, text: &[u8], at_ms: u64) -> Result<Answer, Denial> {
    let id = OfferId(number.to_be_bytes());
    world.run(Command::PutOffer { id, ciphertext: text.to_vec().into(), at_ms })
}

fn get(world: &mut World, number: u128, at_ms: u64) -> Result<Answer, Denial> {
    world.ask(Query::GetOffer { id: OfferId(number.to_be_bytes()), at_ms })
}

#[test]
fn the_first_claim_wins_and_can_be_repeated() {
    let w = &mut World::new(1);
    let [ann, bob] = [1, 2].map(|byte| AccountId([byte; 32]));
    let name = Claim::Name("Åsa".into());
    for claim in [name, Claim::Recovery(PublicKey([3; 32])), Claim::Invitation(Hash([3; 32]))] {
        assert_eq!(w.ask(Query::Find(claim.clone())), Err(Denial::NoSuchAccount));
        let taken = [ann, bob, ann]
            .map(|account| w.run(Command::Claim { claim: claim.clone(), account }).is_ok());
        assert_eq!(taken, [true, false, true]);
        assert_eq!(w.ask(Query::Find(claim)), Ok(Answer::Account(ann)));
    }
    let claim = Claim::Name(" åSA ".into());
    assert_eq!(w.run(Command::Claim { claim, account: bob }), Err(Denial::NameTaken));
}

#[test]
fn an_offer_cannot_be_replaced_until_it_expires() {
    let w = &mut World::new(2);
    put(w, 1, b"first", 0).unwrap();
    put(w, 1, b"second", 5).unwrap();
    assert_eq!(get(w, 1, OFFER_LIFETIME_MS - 1), Ok(Answer::Offer("first".into())));
    assert_eq!(get(w, 1, OFFER_LIFETIME_MS), Err(Denial::NoSuchOffer));
    put(w, 1, b"third", OFFER_LIFETIME_MS).unwrap();
    assert_eq!(get(w, 1, OFFER_LIFETIME_MS), Ok(Answer::Offer("third".into())));
    assert!(matches!(put(w, 2, &[0; MAX_OFFER_BYTES + 1], 0), Err(Denial::TooLarge { .. })));
}

#[test]
fn a_flood_of_offers_evicts_the_oldest() {
    let w = &mut World::new(3);
    (0..=4096).for_each(|number| drop(put(w, number, b"offer", 0).unwrap()));
    assert_eq!([0, 1, 4096].map(|number| get(w, number, 0).is_ok()), [false, true, true]);
}
