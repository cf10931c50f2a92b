//! Version 0.2.0 derived a keyed message's id without its conversation.

use lanternpost_crypto::Hash;
use lanternpost_wire::MessageId;

use crate::Ctx;

/// The id that version 0.2.0 gave `key` in every conversation. Its messages are still in the logs.
pub fn former_id(cx: &Ctx, key: &str) -> MessageId {
    let signature = cx.me().signing.sign("lanternpost 1 send key", key.as_bytes());
    let hash = Hash::of("lanternpost 1 keyed message id", &[&signature.0]);
    MessageId(std::array::from_fn(|at| hash.0[at]))
}
