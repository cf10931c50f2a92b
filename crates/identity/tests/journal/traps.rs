//! Schedules that break simpler designs. `t` is a stolen device.

use lanternpost_identity::*;

use crate::cast::{Actor, Store};
use crate::forge;

const ONE: Policy = Policy { grant: 1, revoke: 1 };
const TWO: Policy = Policy { grant: 2, revoke: 2 };

#[test]
fn a_removal_and_a_concurrent_add_both_stand() {
    for add_first in [false, true] {
        let (mut store, [mut a, mut b, t], _) = Store::with_members(1, ONE);
        let mut c = store.newcomer();
        let (removal, add) =
            (store.sign(&[&a], Change::remove([t.id()])), store.sign(&[&b], c.joining()));
        if add_first {
            store.submit(&mut b, add).unwrap();
            let admitted = store.submit(&mut a, removal).unwrap();
            assert_eq!((admitted.out, admitted.published), (vec![t.id()], None));
            assert_eq!(store.journal.sending_epoch(), None);
            assert_eq!(
                store.journal.ids_after(0, Audience::Contact).len(),
                store.journal.len() - 1
            );
            assert!(a.sync(&store).ring.clone().must_rotate(&a.kv, &a.journal));
            assert!(store.commit(&[&a], Change::EpochRotated).published.is_some());
        } else {
            store.submit(&mut a, removal).unwrap();
            assert_eq!(store.admit(std::slice::from_ref(&add)), Err(Refusal::Behind));
            store.submit(&mut b, add).unwrap();
        }
        c.sync(&store);
        assert!(c.journal.is_member(c.id()) && c.journal.is_out(t.id()));
        assert!(store.used.iter().all(|epoch| c.opens(*epoch)));
        let thief = store.rebuilt(&t);
        assert!(thief.opens(store.used[0]));
        assert!(
            store
                .journal
                .ids()
                .all(|epoch| !store.journal.is_safe_epoch(epoch) || !thief.opens(epoch))
        );
        assert_eq!(store.journal.published_epoch(), store.journal.sending_epoch());
    }
}

#[test]
fn a_back_dated_add_is_void_and_so_is_all_it_grants() {
    let (mut store, [mut a, t], _) = Store::with_members(2, ONE);
    let (mut x, y) = (store.newcomer(), store.newcomer());
    x.sync(&store);
    store.commit(&[&a], Change::remove([t.id()]));
    let add_x = store.sign(&[&t], x.joining());
    x.take(std::slice::from_ref(&add_x));
    let offered = [add_x, store.sign(&[&x], y.joining())];
    assert_eq!(store.admit(&offered), Err(Refusal::Outdated(Invalid::NotAHolder)));
    a.sync(&store).take(&offered);
    assert_eq!(a.journal.members(), [a.id()]);
    assert_eq!(a.journal.device(y.id()).unwrap().state, DeviceState::Void);
    let DeviceState::Removed { by, .. } = a.journal.device(t.id()).unwrap().state else {
        panic!("t is removed")
    };
    assert_eq!(by, [a.id()]);
}

#[test]
fn a_copy_that_lacks_an_attestation_is_invalid_in_any_order() {
    let (mut store, [a, b, d], _) = Store::with_members(3, Policy::default());
    let c = store.newcomer();
    let whole = store.sign(&[&b, &a], c.joining()).fact;
    let stripped = forge::fact(whole.account(), whole.parents(), c.joining(), &[b.ring.keys()], 0);
    let removal = store.sign(&[&b], Change::remove([a.id()])).fact;
    let roots = [
        [&whole, &stripped, &removal],
        [&stripped, &removal, &whole],
        [&removal, &whole, &stripped],
    ]
    .map(|order| {
        let mut d = d.clone();
        let inserted = d.journal.insert(&mut d.kv, order.map(Fact::clone));
        assert_eq!(
            inserted.dropped,
            [(stripped.id(), Invalid::BelowThreshold { have: 1, need: 2 })]
        );
        assert!(d.journal.is_out(c.id()));
        d.journal.root()
    });
    assert_eq!(roots, [roots[0]; 3]);
}

#[test]
fn a_thief_cannot_name_another_device_as_author() {
    let (mut store, [mut a, t], _) = Store::with_members(4, ONE);
    let proposal = t.ring.propose(&t.kv, &t.journal, Change::remove([t.id()]), b"", &mut store.rng);
    let fact = Fact::sign_bytes(forge::bytes(&proposal, a.ring.keys(), 0), t.ring.keys()).unwrap();
    assert_eq!(
        a.journal.insert(&mut a.kv, [fact.clone()]).dropped,
        [(fact.id(), Invalid::BadSignature)]
    );
}

