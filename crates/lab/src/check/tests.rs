use super::*;
use crate::record::{Arrival, Comparison, Membership, Run, Span, Stay};
use crate::versus::{Case, Outcome};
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
        seq: 0,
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
        outages: Vec::new(),
        device,
        user,
        stays: vec![Stay {
            arrival: Arrival::Setup,
            from_us: -NEVER,
            until_us: None,
            current_us: None,
        }],
        removal: None,
        shows: shown.iter().copied().map(show).collect(),
        evidence: Vec::new(),
    };
    let join = |chat, user, span: Span| Membership {
        chat,
        user,
        joins: true,
        due_us: span.begun_us,
        is_retried: false,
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
            ..Comparison::default()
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
    assert_eq!(found(|r| r.comparisons[0].amiss.push("a fact is lacking".into())), [Diverged]);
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
fn a_restore_may_lose_the_last_two_seconds_and_no_more() {
    let lose_the_last = |later_us: Micros| {
        found(|r| {
            let last = r.devices[1].shows.pop().unwrap().message;
            let saved_us = r.sends.iter().find(|send| send.message == last).unwrap().saved_us;
            r.run.losses_us = vec![saved_us.unwrap() + later_us];
        })
    };
    assert_eq!(lose_the_last(1_900 * MS), []);
    assert_eq!(lose_the_last(2_100 * MS), [Violation::Missing]);
    assert_eq!(lose_the_last(-SECOND_US), [Violation::Missing]);
}

#[test]
fn a_message_that_outlasted_a_restore_is_owed_to_all() {
    let another_shows_it_after = |later_us: Micros, was_connected: bool| {
        found(|r| {
            let last = r.devices[1].shows.pop().unwrap().message;
            let loss_us =
                r.sends.iter().find(|send| send.message == last).unwrap().saved_us.unwrap();
            let mut shows = r.devices.iter_mut().flat_map(|device| &mut device.shows);
            shows.find(|show| show.message == last).unwrap().at_us = loss_us + later_us;
            r.run.losses_us = vec![loss_us];
            let stay = crate::record::Stay {
                current_us: None,
                arrival: crate::record::Arrival::Swap,
                from_us: 0,
                until_us: None,
            };
            r.devices.iter_mut().for_each(|it| it.stays = vec![stay; usize::from(was_connected)]);
        })
    };
    assert_eq!(another_shows_it_after(SECOND_US, false), []);
    assert_eq!(another_shows_it_after(3 * SECOND_US, true), []);
    assert_eq!(another_shows_it_after(3 * SECOND_US, false), [Violation::Missing]);
}

#[test]
fn a_refused_offer_may_have_been_shown_only_if_a_restore_lost_it() {
    let shown_before_the_loss = |earlier_us: Micros| {
        found(|r| {
            let Send { message, begun_us, .. } = r.sends[0];
            let loss_us = begun_us - MS;
            (r.sends[0].handed_us, r.sends[0].refusals) = (loss_us - 5 * SECOND_US, 1);
            let shows = r.devices.iter_mut().flat_map(|device| &mut device.shows);
            shows.filter(|show| show.message == message).for_each(|show| show.offer = 1);
            r.devices[1].stays.clear();
            r.devices[1].shows.insert(0, Show { at_us: loss_us - earlier_us, ..show(message) });
            r.run.losses_us = vec![loss_us];
        })
    };
    assert_eq!(shown_before_the_loss(SECOND_US), []);
    assert_eq!(shown_before_the_loss(3 * SECOND_US), [Violation::Unsent]);
    assert_eq!(shown_before_the_loss(-3 * SECOND_US), [Violation::Unsent]);
}

#[test]
fn a_leaver_is_owed_nothing_later() {
    let leave = |r: &mut Record| {
        r.memberships.push(Membership {
            chat: 1,
            user: 1,
            joins: false,
            due_us: 4 * SECOND_US,
            is_retried: false,
            span: span(4, 5),
        });
    };
    assert_eq!(found(leave), [Violation::Outsider]);
}

/// What is found if user 2 makes these changes in conversation 1, which fell due in this order.
/// Each is `(joins, is_retried, span)`. Its device shows message 6, or does not.
fn after_changes(changes: &[(bool, bool, Span)], shows: bool) -> Vec<Violation> {
    found(|r| {
        let first = r.memberships.pop().unwrap();
        for (due_us, &(joins, is_retried, span)) in (0..).zip(changes) {
            r.memberships.push(Membership { joins, due_us, is_retried, span, ..first });
        }
        r.devices[3].shows.retain(|_| shows);
    })
}

#[test]
fn a_change_that_is_tried_again_may_undo_one_that_fell_due_after_it() {
    let [outer, inner] = [(3_100, 5_000), (4_000, 4_500)]
        .map(|(from, to)| Span { begun_us: from * MS, confirmed_us: Some(to * MS) });
    // The first try was saved unanswered, the user left, and the second try added it again.
    for shows in [false, true] {
        assert_eq!(after_changes(&[(true, true, outer), (false, false, inner)], shows), []);
    }
    let tried_once = [(true, false, outer), (false, false, inner)];
    assert_eq!(after_changes(&tried_once, true), [Violation::Outsider]);
    let ended_first = [(true, true, span(3, 4)), (false, true, span(5, 5))];
    assert_eq!(after_changes(&ended_first, true), [Violation::Outsider]);
    // A join that fell due after a leaving, but was over before that began.
    let early = [(true, false, span(3, 4)), (false, false, span(5, 5)), (true, true, span(3, 4))];
    assert_eq!(after_changes(&early, false), []);
    assert_eq!(after_changes(&early, true), [Violation::Outsider]);
}

#[test]
fn every_report_gives_a_violations_kind_and_evidence() {
    let mut record = clean();
    record.run.phase_ends_us = vec![SECOND_US, 100 * SECOND_US];
    record.comparisons[0].amiss.push("a fact is lacking".into());
    let outcome = Outcome::of("Lanternpost", Case::FlatOut, &record);
    for printed in [
        outcome.to_string(),
        outcome.report.to_string(),
        serde_json::to_string(&outcome).unwrap(),
        serde_json::to_string(&outcome.report).unwrap(),
    ] {
        let has_kind = printed.to_lowercase().contains("diverged");
        assert!(has_kind && printed.contains("a fact is lacking"), "{printed}");
    }
}
