//! The one reading of a backup. `verify`, `copy-backup` and `restore` all go by it, so a backup that is
//! called whole restores whole, and a restore refuses before it has claimed anything.

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternpost_backup::{Chain, Claim, Halt, Mark, Place, Survey};
use lanternpost_bucket::{Cut, Error, Findings, Scope};
use lanternpost_server::audit::AuditLog;

use crate::archive::{self, Backup, BackupSummary, LedgerFolder, STILL_COPYING, read_latest};
use crate::ledger_reading::read_store;
use crate::ledger_store::LedgerStore;
use crate::source::Source;

/// Why a backup is read.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// To say whether it is whole.
    Check,
    /// To restore it. What is given up is not read. Nor is its ledger, since the live one may be elsewhere.
    Restore { give_up_messages: bool, give_up_files: bool },
}

impl Purpose {
    fn scope(self) -> Scope {
        match self {
            Self::Check => Scope::ALL,
            Self::Restore { give_up_messages, give_up_files } => {
                Scope { old_history: !give_up_messages, files: !give_up_files }
            }
        }
    }

    fn is_check(self) -> bool {
        matches!(self, Self::Check)
    }
}

/// Names the option with which a restore goes on all the same.
fn or_give_up<T>(what: &str, checked: Result<T>) -> Result<T> {
    checked.map_err(|error| {
        anyhow!("{error:#}; use a whole copy of the backup, or restore with --give-up-{what}")
    })
}

impl Source {
    /// Reads all that `purpose` needs, and fails if any of that is missing or damaged. The backup may be growing.
    pub fn read(&self, purpose: Purpose) -> Result<BackupSummary> {
        match self {
            Self::Follower(backup) => read_folder(backup, purpose),
            Self::Objects(it) => {
                let found = match it.cut.inspect(&*it.store, purpose.scope()) {
                    Err(error @ Error::Damaged(_)) if purpose.scope().old_history => {
                        or_give_up("messages", Err(error.into()))?
                    }
                    found => found?,
                };
                let summary = judge(&it.cut, found, purpose)?;
                if purpose.is_check() {
                    read_ledger(&it.store, self.shards(), &it.cut.last_records())?;
                }
                Ok(summary)
            }
        }
    }
}

fn read_folder(backup: &Backup, purpose: Purpose) -> Result<BackupSummary> {
    let (dir, scope) = (backup.dir(), purpose.scope());
    backup.addresses()?;
    let mut summary = archive::verify_shards(dir, purpose.is_check())?;
    if scope.old_history {
        summary.bytes += or_give_up("messages", read_latest(dir, Backup::verify_old_history))?;
    }
    let ledgers = LedgerFolder::all(dir)?;
    if purpose.is_check() && !ledgers.is_empty() {
        let records = read_latest(dir, Backup::last_records)?;
        let original = LedgerFolder::original(dir)?;
        for ledger in ledgers {
            let is_outrun = ledger.is_outrun_beside(original.as_ref());
            let records = if is_outrun { &[][..] } else { &records };
            ledger.verify()?;
            read_ledger(&ledger.open()?, backup.cut.points.len() as u16, records)
                .with_context(|| format!("can't restore from {}", ledger.path.display()))?;
        }
    }
    if purpose.is_check() {
        AuditLog::load(dir)?;
    }
    if !scope.files {
        return Ok(summary);
    }
    let check_files = || {
        let summary = Backup::open(dir)?.verify_pieces(summary)?;
        // `verify` reports these beside all else that it has found.
        if !purpose.is_check() {
            let (unread, uncopied) = (summary.unreadable_pieces, summary.uncopied_pieces);
            ensure!(unread == 0, "the backup lacks {unread} pieces that the bucket failed to read");
            ensure!(uncopied == 0, "the backup had yet to copy {uncopied} pieces that it needs");
        }
        Ok(summary)
    };
    or_give_up("files", check_files())
}

/// Reads what `store` has of the ledger and the audit log. `applied` has each shard's last record.
fn read_ledger(store: &LedgerStore, shards: u16, applied: &[(Chain, Place)]) -> Result<()> {
    let survey = Survey::of(&store.run(Mark::list())?);
    let claims = store.run_all(applied.iter().map(|(chain, _)| chain.list_claims(None)))?;
    let mut here = Vec::new();
    for ((chain, place), claims) in applied.iter().zip(claims) {
        let is_marked = survey.ledgers().any(|it| it == chain.ledger);
        ensure!(is_marked || Claim::highest(&claims).is_none(), "the ledger has lost its marks");
        here.extend(is_marked.then_some((*chain, *place)));
    }
    let records = store.run_all(here.iter().map(|(chain, place)| place.get(*chain)))?;
    for ((chain, place), record) in here.into_iter().zip(records) {
        let name = place.name(chain);
        place.content(chain, record).with_context(|| format!("{name} is missing or damaged"))?;
    }
    // One that its cluster has left is never replayed.
    match survey.live().map(|ledger| store.inspect(ledger, shards)) {
        Some(Err(error)) if error.downcast_ref() != Some(&Halt::Dead) => return Err(error),
        _ => {}
    }
    read_store(store, &mut AuditLog::default())
}

/// Fails unless what was `found` of `cut` is enough for `purpose`.
pub(crate) fn judge(cut: &Cut, found: Findings, purpose: Purpose) -> Result<BackupSummary> {
    let Findings { bytes, lost_pieces, pieces_left_out, bad_history, bad_piece } = found;
    let none = |bad: Option<String>| bad.map_or(Ok(()), |name| Err(Error::Damaged(name)));
    if purpose.scope().old_history {
        or_give_up("messages", cut.check_is_latest().map_err(Into::into))?;
        or_give_up("messages", none(bad_history).context("the backup lacks old history"))?;
    }
    if purpose.scope().files {
        let check_files = || {
            ensure!(!cut.lacks_files(), STILL_COPYING);
            none(bad_piece).context("a restore from the backup would lack a file")
        };
        or_give_up("files", check_files())?;
    }
    if let Some(shard) = cut.damaged_ledger.filter(|_| purpose.is_check()) {
        bail!("the ledger has lost or damaged some of what it held of shard {shard}");
    }
    Ok(BackupSummary { lost_pieces, pieces_left_out, ..summary_of(cut, bytes) })
}

pub(crate) fn summary_of(cut: &Cut, bytes: u64) -> BackupSummary {
    BackupSummary {
        bytes,
        taken_at_s: cut.taken_at_ms() / 1000,
        may_be_later: cut.is_of_nodes(),
        era: cut.eras().0,
        entries: cut.commands(),
        shards_behind: cut.quiet_shards(),
        ..BackupSummary::default()
    }
}
