//! The rules by which earlier versions admitted a leaving that is no fact. Nodes now take none, but their
//! logs and backups hold commands that must give the same state when they are replayed.

use lanternpost_replica::Kv;
use lanternpost_wire::{Body, Denial, ERA_SHIFT, Entry, Members, StaleReason};

use crate::chat::bars::Bars;
use crate::chat::device_set::held;
use crate::chat::group::admission::{AdmissionContext, Objection, require};
use crate::chat::group::has_facts;
use crate::chat::state::{Access, Log};
use crate::chat::{Asker, Proposed};

impl AdmissionContext<'_> {
    /// The members after a leaving.
    pub(in crate::chat) fn admit_old_leaving(
        &self,
        entry: &Entry,
        before: &Members,
    ) -> Result<Members, Objection> {
        let log = self.log;
        require(!has_facts(&entry.chat, self.kv), StaleReason::Heads)?;
        if let Body::LeaveAt { generation, record_seq } = entry.body {
            let is_current = (generation, record_seq) == (log.generation, log.generation_seq);
            require(is_current, StaleReason::Generation)?;
        } else if let Body::GivenBack { generation, leaving } = &entry.body {
            require(*generation == log.generation, StaleReason::Generation)?;
            let device_set = held(&leaving.account, self.kv);
            // It takes an admin's record to come back, so this is a leaving from the present stay.
            let is_due = leaving.follows(log.last_by_admin())
                && leaving.account != entry.account
                && device_set.is_some_and(|it| it.devices.contains(&leaving.device));
            require(is_due, Denial::NotAdmin)?;
        }
        Ok(before.after_leave(&entry.leaver().unwrap_or(entry.account))?)
    }
}

/// Refuses another account's leaving if a barred device signed it, or the account may have returned since.
pub(in crate::chat) fn check_given_back(
    proposed: &Proposed,
    log: &Log,
    bars: &Bars,
    kv: &Kv,
) -> Result<(), Denial> {
    let entry = &proposed.append.entry;
    let Body::GivenBack { leaving, .. } = &entry.body else { return Ok(()) };
    let author = Asker::new(leaving.device, 0);
    let is_barred = bars.check(&leaving.account, author, proposed.index).is_err();
    // A rollback uses a `seq` again, so only a restore shows a leaving to be later than a return.
    let is_restored = log.last_by_admin().1 >> ERA_SHIFT < proposed.restores;
    let access = Access::key(&leaving.account, &entry.chat).get::<Access>(kv);
    let may_be_back = !is_restored && access.is_none_or(|it| it.left_at().is_some());
    if is_barred || may_be_back { Err(Denial::NotAdmin) } else { Ok(()) }
}
