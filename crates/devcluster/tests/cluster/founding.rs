//! A cluster is founded once, and its tokens, nodes and operator's folder all keep to it.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use lanternpost_admin::{Operator, Site};
use lanternpost_client::{Client, Options, SendStatus, SignUp};
use lanternpost_server::{Settings, Token};
use rustix::process::{Pid, Signal, kill_process};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::commands::{Shell, free_addr, full_pipe};
use crate::declarations::restore_boldly;
use crate::world::{Cluster, PATIENCE, PROGRAM, People, read_cluster_file, wait_until};

/// A node outside any local cluster. It logs to `log` in its folder, and ends with the test.
pub struct Lone(Child);

impl Lone {
    fn start(dir: &Path) -> Self {
        Self::start_logging(dir, fs::File::create(dir.join("log")).unwrap().into())
    }

    fn start_logging(dir: &Path, log: Stdio) -> Self {
        Settings { http: None, ..Settings::load(dir).unwrap() }.save(dir).unwrap();
        let mut node = Command::new(PROGRAM);
        Self(node.args(["node", "run", "--dir"]).arg(dir).stderr(log).spawn().unwrap())
    }

    fn exit_code(&mut self) -> Option<i32> {
        wait_until("it exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for Lone {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub fn join(shell: &Shell, token: &Token, dir: &str, options: &str) -> Lone {
    fs::write(shell.path("token"), token.to_string()).unwrap();
    shell.run(&format!("node join token --dir {dir} --no-run {options}"));
    Lone::start(&shell.path(dir))
}

fn join_on_machine(shell: &Shell, token: &Token, dir: &str, machine: u32) -> Lone {
    fs::write(shell.path("token"), token.to_string()).unwrap();
    shell.run(&format!("node join token --dir {dir} --no-run"));
    let (dir, faults) = (shell.path(dir), Some("faults.json".into()));
    fs::write(dir.join("faults.json"), format!("{{\"machine\": {machine}}}")).unwrap();
    Settings { faults, ..Settings::load(&dir).unwrap() }.save(&dir).unwrap();
    Lone::start(&dir)
}

fn log(shell: &Shell, dir: &str) -> String {
    fs::read_to_string(shell.path(dir).join("log")).unwrap()
}

/// A copy of the operator's folder as it is now.
pub fn copy_operator(cluster: &Cluster, to: &Path) -> Operator {
    copy_folder(&cluster.dir().join("operator"), to)
}

pub fn copy_folder(from: &Path, to: &Path) -> Operator {
    fs::create_dir(to).unwrap();
    for file in from.read_dir().unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
    Operator::open(to).unwrap()
}

pub fn site(name: &str, addr: &str) -> Site {
    Site { name: name.into(), addr: addr.into(), zone: String::new() }
}

pub fn back_up(cluster: &Cluster, dir: &Path) {
    cluster.operator().back_up(dir, &mut |_| Ok(())).unwrap();
}

#[test]
fn old_nodes_that_reach_the_restored_cluster_stop_for_good() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.pause(node).unwrap());
    let sites = [site("new", &cluster.nodes()[0].addr)];
    let restoring = restore_boldly(cluster.operator(), &shell.path("kept"), &sites);
    let _new = join(&shell, &restoring.tokens[0], "new", "--backup kept");
    for node in [1, 2] {
        cluster.resume(node).unwrap();
        wait_until("it stops", || !cluster.is_running(node));
        assert!(cluster.log_tail(node).contains("a restore has replaced this node's cluster"));
        shell.fails(&format!("node run --dir {}/n{}", cluster.dir().display(), node + 1), "barred");
    }
}

/// Restores onto the last node's address and a spare one, and starts the first of the two. The restored
/// cluster then serves no one, so whatever is saved was saved by the old nodes.
fn begin_restore(cluster: &Cluster, shell: &Shell) -> Lone {
    let sites = [site("new", &cluster.nodes()[2].addr), site("spare", &free_addr())];
    let restoring = restore_boldly(cluster.operator(), &shell.path("kept"), &sites);
    let new = join(shell, &restoring.tokens[0], "new", "--backup kept");
    wait_until("it listens", || cluster.operator().report(&sites[0].addr).is_ok());
    new
}

