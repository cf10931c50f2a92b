//! Claims and link offers.

use lanternpost_crypto::{Hash, PublicKey, Secret};
use lanternpost_identity::{AccountId, FullFact, HolderKeys, Policy, create_account};
use lanternpost_store::{Claim, Command, Mend, Outcome, Placed, Query};
use lanternpost_wire::limits::MAX_OFFER_BYTES;
use lanternpost_wire::{Answer, Denial, OfferId};

use crate::world::{SHARDS, World};

fn id(number: u128) -> OfferId {
    OfferId(number.to_be_bytes())
}

fn put(world: &mut World, number: u128, text: &[u8]) -> Result<Answer, Denial> {
    world.run(Command::PutOffer { id: id(number), ciphertext: text.to_vec().into() })
}

fn get(world: &mut World, number: u128) -> Result<Answer, Denial> {
    world.ask(Query::GetOffer { id: id(number) })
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
fn an_offer_cannot_be_replaced() {
    let w = &mut World::new(2);
    put(w, 1, b"first").unwrap();
    put(w, 1, b"second").unwrap();
    assert_eq!(get(w, 1), Ok(Answer::Offer("first".into())));
    assert!(matches!(put(w, 2, &[0; MAX_OFFER_BYTES + 1]), Err(Denial::TooLarge { .. })));
}

#[test]
#[should_panic(expected = "the offer is gone")]
fn known_issue_strangers_cannot_push_out_an_offer() {
    let w = &mut World::new(3);
    (0..=4096).for_each(|number| drop(put(w, number, b"offer")));
    assert!(get(w, 0).is_ok(), "the offer is gone");
}

#[test]
fn a_flood_evicts_the_oldest_offers_but_not_an_accounts_latest_reservation() {
    let w = &mut World::new(3);
    let [ann, bob] = [1, 2].map(|byte| AccountId([byte; 32]));
    put(w, 3, b"offer").unwrap();
    for (number, by) in [(1, ann), (2, ann), (2, bob), (3, bob)] {
        w.run(Command::ReserveOffer { id: id(number), by }).unwrap();
    }
    assert_eq!(get(w, 2), Err(Denial::NoSuchOffer));
    (0..=4099).for_each(|number| drop(put(w, number, b"offer").unwrap()));
    assert_eq!(
        [0, 1, 2, 3, 4].map(|number| get(w, number).is_ok()),
        [false, false, true, true, true]
    );
}

#[test]
fn a_restore_mends_the_name_of_an_account_although_its_shard_is_in_doubt() {
    let mut w = World::new(9);
    let [device, recovery] = [1, 2].map(|byte| HolderKeys::from(Secret::from_bytes([byte; 32])));
    let FullFact { fact, secrets } =
        create_account("ann", Policy::default(), &device, &recovery, &[], &mut w.rng).unwrap();
    let (account, name) = (fact.account(), Claim::Name("ann".into()));
    w.run(Command::IndexJump { shard: name.shard(SHARDS), recovery_id: 1, was_serving: None })
        .unwrap();
    assert_eq!(w.query(Query::Find(name.clone())), Ok(Outcome::InDoubt));
    let create = Command::Create { account, fact: fact.into(), secrets: secrets.into() };
    Mend::of(&create.encode(), &[]).causes.into_iter().for_each(|cause| _ = w.apply(cause));
    assert_eq!(w.ask(Query::Find(name)), Ok(Answer::Account(account)));
}

#[test]
fn a_restore_keeps_a_name_that_was_claimed_once_its_shard_was_out_of_doubt() {
    let mut w = World::new(10);
    let (account, claim) = (AccountId([1; 32]), Claim::Name("ann".into()));
    let shard = claim.shard(SHARDS);
    w.run(Command::IndexJump { shard, recovery_id: 1, was_serving: None }).unwrap();
    let Ok(Outcome::IndexJump(jump)) = w.query(Query::IndexJump { shard }) else {
        panic!("the shard has not jumped")
    };
    let log =
        [Command::Assured { shard, by: jump.by }, Command::Claim { claim: claim.clone(), account }];
    let kept = log.into_iter().filter(|it| !Mend::of(&it.encode(), &[shard ^ 1]).is_dropped);
    kept.for_each(|command| _ = w.apply(command));
    assert_eq!(w.query(Query::Find(claim)), Ok(Outcome::Answer(Answer::Account(account))));
}
