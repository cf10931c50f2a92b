//! Copies files' pieces into a backup. It has threads and connections of its own, so no cut waits for it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_files::PieceName;
use lanternpost_node::Inquiry;
use lanternpost_replica::{NodeId, ShardId};
use lanternpost_server::control::{Order, Reply};
use lanternpost_store::{Copier, FileEvent, FileLog, Outcome};
use rustls::ClientConfig;

use super::Line;
use crate::archive::{ListEnd, Loss, Pieces, read_chunk};

const THREADS: usize = 4;
const RETRY: Duration = Duration::from_millis(100);
/// Longer than a node looks for a piece.
const TIMEOUT: Duration = Duration::from_secs(15);
/// How often lost pieces are asked for again, since a sender or a disk may have brought them back.
const SEEK_EVERY: Duration = Duration::from_secs(10);

/// A worker leaves a node that took this long over an answer, if another took under a quarter of that.
const SLOW: Duration = Duration::from_millis(250);

/// How long each node last took over one kind of question.
#[derive(Default)]
struct Pace(BTreeMap<NodeId, Duration>);

impl Pace {
    /// Notes an answer, and returns the place among `nodes` of one to move to. An untried one counts as prompt.
    fn better(&mut self, node: NodeId, took: Duration, nodes: &[NodeId]) -> Option<usize> {
        self.0.insert(node, took);
        let times = nodes.iter().map(|it| self.0.get(it).copied().unwrap_or_default());
        let (place, best) = times.enumerate().min_by_key(|it| it.1)?;
        (took >= SLOW && 4 * best < took).then_some(place)
    }
}

/// Its threads end when it is dropped.
pub(super) struct PieceCopier(Arc<Shared>);

struct Shared {
    pieces: Pieces,
    /// New files wait for a follower, so it tells the shards how far it has come.
    follower: Option<Copier>,
    tls: Arc<ClientConfig>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    nodes: BTreeMap<NodeId, String>,
    /// Each worker's latest connection.
    sockets: HashMap<ThreadId, (NodeId, TcpStream)>,
    /// The shards that may have new files, and those being copied, each with since when.
    due: BTreeMap<ShardId, Instant>,
    busy: BTreeMap<ShardId, Instant>,
    ends: BTreeMap<ShardId, ListEnd>,
    /// The shards whose logs are to be read again from their starts.
    forked: BTreeSet<ShardId>,
    /// The shards whose logs this run has once copied to their ends.
    caught_up: BTreeSet<ShardId>,
    /// The positions that the shards have been told, and whether they were among those.
    told: BTreeMap<ShardId, (u64, bool)>,
    /// The shards whose lost pieces are to be asked for, and when that was last decided.
    seeking: BTreeSet<ShardId>,
    sought: Option<Instant>,
    /// The pieces that are noted as ones that the bucket fails to read.
    unreadable: BTreeSet<PieceName>,
    /// Those of them whose messages may not be saved yet, each with a position before it in its log.
    /// Its shard is told of no later one, which would let that message be saved.
    awaited: BTreeMap<PieceName, u64>,
    pages: Pace,
    pieces: Pace,
    progressed: Option<Instant>,
    error: Option<String>,
    has_ended: bool,
}

impl State {
    /// What an earlier run has noted. Only a follower has sends wait for it.
    fn left_in(pieces: &Pieces, is_follower: bool) -> Self {
        let mut state = Self::default();
        for name in pieces.lost() {
            match pieces.loss(&name) {
                Some(Loss::Awaited(_)) if !is_follower => state.note(name, Loss::Unreadable),
                loss => state.note(name, loss.unwrap_or(Loss::Gone)),
            }
        }
        state
    }

    fn note(&mut self, name: PieceName, loss: Loss) {
        match loss {
            Loss::Gone => self.unreadable.remove(&name),
            Loss::Unreadable | Loss::Awaited(_) => self.unreadable.insert(name),
        };
        match loss {
            Loss::Gone | Loss::Unreadable => self.awaited.remove(&name),
            Loss::Awaited(position) => self.awaited.insert(name, position),
        };
    }
}

impl PieceCopier {
    pub fn start(backup: &Path, tls: Arc<ClientConfig>, follower: Option<Copier>) -> Result<Self> {
        let pieces = Pieces::of(backup);
        pieces.tidy()?;
        let (state, changed) =
            (Mutex::new(State::left_in(&pieces, follower.is_some())), Condvar::new());
        let shared = Arc::new(Shared { pieces, follower, tls, state, changed });
        for turn in 0..THREADS {
            let worker = Worker { shared: shared.clone(), line: None, turn };
            thread::Builder::new().spawn(|| worker.run())?;
        }
        Ok(Self(shared))
    }

