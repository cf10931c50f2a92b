//! One short story for each rule.

use lanternpost_group::Change::{Add, Appoint, Demote, Leave, Remove};
use lanternpost_group::{Change, Closing, Effect, Fact, Group, Invalid, Kind};
use lanternpost_identity::AccountId;

use crate::cast::{account, act, device, founded, members, root, sign, union};

const ADA: AccountId = account(0);
const BOB: AccountId = account(1);
const CYD: AccountId = account(2);
const DEE: AccountId = account(3);

fn upsets(group: &Group) -> Vec<(AccountId, Kind, Effect)> {
    let log = group.log().into_iter().filter(|it| it.effect != Effect::Counts);
    log.map(|it| (it.account, it.kind, it.effect)).collect()
}

#[test]
fn an_admin_acts_only_on_those_appointed_later() {
    let group = &mut founded(3);
    assert_eq!(act(group, 0, BOB, Add(vec![DEE])), Err(Invalid::NotAdmin));
    assert_eq!(act(group, 0, ADA, Demote(ADA)), Err(Invalid::LastAdmin));
    assert_eq!(act(group, 0, ADA, Appoint(DEE)), Err(Invalid::NoSuchMember));
    act(group, 0, ADA, Appoint(CYD)).unwrap();
    act(group, 0, CYD, Appoint(BOB)).unwrap();
    let coup = sign(&device(BOB, false), group.state().heads(), 0, Remove(vec![CYD]));
    assert_eq!(group.extend([coup]), Err(Invalid::Outranked));
    act(group, 0, CYD, Demote(BOB)).unwrap();
    act(group, 0, ADA, Demote(ADA)).unwrap();
    assert_eq!(group.state().admins(), [CYD]);
}

#[test]
fn the_longest_standing_member_succeeds_and_keeps_its_rank() {
    let group = &mut founded(3);
    act(group, 0, ADA, Leave).unwrap();
    assert_eq!(group.log().last().map(|it| (it.account, it.kind)), Some((BOB, Kind::Succeeded)));
    act(group, 0, BOB, Appoint(CYD)).unwrap();
    assert_eq!(group.state().admins(), [BOB, CYD]);
}

#[test]
fn an_admin_who_was_revived_adds_no_one_but_its_removals_hold() {
    let (mut lost, mut restored) = (founded(3), founded(3));
    act(&mut lost, 0, ADA, Leave).unwrap();
    act(&mut restored, 1, ADA, Add(vec![DEE])).unwrap();
    act(&mut restored, 1, ADA, Remove(vec![BOB])).unwrap();
    let all = union(&restored, &lost);
    assert_eq!((members(&all), all.state().admins()), (vec![CYD], vec![CYD]));
    let shown = [(DEE, Kind::Added, Effect::Void), (BOB, Kind::Removed, Effect::ByPastAdmin)];
    assert_eq!(upsets(&all), shown);
}

#[test]
fn only_an_addition_of_a_later_era_overrides_a_removal_that_it_crosses() {
    for (era, is_member) in [(0, false), (1, true)] {
        let (mut lost, mut other) = (founded(3), founded(3));
        act(&mut lost, 0, ADA, Remove(vec![BOB])).unwrap();
        act(&mut other, era, ADA, Add(vec![DEE])).unwrap();
        act(&mut other, era, ADA, Add(vec![BOB])).unwrap();
        assert_eq!(union(&other, &lost).state().is_member(&BOB), is_member);
    }
}

#[test]
fn a_removed_admin_cannot_override_its_own_removal() {
    let mut lost = founded(3);
    act(&mut lost, 0, ADA, Appoint(BOB)).unwrap();
    let mut restored = lost.clone();
    act(&mut lost, 0, ADA, Remove(vec![BOB])).unwrap();
    act(&mut restored, 1, BOB, Appoint(CYD)).unwrap();
    act(&mut restored, 1, BOB, Add(vec![BOB])).unwrap();
    act(&mut restored, 1, CYD, Add(vec![BOB])).unwrap();
    assert_eq!(members(&union(&restored, &lost)), [ADA, CYD]);
}

#[test]
fn a_past_admin_who_has_put_everyone_out_only_stands_in() {
    let (mut real, mut forged) = (founded(2), founded(2));
    act(&mut real, 0, ADA, Appoint(BOB)).unwrap();
    act(&mut real, 0, ADA, Demote(ADA)).unwrap();
    act(&mut forged, 0, ADA, Remove(vec![BOB])).unwrap();
    let mut all = union(&real, &forged);
    assert_eq!(all.state().admins(), [ADA]);
    assert_eq!(act(&mut all, 0, ADA, Add(vec![DEE])), Err(Invalid::Caretaker));
}

