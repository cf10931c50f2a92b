use super::*;
use crate::check::tests::clean;
use crate::record::{Fault, Stay};
use crate::workload::EventKind;

fn report(change: impl FnOnce(&mut Record)) -> Report {
    let mut record = clean();
    change(&mut record);
    Report::of(&record)
}

#[test]
fn delivery_ends_with_the_last_of_the_audience() {
    let plain = report(|_| {});
    assert!(plain.is_clean() && !plain.void);
    assert_eq!(
        (plain.phases[1].due, plain.phases[1].delivery.p50_ms, plain.worst_window_p99_ms),
        (4, 8.0, 8.0)
    );
    assert_eq!(report(|r| r.devices[3].shows[0].at_us += 100_000).worst_window_p99_ms, 108.0);
}

#[test]
fn a_device_that_leaves_first_counts_with_its_leaving() {
    assert_eq!(report(|r| r.devices[2].shows.truncate(2)).worst_window_p99_ms, 1_000.0);
}

#[test]
fn a_message_never_shown_or_never_saved_is_infinite() {
    assert_eq!(report(|r| r.devices[3].shows.clear()).worst_window_p99_ms, f64::INFINITY);
    let unsaved = report(|r| r.sends[0].saved_us = None);
    assert_eq!((unsaved.unfinished, unsaved.worst_window_p99_ms), (1, f64::INFINITY));
}

#[test]
fn a_device_just_arrived_is_catching_up_and_in_no_audience() {
    let report = report(|r| {
        r.devices[1].stays = vec![Stay {
            arrival: Arrival::Swap,
            from_us: 2_500_000,
            until_us: None,
            current_us: None,
        }];
        r.devices[1].shows.iter_mut().for_each(|show| show.at_us += SECOND_US);
    });
    assert_eq!((report.catch_up[&Arrival::Swap].max_ms, report.worst_window_p99_ms), (508.0, 8.0));
}

#[test]
fn refusals_are_given_by_reason_for_all_generators_commonest_first() {
    let report = report(|r| {
        r.run.refusals = [("busy".into(), 2), ("slow".into(), 1)].into();
        let mut other = Record::default();
        other.run.refusals = [("slow".into(), 4)].into();
        r.merge(other);
    });
    let text = report.to_string();
    assert!(text.contains("refused 5 times: slow\nrefused 2 times: busy\n"), "{text}");
}

#[test]
fn a_lagging_generator_voids_the_run() {
    assert!(report(|r| r.sends[1].handed_us += 10_001).void);
}

#[test]
fn the_slowest_message_is_named_first() {
    let slowest = report(|r| r.devices[3].shows[0].at_us += 100_000).slowest;
    assert_eq!((slowest[0].message, slowest[0].saved_ms, slowest[0].shown_ms), (6, 5.0, 108.0));
}

#[test]
fn a_sender_just_arrived_is_no_bystander() {
    assert_eq!(report(|_| {}).phases[1].bystanders.count, 4);
    let storm =
        Stay { arrival: Arrival::Storm, from_us: 3 * SECOND_US, until_us: None, current_us: None };
    let report = report(|r| r.devices.iter_mut().for_each(|device| device.stays = vec![storm]));
    assert_eq!((report.phases[1].delivery.count, report.phases[1].bystanders.count), (4, 0));
    let saved: usize = report.phases.iter().map(|phase| phase.saved).sum();
    assert_eq!(report.timeline.saved.iter().sum::<u32>() as usize, saved);
}

#[test]
fn a_fault_answers_for_its_own_span_and_its_aftermath() {
    let pause = |from_s, until_s| Fault {
        kind: EventKind::Pause,
        on: Default::default(),
        nodes: vec![0],
        from_us: from_s * SECOND_US,
        until_us: until_s * SECOND_US,
    };
    let report = report(|r| {
        r.faults = vec![pause(1, 4), pause(5, 6)];
        r.devices[1].shows[0].at_us += 500_000;
        r.devices[1].shows[2].at_us += 100_000;
        r.devices[3].shows[0].at_us += 900_000;
    });
    let figures = |cost: &Cost| (cost.after_onset.p99_ms, cost.slowest[0].shown_ms);
    assert_eq!(Vec::from_iter(report.faults.iter().map(figures)), [(108.0, 508.0), (0.0, 908.0)]);
}

#[test]
fn a_delivery_is_live_if_its_device_was_online_from_when_it_fell_due() {
    let per_send = |report: Report| {
        (report.phases[1].live_deliveries_per_send, report.phases[1].deliveries_per_send)
    };
    assert_eq!(per_send(report(|_| {})), (2.0, 2.0));
    let late = report(|r| {
        r.devices[1].stays = vec![Stay {
            arrival: Arrival::Swap,
            from_us: 2_500_000,
            until_us: None,
            current_us: None,
        }];
        r.devices[1].shows.iter_mut().for_each(|show| show.at_us += 2 * SECOND_US);
    });
    assert_eq!(per_send(late), (1.5, 2.0));
}

#[test]
fn lag_counts_against_the_phase_in_which_the_send_fell_due() {
    let report = report(|r| r.sends[1].handed_us = r.sends[1].due_us + 30_000);
    let lags = Vec::from_iter(report.phases.iter().map(|phase| phase.generator_lag.p99_ms));
    assert_eq!(lags, [0.0, 30.0]);
}

#[test]
fn a_return_is_timed_even_if_the_device_had_missed_nothing() {
    let report = report(|r| {
        let mut device = Device { device: 99, user: 99, ..Device::default() };
        device.arrive(Arrival::Storm, 2_500_000);
        device.end_catch_up(2_540_000);
        device.end_catch_up(2_900_000);
        r.devices.push(device);
    });
    assert!(!report.catch_up.contains_key(&Arrival::Storm));
    assert_eq!(report.until_current[&Arrival::Storm].max_ms, 40.0);
}
