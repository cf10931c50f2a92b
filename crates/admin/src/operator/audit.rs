//! The audit log, from an operator's side. The folder keeps the part that decides who counts, and swaps
//! it with each node that differs. So a node that has lost a revocation has it again after any command.

use std::fs;
use std::path::Path;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use lanternpost_server::audit::{self, Act, AuditLog, STANDING_PART, Standing};
use lanternpost_server::control::{Order, Reply, Report};
use lanternpost_server::files;
use lanternpost_server::ledger::Access;

use super::line::Line;
use super::{ORDER_TIMEOUT, Operator};
use crate::ledger_reading::read_store;
use crate::ledger_store::LedgerStore;
use crate::source::Source;

/// A folder with a file for each act that no node has logged yet.
const UNLOGGED: &str = "unlogged";
/// A note that is logged later than this says when it was made.
const PROMPT: Duration = Duration::from_secs(60);
/// Long enough for a node that is cut off to give up hearing the others, and say so.
const SWAP_TIMEOUT: Duration = Duration::from_secs(7);

impl Operator {
    /// Every act that any node within reach has logged, oldest first, and the nodes that were not asked.
    pub fn audit(&self) -> Result<(Vec<Act>, Vec<String>)> {
        self.fetch_audit_log().map(|(log, silent)| (log.acts(), silent))
    }

    fn fetch_audit_log(&self) -> Result<(AuditLog, Vec<String>)> {
        let (status, mut silent) = (self.status()?, Vec::new());
        let mut log = self.known().clone();
        for node in status.nodes.iter().filter(|it| it.is_in_cluster() || it.report.is_some()) {
            let has_log = node.report.as_ref().is_some_and(|it| it.audit.is_some());
            if !has_log || self.fetch_from(&node.info.addr, &mut log).is_err() {
                silent.push(node.info.name.clone());
            }
        }
        Ok((log, silent))
    }

    fn fetch_from(&self, addr: &str, log: &mut AuditLog) -> Result<()> {
        let mut line = self.call(addr, ORDER_TIMEOUT)?;
        for parts in log.differences(&digests(&mut line)?) {
            log.add(swap(&mut line, parts, Vec::new())?);
        }
        Ok(())
    }

    /// Leaves a copy with a backup, for a restore that has no ledger.
    pub(super) fn back_up_audit_log(&self, dir: &Path) -> Result<()> {
        let (log, _) = self.fetch_audit_log()?;
        audit::append(dir, &AuditLog::load(dir)?.add(log.lines().map(|(_, it)| it.clone())))
    }

    /// The same for a follower, which asks the node at `addr`. `log` has what was copied before.
    pub(super) fn follow_audit_log(
        &self,
        addr: &str,
        dir: &Path,
        log: &mut AuditLog,
    ) -> Result<()> {
        let mut line = self.call(addr, super::REPORT_TIMEOUT)?;
        self.swap_standing(&mut line)?;
        for parts in log.differences(&digests(&mut line)?) {
            let mut news = swap(&mut line, parts, Vec::new())?;
            news.retain(|it| !log.has(it));
            audit::append(dir, &news)?;
            log.add(news);
        }
        Ok(())
    }

