//! Reads all of the ledger now and then, to find a loss while the shards still have every change.
//!
//! The node that leads the first shard does this. It only reports: a ledger may have changes that this
//! node's shards lack, or be another cluster's by now, so retiring it is left to the operator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use lanternpost_backup::{Chain, Choice, Halt, Reading};
use lanternpost_node::NodeLane;
use tokio::time::sleep;

use super::Shared;
use super::input::visit;

/// One object is read this often.
const GAP: Duration = Duration::from_millis(50);
/// The first pass waits for this share of the rest between two, as does one after a pass that could not end.
const SOONER: u32 = 168;
/// Damage counts once it has been seen again after this.
const SECOND_LOOK: Duration = Duration::from_secs(2);

pub(super) async fn keep(shared: Arc<Shared>) {
    let rest = Duration::from_millis(shared.settings.tuning.scrub_every_ms);
    let mut pause = rest / SOONER;
    loop {
        sleep(pause.max(GAP)).await;
        pause = if pass(&shared).await.unwrap_or(false) { rest } else { rest / SOONER };
    }
}

/// Whether it has found the ledger sound.
async fn pass(shared: &Shared) -> Result<bool> {
    let due = |node: &mut NodeLane| {
        let shards = node.host().map().filter(|_| node.host().leads(0))?.placement.len();
        Some((node.ledger_choice().filter(|it| !it.is_retired)?, shards as u16))
    };
    let Some((word, shards)) = visit(shared, due).await? else {
        shared.ledger.note_damage(None);
        return Ok(false);
    };
    for shard in 0..shards {
        if is_sound(shared, &word, shard).await? {
            continue;
        }
        sleep(SECOND_LOOK).await;
        if !is_sound(shared, &word, shard).await? {
            tracing::error!(shard, "the ledger has lost or damaged an object");
            shared.ledger.note_damage(Some(word.id));
            return Ok(false);
        }
    }
    shared.ledger.note_damage(None);
    Ok(true)
}

/// An error leaves that unknown.
async fn is_sound(shared: &Shared, word: &Choice, shard: u16) -> Result<bool> {
    let chain = Chain { ledger: word.id, shard };
    let ask = async |op| {
        sleep(GAP).await;
        shared.ledger.run(&word.place, op).await.map_err(Error::msg)
    };
    let mut reading = Reading::new(chain, None);
    let found = loop {
        match reading.handle(ask(reading.op()).await?) {
            Ok(None) => {}
            Ok(Some(found)) => break found,
            Err(halt) => return Ok(halt != Halt::Damaged),
        }
    };
    for place in found.history.places(None) {
        if place.content(chain, ask(place.get(chain)).await?).is_err() {
            return Ok(false);
        }
    }
    Ok(true)
}
