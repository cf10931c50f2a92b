//! Journals grow and are compacted while late facts arrive, and must reduce as if from scratch.
//!
//! Each account has one real device, which follows all of it. The facts are written with the
//! account's recovery key, which can sign any change on any old view.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_client::{Client, Options, Secret, SignUp, Status};
use lanternpost_crypto::{Hash, RecoverySecret};
use lanternpost_identity::{
    AccountId, Change, Fact, FullFact, HolderKeys, Journal, Keyring, MemoryKv,
};
use lanternpost_wire::limits::MAX_SUBMITTED_FACTS;
use lanternpost_wire::{Answer, ClusterFile, Request};
use rustix::fs::{Advice, fadvise};

use super::probe::Holder;
use super::{Findings, NODES, Scale};
use crate::Micros;
use crate::driver::persist;
use crate::nodes::Local;

const ALL_FACTS: usize = 2_000_000;
const LARGEST: usize = 100_000;
const USUAL: usize = 1_000;
const OPENINGS: usize = 5;
/// Journals are folded 64 facts at a time. Late facts come at a step that shares no factor with
/// that, so in turn they land just before, on and just after a fold.
const LATE_EVERY: usize = 31;
/// How many facts follow the thief's grant before a late removal voids it: two folds' worth.
const GRANT_AGE: usize = 130;

/// One account, as it should have ended.
struct Outcome {
    account: AccountId,
    recovery: HolderKeys,
    facts: usize,
    late: usize,
    /// By a reduction from scratch, in another order.
    root: Hash,
    voided: bool,
    device_matches: bool,
}

pub(super) async fn run(
    nodes: &mut Local,
    scale: Scale,
    others: Option<usize>,
) -> Result<Findings> {
    let largest = scale.of(LARGEST).max(USUAL);
    let others = others.unwrap_or(scale.of(ALL_FACTS).saturating_sub(largest).div_ceil(USUAL));
    let home = tempfile::TempDir::with_prefix("lanternpost-lab-device-")?;
    let durable =
        Options::home(home.path(), Secret::generate(&mut rand::rng())).cluster(nodes.file.clone());
    let large = tokio::spawn(live(nodes.file.clone(), 0, largest, durable.clone()));
    let usual = (1..=others).map(|number| {
        let life = live(nodes.file.clone(), number, USUAL, Options::memory(nodes.file.clone()));
        async { anyhow::Ok(tokio::spawn(life).await??.0) }
    });
    let at_once = (std::thread::available_parallelism()?.get() / 2).max(2);
    let mut outcomes: Vec<_> = stream::iter(usual).buffer_unordered(at_once).try_collect().await?;
    let (outcome, facts) = large.await??;

    let mut found = Findings::default();
    let mut opens_us = Vec::new();
    for round in 0..2 * OPENINGS {
        if round >= OPENINGS {
            evict(&home.path().join("cache/cache.db"))?;
            evict(&home.path().join("vault.db"))?;
        }
        let began = Instant::now();
        let device = Client::open(Options { online: false, ..durable.clone() }, |_| {})?;
        let root = device.local_status().await?.root;
        opens_us.push(began.elapsed().as_micros() as Micros);
        found.check("the largest account opens from its checkpoint", root == outcome.root);
        device.close().await;
    }
    // The first may have to wait for a disk that the nodes have just filled.
    found.time("largest_first_opens_ms", opens_us[0]);
    let (warm_us, cold_us) = opens_us.split_at_mut(OPENINGS);
    warm_us.sort_unstable();
    cold_us.sort_unstable();
    found.time("largest_median_opens_ms", warm_us[OPENINGS / 2]);
    found.time("largest_cold_median_opens_ms", cold_us[OPENINGS / 2]);
    found.time("largest_cold_slowest_opens_ms", cold_us[OPENINGS - 1]);
    for (name, share) in
        [("scratch_quarter_ms", 4), ("scratch_half_ms", 2), ("scratch_whole_ms", 1)]
    {
        // Decoded again, so that no signature's verdict is remembered.
        let fresh: Vec<Fact> =
            postcard::from_bytes(&postcard::to_stdvec(&facts[..facts.len() / share])?)?;
        let began = Instant::now();
        std::hint::black_box(from_scratch(outcome.account, fresh));
        found.time(name, began.elapsed().as_micros() as Micros);
    }
    outcomes.push(outcome);

    found.count("facts", outcomes.iter().map(|outcome| outcome.facts).sum());
    let stored_bytes: u64 = (0..NODES).map(|node| nodes.cluster.stored_bytes(node)).sum();
    found.count("nodes_stored_mib", (stored_bytes >> 20) as usize);
    found.count("facts_in_largest", facts.len());
    found.count("late_facts", outcomes.iter().map(|outcome| outcome.late).sum());
    for outcome in &outcomes {
        found.check("a late removal voids a folded grant", outcome.voided);
        found.check("every device matches a reduction from scratch", outcome.device_matches);
    }
    check_replicas(nodes, &outcomes, &mut found).await?;
    Ok(found)
}

/// Restarts the nodes, so that each opens its checkpoints, then parts them, so that each answers
/// from its own replicas.
async fn check_replicas(
    nodes: &mut Local,
    outcomes: &[Outcome],
    found: &mut Findings,
) -> Result<()> {
    nodes.cluster.stop_all()?;
    nodes.cluster.restart_all()?;
    nodes.cluster.wait_settled(Duration::from_secs(120))?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    nodes.cluster.cut(&[0], &[1, 2])?;
    nodes.cluster.cut(&[1], &[2])?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    for node in 0..NODES {
        for Outcome { account, recovery, root, .. } in outcomes {
            let welcome = Holder::sign_in(&nodes.file, node, *account, recovery).await?.welcome;
            found.check(
                "every replica matches a reduction from scratch",
                !welcome.current && welcome.root == *root,
            );
        }
    }
    Ok(())
}

