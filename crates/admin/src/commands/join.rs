//! Setting a node's folder up from its token. A repeat does what is left to do, or fails.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_server::pki::{Credentials, ensure_no_keys};
use lanternpost_server::{Settings, Token, counter, runtime};

use super::remark;

/// The options of `node join`.
#[derive(Default)]
pub(super) struct Joining {
    pub data: Option<PathBuf>,
    pub memory_mib: Option<u64>,
    pub backup: Option<PathBuf>,
}

pub(super) fn join(dir: &Path, token: &Token, options: &Joining) -> Result<()> {
    ensure!(
        token.restore.is_some() || options.backup.is_none(),
        "--backup needs a token from `lanternpost cluster restore`"
    );
    options.backup.iter().try_for_each(|it| crate::backup_place::ensure_no_secret(it))?;
    fs::create_dir_all(dir).with_context(|| format!("can't create {}", dir.display()))?;
    let folder = File::open(dir)?;
    let is_free = folder.try_lock().is_ok();
    let set_up = if Settings::exist_in(dir) { repeat } else { begin };
    let result = set_up(dir, token, options, is_free);
    // Closing would not do, while a process that is being started has a copy of the descriptor.
    folder.unlock()?;
    result
}

fn begin(dir: &Path, token: &Token, options: &Joining, is_free: bool) -> Result<()> {
    ensure!(is_free, "another command is using {}; choose another folder", dir.display());
    ensure_no_keys(dir, Some(&token.credentials))?;
    let mut settings = token.settings(options.data.clone().unwrap_or("data".into()));
    settings.limits.memory_mib = options.memory_mib.unwrap_or(settings.limits.memory_mib);
    load_backup(dir, token, &settings, options)?;
    token.install(dir, &settings)
}

fn repeat(dir: &Path, token: &Token, options: &Joining, is_stopped: bool) -> Result<()> {
    let (settings, held) = (Settings::load(dir)?, Credentials::load(dir)?);
    let eras = held.era().zip(token.credentials.era());
    ensure!(
        settings.node.id == token.node.id
            && held.authority == token.credentials.authority
            && eras.is_none_or(|(held, given)| held == given),
        "{} belongs to another node, {}; choose another --dir",
        dir.display(),
        settings.node.name
    );
    let is_data = |data: &PathBuf| {
        *data == settings.data
            || data.canonicalize().is_ok_and(|it| settings.data.canonicalize().ok() == Some(it))
    };
    ensure!(
        options.data.iter().all(is_data),
        "this node is set up with its data in {}; to move that, change `data` in its node.toml",
        settings.data.display()
    );
    let memory_mib = settings.limits.memory_mib;
    ensure!(
        options.memory_mib.is_none_or(|given| given == memory_mib),
        "this node is set up with {memory_mib} MiB; to change that, set `memory_mib` in its node.toml"
    );
    // A machine may repeat its command at each start, so a folder that has run is left alone.
    if counter::has_joined(dir) {
        if options.backup.is_some() {
            remark("This node has already been in its cluster, so the backup is not loaded again.");
        }
    } else if token.restore.is_some() && settings.joined_at.is_none() {
        // That version kept no note, so the data may only be out of sight.
        remark(
            "Version 0.2.0 set this folder up, so the backup is not loaded again. If the restored \
             cluster has never run and this node's data is gone, join again in a new folder.",
        );
    } else if token.restore.is_some() {
        ensure!(is_stopped, "the node in {} is already running", dir.display());
        if !runtime::is_restored(dir, &settings)? {
            load_backup(dir, token, &settings, options)?;
        }
    }
    if held == token.credentials { Ok(()) } else { renew(dir, &held, &token.credentials) }
}

fn renew(dir: &Path, held: &Credentials, given: &Credentials) -> Result<()> {
    if given.chain()?.len() < held.chain()?.len() {
        remark(
            "This token is of an authority that has been replaced, so the node keeps its newer key.",
        );
    } else if held.names_its_issuers_key()? && !given.names_its_issuers_key()? {
        remark("This token is from version 0.2.0, so the node keeps the newer key that it has.");
    } else {
        given.install(dir)?;
        remark(
            "The node uses this token's key from its next start. Its earlier key still counts; if \
             that has leaked, run `lanternpost cluster revoke-node`.",
        );
    }
    Ok(())
}

fn load_backup(dir: &Path, token: &Token, settings: &Settings, options: &Joining) -> Result<()> {
    match (&token.restore, &options.backup) {
        (Some(_), Some(backup)) => crate::restore(dir, settings, token, backup),
        (Some(_), None) if !token.needs_backup_folder() => {
            crate::restore(dir, settings, token, Path::new(""))
        }
        (Some(_), None) => bail!("this token restores a cluster; name its backup with --backup"),
        (None, _) => Ok(()),
    }
}

#[cfg(test)]
mod tests;