#[test]
fn old_nodes_that_wake_after_a_restore_save_nothing_before_they_stop() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    let people = People::sign_up(&cluster.cluster_file(), 3);
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(2).unwrap();
    people.all_send();
    [0, 1].into_iter().for_each(|node| cluster.pause(node).unwrap());
    assert_the_woken_save_nothing(cluster, &shell, &people);
}

#[test]
fn old_nodes_whose_clocks_were_paused_too_save_nothing_after_a_restore() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    [0, 1].into_iter().for_each(|node| cluster.hide_pauses(node).unwrap());
    let people = People::sign_up(&cluster.cluster_file(), 3);
    back_up(&cluster, &shell.path("kept"));
    people.all_send();
    [0, 1].into_iter().for_each(|node| cluster.pause(node).unwrap());
    cluster.kill(2).unwrap();
    assert_the_woken_save_nothing(cluster, &shell, &people);
}

fn assert_the_woken_save_nothing(mut cluster: Cluster, shell: &Shell, people: &People) {
    let _new = begin_restore(&cluster, shell);
    std::thread::scope(|scope| {
        let sends =
            [0, 1, 2].map(|who| scope.spawn(move || people.send(who, Duration::from_secs(4))));
        [0, 1].into_iter().for_each(|node| cluster.resume(node).unwrap());
        for send in sends {
            assert_ne!(send.join().unwrap(), SendStatus::Saved);
        }
    });
    wait_until("they stop", || !cluster.is_running(0) && !cluster.is_running(1));
}

#[test]
fn old_nodes_that_start_after_a_restore_stop_before_they_link() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    back_up(&cluster, &shell.path("kept"));
    (0..3).for_each(|node| cluster.kill(node).unwrap());
    let _new = begin_restore(&cluster, &shell);
    let dirs = ["n1", "n2"].map(|name| cluster.dir().join(name));
    for (mut old, dir) in dirs.each_ref().map(|dir| (Lone::start(dir), dir)) {
        assert_eq!(old.exit_code(), Some(1));
        let log = fs::read_to_string(dir.join("log")).unwrap();
        assert!(log.contains("a restore has replaced") && !log.contains("linked to"), "{log}");
    }
}

#[test]
#[should_panic(expected = "an old node saved a message after the restore")]
fn limit_old_nodes_that_were_falsely_declared_off_save_nothing() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let people = People::sign_up(&cluster.cluster_file(), 2);
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let operator = cluster.operator();
    let restoring = restore_boldly(operator, &shell.path("kept"), &[site("new", &free_addr())]);
    let _new = join(&shell, &restoring.tokens[0], "new", "--backup kept");
    operator.wait_settled(PATIENCE).unwrap();
    cluster.restart(0).unwrap();
    let mut has_saved = false;
    wait_until("it saves or stops", || {
        has_saved = people.send(0, PATIENCE) == SendStatus::Saved;
        has_saved || !cluster.is_running(0)
    });
    assert!(!has_saved, "an old node saved a message after the restore");
}

#[test]
fn a_founder_logs_that_it_waits_for_the_operator() {
    let shell = Shell::new();
    shell.run(&format!("cluster init --shards 2 --replicas 1 a={}", free_addr()));
    let token = fs::read_to_string(shell.path("operator/a.token")).unwrap().parse().unwrap();
    let _node = join(&shell, &token, "a", "");
    wait_until("it names the command", || log(&shell, "a").contains("`cluster wait`"));
}

#[test]
fn a_first_token_that_is_used_twice_founds_once() {
    let (shell, addr) = (Shell::new(), free_addr());
    shell.run(&format!("cluster init --shards 2 --replicas 1 a={addr}"));
    let first = fs::read_to_string(shell.path("operator/a.token")).unwrap().parse().unwrap();
    let operator = Operator::open(&shell.path("operator")).unwrap();
    let found = |dir: &str, machine: u32| {
        let _node = join_on_machine(&shell, &first, dir, machine);
        wait_until("it could found", || {
            operator.report(&addr).is_ok_and(|it| it.founding_disk.or(it.cluster).is_some())
        });
        operator.status().unwrap();
        operator.report(&addr).unwrap().cluster.is_some()
    };
    assert!(found("a", 1));
    assert!(!found("a2", 2), "the token founded a second cluster");
}

