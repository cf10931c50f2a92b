//! Malformed, oversized, unauthenticated and slow input gets a clear error and harms no one else.

use std::io::{BufRead, BufReader, Write};

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::limits::MAX_FRAME_BYTES;
use lanternpost_wire::{
    Answer, Call, ChatId, Denial, Failure, FromNode, Notice, Request, SignIn, encode,
};
use tungstenite::Message;

use crate::raw::{Guest, exchange, get, metric, tcp, tcp_from_elsewhere, tls};
use crate::world::{Cluster, PROGRAM, People, wait_until};

/// The start of a masked binary frame of this length.
fn frame_header(length: usize) -> Vec<u8> {
    [&[0x82, 0xff][..], &(length as u64).to_be_bytes(), &[0; 4]].concat()
}

#[test]
fn bad_frames_are_named_and_harm_no_one_else() {
    let cluster = Cluster::new(1);
    let mut people = People::sign_up(&cluster.cluster_file(), 3);
    people.start_chatting();
    let ping = encode(&Call::new(1, Request::Ping));
    let frame = |payload: &[u8]| [&frame_header(payload.len())[..], payload].concat();
    for (bytes, cause) in [
        (frame(b""), "end of input"),
        (frame(&[2, 1, 0]), "version 2"),
        (frame(&[ping[0], 1, 0xff, 0xff]), "malformed"),
        (frame(&[&ping[..], b"more"].concat()), "bytes follow"),
        (frame(&vec![0; 4 * MAX_FRAME_BYTES]), "past the limit"),
        (frame_header(MAX_FRAME_BYTES + 1), "past the limit"),
        (frame_header(usize::MAX), "past the limit"),
        (vec![0x81, 0x82, 0, 0, 0, 0, b'h', b'i'], "binary"),
        (vec![0x82, 0x01, 1], "not masked"),
    ] {
        let mut guest = Guest::connect(&cluster);
        guest.socket.get_mut().write_all(&bytes).unwrap();
        let FromNode::Notice(Notice::Closing(why)) = guest.receive() else {
            panic!("no reason for {cause}")
        };
        assert!(why.to_string().contains(cause), "{why}");
        assert!(guest.socket.read().unwrap().is_close());
    }
    exchange(tcp(&cluster.nodes()[0].addr), b"GET / HTTP/1.1\r\n\r\n");
    let https = || tls(&cluster, "http/1.1", None);
    assert!(exchange(https(), b"\x00\x01 nonsense\r\n\r\n").starts_with("HTTP/1.1 400"));
    assert!(get(https(), "/device").starts_with("HTTP/1.1 426"));
    assert!(get(https(), "/metrics").starts_with("HTTP/1.1 404"));
    people.wait_for_saves(8);
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_guest_reads_nothing_and_cannot_borrow_a_sign_in() {
    let cluster = Cluster::new(1);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    let account: AccountId = people.runtime.block_on(people.clients[0].status()).unwrap().account;
    let mut guest = Guest::connect(&cluster);
    for request in
        [Request::Facts { account, after: 0 }, Request::Open(ChatId::direct(&account, &account))]
    {
        assert_eq!(guest.call(request), Err(Failure::Denied(Denial::NotSignedIn)));
    }
    let key = SigningKey::generate(&mut rand::rng());
    let elsewhere = SignIn::new(account, &key, &[7; 32]);
    assert_eq!(guest.call(Request::SignIn(elsewhere)), Err(Failure::Denied(Denial::BadSignature)));
    let connection = &guest.socket.get_ref().conn;
    let binding =
        connection.export_keying_material([0; 32], lanternpost_wire::BINDING_LABEL, None).unwrap();
    let stranger = SignIn::new(account, &key, &binding);
    assert_eq!(guest.call(Request::SignIn(stranger)), Err(Failure::Denied(Denial::NotAMember)));
}

#[test]
fn only_the_right_certificate_makes_an_operator_or_a_peer() {
    let (cluster, other) = (Cluster::new(3), Cluster::new(1));
    let [node, operator] = ["n2", "operator"].map(|dir| cluster.dir().join(dir));
    let foreign = other.dir().join("operator");
    let order = |credentials| {
        let (mut line, mut answer) =
            (tls(&cluster, "lanternpost-control/1", credentials), String::new());
        line.write_all(b"\"Report\"\n")
            .and_then(|()| BufReader::new(line).read_line(&mut answer))
            .ok();
        answer
    };
    assert!(order(Some(&operator)).contains("uptime_s"));
    assert!(order(None).contains("operator's credentials"));
    assert!(order(Some(&node)).contains("operator's credentials"));
    assert_eq!(order(Some(&foreign)), "");
    for credentials in [None, Some(&*node), Some(&*operator), Some(&*foreign)] {
        assert_eq!(
            exchange(tls(&cluster, "lanternpost-peer/1", credentials), &3u16.to_be_bytes()),
            ""
        );
    }
}

#[test]
fn connections_past_the_limits_are_turned_away() {
    let cluster = Cluster::with(1, |options| {
        options.limits.connections = 2;
        options.limits.handshake_timeout_ms = 2_000;
    });
    let (first, mut second) = (Guest::connect(&cluster), Guest::connect(&cluster));
    assert!(Guest::try_connect(&cluster).is_err_and(|error| error.contains("503")));
    assert_eq!(exchange(tcp(&cluster.nodes()[0].addr), b""), "", "a silent connection is closed");
    assert_eq!(second.call(Request::Ping), Ok(Answer::Done));
    drop(first);
    wait_until("its place is free", || Guest::try_connect(&cluster).is_ok());
}

#[test]
fn connections_that_never_read_or_never_finish_hold_bounded_memory() {
    const BUDGET_MIB: u64 = 128;
    let mut cluster = Cluster::with(1, |options| options.limits.memory_mib = BUDGET_MIB);
    let mut people = People::sign_up(&cluster.cluster_file(), 3);
    people.start_chatting();

    let mut deaf = Guest::connect(&cluster);
    let sent = (0..4_000_000)
        .take_while(|_| deaf.socket.write(Message::Ping(vec![0; 125].into())).is_ok())
        .count();
    assert!(sent < 4_000_000, "a connection that never reads is dropped");

    let unfinished = [frame_header(MAX_FRAME_BYTES), vec![0; MAX_FRAME_BYTES - 1]].concat();
    let mut guests: Vec<Guest> = (0..64).map(|_| Guest::connect(&cluster)).collect();
    guests.iter_mut().for_each(|guest| drop(guest.socket.get_mut().write_all(&unfinished)));
    wait_until("most are dropped", || metric(&cluster, "lanternpost_slow_devices_total") > 56.0);
    let peak_mib = cluster.usage(0).peak_memory_bytes >> 20;
    println!("at most {peak_mib} MiB");
    assert!(peak_mib < BUDGET_MIB);
    people.wait_for_saves(8);
    people.assert_no_send_failed();
}

#[test]
#[cfg(target_os = "linux")]
fn silent_sockets_neither_use_up_the_open_files_nor_keep_others_out() {
    const OPEN_FILES: usize = 256;
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("limited");
    let script = format!("#!/bin/sh\nulimit -n {OPEN_FILES}\nexec '{PROGRAM}' \"$@\"\n");
    // If it were written here, a process that another test is starting could still have it open for
    // writing, and such a file can't be run.
    let mut write = std::process::Command::new("sh");
    write.args(["-c", r#"printf %s "$0" > "$1" && chmod 700 "$1""#, &script]).arg(&program);
    assert!(write.status().unwrap().success());
    let cluster = Cluster::with(1, |options| {
        options.program = program;
        options.tuning.flush_every_ms = 50;
        options.limits.handshake_timeout_ms = 600_000;
    });
    let mut people = People::sign_up(&cluster.cluster_file(), 3);
    people.start_chatting();
    let _silent: Vec<_> = (0..OPEN_FILES + 50).map(|_| tcp(&cluster.nodes()[0].addr)).collect();
    assert_eq!(Guest::connect(&cluster).call(Request::Ping), Ok(Answer::Done));
    people.wait_for_saves(40);
    people.assert_no_send_failed();
    assert!(!cluster.log_tail(0).contains("open files"));
}

#[test]
#[ignore = "a measurement"]
fn an_idle_connection_takes_under_20_kib() {
    const CONNECTIONS: u64 = 15_000;
    lanternpost_server::raise_open_file_limit();
    let mut cluster = Cluster::new(1);
    let before = cluster.usage(0).memory_bytes;
    let mut guests: Vec<Guest> = (0..CONNECTIONS).map(|_| Guest::connect(&cluster)).collect();
    guests.iter_mut().for_each(|guest| assert_eq!(guest.call(Request::Ping), Ok(Answer::Done)));
    let each = (cluster.usage(0).memory_bytes - before) / CONNECTIONS;
    println!("{each} bytes a connection");
    assert!(each < 20 * 1024);
}

#[cfg(target_os = "linux")]
#[test]
fn an_address_that_holds_every_seat_gives_way_to_others() {
    let cluster = Cluster::with(1, |options| options.limits.connections = 8);
    let from_elsewhere = || Guest::try_over(tcp_from_elsewhere(&cluster.nodes()[0].addr), &cluster);
    let pings = |guest: &mut Guest| assert_eq!(guest.call(Request::Ping), Ok(Answer::Done));
    let mut crowd: Vec<_> = (0..8).map(|_| from_elsewhere().unwrap()).collect();
    crowd.iter_mut().for_each(pings);
    let mut others: Vec<_> = (0..4).map(|_| Guest::connect(&cluster)).collect();
    for refused in [from_elsewhere(), Guest::try_connect(&cluster)] {
        assert!(refused.is_err_and(|error| error.contains("503")));
    }
    others.iter_mut().for_each(pings);
    wait_until("half of the crowd is gone", || metric(&cluster, "lanternpost_connections") == 8.0);
}

#[test]
fn one_address_that_stalls_its_handshakes_holds_up_only_itself() {
    let cluster = Cluster::with(1, |options| {
        options.limits.handshakes = 8;
        options.limits.handshakes_per_address = 4;
        options.limits.handshake_timeout_ms = 3_600_000;
    });
    let from_elsewhere = |first_bytes: &[u8]| {
        let mut stream = tcp_from_elsewhere(&cluster.nodes()[0].addr);
        stream.write_all(first_bytes).unwrap();
        stream
    };
    // Each has sent the first byte of a handshake, and no more.
    let stalled: Vec<_> = (0..100).map(|_| from_elsewhere(&[0x16])).collect();
    let behind_them = from_elsewhere(b"this is not TLS");
    let crowd: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..100).map(|_| scope.spawn(|| Guest::connect(&cluster))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    crowd.into_iter().for_each(|mut guest| assert_eq!(guest.call(Request::Ping), Ok(Answer::Done)));

    drop(stalled);
    exchange(behind_them, b"");
    wait_until("each has had its turn", || {
        metric(&cluster, "lanternpost_failed_handshakes_total") >= 101.0
    });
}

#[test]
fn silent_sockets_do_not_keep_a_health_check_waiting() {
    let cluster = Cluster::with(1, |options| options.limits.handshake_timeout_ms = 600_000);
    let http = &cluster.nodes()[0].http;
    let _silent: Vec<_> = (0..100).map(|_| tcp(http)).collect();
    assert!(get(tcp(http), "/health/alive").starts_with("HTTP/1.1 200"));
}

#[test]
fn half_sent_requests_do_not_keep_a_health_check_waiting() {
    let cluster = Cluster::with(1, |options| options.limits.handshake_timeout_ms = 600_000);
    let http = &cluster.nodes()[0].http;
    let begun: Vec<_> = (0..100).map(|_| tcp(http)).collect();
    // Those that the node has already closed may refuse the bytes.
    begun.iter().for_each(|mut socket| drop(socket.write_all(b"GET /health")));
    assert!(get(tcp(http), "/health/alive").starts_with("HTTP/1.1 200"));
}
