//! Installs the ledger's records on a shard that lacks them.
//!
//! An account's rows may be spread over many records, and may at first be older than the shard's own.
//! So they are only put in place, and what follows from them is derived once all are there.

use std::ops::ControlFlow;

use lanternpost_identity::AccountId;
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};

use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ERA_SHIFT, Version};

use super::applying::put_rows;
use super::{Shard, copying, set_aside};
use crate::account::Before;
use crate::keys::{Space, decode};
use crate::ledger::OpeningDate;
use crate::ledger::record::{self, GroupPart, Part, Row};
use crate::rules::Rules;
use crate::{Change, Origin, Times, chat};

/// How many accounts one command settles.
const PAGE_ACCOUNTS: usize = 256;

impl Shard {
    pub(super) fn replay(
        &mut self,
        parts: &[u8],
        date: OpeningDate,
        version: Version,
        kv: &mut Kv,
    ) -> Vec<Change> {
        let mut changes = Vec::new();
        for part in record::decode(parts).unwrap_or_default() {
            set_aside::compare(&part, kv);
            match part {
                Part::Withdrawal(row) => put_rows(vec![row], kv),
                Part::Rows(rows) => self.replay_rows(rows, kv),
                Part::Span(span) => self.replay_rows(copying::clearing(&span, kv), kv),
                Part::Restrictions(account, all) if part != copying::restrictions(account, kv) => {
                    if Rules::of(version).keeps_bars() {
                        self.republish_later(account, kv);
                    }
                    let steps =
                        Vec::from_iter(all.steps().map(|it| self.restrict(account, it, kv)));
                    changes.extend(steps.into_iter().next_back());
                }
                Part::Restrictions(..) => {}
                Part::Group(part) => {
                    let chat = part.chat;
                    changes.extend(self.replay_group(part, date, version, kv));
                    changes.extend(self.lift_bars_of_gone(chat, kv));
                }
            }
        }
        changes
    }

    fn replay_rows(&mut self, rows: Vec<Row>, kv: &mut Kv) {
        let of_accounts = rows.iter().filter(|it| it.key[0] != Space::Claim as u8);
        for account in of_accounts.filter_map(|it| copying::account_in(&it.key)) {
            self.settle_later(account, kv);
        }
        put_rows(rows, kv);
    }

    pub(super) fn settle_later(&mut self, account: AccountId, kv: &mut Kv) {
        let key = Space::Replayed.of(account);
        if kv.get(key.bytes()).is_none() {
            let before = self.accounts.before(&account, kv);
            key.put(kv, &Tagged(Before { has_other_facts: true, ..before }));
        }
    }

    /// As [`settle_later`](Self::settle_later), as if the account had published no device set yet.
    fn republish_later(&mut self, account: AccountId, kv: &mut Kv) {
        self.settle_later(account, kv);
        let key = Space::Replayed.of(account);
        if let Some(Tagged::<Before>(before)) = key.get(kv) {
            key.put(kv, &Tagged(Before { epoch: None, ..before }));
        }
    }

    fn replay_group(
        &mut self,
        part: GroupPart,
        date: OpeningDate,
        version: Version,
        kv: &mut Kv,
    ) -> Option<Change> {
        let occasion = self.occasion(date.era, date.at_ms);
        let (joiners, change) = self.chats.install(part, (occasion, version), kv);
        for account in joiners {
            chat::await_device_set(&account, kv);
            self.unseat_later(account, date.era, kv);
        }
        change
    }

    /// Derives what follows for some of the accounts that were replayed, and breaks once none is left.
    pub(super) fn settle_replay(
        &mut self,
        era: u64,
        changes: &mut Vec<Change>,
        kv: &mut Kv,
    ) -> ControlFlow<()> {
        let page = Space::Replayed.key().page(kv, None, PAGE_ACCOUNTS);
        let is_last = page.len() < PAGE_ACCOUNTS;
        // A restore replays before the index is of its era, and another shard may have been cut later,
        // with a device set that is older than the ledger's, but has a higher index than this shard has.
        let index = self.account_index().max(era >> ERA_SHIFT << INDEX_ERA_SHIFT);
        for (mut rest, row) in page {
            let (account, Tagged::<Before>(before)) = (AccountId(rest.take()), decode(&row));
            Space::Replayed.of(account).delete(kv);
            self.save_early_bars(&account, kv);
            // Whether a new device has signed in may have been lost, as with a fact that is given back.
            let arrival = Some((
                Origin::Lost,
                Times { now_ms: self.watch.seen().now_ms.max(1), restored_ms: 0 },
            ));
            if let Some(change) = self.accounts.settle(&account, before, arrival, index, kv) {
                self.follow(&change, None, 0, kv);
                changes.push(Change::Account(change));
            }
            self.unseat_later(account, era, kv);
        }
        if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
