//! Backing the cluster up with the product's own follower, and founding it anew from a backup.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_backup::{Choice, LEDGER_VERSION, Mark, Sealed};
use lanternpost_files::{PieceDisk, PieceName, Task};
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_node::NodeLane;
use lanternpost_node::backup::Answering;
use lanternpost_node::backup::{
    Action, Ask, Catalog, Follower, Goal, Later, LedgerReplay, LogLimit, Point, Stretch,
};
use lanternpost_replica::{Chunks, DiskError, Export, MemoryDisk, Restore, ShardId};
use lanternpost_store::{FileEvent, Outcome, Query, Reply, Shard};
use lanternpost_wire::{Answer, Attendance, NodeId, Version};
use rand::RngExt;

use super::nodes::info;
use super::{BUCKET, World};

/// How long a follower waits for a frozen node.
const TIMEOUT_MS: u64 = 5_000;

/// Loads the rest of a founder's shards, and its pieces. It is told whether the ledger is whole.
pub(super) type Load<'a> =
    dyn Fn(&mut Restore<Shard>, &dyn PieceDisk, bool) -> Result<Later, DiskError> + 'a;

/// A backup's folder, as far as it has been saved.
#[derive(Clone)]
pub struct Backup {
    catalog: Catalog,
    copies: BTreeMap<u64, Vec<Bytes>>,
    /// Each shard's newest copy, with its inventory.
    newest: BTreeMap<ShardId, (u64, Vec<Bytes>)>,
    log: Vec<Stretch>,
    /// Files' pieces, and how far into each shard's file log they reach.
    pieces: BTreeMap<PieceName, Bytes>,
    file_logs: BTreeMap<ShardId, u64>,
    cut_ms: u64,
    round_ms: u64,
    before_fork: Option<Box<Self>>,
}

impl Backup {
    /// The time before which any restore has all that was saved.
    pub fn cut_ms(&self) -> u64 {
        self.cut_ms
    }

    /// When the round began that made its cut. A restore with a whole ledger has all from before then.
    pub fn round_ms(&self) -> u64 {
        self.round_ms
    }

    /// The shards that its cut leaves behind.
    pub fn behind(&self) -> &[ShardId] {
        self.catalog.cut.as_ref().map_or(&[], |cut| &cut.behind)
    }

    /// The sum of the shards' positions in its cut, as `cluster verify` gives it.
    pub fn entries(&self) -> u64 {
        self.catalog.cut.iter().flat_map(|cut| &cut.points).map(|point| point.until).sum()
    }

    /// Where its folder is, as the place of a ledger.
    pub fn place(&self) -> String {
        format!("folder {}", self.catalog.folder)
    }

    /// Takes one shard's part from an `earlier` state of the same folder, so that the cut fits no moment.
    pub fn cut_shard_as_in(&mut self, shard: ShardId, earlier: &Self) {
        if let (Some(cut), Some(earlier)) = (&mut self.catalog.cut, &earlier.catalog.cut) {
            cut.points[usize::from(shard)] = earlier.points[usize::from(shard)];
        }
    }

    /// What it was when a shard was first found to have lost entries.
    pub fn before_fork(&self) -> Option<&Self> {
        self.before_fork.as_deref()
    }

    /// How many commands a restore would apply.
    pub fn replayed(&self) -> usize {
        self.commands().len()
    }

    /// The commands that a restore would apply.
    pub fn commands(&self) -> Vec<Bytes> {
        let (mut commands, log) = (Vec::new(), self.log.iter().cloned().map(Ok));
        let cut = self.catalog.cut.as_ref().expect("the backup has a cut");
        let collect = |stretch: Stretch, _: &_| {
            commands.extend(stretch.entries.commands);
            Ok(())
        };
        cut.walk(log, collect).expect("the backup is whole");
        commands
    }

    /// How many copies of shards it has begun.
    pub fn copies(&self) -> u64 {
        self.catalog.copies
    }

    /// Stores a copy as an increment on the shard's newest if it can, and gives its size in all.
    fn add(&mut self, shard: ShardId, copy: u64, export: &Export) -> Option<u64> {
        let on_top = self.newest.get(&shard).and_then(|(base, inventory)| {
            let increment = export.increment(inventory.clone()).ok()??;
            Some((&self.copies[base][1..], increment))
        });
        let (earlier, [increment, inventory]) =
            on_top.or_else(|| Some((&[][..], export.increment(Vec::new()).ok()??)))?;
        let chunks = [&[export.header()], earlier, &increment].concat();
        let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.copies.insert(copy, chunks);
        self.newest.insert(shard, (copy, inventory));
        Some(bytes)
    }
}

