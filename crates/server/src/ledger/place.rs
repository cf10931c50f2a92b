//! The text by which a cluster says where its ledger is.

use std::fmt;

/// The word for the folder of a cluster on one machine. It holds no path, since that folder may move.
const SHARED_FOLDER: &str = "dev";

/// Where a ledger is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// In a backup's folder, whose follower carries out the operations.
    Follower {
        /// Where that folder was when the ledger began. It is only for people.
        path: String,
        /// The [identity](crate::files::identity) of the ledger's own folder, which no copy shares.
        identity: u64,
    },
    /// In the bucket with this URL.
    Bucket(String),
    /// In a folder that all nodes share, as those of `dev` do.
    SharedFolder,
}

impl Place {
    /// Reads [`Place::text`].
    pub fn parse(text: &str) -> Self {
        let follower = text.rsplit_once('#').and_then(|(path, identity)| {
            let identity = u64::from_str_radix(identity, 16).ok()?;
            Some(Self::Follower { path: path.into(), identity })
        });
        match follower {
            Some(follower) => follower,
            None if text == SHARED_FOLDER => Self::SharedFolder,
            None => Self::Bucket(text.into()),
        }
    }

    /// What a [`lanternpost_backup::Choice`] holds.
    pub fn text(&self) -> String {
        match self {
            Self::Follower { path, identity } => format!("{path}#{identity:016x}"),
            Self::Bucket(url) => url.clone(),
            Self::SharedFolder => SHARED_FOLDER.into(),
        }
    }

    /// What an operator types to name it.
    pub fn name(&self) -> &str {
        match self {
            Self::Follower { path: name, .. } | Self::Bucket(name) => name,
            Self::SharedFolder => SHARED_FOLDER,
        }
    }

    /// The identity of a follower's folder, wherever that has been moved.
    pub fn identity(&self) -> Option<u64> {
        match self {
            Self::Follower { identity, .. } => Some(*identity),
            _ => None,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SharedFolder => f.write_str("the cluster's own folder"),
            place => write!(f, "{:?}", place.name()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_read_back_whatever_its_path() {
        let follower = |path: &str| Place::Follower { path: path.into(), identity: 7 };
        let bucket = Place::Bucket("https://s3.example.com/dev".into());
        for place in [follower("/a#1"), follower("dev"), bucket, Place::SharedFolder] {
            assert_eq!(Place::parse(&place.text()), place);
        }
    }
}
