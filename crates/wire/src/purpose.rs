//! What a device says of a connection before its handshake, by a further name among its protocols.

/// Why a device dials, least pressing first. Anyone can claim any, and no node selects their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// It has a working connection. A crowded node puts this one off, and a full one makes no room for it.
    Standby,
    /// It has none.
    #[default]
    Usual,
    /// It has none, and someone is waiting, as for a send. These have a line of their own.
    Hurried,
    /// It has none, and a removal or a recovery is waiting. Each address may have a few such pass a crowd.
    Urgent,
}

impl Purpose {
    /// The name that a hello offers for it.
    pub fn protocol(self) -> Option<&'static [u8]> {
        match self {
            Self::Standby => Some(b"lanternpost-standby"),
            Self::Usual => None,
            Self::Hurried => Some(b"lanternpost-hurried"),
            Self::Urgent => Some(b"lanternpost-urgent"),
        }
    }

    /// That of a hello which offers these names.
    pub fn of<'a>(offered: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let named = |name| {
            [Self::Standby, Self::Hurried, Self::Urgent]
                .into_iter()
                .find(|it| it.protocol() == name)
        };
        offered.into_iter().map(Some).find_map(named).unwrap_or_default()
    }
}
