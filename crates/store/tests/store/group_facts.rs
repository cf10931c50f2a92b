//! Groups whose members follow from facts, and closed accounts.

use lanternpost_crypto::{Hash, Secret, SigningKey};
use lanternpost_group::Change::{self, Add, Appoint, Leave, Remove, Rename};
use lanternpost_group::{Draft, Fact, FactId, Group, Invalid, Signer};
use lanternpost_identity::AccountId;
use lanternpost_store::{Closure, Command, NewFacts, Query};
use lanternpost_store::{Resigner, Say};
use lanternpost_wire::limits::MAX_GROUP_HISTORY_BYTES;
use lanternpost_wire::{Answer, Body, Denial, FactCursor, GroupFacts, Limit, Origin, StaleReason};

use crate::people::{Pen, Person, first_key, group, saved, stale};
use crate::world::{SHARDS, World};

type Answered = Result<Answer, Denial>;

/// Four people, of whom the first three are in a group. The same seed gives the same again, which
/// stands for a restore.
pub fn club(seed: u64) -> (World, [Pen; 4]) {
    let mut w = World::new(seed);
    let people = [(); 4].map(|()| Person::new(&mut w, 1));
    let root = Fact::create(people[0].id, [3; 16]);
    people.iter().for_each(|it| w.register(it.id, root.chat()));
    let mut pens = people.each_ref().map(|it| it.pen(&mut w, 0, root.chat()));
    let add = sign(&pens[0], &[root.id()], Add(vec![people[1].id, people[2].id]));
    let mut all = Group::new(root.chat());
    all.extend([root.clone(), add.clone()]).unwrap();
    let record = key_for(&mut w, &all, 1);
    saved(post(&mut w, &mut pens[0], record, &[root, add], None));
    (w, pens)
}

pub fn id(pen: &Pen) -> AccountId {
    pen.caller.account
}

/// The gateway checks signatures, so any key will do.
pub fn sign(pen: &Pen, parents: &[FactId], change: Change) -> Fact {
    sign_in_era(pen, parents, 0, change)
}

fn sign_in_era(pen: &Pen, parents: &[FactId], era: u64, change: Change) -> Fact {
    let signer = Signer { account: id(pen), device: pen.caller.device, epoch: pen.epoch };
    let draft = Draft { chat: pen.chat, parents: parents.into(), era, at_ms: 1, signer, change };
    Fact::sign(draft, &SigningKey::from_seed(&Secret::from_bytes([1; 32])))
}

pub fn key_for(w: &mut World, group: &Group, generation: u64) -> Body {
    let (state, chat) = (group.state(), group.facts().next().unwrap().chat());
    let members = Vec::from_iter(state.members());
    let origin = Origin::Group { creator: members[0], nonce: [0; 16] };
    let Body::Key(mut record) = first_key(w, chat, origin, &members) else { unreachable!() };
    record.roster.iter_mut().for_each(|seat| seat.admin = false);
    (record.generation, record.origin) = (generation, state.origin().unwrap());
    (record.added, record.heads) = (Vec::new(), state.heads().into());
    Body::Key(record)
}

pub fn post(
    w: &mut World,
    pen: &mut Pen,
    body: Body,
    facts: &[Fact],
    limit: Option<Limit>,
) -> Answered {
    let append = pen.draft(w, body);
    let new = NewFacts {
        facts: facts.iter().map(|it| it.bytes().clone()).collect(),
        era: 0,
        limit,
        resigner: Some(Resigner { say: Say::Final, times: Default::default() }),
    };
    let (hash, membership_index, at_ms) = (append.entry.hash(), pen.membership_index, w.now_ms);
    let answer = w.run(Command::ChangeGroup { append, hash, membership_index, at_ms, new })?;
    if let Answer::Saved(saved) = answer {
        pen.tip = saved.tip;
    }
    Ok(answer)
}

