//! Version 1 has one file for each shard, all of one instant, and no log.

use lanternpost_node::backup::{Catalog, ConsistentCut, Point};
use serde::{Deserialize, Serialize};

use crate::archive::chunks::{ChunkFile, Sum};
use crate::archive::copy::Layer;
use crate::archive::{Copy, CopyFiles, Manifest, digest, log};

#[derive(Serialize, Deserialize)]
struct FirstManifest {
    version: u32,
    authority: String,
    era: u64,
    taken_at_s: u64,
    shards: Vec<Sum>,
}

/// The manifest, and the name of its cut.
pub(in crate::archive) fn read(text: &str) -> serde_json::Result<(Manifest, String)> {
    let first: FirstManifest = serde_json::from_str(text)?;
    let id = digest(&first);
    Ok((first.into(), id))
}

impl From<FirstManifest> for Manifest {
    fn from(FirstManifest { version, authority, era, taken_at_s, shards }: FirstManifest) -> Self {
        let mut catalog = Catalog::new(0, era, shards.len() as u16);
        let point = |copy| Point { copy, ..Point::default() };
        let points = (0..shards.len() as u64).map(point).collect();
        catalog.cut = Some(ConsistentCut { points, behind: Vec::new(), is_followed: false });
        let copies = (0..).zip(shards).map(|(shard, sum)| {
            let file = ChunkFile { name: format!("shard-{shard}"), sum };
            let files = CopyFiles { last: Layer { file, earlier_bytes: 0 }, inventory: None };
            (u64::from(shard), Copy { shard, files: Some(files), first_log: 0 })
        });
        let (copies, log) = (copies.collect(), log::End::default());
        Self { version, authority, taken_at_s, catalog, copies, log, files: Default::default() }
    }
}
