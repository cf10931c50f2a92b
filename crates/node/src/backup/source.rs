//! A node's part in backups: it passes markers on, hands out its logs, and keeps them until then.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_replica::{Export, LogRead, ShardId};
use lanternpost_wire::{NodeId, Version};
use minicbor::{Decode, Encode};

use super::{
    Answer, Ask, Cluster, Commit, Fetch, Fetched, Goal, Marker, Note, Pin, Point, Reader,
    STOPPED_MS, Stretch, Want, hash_commands,
};
use crate::links::PeerMessage;
use crate::{Host, Node};

/// How long a follower's last marker is remembered, and the logs are kept for a single backup.
const FORGET_MS: u64 = 60_000;
/// How long the logs are kept for a follower that has stopped.
const KEEP_MS: u64 = 3_600_000;
/// How long a disk that knows of no follower waits for one. It may be from before the first began.
const UNFOLLOWED_MS: u64 = 1_000;
/// How many of a follower's rounds are remembered until it says which it has saved.
const ROUNDS: usize = 16;
/// The most of one log in an answer, and of all together.
const SHARD_BYTES: usize = 4 << 20;
const ANSWER_BYTES: usize = 32 << 20;

/// What nodes tell each other of backups. It is acted on ahead of whatever follows it on the link.
#[derive(Debug, Encode, Decode)]
pub(crate) enum Word {
    #[n(0)]
    Marker(#[n(0)] Marker),
    /// A backup follows this cluster, or once did. Without a cut, it has stopped after so long.
    #[n(1)]
    Followed {
        #[n(0)]
        stops_in_ms: u64,
    },
    /// A run's last marker, repeated on a new link, and how long removals still wait for that run.
    #[n(2)]
    Repeat {
        #[n(0)]
        marker: Marker,
        #[n(1)]
        lasts_ms: u64,
        #[n(2)]
        folder: Option<u64>,
    },
}

#[derive(Default)]
pub(crate) struct Source {
    pub is_followed: bool,
    /// How many markers have been seen here.
    pub markers: u64,
    runs: BTreeMap<u64, Run>,
    /// By folder. After a start, `None` stands for a follower that has yet to speak.
    holds: BTreeMap<Option<u64>, Hold>,
}

struct Run {
    marker: Marker,
    commits: Vec<Commit>,
    /// Whether the follower was given `commits`.
    is_reported: bool,
    seen_ms: u64,
    /// Its latest rounds, each with the count of markers and the time at which it began here.
    rounds: VecDeque<(u64, u64, u64)>,
}

struct Hold {
    after: BTreeMap<ShardId, u64>,
    until_ms: u64,
}

/// An answer for a follower, to be finished on a thread that may wait for the disk.
pub struct Answering {
    answer: Answer,
    reads: Vec<(Want, Option<LogRead>)>,
}

impl Answering {
    /// Does the reading.
    pub fn run(mut self) -> Answer {
        if let Answer::Fetched(Fetched { stretches, lacks, .. }) = &mut self.answer {
            let mut bytes = 0;
            for (want, read) in self.reads {
                if bytes >= ANSWER_BYTES {
                    break;
                }
                let Some(entries) = read.and_then(|read| read.run(SHARD_BYTES)) else {
                    lacks.push(want);
                    continue;
                };
                bytes += entries.commands.iter().map(|command| command.len()).sum::<usize>();
                stretches.push(Stretch { shard: want.shard, copy: want.copy, entries });
            }
        }
        self.answer
    }
}

impl Marker {
    /// A backup that has outlived a restore has no say in the new cluster.
    fn has_a_say(&self, host: &Host) -> bool {
        host.map().is_some_and(|map| map.era == self.era)
    }

    fn follows(&self, host: &Host) -> bool {
        self.follows && self.has_a_say(host)
    }
}

impl Source {
    pub fn open(host: &Host) -> Self {
        Self { is_followed: host.was_followed(), ..Self::default() }
    }

    fn hold(&mut self, reader: Reader, now_ms: u64) -> &mut BTreeMap<ShardId, u64> {
        let new = || Hold { after: BTreeMap::new(), until_ms: 0 };
        let hold = self.holds.entry(Some(reader.folder)).or_insert_with(new);
        hold.until_ms = now_ms + if reader.goal == Goal::Follow { KEEP_MS } else { FORGET_MS };
        &mut hold.after
    }

