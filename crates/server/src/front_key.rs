//! The fronts' key, in a node's folder or the operator's.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternpost_wire::FrontKey;

use crate::files;
use crate::token::InvitationKey;

/// Where `dir` keeps it.
pub fn path(dir: &Path) -> PathBuf {
    dir.join("front.key")
}

/// The key that a cluster has until the operator replaces it.
fn first(dir: &Path) -> Result<FrontKey> {
    Ok(FrontKey::of_cluster(&InvitationKey::load(dir)?.0))
}

/// The key that is in force.
pub fn load(dir: &Path) -> Result<FrontKey> {
    let path = path(dir);
    if !path.try_exists()? {
        return first(dir);
    }
    let key = hex::FromHex::from_hex(files::read_text(&path)?.trim());
    Ok(FrontKey(key.with_context(|| format!("{} is damaged", path.display()))?))
}

/// Puts `key` in force.
pub fn save(dir: &Path, key: &FrontKey) -> Result<()> {
    files::write(&path(dir), &(hex::encode(key.0) + "\n"))
}

/// Whether the key in force is known to be another than the one that tokens give to nodes.
pub fn is_replaced(dir: &Path) -> bool {
    load(dir).ok().zip(first(dir).ok()).is_some_and(|(now, first)| now.0 != first.0)
}
