//! A made-up next version, with which tests upgrade a cluster. No release will have its number's
//! additions, so a cluster that has activated it is good for nothing but tests.
//!
//! It adds a call, a field to every call, a field to messages, and two kinds of entry. None of them is
//! declared in the protocol's types. So a program that is not told to speak this version meets them
//! just as it would meet those of a real release.

use bytes::Bytes;

use crate::cbor::{self, Unknown};
use crate::{Answer, Body, Call, Entry, Request, Version};

/// Its number.
pub const VERSION: Version = crate::VERSION + 1;
/// A node or device whose environment has this variable speaks the made-up version. It gains nothing
/// but a test of upgrades, so set it nowhere else. See `journal/decisions/envelope.md`.
pub const VARIABLE: &str = "LANTERNPOST_TEST_NEXT_VERSION";

const ECHO: u32 = 60_000;
const SKIPPABLE: u32 = 60_000;
const MANDATORY: u32 = 60_001;
const FIELD: &str = "next";

/// The newest version that this process speaks.
pub fn version_from_env() -> Version {
    if std::env::var_os(VARIABLE).is_some() { VERSION } else { crate::VERSION }
}

/// The new call. It is answered `Turn(number)`.
pub fn echo(number: u64) -> Request {
    Request::Unknown(Unknown::new(ECHO, (number,)))
}

/// The answer to `request`, if it is the new call.
pub fn answer(request: &Unknown) -> Option<Answer> {
    request.fields(ECHO).map(|(number,)| Answer::Turn(number))
}

/// The frame of `call`, with the new field.
pub(crate) fn frame(call: &Call) -> Bytes {
    let Call { id, request, last_push, is_urgent } = call;
    match request {
        Request::Unknown(request) => {
            crate::encode_as(VERSION, &(id, request, last_push, is_urgent, FIELD))
        }
        request => crate::encode_as(VERSION, &(id, request, last_push, is_urgent, FIELD)),
    }
}

/// A body of one of the new kinds. Both say what a [`Body::Message`] does.
pub fn body(skippable: bool, generation: u64, ciphertext: &[u8]) -> Body {
    let fields = (generation, <&minicbor::bytes::ByteSlice>::from(ciphertext));
    Body::Unknown { skippable, payload: Unknown::new(kind(skippable), fields) }
}

/// The generation and ciphertext of a body of one of the new kinds.
pub fn message(body: &Body) -> Option<(u64, Bytes)> {
    let Body::Unknown { skippable, payload } = body else { return None };
    let (generation, ciphertext): (u64, &minicbor::bytes::ByteSlice) =
        payload.fields(kind(*skippable))?;
    Some((generation, payload.encoding().slice_ref(ciphertext)))
}

/// The payload of a message with the new field, for [`Entry::original`].
pub fn extended(body: &Body) -> Option<Bytes> {
    let Body::Message { generation, ciphertext } = body else { return None };
    let ciphertext = <&minicbor::bytes::ByteSlice>::from(&ciphertext[..]);
    Some(cbor::to_vec(&(0, (generation, ciphertext, FIELD))).into())
}

/// Makes of an unsigned message what this version sends. A `text` that begins with `next:` goes as
/// the kind that may be skipped, one with `next!` as the other, and any other with the new field.
pub fn rewrite(entry: &mut Entry, text: &[u8]) {
    let Body::Message { generation, ciphertext } = &entry.body else { return };
    match text.first_chunk() {
        Some(b"next:") => entry.body = body(true, *generation, ciphertext),
        Some(b"next!") => entry.body = body(false, *generation, ciphertext),
        _ => entry.original = extended(&entry.body),
    }
}

/// Whether all that is unknown in `entry` is of this version.
pub(crate) fn explains(entry: &Entry) -> bool {
    message(&entry.body).is_some()
        || entry.original.is_some() && entry.original == extended(&entry.body)
}

fn kind(skippable: bool) -> u32 {
    if skippable { SKIPPABLE } else { MANDATORY }
}
