//! S4 and D6: what an entry must follow, repeats, and fences.

use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::Change;
use lanternpost_store::{self as store, Placed};
use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{Body, ChatId, Denial, MessageId, Origin, StaleReason};

use crate::people::{Person, first_key, group, saved, stale};
use crate::world::{SHARDS, World, everything};

#[test]
fn when_both_sides_open_a_conversation_the_first_key_record_wins() {
    let w = &mut World::new(1);
    let [ann, bob, eve] = [(); 3].map(|()| Person::new(w, 1));
    let chat = ChatId::direct(&ann.id, &bob.id);
    let [mut a, mut b, mut e] = [&ann, &bob, &eve].map(|person| person.pen(w, 0, chat));
    assert_eq!(a.open(w), Err(Denial::NoSuchChat));
    assert_eq!(stale(a.say(w)), StaleReason::Generation);

    let by_ann = first_key(w, chat, Origin::Direct, &[ann.id, bob.id]);
    let by_bob = first_key(w, chat, Origin::Direct, &[bob.id, ann.id]);
    let by_eve = first_key(w, chat, Origin::Direct, &[eve.id, ann.id]);
    assert_eq!(e.write(w, by_ann.clone()), Err(Denial::NotInChat));
    assert_eq!(e.write(w, by_eve), Err(Denial::BadRoster));
    assert_eq!(saved(a.write(w, by_ann)).seq, 1);
    assert_eq!(stale(b.write(w, by_bob)), StaleReason::Generation);
    assert_eq!(saved(b.say(w)).seq, 2);

    let Some(store::Change::Entry { audience, .. }) = w.change.clone() else { panic!("no entry") };
    assert_eq!(*audience, [ann.id.min(bob.id), ann.id.max(bob.id)]);
    assert_eq!(stale(e.say(w)), StaleReason::Generation);
    assert_eq!((e.generation, a.open(w).unwrap().head), (0, 2));
    assert_eq!(w.read(eve.id, everything(chat)), Err(Denial::NoSuchChat));
    assert_eq!(b.write(w, Body::Leave), Err(Denial::NotAGroup));
}

#[test]
fn a_key_record_needs_registered_seats_and_one_seal_for_each() {
    let (w, elsewhere) = (&mut World::new(2), &mut World::new(2));
    let [ann, bob] = [(); 2].map(|()| Person::new(w, 1));
    let _same_people = [(); 2].map(|()| Person::new(elsewhere, 1));
    let chat = ChatId::direct(&ann.id, &bob.id);
    let body = first_key(elsewhere, chat, Origin::Direct, &[ann.id, bob.id]);
    let mut a = ann.pen(w, 0, chat);
    w.register(ann.id, chat);
    assert_eq!(stale(a.write(w, body.clone())), StaleReason::Unregistered(vec![bob.id]));
    w.register(bob.id, chat);
    let good = a.draft(w, body);
    for count in [0, 2] {
        let mut bad = good.clone();
        bad.seals = vec![good.seals[0].clone(); count];
        assert_eq!(a.post(w, &bad), Err(Denial::BadRoster));
    }
    saved(a.post(w, &good));
}

#[test]
fn an_entry_must_follow_its_devices_tip() {
    let w = &mut World::new(3);
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    let tip = a.tip;
    a.tip.n += 1;
    assert_eq!(stale(a.say(w)), StaleReason::Chain);
    a.tip.hash.0[0] ^= 1;
    assert_eq!(stale(a.say(w)), StaleReason::Chain);
    assert_eq!(a.tip, tip);
    saved(a.say(w));
}

