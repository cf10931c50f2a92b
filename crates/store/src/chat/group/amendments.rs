//! The edits and deletions of a group that a member who is out may have missed.

use std::ops::RangeInclusive;

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{AmendmentNotice, AmendmentNotices, Amends, Body, ChatId, Entry};

use crate::SavedEntry;
use crate::keys::{Space, decode};

/// How many rows one page is picked from.
const PAGE_ROWS: usize = 512;

fn suffix((seq, author): (u64, AccountId)) -> Vec<u8> {
    [&seq.to_be_bytes()[..], &author.0].concat()
}

/// Keeps an account's last word on one message. A deletion is final.
pub(in crate::chat) fn note_amendment(saved: &SavedEntry, amends: Amends, kv: &mut Kv) {
    let (SavedEntry { seq, at_ms, .. }, Entry { chat, account, device, epoch, n, id, .. }) =
        (saved, &*saved.entry);
    let key = Space::Amendment.of(chat).and(suffix((amends.seq, *account)));
    let is_deleted = |Tagged(it): Tagged<AmendmentNotice>| it.amends.is_deletion;
    if matches!(saved.entry.body, Body::Message { .. })
        && amends.seq < *seq
        && !key.get(kv).is_some_and(is_deleted)
    {
        let (seq, at_ms, account, device, epoch, n, id) =
            (*seq, *at_ms, *account, *device, *epoch, *n, *id);
        let notice = AmendmentNotice { amends, seq, at_ms, account, device, epoch, n, id };
        key.put(kv, &Tagged(notice));
    }
}

/// Those that were made between two of an account's `stays`, to a message of one of them.
pub(in crate::chat) fn missed_amendments(
    chat: &ChatId,
    stays: &[RangeInclusive<u64>],
    after: Option<(u64, AccountId)>,
    kv: &Kv,
) -> AmendmentNotices {
    let [first, .., last] = stays else { return AmendmentNotices::default() };
    let after = after.max(Some((first.start().saturating_sub(1), AccountId([u8::MAX; 32]))));
    let rows = Space::Amendment.of(chat).page(kv, after.map(suffix).as_deref(), PAGE_ROWS);
    let all = rows.iter().map(|(_, row)| decode::<Tagged<AmendmentNotice>>(row).0);
    let mut notices = Vec::from_iter(all.take_while(|it| it.amends.seq < *last.start()));
    let next = notices.get(PAGE_ROWS - 1).map(|it| (it.amends.seq, it.account));
    let could_read = |seq| stays.iter().any(|stay| stay.contains(&seq));
    notices.retain(|it| could_read(it.amends.seq) && !could_read(it.seq) && it.seq < *last.start());
    AmendmentNotices { notices, next }
}
