//! The latest word on the ledger, beside a node's settings. It stays when the data folder is put back.

use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use lanternpost_backup::Choice;

use crate::files;

const FILE: &str = "ledger.json";

pub fn read(dir: &Path) -> Option<Choice> {
    let path = dir.join(FILE);
    path.exists().then(|| files::read_json(&path)).transpose().unwrap_or_else(|error| {
        tracing::warn!("{error:#}; going on with what the data and the peers say of the ledger");
        None
    })
}

pub fn write(dir: &Path, word: &Choice) -> Result<()> {
    files::write_json(&dir.join(FILE), word)
}

/// Starts a thread that writes each word that it is sent, and ends with the sender.
pub fn start_writer(dir: &Path) -> Result<mpsc::Sender<Choice>> {
    let (dir, (sender, words)) = (dir.to_owned(), mpsc::channel());
    std::thread::Builder::new().name("ledger note".into()).spawn(move || {
        for word in words {
            if let Err(error) = write(&dir, &word) {
                tracing::warn!("{error:#}; a data folder that is put back may miss the ledger");
            }
        }
    })?;
    Ok(sender)
}