/// Restores twice, with two copies of the operator's folder. The first time is from the backup `kept`.
fn assert_a_second_restore_counts_the_first(backup: &str) {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    ["kept", "another"].into_iter().for_each(|name| back_up(&cluster, &shell.path(name)));
    let sites = [site("a", &cluster.nodes()[0].addr)];
    let folders = [("current", "kept"), ("old", backup)]
        .map(|(name, backup)| (name, backup, copy_operator(&cluster, &shell.path(name))));
    cluster.kill(0).unwrap();
    let [first, second] = folders.map(|(name, backup, operator)| {
        let token = restore_boldly(&operator, &shell.path(backup), &sites).tokens.remove(0);
        let _node = join(&shell, &token, &format!("{name}-node"), &format!("--backup {backup}"));
        let mut era = 0;
        wait_until("it has founded", || {
            operator.found().unwrap();
            era = operator.status().map_or(0, |status| status.era);
            era > 0
        });
        era >> lanternpost_wire::ERA_SHIFT
    });
    assert!(second > first, "two restores have one count");
}

#[test]
fn a_restore_from_an_old_folder_and_an_old_backup_counts_the_restore_before_it() {
    assert_a_second_restore_counts_the_first("kept");
}

#[test]
#[should_panic(expected = "two restores have one count")]
fn limit_a_restore_counts_an_earlier_one_that_folder_backup_and_operator_all_deny() {
    assert_a_second_restore_counts_the_first("another");
}

#[test]
fn a_restore_from_an_old_folder_counts_the_trusted_disks_in_its_backup() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let old = copy_operator(&cluster, &shell.path("old"));
    back_up(&cluster, &shell.path("kept"));
    cluster.operator().trust_disks(&cluster.status().unwrap()).unwrap();
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let restoring =
        restore_boldly(&old, &shell.path("kept"), &[site("a", &cluster.nodes()[0].addr)]);
    let _node = join(&shell, &restoring.tokens[0], "new", "--backup kept");
    old.wait_settled(PATIENCE).unwrap();
    assert_eq!(old.status().unwrap().era >> lanternpost_wire::ERA_SHIFT, 2);
    People::sign_up(&old.cluster_file(), 2).all_send();
}

#[test]
fn a_wait_gives_a_new_node_time_to_join_and_names_one_that_does_not() {
    let (cluster, shell) = (Cluster::with(1, |options| options.replicas = 1), Shell::new());
    let (operator, late) = (cluster.operator(), site("late", &free_addr()));
    let (token, mut node) = (operator.token(&late).unwrap(), None);
    wait_until("a wait names it", || {
        let status = operator.wait_at_rest(Duration::ZERO, &mut |_| ());
        status.is_ok_and(|it| it.not_joined() == ["late"])
    });
    let mut start_it = |_: &_| {
        node.get_or_insert_with(|| join(&shell, &token, "late", ""));
        wait_until("it listens", || operator.report(&late.addr).is_ok());
    };
    let status = operator.wait_at_rest(PATIENCE, &mut start_it).unwrap();
    assert!(status.node("late").unwrap().replicas > 0 && status.moving == 0);
}

#[test]
fn no_invitation_is_made_for_a_name_that_is_taken() {
    let cluster = Cluster::new(1);
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let name = cluster.operator().accounts(1).unwrap().0.remove(0).name;
    let error = cluster.operator().invite(1, Some(&name), None).unwrap_err().to_string();
    assert!(error.contains("already named"), "{error}");
    cluster.operator().invite(1, Some("newcomer"), None).unwrap();
}

