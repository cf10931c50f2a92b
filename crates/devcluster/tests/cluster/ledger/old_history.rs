//! Old history in a real bucket, and in a follower's folder.

mod bucket {
    use std::path::{Path, PathBuf};

    use lanternpost_admin::{ClusterStatus, OldHistoryState};
    use lanternpost_backup::Op;
    use lanternpost_server::ledger::Store;
    use lanternpost_server::token::InvitationKey;

    use super::super::cut_power;
    use crate::commands::Shell;
    use crate::s3_server::S3Server;
    use crate::world::{Cluster, PATIENCE, People};

    fn lost(status: &ClusterStatus) -> usize {
        status.bucket_backup.as_ref().map_or(0, |it| it.lost_objects)
    }

    /// A file of old history in a backup's folder, and its name in a bucket.
    fn an_object_in(dir: &Path) -> (PathBuf, String) {
        let mut files = walkdir::WalkDir::new(dir.join("backup/old")).into_iter().flatten();
        let file = files.find(|it| it.file_type().is_file()).unwrap().into_path();
        let name = file.strip_prefix(dir).unwrap().to_str().unwrap().into();
        (file, name)
    }

    /// Empties one object, and has the nodes begin their scrubs anew.
    fn lose_an_object(cluster: &mut Cluster, server: &S3Server, name: &str) {
        let key = InvitationKey::load(&cluster.dir().join("operator")).unwrap();
        let store = Store::in_bucket(&server.access(), &key.0).unwrap();
        let put = Op::Put { name: name.into(), bytes: Default::default() };
        tokio::runtime::Runtime::new().unwrap().block_on(store.run(put)).unwrap();
        cluster.stop_all().unwrap();
        cluster.restart_all().unwrap();
    }

    fn way_to(it: &S3Server) -> String {
        format!("{} --region here --credentials {}", it.access().url(), it.s3.credentials.display())
    }

    #[test]
    #[ignore = "it needs the programs `garage` and `minio`, which .ci/run installs"]
    fn old_history_is_read_mended_and_never_left_behind_once_its_bucket_is_retired() {
        let mut cluster =
            Cluster::with(1, |it| (it.replicas, it.shards, it.tuning.flush_every_ms) = (1, 2, 200));
        let (shell, [mut server, other]) = (Shell::new(), [S3Server::garage(), S3Server::minio()]);
        let operator = format!("cluster --operator {}/operator", cluster.dir().display());
        let (url, copy) = (server.access().url(), shell.path("copy"));
        let mut people = People::sign_up(&cluster.cluster_file(), 3);
        people.start(2_000, std::time::Duration::ZERO);
        people.wait_for_saves(100);
        people.stop();
        shell.run(&format!("{operator} history {} --durable --unsafe-keep-ms 1", way_to(&server)));
        cluster.wait_for_status("it has left the disks", |status| {
            status.old_history.iter().any(|it| it.moved_bytes > 100_000 && it.waiting_bytes == 0)
        });
        shell.run(&format!("{operator} retire-backup {url}"));
        shell.run(&format!("{operator} backup {}", copy.display()));
        shell.fails(&format!("{operator} backup {} --follow", way_to(&other)), "cluster history");

        // No scrub runs, and no one has read it.
        lose_an_object(&mut cluster, &server, &an_object_in(&copy).1);
        cluster.wait_ready(PATIENCE).unwrap();
        assert!(shell.run(&format!("{operator} mend {}", copy.display())).starts_with("1 "));

        // With no ledger, the token has no key.
        cut_power(&mut cluster);
        cluster.restore_from(&copy).unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        shell.run(&format!("{operator} wait"));
        assert!(people.stored(&cluster.cluster_file(), 0).starts_with(&people.saved(0)));

        server.kill();
        shell.fails(&format!("{operator} history {}", way_to(&other)), "copy-backup");
        assert!(cluster.status().unwrap().bucket_backup.is_none());
    }

    #[test]
    #[ignore = "it needs the programs `garage` and `minio`, which .ci/run installs"]
    fn a_follower_copies_old_history_and_puts_back_what_the_bucket_loses() {
        let mut cluster = Cluster::with(3, |it| (it.shards, it.tuning.flush_every_ms) = (2, 200));
        let (shell, [server, other]) = (Shell::new(), [S3Server::garage(), S3Server::minio()]);
        let operator = format!("cluster --operator {}/operator", cluster.dir().display());
        let mut people = People::sign_up(&cluster.cluster_file(), 3);
        people.start(2_000, std::time::Duration::ZERO);
        people.wait_for_saves(100);
        people.stop();
        shell.run(&format!("{operator} history {} --unsafe-keep-ms 500", way_to(&server)));
        cluster.wait_for_status("history waits for another store", |status| {
            status.old_history.as_ref().is_some_and(|it| it.state == OldHistoryState::NotCopied)
        });
        cluster.follow(PATIENCE).unwrap();
        cluster.wait_for_status("it has left the disks", |status| {
            status.old_history.iter().any(|it| it.moved_bytes > 100_000 && it.waiting_bytes == 0)
        });
        cluster.kill_follower().unwrap();
        let (folder, copy) = (cluster.backup_dir(), shell.path("copy"));
        shell.run(&format!("{operator} backup {}", folder.display()));
        shell.run(&format!("{operator} copy-backup {} {}", folder.display(), copy.display()));
        let (file, name) = &an_object_in(&copy);

        lose_an_object(&mut cluster, &server, name);
        let status = cluster.wait_for_status("the scrub finds it", |it| lost(it) == 1);
        assert!(status.to_string().contains("cluster mend"), "{status}");
        shell.run(&format!("{operator} mend {}", copy.display()));
        assert_eq!(lost(&cluster.status().unwrap()), 0);
        lose_an_object(&mut cluster, &server, name);
        cluster.wait_for_status("the scrub finds it again", |it| lost(it) == 1);
        cluster.follow(PATIENCE).unwrap();
        cluster.wait_for_status("the follower puts it back", |it| lost(it) == 0);
        shell.run(&format!("{operator} verify {}", server.access().url()));
        let own = folder.join(file.strip_prefix(&copy).unwrap());
        std::fs::write(&own, "damaged").unwrap();
        crate::world::wait_until("the follower mends its own copy", || {
            std::fs::read(&own).ok() == std::fs::read(file).ok()
        });

        shell.run(&format!("{operator} copy-backup {} {}", copy.display(), way_to(&other)));
        std::fs::remove_file(file).unwrap();
        shell.fails(&format!("cluster verify {}", copy.display()), "lacks old history");
        shell.run(&format!("{operator} verify {}", other.access().url()));
        cut_power(&mut cluster);
        // The first bucket has applied further commands since the copy was made, though no message.
        cluster.restore_giving_up(other.access().url().as_ref(), true).unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        cluster.wait_for_status("history is read from the other bucket", |status| {
            status.old_history.iter().any(|it| it.place == other.access().url())
        });
        assert!(people.stored(&cluster.cluster_file(), 0).starts_with(&people.saved(0)));
    }
}
