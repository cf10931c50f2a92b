//! While a change waits for the ledger, no one is shown it, and only a loss of rights acts.

use lanternpost_group::Change::{Add, Appoint, Leave, Remove};
use lanternpost_identity::{AccountId, Change, HolderKeys};
use lanternpost_store::ledger::LedgerStep;
use lanternpost_store::{Asker, Caller, Claim, Command, Outcome, Placed, Query, Times};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, Body, Cast, Denial, Pending, Role, StaleReason};

use crate::group_facts::{change, club, held, id, members, rekey, set_closed};
use crate::people::{Pen, Person, group, saved, stale};
use crate::steps::{closing, unwritten};
use crate::world::{SHARDS, World};

const DONE: lanternpost_store::Reply = Ok(Outcome::Answer(Answer::Done));

#[test]
fn no_query_shows_a_prepared_link_rotation_or_name() {
    let w = &mut World::new(1);
    let (mut ann, bob) = (Person::new(w, 1), Person::new(w, 1));
    let [_, mut b] = group(w, [&ann, &bob]);
    let (name, keys) = (Claim::Name("ann".into()), HolderKeys::generate(&mut w.rng));
    let shown = |w: &mut World, ann: &Person| {
        let facts = w.query(Query::Facts { account: ann.id, after: 0, own: true });
        let found = w.query(Query::Find(name.clone()));
        (facts, found, ann.session(w, &ann.devices[0]), ann.session(w, &keys), w.pending())
    };
    let before = shown(w, &ann);
    w.ledger.is_paused = true;
    let link = ann.by(w, 0, Change::DeviceAdded(keys.enrol(ann.id)));
    ann.hold(&link);
    let rotation = ann.by(w, 0, Change::EpochRotated);
    for full in [&link, &rotation, &link] {
        assert_eq!((w.admit(full), w.change.take()), (unwritten(&[], &[]), None));
    }
    for account in [ann.id, bob.id] {
        assert_eq!(w.apply(Command::Claim { claim: name.clone(), account }), unwritten(&[], &[]));
    }
    assert_eq!(shown(w, &ann), before);
    let epoch =
        Query::MemberAt { account: ann.id, device: ann.device(0), epoch: rotation.fact.id() };
    assert_eq!(w.query(epoch.clone()), Err(Denial::WrongEpoch));
    saved(b.say(w));

    w.mend_ledger();
    assert_eq!(w.query(epoch), DONE);
    assert_eq!(w.ask(Query::Find(name)), Ok(Answer::Account(ann.id)));
    assert_eq!(ann.session(w, &keys).unwrap().role, Role::Member);
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(_)));
}

