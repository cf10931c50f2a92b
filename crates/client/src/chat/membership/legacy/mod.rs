//! Verifying the key records and leavings by which versions 0.2.0 and 0.3.0 changed a group's members.
//!
//! A member follows them in order, with `leavings`. A device that joined late has to start
//! somewhere: `joining` and `succession` say what it may believe. The group's next key or change
//! turns its members into a first fact, which `import` checks. Nothing brings such changes back
//! if the store loses them, but `acquaintances` keeps the device safe.

mod acquaintances;
mod import;
mod joining;
mod leavings;
mod ratify;
mod succession;

use lanternpost_wire::{Members, Origin, Position};

pub use self::ratify::ratify;
pub use self::succession::Succession;
use crate::Ctx;
use crate::chat::membership::MemberState;
use crate::chat::membership::evidence::{Candidate, Evidence};
use crate::chat::membership::roster::Latest;
use crate::chat::wait::Wait;

impl MemberState {
    /// Stops unless a group's record that names no facts follows from those before it.
    pub(super) fn check_old_record(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        candidate @ Candidate { row, record }: Candidate<'_>,
    ) -> Result<(), Wait> {
        let (roster, author) = (&*self.roster, &row.author.account);
        let joins = roster.is_absent_before(&cx.me().account, row.seq);
        let is_next = record.generation == roster.generation + 1
            && (roster.keeps_members(record) && roster.is_seated(author)
                || Members::after_key(roster.seated(row.seq).as_ref(), &self.chat, author, record)
                    .is_ok());
        if !self.is_before_facts(row.seq) {
            return Err(Wait::Record);
        } else if joins && record.generation != 1 {
            self.check_joining(cx, evidence, candidate)?;
        } else if !is_next {
            return Err(Wait::Record);
        }
        let at = Position { chat: self.chat, seq: row.seq };
        record.added.iter().for_each(|it| Latest::note(&mut cx.db, at, *it, false));
        self.introduce(&mut cx.db, candidate, joins);
        Ok(())
    }

    /// Whether the entry at `seq` may be from before the group had facts.
    fn is_before_facts(&self, seq: u64) -> bool {
        self.roster.facts().is_none_or(|view| {
            let is_created = matches!(view.state.origin(), Some(Origin::Group { creator, nonce })
                if view.root == Some(lanternpost_group::Fact::create(creator, nonce).id()));
            !is_created && !(1..=seq).contains(&view.listing.first_seq)
        })
    }
}
