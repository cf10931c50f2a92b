//! Where the nodes are, so that a restore looks for each of them even if its operator's folder knows none.
//!
//! Each address is the name of an empty object, which no damage can change.

use std::collections::BTreeSet;

use futures_executor::block_on;
use lanternpost_backup::Op;

use crate::objects::{all, ask, list};
use crate::{Cut, Error, Objects};

/// Some stores take no longer part of a name.
const MOST_NAME_BYTES: usize = 255;

/// That of the cluster which was founded or restored in `era`.
fn folder(era: u64) -> String {
    format!("backup/nodes/{era:016x}/")
}

/// Makes the store's list the same as `addresses`.
pub(crate) async fn note(
    objects: &dyn Objects,
    era: u64,
    addresses: &[String],
) -> Result<(), Error> {
    let names = addresses.iter().map(hex::encode).filter(|it| it.len() <= MOST_NAME_BYTES);
    let (wanted, folder) = (BTreeSet::from_iter(names), folder(era));
    let found = BTreeSet::from_iter(list(objects, &folder, "").await?);
    let put = |name| Op::Put { name: format!("{folder}{name}"), bytes: Default::default() };
    let delete = |name| Op::Delete { name: format!("{folder}{name}") };
    let puts = Vec::from_iter(wanted.difference(&found).map(put));
    for ops in [puts, found.difference(&wanted).map(delete).collect()] {
        all(Vec::from_iter(ops.into_iter().map(|op| ask(objects, op)))).await?;
    }
    Ok(())
}

impl Cut {
    /// Where its cluster's nodes last were, if those have written to `objects`.
    pub fn addresses(&self, objects: &dyn Objects) -> Result<Vec<String>, Error> {
        let names = block_on(list(objects, &folder(self.era()), ""))?;
        Ok(names.iter().filter_map(|it| String::from_utf8(hex::decode(it).ok()?).ok()).collect())
    }
}
