//! Takes devices' signals to their shards, and pushes others' to the devices that watch for them.
//!
//! A signal is sent once and forgotten, so it holds no place in the window, even if its shard is down.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_replica::Liveness;
use lanternpost_store::{Asker, Placed, Query};
use lanternpost_wire::{
    Answer, ChatId, Denial, Failure, FromNode, MAX_WATCHED_CHATS, Notice, Outage, Signal, encode,
};

use crate::{
    gateway::{
        Context,
        router::{Freshness, Task},
        sessions::{Sessions, Trust, User},
    },
    message::{Barrier, PeerMessage, Relayed, Urgency, Work},
    outage::unavailable,
};

/// The router never gives this one, so it ignores any refusal.
const NO_TICKET: u64 = u64::MAX;
/// Of one account at one node. The rest are shed.
const SIGNALS_PER_S: u32 = 200;
/// So many signals in one sweep are pushed at once. Further ones are batched.
const PROMPT_PER_SWEEP: usize = 8;
/// How long a batch gathers signals. A group answers each message with a receipt from every device.
const BATCH_MS: u64 = 500;

/// Signals that wait to share a packet, since writing to sockets is most of their cost.
#[derive(Default)]
pub(crate) struct SignalBatches {
    by_reader: BTreeMap<AccountId, Vec<Arc<Relayed>>>,
    due: VecDeque<(u64, AccountId)>,
    pushed_promptly: usize,
}

impl SignalBatches {
    pub fn relay(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        reader: AccountId,
        it: Arc<Relayed>,
    ) {
        let SignalBatches { by_reader, due, pushed_promptly } = self;
        if due.is_empty() && *pushed_promptly < PROMPT_PER_SWEEP {
            *pushed_promptly += 1;
            return push_signal(cx, sessions, &reader, &it);
        }
        let batch = by_reader.entry(reader).or_default();
        if batch.is_empty() {
            due.push_back((cx.now_ms + BATCH_MS, reader));
        }
        batch.push(it);
        self.push_due(cx, sessions);
    }

    pub(super) fn sweep(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.pushed_promptly = 0;
        self.push_due(cx, sessions);
    }

    fn push_due(&mut self, cx: &mut Context, sessions: &Sessions) {
        while let Some(&(due_ms, reader)) = self.due.front()
            && due_ms <= cx.now_ms
        {
            self.due.pop_front();
            for relayed in self.by_reader.remove(&reader).unwrap_or_default() {
                push_signal(cx, sessions, &reader, &relayed);
            }
        }
    }
}

fn push_signal(cx: &mut Context, sessions: &Sessions, reader: &AccountId, relayed: &Relayed) {
    let is_due = |(_, user): &(_, &User)| {
        user.watched_chats.contains(&relayed.signal.chat)
            && user.takes_pushes()
            && user.trust == Trust::Watched
            && !relayed.bars.iter().any(|bar| bar.covers(user.asker()))
            && !sessions.is_suspended(reader)
    };
    for (conn, _) in sessions.of(reader).filter(is_due) {
        let frame = encode(&FromNode::Notice(Notice::Signal(relayed.signal.clone())));
        cx.send(conn, frame);
    }
}

pub(crate) fn take_signals(
    cx: &mut Context,
    sessions: &mut Sessions,
    has_time_to_spare: bool,
    urgency: Urgency,
    (account, Asker { device, membership_index, .. }): (AccountId, Asker),
    signals: Vec<Signal>,
) -> Result<Answer, Failure> {
    if signals.iter().any(|it| (it.account, it.device) != (account, device)) {
        return Err(Denial::Malformed("the signal is by another device".into()).into());
    }
    let (shards, at_ms, limits) = (cx.cluster.shards()?, cx.cluster.date()?, cx.config.limits);
    let (sheds, mut shed) = (!has_time_to_spare, Vec::new());
    let rate = &mut sessions.local_mut(&account).ok_or(Denial::NotSignedIn)?.signals;
    for signal in signals {
        let shard = signal.chat.shard(shards);
        let leader = cx.cluster.leader(shard).filter(|&node| {
            let (cluster, links) = (cx.cluster.of(shard), cx.links.of(shard));
            (node == links.me || cluster.liveness(node) == Liveness::Up) && links.reaches(node)
        });
        match leader {
            Some(leader) if !sheds && rate.take(cx.now_ms, SIGNALS_PER_S, limits.burst_s) => {
                let query = Query::Signal { signal, membership_index, at_ms };
                let work = Work::Query(query, Barrier::Passed(0, urgency));
                cx.links
                    .of(shard)
                    .send(leader, PeerMessage::Ask { ticket: NO_TICKET, shard, work });
                cx.stats.signals += 1;
            }
            _ => shed.push(signal.chat),
        }
    }
    cx.stats.signals_shed += shed.len() as u64;
    Ok(Answer::Shed(shed))
}

pub(crate) fn watch_signals(
    user: &mut User,
    has_time_to_spare: bool,
    call: u64,
    chat: ChatId,
    shards: u16,
) -> Result<Task, Failure> {
    if !has_time_to_spare {
        // `Overloaded` would make the device hold its messages back.
        return Err(unavailable(Outage::RateLimited));
    }
    user.watched_chats.retain(|it| *it != chat);
    user.watched_chats.truncate(MAX_WATCHED_CHATS - 1);
    user.watched_chats.insert(0, chat);
    let query = Query::Receipts { account: user.account, asker: user.asker(), chat };
    let work = Work::Page { query, call, barrier: Barrier::Without };
    Ok(Task { shard: chat.shard(shards), work, freshness: Freshness::Any })
}
