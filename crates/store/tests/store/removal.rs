//! S3 and S6: bars, cuts and confirmation.

use lanternpost_identity::Change;
use lanternpost_store::{Command, Query};
use lanternpost_wire::{Answer, Body, Denial, StaleReason, chain_hash};

use crate::people::{Pen, Person, group, saved, stale};
use crate::world::{SHARDS, World};

/// Writes every missing chain end, and says how many there were.
fn chain_end_all(world: &mut World, pen: &Pen) -> usize {
    let cuts = pen.missing_chain_ends(world);
    for cut in &cuts {
        let mut pen = Pen { chat: cut.chat, tip: cut.own_tip, attempt: cut.attempt, ..pen.clone() };
        saved(
            pen.write(world, Body::ChainEnd { device: cut.device, tip: cut.tip, last_fact: None }),
        );
    }
    assert_eq!(pen.missing_chain_ends(world), []);
    cuts.len()
}

#[test]
fn a_removal_is_barred_then_cut_at_the_tip_then_confirmed() {
    let w = &mut World::new(1);
    let (mut ann, bob) = (Person::new(w, 2), Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    let mut stolen = ann.pen(w, 1, a.chat);
    let device = stolen.caller.device;
    let early = saved(stolen.say(w)).tip;
    ann.remove(w, 1);
    assert_eq!((ann.progress(w).untold, ann.progress(w).removing), (1, true));
    assert_eq!(
        stale(a.write(w, Body::ChainEnd { device, tip: early, last_fact: None })),
        StaleReason::ChainEnd
    );
    let in_flight = stolen.draft(w, stolen.message(1));
    let last = saved(stolen.post(w, &in_flight));

    w.tell();
    assert_eq!(stolen.say(w), Err(Denial::Removed));
    assert_eq!(saved(stolen.post(w, &in_flight)), last);
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(_)));
    assert_eq!(
        stale(a.write(w, Body::ChainEnd { device, tip: early, last_fact: None })),
        StaleReason::ChainEnd
    );
    assert_eq!(
        stale(b.write(w, Body::ChainEnd { device, tip: last.tip, last_fact: None })),
        StaleReason::ChainEnd
    );
    assert_eq!(chain_end_all(w, &a), 1);
    a.tip = a.open(w).unwrap().tip;
    assert_eq!(
        stale(a.write(w, Body::ChainEnd { device, tip: last.tip, last_fact: None })),
        StaleReason::ChainEnd
    );

    let progress = ann.progress(w);
    assert_eq!(progress.untold, 0);
    w.run(Command::Confirmed { account: ann.id, index: progress.index }).unwrap();
    assert!(!ann.progress(w).removing);
}

#[test]
fn a_late_acknowledgement_or_confirmation_does_not_cover_a_later_removal() {
    let w = &mut World::new(2);
    let mut ann = Person::new(w, 3);
    group(w, [&ann]);
    ann.remove(w, 1);
    let (first, index) = (w.pending().remove(0), ann.progress(w).index);
    w.apply(first.tell).unwrap();
    ann.remove(w, 2);
    w.apply(first.told).unwrap();
    w.run(Command::Confirmed { account: ann.id, index }).unwrap();
    assert_eq!((ann.progress(w).untold, ann.progress(w).removing), (1, true));
}

#[test]
fn a_device_that_came_and_went_between_standings_is_barred() {
    let w = &mut World::new(3);
    let mut ann = Person::new(w, 2);
    let [a] = group(w, [&ann]);
    ann.remove(w, 1);
    let before_it_came = w.pending().remove(0).tell;
    ann.add(w);
    ann.add(w);
    let [mut wrote, mut silent] = [2, 3].map(|number| ann.pen(w, number, a.chat));
    saved(wrote.say(w));
    silent.cancel_attempts(w);
    w.apply(before_it_came).unwrap();
    assert_eq!(a.missing_chain_ends(w), []);
    wrote.rekey(w, &[], &[]);

    ann.change(w, Change::remove([ann.device(2), ann.device(3)]));
    w.tell();
    assert_eq!([wrote.say(w), silent.say(w)], [Err(Denial::Removed), Err(Denial::Removed)]);
    assert_eq!(chain_end_all(w, &a), 1);
}

#[test]
fn an_unsettled_account_bars_its_devices_and_stalls_no_one() {
    let w = &mut World::new(4);
    let (mut ann, bob) = (Person::new(w, 3), Person::new(w, 1));
    let [_, mut b] = group(w, [&ann, &bob]);
    let mut stolen = ann.pen(w, 2, b.chat);
    let crossed = ann.fact(w, &[&ann.devices[0]], Change::remove([ann.device(2)]));
    ann.remove(w, 1);
    w.tell();
    b.rekey(w, &[], &[]);
    ann.submit(w, &[crossed]).unwrap();
    w.tell();
    assert!(ann.progress(w).unsettled);
    assert_eq!(stolen.say(w), Err(Denial::Removed));
    saved(b.say(w));
    ann.change(w, Change::EpochRotated);
    w.tell();
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(_)));
}

