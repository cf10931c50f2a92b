//! Tells devices of the shards from which no push can come, so that they don't think themselves current.

use std::collections::BTreeSet;

use lanternpost_wire::Notice;

use crate::{
    ConnId,
    gateway::{Context, sessions::Sessions},
};

const TOLD_PER_SWEEP: usize = 2_000;

#[derive(Debug, Default)]
pub(super) struct Silence {
    shards: Vec<u16>,
    untold: BTreeSet<ConnId>,
}

impl Silence {
    /// A device that comes later needs no notice, since it can't catch up with such a shard.
    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let silent = cx.common.follower().silent();
        if silent.list != self.shards {
            let all = sessions.matching(|it| it.user.as_ref().is_some_and(|it| it.expects_pushes));
            *self = Silence { shards: silent.list.clone(), untold: all.into_iter().collect() };
        }
        for _ in 0..TOLD_PER_SWEEP {
            let Some(conn) = self.untold.pop_first() else { break };
            if sessions.user(conn).is_some() {
                cx.notify(conn, Notice::Silent(silent.clone()));
            }
        }
    }
}
