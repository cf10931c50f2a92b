//! An undoing is a function of the facts, however it is interrupted, repeated or widened.

use std::collections::BTreeSet;

use lanternpost_group::{Change, Draft, Fact, FactId, Group};
use lanternpost_identity::AccountId;
use lanternpost_wire::Cause;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{account, act, device, founded, members};

const OWNER: AccountId = account(0);
const HONEST: AccountId = account(1);
const ACCOMPLICE: AccountId = account(8);

/// Makes a change if the group's rules allow it.
fn make(group: &mut Group, by: AccountId, cause: Option<Cause>, change: Change) -> Option<FactId> {
    let ((signer, key), parents) = (device(by, false), group.state().heads().to_vec());
    let chat = crate::cast::root().chat();
    let fact =
        Fact::sign_for(cause, Draft { chat, parents, era: 0, at_ms: 5, signer, change }, &key);
    group.extend([fact.clone()]).ok().map(|()| fact.id())
}

/// Makes the first `count` changes of an undoing.
fn undo(group: &mut Group, stolen: &[FactId], count: usize) {
    let changes = group.undoing(OWNER, |it| stolen.contains(&it.id())).changes;
    for change in changes.into_iter().take(count) {
        make(group, OWNER, Some(Cause::Undoing), change).unwrap();
    }
}

fn with_admins(size: u8, admins: u8) -> Group {
    let mut group = founded(size);
    (1..admins)
        .for_each(|it| drop(act(&mut group, 0, OWNER, Change::Appoint(account(it))).unwrap()));
    group
}

#[test]
fn a_wider_undoing_removes_an_accomplice_whom_a_narrower_one_brought_back() {
    let mut group = founded(2);
    let thefts = [Change::Add(vec![ACCOMPLICE]), Change::Remove(vec![ACCOMPLICE])]
        .map(|it| make(&mut group, OWNER, None, it).unwrap());
    undo(&mut group, &thefts[1..], usize::MAX);
    undo(&mut group, &thefts, usize::MAX);
    assert_eq!(members(&group), [OWNER, HONEST]);
}

/// As an undoing of 0.6.0 makes it.
#[test]
fn an_unmarked_return_of_an_accomplice_is_no_decision_and_the_next_one_is() {
    let mut group = founded(2);
    let thefts = [Change::Add(vec![ACCOMPLICE]), Change::Remove(vec![ACCOMPLICE])]
        .map(|it| make(&mut group, OWNER, None, it).unwrap());
    for expected in [&[OWNER, HONEST][..], &[OWNER, HONEST, ACCOMPLICE]] {
        make(&mut group, OWNER, None, Change::Add(vec![ACCOMPLICE])).unwrap();
        undo(&mut group, &thefts, usize::MAX);
        assert_eq!(members(&group), expected);
        let added = group.undoing(OWNER, |it| thefts.contains(&it.id())).acts[0];
        assert_eq!(added.1, expected.contains(&ACCOMPLICE));
    }
}

#[test]
fn a_member_whom_the_owner_has_brought_back_by_hand_keeps_a_later_post() {
    let mut group = founded(2);
    let stolen = make(&mut group, OWNER, None, Change::Remove(vec![HONEST])).unwrap();
    for change in [Change::Add(vec![HONEST]), Change::Appoint(HONEST)] {
        make(&mut group, OWNER, None, change).unwrap();
    }
    assert_eq!(group.undoing(OWNER, |it| it.id() == stolen).changes, []);
}

#[test]
fn a_narrower_undoing_brings_no_accomplice_back() {
    let mut group = founded(3);
    let thefts = [Change::Add(vec![ACCOMPLICE]), Change::Remove(vec![account(2)])]
        .map(|it| make(&mut group, OWNER, None, it).unwrap());
    undo(&mut group, &thefts, usize::MAX);
    undo(&mut group, &thefts[1..], usize::MAX);
    assert_eq!(members(&group), [OWNER, HONEST, account(2)]);
}

#[test]
fn what_another_admin_has_done_too_stands_and_is_said_to() {
    let (member, new) = (account(2), account(7));
    for change in [Change::Remove(vec![member]), Change::Add(vec![new]), Change::Appoint(member)] {
        let mut group = with_admins(3, 2);
        let stolen = make(&mut group, OWNER, None, change.clone()).unwrap();
        make(&mut group, HONEST, None, change).unwrap();
        let undoing = group.undoing(OWNER, |it| it.id() == stolen);
        assert_eq!(undoing.changes, []);
        assert_eq!(Vec::from_iter(undoing.acts.iter().map(|it| it.1)), [true]);
    }
}

#[test]
fn another_accounts_undoing_is_not_reversed() {
    let mut group = with_admins(3, 2);
    make(&mut group, HONEST, None, Change::Remove(vec![account(2)])).unwrap();
    make(&mut group, HONEST, Some(Cause::Undoing), Change::Add(vec![account(2)])).unwrap();
    let stolen = make(&mut group, OWNER, None, Change::Add(vec![ACCOMPLICE])).unwrap();
    undo(&mut group, &[stolen], usize::MAX);
    assert_eq!(members(&group), [OWNER, HONEST, account(2)]);
}

/// Two stolen devices and an accomplice make changes at random, and may mark them as an undoing's. An
/// honest admin adds and expels meanwhile, and runs of the undoing are cut short at any step. Its
/// model is the same group with the honest acts alone.
#[test]
fn random_thefts_end_as_if_only_the_honest_had_acted() {
    let mut left_out = 0;
    for seed in 0..1000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut group, mut model) = (with_admins(7, 5), with_admins(7, 5));
        let (mut thefts, mut removed) = ([Vec::new(), Vec::new()], BTreeSet::new());
        for _ in 0..16 {
            let target = account(rng.random_range(2..10));
            let (one, kind) = (vec![target], rng.random_range(0..4));
            let change = match kind {
                0 => Change::Add(one),
                1 => Change::Remove(one),
                2 => Change::Appoint(target),
                _ => Change::Demote(target),
            };
            match rng.random_range(0..6) {
                thief @ (0 | 1) => {
                    let cause = rng.random_bool(0.3).then_some(Cause::Undoing);
                    thefts[thief].extend(make(&mut group, OWNER, cause, change));
                }
                // Before any undoing, so that it has its post from the thief.
                2 if group.facts().all(|it| it.cause().is_none()) => {
                    make(&mut group, ACCOMPLICE, None, change);
                }
                3 if kind < 2 && group.state().check(&HONEST, &change).is_ok() => {
                    make(&mut group, HONEST, None, change.clone()).unwrap();
                    make(&mut model, HONEST, None, change).unwrap();
                    removed.remove(&target);
                }
                4 => {
                    let before = members(&group);
                    undo(&mut group, &thefts[0], rng.random_range(0..6));
                    removed.extend(before.into_iter().filter(|it| !group.state().is_member(it)));
                }
                _ => {}
            }
        }
        let stolen = thefts.concat();
        for count in [rng.random_range(0..6), usize::MAX] {
            undo(&mut group, &stolen, count);
        }
        // The undoing of one device alone can leave a seat in doubt.
        left_out += removed.iter().filter(|it| model.state().is_member(it)).count();
        make(&mut model, OWNER, None, Change::Remove(Vec::from_iter(removed))).unwrap();
        let shape = |it: &Group| (BTreeSet::from_iter(members(it)), it.state().admins());
        assert_eq!(shape(&group), shape(&model), "seed {seed}");
        assert_eq!(group.undoing(OWNER, |it| stolen.contains(&it.id())).changes, [], "seed {seed}");
    }
    assert!(left_out < 100, "{left_out}");
}
