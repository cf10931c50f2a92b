//! Whether this device has used a message id before, and for which text.
//!
//! A repeat is called saved only if the text is the same, and the store has said since it was
//! queued that it still holds the log with that message in it.
//!
//! The store recognises only a device's latest ids. After a rebuild the earlier ones are found by
//! following the chain backwards, which passes over all that came before the device's first entry.

use std::collections::BTreeMap;

use lanternpost_wire::limits::PAGE_ENTRIES;
use lanternpost_wire::{Answer, End, Entry, Filter, MessageId, Read, Request};

use super::Sender;
use super::compose::{Question, Stop};
use super::job::{Job, Task};
use super::outbox::MAX_WINDOW;
use super::settle;
use crate::calls::{Lane, Purpose};
use crate::chat::calls;
use crate::chat::chains::signed::{Signed, vouched};
use crate::chat::common::facts;
use crate::chat::common::timing::Retry;
use crate::chat::history::own_texts::{OwnText, TextDigest};
use crate::chat::keys::cipher::Ratchet;
use crate::{Ctx, Error, Lost};

const MAX_RETRY_MS: u64 = 1_000;
/// So many of the device's latest entries are left for the store to recognise.
const RECOGNISED: u64 = MAX_WINDOW as u64 / 2;

/// A reading of this device's chain in one conversation, from its end.
pub struct IdSearch {
    /// Each with its `seq`.
    ids: BTreeMap<MessageId, u64>,
    /// The highest `n` found.
    last_n: u64,
    /// The same when this pass began. Earlier passes have found all up to it.
    known_n: u64,
    /// The `seq` up to which the log is still to be read, or 0.
    until: u64,
    asking: bool,
    retry: Retry,
}

impl IdSearch {
    fn new() -> Self {
        let (ids, retry) = Default::default();
        Self { ids, last_n: 0, known_n: 0, until: u64::MAX, asking: false, retry }
    }
}

fn may_not_read(cx: &Ctx) -> bool {
    cx.catch_up.is_suspended() || cx.shut_out().is_some() || cx.removed()
}

/// Whether a send was refused for `why` with no word from the store of what other copies of the home
/// have saved.
pub(super) fn is_unasked(cx: &Ctx, why: &Error) -> bool {
    why.is_passing() || may_not_read(cx) && !matches!(why, Error::KeyUsed { .. })
}

