//! How long a confirmed change takes: with no ledger, with one in a follower's folder, and with one in
//! a bucket. The three clusters run side by side and take turns, so that they meet the same load.
//!
//! `cargo bench -p lanternpost-devcluster --bench changes -- [URL REGION CREDENTIALS]`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost_admin::LedgerState;
use lanternpost_client::{ChangeStatus, ChatRef, Client, Options, Person, SignUp};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::ledger::Access;
use lanternpost_server::s3::{self, AccessKey};
use lanternpost_wire::ClusterFile;

const ROUNDS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(60);

type Times = BTreeMap<&'static str, Vec<Duration>>;

fn main() -> Result<()> {
    let (dir, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
    let start = |name: &'static str| {
        let program = env!("CARGO_BIN_EXE_lanternpost-node");
        let cluster = LocalCluster::start(LocalOptions::new(program, dir.path().join(name), 3))?;
        anyhow::Ok((name, cluster, Times::new()))
    };
    let mut all = vec![start("none")?, start("folder")?];
    all[1].1.follow(PATIENCE)?;
    if let [url, region, key] =
        &Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"))[..]
    {
        all.push(start("bucket")?);
        let access = Access::Bucket(s3::Access::at(url, region, AccessKey::read(key.as_ref())?)?);
        all[2].1.operator().keep_ledger_in(&access)?;
    }
    for (_, cluster, _) in &all[1..] {
        ensure!(cluster.operator().wait_for_ledger(PATIENCE)?.state == LedgerState::Whole);
    }
    for round in 0..ROUNDS {
        for (_, cluster, times) in &mut all {
            let file = ClusterFile::parse(&std::fs::read_to_string(cluster.cluster_file())?)?;
            runtime.block_on(make_changes(&file, round, times))?;
        }
    }
    for (ledger, _, times) in &mut all {
        for (change, times) in times {
            times.sort();
            let [p50, p90, p99] =
                [50, 90, 99].map(|it| times[(ROUNDS * it).div_ceil(100) - 1].as_millis());
            println!("{ledger:6} {change:14} p50 {p50:4} ms, p90 {p90:4} ms, p99 {p99:4} ms");
        }
    }
    Ok(())
}

async fn make_changes(file: &ClusterFile, round: usize, times: &mut Times) -> Result<()> {
    let open = || Client::open(Options::memory(file.clone()), drop);
    let (phone, tablet, guest) = (open()?, open()?, open()?);
    let (name, guests) = (format!("owner{round}"), vec![Person::Name(format!("guest{round}"))]);
    guest.sign_up(SignUp::new(format!("guest{round}"), "phone")).await?;
    let mut note = |change, began: Instant| times.entry(change).or_default().push(began.elapsed());

    let began = Instant::now();
    phone.sign_up(SignUp::new(&name, "phone")).await?;
    note("sign up", began);
    let linking = tablet.link(&name, "tablet").await?;
    let began = Instant::now();
    phone.approve(linking.code).await?;
    note("link", began);
    let began = Instant::now();
    let group = ChatRef::Id(phone.create_group("club", guests.clone()).await?);
    note("create group", began);
    let began = Instant::now();
    phone.remove_from_group(group, guests).await?;
    note("remove member", began);
    let began = Instant::now();
    ensure!(phone.remove(vec![linking.device]).await? == ChangeStatus::Confirmed);
    note("remove device", began);
    for device in [phone, tablet, guest] {
        device.close().await;
    }
    Ok(())
}