#[test]
fn a_deeper_rotation_that_missed_a_removal_is_not_the_sending_epoch() {
    let (mut store, [mut a, mut d], _) = Store::with_members(5, ONE);
    let b = store.newcomer();
    store.commit(&[&a], b.joining());
    store.commit(&[a.sync(&store)], Change::remove([b.id()]));
    let removal = store.journal.sending_epoch();
    for _ in 0..4 {
        let rotation = [store.sign(&[&d], Change::EpochRotated)];
        store.admit(&rotation).unwrap();
        d.take(&rotation);
    }
    assert_eq!(store.journal.sending_epoch(), removal);
}

#[test]
fn a_threshold_of_zero_is_invalid() {
    let (_, [mut a, t], _) = Store::with_members(6, ONE);
    let change = Change::PolicyChanged { policy: Policy { grant: 1, revoke: 0 }, recovery: None };
    let fact = forge::fact(t.journal.account(), &t.journal.heads(), change, &[t.ring.keys()], 0);
    assert_eq!(
        a.journal.insert(&mut a.kv, [fact.clone()]).dropped,
        [(fact.id(), Invalid::BadPolicy)]
    );
}

#[test]
fn of_two_adds_at_eleven_members_one_is_refused() {
    let (mut store, members, _) = Store::with_members::<11>(7, ONE);
    let (x, y) = (store.newcomer(), store.newcomer());
    let second = store.sign(&[&members[1]], y.joining());
    store.commit(&[&members[0]], x.joining());
    assert_eq!(store.admit(&[second]), Err(Refusal::Outdated(Invalid::Full)));
}

#[test]
fn a_void_device_cannot_join_again() {
    let (mut store, [mut a, t], _) = Store::with_members(8, ONE);
    let (x, stale) = (store.newcomer(), a.clone());
    let removal = a.ring.propose(&a.kv, &a.journal, Change::remove([t.id()]), b"", &mut store.rng);
    store.commit(&[&t], x.joining());
    assert_eq!(store.journal.would_void(&removal), [x.id()]);
    assert_eq!(store.commit(&[&a], removal.change).out.len(), 2);
    assert_eq!(store.try_sign(&[a.sync(&store)], x.joining()), Err(Invalid::KeyReused));
    let back_dated = store.sign(&[&stale], x.joining());
    assert_eq!(store.admit(&[back_dated]), Err(Refusal::Outdated(Invalid::KeyReused)));
}

#[test]
fn a_new_recovery_key_survives_a_better_ranked_policy() {
    let (mut store, [mut a], r) = Store::with_members(9, ONE);
    let new = store.newcomer();
    let replace = Change::PolicyChanged {
        policy: ONE,
        recovery: Some(new.ring.keys().enrol(a.ring.account())),
    };
    assert_eq!(store.try_sign(&[&a], replace.clone()), Err(Invalid::NeedsRecoveryKey));
    let replacement = store.sign(&[&r], replace);
    store.commit(&[&a], Change::EpochRotated);
    store.commit(&[a.sync(&store)], Change::PolicyChanged { policy: TWO, recovery: None });
    a.sync(&store).take(&[replacement]);
    assert_eq!((a.journal.recovery_key(), a.journal.policy()), (Some(new.id()), TWO));
    assert!(a.journal.is_out(r.id()));
}

#[test]
fn the_first_device_cannot_void_the_rest_by_removing_itself_long_ago() {
    let (mut store, [t, _, _], _) = Store::with_members(10, TWO);
    let mut then = crate::cast::Actor::new(t.ring.account(), t.ring.keys().clone());
    then.take(&store.log[..1]);
    let back_dated = store.sign(&[&then], Change::remove([t.id()]));
    assert_eq!(store.admit(&[back_dated]), Err(Refusal::StaleSelfRemoval));
    assert_eq!(store.commit(&[&t], Change::remove([t.id()])).out, [t.id()]);
    assert_eq!(store.journal.sending_epoch(), None, "its author knows the epoch");
}

#[test]
fn members_that_settle_at_once_stop_at_once() {
    let (mut store, [mut a, mut b, mut c, t], _) = Store::with_members(11, ONE);
    store.commit(&[&t], Change::remove([t.id()]));
    let rotations = [&mut a, &mut b, &mut c]
        .map(|actor| store.sign(&[actor.sync(&store)], Change::EpochRotated));
    rotations.iter().for_each(|rotation| _ = store.admit(std::slice::from_ref(rotation)).unwrap());
    let checks = [a, b, c].map(|mut actor| {
        actor.sync(&store);
        assert!(!actor.ring.must_rotate(&actor.kv, &actor.journal));
        actor.ring.key_check(&actor.kv, &actor.journal).unwrap()
    });
    assert_eq!(checks, [checks[0]; 3]);
    assert_eq!(store.journal.sending_epoch(), rotations.iter().map(|full| full.fact.id()).max());
}

