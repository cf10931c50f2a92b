//! The backups that have followed the cluster. Every node stores the list, and passes its news on.
//!
//! It is not in the map, since it is needed, and must be changed, while no group has a leader.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::stored::{self, FOLLOWERS_KEY, NODE_SLOT};
use crate::{Disk, DiskError};

/// A following backup's folder. It stays the same through restarts of the follower and its machine.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct BackupFolder {
    /// Drawn when the folder was made. Its copies have the same.
    #[n(0)]
    pub number: u64,
    /// Where it is on its machine.
    #[n(1)]
    pub path: String,
}

/// How often each folder has begun to follow or been retired. The higher count is the later word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Followers(#[n(0)] BTreeMap<BackupFolder, u64>);

/// A copy of the list outside the data folder, so that data from before a follower began waits for it too.
pub trait FollowerNote: Send + Sync {
    /// The last list written.
    fn read(&self) -> Followers;
    /// Replaces the list. It must not wait for a disk.
    fn write(&self, followers: &Followers);
}

impl FollowerNote for Mutex<Followers> {
    fn read(&self) -> Followers {
        self.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn write(&self, followers: &Followers) {
        self.lock().unwrap_or_else(PoisonError::into_inner).clone_from(followers);
    }
}

impl Followers {
    /// Those that the disk or the note has. The note then has them all.
    pub(crate) fn load(disk: &Disk, note: &dyn FollowerNote) -> Result<Self, DiskError> {
        let stored = disk.log.get(NODE_SLOT, FOLLOWERS_KEY).map(|it| stored::decode(&it));
        let mut all = note.read();
        if all.merge(&stored.transpose()?.unwrap_or_default()) {
            note.write(&all);
        }
        Ok(all)
    }

    /// Each folder, with its count.
    pub fn counts(&self) -> impl Iterator<Item = (&BackupFolder, &u64)> {
        self.0.iter()
    }

    /// The reverse of [`Followers::counts`].
    pub fn from_counts(counts: Vec<(BackupFolder, u64)>) -> Self {
        Self(counts.into_iter().collect())
    }

    /// Those that have not been retired.
    pub fn listed(&self) -> impl Iterator<Item = &BackupFolder> {
        self.0.iter().filter(|(_, changes)| *changes % 2 == 1).map(|(folder, _)| folder)
    }

    /// The word that lists or retires `folder`, unless it is so already.
    pub fn change(&self, folder: &BackupFolder, is_listed: bool) -> Option<Self> {
        let changes = self.0.get(folder).copied().unwrap_or(0);
        let word = || Self([(folder.clone(), changes.saturating_add(1))].into());
        ((changes % 2 == 1) != is_listed).then(word)
    }

    /// The listed folders whose place `new` takes. One that is in fact on
    /// another machine lists itself again.
    pub fn replaced_by(&self, new: &BackupFolder) -> Vec<BackupFolder> {
        self.listed().filter(|old| *old != new && old.path == new.path).cloned().collect()
    }

    /// Returns whether `other` had any news.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let mut news = other.0.clone();
        news.retain(|folder, changes| self.0.get(folder) < Some(changes));
        let has_news = !news.is_empty();
        self.0.extend(news);
        has_news
    }
}