#[test]
fn a_removed_node_can_make_no_invitation() {
    let (cluster, shell) = (Cluster::with(1, |options| options.invitations = true), Shell::new());
    let token = cluster.operator().token(&site("leaked", &free_addr())).unwrap();
    fs::write(shell.path("token"), token.to_string()).unwrap();
    shell.run("node join token --dir leaked --no-run");
    cluster.operator().remove(&["leaked".into()], PATIENCE, &mut |_| ()).unwrap();
    let key = fs::read_to_string(shell.path("leaked/invitation.key")).unwrap();
    // A code of the kind that version 0.2.0 made, which needs only that key.
    let (key, nonce) = (hex::decode(key.trim()).unwrap(), [1; 10]);
    let tag = lanternpost_crypto::Hash::of("lanternpost 1 invitation tag", &[&key, &nonce]);
    let invitation = Some(hex::encode([&nonce, &tag.0[..14]].concat()));
    let signed_up = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = Options::memory(read_cluster_file(&cluster.cluster_file()));
        let client = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        client.sign_up(SignUp { invitation, ..SignUp::new("ada", "phone") }).await
    });
    let refusal = signed_up.expect_err("a removed node's key made an invitation").to_string();
    assert!(refusal.contains("needs a valid, unused invitation"), "{refusal}");
}

#[test]
fn a_restore_that_knows_of_no_earlier_one_is_not_stopped_by_their_nodes() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let backup = shell.path("kept");
    back_up(&cluster, &backup);
    let [current, old] = ["current", "old"].map(|name| copy_operator(&cluster, &shell.path(name)));
    let addr = cluster.nodes()[0].addr.clone();
    cluster.kill(0).unwrap();
    let sites = [site("a", &addr), site("b", &free_addr())];
    restore_boldly(&current, &backup, &sites);
    let stale = restore_boldly(&current, &backup, &sites).tokens.remove(1);
    let now_s = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let then_s = now_s();
    wait_until("the next second", || now_s() > then_s);

    // As in a copy of the backup from before them.
    (1..=2).for_each(|n| fs::remove_file(backup.join(format!("restored-{n}"))).unwrap());
    let live = restore_boldly(&old, &backup, &sites[..1]).tokens.remove(0);
    let _live = join(&shell, &live, "live", "--backup kept");
    old.wait_settled(PATIENCE).unwrap();
    assert_eq!(join(&shell, &stale, "stale", "--backup kept").exit_code(), Some(1));
    assert!(log(&shell, "stale").contains("a restore has replaced this node's cluster"));
}

#[test]
fn a_restore_is_founded_only_from_its_backup() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let people = People::sign_up(&cluster.cluster_file(), 2);
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let (operator, new) = (cluster.operator(), site("n1", &cluster.nodes()[0].addr));
    let token =
        operator.restore(&shell.path("kept"), std::slice::from_ref(&new)).unwrap().tokens.remove(0);
    let again = operator.token(&new).map(drop).unwrap_err().to_string();
    assert!(again.contains("only `cluster restore` makes their tokens"), "{again}");

    fs::write(shell.path("token"), token.to_string()).unwrap();
    shell.run("node join token --dir new --no-run --backup kept");
    fs::remove_dir_all(shell.path("new/data")).unwrap();
    let empty = Lone::start(&shell.path("new"));
    wait_until("it has had the time to found", || {
        operator.report(&new.addr).is_ok_and(|report| report.uptime_s >= 2)
    });
    assert!(operator.report(&new.addr).unwrap().map.is_none());
    drop(empty);

    shell.fails("node join token --dir new --no-run --backup kept", "empty it");
    fs::remove_dir_all(shell.path("new/data")).unwrap();
    let _full = join(&shell, &token, "new", "--backup kept");
    operator.wait_settled(PATIENCE).unwrap();
    people.all_send();
}

