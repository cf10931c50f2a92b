//! What this version makes of the frames and entries of other versions, and of broken ones.

use std::sync::Arc;

use lanternpost_crypto::{Secret, SigningKey};
use lanternpost_identity::DeviceId;
use minicbor::Encode;

use crate::cbor::Unknown;
use crate::*;

const NOTHING: [u8; 0] = [];

fn entry(version: u8, body: Body) -> Entry {
    let key = SigningKey::from_seed(&Secret::from_bytes([1; 32]));
    let (chat, account, epoch, prev, id, original, signature) = Default::default();
    let device = DeviceId(key.public().0);
    let mut entry =
        Entry { version, chat, account, device, epoch, n: 1, prev, id, body, original, signature };
    entry.sign(&key);
    entry
}

fn message() -> Body {
    Body::Message { generation: 1, ciphertext: vec![7; 50].into() }
}

fn extended() -> Entry {
    Entry { original: next::extended(&message()), ..entry(ENTRY_VERSION, message()) }
}

fn answered(result: impl Encode<()>) -> Result<Answer, Failure> {
    match decode(&encode_as(VERSION + 9, &(0, (7, result)))) {
        Ok(FromNode::Answer { id: 7, result }) => result,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_unknown_field_is_skipped_within_the_limits() {
    let call = Call::new(1, Request::FindName("ada".into()));
    assert_ne!(call.frame(next::VERSION)[1..], call.frame(VERSION)[1..]);
    assert_eq!(decode(&call.frame(next::VERSION)), Ok(call));
    let ping = encode(&(1, (0, (0,))));
    let with = |field: &[u8]| decode::<Call>(&[&ping[..ping.len() - 1], field].concat());
    let nested = |depth| with(&[vec![0x81; depth - 3], vec![0]].concat());
    assert_eq!(nested(cbor::MAX_NESTING), Ok(Call::new(1, Request::Ping)));
    let refusals = [
        (nested(cbor::MAX_NESTING + 1), "nesting is past the limit of 32"),
        (nested(1 << 20), "nesting is past the limit of 32"),
        (nested(limits::MAX_FRAME_BYTES), "size in bytes is past the limit"),
        (with(&[0x9f, 0xff]), "a length is not stated"),
    ];
    for (outcome, cause) in refusals {
        assert!(outcome.unwrap_err().to_string().contains(cause), "{cause}");
    }
}

#[test]
fn a_call_with_an_unknown_variant_anywhere_keeps_its_id() {
    let read = Read {
        chat: ChatId::default(),
        after: 0,
        until: 1,
        from: End::Oldest,
        filter: Filter::All,
        limit: 1,
        bytes: None,
    };
    let known = cbor::to_vec(&Request::Read(read));
    let tag = Unknown::read(&mut minicbor::Decoder::new(&known)).unwrap().tag();
    let new_filter = Unknown::new(tag, ((read.chat, 0, 1, End::Oldest, (99, NOTHING), 1),));
    for request in [Unknown::new(999, ("x",)), Unknown::new(65535, (1,)), new_filter] {
        let call = Call::new(7, Request::Unknown(request));
        assert_eq!(decode(&encode(&call)), Ok(call));
    }
}

#[test]
fn an_unknown_result_concludes_no_more_than_its_known_part() {
    let new = (999, (1, "x"));
    assert_eq!(answered((0, new)), Err(Failure::Unknown));
    assert_eq!(answered((1, new)), Err(Failure::Unknown));
    assert_eq!(
        answered((1, (0, ((new, "not today"),)))),
        Err(Denial::Other("not today".into()).into())
    );
    assert_eq!(
        answered((1, (1, (new, 50)))),
        Err(Failure::Unavailable { why: Outage::Other, retry_ms: 50 })
    );
    assert!(matches!(decode(&encode(&(1, (new,)))), Ok(FromNode::Notice(Notice::Unknown(_)))));
}

#[test]
fn an_unknown_variant_in_an_option_is_not_taken_for_none() {
    #[derive(Debug, minicbor::Decode)]
    struct Outer(#[cbor(n(0), with = "cbor::option")] Option<(End, u8)>, #[n(1)] u8);
    let read = |tag| cbor::from_slice::<Outer>(&cbor::to_vec(&(((tag, NOTHING), 7), 8)));
    assert!(matches!(read(0), Ok(Outer(Some((End::Oldest, 7)), 8))));
    assert!(cbor::is_unknown(&read(9).unwrap_err()));
}

#[test]
fn a_malformed_or_missing_field_is_an_error() {
    let frame = encode(&Call::new(1, Request::Acquaintances { after: None }));
    let before_null = &frame[..frame.len() - 1];
    let huge = [0x5b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
    let broken =
        [&[0x01][..], &[0x41, 0], &huge, &[], &[0xf6, 0]].map(|end| [before_null, end].concat());
    let nameless = encode(&(1, (3, NOTHING))).to_vec();
    for frame in broken.into_iter().chain([nameless]) {
        assert!(matches!(decode::<Call>(&frame), Err(Denial::Malformed(_))), "{frame:?}");
    }
    assert_eq!(decode::<Call>(&[2, 1, 0]), Err(Denial::Version(2)));
}

#[test]
fn an_entry_keeps_its_hash_when_it_is_sent_or_stored() {
    let bodies = [message(), next::body(true, 1, b"x"), next::body(false, 1, b"x")];
    let entries = bodies.map(|body| entry(ENTRY_VERSION, body));
    for entry in entries.into_iter().chain([entry(1, message()), extended()]) {
        let sent: Entry = cbor::from_slice(&cbor::to_vec(&entry)).unwrap();
        let (stored, after): (Arc<Entry>, u8) =
            postcard::from_bytes(&to_bytes(&(sent, 9u8))).unwrap();
        assert_eq!((&*stored, stored.hash(), after), (&entry, entry.hash(), 9));
    }
}

#[test]
fn a_signature_covers_unknown_fields_and_whether_a_kind_may_be_skipped() {
    assert_ne!(extended().hash(), entry(ENTRY_VERSION, message()).hash());
    let marked = |skippable| {
        entry(ENTRY_VERSION, Body::Unknown { skippable, payload: Unknown::new(99, NOTHING) })
    };
    assert_ne!(marked(true).hash(), marked(false).hash());
    assert!(Body::parse(false, &cbor::to_vec(&message())).is_err());
}

#[test]
fn a_pushed_entry_is_known_by_the_start_of_its_frame() {
    let (entry, hash) = (entry(1, message()).into(), Default::default());
    let stored = crate::Stored {
        seq: 1,
        prev_seq: 0,
        at_ms: 0,
        hash,
        entry,
        hints: Vec::new(),
        seal: None,
        uptime: None,
    };
    let frame = crate::encode(&crate::FromNode::Notice(crate::Notice::Entry(stored)));
    assert_eq!(crate::Bulk::of(&frame), Some(crate::Bulk::Push));
}
