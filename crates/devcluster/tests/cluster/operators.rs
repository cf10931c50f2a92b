//! Named operators, revocations, the audit log and the authority's key: who is refused, and for how long.

mod keys;
mod revocations;
mod rotations;

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use lanternpost_admin::{LedgerState, Operator};
use lanternpost_client::{Client, Options, SignUp};
use lanternpost_crypto::Secret;
use lanternpost_replica::{Admin, NodeState};
use lanternpost_server::audit::{Entry, Revocation, Revoked};
use lanternpost_server::control::Order;
use lanternpost_server::files::copy_dir;
use lanternpost_server::pki::Credentials;

use crate::raw::{exchange, tls};
use crate::world::{Cluster, PATIENCE, PROGRAM, People, read_cluster_file, wait_until};

const CONTROL: &str = "lanternpost-control/1";
/// For a node that never runs.
static SPARE: LazyLock<String> = LazyLock::new(crate::commands::free_addr);

/// Runs `cluster LINE` with one of the folders beside the cluster's. Returns all that it prints.
fn try_as(cluster: &Cluster, folder: &str, line: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command.current_dir(cluster.dir()).args(["cluster", "--operator", folder]);
    let output = command.args(line.replace("SPARE", &SPARE).split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn run(cluster: &Cluster, folder: &str, line: &str) -> String {
    try_as(cluster, folder, line).unwrap_or_else(|error| panic!("{line}: {error}"))
}

fn fails(cluster: &Cluster, folder: &str, line: &str, cause: &str) {
    let result = try_as(cluster, folder, line);
    assert!(result.as_ref().is_err_and(|it| it.contains(cause)), "{line}: {result:?}");
}

fn add(cluster: &Cluster, name: &str) -> Operator {
    run(cluster, "operator", &format!("operator add {name} --out {name}"));
    Operator::open(&cluster.dir().join(name)).unwrap()
}

fn node_dir(cluster: &Cluster, index: usize) -> PathBuf {
    cluster.nodes()[index].argv.iter().map(PathBuf::from).find(|it| it.is_dir()).unwrap()
}

/// The audit log, and its part that decides who counts.
const LOG_FILES: [&str; 2] = ["audit.jsonl", "standing.list"];

fn lose_log(dir: &Path) {
    LOG_FILES.iter().for_each(|file| std::fs::remove_file(dir.join(file)).unwrap());
}

/// What the first node answers to one order from the holder of a folder.
fn answer(cluster: &Cluster, folder: &Path, order: &Order) -> String {
    let mut stream = BufReader::new(tls(cluster, CONTROL, Some(folder)));
    let first = ask(&mut stream, order);
    if !first.contains("this program is older") {
        return first;
    }
    ask(&mut stream, &Order::Speaks(lanternpost_wire::VERSION));
    ask(&mut stream, order)
}

fn ask(stream: &mut BufReader<impl std::io::Read + Write>, order: &Order) -> String {
    let mut line = String::new();
    writeln!(stream.get_mut(), "{}", serde_json::to_string(order).unwrap()).unwrap();
    stream.read_line(&mut line).ok();
    line
}

#[test]
fn a_program_that_names_no_version_may_look_but_changes_nothing() {
    let cluster = Cluster::new(1);
    let (folder, order) =
        (cluster.dir().join("operator"), Order::Activate(lanternpost_wire::VERSION));
    assert!(answer(&cluster, &folder, &Order::Report).contains("release"));
    let mut stream = BufReader::new(tls(&cluster, CONTROL, Some(&folder)));
    assert!(ask(&mut stream, &order).contains("this program is older"));
    run(&cluster, "operator", "resume n1");
}

/// Goes by the node's first answer.
fn is_refused_by(cluster: &Cluster, operator: &Operator, index: usize) -> bool {
    let mut is_refused = false;
    wait_until("the node answers", || {
        let answer = operator.report(&cluster.nodes()[index].addr);
        is_refused = answer.as_ref().is_err_and(|it| it.to_string().contains("no longer counts"));
        answer.as_ref().inspect_err(|error| eprintln!("{error:#}")).is_ok() || is_refused
    });
    is_refused
}

fn signs_up(cluster: &Cluster, name: &str, code: &str) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = Options::memory(read_cluster_file(&cluster.cluster_file()));
        let client = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        let invitation = Some(code.trim().into());
        client.sign_up(SignUp { invitation, ..SignUp::new(name, "first") }).await.is_ok()
    })
}

