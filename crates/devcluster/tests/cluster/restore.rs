//! What a backup must keep whole across shards, and what removals mean after a restore.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use lanternpost_client::{
    ChangeStatus, ChatId, ChatRef, Client, DeviceId, Options, Person, SendStatus, SignUp,
};
use lanternpost_wire::ClusterFile;

use crate::commands::{Running, Shell};
use crate::world::{Cluster, PATIENCE, read_cluster_file, wait_until};

/// Enough that every node leads the shard of some.
const GROUPS: usize = 24;

fn device(cluster: &ClusterFile) -> Client {
    Client::open(Options::memory(cluster.clone()), |_| ()).unwrap().with_timeout(PATIENCE)
}

async fn link(cluster: &ClusterFile, name: &str, signers: &[&Client]) -> (Client, DeviceId) {
    let new = device(cluster);
    let linking = new.link(name, "another").await.unwrap();
    if let ChangeStatus::Pending(proposal) = signers[0].approve(linking.code).await.unwrap() {
        signers[1].sign(proposal).await.unwrap();
    }
    new.joined().await.unwrap();
    new.sync().await.unwrap();
    (new, linking.device)
}

async fn say(who: &Client, chat: ChatId, text: &str) {
    let sent = who.send(ChatRef::Id(chat), text.into()).await.unwrap();
    assert_eq!(sent.status, SendStatus::Saved, "{text}");
}

async fn texts(who: &Client, chat: ChatId) -> Vec<String> {
    let history = who.history(ChatRef::Id(chat), 0, usize::MAX).await.unwrap();
    history.iter().map(|message| message.content.text().unwrap_or("?").to_owned()).collect()
}

fn order(shell: &Shell, cluster: &Cluster, line: &str) {
    shell.run(&format!("cluster --operator {}/operator {line}", cluster.dir().display()));
}

/// Loses the cluster, and founds it again on the same addresses from the backup `kept`.
fn restore(shell: &Shell, cluster: &mut Cluster) -> Vec<Running> {
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let sites: Vec<_> =
        cluster.nodes().iter().map(|it| format!("{}={}", it.name, it.addr)).collect();
    order(shell, cluster, &format!("restore kept {}", sites.join(" ")));
    let start = |name: &str| {
        let token = format!("{}/operator/{name}.token", cluster.dir().display());
        shell.run(&format!("node join {token} --dir {name} --no-run --backup kept"));
        shell.start_without_http(name)
    };
    let nodes = cluster.nodes().iter().map(|node| start(&node.name)).collect();
    order(shell, cluster, "wait --within 60");
    nodes
}

#[test]
fn a_backup_is_one_cut_and_removals_hold_on_both_sides_of_a_restore() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    let file = read_cluster_file(&cluster.cluster_file());
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.unwrap();
    let (ada, bob, author, (early, early_id), (late, late_id), groups) = runtime.block_on(async {
        let [ada, bob] = [(); 2].map(|()| device(&file));
        ada.sign_up(SignUp::new("ada", "first")).await.unwrap();
        bob.sign_up(SignUp::new("bob", "first")).await.unwrap();
        let (author, _) = link(&file, "ada", &[&ada]).await;
        let early = link(&file, "ada", &[&ada, &author]).await;
        let late = link(&file, "ada", &[&ada, &author]).await;
        let mut groups = Vec::new();
        for number in 0..GROUPS {
            let people = vec![Person::Name("ada".into())];
            groups.push(bob.create_group(format!("group {number}"), people).await.unwrap());
        }
        late.0.sync().await.unwrap();
        for chat in &groups {
            say(&late.0, *chat, "hello").await;
        }
        (ada, bob, author, early, late, groups)
    });

    // It sleeps until its signature is needed, so it has nothing to give back.
    let (seconder, _) = runtime.block_on(link(&file, "ada", &[&ada, &author]));
    seconder.set_online(false);

    // Each number is saved before the next is sent to another shard, while epochs are published.
    let (stop, counted) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let counting = (bob.clone(), groups.clone(), stop.clone(), counted.clone());
    let counting = runtime.spawn(async move {
        let (bob, groups, stop, counted) = counting;
        for number in (0..).take_while(|_| !stop.load(Relaxed)) {
            say(&bob, groups[number % GROUPS], &number.to_string()).await;
            counted.store(number + 1, Relaxed);
        }
    });
    let rotating = (author.clone(), stop.clone());
    let rotating = runtime.spawn(async move {
        while !rotating.1.load(Relaxed) {
            rotating.0.rotate().await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    });
    wait_until("the count is under way", || counted.load(Relaxed) > 2 * GROUPS);
    let before = counted.load(Relaxed);
    order(&shell, &cluster, "backup kept");
    let after = counted.load(Relaxed);
    wait_until("the count has gone on", || counted.load(Relaxed) > after + GROUPS);
    stop.store(true, Relaxed);
    runtime.block_on(async {
        counting.await.unwrap();
        rotating.await.unwrap();
        assert_eq!(author.remove(vec![early_id]).await.unwrap(), ChangeStatus::Confirmed);
        say(&bob, groups[0], "lost").await;
        ada.sync().await.unwrap();
        author.set_online(false);
    });
    [&early, &late].into_iter().for_each(|stolen| stolen.set_online(false));

    let _nodes = restore(&shell, &mut cluster);
    runtime.block_on(async {
        // Bob holds the first removal, so he can send only once the cluster has it back.
        for chat in &groups {
            say(&bob, *chat, "back").await;
        }
        let old_keys = bob.secrets().await.unwrap().channel_keys.len();
        // So soon after a restore, a removal needs a second signature.
        let ChangeStatus::Pending(proposal) = ada.remove(vec![late_id]).await.unwrap() else {
            panic!("a lone removal did not wait");
        };
        seconder.set_online(true);
        seconder.sign(proposal).await.unwrap();
        assert_eq!(ada.remove(vec![late_id]).await.unwrap(), ChangeStatus::Confirmed);
        for chat in &groups {
            say(&bob, *chat, "last").await;
        }
        let keys = bob.secrets().await.unwrap().channel_keys.len();
        assert!(keys >= old_keys + GROUPS, "some group kept the key that the device knows");
        for stolen in [&early, &late] {
            stolen.set_online(true);
            assert!(stolen.status().await.unwrap().removed);
        }

        let (reader, _) = link(&file, "bob", &[&bob]).await;
        // The quarantine waits for every member.
        author.set_online(true);
        author.sync().await.unwrap();
        ada.sync().await.unwrap();
        let mut numbers: Vec<usize> = Vec::new();
        for chat in &groups {
            let stored = texts(&reader, *chat).await;
            assert_eq!((&*stored[0], &*stored[stored.len() - 1]), ("hello", "last"));
            assert!(!stored.iter().any(|text| text == "lost" || text == "?"), "{stored:?}");
            assert_eq!(texts(&ada, *chat).await.pop().unwrap(), "last");
            numbers.extend(stored.iter().filter_map(|text| text.parse::<usize>().ok()));
        }
        numbers.sort_unstable();
        assert!(numbers.iter().copied().eq(0..numbers.len()), "not one cut: {numbers:?}");
        assert!((before..=after + 1).contains(&numbers.len()));
    });
}
