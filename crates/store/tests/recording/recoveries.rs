//! Replay brings back all that was applied, to a shard that has any part of it.

use lanternpost_group::Change::{Add, Remove};
use lanternpost_group::{Fact, Group};
use lanternpost_identity::Change;
use lanternpost_replica::ShardId;
use lanternpost_store::ledger::{GateStep, LedgerStep, OpeningDate};
use lanternpost_store::{Claim, Command, Outcome, Placed, Query, Restriction, Times};
use lanternpost_wire::{
    Answer, Ballot, Body, Cast, Denial, Members, Role, StaleReason, chain_hash,
};

use crate::group_facts::{change, club, held, id, key_for, members, post, set_closed};
use crate::ledger::Ledger;
use crate::people::{Pen, Person, group, saved, stale};
use crate::steps::closing;
use crate::world::{SHARDS, World};

/// Four people and their group, and then a change of each kind, up to the step `until`.
fn story(w: &mut World, until: usize) -> ([Person; 4], Pen) {
    let mut people = [3, 1, 1, 1].map(|devices| Person::new(w, devices));
    let ids = people.each_ref().map(|it| it.id);
    let root = Fact::create(ids[0], [3; 16]);
    let (chat, mut all) = (root.chat(), Group::new(root.chat()));
    ids.into_iter().for_each(|it| w.register(it, chat));
    let [mut own, mut stolen] = [0, 1].map(|device| people[0].pen(w, device, chat));
    all.extend([root.clone()]).unwrap();
    let record = key_for(w, &all, 1);
    saved(post(w, &mut own, record, &[root], None));
    let (name, times) = (Claim::Name("ann".into()), Times::default());
    for step in 0..until {
        let [ann, bob, ..] = &mut people;
        match step {
            0 => drop(w.run(Command::Claim { claim: name.clone(), account: ann.id }).unwrap()),
            1 => drop(saved(change(w, &mut stolen, Add(ids[1..].into())))),
            2 => ann.remove(w, 1),
            3 => {
                w.tell();
                let cut = own.missing_chain_ends(w).remove(0);
                let (device, tip, last_fact) = (cut.device, cut.tip, cut.last_fact);
                saved(own.write(w, Body::ChainEnd { device, tip, last_fact }));
            }
            4 => (0..70).for_each(|_| bob.change(w, Change::EpochRotated)),
            5 => drop(saved(change(w, &mut own, Remove(vec![ids[2]])))),
            6 => set_closed(w, ids[3], 1, true),
            7 => {
                let (account, restriction) = (ids[2], Restriction::Suspend);
                w.run(Command::Restrict { account, restriction, seen: 0 }).unwrap();
            }
            _ => {
                let ask = |it: &mut Ballot| it.ask(&[ann.device(2)]);
                let cast = Cast::next(ann.id, ann.devices[0].signing(), &[], ask).into();
                w.run(Command::Cast { cast, times }).unwrap();
            }
        }
    }
    w.tell();
    (people, own)
}

const STEPS: usize = 9;

/// All that the story has changed, as devices and the operator are shown it.
fn shown(
    w: &mut World,
    (people, pen): &([Person; 4], Pen),
) -> impl PartialEq + std::fmt::Debug + use<> {
    let accounts = people.each_ref().map(|it| {
        let facts = w.query(Query::Facts { account: it.id, after: 0, own: true });
        let epochs = Vec::from_iter(it.journal.ids());
        let epochs = epochs[epochs.len().saturating_sub(8)..].to_vec();
        let secrets = w.query(Query::Secrets { account: it.id, key: it.device(0).key(), epochs });
        let sessions = it.devices.iter().map(|keys| {
            it.session(w, keys)
                .map(|it| (it.role, it.root, it.epoch, it.ballots, it.quota.is_suspended))
        });
        (Vec::from_iter(sessions), facts, secrets)
    });
    let (account, device) = (people[0].id, people[0].device(1));
    let (chat, asker) = (pen.chat, Default::default());
    let proof =
        w.ask(Query::Proof { account, asker, chat, device, after_n: u64::MAX, until: None });
    let Ok(Answer::Proof(proof)) = proof else { panic!("no proof: {proof:?}") };
    let name = w.query(Query::Find(Claim::Name("ann".into())));
    (accounts, name, held(w, pen).state().clone(), proof.cut.unwrap().entry)
}

