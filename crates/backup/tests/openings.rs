//! Openings and writes against a store in memory, with requests that land late, twice or never.

#![cfg(test)]

use lanternpost_backup::{
    Chain, Claim, Extent, Halt, Holding, Intent, Mark, MemoryStore, Op, Opened, Opening, Place,
    Progress, Recovery, Survey, Writing,
};
use lanternpost_cbor as cbor;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CHAIN: Chain = Chain { ledger: 7, shard: 0 };

const fn era(count: u64) -> u64 {
    count << 32 | count
}

fn recovery(count: u64) -> Intent {
    Intent { shards: 1, era: era(count), nonce: count, is_recovery: true, ..Intent::default() }
}

fn start(next: Place, has_prepared_next: bool) -> Intent {
    let holding = Some(Holding { next, has_prepared_next });
    Intent { shards: 1, era: next.claim.era(), nonce: 99, holding, ..Intent::default() }
}

fn open(store: &mut MemoryStore, intent: Intent) -> Result<Opened, Halt> {
    let mut opening = Opening::new(CHAIN, intent);
    loop {
        match opening.progress() {
            Progress::Asks(op) => opening.handle(store.run(&op)),
            Progress::WouldClaim(_) | Progress::HasWon => opening.proceed(),
            Progress::Opened(opened) => return Ok(opened),
            Progress::Halted(halt) => return Err(halt),
            Progress::Outbid => panic!("there is no rival"),
        }
    }
}

fn write(store: &mut MemoryStore, place: Place) -> Result<(), Halt> {
    let mut writing = Writing::record(CHAIN, place, b"rows").after(0..place.number);
    while !writing.handle(&store.run(&writing.op()))? {}
    Ok(())
}

/// A ledger with two records, and the place of the next.
fn ledger() -> (MemoryStore, Place) {
    let mut store = MemoryStore::default();
    let claim = open(&mut store, recovery(1)).unwrap().claim;
    (0..2).for_each(|number| write(&mut store, Place { claim, number }).unwrap());
    (store, Place { claim, number: 2 })
}

fn remove(store: &mut MemoryStore, place: Place) {
    let Op::Get { name } = place.get(CHAIN) else { panic!("it is read with a GET") };
    store.0.remove(&name).unwrap();
}

#[test]
fn disks_that_are_behind_stop_without_a_claim_so_the_live_cluster_writes_on() {
    let (mut store, next) = ledger();
    let before = store.clone();
    assert_eq!(open(&mut store, start(Place { number: 1, ..next }, false)), Err(Halt::Forked));
    assert_eq!(open(&mut store, start(Place { number: 0, ..next }, true)), Err(Halt::Forked));
    assert_eq!(store, before);
    assert_eq!(write(&mut store, next), Ok(()));
}

#[test]
fn a_record_that_landed_just_before_a_power_cut_is_no_fork() {
    let (mut store, next) = ledger();
    let last = Place { number: 1, ..next };
    let opened = open(&mut store, start(last, true)).unwrap();
    assert_eq!(Vec::from_iter(opened.history.places(Some(last))), [last]);
    assert_eq!(write(&mut store, next), Err(Halt::Superseded));
}

#[test]
fn disks_of_an_earlier_era_do_not_open() {
    let (mut store, next) = ledger();
    open(&mut store, recovery(3)).unwrap();
    assert_eq!(open(&mut store, start(next, false)), Err(Halt::Superseded));
    assert_eq!(open(&mut store, recovery(2)), Err(Halt::Superseded));
}

#[test]
fn a_ledger_that_has_lost_an_object_is_neither_read_as_whole_nor_filled_again() {
    let (store, next) = ledger();
    let (mut gap, mut short) = (store.clone(), store.clone());
    remove(&mut gap, Place { number: 0, ..next });
    assert_eq!(open(&mut gap, recovery(2)), Err(Halt::Damaged));

    remove(&mut short, Place { number: 1, ..next });
    let before = short.clone();
    assert_eq!(open(&mut short, start(next, false)), Err(Halt::Damaged));
    assert_eq!(write(&mut short, next), Err(Halt::Damaged));
    assert_eq!(short, before);
    assert_eq!(open(&mut MemoryStore::default(), start(next, false)), Err(Halt::Damaged));
}

