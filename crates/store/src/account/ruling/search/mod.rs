//! Plays every story of an owner and one thief against the rules of a dispute.
//!
//! The thief's moves and the passing of time have no bound. Only the owner's own changes, outages and
//! restores have a budget.

mod account;
mod story;

use std::collections::{HashSet, VecDeque};
use std::thread;

use lanternpost_crypto::Hash;
use lanternpost_identity::Policy;

use self::account::{Account, Intent, NEW, Set};
use self::story::{Budget, Flaw, Move, Story};
use super::Rules;

const DEFAULT: Policy = Policy { grant: 2, revoke: 1 };
const STRICT: Policy = Policy { grant: 2, revoke: 2 };

/// A shortest story that ends in a flaw which `is_sought`.
fn search(start: Story, is_sought: impl Fn(Flaw) -> bool) -> Option<(Flaw, Vec<Move>)> {
    let (mut seen, mut open) = (HashSet::new(), VecDeque::from([(start, Vec::new())]));
    while let Some((story, moves)) = open.pop_front() {
        for step in story.moves() {
            let moves = || [&moves[..], &[step]].concat();
            match story.after(step) {
                Err(flaw) if is_sought(flaw) => return Some((flaw, moves())),
                Ok(next) if !next.is_over() && seen.insert(Hash::of("state", &[&next.key()]).0) => {
                    open.push_back((next, moves()));
                }
                _ => {}
            }
        }
    }
    println!("{} states", seen.len());
    None
}

fn assert_sound(devices: u8, lost: Set, budget: Budget) {
    for policy in [DEFAULT, STRICT] {
        let case = format!("{devices} devices, {lost:#b} lost, {budget:?}, {policy:?}");
        let start = Story::new(Account::new(devices, policy, Rules::V5), lost, budget);
        assert_eq!(search(start, |_| true), None, "{case}");
        println!("sound: {case}");
    }
}

fn changes(changes: u8) -> Budget {
    Budget { changes, ..Budget::default() }
}

fn with_faults(changes: u8) -> Budget {
    Budget { changes, outages: 1, restores: 1 }
}

#[test]
fn a_thief_gets_round_no_rule_among_two_or_three_devices() {
    assert_sound(2, 0, changes(2));
    assert_sound(3, 0, changes(1));
    assert_sound(3, 0, with_faults(0));
}

#[test]
fn a_thief_gets_round_no_rule_among_four_devices() {
    assert_sound(4, 0, changes(0));
}

#[test]
fn a_thief_gets_round_no_rule_among_five_devices_of_which_one_is_lost() {
    assert_sound(5, 1 << 4, changes(0));
}

#[test]
fn a_thief_gets_round_no_rule_by_completing_an_abandoned_link() {
    assert_sound(3, 1 << NEW, changes(1));
}

#[test]
fn a_thief_gains_nothing_by_an_abandoned_link_that_it_did_not_approve() {
    for policy in [DEFAULT, STRICT] {
        let mut account = Account::new(3, policy, Rules::V5);
        account.ask(1, Intent::Link);
        account.sign(2, 0);
        assert_eq!(account.approvers, 0b110);
        assert_eq!(search(Story::new(account, 1 << NEW, changes(0)), |_| true), None);
    }
}

#[test]
#[ignore = "takes minutes"]
fn a_thief_gets_round_no_rule_in_longer_stories() {
    let cases = [
        (2, 0, with_faults(2)),
        (3, 0, changes(2)),
        (3, 1 << NEW, changes(2)),
        (4, 0, changes(1)),
        (3, 0, with_faults(1)),
        (4, 0, with_faults(0)),
        (5, 0, changes(0)),
    ];
    thread::scope(|scope| {
        for (devices, lost, budget) in cases {
            scope.spawn(move || assert_sound(devices, lost, budget));
        }
    });
}

#[test]
fn the_search_finds_each_way_round_the_rules_of_version_4_and_version_5_closes_it() {
    let find = |devices, policy, budget, flaw| {
        let start = |rules| Story::new(Account::new(devices, policy, rules), 0, budget);
        let (_, moves) = search(start(Rules::V4), |it| it == flaw).expect("version 4 has the flaw");
        println!("{flaw:?}: {moves:?}");
        let mut story = start(Rules::V5);
        for &step in &moves {
            if story.is_over() || !story.moves().contains(&step) {
                break;
            }
            story = story.after(step).expect("version 5 does not");
        }
        moves
    };
    let by_proposal = find(3, DEFAULT, changes(1), Flaw::OwnerLoses);
    assert!(by_proposal.iter().any(|it| matches!(it, Move::Sign(..))));
    let by_retired_device = find(4, DEFAULT, changes(1), Flaw::OwnerLoses);
    assert!(matches!(by_retired_device[..2], [Move::Ask(_, Intent::Remove(_)), Move::Steal]));
    let by_outage = find(3, DEFAULT, Budget { outages: 1, ..changes(0) }, Flaw::OwnerLoses);
    assert!(by_outage.contains(&Move::Outage));
    find(3, DEFAULT, changes(0), Flaw::AnswerIsOverridden);
    find(3, DEFAULT, changes(1), Flaw::BarredDeviceDeclines);
    find(3, STRICT, changes(3), Flaw::RemovalOversteps);
}

#[test]
fn a_bar_late_in_a_dispute_gets_its_whole_wait_even_if_it_is_lifted_and_set_again() {
    const HOUR_MS: u64 = 3_600_000;
    for spared in [0, 0b100] {
        let members = [Rules::V4, Rules::V5].map(|rules| {
            let mut account = Account::new(3, DEFAULT, rules);
            account.ask(0, Intent::Remove(0b010));
            account.serve(68 * HOUR_MS);
            account.ask(0, Intent::Remove(0b100));
            account.serve(6 * HOUR_MS);
            account.spare(0, spared);
            account.ask(0, Intent::Remove(0b100));
            account.members
        });
        assert_eq!(members, [0b001, 0b101]);
    }
}

#[test]
fn a_thief_who_helps_a_new_device_to_remove_its_approver_is_not_left_in_sole_charge() {
    let mut account = Account::new(2, DEFAULT, Rules::V5);
    account.restore();
    account.ask(1, Intent::Link);
    [NEW, 0].into_iter().for_each(|device| account.ask(device, Intent::Remove(0b10)));
    account.ask(0, Intent::Remove(1 << NEW));
    assert_eq!(account.members, 1 | 1 << NEW);
}
