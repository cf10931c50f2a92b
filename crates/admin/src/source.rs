//! A backup of either kind, as a restore reads it: a follower's folder, or objects in a bucket or a folder.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use lanternpost_backup::{Chain, Choice, LEDGER_VERSION, Place};
use lanternpost_bucket::{Cut, Extent, Hold};
use lanternpost_files::PieceDisk;
use lanternpost_node::backup::Later;
use lanternpost_replica::{Chunks, DiskError, Restore, ShardId, visit_rows};
use lanternpost_server::ledger::{Access, Store};
use lanternpost_server::pieces::PieceFolder;
use lanternpost_server::token::Token;
use lanternpost_store::{Recorded, Shard};
use lanternpost_wire::Version;

use crate::archive::{Backup, Pieces};
use crate::ledger_store::LedgerStore;

pub(crate) enum Source {
    Follower(Backup),
    Objects(ObjectBackup),
}

/// A [`Cut`], and where it is.
pub(crate) struct ObjectBackup {
    pub store: Arc<LedgerStore>,
    pub cut: Cut,
    /// `None` in a folder.
    pub access: Option<Access>,
    pub holding: Option<Holding>,
}

/// Keeps the nodes from trimming their bucket, until it is dropped.
pub(crate) struct Holding(Option<Hold>, Arc<LedgerStore>);

impl Holding {
    /// A bucket that takes no writes must still be restored. Its objects then stay for an hour.
    pub fn begin(store: &Arc<LedgerStore>) -> Option<Self> {
        let hold =
            Hold::new(std::time::UNIX_EPOCH.elapsed().ok()?.as_millis() as u64, rand::random());
        store.run(hold.begin()).ok().map(|_| Self(Some(hold), store.clone()))
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        // It ends by itself too.
        self.0.iter().for_each(|hold| drop(self.1.run(hold.end())));
    }
}

impl Source {
    /// The backup that a restore's token names. It is in `dir`, unless it is in a bucket.
    pub fn of_token(token: &Token, dir: &Path) -> Result<Self> {
        let restore = token.restore.as_ref().context("this token restores nothing")?;
        let Some((cut, access)) = &token.ledger.cut else {
            return Backup::open_as(dir, &restore.backup).map(Self::Follower);
        };
        let store = match access {
            Some(access) => access.open(&token.invitation_key.0)?,
            None => Store::in_folder(dir)?,
        };
        let cut = Cut::decode(cut).context("the token is damaged")?;
        let store = LedgerStore::new(store)?.into();
        Ok(Self::Objects(ObjectBackup { store, cut, access: access.clone(), holding: None }))
    }

    /// Leaves its hold in force for the nodes that are yet to read it.
    pub fn keep_held(&mut self) {
        if let Self::Objects(ObjectBackup { holding: Some(holding), .. }) = self {
            holding.0 = None;
        }
    }

    /// Names its cut and no other.
    pub fn id(&self) -> String {
        match self {
            Self::Follower(backup) => backup.id.clone(),
            Self::Objects(it) => it.cut.id(),
        }
    }

    /// The follower's folder, which may have a ledger.
    pub fn folder(&self) -> Option<&Backup> {
        if let Self::Follower(backup) = self { Some(backup) } else { None }
    }

    /// The way to its bucket, if it is in one.
    pub fn access(&self) -> Option<&Access> {
        if let Self::Objects(it) = self { it.access.as_ref() } else { None }
    }

    /// Where its cluster's nodes last were, as far as it says.
    pub fn addresses(&self) -> Result<Vec<String>> {
        match self {
            Self::Follower(backup) => backup.addresses(),
            Self::Objects(it) => Ok(it.cut.addresses(&*it.store)?),
        }
    }

    /// What a token needs beside the id.
    pub fn for_token(&self) -> Option<(Vec<u8>, Option<Access>)> {
        if let Self::Objects(it) = self { Some((it.cut.encode(), it.access.clone())) } else { None }
    }

    pub fn check_authority(&self, authority: &str) -> Result<()> {
        let own = match self {
            Self::Follower(backup) => Some(backup.authority()),
            Self::Objects(it) => it.cut.authority.as_deref(),
        };
        ensure!(own.is_none_or(|own| own == authority), "that is a backup of another cluster");
        Ok(())
    }

    pub fn shards(&self) -> u16 {
        match self {
            Self::Follower(backup) => backup.cut.points.len() as u16,
            Self::Objects(it) => it.cut.shards().end,
        }
    }

    pub fn active_version(&self) -> Option<Version> {
        match self {
            Self::Follower(backup) => backup.active_version(),
            Self::Objects(it) => it.cut.active_version(),
        }
    }

    /// The era in which its cluster was founded or restored, and the latest that it knows of.
    pub fn eras(&self) -> (u64, u64) {
        match self {
            Self::Follower(backup) => (backup.era(), backup.latest_era()),
            Self::Objects(it) => (it.cut.era(), it.cut.eras().1),
        }
    }

