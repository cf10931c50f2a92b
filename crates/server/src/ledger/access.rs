//! What it takes to write to a ledger directly.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Place, Store};
use crate::audit::SettingName;
use crate::{files, s3};

/// In a node's folder or the operator's. It holds secrets.
const FILE: &str = "ledger-access.json";

/// A store that nodes and the operator reach by themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// An S3 bucket.
    Bucket(s3::Access),
    /// The absolute path of a folder, for nodes that all run on one machine.
    SharedFolder(PathBuf),
}

impl Access {
    /// Where it leads.
    pub fn place(&self) -> Place {
        match self {
            Self::Bucket(access) => Place::Bucket(access.url()),
            Self::SharedFolder(_) => Place::SharedFolder,
        }
    }

    /// The ledgers of the cluster that has this key. It makes no request.
    pub fn open(&self, cluster_key: &[u8]) -> Result<Store> {
        match self {
            Self::Bucket(access) => Store::in_bucket(access, cluster_key),
            Self::SharedFolder(dir) => Store::in_folder(dir),
        }
    }

    /// How the audit log records it, if it is a bucket's.
    pub fn setting(&self) -> Option<(SettingName, String)> {
        let Self::Bucket(access) = self else { return None };
        Some((SettingName::BucketKey(access.url()), serde_json::to_string(self).ok()?))
    }

    /// All that are kept in `dir`, with the latest last.
    pub fn load_all(dir: &Path) -> Result<Vec<Self>> {
        let path = dir.join(FILE);
        if path.try_exists()? { files::read_json(&path) } else { Ok(Vec::new()) }
    }

    /// The one in `dir` that leads to `place`.
    pub fn load(dir: &Path, place: &Place) -> Result<Option<Self>> {
        Ok(Self::load_all(dir)?.into_iter().find(|it| it.place() == *place))
    }

    /// Keeps it in `dir`, in place of an earlier one to the same place. Those to other places stay,
    /// since a ledger that was left is still to be told so.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let mut all = Self::load_all(dir)?;
        all.retain(|it| it.place() != self.place());
        all.push(self.clone());
        files::write_json(&dir.join(FILE), &all)
    }
}
