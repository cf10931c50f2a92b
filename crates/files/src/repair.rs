//! A home makes its disk match its shards' file logs, and slowly reads it all to find damage.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use lanternpost_replica::ShardId;
use lanternpost_store::{FileEvent, FileLog};

use crate::service::{COPIES, Home, Loss, Proof, RETRY_MS, State, in_turn};
use crate::{Call, FileService, PieceDisk, PieceName, Progress, Reply};

/// A shard's log is not followed further while this many of its pieces are wanted. As many lost
/// ones are remembered.
const MOST_WANTED: usize = 1024;
/// How many of a shard's wanted pieces are tried in one turn.
const TURN_PIECES: usize = 64;
const SCRUB_BYTES_PER_MS: usize = 10_000;
/// How long a scrub rests after each of a bucket's objects.
const SCRUB_OBJECT_MS: u64 = 100;
/// How often all lost pieces are looked for again, since a disk may have come back.
const SEARCH_EVERY_MS: u64 = 60_000;
/// In between, a glance ends once it has failed to find so many. Pieces mostly come back together.
const GLANCE_MISSES: usize = 8;
/// The least time between two glances.
const GLANCE_REST_MS: u64 = 100;
const SCRUB_EVERY_MS: u64 = 7 * 24 * 60 * 60 * 1000;
/// Progress is saved each time that it passes a multiple of so many of its shard's commands.
const SAVE_EVERY: u64 = 1 << 12;

/// A shard, for as long as this node stays its home on one disk. Its pieces may be deleted between two stays.
#[derive(Clone, Copy)]
struct Stay {
    shard: ShardId,
    since: u64,
}

impl Stay {
    fn home(self, state: &mut State) -> Option<&mut Home> {
        state.homes.get_mut(&self.shard).filter(|home| home.since == self.since)
    }
}

impl FileService {
    /// Waits for the next shard after `last` that has work. `is_due` is given its log's end.
    async fn next_turn(&self, last: &mut ShardId, is_due: impl Fn(&Home, u64) -> bool) -> Stay {
        let find = |state: &mut State| {
            let (shard, home) = in_turn(&state.homes, *last).find(|(shard, home)| {
                state.deleting != Some(*shard) && is_due(home, state.log_end(*shard))
            })?;
            Some(Stay { shard, since: home.since })
        };
        let stay = self.until(find).await;
        *last = stay.shard;
        stay
    }

    fn edit<T>(&self, stay: Stay, edit: impl FnOnce(&mut Home) -> T) -> Option<T> {
        self.change(|state| stay.home(state).map(edit))
    }

    pub(crate) async fn follow_logs(self: Arc<Self>) {
        let is_behind = |home: &Home, end| {
            home.progress.unwrap_or_default().held < end && home.wanted.len() < MOST_WANTED
        };
        let mut last = 0;
        loop {
            let stay = self.next_turn(&mut last, is_behind).await;
            if self.follow_page(stay).await.is_none() {
                self.runtime.sleep(RETRY_MS).await;
            }
        }
    }

    async fn follow_page(&self, stay @ Stay { shard, .. }: Stay) -> Option<()> {
        let Some(Progress { held, lost, .. }) = self.edit(stay, |home| home.progress)? else {
            let read = move |disk: &dyn PieceDisk| Ok((disk.mark(shard)?, disk.progress(shard)));
            let (mark, saved) = self.on_disk(read).await.ok()?;
            let bucket = self.config.bucket.as_ref().map(|it| it.address());
            let has_moved = saved.bucket.is_some() && saved.bucket != bucket;
            let held = if has_moved { 0 } else { saved.held.min(self.state().log_end(shard)) };
            return self.edit(stay, |home| {
                (home.mark, home.saved) = (Some(mark), saved);
                home.progress = Some(Progress { held, bucket, ..saved });
            });
        };
        let (names, until) = self.read_log(stay, held).await?;
        let has = self.has(names.clone()).await.ok()?;
        let lacking = names
            .into_iter()
            .zip(has)
            .filter(|(name, has)| !has || lost == Some(*name))
            .map(|it| (it.0, 0));
        self.edit(stay, |home| home.wanted.extend(lacking));
        let held = until.min(self.state().log_end(shard));
        self.advance(stay, |progress| Progress { held, ..progress }).await
    }

    /// The disk is asked first, since pieces move from there to the bucket.
    async fn has(&self, names: Vec<PieceName>) -> io::Result<Vec<bool>> {
        let asked = names.clone();
        let on_disk = self.on_disk(move |disk| disk.has(&asked)).await?;
        self.or_in_bucket(names, on_disk, Proof::Name).await
    }

