//! How far the operator's folder has seen the ledger get. Nothing in a ledger shows that it has gone back.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};
use lanternpost_backup::{Halt, LedgerId, Place};
use lanternpost_server::control::{Order, Reply};
use lanternpost_server::files;
use serde::{Deserialize, Serialize};

use super::{ClusterStatus, ORDER_TIMEOUT, Operator};

const FILE: &str = "ledger-seen.json";
/// From this version on, every node can be asked to [survey](Order::SurveyLedger) the ledger.
const SURVEY_VERSION: lanternpost_wire::Version = 7;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Seen {
    ledger: LedgerId,
    /// For each shard, the place after the last record that it had applied.
    next: BTreeMap<u16, Place>,
}

impl Operator {
    /// Notes what the shards' leaders have applied. Two commands at once may leave either's note.
    pub(super) fn witness_ledger(&self, status: &ClusterStatus) -> Result<()> {
        let before = self.seen().unwrap_or_default();
        let mut seen = before.clone();
        let shards = status.nodes.iter().flat_map(|it| &it.report).flat_map(|it| &it.ledger.shards);
        for (shard, (ledger, next)) in shards.filter_map(|(shard, it)| Some((*shard, it.next?))) {
            if ledger > seen.ledger {
                seen = Seen { ledger, next: BTreeMap::new() };
            }
            if ledger == seen.ledger {
                seen.next.entry(shard).and_modify(|it| *it = next.max(*it)).or_insert(next);
            }
        }
        if seen == before { Ok(()) } else { files::write_json(&self.dir.join(FILE), &seen) }
    }

    /// The places that `ledger` must reach.
    pub(super) fn seen_of_ledger(&self, ledger: LedgerId) -> Result<BTreeMap<u16, Place>> {
        let seen = self.seen()?;
        Ok(if seen.ledger == ledger { seen.next } else { BTreeMap::new() })
    }

    fn seen(&self) -> Result<Seen> {
        let path = self.dir.join(FILE);
        if path.try_exists()? { files::read_json(&path) } else { Ok(Seen::default()) }
    }

    /// Has a node look at the live ledger. Gives the latest era that has claimed it, and why a recovery
    /// could not use it, if that is so.
    pub(super) fn survey_ledger(&self, status: &ClusterStatus) -> Result<(u64, Option<Halt>)> {
        let Some(ledger) = status.ledger.choice.as_ref().and_then(|it| it.live()) else {
            return Ok((0, None));
        };
        let seen = Vec::from_iter(self.seen_of_ledger(ledger)?);
        let order = Order::SurveyLedger(status.shards as u16, seen);
        let mut failure = anyhow!("no node answers");
        for node in status.nodes.iter().filter(|it| it.report.is_some()) {
            match self.call(&node.info.addr, ORDER_TIMEOUT).and_then(|mut it| it.ask(&order)) {
                Ok(Reply::LedgerSurvey(era, halt)) => return Ok((era, halt)),
                Ok(other) => bail!("unexpected answer: {other:?}"),
                Err(error) => failure = error,
            }
        }
        if status.active_version < Some(SURVEY_VERSION) { Ok((0, None)) } else { Err(failure) }
    }
}
