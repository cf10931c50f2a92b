//! Where a backup is or is to go, and the commands that work alike on folders and buckets.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lanternpost_backup::{Mark, Survey};
use lanternpost_bucket::Cut;
use lanternpost_server::ledger::{Access, Place, Store};
use lanternpost_server::pki::Credentials;
use lanternpost_server::token::InvitationKey;

use crate::archive::{self, Backup, BackupSummary};
use crate::ledger_store::LedgerStore;
use crate::reading::{Purpose, judge, summary_of};
use crate::source::{Holding, ObjectBackup, Source};

/// A folder or a bucket.
pub struct BackupPlace {
    name: PathBuf,
    bucket: Option<Bucket>,
}

/// One cluster's part of a bucket.
struct Bucket {
    access: Access,
    store: Arc<LedgerStore>,
    authority: String,
}

/// The URL in `name`, if that is of a bucket.
pub(crate) fn bucket_url(name: &Path) -> Option<&str> {
    name.to_str().filter(|it| it.contains("://")).map(|it| it.trim().trim_end_matches('/'))
}

/// Fails for a URL with a user, a query or a fragment, which may be a secret that no message must repeat.
pub(crate) fn ensure_no_secret(name: &Path) -> Result<()> {
    let name = name.to_string_lossy();
    ensure!(
        !(name.contains("://") && name.contains(['@', '?', '#'])),
        "write a bucket as https://HOST/BUCKET, and give its key with --credentials FILE"
    );
    Ok(())
}

/// Checks all that a restore from the folder `dir` would read. The backup may be growing meanwhile.
pub fn verify_backup(dir: &Path) -> Result<BackupSummary> {
    BackupPlace::folder(dir).verify()
}

impl BackupPlace {
    /// A folder, or the URL of a bucket to which the operator's folder has a key. A folder needs no such folder.
    pub fn find(name: &Path, operator_dir: &Path) -> Result<Self> {
        Self::reach(name, operator_dir, None)
    }

    /// The same, by the key that is `given`, if one is.
    pub(crate) fn reach(name: &Path, operator_dir: &Path, given: Option<Access>) -> Result<Self> {
        ensure_no_secret(name)?;
        let open = |url: &str| -> Result<Bucket> {
            let key = InvitationKey::load(operator_dir).context(
                "a backup in a bucket is found by the operator's folder; name that with --operator",
            )?;
            let access = given.or(Access::load(operator_dir, &Place::Bucket(url.into()))?);
            let access = access.with_context(|| format!("{url} needs --credentials FILE"))?;
            let store = LedgerStore::new(access.open(&key.0)?)?.into();
            Ok(Bucket { access, store, authority: Credentials::load(operator_dir)?.authority })
        };
        Ok(Self { name: name.into(), bucket: bucket_url(name).map(open).transpose()? })
    }

    pub(crate) fn folder(dir: &Path) -> Self {
        Self { name: dir.into(), bucket: None }
    }

    /// Its latest cut.
    pub(crate) fn open(&self) -> Result<Source> {
        if self.bucket.is_none() && !ObjectBackup::cuts_in(&self.name).try_exists()? {
            return Backup::open(&self.name).map(Source::Follower);
        }
        let (store, access) = (self.objects()?, self.bucket.as_ref().map(|it| it.access.clone()));
        let holding = access.as_ref().and_then(|_| Holding::begin(&store));
        let mut cut = Cut::latest(&*store).with_context(|| format!("can't use {self}"))?;
        cut.authority = cut.authority.or(self.bucket.as_ref().map(|it| it.authority.clone()));
        Ok(Source::Objects(ObjectBackup { store, cut, access, holding }))
    }

    /// Its objects. Those of a follower's folder are only old history.
    pub(crate) fn objects(&self) -> Result<Arc<LedgerStore>> {
        match &self.bucket {
            Some(bucket) => Ok(bucket.store.clone()),
            None => Ok(LedgerStore::new(Store::in_folder(&self.name)?)?.into()),
        }
    }

    /// Checks all that a restore would read. The backup may be growing meanwhile.
    pub fn verify(&self) -> Result<BackupSummary> {
        self.open()?.read(Purpose::Check)
    }

    /// What it holds, without reading that.
    pub(crate) fn measure(&self) -> Result<BackupSummary> {
        match self.open()? {
            Source::Follower(backup) => Ok(backup.summary()),
            Source::Objects(it) => Ok(summary_of(&it.cut, it.cut.check_links(&*it.store)?)),
        }
    }

    /// Copies its latest cut to a new folder or to a bucket, and verifies the copy. If that fails, a bucket
    /// keeps the backup that it had.
    pub fn copy_to(&self, to: &Self) -> Result<BackupSummary> {
        let source = self.open()?;
        let copy = |store: &LedgerStore| {
            // Before the cut, which makes the copy count.
            source.copy_audit_log(store).context("can't copy the audit log")?;
            match &source {
                Source::Follower(_) => archive::import(&self.name, store),
                Source::Objects(it) => Ok((it.cut.clone(), it.cut.copy(&*it.store, store)?)),
            }
        };
        let (cut, found) = match &to.bucket {
            None if source.folder().is_some() => {
                return archive::copy_backup(&self.name, &to.name, verify_backup);
            }
            None => archive::make_folder(&to.name, |dir| {
                copy(&LedgerStore::new(Store::in_folder(dir)?)?)
            })?,
            Some(Bucket { store, authority, .. }) => {
                source.check_authority(authority)?;
                ensure_may_join(&source, store, to)?;
                store.probe().with_context(|| format!("can't use {to}"))?;
                let copied = copy(store).with_context(|| format!("can't copy {self} to {to}"))?;
                ensure!(
                    Cut::latest(&**store)?.is_no_later_than(&copied.0),
                    "{to} has a later backup, which a restore takes instead of this copy; to keep \
                     this one, copy it to another bucket or to a folder"
                );
                copied
            }
        };
        judge(&cut, found, Purpose::Check).with_context(|| format!("the copy in {to} is not whole"))
    }
}

impl fmt::Display for BackupPlace {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.display().fmt(f)
    }
}

/// A restore takes the latest cut, so one beside a live ledger must be of the cluster that uses that.
fn ensure_may_join(source: &Source, store: &LedgerStore, to: &BackupPlace) -> Result<()> {
    let Some(live) = Survey::of(&store.run(Mark::list())?).live() else { return Ok(()) };
    // Such a copy brings records along, and a ledger that has gone back must not be filled again.
    ensure!(source.folder().is_some(), "{to} has the cluster's ledger; copy to another bucket");
    ensure!(
        source.last_records()?.iter().any(|(chain, _)| chain.ledger == live),
        "{to} has a live ledger that this backup's cluster does not use; copy to another bucket"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_with_a_secret_is_refused_and_not_repeated() {
        for url in
            ["https://id:s3cret@host/chat", "https://host/chat?s3cret", "s3://id:s3cret/@h/b"]
        {
            let error = BackupPlace::find(url.as_ref(), "operator".as_ref()).err().unwrap();
            assert!(format!("{error:#}").contains("--credentials"));
            assert!(!format!("{error:#}").contains("s3cret"));
        }
        assert!(BackupPlace::find("backups/ada@home".as_ref(), "operator".as_ref()).is_ok());
    }
}
