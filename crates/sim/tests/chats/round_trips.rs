//! Catching up takes round trips in proportion to its bytes, however the sends overlapped (P4).

use std::cell::Cell;
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;

use lanternpost_client::{Command, Direction, Space, Storage};

use super::*;

const ROUND_TRIP_MS: u64 = 300;

/// Ada's groups with all `N` people, of whom the last then goes away, and far.
fn groups<const N: usize>(seed: u64, count: usize) -> (World, [Who; N], Vec<String>) {
    let (mut world, devices) = people::<N>(seed);
    let titles = Vec::from_iter((0..count).map(|number| format!("g{number}")));
    for title in &titles {
        world.create_group(devices[0], title, &NAMES[1..N]);
        world.say(devices[0], title, "hello");
    }
    devices.iter().for_each(|&who| world.sync(who));
    world.stop(devices[N - 1]);
    world.set_round_trip(devices[N - 1], ROUND_TRIP_MS);
    world.timeout_ms = 60_000;
    (world, devices, titles)
}

/// A distant `sender` writes a line to each group every 20 ms, so that many are on their way at once.
fn overlap(world: &mut World, sender: Who, titles: &[String], lines: usize) {
    world.set_round_trip(sender, ROUND_TRIP_MS);
    let mut sends = Vec::new();
    for line in numbered(lines) {
        sends.extend(titles.iter().map(|title| world.start_send(sender, title, &line)));
        world.run_for(20);
    }
    for send in sends {
        assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    }
}

/// Counts the calls of `reader` that ask where one conversation ends.
fn count_opens(world: &mut World, reader: Who) -> Rc<Cell<usize>> {
    let opens = Rc::new(Cell::new(0));
    let counted = opens.clone();
    world.filter(move |who, frame| {
        let is_open = matches!(frame, Frame::Down(_, Some(Request::Open(_))));
        counted.set(counted.get() + usize::from(who == reader && is_open));
        Verdict::Pass
    });
    opens
}

/// How many round trips `reader` takes from its start until it is current.
fn catch_up(world: &mut World, reader: Who) -> u64 {
    let began_ms = world.now_ms();
    world.restart(reader);
    world.sync(reader);
    (world.now_ms() - began_ms) / ROUND_TRIP_MS
}

#[test]
fn overlapping_sends_take_no_more_round_trips_than_sends_in_turn() {
    let [in_turn, overlapping] = [1, 20].map(|at_once| {
        let (mut world, [ada, bob], titles) = groups(1, 20);
        titles.chunks(at_once).for_each(|some| overlap(&mut world, ada, some, 100));
        let opens = count_opens(&mut world, bob);
        let round_trips = catch_up(&mut world, bob);
        assert_eq!((world.shown(bob).len(), opens.get()), (20 + 2_000, 0));
        round_trips
    });
    assert!(in_turn <= 12 && overlapping <= in_turn + 1, "{in_turn} and {overlapping}");
}

#[test]
fn a_reader_that_is_killed_every_few_round_trips_keeps_what_it_has_achieved() {
    let (mut world, [ada, bob], titles) = groups(2, 20);
    overlap(&mut world, ada, &titles, 100);
    let mut counts = Vec::new();
    for _ in 0..8 {
        world.restart(bob);
        world.run_for(5 * ROUND_TRIP_MS);
        counts.push(world.shown(bob).len());
    }
    assert!(counts[0] < 20 + 2_000, "no run was cut short");
    assert_eq!(counts.last(), Some(&(20 + 2_000)), "{counts:?}");
    assert!(world.call(bob, Command::Sync).is_ok());
}

