//! The same story with no follower. The nodes back up to a bucket, whose requests are late, repeated and lost.

use lanternpost_bucket::Pace;
use lanternpost_wire::NodeId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{COPIES, Kind, Story};
use crate::run::{Checked, Passed, old_history};
use crate::{BUCKET, BucketCopy, LedgerWeather, Weather, World, with_old_history};

/// How long a new leader may take to say that its shard is not idle, as its deposed one still thinks.
const TAKEOVER_MS: u64 = 300;
/// In stories with so short a time to settle, the bucket's power is cut.
const SETTLE_MS: u64 = 2_000;

pub(in crate::run) fn play(seed: u64, moves_history: bool) -> Checked<Passed> {
    let mut story = Story::new(seed, Kind::Bucket { moves_history });
    story.churn();
    if moves_history {
        old_history::count(&mut story.world, &mut story.marks);
    }
    story.devices.iter().for_each(|who| story.world.crash(*who));
    if story.has_power_cuts() || story.world.chance(0.4) {
        story.check_equal()?;
    }
    let (lost_ms, ages_ms) = (story.world.now_ms(), story.world.bucket_ages_ms());
    story.lose_nodes();
    let now = story.world.bucket_now().map_err(|it| format!("P1: {it}"))?;
    now.cut.verify(&*now.objects).map_err(|it| format!("P1: {it}"))?;
    let has_ledger = story.world.chance(0.5);
    if story.world.restore_from_bucket(&now, has_ledger) != has_ledger {
        return Err("P12: the ledger is not whole".into());
    }
    story.world.run_for(3_000);
    // The bucket has the ledger's records, so even a restore that claims nothing loses no removal.
    story.check_removals()?;
    let held_until = |shard| ages_ms.get(&shard).map_or(0, |ms| lost_ms - ms - TAKEOVER_MS);
    story.check_messages(held_until, lost_ms)?;
    story.check_references(&[])?;
    if has_ledger {
        story.check_equal()?;
        story.mark("a restored cluster went on in the bucket");
    }
    let cuts = std::mem::take(&mut *story.cuts.lock().expect("nothing has panicked"));
    for cut in Vec::from_iter(cuts.sample(&mut story.world.rng, COPIES).cloned()) {
        let copy = BucketCopy { cut, ..now.clone() }.copied().map_err(|it| format!("P1: {it}"))?;
        story.world.restore_from_bucket(&copy, false);
        story.world.run_for(3_000);
        story.check_references(&[])?;
        story.mark("a copy was restored");
    }
    story.count_objects();
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

/// Most stories have limits so low that they fold, copy and fall out of reach within seconds.
pub(super) fn begin(world: &mut World, is_mild: bool, moves_history: bool) {
    let mut pace = Pace::default();
    let mut pick = |all: &[usize]| *all.choose(&mut world.rng).unwrap_or(&0);
    pace.fold_ms = pick(&[1_500, 4_000, 600_000]) as u64;
    pace.folds_per_copy = pick(&[1, 3, 1_024]) as u32;
    pace.cache_bytes = pick(&[0, 100_000, 64 << 20]);
    if !is_mild {
        pace.part_bytes = pick(&[20_000, 8 << 20]);
        pace.backlog_bytes = pick(&[100_000, 128 << 20]);
    }
    let [late, failed, repeated] =
        [0.3, 0.2, 0.3].map(|most| most * pick(&[0, 3, 10]) as f64 / 10.0);
    pace.trim_ms = pick(&[20, 1_000, 3_600_000]) as u64;
    pace.settle_ms =
        pick(&[500, SETTLE_MS as usize, 60_000]) as u64 + u64::from(moves_history || is_mild);
    (pace.scrub_ms, pace.scrub_gap_ms) = (pick(&[3_000, 3_600_000]) as u64, 5);
    let late_ms = pick(&[20, 200, 1_000]) as u64;
    if moves_history {
        pace = old_history::with_small_segments(world, pace);
    }
    world.back_up_to_bucket(pace);
    if moves_history {
        old_history::begin(world);
    }
    world.ledger_weather = match is_mild {
        true => LedgerWeather { late, failed: 0.0, repeated, late_ms: 20 },
        false => LedgerWeather { late, failed, repeated, late_ms },
    };
}

impl Story {
    fn has_power_cuts(&self) -> bool {
        self.world.bucket_pace().settle_ms == SETTLE_MS
    }

    /// A reader's hold ends all trimming, so stories that trim have few.
    pub(super) fn read_bucket(&mut self) {
        if self.has_power_cuts() {
            if self.world.chance(0.1) {
                self.mark("the bucket's power was cut");
                self.world.cut_bucket_power_after(SETTLE_MS / 4);
            }
            return;
        } else if self.world.bucket_pace().trim_ms < Pace::default().trim_ms {
            let whole = self.world.bucket_now().and_then(|it| it.cut.check_links(&*it.objects));
            assert!(whole.is_ok(), "P1: {whole:?}");
            if !self.world.chance(0.02) {
                return;
            }
        }
        let (ids, cuts) = (self.world.node_ids(), self.cuts.clone());
        let via = ids[self.world.rng.random_range(0..ids.len())];
        let wait_ms = *[0, 30, 200].choose(&mut self.world.rng).unwrap_or(&0);
        self.world.find_cut(via, wait_ms, move |cut| {
            cuts.lock().expect("nothing has panicked").push(cut)
        });
    }

    pub(super) fn bucket_fault(&mut self, id: NodeId, lasts_ms: u64) {
        if self.world.chance(0.5) {
            self.world.set_cut_from_ledger(id, true);
            self.world.after(lasts_ms, move |world| world.set_cut_from_ledger(id, false));
        } else {
            self.mark("the bucket was down");
            self.world.set_ledger_up(BUCKET, false);
            self.world.after(lasts_ms, |world| world.set_ledger_up(BUCKET, true));
        }
    }

    /// Stray PUTs stay on their way. Faults that are under way would start nodes again.
    fn lose_nodes(&mut self) {
        self.world.weather = Weather::default();
        for _ in 0..12_001 {
            let running =
                self.world.node_ids().into_iter().filter(|it| self.world.node(*it).is_some());
            Vec::from_iter(running).into_iter().for_each(|id| self.world.cut_power(id));
            self.world.run_for(1);
        }
        self.world.ledger_weather = LedgerWeather::default();
    }

    /// Once all is mended and calm, the bucket has each shard's very rows and records.
    fn check_equal(&mut self) -> Checked {
        self.world.run_for(12_000);
        self.world.node_ids().into_iter().for_each(|id| self.world.start_node(id));
        (self.world.weather, self.world.ledger_weather) = Default::default();
        self.world.run_for(15_000);
        let states =
            |world: &mut World| Vec::from_iter((0..self.shards).map(|it| world.state_of(it)));
        let before = states(&mut self.world);
        if !self.world.await_bucket_backup(60_000) {
            return Err(format!("P4: the bucket has only {:?}", self.world.bucket_ages_ms()));
        }
        let (after, now) = (states(&mut self.world), self.world.bucket_now());
        let now = now.map_err(|it| format!("P1: {it}"))?;
        for ((shard, before), after) in (0..).zip(before).zip(after) {
            let Some(state) = after.filter(|it| Some(it) == before.as_ref()) else { continue };
            let whole = |it| {
                with_old_history(shard, it, &now.objects.lock().expect("nothing has panicked"))
            };
            if whole(state).is_none_or(|it| now.state(shard).ok().and_then(whole) != Some(it)) {
                return Err(format!("P1: the bucket differs from shard {shard}"));
            }
            self.mark("the bucket equalled a shard");
        }
        Ok(())
    }

    fn count_objects(&mut self) {
        let store = &self.world.ledger_store(BUCKET).0;
        let bases = store.keys().filter(|it| it.starts_with("backup/bases/")).count() as u64;
        self.marks.insert("a shard got a further base", bases.saturating_sub(self.shards.into()));
        self.marks.insert("an object was deleted", self.world.bucket_requests("DELETE") as u64);
    }
}
