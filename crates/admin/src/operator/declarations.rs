//! What only the operator can know: that silent nodes are off, and what a copy of the folder has missed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_server::pki::AUTHORITY_KEY;

use super::sealing::OutOfReach;
use super::{Operator, ROSTER, Roster, lock};

/// Copying the folder takes less than this, and founding a cluster takes more.
const COPYING: Duration = Duration::from_millis(50);
/// What earlier releases made at `init` beside the authority's key, and never replaced.
const OTHER_KEYS: [&str; 4] = ["authority.crt", "tls.crt", "tls.key", "invitation.key"];

/// Nodes that reach none of the present ones can't know that they were given up.
pub(super) fn ensure_off<'a>(silent: impl Iterator<Item = &'a str>, off: &[String]) -> Result<()> {
    let names = Vec::from_iter(silent);
    let list = names.join(",");
    ensure!(
        names.iter().all(|name| off.iter().any(|it| it.trim() == *name)),
        "these nodes are silent, but if they run again they can call messages saved that are then \
         lost: {list}. Switch them off so that nothing starts them, and repeat this with --off {list}"
    );
    Ok(())
}

impl Operator {
    /// Tells this folder from its copies.
    pub(super) fn place(&self) -> Result<u64> {
        lanternpost_server::files::identity(&self.dir)
    }

    /// Whether `roster` was copied here, and has not met its cluster since.
    pub(super) fn is_unproven_copy(&self, roster: &Roster) -> Result<bool> {
        let here = self.place()?;
        Ok(roster.place.is_some_and(|place| place != here))
    }

    /// Whether another copy of this folder may have begun eras that `roster` does not know of.
    pub(super) fn may_have_missed_eras(&self, roster: &Roster) -> Result<bool> {
        match roster.place {
            Some(_) => self.is_unproven_copy(roster),
            None => Ok(self.was_used_here() != Some(true)),
        }
    }

    /// Releases before 0.5.0 note no place. Their commands replace the roster and then the cluster's
    /// file well after the keys were made, while a copy makes all files at once or in another order,
    /// or dates them back.
    fn was_used_here(&self) -> Option<bool> {
        let made = |path: PathBuf| path.metadata().ok()?.created().ok();
        let roster = made(self.dir.join(ROSTER))?;
        let copied = made(self.dir.join(AUTHORITY_KEY))? + COPYING;
        let is_backdated = self.dir.join(ROSTER).metadata().ok()?.modified().ok()? < roster;
        let has_late_key = OTHER_KEYS.iter().any(|name| made(self.dir.join(name)) > Some(roster));
        Some(
            copied < roster
                && roster <= made(self.cluster_file())?
                && !is_backdated
                && !has_late_key,
        )
    }

    /// Takes the operator's word that no other copy of this folder has founded what it is to found, and
    /// that a ledger which a restore leaves behind is gone if it is out of reach.
    pub fn vouch_for_founding(&self) -> Result<()> {
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        if roster.first_founder().is_some() {
            roster.place = Some(self.place()?);
        }
        if self.hand_over_ledger(&roster).is_err_and(|it| it.is::<OutOfReach>()) {
            roster.restore.iter_mut().for_each(|it| it.ledger = None);
        }
        self.save(&roster)
    }
}
