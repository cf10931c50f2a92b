//! Which commands an overloaded leader still takes.

use lanternpost_wire::Body;

use crate::Command;

impl Command {
    /// An overload is made of entries, files and history. A removal or a recovery needs none of those but
    /// chain ends. Naming those, and not the many steps of a removal, leaves no step out.
    pub(crate) fn is_urgent(&self) -> bool {
        match self {
            Self::Append { append, .. } => matches!(append.entry.body, Body::ChainEnd { .. }),
            Self::File(_) | Self::OldHistory { .. } | Self::Wakeups(..) | Self::Echo { .. } => {
                false
            }
            _ => true,
        }
    }
}
