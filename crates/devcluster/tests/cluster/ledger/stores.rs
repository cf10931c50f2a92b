//! A folder, Garage and MinIO keep a ledger's objects alike.

use lanternpost_backup::{Extent, MemoryStore, Op, Reply};
use lanternpost_server::ledger::Store;
use lanternpost_server::s3::Access;

use crate::s3_server::S3Server;

/// More than one page of a listing.
const MANY: usize = 1_010;

fn put(name: &str) -> Op {
    Op::Put { name: name.into(), bytes: name.repeat(name.len() % 2).into() }
}

fn get(name: &str) -> Op {
    Op::Get { name: name.into() }
}

fn list(folder: &str, after: &str) -> Op {
    Op::list(folder, after)
}

async fn keeps_objects(store: &Store) {
    let mut model = MemoryStore::default();
    let puts = Vec::from_iter((0..MANY).rev().map(|number| put(&format!("1/all/{number:04}"))));
    let first = [get("1/all/0000"), list("1/all/", "")];
    let others = [put("1/all-else/1"), put("1/all-else/12"), put("1/all/0007")];
    let afters = ["", "0", "0003", "0999", "1009", "2"].map(|after| list("1/all/", after));
    let gets = ["1/all/0007", "1/all-else/1", "1/all-else/12", "2/all/1"].map(get);
    let read = |(name, start, end): (&str, _, _)| Op::Read { name: name.into(), start, end };
    let reads = [("1/all-else/12", 2, 5), ("1/all-else/12", 9, 99), ("2/all/1", 0, 1)].map(read);
    let firsts = ["1/all/", "1/all-else/", "2/"].map(|it| Op::First { folder: it.into() });
    let past_ends = [("1/all-else/12", 13, 14), ("1/all-else/1", 0, 1)].map(read);
    let deletes = ["1/all/0000", "2/all/1"].map(|it| Op::Delete { name: it.into() });
    let later = [&others[..], &afters, &gets, &reads, &past_ends, &firsts, &deletes, &first];
    for ops in [&first[..]].into_iter().chain(puts.chunks(16)).chain(later) {
        let replies = futures_util::future::join_all(ops.iter().map(|op| store.run(op.clone())));
        for (op, reply) in ops.iter().zip(replies.await) {
            let mut reply = reply.unwrap();
            if let Reply::Names(names) = &mut reply {
                names.sort();
            }
            assert_eq!(reply, model.run(op), "{op:?}");
        }
    }
}

/// A listing would show the stray object, so its absence shows that the folder was not read.
async fn confirms_the_end_of_an_aged_ledger_by_name(store: &Store) {
    let name = |number: u64| format!("{:016x}", 1_200_000 + number);
    for name in [0, 1, 2, 3, 6].map(name).into_iter().chain(["stray".into()]) {
        store.run(put(&format!("aged/{name}"))).await.unwrap();
    }
    let listed = async |after, extent| {
        let op = Op::List { folder: "aged/".into(), after: name(after), extent };
        let Ok(Reply::Names(mut names)) = store.run(op).await else { panic!("it is not listed") };
        names.sort();
        names
    };
    let all = [name(2), name(3), name(6), "stray".into()];
    for extent in (0..5).map(Extent::Expected).chain([Extent::Page]) {
        assert_eq!(listed(1, extent).await, all, "a record behind a gap is seen");
    }
    store.run(Op::Delete { name: format!("aged/{}", name(6)) }).await.unwrap();
    for count in [1, 2] {
        assert_eq!(listed(1, Extent::Expected(count)).await, all[..2]);
    }
    for count in [0, 3] {
        assert_eq!(listed(1, Extent::Expected(count)).await, [name(2), name(3), "stray".into()]);
    }
}

#[tokio::test]
async fn a_folder_keeps_objects() {
    let dir = tempfile::tempdir().unwrap();
    keeps_objects(&Store::in_folder(dir.path()).unwrap()).await;
}

#[tokio::test]
async fn an_aged_ledger_folder_is_not_read_for_a_change() {
    let dir = tempfile::tempdir().unwrap();
    confirms_the_end_of_an_aged_ledger_by_name(&Store::in_folder(dir.path()).unwrap()).await;
}

mod bucket {
    use super::*;

    async fn keeps_clusters_apart_and_never_seems_empty(mut server: S3Server) {
        let open = |access: &Access, key| Store::in_bucket(access, key).unwrap();
        let (access, all) = (server.access(), || list("1/all/", ""));
        keeps_objects(&open(&access, b"ours")).await;
        confirms_the_end_of_an_aged_ledger_by_name(&open(&access, b"ours")).await;
        assert_eq!(open(&access, b"them").run(all()).await, Ok(Reply::Names(Vec::new())));
        let mistyped = open(&Access { bucket: "mistyped".into(), ..access.clone() }, b"ours");
        for op in [all(), get("1/all/0000")] {
            assert_eq!(mistyped.run(op).await.unwrap_err(), "the store answers NoSuchBucket");
        }
        server.kill();
        assert!(open(&access, b"ours").run(all()).await.unwrap_err().contains("refused"));
    }

    #[tokio::test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    async fn garage_keeps_objects() {
        keeps_clusters_apart_and_never_seems_empty(S3Server::garage()).await;
    }

    #[tokio::test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    async fn minio_keeps_objects() {
        keeps_clusters_apart_and_never_seems_empty(S3Server::minio()).await;
    }
}
