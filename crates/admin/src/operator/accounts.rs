//! Listing accounts, and changing what one may do.

use std::time::{Duration, Instant};

use std::cmp::Reverse;

use anyhow::{Context, Result, bail};
use lanternpost_identity::AccountId;
use lanternpost_node::Inquiry;
use lanternpost_server::control::{Order, Reply};
use lanternpost_store::{AccountLimits, Claim, Outcome, Quota, Restriction};
use lanternpost_wire::{Answer, Denial, Failure};
use serde::Serialize;

use super::line::Line;
use super::{ORDER_TIMEOUT, Operator};

/// How many inquiries a node works on at once for an operator.
const AT_ONCE: usize = 16;
/// How long the shards have to hear of a suspension or its end, and how often that is checked.
const TELLING_TIMEOUT: Duration = Duration::from_secs(10);
const TELLING_PAUSE: Duration = Duration::from_millis(20);

/// An account, as an operator sees it.
#[derive(Clone, Debug, Serialize)]
pub struct AccountInfo {
    /// Its name.
    pub name: String,
    /// Its id.
    pub account: AccountId,
    /// How many devices it has.
    pub devices: u32,
    /// All that it has stored, counting each byte once whatever the number of replicas.
    pub stored_bytes: u64,
    /// What its files take.
    pub file_bytes: u64,
    /// What they may take.
    pub file_limit_bytes: u64,
    /// Whether it is suspended.
    pub suspended: bool,
    /// Whether it is closed.
    pub closed: bool,
    /// The limits that apply to it.
    pub limits: AccountLimits,
}

impl AccountInfo {
    /// All that is known of an account that the cluster does not have.
    pub(super) fn of_lost(account: AccountId) -> Self {
        Self {
            name: String::new(),
            account,
            devices: 0,
            stored_bytes: 0,
            file_bytes: 0,
            file_limit_bytes: 0,
            suspended: false,
            closed: false,
            limits: AccountLimits::default(),
        }
    }
}

/// A line to one node, through which every shard can be asked.
pub(super) struct Desk {
    line: Line,
    /// That node's default limits, once it has answered.
    defaults: AccountLimits,
    default_file_bytes: u64,
}

impl Desk {
    /// Only a denial is a result. Any other failure leaves the whole answer in doubt.
    pub fn ask_all(
        &mut self,
        inquiries: impl IntoIterator<Item = Inquiry>,
    ) -> Result<Vec<Result<Outcome, Denial>>> {
        let mut all = Vec::new();
        for some in Vec::from_iter(inquiries).chunks(AT_ONCE) {
            let Reply::Outcomes(results, defaults) = self.line.ask(&Order::Inquire(some.into()))?
            else {
                bail!("the node's answer does not fit the question");
            };
            self.defaults = defaults;
            for result in results {
                all.push(match result {
                    Ok(outcome) => Ok(outcome),
                    Err(Failure::Denied(denial)) => Err(denial),
                    Err(failure @ Failure::Unwritten(_)) => return Err(failure.into()),
                    Err(failure) => bail!("{failure}; try again"),
                });
            }
        }
        Ok(all)
    }

    pub fn ask(&mut self, inquiry: Inquiry) -> Result<Result<Outcome, Denial>> {
        self.ask_all([inquiry])?.pop().context("the node gave no answer")
    }

    /// Waits until every shard with a conversation of `account` has heard of its last change.
    fn await_telling(&mut self, account: AccountId) -> Result<()> {
        let deadline = Instant::now() + TELLING_TIMEOUT;
        loop {
            let Outcome::Progress(progress) = self.ask(Inquiry::Progress(account))?? else {
                bail!("the node's answer does not fit the question");
            };
            if progress.untold == 0 {
                return Ok(());
            } else if Instant::now() >= deadline {
                bail!(
                    "the order is saved, but does not hold yet in the account's conversations on {} of the shards, which are out of reach; it will once they are back. See `cluster status`",
                    progress.untold
                );
            }
            std::thread::sleep(TELLING_PAUSE);
        }
    }

    /// Who has each claim.
    pub fn owners(
        &mut self,
        claims: impl Iterator<Item = Claim>,
    ) -> Result<Vec<Option<AccountId>>> {
        let owner = |result| match result {
            Ok(Outcome::Answer(Answer::Account(account))) => Some(account),
            _ => None,
        };
        Ok(self.ask_all(claims.map(Inquiry::Find))?.into_iter().map(owner).collect())
    }

    /// Those of `accounts` that exist.
    pub fn describe(&mut self, accounts: Vec<AccountId>) -> Result<Vec<AccountInfo>> {
        let profiles = self.ask_all(accounts.iter().copied().map(Inquiry::Profile))?;
        let info = |(account, profile)| {
            let Ok(Outcome::Profile { name, devices, quota, closure, files, .. }) = profile else {
                return None;
            };
            let Quota { stored_bytes, is_suspended: suspended, .. } = *quota;
            let limits = quota.limits(&self.defaults);
            let closed = closure.is_some_and(|it| it.signature.is_some());
            let (file_bytes, file_limit_bytes) =
                (files.stored_bytes, files.limit_bytes.unwrap_or(self.default_file_bytes));
            Some(AccountInfo {
                name,
                account,
                devices,
                stored_bytes,
                file_bytes,
                file_limit_bytes,
                suspended,
                closed,
                limits,
            })
        };
        Ok(accounts.into_iter().zip(profiles).filter_map(info).collect())
    }

