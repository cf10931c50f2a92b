//! Nodes that back up to the ledger's bucket by themselves, and restores from there.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, select};
use lanternpost_backup::{Choice, MemoryStore, Op, Reply};
use lanternpost_bucket::{
    BucketService, Config, Cut, Error, Hold, Objects, Pace, SILENT, Site, Upkeep,
};
use lanternpost_files::{PieceDisk, Runtime};
use lanternpost_node::NodeLane;
use lanternpost_replica::{DiskError, Restore, ShardId, Writes};
use lanternpost_store::Shard;
use lanternpost_wire::NodeId;
use rand::RngExt;

use super::files::{Effects, Files};
use super::{BUCKET, World};

/// A cut, and objects that have it.
#[derive(Clone)]
pub struct BucketCopy {
    /// The cut.
    pub cut: Cut,
    /// The objects.
    pub objects: Arc<Mutex<MemoryStore>>,
}

impl BucketCopy {
    /// The same cut in a store of its own, as `copy-backup` makes it.
    pub fn copied(&self) -> Result<Self, Error> {
        let objects = Arc::<Mutex<MemoryStore>>::default();
        self.cut.copy(&*self.objects, &*objects)?;
        Ok(Self { cut: Cut::latest(&*objects)?, objects })
    }

    /// All the rows and records that it has of a shard.
    pub fn state(&self, shard: ShardId) -> Result<Writes, DiskError> {
        let chunks = self.cut.share(self.objects.clone(), &[shard])?.chunks(shard).skip(1);
        let mut writes = chunks.map(|chunk| Writes::decode(&chunk?));
        let mut all =
            writes.try_fold(Writes::default(), |all, next| next.map(|it| all.then(it)))?;
        all.keys.retain(|_, value| value.is_some());
        Ok(all)
    }
}

impl Site for Effects {
    fn visit(&self, act: Arc<dyn Fn(&mut NodeLane) + Send + Sync>) {
        self.push(|world, id| {
            let run = world.process(id).map(|it| it.run);
            world.after(0, move |world| {
                if world.process(id).map(|it| it.run) == run {
                    world.operate_lanes(id, move |node| act(node));
                    world.poll_files(id);
                }
            });
        });
    }

    fn ask(&self, place: &str, op: Op, patience_ms: u64) -> BoxFuture<'_, Result<Reply, String>> {
        let request = (place.into(), op);
        let send = move |world: &mut World, id, done| {
            world.carry(id, request, move |world, result| world.tell(id, done, result))
        };
        let answer = self.ask(send).map(|it| it.unwrap_or(Err("the node has stopped".into())));
        let silence = self.sleep(patience_ms).map(|()| Err(SILENT.into()));
        select(answer.boxed(), silence).map(|first| first.factor_first().0).boxed()
    }
}

/// The bucket as a node reaches it, with a further wait before each request.
struct Reach(Arc<Effects>, u64);

impl Objects for Reach {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        self.0.sleep(self.1).then(|()| Site::ask(&*self.0, BUCKET, op, 30_000)).boxed()
    }
}

impl Files {
    pub(super) fn back_up(&mut self, pace: Pace) {
        let (site, runtime) = (self.effects.clone(), self.effects.clone());
        let (files, copy_bytes_per_s) = (Some(self.service.clone()), 1 << 20);
        let service = BucketService::new(Config { site, runtime, files, copy_bytes_per_s, pace });
        self.effects.spawn(service.clone().run().boxed());
        self.bucket = Some(service);
    }
}

impl World {
    /// Has the nodes keep the ledger and a backup in the bucket, and runs until both are whole.
    pub fn back_up_to_bucket(&mut self, pace: Pace) {
        self.use_bucket_ledger();
        self.end_offer(BUCKET);
        self.bucket_pace = Some(pace);
        let word = Choice { has_backup: true, ..self.ledger_choice().expect("there is a ledger") };
        for id in self.node_ids() {
            let word = word.clone();
            self.slot(id).process.iter_mut().for_each(|it| it.files.back_up(pace));
            self.operate(id, |node| node.learn_ledger(word));
            self.poll_files(id);
        }
        assert!(self.await_bucket_backup(60_000), "the bucket has {:?}", self.bucket_ages_ms());
    }

    /// The pace at which the nodes back up.
    pub fn bucket_pace(&self) -> Pace {
        self.bucket_pace.unwrap_or_default()
    }

    /// Puts back each node's note of the ledger, which lies beside its data, to before the backup began.
    pub fn forget_bucket_backup(&mut self) {
        let notes = self.nodes.values_mut().flat_map(|it| &mut it.ledger_note);
        notes.for_each(|it| it.has_backup = false);
    }

