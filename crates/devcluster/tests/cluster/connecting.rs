//! What a device's connection costs.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use lanternpost_client::Probe;
use lanternpost_wire::{Answer, Request};

use crate::raw::{Guest, metric, tcp, tls};
use crate::world::{Cluster, read_cluster_file};

/// Copies one way, and notes `way` before each piece.
fn relay(mut from: TcpStream, mut to: TcpStream, way: char, ways: Arc<Mutex<Vec<char>>>) {
    let mut buffer = [0; 16 * 1024];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        ways.lock().unwrap().push(way);
        to.write_all(&buffer[..length]).ok();
    }
}

#[test]
fn after_tcp_the_first_answer_takes_one_round_trip_for_tls_and_its_own() {
    let cluster = Cluster::new(1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (addr, node) = (listener.local_addr().unwrap(), tcp(&cluster.nodes()[0].addr));
    let ways = Arc::new(Mutex::new(Vec::new()));
    let noted = ways.clone();
    thread::spawn(move || {
        let device = listener.accept().unwrap().0;
        let back = (node.try_clone().unwrap(), device.try_clone().unwrap(), noted.clone());
        thread::spawn(move || relay(back.0, back.1, '<', back.2));
        relay(device, node, '>', noted);
    });
    let file = read_cluster_file(&cluster.cluster_file());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut probe = Probe::connect(&file, &addr.to_string()).await.unwrap();
        assert_eq!(probe.call(Request::Ping).await, Ok(Answer::Done));
    });
    let mut ways = ways.lock().unwrap().clone();
    ways.dedup();
    assert_eq!(String::from_iter(ways), "><><");
}

#[test]
fn idle_pings_do_not_reach_the_core() {
    let cluster = Cluster::new(1);
    let mut guests: Vec<_> = (0..40).map(|_| Guest::connect(&cluster)).collect();
    let before = metric(&cluster, "lanternpost_calls_total");
    for guest in &mut guests {
        assert_eq!(guest.call(Request::Ping), Ok(Answer::Done));
        thread::sleep(Duration::from_millis(25));
    }
    // A core that a busy machine holds up gets those that come meanwhile.
    assert!(metric(&cluster, "lanternpost_calls_total") - before < 40.0);
}

#[test]
fn a_full_node_closes_an_idle_standby_for_a_newcomer_but_not_for_another_standby() {
    let cluster = Cluster::with(1, |options| options.limits.connections = 2);
    let [mut idle, mut used] = [(); 2].map(|()| Guest::connect(&cluster));
    for guest in [&mut idle, &mut used] {
        assert_eq!(guest.call(Request::Standby(2)), Ok(Answer::Done));
    }
    assert!(used.call(Request::Removal).is_err());

    let mut standby = tls(&cluster, "lanternpost-device/3 lanternpost-standby", None);
    assert!(standby.conn.complete_io(&mut standby.sock).is_err());
    assert_eq!(idle.call(Request::Ping), Ok(Answer::Done));

    let mut newcomer = Guest::connect(&cluster);
    let ended = idle.socket.get_mut().sock.read(&mut [0]);
    assert!(matches!(ended, Ok(0)), "{ended:?}");
    assert!(Guest::try_connect(&cluster).is_err_and(|error| error.contains("503")));
    for guest in [&mut newcomer, &mut used] {
        assert_eq!(guest.call(Request::Ping), Ok(Answer::Done));
    }
}
