//! How far each following backup has copied a shard's files.

use lanternpost_replica::Kv;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::keys::Space;

/// How many runs a shard remembers.
const MAX_COPIERS: usize = 32;

/// What one run of a follower says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Copier {
    /// The number in its markers.
    #[n(0)]
    pub run: u64,
    /// Names its folder.
    #[n(1)]
    pub folder: u64,
    /// It has synced the pieces up to this position of the file log.
    #[n(2)]
    pub position: u64,
    /// Whether it has reached that log's end since it started.
    #[n(3)]
    pub has_caught_up: bool,
}

impl Copier {
    /// In the order in which they last spoke.
    pub fn all(kv: &Kv) -> Vec<Self> {
        Space::FileCopiers.key().get(kv).unwrap_or_default()
    }

    /// Words may come out of order. A folder whose follower keeps restarting pushes no other out.
    pub(crate) fn note(mut self, kv: &mut Kv) {
        let mut all = Self::all(kv);
        if let Some(before) = all.extract_if(.., |it| it.run == self.run).next() {
            self.position = self.position.max(before.position);
            self.has_caught_up |= before.has_caught_up;
        }
        if all.len() == MAX_COPIERS {
            all.remove(all.iter().position(|it| it.folder == self.folder).unwrap_or(0));
        }
        all.push(self);
        Space::FileCopiers.key().put(kv, &all);
    }
}
