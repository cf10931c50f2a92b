//! Recovery shares: using them, replacing them, and keeping new ones until the user has them.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use lanternpost_client::{ChangeStatus, Command as Ask, Error, Quorum, Reply, SharesInfo};
use lanternpost_crypto::{MAX_SHARES, RecoverySecret};
use lanternpost_identity::{DeviceId, HolderKeys};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::account::progress;
use crate::device::ask;
use crate::index::Row;
use crate::resignations::Resignations;
use crate::{
    App, Event, Line, NewShares, Out, Outcome, Progress, Recover, ShareState, SharesCommand,
    disk_error, invalid,
};

const PREPARED: &[u8] = b"vault/prepared1";
const REPLACING: &[u8] = b"vault/replacing1";

const OLD_SHARES_GOING: &str =
    "The old shares no longer work, but that is not yet confirmed; `sync` finishes it.";
const REPEAT_REPLACEMENT: &str = "The old shares no longer work, but that is not yet confirmed. Repeat the command: until it has ended well, the old shares can get the new ones from this device.";
const MAY_BE_IN_FORCE: &str = "the new shares that you said you had saved may still take the old ones' place; keep both sets, and confirm them again";
const CHANGED_ELSEWHERE: &str = "another tab has dropped these shares, or has put them in force; keep both sets until you know which";

/// The salt and the quorum of a replacement on the command line, until that is confirmed.
type Replacing = Option<([u8; 32], Quorum)>;

/// New shares that the user is still putting away.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Prepared {
    shares: Vec<String>,
    /// For each confirmation that has had no answer, the recovery key that it would replace.
    in_doubt: Vec<DeviceId>,
}

fn key_of(shares: &str) -> Result<DeviceId, Error> {
    Ok(HolderKeys::recovery(&RecoverySecret::from_shares(shares).map_err(invalid)?).id())
}

/// An empty file beside `path`, which is to take that name.
fn draft_for(path: &Path) -> Result<NamedTempFile, Error> {
    let unusable = |cause| Error::Invalid(format!("cannot write {}: {cause}", path.display()));
    if path.exists() {
        return Err(unusable("it exists; name a new file".to_owned()));
    }
    NamedTempFile::new_in(folder_of(path)).map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => unusable("its folder does not exist".to_owned()),
        kind => unusable(kind.to_string()),
    })
}

/// An attempt that was killed may have written the same `kit` already, or left it in a hidden draft.
fn save_kit(path: &Path, kit: &str) -> Result<(), Error> {
    let holds_kit = |path: &Path| {
        fs::metadata(path).is_ok_and(|it| it.len() == kit.len() as u64)
            && fs::read_to_string(path).is_ok_and(|held| held == kit)
    };
    if !holds_kit(path) {
        let mut draft = draft_for(path)?;
        let written = draft.write_all(kit.as_bytes()).and_then(|()| draft.as_file().sync_all());
        written.map_err(disk_error(path))?;
        crate::new_file::persist_new(draft.into_temp_path(), path).map_err(disk_error(path))?;
    }
    for entry in fs::read_dir(folder_of(path)).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let is_draft =
            name.as_encoded_bytes().starts_with(b".tmp") && Some(&*name) != path.file_name();
        if is_draft && holds_kit(&entry.path()) {
            fs::remove_file(entry.path()).ok();
        }
    }
    // A new file's name outlasts a power cut only once its folder is synced.
    let folder = folder_of(path);
    File::open(folder).and_then(|folder| folder.sync_all()).map_err(disk_error(folder))
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}

impl App {
    pub(crate) async fn recover(&self, recover: Recover, out: &Out) -> Result<Outcome, Error> {
        let label = self.use_cluster(recover.joining).await?;
        self.take_over(recover.shares, label, out).await
    }