#[test]
fn replay_completes_any_earlier_state_whether_the_rows_were_recorded_or_copied() {
    for is_copied in [false, true] {
        let live = &mut if is_copied { World::without_ledger(1) } else { World::new(1) };
        let cast = story(live, STEPS);
        if is_copied {
            live.open_ledger();
        }
        for kept in [None].into_iter().chain((0..=STEPS).map(Some)) {
            let w = &mut World::without_ledger(1);
            kept.into_iter().for_each(|kept| drop(story(w, kept)));
            w.recover(&live.ledger);
            assert_eq!(shown(w, &cast), shown(live, &cast), "{kept:?} steps kept");
        }
    }
}

#[test]
fn changes_that_are_made_during_a_copy_are_in_the_ledger_with_it() {
    let live = &mut World::without_ledger(2);
    let mut people = Vec::from_iter((0..40).map(|_| Person::new(live, 1)));
    people.iter_mut().for_each(|it| (0..20).for_each(|_| it.change(live, Change::EpochRotated)));
    live.ledger.is_paused = true;
    live.open_ledger();
    let mut rounds = 0;
    while (0..SHARDS).any(|shard| live.replica(shard).0.ledger().is_copying) {
        for person in people.iter_mut().skip(rounds % 2).step_by(2) {
            let rotation = person.by(live, 0, Change::EpochRotated);
            live.admit(&rotation).unwrap();
            person.hold(&rotation);
        }
        (0..SHARDS).for_each(|shard| drop(live.write_record(shard)));
        rounds += 1;
    }
    assert!(rounds > 2, "the copy took {rounds} records");
    live.mend_ledger();
    let w = &mut World::without_ledger(2);
    w.recover(&live.ledger);
    for it in &people {
        assert_eq!(it.session(w, &it.devices[0]).unwrap().root, it.journal.root());
        let facts = Query::Facts { account: it.id, after: 0, own: true };
        assert_eq!(w.query(facts.clone()), live.query(facts));
    }
}

#[test]
fn a_replayed_removal_reaches_the_conversations_and_is_finished_again() {
    let (live, w) = (&mut World::new(3), &mut World::without_ledger(3));
    story(live, 3);
    let ([ann, ..], mut own) = story(w, 2);
    let mut stolen = ann.pen(w, 1, own.chat);
    w.recover(&live.ledger);
    assert_eq!((ann.role(w, 1), ann.progress(w).removing), (Ok(Role::Out), true));
    assert_eq!(stolen.say(w), Err(Denial::Removed));
    assert!(matches!(stale(own.say(w)), StaleReason::Roster(_)));
    assert_eq!(own.missing_chain_ends(w).len(), 1);
}

#[test]
fn a_device_whose_only_entry_was_lost_gets_a_chain_end_that_names_its_fact() {
    for (is_copied, steps) in [(false, 3), (true, 2), (true, 3)] {
        let live = &mut if is_copied { World::without_ledger(3) } else { World::new(3) };
        let ([mut ann, ..], mut own) = story(live, steps);
        if is_copied {
            live.open_ledger();
        }
        if steps == 2 {
            ann.remove(live, 1);
            live.tell();
        }
        let w = &mut World::without_ledger(3);
        story(w, 1);
        // The shard has heard of the removal when the fact comes back.
        let mut accounts = live.ledger.clone();
        accounts.records[usize::from(own.chat.shard(SHARDS))].clear();
        w.recover(&accounts);
        w.recover(&live.ledger);
        let named = |w: &mut World, own: &mut Pen| {
            Vec::from_iter(own.missing_chain_ends(w).iter().map(|it| (it.device, it.last_fact)))
        };
        let due = named(live, &mut own);
        assert_eq!((named(w, &mut own), due.len()), (due, 1));
    }
}

#[test]
fn what_is_left_of_a_removed_devices_chain_can_be_proved_after_a_recovery() {
    let play = |w: &mut World, said: usize| {
        let [ann, bob] = [2, 1].map(|devices| Person::new(w, devices));
        let [own, reader] = group(w, [&ann, &bob]);
        let mut stolen = ann.pen(w, 1, own.chat);
        let tips = Vec::from_iter((0..said).map(|_| saved(stolen.say(w)).tip));
        (ann, own, reader, tips)
    };
    for is_copied in [false, true] {
        let live = &mut if is_copied { World::without_ledger(8) } else { World::new(8) };
        let (mut ann, mut own, reader, _) = play(live, 20);
        ann.remove(live, 1);
        live.tell();
        let cut = own.missing_chain_ends(live).remove(0);
        let (device, tip) = (cut.device, cut.tip);
        saved(own.write(live, Body::ChainEnd { device, tip, last_fact: None }));
        if is_copied {
            live.open_ledger();
        }
        for kept in [1, 7, 20] {
            let w = &mut World::without_ledger(8);
            let (.., tips) = play(w, kept);
            w.recover(&live.ledger);
            for from in tips {
                let (account, chat, asker) = (id(&reader), reader.chat, Default::default());
                let (after_n, until) = (from.n, None);
                let proof = w.ask(Query::Proof { account, asker, chat, device, after_n, until });
                let Ok(Answer::Proof(proof)) = proof else { panic!("no proof: {proof:?}") };
                let reached =
                    proof.digests.iter().fold(from.hash, |hash, it| chain_hash(&hash, it));
                let named = proof.cut.map(|it| it.entry.body.clone());
                let expected = Body::ChainEnd { device, tip, last_fact: None };
                assert_eq!((reached, named), (tip.hash, Some(expected)), "{kept} kept");
            }
        }
    }
}

