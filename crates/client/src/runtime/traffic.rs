//! What passes between a device and its connections.

use lanternpost_wire::Call;

use crate::{Input, LinkId};

#[derive(Clone)]
pub(super) enum Traffic {
    In(Box<Input>),
    Out(LinkId, Box<Call>),
}
