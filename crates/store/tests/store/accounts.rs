//! S1 and S2, sessions and proposals.

use lanternpost_identity::{AccountId, Change, Fact, HolderKeys, Policy, Proposal};
use lanternpost_store::{self as store, Caller, Command, Outcome, Query};
use lanternpost_wire::limits::MAX_PROPOSALS;
use lanternpost_wire::{Act, Answer, Ballot, Cast, Denial, Facts, FromNode, Role, Round, decode};

use crate::people::Person;
use crate::world::World;

fn facts(world: &mut World, person: &Person, after: u64, own: bool) -> Facts {
    let reply = world.query(Query::Facts { account: person.id, after, own });
    let Ok(Outcome::Facts(page)) = reply else { panic!("no facts: {reply:?}") };
    let frame = decode(&page.frame(7, Vec::new(), true));
    let Ok(FromNode::Answer { id: 7, result: Ok(Answer::Facts(facts)) }) = frame else {
        panic!("a bad frame: {frame:?}")
    };
    assert!(facts.facts.iter().map(Fact::id).eq(page.facts.iter().map(|(id, _)| *id)));
    facts
}

fn newcomer(world: &mut World, person: &Person) -> (HolderKeys, Change) {
    let keys = HolderKeys::generate(&mut world.rng);
    let change = Change::DeviceAdded(keys.enrol(person.id));
    (keys, change)
}

fn cast(
    world: &mut World,
    account: AccountId,
    by: &HolderKeys,
    edit: impl FnOnce(&mut Ballot) -> Act,
) -> Result<Answer, Denial> {
    let (caller, times) = (Caller { account, device: by.id() }, Default::default());
    let Answer::Pending(pending) = world.ask(Query::Pending { caller, times })? else {
        panic!("no ballots")
    };
    let cast = Cast::next(account, by.signing(), &pending.ballots, edit).into();
    world.run(Command::Cast { cast, times })
}

pub fn propose(
    world: &mut World,
    by: &HolderKeys,
    proposal: &Proposal,
) -> Result<Vec<Proposal>, Denial> {
    let account = proposal.account;
    cast(world, account, by, |ballot| ballot.approve(proposal, 0, 0))?;
    let Answer::Proposals(all) = world.ask(Query::Proposals { account })? else {
        panic!("no proposals")
    };
    Ok(all)
}

fn decline(world: &mut World, by: &HolderKeys, proposal: &Proposal) -> Result<Answer, Denial> {
    let round = Round { proposal: proposal.id(), number: 0 };
    cast(world, proposal.account, by, |ballot| ballot.decline(round))
}

#[test]
fn a_key_signs_in_with_the_role_that_the_facts_give_it() {
    let w = &mut World::new(1);
    let mut ann = Person::new(w, 2);
    ann.remove(w, 1);
    let Some(store::Change::Account(change)) = w.change.clone() else { panic!("no change") };
    assert_eq!((change.facts, change.out), (3, vec![ann.device(1).key()]));

    let stranger = HolderKeys::generate(&mut w.rng);
    let keys = [&ann.devices[0], &ann.recovery, &ann.devices[1], &stranger];
    let roles = keys.map(|keys| ann.session(w, keys).map(|session| session.role));
    assert_eq!(
        roles,
        [Ok(Role::Member), Ok(Role::Recovery), Ok(Role::Out), Err(Denial::NotAMember)]
    );

    let epochs: Vec<_> = ann.journal.ids().collect();
    let (account, device) = (ann.id, ann.device(1));
    let member_at = |epoch: &_| w.ask(Query::MemberAt { account, device, epoch: *epoch }).is_ok();
    assert_eq!(epochs.iter().map(member_at).collect::<Vec<_>>(), [false, true, false]);
    let secrets = w.ask(Query::Secrets { account, key: device.key(), epochs: epochs.clone() });
    assert_eq!(secrets, Err(Denial::Removed));
    let secrets = w.ask(Query::Secrets { account, key: ann.device(0).key(), epochs });
    assert!(matches!(secrets, Ok(Answer::Secrets(all)) if all.len() == 3));
}

#[test]
fn s1_a_removed_device_adds_nothing_on_its_old_view() {
    let w = &mut World::new(2);
    let mut ann = Person::new(w, 2);
    let mut thief = ann.clone();
    ann.remove(w, 1);
    let (_, add) = newcomer(w, &ann);
    for change in [add, Change::remove([ann.device(0)]), Change::EpochRotated] {
        let fact = thief.fact(w, &[&ann.devices[1]], change);
        assert!(matches!(thief.submit(w, &[fact]), Err(Denial::Fact(_))));
    }
    assert_eq!(facts(w, &ann, 0, true).next, 3);
}