#[test]
fn names_that_were_released_before_the_ledger_began_stay_free() {
    let name = |n: usize| Claim::Name(format!("name{n}"));
    let [live, w] = &mut [(); 2].map(|()| World::without_ledger(10));
    let [account, _] = [&mut *live, &mut *w].map(|w| {
        let account = Person::new(w, 1).id;
        (0..3_000).for_each(|n| drop(w.run(Command::Claim { claim: name(n), account }).unwrap()));
        account
    });
    for n in (0..3_000).step_by(3) {
        live.run(Command::Release { claim: name(n), account }).unwrap();
    }
    live.open_ledger();
    w.recover(&live.ledger);
    for n in 0..3_000 {
        assert_eq!(w.query(Query::Find(name(n))).is_ok(), n % 3 > 0, "name {n}");
    }
}

#[test]
fn a_replayed_member_whose_device_set_was_lost_is_listed_for_the_renewal() {
    let (live, [a, .., d]) = &mut club(4);
    saved(change(live, a, Add(vec![id(d)])));
    let w = &mut World::without_ledger(4);
    w.recover(&live.ledger);
    let listed = w.query(crate::steps::device_sets(a.chat));
    let Ok(Outcome::DeviceSets(listed)) = listed else { panic!("{listed:?}") };
    assert_eq!(listed.len(), 4);
}

#[test]
fn a_replayed_expulsion_keeps_hidden_what_its_bar_had_hidden() {
    let [((later, _), _), ((w, [a, b, c, _]), secret)] = &mut [(); 2].map(|()| {
        let (mut w, mut pens) = club(9);
        let [a, b, c, _] = &mut pens;
        w.ledger.is_paused = true;
        let appointment = w.group_change(a, lanternpost_group::Change::Appoint(id(c)));
        w.apply(appointment).unwrap();
        w.cut_ledger();
        let expulsion = w.group_change(a, Remove(vec![id(b)]));
        w.apply(expulsion).unwrap();
        let secret = saved(c.say(&mut w)).seq;
        ((w, pens), secret)
    });
    later.mend_ledger();
    w.recover(&later.ledger);
    assert_eq!(members(w, a), [id(a), id(c)]);
    assert!(!w.readable(id(b), b.chat).contains(secret));
    assert!(!members(w, b).contains(&id(b)), "it can't see why it is out");
}

#[test]
fn a_new_claim_drops_what_was_prepared_and_lifts_its_bars() {
    let (w, [a, b, c, _]) = &mut club(5);
    let ann = Person::new(w, 2);
    w.cut_ledger();
    let removal = ann.by(w, 0, Change::remove([ann.device(1)]));
    w.admit(&removal).unwrap();
    let expulsion = w.group_change(a, Remove(vec![id(b)]));
    w.apply(expulsion).unwrap();
    let (said, old) = (saved(c.say(w)).seq, w.ledger.clone());
    w.recover(&old);
    for number in 0..20 {
        w.step_all(|_| LedgerStep::Written { claim: old.claim.unwrap(), number });
    }
    assert_eq!((ann.role(w, 1), members(w, a).len()), (Ok(Role::Member), 3));
    assert!(w.readable(id(b), b.chat).contains(&said));
    saved(b.say(w));
}

/// Old disks have a removal prepared, and an index that is past every membership index in the ledger.
fn bar_on_old_disks(w: &mut World) -> (Person, Pen) {
    let ([ann, ..], own) = story(w, 1);
    w.cut_ledger();
    let removal = ann.by(w, 0, Change::remove([ann.device(1)]));
    w.admit(&removal).unwrap();
    w.tell();
    (0..100).for_each(|_| w.cut_ledger());
    assert_ne!(ann.role(w, 1), Ok(Role::Member));
    (ann, own)
}