#[test]
fn without_the_ledger_a_removal_bars_at_once_and_other_changes_are_refused() {
    let w = &mut World::new(2);
    let (ann, bob) = (Person::new(w, 2), Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    let mut stolen = ann.pen(w, 1, a.chat);
    w.cut_ledger();
    let rotation = ann.by(w, 0, Change::EpochRotated);
    assert_eq!(w.admit(&rotation), Ok(Outcome::LedgerDown));
    let removal = ann.by(w, 0, Change::remove([ann.device(1)]));
    assert_eq!(w.admit(&removal), unwritten(&[], &[]));
    assert_eq!(ann.role(w, 1), Ok(Role::Barred { by: ann.device(0) }));
    w.tell();
    assert_eq!(w.admit(&removal), unwritten(&[ann.device(1)], &[]));
    assert_eq!(stolen.say(w), Err(Denial::Barred));
    saved(a.say(w));
    saved(b.say(w));
    assert_eq!(ann.progress(w).facts, 2);

    w.mend_ledger();
    assert_eq!((w.admit(&removal), ann.role(w, 1)), (DONE, Ok(Role::Out)));
    assert_eq!((ann.progress(w).facts, ann.progress(w).removing), (3, true));
    assert_eq!(stolen.say(w), Err(Denial::Removed));
}

#[test]
fn a_bar_passes_a_full_queue_and_covers_whom_its_target_has_let_in_unseen() {
    for (devices, is_ballot) in [(2, false), (3, false), (2, true), (3, true)] {
        let w = &mut World::new(3);
        let ann = Person::new(w, devices);
        let (mut thief, keys) = (ann.clone(), HolderKeys::generate(&mut w.rng));
        w.ledger.is_paused = true;
        let signers = Vec::from_iter(&ann.devices[1..]);
        let mut next = thief.fact(w, &signers, Change::DeviceAdded(keys.enrol(ann.id)));
        while w.admit(&next) != Ok(Outcome::Throttled) {
            thief.hold(&next);
            next = thief.by(w, 1, Change::EpochRotated);
        }
        w.cut_ledger();
        let times = Times { now_ms: w.now_ms, restored_ms: 0 };
        let reply = match is_ballot {
            true => {
                let ask = |it: &mut lanternpost_wire::Ballot| it.ask(&[ann.device(1)]);
                let cast = Cast::next(ann.id, ann.devices[0].signing(), &[], ask).into();
                w.apply(Command::Cast { cast, times })
            }
            false => {
                let removal = ann.by(w, 0, Change::remove([ann.device(1)]));
                w.admit(&removal)
            }
        };
        let mut barred = [ann.device(1), keys.id()];
        barred.sort();
        assert_eq!(reply, unwritten(&barred, &[]), "{devices} devices");

        let shard = ann.id.shard(SHARDS);
        while w.write_record(shard).is_some() {
            for keys in [&keys, &ann.devices[1]] {
                assert_ne!(ann.session(w, keys).map(|it| it.role), Ok(Role::Member));
            }
            assert_eq!(ann.role(w, 0), Ok(Role::Member));
        }
    }
}

#[test]
fn the_three_days_stand_still_while_the_ledger_is_down() {
    let w = &mut World::new(4);
    let ann = Person::new(w, 3);
    let at = |now_ms| Times { now_ms, restored_ms: 0 };
    let ask = |it: &mut lanternpost_wire::Ballot| it.ask(&[ann.device(1)]);
    let cast = Cast::next(ann.id, ann.devices[0].signing(), &[], ask).into();
    w.apply(Command::Cast { cast, times: at(0) }).unwrap();
    let wait_after = |w: &mut World, minutes: std::ops::Range<u64>| {
        let shard = ann.id.shard(SHARDS);
        for minute in minutes.clone() {
            w.apply(Command::Tick { shard, times: at((minute + 1) * 60_000) }).unwrap();
        }
        let caller = Caller { account: ann.id, device: ann.device(0) };
        let answer = w.ask(Query::Pending { caller, times: at(minutes.end * 60_000) });
        let Ok(Answer::Pending(Pending { removals, .. })) = answer else { panic!("{answer:?}") };
        removals[0].wait_ms
    };
    assert_eq!(wait_after(w, 0..10), Some(REMOVAL_WAIT_MS - 600_000));
    w.cut_ledger();
    assert_eq!(wait_after(w, 10..40), Some(REMOVAL_WAIT_MS - 600_000));
    w.mend_ledger();
    assert_eq!(wait_after(w, 40..50), Some(REMOVAL_WAIT_MS - 1_200_000));
}

#[test]
fn messages_pass_a_prepared_change_whose_facts_then_go_behind_a_marker() {
    let (mut w, [mut a, mut b, c, d]) = club(5);
    let w = &mut w;
    w.ledger.is_paused = true;
    let addition = w.group_change(&a, Add(vec![id(&d)]));
    assert_eq!(w.apply(addition), unwritten(&[], &[]));
    a.cancel_attempts(w);
    saved(a.say(w));
    let last = saved(b.say(w));
    assert_eq!((members(w, &b).len(), d.open(w).err()), (3, Some(Denial::NoSuchChat)));

    w.mend_ledger();
    assert_eq!(members(w, &d), [&a, &b, &c, &d].map(id));
    assert_eq!(w.readable(id(&d), d.chat), [last.seq + 1]);
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(seats) if seats.len() == 4));
}