#[test]
fn a_long_ledger_is_read_in_pages_and_a_gap_in_any_of_them_is_damage() {
    let (mut store, Place { claim, .. }) = ledger();
    for number in 2..3_000 {
        store.run(&Writing::record(CHAIN, Place { claim, number }, b"rows").op());
    }
    let behind = Holding { next: Place { claim, number: 7 }, has_prepared_next: false };
    for (holding, lost) in
        [(None, 999), (None, 1_000), (Some(behind), 1_007), (Some(behind), 2_998)]
    {
        let (mut store, intent) = (store.clone(), Intent { holding, ..recovery(2) });
        let opened = open(&mut store.clone(), intent.clone()).unwrap();
        assert_eq!(opened.history.places(None).count(), 3_000);
        remove(&mut store, Place { claim, number: lost });
        assert_eq!(open(&mut store, intent), Err(Halt::Damaged));
    }
}

#[test]
fn a_writer_and_a_shard_that_opens_say_where_they_expect_the_ledger_to_end() {
    let (mut store, next) = ledger();
    let (mut opening, mut ops) = (Opening::new(CHAIN, start(next, false)), Vec::new());
    while let Progress::Asks(op) = opening.progress() {
        opening.handle(store.run(&op));
        ops.push(op);
    }
    ops.push(Writing::poll(CHAIN, next.claim).after(1..2).op());
    let extents = ops.into_iter().filter_map(|op| match op {
        Op::List { folder, extent, .. } if folder.contains("/records/") => Some(extent),
        _ => None,
    });
    assert_eq!(Vec::from_iter(extents), [Extent::Expected(1); 2]);
}