#[test]
fn a_saved_entry_whose_answer_was_lost_is_not_saved_again_under_a_new_key() {
    let w = &mut World::new(4);
    let (mut ann, bob) = (Person::new(w, 1), Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    let fifth = a.draft(w, a.message(9));
    let first = saved(a.post(w, &fifth));
    ann.change(w, Change::EpochRotated);
    w.tell();
    assert_eq!(saved(a.post(w, &fifth)), first);
    b.rekey(w, &[], &[]);

    assert_eq!(stale(a.say(w)), StaleReason::Generation);
    let mut resealed = a.draft(w, a.message(9));
    Arc::make_mut(&mut resealed.entry).id = fifth.entry.id;
    assert_eq!(saved(a.post(w, &resealed)), first);
    assert_eq!(w.change, None);
    assert_eq!(saved(a.say(w)).tip.n, first.tip.n + 1);
}

#[test]
fn ids_with_one_fingerprint_are_compared_in_full_and_only_a_few_are_taken() {
    let w = &mut World::new(5);
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    let ids = (0u128..).map(|number| MessageId(number.to_be_bytes()));
    let alike =
        ids.filter(|id| Hash::of("lanternpost 1 id fingerprint", &[&id.0]).0[..2] == [0; 2]);
    let mut sent = Vec::new();
    for id in alike.take(7) {
        let mut append = a.draft(w, a.message(1));
        Arc::make_mut(&mut append.entry).id = id;
        sent.push((a.post(w, &append), append));
    }
    assert!(matches!(sent.pop(), Some((Err(Denial::TooLarge { .. }), _))));
    for (seq, (answer, append)) in (2..).zip(sent) {
        let first = saved(answer);
        assert_eq!((first.seq, saved(a.post(w, &append))), (seq, first));
    }
    assert_eq!(saved(a.say(w)).seq, 8, "neither the repeats nor the refusal left a trace");
}

#[test]
fn ids_are_remembered_for_a_whole_window() {
    let w = &mut World::new(5);
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    let mut sent = Vec::new();
    for number in 0..=u8::MAX {
        let mut append = a.draft(w, a.message(1));
        Arc::make_mut(&mut append.entry).id = MessageId([number; 16]);
        sent.push((append.entry.id, saved(a.post(w, &append)), append));
    }
    assert_eq!((sent.len(), a.tip.n), (PIPELINE_WINDOW, 257));
    assert_eq!(saved(a.post(w, &sent[0].2)), sent[0].1);
    let recent: Vec<_> = sent.iter().map(|(id, saved, _)| (*id, *saved)).collect();
    assert_eq!(a.open(w).unwrap().recent, recent);
    saved(a.say(w));
    assert_eq!(stale(a.post(w, &sent[0].2)), StaleReason::Chain);
}

#[test]
fn after_a_fence_a_late_copy_never_appears() {
    let w = &mut World::new(6);
    let [ann, bob] = [(); 2].map(|()| Person::new(w, 1));
    let chat = ChatId::direct(&ann.id, &bob.id);
    let mut a = ann.pen(w, 0, chat);
    let key = first_key(w, chat, Origin::Direct, &[ann.id, bob.id]);
    let late = a.draft(w, key.clone());
    assert_eq!(a.cancel_attempts(w).head, 0);
    assert_eq!(stale(a.post(w, &late)), StaleReason::Attempt);

    saved(a.write(w, key));
    let late = a.draft(w, a.message(1));
    let mut older = a.clone();
    a.cancel_attempts(w);
    older.attempt = 0;
    assert_eq!(older.cancel_attempts(w).attempt, 2);
    assert_eq!(stale(a.post(w, &late)), StaleReason::Attempt);
    assert_eq!(w.readable(ann.id, chat), [1]);
}

#[test]
fn s3_a_rotation_makes_the_key_stale_and_an_add_does_not() {
    let w = &mut World::new(7);
    let (ann, mut bob) = (Person::new(w, 1), Person::new(w, 1));
    let [mut a, _] = group(w, [&ann, &bob]);
    bob.add(w);
    assert_eq!(w.pending(), []);
    saved(bob.pen(w, 1, a.chat).say(w));

    let overtaken = a.next_key(w, &[], &[]);
    bob.change(w, Change::EpochRotated);
    w.tell();
    let StaleReason::Roster(seats) = stale(a.say(w)) else { panic!("no roster") };
    assert_eq!(Some(seats[1].epoch), bob.journal.sending_epoch());
    assert_eq!(stale(a.write(w, overtaken)), StaleReason::Roster(seats));
    a.rekey(w, &[], &[]);
    saved(a.say(w));
}

#[test]
fn s3_a_late_registration_with_an_older_epoch_is_ignored() {
    let w = &mut World::new(8);
    let (ann, mut bob) = (Person::new(w, 1), Person::new(w, 2));
    let chat = ChatId::direct(&ann.id, &bob.id);
    let mut stolen = bob.pen(w, 1, chat);
    let late = w.begin_registration(bob.id, chat.shard(SHARDS));
    bob.remove(w, 1);
    w.tell();
    w.apply(late).unwrap();

    let key = first_key(w, chat, Origin::Direct, &[ann.id, bob.id]);
    let Body::Key(record) = &key else { unreachable!() };
    assert_eq!(Some(record.roster[1].epoch), bob.journal.sending_epoch());
    saved(ann.pen(w, 0, chat).write(w, key));
    assert_eq!(stolen.say(w), Err(Denial::Removed));
}

#[test]
fn k7_a_key_is_resealed_only_to_a_member_at_its_published_epoch() {
    let w = &mut World::new(9);
    let [ann, bob, eve] = [(); 3].map(|()| Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    let epoch = b.epoch;
    assert_eq!(
        b.write(w, Body::KeyRequest { generation: 1, epoch: a.epoch }),
        Err(Denial::WrongEpoch)
    );
    assert_eq!(
        stale(b.write(w, Body::KeyRequest { generation: 2, epoch })),
        StaleReason::Generation
    );
    saved(b.write(w, Body::KeyRequest { generation: 1, epoch }));

    let repair = |account| Body::KeyRepair { generation: 1, account, epoch };
    assert_eq!(a.write(w, repair(eve.id)), Err(Denial::BadRoster));
    let answer = a.draft(w, repair(bob.id));
    saved(a.post(w, &answer));
    let seal = |account| w.read(account, everything(a.chat)).unwrap().entries.remove(2).seal;
    assert_eq!([ann.id, bob.id].map(seal), [None, Some(answer.seals[0].1.clone())]);
}