#[test]
fn one_sync_cures_a_home_that_was_left_behind_with_no_hashes_of_what_it_had_accepted() {
    const ACCEPTED_HASHES: u8 = 118;
    let (mut world, [ada, bob], titles) = groups(2, 20);
    world.restart(bob);
    world.sync(bob);
    world.after(1_300, move |world| world.crash(bob));
    overlap(&mut world, ada, &titles, 100);
    // It hears where the conversations end, and gets no further.
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Read(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.run_for(6 * ROUND_TRIP_MS);
    world.crash(bob);
    assert!((500..1_500).contains(&world.shown(bob).len()), "{}", world.shown(bob).len());
    let storage = world.storage(bob);
    let table = (Included(&[ACCEPTED_HASHES][..]), Excluded(&[ACCEPTED_HASHES + 1][..]));
    let rows = storage.scan(Space::Cache, table, Direction::Forward, usize::MAX).unwrap();
    assert!(!rows.is_empty());
    storage.commit(Space::Cache, rows.into_iter().map(|(key, _)| (key, None)).collect()).unwrap();

    let opens = count_opens(&mut world, bob);
    let round_trips = catch_up(&mut world, bob);
    assert_eq!((world.shown(bob).len(), opens.get()), (20 + 2_000, 0));
    assert!(round_trips <= 12, "{round_trips}");
}

#[test]
fn what_others_write_in_a_busy_group_makes_no_hint_cost_a_call() {
    let (mut world, [ada, bob, cyd], titles) = groups(3, 2);
    world.restart(cyd);
    world.sync(cyd);
    let opens = count_opens(&mut world, cyd);
    world.say(ada, &titles[0], "first");
    on_hold_until_others_have_written(&mut world, [ada, bob], &titles);
    world.run_for(ROUND_TRIP_MS / 2 + 20);
    assert_eq!((world.shown(cyd).last().map(String::as_str), opens.get()), (Some("late"), 0));
}

/// Ada begins a message in the second group, which is saved only after another of hers in the first, and
/// many of bob's.
fn on_hold_until_others_have_written(world: &mut World, [ada, bob]: [Who; 2], titles: &[String]) {
    world.set_round_trip(ada, ROUND_TRIP_MS);
    let second = world.start_send(ada, &titles[0], "second");
    world.run_for(100);
    let late = world.start_send(ada, &titles[1], "late");
    world.run_for(60);
    say_all(world, bob, &titles[0], &numbered(40));
    world.finish_send(second);
    world.finish_send(late);
}

#[test]
fn a_new_device_fetches_the_secrets_of_a_long_journal_many_pages_at_once() {
    let (mut world, [ada]) = people(4);
    let mut devices = vec![ada];
    (0..7).for_each(|_| devices.push(world.link(&devices)));
    devices[2..].iter().for_each(|&who| world.stop(who));
    for _ in 0..200 {
        world.skip(2_000);
        world.change(&[ada], Command::Rotate);
    }
    let (new, code) = world.offer("ada");
    world.stop(new);
    world.change(&devices[..2], Command::Approve { code });
    let pages = Rc::new(Cell::new(0));
    let counted = pages.clone();
    world.filter(move |who, frame| {
        let is_page = matches!(frame, Frame::Down(_, Some(Request::Secrets(_))));
        counted.set(counted.get() + u64::from(who == new && is_page));
        Verdict::Pass
    });
    world.set_round_trip(new, ROUND_TRIP_MS);
    world.restart(new);
    assert!(world.run_until(30_000, |_| pages.get() > 0));
    let began_ms = world.now_ms();
    world.call(new, Command::Joined).expect("it is in");
    let round_trips = (world.now_ms() - began_ms) / ROUND_TRIP_MS;
    assert!(pages.get() >= 8 && round_trips <= 5, "{pages:?} pages in {round_trips} round trips");
}

/// A later page opens the epoch before it by a link, though that epoch's own links have yet to come.
#[test]
fn a_new_device_reads_its_oldest_notes_wherever_pages_of_secrets_are_cut() {
    for cut in 9..16 {
        let (mut world, [ada]) = people(4);
        world.say(ada, "@ada", "a note");
        // A chat that is still active would get a new key, which links to its earlier ones.
        world.skip(15 * 24 * 60 * 60 * 1000);
        for _ in 0..18 {
            world.skip(2_000);
            world.change(&[ada], Command::Rotate);
        }
        let (new, code) = world.offer("ada");
        world.stop(new);
        world.change(&[ada], Command::Approve { code });
        let mut epochs = Vec::new();
        world.filter(move |who, frame| {
            if let Frame::Down(FromNode::Answer { result: Ok(Answer::Secrets(page)), .. }, _) =
                frame
                && who == new
            {
                if epochs.is_empty() {
                    epochs.extend(page.iter().map(|(epoch, _)| *epoch));
                }
                // A page has room for its first epoch, and ends after a large one.
                let large = [7, cut, cut + 1].map(|at| epochs[at]);
                let last = page.iter().position(|(epoch, _)| large.contains(epoch));
                page.truncate(last.map_or(usize::MAX, |at| at + 1));
            }
            Verdict::Pass
        });
        world.restart(new);
        world.call(new, Command::Joined).expect("it is in");
        assert_eq!(world.texts(new, "@ada"), ["a note"], "cut after epoch {cut}");
    }
}

#[test]
fn approving_a_link_takes_three_round_trips_and_signing_it_eight() {
    let (mut world, [ada, _]) = people(5);
    let second = world.link(&[ada]);
    // With three members, a link takes two signers.
    world.link(&[ada, second]);
    world.say(ada, "@bob", "hello");
    world.run_for(5_000);
    let (_, code) = world.offer("ada");
    let mut command = Command::Approve { code };
    let round_trips = [ada, second].map(|who| {
        world.set_round_trip(who, ROUND_TRIP_MS);
        let began_ms = world.now_ms();
        let status = world.change(&[who], command.clone());
        let took_ms = world.now_ms() - began_ms;
        if let lanternpost_client::ChangeStatus::Pending(proposal) = status {
            command = Command::Sign(proposal);
        }
        world.run_for(5_000);
        took_ms / ROUND_TRIP_MS
    });
    // The last of each asks whether the change is backed up.
    assert_eq!(round_trips, [3, 8]);
}