#[test]
fn a_founder_on_a_new_machine_never_keeps_a_cluster_of_its_own() {
    let shell = Shell::new();
    let [a, b] = ["a", "b"].map(|name| site(name, &free_addr()));
    shell.run(&format!("cluster init --shards 2 --replicas 1 a={}", a.addr));
    let read_token =
        || fs::read_to_string(shell.path("operator/a.token")).unwrap().parse().unwrap();
    let (operator, first): (_, Token) =
        (Operator::open(&shell.path("operator")).unwrap(), read_token());
    let unused = copy_folder(&shell.path("operator"), &shell.path("unused"));
    let founder = join(&shell, &first, "a", "");
    operator.wait_settled(PATIENCE).unwrap();
    let second = join(&shell, &operator.token(&b).unwrap(), "b", "");
    let cluster_of = |site: &Site| operator.report(&site.addr).ok()?.cluster;
    wait_until("b has joined", || operator.status().unwrap().node("b").unwrap().state.is_some());
    wait_until("b has the map", || cluster_of(&b).is_some());
    let cluster = cluster_of(&b);
    drop(founder);

    // While no one can tell it better, the first token waits.
    kill_process(Pid::from_child(&second.0), Signal::STOP).unwrap();
    let waiting = join_on_machine(&shell, &read_token(), "a2", 1);
    wait_until("it has had the time to found", || {
        operator.report(&a.addr).is_ok_and(|report| report.uptime_s >= 2)
    });
    operator.status().unwrap();
    assert_eq!(cluster_of(&a), None);
    drop(waiting);

    // A copy of the folder from before the founding has it found, on a false word. It stops once the real cluster calls.
    unused.vouch_for_founding().unwrap();
    let mut founding = join_on_machine(&shell, &first, "a3", 2);
    wait_until("it has founded", || unused.status().is_ok() && cluster_of(&a).is_some());
    assert_ne!(cluster_of(&a), cluster);
    kill_process(Pid::from_child(&second.0), Signal::CONT).unwrap();
    assert_eq!(founding.exit_code(), Some(1));
    assert!(log(&shell, "a3").contains("founded a second cluster"), "{}", log(&shell, "a3"));
    assert_eq!(cluster_of(&b), cluster);
}

#[test]
fn tokens_made_at_once_or_from_copies_of_the_folder_are_for_different_nodes() {
    let (cluster, shell) = (Cluster::new(1), Shell::new());
    let (own, copy) = (cluster.operator(), copy_operator(&cluster, &shell.path("copy")));
    let sites: Vec<_> = (0..5).map(|n| site(&format!("more{n}"), &free_addr())).collect();
    let mut numbers: BTreeSet<_> = std::thread::scope(|scope| {
        let making: Vec<_> = sites[1..].iter().map(|it| scope.spawn(|| own.token(it))).collect();
        making.into_iter().map(|token| token.join().unwrap().unwrap().node.id).collect()
    });
    numbers.insert(copy.token(&sites[0]).unwrap().node.id);
    assert!(numbers.iter().copied().eq(2..=6), "{numbers:?}");
}

#[test]
fn a_removed_token_is_refused_even_if_it_was_never_used_and_after_a_restore() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let token = cluster.operator().token(&site("leaked", &free_addr())).unwrap();
    cluster.operator().remove(&["leaked".into()], PATIENCE, &mut |_| ()).unwrap();
    assert_eq!(join(&shell, &token, "leaked", "").exit_code(), Some(0));
    assert!(log(&shell, "leaked").contains("has been removed from the cluster"));

    back_up(&cluster, &cluster.backup_dir());
    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap()[0];
    cluster.wait_ready(PATIENCE).unwrap();
    let mut settings = Settings::load(&shell.path("leaked")).unwrap();
    settings.seeds[0].id = cluster.nodes()[new].id;
    settings.save(&shell.path("leaked")).unwrap();
    // With a certificate as 0.2.0 made them, it can't tell that it is outdated, and has to be told.
    let read = |path: std::path::PathBuf| fs::read_to_string(path).unwrap();
    let key = |path| rcgen::KeyPair::from_pem(&read(path)).unwrap();
    let authority = key(cluster.dir().join("operator/authority.key"));
    let issuer =
        rcgen::Issuer::from_ca_cert_pem(&read(shell.path("leaked/authority.crt")), authority);
    let names = rcgen::CertificateParams::new(["n2.node.lanternpost.invalid".into()]).unwrap();
    let cert = names.signed_by(&key(shell.path("leaked/tls.key")), &issuer.unwrap()).unwrap();
    fs::write(shell.path("leaked/tls.crt"), cert.pem()).unwrap();
    assert_eq!(Lone::start(&shell.path("leaked")).exit_code(), Some(0));
    assert!(log(&shell, "leaked").contains("has been removed from the cluster"));
    assert_eq!(cluster.status().unwrap().nodes.len(), 1);
}