    async fn take_over(&self, shares: String, label: String, out: &Out) -> Result<Outcome, Error> {
        let request = Ask::Recover { shares: vec![shares], label };
        let before = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it.members).await;
        let done = ask!(self.device, request, Reply::Recovered(done) => done).await?;
        let (status, _, outcome) = progress(done.status);
        let name = self.me().await.map_err(crate::people::after_acting)?.name.clone();
        let was_member = before.is_ok();
        // A new device knows of no others, and has read nothing yet.
        self.list_acts(&before.unwrap_or_default(), out).await;
        out.emit(Line::Recovered { account: done.account, device: done.device, name, status })
            .await?;
        if was_member {
            self.tell_mutes_again(outcome).await;
        }
        Ok(outcome)
    }

    pub(crate) async fn manage_shares(
        &self,
        command: SharesCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            SharesCommand::Use { shares } => {
                match self.take_over(shares.clone(), String::new(), out).await {
                    Err(Error::HasAccount) => Err(Error::Invalid(
                        "those shares are another account's; use this account's".into(),
                    )),
                    Ok(Outcome::Done) => {
                        let backed = Resignations { app: self, out }.back_with(shares).await;
                        backed.map(|()| Outcome::Done).map_err(crate::people::after_acting)
                    }
                    outcome => outcome,
                }
            }
            SharesCommand::Replace { new, shares } => self.replace(shares, &new, out).await,
            SharesCommand::Entrust { name, share } => self.entrust(&name, share, out).await,
            SharesCommand::Entrusted => self.list_entrusted(out).await,
            SharesCommand::Held => self.list_held(out).await,
            SharesCommand::Reveal { name } => self.reveal(&name, out).await,
            SharesCommand::Prepare { recovery, shares } => self.prepare(recovery, shares).await,
            SharesCommand::Unconfirmed => self.list_unconfirmed(out).await,
            SharesCommand::Confirm { old, new } => self.confirm(old, new, out).await,
            SharesCommand::Abandon { shares } => self.abandon(shares).await,
            SharesCommand::Shown { shares } => {
                self.device.call(Ask::SharesShown(shares)).await.map(|_| Outcome::Done)
            }
            SharesCommand::Kit { shares, need } => {
                out.finish([Line::Kit { kit: kit(&self.me().await?.name, &shares, need) }]).await
            }
        }
    }

    /// Finds a bad path for a sign-up's kit before there is an account.
    pub(crate) async fn check_kit(&self, new: &NewShares) -> Result<(), Error> {
        let Some(path) = &new.kit else { return Ok(()) };
        match path.exists() && self.shares_info().await.is_ok_and(|it| !it.unshown.is_empty()) {
            true => Ok(()),
            false => draft_for(path).map(drop),
        }
    }

    /// The device keeps new shares until they have been shown, so a kill before that loses nothing.
    pub(crate) async fn show_shares(
        &self,
        shares: Vec<String>,
        new: &NewShares,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let kit = kit(&self.me().await?.name, &shares, need(&shares)?);
        new.kit.as_ref().map_or(Ok(()), |path| save_kit(path, &kit)).map_err(|cause| {
            invalid(format!(
                "the account was made, but not its kit; repeat the sign-up to get the shares ({cause})"
            ))
        })?;
        self.print_shares(&shares, false, None, out).await?;
        // The warning that these very shares were still to be shown is now out of date.
        self.warned.commands.take(&self.device.device_status().borrow(), |it| {
            *it == lanternpost_client::Warning::SharesNotShown
        });
        if new.printed {
            self.device.call(Ask::SharesShown(shares)).await?;
        }
        Ok(Outcome::Done)
    }

    async fn print_shares(
        &self,
        shares: &[String],
        replace: bool,
        status: Option<Progress>,
        out: &Out,
    ) -> Result<(), Error> {
        let (me, need, shares) = (self.me().await?.clone(), need(shares)?, shares.to_vec());
        let (account, device, name) = (me.account, me.device, me.name);
        let line = Line::Shares { account, device, name, shares, need, replace, status };
        out.deliver(vec![(line, None)]).await
    }

    /// The `old` shares work until the user has the new ones. Those follow from the old ones and a
    /// stored salt, so a repeat gives the same set, and yet the device never stores it.
    async fn replace(&self, old: String, new: &NewShares, out: &Out) -> Result<Outcome, Error> {
        let old_secret = RecoverySecret::from_shares(&old).map_err(invalid)?;
        let checked = match self.device.call(Ask::CheckShare(old.clone())).await {
            Ok(_) => Ok(()),
            Err(replaced @ Error::Refused(_)) => Err(replaced),
            Err(error) => return Err(error),
        };
        let quorum @ Quorum { need, of } = self.next_quorum(new.recovery, &old).await?;
        // Shares that were printed for another quorum must not come into force with these.
        let draw = |begun: &mut Replacing| {
            begun.take_if(|(_, asked)| checked.is_ok() && *asked != quorum);
            Ok(*begun.get_or_insert_with(|| (rand::random(), quorum)))
        };
        let (salt, begun) = Row::update(&self.device, REPLACING, draw).await?;
        let seed = old_secret.seed().derive("lanternpost 1 next shares", &[&salt]);
        let mut rng = StdRng::from_seed(*seed.as_bytes());
        let mut shares = quorum.draw_shares(&mut rng)?;
        // An earlier attempt may have put these in force, or in version 0.2.0 a set that it stored.
        if let Err(replaced) = checked {
            let unshown = self.shares_info().await?.unshown;
            let in_force = match RecoverySecret::from_shares(&unshown.join("\n")) {
                Ok(stored) => {
                    shares = stored.split(need, of, &mut rng).map_err(invalid)?;
                    Ask::InstallShares { old: vec![old.clone()], new: shares.clone() }
                }
                Err(_) => Ask::CheckShare(shares.join("\n")),
            };
            let in_force = self.device.call(in_force).await;
            in_force.map_err(|it| if matches!(it, Error::Refused(_)) { replaced } else { it })?;
            // Another split of the same secret would leave the shares that were printed working.
            if begun != quorum {
                let Quorum { need, of } = begun;
                return Err(invalid(format!(
                    "an earlier attempt has put a {need}/{of} set in force; repeat the command with \
                     `--recovery {need}/{of}` to get it, and then replace that set"
                )));
            }
        }
        let shares = self.worded(shares).await;
        if let Some(path) = &new.kit {
            save_kit(path, &kit(&self.me().await?.name, &shares, need))?;
        }
        self.print_shares(&shares, true, None, out).await?;
        let install = Ask::InstallShares { old: vec![old], new: shares.clone() };
        if let Err(error) = self.device.call(install).await {
            let message = "the new shares may not work yet; keep both sets, and repeat the command";
            out.emit(Event::Warning { message: message.into() }).await.ok();
            return Err(error);
        }
        let (status, _, outcome) =
            progress(self.see_old_shares_out(REPEAT_REPLACEMENT, out).await?);
        // A script may read only the last line, or only the first.
        if matches!(status, Progress::ConfirmedWithoutBackup { .. }) {
            self.print_shares(&shares, true, Some(status), out).await?;
        }
        if outcome == Outcome::Done {
            self.device.call(Ask::SharesShown(shares)).await?;
            let (row, _) = Row::read::<Replacing>(&self.device, REPLACING).await?;
            row.delete(&self.device).await?;
        }
        Ok(outcome)
    }

    /// The quorum that was asked for, or else that of the `old` shares.
    async fn next_quorum(&self, asked: Option<Quorum>, old: &str) -> Result<Quorum, Error> {
        let need = RecoverySecret::header_of(old).map_err(invalid)?.need;
        if let Some(asked) = asked {
            return Ok(asked);
        }
        let noted = self.shares_info().await?.quorum.filter(|noted| noted.need == need);
        // Shares from before version 0.3 don't say how many were made.
        Ok(noted.unwrap_or(Quorum { need, of: (2 * need).saturating_sub(1).min(MAX_SHARES) }))
    }

    /// In doubt they keep the wording that every program reads.
    async fn worded(&self, shares: Vec<String>) -> Vec<String> {
        let may_reword = self.shares_info().await.is_ok_and(|it| it.may_reword);
        if may_reword { lanternpost_crypto::reworded(&shares) } else { shares }
    }

    async fn shares_info(&self) -> Result<SharesInfo, Error> {
        ask!(self.device, Ask::Shares, Reply::SharesInfo(info) => info).await
    }

    /// Makes new shares, and changes nothing yet.
    async fn prepare(&self, asked: Option<Quorum>, old: String) -> Result<Outcome, Error> {
        let in_force = key_of(&old)?;
        self.device.call(Ask::CheckShare(old.clone())).await?;
        let Quorum { need, of } = self.next_quorum(asked, &old).await?;
        let split = RecoverySecret::generate(&mut rand::rng()).split(need, of, &mut rand::rng());
        let new =
            Prepared { shares: self.worded(split.map_err(invalid)?).await, in_doubt: Vec::new() };
        let keep = |prepared: &mut Prepared| {
            if prepared.in_doubt.contains(&in_force) {
                return Err(invalid(MAY_BE_IN_FORCE));
            }
            *prepared = new.clone();
            Ok(Outcome::Done)
        };
        Row::update(&self.device, PREPARED, keep).await
    }

    async fn list_unconfirmed(&self, out: &Out) -> Result<Outcome, Error> {
        let status = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it).await;
        if status.is_ok_and(|status| status.removed) {
            return Ok(Outcome::Done);
        }
        self.end_overtaken_doubt().await?;
        let (_, prepared) = Row::read::<Prepared>(&self.device, PREPARED).await?;
        let doubtful = (!prepared.in_doubt.is_empty()).then_some(ShareState::Unknown);
        let SharesInfo { key, unshown, .. } = self.shares_info().await?;
        let sets = [
            (prepared.shares, doubtful.unwrap_or(ShareState::Prepared)),
            (unshown, ShareState::InForce),
        ];
        for (shares, state) in sets.into_iter().filter(|(shares, _)| !shares.is_empty()) {
            out.emit(Line::Unconfirmed { need: need(&shares)?, shares, state, key }).await?;
        }
        Ok(Outcome::Done)
    }

    /// A confirmation that had no answer can't land any more once a third set of shares is in force.
    async fn end_overtaken_doubt(&self) -> Result<(), Error> {
        let (mut row, mut prepared) = Row::read::<Prepared>(&self.device, PREPARED).await?;
        if prepared.in_doubt.is_empty() {
            return Ok(());
        }
        let status = ask!(self.device, Ask::Status, Reply::Status(it) => it).await;
        if !status.is_ok_and(|status| status.account_current) {
            return Ok(());
        }
        let new = key_of(&prepared.shares.join("\n"))?;
        let is_third = |key| key != new && !prepared.in_doubt.contains(&key);
        if self.shares_info().await?.key.is_some_and(is_third) {
            prepared.in_doubt.clear();
            row.replace(&self.device, &prepared, Vec::new()).await?;
        }
        Ok(())
    }

    /// Puts prepared shares in force, now that the user has saved them.
    async fn confirm(&self, old: String, new: Vec<String>, out: &Out) -> Result<Outcome, Error> {
        let replaced = key_of(&old)?;
        let doubt = |prepared: &mut Prepared| {
            if prepared.shares != new {
                return Err(invalid(CHANGED_ELSEWHERE));
            }
            prepared.in_doubt.push(replaced);
            Ok(())
        };
        Row::update(&self.device, PREPARED, doubt).await?;
        let install = Ask::InstallShares { old: vec![old], new: new.clone() };
        match self.device.call(install).await {
            Err(error @ (Error::Invalid(_) | Error::Refused(_) | Error::Unreachable)) => {
                let settle = |prepared: &mut Prepared| {
                    let at = prepared.in_doubt.iter().position(|it| *it == replaced);
                    Ok(at.filter(|_| prepared.shares == new).map(|at| prepared.in_doubt.remove(at)))
                };
                Row::update(&self.device, PREPARED, settle).await?;
                return Err(error);
            }
            installed => installed?,
        };
        let (row, prepared) = Row::read::<Prepared>(&self.device, PREPARED).await?;
        if prepared.shares == new {
            row.delete(&self.device).await?;
        }
        self.see_old_shares_out(OLD_SHARES_GOING, out).await.map(|_| Outcome::Done)
    }

    /// Waits for the old shares' removal to be confirmed. The new ones are in force in any case.
    async fn see_old_shares_out(&self, if_late: &str, out: &Out) -> Result<ChangeStatus, Error> {
        let status = ask!(self.device, Ask::ConfirmRemovals, Reply::Change(status) => status);
        let status = status.await.unwrap_or(ChangeStatus::Removing);
        match status {
            ChangeStatus::Confirmed => {}
            ChangeStatus::ConfirmedWithoutBackup => {
                out.emit(Event::Warning { message: progress(status).0.to_string() }).await?;
            }
            _ => out.emit(Event::Warning { message: if_late.into() }).await?,
        }
        self.tell_of_dead_shares(out).await.map(|_| status)
    }

    /// Succeeds only if `shares` can never come into force, since the user will not keep them.
    async fn abandon(&self, shares: Vec<String>) -> Result<Outcome, Error> {
        self.end_overtaken_doubt().await?;
        let (row, prepared) = Row::read::<Prepared>(&self.device, PREPARED).await?;
        if prepared.shares == shares && !prepared.in_doubt.is_empty() {
            return Err(invalid(MAY_BE_IN_FORCE));
        }
        match prepared.shares == shares && row.delete(&self.device).await? {
            true => Ok(Outcome::Done),
            false => Err(invalid(CHANGED_ELSEWHERE)),
        }
    }
}

