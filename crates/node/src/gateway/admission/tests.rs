use super::*;

const SLEEPER: Reader = Reader { conn: 1, is_short: false };
const OTHER: Reader = Reader { conn: 2, is_short: false };
const LARGE: usize = 600_000;

type Tested = Scheduler<()>;

fn start_all(it: &mut Tested, now_ms: u64) -> Vec<Permit> {
    std::iter::from_fn(|| it.next(now_ms)).map(|(permit, ())| permit).collect()
}

fn start(it: &mut Tested, class: Class, count: usize, now_ms: u64) -> Vec<Permit> {
    (0..count).for_each(|_| it.join(class, now_ms, ()));
    start_all(it, now_ms)
}

fn read(it: &mut Tested, reader: Reader, count: usize, now_ms: u64) -> usize {
    (0..count).filter(|_| it.join_read(reader, now_ms, ())).count()
}

/// Lets periods pass. In each, this many messages are saved, and take this long.
fn save(it: &mut Tested, periods: u64, messages: usize, took_ms: u64) {
    for _ in 0..periods {
        let now_ms = it.period.began_ms;
        for permit in start(it, Class::Write, messages, now_ms) {
            it.ended(permit, now_ms + took_ms, Yield::Saved);
        }
        it.advance(now_ms + PERIOD_MS);
    }
}

/// The sleeper has had 200 pages of this size, and has asked for 800 more.
fn busy(bytes: usize) -> (Tested, Vec<Permit>) {
    let mut it = Tested::new(20_000);
    assert_eq!(read(&mut it, SLEEPER, 1_000, 0), 1_000);
    for _ in 0..200 {
        let (permit, ()) = it.next(0).unwrap();
        it.ended(permit, 0, Yield::Page(bytes));
    }
    let open = start_all(&mut it, 0);
    (it, open)
}

#[test]
fn the_window_follows_the_rate_between_a_floor_and_the_limit() {
    let mut it = Tested::new(20_000);
    let windows = [10_000, 30_000, 10].map(|messages| {
        save(&mut it, 1, messages, 5);
        it.window
    });
    assert_eq!(windows, [10_000, 20_000, FIRST_FLOOR]);
}

#[test]
fn the_floor_outlasts_a_failover_but_not_a_standing_queue() {
    let mut it = Tested::new(20_000);
    let stuck = start(&mut it, Class::Write, 900, 0);
    save(&mut it, 3, 300, 5);
    assert!(!it.is_full());
    save(&mut it, 9, 300, 5);
    assert!(it.window == 300 && it.is_full() && !it.admits(Class::Live));
    stuck.into_iter().for_each(|permit| it.ended(permit, 3_000, Yield::Other));
    save(&mut it, 28, 300, 5);
    assert_eq!(it.window, FIRST_FLOOR);
}

#[test]
fn a_crowd_leaves_half_the_window_to_messages_and_a_flood_starves_no_class() {
    let mut it = Tested::new(64);
    assert_eq!(start(&mut it, Class::Return, 100, 0).len(), 100);
    assert_eq!(start(&mut it, Class::SignIn, 100, 0).len(), 32);
    assert!(!it.is_full());
    assert_eq!(start(&mut it, Class::Live, 500, 0).len(), 500);
    assert_eq!(start(&mut it, Class::Read, 100, 0).len(), 16);
    assert_eq!(start(&mut it, Class::Bulk, 100, 0).len(), 2);
}

#[test]
fn calls_that_prepare_sends_neither_shut_messages_out_nor_let_a_crowd_in() {
    let mut it = Tested::new(20_000);
    start(&mut it, Class::Live, 2 * FIRST_FLOOR, 0);
    assert!(!it.is_full() && it.admits(Class::Write) && !it.admits(Class::Live));
    start(&mut it, Class::Write, FIRST_FLOOR / 2, 0);
    assert!(it.is_full() && !it.admits(Class::Write));
    assert_eq!(it.least_turns(), FIRST_FLOOR / 8);
}