pub fn offer(w: &mut World, pen: &mut Pen, fact: Fact, limit: Option<Limit>) -> Answered {
    post(w, pen, Body::Group { heads: vec![fact.id()] }, &[fact], limit)
}

pub fn change(w: &mut World, pen: &mut Pen, change: Change) -> Answered {
    let fact = sign(pen, held(w, pen).state().heads(), change);
    offer(w, pen, fact, None)
}

pub fn rekey(w: &mut World, pen: &mut Pen, generation: u64) -> Answered {
    let all = held(w, pen);
    let record = key_for(w, &all, generation);
    pen.write(w, record)
}

fn page(w: &mut World, pen: &Pen, after: FactCursor) -> Result<GroupFacts, Denial> {
    let query = Query::GroupFacts {
        account: id(pen),
        asker: Default::default(),
        chat: pen.chat,
        after,
        bytes: None,
    };
    let Answer::GroupFacts(page) = w.ask(query)? else { panic!("not facts") };
    Ok(page)
}

pub fn held(w: &mut World, pen: &Pen) -> Group {
    let (mut all, mut last) =
        (Group::new(pen.chat), GroupFacts { more: true, ..Default::default() });
    while last.more {
        last = page(w, pen, last.next).unwrap();
        all.extend(last.facts.drain(..).map(|it| Fact::from_trusted(it.bytes).unwrap())).unwrap();
    }
    all
}

pub fn members(w: &mut World, pen: &Pen) -> Vec<AccountId> {
    held(w, pen).state().members().collect()
}

fn give_back(w: &mut World, lost: &Group, skipped: usize) {
    let chat = lost.facts().next().unwrap().chat();
    let facts = lost.facts().skip(skipped).map(|it| it.bytes().clone()).collect();
    assert_eq!(
        w.run(Command::ReturnFacts {
            seats: None,
            chat,
            facts,
            era: 0,
            at_ms: 1,
            unproven: Vec::new(),
            credentials: Vec::new(),
            cuts: Vec::new()
        }),
        Ok(Answer::Done)
    );
}

pub fn set_closed(w: &mut World, account: AccountId, at_ms: u64, is_closed: bool) {
    let signature = is_closed.then(|| vec![1].into());
    let all = [Closure {
        account,
        name: "someone".into(),
        at_ms,
        signature,
        last_facts: Vec::new(),
        part_signatures: None,
        repeated_ms: None,
    }];
    Closure::commands(&all, SHARDS, 0).for_each(|it| assert_eq!(w.run(it), Ok(Answer::Done)));
}

#[test]
fn a_removed_member_gets_nothing_after_its_removal() {
    let (w, [a, b, c, d]) = &mut club(1);
    assert_eq!(page(w, d, FactCursor::default()), Err(Denial::NoSuchChat));
    saved(change(w, a, Remove(vec![id(b)])));
    assert!(matches!(stale(c.say(w)), StaleReason::Roster(seats) if seats.len() == 2));
    saved(change(w, a, Add(vec![id(d)])));
    assert_eq!(d.open(w).unwrap().key, None);
    saved(rekey(w, c, 2));
    saved(c.say(w));
    assert_eq!(b.say(w), Err(Denial::NotInChat));
    assert_eq!((w.readable(id(b), a.chat), held(w, b).len()), (vec![1, 2], 3));
    assert_eq!((w.readable(id(d), a.chat), held(w, d).len()), (vec![3, 4, 5], 4));
    let end = page(w, a, FactCursor::default()).unwrap().next;
    assert_eq!([a, b].map(|pen| page(w, pen, end).unwrap().from_start), [false, true]);
}

