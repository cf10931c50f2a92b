//! The list of followers, beside a node's settings. It stays when the data folder is put back.

use std::path::Path;
use std::sync::{Mutex, mpsc};

use anyhow::Result;
use lanternpost_replica::{FollowerNote, Followers};

use crate::files;

const FOLLOWERS: &str = "followers.json";

pub(crate) struct FollowerFile {
    latest: Mutex<Followers>,
    /// To a thread that ends with it.
    unwritten: mpsc::Sender<Followers>,
}

impl FollowerFile {
    pub fn open(dir: &Path) -> Result<Self> {
        let (path, (unwritten, lists)) = (dir.join(FOLLOWERS), mpsc::channel::<Followers>());
        let found = path.exists().then(|| files::read_json(&path)).transpose();
        let found = found.unwrap_or_else(|error| {
            tracing::warn!("{error:#}; going on with the data folder's list of followers");
            None
        });
        std::thread::Builder::new().name("followers".into()).spawn(move || {
            for list in lists {
                if let Err(error) = files::write_json(&path, &Vec::from_iter(list.counts())) {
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
    use super::*;

    #[test]
    fn an_empty_file_stops_no_node() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(FOLLOWERS), "").unwrap();
        assert_eq!(FollowerFile::open(dir.path()).unwrap().read(), Followers::default());
    }
}
