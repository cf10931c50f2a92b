//! Nothing links to the newest pointer, pack or cut, so each of these is followed by a *receipt*. Without
//! that, its loss would leave an earlier state that looks whole.
//!
//! The receipt of a pointer or a pack repeats its heads, so that a shard can still be compared with them.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_backup::Op;

use crate::objects::{first, get, list};
use crate::{Error, Objects};

/// The newest of something, as far as it is there.
pub(crate) struct Newest<T> {
    pub found: T,
    /// An object that was stored and is gone or damaged, and that may have led further.
    pub lost: Option<String>,
}

pub(crate) const RECEIPTS: &str = "receipts/";

/// Stores the receipt of an object that is stored.
pub(crate) fn put_receipt(name: &str, bytes: Bytes) -> Op {
    Op::Put { name: format!("{RECEIPTS}{name}"), bytes }
}

/// What counts as the content of an object.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Objects,
    ObjectsOrReceipts,
}

/// A folder of objects that have receipts, in which the newest sorts first.
pub(crate) struct Series<'a, T> {
    pub objects: &'a dyn Objects,
    pub folder: String,
    pub decode: fn(&str, Option<Bytes>) -> Result<T, Error>,
}

impl<T> Series<'_, T> {
    /// The newest that is sound, with its name. Receipts are listed first, since the writer may go on.
    pub async fn newest(&self, reading: Reading) -> Result<Newest<Option<(String, T)>>, Error> {
        let receipt = first(self.objects, &format!("{RECEIPTS}{}", self.folder)).await?;
        let stored = receipt.map(|name| name[RECEIPTS.len()..].to_owned());
        let Some(name) = first(self.objects, &self.folder).await?.into_iter().chain(stored).min()
        else {
            return Ok(Newest { found: None, lost: None });
        };
        if let Entry::Sound(value) = self.examine(&name, reading).await? {
            return Ok(Newest { found: Some((name, value)), lost: None });
        }
        // If that one has only been trimmed meanwhile, there is a newer one by now.
        let mut lost = None;
        for name in self.names().await? {
            match self.examine(&name, reading).await? {
                Entry::Sound(value) => return Ok(Newest { found: Some((name, value)), lost }),
                Entry::Lost => lost = lost.or(Some(name)),
                Entry::Unsynced => {}
            }
        }
        Ok(Newest { found: None, lost })
    }

    /// The whole names of all that are there or have a receipt, from the newest.
    pub async fn names(&self) -> Result<Vec<String>, Error> {
        let receipts = list(self.objects, &format!("{RECEIPTS}{}", self.folder), "").await?;
        let names = list(self.objects, &self.folder, "").await?.into_iter().chain(receipts);
        Ok(BTreeSet::from_iter(names).iter().map(|it| format!("{}{it}", self.folder)).collect())
    }

    /// `None` if it is missing or damaged.
    pub async fn read(&self, name: &str) -> Result<Option<T>, Error> {
        Ok((self.decode)(name, get(self.objects, name).await?).ok())
    }

    async fn examine(&self, name: &str, reading: Reading) -> Result<Entry<T>, Error> {
        let object = get(self.objects, name).await?;
        Ok(match (self.decode)(name, object.clone()) {
            Ok(value) => Entry::Sound(value),
            Err(_) if reading == Reading::Objects => Entry::Lost,
            Err(_) => {
                let receipt = get(self.objects, &format!("{RECEIPTS}{name}")).await?;
                match (self.decode)(name, receipt.clone()) {
                    Ok(value) => Entry::Sound(value),
                    Err(_) if object.iter().chain(&receipt).all(Bytes::is_empty) => Entry::Unsynced,
                    Err(_) => Entry::Lost,
                }
            }
        })
    }
}

enum Entry<T> {
    Sound(T),
    Lost,
    /// The store has no byte of it or its receipt. A power cut of the store leaves that, or else no trace
    /// at all, so the two are treated alike.
    Unsynced,
}
