//! Keeps the changes that bar someone through a recovery.
//!
//! A recovery's disks may be from any time, so only the ledger can say what has become of their prepared
//! changes. Those of each account or group that has a bar are set aside during the replay. If that
//! brings nothing for their subject but the first of them, the rest still follow, and are prepared again.
//! Anything else shows that the subject has moved on, and they are dropped.

use std::collections::BTreeSet;

use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use minicbor::{Decode, Encode};

use super::queue::{Prepared, Sequel};
use super::{Shard, copying};
use crate::keys::{Space, decode};
use crate::ledger::record::Part;
use crate::{Change, Restriction, closure};

#[derive(Encode, Decode)]
struct SetAside {
    /// Oldest first.
    #[n(0)]
    changes: Vec<Prepared>,
    /// How many of them the replay has brought. It may begin again, and then brings them twice.
    #[n(1)]
    written: usize,
}

/// Keeps those of the `dropped` changes whose subjects have a bar.
pub(super) fn keep(mut dropped: Vec<Prepared>, kv: &mut Kv) {
    let barring = dropped.iter().filter(|it| must_last(it, kv));
    for subject in BTreeSet::from_iter(barring.map(|it| it.subject.clone())) {
        let changes = dropped.extract_if(.., |it| it.subject == subject).collect();
        Space::SetAside.of(subject).put(kv, &Tagged(SetAside { changes, written: 0 }));
    }
}

fn must_last(change: &Prepared, kv: &Kv) -> bool {
    match &change.sequel {
        // The disks have it, so the ledger must come to have it too.
        Sequel::Applied => true,
        Sequel::Restriction(restriction) => *restriction == Restriction::Suspend,
        // The facts for a closed account are made again in any case.
        Sequel::Group(it) => it.going.iter().any(|it| closure::closing(it, kv).is_none()),
        _ => {
            !change.bars.is_empty()
                || change.preview.as_ref().is_some_and(|it| !it.ballots.is_empty())
        }
    }
}

/// Compares a part that is replayed with what is set aside.
pub(super) fn compare(replayed: &Part, kv: &mut Kv) {
    match replayed {
        Part::Rows(rows) => {
            for row in rows.iter().filter(|it| it.key.first() != Some(&(Space::Claim as u8))) {
                if let Some(account) = copying::account_in(&row.key) {
                    note(&account.0, |it| matches!(it, Part::Rows(own) if own.contains(row)), kv);
                }
            }
        }
        Part::Restrictions(account, _) => note(&account.0, |it| it == replayed, kv),
        Part::Group(group) if !group.facts.is_empty() => {
            note(&group.chat.0, |it| it == replayed, kv);
        }
        Part::Group(_) | Part::Span(_) | Part::Withdrawal(_) => {}
    }
}

fn note(subject: &[u8], is_it: impl Fn(&Part) -> bool, kv: &mut Kv) {
    let key = Space::SetAside.of(subject);
    let Some(Tagged::<SetAside>(kept)) = key.get(kv) else { return };
    match kept.changes.iter().position(|it| is_it(&it.part)) {
        Some(at) if at < kept.written => {}
        Some(at) => key.put(kv, &Tagged(SetAside { written: at + 1, ..kept })),
        None => key.delete(kv),
    }
}

impl Shard {
    /// Prepares again what is set aside, and has not been replayed.
    pub(super) fn prepare_again(&mut self, kv: &mut Kv) -> Vec<Change> {
        let mut suspensions = Vec::new();
        for (subject, row) in Vec::from_iter(Space::SetAside.key().all(kv)) {
            Space::SetAside.of(subject.0).delete(kv);
            let Tagged(SetAside { changes, written }) = decode(&row);
            changes.iter().skip(written).for_each(|it| _ = self.queue.push(it, kv));
            let account = changes.first().and_then(Prepared::account);
            suspensions.extend(account.and_then(|it| self.keep_suspended(it, kv)));
        }
        suspensions
    }
}
