//! Tells the node's file service when a shard's file log has changed.

use std::collections::BTreeMap;

use lanternpost_replica::ShardId;

use super::Context;
use crate::{Output, shard_task::ShardTask};

/// Where each log was last said to end.
#[derive(Debug, Default)]
pub(super) struct FileNews(BTreeMap<ShardId, u64>);

impl FileNews {
    /// Returns the shard task that the shard's leader should run, if an upload may have expired.
    pub fn review(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        date_ms: Option<u64>,
    ) -> Option<ShardTask> {
        let files = cx.host.read(shard, |machine, _| machine.files())?;
        if self.0.insert(shard, files.log_end).unwrap_or(0) != files.log_end {
            cx.outputs.push_back(Output::FileLogEnd(shard, files.log_end));
        }
        let (due_ms, at_ms) = (files.expiry_ms?, date_ms?);
        (due_ms <= at_ms).then_some(ShardTask::Expire { shard, at_ms })
    }
}
