//! Whether to believe a group's first fact, which no one signs.

use lanternpost_group::{Change, Fact, Invalid};

use crate::Ctx;
use crate::chat::log::Log;
use crate::chat::membership::MemberState;
use crate::chat::membership::admit::Objection;
use crate::chat::wait::Wait;

impl MemberState {
    /// Stops unless `root`, which the store lists at `seq`, may take the place of any that is held.
    /// Two imports differ only if the store has lost old key records.
    pub(in crate::chat::membership) fn check_root(
        &mut self,
        cx: &mut Ctx,
        log: &Log,
        root: &Fact,
        seq: u64,
    ) -> Result<(), Objection> {
        let is_old = self.roster.members().or_else(|| self.last_members(&cx.db)).is_some();
        let members = match root.change() {
            Change::Create { .. } if !is_old => return Ok(()),
            Change::Import { members, .. } if self.is_before_facts(0) && self.roster.seq < seq => {
                members
            }
            _ => return Err(Invalid::OtherRoot.into()),
        };
        if self.roster.seated(seq).as_ref().and_then(Fact::import).as_ref() == Some(root) {
            return Ok(());
        }
        if members.contains(&cx.me().account) || !log.has_control(seq - 1) {
            return Err(Wait::Record.into());
        }
        self.import_seq = Some(seq);
        self.check_line_to_import(cx, root)?;
        self.import_seq = None;
        Ok(())
    }
}