#[test]
fn s1_a_thief_that_keeps_writing_cannot_starve_a_removal() {
    let w = &mut World::new(3);
    let mut ann = Person::new(w, 2);
    let (mut thief, stolen) = (ann.clone(), ann.devices[1].clone());
    for _ in 0..70 {
        let fact = thief.fact(w, &[&stolen], Change::EpochRotated);
        thief.submit(w, &[fact]).unwrap();
    }
    let removal = ann.fact(w, &[&ann.devices[0]], Change::remove([stolen.id()]));
    assert_eq!(ann.submit(w, std::slice::from_ref(&removal)), Ok(Answer::Done));
    assert_eq!(ann.session(w, &stolen).unwrap().role, Role::Out);
    // A repeat succeeds, and tells no one again.
    assert_eq!(ann.submit(w, &[removal]), Ok(Answer::Done));
    assert_eq!(w.change, None);
}

#[test]
fn s1_a_back_dated_self_removal_cannot_void_the_other_devices() {
    let w = &mut World::new(4);
    let mut ann = Person::new(w, 1);
    let (mut thief, first) = (ann.clone(), ann.devices[0].clone());
    for _ in 0..2 {
        let (keys, add) = newcomer(w, &ann);
        let fact = ann.fact(w, &[&first], add);
        ann.submit(w, &[fact]).unwrap();
        ann.devices.push(keys);
    }
    ann.change(w, Change::PolicyChanged { policy: Policy { grant: 2, revoke: 2 }, recovery: None });
    let fact = thief.fact(w, &[&first], Change::remove([first.id()]));
    assert!(matches!(thief.submit(w, &[fact]), Ok(Answer::Missed(missed)) if missed.len() == 3));
    assert_eq!(ann.session(w, &ann.devices[2]).unwrap().role, Role::Member);
}

#[test]
fn s2_an_add_that_crosses_a_removal_needs_its_authors_merge() {
    let w = &mut World::new(5);
    let mut ann = Person::new(w, 4);
    let [a, b, c, stolen] = ann.devices.clone().try_into().unwrap();
    let (laptop, add) = newcomer(w, &ann);
    let add = ann.fact(w, &[&b, &c], add);
    let removal = ann.fact(w, &[&a], Change::remove([stolen.id()]));
    ann.submit(w, std::slice::from_ref(&removal)).unwrap();

    let refused = ann.submit(w, std::slice::from_ref(&add));
    assert_eq!(refused, Ok(Answer::Missed(vec![removal.fact])));
    assert_eq!(ann.session(w, &laptop), Err(Denial::NotAMember));
    let merge = ann.merge_after(w, &b, &add);
    assert_eq!(ann.submit(w, &[add, merge]), Ok(Answer::Done));
    assert_eq!(ann.session(w, &laptop).unwrap().role, Role::Member);
    assert_eq!(ann.session(w, &stolen).unwrap().role, Role::Out);
}

#[test]
fn of_two_adds_at_eleven_members_one_is_refused_and_told_why() {
    let w = &mut World::new(6);
    let mut ann = Person::new(w, 11);
    let (_, add) = newcomer(w, &ann);
    let late = ann.fact(w, &[&ann.recovery], add);
    ann.add(w);
    assert!(matches!(ann.submit(w, &[late]), Err(Denial::Fact(why)) if why.contains("12 devices")));
}

#[test]
fn contacts_get_facts_only_up_to_the_last_settled_state() {
    let w = &mut World::new(7);
    let mut ann = Person::new(w, 4);
    let crossed = ann.fact(w, &[&ann.devices[0]], Change::remove([ann.device(3)]));
    ann.remove(w, 2);
    ann.submit(w, &[crossed]).unwrap();
    assert!(ann.progress(w).unsettled);
    assert_eq!((facts(w, &ann, 0, true).next, facts(w, &ann, 0, false).next), (6, 5));
    ann.change(w, Change::EpochRotated);
    assert_eq!(facts(w, &ann, 5, false).facts.len(), 2);
}

#[test]
fn a_long_journal_comes_in_pages() {
    let w = &mut World::new(8);
    let mut ann = Person::new(w, 1);
    (0..450).for_each(|_| ann.change(w, Change::EpochRotated));
    let mut pages = vec![facts(w, &ann, 0, true)];
    while let Some(last) = pages.last().filter(|it| it.more) {
        pages.push(facts(w, &ann, last.next, true));
    }
    assert!((2..=16).contains(&pages.len()));
    assert!(pages.iter().flat_map(|it| &it.facts).map(|fact| fact.id()).eq(ann.journal.ids()));
}

