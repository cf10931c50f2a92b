//! Making a [patch](crate::patch) for a damaged replica that has failed to send a copy.
//!
//! A copy is pieced together only from replicas that reach one state. A damaged peer never does, if it needs
//! a key that this replica has overwritten, or entries that are trimmed. With a patch, this one sends it all.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor::bytes::Blob;

use super::RaftHost;
use crate::context::Context;
use crate::disk::Slot;
use crate::frame::Item;
use crate::group::written_since;
use crate::job::Work;
use crate::kv::PARTIAL_LOANS_VERSION;
use crate::patch::{Draft, Excerpt, Patch, Step, Written};
use crate::stored::{Position, node_of};
use crate::{Machine, NodeId, ShardId};

const ASK_EVERY_MS: u64 = 250;
/// After this long with no progress, it begins anew.
const LIFE_MS: u64 = 60_000;

/// They outlast their replicas, which are set aside whenever a copy meets the damage.
pub(super) type Patchings = BTreeMap<ShardId, Patching>;

pub(super) struct Patching {
    of: Flushed,
    peers: Vec<NodeId>,
    /// The earliest state that the excerpts are of.
    lent_at: Option<Position>,
    until_ms: u64,
    stage: Stage,
}

type Flushed = (Slot, Position);

enum Stage {
    Due(Box<Draft>),
    Reading,
    /// With the key from which it needs an excerpt, and when it asks next.
    Asking(Box<Draft>, Bytes, u64),
    Done(Arc<Patch>),
    Failed,
}

impl<M: Machine> RaftHost<M> {
    fn begin_patches(&mut self, cx: &Context<M>) {
        for (shard, group) in &self.groups {
            let is_outdated =
                |it: &Patching, of| it.of != of && !matches!(it.stage, Stage::Reading);
            if group.voting_damaged
                && group.has_failed_a_copy
                && cx.control.active_version >= PARTIAL_LOANS_VERSION
                && let Some(of) = group.on_disk()
                && self.patchings.get(shard).is_none_or(|it| is_outdated(it, of))
            {
                let nodes = group.replica.applied.members.all().map(node_of);
                let peers = nodes.filter(|it| *it != cx.control.me()).collect();
                let stage = Stage::Due(Draft::new(cx.shared.disk.state.snapshot(of.0)));
                let until_ms = cx.now_ms + LIFE_MS;
                self.patchings
                    .insert(*shard, Patching { of, peers, lent_at: None, until_ms, stage });
            }
        }
    }

    pub fn tick_patches(&mut self, cx: &mut Context<M>) {
        let now_ms = cx.now_ms;
        self.patchings.retain(|_, it| now_ms < it.until_ms || matches!(it.stage, Stage::Reading));
        self.begin_patches(cx);
        for (shard, patching) in &mut self.patchings {
            match (&mut patching.stage, self.groups.get(shard)) {
                (Stage::Asking(_, from, ask_at_ms), _) if now_ms >= *ask_at_ms => {
                    *ask_at_ms = now_ms + ASK_EVERY_MS;
                    let question = Item::AskExcerpt(*shard, Blob(from.clone()));
                    patching.peers.iter().for_each(|peer| cx.send(*peer, &question));
                }
                (Stage::Done(patch), Some(group)) if group.on_disk() == Some(patching.of) => {
                    group.kv.set_patch(Some(patch.clone()));
                }
                _ => {}
            }
        }
    }

    /// This waits for the disk. Only a replica that its shard can't do without ever asks.
    pub(super) fn lend_excerpt(
        &mut self,
        cx: &mut Context<M>,
        to: NodeId,
        shard: ShardId,
        from: Blob,
    ) {
        if let Some((slot, at)) = self.groups.get(&shard).and_then(|group| group.on_disk()) {
            let excerpt = Excerpt::of(&*cx.shared.disk.state.snapshot(slot), from);
            cx.send(to, &Item::Excerpt(shard, at, excerpt));
        }
    }

    pub(super) fn take_excerpt(
        &mut self,
        cx: &Context<M>,
        shard: ShardId,
        at: Position,
        excerpt: Excerpt,
    ) {
        let is_awaited = |it: &&mut Patching| matches!(&it.stage, Stage::Asking(_, from, _) if *from == excerpt.from.0);
        let Some(patching) = self.patchings.get_mut(&shard).filter(is_awaited) else { return };
        // What was written since the earliest of them covers all.
        let (since, (slot, own)) = (patching.lent_at.map_or(at, |it| it.min(at)), patching.of);
        let written = match since == own {
            true => Some(Written::default()),
            false => written_since(&*cx.shared.disk.log, slot, since..own),
        };
        // Another peer may do better.
        if let Some(written) = written.filter(|_| at <= own && !excerpt.is_useless())
            && let Stage::Asking(mut draft, ..) =
                std::mem::replace(&mut patching.stage, Stage::Failed)
        {
            draft.take(excerpt, written);
            (patching.stage, patching.lent_at) = (Stage::Due(draft), Some(since));
        }
    }

    pub(super) fn next_patch_step(&mut self) -> Option<Work> {
        let is_due = |(_, it): &(_, &mut Patching)| matches!(it.stage, Stage::Due(_));
        let (shard, patching) = self.patchings.iter_mut().find(is_due)?;
        match std::mem::replace(&mut patching.stage, Stage::Reading) {
            Stage::Due(draft) => Some(Work::Patch(*shard, draft)),
            _ => None,
        }
    }

    pub(super) fn patch_step_done(&mut self, now_ms: u64, shard: ShardId, step: Step) {
        let Some(patching) = self.patchings.get_mut(&shard) else { return };
        patching.until_ms = now_ms + LIFE_MS;
        patching.stage = match step {
            Step::Lacks(draft, from) => Stage::Asking(draft, from, now_ms),
            Step::Done(patch) => Stage::Done(patch.into()),
            Step::Failed => {
                tracing::error!(
                    shard,
                    "damaged keys may have changed since any other replica had them"
                );
                Stage::Failed
            }
        };
    }
}