/// Takes one connection with the credentials in a node's folder, and says whether the caller spoke.
fn is_spoken_to(listener: &TcpListener, node: &Path) -> bool {
    let cert = CertificateDer::from_pem_file(node.join("tls.crt")).unwrap();
    let key = PrivateKeyDer::from_pem_file(node.join("tls.key")).unwrap();
    #[allow(deprecated)]
    let config = rustls::ServerConfig::builder().with_no_client_auth();
    let mut config = config.with_single_cert(vec![cert], key).unwrap();
    config.alpn_protocols = vec![lanternpost_wire::DEVICE_PROTOCOL.into()];
    let tls = rustls::ServerConnection::new(config.into()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, listener.accept().unwrap().0);
    stream.read(&mut [0]).is_ok_and(|bytes| bytes > 0)
}

#[test]
fn a_device_does_not_speak_to_a_removed_node() {
    let mut cluster = Cluster::with(2, |options| options.replicas = 1);
    let options = Options::memory(read_cluster_file(&cluster.cluster_file()));
    cluster.drain(&[1], PATIENCE).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _ada = runtime.block_on(async {
        let ada = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        ada.sign_up(SignUp::new("ada", "phone")).await.unwrap();
        ada.sync().await.unwrap();
        ada
    });
    cluster.kill(0).unwrap();
    let listener = TcpListener::bind(&cluster.nodes()[0].addr).unwrap();
    assert!(!is_spoken_to(&listener, &cluster.dir().join("n2")));
    wait_until("it speaks to the other", || is_spoken_to(&listener, &cluster.dir().join("n1")));
}

#[test]
fn the_operator_keeps_the_cluster_through_a_restore_that_is_given_up_or_that_it_missed() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let (backup, sites) = (cluster.backup_dir(), [site("n1", &cluster.nodes()[0].addr)]);
    back_up(&cluster, &backup);
    let [old, hasty] = ["old", "hasty"].map(|name| copy_operator(&cluster, &shell.path(name)));
    let assert_operates = |operator: &Operator, folder: &str| {
        operator.back_up(&shell.path(folder), &mut |_| Ok(())).unwrap();
        let refusal = operator.restore(&backup, &sites).map(drop).unwrap_err().to_string();
        assert!(refusal.contains("first stop"), "{refusal}");
    };
    cluster.kill(0).unwrap();
    restore_boldly(&hasty, &backup, &sites);
    cluster.restart(0).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    assert_operates(&hasty, "after-none");

    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap()[0];
    cluster.wait_ready(PATIENCE).unwrap();
    assert_operates(&old, "after-one");
    assert_eq!(read_cluster_file(&old.cluster_file()).nodes[0].id, cluster.nodes()[new].id);
}

#[test]
fn an_old_copy_of_the_folder_makes_no_token_for_a_node_from_before_a_restore() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    back_up(&cluster, &cluster.backup_dir());
    let old = copy_operator(&cluster, &shell.path("old"));
    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap()[0];
    cluster.wait_ready(PATIENCE).unwrap();
    // The restored node has another name, and has taken the old one's address.
    let refusal = old.token(&site("n1", &cluster.nodes()[0].addr)).map(|token| token.node);
    let refusal = refusal.unwrap_err().to_string();
    assert!(refusal.contains(&cluster.nodes()[new].name), "{refusal}");
}

#[test]
fn a_local_cluster_resumes_a_node_that_a_restore_has_given_another_number() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = lanternpost_devcluster::LocalOptions::new(PROGRAM, dir.path(), 1);
    (options.shards, options.replicas) = (2, 1);
    let mut cluster = lanternpost_devcluster::LocalCluster::start(options.clone()).unwrap();
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap();
    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap()[0];
    cluster.wait_ready(PATIENCE).unwrap();
    let _ports = lanternpost_devcluster::Ports::of(cluster.nodes());
    // The operator's folder hears of the restored node only after the first round.
    for _ in 0..2 {
        cluster.stop_all().unwrap();
        let mut nodes = cluster.nodes().to_vec();
        drop(cluster);
        // The list is as a restore by hand leaves it, with the number of the folder's earlier node.
        nodes[new].id = nodes[0].id;
        fs::write(dir.path().join("nodes.json"), serde_json::to_vec(&nodes).unwrap()).unwrap();
        cluster = lanternpost_devcluster::LocalCluster::start(options.clone()).unwrap();
        assert!(cluster.is_running(new));
        cluster.operator().wait_settled(PATIENCE).unwrap();
    }
}

