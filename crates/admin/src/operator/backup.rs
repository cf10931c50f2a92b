//! Taking a backup from a running cluster: the sockets, threads and files around a [`Follower`].

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternpost_crypto::Hash;
use lanternpost_node::backup::{
    Action, Answer, Ask, Catalog, Follower, Goal, Pin, Point, Reader, answer_limit_ms,
};
use lanternpost_replica::{NodeId, ShardId};
use lanternpost_server::audit::AuditLog;
use lanternpost_server::control::{Order, Reply};
use lanternpost_server::counter::BOOT_ID;
use lanternpost_wire::Certified;
use lanternpost_wire::{cbor, next::version_from_env};
use rand::seq::IndexedRandom;
use rustls::ClientConfig;

use super::backup_pieces::PieceCopier;
use super::headway::Headway;
use super::ledger_links::LedgerLinks;
use super::old_copies::{OldCopier, OldCopies};
use super::whereabouts::Whereabouts;
use super::{BackupEvent, Line, ORDER_TIMEOUT, Operator};
use crate::archive::{
    Backup, BackupSummary, CopyError, CopyFiles, Coverage, NewCopy, Pieces, Writer, read_chunk,
    write_chunk,
};

/// How long a single backup goes on while nothing comes of it. The time of this many of the slowest
/// answer is added, since a round takes two, and the first rounds only show how long to wait.
const STUCK: Duration = Duration::from_secs(30);
const STUCK_ANSWERS: u32 = 6;

/// A node's address, what it is asked, and whether it is to be told that the backup lacks files or old history.
type Question = (String, Ask, bool);

enum Input {
    Answered(NodeId, Result<Answer>, Duration),
    Pinned(NodeId, Pin),
    Copied { node: NodeId, copy: u64, files: Result<CopyFiles, CopyError> },
}

struct Driver<'a> {
    dir: &'a Path,
    tls: Arc<ClientConfig>,
    follower: Follower,
    writer: Writer,
    /// `None` if the cluster keeps files in a bucket that backups are to leave out.
    pieces: Option<PieceCopier>,
    /// Whether all is ready but the files, and if so since when.
    awaits_files: Option<Instant>,
    /// Up to what Unix time earlier runs had copied the files, until this one has caught up.
    inherited_s: Option<u64>,
    lacks_files: bool,
    /// When cuts last went on after a gap, in which files may have been sent without waiting.
    resumed: Option<Instant>,
    /// When such a gap was last seen, and the Unix time up to which the folder had all files then.
    gap: Option<(Instant, u64)>,
    /// When the latest round began, and when that of the last whole cut did.
    marked: Instant,
    cut_marked: Instant,
    inputs: Sender<Input>,
    /// A thread for each node.
    askers: BTreeMap<NodeId, Sender<Question>>,
    whereabouts: Whereabouts,
    copying: usize,
    /// When a copy last ended well or the log grew, and when there last was a whole cut.
    moved: Headway,
    cut: Instant,
    slowest_answer: Duration,
    last_error: Option<anyhow::Error>,
    tell: &'a mut dyn FnMut(BackupEvent) -> Result<()>,
}

/// Nodes take a folder's new follower for the end of its last, so a copy must not pass for it.
fn follower_of(
    dir: &Path,
    catalog: &Catalog,
    goal: Goal,
    nodes: BTreeMap<NodeId, String>,
) -> Result<Follower> {
    let (found, boot) = (dir.metadata()?, std::fs::read(BOOT_ID).unwrap_or_default());
    let parts: [&[u8]; 3] = [&found.dev().to_be_bytes(), &found.ino().to_be_bytes(), &boot];
    let hash = Hash::of("lanternpost 1 backup's place", &parts);
    let place = u64::from_be_bytes(std::array::from_fn(|i| hash.0[i]));
    Ok(Follower::new(rand::random(), goal, catalog.clone(), nodes)
        .at_place(place)
        .at_path(dir.canonicalize()?.to_string_lossy().into())
        .speaking(version_from_env()))
}

