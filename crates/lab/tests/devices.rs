//! The client library's Tokio handle, with real homes, sockets and node processes.

use std::path::Path;
use std::time::Duration;

use lanternpost_client::{ChangeStatus, Client, ClusterFile, Error, Options, Secret, SignUp};
use lanternpost_devcluster::{LocalCluster, LocalOptions};

fn start(dir: &Path) -> anyhow::Result<(LocalCluster, ClusterFile)> {
    let nodes =
        LocalCluster::start(LocalOptions::new(env!("CARGO_BIN_EXE_lanternpost-lab"), dir, 3))?;
    let file = ClusterFile::parse(&std::fs::read_to_string(nodes.cluster_file())?)?;
    Ok((nodes, file))
}

fn open(home: &Path, cluster: &ClusterFile) -> Client {
    let options = Options::home(home, Secret::from_bytes([1; 32])).cluster(cluster.clone());
    Client::open(options, drop).expect("the home opens")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_account_lives_through_links_removals_a_lost_cache_and_recovery() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut nodes, cluster) = start(&dir.path().join("cluster"))?;
    let open = |home: &str| open(&dir.path().join(home), &cluster);

    let laptop = open("laptop");
    let account = laptop.sign_up(SignUp::new("ada", "laptop")).await?;
    let phone = open("phone");
    let linking = phone.link("ada", "phone").await?;
    assert_eq!(laptop.approve(linking.code).await?, ChangeStatus::Done);
    assert_eq!(phone.joined().await?.account, account.account);

    nodes.kill(0)?;
    assert_eq!(phone.rotate().await?, ChangeStatus::Done);
    laptop.close().await;
    assert_eq!(laptop.status().await, Err(Error::Closed));
    std::fs::remove_dir_all(dir.path().join("laptop/cache"))?;
    let laptop = open("laptop");
    let (rebuilt, other) = (laptop.status().await?, phone.status().await?);
    assert_eq!((rebuilt.epoch, rebuilt.root, rebuilt.key_check), (2, other.root, other.key_check));

    assert_eq!(laptop.remove(vec![linking.device]).await?, ChangeStatus::Confirmed);
    assert!(phone.status().await?.removed);

    let recovered = open("new").recover(account.shares[1..].to_vec(), "new").await?;
    assert_eq!((recovered.account, recovered.status), (account.account, ChangeStatus::Confirmed));
    assert!(laptop.status().await?.removed);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_clusters_file_is_named_as_the_cause() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let (_nodes, right) = start(&dir.path().join("ours"))?;
    let (_, other) = start(&dir.path().join("theirs"))?;
    let client = open(&dir.path().join("home"), &ClusterFile { ca: other.ca, ..right.clone() });
    let refused = client.with_timeout(Duration::from_secs(3)).sign_up(SignUp::new("ada", "")).await;
    assert!(
        matches!(&refused, Err(Error::Refused(why)) if why.contains("cluster file")),
        "{refused:?}"
    );
    client.use_cluster(right).await?;
    client.sign_up(SignUp::new("ada", "")).await?;
    Ok(())
}