#[test]
fn a_revoked_operator_loses_her_connections_her_invitations_and_every_command() {
    let cluster = Cluster::with(4, |it| it.invitations = true);
    fails(&cluster, "operator", "operator add ada --out cluster.json/ada", "can't write");
    let ada = add(&cluster, "ada");
    fails(&cluster, "operator", "operator add Ada --out again", "already an operator");
    fails(&cluster, "operator", "operator add a\u{1b}b", "letters");
    fails(&cluster, "operator", "operator add bob --out ada", "another's keys");
    fails(&cluster, "ada", "operator revoke ada", "herself");
    fails(&cluster, "ada", "operator revoke nobody", "no operator is named");
    let [used, unused] = [(); 2].map(|()| run(&cluster, "ada", "invite"));
    assert!(signs_up(&cluster, "early", &used));
    for line in ["account suspend early", "account resume early", "drain n4", "resume n4"] {
        run(&cluster, "ada", line);
    }
    for line in ["operator add eve", "token n9=SPARE", "account close early", "restore b n9=SPARE"]
    {
        fails(&cluster, "ada", line, "needs the authority's key");
    }
    let mut open = BufReader::new(tls(&cluster, CONTROL, Some(&cluster.dir().join("ada"))));
    writeln!(open.get_mut(), "\"AuditDigests\"").unwrap();
    assert!(open.read_line(&mut String::new()).unwrap() > 100);

    let said = run(&cluster, "operator", "operator revoke ada");
    assert!(said.contains("No ledger has this") && said.contains("bucket"), "{said}");
    assert_eq!(exchange(open.into_inner(), b""), "");
    assert!((0..4).all(|node| is_refused_by(&cluster, &ada, node)));
    let lines = ["status", "audit", "invite", "drain n4", "account suspend early", "backup copy"];
    for line in lines.into_iter().chain(["operator revoke founder", "revoke-node n1", "wait"]) {
        fails(&cluster, "ada", line, "founder has revoked it");
    }
    assert!(!signs_up(&cluster, "late", &unused));
    assert!(signs_up(&cluster, "late", &run(&cluster, "operator", "invite")));

    let log = run(&cluster, "operator", "audit");
    let mut rest = log.as_str();
    for act in [
        "founder founds the cluster",
        "founder adds the operator ada",
        "ada makes 1 invitation",
        "ada suspends the account early",
        "ada resumes the account early",
        "ada drains the node n4",
        "ada resumes the node n4",
        "founder revokes the operator ada",
    ] {
        rest = rest.split_once(act).unwrap_or_else(|| panic!("no {act} in its place: {log}")).1;
    }
    assert!(!run(&cluster, "operator", "audit --by ada").contains("founder"));
    assert!(run(&cluster, "operator", "operator list").contains("revoked by founder"));
    run(&cluster, "operator", "operator add ada --out returned");
    run(&cluster, "returned", "operator list");
    assert!(is_refused_by(&cluster, &ada, 0));
}

#[test]
fn the_authoritys_key_can_stay_offline_and_lets_a_locked_out_owner_back_in() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    let [key, safe] = ["operator/authority.key", "safe.key"].map(|it| cluster.dir().join(it));
    std::fs::rename(key, safe).unwrap();
    assert!(signs_up(&cluster, "early", &run(&cluster, "operator", "invite")));
    fails(&cluster, "operator", "operator add ada", "--authority");
    fails(
        &cluster,
        "operator",
        "--authority operator/tls.key operator add ada",
        "is not this cluster's",
    );
    run(&cluster, "operator", "--authority safe.key operator add ada --out ada");
    run(&cluster, "ada", "--authority safe.key account close early");
    run(&cluster, "ada", "operator revoke founder");
    fails(&cluster, "operator", "status", "ada has revoked it");
    run(&cluster, "operator", "--authority safe.key operator add bob --out bob");
    assert!(run(&cluster, "ada", "audit").contains("bob is listed"));
    run(&cluster, "bob", "operator revoke ada");
}