    /// Deletes what a page of the log says has expired. Returns the pieces to keep, and its end.
    async fn read_log(&self, stay: Stay, after: u64) -> Option<(Vec<PieceName>, u64)> {
        let page = self.runtime.file_log(stay.shard, after).await;
        let FileLog { events, until } = page.filter(|page| page.until > after)?;
        let mut whole = Vec::new();
        for event in events {
            let is_shared = matches!(event, FileEvent::Ended(_)) && self.config.bucket.is_some();
            match event {
                FileEvent::Whole(upload) => whole.extend(PieceName::all(stay.shard, &upload)),
                FileEvent::Expired(upload) | FileEvent::Ended(upload) => {
                    for name in PieceName::all(stay.shard, &upload) {
                        self.edit(stay, |home| {
                            (home.wanted.remove(&name), home.lost.remove(&name))
                        });
                        if is_shared {
                            continue;
                        }
                        let deleted = self.in_time(self.delete(name)).await;
                        deleted
                            .map_err(|error| tracing::warn!(%error, "can't delete a piece"))
                            .ok()?;
                    }
                }
            }
        }
        Some((whole, until))
    }

    async fn delete(&self, name: PieceName) -> io::Result<()> {
        match &self.config.bucket {
            Some(bucket) => bucket.delete(name).await,
            None => self.on_disk(move |disk| disk.delete(&name)).await,
        }
    }

    /// Wanted and lost pieces are known only in memory, so no progress is saved past them.
    async fn advance(&self, stay: Stay, step: impl FnOnce(Progress) -> Progress) -> Option<()> {
        let unsaved = self.edit(stay, |home| {
            home.progress = home.progress.map(step);
            progress_to_save(home)
        })?;
        let Some(progress) = unsaved else { return Some(()) };
        let _saving = self.saving.lock().await;
        let mark = self.edit(stay, |home| {
            home.saved = progress;
            home.mark
        })??;
        let save = move |disk: &dyn PieceDisk| match disk.mark(stay.shard)? == mark {
            true => disk.save_progress(stay.shard, progress),
            false => Ok(()),
        };
        self.on_disk(save).await.ok()
    }

    pub(crate) async fn fetch_wanted(self: Arc<Self>) {
        let mut last = 0;
        loop {
            let stay = self.next_turn(&mut last, |home, _| !home.wanted.is_empty()).await;
            let by_tries = |home: &mut Home| home.wanted.iter().map(|it| (*it.1, *it.0)).collect();
            let mut wanted: Vec<_> = self.edit(stay, by_tries).unwrap_or_default();
            wanted.sort_unstable();
            wanted.truncate(if self.state().is_full { 1 } else { TURN_PIECES });
            let fetches = stream::iter(wanted).map(|(_, name)| self.fetch(stay, name));
            let settled: Vec<_> = fetches.buffer_unordered(COPIES).collect().await;
            self.advance(stay, |progress| progress).await;
            if !settled.contains(&true) {
                self.runtime.sleep(RETRY_MS).await;
            }
        }
    }

    /// Returns whether the piece is no longer wanted.
    async fn fetch(&self, stay: Stay, name: PieceName) -> bool {
        let fetched = self.copy_here(name).await;
        let note = |home: &mut Home| match fetched {
            Ok(()) => home.lost.remove(&name).is_some() | home.wanted.remove(&name).is_some(),
            Err(Some(loss)) => {
                if home.wanted.remove(&name).is_some() && home.lost.len() < MOST_WANTED {
                    let trouble = match loss {
                        Loss::Missing => "no node has",
                        Loss::Unreadable => "the bucket lists and fails to read",
                    };
                    tracing::error!("{trouble} the piece {}", name.path());
                    home.lost.insert(name, loss);
                }
                home.lost.entry(name).and_modify(|known| *known = loss);
                true
            }
            Err(None) => {
                home.wanted.entry(name).and_modify(|tries| *tries += 1);
                false
            }
        };
        self.edit(stay, note).unwrap_or(true)
    }

    async fn copy_here(&self, name: PieceName) -> Result<(), Option<Loss>> {
        if let Ok(Some(_)) = self.on_own_disk(name).await {
            return Ok(());
        }
        let (bytes, _) = self.find(name).await.map_err(|miss| miss.loss)?;
        let size = bytes.len();
        let reply = self.answer(Call::Put(name, bytes)).await;
        self.pace_copy(size).await;
        (reply == Reply::Done).then_some(()).ok_or(None)
    }

    /// Looks for lost pieces whenever a status is about to count them, each time from where the last
    /// glance ended.
    pub(crate) async fn glance_at_losses(self: Arc<Self>) {
        let mut last = None;
        loop {
            let is_due = |it: &mut State| (it.glances.1 < it.glances.0).then_some(it.glances.0);
            let asked = self.until(is_due).await;
            let mut lost = Vec::from_iter(self.state().homes.iter().flat_map(|(&shard, home)| {
                home.lost.keys().map(move |name| (*name, Stay { shard, since: home.since }))
            }));
            let looked_at = lost.partition_point(|(name, _)| Some(*name) <= last);
            lost.rotate_left(looked_at);
            let mut misses = 0;
            for (name, stay) in lost {
                self.fetch(stay, name).await;
                last = Some(name);
                let is_lost = self.edit(stay, |home| home.lost.contains_key(&name));
                misses += usize::from(is_lost == Some(true));
                if misses == GLANCE_MISSES {
                    break;
                }
            }
            self.change(|state| state.glances.1 = asked);
            self.runtime.sleep(GLANCE_REST_MS).await;
        }
    }