    /// Any node can fetch any piece. `None` for one that has stopped answering.
    pub fn set_node(&self, node: NodeId, addr: Option<String>) {
        let mut state = self.0.state();
        if let Some(addr) = addr {
            return drop(state.nodes.insert(node, addr));
        }
        state.nodes.remove(&node);
        // A worker that waits for it holds up its shard's senders.
        for (_, socket) in state.sockets.values().filter(|(to, _)| *to == node) {
            socket.shutdown(Shutdown::Both).ok();
        }
    }

    /// Has it copy every file that these shards have by now.
    pub fn look_at(&self, shards: impl IntoIterator<Item = ShardId>) {
        let mut state = self.0.state();
        shards
            .into_iter()
            .for_each(|shard| _ = state.due.entry(shard).or_insert_with(Instant::now));
        self.0.changed.notify_all();
    }

    /// Has it read these shards' file logs again, since they may have lost what it had read.
    pub fn read_again(&self, shards: impl IntoIterator<Item = ShardId> + Clone) {
        self.0.state().forked.extend(shards.clone());
        self.look_at(shards);
    }

    /// Has it ask for the pieces that the cluster had lost, unless it has done so lately.
    pub fn seek_lost(&self) {
        if self.0.state().sought.is_none_or(|at| at.elapsed() >= SEEK_EVERY) {
            let shards = BTreeSet::from_iter(self.0.pieces.lost().iter().map(|name| name.shard));
            self.0.state().sought = Some(Instant::now());
            self.0.state().seeking.extend(&shards);
            self.look_at(shards);
        }
    }

    /// How far it has copied each file log that has anything.
    pub fn positions(&self) -> BTreeMap<ShardId, u64> {
        let ends = &self.0.state().ends;
        ends.iter().map(|(shard, end)| (*shard, end.position)).filter(|it| it.1 > 0).collect()
    }

    /// For how long a shard has been waiting. `None` if all are done.
    pub fn lag(&self) -> Option<Duration> {
        let state = self.0.state();
        state.due.values().chain(state.busy.values()).map(Instant::elapsed).max()
    }

