//! What a node refuses of a group's facts before any shard sees them.

use bytes::Bytes;
use lanternpost_group::{Change, Draft, Fact};
use lanternpost_sim::World;
use lanternpost_wire::limits::MAX_NEW_GROUP_FACTS;
use lanternpost_wire::{
    Answer, Append, Body, Denial, Entry, Failure, HeldFact, KeyRecord, MessageId, Request, cbor,
};

#[test]
fn a_node_takes_only_facts_that_every_member_can_verify() {
    let world = &mut World::new(1, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let chat = world.create_group(ada, "club", &["bob"]);
    let ((account, keys), (_, other_keys)) = (world.keys(ada), world.keys(bob));
    let mut ask = |request| world.ask(1, account, &keys, request);
    let listed = ask(Request::GroupFacts { chat, after: Default::default(), bytes: None });
    let (Ok(Answer::GroupFacts(mut page)), Ok(Answer::Chat(state))) =
        (listed, ask(Request::Open(chat)))
    else {
        panic!("the group is not there");
    };
    let (held, first) = (page.facts.pop().unwrap(), state.key.unwrap().entry);
    let head = Fact::from_trusted(held.bytes.clone()).unwrap();
    let (parents, signer) = (vec![head.id()], head.signer().unwrap());
    let draft = Draft { chat, parents, era: 0, at_ms: 0, signer, change: Change::Leave };
    let [leaving, forged] = [&keys, &other_keys].map(|it| Fact::sign(draft.clone(), it.signing()));
    let append = |body| {
        let (n, prev, id) = (state.tip.n + 1, state.tip.hash, MessageId([7; 16]));
        let mut entry = Entry { n, prev, id, body, ..(*first).clone() };
        entry.sign(keys.signing());
        let (seals, hints, key_record, run) = Default::default();
        Append {
            attempt: state.attempt,
            entry: entry.into(),
            seals,
            hints,
            key_record,
            run,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
        }
    };
    let carrier = append(Body::Group { heads: vec![leaving.id()] });
    let change = |facts| Request::ChangeGroup { append: carrier.clone(), facts };

    assert_eq!(ask(change(vec![forged.bytes().clone()])), Err(Denial::BadSignature.into()));
    let never_held = vec![HeldFact { bytes: leaving.bytes().clone(), ..held }];
    assert_eq!(
        ask(Request::ReturnFacts { chat, facts: never_held, cuts: Vec::new(), seats: None }),
        Err(Denial::BadSignature.into())
    );

    let (mut new_kind, mut new_field) = (leaving.bytes().to_vec(), leaving.bytes().to_vec());
    let tail = [cbor::to_vec(&Change::Leave), cbor::to_vec(&signer)].concat();
    let at = new_kind.windows(tail.len()).position(|it| it == tail).unwrap();
    new_kind[at + 1] = 23;
    new_field[0] += 1;
    new_field.push(0);
    for newer in [new_kind, new_field] {
        assert_eq!(ask(change(vec![Bytes::from(newer)])), Err(Denial::Unsupported.into()));
    }
    let many = ask(change(vec![leaving.bytes().clone(); MAX_NEW_GROUP_FACTS + 1]));
    assert!(matches!(many, Err(Failure::Denied(Denial::TooLarge { .. }))));

    let Body::Key(record) = first.body.clone() else { panic!("not a key record") };
    let old_record = Body::Key(KeyRecord { generation: 2, heads: Vec::new(), ..*record }.into());
    for old in [old_record, Body::LeaveAt { generation: 1, record_seq: 1 }] {
        let answer = ask(Request::Append(append(old)));
        assert!(matches!(answer, Err(Failure::Denied(Denial::Malformed(_)))), "{answer:?}");
    }
    assert!(matches!(ask(Request::Append(carrier.clone())), Err(Failure::Denied(_))));
    assert!(matches!(ask(change(vec![leaving.bytes().clone()])), Ok(Answer::Saved(_))));
}
