//! Keeps a device from adding to a crowd that is connecting.
//!
//! A crowded node says how long to wait, before it has shown who it is. So whoever has an old address
//! of the cluster can say it too. Such a word keeps the device from that address, which costs nothing, but
//! from the others only once and briefly. Each further address that agrees doubles that time. A front reaches
//! only the cluster's own nodes, so a word that comes through one counts as three.

use std::collections::BTreeMap;

use lanternpost_wire::{Busy, NodeAddress, NodeId, Purpose};

use super::Link;

/// How long the first node's word holds up dials to others, and the same while someone waits.
const HEED_MS: u64 = 5_000;
const HURRIED_HEED_MS: u64 = 1_000;
/// A word asks for at least this, or one that asked for nothing would be dialled without a pause.
const LEAST_MS: u64 = 500;
/// Links that end within this long of each other have failed together, as many devices' may have.
const TOGETHER_MS: u64 = 1_000;
/// The next dial is then drawn from this long.
pub(super) const SPREAD_MS: u64 = 250;
/// How long after a word the cluster is taken to be crowded.
const CROWDED_MS: u64 = 15_000;

#[derive(Default)]
pub(super) struct Crowding {
    /// What was said to dials of each purpose.
    words: [BTreeMap<NodeId, Word>; 4],
    heard_ms: Option<u64>,
    lost_ms: Option<u64>,
    spread_until_ms: u64,
}

struct Word {
    first_ms: u64,
    /// How many nodes had spoken before.
    rank: u32,
    until_ms: u64,
}

impl Crowding {
    /// Takes the word of a link's node, and returns until when that asks the device to wait.
    pub(super) fn hear(&mut self, now_ms: u64, link: &Link, busy: Busy) -> u64 {
        let (node, words) = (link.node.id, &mut self.words[link.purpose as usize]);
        let until_ms = now_ms + busy.wait_ms.clamp(LEAST_MS, Busy::LONGEST_MS);
        let rank = words.len().min(8) as u32 + if link.is_tunnel { 2 } else { 0 };
        let first = Word { first_ms: now_ms, rank, until_ms };
        words.entry(node).or_insert(first).until_ms = until_ms;
        self.heard_ms = Some(now_ms);
        until_ms
    }

    /// The device has what such dials were for.
    pub(super) fn forget(&mut self, purpose: Purpose) {
        self.words[purpose as usize].clear();
    }

    /// An open link has ended. `spread_ms` is drawn from [`SPREAD_MS`].
    pub(super) fn note_loss(&mut self, now_ms: u64, spread_ms: u64) {
        if self.lost_ms.replace(now_ms).is_some_and(|at_ms| now_ms < at_ms + TOGETHER_MS) {
            self.spread_until_ms = now_ms + spread_ms;
        }
    }

    /// The nodes that are not to be dialled now.
    pub(super) fn closed(&self, now_ms: u64, purpose: Purpose) -> Vec<NodeId> {
        let words = self.words[purpose as usize].iter();
        words.filter(|(_, it)| now_ms < it.until_ms).map(|(node, _)| *node).collect()
    }

    /// When one of `nodes` may next be dialled.
    pub(super) fn next_dial_ms(
        &self,
        nodes: &[NodeAddress],
        purpose: Purpose,
        hurried: bool,
    ) -> u64 {
        let words = &self.words[purpose as usize];
        let heed_ms =
            if hurried && purpose != Purpose::Standby { HURRIED_HEED_MS } else { HEED_MS };
        let heeded =
            |it: &Word| it.until_ms.min(it.first_ms + (heed_ms << it.rank).min(Busy::LONGEST_MS));
        let open_ms =
            nodes.iter().map(|node| words.get(&node.id).map_or(0, |it| it.until_ms)).min();
        let spread_ms = if hurried { 0 } else { self.spread_until_ms };
        words.values().map(heeded).chain(open_ms).fold(spread_ms, u64::max)
    }

    pub(super) fn is_recent(&self, now_ms: u64) -> bool {
        self.heard_ms.is_some_and(|at_ms| now_ms < at_ms + CROWDED_MS)
    }
}
