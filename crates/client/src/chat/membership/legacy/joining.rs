//! Whether to believe the record that lets this account into a group that exists already (D1).
//!
//! A joiner has seen nothing since it departed, if it was ever in, so it takes the admin's word for
//! the members. The record must not be a way round what the device has verified: the account must
//! really be outside, and the author must be the admin by a line that begins no earlier than that.

use lanternpost_wire::{Members, Origin, Tip};

use crate::Ctx;
use crate::chat::chains::proof;
use crate::chat::common::facts::{Author, AuthorStatus};
use crate::chat::membership::MemberState;
use crate::chat::membership::evidence::{Candidate, Evidence};
use crate::chat::membership::roster::Leaving;
use crate::chat::wait::Wait;

impl MemberState {
    /// Stops unless `record` may let this account in.
    pub(super) fn check_joining(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        candidate: Candidate<'_>,
    ) -> Result<(), Wait> {
        let (me, Candidate { row, record }) = (cx.me().account, candidate);
        let by_admin =
            |members: Members| members.get(&row.author.account).is_some_and(|it| it.admin);
        let is_creator = matches!(record.origin, Origin::Group { creator, .. } if creator == me);
        let is_first_stay = self.roster.generation == 0;
        let fits = evidence.log.has_control(row.seq - 1)
            && !(is_first_stay && is_creator)
            && record.added.contains(&me)
            && Members::stated(&self.chat, record).is_ok_and(by_admin);
        if !fits {
            return Err(Wait::Record);
        }
        if !is_first_stay {
            self.check_departure(cx, evidence)?;
        }
        self.check_succession(cx, candidate)
    }

    /// Stops unless the entry that has put this account out counts under D2. Otherwise a thief
    /// could put it out with a removed device, and have it let in again beside accomplices.
    fn check_departure(&self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        let Some(seq) = self.roster.old_leaving(&cx.me().account) else {
            let removal = self.record(&cx.db, self.roster.generation).ok_or(Wait::Record)?;
            return if removal.chained {
                Ok(())
            } else {
                self.check_chain_end(cx, removal.author, removal.tip())
            };
        };
        let Leaving { author, n, hash, chained, .. } = self.roster.leavings[&seq];
        if chained {
            return Ok(());
        }
        // Only its chain shows that a leaving is not an old one offered again. But a device with no
        // cache does not wait to read its history first.
        let chain = evidence.chains.get(&cx.db, author.device, evidence.log.lane_of(seq));
        if evidence.log.boundary.is_some_and(|boundary| seq > boundary) || chain.tip.n >= n {
            return Err(Wait::Record);
        }
        self.check_chain_end(cx, author, Tip { n, hash })
    }

    /// Stops unless `by` is a present device, or its entry `at` has been shown to lead to its chain end.
    fn check_chain_end(&self, cx: &mut Ctx, by: Author, at: Tip) -> Result<(), Wait> {
        if by.status(cx) == AuthorStatus::Member || proof::is_proved(&cx.db, self.chat, &at.hash) {
            return Ok(());
        }
        Err(Wait::Departure { account: by.account, device: by.device, at })
    }
}
