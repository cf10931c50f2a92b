//! Making an operator's folder.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanternpost_replica::sync_path;
use lanternpost_server::pki::{Authority, OperatorName, ensure_no_keys};
use lanternpost_server::token::{InvitationKey, Token};
use lanternpost_server::{Plan, Settings, files};

use super::{Operator, ROSTER, Roster, Site, lock};

/// The roster, until all else is written. It marks the keys beside it as no cluster's yet. The
/// folder itself can't be made elsewhere and renamed, since it may be a mount point.
const UNFINISHED: &str = "roster.unfinished";

impl Operator {
    /// Creates a cluster's authority in `dir`, with a token for each founding node. If that is
    /// interrupted, it can be repeated. The cluster takes sign-ups at once, with no backup.
    pub fn init(dir: &Path, plan: Plan, sites: &[Site]) -> Result<(Self, Vec<Token>)> {
        Self::init_with(dir, plan, sites, false)
    }

    /// The same, for a cluster that takes no sign-up while it `awaits_backup`.
    pub fn init_with(
        dir: &Path,
        plan: Plan,
        sites: &[Site],
        awaits_backup: bool,
    ) -> Result<(Self, Vec<Token>)> {
        plan.check()?;
        let mut roster = Roster::new(plan, sites)?;
        roster.awaits_backup = awaits_backup;
        fs::create_dir_all(dir).with_context(|| format!("can't create {}", dir.display()))?;
        // A running node never lets go of its folder's lock.
        ensure_unused(dir)?;
        let _lock = lock(dir)?;
        ensure_unused(dir)?;
        let unfinished = dir.join(UNFINISHED);
        files::write(&unfinished, "")?;
        Authority::create(dir)?.issue_operator(&OperatorName::founder())?.save(dir)?;
        InvitationKey(rand::random()).save(dir)?;
        let operator = Self::with_keys_in(dir)?;
        let founders: Vec<_> = roster.current().cloned().collect();
        let issue = |node| operator.issue(&roster, node, roster.era, founders.clone());
        let tokens: Vec<_> = founders.iter().map(issue).collect::<Result<_>>()?;
        tokens.iter().try_for_each(|token| token.save(dir).map(drop))?;
        operator.publish(&roster)?;
        roster.place = Some(operator.place()?);
        files::write_json(&unfinished, &roster)?;
        fs::rename(unfinished, dir.join(ROSTER))
            .and_then(|()| sync_path(dir))
            .with_context(|| format!("can't write {}", dir.display()))?;
        Ok((operator, tokens))
    }
}

fn ensure_unused(dir: &Path) -> Result<()> {
    ensure!(
        !dir.join(ROSTER).exists(),
        "{} already holds a cluster; choose another folder",
        dir.display()
    );
    let is_repeat = dir.join(UNFINISHED).exists() && !Settings::exist_in(dir);
    if is_repeat { Ok(()) } else { ensure_no_keys(dir, None) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_init_that_stopped_at_any_file_can_be_repeated_and_a_finished_one_cannot() -> Result<()> {
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let sites = ["a=127.0.0.1:1".parse()?, "b=127.0.0.1:2".parse()?];
        for file in ["invitation.key", "a.token", "b.token", "cluster.json"] {
            let dir = tempfile::tempdir()?;
            let init = || Operator::init(dir.path(), plan, &sites);
            // No file can take a folder's name.
            fs::create_dir(dir.path().join(file))?;
            assert!(init().is_err() && Operator::open(dir.path()).is_err(), "{file}");
            fs::remove_dir(dir.path().join(file))?;
            let (operator, _) = init()?;
            let token: Token = files::read_text(&dir.path().join("a.token"))?.parse()?;
            assert_eq!(token.credentials.authority, operator.credentials.authority);
            assert!(init().is_err_and(|it| it.to_string().contains("already holds a cluster")));
        }
        Ok(())
    }
}