    /// Every line that this folder, a backup or its ledger has, for the nodes of a restore.
    pub(super) fn audit_log_for<'a>(
        &self,
        backup: &Source,
        ledgers: impl Iterator<Item = &'a LedgerStore>,
    ) -> Result<Vec<String>> {
        let mut log = backup.audit_log()?;
        log.add(self.known().lines_in(&[STANDING_PART]));
        for store in ledgers {
            read_store(store, &mut log)?;
        }
        self.learn(log.lines_in(&[STANDING_PART]))?;
        // The cluster may have been lost while its authority was being replaced.
        self.offer(log.add(self.sign_again()?));
        let keys = Vec::from_iter(
            backup.access().cloned().into_iter().chain(Access::load_all(&self.dir)?),
        );
        self.offer(log.add(self.replace_dead_keys(&keys)?));
        Ok(log.lines().map(|(_, line)| line.clone()).collect())
    }

    pub(super) fn known(&self) -> MutexGuard<'_, AuditLog> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Who counts, as far as this folder has heard.
    pub(super) fn standing(&self) -> Standing {
        Standing::of(&self.known(), &self.keys)
    }

    /// Takes up what other commands have written into the folder.
    pub(super) fn reload(&self) -> Result<()> {
        self.keys.reload(&self.dir)?;
        self.offer(AuditLog::load(&self.dir)?.lines_in(&[STANDING_PART]));
        Ok(())
    }

    /// Goes by these lines, and offers them to each node that it asks. The folder gets them only once
    /// a node has taken them. A revocation that the nodes refuse would otherwise pass to a folder
    /// that is made from this one, and count.
    pub(super) fn offer(&self, lines: Vec<String>) {
        self.known().add(lines);
        self.keys.refuse_nodes(self.standing().revoked_nodes);
    }

    /// Goes by these lines from now on, even if the folder can't be written.
    pub(super) fn learn(&self, mut lines: Vec<String>) -> Result<()> {
        lines.retain(|it| AuditLog::part_of(it) == STANDING_PART);
        self.offer(lines.clone());
        audit::append(&self.dir, &AuditLog::load(&self.dir)?.add(lines))
    }

    /// Swaps with a node whose report shows that it differs.
    pub(super) fn compare_standing(&self, line: &mut Line, report: &Report) {
        let ours = self.known().digest(STANDING_PART);
        // What fails is tried again by the next command.
        if report.audit.as_ref().is_some_and(|it| it.standing != ours) {
            self.swap_standing(line).ok();
        }
        report.audit.iter().for_each(|it| drop(self.give_lacking_keys(line, it)));
    }

    pub(super) fn swap_standing(&self, line: &mut Line) -> Result<()> {
        let ours = self.known().lines_in(&[STANDING_PART]);
        line.set_timeout(SWAP_TIMEOUT)?;
        let theirs = swap(line, vec![STANDING_PART], ours.clone())?;
        self.learn([ours, theirs].concat())
    }

    /// Has the next node that answers log something that needs no node.
    pub(super) fn note(&self, act: String) -> Result<()> {
        let name = format!("{:032x}", std::time::UNIX_EPOCH.elapsed()?.as_nanos());
        files::write(&self.dir.join(UNLOGGED).join(name).with_extension("txt"), &act)
    }

    /// The same, and looks for such a node now.
    pub(crate) fn note_now(&self, act: String) -> Result<()> {
        self.note(act).map(|()| drop(self.survey()))
    }

    pub(super) fn send_notes(&self, addr: &str) -> Result<()> {
        let paths = fs::read_dir(self.dir.join(UNLOGGED))?.flatten().map(|it| it.path());
        let mut paths = Vec::from_iter(paths.filter(|it| it.extension() == Some("txt".as_ref())));
        paths.sort();
        // A follower may be sending from the same folder.
        let turn = fs::File::open(self.dir.join(UNLOGGED))?;
        turn.try_lock()?;
        for path in paths.into_iter().filter(|it| it.exists()) {
            let (mut act, made) = (files::read_text(&path)?, path.metadata()?.modified()?);
            if made.elapsed().is_ok_and(|it| it > PROMPT) {
                act += &format!(" (at {})", humantime::format_rfc3339_seconds(made));
            }
            let name = path.file_stem().unwrap_or_default().to_string_lossy();
            let note = Order::Note(u64::from_str_radix(&name, 16).unwrap_or_default(), act);
            self.call(addr, 2 * super::REPORT_TIMEOUT)?.ask(&note)?;
            fs::remove_file(path)?;
        }
        Ok(())
    }
}

fn digests(line: &mut Line) -> Result<Vec<u64>> {
    match line.ask(&Order::AuditDigests)? {
        Reply::Digests(digests) => Ok(digests),
        _ => bail!("the node's answer does not fit the question"),
    }
}

fn swap(line: &mut Line, parts: Vec<u8>, ours: Vec<String>) -> Result<Vec<String>> {
    match line.ask(&Order::SwapAudit(parts, ours))? {
        Reply::Lines(theirs) => Ok(theirs),
        _ => bail!("the node's answer does not fit the question"),
    }
}
