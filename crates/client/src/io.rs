//! What a device is told by its driver, and asks of it.

use lanternpost_wire::{Binding, Busy, Call, FromNode, FrontNotice, NodeAddress, NodeId};

use crate::{CommandId, Error, Event, Reply};

/// Names one connection. The device never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// What the network tells a device.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every input is a frame")]
pub enum Input {
    /// This node has answered a dial. A front may lead to another than the one that was dialled.
    Certified(LinkId, NodeId),
    /// A dial succeeded, and the connection has this binding.
    Connected(LinkId, Binding),
    /// A frame arrived.
    Frame(LinkId, FromNode),
    /// A dial failed, or a connection ended.
    Closed(LinkId),
    /// Something answered a dial that is not yet complete, or part of a long frame arrived.
    Progress(LinkId),
    /// The front that the connection passes through has said this. A driver need not report it.
    Front(LinkId, FrontNotice),
    /// What answered a dial asks the device to wait.
    Busy(LinkId, Busy),
}

/// What a device asks of its surroundings.
#[derive(Debug)]
pub enum Output {
    /// Connect to a node, and report with [`Input::Connected`] or [`Input::Closed`].
    Dial {
        /// The new connection.
        link: LinkId,
        /// Where to.
        node: NodeAddress,
        /// What the hello is to say.
        purpose: lanternpost_wire::Purpose,
    },
    /// Send a frame.
    Send {
        /// The connection.
        link: LinkId,
        /// The frame.
        frame: Call,
    },
    /// Close a connection or give up its dial. No report is needed.
    Close(LinkId),
    /// A command has ended.
    Reply(CommandId, Result<Reply, Error>),
    /// Something happened.
    Event(Event),
}

impl Input {
    /// The connection that this is about.
    pub fn link(&self) -> LinkId {
        let (Self::Connected(link, _)
        | Self::Certified(link, _)
        | Self::Frame(link, _)
        | Self::Front(link, _)
        | Self::Closed(link)
        | Self::Busy(link, _)
        | Self::Progress(link)) = self;
        *link
    }
}
