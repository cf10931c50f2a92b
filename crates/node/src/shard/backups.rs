//! A node's part in backups: it says how far its shards are, hands out their logs, and keeps them until then.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_replica::{BackupFolder, Export, ShardId, node_of_host};
use lanternpost_wire::{NodeId, Version};

use super::Context;
use crate::backup::{
    Answer, Answering, Ask, BackupMessage, Cluster, Commit, Coverage, CutAge, Fetch, Fetched, Goal,
    Lag, Marker, Note, Pin, Point, Reader, STOPPED_MS, TIERS_VERSION, Want, hash_commands,
};
use crate::{Host, message::PeerMessage};

/// How long a follower's last marker is remembered, and the logs are kept for a single backup.
const FORGET_MS: u64 = 60_000;
/// How long the logs are kept for a follower that has stopped.
const KEEP_MS: u64 = 3_600_000;
/// How long a disk waits for followers of which it doesn't know. It may be from before they began.
const UNLISTED_MS: u64 = 1_000;
/// How many of a follower's rounds are remembered until it says which it has saved.
const ROUNDS: usize = 16;
/// How often peers are told of a follower's rounds, in case it does not reach them.
const PASS_ON_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Source {
    pub coverage: Coverage,
    runs: BTreeMap<u64, Run>,
    /// The folders that have retired the others at their paths.
    has_replaced: Vec<BackupFolder>,
    speakers: BTreeMap<BackupFolder, Speaker>,
    /// By folder. After a start, `None` stands for a follower that has yet to speak.
    holds: BTreeMap<Option<u64>, Hold>,
}

struct Run {
    marker: Marker,
    /// Where the replicas stood when the marker came, for a cut by markers.
    commits: Option<Vec<Commit>>,
    /// Whether the follower was given a note.
    is_reported: bool,
    seen_ms: u64,
    passed_on_ms: u64,
    /// Its latest rounds, each with the count of markers and the time at which it began here.
    rounds: VecDeque<(u64, u64, u64)>,
}

/// The last run of a folder's follower that has spoken here.
struct Speaker {
    run: u64,
    has_saved: bool,
    /// From when it counts as running without a cut. It has to last a while if the run before it saved
    /// none, since a follower that fails at each start still speaks.
    counts_from_ms: u64,
    spoke_ms: u64,
}

impl Speaker {
    fn after(last: Option<&Self>, run: u64, has_saved: bool, now_ms: u64) -> Self {
        let counts_from_ms = match last {
            Some(last) if last.run == run => last.counts_from_ms,
            Some(last) if !last.has_saved => now_ms + STOPPED_MS,
            _ => now_ms,
        };
        Self { run, has_saved, counts_from_ms, spoke_ms: now_ms }
    }

    fn runs(&self, now_ms: u64) -> bool {
        (self.has_saved || self.counts_from_ms <= self.spoke_ms)
            && now_ms < self.spoke_ms + STOPPED_MS
    }
}