#[test]
fn bars_and_cuts_reach_a_group_that_the_account_has_left() {
    let w = &mut World::new(5);
    let (bob, mut ann) = (Person::new(w, 1), Person::new(w, 2));
    let [mut b, mut a] = group(w, [&bob, &ann]);
    saved(ann.pen(w, 1, a.chat).say(w));
    saved(a.write(w, Body::Leave));
    b.rekey(w, &[], &[]);
    ann.remove(w, 1);
    w.tell();
    saved(b.say(w));
    assert_eq!(chain_end_all(w, &a), 1);
    let proof = w.ask(Query::Proof {
        asker: Default::default(),
        account: ann.id,
        chat: a.chat,
        device: ann.device(1),
        after_n: 1,
        until: None,
    });
    assert!(matches!(proof, Ok(Answer::Proof(proof)) if proof.cut.is_some()));
}

#[test]
fn a_proof_leads_from_what_a_leaver_holds_to_the_cut() {
    let w = &mut World::new(6);
    let (mut ann, bob, eve) = (Person::new(w, 2), Person::new(w, 1), Person::new(w, 1));
    let [a, mut b] = group(w, [&ann, &bob]);
    let mut stolen = ann.pen(w, 1, a.chat);
    let held = saved(stolen.say(w)).tip;
    saved(b.write(w, Body::Leave));
    stolen.rekey(w, &[], &[]);
    let last = saved(stolen.say(w)).tip;
    let (chat, device) = (a.chat, stolen.caller.device);
    let prove = |w: &mut World, account| {
        w.ask(Query::Proof {
            asker: Default::default(),
            account,
            chat,
            device,
            after_n: held.n,
            until: None,
        })
    };
    let Ok(Answer::Proof(proof)) = prove(w, bob.id) else { panic!("no proof") };
    assert_eq!((proof.digests, proof.cut), (Vec::new(), None));
    let Ok(Answer::Proof(proof)) = prove(w, ann.id) else { panic!("no proof") };
    assert_eq!(proof.cut.unwrap().entry.hash(), last.hash, "its own account sees its last message");

    ann.remove(w, 1);
    w.tell();
    chain_end_all(w, &a);
    let Ok(Answer::Proof(proof)) = prove(w, bob.id) else { panic!("no proof") };
    assert_eq!(
        proof.digests.iter().fold(held.hash, |prev, next| chain_hash(&prev, next)),
        last.hash
    );
    assert_eq!(
        proof.cut.unwrap().entry.body,
        Body::ChainEnd { device, tip: last, last_fact: None }
    );
    assert_eq!(prove(w, eve.id), Err(Denial::NoSuchChat));
}

#[test]
fn a_removal_in_many_conversations_tells_each_shard_once() {
    let w = &mut World::new(7);
    let mut ann = Person::new(w, 3);
    let mut pens = Vec::new();
    for _ in 0..300 {
        let [a] = group(w, [&ann]);
        (1..3).for_each(|number| assert_eq!(saved(ann.pen(w, number, a.chat).say(w)).tip.n, 1));
        pens.push(a);
    }
    ann.remove(w, 1);
    assert_eq!(w.pending().len(), usize::from(SHARDS));
    w.tell();
    assert!(pens.iter_mut().all(|a| matches!(stale(a.say(w)), StaleReason::Roster(_))));
    assert_eq!(chain_end_all(w, &pens[0]), 300);
}

#[test]
fn a_long_proof_comes_in_pages_that_end_only_at_that_devices_entries() {
    let w = &mut World::new(16);
    let (mut ann, bob) = (Person::new(w, 2), Person::new(w, 1));
    let [a, mut b] = group(w, [&ann, &bob]);
    let mut bot = ann.pen(w, 1, a.chat);
    let held = saved(bot.say(w)).tip;
    let leaving = saved(b.write(w, Body::Leave));
    bot.rekey(w, &[], &[]);
    (0..2_500).for_each(|_| _ = saved(bot.say(w)));
    ann.remove(w, 1);
    w.tell();
    chain_end_all(w, &a);
    let (asker, account, chat, device) = (Default::default(), bob.id, a.chat, bot.caller.device);
    let mut page = |until| match w.ask(Query::Proof {
        asker,
        account,
        chat,
        device,
        after_n: held.n,
        until,
    }) {
        Ok(Answer::Proof(proof)) => *proof,
        other => panic!("no proof: {other:?}"),
    };
    let first = page(None);
    let second = page(first.rest);
    let third = page(second.rest);
    assert_eq!(third.rest, None);
    let digests = [third.digests, second.digests, first.digests].concat();
    assert_eq!(digests.iter().fold(held.hash, |prev, next| chain_hash(&prev, next)), bot.tip.hash);
    for seq in [0, leaving.seq, u64::MAX] {
        let place = lanternpost_wire::ChainPlace { seq, tip: leaving.tip };
        assert_eq!(page(Some(place)), Default::default());
    }
}

#[test]
fn a_key_record_that_a_removed_device_could_open_is_logged_without_its_title() {
    let w = &mut World::new(8);
    let (mut ann, bob) = (Person::new(w, 2), Person::new(w, 1));
    let [_, mut b] = group(w, [&ann, &bob]);
    let titled = |w: &mut World, pen: &Pen| {
        let Body::Key(mut record) = pen.next_key(w, &[], &[]) else { panic!("no key") };
        record.info = b"a new title"[..].into();
        Body::Key(record)
    };
    let is_logged = |w: &World| w.logged.windows(11).any(|it| it == b"a new title");
    let early = titled(w, &b);
    ann.remove(w, 1);
    w.tell();
    assert!(matches!(stale(b.write(w, early)), StaleReason::Roster(_)));
    assert!(!is_logged(w));
    let current = titled(w, &b);
    saved(b.write(w, current));
    assert!(is_logged(w));
}
