//! The fronts' key, in a node's folder or the operator's.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternpost_wire::FrontKey;

use crate::audit::SettingName;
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

/// The folder's own. A node goes by it only until the audit log has one.
pub fn load(dir: &Path) -> Result<FrontKey> {
    let path = path(dir);
    if !path.try_exists()? {
        return first(dir);
    }
    parse(&files::read_text(&path)?).with_context(|| format!("{} is damaged", path.display()))
}

/// Reads a file's text, or a setting's.
pub fn parse(text: &str) -> Option<FrontKey> {
    hex::FromHex::from_hex(text.trim()).ok().map(FrontKey)
}

/// How the audit log records it.
pub fn setting(key: &FrontKey) -> (SettingName, String) {
    (SettingName::FrontKey, hex::encode(key.0))
}

/// Writes the file that fronts need.
pub fn save(dir: &Path, key: &FrontKey) -> Result<()> {
    files::write(&path(dir), &(hex::encode(key.0) + "\n"))
}

/// Whether the folder's own is known to be another than the first.
pub fn is_replaced(dir: &Path) -> bool {
    load(dir).ok().zip(first(dir).ok()).is_some_and(|(now, first)| now.0 != first.0)
}
