//! Pages of history, and what has moved.

use lanternpost_store::{Outcome, Placed, Query};
use lanternpost_wire::limits::{MAX_CIPHERTEXT_BYTES, MAX_FRAME_BYTES};
use lanternpost_wire::{Audience, End, Filter, Hint, Read, Target, account_prefix, encode};

use crate::people::{Person, group, saved};
use crate::world::{SHARDS, World, everything};

#[test]
fn large_messages_are_paged_from_either_end() {
    let w = &mut World::new(1);
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    (0..99).for_each(|_| assert!(a.write(w, a.message(MAX_CIPHERTEXT_BYTES)).is_ok()));
    for (from, after, until) in [(End::Oldest, 0, 9), (End::Newest, 92, 100)] {
        let page = w.read(ann.id, Read { from, ..everything(a.chat) }).unwrap();
        assert_eq!((page.after, page.until, page.head), (after, until, 100));
        assert!(page.entries.iter().map(|stored| stored.seq).eq(after + 1..=until));
        assert!(encode(&page).len() < MAX_FRAME_BYTES / 4);
    }
    let newest_key =
        Read { from: End::Newest, filter: Filter::Control, limit: 1, ..everything(a.chat) };
    assert_eq!(w.read(ann.id, newest_key).unwrap().entries[0].seq, 1);
    let past_the_end = w.read(ann.id, Read { after: u64::MAX, ..everything(a.chat) }).unwrap();
    assert_eq!((past_the_end.head, past_the_end.entries), (100, Vec::new()));
}

#[test]
fn a_reader_gets_only_its_own_hints() {
    let w = &mut World::new(2);
    let [ann, bob, cy] = [(); 3].map(|()| Person::new(w, 1));
    let [mut a, ..] = group(w, [&ann, &bob, &cy]);
    let mut append = a.draft(w, a.message(1));
    let audience = Audience::Only(vec![account_prefix(&bob.id)]);
    append.hints.push(Hint { target: Target::new(a.chat, 1, &append.entry.prev), audience });
    saved(a.post(w, &append));
    let hints = |account| w.read(account, everything(a.chat)).unwrap().entries[1].hints.len();
    assert_eq!([ann.id, bob.id, cy.id].map(hints), [1, 1, 0]);
}

#[test]
fn an_account_with_very_many_conversations_learns_of_each_in_turn() {
    let w = &mut World::new(3);
    let ann = Person::new(w, 1);
    let mut pens: Vec<_> = (0..9000).flat_map(|_| group(w, [&ann])).collect();
    pens.retain(|pen| pen.chat.shard(SHARDS) == 0);
    let first = w.query(Query::ChangesSince {
        asker: Default::default(),
        shard: 0,
        account: ann.id,
        cursor: Default::default(),
        backlog: None,
    });
    let Ok(Outcome::ChangesSince { mut heads, cursor, more: true, .. }) = first else {
        panic!("one page")
    };
    let (rest, cursor) = w.moved(0, ann.id, cursor);
    heads.extend(rest);
    assert!(heads.iter().map(|head| head.chat).eq(pens.iter().map(|pen| pen.chat)));

    saved(pens[5].say(w));
    let (heads, cursor) = w.moved(0, ann.id, cursor);
    assert_eq!(
        heads.iter().map(|head| (head.chat, head.seq)).collect::<Vec<_>>(),
        [(pens[5].chat, 2)]
    );
    assert_eq!(w.moved(0, ann.id, cursor).0, []);
}
