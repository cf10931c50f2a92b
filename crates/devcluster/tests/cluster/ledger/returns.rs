//! What comes back during or after a recovery, and must not undo it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lanternpost_admin::{BackupState, ClusterStatus};
use lanternpost_client::{ChatRef, Client, Person, SendStatus, SignUp};

use super::{A_WHILE, Ada, cut_power, device, link_sleeper, runtime};
use crate::world::{Cluster, PATIENCE, read_cluster_file, wait_until};

fn status_without(cluster: &Cluster, gone: usize) -> ClusterStatus {
    cluster.wait_for_status("no node hears those that are gone", |status| {
        status.unavailable > 0
            && status.evidence().concat().matches("out of reach;").count() == gone
    })
}

/// The disk that is trusted has missed the closing, and the account's devices keep trying throughout.
fn keep_a_closed_account_out(has_ledger: bool) {
    let mut cluster = Cluster::with(3, |it| it.has_ledger = has_ledger);
    let (runtime, file) = (runtime(), read_cluster_file(&cluster.cluster_file()));
    let (ada, bob, closed, tablet, chat) = runtime.block_on(async {
        let [ada, bob, closed] = [(); 3].map(|()| device(&file));
        for (who, name) in [(&ada, "ada"), (&bob, "bob"), (&closed, "dee")] {
            who.sign_up(SignUp::new(name, "phone")).await.unwrap();
        }
        let (tablet, _) = link_sleeper(&file, "dee", &closed).await.unwrap();
        tablet.set_online(true);
        let people = ["bob", "dee"].map(|it| Person::Name(it.into())).into();
        let chat = ChatRef::Id(ada.create_group("staff", people).await.unwrap());
        for who in [&ada, &bob, &closed, &tablet] {
            who.sync().await.unwrap();
            who.send(chat.clone(), "hello".into()).await.unwrap();
        }
        (ada, bob, closed, tablet, chat)
    });
    cluster.kill(2).unwrap();
    wait_until("it is closed", || cluster.operator().close_account("dee").is_ok());
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.restart(2).unwrap();
    let status = status_without(&cluster, 2);

    let saves = |who: &Client, text: &str, within| {
        let sent = runtime.block_on(who.with_timeout(within).send(chat.clone(), text.into()));
        sent.is_ok_and(|it| it.status == SendStatus::Saved)
    };
    let (is_over, moment) = (AtomicBool::new(false), Duration::from_millis(100));
    let keep_on = |step: &dyn Fn()| {
        while !is_over.load(Relaxed) {
            step();
            std::thread::sleep(moment / 10);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| keep_on(&|| assert!(!saves(&closed, "intruder", moment))));
        scope.spawn(|| keep_on(&|| _ = saves(&bob, "secret", moment)));
        scope.spawn(|| keep_on(&|| _ = runtime.block_on(tablet.with_timeout(moment).sync())));
        let trusted = cluster.operator().trust_disks(&status);
        is_over.store(true, Relaxed);
        trusted.unwrap();
    });
    wait_until("the group goes on", || saves(&bob, "secret", A_WHILE));
    let has = |who: &Client, text: &str| {
        runtime.block_on(who.with_timeout(A_WHILE).sync()).ok();
        let history = runtime.block_on(who.history(chat.clone(), 0, usize::MAX)).unwrap();
        history.iter().any(|it| it.content.text() == Some(text))
    };
    wait_until("a member reads on", || has(&ada, "secret"));
    assert!(!has(&ada, "intruder") && !has(&tablet, "secret") && !has(&closed, "secret"));
}

#[test]
fn a_closed_account_stays_out_throughout_trust_disk() {
    keep_a_closed_account_out(false);
}

#[test]
fn a_closed_account_stays_out_throughout_trust_disk_with_a_ledger() {
    keep_a_closed_account_out(true);
}

#[test]
fn a_node_that_was_given_up_does_not_make_the_follower_stop_a_sound_shard() {
    let mut cluster = Cluster::with(3, |it| (it.shards, it.tuning.flush_every_ms) = (1, 1));
    let ada = Ada::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    cluster.kill(2).unwrap();
    (0..60).for_each(|_| wait_until("it is saved", || ada.saves(&ada.phone, PATIENCE)));
    cluster.follow(PATIENCE).unwrap();
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.restart(2).unwrap();
    cluster.operator().trust_disks(&status_without(&cluster, 2)).unwrap();
    wait_until("it serves", || ada.saves(&ada.phone, PATIENCE));
    cluster.follow(PATIENCE).unwrap();

    cluster.stop(2).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_for_status("the follower has met the node that was given up", |status| {
        let mut reports = status.nodes.iter().flat_map(|it| &it.report);
        reports.any(|it| it.followers.iter().any(|(_, has_spoken)| *has_spoken))
    });
    cluster.restart(2).unwrap();
    wait_until("it serves again", || ada.saves(&ada.phone, A_WHILE));
}

#[test]
fn trusting_each_node_by_name_ends_the_wait_for_two_that_are_gone() {
    let mut cluster = Cluster::with(5, |it| it.shards = 24);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill_together(&[3, 4]).unwrap();
    status_without(&cluster, 2);
    for name in ["n1", "n2", "n3"] {
        cluster.operator().trust_disk(&cluster.status().unwrap(), name).unwrap();
    }
    cluster.wait_for_status("every shard serves", |it| it.unavailable == 0);
    cluster.drain(&[3, 4], PATIENCE).unwrap();
}

#[test]
fn disks_from_before_the_ledger_save_nothing_however_late_its_follower_is() {
    let mut cluster = Cluster::with(3, |it| it.shards = 6);
    let ada = Ada::sign_up(&cluster);
    cluster.stop_all().unwrap();
    (0..3).for_each(|node| cluster.snapshot_disk(node).unwrap());
    cluster.restart_all().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.follow(PATIENCE).unwrap();
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.pause_follower(true).unwrap();
    cut_power(&mut cluster).into_iter().for_each(|node| cluster.roll_back_disk(node).unwrap());
    cluster.restart_all().unwrap();
    // Longer than any time after which nodes give a follower up.
    ada.stolen.0.set_online(true);
    assert!(!ada.saves(&ada.tablet, Duration::from_secs(12)) && !ada.saves(&ada.stolen.0, A_WHILE));
    cluster.pause_follower(false).unwrap();
    cluster.wait_for_status("it finds the fork", |it| {
        it.backup.is_some_and(|it| it.state == BackupState::Forked)
    });
    cut_power(&mut cluster);
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
}