impl Operator {
    /// Makes or extends a backup in `dir` while the cluster serves, until it holds all that was saved
    /// before the call.
    pub fn back_up(
        &self,
        dir: &Path,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<BackupSummary> {
        self.drive(dir, Goal::Once, tell)?;
        // A segment is named before it is dropped, so this finds all that the cut needs.
        let status = self.status()?;
        if status.old_history.is_some() {
            let copied = OldCopier::new(dir, None)?.pass(self, &status);
            copied.context("the backup lacks old history; run it again to go on")?;
        }
        self.back_up_audit_log(dir)?;
        let backup = Backup::open(dir)?;
        backup.add_pieces(backup.summary(), Pieces::size)
    }

    /// As [`Operator::back_up`], and then keeps up with the cluster. It returns only with an error.
    pub fn follow(
        &self,
        dir: &Path,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<()> {
        self.drive(dir, Goal::Follow, tell)
    }

    fn drive(
        &self,
        dir: &Path,
        goal: Goal,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<()> {
        let status = self.status()?;
        let nodes = status.nodes.iter().filter(|node| node.is_in_cluster());
        let nodes: BTreeMap<_, _> = nodes.map(|it| (it.info.id, it.info.addr.clone())).collect();
        ensure!(!nodes.is_empty(), "the cluster has not been founded yet; see `cluster status`");
        let empty = Catalog::new(rand::random(), status.era, status.shards as u16);
        let mut writer = Writer::open(dir, &self.credentials.authority, empty)?;
        ensure!(writer.catalog().era == status.era, outdated(dir));
        let follower = follower_of(dir, writer.catalog(), goal, nodes)?;
        let mut links = (goal == Goal::Follow)
            .then(|| LedgerLinks::start(dir, writer.catalog(), &self.keys))
            .transpose()?;
        let ((inputs, arrivals), started) = (mpsc::channel(), Instant::now());
        let mut reports = status.nodes.iter().flat_map(|node| &node.report);
        let has_files = reports.clone().any(|it| it.files.has_files);
        let has_bucket = reports.clone().any(|it| it.files.has_bucket);
        let copies_files = reports.any(|it| !it.backups_skip_bucket || it.files.handing_over > 0);
        if !copies_files {
            writer.skip_files();
        }
        let inherited_s = match has_files {
            true => Some(writer.inherits_files_until_s(has_bucket)),
            // A shard that does not serve can't say whether it has any.
            false => (!status.is_healthy()).then(|| writer.has_files_until_s()),
        };
        let copier = (goal == Goal::Follow).then(|| follower.copier());
        let mut driver = Driver {
            pieces: copies_files
                .then(|| PieceCopier::start(dir, self.tls.clone(), copier))
                .transpose()?,
            awaits_files: None,
            inherited_s: inherited_s.filter(|_| copies_files),
            lacks_files: false,
            resumed: None,
            gap: None,
            marked: started,
            cut_marked: started,
            dir,
            tls: self.tls.clone(),
            follower,
            writer,
            inputs,
            askers: BTreeMap::new(),
            whereabouts: Whereabouts::default(),
            copying: 0,
            moved: Headway::made(started),
            cut: started,
            slowest_answer: Duration::ZERO,
            last_error: None,
            tell,
        };
        let now_ms = || started.elapsed().as_millis() as u64;
        let (mut has_cut, mut is_behind) = (false, false);
        let mut listed = self.roster()?;
        let keeper = start_roster_keeper(self.clone(), dir.into());
        let mut watcher = (!copies_files && goal == Goal::Follow)
            .then(|| Self::open(&self.dir).map(start_settings_watcher))
            .transpose()?;
        let old = copier
            .map(|it| Self::open(&self.dir).map(|own| OldCopies::start(own, dir, it.run, &status)))
            .transpose()?;
        let (mut is_ready, mut owes_ready, mut awaited_ledger) = (false, false, None);
        loop {
            let addresses = Vec::from_iter(driver.follower.addresses().cloned());
            // Their connections end with these, and no new one gets through its handshake.
            let is_revoked = |id| self.keys.refuses(Certified { id, era: Some(status.era) });
            driver.askers.retain(|node, _| !is_revoked(*node));
            links.iter_mut().for_each(|it| it.reach(&addresses));
            if is_ready && watcher.take_if(|it| it.try_recv() == Ok(true)).is_some() {
                driver.pieces = Some(PieceCopier::start(dir, self.tls.clone(), copier)?);
                driver.inherited_s = Some(0);
                driver.act(Action::Ready)?;
            }
            let limit = driver.resumed.map_or(FILES_LATE, |at| at.elapsed().min(FILES_LATE));
            let is_late = driver.pieces.as_ref().and_then(PieceCopier::lag) >= Some(limit);
            driver.lacks_files = goal == Goal::Follow
                && (is_late
                    || driver.inherited_s.is_some()
                    || driver.lacks_unreadable()
                    || !old.iter().all(OldCopies::is_whole));
            while let Some(action) = driver.follower.next_action(now_ms()) {
                has_cut |= matches!(action, Action::Save { is_current: true, .. });
                is_ready |= matches!(action, Action::Ready);
                if is_ready && goal == Goal::Once {
                    driver.pieces.iter().try_for_each(|it| it.finish(driver.shards(), STUCK))?;
                    driver.note_files_caught_up()?;
                    return driver.pieces.iter().try_for_each(PieceCopier::check_readable);
                }
                driver.act(action)?;
            }
            for node in driver.follower.silent(now_ms()) {
                driver.pieces.iter().for_each(|it| it.set_node(node, None));
            }
            let waited = driver.awaits_files.map(|since| since.elapsed());
            let file_lag = driver.pieces.as_ref().and_then(PieceCopier::lag);
            if file_lag < waited {
                driver.note_files_caught_up()?;
                owes_ready = true;
            }
            let old_trouble = old.as_ref().and_then(OldCopies::trouble);
            if !driver.lacks_unreadable()
                && old.iter().all(OldCopies::is_whole)
                && std::mem::take(&mut owes_ready)
            {
                awaited_ledger = links
                    .as_ref()
                    .map(|it| Self::open(&self.dir).map(|own| it.watch(own)))
                    .transpose()?;
            }
            awaited_ledger.iter().flat_map(Receiver::try_iter).try_for_each(&mut *driver.tell)?;
            let patience = STUCK + STUCK_ANSWERS * driver.slowest_answer;
            let is_stuck = driver.copying == 0 && driver.moved.at.elapsed() >= patience;
            if goal == Goal::Once && is_stuck {
                bail!(
                    "the backup is unfinished, since {}; run it again to go on",
                    driver.trouble()
                );
            }
            let lags = if has_cut { driver.cut.elapsed() >= LATE } else { is_stuck };
            let lags = lags
                || has_cut && file_lag >= Some(FILES_LATE)
                || is_ready && driver.lacks_unreadable();
            let old_trouble = old_trouble.filter(|_| !lags);
            let lags = lags || old_trouble.is_some();
            if std::mem::replace(&mut is_behind, lags) != lags {
                let event = if lags {
                    BackupEvent::Behind(old_trouble.unwrap_or_else(|| driver.trouble()))
                } else {
                    BackupEvent::CaughtUp
                };
                (driver.tell)(event)?;
            }
            keeper.try_send(addresses).ok();
            // Nodes that have all moved at once can't say where to.
            if lags && let Ok(roster) = self.roster() {
                for node in roster.current().filter(|it| listed.current().all(|old| old != *it)) {
                    driver.follower.set_address(node.id, node.addr.clone());
                }
                listed = roster;
            }
            let rest = Duration::from_millis(driver.follower.wake_at_ms().saturating_sub(now_ms()));
            for input in arrivals.recv_timeout(rest).into_iter().chain(arrivals.try_iter()) {
                driver.take(input, now_ms())?;
            }
        }
    }
}

/// A following backup that has had no whole cut for this long no longer keeps its promise.
const LATE: Duration = Duration::from_millis(super::backup_status::KEEPS_UP_MS);
/// The largest file takes longer than that to copy.
const FILES_LATE: Duration = Duration::from_secs(8);

fn outdated(dir: &Path) -> String {
    format!(
        "the cluster has been restored since {} was begun; back up to a new folder",
        dir.display()
    )
}

impl Driver<'_> {
    fn act(&mut self, action: Action) -> Result<()> {
        match action {
            Action::Ask(node, ask) => {
                if matches!(ask, Ask::Mark(_)) {
                    self.marked = Instant::now();
                }
                let addr = self.address(node);
                self.whereabouts.ask(node, &addr);
                let start = || start_asker(node, self.tls.clone(), self.inputs.clone());
                self.askers.entry(node).or_insert_with(start).send((
                    addr,
                    ask,
                    self.lacks_files,
                ))?;
            }
            Action::Copy { node, shard, copy, cut } => self.start_copy(node, shard, copy, cut),
            Action::Append(stretch) => {
                self.pieces.iter().for_each(|it| it.look_at([stretch.shard]));
                self.writer.append(&stretch)?;
                if self.follower.leaderless().is_empty() {
                    self.moved = Headway::made(Instant::now());
                }
            }
            Action::Save { catalog, is_current } => {
                let (shards, of) = (catalog.copied(), catalog.heads.len());
                let is_whole = is_current && catalog.cut.iter().all(|it| it.behind.is_empty());
                let has_more = shards > self.writer.catalog().copied();
                if let Some(pieces) = &self.pieces {
                    pieces.seek_lost();
                }
                let age = self.cut_marked.elapsed();
                if age >= LATE && self.writer.catalog().cut.is_some() {
                    let marked_s = UNIX_EPOCH.elapsed()?.saturating_sub(age).as_secs();
                    self.gap =
                        Some((Instant::now(), self.writer.has_files_until_s().min(marked_s)));
                }
                self.writer.cover(self.coverage()?);
                self.writer.note_addresses(self.follower.addresses().cloned().collect())?;
                self.writer.save(catalog, is_current)?;
                if is_whole {
                    if self.cut.elapsed() >= LATE {
                        self.resumed = Some(Instant::now());
                    }
                    (self.cut, self.last_error) = (Instant::now(), None);
                    self.cut_marked = self.marked;
                }
                if has_more {
                    (self.tell)(BackupEvent::Copied { shards, of })?;
                }
            }
            Action::Forked(shard) => {
                self.pieces.iter().for_each(|it| it.read_again([shard]));
                if let Some(kept) = self.writer.set_aside()? {
                    (self.tell)(BackupEvent::Forked { shard, kept })?;
                }
            }
            Action::Stopped(shards) => bail!(
                "{shards} shards have lost entries that {} has, and have been told to stop. That \
                 backup keeps its last cut: restore from it with `cluster restore`. `cluster \
                 trust-disk` would give those entries up, and without a ledger could let removed devices back in",
                self.dir.display()
            ),
            Action::Ready => {
                self.pieces.iter().for_each(|it| it.look_at(self.shards()));
                self.awaits_files = Some(Instant::now());
            }
            Action::Outdated => bail!(outdated(self.dir)),
            Action::TooOld(version) => bail!(
                "the cluster has been upgraded to protocol version {version}; run the backup with the newer release"
            ),
        }
        Ok(())
    }

    fn lacks_unreadable(&self) -> bool {
        self.pieces.as_ref().is_some_and(PieceCopier::lacks_unreadable)
    }

    fn note_files_caught_up(&mut self) -> Result<()> {
        (self.awaits_files, self.inherited_s) = (None, None);
        self.writer.cover(self.coverage()?);
        self.writer.save_coverage()
    }

    fn coverage(&self) -> Result<Coverage> {
        let now = UNIX_EPOCH.elapsed()?;
        let coverage = self.pieces.as_ref().map(|pieces| {
            let since_s = pieces.lag().map(|lag| match self.gap {
                Some((seen, until_s)) if lag >= seen.elapsed() => until_s,
                _ => now.saturating_sub(lag).as_secs(),
            });
            Coverage { lists: pieces.positions(), behind_since_s: self.inherited_s.or(since_s) }
        });
        Ok(coverage.unwrap_or_default())
    }

    fn take(&mut self, input: Input, now_ms: u64) -> Result<()> {
        match input {
            Input::Answered(node, Ok(answer), took) => {
                self.whereabouts.answered(node);
                self.slowest_answer = took.max(self.slowest_answer);
                self.pieces.iter().for_each(|it| it.set_node(node, Some(self.address(node))));
                self.follower.answered(node, answer, now_ms)
            }
            Input::Answered(node, Err(error), _) => {
                self.pieces.iter().for_each(|it| it.set_node(node, None));
                self.follower.unanswered(node);
                if let Some(addr) = self.whereabouts.unanswered(node) {
                    self.follower.set_address(node, addr);
                }
                self.last_error = Some(error.context(format!("node {node}")));
            }
            Input::Pinned(node, at) => self.follower.pinned(node, at),
            Input::Copied { files: Err(CopyError::Folder(error)), .. } => return Err(error),
            Input::Copied { node, copy, files } => {
                self.copying -= 1;
                if self.copying == 0 {
                    self.pieces.iter().for_each(|it| it.look_at(self.shards()));
                }
                self.follower.copy_ended(node, files.as_ref().ok().map(CopyFiles::bytes));
                self.writer.end_copy(copy, files.as_ref().ok().cloned());
                match files {
                    Ok(_) => self.moved = Headway::made(Instant::now()),
                    Err(CopyError::Node(error) | CopyError::Folder(error)) => {
                        self.moved.note_failed_copy(node, Instant::now());
                        self.last_error = Some(error.context(format!("node {node}")));
                    }
                }
            }
        }
        Ok(())
    }

    fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.writer.catalog().heads.len() as ShardId
    }

    fn address(&self, node: NodeId) -> String {
        self.follower.address(node).unwrap_or_default().into()
    }

    fn start_copy(&mut self, node: NodeId, shard: ShardId, copy: u64, cut: Option<Point>) {
        let (addr, new) = (self.address(node), self.writer.begin_copy(shard, copy));
        let (tls, inputs, reader) = (self.tls.clone(), self.inputs.clone(), self.follower.reader());
        self.copying += 1;
        std::thread::spawn(move || {
            let files = export(tls, &addr, shard, reader, cut).map_err(CopyError::Node).and_then(
                |(at, line)| {
                    inputs.send(Input::Pinned(node, at)).ok();
                    take_copy(new, line)
                },
            );
            inputs.send(Input::Copied { node, copy, files }).ok();
        });
    }

    fn trouble(&self) -> String {
        if let Some(refused) =
            self.last_error.as_ref().and_then(|it| it.downcast_ref::<super::line::Refused>())
        {
            return refused.to_string();
        }
        let cause = self.last_error.as_ref().map_or(String::new(), |error| format!(" ({error:#})"));
        let Catalog { heads, .. } = self.writer.catalog();
        match (self.follower.leaderless().len(), heads.len() - self.writer.catalog().copied()) {
            (0, 0)
                if (self.cut.elapsed() < LATE || self.lacks_unreadable())
                    && let Some(pieces) = &self.pieces =>
            {
                pieces.trouble()
            }
            (0, 0) => format!("it is fetching the shards' logs{cause}"),
            (0, uncopied) => format!("{uncopied} shards are yet to be copied{cause}"),
            (shards, _) => {
                format!(
                    "{shards} shards have no leader with a majority in reach, or have lost entries and stopped; see `cluster status`{cause}"
                )
            }
        }
    }
}

fn export(
    tls: Arc<ClientConfig>,
    addr: &str,
    shard: ShardId,
    reader: Reader,
    cut: Option<Point>,
) -> Result<(Pin, Line)> {
    let mut line = Line::open(tls, addr, ORDER_TIMEOUT)?;
    match line.ask(&Order::Export(shard, reader, cut))? {
        Reply::Pinned(at) => Ok((at, line)),
        other => Err(anyhow!("unexpected answer: {other:?}")),
    }
}

fn take_copy(new: NewCopy, Line { mut stream, .. }: Line) -> Result<CopyFiles, CopyError> {
    let header = read_chunk(&mut stream).map_err(|error| CopyError::Node(error.into()))?;
    let mut ask = |question: &[u8]| {
        write_chunk(stream.get_mut(), question)?;
        stream.get_mut().flush()?;
        Ok(read_chunk(&mut stream)?.unwrap_or_default())
    };
    new.take(&header.unwrap_or_default(), &mut ask)
}

/// Brings the operator's folder up to date whenever it lacks one of the addresses that are sent, since
/// the next run starts from that folder. It keeps the audit log in `dir` too. The thread ends with the sender.
fn start_roster_keeper(operator: Operator, dir: PathBuf) -> SyncSender<Vec<String>> {
    let (keeper, known) = mpsc::sync_channel::<Vec<String>>(0);
    std::thread::spawn(move || {
        let mut log = AuditLog::load(&dir).unwrap_or_default();
        for addresses in known {
            if let Ok(roster) = operator.roster()
                && (addresses.iter().any(|addr| roster.listed().all(|node| node.addr != *addr))
 // A survey ends the tokens of a restore, once it finds this cluster serving.
 || roster.restore.as_ref().is_some_and(|it| !it.is_cancelled))
            {
                operator.survey().ok();
            }
            // The folder may have new credentials, and the cluster may have revoked a node.
            operator.reload().ok();
            if let Some(addr) = addresses.choose(&mut rand::rng()) {
                operator.follow_audit_log(addr, &dir, &mut log).ok();
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    });
    keeper
}

/// Keeps saying whether any node wants its bucket backed up. The thread ends with the receiver.
fn start_settings_watcher(operator: Operator) -> Receiver<bool> {
    let (answers, watcher) = mpsc::sync_channel(0);
    let is_wanted = move || {
        operator.status().is_ok_and(|status| {
            let mut reports = status.nodes.iter().flat_map(|node| &node.report);
            reports.any(|it| it.files.has_bucket && !it.backups_skip_bucket)
        })
    };
    std::thread::spawn(move || {
        while answers.send(is_wanted()).is_ok() {
            std::thread::sleep(Duration::from_secs(2));
        }
    });
    watcher
}

/// The thread ends with the sender.
fn start_asker(node: NodeId, tls: Arc<ClientConfig>, inputs: Sender<Input>) -> Sender<Question> {
    let (asker, asks) = mpsc::channel::<Question>();
    std::thread::spawn(move || {
        let mut kept: Option<Line> = None;
        let (mut took, mut has_lacked) = (Duration::ZERO, false);
        for (addr, ask, lacks_files) in asks {
            // For a node that was prompt, this is below the time that it waits for the follower after a reboot.
            let limit = Duration::from_millis(answer_limit_ms(took.as_millis() as u64));
            let line = kept.take().map_or_else(|| Line::open(tls.clone(), &addr, limit), Ok);
            let asked = Instant::now();
            let answer = line.and_then(|mut line| {
                line.stream.get_ref().sock.set_read_timeout(Some(limit))?;
                if lacks_files || has_lacked {
                    line.ask(&Order::FilesBehind(lacks_files))?;
                    has_lacked = lacks_files;
                }
                line.ask(&Order::Backup(ask))?;
                let chunk = read_chunk(&mut line.stream)?.unwrap_or_default();
                let answer = cbor::from_slice(&chunk).context("its answer makes no sense")?;
                kept = Some(line);
                Ok(answer)
            });
            took = asked.elapsed();
            inputs.send(Input::Answered(node, answer, took)).ok();
        }
    });
    asker
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_folder_does_not_pass_for_that_folder() -> Result<()> {
        let (near, far, catalog) =
            (tempfile::tempdir()?, tempfile::tempdir()?, Catalog::new(1, 0, 1));
        let reader =
            |dir| follower_of(dir, &catalog, Goal::Follow, BTreeMap::new()).map(|it| it.reader());
        assert_eq!(reader(near.path())?, reader(near.path())?);
        assert_ne!(reader(near.path())?, reader(far.path())?);
        Ok(())
    }
}
