//! Recovery shares: using them, printing them, and leaving one with a friend.

use std::fmt::Write as _;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use lanternpost_client::{ChatRef, Command as Ask, Error, Reply, Warning};
use lanternpost_crypto::{RecoverySecret, ShareError};
use tempfile::NamedTempFile;

use crate::account::{bare, progress};
use crate::device::ask;
use crate::note::Note;
use crate::{App, Event, Line, NewShares, Out, Outcome, Recover, SharesCommand, disk_error};

/// A kit's file, opened before the shares exist, so that a bad path is found while nothing is lost.
pub(crate) struct KitFile(NamedTempFile, PathBuf);

impl KitFile {
    pub(crate) fn reserve(path: Option<&Path>) -> Result<Option<Self>, Error> {
        let Some(path) = path else { return Ok(None) };
        let unusable = |cause| Error::Invalid(format!("cannot write {}: {cause}", path.display()));
        if path.exists() {
            return Err(unusable("it exists; name a new file".to_owned()));
        }
        let draft = NamedTempFile::new_in(path.parent().unwrap_or(path));
        let draft = draft.map_err(|cause| match cause.kind() {
            ErrorKind::NotFound => unusable("its folder does not exist".to_owned()),
            kind => unusable(kind.to_string()),
        })?;
        Ok(Some(Self(draft, path.to_owned())))
    }

    fn write(mut self, kit: &str) -> Result<(), Error> {
        let written = self.0.write_all(kit.as_bytes()).and_then(|()| self.0.as_file().sync_all());
        written.map_err(disk_error(&self.1))?;
        self.0.persist_noclobber(&self.1).map(drop).map_err(disk_error(&self.1))
    }
}

impl App {
    pub(crate) async fn recover(&self, recover: Recover, out: &Out) -> Result<Outcome, Error> {
        let label = self.use_cluster(recover.joining).await?;
        let request = Ask::Recover { shares: vec![recover.shares], label };
        let done = ask!(self.device, request, Reply::Recovered(done) => done).await?;
        let (status, _, outcome) = progress(done.status);
        let name = self.me().await?.name.clone();
        out.emit(Line::Recovered { account: done.account, device: done.device, name, status })
            .await?;
        Ok(outcome)
    }

    pub(crate) async fn manage_shares(
        &self,
        command: SharesCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            SharesCommand::Replace { new, shares } => {
                let kit = KitFile::reserve(new.kit.as_deref())?;
                let request = Ask::ReplaceShares { shares: vec![shares], quorum: new.recovery };
                let shares = ask!(self.device, request, Reply::Shares(shares) => shares).await?;
                self.show_shares(shares, &new, kit, out).await
            }
            SharesCommand::Entrust { name, share } => self.entrust(&name, share, out).await,
            SharesCommand::Held => {
                let index = self.current_index(out).await?;
                let lines = index.shares().values().map(|held| Line::HeldShare {
                    from: held.from.clone(),
                    at_ms: held.at_ms,
                    share: None,
                });
                out.finish(lines.collect::<Vec<_>>()).await
            }
            SharesCommand::Reveal { name } => self.reveal(&name, out).await,
            SharesCommand::Shown { shares } => {
                self.device.call(Ask::SharesShown(shares)).await.map(|_| Outcome::Done)
            }
            SharesCommand::Kit { shares, need } => {
                out.finish([Line::Kit { kit: kit(&self.me().await?.name, &shares, need) }]).await
            }
        }
    }

    /// The device keeps new shares until they have been shown, so a kill before that loses nothing.
    pub(crate) async fn show_shares(
        &self,
        shares: Vec<String>,
        new: &NewShares,
        file: Option<KitFile>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (me, need) = (self.me().await?.clone(), new.recovery.need);
        let written = file.map(|file| file.write(&kit(&me.name, &shares, need)));
        let (account, device, name) = (me.account, me.device, me.name);
        let line = Line::Shares { account, device, name, shares: shares.clone(), need };
        out.deliver(vec![(line, None)]).await?;
        // The warning that these very shares were still to be shown is now out of date.
        let warning = self.device.pulse().borrow().warning.clone();
        if let Some((id, _)) = warning.filter(|(_, it)| *it == Warning::SharesNotShown.to_string())
        {
            self.warned.store(id, Ordering::Relaxed);
        }
        if new.printed {
            self.device.call(Ask::SharesShown(shares)).await?;
        }
        if let Some(Err(error)) = written {
            out.emit(Event::Warning { message: format!("no kit was written: {error}") }).await?;
        }
        Ok(Outcome::Done)
    }

    async fn entrust(&self, name: &str, share: String, out: &Out) -> Result<Outcome, Error> {
        match RecoverySecret::from_shares(&share) {
            Err(ShareError::NotEnough { have: 1, .. }) => {}
            Ok(_) | Err(ShareError::NotEnough { .. }) => {
                let why = "give just one share, and one that cannot recover the account by itself";
                return Err(Error::Invalid(why.into()));
            }
            Err(mistake) => return Err(Error::Invalid(mistake.to_string())),
        }
        let keeper = self.look_up(name, &self.current_index(out).await?).await?;
        if keeper.account == self.me().await?.account {
            let why = "any of your devices could read that share; give it to someone else";
            return Err(Error::Invalid(why.into()));
        }
        let check = Ask::CheckShare(share.clone());
        if !ask!(self.device, check, Reply::ShareChecked(checked) => checked).await? {
            let message = "this account's shares are too old to be checked one at a time; be sure that this is one of its newest".into();
            out.emit(Event::Warning { message }).await?;
        }
        let plaintext = share.split_whitespace().collect::<Vec<_>>().join(" ").into();
        let seal = Ask::SealFor { name: keeper.name, plaintext };
        let sealed = ask!(self.device, seal, Reply::Bytes(sealed) => sealed).await?;
        let note = Note::Share { keeper: keeper.account, sealed };
        self.send_note(ChatRef::Account(keeper.account), note, out).await
    }

    async fn reveal(&self, name: &str, out: &Out) -> Result<Outcome, Error> {
        let (index, name) = (self.current_index(out).await?, bare(name));
        let held = index.shares().values().find(|held| held.from.eq_ignore_ascii_case(&name));
        let missing = || format!("you keep no share from @{name}; see `lanternpost shares held`");
        let held = held.ok_or_else(|| Error::NotFound(missing()))?;
        let unseal = Ask::Unseal(held.sealed.clone());
        let words = ask!(self.device, unseal, Reply::Bytes(words) => words).await?;
        let share = Some(String::from_utf8_lossy(&words).into_owned());
        out.finish([Line::HeldShare { from: held.from.clone(), at_ms: held.at_ms, share }]).await
    }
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
             With the cluster's file, run: lanternpost recover --cluster cluster.json\n\n{rows}\n",
            rule.trim_end()
        )
        .ok();
    }
    kit
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kit_reads_back_whole_or_as_a_quorum_of_its_parts() {
        let secret = RecoverySecret::generate(&mut rand::rng());
        let kit = kit("abandon", &secret.split(2, 3, &mut rand::rng()).unwrap(), 2);
        let seed = |text: &str| RecoverySecret::from_shares(text).map(|secret| secret.seed());
        let parts: Vec<_> = kit.split("- -\n").collect();
        assert_eq!(seed(&kit), Ok(secret.seed()));
        assert_eq!(seed(&[parts[3], parts[1]].concat()), Ok(secret.seed()));
        assert_eq!(seed(parts[2]), Err(ShareError::NotEnough { have: 1, need: 2 }));
    }
}
