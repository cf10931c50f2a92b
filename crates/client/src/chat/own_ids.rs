//! Whether this device has used a message id before, when it has yet to read its own chain back.
//!
//! The store recognises only a device's latest ids. After a rebuild the earlier ones are found by
//! following the chain backwards, which passes over all that came before the device's first entry.

use std::collections::BTreeSet;

use lanternpost_wire::limits::PAGE_ENTRIES;
use lanternpost_wire::{Answer, ChatId, End, Filter, MessageId, Read, Request};

use super::chain::{ChainId, Signed};
use super::compose::Stop;
use super::intake::vouched;
use super::log::Lane;
use super::outbox::MAX_WINDOW;
use super::timing::Retry;
use super::{Chats, Tag};
use crate::{Ctx, Lost};

const MAX_RETRY_MS: u64 = 1_000;
/// So many of the device's latest entries are left for the store to recognise.
const RECOGNISED: u64 = MAX_WINDOW as u64 / 2;

/// A reading of this device's chain in one conversation, from its end.
pub(super) struct Search {
    ids: BTreeSet<MessageId>,
    /// The highest `n` found.
    last_n: u64,
    /// The same when this pass began. Earlier passes have found all up to it.
    known_n: u64,
    /// The place up to which the log is still to be read, or 0.
    until: u64,
    asking: bool,
    retry: Retry,
}

impl Search {
    fn new() -> Self {
        let (ids, retry) = Default::default();
        Self { ids, last_n: 0, known_n: 0, until: u64::MAX, asking: false, retry }
    }
}

impl Chats {
    /// Stops unless a message with this id is either unsaved, or recent enough for the store to
    /// recognise.
    pub(super) fn check_unsaved(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        id: MessageId,
    ) -> Result<(), Stop> {
        let device = cx.me().device;
        if self.history.ids.contains(&cx.db, chat, device, id) {
            return Err(Stop::Needless);
        }
        let (own, log) =
            (self.chains.get(&cx.db, ChainId::live(chat, device)), self.logs.edit(chat));
        let unread = match own.anchor {
            Some(_) if !log.is_read(Lane::Backfill) => log.tip.n,
            _ => log.tip.n.saturating_sub(own.tip.n),
        };
        if unread < RECOGNISED || self.has_read_own_chain(cx, chat) {
            self.searches.remove(&(chat, self.sync.restores));
        } else {
            self.search(cx, chat, id)?;
        }
        if self.is_settling(chat, id) { Err(Stop::Wait) } else { Ok(()) }
    }

    /// Stops unless the search has ended without finding `id`.
    fn search(&mut self, cx: &mut Ctx, chat: ChatId, id: MessageId) -> Result<(), Stop> {
        let tip_n = self.logs.edit(chat).tip.n;
        let search = self.searches.entry((chat, self.sync.restores)).or_insert_with(Search::new);
        if search.ids.contains(&id) {
            return Err(Stop::Needless);
        }
        if search.until == 0 {
            if tip_n.saturating_sub(search.last_n) < RECOGNISED {
                return Ok(());
            }
            if search.last_n > search.known_n {
                search.retry = Retry::default();
            }
            (search.until, search.known_n) = (u64::MAX, search.last_n);
            search.retry.back_off(cx, 1, MAX_RETRY_MS);
        }
        if !search.asking && self.alarm.is_due(cx, search.retry.due_ms) {
            search.asking = true;
            let (until, from, filter) = (search.until, End::Newest, Filter::All);
            let read = Read { chat, after: 0, until, from, filter, limit: PAGE_ENTRIES };
            cx.request(
                Tag::Search { chat, until, restores: self.sync.restores },
                Request::Read(read),
            );
        }
        Err(Stop::Wait)
    }

    /// Takes the answer to a read of the places up to `until`.
    pub(super) fn on_search(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        until: u64,
        answer: Result<Answer, Lost>,
    ) {
        let search = self.searches.get_mut(&(chat, self.sync.restores));
        let Some(search) = search.filter(|it| it.until == until) else {
            return;
        };
        search.asking = false;
        let mut page = match answer {
            // A replica that is behind may lack the end of the range.
            Ok(Answer::Page(page))
                if page.after < until && (until == u64::MAX || until <= page.head) =>
            {
                page
            }
            _ => return search.retry.back_off(cx, 0, MAX_RETRY_MS),
        };
        page.entries.retain(|stored| stored.entry.device == cx.me().device);
        search.until = page.after;
        for Signed { stored, .. } in vouched(cx, chat, page.entries) {
            search.ids.insert(stored.entry.id);
            search.last_n = search.last_n.max(stored.entry.n);
            let is_last = stored.entry.n - 1 <= search.known_n;
            search.until = if is_last { 0 } else { search.until.min(stored.prev_seq) };
        }
    }
}