    /// Waits until it has every file that the `shards` have by now, or has got nowhere for `patience`.
    pub fn finish(
        &self,
        shards: impl IntoIterator<Item = ShardId>,
        patience: Duration,
    ) -> Result<()> {
        self.seek_lost();
        self.look_at(shards);
        self.0.state().progressed = Some(Instant::now());
        while self.lag().is_some() {
            let is_stuck = self.0.state().progressed.is_some_and(|at| at.elapsed() >= patience);
            ensure!(
                !is_stuck,
                "the backup is unfinished, since {}; run it again to go on",
                self.trouble()
            );
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Whether it has passed over pieces that the cluster may still have.
    pub fn lacks_unreadable(&self) -> bool {
        !self.0.state().unreadable.is_empty()
    }

    /// Fails if it lacks pieces that another run may yet get.
    pub fn check_readable(&self) -> Result<()> {
        ensure!(
            !self.lacks_unreadable(),
            "the backup is unfinished, since {}; run it again to go on",
            self.trouble()
        );
        Ok(())
    }

    pub fn trouble(&self) -> String {
        let unreadable = self.0.state().unreadable.len();
        if unreadable > 0 {
            return format!(
                "it lacks {unreadable} pieces of files, which the bucket lists and fails to read (if \
                 they are damaged for good, delete the objects that the backup's folder files/lost names)"
            );
        }
        let cause = self.0.state().error.as_ref().map(|error| format!(" ({error})"));
        format!("files are yet to be copied{}", cause.unwrap_or_default())
    }
}

impl Drop for PieceCopier {
    fn drop(&mut self) {
        self.0.state().has_ended = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn forget_loss(&self, name: &PieceName) {
        self.pieces.forget_loss(name);
        self.state().note(*name, Loss::Gone);
    }

    /// The last position that the shard may be told, if it has an awaited piece.
    fn held_at(&self, shard: ShardId) -> Option<u64> {
        self.state().awaited.iter().filter(|it| it.0.shard == shard).map(|it| *it.1).min()
    }

    fn note_loss(&self, name: PieceName, is_unreadable: bool) -> Result<()> {
        let is_awaited = self.follower.is_some() && self.state().caught_up.contains(&name.shard);
        let loss = match self.pieces.loss(&name) {
            _ if !is_unreadable => Loss::Gone,
            Some(Loss::Awaited(position)) if self.follower.is_some() => Loss::Awaited(position),
            None if is_awaited => {
                Loss::Awaited(self.state().ends.get(&name.shard).map_or(0, |end| end.position))
            }
            _ => Loss::Unreadable,
        };
        self.pieces.note_loss(&name, loss)?;
        self.state().note(name, loss);
        Ok(())
    }

    /// The first shard after `last` that is due and free.
    fn next_shard(&self, last: ShardId) -> Option<(ShardId, Instant)> {
        let mut state = self.state();
        while !state.has_ended {
            let mut in_turn = state.due.range(last + 1..).chain(state.due.range(..=last));
            if let Some((&shard, &since)) = in_turn.find(|(it, _)| !state.busy.contains_key(it)) {
                state.due.remove(&shard);
                state.busy.insert(shard, since);
                return Some((shard, since));
            }
            state = self.changed.wait(state).unwrap_or_else(PoisonError::into_inner);
        }
        None
    }
}

struct Worker {
    shared: Arc<Shared>,
    line: Option<Line>,
    /// Chooses its node.
    turn: usize,
}

impl Worker {
    fn run(mut self) {
        let mut last = 0;
        while let Some((shard, since)) = self.shared.next_shard(last) {
            last = shard;
            let error = self.copy_shard(shard).err().map(|error| format!("{error:#}"));
            if error.is_some() {
                (self.line, self.turn) = (None, self.turn + 1);
                thread::sleep(RETRY);
            }
            let mut state = self.shared.state();
            state.busy.remove(&shard);
            if error.is_some() {
                state.due.insert(shard, since);
                state.error = error;
            }
        }
    }

    fn copy_shard(&mut self, shard: ShardId) -> Result<()> {
        let shared = self.shared.clone();
        let known = shared.state().ends.get(&shard).copied();
        let mut end = known.map_or_else(|| self.resume(shard), Ok)?;
        if shared.state().forked.remove(&shard) {
            end = end.rewound();
        }
        let mut listed = BTreeSet::new();
        loop {
            shared.state().ends.insert(shard, end);
            self.tell(shard, end.position)?;
            let FileLog { events, until } = self.file_log(shard, end.position)?;
            if until <= end.position {
                shared.state().caught_up.insert(shard);
                self.tell(shard, end.position)?;
                if shared.held_at(shard).is_some() {
                    shared.state().seeking.insert(shard);
                }
                self.copy_lost(shard, end)?;
                ensure!(shared.held_at(shard).is_none(), "the bucket fails to read a new file");
                return self.tell(shard, end.position);
            }
            if end.position < end.highest && listed.is_empty() {
                shared.pieces.walk(shard, |name| {
                    listed.extend(name);
                    Ok(())
                })?;
            }
            let mut copied = Vec::new();
            for event in events {
                let (FileEvent::Whole(upload)
                | FileEvent::Expired(upload)
                | FileEvent::Ended(upload)) = &event;
                for name in PieceName::all(shard, upload) {
                    match event {
                        FileEvent::Expired(_) | FileEvent::Ended(_) => shared.forget_loss(&name),
                        FileEvent::Whole(_)
                            if listed.contains(&name) || self.copy_piece(name)? =>
                        {
                            copied.push(name)
                        }
                        FileEvent::Whole(_) => {}
                    }
                    shared.state().progressed = Some(Instant::now());
                }
            }
            ensure!(!shared.state().has_ended, "the backup has ended");
            let last = copied.last().copied();
            copied.retain(|name| !listed.contains(name) || Some(*name) == last);
            end = shared.pieces.extend(shard, end, &copied, until)?;
            copied.iter().for_each(|name| shared.forget_loss(name));
        }
    }

    /// Where to go on from. A position means nothing in another history, so it counts only if the
    /// shard's log still has the list's last piece there.
    fn resume(&mut self, shard: ShardId) -> Result<ListEnd> {
        let end = self.shared.pieces.synced_end(shard)?;
        let Some(before) = end.position.checked_sub(1) else { return Ok(end) };
        let agrees = matches!(
            (self.file_log(shard, before)?.events.first(), end.last),
            (Some(FileEvent::Whole(upload)), Some(last)) if PieceName::all(shard, upload).contains(&last)
        );
        Ok(if agrees { end } else { end.rewound() })
    }

    /// A shard that refuses is told at the next look.
    fn tell(&mut self, shard: ShardId, position: u64) -> Result<()> {
        let position = self.shared.held_at(shard).map_or(position, |held| held.min(position));
        let has_caught_up = self.shared.state().caught_up.contains(&shard);
        let word = (position, has_caught_up);
        let is_news = self.shared.state().told.get(&shard) != Some(&word);
        if let Some(me) = self.shared.follower.filter(|_| is_news) {
            let copier = Copier { position, has_caught_up, ..me };
            let order = Order::Inquire(vec![Inquiry::FilesCopied(shard, copier)]);
            if let Reply::Outcomes(outcomes, ..) = self.line()?.ask(&order)?
                && matches!(outcomes[..], [Ok(_)])
            {
                self.shared.state().told.insert(shard, word);
            }
        }
        Ok(())
    }

    fn copy_lost(&mut self, shard: ShardId, mut end: ListEnd) -> Result<()> {
        let shared = self.shared.clone();
        if !shared.state().seeking.remove(&shard) {
            return Ok(());
        }
        for name in shared.pieces.lost().into_iter().filter(|name| name.shard == shard) {
            // While a node is down, no other can say that a piece is still lost.
            let Ok(is_back) = self.copy_piece(name) else {
                (self.line, self.turn) = (None, self.turn + 1);
                break;
            };
            if is_back {
                ensure!(!shared.state().has_ended, "the backup has ended");
                end = shared.pieces.extend(shard, end, &[name], end.position)?;
                shared.state().ends.insert(shard, end);
                shared.forget_loss(&name);
            }
            shared.state().progressed = Some(Instant::now());
        }
        Ok(())
    }

    fn file_log(&mut self, shard: ShardId, after: u64) -> Result<FileLog> {
        let (line, asked) = (self.line()?, Instant::now());
        let reply = line.ask(&Order::Inquire(vec![Inquiry::FileLog(shard, after)]))?;
        self.leave_if_slow(asked.elapsed(), |state| &mut state.pages);
        if let Reply::Outcomes(mut outcomes, ..) = reply
            && let Some(Outcome::FileLog(page)) = outcomes.pop().transpose()?
        {
            return Ok(page);
        }
        bail!("the node's answer does not fit the question")
    }

    /// False if the cluster can't give it, which is then noted.
    fn copy_piece(&mut self, name: PieceName) -> Result<bool> {
        if self.shared.pieces.has(&name)? {
            return Ok(true);
        }
        let (line, asked) = (self.line()?, Instant::now());
        if let reply @ (Reply::Lost | Reply::Unreadable) = line.ask(&Order::Piece(name))? {
            self.shared.note_loss(name, matches!(reply, Reply::Unreadable))?;
            return Ok(false);
        }
        let bytes = read_chunk(&mut line.stream)?.unwrap_or_default();
        self.leave_if_slow(asked.elapsed(), |state| &mut state.pieces);
        ensure!(name.fits(&bytes), "a node sent a damaged piece");
        self.shared.pieces.write(&name, &bytes).map(|()| true)
    }

    fn leave_if_slow(&mut self, took: Duration, pace: fn(&mut State) -> &mut Pace) {
        let mut state = self.shared.state();
        let nodes = Vec::from_iter(state.nodes.keys().copied());
        if let Some(&(node, _)) = state.sockets.get(&thread::current().id())
            && let Some(turn) = pace(&mut state).better(node, took, &nodes)
        {
            (self.line, self.turn) = (None, turn);
        }
    }

    fn line(&mut self) -> Result<&mut Line> {
        ensure!(!self.shared.state().has_ended, "the backup has ended");
        let open = || {
            let nodes = self.shared.state().nodes.clone();
            let (node, addr) =
                nodes.iter().nth(self.turn % nodes.len().max(1)).context("no node answers")?;
            let line = Line::open(self.shared.tls.clone(), addr, TIMEOUT)?;
            let socket = line.stream.get_ref().sock.try_clone()?;
            self.shared.state().sockets.insert(thread::current().id(), (*node, socket));
            anyhow::Ok(line)
        };
        let line = self.line.take().map_or_else(open, Ok)?;
        Ok(self.line.insert(line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_that_restarts_still_awaits_an_unreadable_piece() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let pieces = Pieces::of(dir.path());
        let [gone, old, new] =
            [1, 2, 3].map(|upload| PieceName { shard: 2, upload, hash: Default::default() });
        for (name, loss) in [(gone, Loss::Gone), (old, Loss::Unreadable), (new, Loss::Awaited(7))] {
            pieces.note_loss(&name, loss)?;
        }
        let state = State::left_in(&pieces, true);
        assert_eq!((state.unreadable, state.awaited), ([old, new].into(), [(new, 7)].into()));
        assert!(State::left_in(&pieces, false).awaited.is_empty());
        Ok(())
    }

    #[test]
    fn a_worker_leaves_a_slow_node_unless_all_are_slow() {
        let mut pace = Pace::default();
        let mut answer = |node, ms| pace.better(node, Duration::from_millis(ms), &[1, 2]);
        assert_eq!(answer(1, 100), None);
        assert_eq!(answer(1, 900), Some(1));
        assert_eq!(answer(2, 800), None);
        assert_eq!(answer(2, 4_000), Some(0));
    }
}
