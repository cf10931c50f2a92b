use std::collections::BTreeSet;

use super::*;

fn everyday(seed: i64) -> Workload {
    let text = include_str!("../../../../workloads/everyday.toml");
    Workload {
        seed,
        churn_per_s: 5.0,
        sleeper_messages: 100,
        ..Workload::parse(text, Some(0.2)).unwrap()
    }
}

fn in_circles(seed: i64, scale: f64) -> Workload {
    let text = include_str!("../../../../workloads/tenth.toml");
    Workload { seed, churn_per_s: 5.0, ..Workload::parse(text, Some(scale)).unwrap() }
}

#[test]
fn a_circle_is_the_same_with_other_traffic_and_in_a_larger_population() {
    let full =
        Workload::parse(include_str!("../../../../workloads/two-million.toml"), None).unwrap();
    assert!(Schedule::of(&in_circles(1, 0.1).circle(7)) == Schedule::of(&full.circle(7)));
    assert!(full.circle(7).seed != full.circle(8).seed);
}

#[test]
fn parts_share_out_the_circles_and_the_sends_and_draw_apart() {
    let text = include_str!("../../../../workloads/quarter-million.toml");
    let whole =
        Workload { users: 1_500, groups: 450, ..Workload::parse(text, Some(0.05)).unwrap() };
    let parts = [0, 1, 2].map(|index| {
        let mut part = whole.clone();
        part.keep_part(index, 3).unwrap();
        Schedule::of(&part)
    });
    let seeds = |it: &Schedule| Vec::from_iter(it.circles.iter().map(|circle| circle.0));
    assert_eq!(parts.each_ref().map(seeds).concat(), seeds(&Schedule::of(&whole)));
    let sends = parts.iter().map(|it| it.messages.len()).sum::<usize>() as f64;
    assert!((sends / (whole.phases[0].rate * whole.secs()) - 1.0).abs() < 0.05, "{sends}");
    assert_eq!(BTreeSet::from_iter(parts.iter().map(|it| it.steps[0].at_us)).len(), 3);
    assert!(everyday(1).keep_part(0, 3).is_err() && whole.clone().keep_part(3, 3).is_err());
}

#[test]
fn without_turns_all_circles_take_part_and_only_online_devices_send_what_is_missed() {
    let text = include_str!("../../../../workloads/old-cursors.toml");
    let schedule = Schedule::of(&Workload::parse(text, Some(0.025)).unwrap());
    let missed = schedule.missed.clone().map(|it| schedule.messages[it as usize].device);
    let senders = Vec::from_iter(missed.map(|it| schedule.devices[it as usize]));
    assert_eq!(senders.len(), 10_000);
    assert!(senders.iter().all(|device| device.start == Start::Online));
    assert_eq!(BTreeSet::from_iter(senders.iter().map(|it| schedule.lot(it.user))).len(), 4);
    let is_missed =
        |it: &Step| matches!(it.action, Action::Send(it) if schedule.missed.contains(&it));
    assert!(!schedule.steps.iter().any(is_missed));
}

#[test]
fn circles_keep_the_rate_of_connects_and_the_number_online() {
    let workload = in_circles(1, 0.1);
    let schedule = Schedule::of(&workload);
    let at_first = schedule.devices.iter().filter(|it| it.start == Start::Online).count() as f64;
    let (mut online, mut connects) = (at_first, 0.0);
    for Step { at_us, action } in &schedule.steps {
        match action {
            Action::Connect(..) => {
                online += 1.0;
                connects += f64::from(*at_us >= schedule.phase_ends_us[0]);
            }
            Action::Disconnect(_) => online -= 1.0,
            _ => {}
        }
        assert!((0.9 * at_first..1.7 * at_first).contains(&online), "{online} of {at_first}");
    }
    let wanted = workload.reconnects_per_s * (workload.secs() - workload.phases[0].secs);
    assert!((connects / wanted - 1.0).abs() < 0.1, "{connects} connects, wanted {wanted}");
}

#[test]
fn the_seed_alone_fixes_the_schedule() {
    assert!(Schedule::of(&everyday(1)) == Schedule::of(&everyday(1)));
    assert!(Schedule::of(&everyday(1)) != Schedule::of(&everyday(2)));
}

#[test]
fn rates_and_shares_follow_the_file() {
    let workload = everyday(1);
    let schedule = Schedule::of(&workload);
    let sends =
        schedule.steps.iter().filter(|step| matches!(step.action, Action::Send(_))).count() as f64;
    let wanted: f64 = workload.phases.iter().map(|phase| phase.secs * phase.rate).sum();
    assert!((sends / wanted - 1.0).abs() < 0.03, "{sends} sends, wanted {wanted}");
    let count =
        |start| schedule.devices.iter().filter(|device| device.start == start).count() as f64;
    assert!(
        (count(Start::Online) / (count(Start::Online) + count(Start::Offline)) - 0.25).abs()
            < 0.002
    );
    assert_eq!(count(Start::Asleep), 1.0);
    let to_groups = schedule
        .messages
        .iter()
        .filter(|m| schedule.chats[m.chat as usize].kind == ChatKind::Group);
    assert!((to_groups.count() as f64 / sends - 0.2).abs() < 0.02);
    assert_eq!(
        (schedule.faults[0].from_us, schedule.faults[0].until_us),
        (150_000_000, 180_000_000)
    );
}

