//! Pieces take no relayed link, so a node tells devices soon that it can't reach a file's homes.

use std::pin::pin;

use futures_util::future::select;
use lanternpost_replica::NodeId;

use crate::service::RETRY_MS;
use crate::{Call, FileService, Reply};

impl FileService {
    /// Asks a node for a device, which may have to try another gateway before its time is up.
    pub(crate) async fn ask_home(&self, node: NodeId, call: Call) -> Reply {
        let cut = async {
            loop {
                self.runtime.sleep(RETRY_MS).await;
                if self.runtime.is_cut_from(node).await {
                    return Reply::Failed;
                }
            }
        };
        select(pin!(self.ask(node, call)), pin!(cut)).await.factor_first().0
    }
}
