//! A new cluster takes no sign-up until it has had a continuous backup with a whole ledger.
//!
//! Only a look at all nodes shows that, so whichever command or follower first sees it tells them.

use lanternpost_backup::Choice;
use lanternpost_server::control::LedgerOrder;

use super::{BackupState, ClusterStatus, LedgerState, Operator};

impl ClusterStatus {
    fn has_whole_backup(&self) -> bool {
        let is_followed = self.followers.iter().any(|it| it.running)
            && self.backup.is_some_and(|it| it.age_ms.is_some() && !it.has_failed());
        let is_in_bucket = (self.bucket_backup.as_ref())
            .is_some_and(|it| it.age_ms.is_some() && it.state != BackupState::Stopped);
        self.ledger.state == LedgerState::Whole && (is_followed || is_in_bucket)
    }
}

impl Operator {
    /// Lets sign-ups begin, if that is due. Returns whether it has.
    pub(super) fn begin_sign_ups(&self, status: &ClusterStatus) -> bool {
        let is_due = status.ledger.awaits_backup && status.has_whole_backup();
        let Some(word) = status.ledger.choice.clone().filter(|_| is_due) else { return false };
        let order = LedgerOrder::Learn(Choice { first_whole: Some(word.id), ..word });
        // The nodes pass it on, but a sign-up may reach any of them next. The next look repeats a failure.
        let answering = status.nodes.iter().filter(|it| it.report.is_some());
        answering.filter(|it| self.order_ledger(&it.info.addr, order.clone()).is_ok()).count() > 0
    }
}
