//! What standard tools expect of a node: HTTP clients, balancers, TLS libraries and supervisors.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use lanternpost_crypto::{Hash, SigningKey};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Call, Denial, Failure, FromNode, Request, SignIn, decode, encode};
use rustix::process::{Pid, Signal, kill_process};
use tungstenite::Message;

use crate::commands::Shell;
use crate::raw::{Guest, exchange, get, metric, tcp, tls};
use crate::world::{Cluster, People, wait_until};

#[test]
fn http_answers_follow_the_rfcs() {
    let cluster = Cluster::new(1);
    let head = exchange(tcp(&cluster.nodes()[0].http), b"HEAD /health/alive HTTP/1.1\r\n\r\n");
    assert!(head.contains("Content-Length: 6\r\n") && head.ends_with("\r\n\r\n"), "{head}");
    let refusal = get(tls(&cluster, "http/1.1", None), "/device");
    for part in ["HTTP/1.1 426", "\r\nUpgrade: websocket\r\n", "\r\nSec-WebSocket-Version: 13\r\n"]
    {
        assert!(refusal.contains(part), "{refusal}");
    }
}

#[test]
fn metrics_name_the_release_and_keep_their_types() {
    let cluster = Cluster::new(1);
    let page = get(tcp(&cluster.nodes()[0].http), "/metrics");
    for line in [
        concat!("lanternpost_build_info{version=\"", env!("CARGO_PKG_VERSION"), "\"} 1"),
        "# TYPE lanternpost_refused_total counter",
        "# TYPE process_cpu_seconds_total counter",
        "# TYPE lanternpost_shards_degraded gauge",
        "# TYPE lanternpost_log_write_seconds histogram",
    ] {
        assert!(page.lines().any(|found| found == line), "no {line} in {page}");
    }
    assert!(metric(&cluster, "lanternpost_core_round_seconds_sum") > 0.0);
}

#[test]
fn the_alerting_rules_name_only_metrics_that_a_node_has() {
    let cluster = Cluster::new(1);
    let page = get(tcp(&cluster.nodes()[0].http), "/metrics");
    let rules = include_str!("../../../../examples/alerts.yml");
    let words = rules.split(|it: char| it != '_' && !it.is_alphanumeric());
    let names = Vec::from_iter(words.filter(|it| it.starts_with("lanternpost_")));
    assert!(names.len() > 10);
    for name in names {
        assert!(page.lines().any(|it| it.split([' ', '{']).next() == Some(name)), "no {name}");
    }
}

#[test]
fn a_balancers_bare_check_is_no_failed_handshake() {
    let cluster = Cluster::new(1);
    let addr = &cluster.nodes()[0].addr;
    for _ in 0..5 {
        let check = tcp(addr);
        check.shutdown(std::net::Shutdown::Write).unwrap();
        exchange(check, b"");
    }
    exchange(tcp(addr), b"this is not TLS\r\n\r\n");
    let failed = || metric(&cluster, "lanternpost_failed_handshakes_total");
    wait_until("the bad one is counted", || failed() > 0.0);
    assert_eq!(failed(), 1.0);
}

#[test]
fn a_node_outlives_sighup() {
    let mut cluster = Cluster::new(1);
    kill_process(Pid::from_raw(cluster.nodes()[0].pid as i32).unwrap(), Signal::HUP).unwrap();
    wait_until("it has the signal", || {
        assert!(cluster.is_running(0));
        cluster.log_tail(0).contains("SIGHUP")
    });
    cluster.status().unwrap();
}

#[test]
fn a_device_with_no_tls_exporter_signs_a_challenge_that_fits_no_other_connection() {
    let cluster = Cluster::new(1);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    let account: AccountId = people.runtime.block_on(people.clients[0].status()).unwrap().account;
    let connect = || {
        let url = "wss://node.lanternpost.invalid/device?binding=challenge";
        let (socket, response) = tungstenite::client(url, tls(&cluster, "http/1.1", None)).unwrap();
        let challenge = hex::decode(&response.headers()["Lanternpost-Challenge"]).unwrap();
        let certificate = &socket.get_ref().conn.peer_certificates().unwrap()[0];
        let binding = Hash::of("lanternpost 1 challenge binding", &[certificate, &challenge]).0;
        (socket, binding)
    };
    let ((mut socket, own), (_, other)) = (connect(), connect());
    let key = SigningKey::generate(&mut rand::rng());
    // A stranger's key is looked up only if its signature is good.
    for (id, binding, denial) in [(1, other, Denial::BadSignature), (2, own, Denial::NotAMember)] {
        let request = Request::SignIn(SignIn::new(account, &key, &binding));
        socket.send(Message::Binary(encode(&Call::new(id, request)))).unwrap();
        let answer = decode(&socket.read().unwrap().into_data()).unwrap();
        assert!(
            matches!(&answer, FromNode::Answer { result: Err(Failure::Denied(why)), .. } if *why == denial),
            "{answer:?}"
        );
    }
}

/// OpenSSL's strict checks, which Python has on by default.
fn passes_strict_checks(node: &Path) -> bool {
    let args = ["verify", "-x509_strict", "-CAfile", "authority.crt", "tls.crt"];
    Command::new("openssl").args(args).current_dir(node).output().unwrap().status.success()
}

#[test]
fn strict_clients_accept_a_new_certificate_and_an_old_one_once_it_is_renewed() {
    let (shell, addr) = (Shell::new(), crate::commands::free_addr());
    shell.run(&format!("cluster init a={addr}"));
    shell.run("node join operator/a.token --dir a --no-run");
    assert!(passes_strict_checks(&shell.path("a")));

    let read = |file| std::fs::read_to_string(shell.path(file)).unwrap();
    let key = |file| rcgen::KeyPair::from_pem(&read(file)).unwrap();
    let authority = key("operator/authority.key");
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read("a/authority.crt"), authority).unwrap();
    let as_of_0_2 = rcgen::CertificateParams::new(["n1.node.lanternpost.invalid".into()]).unwrap();
    let old = as_of_0_2.signed_by(&key("a/tls.key"), &issuer).unwrap();
    std::fs::write(shell.path("a/tls.crt"), old.pem()).unwrap();
    assert!(!passes_strict_checks(&shell.path("a")));

    shell.run(&format!("cluster token a={addr}"));
    shell.run("node join operator/a.token --dir a --no-run");
    assert!(passes_strict_checks(&shell.path("a")));
}

#[test]
fn an_endless_token_is_refused_by_its_length() {
    Shell::new().fails("node join /dev/zero --dir a --no-run", "over 64 MiB long");
}

#[test]
fn a_node_shows_that_a_slow_upload_is_arriving() {
    let cluster = Cluster::new(1);
    let mut guest = Guest::connect(&cluster);
    let stream = guest.socket.get_mut();
    // The start of a masked frame of 1 MiB.
    stream.write_all(&[0x82, 0xff, 0, 0, 0, 0, 0, 0x10, 0, 0, 0, 0, 0, 0]).unwrap();
    stream.sock.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
    let first = (0..1_000).find_map(|_| {
        guest.socket.get_mut().write_all(&[0]).unwrap();
        guest.socket.read().ok()
    });
    assert!(first.is_some_and(|message| message.is_pong()));
}