impl Sender<'_> {
    /// The id under which `task` goes: that of version 0.2.0, if its key was used then.
    pub(super) fn id_in_use(&self, cx: &Ctx, id: MessageId, task: &Task) -> MessageId {
        let is_used = |it: &_| self.outbox.message(id).is_none() && self.goes_as(cx, *it, id);
        task.former_id().filter(is_used).unwrap_or(id)
    }

    /// Whether a key has been used under its `former` id and not under `id`. A send that the store
    /// may have lost counts, since readers know it by that id.
    fn goes_as(&self, cx: &Ctx, former: MessageId, id: MessageId) -> bool {
        (self.is_known(cx, former) || settle::is_unknowable(&cx.db, self.chat, former))
            && !self.is_known(cx, id)
    }

    /// Whether a message of this device's has, or may have, been saved here under `id`.
    fn is_known(&self, cx: &Ctx, id: MessageId) -> bool {
        self.unsettled.contains(id)
            || OwnText::load(&cx.db, self.log, id).is_some()
            || self.shared.history.ids.contains(&cx.db, self.chat, cx.me().device, id)
    }

    /// Whether the cache has every message that the vault knows this device to have had saved here.
    fn holds_own_chain(&mut self, cx: &Ctx) -> bool {
        let device = cx.me().device;
        let latest = self.shared.last_sent.latest(&cx.db, self.chat).unwrap_or(0);
        let has_start = self.chains.get(&cx.db, device, Lane::Live).anchor.is_none()
            || self.log.is_read(Lane::Backfill) && !self.holds.contains_device(self.chat, device);
        has_start && self.chains.end_of(&cx.db, device) >= latest
    }

    /// Whether an earlier call may have saved the message of `job`, whose own copies never will be.
    pub(super) fn may_be_saved(&mut self, cx: &Ctx, job: &Job, why: &Error) -> bool {
        if !job.task.may_be_repeat() || matches!(why, Error::KeyUsed { .. }) {
            return false;
        }
        let (outlives_home, former) = (job.task.outlives_home(), job.task.former_id());
        // Only the store can say that this home is not an old copy.
        let has_read_all = cx.catch_up.has_ever_caught_up()
            && !self.holds.contains_device(self.chat, cx.me().device);
        // A device that may not read can't look for what it has forgotten, as in an outage.
        let cannot_know =
            why.is_passing() || may_not_read(cx) && cx.sender_sessions.may_have_forgotten();
        let may_be_a_copy =
            cx.sender_sessions.has_found_a_copy() || outlives_home && cannot_know && !has_read_all;
        // All that is unread was then sent by this process, which knows the keys that it has used.
        let knows_its_keys = former.is_some() && has_read_all && !may_be_a_copy;
        [job.id].into_iter().chain(former).any(|id| self.is_known(cx, id))
            || job.id_taken_at.is_some()
            || may_be_a_copy && !cx.sender_sessions.allow_sending()
            || settle::was_saved(&cx.db, self.chat, job.id)
            || settle::is_unknowable(&cx.db, self.chat, job.id)
            || !knows_its_keys && self.has_unread_entries(cx)
    }

    /// Whether the vault or the store has named an entry of this device's that is yet to be read.
    fn has_unread_entries(&mut self, cx: &Ctx) -> bool {
        let read = Lane::BOTH.map(|lane| self.chains.get(&cx.db, cx.me().device, lane).tip.n);
        let is_behind = read.iter().all(|n| *n < self.log.tip.n) || !self.holds_own_chain(cx);
        is_behind && !self.has_read_own_chain(cx) && !self.has_read_until_leaving(cx)
    }

    /// Whether the account is out, and the log is read as far as it may be. The device's later entries
    /// are then cuts, which it will never read, so an outage hides none of its messages.
    fn has_read_until_leaving(&self, cx: &Ctx) -> bool {
        let (roster, me) = (&self.members.roster, cx.me());
        cx.catch_up.has_ever_caught_up()
            && roster.generation > 0
            && !roster.is_member(&me.account)
            && self.log.is_caught_up()
            && !self.holds.contains_device(self.chat, me.device)
    }

    fn key_used(&self, by: OwnText) -> Error {
        Error::KeyUsed { is_saved: by.is_in(self.log) }
    }

    /// Refuses a message whose id is known to have another text. One that is known to have been
    /// saved is in doubt until the store has answered, and is never refused.
    pub(super) fn admit_repeat(&mut self, cx: &mut Ctx, job: &mut Job) -> Result<(), Error> {
        let Some(text) = job.task.keyed_text() else { return Ok(()) };
        if let Some(queued) = self.outbox.message(job.id) {
            let is_same = matches!((&queued.task, &job.task), (Task::Message { envelope: a, .. }, Task::Message { envelope: b, .. }) if a == b);
            return if is_same { Ok(()) } else { Err(Error::KeyUsed { is_saved: false }) };
        }
        match OwnText::load(&cx.db, self.log, job.id) {
            Some(known) if known.digest != Some(text) => return Err(self.key_used(known)),
            Some(known) if known.is_in(self.log) && !self.unsettled.contains(job.id) => {
                (job.maybe, job.noted) = (true, Some(self.log.attempt));
                settle::note_repeat(cx, self.log, job);
            }
            _ => {}
        }
        Ok(())
    }

    /// Stops unless the message at `index` is either unsaved, or recent enough for the store to
    /// recognise.
    pub(super) fn check_unsaved(&mut self, cx: &mut Ctx, index: usize) -> Result<(), Stop> {
        let job = &self.outbox.jobs[index];
        let former = job.task.former_id().filter(|it| *it != job.id && job.drafts.is_empty());
        if let Some(former) = former.filter(|it| self.goes_as(cx, *it, job.id)) {
            self.outbox.rename(index, former);
        }
        let (device, job) = (cx.me().device, &mut self.outbox.jobs[index]);
        let (id, text) = (job.id, job.task.keyed_text());
        match OwnText::load(&cx.db, self.log, id) {
            Some(known) if text.is_some() && known.digest != text => {
                // No copy of this text can be saved, so none is in doubt.
                job.maybe = false;
                return Err(Stop::Denied(self.key_used(known)));
            }
            Some(known) if known.is_in(self.log) => {
                if text.is_none() || job.serial < self.checked {
                    return Err(Stop::Needless);
                }
                self.log.checkpoints.doubt();
                return Err(Stop::Wait);
            }
            // Version 0.2.0 kept only the id.
            None if self.log.rewinds == 0
                && self.shared.history.ids.contains(&cx.db, self.chat, device, id) =>
            {
                self.log.wants_rewind = true;
                return Err(Stop::Wait);
            }
            _ => {}
        }
        if let Some(seq) = job.id_taken_at {
            return Err(self.ask(cx, Question::OwnText(seq)));
        }
        let (own, log) = (self.chains.get(&cx.db, device, Lane::Live), &self.log);
        let unread = match own.anchor {
            Some(_) if !log.is_read(Lane::Backfill) => log.tip.n,
            _ => log.tip.n.saturating_sub(own.tip.n),
        };
        // The store is not asked about the former id, so even the latest entries must be known.
        let is_enough = unread < RECOGNISED && (former.is_none() || self.holds_own_chain(cx));
        if is_enough || self.has_read_own_chain(cx) {
            *self.id_search = None;
        } else {
            [id].into_iter().chain(former).try_for_each(|id| self.search(cx, id))?;
        }
        if self.unsettled.contains(id) { Err(Stop::Wait) } else { Ok(()) }
    }

    /// Takes a message of this device's that was read ahead of the log, to see what it says.
    pub fn on_own_text(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        let Ok(Answer::Page(mut page)) = answer else {
            return self.outbox.on_failed_question(answer);
        };
        self.outbox.asking = false;
        page.entries.retain(|stored| stored.entry.device == cx.me().device);
        for Signed { stored, .. } in vouched(cx, self.chat, page.entries) {
            let Entry { account, device, epoch, n, id, ref body, .. } = *stored.entry;
            let Some((generation, ciphertext)) = &body.as_message(cx.config.version()) else {
                continue;
            };
            let Some((key, root)) =
                self.keys.get(cx, *generation).ok().zip(facts::root_at(cx, account, epoch))
            else {
                return self.want_records();
            };
            let at = Ratchet { root, device, n, id };
            if let Some(envelope) = self.keys.channel(*generation).decrypt(&key, &at, ciphertext) {
                OwnText::save(&mut cx.db, self.log, id, Some(TextDigest::of(&envelope)));
            }
        }
    }

    /// Stops unless the search has ended without finding `id`.
    fn search(&mut self, cx: &mut Ctx, id: MessageId) -> Result<(), Stop> {
        let tip_n = self.log.tip.n;
        let search = self.id_search.get_or_insert_with(|| Box::new(IdSearch::new()));
        if let Some(&seq) = search.ids.get(&id) {
            return Err(self.ask(cx, Question::OwnText(seq)));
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
            let read = Read {
                chat: self.chat,
                after: 0,
                until,
                from,
                filter,
                limit: PAGE_ENTRIES,
                bytes: None,
            };
            calls::call(cx, self.log, Purpose::OwnIds { until }, Request::Read(read));
        }
        Err(Stop::Wait)
    }

    /// Takes the answer to a read of the entries up to `until`.
    pub fn on_own_ids(&mut self, cx: &mut Ctx, until: u64, answer: Result<Answer, Lost>) {
        let search = self.id_search.as_mut();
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
        for Signed { stored, .. } in vouched(cx, self.chat, page.entries) {
            search.ids.insert(stored.entry.id, stored.seq);
            search.last_n = search.last_n.max(stored.entry.n);
            let is_last = stored.entry.n - 1 <= search.known_n;
            search.until = if is_last { 0 } else { search.until.min(stored.prev_seq) };
        }
    }
}