#[test]
fn a_queue_takes_all_that_it_has_room_for_and_is_emptied_in_the_end() {
    let mut it = Tested::new(64);
    it.join(Class::SignIn, 100, ());
    assert!(it.admits(Class::SignIn));
    assert_eq!([10_099, 10_100].map(|now_ms| it.next_overdue(now_ms)), [None, Some(())]);
    assert_eq!(read(&mut it, OTHER, 1_000, 10_100), 4 * 64);
    assert!(it.admits(Class::SignIn));
    (1..4 * 64).for_each(|_| it.join(Class::SignIn, 10_100, ()));
    assert!(it.admits(Class::SignIn));
    it.join(Class::SignIn, 10_100, ());
    assert!(!it.admits(Class::SignIn));
}

#[test]
fn few_large_pages_are_open_at_once_and_many_small_ones() {
    let open_after = |bytes| {
        let (mut it, open) = busy(bytes);
        let taken = read(&mut it, SLEEPER, 1, 2_000);
        (open.len(), taken, start_all(&mut it, 2_000).len())
    };
    assert_eq!([LARGE, 2_000].map(open_after), [(7, 1, 0), (800, 1, 1)]);
}

#[test]
fn a_reader_passes_a_standing_queue_for_as_long_as_its_pages_are_small() {
    let (mut it, _) = busy(LARGE);
    assert_eq!(read(&mut it, OTHER, 20, 3_000), 20);
    let mut let_through = |bytes| {
        let open = start_all(&mut it, 3_000);
        assert!(open.iter().all(|permit| permit.reader == Some(OTHER)));
        open.iter().for_each(|permit| it.ended(*permit, 3_000, Yield::Page(bytes)));
        open.len()
    };
    assert_eq!([900, 900, LARGE, 900].map(&mut let_through), [1, 2, 4, 0]);
}

#[test]
fn a_device_that_is_catching_up_gets_its_key_records_at_once() {
    let (mut it, _) = busy(LARGE);
    assert_eq!(read(&mut it, Reader { is_short: true, ..SLEEPER }, 1, 3_000), 1);
    assert_eq!(start_all(&mut it, 3_000).len(), 1);
}

#[test]
fn history_yields_only_while_messages_are_slower_than_they_can_be() {
    let mut it = Tested::new(20_000);
    let mut budget_after = |secs: u64, messages, took_ms| {
        save(&mut it, secs * 4, messages, took_ms);
        it.budget_bytes
    };
    assert_eq!(budget_after(5, 50, 80), MOST_BYTES, "distance is no delay");
    assert_eq!(budget_after(1, 50, 240), LEAST_BYTES);
    assert_eq!(budget_after(7, 50, 90), MOST_BYTES);
    assert_eq!(budget_after(2, 50, 240), LEAST_BYTES);
    assert_eq!(budget_after(7, 0, 0), MOST_BYTES, "no one is held up");
    assert_eq!(budget_after(120, 50, 240), MOST_BYTES, "this is the new normal");
}

#[test]
fn the_least_budget_spaces_pages_out_but_never_stops_them() {
    let (mut it, open) = busy(LARGE);
    it.budget_bytes = LEAST_BYTES;
    open.into_iter().for_each(|permit| it.ended(permit, 2_000, Yield::Page(LARGE)));
    assert_eq!([2_249, 2_250].map(|now_ms| start_all(&mut it, now_ms).len()), [0, 1]);
}

#[test]
fn reads_leave_nothing_behind_whether_they_end_expire_or_lose_their_device() {
    let (mut it, open) = busy(LARGE);
    assert_eq!(read(&mut it, OTHER, 3, 100), 3);
    it.forget(SLEEPER.conn);
    open.into_iter().for_each(|permit| it.ended(permit, 100, Yield::Other));
    let first = start_all(&mut it, 100);
    it.advance(9_000);
    assert_eq!((first.len(), it.waiting(), it.readers.knows(OTHER)), (1, 2, true));
    it.ended(first[0], 9_000, Yield::Page(10));
    assert_eq!(std::iter::from_fn(|| it.next_overdue(19_000)).count(), 2);
    it.advance(24_000);
    assert_eq!((it.open(), it.waiting(), it.readers.knows(OTHER)), (0, 0, false));
}