    fn keep_logs(&self, host: &mut Host) {
        host.keep_logs(|shard| {
            self.holds.values().filter_map(|it| it.after.get(&shard)).min().copied()
        });
    }
}

impl Node {
    /// Takes a follower's question.
    pub fn ask_for_backup(&mut self, ask: Ask) -> Answering {
        match ask {
            Ask::Mark(marker) => {
                Answering { answer: Answer::Marked(self.mark(marker)), reads: Vec::new() }
            }
            Ask::Fetch(fetch) => self.fetch(fetch),
        }
    }

    /// How far a following backup is behind. `None` if none has ever followed this cluster.
    pub fn backup_lag(&self) -> Option<super::Lag> {
        let shards = self.host.map().filter(|_| self.backups.is_followed)?.placement.len();
        Some(self.awaiting_backup.lag(shards as ShardId, self.now.steady_ms))
    }

    /// The newest version that every running backup speaks, if any runs.
    pub fn backup_version(&self) -> Option<Version> {
        let now_ms = self.now.steady_ms;
        let running = self.backups.runs.values().filter(|run| match run.marker.follows {
            true => self.awaiting_backup.known(run.marker.run, now_ms).0 > 0,
            false => now_ms < run.seen_ms + STOPPED_MS,
        });
        running.map(|run| run.marker.version).min()
    }

    /// Pins a shard for a backup, and keeps its log from there on. A replica that has yet to
    /// reach the backup's last `cut` can't say whether the shard has been through it, and refuses.
    pub fn export(
        &mut self,
        shard: ShardId,
        reader: Reader,
        cut: Option<Point>,
    ) -> Option<(Pin, Export)> {
        let (moment, is_forked) = self.host.read(shard, |machine, kv| {
            let then = cut.and_then(|cut| cut.moment);
            (machine.moment(), then.is_some_and(|then| !machine.has_passed(then, kv)))
        })?;
        let export = self.host.export(shard)?;
        if cut.is_some_and(|cut| export.at.index < cut.until) {
            return None;
        }
        let at = export.at;
        // The folder's older copy may still need the log before that.
        let after = self.backups.hold(reader, self.now.steady_ms).entry(shard).or_insert(at.index);
        *after = at.index.min(*after);
        self.backups.keep_logs(&mut self.host);
        Some((Pin { at, moment, is_forked }, export))
    }

    fn mark(&mut self, marker: Marker) -> Note {
        let id = marker.run;
        if marker.follows {
            self.awaiting_backup.hear(id, None, self.now.steady_ms, STOPPED_MS);
        }
        self.hear_of_backups(Word::Marker(marker));
        let run = self.backups.runs.get_mut(&id).expect("it has just been heard of");
        run.is_reported = true;
        let cluster = self.host.map().map(|map| {
            let members = map.nodes.values().filter(|member| member.state.is_in_cluster());
            let nodes = members.map(|member| (member.info.id, member.info.addr.clone())).collect();
            Cluster {
                era: map.era,
                version: map.version,
                nodes,
                present_era: self.host.era(),
                active_version: self.host.active_version(),
            }
        });
        let (round, commits) = (run.marker.round, run.commits.clone());
        Note { node: self.config.me, round, commits, cluster }
    }

    fn fetch(&mut self, Fetch { run, round, reader, has, cut, wants }: Fetch) -> Answering {
        let has = (0..).zip(has).filter_map(|(shard, index)| Some((shard, index?)));
        self.backups.hold(reader, self.now.steady_ms).extend(has);
        if reader.goal == Goal::Follow {
            self.awaiting_backup.hear_folder(run, reader.folder);
            self.backups.holds.remove(&None);
        }
        self.backups.keep_logs(&mut self.host);
        let run = self.backups.runs.get(&run);
        if run.is_some_and(|run| run.marker.follows(&self.host)) {
            self.host.hear_backup(reader.folder, &cut);
        }
        let kept_note = run.is_some_and(|run| run.marker.round == round && run.is_reported);
        let read = |want: Want| (want, self.host.read_log(want.shard, want.after, want.until));
        let fetched = Fetched { round, kept_note, stretches: Vec::new(), lacks: Vec::new() };
        Answering { answer: Answer::Fetched(fetched), reads: wants.into_iter().map(read).collect() }
    }

