//! Counts what the nodes tell devices, by kind, so that the loads of two runs can be compared.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lanternpost_wire::{Answer, FromNode, Notice};

const KINDS: [&str; 14] = [
    "pushed_entries",
    "fetched_entries",
    "saved",
    "welcome",
    "moved",
    "done",
    "page",
    "facts",
    "stale",
    "run",
    "chat",
    "group_facts",
    "other",
    "failed",
];

/// A count for each kind of answer, and for entries. Each call has one answer.
#[derive(Default)]
pub(crate) struct Tally([AtomicU64; KINDS.len()]);

impl Tally {
    pub fn count(&self, frame: &FromNode) {
        let answer = match frame {
            FromNode::Notice(Notice::Entry(_)) => return self.add("pushed_entries", 1),
            FromNode::Notice(_) => return,
            FromNode::Answer { result: Err(failure), .. } => {
                tracing::debug!(%failure, "a call has failed");
                return self.add("failed", 1);
            }
            FromNode::Answer { result: Ok(answer), .. } => answer,
        };
        let (kind, entries) = match answer {
            Answer::Saved(_) => ("saved", 0),
            Answer::Welcome(_) => ("welcome", 0),
            Answer::ChangesSince(moved) => ("moved", moved.backlog.len()),
            Answer::Done => ("done", 0),
            Answer::Page(page) => ("page", page.entries.len()),
            Answer::Facts(_) => ("facts", 0),
            Answer::Stale(_) => ("stale", 0),
            Answer::SenderSession(_) => ("run", 0),
            Answer::Chat(_) => ("chat", 0),
            Answer::GroupFacts(_) => ("group_facts", 0),
            _ => ("other", 0),
        };
        self.add(kind, 1);
        self.add("fetched_entries", entries);
    }

    fn add(&self, kind: &str, count: usize) {
        let place = KINDS.iter().position(|it| *it == kind).expect("every kind is listed");
        self.0[place].fetch_add(count as u64, Relaxed);
    }

    pub fn totals(&self) -> BTreeMap<String, u64> {
        KINDS.iter().zip(&self.0).map(|(&kind, count)| (kind.into(), count.load(Relaxed))).collect()
    }
}