#[test]
fn a_thief_who_hops_between_keys_cannot_starve_a_recovery() {
    let (mut store, [mut t], mut r) = Store::with_members(12, ONE);
    let removal = store.sign(&[&r], Change::remove([t.id()]));
    for _ in 0..5 {
        let mut next = store.newcomer();
        store.commit(&[t.sync(&store)], next.joining());
        store.commit(&[next.sync(&store)], Change::remove([t.id()]));
        t = next;
    }
    t.sync(&store);
    for _ in 0..MAX_HEADS {
        store.commit(&[&t], Change::EpochRotated);
    }
    let one_too_many = store.sign(&[&t], Change::EpochRotated);
    assert_eq!(store.admit(&[one_too_many]), Err(Refusal::Behind));

    assert_eq!(store.admit(&[removal]).unwrap().out, [t.id()]);
    let mut new = store.newcomer();
    store.commit(&[r.sync(&store)], new.joining());
    assert_eq!(store.journal.members(), [new.id()]);
    new.sync(&store);
    assert!(store.used.iter().all(|epoch| new.opens(*epoch)));
    assert!(new.journal.device(new.id()).unwrap().recovered);
}

#[test]
fn an_add_completed_on_old_parents_links_nothing_newer() {
    let (mut store, [a, mut b, t], _) = Store::with_members(13, Policy::default());
    let mut c = store.newcomer();
    let proposal = a.ring.propose(&a.kv, &a.journal, c.joining(), b"laptop", &mut store.rng);
    assert_eq!(a.journal.signatures_missing(&proposal, Some(a.id())), Ok(1));
    let removal = store.commit(&[&a], Change::remove([t.id()])).added[0];
    b.sync(&store);
    assert_eq!(b.journal.signatures_missing(&proposal, Some(b.id())), Ok(0));
    let note = b.ring.proposal_note(&b.kv, &proposal).unwrap();
    let add = b.ring.author(&b.kv, &b.journal, &proposal, &note, &mut store.rng).unwrap();
    assert_eq!(add.fact.proposal_id(), Some(proposal.id()));
    let [add, merge] = store.submit(&mut b, add).unwrap().added[..] else {
        panic!("it needs a merge")
    };
    let thief = store.rebuilt(&t);
    assert!(thief.opens(add) && !thief.opens(removal) && !thief.opens(merge));
    assert_eq!(c.sync(&store).ring.clone().note(&c.kv, add).unwrap(), b"laptop");
}

#[test]
fn an_add_whose_approver_was_removed_is_refused_rather_than_born_void() {
    let (mut store, [a, mut b, t], _) = Store::with_members(14, Policy::default());
    let c = store.newcomer();
    let add = store.sign(&[&b, &t], c.joining());
    store.commit(&[&a], Change::remove([t.id()]));
    assert_eq!(store.submit(&mut b, add), Err(Refusal::Outdated(Invalid::Void)));
}

#[test]
fn an_old_epoch_is_unsafe_once_a_later_device_is_removed() {
    let (mut store, [mut a], _) = Store::with_members(15, ONE);
    let (old, t) = (store.journal.published_epoch().unwrap(), store.newcomer());
    assert_eq!(store.commit(&[&a], t.joining()).published, None);
    assert!(store.journal.is_safe_epoch(old));
    store.commit(&[a.sync(&store)], Change::remove([t.id()]));
    assert!(store.rebuilt(&t).opens(old) && !store.journal.is_safe_epoch(old));
}

#[test]
fn there_is_no_lifetime_cap_on_devices() {
    let (mut store, [mut a], mut r) = Store::with_members(16, ONE);
    let mut journal = (store.journal.clone(), store.kv.clone());
    for round in 0..1011 {
        let new = store.newcomer();
        let changes = [new.joining(), Change::remove([new.id()])];
        for change in changes.into_iter().take(if round < 1000 { 2 } else { 1 }) {
            let fact = store.sign(&[&a], change);
            journal.0.admit(&mut journal.1, std::slice::from_ref(&fact)).unwrap();
            a.take(&[fact]);
        }
    }
    (store.journal, store.kv) = journal;
    assert_eq!(
        store.commit(&[r.sync(&store)], Change::remove(a.journal.members())).out.len(),
        MAX_MEMBERS
    );
    let mut new = store.newcomer();
    store.commit(&[r.sync(&store)], new.joining());
    new.sync(&store);
    assert!(store.journal.ids().all(|epoch| new.opens(epoch)));
}

