//! Sends that a suspended owner has not answered in time.
//!
//! The device does not count them as unconfirmed, yet it may save them once it wakes.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternpost_client::{Error, MessageId, Reply};
use tokio::sync::oneshot::{self, error::TryRecvError};

type Answer = oneshot::Receiver<Result<Reply, Error>>;

/// Clones share the list.
#[derive(Clone, Default)]
pub(super) struct Overdue(Arc<Mutex<Vec<(MessageId, Answer)>>>);

impl Overdue {
    pub(super) fn add(&self, id: MessageId, answer: Answer) {
        self.unanswered().push((id, answer));
    }

    pub(super) fn ids(&self) -> Vec<MessageId> {
        self.unanswered().iter().map(|(id, _)| *id).collect()
    }

    fn unanswered(&self) -> MutexGuard<'_, Vec<(MessageId, Answer)>> {
        let mut sends = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        sends.retain_mut(|(_, answer)| matches!(answer.try_recv(), Err(TryRecvError::Empty)));
        sends
    }
}