#[test]
fn a_local_cluster_resumes_without_a_node_that_the_operator_removed() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = lanternpost_devcluster::LocalOptions::new(PROGRAM, dir.path(), 2);
    (options.shards, options.replicas) = (2, 1);
    let mut cluster = lanternpost_devcluster::LocalCluster::start(options.clone()).unwrap();
    cluster.operator().remove(&["n2".into()], PATIENCE, &mut |_| ()).unwrap();
    cluster.stop_all().unwrap();
    let _ports = lanternpost_devcluster::Ports::of(cluster.nodes());
    drop(cluster);
    let mut cluster = lanternpost_devcluster::LocalCluster::start(options).unwrap();
    assert!(cluster.nodes()[1].removed && !cluster.is_running(1));
}

#[test]
fn commands_do_their_work_with_a_full_log_and_in_folders_that_are_not_named_in_utf_8() {
    let (cluster, shell) = (Cluster::new(1), Shell::new());
    let odd = |name: &str| shell.path(name).join(std::ffi::OsStr::from_bytes(b"caf\xe9"));
    let run = |line: &str, dir: &Path| {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        let mut command = Command::new(PROGRAM);
        command.current_dir(shell.0.path()).args(line.split(' ')).arg(dir).stderr(full);
        assert_eq!(command.output().unwrap().status.code(), Some(0), "{line}");
    };
    run("cluster backup kept --operator", &cluster.dir().join("operator"));
    run("cluster wait --operator", &cluster.dir().join("operator"));
    run("cluster init a=127.0.0.1:1 --operator", &odd("operator"));
    fs::copy(odd("operator").join("a.token"), shell.path("token")).unwrap();
    run("node join token --no-run --dir", &odd("node"));
}

#[test]
fn a_node_whose_log_is_not_read_serves_and_stops() {
    let shell = Shell::new();
    shell.run(&format!("cluster init --without-ledger --shards 2 --open-signup a={}", free_addr()));
    shell.run("node join operator/a.token --dir a --no-run");
    let (_unread, pipe) = full_pipe();
    let mut node = Lone::start_logging(&shell.path("a"), pipe.into());
    Operator::open(&shell.path("operator")).unwrap().wait_settled(PATIENCE).unwrap();
    People::sign_up(&shell.path("operator/cluster.json"), 2).all_send();
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert_eq!(node.exit_code(), Some(0));
}

#[test]
fn a_backup_of_a_restored_cluster_stops_a_node_from_before_it() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let sites = [site("new", &cluster.nodes()[0].addr)];
    let restoring = cluster.operator().restore(&shell.path("kept"), &sites).unwrap();
    let new = join(&shell, &restoring.tokens[0], "new", "--backup kept");
    cluster.operator().wait_settled(PATIENCE).unwrap();
    cluster.follow(PATIENCE).unwrap();
    drop(new);
    let dir = cluster.dir().join("n1");
    assert_eq!(Lone::start(&dir).exit_code(), Some(1));
    assert!(fs::read_to_string(dir.join("barred")).unwrap().contains("a backup of the new one"));
}

#[test]
fn a_follower_is_listed_until_it_has_stopped_and_is_retired() {
    let mut cluster = Cluster::new(1);
    cluster.follow(PATIENCE).unwrap();
    wait_until("it is listed", || cluster.status().is_ok_and(|it| it.followers.len() == 1));
    cluster.kill_follower().unwrap();
    let refusal = cluster.operator().retire_backup(cluster.dir()).unwrap_err().to_string();
    assert!(refusal.contains("backup-0"), "{refusal}");
    wait_until("it is retired", || cluster.operator().retire_backup(&cluster.backup_dir()).is_ok());
    assert!(cluster.status().unwrap().followers.is_empty());
}

#[test]
fn a_founding_that_was_cut_short_leaves_its_folder_usable() {
    Cluster::with(1, |options| {
        let mut broken = options.clone();
        broken.program = options.dir.join("missing");
        assert!(lanternpost_devcluster::LocalCluster::start(broken).is_err());
        assert!(options.dir.join("n1").exists() && !options.dir.join("nodes.json").exists());
    });
}
