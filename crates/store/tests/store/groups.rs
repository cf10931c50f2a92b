//! S5, and who writes the key in a large group.

use lanternpost_identity::Change;
use lanternpost_store::{self as store, Consent, Placed};
use lanternpost_wire::limits::MAX_INFO_BYTES;
use lanternpost_wire::{Body, Denial, Filter, Read, StaleReason, Stance, Taken};

use crate::people::{Person, group, saved, stale};
use crate::world::{SHARDS, World, everything};

#[test]
fn an_account_reads_from_its_joining_to_its_leaving() {
    let w = &mut World::new(1);
    let [ann, bob] = [(); 2].map(|()| Person::new(w, 1));
    let [mut a] = group(w, [&ann]);
    let (chat, mut b) = (a.chat, bob.pen(w, 0, a.chat));
    saved(a.say(w));
    a.rekey(w, &[bob.id], &[]);
    saved(a.say(w));
    assert_eq!(w.read(bob.id, everything(chat)).unwrap().entries[0].prev_seq, 2);

    assert_eq!(a.rekey(w, &[], &[bob.id]).seq, 5);
    let Some(store::Change::Entry { audience, saved: entry, .. }) = w.change.clone() else {
        panic!()
    };
    assert!(audience.contains(&bob.id) && entry.for_reader(&bob.id).seal.is_none());
    let (heads, cursor) = w.moved(chat.shard(SHARDS), bob.id, Default::default());
    assert_eq!(heads[0].seq, 5);
    saved(a.say(w));
    assert!(
        matches!(&w.change, Some(store::Change::Entry { audience, .. }) if **audience == [ann.id])
    );
    assert_eq!(w.moved(chat.shard(SHARDS), bob.id, cursor).0, []);
    assert_eq!(b.say(w), Err(Denial::NotInChat));
    let state = b.open(w).unwrap();
    assert_eq!((state.head, state.key), (5, None));

    a.rekey(w, &[bob.id], &[]);
    saved(b.write(w, Body::Leave));
    a.rekey(w, &[], &[]);
    assert_eq!(w.readable(bob.id, chat), [3, 4, 5, 7, 8]);
}

#[test]
fn only_an_admin_changes_members_and_the_senior_member_succeeds_the_last() {
    let w = &mut World::new(2);
    let [ann, bob, cy, di] = [(); 4].map(|()| Person::new(w, 1));
    let [mut a, mut b, mut c] = group(w, [&ann, &bob, &cy]);
    let add = b.next_key(w, &[di.id], &[]);
    assert_eq!(b.write(w, add.clone()), Err(Denial::NotAdmin));

    saved(a.write(w, Body::Leave));
    assert!(matches!(stale(c.say(w)), StaleReason::Roster(seats) if seats.len() == 2));
    let StaleReason::Roster(seats) = stale(b.write(w, add)) else { panic!("no roster") };
    let seats: Vec<_> = seats.iter().map(|seat| (seat.account, seat.admin)).collect();
    assert_eq!(seats, [(bob.id, true), (cy.id, false), (di.id, false)]);
    b.rekey(w, &[di.id], &[]);
}

#[test]
fn a_joiner_is_shown_each_change_of_admin_and_no_other_earlier_roster() {
    for (records, pages) in [(1, 1), (5000, 2)] {
        let w = &mut World::new(5);
        let [ann, bob, cy, di] = [(); 4].map(|()| Person::new(w, 1));
        let [mut a, mut b, mut c] = group(w, [&ann, &bob, &cy]);
        let last_record = a.rekey(w, &[], &[]).seq;
        let leaving = saved(a.write(w, Body::Leave)).seq;
        for _ in 0..records {
            let Body::Key(mut record) = c.next_key(w, &[], &[]) else { panic!("no record") };
            record.info = vec![0; MAX_INFO_BYTES].into();
            w.now_ms += 2_000;
            saved(c.write(w, Body::Key(record)));
        }
        b.rekey(w, &[], &[]);
        let until = b.rekey(w, &[di.id], &[]).seq;
        let mut read = Read { until, filter: Filter::Succession, ..everything(a.chat) };
        let mut places = Vec::new();
        for _ in 0..pages {
            assert!(read.after < until);
            let page = w.read(di.id, read).unwrap();
            places.extend(page.entries.iter().map(|stored| stored.seq));
            read.after = page.until;
        }
        assert_eq!((places, read.after), (vec![last_record, leaving], until));
    }
}

#[test]
fn a_leaving_account_is_told_that_its_entry_was_saved_even_when_it_asks_again() {
    let w = &mut World::new(3);
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    let leave = a.draft(w, Body::Leave);
    assert_eq!(saved(a.post(w, &leave)), saved(a.post(w, &leave)));
    assert_eq!(a.say(w), Err(Denial::NotInChat));
}

