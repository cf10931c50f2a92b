//! The latest word on the ledger, beside a node's settings. It stays when the data folder is put back.

use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use lanternpost_backup::Choice;

use crate::twin_files;

const FILE: &str = "ledger.json";

pub fn read(dir: &Path) -> Result<Option<Choice>> {
    twin_files::read(&dir.join(FILE))
}

pub fn write(dir: &Path, word: &Choice) -> Result<()> {
    twin_files::write(&dir.join(FILE), word)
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
