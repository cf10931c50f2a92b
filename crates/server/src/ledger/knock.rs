//! How a restore asks whether a cluster still runs on a ledger, when it can reach none of the nodes.
//!
//! It stores `knocks/NUMBER`, and the node that leads the first shard answers with `knocks/NUMBER-NODE`.

use std::time::Duration;

use bytes::Bytes;
use lanternpost_backup::{Op, Reply};

const FOLDER: &str = "knocks/";
/// The first version whose nodes answer.
pub const VERSION: lanternpost_wire::Version = 7;
/// How often that node looks.
pub const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Lists knocks and their answers.
pub fn list() -> Op {
    Op::list(FOLDER, "")
}

/// The answers of `node` to those in the listing that have none.
pub fn answers(listing: &Reply, node: u16) -> Vec<Op> {
    let knocks = listing.names().into_iter().flatten().filter_map(|it| it.parse().ok().map(Knock));
    let open = knocks.filter(|it| it.answerer(listing).is_none());
    open.map(|it| Op::Put { name: it.name(Some(node)), bytes: Bytes::new() }).collect()
}

/// One question, by a number that no other has.
#[derive(Clone, Copy)]
pub struct Knock(pub u64);

impl Knock {
    /// Asks it.
    pub fn put(self) -> Op {
        Op::Put { name: self.name(None), bytes: Bytes::new() }
    }

    /// The node that has answered it, if the listing has one.
    pub fn answerer(self, listing: &Reply) -> Option<u16> {
        let own = format!("{}-", self.0);
        listing.names()?.find_map(|it| it.strip_prefix(&own)?.parse().ok())
    }

    /// Deletes it, and then its answer.
    pub fn deletions(self, answerer: Option<u16>) -> impl Iterator<Item = Op> {
        let objects = [None].into_iter().chain(answerer.map(Some));
        objects.map(move |it| Op::Delete { name: self.name(it) })
    }

    fn name(self, answerer: Option<u16>) -> String {
        format!("{FOLDER}{}{}", self.0, answerer.map(|it| format!("-{it}")).unwrap_or_default())
    }
}
