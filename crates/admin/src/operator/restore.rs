//! Beginning a restore: the checks, the new era, and the new nodes' tokens.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_server::audit::STANDING_PART;
use lanternpost_server::ledger::Place;
use lanternpost_server::token::{Restore, Token, TokenLedger};
use lanternpost_wire::era_rank;

use super::{LedgerHint, Operator, Site, declarations, lock};
use crate::BackupPlace;
use crate::reading::Purpose;

const DO_WITHOUT: &str = "can't recover from the ledger. If it is lost for good, repeat this with \
    --without-ledger, which loses the changes that the backup lacks, and begins a quarantine";

/// What an operator says to [`Operator::restore_with`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct RestoreOptions {
    /// Go on although pieces of files are damaged or missing in the backup
    #[arg(long)]
    pub give_up_files: bool,
    /// Go on although the backup lacks messages that it was given, and restore the earlier state
    #[arg(long)]
    pub give_up_messages: bool,
    /// Go on although the ledger's bucket has a later backup, which the new nodes will replace
    #[arg(long)]
    pub give_up_later_backup: bool,
    /// Go on although old nodes still use the ledger. They stop, and what they have saved since the backup is lost
    #[arg(long)]
    pub stop_old_nodes: bool,
    /// Old nodes that are off for good. Needed for each whose address no new node takes
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub off: Vec<String>,
    // It restores beside a ledger that is lost, and leaves a live cluster's alone in a rehearsal. It is
    // off because a ledger that is only out of reach has confirmed removals. See
    // journal/decisions/operating-the-ledger.md.
    /// Neither read nor claim the ledger. Changes that the backup lacks are lost, and a quarantine begins
    #[arg(long)]
    pub without_ledger: bool,
    /// Where else to look for the ledger, and with what key.
    #[command(flatten)]
    pub ledger: LedgerHint,
    /// With no ledger and a copy of the operator's folder: at most how many restores and `trust-disk`s that has missed
    #[arg(long, value_name = "COUNT")]
    pub missed: Option<u8>,
}

/// A restore that waits for its nodes.
pub struct Restoring {
    /// A token for each of them.
    pub tokens: Vec<Token>,
    /// Whether the backup's folder now has a note of this restore, as the operator's has.
    pub is_noted: bool,
    /// Whether confirmed changes may be lost, so that accounts and groups will wait for devices.
    pub begins_quarantine: bool,
    /// Where the cluster's ledger was last known to be, if this restore does without it.
    pub unused_ledger: Option<String>,
    /// Whether the authority is known to have been replaced since the operator's folder was copied.
    pub has_old_authority: bool,
    /// Whether the ledger's bucket has a later backup, or may have, which the new nodes will replace.
    pub replaces_later_backup: bool,
}

impl Operator {
    /// Returns tokens for nodes that found the cluster anew from `backup`, a folder or a bucket's URL. Once they have, all
    /// present nodes are given up.
    pub fn restore(&self, backup: &Path, sites: &[Site]) -> Result<Restoring> {
        self.restore_with(backup, sites, &RestoreOptions::default())
    }

    /// The same, with the operator's word for what it would refuse.
    pub fn restore_with(
        &self,
        backup: &Path,
        sites: &[Site],
        options: &RestoreOptions,
    ) -> Result<Restoring> {
        self.restore_from(&BackupPlace::find(backup, &self.dir)?, sites, options)
    }

