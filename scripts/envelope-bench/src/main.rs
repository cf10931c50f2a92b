//! Times the frames of a send and of a connection in three formats. See `journal/envelope.md`.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Secret, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_wire::*;
use prost::Message;

/// The least and the median time of a call over 301 rounds, in nanoseconds.
fn time<T>(mut work: impl FnMut() -> T) -> String {
    let mut rounds = [0; 301].map(|_| {
        let start = Instant::now();
        (0..200).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() / 200
    });
    rounds.sort_unstable();
    format!("{} ({})", rounds[0], rounds[150])
}

/// Protobuf has no arrays of a fixed size. These leave out the conversion to the protocol's types.
macro_rules! proto {
    ($($name:ident { $($tag:literal $field:ident: $ty:ty = [$($kind:tt)*],)* })*) => {$(
        #[derive(Clone, PartialEq, Message)]
        struct $name { $(#[prost($($kind)*, tag = $tag)] $field: $ty,)* }
    )*};
}

proto! {
    PBody { "1" generation: u64 = [uint64], "2" ciphertext: Bytes = [bytes = "bytes"], }
    PEntry {
        "1" version: u64 = [uint64], "2" ids: Vec<Bytes> = [bytes = "bytes", repeated],
        "3" n: u64 = [uint64], "4" skippable: bool = [bool], "5" body: Option<PBody> = [message],
    }
    PItem {
        "1" entry: Option<PEntry> = [message], "2" a: u64 = [uint64], "3" b: u64 = [uint64],
        "4" c: u64 = [uint64], "5" x: Bytes = [bytes = "bytes"], "6" y: Bytes = [bytes = "bytes"],
        "7" z: Bytes = [bytes = "bytes"],
    }
    PHead {
        "1" chat: Bytes = [bytes = "bytes"], "2" seq: u64 = [uint64],
        "3" hash: Bytes = [bytes = "bytes"], "4" at_ms: u64 = [uint64],
    }
    PFrame {
        "1" id: u64 = [uint64], "2" item: Option<PItem> = [message],
        "3" heads: Vec<PHead> = [message, repeated],
    }
}

macro_rules! compare {
    ($name:expr, $ty:ty, $make:expr, $proto:expr) => {{
        let (old, new, proto): ($ty, $ty, PFrame) = ($make(1), $make(2), $proto);
        let (a, b, c) = (to_bytes(&(2u8, &old)), encode(&new), Bytes::from(proto.encode_to_vec()));
        println!("{}", $name);
        let write = time(|| to_bytes(&(2u8, black_box(&old))));
        let read = time(|| postcard::from_bytes::<(u8, $ty)>(black_box(&a)).unwrap());
        println!("  postcard {} bytes, encode {write}, decode {read}", a.len());
        let write = time(|| encode(black_box(&new)));
        let read = time(|| decode::<$ty>(black_box(&b)).unwrap());
        println!("  minicbor {} bytes, encode {write}, decode {read}", b.len());
        let write = time(|| black_box(&proto).encode_to_vec());
        let read = time(|| PFrame::decode(black_box(c.clone())).unwrap());
        println!("  prost {} bytes, encode {write}, decode {read}", c.len() + 1);
    }};
}

fn main() {
    let key = SigningKey::from_seed(&Secret::from_bytes([1; 32]));
    let (account, chat, hash) = (AccountId([2; 32]), ChatId([3; 16]), LogHash([4; 8]));
    let (at_ms, seq, fill) = (1_800_000_000_000, 5_000, |len| Bytes::from(vec![7; len]));
    let framed = |item| PFrame { id: 700, item: Some(item), heads: Vec::new() };
    for size in [140, 65_536] {
        let entry = |version| {
            let mut entry = Entry {
                version,
                chat,
                account,
                device: DeviceId(key.public().0),
                epoch: FactId([5; 32]),
                n: 900,
                prev: Hash([6; 32]),
                id: MessageId([7; 16]),
                original: None,
                body: Body::Message { generation: 3, ciphertext: fill(size) },
                signature: Default::default(),
            };
            entry.sign(&key);
            entry
        };
        let proto = Some(PEntry {
            version: 2,
            ids: [16, 32, 32, 32, 32, 16, 64].map(fill).into(),
            n: 900,
            skippable: true,
            body: Some(PBody { generation: 3, ciphertext: fill(size) }),
        });
        let append = |version| {
            let (entry, seals, hints) = (entry(version).into(), Vec::new(), Vec::new());
            let append = Append { attempt: 0, entry, seals, hints, key_record: hash, run: Some(9) };
            Call { id: 700, request: Request::Append(append) }
        };
        let item = PItem { entry: proto.clone(), a: 9, x: fill(8), ..PItem::default() };
        compare!(format!("append of {size}"), Call, append, framed(item));
        let push = |version| {
            let (entry, hints) = (entry(version).into(), Vec::new());
            FromNode::Notice(Notice::Entry(Stored {
                seq,
                prev_seq: seq,
                at_ms,
                hash,
                entry,
                hints,
                seal: None,
            }))
        };
        let item = PItem { entry: proto, a: seq, b: seq, c: at_ms, x: fill(8), ..PItem::default() };
        compare!(format!("push of {size}"), FromNode, push, framed(item));
        let [old, new] = [1, 2].map(entry);
        let signed = new.hash();
        let verify = time(|| key.public().verify(ENTRY_CONTEXT, &signed.0, &new.signature));
        println!(
            "hash: version 1 {}, version 2 {}; signature {verify}",
            time(|| old.hash()),
            time(|| new.hash())
        );
    }
    let answer = |answer| FromNode::Answer { id: 700, result: Ok(answer) };
    let saved = |_| {
        answer(Answer::Saved(Saved { seq, at_ms, hash, tip: Tip { n: 900, hash: Hash([6; 32]) } }))
    };
    let item = PItem { a: seq, b: at_ms, c: 900, x: fill(8), y: fill(32), ..PItem::default() };
    compare!("saved", FromNode, saved, framed(item));
    let sign_in =
        |_| Call { id: 1, request: Request::SignIn(SignIn::new(account, &key, &[0; 32])) };
    compare!(
        "sign-in",
        Call,
        sign_in,
        framed(PItem { x: fill(32), y: fill(32), z: fill(64), ..PItem::default() })
    );
    let heads = vec![Head { chat, seq, hash, at_ms }; 20];
    let moved = |_| {
        answer(Answer::Moved(Moved { heads: heads.clone(), cursor: fill(64), ..Moved::default() }))
    };
    let heads = vec![PHead { chat: fill(16), seq, hash: fill(8), at_ms }; 20];
    compare!(
        "20 heads",
        FromNode,
        moved,
        PFrame { heads, ..framed(PItem { x: fill(64), ..PItem::default() }) }
    );
}
