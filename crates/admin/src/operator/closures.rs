//! Closing accounts, and opening them again.
//!
//! The cluster and its ledger keep each decision. The operator's folder notes those that have taken
//! effect, so that they also hold after a recovery with no ledger.

use anyhow::{Context, Result, bail};
use lanternpost_identity::AccountId;
use lanternpost_node::Inquiry;
use lanternpost_server::control::Order;
use lanternpost_server::files;
use lanternpost_store::{Closure, Outcome};
use lanternpost_wire::{Answer, BackedUp, Denial, GroupFactId};

use super::accounts::{AccountInfo, Desk};
use super::{ClusterStatus, ORDER_TIMEOUT, Operator, lock};

const CLOSURES: &str = "closures.json";
/// How many decisions go in one inquiry.
const AT_ONCE: usize = 32;

impl Operator {
    /// Shuts an account's devices out, and takes it out of its groups. It erases nothing.
    pub fn close_account(&self, name: &str) -> Result<(AccountInfo, BackedUp)> {
        self.authority().context("a closing must be signed, though a suspension need not be")?;
        let mut desk = self.desk()?;
        let account = self.subject(&mut desk, name)?.account;
        let named = last_facts(&mut desk, account)
            .context("not every shard answers, so the account has not been closed")?;
        let closed = self.decide(&mut desk, name, Some(named.clone()))?;
        // The account may have changed a group meanwhile, and now no longer can.
        let found = last_facts(&mut desk, account)
            .context("the account is closed, but not every shard answers; repeat the command")?;
        if found == named { Ok(closed) } else { self.decide(&mut desk, name, Some(found)) }
    }

    /// Undoes a closing. The account has its history again, but is in none of its groups.
    pub fn reopen_account(&self, name: &str) -> Result<(AccountInfo, BackedUp)> {
        self.decide(&mut self.desk()?, name, None)
    }

    /// Every decision, oldest first.
    pub(super) fn closures(&self) -> Result<Vec<Closure>> {
        let path = self.dir.join(CLOSURES);
        if path.try_exists()? { files::read_json(&path) } else { Ok(Vec::new()) }
    }

    /// Gives every decision and removal to the nodes that answer, so that no shard serves in `era` without them.
    pub(super) fn brief(&self, status: &ClusterStatus, era: u64, serving: &[u16]) -> Result<()> {
        let all = self.closures()?;
        let removed = Some(Vec::from_iter(self.roster()?.retired)).filter(|it| !it.is_empty());
        for node in status.nodes.iter().filter(|it| it.report.is_some()) {
            let mut line = self.call(&node.info.addr, ORDER_TIMEOUT)?;
            for some in all.chunks(AT_ONCE).chain(all.is_empty().then_some(&[][..])) {
                let (closures, serving) = (some.into(), serving.into());
                let briefing =
                    lanternpost_node::Briefing { era, closures, serving, removed: removed.clone() };
                line.ask(&Order::Brief(briefing))?;
            }
        }
        Ok(())
    }

    /// Tells the cluster of every decision again.
    pub(super) fn repeat_closures(&self) -> Result<()> {
        let all = self.closures()?;
        all.chunks(AT_ONCE).try_for_each(|some| tell(&mut self.desk()?, some.into()).map(drop))
    }

    /// Closes an account whose last facts have been `found`, or with `None` opens it.
    fn decide(
        &self,
        desk: &mut Desk,
        name: &str,
        found: Option<Vec<GroupFactId>>,
    ) -> Result<(AccountInfo, BackedUp)> {
        let subject = self.subject(desk, name)?;
        let (account, name) = (subject.account, subject.name.clone());
        let held = held_closure(desk, account)?;
        let lock = lock(&self.dir)?;
        // A restore's tokens hold the decisions that were made before them.
        let mut roster = self.roster()?;
        roster.cancel_restore();
        self.save(&roster)?;
        let mut all = self.closures()?;
        let earlier = all.iter().chain(held.as_deref()).filter(|it| it.account == account);
        let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let decided_ms = earlier.map(|it| it.decided_ms().saturating_add(1)).fold(now_ms, u64::max);
        let closes = found.is_some();
        let held_ms = held.map_or(0, |it| it.decided_ms());
        let (at_ms, last_facts) = found.map_or((decided_ms, Vec::new()), |it| {
            Closure::amend(&mut all, &account, held_ms, (decided_ms, it))
        });
        let repeated_ms = Some(decided_ms).filter(|it| *it > at_ms);
        let (signature, part_signatures) = (None, None);
        let mut closure =
            Closure { account, name, at_ms, signature, last_facts, repeated_ms, part_signatures };
        if closes {
            let authority = self.authority()?;
            closure.sign(|digest| authority.sign_for_devices(digest).map(Into::into))?;
        }
        all.push(closure);
        let told = tell(desk, all[all.len() - 1..].into());
        // A decision that was refused must not take effect at some later recovery.
        let is_held = |it: Box<Closure>| it.decided_ms() == decided_ms;
        if told.is_ok() || held_closure(desk, account).is_ok_and(|it| it.is_some_and(is_held)) {
            files::write_json(&self.dir.join(CLOSURES), &all)?;
        }
        drop(lock);
        let backed_up = told?;
        let now = desk.describe(vec![account])?.pop();
        Ok((now.unwrap_or(AccountInfo { closed: closes, ..subject }), backed_up))
    }

    /// The account that is meant. After a recovery, an id may be that of one which is lost, and may
    /// return. Its name is then empty.
    fn subject(&self, desk: &mut Desk, typed: &str) -> Result<AccountInfo> {
        let id = typed.trim().parse().ok();
        match id {
            Some(id) if desk.is_unknown(id, typed)? && self.status()?.present_era() > 0 => {
                Ok(AccountInfo::of_lost(id))
            }
            _ => desk.named(typed),
        }
    }
}

/// The latest decision that the account's shard has.
fn held_closure(desk: &mut Desk, account: AccountId) -> Result<Option<Box<Closure>>> {
    match desk.ask(Inquiry::Profile(account))? {
        Ok(Outcome::Profile { closure, .. }) => Ok(closure),
        Err(Denial::NoSuchAccount) => Ok(None),
        Err(denial) => Err(denial.into()),
        Ok(_) => bail!("the node's answer does not fit the question"),
    }
}

/// A closing names these, so that they still count if a restore repeats it on older heads.
fn last_facts(desk: &mut Desk, account: AccountId) -> Result<Vec<GroupFactId>> {
    match desk.ask(Inquiry::LastFacts(account))?? {
        Outcome::GroupFactIds(facts) => Ok(facts),
        _ => bail!("the node's answer does not fit the question"),
    }
}

fn tell(desk: &mut Desk, closures: Vec<Closure>) -> Result<BackedUp> {
    let told = desk.ask(Inquiry::Close(closures));
    match told.context("not every shard has been told which accounts are closed")?? {
        Outcome::Answer(Answer::BackedUp(backed_up)) => Ok(backed_up),
        _ => bail!("the node's answer does not fit the question"),
    }
}