struct Hold {
    after: BTreeMap<ShardId, u64>,
    until_ms: u64,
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

fn commits(host: &Host) -> Vec<Commit> {
    host.commits(|shard, rest| hash_commands(shard.log_hash(), rest))
}

/// How long a cluster that has been followed waits for a follower that is not listed.
fn patience_ms(host: &Host) -> u64 {
    if *host.followers() == Default::default() { STOPPED_MS } else { UNLISTED_MS }
}

impl Source {
    pub fn open(host: &Host) -> Self {
        let mut source = Self::default();
        source.coverage.is_followed =
            host.was_followed() || host.followers().listed().next().is_some();
        source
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

    /// Takes a follower's question.
    pub fn ask(&mut self, cx: &mut Context, ask: Ask) -> Answering {
        match ask {
            Ask::Mark(marker) => {
                Answering { answer: Answer::Marked(self.mark(cx, marker)), reads: Vec::new() }
            }
            Ask::Fetch(fetch) => self.fetch(cx, fetch),
        }
    }

    /// How far a following backup is behind. `None` if none has ever followed this cluster, or if all
    /// have been retired and a bucket has taken their place.
    pub fn lag(&self, host: &Host, has_ledger: bool, now_ms: u64) -> Option<Lag> {
        let followers = host.followers();
        let are_retired = *followers != Default::default() && followers.listed().next().is_none();
        let is_replaced = are_retired && self.coverage.bucket.is_some();
        let shards =
            host.map().filter(|_| self.coverage.is_followed && !is_replaced)?.placement.len();
        Some(self.coverage.lag(shards as ShardId, has_ledger, now_ms))
    }

    pub fn slowest_ms(&self, now_ms: u64) -> u64 {
        self.coverage.slowest_ms(now_ms)
    }

    /// Lists or retires a follower, and tells the peers.
    pub fn list(&mut self, cx: &mut Context, folder: &BackupFolder, is_listed: bool) {
        if let Some(word) = cx.host.followers().change(folder, is_listed) {
            cx.host.learn_followers(&word);
            cx.links.send_to_peers(&PeerMessage::Backup(self.followed(cx.host, cx.now_ms)));
            cx.links.flush(cx.outputs);
        }
    }

    /// The listed followers, each with whether it has spoken here lately.
    pub fn followers(&self, host: &Host, now_ms: u64) -> Vec<(BackupFolder, bool)> {
        let is_heard = |it| self.speakers.get(it).is_some_and(|it| it.runs(now_ms));
        host.followers().listed().map(|it| (it.clone(), is_heard(it))).collect()
    }

    fn followed(&self, host: &Host, now_ms: u64) -> BackupMessage {
        let stops_in_ms = self.coverage.stops_at_ms().saturating_sub(now_ms);
        let followers = Some(host.followers().clone()).filter(|it| *it != Default::default());
        BackupMessage::Followed { stops_in_ms, followers }
    }

    /// The newest version that every running backup speaks, if any runs.
    pub fn version(&self, now_ms: u64) -> Option<Version> {
        let running = self.runs.values().filter(|run| match run.marker.follows {
            true => self.coverage.known(run.marker.run, now_ms).0 > 0,
            false => now_ms < run.seen_ms + STOPPED_MS,
        });
        running.map(|run| run.marker.version).min()
    }

    /// Pins a shard for a backup, and keeps its log from there on. A replica that has yet to
    /// reach the backup's last `cut` can't say whether the shard has been through it, and refuses.
    pub fn export(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        reader: Reader,
        cut: Option<Point>,
    ) -> Option<(Pin, Export)> {
        let (moment, is_forked) = cx.host.read(shard, |machine, kv| {
            let then = cut.and_then(|cut| cut.moment);
            (machine.moment(), then.is_some_and(|then| !machine.has_passed(then, kv)))
        })?;
        let export = cx.host.export(shard)?;
        if cut.is_some_and(|cut| export.at.index < cut.until) {
            return None;
        }
        let at = export.at;
        // The folder's older copy may still need the log before that.
        let after = self.hold(reader, cx.now_ms).entry(shard).or_insert(at.index);
        *after = at.index.min(*after);
        self.keep_logs(cx.host);
        Some((Pin { at, moment, is_forked }, export))
    }

    fn mark(&mut self, cx: &mut Context, marker: Marker) -> Note {
        let id = marker.run;
        if marker.follows {
            self.coverage.hear(id, None, cx.now_ms, STOPPED_MS);
        }
        self.hear(cx, BackupMessage::Marker(marker));
        let run = self.runs.get_mut(&id).expect("it has just been heard of");
        run.is_reported = true;
        let cluster = cx.host.map().map(|map| {
            let members = map.nodes.values().filter(|member| member.state.is_in_cluster());
            let nodes = members.map(|member| (member.info.id, member.info.addr.clone())).collect();
            Cluster {
                era: map.era,
                version: map.version,
                nodes,
                present_era: cx.host.era(),
                active_version: cx.host.active_version(),
            }
        });
        let commits = run.commits.clone().unwrap_or_else(|| commits(cx.host));
        Note { node: node_of_host(cx.links.me), round: run.marker.round, commits, cluster }
    }

    fn fetch(
        &mut self,
        cx: &mut Context,
        Fetch { run, round, reader, name, has, cut, wants }: Fetch,
    ) -> Answering {
        let has = (0..).zip(has).filter_map(|(shard, index)| Some((shard, index?)));
        self.hold(reader, cx.now_ms).extend(has);
        if reader.goal == Goal::Follow {
            self.coverage.hear_folder(run, reader.folder);
            self.holds.remove(&None);
        }
        self.keep_logs(cx.host);
        if !cut.is_empty() && self.runs.get(&run).is_some_and(|run| run.marker.follows(cx.host)) {
            cx.host.hear_backup(reader.folder, name.as_ref(), &cut);
            cx.host.expect_backup(UNLISTED_MS);
            if let Some(name) = name {
                self.list(cx, &name, true);
                let has_saved = self.runs[&run].marker.saved.is_some();
                // With a cut from this run, and no shard that waits for them, it has all that they had.
                if has_saved && !self.has_replaced.contains(&name) && cx.host.is_cluster_served() {
                    let replaced = cx.host.followers().replaced_by(&name);
                    replaced.iter().for_each(|old| self.list(cx, old, false));
                    self.has_replaced.push(name.clone());
                }
                let speaker = Speaker::after(self.speakers.get(&name), run, has_saved, cx.now_ms);
                self.speakers.insert(name, speaker);
            }
        }
        let run = self.runs.get(&run);
        let kept_note = run.is_some_and(|run| run.marker.round == round && run.is_reported);
        let read = |want: Want| (want, cx.host.read_log(want.shard, want.after, want.until));
        let fetched = Fetched { round, kept_note, stretches: Vec::new(), lacks: Vec::new() };
        Answering { answer: Answer::Fetched(fetched), reads: wants.into_iter().map(read).collect() }
    }

    pub fn hear(&mut self, cx: &mut Context, word: BackupMessage) {
        let now_ms = cx.now_ms;
        let follows = match &word {
            BackupMessage::Marker(marker) | BackupMessage::Repeat { marker, .. } => {
                marker.follows(cx.host)
            }
            BackupMessage::Followed { .. } => true,
        };
        let lists_news = matches!(&word, BackupMessage::Followed { followers: Some(it), .. } if cx.host.learn_followers(it));
        let is_news = follows && !self.coverage.is_followed;
        if is_news {
            self.coverage.is_followed = true;
            cx.host.note_followed();
            cx.host.expect_backup(patience_ms(cx.host));
            self.coverage.expect_from(now_ms);
        }
        match &word {
            BackupMessage::Followed { stops_in_ms, .. } => {
                self.coverage.expect_by(now_ms + stops_in_ms);
                if !is_news && !lists_news {
                    return;
                }
            }
            BackupMessage::Marker(marker) | BackupMessage::Repeat { marker, .. } => {
                let before = self.runs.get_mut(&marker.run);
                if before.as_ref().is_some_and(|run| run.marker.round >= marker.round) {
                    return;
                }
                // A single backup reaches some nodes later than others, and its few rounds cost little.
                let is_ordered = cx.host.active_version() < TIERS_VERSION || !marker.follows;
                let last_passed_ms = before.as_ref().map(|run| run.passed_on_ms).filter(|at_ms| {
                    !is_ordered
                        && !is_news
                        && marker.forks.is_empty()
                        && now_ms < at_ms + PASS_ON_MS
                });
                self.coverage.markers += 1;
                let has_a_say = marker.has_a_say(cx.host);
                for fork in marker.forks.iter().filter(|_| has_a_say) {
                    cx.host.hear_of_fork(fork.shard, fork.leader, fork.term);
                }
                match word {
                    BackupMessage::Repeat { lasts_ms: lasts_ms @ 1.., folder, .. } => {
                        self.coverage.hear(marker.run, folder, now_ms, lasts_ms);
                    }
                    BackupMessage::Marker(_) if follows => {
                        self.coverage.hear(marker.run, None, now_ms, STOPPED_MS)
                    }
                    _ => {}
                }
                // The first round that is seen may be one that was seen before a restart.
                let rounds = before.map_or(VecDeque::new(), |run| {
                    run.rounds.drain(..run.rounds.len().saturating_sub(ROUNDS));
                    run.rounds.push_back((marker.round, self.coverage.markers, now_ms));
                    std::mem::take(&mut run.rounds)
                });
                if let Some(saved) = marker.saved.as_ref().filter(|_| marker.follows)
                    && let Some(&(_, markers, began_ms)) =
                        rounds.iter().rfind(|it| it.0 <= saved.round)
                    && let Some(map) = cx.host.map()
                {
                    let shards =
                        (0..map.placement.len() as ShardId).filter(|it| !saved.behind.contains(it));
                    if saved.punctual.contains(&node_of_host(cx.links.me)) {
                        let CutAge { with_ledger_ms, tiers_ms } = saved.age.unwrap_or_default();
                        self.coverage.date(shards.clone(), began_ms.saturating_sub(with_ledger_ms));
                        self.coverage.tiers_ms = tiers_ms;
                    }
                    if saved.behind.is_empty() {
                        self.coverage.saved_all(marker.run, began_ms);
                    }
                    self.coverage.saved(marker.run, shards, markers, began_ms);
                }
                let run = Run {
                    marker: marker.clone(),
                    commits: is_ordered.then(|| commits(cx.host)),
                    is_reported: false,
                    seen_ms: now_ms,
                    passed_on_ms: last_passed_ms.unwrap_or(now_ms),
                    rounds,
                };
                self.runs.insert(marker.run, run);
                if last_passed_ms.is_some() {
                    return;
                }
            }
        }
        cx.links.send_to_peers(&PeerMessage::Backup(word));
        cx.links.flush(cx.outputs);
    }

    /// To be called before anything else is sent on a new link.
    pub fn link_up(&mut self, cx: &mut Context, peer: NodeId) {
        let markers = self.runs.values().map(|Run { marker, .. }| {
            let (lasts_ms, folder) = self.coverage.known(marker.run, cx.now_ms);
            BackupMessage::Repeat { marker: marker.clone(), lasts_ms, folder }
        });
        let followed = self.coverage.is_followed.then(|| self.followed(cx.host, cx.now_ms));
        for word in markers.chain(followed) {
            cx.links.send(peer, PeerMessage::Backup(word));
        }
        cx.links.flush(cx.outputs);
    }

    /// To be called at the first turn. The logs stay whole until the follower says what it has.
    pub fn resume(&mut self, cx: &mut Context) {
        if self.coverage.is_followed {
            let after = cx.host.map().map_or(0..0, |map| 0..map.placement.len() as ShardId);
            let after = after.map(|shard| (shard, 0)).collect();
            self.holds.insert(None, Hold { after, until_ms: cx.now_ms + KEEP_MS });
            self.keep_logs(cx.host);
            self.coverage.expect_from(cx.now_ms);
            cx.host.expect_backup(patience_ms(cx.host));
        } else if cx.host.map().is_some() {
            cx.host.expect_backup(UNLISTED_MS);
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        let now_ms = cx.now_ms;
        self.runs.retain(|_, run| now_ms < run.seen_ms + FORGET_MS);
        if !self.holds.is_empty() {
            self.holds.retain(|_, hold| now_ms < hold.until_ms);
            self.keep_logs(cx.host);
        }
    }
}