#[test]
fn a_proposal_gathers_signatures_until_its_fact_arrives() {
    let w = &mut World::new(9);
    let mut ann = Person::new(w, 3);
    let [a, b, _] = ann.devices.clone().try_into().unwrap();
    let (_, add) = newcomer(w, &ann);
    for keys in [&a, &b] {
        let copy = ann.propose(w, keys, add.clone());
        propose(w, keys, &copy).unwrap();
    }
    let Ok(Answer::Proposals(all)) = w.ask(Query::Proposals { account: ann.id }) else { panic!() };
    assert_eq!(all.iter().map(|proposal| proposal.signers().count()).collect::<Vec<_>>(), [2]);

    let mut forged = all[0].clone();
    forged.attestations[0].signature.0[0] ^= 1;
    assert!(matches!(propose(w, &a, &forged), Err(Denial::Fact(_))));
    let fact = ann.fact(w, &[&b, &a], add);
    ann.submit(w, &[fact]).unwrap();
    assert_eq!(ann.session(w, &a).unwrap().proposals, 0);
}

#[test]
fn a_thiefs_proposals_crowd_out_no_others_and_go_with_it() {
    let w = &mut World::new(10);
    let mut ann = Person::new(w, 3);
    let [honest, stolen, _] = ann.devices.clone().try_into().unwrap();
    let mut latest = Vec::new();
    for keys in [&honest].into_iter().chain([&stolen; MAX_PROPOSALS + 3]) {
        let (_, add) = newcomer(w, &ann);
        let proposal = ann.propose(w, keys, add);
        latest = propose(w, keys, &proposal).unwrap();
    }
    assert_eq!(latest.len(), MAX_PROPOSALS + 1);
    ann.remove(w, 1);
    let account = ann.id;
    assert_eq!(decline(w, &stolen, &latest[0]), Err(Denial::Removed));
    assert_eq!(w.ask(Query::Proposals { account }), Ok(Answer::Proposals(latest[..1].to_vec())));
    decline(w, &honest, &latest[0]).unwrap();
    assert_eq!(ann.session(w, &honest).unwrap().proposals, 0);
}

#[test]
fn a_thief_can_neither_withdraw_nor_crowd_out_the_proposal_that_removes_it() {
    let w = &mut World::new(11);
    let mut ann = Person::new(w, 3);
    ann.change(w, Change::PolicyChanged { policy: Policy { grant: 2, revoke: 2 }, recovery: None });
    let [honest, stolen, _] = ann.devices.clone().try_into().unwrap();
    // Anyone can foresee the proposal, so the thief brings it first.
    let [theirs, ours] =
        [&stolen, &honest].map(|keys| ann.propose(w, keys, Change::remove([stolen.id()])));
    for (keys, copy) in [(&stolen, &theirs), (&honest, &ours), (&stolen, &ours)] {
        propose(w, keys, copy).unwrap();
    }
    assert!(decline(w, &stolen, &ours).is_err());
    for _ in 0..=MAX_PROPOSALS {
        let (_, add) = newcomer(w, &ann);
        let junk = ann.propose(w, &stolen, add);
        assert!(propose(w, &stolen, &junk).unwrap().iter().any(|held| held.id() == ours.id()));
    }
}

#[test]
fn a_proposal_of_0_3_0_is_not_listed_after_a_loss_that_may_have_undone_its_decline() {
    let w = &mut World::new(41);
    let ada = Person::new(w, 3);
    let (account, keys) = (ada.id, ada.devices[0].clone());
    let mut proposal = ada.propose(w, &keys, Change::remove([ada.device(2)]));
    proposal.attest(&keys);
    w.run(Command::Propose { account, by: keys.id().key(), proposal: proposal.clone().into() })
        .unwrap();
    assert_eq!(w.ask(Query::Proposals { account }), Ok(Answer::Proposals(vec![proposal])));
    let shard = store::Placed::shard(&account, crate::world::SHARDS);
    let recovery_id = store::IndexJump::recovery_id_of(1 << 32 | 1);
    w.run(Command::IndexJump { shard, recovery_id, was_serving: None }).unwrap();
    assert_eq!(w.ask(Query::Proposals { account }), Ok(Answer::Proposals(Vec::new())));
}