#[derive(Default)]
pub(super) struct Backups {
    /// By run.
    running: BTreeMap<u64, Process>,
    following: Option<u64>,
    delays_ms: BTreeMap<NodeId, u64>,
    least_log_bytes: Option<u64>,
    path: Option<String>,
}

struct Process {
    follower: Follower,
    folder: Backup,
    unsaved: Vec<Stretch>,
    round_ms: u64,
    wake_ms: u64,
    is_ready: bool,
    has_failed: bool,
}

impl World {
    /// Takes a backup into a new folder.
    pub fn back_up(&mut self) -> Backup {
        self.back_up_into(None).0
    }

    /// As [`back_up`](Self::back_up), like a follower that is then cut off from every node. Its restore
    /// begins no quarantine, whatever it lacks.
    pub fn back_up_as_follower(&mut self) -> Backup {
        let mut backup = self.back_up();
        backup.catalog.cut.iter_mut().for_each(|cut| cut.is_followed = true);
        backup
    }

    /// What the cluster's roll call makes of a device. The question is no check-in.
    pub fn attendance(&mut self, account: AccountId, keys: &HolderKeys) -> Attendance {
        match self.ask_all(1, (account, keys), Vec::new(), 5_000).pop() {
            Some(Ok(Answer::Welcome(welcome))) => *welcome.attendance.unwrap_or_default(),
            _ => Attendance::default(),
        }
    }

    /// Takes a single backup into `folder` or a new one. Returns that, and whether it has a new cut.
    pub fn back_up_into(&mut self, folder: Option<Backup>) -> (Backup, bool) {
        let run = self.start_backup(Goal::Once, folder);
        let has_ended = |process: &Process| process.is_ready || process.has_failed;
        let is_done = self.run_until(20_000, |world| has_ended(&world.backups.running[&run]));
        assert!(is_done, "the backup did not end");
        let has_files =
            |world: &mut Self| world.backups.running[&run].has_failed || world.has_all_pieces(run);
        assert!(self.run_until(20_000, has_files), "the backup did not get its files");
        let process = self.backups.running.remove(&run).expect("it is running");
        (process.folder, process.is_ready)
    }

    /// Starts a backup that follows, in `folder` or a new one, and lets no time pass.
    pub fn start_following(&mut self, folder: Option<Backup>) {
        assert!(self.backups.following.is_none(), "a backup is following already");
        self.note(format_args!("the follower starts"));
        self.backups.following = Some(self.start_backup(Goal::Follow, folder));
        self.set_ledger_up(&self.backup_so_far().place(), true);
    }

    /// Starts a backup that follows in a new folder, and runs until it is ready.
    pub fn follow(&mut self) {
        self.start_following(None);
        assert!(self.run_until(60_000, |world| world.is_followed()), "the backup is not ready");
    }

    /// As [`follow`](Self::follow), and runs until the follower's folder holds the cluster's ledger.
    pub fn follow_with_ledger(&mut self) {
        self.follow();
        self.offer_ledger(&self.backup_so_far().place());
        self.await_whole_ledger();
    }

    /// Whether a follower runs, and has said that it is ready.
    pub fn is_followed(&self) -> bool {
        self.backups.following.is_some_and(|run| self.backups.running[&run].is_ready)
    }

    /// How the follower would name itself when it says how far it has copied files.
    pub fn copier(&self) -> lanternpost_store::Copier {
        self.backups.running[&self.backups.following.expect("a backup follows")].follower.copier()
    }

    /// What the follower has saved.
    pub fn backup_so_far(&self) -> Backup {
        self.backups.running[&self.backups.following.expect("a backup follows")].folder.clone()
    }

    /// Kills the follower, and returns what it had saved.
    pub fn stop_following(&mut self) -> Option<Backup> {
        self.note(format_args!("the follower is killed"));
        let run = self.backups.following.take()?;
        let folder = self.backups.running.remove(&run)?.folder;
        self.set_ledger_up(&folder.place(), false);
        Some(folder)
    }

    /// Kills every node, and then the follower, once that has noticed. Returns what it had saved.
    pub fn stop_nodes_then_follower(&mut self) -> Backup {
        self.node_ids().into_iter().for_each(|id| self.kill_node(id));
        self.run_for(5_000);
        self.stop_following().expect("a backup follows")
    }

