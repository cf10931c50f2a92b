//! Where a backup is or is to go, and the commands that work alike on folders and buckets.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_backup::{Mark, Survey};
use lanternpost_bucket::{Cut, Findings};
use lanternpost_server::ledger::{Access, Place, Store};
use lanternpost_server::pki::Credentials;
use lanternpost_server::token::InvitationKey;

use crate::archive::{self, Backup, BackupSummary};
use crate::ledger_store::LedgerStore;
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

/// Checks all that a restore from the folder `dir` would read. The backup may be growing meanwhile.
pub fn verify_backup(dir: &Path) -> Result<BackupSummary> {
    BackupPlace::folder(dir).verify()
}

impl BackupPlace {
    /// A folder, or the URL of a bucket to which the operator's folder has a key. A folder needs no such folder.
    pub fn find(name: &Path, operator_dir: &Path) -> Result<Self> {
        let open = |url: &str| -> Result<Bucket> {
            let key = InvitationKey::load(operator_dir).context(
                "a backup in a bucket is found by the operator's folder; name that with --operator",
            )?;
            let access = Access::load(operator_dir, &Place::Bucket(url.into()))?;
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
        if self.bucket.is_none() && !ObjectBackup::cuts_in(&self.name).exists() {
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
        match self.open()? {
            Source::Follower(_) => archive::verify_backup(&self.name),
            Source::Objects(backup) => verify(&backup.cut, &backup.store),
        }
    }

    /// What it holds, without reading that.
    pub(crate) fn measure(&self) -> Result<BackupSummary> {
        match self.open()? {
            Source::Follower(backup) => Ok(backup.summary()),
            Source::Objects(it) => Ok(summary(&it.cut, it.cut.check_links(&*it.store)?)),
        }
    }

    /// Copies its latest cut to a new folder or to a bucket, and verifies the copy.
    pub fn copy_to(&self, to: &Self) -> Result<BackupSummary> {
        let not_whole = || format!("the copy in {to} is not whole");
        match (self.open()?, &to.bucket) {
            (Source::Follower(_), None) => archive::copy_backup(&self.name, &to.name),
            (Source::Objects(ObjectBackup { store, cut, .. }), None) => {
                archive::make_folder(&to.name, |dir| {
                    let copy = LedgerStore::new(Store::in_folder(dir)?)?;
                    cut.copy(&*store, &copy)?;
                    Ok(verify(&cut, &copy))
                })?
                .with_context(not_whole)
            }
            (source, Some(Bucket { store: copy, authority, .. })) => {
                source.check_authority(authority)?;
                let cut = match source {
                    Source::Follower(_) => archive::import(&self.name, &**copy)?,
                    Source::Objects(ObjectBackup { store, cut, .. }) => {
                        // A ledger that has gone back must not be filled again.
                        ensure!(
                            Survey::of(&copy.run(Mark::list())?).live().is_none(),
                            "{to} has the cluster's ledger; copy to another bucket"
                        );
                        cut.copy(&*store, &**copy).map(|()| cut)?
                    }
                };
                verify(&cut, copy).with_context(not_whole)
            }
        }
    }
}

impl fmt::Display for BackupPlace {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.display().fmt(f)
    }
}

fn verify(cut: &Cut, store: &LedgerStore) -> Result<BackupSummary> {
    ensure!(!cut.lacks_files(), archive::STILL_COPYING);
    let Findings { bytes, lost_pieces, pieces_left_out } = cut.verify(store)?;
    if let Some(shard) = cut.damaged_ledger {
        bail!("the ledger has lost or damaged some of what it held of shard {shard}");
    }
    Ok(BackupSummary { lost_pieces, pieces_left_out, ..summary(cut, bytes) })
}

fn summary(cut: &Cut, bytes: u64) -> BackupSummary {
    let (taken_at_s, era, entries) = (cut.taken_at_ms() / 1000, cut.eras().0, cut.commands());
    let (shards_behind, may_be_later) = (cut.quiet_shards(), cut.is_of_nodes());
    BackupSummary {
        bytes,
        taken_at_s,
        may_be_later,
        era,
        entries,
        shards_behind,
        ..BackupSummary::default()
    }
}