/// How many of these shares recover the account.
fn need(shares: &[String]) -> Result<u8, Error> {
    Ok(RecoverySecret::header_of(&shares.join("\n")).map_err(invalid)?.need)
}

/// A page to print and cut apart. `recover` reads it back as it is.
fn kit(name: &str, shares: &[String], need: u8) -> String {
    let count = shares.len();
    let mut kit = format!(
        "LANTERNPOST RECOVERY KIT FOR @{name}\n\n\
         Print this, cut along the lines, and keep each part in its own place.\n\
         Then delete the file. Whoever has {need} of the {count} shares controls the account.\n"
    );
    for (number, share) in (1..).zip(shares) {
        let words: Vec<_> =
            (1..).zip(share.split(' ')).map(|(n, w)| format!("{n:>4}. {w:<8}")).collect();
        let rows: Vec<_> = words.chunks(4).map(|row| row.concat().trim_end().to_owned()).collect();
        let (rule, rows) = ("- ".repeat(36), rows.join("\n"));
        write!(
            kit,
            "\n{}\n\nLanternpost share {number} of {count}, for @{name}. Recovery takes {need}.\n\
             Choose Recover in the cluster's web app. Or, with its link or file, run:\n\
             lanternpost recover --cluster cluster.json\n\n{rows}\n",
            rule.trim_end()
        )
        .ok();
    }
    kit
}

#[cfg(test)]
mod tests;
