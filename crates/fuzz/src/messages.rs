//! What a message holds once it is decrypted.

use lanternpost_client::{Attachment, Content, check_plaintext};
use lanternpost_wire::cbor;

/// The client's parsers must agree on it, and it must mean the same once written again.
pub fn check(input: &[u8]) -> bool {
    check_plaintext(input, &mut crate::rng())
}

/// A text alone and after each kind of earlier message, a reply, an edit, a file, and an entry that
/// is passed on.
pub fn seeds() -> Vec<Vec<u8>> {
    let (app, target) = (Content::FIRST_APP_KIND, [7; 17]);
    let entry = cbor::to_vec(&*crate::entries::script()[1].entry);
    let files =
        crate::attachments::seeds().into_iter().filter(|it| Attachment::decode(it).is_some());
    let parts: [&[&[u8]]; 6] = [
        &[&[1, 0], "hi @Ada. ＠bo".as_bytes()],
        &[&[0x81, 0], b"again"],
        &[&[0x82], &[9; 32], &[1, 0], b"later"],
        &[&[1, app, 0], &target, b"\x02ok"],
        &[&[1, app, 1], &target, b"\0\x02ok"],
        &[&[1, 2, 0x84, 1, 1], &entry, &[0x58, 32], &[9; 32]],
    ];
    let files = files.map(|file| [vec![1, 4], file].concat());
    parts.into_iter().map(<[_]>::concat).chain(files).collect()
}