    pub(crate) fn hear_of_backups(&mut self, word: Word) {
        let (backups, now_ms) = (&mut self.backups, self.now.steady_ms);
        let follows = match &word {
            Word::Marker(marker) | Word::Repeat { marker, .. } => marker.follows(&self.host),
            Word::Followed { .. } => true,
        };
        let is_news = follows && !backups.is_followed;
        if is_news {
            backups.is_followed = true;
            self.host.note_followed();
            self.host.expect_backup(STOPPED_MS);
            self.awaiting_backup.expect_from(now_ms);
        }
        match &word {
            Word::Followed { stops_in_ms } => {
                self.awaiting_backup.expect_by(now_ms + stops_in_ms);
                if !is_news {
                    return;
                }
            }
            Word::Marker(marker) | Word::Repeat { marker, .. } => {
                let before = backups.runs.get_mut(&marker.run);
                if before.as_ref().is_some_and(|run| run.marker.round >= marker.round) {
                    return;
                }
                backups.markers += 1;
                let has_a_say = marker.has_a_say(&self.host);
                for fork in marker.forks.iter().filter(|_| has_a_say) {
                    self.host.hear_of_fork(fork.shard, fork.leader, fork.term);
                }
                match word {
                    Word::Repeat { lasts_ms: lasts_ms @ 1.., folder, .. } => {
                        self.awaiting_backup.hear(marker.run, folder, now_ms, lasts_ms);
                    }
                    Word::Marker(_) if follows => {
                        self.awaiting_backup.hear(marker.run, None, now_ms, STOPPED_MS)
                    }
                    _ => {}
                }
                // The first round that is seen may be one that was seen before a restart.
                let rounds = before.map_or(VecDeque::new(), |run| {
                    run.rounds.drain(..run.rounds.len().saturating_sub(ROUNDS));
                    run.rounds.push_back((marker.round, backups.markers, now_ms));
                    std::mem::take(&mut run.rounds)
                });
                if let Some(saved) = marker.saved.as_ref().filter(|_| marker.follows)
                    && let Some(&(_, markers, began_ms)) =
                        rounds.iter().rfind(|it| it.0 <= saved.round)
                    && let Some(map) = self.host.map()
                {
                    let shards =
                        (0..map.placement.len() as ShardId).filter(|it| !saved.behind.contains(it));
                    if saved.punctual.contains(&self.config.me) {
                        self.awaiting_backup.date(shards.clone(), began_ms);
                    }
                    self.awaiting_backup.saved(marker.run, shards, markers, began_ms);
                }
                let commits =
                    self.host.commits(|shard, rest| hash_commands(shard.log_hash(), rest));
                let marker = marker.clone();
                let run = Run { marker, commits, is_reported: false, seen_ms: now_ms, rounds };
                backups.runs.insert(run.marker.run, run);
            }
        }
        self.links.send_to_peers(&PeerMessage::Backup(word));
        self.links.flush(&mut self.outputs);
    }

    /// To be called before anything else is sent on a new link.
    pub(crate) fn tell_of_backups(&mut self, peer: NodeId) {
        let markers = self.backups.runs.values().map(|Run { marker, .. }| {
            let (lasts_ms, folder) = self.awaiting_backup.known(marker.run, self.now.steady_ms);
            Word::Repeat { marker: marker.clone(), lasts_ms, folder }
        });
        let stops_in_ms = self.awaiting_backup.stops_at_ms().saturating_sub(self.now.steady_ms);
        for word in
            markers.chain(self.backups.is_followed.then_some(Word::Followed { stops_in_ms }))
        {
            self.links.send(peer, PeerMessage::Backup(word));
        }
        self.links.flush(&mut self.outputs);
    }

    /// To be called at the first turn. The logs stay whole until the follower says what it has.
    pub(crate) fn resume_backups(&mut self) {
        if self.backups.is_followed {
            let after = self.host.map().map_or(0..0, |map| 0..map.placement.len() as ShardId);
            let after = after.map(|shard| (shard, 0)).collect();
            self.backups.holds.insert(None, Hold { after, until_ms: self.now.steady_ms + KEEP_MS });
            self.backups.keep_logs(&mut self.host);
            self.awaiting_backup.expect_from(self.now.steady_ms);
            self.host.expect_backup(STOPPED_MS);
        } else if self.host.map().is_some() {
            self.host.expect_backup(UNFOLLOWED_MS);
        }
    }

    pub(crate) fn sweep_backups(&mut self) {
        let (backups, now_ms) = (&mut self.backups, self.now.steady_ms);
        self.awaiting_backup.sweep();
        backups.runs.retain(|_, run| now_ms < run.seen_ms + FORGET_MS);
        if !backups.holds.is_empty() {
            backups.holds.retain(|_, hold| now_ms < hold.until_ms);
            backups.keep_logs(&mut self.host);
        }
    }
}
