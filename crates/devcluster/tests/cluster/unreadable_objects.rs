//! Objects that a bucket lists and fails to read are neither lost nor safe.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use lanternpost_admin::{BackupEvent, Operator};
use lanternpost_server::pieces::S3Settings;
use lanternpost_wire::limits::MAX_PIECE_BYTES;
use lanternpost_wire::{Failure, Outage};
use serde_json::Value;

use crate::commands::Shell;
use crate::files::pieces_in;
use crate::raw::metric;
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, wait_until};

const REFUSED: u16 = 403;
const LOST: u16 = 404;

fn serve(
    mut stream: &TcpStream,
    objects: &mut BTreeMap<String, Vec<u8>>,
    fault: u16,
) -> io::Result<()> {
    let mut input = BufReader::new(stream);
    let lines = input.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
    let words = Vec::from_iter(head.iter().flat_map(|line| line.split(' ')));
    let [method, path, ..] = words[..] else { return Ok(()) };
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let mut given = vec![0; length.unwrap_or(0)];
    input.read_exact(&mut given)?;
    if method == "PUT" {
        objects.insert(path.into(), given);
    }
    let (status, body): (_, &[u8]) = match (method, objects.get(path)) {
        (_, None) => (404, b"NoSuchKey"),
        ("GET", Some(bytes)) if fault != 0 && bytes.len() == MAX_PIECE_BYTES => {
            (fault, if fault == LOST { b"NoSuchKey" } else { b"" })
        }
        ("GET" | "HEAD", Some(bytes)) => (200, bytes),
        _ => (200, b""),
    };
    let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream.write_all(format!("HTTP/1.1 {status} X\r\n{headers}\r\n\r\n").as_bytes())?;
    stream.write_all(if method == "HEAD" { b"" } else { body })
}

/// A cluster with a store on loopback, which answers reads of its largest objects with the status that is set.
fn cluster_with_store(nodes: usize, skip_backups: bool) -> (Cluster, Arc<AtomicU16>) {
    let (cluster, fault, _) = cluster_with_settings(nodes, skip_backups);
    (cluster, fault)
}

fn cluster_with_settings(
    nodes: usize,
    skip_backups: bool,
) -> (Cluster, Arc<AtomicU16>, S3Settings) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let fault = Arc::<AtomicU16>::default();
    let (flag, mut objects) = (fault.clone(), BTreeMap::new());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            serve(&stream, &mut objects, flag.load(SeqCst)).ok();
        }
    });
    let mut cluster = Cluster::new(nodes);
    let credentials = cluster.dir().join("credentials");
    std::fs::write(&credentials, "id\nsecret\n").unwrap();
    let (region, bucket) = ("here".into(), "files".into());
    let s3 = S3Settings { endpoint, region, bucket, credentials, skip_backups };
    crate::bucket::restart_with(&mut cluster, &Vec::from_iter(0..nodes), &s3);
    cluster.wait_ready(PATIENCE).unwrap();
    (cluster, fault, s3)
}

fn follow(cluster: &Cluster) -> mpsc::Receiver<BackupEvent> {
    let operator = Operator::open(&cluster.dir().join("operator")).unwrap();
    let (dir, (tell, events)) = (cluster.backup_dir(), mpsc::channel());
    std::thread::spawn(move || operator.follow(&dir, &mut |event| Ok(tell.send(event)?)));
    events
}