#[test]
fn a_skipped_member_cannot_go_back_to_heads_at_which_it_was_the_heir() {
    let mut lost = founded(3);
    act(&mut lost, 0, ADA, Appoint(BOB)).unwrap();
    let mut restored = lost.clone();
    act(&mut restored, 1, BOB, Add(vec![DEE])).unwrap();
    act(&mut lost, 0, ADA, Demote(BOB)).unwrap();
    act(&mut lost, 0, ADA, Leave).unwrap();
    act(&mut lost, 2, BOB, Add(vec![DEE])).unwrap();
    let all = union(&restored, &lost);
    assert_eq!((members(&all), all.state().admins()), (vec![BOB, CYD], vec![CYD]));
}

#[test]
fn an_earlier_members_key_record_ends_a_doubt() {
    let (mut group, thief) = (founded(3), device(ADA, true));
    group.extend([sign(&thief, group.state().heads(), 0, Add(vec![DEE]))]).unwrap();
    let doubts = |me, witness| {
        let records = [(witness, group.state().heads())];
        group.doubtful(&me, |it| it.signer() != Some(thief.0), &records).len()
    };
    assert_eq!([doubts(CYD, DEE), doubts(CYD, BOB), doubts(DEE, DEE)], [1, 0, 0]);
}

/// Makes a change with the stolen device of `by`.
fn forge(group: &mut Group, by: AccountId, change: Change) {
    group.extend([sign(&device(by, true), group.state().heads(), 0, change)]).unwrap();
}

/// Whether bob would seal a key to dee, once every stolen device has been removed.
fn bob_trusts_dee(group: &Group) -> bool {
    assert!(group.state().is_member(&BOB) && group.state().is_member(&DEE));
    let stolen = [ADA, BOB, CYD].map(|it| Some(device(it, true).0));
    let doubts = group.doubtful(&BOB, |it| !stolen.contains(&it.signer()), &[]);
    doubts.iter().all(|(who, _)| *who != DEE)
}

#[test]
fn a_leaving_that_a_second_stolen_device_signs_ends_no_doubt() {
    let group = &mut founded(3);
    forge(group, BOB, Leave);
    forge(group, ADA, Add(vec![BOB, DEE]));
    assert!(!bob_trusts_dee(group));
}

#[test]
fn two_stolen_devices_of_one_admin_end_no_doubt_of_its_own() {
    let group = &mut founded(3);
    act(group, 0, ADA, Appoint(BOB)).unwrap();
    forge(group, BOB, Add(vec![DEE]));
    forge(group, BOB, Appoint(DEE));
    act(group, 0, BOB, Leave).unwrap();
    act(group, 0, DEE, Add(vec![BOB])).unwrap();
    let doubts = group.doubtful(&BOB, |it| it.author() != Some(BOB), &[]);
    assert!(doubts.iter().any(|(who, _)| *who == DEE));
}

#[test]
fn a_removal_by_a_thief_or_its_accomplice_ends_no_doubt() {
    for is_by_thief in [true, false] {
        let group = &mut founded(3);
        forge(group, ADA, Appoint(CYD));
        if is_by_thief {
            forge(group, ADA, Remove(vec![BOB]));
        } else {
            act(group, 0, CYD, Remove(vec![BOB])).unwrap();
        }
        forge(group, ADA, Add(vec![BOB, DEE]));
        assert!(!bob_trusts_dee(group));
    }
}

#[test]
fn a_removal_by_a_past_admin_ends_no_doubt() {
    let mut real = founded(3);
    act(&mut real, 0, ADA, Appoint(CYD)).unwrap();
    let mut forged = real.clone();
    act(&mut real, 0, ADA, Remove(vec![CYD])).unwrap();
    act(&mut forged, 0, CYD, Remove(vec![BOB])).unwrap();
    let group = &mut union(&real, &forged);
    forge(group, ADA, Add(vec![BOB, DEE]));
    assert!(!bob_trusts_dee(group));
}

#[test]
fn a_return_after_a_real_departure_ends_only_the_doubts_before_it() {
    for (by, departure) in [(BOB, Leave), (ADA, Remove(vec![BOB]))] {
        let mut real = founded(3);
        act(&mut real, 0, by, departure).unwrap();
        let mut other = real.clone();
        act(&mut real, 0, ADA, Add(vec![BOB])).unwrap();
        forge(&mut other, ADA, Add(vec![BOB, DEE]));
        assert!(bob_trusts_dee(&other), "a joiner takes the word of whoever adds it");
        assert!(!bob_trusts_dee(&union(&real, &other)));
    }
}