    /// Tells one node to retire the followers that it has not heard lately.
    pub fn retire_followers(&mut self, id: NodeId) {
        self.operate_lanes(id, |node| {
            for (folder, _) in node.followers().iter().filter(|(_, is_heard)| !is_heard) {
                node.retire_follower(folder);
            }
        });
    }

    /// Makes room for a second follower. The first runs on until the function that is returned kills
    /// it, and gives its folder.
    pub fn set_follower_aside(&mut self) -> impl FnOnce(&mut Self) -> Backup + use<> {
        let run = self.backups.following.take().expect("a backup follows");
        move |world| world.backups.running.remove(&run).expect("it is running").folder
    }

    /// Sets how much longer backups' questions take to reach a node.
    pub fn delay_backups(&mut self, node: NodeId, delay_ms: u64) {
        self.backups.delays_ms.insert(node, delay_ms);
    }

    /// Puts all later backups at one path, each on a machine of its own.
    pub fn put_backups_at(&mut self, path: &str) {
        self.backups.path = Some(path.into());
    }

    /// Has later followers take fresh copies once their logs have outgrown the copies and `bytes`.
    pub fn limit_backup_logs(&mut self, bytes: u64) {
        self.backups.least_log_bytes = Some(bytes);
    }

    /// As [`restore`](Self::restore), with an operator's folder that is as old as the backup.
    pub fn restore_from_old_copies(&mut self, backup: &Backup) {
        self.present_era = backup.catalog.era;
        self.restore(backup);
    }

    /// Loses every node, and founds the cluster from `backup` in a new era. No time passes.
    pub fn restore(&mut self, backup: &Backup) {
        let place = self.ledger_choice().map(|it| it.place).filter(|it| it == BUCKET);
        self.restore_with(backup, place.as_deref());
    }

    /// The same, with the ledger that is at `place`. Returns whether that was whole.
    pub fn restore_with(&mut self, backup: &Backup, place: Option<&str>) -> bool {
        let cut = backup.catalog.cut.as_ref().expect("the backup has a cut");
        let chunks = |shard: u16| -> Chunks {
            Box::new(
                backup.copies[&cut.points[usize::from(shard)].copy].clone().into_iter().map(Ok),
            )
        };
        let load = |restore: &mut Restore<Shard>, disk: &dyn PieceDisk, is_whole| {
            let is_own = |(name, _): &(&PieceName, _)| restore.shards().any(|it| it == name.shard);
            for (name, bytes) in backup.pieces.iter().filter(is_own) {
                disk.write(name, bytes)?;
            }
            cut.load(backup.log.iter().cloned().map(Ok), restore, is_whole)
        };
        self.found_anew(backup.catalog.active_version, place, &chunks, &load)
    }

    /// Loses every node, and founds the cluster from each shard's `chunks`, and from what `load` adds.
    pub(super) fn found_anew(
        &mut self,
        version: Option<Version>,
        place: Option<&str>,
        chunks: &dyn Fn(ShardId) -> Chunks,
        load: &Load,
    ) -> bool {
        let restores = (self.present_era >> lanternpost_wire::ERA_SHIFT) + 1;
        self.era = restores << lanternpost_wire::ERA_SHIFT | (self.unix_ms() / 1000);
        self.present_era = self.era;
        self.note(format_args!("the cluster is restored"));
        self.currency.forget_store();
        self.stop_following();
        self.node_ids().into_iter().for_each(|id| self.kill_node(id));
        let sealed = place.and_then(|place| self.seal_ledger(place, self.era)?.ok());
        let (place, mut goes_on) = (place.unwrap_or_default(), None);
        match &sealed {
            Some(Sealed { ledger: id, .. }) if place == BUCKET => {
                goes_on = Some(Choice {
                    has_backup: self.bucket_pace.is_some(),
                    ..Choice::found(*id, place.into())
                })
            }
            Some(it) => {
                let ended = Mark::Ended(self.era).put(it.ledger);
                self.ledger_store(place).run(&ended);
            }
            None => {}
        }
        let is_whole = sealed.as_ref().is_some_and(|it| it.is_whole);
        let version = version.max(sealed.as_ref().map(|_| LEDGER_VERSION));
        let mut objects = self.ledger_store(place).clone();
        for id in self.node_ids() {
            let (disk, get) = (MemoryDisk::new(), &mut |_, op: &_| Ok(objects.run(op)));
            let ledger = sealed.as_ref().map(|sealed| LedgerReplay {
                sealed,
                previous: None,
                goes_on: goes_on.clone(),
                get,
            });
            self.slot(id).ledger_note = goes_on.clone();
            if id <= self.setup.nodes {
                let (config, store) = (self.node_config(id), self.setup.store);
                Restore::begin(disk.disk(), &config, &store, self.era, version, &mut |it| {
                    chunks(it)
                })
                .and_then(|mut restore| {
                    let later = load(&mut restore, &super::files::Pieces(disk.clone()), is_whole)?;
                    later.finish(restore, (&self.closures, self.era), ledger)
                })
                .expect("the backup is whole");
            }
            *self.disk(id) = disk;
            self.start_node(id);
        }
        is_whole
    }

