//! A backup is taken under load, the cluster is lost, and a smaller one starts from the backup.

use std::fs;

use lanternpost_client::MessageId;

use crate::commands::Shell;
use crate::world::{Cluster, People};

#[test]
fn a_restored_cluster_has_all_that_was_saved_before_the_backup() {
    let mut cluster = Cluster::new(4);
    let shell = Shell::new();
    let operator = cluster.dir().join("operator");
    let command = |line: &str| format!("cluster --operator {} {line}", operator.display());
    let mut people = People::sign_up(&cluster.cluster_file(), 6);
    let saved = |people: &People| -> Vec<Vec<MessageId>> {
        (0..6).map(|person| people.saved(person)).collect()
    };
    people.start_chatting();
    people.wait_for_saves(100);
    cluster.kill(3).unwrap();
    let before = saved(&people);
    shell.run(&command("backup kept"));
    shell.fails(&command("backup kept"), "not empty");
    people.wait_for_saves(20);
    people.stop();
    people.assert_no_send_failed();
    let after = saved(&people);

    let sites: Vec<String> =
        cluster.nodes()[..3].iter().map(|node| format!("{}={}", node.name, node.addr)).collect();
    let restore = command(&format!("restore kept {}", sites.join(" ")));
    shell.fails(&restore, "first stop n1, n2, n3");
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let shard = shell.path("kept/shard-5");
    let whole = fs::read(&shard).unwrap();
    fs::write(&shard, &whole[1..]).unwrap();
    shell.fails(&restore, "shard-5 is damaged");
    fs::write(&shard, whole).unwrap();
    shell.run(&restore);
    let _nodes = ["n1", "n2", "n3"].map(|name| {
        let join = format!("node join {}/{name}.token --dir {name} --no-run", operator.display());
        shell.fails(&join, "--backup");
        shell.run(&format!("{join} --backup kept"));
        shell.start_without_http(name)
    });
    shell.run(&command("wait --within 60"));

    // The devices have seen more than the cluster now holds. They carry on from where it stands.
    people.all_send();
    for (person, now) in saved(&people).iter().enumerate() {
        let mut stored = people.stored(&operator.join("cluster.json"), person);
        assert_eq!(stored.pop().as_ref(), now.last());
        assert!(stored.starts_with(&before[person]) && after[person].starts_with(&stored));
        people.wait_until_shown(person, now[now.len() - 1]);
    }
}
