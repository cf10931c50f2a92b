//! Which version of the protocol a device and its cluster have in common.

use lanternpost_wire::{
    Answer, Denial, Failure, FromNode, Notice, Request, Version, Welcome, next,
};

#[derive(Default)]
pub(crate) struct Versions {
    /// The newest that this device speaks.
    pub(crate) own: Version,
    /// The cluster's active one, as last heard.
    active: Version,
    /// Whether a node has turned this device away for its version, and none has answered it since.
    pub(crate) is_too_old: bool,
}

impl Versions {
    /// The newest version whose calls and entries the device may send.
    pub(crate) fn agreed(&self) -> Version {
        self.own.min(self.active)
    }

    /// Whether a long call may go in parts.
    pub(super) fn has_parts(&self) -> bool {
        self.agreed() >= lanternpost_wire::PARTS_VERSION
    }

    /// Notes what `frame` says of versions, and returns any call that follows from that.
    pub(super) fn hear(&mut self, frame: &FromNode) -> Option<Request> {
        self.is_too_old &= !matches!(frame, FromNode::Answer { .. });
        match frame {
            FromNode::Answer { result: Ok(Answer::Welcome(Welcome { active, .. })), .. }
            | FromNode::Notice(Notice::Active(active)) => {
                self.active = *active;
                (self.agreed() == next::VERSION).then(|| next::echo(next::VERSION.into()))
            }
            FromNode::Notice(Notice::Closing(Failure::Denied(Denial::Version(_)))) => {
                self.is_too_old = true;
                None
            }
            _ => None,
        }
    }
}
