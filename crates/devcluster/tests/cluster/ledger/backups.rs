//! Backups in real buckets: written by the nodes, checked, copied and restored.

mod bucket {
    use std::collections::BTreeSet;
    use std::path::Path;
    use std::time::Duration;

    use lanternpost_admin::{BackupState, LedgerState, OldHistoryState};
    use lanternpost_backup::Op;
    use lanternpost_server::{ledger::Store, token::InvitationKey};

    use super::super::churn::Churn;
    use super::super::{cut_power, let_backups_part, wait_for};
    use crate::commands::Shell;
    use crate::files::flip_a_bit;
    use crate::s3_server::S3Server;
    use crate::uploader::Uploader;
    use crate::world::{Cluster, PATIENCE, People, wait_until};

    fn command(cluster: &Cluster, line: &str) -> String {
        format!("cluster --operator {}/operator {line}", cluster.dir().display())
    }

    /// The bucket's URL, and the options that give its key.
    fn way_to(server: &S3Server) -> (String, String) {
        let key = format!("--region here --credentials {}", server.s3.credentials.display());
        (server.access().url(), key)
    }

    fn await_backup(cluster: &Cluster, state: BackupState) {
        cluster.wait_for_status(&format!("the bucket's backup is {state:?}"), |status| {
            status.bucket_backup.as_ref().is_some_and(|it| it.state == state)
        });
    }

    fn restore(cluster: &mut Cluster, from: &Path) -> usize {
        let new = cluster.restore_from(from).unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        new[0]
    }

    fn nodes_back_up_and_are_restored(mut server: S3Server) {
        let (mut cluster, shell, (url, key)) = (Cluster::new(3), Shell::new(), way_to(&server));
        let mut uploader = Uploader::sign_up(&cluster);
        uploader.send(&cluster, 0).unwrap();
        shell.fails(&command(&cluster, &format!("backup {url} --follow")), "--credentials");
        let said = shell.run(&command(&cluster, &format!("backup {url} --follow {key}")));
        assert!(said.contains("by themselves"), "{said}");
        uploader.send(&cluster, 1).unwrap();
        shell.run(&command(&cluster, &format!("backup {url}")));
        let churn = Churn::start(&cluster);
        churn.wait_for(3);
        assert!(shell.run(&command(&cluster, &format!("verify {url}"))).contains("is whole"));
        churn.wait_for(3);
        cut_power(&mut cluster);
        let witnesses = churn.stop();

        let node = restore(&mut cluster, Path::new(&url));
        witnesses.check();
        uploader.check(&cluster, node).unwrap();
        wait_for(&cluster, LedgerState::Whole);
        uploader.send(&cluster, node).unwrap();
        shell.run(&command(&cluster, &format!("backup {url}")));
        let copy = shell.path("copy");
        shell.run(&command(&cluster, &format!("copy-backup {url} {}", copy.display())));

        server.kill();
        uploader.say(&cluster, node, None);
        await_backup(&cluster, BackupState::Stopped);
        // The cause is that of the latest request, which the server's death may have cut short.
        cluster.wait_for_status("the status names the cause", |status| {
            ["has stopped", "refused"].iter().all(|words| status.to_string().contains(words))
        });
        server.start();
        await_backup(&cluster, BackupState::Following);

        let_backups_part();
        uploader.say(&cluster, node, None);
        shell.run(&command(&cluster, &format!("backup {url}")));
        let old = cut_power(&mut cluster);
        // The bucket has messages that the copy lacks.
        let sites =
            Vec::from_iter(old.iter().map(|it| format!("new{it}={}", cluster.nodes()[*it].addr)));
        let plain = format!("restore {} {}", copy.display(), sites.join(" "));
        shell.fails(&command(&cluster, &plain), "is later than this one");
        let node = cluster.restore_giving_up(&copy, true).unwrap()[0];
        cluster.wait_ready(PATIENCE).unwrap();
        uploader.check(&cluster, node).unwrap();
        let verify = format!("cluster verify {}", copy.display());
        shell.run(&verify);
        let mut files = walkdir::WalkDir::new(copy.join("backup/history")).into_iter().flatten();
        flip_a_bit(files.find(|it| it.file_type().is_file()).unwrap().path());
        shell.fails(&verify, "is missing or damaged");
    }

    #[test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    fn nodes_back_up_to_garage_and_are_restored_from_there() {
        nodes_back_up_and_are_restored(S3Server::garage());
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn nodes_back_up_to_minio_and_are_restored_from_there() {
        nodes_back_up_and_are_restored(S3Server::minio());
    }

    fn a_trimmed_backup_is_restored(server: S3Server) {
        let (mut cluster, shell, (url, key)) = (Cluster::new(3), Shell::new(), way_to(&server));
        for node in 0..3 {
            cluster.hurry_bucket(node).unwrap();
            cluster.kill(node).unwrap();
        }
        cluster.restart_all().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        let mut uploader = Uploader::sign_up(&cluster);
        uploader.send(&cluster, 0).unwrap();
        shell.run(&command(&cluster, &format!("backup {url} --follow {key}")));
        let churn = Churn::start(&cluster);
        let cluster_key = InvitationKey::load(&cluster.dir().join("operator")).unwrap();
        let store = Store::in_bucket(&server.access(), &cluster_key.0).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for kind in ["packs", "rows", "bases"] {
            let (folder, mut seen) = (format!("backup/{kind}/"), BTreeSet::new());
            wait_until(&format!("some of the {kind} have been deleted"), || {
                uploader.say(&cluster, 0, None);
                let list = Op::list(&folder, "");
                let listed = runtime.block_on(store.run(list)).unwrap();
                let names = Vec::from_iter(listed.names().unwrap().map(String::from));
                seen.extend(names.iter().cloned());
                seen.len() > names.len()
            });
        }
        shell.run(&command(&cluster, &format!("backup {url}")));
        cut_power(&mut cluster);
        let witnesses = churn.stop();

        assert!(shell.run(&command(&cluster, &format!("verify {url}"))).contains("is whole"));
        let node = restore(&mut cluster, Path::new(&url));
        witnesses.check();
        uploader.check(&cluster, node).unwrap();
        // It is taken only if the log ends with the last message before the loss.
        wait_for(&cluster, LedgerState::Whole);
        uploader.say(&cluster, node, None);
    }

