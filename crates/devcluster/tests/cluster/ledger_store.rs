//! A folder, Garage and MinIO keep a ledger's objects alike.

use lanternpost_server::ledger::Store;
use lanternpost_server::s3::Access;

use crate::s3_server::S3Server;

/// More than one page of a listing.
const MANY: usize = 1_010;

async fn keeps_objects(store: &Store) {
    assert_eq!(store.get("1/records/0").await.unwrap(), None);
    assert_eq!(store.list("1/records").await.unwrap(), Vec::<String>::new());
    let names = Vec::from_iter((0..MANY).map(|number| format!("1/records/{number:04}")));
    for some in names.rchunks(16) {
        let puts = some.iter().map(|name| store.put(name, name.clone().into()));
        futures_util::future::try_join_all(puts).await.unwrap();
    }
    store.put("10/records/0000", "".into()).await.unwrap();
    store.put(&names[7], names[7].clone().into()).await.unwrap();
    assert_eq!(store.list("1").await.unwrap(), names);
    assert_eq!(store.get(&names[7]).await.unwrap().unwrap(), names[7]);
    assert_eq!(store.get("10/records/0000").await.unwrap().unwrap(), "");
}

#[tokio::test]
async fn a_folder_keeps_objects() {
    let dir = tempfile::tempdir().unwrap();
    keeps_objects(&Store::in_folder(dir.path()).unwrap()).await;
}

mod bucket {
    use super::*;

    async fn keeps_ledgers_apart_and_never_seems_empty(mut server: S3Server) {
        let open = |access: &Access, key, number| Store::in_bucket(access, key, number).unwrap();
        let access = server.access();
        keeps_objects(&open(&access, b"ours", 1)).await;
        for other in [open(&access, b"ours", 2), open(&access, b"them", 1)] {
            assert!(other.list("1").await.unwrap().is_empty());
        }
        let mistyped = open(&Access { bucket: "mistyped".into(), ..access.clone() }, b"ours", 1);
        assert!(mistyped.list("1").await.is_err() && mistyped.get("1/claim").await.is_err());
        server.kill();
        assert!(open(&access, b"ours", 1).list("1").await.is_err());
    }

    #[tokio::test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    async fn garage_keeps_objects() {
        keeps_ledgers_apart_and_never_seems_empty(S3Server::garage()).await;
    }

    #[tokio::test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    async fn minio_keeps_objects() {
        keeps_ledgers_apart_and_never_seems_empty(S3Server::minio()).await;
    }
}
