//! What nodes say to each other of files' pieces, and the pieces' names.

use lanternpost_files::{Call, PieceName, Reply};
use lanternpost_wire::{Piece, cbor};

/// What parses must mean the same once written again.
pub fn check(input: &[u8]) -> bool {
    let (call, reply) =
        (cbor::from_slice::<Call>(input).ok(), cbor::from_slice::<Reply>(input).ok());
    assert_eq!(call.as_ref().and_then(|it| cbor::from_slice(&cbor::to_vec(it)).ok()), call);
    assert_eq!(reply.as_ref().and_then(|it| cbor::from_slice(&cbor::to_vec(it)).ok()), reply);
    let name = str::from_utf8(input).ok().and_then(PieceName::at);
    assert!(name.is_none_or(|name| name.path().as_bytes() == input));
    call.is_some() || reply.is_some() || name.is_some()
}

/// One of each kind that has parts.
pub fn seeds() -> Vec<Vec<u8>> {
    let name = PieceName { shard: 3, upload: 1 << 50, hash: Piece::of(b"piece").hash };
    let calls = [
        Call::Put(name, "piece".into()),
        Call::Get(name),
        Call::Has(vec![name]),
        Call::Keeps(name, 9),
    ];
    let replies = [Reply::Piece("piece".into()), Reply::Held(vec![true, false])];
    calls
        .iter()
        .map(cbor::to_vec)
        .chain(replies.iter().map(cbor::to_vec))
        .chain([name.path().into()])
        .collect()
}
