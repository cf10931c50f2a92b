use super::*;
use crate::record::{Arrival, Comparison, Membership, Run, Span, Stay};
use crate::{MessageNo, NEVER, SECOND_US};

const MS: Micros = 1_000;

fn span(begun_s: Micros, confirmed_s: Micros) -> Span {
    Span { begun_us: begun_s * SECOND_US, confirmed_us: Some(confirmed_s * SECOND_US) }
}

/// Message `n` falls due at second `n`, and is saved 5 ms later.
fn send(message: MessageNo, device: DeviceNo, chat: ChatNo) -> Send {
    let due_us = Micros::from(message) * SECOND_US;
    let saved_us = Some(due_us + 5 * MS);
    Send {
        message,
        device,
        chat,
        hot: false,
        due_us,
        handed_us: due_us,
        begun_us: due_us,
        refusals: 0,
        saved_us,
    }
}

fn show(message: MessageNo) -> Show {
    Show {
        message,
        offer: 0,
        history: false,
        intact: true,
        at_us: Micros::from(message) * SECOND_US + 8 * MS,
    }
}

/// User 0 has device 0, which sends. User 1 has device 1, and device 2 until it is removed at 4 to 5 s; that then
/// tries message 7. User 2 has device 3, and joins conversation 1 at 4 to 5 s. Users 0 and 1 are in both.
pub(crate) fn clean() -> Record {
    let device = |device, user, shown: &[MessageNo]| Device {
        device,
        user,
        stays: vec![Stay { arrival: Arrival::Setup, from_us: -NEVER, until_us: None }],
        removal: None,
        shows: shown.iter().copied().map(show).collect(),
    };
    let join = |chat, user, span: Span| Membership {
        chat,
        user,
        joins: true,
        due_us: span.begun_us,
        span,
    };
    let mut removed = Device { removal: Some(span(4, 5)), ..device(2, 1, &[1, 2, 3]) };
    removed.stays[0].until_us = Some(4 * SECOND_US);
    let founders =
        [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(chat, user)| join(chat, user, Span::SETUP));
    let forbidden = Send { saved_us: None, refusals: 1, ..send(7, 2, 0) };
    Record {
        run: Run { phase_ends_us: vec![SECOND_US / 2, 20 * SECOND_US], ..Run::default() },
        memberships: founders.into_iter().chain([join(1, 2, span(4, 5))]).collect(),
        sends: vec![send(1, 0, 0), send(2, 0, 0), send(3, 0, 1), send(6, 0, 1), forbidden],
        devices: vec![device(0, 0, &[]), device(1, 1, &[1, 2, 3, 6]), removed, device(3, 2, &[6])],
        comparisons: vec![Comparison {
            user: 1,
            at_us: 0,
            states: vec![(1, Some("a".into())), (2, Some("a".into()))],
        }],
        ..Record::default()
    }
}

fn found(plant: impl FnOnce(&mut Record)) -> Vec<Violation> {
    let mut record = clean();
    plant(&mut record);
    check(&record).0.into_keys().collect()
}

#[test]
fn a_clean_record_passes_and_survives_its_file() {
    assert_eq!(found(|_| {}), []);
    let mut file = Vec::new();
    clean().write_lines(&mut file).unwrap();
    assert_eq!(Record::read_lines(file.as_slice()).unwrap(), clean());
}

#[test]
fn each_planted_violation_is_caught() {
    use Violation::*;
    assert_eq!(found(|r| r.devices[1].shows.truncate(3)), [Missing]);
    assert_eq!(found(|r| r.devices[3].shows.clear()), [Missing]);
    assert_eq!(found(|r| r.devices[1].shows[0].intact = false), [Unreadable]);
    assert_eq!(found(|r| r.devices[1].shows.push(show(6))), [Duplicate]);
    assert_eq!(found(|r| r.devices[1].shows.swap(0, 1)), [OutOfOrder]);
    assert_eq!(found(|r| r.devices[1].shows.swap(1, 2)), [OutOfOrder]);
    assert_eq!(found(|r| r.devices[2].shows.push(show(6))), [RemovedRead]);
    assert_eq!(found(|r| r.devices[0].shows.push(show(7))), [RemovedSent]);
    assert_eq!(found(|r| r.sends[4].saved_us = Some(8 * SECOND_US)), [RemovedSent]);
    assert_eq!(found(|r| r.devices[1].shows.push(show(99))), [Unsent]);
    assert_eq!(found(|r| r.sends[0].refusals = 1), [Unsent]);
    assert_eq!(found(|r| r.devices[3].shows.insert(0, show(3))), [Outsider]);
    assert_eq!(found(|r| r.devices[3].shows.insert(0, show(1))), [Outsider]);
    assert_eq!(found(|r| r.comparisons[0].states[1].1 = Some("b".into())), [Diverged]);
    assert_eq!(found(|r| r.comparisons[0].states = vec![(1, None)]), [Diverged]);
}

#[test]
fn sends_that_overlap_may_cross_between_conversations_only() {
    let overlap = |r: &mut Record, first: usize| {
        r.sends[first].saved_us = Some(r.sends[first + 1].begun_us + MS);
        r.devices[1].shows.swap(first, first + 1);
    };
    assert_eq!(found(|r| overlap(r, 1)), []);
    assert_eq!(found(|r| overlap(r, 0)), [Violation::OutOfOrder]);
}

#[test]
fn a_message_that_crosses_a_join_reaches_all_of_a_users_devices_or_none() {
    let crossing = |r: &mut Record| {
        r.memberships[4].span = span(2, 4);
        r.devices.push(Device { device: 4, ..r.devices[3].clone() });
    };
    assert_eq!(found(crossing), []);
    let split = |r: &mut Record| {
        crossing(r);
        r.devices[3].shows.insert(0, show(3));
    };
    assert_eq!(found(split), [Violation::Missing]);
}

#[test]
fn a_leaver_is_owed_nothing_later() {
    let leave = |r: &mut Record| {
        r.memberships.push(Membership {
            chat: 1,
            user: 1,
            joins: false,
            due_us: 4 * SECOND_US,
            span: span(4, 5),
        });
    };
    assert_eq!(found(leave), [Violation::Outsider]);
}