    /// A pass begins at each start, from where the last one was interrupted.
    pub(crate) async fn scrub(self: Arc<Self>) {
        let is_due = |home: &Home, _| {
            home.progress
                .is_some_and(|it| it.scrubbed < it.held.min(home.scrub_end.unwrap_or(it.held)))
                && home.wanted.len() < MOST_WANTED
        };
        let mut last = 0;
        loop {
            let stay = self.next_turn(&mut last, is_due).await;
            if self.scrub_page(stay).await.is_none() {
                self.runtime.sleep(RETRY_MS).await;
            }
        }
    }

    async fn scrub_page(&self, stay: Stay) -> Option<()> {
        let progress = self.edit(stay, |home| home.progress)??;
        let (names, scrubbed) = self.read_log(stay, progress.scrubbed).await?;
        // The homes share a bucket's objects, so one of them reads those, and the others ask for their names.
        let is_first = self.homes(stay.shard).iter().min() == Some(&self.config.me);
        let proof = if is_first { Proof::Contents } else { Proof::Name };
        for name in names {
            let pause_ms = match self.on_own_disk(name).await.ok().flatten() {
                Some(bytes) => Some((bytes.len() / SCRUB_BYTES_PER_MS) as u64),
                None => {
                    let has = self.or_in_bucket(vec![name], vec![false], proof).await.ok()?;
                    (has == [true]).then_some(SCRUB_OBJECT_MS)
                }
            };
            match pause_ms {
                Some(pause_ms) => self.runtime.sleep(pause_ms).await,
                None => self.edit(stay, |home| _ = home.wanted.entry(name).or_default())?,
            }
        }
        self.advance(stay, |progress| Progress { scrubbed, ..progress }).await
    }

    /// Checks the disk's marks, ends and begins scrubs, and looks for lost pieces again.
    pub(crate) async fn renew_upkeep(self: Arc<Self>) {
        for round in 1.. {
            self.runtime.sleep(SEARCH_EVERY_MS).await;
            self.check_marks().await;
            let is_scrub_due = round % (SCRUB_EVERY_MS / SEARCH_EVERY_MS) == 0;
            let stay = |(&shard, home): (_, &Home)| Stay { shard, since: home.since };
            let stays = Vec::from_iter(self.state().homes.iter().map(stay));
            for stay in stays {
                if self.edit(stay, |home| review_scrub(home, is_scrub_due)) == Some(true) {
                    self.advance(stay, |progress| Progress { scrubbed: 0, ..progress }).await;
                }
                for (name, _) in self.edit(stay, |home| home.lost.clone()).unwrap_or_default() {
                    self.fetch(stay, name).await;
                }
            }
        }
    }
}

fn progress_to_save(home: &Home) -> Option<Progress> {
    let Progress { held, scrubbed, bucket, .. } =
        if home.wanted.is_empty() { home.progress? } else { home.saved };
    let first_loss = home.lost.keys().next().map_or(u64::MAX, |name| name.upload);
    let (held, scrubbed) = (held.min(first_loss), scrubbed.min(first_loss));
    let is_due = |now: u64, saved: u64| now < saved || now / SAVE_EVERY > saved / SAVE_EVERY;
    let lost =
        home.lost.keys().next().copied().or(home.saved.lost.filter(|name| held <= name.upload));
    (is_due(held, home.saved.held)
        || is_due(scrubbed, home.saved.scrubbed)
        || lost != home.saved.lost)
        .then_some(Progress { held, scrubbed, bucket, lost })
}

/// Returns whether a pass has ended. Its end is set late, once the replica has replayed its log.
fn review_scrub(home: &mut Home, is_next_due: bool) -> bool {
    let Progress { held, scrubbed, .. } = home.progress.unwrap_or_default();
    let has_ended = scrubbed >= held.min(*home.scrub_end.get_or_insert(held));
    if has_ended {
        home.scrub_end = (!is_next_due && held > 0).then_some(0);
    }
    has_ended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_is_saved_at_once_and_until_the_piece_has_been_seen_again() {
        let name = PieceName { shard: 0, upload: 7, hash: lanternpost_crypto::Hash([1; 32]) };
        let at = |held| Some(Progress { held, ..Progress::default() });
        let home =
            Home { progress: at(9), lost: [(name, Loss::Missing)].into(), ..Home::default() };
        let saved = progress_to_save(&home).unwrap();
        assert_eq!((saved.held, saved.lost), (7, Some(name)));
        let restarted = |held| Home { progress: at(held), saved, ..Home::default() };
        assert_eq!(progress_to_save(&restarted(7)), None);
        assert_eq!(progress_to_save(&restarted(9)).unwrap().lost, None);
    }
}
