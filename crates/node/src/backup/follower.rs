//! The program that takes a backup, without its sockets, files or clock.
//!
//! A shard is copied from any replica, at any moment. Its log is fetched from the copy's last
//! entry on, even while the copy streams. A shard is copied again if no replica has that log, if
//! an operator has given part of it up, or if the log has outgrown its limit. A shard that has lost
//! entries without an operator's word is told to stop.

mod cutting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_replica::{BackupFolder, NodeId, ShardId};
use lanternpost_store::Copier;
use lanternpost_wire::{VERSION, Version, era_rank};
use serde::{Deserialize, Serialize};

use self::cutting::Stand;
use super::{
    Answer, Ask, Catalog, Commit, Fetch, Fetched, Fork, Head, LogLimit, Marker, Note, Pin, Point,
    Reader, Saved, Stretch, Want,
};

/// The gap between the starts of two rounds.
pub(crate) const ROUND_MS: u64 = 200;
/// A round waits for a node three times as long as half the nodes took, within these bounds.
const LEAST_PATIENCE_MS: u64 = 300;
const MOST_PATIENCE_MS: u64 = 2_000;
/// The bounds for a node whose answers come, but too late for that. Nodes forget a round after a minute.
const LATE_PATIENCE_MS: (u64, u64) = (5_000, 25_000);
/// How long a shard's log must be out of reach before the shard is copied again.
const STRANDED_MS: u64 = 1_000;
/// A copy that only shortens the log reads all of its shard, and all shards fall due together. So only one
/// node in this many sends such a copy at a time. See `journal/measurements/full-size.md`.
const NODES_PER_FRESH_COPY: usize = 24;

/// How long to wait for a node's answer, if its last one took `took_ms`.
pub fn answer_limit_ms(took_ms: u64) -> u64 {
    (took_ms + took_ms / 2).clamp(LATE_PATIENCE_MS.0, LATE_PATIENCE_MS.1)
}

/// How long a backup goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goal {
    /// Until it has one cut in which no shard is behind.
    Once,
    /// For good.
    Follow,
}

/// Something for a follower's driver to do, in order.
#[derive(Debug)]
pub enum Action {
    /// Ask a node, and call [`Follower::answered`] or [`Follower::unanswered`].
    Ask(NodeId, Ask),
    /// Have a node export a shard, and store that as the numbered copy. Call [`Follower::pinned`] once
    /// it has begun, and [`Follower::copy_ended`] once it is on disk or has failed.
    Copy {
        /// The node.
        node: NodeId,
        /// The shard.
        shard: ShardId,
        /// The copy's number.
        copy: u64,
        /// What the node is to compare the shard with.
        cut: Option<Point>,
    },
    /// Add this to the log.
    Append(Stretch),
    /// Make the log durable, and then the catalog, before asking for the next action.
    Save {
        /// What the folder then holds.
        catalog: Catalog,
        /// Whether its cut is of this round.
        is_current: bool,
    },
    /// The shard has lost entries that the folder has, and will be copied again. Keep the cut that
    /// was last saved apart from those to come, since nothing else may have them.
    Forked(ShardId),
    /// With [`Goal::Once`], no cut will come: so many shards lack entries that the folder has, and
    /// have been told to stop. All others have been compared with the folder, and are whole.
    Stopped(usize),
    /// The folder has a cut in which no shard is behind. With [`Goal::Follow`], the nodes know
    /// that, and changes wait for it.
    Ready,
    /// The cluster has been restored since the folder was begun, so the folder can't be extended.
    Outdated,
    /// The cluster has been upgraded to this version, which the follower does not speak. It must stop.
    TooOld(Version),
}

