//! Making an aged store. Real devices sign up and meet on a real cluster. The cluster then stops,
//! and the year's commands are applied straight to its state, with no network and no log.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_client::{ChatRef, Client, Options, Secrets, SendStatus, SignUp};
use lanternpost_devcluster::LocalCluster;
use lanternpost_identity::{Journal, MemoryKv};
use lanternpost_replica::{Disk, Preload, Preloading, Tuning};
use lanternpost_server::bytes_under;
use lanternpost_store::{Caller, Outcome, Placed, Query, Shard};
use lanternpost_wire::{Answer, ChatId, ClusterFile};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::writer::Conversation;
use super::year::{self, MEAN_MESSAGES, YEAR_MS, Year};
use super::{Aged, MANIFEST, PATIENCE, copy_folder, device, home, io_figure};
use crate::nodes::Local;
use crate::scenario::Findings;

/// Keys are written, and background work is done, after this many entries: about one full flush.
const ENTRIES_PER_SAVE: usize = 100_000;
const SET_UP_FLUSH_MS: u64 = 100;
const STOPS: usize = 5;

#[derive(clap::Args)]
pub(crate) struct MakeArgs {
    /// Where the cluster is kept. It takes about 350 bytes for each record and node.
    dir: PathBuf,
    /// How many entries each node holds.
    #[arg(long, default_value_t = 5_000_000)]
    records: u64,
    /// Gives each conversation only this share of its entries.
    #[arg(skip = 1.0)]
    share: f64,
    /// Writes many flushes' records side by side at once, where a node would regroup them step by step.
    #[arg(long)]
    quickly: bool,
    /// Three nodes, each with every shard, in place of one.
    #[arg(long)]
    three_nodes: bool,
    /// How many shards there are.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: u16,
    /// How many real devices can read their year.
    #[arg(long, default_value_t = 2)]
    readers: usize,
    /// How many conversations each of them has.
    #[arg(long, default_value_t = 8)]
    contacts: usize,
    /// Fixes the conversations' sizes and times.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A reader, and the devices that write to it.
type Circle = (Secrets, Vec<Secrets>);

impl MakeArgs {
    /// Three nodes, with a `share` of a year that has so many `records`.
    pub fn part_of_year(dir: PathBuf, records: u64, share: f64, shards: u16) -> Self {
        Self {
            dir,
            records,
            share,
            quickly: true,
            three_nodes: true,
            shards,
            readers: 2,
            contacts: 8,
            seed: 1,
        }
    }