fn listeners(w: &mut World, who: &Pen) -> Vec<AccountId> {
    let asker = Asker { device: who.caller.device, membership_index: u64::MAX, quarantine: None };
    match w.query(Query::Receipts { account: id(who), asker, chat: who.chat }) {
        Ok(Outcome::Listeners(listeners)) => listeners.accounts,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_expulsion_bars_without_the_ledger_and_behind_its_targets_own_change() {
    for has_own_change in [false, true] {
        let (mut w, [mut a, mut b, mut c, d]) = club(6);
        let w = &mut w;
        saved(change(w, &mut a, Appoint(id(&b))));
        w.ledger.is_paused = true;
        if has_own_change {
            let addition = w.group_change(&b, Add(vec![id(&d)]));
            assert_eq!(w.apply(addition), unwritten(&[], &[]));
        }
        w.cut_ledger();
        let refused = w.group_change(&a, Appoint(id(&c)));
        assert_eq!(w.apply(refused), Ok(Outcome::LedgerDown));
        let expulsion = w.group_change(&a, Remove(vec![id(&b)]));
        for _ in 0..2 {
            assert_eq!(w.apply(expulsion.clone()), unwritten(&[], &[id(&b)]));
        }
        let secret = saved(c.say(w)).seq;
        let Some(lanternpost_store::Change::Entry { audience, .. }) = w.change.take() else {
            panic!("no push");
        };
        assert!(!audience.contains(&id(&b)) && !w.readable(id(&b), b.chat).contains(&secret));
        assert_eq!(b.say(w), Err(Denial::NotInChat));
        assert_eq!((listeners(w, &c), listeners(w, &b)), (vec![id(&a)], vec![]));

        w.mend_ledger();
        assert_eq!(members(w, &a), [id(&a), id(&c)]);
        assert!(!w.readable(id(&b), b.chat).contains(&secret));
        assert!(!members(w, &b).contains(&id(&b)), "it can't see why it is out");
    }
}

#[test]
fn a_leaving_that_was_prepared_bars_once_the_ledger_is_found_to_be_down() {
    let (mut w, [mut a, b, ..]) = club(7);
    let w = &mut w;
    w.ledger.is_paused = true;
    let leaving = w.group_change(&b, Leave);
    w.apply(leaving.clone()).unwrap();
    w.cut_ledger();
    let later = saved(a.say(w)).seq;
    assert_eq!(w.apply(leaving.clone()), unwritten(&[], &[id(&b)]));
    w.mend_ledger();
    assert!(!w.readable(id(&b), b.chat).contains(&later));
    assert_eq!(saved(w.run(leaving)).seq, later + 1);
}

#[test]
fn a_removal_is_not_confirmed_before_the_devices_prepared_facts_are_applied() {
    let w = &mut World::new(8);
    let (mut ann, bob) = (Person::new(w, 2), Person::new(w, 1));
    let root = (0..).map(|n| lanternpost_group::Fact::create(ann.id, [n; 16]));
    let root = { root }.find(|it| it.chat().shard(SHARDS) != ann.id.shard(SHARDS)).unwrap();
    let (chat, mut all) = (root.chat(), lanternpost_group::Group::new(root.chat()));
    [ann.id, bob.id].into_iter().for_each(|it| w.register(it, chat));
    let [mut own, stolen] = [0, 1].map(|device| ann.pen(w, device, chat));
    all.extend([root.clone()]).unwrap();
    let record = crate::group_facts::key_for(w, &all, 1);
    saved(crate::group_facts::post(w, &mut own, record, &[root], None));

    let addition = w.group_change(&stolen, Add(vec![bob.id]));
    w.apply_alone(addition).0.unwrap();
    ann.remove(w, 1);
    w.ledger.is_paused = true;
    w.tell();
    let missing = Query::MissingChainEnds { shard: chat.shard(SHARDS), caller: own.caller };
    assert_eq!(w.query(missing), unwritten(&[], &[]));

    w.mend_ledger();
    let [cut] = &own.missing_chain_ends(w)[..] else { panic!("not one chain end") };
    assert_eq!(cut.last_fact.as_slice(), held(w, &own).state().heads());
    let body = Body::ChainEnd { device: cut.device, tip: cut.tip, last_fact: cut.last_fact };
    w.cut_ledger();
    saved(own.write(w, body));
    let missing = Query::MissingChainEnds { shard: chat.shard(SHARDS), caller: own.caller };
    assert_eq!(w.query(missing), unwritten(&[], &[]));
    w.mend_ledger();
    assert_eq!(own.missing_chain_ends(w), []);
}

#[test]
fn an_account_that_is_closed_while_it_is_being_added_keeps_no_seat() {
    let (mut w, [a, .., d]) = club(9);
    let w = &mut w;
    w.ledger.is_paused = true;
    w.apply(Command::Close {
        shard: a.chat.shard(SHARDS),
        closures: vec![closing(id(&d))],
        era: 0,
    })
    .unwrap();
    let addition = w.group_change(&a, Add(vec![id(&d)]));
    w.apply(addition).unwrap();
    w.mend_ledger();
    assert_eq!((held(w, &a).len(), members(w, &a).len()), (4, 3));
}

#[test]
fn a_shard_whose_ledger_is_retired_applies_what_it_had_prepared_and_goes_on() {
    let (mut w, [mut a, b, c, _]) = club(10);
    let w = &mut w;
    w.cut_ledger();
    for pen in [&b, &c] {
        let leaving = w.group_change(pen, Leave);
        w.apply(leaving).unwrap();
    }
    while w.replica(a.chat.shard(SHARDS)).0.ledger().claim.is_some() {
        w.step_all(|claim| LedgerStep::End { claim, drops: false });
    }
    assert_eq!(members(w, &a), [id(&a)]);
    saved(rekey(w, &mut a, 2));
    set_closed(w, id(&b), 1, true);
}

#[test]
fn a_conversation_s_shard_heeds_a_suspension_whatever_a_gateway_believes() {
    let (w, [a, ..]) = &mut club(10);
    let order = |w: &mut World, account, restriction| {
        w.apply(Command::Restrict { account, restriction, seen: u64::MAX }).unwrap();
        w.tell();
    };
    order(w, id(a), lanternpost_store::Restriction::Suspend);
    assert_eq!(a.say(w), Err(Denial::Limit(lanternpost_wire::Limit::Suspended)));
    order(w, id(a), lanternpost_store::Restriction::Resume);
    saved(a.say(w));
}
