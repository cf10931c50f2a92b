//! Who did what in a group.

use lanternpost_identity::AccountId;

use crate::FactId;

/// One line of a group's log. A change that changed nothing has none, unless it is void.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// The fact that caused it.
    pub fact: FactId,
    /// That fact's time.
    pub at_ms: u64,
    /// Who did it. `None` for an import, a closing or a succession.
    pub by: Option<AccountId>,
    /// To whom it happened. For a renaming, its author.
    pub account: AccountId,
    /// What happened.
    pub kind: Kind,
    /// What has come of it.
    pub effect: Effect,
}

/// What happened to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It created the group.
    Created,
    /// It was a member when the group's facts began.
    Imported,
    /// It was added.
    Added,
    /// It was removed.
    Removed,
    /// It left.
    Left,
    /// The operator closed it.
    Closed,
    /// It was made an admin.
    Appointed,
    /// It stepped down, or was demoted.
    Demoted,
    /// It became the admin because none was left.
    Succeeded,
    /// It changed the title.
    Renamed,
}

/// Whether a change holds, now that the facts which crossed it are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It does.
    Counts,
    /// It does not. An admin can make it again.
    Void,
    /// It is a removal or demotion that holds, although its author had lost the post. An admin can
    /// add or appoint the account again.
    ByPastAdmin,
}