fn verify(cluster: &Cluster, options: &str) -> (Option<i32>, Value) {
    let dir = cluster.backup_dir();
    let output = Shell::new().output(&format!("cluster verify --json {}{options}", dir.display()));
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[test]
fn a_follower_that_lacks_an_unreadable_object_is_behind_and_calls_nothing_lost() {
    let (cluster, fault) = cluster_with_store(1, false);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    fault.store(REFUSED, SeqCst);
    let (events, mut said) = (follow(&cluster), String::new());
    let mut has_said = |words| {
        said.extend(events.try_iter().map(|event| format!("{event:?}")));
        said.contains(words)
    };
    wait_until("all else is copied", || verify(&cluster, "").1["status"] == "done");
    let (code, summary) = verify(&cluster, "");
    assert!(summary["lost_pieces"] == 0 && summary["unreadable_pieces"] == 1, "{summary}");
    assert_eq!(code, Some(4));
    wait_until("the follower says why", || has_said("fails to read"));
    wait_until("the metrics say so", || {
        metric(&cluster, "lanternpost_backup_files_behind") == 1.0
            && metric(&cluster, "lanternpost_files_unreadable_pieces") == 1.0
    });
    assert_eq!(metric(&cluster, "lanternpost_files_lost_pieces"), 0.0);
    wait_until("other files go on", || uploader.store(&cluster, 0, &[vec![1; 99].into()]).is_ok());
    assert!(!has_said("Ready"));

    fault.store(0, SeqCst);
    wait_until("it is ready", || has_said("Ready"));
    assert_eq!(verify(&cluster, "").0, Some(0));
}

#[test]
fn a_file_is_not_saved_while_the_follower_cannot_read_its_object() {
    let (cluster, fault) = cluster_with_store(1, false);
    let mut uploader = Uploader::sign_up(&cluster);
    let events = follow(&cluster);
    assert!(events.iter().any(|event| event == BackupEvent::Ready));
    fault.store(REFUSED, SeqCst);
    let sent = uploader.send(&cluster, 0);
    assert!(
        matches!(sent, Err(Failure::Unavailable { why: Outage::BackupBehind, .. })),
        "{sent:?}"
    );
    fault.store(0, SeqCst);
    wait_until("the follower has it", || pieces_in(&cluster.backup_dir()).len() == 2);
}

#[test]
fn a_restore_goes_without_unreadable_objects_only_if_they_are_given_up() {
    let (mut cluster, fault) = cluster_with_store(1, false);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    fault.store(REFUSED, SeqCst);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    cluster.operator().back_up(&dir, &mut |_| Ok(())).unwrap_err();
    cluster.kill(0).unwrap();
    let (operator, addr) = (cluster.dir().join("operator"), &cluster.nodes()[0].addr);
    let restore =
        format!("cluster --operator {} restore {} a={addr}", operator.display(), dir.display());
    shell.fails(&restore, "--give-up-files");
    shell.run(&format!("{restore} --give-up-files"));
}

#[test]
fn verify_passes_a_backup_without_its_bucket_only_if_it_is_told_to() {
    let (cluster, _) = cluster_with_store(1, true);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    cluster.operator().wait_settled(PATIENCE).unwrap();
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap();
    let (code, summary) = verify(&cluster, "");
    assert_eq!((code, &summary["pieces_left_out"]), (Some(4), &2.into()));
    assert_eq!(verify(&cluster, " --skip-bucket").0, Some(0));
}

#[test]
fn a_backup_gets_past_a_lost_object_while_a_node_is_dead() {
    let (mut cluster, fault) = cluster_with_store(3, false);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    fault.store(LOST, SeqCst);
    cluster.kill(2).unwrap();
    let summary = cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap();
    assert_eq!((summary.lost_pieces, pieces_in(&cluster.backup_dir()).len()), (1, 1));
}

#[test]
fn a_ready_follower_copies_what_comes_after_an_unreadable_object() {
    let (cluster, fault) = cluster_with_store(1, false);
    let mut uploader = Uploader::sign_up(&cluster);
    let events = follow(&cluster);
    assert!(events.iter().any(|event| event == BackupEvent::Ready));
    fault.store(REFUSED, SeqCst);
    uploader.send(&cluster, 0).unwrap_err();
    wait_until("it has the later piece", || pieces_in(&cluster.backup_dir()).len() == 1);
}

#[test]
fn an_unreadable_object_is_left_out_with_the_rest_of_a_bucket_that_is_skipped() {
    let (mut cluster, fault, s3) = cluster_with_settings(1, false);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    fault.store(REFUSED, SeqCst);
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap_err();
    crate::bucket::restart_with(&mut cluster, &[0], &S3Settings { skip_backups: true, ..s3 });
    fault.store(0, SeqCst);
    cluster.operator().wait_settled(PATIENCE).unwrap();
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap();
    assert_eq!(verify(&cluster, " --skip-bucket").0, Some(0));
    assert_eq!(verify(&cluster, "").1["pieces_left_out"], 1);
}
