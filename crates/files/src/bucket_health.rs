//! What a node reports of its bucket. It asks every few seconds, so that an idle cluster knows too.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_wire::Piece;

use crate::{Bucket, FileService, PieceName};

const PROBE_EVERY_MS: u64 = 3_000;

/// The name of an object that no bucket has.
pub(crate) fn absent_piece() -> PieceName {
    PieceName { shard: 0, upload: 0, hash: Piece::of(b"").hash }
}

impl FileService {
    pub(crate) async fn put_in_bucket(
        &self,
        bucket: &dyn Bucket,
        name: PieceName,
        bytes: Bytes,
    ) -> io::Result<()> {
        let size = bytes.len();
        let result = self.with_bucket(bucket.put(name, bytes)).await;
        let refused = &mut self.state().bucket_health.refused;
        match &result {
            Ok(()) => drop(refused.take_if(|(failed, _)| *failed <= size)),
            Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
                let why =
                    format!("it refuses {size} bytes as too large; raise that limit to 2 MiB");
                *refused = Some((size, why));
            }
            Err(_) => {}
        }
        result
    }

    pub(crate) async fn probe_bucket(self: Arc<Self>) {
        let Some(bucket) = &self.config.bucket else { return };
        let probe = || self.in_time(bucket.get(absent_piece()));
        loop {
            self.runtime.sleep(PROBE_EVERY_MS).await;
            let error = if probe().await.is_ok() { None } else { probe().await.err() };
            self.state().bucket_health.unreached = error.map(|it| it.to_string());
            // No device may bring another such piece here once the limit has been raised.
            let refused = self.state().bucket_health.refused.as_ref().map(|(size, _)| *size);
            if let Some(bytes) = refused.map(|size| Bytes::from(vec![0; size])) {
                let name = PieceName { hash: Piece::of(&bytes).hash, ..absent_piece() };
                if self.put_in_bucket(&**bucket, name, bytes).await.is_ok() {
                    self.in_time(bucket.delete(name)).await.ok();
                }
            }
        }
    }
}