    pub(crate) fn restore_from(
        &self,
        backup: &BackupPlace,
        sites: &[Site],
        options: &RestoreOptions,
    ) -> Result<Restoring> {
        let RestoreOptions {
            give_up_files,
            give_up_messages,
            off,
            without_ledger,
            ledger,
            missed,
            ..
        } = options;
        self.authority()?;
        let mut backup = backup.open()?;
        backup.check_authority(&self.credentials.authority)?;
        let (_, latest_era) = backup.eras();
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        let mut addresses = backup.addresses()?;
        addresses.extend(sites.iter().map(|site| site.addr.clone()));
        self.ensure_stopped(&roster, &addresses)?;
        // A node that only the backup knows goes by its address.
        let is_replaced = era_rank(backup.eras().0) < era_rank(roster.era);
        let is_known = |addr| {
            is_replaced || roster.current().chain(roster.retired()).any(|it| it.addr == addr)
        };
        let unknown = addresses.iter().filter(|addr| !is_known(addr.as_str()));
        let old = roster.current().map(|it| (&it.name, &it.addr)).chain(unknown.map(|it| (it, it)));
        let left = old.filter(|(_, addr)| sites.iter().all(|site| site.addr != **addr));
        declarations::ensure_off(left.map(|(name, _)| name.as_str()), off)?;
        if *give_up_messages {
            backup.fall_back()?;
        }
        backup.read(Purpose::Restore {
            give_up_messages: *give_up_messages,
            give_up_files: *give_up_files,
        })?;
        // It may have the key to the ledger's bucket.
        self.learn(backup.audit_log()?.lines_in(&[STANDING_PART]))?;
        let followed = backup.ledger_word()?;
        let word = roster.later_word(followed.as_ref());
        let ledger = match without_ledger {
            true => None,
            false => self
                .find_ledger((&backup, followed.as_ref()), &roster, ledger)
                .context(DO_WITHOUT)?,
        };
        // A ledger knows of every era in which its cluster has served.
        ensure!(
            ledger.is_some() || missed.is_some() || !self.may_have_missed_eras(&roster)?,
            "this is a copy of the operator's folder, and has not met the cluster. Repeat this with \
             --missed COUNT, which says how often another copy has restored the cluster or run \
             `trust-disk` since this one was made. If in doubt, say more, since too few would give \
             two messages one `seq`"
        );
        // The cluster may have been upgraded since the backup, and then answers.
        if !options.stop_old_nodes {
            ledger.iter().try_for_each(|it| it.ensure_unused())?;
        }
        // The new nodes' backup would take the place of that one. In the same bucket, that is what an
        // earlier state gives up.
        let places = backup.access().zip(ledger.as_ref());
        let is_same = places.is_some_and(|(own, it)| own.place().text() == it.word().place);
        let may_replace = options.give_up_later_backup || *give_up_messages && is_same;
        let is_outrun = ledger.as_ref().map(|it| backup.extent().is_outrun_in(it.store()));
        let replaces_later_backup =
            match is_outrun.transpose() {
                Err(_) if may_replace => true,
                is_outrun => is_outrun.context(
                    "can't tell whether the ledger's bucket has a later backup; if that is beyond \
                     repair, pass --give-up-later-backup",
                )? == Some(true),
            };
        ensure!(
            !replaces_later_backup || may_replace,
            "the backup in the bucket of the cluster's ledger is later than this one; \
             restore from that bucket's URL, or give its later messages up for good with --give-up-later-backup"
        );
        let audit = self.audit_log_for(&backup, ledger.iter().flat_map(|it| it.stores()))?;
        if let Some(by) = self.revoked_by()? {
            bail!(
                "{by} has revoked this operator's folder; `cluster operator add` makes a new one"
            );
        }
        let (standing, generation) = (self.standing(), self.keys.credentials().chain()?.len() - 1);
        // That can take hours, in which nodes may have come back.
        self.ensure_stopped(&roster, &addresses)?;
        ledger.iter().for_each(|it| roster.spend(it.claimed_era()));
        roster.spend_missed(missed.unwrap_or(0), latest_era)?;
        roster.place = Some(self.place()?);
        let now_s = std::time::UNIX_EPOCH.elapsed()?.as_secs();
        let (era, founders) = roster.begin_restore(sites, latest_era, now_s)?;
        roster.restore.iter_mut().for_each(|it| it.ledger = ledger.as_ref().map(|it| it.word()));
        self.save(&roster)?;
        let sealed = ledger.map(|it| it.seal(era)).transpose();
        let sealed = sealed.context(DO_WITHOUT)?.unwrap_or_default();
        let ledger = TokenLedger { cut: backup.for_token(), audit, ..sealed };
        // It has just been seen to write, and later tokens need it.
        ledger.access.iter().try_for_each(|it| it.save(&self.dir))?;
        if let Some(word) = &ledger.choice {
            roster.see_ledger(word.clone());
            self.save(&roster)?;
        }
        // A backup that can't be written must still restore.
        let is_noted = backup.folder().is_none_or(|it| it.note_restore(era).is_ok());
        let (closures, needs_files) = (self.closures()?, !give_up_files);
        let restore = Some(Restore { backup: backup.id(), era, closures, needs_files });
        let issue = |node| {
            let token = self.issue(&roster, node, era, founders.clone())?;
            Ok(Token { restore: restore.clone(), ledger: ledger.clone(), ..token })
        };
        self.note(format!("restores the cluster from the backup {}", backup.id()))?;
        backup.keep_held();
        let is_whole = ledger.sealed.last().is_some_and(|it| it.sealed.is_whole);
        Ok(Restoring {
            tokens: founders.iter().map(issue).collect::<Result<_>>()?,
            is_noted,
            replaces_later_backup,
            has_old_authority: standing.operators.values().any(|it| it.generation > generation),
            begins_quarantine: !is_whole,
            unused_ledger: word
                .filter(|it| !it.is_retired && ledger.sealed.is_empty())
                .map(|it| Place::parse(&it.place).name().into()),
        })
    }
}