#[test]
fn the_door_serves_a_burst_and_refuses_a_standing_queue() {
    let mut load_shedder = LoadShedder::default();
    let mut refuses = |now_ms, waited_ms| {
        load_shedder
            .visit(now_ms, waited_ms, 0)
            .put_off_message(&mut Seniority::default())
            .is_some()
    };
    assert!(!refuses(1_000, 900) && !refuses(1_200, 150) && !refuses(1_210, 50));
    assert!(!refuses(2_000, 150) && refuses(2_250, 150));
    assert!(!refuses(2_260, 90) && refuses(2_270, 110));
    assert!(!refuses(3_000, 1) && !refuses(4_000, 150));
}

#[test]
fn a_refused_device_waits_for_those_that_were_refused_before_it() {
    let mut load_shedder = LoadShedder::default();
    let last_wait_ms = |(now_ms, devices)| {
        (0..devices).fold(None, |_, _| {
            load_shedder.visit(now_ms, 0, 1).put_off_message(&mut Seniority::default())
        })
    };
    let waits = [(0, 1), (0, 500), (0, 9_000), (3_000, 1), (9_000, 1)].map(last_wait_ms);
    assert_eq!(waits, [250, 1_250, 4_000, 1_002, 250].map(Some));
}

#[test]
fn sockets_that_other_calls_make_late_shed_journals_and_no_message() {
    let (mut load_shedder, mut refused) = (LoadShedder::default(), [0; 3]);
    for now_ms in 0..2_000 {
        let mut visit = load_shedder.visit(now_ms, 400, 0);
        refused[0] += (0..3).filter_map(|_| visit.put_off_other(true)).count();
        refused[1] += visit.put_off_other(false).iter().count();
        refused[2] += visit.put_off_message(&mut Seniority::default()).iter().count();
    }
    assert_eq!(refused, [3 * 1_750, 0, 0]);
}

#[test]
fn a_sender_that_has_waited_as_told_goes_before_new_ones_and_then_is_new_again() {
    let mut load_shedder = LoadShedder::default();
    let (mut patient, mut pushy) = Default::default();
    let mut is_let_in = |now_ms, sender: &mut Seniority| {
        load_shedder.visit(now_ms, 0, 2).put_off_message(sender).is_none()
    };
    assert!((0..100).all(|now_ms| !is_let_in(now_ms, &mut pushy)));
    let turns = [1_000, 2_000, 3_000, 3_100].map(|now_ms| is_let_in(now_ms, &mut patient));
    assert_eq!(turns, [false, false, true, false]);
}

/// Plays an endless line for 20 s, and gives how many turns are open then. `took_ms` is how long a
/// turn takes, given its number and how many are open.
fn places_after(messages: usize, took_ms: impl Fn(u64, u64) -> u64) -> usize {
    let (mut turns, mut open, mut number) = (Turns::new(1), Vec::<(u64, Turn)>::new(), 0);
    for now_ms in (0..20_000).step_by(10) {
        (turns.waiting()..2_000).for_each(|_| turns.join(now_ms, ()));
        turns.advance(now_ms, messages / 2);
        open.extract_if(.., |it| it.0 <= now_ms).for_each(|(_, turn)| turns.end(turn, now_ms));
        while turns.next().is_some() {
            number += 1;
            open.push((now_ms + took_ms(number, open.len() as u64), turns.begin(now_ms)));
        }
    }
    open.iter().filter(|(end_ms, _)| *end_ms < 30_000).count()
}

#[test]
fn there_are_as_many_turns_as_end_promptly_and_never_none() {
    assert!((150..400).contains(&places_after(0, |_, open| 20 + 2 * open)));
    assert_eq!([0, 60].map(|messages| places_after(messages, |_, _| 900)), [4, 30]);
}

#[test]
fn turns_that_wait_for_a_dead_shard_leave_places_for_the_rest() {
    let took_ms = |number: u64, _| if number.is_multiple_of(5) { 60_000 } else { 400 };
    assert!(places_after(0, took_ms) > 20);
}