/// Takes a backup. Call [`Follower::next_action`] until it has none, after every other call.
pub struct Follower {
    run: u64,
    goal: Goal,
    log_limit: LogLimit,
    place: u64,
    path: String,
    version: Version,
    catalog: Catalog,
    /// What was last saved.
    on_disk: Catalog,
    nodes: BTreeMap<NodeId, String>,
    nodes_version: u64,
    /// Nodes that failed to answer at their present addresses when they were last asked.
    unreached: BTreeSet<NodeId>,
    /// Nodes that owe an answer, perhaps to an earlier round, each with when it was asked.
    busy: BTreeMap<NodeId, u64>,
    /// Nodes that have answered after their round, while a shard was short of notes. Each has how long that took.
    late: BTreeMap<NodeId, u64>,
    /// The shard and the number of the copy that each node is sending.
    copying: BTreeMap<NodeId, (ShardId, u64)>,
    /// The number of each shard's latest copy of this run, whole or not.
    tried: BTreeMap<ShardId, u64>,
    /// Copies, each with a replica whose log doesn't go on from its head.
    lacking: BTreeSet<(u64, NodeId)>,
    /// Copies whose shards have a leader but no other replica to ask, and since when.
    stranded: BTreeMap<u64, u64>,
    /// Copies whose shards have been reported to have forked.
    forked: BTreeSet<u64>,
    /// Shards whose copies showed that they have not been through the cut, each with its term then.
    astray: BTreeMap<ShardId, u64>,
    /// Shards that have been told to stop, and have not agreed with the folder since.
    stopped: BTreeSet<ShardId>,
    /// Where each shard's latest whole copy of this run began. The next one builds on that copy.
    bases: BTreeMap<ShardId, u64>,
    round: Round,
    /// The latest rounds that a cut can be made of, oldest first.
    stands: VecDeque<Stand>,
    saved: Option<Saved>,
    /// When the last round began that found a leader for every shard.
    whole_ms: Option<u64>,
    leaderless: Vec<ShardId>,
    is_ready: bool,
    actions: VecDeque<Action>,
}

#[derive(Default)]
struct Round {
    number: u64,
    began_ms: u64,
    follows: bool,
    phase: Phase,
    /// When the phase began, and when it ends at the latest.
    phase_ms: u64,
    deadline_ms: u64,
    /// How many nodes were asked in this phase, and which have yet to answer.
    asked: usize,
    awaited: BTreeSet<NodeId>,
    notes: BTreeMap<NodeId, Vec<Commit>>,
    /// The nodes that still had their notes once all notes were in, which a cut by markers needs.
    steady: BTreeSet<NodeId>,
    /// Copies pinned since it began, which may be past its cut.
    pinned: BTreeSet<u64>,
    has_grown: bool,
    forks: Vec<Fork>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Resting,
    Marking,
    Fetching,
}

type Replicas<'a> = Vec<(NodeId, &'a Commit)>;

impl Follower {
    /// Goes on from what a folder holds. `run` must be new. The nodes name any others.
    pub fn new(
        run: u64,
        goal: Goal,
        mut catalog: Catalog,
        nodes: BTreeMap<NodeId, String>,
    ) -> Self {
        let on_disk = catalog.clone();
        catalog.heads.iter_mut().for_each(|heads| heads.retain(|head| head.bytes.is_some()));
        Self {
            run,
            goal,
            log_limit: LogLimit::default(),
            place: 0,
            path: String::new(),
            version: VERSION,
            catalog,
            on_disk,
            nodes,
            nodes_version: 0,
            unreached: BTreeSet::new(),
            busy: BTreeMap::new(),
            late: BTreeMap::new(),
            copying: BTreeMap::new(),
            tried: BTreeMap::new(),
            lacking: BTreeSet::new(),
            stranded: BTreeMap::new(),
            forked: BTreeSet::new(),
            astray: BTreeMap::new(),
            stopped: BTreeSet::new(),
            bases: BTreeMap::new(),
            round: Round::default(),
            stands: VecDeque::new(),
            saved: None,
            whole_ms: None,
            leaderless: Vec::new(),
            is_ready: false,
            actions: VecDeque::new(),
        }
    }

    /// Changes the size to which the log may grow.
    pub fn limit_log(&mut self, limit: LogLimit) {
        self.log_limit = limit;
    }

    /// Tells its folder from the copies of it, which have the same catalog, by a number for where it is.
    pub fn at_place(self, place: u64) -> Self {
        Self { place, ..self }
    }