/// Drops a file, which has been synced, from the system's page cache.
fn evict(path: &Path) -> Result<()> {
    Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?)
}

fn from_scratch(account: AccountId, facts: impl IntoIterator<Item = Fact>) -> Journal {
    let mut journal = Journal::new(account);
    journal.insert(&mut MemoryKv::new(), facts);
    journal
}

/// Grows one account to `size` facts.
async fn live(
    cluster: ClusterFile,
    number: usize,
    size: usize,
    options: Options,
) -> Result<(Outcome, Vec<Fact>)> {
    let device = Client::open(options, |_| {})?.with_timeout(Duration::from_secs(120));
    let made = device.sign_up(SignUp::new(format!("user{number}"), "lab")).await?;
    let (account, recovery) = (
        made.account,
        HolderKeys::recovery(&RecoverySecret::from_shares(&made.shares.join("\n"))?),
    );
    let holder = Holder::sign_in(&cluster, number, account, &recovery).await?;
    let keyring = Keyring::new(account, recovery.clone());
    let mut writer = Writer {
        holder,
        keyring,
        kv: MemoryKv::new(),
        journal: Journal::new(account),
        unsent: Vec::new(),
        fetched: 0,
        late: 0,
    };
    writer.sync().await?;
    let first_view = writer.journal.clone();

    writer.grow(size.saturating_sub(2 * GRANT_AGE + number % 64), &first_view).await?;
    let [thief, planted] = std::array::from_fn(|_| HolderKeys::generate(&mut rand::rng()));
    writer.write(None, None, Change::DeviceAdded(thief.enrol(account)))?;
    let before_grant = writer.journal.clone();
    writer.write(
        Some(&Keyring::new(account, thief.clone())),
        None,
        Change::DeviceAdded(planted.enrol(account)),
    )?;
    writer.grow(writer.journal.len() + GRANT_AGE, &before_grant).await?;
    let was_in_force = synced(&device).await.members.contains(&planted.id());

    // It arrives alone, so the account is unsettled until the real device rotates.
    writer.write(None, Some(&before_grant), Change::remove([thief.id()]))?;
    writer.submit().await?;
    synced(&device).await;
    writer.sync().await?;
    writer.grow(size, &first_view).await?;

    let status = synced(&device).await;
    let facts = writer.holder.facts(0).await?;
    let scratch = from_scratch(account, facts.iter().rev().cloned());
    device.close().await;
    let key_check = writer.keyring.key_check(&writer.kv, &scratch);
    let outcome = Outcome {
        account,
        recovery,
        facts: scratch.len(),
        late: writer.late,
        root: scratch.root(),
        voided: was_in_force && scratch.members() == [made.device],
        device_matches: (status.root, &status.members, status.key_check)
            == (scratch.root(), &scratch.members(), key_check),
    };
    Ok((outcome, facts))
}

/// The device's state, once it is current and settled.
async fn synced(device: &Client) -> Status {
    persist("following the journal", || async {
        let status = device.status().await?;
        ensure!(status.current && status.key_check.is_some(), "the device is behind, or unsettled");
        Ok(status)
    })
    .await
}

/// The recovery key, writing facts.
struct Writer {
    holder: Holder,
    keyring: Keyring,
    kv: MemoryKv,
    journal: Journal,
    unsent: Vec<FullFact>,
    fetched: u64,
    late: usize,
}

impl Writer {
    /// Signs `change`, as another holder if `by` is given, and on an old view if `view` is.
    fn write(
        &mut self,
        by: Option<&Keyring>,
        view: Option<&Journal>,
        change: Change,
    ) -> Result<()> {
        let author = by.unwrap_or(&self.keyring);
        let fact = author.author_alone(
            &self.kv,
            view.unwrap_or(&self.journal),
            change,
            &[],
            &mut rand::rng(),
        )?;
        self.keyring.accept(&mut self.kv, &mut self.journal, &fact);
        self.late += usize::from(view.is_some());
        self.unsent.push(fact);
        Ok(())
    }

    /// Rotates until the journal has `size` facts, now and then on the `old` view.
    async fn grow(&mut self, size: usize, old: &Journal) -> Result<()> {
        self.submit().await?;
        while self.journal.len() < size {
            if self.journal.len().is_multiple_of(LATE_EVERY) {
                self.write(None, Some(old), Change::EpochRotated)?;
            }
            self.write(None, None, Change::EpochRotated)?;
            if self.unsent.len() >= MAX_SUBMITTED_FACTS / 4 {
                self.submit().await?;
            }
        }
        self.submit().await
    }

    async fn submit(&mut self) -> Result<()> {
        let batch: Vec<_> = self.unsent.drain(..).map(|full| (full.fact, full.secrets)).collect();
        if !batch.is_empty() {
            ensure!(
                self.holder.ask(Request::Submit(batch)).await? == Answer::Done,
                "facts were missed"
            );
        }
        Ok(())
    }

    /// Takes in what others have written.
    async fn sync(&mut self) -> Result<()> {
        let mut facts = self.holder.facts(self.fetched).await?;
        self.fetched += facts.len() as u64;
        facts.retain(|fact| !self.journal.contains(fact.id()));
        let secrets = self.holder.secrets(&facts).await?;
        self.journal.insert(&mut self.kv, facts);
        self.keyring.learn(&mut self.kv, &self.journal, secrets);
        Ok(())
    }
}
