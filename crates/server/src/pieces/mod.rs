//! Where files' pieces are kept: in a folder, or in a bucket.

mod bucket;
mod folder;

use std::path::Path;

use serde::{Deserialize, Serialize};

pub(crate) use self::bucket::S3Bucket;
pub use self::bucket::S3Settings;
pub use self::folder::PieceFolder;
pub use crate::files::PIECES as FOLDER;

/// A node's settings under `[files]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FileSettings {
    /// What the files of an account may take, unless it has a limit of its own.
    pub account_bytes: u64,
    /// The free space that pieces leave on their disk. By default that follows the disk's size.
    pub reserve_bytes: Option<u64>,
    // It takes files off the nodes' disks, which at 3 TB a day would fill in weeks. It is off because
    // it needs a store of the operator's. Turn it on before the disks fill. See journal/decisions/files-on-nodes.md.
    /// The bucket to keep pieces in, in place of the nodes' disks. Give every node the same.
    pub s3: Option<S3Settings>,
}

impl Default for FileSettings {
    fn default() -> Self {
        let account_bytes = lanternpost_node::Limits::default().account_file_bytes;
        Self { account_bytes, reserve_bytes: None, s3: None }
    }
}

impl FileSettings {
    /// The pieces of the node whose data is in `data`.
    pub fn folder(&self, data: &Path) -> PieceFolder {
        PieceFolder::new(data.join(FOLDER), self.reserve_bytes)
    }

    /// Whether following backups copy files.
    pub(crate) fn are_backed_up(&self) -> bool {
        self.s3.as_ref().is_none_or(|s3| !s3.skip_backups)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