#[test]
fn building_on_an_addition_that_seats_no_one_does_not_vouch_for_it() {
    let (mut real, thief) = (founded(4), device(ADA, true));
    let mut forged = real.clone();
    let dormant = sign(&thief, forged.state().heads(), 9, Add(vec![DEE]));
    forged.extend([dormant]).unwrap();
    let is_sound = |it: &Fact| it.signer() != Some(thief.0);
    assert_eq!(forged.doubtful(&BOB, is_sound, &[]), [], "nothing stops bob's key record");
    act(&mut real, 0, ADA, Remove(vec![DEE])).unwrap();
    let all = union(&forged, &real);
    let doubts = all.doubtful(&BOB, is_sound, &[(BOB, forged.state().heads())]);
    assert_eq!(Vec::from_iter(doubts.iter().map(|it| it.0)), [DEE]);
    assert_eq!(all.doubtful(&BOB, is_sound, &[(CYD, all.state().heads())]), []);
}

#[test]
fn an_admin_who_only_steps_down_spares_no_leaving_its_check() {
    let mut real = founded(3);
    act(&mut real, 0, ADA, Appoint(CYD)).unwrap();
    let mut forged = real.clone();
    for (by, change) in [(ADA, Demote(ADA)), (CYD, Appoint(BOB)), (CYD, Leave)] {
        act(&mut real, 0, by, change).unwrap();
    }
    forge(&mut forged, BOB, Leave);
    let leaving = forged.facts().last().unwrap().clone();
    act(&mut forged, 0, ADA, Demote(ADA)).unwrap();
    let all = union(&real, &forged);
    assert_eq!(all.state().check(&ADA, &Add(vec![DEE])), Ok(()), "she would have the post again");
    assert!(all.signers().contains(&&leaving));
    act(&mut forged, 0, CYD, Add(vec![DEE])).unwrap();
    assert!(!forged.signers().contains(&&leaving));
}

#[test]
fn a_closing_on_older_heads_spares_the_facts_that_it_names_and_no_later_one() {
    let (mut lost, mut restored, eve) = (founded(2), founded(2), account(4));
    act(&mut lost, 0, ADA, Add(vec![CYD])).unwrap();
    let last = act(&mut lost, 0, ADA, Add(vec![DEE])).unwrap();
    act(&mut lost, 0, ADA, Add(vec![eve])).unwrap();
    let closing = Closing {
        account: ADA,
        number: 1,
        signature: Default::default(),
        last_facts: vec![last.id()],
    };
    let heads = restored.state().heads().to_vec();
    restored.extend([Fact::close(root().chat(), heads, 1, 5, closing)]).unwrap();
    let all = union(&restored, &lost);
    assert_eq!((members(&all), all.state().admins()), (vec![BOB, CYD, DEE], vec![BOB]));
    assert_eq!(upsets(&all), [(eve, Kind::Added, Effect::Void)]);
}

fn close(group: &mut Group, era: u64, account: AccountId) {
    let closing = Closing { account, number: 1, signature: Default::default(), last_facts: vec![] };
    let heads = group.state().heads().to_vec();
    group.extend([Fact::close(root().chat(), heads, era, 5, closing)]).unwrap();
}

#[test]
fn a_closed_admin_gains_nothing_by_building_on_a_copy_of_its_closing() {
    let (mut real, mut planted) = (founded(3), founded(3));
    act(&mut real, 0, ADA, Remove(vec![BOB])).unwrap();
    act(&mut real, 1, ADA, Add(vec![BOB])).unwrap();
    act(&mut real, 1, ADA, Appoint(BOB)).unwrap();
    // A store that lies puts the copy into the earlier stay, where it costs Bob nothing.
    close(&mut planted, 0, BOB);
    let mut forged = union(&real, &planted);
    close(&mut real, 1, BOB);
    act(&mut forged, 2, BOB, Add(vec![BOB, DEE])).unwrap();
    assert_eq!(members(&union(&real, &forged)), [ADA, CYD]);
}

#[test]
fn a_repeated_closing_leaves_a_later_seat_and_what_was_granted_from_it() {
    let (mut lost, mut restored) = (founded(3), founded(3));
    close(&mut lost, 0, BOB);
    act(&mut lost, 0, ADA, Add(vec![BOB])).unwrap();
    act(&mut lost, 0, ADA, Appoint(BOB)).unwrap();
    act(&mut lost, 0, BOB, Add(vec![DEE])).unwrap();
    close(&mut restored, 1, BOB);
    assert_eq!(members(&union(&restored, &lost)), [ADA, CYD, BOB, DEE]);
}
