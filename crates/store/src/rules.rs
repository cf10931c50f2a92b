//! The versions of the store's rules.

use lanternpost_wire::Version;

/// Which rules judge a command. A log replays under those that it was written under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// Conversations have no screens.
    V1,
    /// There are no ballots (S9).
    V3,
    V4,
    V5,
    V6,
    V7,
}

impl Rules {
    pub fn of(version: Version) -> Self {
        match version {
            ..=1 => Self::V1,
            2 | 3 => Self::V3,
            4 => Self::V4,
            5 => Self::V5,
            6 => Self::V6,
            7.. => Self::V7,
        }
    }

    /// Whether each opening of a shard is followed by a [`Renewal`](crate::Renewal).
    pub fn renews_device_sets(self) -> bool {
        self >= Self::V6
    }

    /// Whether an acceptance is kept apart from a cut device's messages, and so can end.
    pub fn ends_acceptances(self) -> bool {
        self >= Self::V5
    }

    /// Whether a chat's writers are looked through where no row says if a cut one has written.
    pub fn recalls_cut_writers(self) -> bool {
        self >= Self::V6
    }

    /// Whether a file can be sent any number of times.
    pub fn has_unlimited_sends(self) -> bool {
        self >= Self::V5
    }

    /// Whether an upload's end is logged, and its refund repeated, even after a loss or a new leader.
    pub fn settles_uploads(self) -> bool {
        self >= Self::V5
    }

    /// Whether the time in which a shard did not serve counts towards no wait, a bar's included.
    pub fn discounts_outages(self) -> bool {
        self >= Self::V5
    }

    /// Whether a quarantine awaits every admin of a group, and every device whose lost link is back.
    pub fn awaits_all_who_may_know(self) -> bool {
        self >= Self::V6
    }

    /// Whether a fact that removes a member whom its author spares writes nothing, and so needs no ledger.
    pub fn ignores_spared_facts(self) -> bool {
        self >= Self::V6
    }

    /// Whether all that bars someone is taken while the ledger is down, is shown to the devices that may
    /// have to give it back, and outlasts a recovery on the disks that hold it.
    pub fn keeps_bars(self) -> bool {
        self >= Self::V7
    }

    /// Whether a recovery swaps its devices in one batch, and is refused once its own device is out.
    pub fn keeps_a_device(self) -> bool {
        self >= Self::V7
    }

    /// Whether the ledger is told how far the shard's time has come while a dispute is open.
    pub fn records_time(self) -> bool {
        self >= Self::V7
    }

    pub fn has_ballots(self) -> bool {
        self >= Self::V4
    }

    /// Whether edits and deletions are listed for members who return to a group.
    pub fn lists_amendments(self) -> bool {
        self >= Self::V6
    }

    /// Whether an admin's resignation waits (G9). Before that, only a newcomer's succession did.
    pub fn holds_resignations(self) -> bool {
        self >= Self::V6
    }

    /// Whether a device's own repeat only ever finishes a request to resign, and a new heir ends one.
    pub fn ends_resignations(self) -> bool {
        self >= Self::V7
    }

    /// Whether an account's latest links are dated.
    pub fn dates_links(self) -> bool {
        self >= Self::V7
    }

    /// Whether a chain end is also kept beside its log, with the last links of its chain.
    pub fn keeps_endings(self) -> bool {
        self >= Self::V6
    }

    /// Whether only a newcomer's succession waits.
    pub fn holds_newcomers(self) -> bool {
        self == Self::V5
    }

    /// Whether a conversation keeps who brought each member in and who has answered, and paces its keys.
    pub fn screens_chats(self) -> bool {
        self >= Self::V3
    }

    /// Whether a group that is answered stays muted for those who have left it.
    pub fn keeps_past_members_muted(self) -> bool {
        self >= Self::V7
    }

    /// Whether a message is stored with the cluster's uptime.
    pub fn keeps_uptimes(self) -> bool {
        self >= Self::V5
    }
}