#[test]
fn a_listing_is_read_across_releases() {
    #[derive(Debug, PartialEq, minicbor::Encode, minicbor::Decode)]
    enum Released {
        #[n(2)]
        List(#[n(0)] String, #[n(1)] String),
    }
    let released = Released::List("a/".into(), "b".into());
    let own = Op::List { folder: "a/".into(), after: "b".into(), extent: Extent::Expected(1) };
    assert_eq!(cbor::from_slice::<Op>(&cbor::to_vec(&released)).unwrap(), Op::list("a/", "b"));
    assert_eq!(cbor::from_slice::<Released>(&cbor::to_vec(&own)).unwrap(), released);
}

#[test]
fn a_writer_that_has_gone_back_with_its_claim_overwrites_nothing() {
    let (mut store, next) = ledger();
    let (before, [first, last]) = (store.clone(), [0, 1].map(|number| Place { number, ..next }));
    for (writing, applied, outcome) in [
        (Writing::record(CHAIN, last, b"rows"), 0..1, Ok(true)),
        (Writing::record(CHAIN, last, b"other rows"), 0..1, Err(Halt::Forked)),
        (Writing::record(CHAIN, first, b"rows"), 0..0, Err(Halt::Forked)),
        (Writing::poll(CHAIN, next.claim), 0..1, Err(Halt::Forked)),
    ] {
        let mut writing = writing.after(applied);
        let mut steps = std::iter::repeat_with(|| writing.handle(&store.run(&writing.op())));
        assert_eq!(steps.find(|it| *it != Ok(false)), Some(outcome));
        assert_eq!(store, before);
    }
}

#[test]
fn a_record_is_refused_with_a_flipped_bit_or_under_another_name() {
    let (mut store, next) = ledger();
    let [first, second] = [0, 1].map(|number| Place { number, ..next });
    let reply = store.run(&first.get(CHAIN));
    assert_eq!(first.content(CHAIN, reply.clone()).as_deref(), Ok(&b"rows"[..]));
    assert_eq!(second.content(CHAIN, reply), Err(Halt::Damaged));
    for bytes in store.0.values_mut().filter(|it| it.ends_with(b"rows")) {
        *bytes = [&bytes[..bytes.len() - 1], b"r"].concat().into();
    }
    assert_eq!(first.content(CHAIN, store.run(&first.get(CHAIN))), Err(Halt::Damaged));
}

#[test]
fn a_ledger_that_a_restore_has_left_opens_only_if_that_came_to_nothing() {
    let (mut store, _) = ledger();
    open(&mut store, recovery(2)).unwrap();
    let (ended, mut founded) = (Mark::Ended(era(2)).put(CHAIN.ledger), store.clone());
    founded.run(&ended);
    assert_eq!(open(&mut founded, recovery(3)), Err(Halt::Dead));
    let back = open(&mut store, recovery(3)).unwrap();
    // A founding that comes too late writes the mark, sees that claim, and gives up.
    store.run(&ended);
    assert!(open(&mut store, start(Place { claim: back.claim, number: 0 }, false)).is_ok());

    assert_eq!(Survey::of(&store.run(&Mark::list())).live(), Some(CHAIN.ledger));
    store.run(&Mark::Retired.put(CHAIN.ledger));
    assert_eq!(Survey::of(&store.run(&Mark::list())).live(), None);
    assert_eq!(open(&mut store, recovery(4)), Err(Halt::Dead));
}

#[test]
fn a_restore_wins_every_claim_before_it_seals_and_is_whole_only_if_every_shard_is() {
    let mut store = MemoryStore::default();
    for (count, shard) in [(1, 0), (2, 1), (3, 2)] {
        let mut restore = Recovery::new(CHAIN.ledger, &Intent { shards: 2, ..recovery(count) });
        let mut puts = Vec::new();
        while restore.outcome().is_none() {
            // The second shard's answers come at half the pace.
            for (shard, op) in restore.ops().into_iter().take(1) {
                puts.extend(if let Op::Put { name, .. } = &op { Some(name.clone()) } else { None });
                restore.handle(shard, store.run(&op));
            }
        }
        assert!(puts[..2].iter().all(|name| name.contains("/claims/")), "{puts:?}");
        assert_eq!(restore.outcome().unwrap().unwrap().is_whole, count == 3);
        store.run(&Mark::Whole(shard).put(CHAIN.ledger));
    }
}

/// A shard's replicas, from one opening on. Nothing stops them but the ledger.
enum Run {
    Opening(Box<Opening>),
    Serving { applied: Vec<Place>, next: Place, writing: Writing },
    Stopped,
}

fn serving(applied: Vec<Place>, next: Place) -> Run {
    Run::Serving { applied, next, writing: Writing::record(CHAIN, next, b"rows") }
}

/// Every run's applied records must be a prefix of one history, and one that opens must have all of it.
fn race(seed: u64) -> (usize, usize) {
    let (mut rng, mut store) = (ChaCha8Rng::seed_from_u64(seed), MemoryStore::default());
    let (mut runs, mut strays, mut given) = (Vec::new(), Vec::<Op>::new(), Vec::<Place>::new());
    let mut served = Vec::<Claim>::new();
    for _ in 0..400 {
        if runs.is_empty() || rng.random_bool(0.02) {
            let intent = Intent { nonce: rng.random(), ..recovery(1) };
            runs.push(Run::Opening(Opening::new(CHAIN, intent).into()));
        } else if !strays.is_empty() && rng.random_bool(0.05) {
            store.run(&strays[rng.random_range(0..strays.len())]);
        }
        let (at, fails) = (rng.random_range(0..runs.len()), rng.random_bool(0.2));
        let mut ask = |op: Op| {
            strays.extend(matches!(op, Op::Put { .. }).then(|| op.clone()));
            (!fails).then(|| store.run(&op))
        };
        let mut is_opened = false;
        match &mut runs[at] {
            Run::Opening(opening) => match opening.progress() {
                Progress::Asks(op) => ask(op).into_iter().for_each(|it| opening.handle(it)),
                Progress::WouldClaim(_) | Progress::HasWon => opening.proceed(),
                Progress::Opened(Opened { claim, history, .. }) => {
                    let count = |it: &Claim| it.to_string().rsplit_once('-').unwrap().0.to_owned();
                    assert!(served.iter().all(|it| count(it) != count(&claim)), "seed {seed}");
                    is_opened = served.iter().all(|it| *it < claim);
                    served.push(claim);
                    runs[at] = serving(history.places(None).collect(), Place { claim, number: 0 });
                }
                Progress::Halted(halt) => panic!("seed {seed}: {halt}"),
                Progress::Outbid => runs[at] = Run::Stopped,
            },
            Run::Serving { applied, next, writing } => {
                match ask(writing.op()).map(|reply| writing.handle(&reply)) {
                    Some(Ok(true)) => {
                        let after = Place { number: next.number + 1, ..*next };
                        runs[at] = serving([&applied[..], &[*next]].concat(), after);
                    }
                    Some(Err(_)) => runs[at] = Run::Stopped,
                    _ => {}
                }
            }
            Run::Stopped => {}
        }
        if let Run::Serving { applied, .. } = &runs[at] {
            let is_prefix = !is_opened && given.starts_with(applied);
            assert!(applied.starts_with(&given) || is_prefix, "seed {seed}: two histories");
            if applied.len() > given.len() {
                given.clone_from(applied);
            }
        }
    }
    (served.len(), given.len())
}

#[test]
fn rival_recoveries_and_stray_puts_leave_one_history() {
    let rich = (0..2_000).map(race).filter(|(served, given)| *served >= 3 && *given >= 5);
    assert!(rich.count() > 200, "too few stories had several eras and records");
}

fn inspect(store: &MemoryStore, recovery: Recovery) -> Result<usize, Halt> {
    let (mut recovery, mut copy) = (recovery.only_reading(), store.clone());
    while recovery.outcome().is_none() {
        for (shard, op) in recovery.ops() {
            recovery.handle(shard, copy.run(&op));
        }
    }
    assert_eq!(copy, *store, "it has written");
    recovery.outcome().unwrap().map(|it| it.histories[0].places(None).count())
}

#[test]
fn records_whose_base_is_lost_are_damage_and_a_claim_with_neither_is_not() {
    let (mut store, next) = ledger();
    let claim = open(&mut store, start(next, false)).unwrap().claim;
    let base = |name: &String| name.ends_with(&format!("bases/{claim}"));
    let mut unsealed = store.clone();
    unsealed.0.retain(|name, _| !base(name));
    assert_eq!(inspect(&unsealed, Recovery::new(7, &recovery(2))), Ok(2));

    write(&mut store, Place { claim, number: 0 }).unwrap();
    assert_eq!(inspect(&store, Recovery::new(7, &recovery(2))), Ok(3));
    store.0.retain(|name, _| !base(name));
    assert_eq!(inspect(&store, Recovery::new(7, &recovery(2))), Err(Halt::Damaged));
    assert_eq!(open(&mut store, recovery(2)), Err(Halt::Damaged));
}

#[test]
fn a_shard_confirms_nothing_in_a_ledger_that_someone_else_retires() {
    let (mut store, next) = ledger();
    store.run(&CHAIN.put_notice());
    assert_eq!(write(&mut store, next), Err(Halt::Dead));
    let mut poll = Writing::poll(CHAIN, next.claim);
    assert_eq!(poll.handle(&store.run(&poll.op())), Err(Halt::Dead));
}

#[test]
fn a_ledger_that_has_moved_is_read_only_as_a_predecessor() {
    let (mut store, _) = ledger();
    store.run(&Mark::Next(9).put_with(7, b"elsewhere"));
    let survey = Survey::of(&store.run(&Mark::list()));
    assert_eq!((survey.live(), survey.next(7)), (None, Some(9)));
    assert_eq!(inspect(&store, Recovery::new(7, &recovery(2))), Err(Halt::Dead));
    assert_eq!(inspect(&store, Recovery::new(7, &recovery(2)).of_predecessor()), Ok(2));
}