    /// How far it reaches.
    pub fn extent(&self) -> Extent {
        match self {
            Self::Follower(backup) => Extent {
                era: backup.held_era(),
                at_ms: backup.summary().taken_at_s * 1_000,
                // A copy from before shards had trails is not known to have any.
                commands: Vec::from_iter(
                    backup.cut.points.iter().map(|it| it.moment.map_or(0, |it| it.commands)),
                ),
            },
            Self::Objects(it) => it.cut.extent(),
        }
    }

    /// Goes back to the latest state whose rows and records are sound, if its own are not.
    pub fn fall_back(&mut self) -> Result<()> {
        if let Self::Objects(it) = self {
            it.cut = it.cut.clone().or_earlier(&*it.store)?;
        }
        Ok(())
    }

    /// Its cluster's word on the ledger, as its first shard had that.
    pub fn ledger_word(&self) -> Result<Option<Choice>> {
        if self.active_version() < Some(LEDGER_VERSION) {
            return Ok(None);
        }
        let mut recorded = Recorded::default();
        visit_rows(self.share(&[0])?.chunks()(0), |key, value| recorded.see_row(key, value))?;
        if let Self::Follower(backup) = self {
            backup.visit_commands(|shard, command| {
                if shard == 0 {
                    recorded.see_command(command);
                }
            })?;
        }
        Ok(recorded.word().cloned())
    }

    pub fn last_records(&self) -> Result<Vec<(Chain, Place)>> {
        match self {
            Self::Follower(backup) => backup.last_records(),
            Self::Objects(it) => Ok(it.cut.last_records()),
        }
    }

    /// What a founder of these shards reads.
    pub fn share(&self, shards: &[ShardId]) -> Result<Share<'_>, DiskError> {
        Ok(match self {
            Self::Follower(backup) => Share::Follower(backup, shards.into()),
            Self::Objects(it) => Share::Objects(it.cut.share(it.store.clone(), shards)?),
        })
    }
}

impl ObjectBackup {
    /// Where a folder of objects has its cuts.
    pub fn cuts_in(dir: &Path) -> PathBuf {
        dir.join(lanternpost_bucket::CUTS)
    }
}

/// How many further shards' first chunks are fetched while one is stored.
const SHARDS_AHEAD: usize = 3;

/// The same chunks, from a thread that stays two ahead.
fn in_background(
    mut chunks: impl Iterator<Item = Result<Bytes, DiskError>> + Send + 'static,
) -> Chunks {
    let (sender, fetched) = std::sync::mpsc::sync_channel(1);
    let thread = std::thread::spawn(move || chunks.try_for_each(|it| sender.send(it)).ok());
    // A panic must not pass for the shard's end.
    let ending = std::iter::once_with(|| thread.join().err()).flatten();
    Box::new(fetched.into_iter().chain(ending.map(|panic| std::panic::resume_unwind(panic))))
}

/// One founder's shards.
pub(crate) enum Share<'a> {
    Follower(&'a Backup, Vec<ShardId>),
    Objects(lanternpost_bucket::Share<'a>),
}

impl Share<'_> {
    /// Gives each shard's chunks. Objects are fetched ahead, while the caller stores what it has.
    pub fn chunks(&self) -> impl FnMut(ShardId) -> Chunks {
        let mut begun = BTreeMap::new();
        move |shard| match self {
            Self::Follower(backup, _) => backup.chunks(shard),
            Self::Objects(share) => {
                let begin = |shard| in_background(share.chunks(shard));
                let own = begun.remove(&shard).unwrap_or_else(|| begin(shard));
                for next in share.shards().filter(|it| *it > shard).take(SHARDS_AHEAD) {
                    begun.entry(next).or_insert_with(|| begin(next));
                }
                own
            }
        }
    }

    /// Returns how many of the pieces the backup lacks. If it `needs_files`, it fails unless the cluster had
    /// lost those.
    pub fn copy_pieces(&self, to: &PieceFolder, needs_files: bool) -> Result<usize> {
        let remedy = "copy the backup again, or repeat `cluster restore` with --give-up-files";
        let (lost, bad) = match self {
            Self::Follower(backup, shards) => {
                if needs_files {
                    backup.check_file_lists().map_err(|error| anyhow!("{error:#}; {remedy}"))?;
                }
                let pieces = Pieces::of(backup.dir());
                let lost = pieces.lost().iter().filter(|name| shards.contains(&name.shard)).count();
                (lost, shards.iter().map(|shard| pieces.copy_to(*shard, to)).sum::<Result<_>>()?)
            }
            Self::Objects(share) => share.pieces(|name, bytes| to.write(name, bytes))?,
        };
        ensure!(bad == 0 || !needs_files, "{bad} pieces are damaged or missing; {remedy}");
        Ok(lost + bad)
    }

    /// Brings the loaded shards to the end of their messages, which is later if a ledger `is_whole`.
    pub fn load(&self, loaded: &mut Restore<Shard>, is_whole: bool) -> Result<Later, DiskError> {
        match self {
            Self::Follower(backup, _) => backup.cut.load(backup.log(), loaded, is_whole),
            Self::Objects(share) => Ok(share.later()?),
        }
    }
}