#[test]
fn a_nodes_key_gives_no_order_and_an_operator_writes_no_act_of_another() {
    let cluster = Cluster::new(4);
    let (node, founder) = (node_dir(&cluster, 1), cluster.dir().join("operator"));
    let (stolen, own) = (Credentials::load(&node).unwrap(), Credentials::load(&founder).unwrap());
    for order in [
        Order::Report,
        Order::Change(Admin::Remove(3)),
        Order::SignedChange(Admin::Drain(3), vec![1]),
        Order::TrustDisk(vec![3], 1),
        Order::Note(1, "was here".into()),
        Order::DrawKey,
        Order::DropOutgoingAuthority,
    ] {
        assert!(answer(&cluster, &node, &order).contains("needs the operator's"), "{order:?}");
    }
    assert!(answer(&cluster, &founder, &Order::Change(Admin::Drain(3))).contains("signature"));
    let forged = [Revoked::Node(0, 3), Revoked::Operator(own.public_key().unwrap().to_string())]
        .map(|it| Entry::Revocation(Revocation::new(it, &stolen).unwrap()).line());
    assert!(answer(&cluster, &node, &Order::SwapAudit(vec![0], forged.into())).contains("Lines"));
    let act = r#"{"act":{"at_ms":1,"operator":"ada","act":"\u001b[2Jlies\n","node":"n1"}}"#;
    let lie = Order::SwapAudit(vec![], vec![act.into()]);
    assert!(answer(&cluster, &founder, &lie).contains("only nodes"));
    assert!(answer(&cluster, &node, &lie).contains("Lines"));
    // The first answer may have come too late.
    for number in [1, 1, 2] {
        answer(&cluster, &founder, &Order::Note(number, "is here".into()));
    }
    let (acts, _) = cluster.operator().audit().unwrap();
    assert_eq!(acts.iter().filter(|it| it.act == "is here").count(), 2);
    assert!(run(&cluster, "operator", "audit").contains(r"ada \u{1b}[2Jlies\n"));
    assert!(cluster.status_from(4).nodes.iter().all(|it| it.state == Some(NodeState::Active)));
}

