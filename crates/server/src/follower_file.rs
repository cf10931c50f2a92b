//! The list of followers, beside a node's settings. It stays when the data folder is put back.

use std::path::Path;
use std::sync::{Mutex, mpsc};

use anyhow::Result;
use lanternpost_replica::{FollowerNote, Followers};

use crate::twin_files;

const FOLLOWERS: &str = "followers.json";

pub(crate) struct FollowerFile {
    latest: Mutex<Followers>,
    /// To a thread that ends with it.
    unwritten: mpsc::Sender<Followers>,
}

impl FollowerFile {
    pub fn open(dir: &Path) -> Result<Self> {
        let (path, (unwritten, lists)) = (dir.join(FOLLOWERS), mpsc::channel::<Followers>());
        let found = twin_files::read(&path)?;
        std::thread::Builder::new().name("followers".into()).spawn(move || {
            for list in lists {
                if let Err(error) = twin_files::write(&path, &Vec::from_iter(list.counts())) {
                    tracing::warn!("{error:#}; a data folder that is put back may miss a follower");
                }
            }
        })?;
        Ok(Self { latest: Followers::from_counts(found.unwrap_or_default()).into(), unwritten })
    }
}

impl FollowerNote for FollowerFile {
    fn read(&self) -> Followers {
        self.latest.read()
    }

    fn write(&self, followers: &Followers) {
        self.latest.write(followers);
        self.unwritten.send(followers.clone()).ok();
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_replica::BackupFolder;

    use super::*;

    #[test]
    fn an_empty_file_stops_no_node_and_loses_no_follower() {
        let dir = tempfile::tempdir().unwrap();
        let (path, folder) =
            (dir.path().join(FOLLOWERS), BackupFolder { number: 1, path: "a".into() });
        twin_files::write(&path, &[(&folder, 1)]).unwrap();
        std::fs::write(path, "").unwrap();
        let found = FollowerFile::open(dir.path()).unwrap().read();
        assert_eq!(found, Followers::from_counts(vec![(folder, 1)]));
    }
}
