//! Lets a device with a long history begin at one of a group's latest key records.
//!
//! Facts vouch for each record by itself, so the live lane needs none from before the last change of
//! members that precedes it. The earlier ones come with the backfill, and have a roster of their own.

use super::MemberState;
use super::evidence::{Candidate, Evidence};
use super::roster::Roster;
use crate::Ctx;
use crate::calls::Lane;
use crate::chat::log::Log;
use crate::chat::wait::Wait;

/// Fewer changes than this are read about as fast as the facts.
const MIN_DEFERRED_CHANGES: usize = 32;

impl MemberState {
    /// Takes the `seq`s at which the store's whole list says that the key became outdated.
    pub(super) fn defer_older(&mut self, log: &Log, changes: &[u64]) {
        let mut unread =
            changes.iter().filter(|seq| (self.roster.seq + 1..=log.split).contains(seq));
        if unread.clone().count() >= MIN_DEFERRED_CHANGES
            && !log.has_control(log.split)
            && let Some(seq) = unread.next_back()
        {
            self.roster.begin_after(seq - 1);
        }
    }

    /// The `seq` above which the store is asked again for key records.
    pub fn records_wanted_after(&self, log: &Log) -> u64 {
        let lacks = |older: &&Roster| {
            log.is_read(Lane::Backfill) && older.generation + 1 < self.roster.first
        };
        self.roster.older.as_deref().filter(lacks).unwrap_or(&self.roster).seq
    }

    pub(super) fn apply_older(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        candidate @ Candidate { row, record }: Candidate<'_>,
    ) -> Result<(), Wait> {
        let (me, joined) = (cx.me().account, self.roster.joined_by(row.seq));
        let older =
            self.roster.older.as_deref().filter(|it| it.seq < row.seq).ok_or(Wait::Record)?;
        let is_next = record.generation == older.generation + 1
            || (!older.is_seated(&me) || joined > Some(older.seq))
                && evidence.log.has_read(row.seq - 1);
        self.check_by_facts(cx, evidence, candidate, is_next)?;
        self.roster.older.iter_mut().for_each(|older| older.advance(&me, row.seq, record));
        Ok(())
    }
}