#[test]
fn dropping_a_prepared_removal_bars_no_device_whose_link_is_yet_to_be_replayed() {
    let has_two_shards = |seed: &u64| {
        let ([ann, ..], own) = story(&mut World::new(*seed), 0);
        ann.id.shard(SHARDS) != own.chat.shard(SHARDS)
    };
    let seed = (0..).find(has_two_shards).unwrap();
    let live = &mut World::new(seed);
    let ([mut ann, bob, ..], own) = story(live, 1);
    // The link comes after the index at which the old disks have their bar.
    (0..10).for_each(|_| live.mend_ledger());
    ann.add(live);
    let mut linked = ann.pen(live, 3, own.chat);
    saved(change(live, &mut linked, Add(vec![bob.id])));
    for ends_first in [false, true] {
        let w = &mut World::new(seed);
        let (_, own) = bar_on_old_disks(w);
        close(w);
        if ends_first {
            w.step_all(|claim| LedgerStep::End { claim, drops: true });
        } else {
            w.ledger.claim = Some(lanternpost_backup::Claim::above(w.ledger.claim, 0, 0, 0));
            let date = OpeningDate { era: 0, at_ms: w.now_ms };
            w.step_all(|claim| LedgerStep::Replay { claim, parts: Default::default(), date });
        }
        // The group's shard opens first, and is told all that the account's has to tell by then.
        serve(w, own.chat.shard(SHARDS));
        w.pending().into_iter().for_each(|it| drop(w.apply(it.tell).unwrap()));
        w.recover(&live.ledger);
        assert_eq!([1, 3].map(|it| ann.role(w, it)), [Ok(Role::Member), Ok(Role::Member)]);
        assert_eq!(own.missing_chain_ends(w), []);
    }
}

#[test]
fn a_shard_that_opens_with_no_ledger_keeps_its_bars_and_applies_their_changes() {
    let w = &mut World::new(11);
    let (ann, _) = bar_on_old_disks(w);
    close(w);
    w.step_all(|claim| LedgerStep::End { claim, drops: true });
    (0..SHARDS).for_each(|shard| serve(w, shard));
    assert_eq!(ann.role(w, 1), Ok(Role::Barred { by: ann.device(0) }));
    w.step_all(|claim| LedgerStep::End { claim, drops: false });
    assert_eq!(ann.role(w, 1), Ok(Role::Out));
}

fn close(w: &mut World) {
    for shard in 0..SHARDS {
        w.apply(Command::Gate { shard, step: GateStep::Close { is_recovery: true } }).unwrap();
    }
}

fn serve(w: &mut World, shard: ShardId) {
    let round = w.replica(shard).0.gate().round;
    let step = GateStep::Serve { round, era: 0, has_shard: true, is_whole: true };
    w.apply(Command::Gate { shard, step }).unwrap();
}

#[test]
fn a_fact_that_follows_an_import_is_replayed_although_an_opening_dropped_that_import() {
    let live = &mut World::new(6);
    let people = [(); 3].map(|()| Person::new(live, 1));
    let [mut a, _, c] = group(live, people.each_ref());
    let Body::Key(old) = a.open(live).unwrap().key.unwrap().entry.body.clone() else { panic!() };
    let seated = Members::founded(old.origin, &id(&a), &old.added).unwrap();
    let (import, mut all) = (Fact::import(&seated).unwrap(), Group::new(a.chat));
    all.extend([import.clone()]).unwrap();
    live.cut_ledger();
    let record = key_for(live, &all, 2);
    saved(post(live, &mut a, record, &[import], None));
    live.recover(&live.ledger.clone());
    saved(change(live, &mut a, Remove(vec![id(&c)])));

    let w = &mut World::without_ledger(6);
    w.recover(&live.ledger);
    assert_eq!(held(w, &a).state(), held(live, &a).state());
}

#[test]
fn a_closed_account_loses_its_seat_although_an_opening_dropped_the_fact_for_that() {
    let (live, [a, b, ..]) = &mut club(7);
    let shard = a.chat.shard(SHARDS);
    live.ledger.is_paused = true;
    live.apply(Command::Close { shard, closures: vec![closing(id(b))], era: 0 }).unwrap();
    live.write_record(shard);
    // It lacks no record, so no replay reminds it of the closing.
    let records = live.ledger.records.clone();
    live.recover(&Ledger { claim: live.ledger.claim, ..Ledger::default() });
    live.ledger.records.iter_mut().zip(records).for_each(|(all, old)| drop(all.splice(..0, old)));
    let w = &mut World::without_ledger(7);
    w.recover(&live.ledger);
    assert_eq!(members(live, a).len(), 2);
    assert_eq!(held(w, a).state(), held(live, a).state());
}
