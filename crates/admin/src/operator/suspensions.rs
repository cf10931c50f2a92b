//! Suspensions that were ordered while the ledger was down.
//!
//! Only the nodes' disks have one until the ledger is back, and no device would give it back. So the
//! operator's folder notes it, and repeats it after a recovery unless the account's limits have changed since.

use anyhow::Result;
use lanternpost_identity::AccountId;
use lanternpost_node::Inquiry;
use lanternpost_server::files;
use lanternpost_store::{Outcome, Restriction};
use serde::{Deserialize, Serialize};

use super::{Operator, lock};

const SUSPENSIONS: &str = "suspensions.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Unwritten {
    account: AccountId,
    /// The index of the account's quota just before, which any later order overtakes.
    seen: u64,
    era: u64,
}

impl Operator {
    pub(super) fn note_unwritten_suspension(&self, account: AccountId, seen: u64) -> Result<()> {
        let new = Unwritten { account, seen, era: self.status()?.present_era() };
        self.change_suspensions(|all| all.push(new))
    }

    /// Follows an order that the ledger has.
    pub(super) fn forget_suspension(&self, account: AccountId) -> Result<()> {
        self.change_suspensions(|all| all.retain(|it| it.account != account))
    }

    /// Repeats those that a recovery has lost. Returns a sentence for each.
    pub(crate) fn repeat_suspensions(&self) -> Result<Vec<String>> {
        let (mut all, mut said) = (self.suspensions()?, Vec::new());
        if all.is_empty() {
            return Ok(said);
        }
        let (era, mut desk) = (self.status()?.present_era(), self.desk()?);
        all.retain(|it| it.era < era);
        for note @ Unwritten { account, seen, .. } in all {
            let now = desk.describe(vec![account])?.pop();
            if let Some(name) = now.filter(|it| !it.suspended).map(|it| it.name) {
                let outcome =
                    desk.ask(Inquiry::Restrict(account, Restriction::Suspend, seen))??;
                said.push(match outcome {
                    Outcome::Overtaken => format!(
                        "@{name} was suspended while the ledger was down, and is not now. Unless an operator has resumed it, suspend it again."
                    ),
                    _ => format!("@{name} is suspended again, since the recovery had lost that."),
                });
            }
            self.change_suspensions(|all| all.retain(|it| *it != note))?;
        }
        Ok(said)
    }

    fn suspensions(&self) -> Result<Vec<Unwritten>> {
        let path = self.dir.join(SUSPENSIONS);
        if path.try_exists()? { files::read_json(&path) } else { Ok(Vec::new()) }
    }

    fn change_suspensions(&self, change: impl FnOnce(&mut Vec<Unwritten>)) -> Result<()> {
        let _lock = lock(&self.dir)?;
        let before = self.suspensions()?;
        let mut after = before.clone();
        change(&mut after);
        if after != before {
            files::write_json(&self.dir.join(SUSPENSIONS), &after)?;
        }
        Ok(())
    }
}