#[test]
fn a_leaving_must_name_the_current_generation() {
    let w = &mut World::new(5);
    let [ann, bob] = [(); 2].map(|()| Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    a.rekey(w, &[], &[]);
    for (generation, record_seq) in [(1, 2), (3, 2), (2, 1), (2, 3)] {
        let leaving = Body::LeaveAt { generation, record_seq };
        assert_eq!(stale(b.write(w, leaving)), StaleReason::Generation);
    }
    saved(b.write(w, Body::LeaveAt { generation: 2, record_seq: 2 }));
    assert_eq!(b.say(w), Err(Denial::NotInChat));
    assert!(matches!(stale(a.say(w)), StaleReason::Roster(seats) if seats.len() == 1));
}

#[test]
fn in_a_large_group_one_sender_at_a_time_is_asked_for_the_key() {
    let w = &mut World::new(4);
    let mut people: [_; 20] = std::array::from_fn(|_| Person::new(w, 1));
    let [mut a, mut b, ..] = group(w, people.each_ref());
    people[7].change(w, Change::EpochRotated);
    w.tell();
    let asked = |reason| matches!(reason, StaleReason::Roster(_));
    assert!(asked(stale(a.say(w))));
    assert!(matches!(stale(b.say(w)), StaleReason::Wait { .. }));
    assert!(asked(stale(a.say(w))));
    w.now_ms += 1000;
    assert!(asked(stale(b.say(w))));
    // Not having been asked is no reason to refuse a good record.
    a.rekey(w, &[], &[]);
    saved(a.say(w));
}

#[test]
fn a_member_replaces_a_key_that_still_fits_only_now_and_then() {
    let w = &mut World::new(5);
    let (ann, mut eve) = (Person::new(w, 1), Person::new(w, 1));
    let [mut a, mut e] = group(w, [&ann, &eve]);
    (0..8).for_each(|_| _ = e.rekey(w, &[], &[]));
    let record = e.next_key(w, &[], &[]);
    assert_eq!(stale(e.write(w, record.clone())), StaleReason::TooSoon { retry_ms: 2_000 });
    w.now_ms += 2_000;
    saved(e.write(w, record));
    a.rekey(w, &[], &[]);
    // A key that no longer fits may always be replaced.
    eve.change(w, Change::EpochRotated);
    w.tell();
    e.rekey(w, &[], &[]);
}

#[test]
fn a_member_that_keeps_outdating_the_key_does_not_outrun_its_removal() {
    let w = &mut World::new(6);
    let (ann, bob, mut eve) = (Person::new(w, 1), Person::new(w, 1), Person::new(w, 1));
    let [mut a, mut b, mut e] = group(w, [&ann, &bob, &eve]);
    let victim = eve.id;
    let mut outrun = |w: &mut World| {
        eve.change(w, Change::EpochRotated);
        w.tell();
        let record = e.next_key(w, &[], &[]);
        e.write(w, record)
    };
    let removal = a.next_key(w, &[], &[victim]);
    saved(outrun(w));
    assert_eq!(stale(a.write(w, removal)), StaleReason::Generation);
    let removal = a.next_key(w, &[], &[victim]);
    assert!(matches!(stale(outrun(w)), StaleReason::TooSoon { .. }));
    saved(a.write(w, removal));
    b.rekey(w, &[], &[]);
}

/// What the store tells someone who has left and offers a chain end that is not due, after two new keys.
fn told_after_leaving(is_recorded: bool) -> lanternpost_wire::Stale {
    let w = &mut World::new(1);
    let [ann, bob] = [(); 2].map(|()| Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    saved(b.write(w, Body::Leave));
    if !is_recorded {
        w.forget_generation_left(bob.id);
    }
    (0..2).for_each(|_| _ = a.rekey(w, &[], &[]));
    match b.write(
        w,
        Body::ChainEnd { device: Default::default(), tip: Default::default(), last_fact: None },
    ) {
        Ok(lanternpost_wire::Answer::Stale(stale)) => stale,
        other => panic!("not stale: {other:?}"),
    }
}

#[test]
fn someone_who_has_left_is_not_told_how_far_the_log_has_grown() {
    assert_eq!(told_after_leaving(true).generation_seq, 0);
}

#[test]
fn someone_who_has_left_is_not_told_how_often_the_key_has_changed() {
    assert_eq!(told_after_leaving(true).generation, 1, "later keys were counted");
}

#[test]
fn someone_who_left_under_0_2_0_is_not_told_how_often_the_key_has_changed() {
    assert_eq!(told_after_leaving(false).generation, 1, "later keys were counted");
}

#[test]
fn a_blocked_admin_cannot_bring_back_someone_who_left_under_version_0_2_0() {
    let w = &mut World::new(90);
    w.is_before_upgrade = true;
    let [ann, bob, cy] = [(); 3].map(|()| Person::new(w, 1));
    let [mut a, mut b, _] = group(w, [&ann, &bob, &cy]);
    saved(b.write(w, Body::Leave));
    a.rekey(w, &[], &[cy.id]);
    w.is_before_upgrade = false;
    for account in [bob.id, cy.id] {
        let consent = Consent::Stance(Taken { other: ann.id, stance: Stance::Blocked, turn: 1 });
        let (chat, is_direct) = (a.chat, false);
        w.apply(store::Command::Consent { chat, is_direct, account, consent }).unwrap();
    }
    let add = a.next_key(w, &[bob.id], &[]);
    assert_eq!(a.write(w, add), Err(Denial::StaysOut));
    // Someone who was removed has not chosen to be out.
    a.rekey(w, &[cy.id], &[]);
}
