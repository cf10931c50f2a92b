//! `lanternpost-lab files`: times real devices that send files and fetch them.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use lanternpost_client::{
    ChatRef, Client, Content, Location, NewFile, Options, SendStatus, SignUp,
};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_wire::ClusterFile;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::nodes::read_cluster_file;

/// Times files from their sender to their reader, who checks every byte.
#[derive(Debug, clap::Args)]
pub struct FilesArgs {
    /// The size of each file
    #[arg(long, default_value_t = 200_000)]
    bytes: usize,
    /// How many files each sender sends
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// How many senders there are, each with a reader of its own
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    senders: u32,
    /// Files a second from all senders [default: each waits only for its last]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Uses a running cluster that allows open sign-up [default: three new nodes]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

/// The file that follows from `seed`.
pub(crate) fn contents(seed: u64, bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut contents);
    contents
}

impl FilesArgs {
    /// Prints the times to save and to fetch, and their sum.
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let (dir, mut own) = (tempfile::tempdir()?, None);
        let path = match &self.cluster {
            Some(path) => path.clone(),
            None => {
                let options = LocalOptions::new(std::env::current_exe()?, dir.path(), 3);
                own.insert(tokio::task::block_in_place(|| LocalCluster::start(options))?)
                    .cluster_file()
            }
        };
        let cluster = read_cluster_file(&path)?;
        let all = try_join_all((0..self.senders).map(|_| self.exchange(&cluster))).await?.concat();
        for (column, name) in ["saved", "fetched", "both"].into_iter().enumerate() {
            let mut times = Vec::from_iter(all.iter().map(|times| times[column]));
            times.sort_unstable();
            let [p50, p99, max] =
                [50, 99, 100].map(|at| times[(times.len() - 1) * at / 100].as_secs_f64() * 1e3);
            match json {
                true => println!(
                    "{}",
                    json!({"step": name, "p50_ms": p50, "p99_ms": p99, "max_ms": max})
                ),
                false => println!("{name:8} p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms"),
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    /// A save is timed from when it fell due.
    async fn exchange(&self, cluster: &ClusterFile) -> Result<Vec<[Duration; 3]>> {
        let ((sender, _), (reader, name)) = (sign_up(cluster).await?, sign_up(cluster).await?);
        let (chat, transfers) = (ChatRef::Name(name), sender.transfers());
        sender.send(chat.clone(), Content::Text("hello".into())).await?;
        let gap = self.rate.map(|rate| Duration::from_secs(self.senders.into()) / rate);
        let (first, mut times) =
            (Instant::now() + gap.unwrap_or_default().mul_f64(rand::random()), Vec::new());
        for nth in 0..self.count {
            let contents = contents(rand::random(), self.bytes);
            let file = NewFile::new("file", contents.clone(), Location::Keep)?;
            let due = gap.map_or_else(Instant::now, |gap| first + gap * nth);
            tokio::time::sleep_until(due.into()).await;
            let upload = transfers.encrypt(&chat, &file).await?;
            transfers.upload(&upload, &drop).await?;
            let sent = sender.send(chat.clone(), file.message(&upload.file)).await?;
            ensure!(sent.status == SendStatus::Saved, "a file ended as {sent:?}");
            let saved = due.elapsed();
            let (mut pieces, mut rest) =
                (reader.transfers().download(sent.chat, &upload.file, 0), Some(&contents[..]));
            while let Some(piece) = pieces.try_next().await? {
                rest = rest.and_then(|rest| rest.strip_prefix(&piece[..]));
            }
            ensure!(rest.is_some_and(<[u8]>::is_empty), "a file came back changed");
            times.push([saved, due.elapsed() - saved, due.elapsed()]);
        }
        Ok(times)
    }
}

async fn sign_up(cluster: &ClusterFile) -> Result<(Client, String)> {
    let client =
        Client::open(Options::memory(cluster.clone()), drop)?.with_timeout(Duration::from_secs(60));
    let name = format!("files{}", rand::random::<u64>());
    client.sign_up(SignUp::new(name.clone(), "first")).await?;
    Ok((client, name))
}