#[test]
fn every_step_is_possible_when_it_falls_due() {
    for workload in (0..5).map(everyday).chain([in_circles(0, 0.01)]) {
        let schedule = Schedule::of(&workload);
        let starting = |keep: fn(Start) -> bool| -> BTreeSet<DeviceNo> {
            (0..)
                .zip(&schedule.devices)
                .filter(|(_, device)| keep(device.start))
                .map(|(no, _)| no)
                .collect()
        };
        let (mut online, mut members) =
            (starting(|s| s == Start::Online), starting(|s| s != Start::Later));
        let mut rosters: Vec<_> = schedule.chats.iter().map(|chat| chat.users.clone()).collect();
        let mut kinds = BTreeSet::new();
        for Step { action, .. } in &schedule.steps {
            let user = schedule.actor(action);
            let operation = match action {
                Action::Operate(_, operation) => operation,
                Action::Send(message) => {
                    let Message { device, chat, .. } = schedule.messages[*message as usize];
                    assert!(online.contains(&device) && rosters[chat as usize].contains(&user));
                    continue;
                }
                Action::Connect(device, _) => {
                    assert!(members.contains(device) && online.insert(*device));
                    continue;
                }
                Action::Disconnect(device) | Action::CutOff(device) => {
                    assert!(online.remove(device));
                    continue;
                }
            };
            kinds.insert(operation.kind());
            match &**operation {
                Operation::Race(add, remove) => {
                    assert!(
                        add.by.len() == 2
                            && !add.by.contains(&remove.by)
                            && !add.by.contains(&remove.target)
                    );
                }
                Operation::Invite { chat, joiner, .. } => {
                    assert!(
                        rosters[*chat as usize][0] == user
                            && !rosters[*chat as usize].contains(joiner)
                    );
                    rosters[*chat as usize].push(*joiner);
                }
                Operation::Leave { chat, .. } => {
                    assert_ne!(rosters[*chat as usize][0], user, "an admin leaves");
                    rosters[*chat as usize].retain(|&member| member != user);
                }
                _ => {}
            }
            let (new, gone) = operation.devices();
            assert!(gone.iter().all(|device| members.remove(device)));
            online.retain(|device| !gone.contains(device));
            online.extend(new);
            members.extend(new);
            let owned = members
                .iter()
                .filter(|&&device| schedule.devices[device as usize].user == user)
                .count();
            assert!((1..=12).contains(&owned));
        }
        assert_eq!(kinds.len(), 6);
    }
}

#[test]
fn a_lone_user_skips_what_it_cannot_do() {
    let schedule = Schedule::of(&Workload { users: 1, hot_size: 0, ..everyday(3) });
    assert!(schedule.skipped > 0 && schedule.backlogs.is_empty());
}

/// The live and total deliveries for each send that the schedule asks for in its second phase.
fn deliveries_per_send(schedule: &Schedule) -> (f64, f64) {
    let mut owned = vec![Vec::new(); schedule.users as usize];
    (0..).zip(&schedule.devices).for_each(|(no, it): (usize, _)| owned[it.user as usize].push(no));
    let mut is_online: Vec<_> =
        schedule.devices.iter().map(|it| it.start == Start::Online).collect();
    let (mut missed, during) = (vec![0.0; is_online.len()], &schedule.phase_ends_us[..2]);
    let (mut sends, mut live, mut caught_up) = (0.0, 0.0, 0.0);
    for Step { at_us, action } in schedule.steps.iter().take_while(|it| it.at_us < during[1]) {
        let counts = f64::from(*at_us >= during[0]);
        match *action {
            Action::Send(message) => {
                let Message { device, chat, .. } = schedule.messages[message as usize];
                sends += counts;
                let users = schedule.chats[chat as usize].users.iter();
                for &other in users.flat_map(|&user| &owned[user as usize]) {
                    match is_online[other] {
                        true => live += counts * f64::from(other != device as usize),
                        false => missed[other] += 1.0,
                    }
                }
            }
            Action::Connect(device, _) => {
                is_online[device as usize] = true;
                caught_up += counts * std::mem::take(&mut missed[device as usize]);
            }
            Action::Disconnect(device) => is_online[device as usize] = false,
            _ => {}
        }
    }
    (live / sends, (live + caught_up) / sends)
}

#[test]
fn the_large_workloads_keep_the_targets_deliveries() {
    let tenth = include_str!("../../../../workloads/tenth.toml");
    for text in [tenth, include_str!("../../../../workloads/two-million.toml")] {
        let mut workload = Workload::parse(text, None).unwrap();
        workload.phases.truncate(2);
        let schedule = Schedule::of(&workload);
        let (live, total) = deliveries_per_send(&schedule);
        assert!((4.1..4.7).contains(&live) && (18.0..21.5).contains(&total), "{live}, {total}");
    }
}