/// Writes policy changes side by side on what `author` holds, until the store refuses one.
fn widen(store: &mut Store, author: &Actor, merger: &mut Actor) -> usize {
    let policy = store.journal.policy();
    let is_admitted = |number: &usize| {
        if number.is_multiple_of(32) {
            merger.sync(store);
            store.commit(&[merger], Change::EpochRotated);
        }
        let fact = store.sign(&[author], Change::PolicyChanged { policy, recovery: None });
        store.admit(&[fact]).is_ok()
    };
    (0..2 * MAX_TIPS).take_while(is_admitted).count()
}

#[test]
fn a_thief_that_widens_the_journal_as_far_as_it_may_blocks_no_removal_or_recovery() {
    let (mut store, [mut a, t], r) = Store::with_members(21, Policy::default());
    let mut new = store.newcomer();
    let removal = store.sign(&[&a], Change::remove([t.id()]));
    let recovery = store.sign(&[&r], new.joining());
    assert_eq!(widen(&mut store, &t, &mut t.clone()), MAX_TIPS);

    assert_eq!(store.admit(&[removal]).unwrap().out, [t.id()]);
    assert_eq!(store.submit(&mut r.clone(), recovery).unwrap().joined, [new.id()]);
    let policy = Change::PolicyChanged { policy: Policy::default(), recovery: None };
    store.commit(&[a.sync(&store)], policy);
    new.sync(&store);
    assert!(new.journal.is_member(new.id()));
}

#[test]
fn a_fact_cannot_gather_more_branches_than_the_journal_may_have() {
    let (mut store, [mut t], _) = Store::with_members(22, Policy::default());
    let (old, mut gatherer) = (t.clone(), t.clone());
    let policy = || Change::PolicyChanged { policy: Policy::default(), recovery: None };
    // The journal itself stays narrow, since each branch is closed at once.
    for _ in 0..2 * MAX_TIPS + 1 {
        let branch = [store.sign(&[&old], policy())];
        store.admit(&branch).unwrap();
        gatherer.take(&branch);
        store.commit(&[t.sync(&store)], policy());
    }
    let wide = store.sign(&[&gatherer], policy());
    assert_eq!(store.admit(&[wide]), Err(Refusal::TooWide));
}

#[test]
#[should_panic(expected = "the new shares are void")]
fn limit_replaced_shares_and_a_store_that_lies_cannot_void_the_new_shares() {
    let (mut store, [mut a], old) = Store::with_members(23, Policy::default());
    let [(new, replacement), (_, rival)] = [(); 2].map(|()| {
        let key = store.newcomer();
        let recovery = Some(key.ring.keys().enrol(key.ring.account()));
        (key, store.sign(&[&old], Change::PolicyChanged { policy: Policy::default(), recovery }))
    });
    store.admit(&[replacement]).unwrap();
    assert!(store.admit(std::slice::from_ref(&rival)).is_err(), "an honest store refuses it");
    a.sync(&store).take(&[rival]);
    assert_eq!(a.journal.recovery_key(), Some(new.id()), "the new shares are void");
}

#[test]
fn honest_changes_that_keep_crossing_are_never_too_wide() {
    let (mut store, mut devices, _) = Store::with_members::<3>(24, ONE);
    let policy = || Change::PolicyChanged { policy: ONE, recovery: None };
    for _ in 0..MAX_TIPS {
        let crossing = devices.each_mut().map(|it| {
            it.sync(&store);
            store.sign(&[it], policy())
        });
        crossing.into_iter().for_each(|fact| drop(store.admit(&[fact]).unwrap()));
    }
}

#[test]
fn a_journal_of_any_width_comes_back_after_a_restore_and_can_be_changed() {
    struct Restoring;
    impl Referee for Restoring {
        fn is_restoring(&self) -> bool {
            true
        }
    }
    let (mut store, [mut a, t], _) = Store::with_members(25, Policy::default());
    let removal = store.sign(&[&a], Change::remove([t.id()]));
    let policy = || Change::PolicyChanged { policy: Policy::default(), recovery: None };
    let (old, mut merger) = (a.clone(), a.clone());
    for number in 0..2 * MAX_TIPS + 32 {
        let mut lost = vec![store.sign(&[&old], policy())];
        merger.take(&lost);
        if number % 32 == 31 {
            lost.push(store.sign(&[&merger], Change::EpochRotated));
            merger.take(&lost);
        }
        store.journal.admit_under(&mut Restoring, &mut store.kv, &lost).unwrap();
        store.log.extend(lost);
    }
    assert_eq!(store.admit(&[removal]).unwrap().out, [t.id()]);
    store.commit(&[a.sync(&store)], Change::EpochRotated);
    let new = store.newcomer();
    store.commit(&[a.sync(&store)], new.joining());
    assert!(store.journal.is_member(new.id()));
}