    pub async fn run(self) -> Result<Findings> {
        let is_empty = fs::read_dir(&self.dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not empty", self.dir.display());
        let (began, nodes) = (Instant::now(), if self.three_nodes { 3 } else { 1 });
        let mut local = Local::start(&std::env::current_exe()?, Some(&self.dir), nodes, |it| {
            (it.shards, it.tuning.flush_every_ms) = (self.shards, SET_UP_FLUSH_MS);
        })?;
        let mut circles = Vec::new();
        for reader in 0..self.readers {
            circles.push(self.introduce(&local.file, reader).await?);
        }
        let folders: Vec<_> = local.cluster.nodes().iter().map(|node| node.data.clone()).collect();
        let mut store = stop_at_rest(&mut local.cluster, &folders).await?;
        for node in 0..nodes {
            local.cluster.configure(node, |settings| settings.tuning = Tuning::default())?;
        }

        let written = || io_figure(Path::new("/proc/self"), "wchar");
        let before = written()?;
        let readers = self.fill(&mut store, circles).await?;
        let written = written()? - before;
        drop(store);
        let state = folders[0].join("state");
        for data in &folders[1..] {
            for part in ["tree", "history"] {
                fs::remove_dir_all(data.join("state").join(part))?;
                copy_folder(&state.join(part), &data.join("state").join(part))?;
            }
        }
        fs::write(self.dir.join(MANIFEST), serde_json::to_string(&Aged { nodes, readers })?)?;

        let mut found = Findings::default();
        let each = |bytes: u64| bytes as f64 / self.records as f64;
        found.note("history_bytes_per_record", each(bytes_under(&state.join("history"))));
        found.note("tree_bytes_per_record", each(bytes_under(&state.join("tree"))));
        found.note("written_bytes_per_record", each(written));
        found.note("made_in_s", began.elapsed().as_secs_f64());
        Ok(found)
    }

    /// Signs up a reader and its contacts, and has each pair exchange a message.
    async fn introduce(&self, cluster: &ClusterFile, number: usize) -> Result<Circle> {
        let name = format!("reader{number}");
        let reader =
            sign_up(device(&home(&self.dir, number)).cluster(cluster.clone()), &name).await?;
        let mut contacts = Vec::new();
        for nth in 0..self.contacts {
            let own_name = format!("{name}contact{nth}");
            let contact = sign_up(Options::memory(cluster.clone()), &own_name).await?;
            for (from, to) in [(&contact, &name), (&reader, &own_name)] {
                let sent = from.send(ChatRef::Name(to.clone()), "hello".into()).await?;
                ensure!(sent.status == SendStatus::Saved, "a greeting ended as {:?}", sent.status);
            }
            contact.sync().await?;
            contacts.push(contact.secrets().await?);
            contact.close().await;
        }
        reader.sync().await?;
        let secrets = reader.secrets().await?;
        reader.close().await;
        Ok((secrets, contacts))
    }

    /// Plays the year, and says how many messages each reader's conversations got.
    async fn fill(
        &self,
        store: &mut Preload<Shard>,
        circles: Vec<Circle>,
    ) -> Result<Vec<Vec<(ChatId, u64)>>> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let (mut conversations, mut readers) = (Vec::new(), Vec::new());
        for (reader, contacts) in circles {
            let first = conversations.len();
            for contact in contacts {
                conversations.push(resume(&mut store.replicas, contact, &reader)?);
            }
            readers.push(Vec::from_iter(conversations[first..].iter().map(|it| it.chat)));
        }
        while (conversations.len() as f64) < self.records as f64 / MEAN_MESSAGES {
            conversations.push(Conversation::made_up(&mut store.replicas, &mut rng)?);
        }
        let weights: Vec<_> = conversations.iter().map(|_| year::weight(&mut rng)).collect();
        let scale = self.share * self.records as f64 / weights.iter().sum::<f64>();
        let start_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 - YEAR_MS;
        let year = |_| Year::new(ChaCha8Rng::from_rng(&mut rng), start_ms);
        let mut years: Vec<_> = (0..self.shards).map(year).collect();
        for (conversation, weight) in conversations.into_iter().zip(weights) {
            let shard = usize::from(conversation.chat.shard(self.shards));
            years[shard].add(conversation, (weight * scale).ceil() as u64);
        }
        let mut done = 0;
        for round in 1.. {
            let shards = years.par_iter_mut().zip(&mut store.replicas);
            let most =
                ENTRIES_PER_SAVE * if self.quickly { 20 } else { 1 } / usize::from(self.shards);
            let played = shards
                .map(|(year, replica)| year.play(replica, most, !self.quickly))
                .sum::<Result<usize>>()?;
            store.save()?;
            // So that Ctrl-C is heard.
            tokio::task::yield_now().await;
            done += played;
            if played == 0 {
                break;
            } else if round % 50 == 0 {
                tracing::info!("{done} of {} records", self.records);
            }
        }
        let all = || years.iter().flat_map(|year| &year.conversations);
        let count =
            |chat| (chat, all().filter(|it| it.0.chat == chat).map(|it| it.0.messages).sum());
        Ok(readers.into_iter().map(|chats| chats.into_iter().map(count).collect()).collect())
    }
}

/// The year must start from state that every node has flushed. Shards tidy up by themselves at times,
/// and the nodes are started again if they were stopped amid that.
async fn stop_at_rest(cluster: &mut LocalCluster, folders: &[PathBuf]) -> Result<Preload<Shard>> {
    let open = |data: &PathBuf| Preload::open(Disk::open(data)?, &Default::default());
    for _ in 0..STOPS {
        cluster.restart_all()?;
        cluster.wait_ready(PATIENCE)?;
        cluster.wait_settled(PATIENCE)?;
        tokio::time::sleep(Duration::from_millis(30 * SET_UP_FLUSH_MS)).await;
        cluster.kill_together(&Vec::from_iter(0..folders.len()))?;
        let mut stores = folders.iter().map(open).collect::<Result<Vec<Preload<Shard>>, _>>()?;
        if stores.iter().all(|it| it.positions() == stores[0].positions()) {
            return Ok(stores.swap_remove(0));
        }
    }
    bail!("the nodes do not come to rest")
}

async fn sign_up(options: Options, name: &str) -> Result<Client> {
    let client = Client::open(options, |_| ())?.with_timeout(PATIENCE);
    client.sign_up(SignUp::new(name, "first")).await?;
    Ok(client)
}

/// Takes over `writer`'s side of its conversation with `reader`.
fn resume(
    replicas: &mut [Preloading<Shard>],
    writer: Secrets,
    reader: &Secrets,
) -> Result<Conversation> {
    let mut ask = |query: Query| {
        let replica = &mut replicas[usize::from(query.shard(replicas.len() as u16))];
        anyhow::Ok(replica.read(|shard, kv| shard.query(&query, kv)).finish()??)
    };
    let (account, device) = (writer.account, writer.device);
    let (chat, caller) = (ChatId::direct(&account, &reader.account), Caller { account, device });
    let (Outcome::Session(session), Outcome::Facts(page), Outcome::Answer(Answer::Chat(state))) = (
        ask(Query::SignIn { account, key: device.key(), is_check: None })?,
        ask(Query::Facts { account, after: 0, own: true })?,
        ask(Query::Open { asker: Default::default(), chat, caller })?,
    ) else {
        bail!("the store gave an answer of the wrong kind");
    };
    let mut journal = Journal::new(account);
    let facts = page.facts.iter().map(|(_, fact)| postcard::from_bytes(fact));
    journal.insert(&mut MemoryKv::new(), facts.collect::<Result<Vec<_>, _>>()?);
    let root = journal.root_at(writer.epochs[0].0).context("the epoch is not in the journal")?;
    Conversation::real(&state, (writer, session.index, root), reader)
}
