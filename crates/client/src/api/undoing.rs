//! What some of the account's devices have done to a group, as an app sees it.

use serde::{Deserialize, Serialize};

use crate::{ChatCommand, GroupEvent};

/// The answer to [`ChatCommand::GroupUndoing`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GroupUndoing {
    /// What they and the admins whom they appointed have done, oldest first and dated by the cluster,
    /// each with whether it still has its effect.
    pub acts: Vec<(GroupEvent, bool)>,
    /// What reverses that, in this order. The group's rules may refuse any of them.
    pub steps: Vec<ChatCommand>,
}

impl std::fmt::Debug for GroupUndoing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("GroupUndoing").field("acts", &self.acts).finish_non_exhaustive()
    }
}