    /// What a shard's leader holds, asked with no session and no time passing.
    pub fn query(&mut self, query: &Query) -> Option<Reply> {
        let shard = lanternpost_store::Placed::shard(query, self.setup.shards);
        let leader = self.leader(shard)?;
        let process = self.slot(leader).process.as_mut()?;
        let work = process.read(shard, |machine, kv| machine.query(query, kv))?;
        self.finish_work(shard, work)
    }

    /// The members of a conversation, as its shard's leader has them.
    pub fn members(&mut self, chat: lanternpost_wire::ChatId) -> Option<Vec<AccountId>> {
        let shard = lanternpost_store::Placed::shard(&chat, self.setup.shards);
        let leader = self.leader(shard)?;
        self.slot(leader).process.as_mut()?.read(shard, |machine, kv| machine.members(&chat, kv))
    }

    /// The node that says it leads a shard.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let leads = |id: &u16| {
            self.lanes(*id).iter().any(|it| it.host().leader(shard) == Some(it.host().id()))
        };
        self.node_ids().into_iter().find(leads)
    }

    /// Every node's disk, once all is quiet.
    pub fn copy_disks(&mut self) -> Vec<MemoryDisk> {
        self.run_for(1_000);
        self.node_ids().into_iter().map(|node| self.disk(node).copy()).collect()
    }

    /// Reboots every node on one of these disks, and lets no time pass.
    pub fn boot_on(&mut self, disks: Vec<MemoryDisk>) {
        self.note(format_args!("every disk is put back"));
        self.currency.forget_store();
        self.node_ids().into_iter().for_each(|node| self.reboot(node));
        for (node, disk) in self.node_ids().into_iter().zip(disks) {
            *self.disk(node) = disk;
            self.start_node(node);
        }
    }

    /// Puts every node back on one of these disks, as when their machines go back with their memory, so
    /// that nothing shows a loss. No time passes.
    pub fn resume_on(&mut self, disks: Vec<MemoryDisk>) {
        self.boot_on(disks);
        self.node_ids()
            .into_iter()
            .for_each(|node| self.operate_lanes(node, NodeLane::reuse_places));
    }

    /// Puts every node back on its old disk, with no new era to announce it. If no follower runs, the
    /// operator retires those that the disks would wait for.
    ///
    /// The lost places are used again, as when more is lost than logs skip. That is the harder case for devices.
    pub fn roll_back(&mut self, disks: Vec<MemoryDisk>) {
        self.boot_old_disks(disks, lanternpost_node::NodeLane::reuse_places);
    }

    /// The same, but logs skip places as they do in the product.
    pub fn roll_back_and_skip(&mut self, disks: Vec<MemoryDisk>) {
        self.boot_old_disks(disks, |_| ());
    }

    fn boot_old_disks(
        &mut self,
        disks: Vec<MemoryDisk>,
        prepare: fn(&mut lanternpost_node::NodeLane),
    ) {
        self.currency.forget_store();
        self.node_ids().into_iter().for_each(|node| self.reboot(node));
        for (node, disk) in self.node_ids().into_iter().zip(disks) {
            *self.disk(node) = disk;
            self.start_node(node);
            self.operate_lanes(node, prepare);
            if self.backups.running.is_empty()
                && self.node(node).is_some_and(|it| !it.followers().is_empty())
            {
                self.retire_followers(node);
            }
        }
        self.run_for(20_000);
    }

    fn start_backup(&mut self, goal: Goal, folder: Option<Backup>) -> u64 {
        let run = self.next_number();
        let mut folder = folder.unwrap_or_else(|| Backup {
            catalog: Catalog::new(run, self.era, self.setup.shards),
            copies: BTreeMap::new(),
            newest: BTreeMap::new(),
            log: Vec::new(),
            pieces: BTreeMap::new(),
            file_logs: BTreeMap::new(),
            cut_ms: 0,
            round_ms: 0,
            before_fork: None,
        });
        // As a real folder does, it forgets the copies whose numbers were never saved, and will be used again.
        folder.newest.retain(|_, (copy, _)| *copy <= folder.catalog.copies);
        let nodes = self.node_ids().into_iter().map(|id| (id, info(id).addr)).collect();
        let mut follower = Follower::new(run, goal, folder.catalog.clone(), nodes)
            .at_path(self.backups.path.clone().unwrap_or_else(|| folder.catalog.folder.to_string()))
            .speaking(self.version);
        if let Some(bytes) = self.backups.least_log_bytes {
            follower.limit_log(LogLimit { least_bytes: bytes, part_of_copies: 1 });
        }
        let (unsaved, round_ms, wake_ms, is_ready) = (Vec::new(), 0, u64::MAX, false);
        let process =
            Process { follower, folder, unsaved, round_ms, wake_ms, is_ready, has_failed: false };
        self.backups.running.insert(run, process);
        self.drive_backup(run);
        run
    }

    /// Gives `input` to a backup that is still running, and carries out what follows.
    fn feed_backup(&mut self, run: u64, input: impl FnOnce(&mut Process)) {
        self.backups.running.get_mut(&run).map(input);
        self.drive_backup(run);
    }

    fn drive_backup(&mut self, run: u64) {
        let now_ms = self.now_ms;
        while let Some(process) = self.backups.running.get_mut(&run) {
            match process.follower.next_action(now_ms) {
                Some(Action::Ask(node, ask)) => {
                    if matches!(ask, Ask::Mark(_)) {
                        process.round_ms = now_ms;
                    }
                    self.ask_for_backup(run, node, ask);
                }
                Some(Action::Copy { node, shard, copy, cut }) => {
                    self.copy(run, node, shard, copy, cut)
                }
                Some(Action::Append(stretch)) => process.unsaved.push(stretch),
                Some(Action::Save { catalog, is_current }) => {
                    process.folder.log.append(&mut process.unsaved);
                    process.folder.catalog = catalog;
                    if is_current {
                        process.folder.round_ms = process.round_ms;
                        process.folder.cut_ms = process.follower.cut_began_ms().unwrap_or(0);
                    }
                }
                Some(Action::Forked(_)) => {
                    let folder = process.folder.clone();
                    process.folder.before_fork.get_or_insert(folder.into());
                }
                Some(Action::Stopped(_)) => process.has_failed = true,
                Some(Action::Ready) => process.is_ready = true,
                Some(Action::TooOld(_)) => process.is_ready = false,
                Some(Action::Outdated) => panic!("the backup is of an earlier era"),
                None => {
                    let wake_ms = process.follower.wake_at_ms();
                    if std::mem::replace(&mut process.wake_ms, wake_ms) != wake_ms {
                        self.after(wake_ms - now_ms, move |world| world.drive_backup(run));
                        self.back_up_pieces(run);
                    }
                    return;
                }
            }
        }
    }

    /// Follows the shards' file logs as far as the backup has their pieces. Returns the next that it
    /// lacks, each with a node to ask.
    fn pieces_to_back_up(&mut self, run: u64) -> Vec<(NodeId, PieceName)> {
        let mut lacking = Vec::new();
        for shard in 0..self.setup.shards {
            while let after =
                self.backups.running[&run].folder.file_logs.get(&shard).copied().unwrap_or(0)
                && let Some(leader) = self.leader(shard)
                && let Some(process) = &mut self.slot(leader).process
                && process.read(shard, |it, _| it.files().log_end) > Some(after)
                && let Some(Ok(Outcome::FileLog(page))) =
                    self.query(&Query::FileLog { shard, after })
                && let Some(Process { folder, .. }) = self.backups.running.get_mut(&run)
            {
                let names = page.events.iter().flat_map(|event| match event {
                    FileEvent::Whole(upload) => PieceName::all(shard, upload),
                    FileEvent::Expired(_) | FileEvent::Ended(_) => Vec::new(),
                });
                let names = Vec::from_iter(names.filter(|name| !folder.pieces.contains_key(name)));
                if !names.is_empty() {
                    lacking.extend(names.into_iter().map(|name| (leader, name)));
                    break;
                }
                folder.file_logs.insert(shard, page.until);
            }
        }
        lacking
    }

    /// A shard with no leader names no piece to fetch, but may have files that the backup lacks.
    fn has_all_pieces(&mut self, run: u64) -> bool {
        self.pieces_to_back_up(run).is_empty()
            && (0..self.setup.shards).all(|shard| {
                let folder = &self.backups.running[&run].folder;
                let copied = folder.file_logs.get(&shard).copied().unwrap_or(0);
                let nodes = self.leader(shard).map_or_else(|| self.node_ids(), |it| vec![it]);
                nodes.into_iter().all(|id| {
                    self.slot(id).process.as_mut().is_none_or(|process| {
                        process.read(shard, |it, _| it.files().log_end) <= Some(copied)
                    })
                })
            })
    }

    fn back_up_pieces(&mut self, run: u64) {
        for (node, name) in self.pieces_to_back_up(run) {
            self.run_file_task(node, Task::Get(name), move |world, result| {
                if let (Ok(Answer::Piece(bytes)), Some(process)) =
                    (result, world.backups.running.get_mut(&run))
                {
                    process.folder.pieces.insert(name, bytes);
                }
            });
        }
    }

    fn ask_for_backup(&mut self, run: u64, node: NodeId, ask: Ask) {
        self.visit(
            node,
            move |lanes| {
                lanes.iter_mut().map(|it| it.ask_for_backup(ask.clone())).reduce(Answering::join)
            },
            move |world, answering| {
                let now_ms = world.now_ms;
                let answer = answering.flatten().map(|it| it.run(32 << 20));
                world.feed_backup(run, |process| match answer {
                    Some(answer) => process.follower.answered(node, answer, now_ms),
                    None => process.follower.unanswered(node),
                });
            },
        );
    }

    fn copy(&mut self, run: u64, node: NodeId, shard: ShardId, copy: u64, cut: Option<Point>) {
        let reader = self.backups.running[&run].follower.reader();
        self.visit(
            node,
            move |lanes| lanes.iter_mut().find_map(|it| it.export(shard, reader, cut)),
            move |world, export| {
                let (export, pinned_by) = (export.flatten(), world.process(node).map(|it| it.run));
                if let Some((pin, _)) = export {
                    world.feed_backup(run, |process| process.follower.pinned(node, pin));
                }
                let most_ms =
                    if world.chance(world.weather.late_inside * 10.0) { 1_000 } else { 2 };
                let stream_ms = world.rng.random_range(0..most_ms);
                world.after(stream_ms, move |world| {
                    let is_alive = world.process(node).map(|it| it.run) == pinned_by;
                    world.feed_backup(run, |process| {
                        let export = export.filter(|_| is_alive);
                        let bytes = export.and_then(|(_, it)| process.folder.add(shard, copy, &it));
                        process.follower.copy_ended(node, bytes);
                    });
                });
            },
        );
    }

    /// An operator's order on its way to a node and back. `None` if the node is down or stays frozen.
    fn visit<R: 'static>(
        &mut self,
        id: NodeId,
        order: impl FnOnce(&mut [NodeLane]) -> R + 'static,
        then: impl FnOnce(&mut Self, Option<R>) + 'static,
    ) {
        let delay_ms = self.backups.delays_ms.get(&id).copied().unwrap_or(0);
        let there_ms = delay_ms + self.latency_ms(self.weather.late_inside);
        let deadline_ms = self.now_ms + TIMEOUT_MS;
        self.after(there_ms, move |world| world.obey(id, deadline_ms, order, then));
    }

    fn obey<R: 'static>(
        &mut self,
        id: NodeId,
        deadline_ms: u64,
        order: impl FnOnce(&mut [NodeLane]) -> R + 'static,
        then: impl FnOnce(&mut Self, Option<R>) + 'static,
    ) {
        let is_patient = self.now_ms < deadline_ms;
        let result = match &mut self.slot(id).process {
            Some(process) if process.frozen.is_none() => Some(order(&mut process.lanes)),
            Some(_) if is_patient => {
                return self.after(20, move |world| world.obey(id, deadline_ms, order, then));
            }
            _ => None,
        };
        self.operate_lanes(id, |_| ());
        let back_ms = self.latency_ms(self.weather.late_inside);
        self.after(back_ms, move |world| then(world, result));
    }
}