#[test]
fn a_revoked_node_is_cut_off_while_it_still_holds_its_replicas() {
    let mut cluster = Cluster::with(3, |it| it.lanes = Some(2));
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.kill(1).unwrap();
    cluster.status_from(2);
    fails(&cluster, "operator", "revoke-node n3", "would stop without n3");
    cluster.revive(1);
    let said = run(&cluster, "operator", "revoke-node n3");
    assert!(said.contains("Once another node has joined"), "{said}");
    let stolen = node_dir(&cluster, 2);
    assert!(answer(&cluster, &stolen, &Order::AuditDigests).contains("needs the operator's"));
    assert!(exchange(tls(&cluster, CONTROL, Some(&stolen)), &[b'x'; 4096]).contains("needs the"));
    wait_until("it has been told that it is out", || !cluster.is_running(2));
    // No map says so, and there is no ledger.
    cluster.kill_together(&[0, 1]).unwrap();
    [0, 1, 2].into_iter().for_each(|node| cluster.restart(node).unwrap());
    wait_until("it is told again", || !cluster.is_running(2));
    people.all_send();
    cluster.wait_for_status("both serve", |it| {
        it.unavailable == 0 && it.nodes.iter().flat_map(|it| &it.report).count() == 2
    });
    run(&cluster, "operator", "authority rotate");
    let again = format!("token n3={}", cluster.nodes()[2].addr);
    fails(&cluster, "operator", &again, "is revoked");
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_node_that_was_away_or_has_lost_its_log_obeys_no_revoked_operator() {
    let mut cluster = Cluster::new(3);
    let (ada, bob) = (add(&cluster, "ada"), add(&cluster, "bob"));
    cluster.kill(0).unwrap();
    assert_eq!(bob.revoke_operator(&"ada".parse().unwrap()).unwrap().silent_nodes, ["n1"]);
    lose_log(&node_dir(&cluster, 0));
    cluster.restart(0).unwrap();
    // No other operator speaks to it meanwhile.
    wait_until("it refuses her", || is_refused_by(&cluster, &ada, 0));

    cluster.kill_together(&[1, 2]).unwrap();
    wait_until("it alone has all acts", || {
        bob.audit()
            .is_ok_and(|it| it.0.iter().any(|it| it.act.contains("revokes the operator ada")))
    });
    let error = bob.revoke_operator(&"founder".parse().unwrap()).unwrap_err().to_string();
    assert!(error.contains("most nodes have not saved"), "{error}");
    let kept = || std::fs::read_to_string(cluster.dir().join("bob/audit.jsonl")).unwrap();
    assert_eq!(kept().matches("revocation").count(), 1, "a node that is alone has taken it");
    let line = "--authority operator/authority.key operator revoke founder";
    fails(&cluster, "bob", line, "most nodes have not saved");
    assert_eq!(kept().matches("revocation").count(), 2, "it keeps what a node has taken");
}

/// The founder's folder never hears of the revocation, so only the ledger can bring it back.
fn revoke_behind_the_founders_back(cluster: &mut Cluster) -> Operator {
    let (ada, bob) = (add(cluster, "ada"), add(cluster, "bob"));
    let logs = LOG_FILES.map(|it| cluster.dir().join("operator").join(it));
    let before = logs.clone().map(|it| std::fs::read(it).unwrap());
    assert!(bob.revoke_operator(&"ada".parse().unwrap()).unwrap().is_in_ledger);
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.kill_follower().ok();
    logs.iter().zip(before).for_each(|(log, before)| std::fs::write(log, before).unwrap());
    ada
}

#[test]
fn a_revocation_and_the_audit_log_outlast_a_restore() {
    let mut cluster = Cluster::new(3);
    cluster.follow(PATIENCE).unwrap();
    let ada = revoke_behind_the_founders_back(&mut cluster);
    let backup = cluster.backup_dir().display().to_string();
    let line =
        format!("--authority operator/authority.key restore {backup} n9=SPARE --off n1,n2,n3");
    fails(&cluster, "ada", &line, "bob has revoked");
    run(&cluster, "ada", "--authority operator/authority.key operator add cy --out cy");
    let first = cluster.restore().unwrap()[0];
    assert!(is_refused_by(&cluster, &ada, first));
    run(&cluster, "operator", "wait --within 60");
    let log = run(&cluster, "cy", "audit");
    for act in ["bob revokes the operator ada", "founder copies", "founder restores"] {
        assert!(log.contains(act), "{log}");
    }
}

#[test]
fn a_revocation_outlasts_machines_that_are_all_put_back_and_trusted() {
    let mut cluster = Cluster::with(3, |it| it.has_ledger = true);
    cluster.wait_for_status("the ledger is whole", |it| it.ledger.state == LedgerState::Whole);
    (0..3).for_each(|node| cluster.snapshot_disk(node).unwrap());
    let ada = revoke_behind_the_founders_back(&mut cluster);
    for node in 0..3 {
        lose_log(&node_dir(&cluster, node));
        cluster.roll_back_disk(node).unwrap();
        cluster.reboot(node).unwrap();
    }
    (0..3).for_each(|node| cluster.restart(node).unwrap());
    wait_until("all refuse her", || (0..3).all(|node| is_refused_by(&cluster, &ada, node)));
    fails(&cluster, "ada", "trust-disk --yes", "bob has revoked it");
    wait_until("the disks are trusted", || try_as(&cluster, "bob", "trust-disk --yes").is_ok());
    assert!(is_refused_by(&cluster, &ada, 0));
    assert!(run(&cluster, "bob", "audit").contains("bob trusts the disk"));
}

#[test]
fn the_authority_is_replaced_while_the_cluster_serves() {
    let mut cluster = Cluster::with(3, |it| (it.invitations, it.lanes) = (true, Some(2)));
    cluster.follow(PATIENCE).unwrap();
    let mut codes = cluster.operator().invite(4, None, None).unwrap();
    let unused = codes.remove(0).invitation;
    let codes = codes.into_iter().map(|it| Some(it.invitation)).collect();
    let mut people = People::invited(&cluster.cluster_file(), codes);
    let (ada, file) = (add(&cluster, "ada"), std::fs::read(cluster.cluster_file()).unwrap());
    copy_dir(&cluster.dir().join("operator"), &cluster.dir().join("leaked")).unwrap();
    let old_node = cluster.dir().join("old-node");
    Credentials::load(&node_dir(&cluster, 1)).unwrap().save(&old_node).unwrap();

    cluster.kill(2).unwrap();
    fails(&cluster, "operator", "authority rotate", "n3 does not answer");
    cluster.revive(2);
    people.start_chatting();
    assert!(
        run(&cluster, "operator", "authority rotate").contains("`cluster operator add` again: ada")
    );
    people.wait_for_saves(20);
    people.stop();
    people.assert_no_send_failed();

    assert!((0..3).all(|node| is_refused_by(&cluster, &ada, node)));
    for line in ["status", "operator add eve", "token n9=SPARE", "authority rotate"] {
        fails(&cluster, "leaked", line, "the authority has been replaced");
    }
    fails(
        &cluster,
        "operator",
        "--authority leaked/authority.key token n9=SPARE",
        "use the newest",
    );
    assert!(answer(&cluster, &old_node, &Order::AuditDigests).contains("needs the operator's"));
    let as_peer = [0u64.to_be_bytes(), u64::MAX.to_be_bytes()].concat();
    assert_eq!(exchange(tls(&cluster, "lanternpost-peer/3", Some(&old_node)), &as_peer), "");
    assert!(!signs_up(&cluster, "late", &unused));
    assert!(run(&cluster, "operator", "invitation list").contains("revoked"));

    // The cluster's file, the follower, a new node and a restore all go on under the new one.
    assert_eq!(std::fs::read(cluster.cluster_file()).unwrap(), file);
    cluster.wait_for_status("the ledger is back", |it| it.ledger.state == LedgerState::Whole);
    assert!(signs_up(&cluster, "late", &run(&cluster, "operator", "invite")));
    run(&cluster, "operator", "account close late");
    cluster.add_node().unwrap();
    cluster.stop(0).unwrap();
    cluster.revive(0);
    cluster.follow(PATIENCE).unwrap();
    cluster.kill_together(&[0, 1, 2, 3]).unwrap();
    let first = cluster.restore().unwrap()[0];
    assert!(is_refused_by(&cluster, &ada, first));
    cluster.wait_ready(PATIENCE).unwrap();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_device_that_has_heard_of_the_new_authority_refuses_the_old_ones_nodes_after_a_restart() {
    let (mut cluster, home) = (Cluster::new(1), tempfile::tempdir().unwrap());
    let (runtime, file) =
        (tokio::runtime::Runtime::new().unwrap(), read_cluster_file(&cluster.cluster_file()));
    let (_entered, old) = (runtime.enter(), Credentials::load(&node_dir(&cluster, 0)).unwrap());
    let open = || {
        Client::open(
            Options::home(home.path(), Secret::from_bytes([7; 32])).cluster(file.clone()),
            drop,
        )
        .unwrap()
    };
    run(&cluster, "operator", "authority rotate");
    let device = open().with_timeout(PATIENCE);
    runtime.block_on(device.sign_up(SignUp::new("ada", "first"))).unwrap();
    runtime.block_on(device.sync()).unwrap();
    runtime.block_on(device.close());

    cluster.kill(0).unwrap();
    old.install(&node_dir(&cluster, 0)).unwrap();
    cluster.restart(0).unwrap();
    let device = open().with_timeout(std::time::Duration::from_secs(1));
    wait_until("it says why", || {
        runtime.block_on(device.sync()).unwrap_err().to_string().contains("a new authority")
    });
}

#[test]
fn a_replacement_of_the_authority_that_was_interrupted_is_finished_by_repeating_it() {
    let cluster = Cluster::new(3);
    let ada = add(&cluster, "ada");
    // No file can take a folder's name.
    let obstacle = node_dir(&cluster, 1).join("outgoing-authority.crt");
    std::fs::create_dir(&obstacle).unwrap();
    fails(&cluster, "operator", "authority rotate", "still counts at n2");
    let people = People::sign_up(&cluster.cluster_file(), 3);
    fails(&cluster, "operator", "token n9=SPARE", "is being replaced");
    assert!(run(&cluster, "operator", "status").contains("authority rotate"));
    std::fs::remove_dir(&obstacle).unwrap();
    run(&cluster, "operator", "authority rotate");
    assert_eq!(Credentials::load(&node_dir(&cluster, 1)).unwrap().chain().unwrap().len(), 2);
    assert!(is_refused_by(&cluster, &ada, 1));
    people.check(&cluster.cluster_file());
}