    /// Sets the folder's path, by which nodes know it even after its machine has rebooted.
    pub fn at_path(self, path: String) -> Self {
        Self { path, ..self }
    }

    /// Sets the newest version that it speaks.
    pub fn speaking(self, version: Version) -> Self {
        Self { version, ..self }
    }

    /// What to pass to [`NodeLane::export`](crate::NodeLane::export).
    pub fn reader(&self) -> Reader {
        Reader { folder: self.catalog.folder ^ self.place, goal: self.goal }
    }

    /// What it tells a shard of its files before it has copied any.
    pub fn copier(&self) -> Copier {
        Copier { run: self.run, folder: self.reader().folder, position: 0, has_caught_up: false }
    }

    /// A node's address.
    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.nodes.get(&node).map(String::as_str)
    }

    /// The addresses of all the nodes that it knows.
    pub fn addresses(&self) -> impl Iterator<Item = &String> {
        self.nodes.values()
    }

    /// Takes an operator's word for a node's address, until a node names another.
    pub fn set_address(&mut self, node: NodeId, addr: String) {
        self.nodes.insert(node, addr);
        self.unreached.remove(&node);
    }

    /// The shards for which the last round found no leader with a majority in reach.
    pub fn leaderless(&self) -> &[ShardId] {
        &self.leaderless
    }

    /// The nodes that have long owed an answer, and that rounds go on without.
    pub fn silent(&self, now_ms: u64) -> impl Iterator<Item = NodeId> {
        let overdue = self.busy.iter().filter(move |it| now_ms >= it.1 + MOST_PATIENCE_MS);
        let is_spare =
            |node: &NodeId| self.leaderless.is_empty() && !self.round.awaited.contains(node);
        overdue.map(|(node, _)| *node).filter(is_spare)
    }

    /// When [`Follower::next_action`] is due if nothing else happens.
    pub fn wake_at_ms(&self) -> u64 {
        let Round { awaited, phase_ms, deadline_ms, .. } = &self.round;
        let took_ms = awaited.iter().filter_map(|node| self.late.get(node)).max();
        took_ms.map_or(*deadline_ms, |took_ms| phase_ms + answer_limit_ms(*took_ms))
    }

    /// The next thing to do. `now_ms` is on any clock that never goes back.
    pub fn next_action(&mut self, now_ms: u64) -> Option<Action> {
        let round = &mut self.round;
        if round.phase != Phase::Resting && round.awaited.len() * 2 <= round.asked {
            let patience_ms = LEAST_PATIENCE_MS.max(3 * (now_ms - round.phase_ms));
            let end_ms =
                if round.awaited.is_empty() { now_ms } else { round.phase_ms + patience_ms };
            round.deadline_ms = round.deadline_ms.min(end_ms);
        }
        if round.phase == Phase::Fetching && now_ms < round.began_ms + LEAST_PATIENCE_MS {
            self.late.retain(|node, _| !round.steady.contains(node));
        }
        if self.actions.is_empty() && self.wake_at_ms() <= now_ms {
            match self.round.phase {
                Phase::Resting => self.mark(now_ms),
                Phase::Marking => self.fetch(now_ms),
                Phase::Fetching => self.end_round(now_ms),
            }
            return self.next_action(now_ms);
        }
        self.actions.pop_front()
    }

    /// Takes a node's answer.
    pub fn answered(&mut self, node: NodeId, answer: Answer, now_ms: u64) {
        let took_ms = self.busy.get(&node).map_or(0, |asked_ms| now_ms - asked_ms);
        let is_awaited = self.round.awaited.contains(&node);
        self.unanswered(node);
        self.unreached.remove(&node);
        if !is_awaited && !self.leaderless.is_empty() {
            self.late.insert(node, took_ms);
        }
        match answer {
            Answer::Marked(note) if is_awaited => self.take_note(node, note),
            Answer::Marked(_) => {}
            Answer::Fetched(fetched) => {
                if is_awaited && fetched.kept_note && fetched.round == self.round.number {
                    self.round.steady.insert(node);
                }
                self.take_entries(node, fetched);
            }
        }
    }

    /// No answer will come from the node.
    pub fn unanswered(&mut self, node: NodeId) {
        self.busy.remove(&node);
        self.round.awaited.remove(&node);
        self.unreached.insert(node);
    }

    /// The node's copy has begun.
    pub fn pinned(&mut self, node: NodeId, pin: Pin) {
        let Some(&(shard, copy)) = self.copying.get(&node) else { return };
        self.catalog.begin(shard, copy, pin);
        self.round.pinned.insert(copy);
        // If the log since the cut is out of reach, nothing else shows the fork.
        if let Some(cut) = self.catalog.point(shard).filter(|_| pin.is_forked) {
            if cut.end().may_be_given_up_by(pin.at.term) {
                self.report_fork(shard, cut.copy);
            } else {
                self.give_up(shard, copy);
                self.astray.insert(shard, pin.at.term);
            }
        }
    }

    /// The node's copy is on disk, with this size, or has failed.
    pub fn copy_ended(&mut self, node: NodeId, bytes: Option<u64>) {
        let Some((shard, copy)) = self.copying.remove(&node) else { return };
        match self.catalog.head(shard, copy) {
            Some(head) if bytes.is_some() => {
                head.bytes = bytes;
                self.bases.insert(shard, head.from.index);
            }
            _ => self.give_up(shard, copy),
        }
        if bytes.is_some() && self.round.phase == Phase::Resting {
            self.round.deadline_ms = 0;
        }
    }

    fn mark(&mut self, now_ms: u64) {
        let has_all = self.catalog.copied() == self.catalog.heads.len();
        let follows = self.goal == Goal::Follow && (has_all || self.catalog.cut.is_some());
        let (number, forks) = (self.round.number + 1, std::mem::take(&mut self.round.forks));
        self.round = Round { number, began_ms: now_ms, follows, ..Round::default() };
        let marker = Marker {
            run: self.run,
            round: number,
            follows,
            saved: self.saved.clone(),
            forks,
            version: self.version,
            era: self.catalog.era,
        };
        let idle = self.nodes.keys().filter(|node| !self.busy.contains_key(node));
        let asks = idle.map(|node| (*node, Ask::Mark(marker.clone()))).collect();
        self.begin_phase(Phase::Marking, asks, now_ms);
    }

    fn begin_phase(&mut self, phase: Phase, asks: Vec<(NodeId, Ask)>, now_ms: u64) {
        let round = &mut self.round;
        (round.phase, round.phase_ms, round.deadline_ms) =
            (phase, now_ms, now_ms + MOST_PATIENCE_MS);
        round.awaited = asks.iter().map(|(node, _)| *node).collect();
        round.asked = asks.len();
        self.busy.extend(round.awaited.iter().map(|node| (*node, now_ms)));
        self.actions.extend(asks.into_iter().map(|(node, ask)| Action::Ask(node, ask)));
    }

    fn take_note(&mut self, node: NodeId, note: Note) {
        let Some(cluster) = note.cluster else { return };
        if era_rank(cluster.era) > era_rank(self.catalog.era) {
            self.actions.push_back(Action::Outdated);
        } else if cluster.era == self.catalog.era && cluster.active_version > self.version {
            self.actions.push_back(Action::TooOld(cluster.active_version));
        } else if (note.node, note.round, cluster.era)
            == (node, self.round.number, self.catalog.era)
        {
            self.catalog.active_version =
                self.catalog.active_version.max(Some(cluster.active_version));
            let trusted = Some(cluster.present_era).filter(|era| *era != cluster.era);
            self.catalog.trusted_era = self.catalog.trusted_era.max(trusted);
            if cluster.version > self.nodes_version {
                (self.nodes, self.nodes_version) =
                    (cluster.nodes.into_iter().collect(), cluster.version);
            } else if !self.leaderless.is_empty() {
                // The map may have gone back, so that only a lower version names the nodes it lacks,
                // or where one has moved.
                for (id, addr) in cluster.nodes {
                    if self.unreached.contains(&id) || !self.nodes.contains_key(&id) {
                        self.nodes.insert(id, addr);
                    }
                }
            }
            self.round.notes.insert(node, note.commits);
        }
    }

    fn fetch(&mut self, now_ms: u64) {
        let notes = std::mem::take(&mut self.round.notes);
        let mut wants: BTreeMap<_, _> = notes.keys().map(|node| (*node, Vec::new())).collect();
        let shards = self.by_shard(&notes, |_| true);
        for (shard, replicas) in (0..).zip(&shards) {
            let heads = self.catalog.heads[usize::from(shard)].clone();
            if heads.is_empty() {
                self.begin_copy(shard, replicas);
            }
            for (node, want) in heads.iter().filter_map(|head| self.plan(shard, head, replicas)) {
                wants.entry(node).or_default().push(want);
            }
        }
        if self.goal == Goal::Follow {
            let mut due = self.catalog.outgrown(self.log_limit);
            due.sort_by_key(|shard| self.tried.get(shard).copied());
            for shard in due {
                // A node that has gone silent holds up no other's turn.
                let sending = self.copying.keys().filter(|node| notes.contains_key(node));
                if sending.count() >= self.nodes.len().div_ceil(NODES_PER_FRESH_COPY) {
                    break;
                }
                self.begin_copy(shard, &shards[usize::from(shard)]);
            }
        }
        self.round.notes = notes;
        let (run, round, reader) = (self.run, self.round.number, self.reader());
        // After a restart the log goes on from what was saved, so that is what the nodes must keep.
        let has = self.catalog.heads.iter().zip(&self.on_disk.heads).map(|(heads, saved)| {
            let saved =
                |head: &Head| saved.iter().find(|it| it.copy == head.copy).map(|it| it.last);
            heads.iter().map(|head| saved(head).unwrap_or(head.from).index).min()
        });
        let has: Vec<_> = has.collect();
        let cut = Vec::from_iter(self.on_disk.cut.iter().flat_map(|it| &it.points).map(Point::end));
        let ask = |wants| {
            let name = Some(BackupFolder { number: self.catalog.folder, path: self.path.clone() });
            Ask::Fetch(Fetch {
                run,
                round,
                reader,
                name,
                has: has.clone(),
                cut: cut.clone(),
                wants,
            })
        };
        let asks = wants.into_iter().map(|(node, wants)| (node, ask(wants))).collect();
        self.begin_phase(Phase::Fetching, asks, now_ms);
    }

    /// Whom to ask for a copy's log. It gives the copy up if none has that.
    fn plan(&mut self, shard: ShardId, head: &Head, replicas: &Replicas) -> Option<(NodeId, Want)> {
        let term = leader(replicas).map_or(head.last.term, |(_, it)| it.term.min(head.last.term));
        let leader = leader(replicas).map(|(_, commit)| commit.index);
        // A replica of an earlier term may have a log that an operator has given up.
        let replicas = replicas.iter().filter(|(_, commit)| commit.term >= term);
        let until = leader.or(replicas.clone().map(|(_, commit)| commit.index).max())?;
        if self.round.pinned.contains(&head.copy) || until <= head.last.index {
            return None;
        }
        let sources = replicas.filter(|(node, commit)| {
            commit.index > head.last.index && !self.lacking.contains(&(head.copy, *node))
        });
        let Some((node, commit)) = sources.max_by_key(|(_, it)| (it.leads.is_some(), it.index))
        else {
            // The log has been trimmed.
            let now_ms = self.round.began_ms;
            if leader.is_some()
                && now_ms >= *self.stranded.entry(head.copy).or_insert(now_ms) + STRANDED_MS
            {
                self.give_up(shard, head.copy);
            }
            return None;
        };
        let until = until.min(commit.index);
        Some((*node, Want { shard, copy: head.copy, after: head.last, until }))
    }

    fn begin_copy(&mut self, shard: ShardId, replicas: &Replicas) {
        let term = replicas.iter().map(|(_, commit)| commit.term).max();
        let fit = replicas.iter().filter(|(_, commit)| Some(commit.term) == term && commit.votes);
        let cut = self.catalog.point(shard).filter(|cut| !self.forked.contains(&cut.copy));
        // A replica that is behind the cut would refuse, and one behind the last copy gives no increment.
        let base = self.bases.get(&shard).copied().max(cut.map(|cut| cut.until));
        let base = base.filter(|base| fit.clone().any(|(_, commit)| commit.index >= *base));
        let mut free = fit.filter(|(node, commit)| {
            Some(commit.index) >= base && !self.copying.contains_key(node)
        });
        // Taking turns gets past a replica whose copies always fail.
        let turn = self.catalog.copies as usize % free.clone().count().max(1);
        if let Some(&(node, _)) = free.nth(turn)
            && self.copying.values().all(|(other, _)| *other != shard)
        {
            self.catalog.copies += 1;
            self.copying.insert(node, (shard, self.catalog.copies));
            self.tried.insert(shard, self.catalog.copies);
            self.actions.push_back(Action::Copy { node, shard, copy: self.catalog.copies, cut });
        }
    }

    fn take_entries(&mut self, node: NodeId, Fetched { stretches, lacks, kept_note, .. }: Fetched) {
        for Want { shard, copy, after, .. } in lacks {
            if kept_note && self.catalog.head(shard, copy).is_some_and(|head| head.last == after) {
                self.lacking.insert((copy, node));
            }
        }
        for stretch in stretches {
            if self.catalog.extend(stretch.shard, stretch.copy, &stretch.entries) {
                self.forget_search(stretch.copy);
                self.actions.push_back(Action::Append(stretch));
                self.round.has_grown = true;
            }
        }
    }

    /// Stops fetching a copy's log. The copy stays in the folder for as long as the cut needs it.
    fn give_up(&mut self, shard: ShardId, copy: u64) {
        self.catalog.heads[usize::from(shard)].retain(|head| head.copy != copy);
        self.forget_search(copy);
    }

    fn forget_search(&mut self, copy: u64) {
        self.lacking.retain(|(other, _)| *other != copy);
        self.stranded.remove(&copy);
    }

    /// Compares a shard's log with the replicas'. If the leader has another, one of the two must go.
    fn check(&mut self, shard: ShardId, replicas: &Replicas) {
        let mut forked = Vec::new();
        for head in &mut self.catalog.heads[usize::from(shard)] {
            let last = head.last.index;
            let agrees = |commit: &Commit| (commit.index, commit.hash) == (last, Some(head.hash));
            // All that was fetched or copied before this round was committed before the leader's note.
            if leader(replicas).is_some_and(|(_, it)| it.index <= last && !agrees(it))
                && !self.round.pinned.contains(&head.copy)
            {
                forked.push(head.copy);
            } else if replicas.iter().any(|(_, commit)| agrees(commit)) {
                (head.checked, head.moments) = (last, head.moments.map(|(last, _)| (last, last)));
            }
        }
        let Some((leader, &Commit { term, index, .. })) = leader(replicas) else { return };
        // The cut's copy may have been given up.
        let cut = self.catalog.point(shard);
        let is_lost = |cut: &Point| index < cut.until || self.astray.get(&shard) == Some(&term);
        forked.extend(cut.filter(is_lost).map(|cut| cut.copy));
        for copy in forked {
            // What was fetched since the cut may be of the new log.
            if cut.is_none_or(|cut| cut.end().may_be_given_up_by(term)) {
                self.report_fork(shard, copy);
            } else {
                self.round.forks.push(Fork { shard, leader, term });
                self.stopped.insert(shard);
            }
        }
    }

    /// Ends a single backup that has found a fork, once no forked shard can still be serving.
    fn end_if_stopped(&mut self, ends: &[Option<u64>]) {
        let is_whole = |shard: usize| {
            self.catalog.heads[shard].iter().any(|head| Some(head.checked) == ends[shard])
        };
        self.stopped.retain(|shard| !is_whole(usize::from(*shard)));
        let whole = (0..ends.len()).filter(|shard| is_whole(*shard)).count();
        let stopped = self.stopped.len();
        if stopped > 0 && stopped + whole == ends.len() && self.round.forks.is_empty() {
            self.actions.push_back(Action::Stopped(stopped));
        }
    }

    fn report_fork(&mut self, shard: ShardId, copy: u64) {
        self.give_up(shard, copy);
        if self.forked.insert(copy) {
            self.actions.push_back(Action::Forked(shard));
        }
    }

    fn end_round(&mut self, now_ms: u64) {
        let notes = std::mem::take(&mut self.round.notes);
        let shards = self.by_shard(&notes, |node| self.round.steady.contains(node));
        (0..).zip(&shards).for_each(|(shard, replicas)| self.check(shard, replicas));
        let mut ends: Vec<_> = shards.iter().map(|it| Some(leader(it)?.1.index)).collect();
        self.round.forks.iter().for_each(|fork| ends[usize::from(fork.shard)] = None);
        self.leaderless = (0..).zip(&ends).filter(|it| it.1.is_none()).map(|it| it.0).collect();
        if self.leaderless.is_empty() || self.whole_ms.is_none() {
            self.whole_ms = Some(self.round.began_ms);
        }
        // Nodes hear of a cut with the next marker, and never count the first round that they see.
        let nodes_know = self.saved.as_ref().is_some_and(|it| it.round > 1 && it.behind.is_empty());
        let has_stood = self.stand(&shards, &ends, now_ms);
        let cut = has_stood.then(|| self.cut()).flatten();
        let (is_cut, is_whole) =
            (cut.is_some(), cut.as_ref().is_some_and(|it| it.behind.is_empty()));
        if let Some(cut) = cut {
            let (behind, punctual) = (cut.behind.clone(), notes.keys().copied().collect());
            self.saved =
                Some(Saved { round: self.round.number, behind, punctual, age: self.age() });
            self.catalog.set_cut(cut);
        }
        if is_cut || self.catalog != self.on_disk {
            self.on_disk = self.catalog.clone();
            self.actions
                .push_back(Action::Save { catalog: self.catalog.clone(), is_current: is_cut });
        }
        let is_ready = is_whole && (self.goal == Goal::Once || self.round.follows && nodes_know);
        if is_ready && !std::mem::replace(&mut self.is_ready, true) {
            self.actions.push_back(Action::Ready);
        }
        if self.goal == Goal::Once {
            self.end_if_stopped(&ends);
        }
        let mut heads = self.catalog.heads.iter().zip(ends);
        let is_short =
            heads.any(|(heads, end)| heads.iter().any(|head| Some(head.last.index) < end));
        let hurries = is_short && self.round.has_grown || has_stood && self.has_stale_tiers();
        let (round, gap_ms) = (&mut self.round, if hurries { 0 } else { ROUND_MS });
        (round.phase, round.deadline_ms) = (Phase::Resting, round.began_ms + gap_ms);
        round.awaited.clear();
    }

    fn by_shard<'a>(
        &self,
        notes: &'a BTreeMap<NodeId, Vec<Commit>>,
        counts: impl Fn(&NodeId) -> bool,
    ) -> Vec<Replicas<'a>> {
        let mut shards = vec![Vec::new(); self.catalog.heads.len()];
        for (node, commits) in notes.iter().filter(|(node, _)| counts(node)) {
            for commit in commits {
                if let Some(replicas) = shards.get_mut(usize::from(commit.shard)) {
                    replicas.push((*node, commit));
                }
            }
        }
        shards
    }
}

/// The note of the shard's leader. It counts only if a majority of the voters were in its term,
/// since then no later leader can have come before the round.
fn leader<'a>(replicas: &Replicas<'a>) -> Option<(NodeId, &'a Commit)> {
    let is_backed = |leader: &Commit| {
        let Some(voters) = &leader.leads else { return false };
        let backers = replicas.iter().filter(|(node, commit)| {
            voters.contains(node) && commit.votes && commit.term == leader.term
        });
        backers.count() * 2 > voters.len()
    };
    // An old disk that was its shard's only voter backs itself.
    replicas
        .iter()
        .copied()
        .filter(|(_, it)| is_backed(it))
        .max_by_key(|(_, it)| (it.term, it.index))
}

#[cfg(test)]
mod tests;