#[test]
fn a_change_must_be_its_authors_allowed_and_on_the_present_heads() {
    let (w, [a, b, c, d]) = &mut club(2);
    let before = held(w, a);
    let heads = before.state().heads();
    assert_eq!(change(w, b, Add(vec![id(d)])), Err(Denial::NotAdmin));
    assert_eq!(offer(w, b, sign(a, heads, Add(vec![id(d)])), None), Err(Denial::BadSignature));
    let early = sign_in_era(a, heads, 1, Add(vec![id(d)]));
    assert_eq!(stale(offer(w, a, early, None)), StaleReason::Heads);
    let nobody = vec![AccountId([9; 32])];
    assert_eq!(stale(change(w, a, Add(nobody.clone()))), StaleReason::Unregistered(nobody));

    saved(change(w, a, Appoint(id(b))));
    saved(c.say(w));
    assert_eq!(change(w, b, Remove(vec![id(a)])), Err(Invalid::Outranked.into()));
    let (leaving, record) = (sign(c, heads, Leave), key_for(w, &before, 2));
    assert_eq!(stale(offer(w, c, leaving, None)), StaleReason::Heads);
    assert_eq!(stale(c.write(w, record)), StaleReason::Heads);
    w.now_ms += 2_000;
    saved(change(w, b, Rename(Hash([1; 32]))));
    assert!(matches!(stale(c.say(w)), StaleReason::Roster(_)));
}

#[test]
fn an_old_group_begins_with_exactly_its_members_and_then_takes_no_old_entry() {
    let w = &mut World::new(3);
    let people = [(); 3].map(|()| Person::new(w, 1));
    let [a, b, c] = &mut group(w, people.each_ref());
    let old = a.next_key(w, &[], &[]);
    let Body::Key(record) = &old else { unreachable!() };
    let stated = lanternpost_wire::Members::stated(&a.chat, record).unwrap();
    saved(a.write(w, Body::Leave));
    assert_eq!(stale(offer(w, c, Fact::import(&stated).unwrap(), None)), StaleReason::Heads);
    saved(offer(w, c, Fact::import(&stated.after_leave(&id(a)).unwrap()).unwrap(), None));
    assert_eq!(held(w, c).state().admins(), [id(b)]);
    for body in [old, Body::Leave] {
        assert_eq!(stale(b.write(w, body)), StaleReason::Heads);
    }
}

#[test]
fn a_lost_departure_that_is_given_back_undoes_what_its_author_has_added() {
    let (lost, [a, ..]) = &mut club(4);
    saved(change(lost, a, Leave));
    let lost = held(lost, a);
    let (w, [a, b, c, d]) = &mut club(4);
    saved(change(w, a, Add(vec![id(d)])));
    saved(rekey(w, b, 2));
    (0..2).for_each(|_| give_back(w, &lost, 0));
    assert_eq!((members(w, b), w.readable(id(b), b.chat)), (vec![id(b), id(c)], vec![1, 2, 3, 4]));
    assert_eq!([a.say(w), d.say(w)], [Err(Denial::NotInChat), Err(Denial::NotInChat)]);
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(seats) if seats.len() == 2));
    saved(change(w, b, Add(vec![id(d)])));
}

#[test]
fn someone_whose_joining_comes_back_void_can_see_why() {
    let (lost, [a, _, _, d]) = &mut club(5);
    saved(change(lost, a, Add(vec![id(d)])));
    let lost = held(lost, d);
    let (w, [a, b, c, d]) = &mut club(5);
    saved(change(w, a, Leave));
    give_back(w, &lost, 0);
    saved(rekey(w, b, 2));
    assert_eq!((members(w, d), w.readable(id(d), d.chat)), (vec![id(b), id(c)], vec![3]));
}

#[test]
fn a_group_that_was_lost_whole_comes_back_with_the_accounts_that_are_there() {
    let (lost, [a, b, c, _]) = &mut club(6);
    let (lost, w) = (held(lost, a), &mut World::new(6));
    let people = [(); 3].map(|()| Person::new(w, 1));
    people[..2].iter().for_each(|it| w.register(it.id, a.chat));
    give_back(w, &lost, 1);
    assert_eq!(b.open(w), Err(Denial::NoSuchChat));
    give_back(w, &lost, 0);
    let Body::Key(mut record) = key_for(&mut club(6).0, &lost, 1) else { unreachable!() };
    record.roster.pop();
    assert_eq!(b.open(w).unwrap().reseat.as_ref(), Some(&record.roster));
    saved(b.write(w, Body::Key(record)));
    saved(b.say(w));
    w.register(id(c), c.chat);
    assert!(matches!(stale(b.say(w)), StaleReason::Roster(seats) if seats.len() == 3));
}