    /// The account of a name or an id. After a restore, an account may have had to give its name back.
    pub fn named(&mut self, typed: &str) -> Result<AccountInfo> {
        let name = bare(typed);
        let id = name.parse().ok().filter(|_| !typed.trim().starts_with('@'));
        let meant = self.owner_of(&name)?.into_iter().chain(id).collect();
        let mut found = self.describe(meant)?;
        if let [_, other] = &found[..] {
            bail!(
                "that is both the name of one account and the id of @{}; write @ and the name that you mean",
                other.name
            );
        }
        found.pop().with_context(|| format!("no account is named {name}"))
    }

    /// Whether no account has this id, or a name that is `typed` like it.
    pub fn is_unknown(&mut self, id: AccountId, typed: &str) -> Result<bool> {
        Ok(self.owner_of(&bare(typed))?.is_none() && self.describe(vec![id])?.is_empty())
    }

    pub fn owner_of(&mut self, name: &str) -> Result<Option<AccountId>> {
        Ok(self.owners([Claim::Name(name.to_owned())].into_iter())?.pop().flatten())
    }

    pub fn with_id(&mut self, account: AccountId) -> Result<AccountInfo> {
        self.describe(vec![account])?
            .pop()
            .with_context(|| format!("no account has the id {account}"))
    }
}

/// A name as accounts have it, however it was typed.
pub(super) fn bare(name: &str) -> String {
    name.trim().trim_start_matches('@').to_lowercase()
}

impl Operator {
    /// The `most` accounts that store the most, largest first, and how many there are in all.
    pub fn accounts(&self, most: usize) -> Result<(Vec<AccountInfo>, usize)> {
        let mut desk = self.desk_with_usage()?;
        let mut cursors: Vec<_> = (0..self.roster()?.plan.shards).map(|it| (it, None)).collect();
        let mut all = Vec::new();
        while !cursors.is_empty() {
            let pages =
                desk.ask_all(cursors.iter().map(|&(it, after)| Inquiry::List(it, after)))?;
            for ((shard, _), page) in std::mem::take(&mut cursors).into_iter().zip(pages) {
                let Outcome::Quotas(page) = page? else { bail!("shard {shard} gave no list") };
                cursors.extend(page.last().map(|(last, _)| (shard, Some(*last))));
                all.extend(page.into_iter().map(|(id, quota)| (Reverse(quota.stored_bytes), id)));
            }
        }
        all.sort_unstable();
        Ok((desk.describe(all.iter().take(most).map(|(_, id)| *id).collect())?, all.len()))
    }

    /// The account of this name.
    pub fn account(&self, name: &str) -> Result<AccountInfo> {
        self.desk_with_usage()?.named(name)
    }

    /// Changes an account's limits, or suspends or resumes it. Returns it as it then is.
    pub fn restrict(&self, name: &str, restriction: Restriction) -> Result<AccountInfo> {
        let mut desk = self.desk()?;
        let account = desk.named(name)?.account;
        loop {
            let Outcome::Profile { quota, .. } = desk.ask(Inquiry::Profile(account))?? else {
                bail!("the node's answer does not fit the question");
            };
            let outcome = desk.ask(Inquiry::Restrict(account, restriction, quota.index));
            let is_unwritten = outcome
                .as_ref()
                .is_err_and(|it| matches!(it.downcast_ref(), Some(Failure::Unwritten(_))));
            if is_unwritten
                && restriction == Restriction::Suspend
                && desk.with_id(account)?.suspended
            {
                self.note_unwritten_suspension(account, quota.index)?;
                bail!(
                    "@{name} is suspended, but the ledger is down, so a restore would undo that until `cluster wait` is run from this folder; the cluster writes it there by itself once the ledger is back"
                );
            }
            if !matches!(outcome??, Outcome::Overtaken) {
                if matches!(restriction, Restriction::Suspend | Restriction::Resume) {
                    self.forget_suspension(account)?;
                    if self.status()?.active_version >= Some(lanternpost_wire::BARS_VERSION) {
                        desk.await_telling(account)?;
                    }
                }
                return desk.with_id(account);
            }
        }
    }

    pub(super) fn desk(&self) -> Result<Desk> {
        let status = self.status()?;
        let line = self.call(status.best_addr()?, ORDER_TIMEOUT)?;
        let mut reports = status.nodes.iter().flat_map(|node| &node.report);
        let default_file_bytes = reports.next().map_or(0, |report| report.account_file_bytes);
        Ok(Desk { line, default_file_bytes, defaults: AccountLimits::default() })
    }

    /// First has every node that answers report what accounts have used there.
    fn desk_with_usage(&self) -> Result<Desk> {
        for node in self.status()?.nodes.iter().filter(|node| node.report.is_some()) {
            self.call(&node.info.addr, ORDER_TIMEOUT)?.ask(&Order::ReportUsage)?;
        }
        self.desk()
    }
}