    #[test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    fn a_backup_that_was_trimmed_on_garage_is_restored() {
        a_trimmed_backup_is_restored(S3Server::garage());
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_backup_that_was_trimmed_on_minio_is_restored() {
        a_trimmed_backup_is_restored(S3Server::minio());
    }

    fn old_history_moves_and_is_read(mut server: S3Server, other: S3Server) {
        const MOVED_BYTES: u64 = 6 << 20;
        let mut cluster = Cluster::with(3, |it| it.tuning.flush_every_ms = 200);
        let (shell, (url, key), file) = (Shell::new(), way_to(&server), cluster.cluster_file());
        let mut people = People::sign_up(&file, 3);
        people.start(30_000, Duration::ZERO);
        people.wait_for_saves(100);
        people.stop();
        let history_bytes = |cluster: &Cluster, node: usize| {
            let data = &cluster.nodes()[node].data;
            let files = walkdir::WalkDir::new(data).into_iter().flatten();
            let depth = data.iter().count();
            let own = files.filter(|it| it.path().iter().skip(depth).any(|part| part == "history"));
            own.flat_map(|it| it.metadata())
                .filter(|it| it.is_file())
                .map(|it| it.len())
                .sum::<u64>()
        };
        let await_state = |cluster: &Cluster, state, moved_bytes| {
            cluster.wait_for_status(&format!("old history is {state:?}"), |status| {
                let mut all = status.old_history.iter().filter(|it| it.unknown_shards == 0);
                all.any(|it| it.state == state && it.moved_bytes >= moved_bytes)
            })
        };

        shell.run(&command(&cluster, &format!("history {url} {key} --unsafe-keep-ms 200")));
        let status = await_state(&cluster, OldHistoryState::NotCopied, 0);
        assert!(status.to_string().contains("0 MiB have left the disks"), "{status}");
        shell.run(&command(&cluster, &format!("history {url} --durable --unsafe-keep-ms 200")));
        await_state(&cluster, OldHistoryState::Moving, MOVED_BYTES);
        wait_until("the disks have let go", || {
            (0..3).all(|node| history_bytes(&cluster, node) < MOVED_BYTES / 2)
        });

        server.kill();
        cluster.wipe(1).unwrap();
        cluster.revive(1);
        people.all_send();
        server.start();
        assert_eq!(people.stored(&file, 0), people.saved(0));

        let (elsewhere, key) = way_to(&other);
        shell.fails(&command(&cluster, &format!("ledger {elsewhere} {key}")), "cluster history");
        shell.run(&command(&cluster, &format!("history {elsewhere} {key} --durable")));
        server.kill();
        assert!(shell.run(&command(&cluster, &format!("verify {elsewhere}"))).contains("is whole"));
        cut_power(&mut cluster);
        let node = restore(&mut cluster, Path::new(&elsewhere));
        assert!(history_bytes(&cluster, node) < MOVED_BYTES / 2);
        people.check(&cluster.cluster_file());
    }

    #[test]
    #[ignore = "it needs the programs `garage` and `minio`, which .ci/run installs"]
    fn old_history_moves_to_garage_and_on_to_minio() {
        old_history_moves_and_is_read(S3Server::garage(), S3Server::minio());
    }

    #[test]
    #[ignore = "it needs the programs `garage` and `minio`, which .ci/run installs"]
    fn old_history_moves_to_minio_and_on_to_garage() {
        old_history_moves_and_is_read(S3Server::minio(), S3Server::garage());
    }

    #[test]
    #[ignore = "it needs the programs `garage` and `minio`, which .ci/run installs"]
    fn a_single_backup_and_a_followers_folder_go_to_a_bucket_and_on_to_another() {
        let (mut cluster, shell) = (Cluster::with(1, |it| it.replicas = 1), Shell::new());
        let servers = [S3Server::minio(), S3Server::garage()];
        let [(first, key), (second, other_key)] = servers.each_ref().map(way_to);
        let mut uploader = Uploader::sign_up(&cluster);
        uploader.send(&cluster, 0).unwrap();
        shell.fails(&command(&cluster, &format!("verify {first} {key}")), "no finished backup");
        shell.run(&command(&cluster, &format!("backup {first}")));
        assert!(cluster.status().unwrap().bucket_backup.is_none());

        cluster.follow(PATIENCE).unwrap();
        uploader.send(&cluster, 0).unwrap();
        cluster.kill_follower().unwrap();
        let dir = cluster.backup_dir();
        cluster.operator().back_up(&dir, &mut |_| Ok(())).unwrap();
        shell.run(&command(&cluster, &format!("copy-backup {} {first}", dir.display())));
        shell.run(&command(&cluster, &format!("copy-backup {first} {second} {other_key}")));
        cut_power(&mut cluster);
        let node = restore(&mut cluster, Path::new(&second));
        uploader.check(&cluster, node).unwrap();
    }
}