#[test]
fn an_admin_who_never_pauses_holds_off_neither_its_removal_nor_a_leaving() {
    let (w, [a, b, c, _]) = &mut club(7);
    saved(change(w, a, Appoint(id(b))));
    for (slow, intent) in [(c, Leave), (a, Remove(vec![id(b)]))] {
        let late = sign(slow, held(w, slow).state().heads(), intent.clone());
        saved(change(w, b, Appoint(id(b))));
        assert_eq!(stale(offer(w, slow, late, None)), StaleReason::Heads);
        assert!(matches!(stale(change(w, b, Appoint(id(b)))), StaleReason::TooSoon { .. }));
        saved(change(w, slow, intent));
    }
}

#[test]
fn past_a_limit_only_a_change_that_takes_someone_out_is_admitted() {
    let (w, [a, b, _, d]) = &mut club(8);
    let (mut head, limit) = (held(w, a).state().heads()[0], Some(Limit::Requests));
    let idle = sign(a, &[head], Remove(vec![id(d)]));
    assert_eq!(offer(w, a, idle, limit), Err(Denial::Limit(Limit::Requests)));
    loop {
        let large = sign(a, &[head], Remove(vec![id(d); 1000]));
        match offer(w, a, large.clone(), None) {
            Err(Denial::TooLarge { .. }) => break,
            answer => (_, head) = (saved(answer), large.id()),
        }
    }
    let bytes: usize = held(w, a).facts().map(|it| it.bytes().len()).sum();
    assert!((MAX_GROUP_HISTORY_BYTES - 40_000..=MAX_GROUP_HISTORY_BYTES).contains(&bytes));
    let removal = sign(a, &[head], Remove(vec![id(b)]));
    saved(offer(w, a, removal, limit));
}

#[test]
fn a_closed_account_loses_its_seats_for_good_and_gets_none_from_a_lost_fact() {
    let (lost, [a, _, _, d]) = &mut club(9);
    saved(change(lost, a, Add(vec![id(d)])));
    let lost = held(lost, d);
    let (w, [a, b, c, d]) = &mut club(9);
    set_closed(w, id(d), 2, true);
    set_closed(w, id(d), 1, false);
    assert_eq!(change(w, a, Add(vec![id(d)])), Err(Denial::PeerClosed(id(d))));
    give_back(w, &lost, 0);
    set_closed(w, id(d), 3, false);
    assert_eq!(members(w, b), [id(a), id(b), id(c)]);
    saved(change(w, a, Add(vec![id(d)])));
}

#[test]
fn closing_the_admin_of_old_groups_hands_each_to_a_successor() {
    let w = &mut World::new(10);
    let people = [(); 2].map(|()| Person::new(w, 1));
    let groups: Vec<_> = (0..2 * SHARDS).map(|_| group(w, people.each_ref())).collect();
    set_closed(w, people[0].id, 1, true);
    assert_eq!(people[0].session(w, &people[0].recovery), Err(Denial::Closed));
    for [mut a, mut b] in groups {
        assert_eq!(a.say(w), Err(Denial::NotInChat));
        assert_eq!(held(w, &b).state().admins(), [id(&b)]);
        assert!(matches!(stale(b.say(w)), StaleReason::Roster(seats) if seats.len() == 1));
    }
}

#[test]
fn no_sign_up_takes_the_name_of_a_closed_account_that_was_lost() {
    let (w, account) = (&mut World::new(11), AccountId([5; 32]));
    set_closed(w, account, 1, true);
    assert_eq!(w.run(Command::Abandon { account }), Err(Denial::NameTaken));
}