    /// Runs until the nodes say that the bucket has all that was saved before the call.
    pub fn await_bucket_backup(&mut self, limit_ms: u64) -> bool {
        let began_ms = self.now_ms;
        self.run_until(limit_ms, |world| {
            let mut ages_ms = world.bucket_ages_ms().into_values();
            ages_ms.len() == usize::from(world.setup.shards)
                && ages_ms.all(|it| it < world.now_ms - began_ms)
        })
    }

    /// How much a restore would lose of each shard, as `cluster status` would have it.
    pub fn bucket_ages_ms(&self) -> BTreeMap<ShardId, u64> {
        let (mut ages_ms, mut uncopied) = (BTreeMap::new(), Vec::new());
        let running = self.nodes.values().flat_map(|it| &it.process);
        for process in running.filter(|it| it.frozen.is_none()) {
            let now_ms = self.now_ms.saturating_add_signed(process.steady_skew_ms);
            let status =
                process.files.bucket.as_ref().map(|it| it.status(now_ms)).unwrap_or_default();
            for (shard, age_ms) in status.ages_ms {
                ages_ms.entry(shard).and_modify(|it| *it = age_ms.max(*it)).or_insert(age_ms);
            }
            uncopied.extend(status.uncopied);
        }
        ages_ms.retain(|shard, _| !uncopied.contains(shard));
        ages_ms
    }

    /// What each running node's scrub and trimming have done.
    pub fn bucket_upkeep(&self) -> Vec<Upkeep> {
        let running = self.nodes.values().flat_map(|it| &it.process);
        running.flat_map(|it| &it.files.bucket).map(|it| it.status(0).upkeep).collect()
    }

    /// Cuts the bucket's power in `ms`. Most of what the backup is given until then is lost, or is left empty.
    pub fn cut_bucket_power_after(&mut self, ms: u64) {
        let synced = self.ledger_store(BUCKET).clone();
        self.after(ms, move |world| {
            world.note(format_args!("the bucket's power is cut"));
            let is_unsynced = |it: &&String| it.contains("backup/") && !synced.0.contains_key(*it);
            for name in
                Vec::from_iter(world.ledger_store(BUCKET).0.keys().filter(is_unsynced).cloned())
            {
                match (world.rng.random_range(0..5), &mut world.ledger_store(BUCKET).0) {
                    (0, _) => {}
                    (1 | 2, objects) => _ = objects.remove(&name),
                    (_, objects) => _ = objects.insert(name, Default::default()),
                }
            }
        });
    }

    /// What the bucket holds at this moment.
    pub fn bucket_now(&mut self) -> Result<BucketCopy, Error> {
        let objects = Arc::new(Mutex::new(self.ledger_store(BUCKET).clone()));
        Ok(BucketCopy { cut: Cut::latest(&*objects)?, objects })
    }

    /// Begins to hold and read the bucket's latest cut over a node's way to it, while the cluster goes on.
    pub fn find_cut(
        &mut self,
        via: NodeId,
        wait_ms: u64,
        found: impl FnOnce(Cut) + Send + 'static,
    ) {
        let Some(reach) = self.process(via).map(|it| Reach(it.files.effects.clone(), wait_ms))
        else {
            return;
        };
        let hold = Hold::new(self.unix_ms(), self.rng.random());
        let find = async move {
            reach.run(hold.begin()).await.map_err(Error::Failed)?;
            Cut::find(&reach).await.map(found)
        };
        self.spawn_file_task(via, find.map(drop).boxed());
        self.poll_files(via);
    }

    /// Loses every node, and founds the cluster from `copy`, with the bucket's ledger or without.
    /// Returns whether a ledger was whole.
    pub fn restore_from_bucket(&mut self, copy: &BucketCopy, with_ledger: bool) -> bool {
        let BucketCopy { cut, objects } = copy;
        let load = |restore: &mut Restore<Shard>, disk: &dyn PieceDisk, _| {
            let share = cut.share(objects.clone(), &Vec::from_iter(restore.shards()))?;
            share.pieces(|name, bytes| disk.write(name, bytes))?;
            Ok(share.later()?)
        };
        let all = cut.share(objects.clone(), &Vec::from_iter(cut.shards()));
        let all = all.expect("the backup is whole");
        let chunks = |shard| all.chunks(shard) as _;
        self.found_anew(cut.active_version(), with_ledger.then_some(BUCKET), &chunks, &load)
    }

    /// All the rows and records of a shard, as its leader has them.
    pub fn state_of(&mut self, shard: ShardId) -> Option<Writes> {
        let leader = self.leader(shard)?;
        let lanes = &mut self.slot(leader).process.as_mut()?.lanes;
        let export = lanes.iter_mut().find_map(|it| it.host_mut().export(shard))?;
        let mut pages = export.pages(BTreeMap::new(), usize::MAX);
        pages.try_fold(Writes::default(), |all, page| Some(all.then(page.ok()?)))
    }
}
