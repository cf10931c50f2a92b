//! Tells devices of the shards from which no push can come, so that they don't think themselves current.

use std::collections::BTreeSet;

use lanternpost_wire::Notice;

use crate::{
    ConnId,
    gateway::{Context, Gateway},
};

const TOLD_PER_SWEEP: usize = 2_000;

#[derive(Debug, Default)]
pub(crate) struct Silence {
    shards: Vec<u16>,
    untold: BTreeSet<ConnId>,
}

impl Gateway {
    /// A device that comes later needs no notice, since it can't catch up with such a shard.
    pub(crate) fn tell_of_silence(&mut self, cx: &mut Context) {
        let silent = self.common.follower().silent();
        if silent.list != self.silence.shards {
            let all =
                self.sessions.matching(|it| it.user.as_ref().is_some_and(|it| it.expects_pushes));
            self.silence =
                Silence { shards: silent.list.clone(), untold: all.into_iter().collect() };
        }
        for _ in 0..TOLD_PER_SWEEP {
            let Some(conn) = self.silence.untold.pop_first() else { break };
            if self.sessions.user(conn).is_some() {
                self.notify(cx, conn, Notice::Silent(silent.clone()));
            }
        }
    }
}
