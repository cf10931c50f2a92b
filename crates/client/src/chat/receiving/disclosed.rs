//! Taking in an edit or a deletion that another member has passed on (D12).

use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{AmendmentNotice, Answer, Body, ChatId, Entry, Position, Stored, cbor};

use super::Receiver;
use super::holds::Hold;
use crate::api::chat::ChatEvent;
use crate::api::content::{Amendment, NAMESAKE};
use crate::calls::ChainId;
use crate::chat::chains::proof;
use crate::chat::chains::signed::{self, Signed};
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::chat::history::{self, Arrival, Text};
use crate::chat::keys::cipher::Ratchet;
use crate::chat::keys::generation::Generation;
use crate::chat::repair::missed::Disclosure;
use crate::chat::wait::{Wait, Waiter};
use crate::{Ctx, Event, Lost};

/// A disclosure that its author has signed, and that opens.
pub(super) struct Opened {
    disclosure: Disclosure,
    /// Its entry, if this account has missed it.
    missed: Option<Signed>,
    amendment: Amendment,
    envelope: Vec<u8>,
    /// That of the message which carried it.
    generation: u64,
    /// It is news if both that message and the account's return are.
    arrival: Arrival,
}

impl Receiver<'_> {
    /// Checks what `carrier`, a message of `generation`, passes on. `None` if it does not count.
    pub(super) fn open_disclosure(
        &mut self,
        cx: &mut Ctx,
        (carrier, generation): (&Stored, u64),
        disclosure: Disclosure,
    ) -> Result<Option<Opened>, Wait> {
        let (roster, entry) = (&self.members.roster, disclosure.entry.clone());
        let Body::Message { generation: sealed_in, ciphertext } = &entry.body else {
            return Ok(None);
        };
        if generation > roster.generation {
            return Err(Wait::Record);
        }
        let (seq, at_ms) = (disclosure.seq, disclosure.at_ms.min(carrier.at_ms));
        let is_missed = seq < carrier.seq && self.was_out_at(cx, seq, *sealed_in);
        let status = Author::of(&entry).status(cx);
        let may_be_out =
            || status == AuthorStatus::Member && self.may_lack_facts(cx, entry.account, carrier);
        if is_missed && (status == AuthorStatus::Unknown || may_be_out()) {
            return Err(Wait::Facts(entry.account));
        }
        let is_history = self.log.is_history(carrier)
            || roster.joined_after(seq).is_some_and(|returned| self.log.is_old(returned));
        let arrival = if is_history { Arrival::Overtaken } else { Arrival::Late };
        let open = || {
            let root = facts::root_at(cx, entry.account, entry.epoch)?;
            let at = Ratchet { root, device: entry.device, n: entry.n, id: entry.id };
            let key = Secret::from_bytes(disclosure.key);
            let envelope = self.keys.channel(*sealed_in).decrypt_alone(&key, &at, ciphertext)?;
            let amendment = Amendment::of(&envelope)?;
            let stored = Stored { seq, at_ms, entry: entry.clone(), ..carrier.clone() };
            let counts = matches!(status, AuthorStatus::Member | AuthorStatus::Out);
            let has_read = roster.could_read(&cx.me().account, amendment.on);
            let wanted = Vec::from_iter((is_missed && has_read && counts).then_some(stored));
            let missed = signed::vouched(cx, self.chat, wanted).pop();
            Some(Opened { disclosure, missed, amendment, envelope, generation, arrival })
        };
        let Some(mut opened) = open() else { return Ok(None) };
        if let Some(missed) = &opened.missed
            && status == AuthorStatus::Out
            && !self.leads_to_chain_end(cx, missed, carrier)?
        {
            self.await_chain_end(cx, Author::of(&entry));
            opened.missed = None;
        }
        Ok(Some(opened))
    }

    /// Notes that an edit of `author`'s is left out, though its chain end may yet prove it.
    fn await_chain_end(&mut self, cx: &mut Ctx, Author { account, device, .. }: Author) {
        let key = Table::Unproved.of(self.chat).bytes(&device.0);
        if cx.db.get::<bool>(&key).is_none() {
            cx.db.put(key, &true);
            if self.chains.cut(&cx.db, account, device).is_some() {
                self.retry_edits(cx, device);
            }
        }
    }

    /// The chain end of `device` has come. If an edit waits for it, the log is read again, but only once.
    pub(super) fn retry_edits(&mut self, cx: &mut Ctx, device: DeviceId) {
        let key = Table::Unproved.of(self.chat).bytes(&device.0);
        if cx.db.get(&key) == Some(true) {
            cx.db.put(key, &false);
            self.log.wants_rewind = true;
        }
    }

    /// Whether an out device wrote `missed` before its removal (D2). The carrier's author is not at
    /// fault if no proof exists, so it waits only until the store has answered.
    fn leads_to_chain_end(
        &self,
        cx: &Ctx,
        missed: &Signed,
        carrier: &Stored,
    ) -> Result<bool, Wait> {
        if proof::is_proved(&cx.db, self.chat, &missed.hash) {
            return Ok(true);
        }
        let Author { account, device, .. } = Author::of(&missed.stored.entry);
        let wait = Wait::Departure { account, device, at: missed.tip() };
        match self.hold_of(carrier) {
            Some(hold) if hold.wait == wait && hold.is_answered() => Ok(false),
            _ => Err(wait),
        }
    }

    /// The store has not screened an entry that is passed on, so its author's removal must be looked for.
    /// A member's seat names an epoch that follows it. Anyone else's facts are fetched once.
    fn may_lack_facts(&self, cx: &Ctx, account: AccountId, carrier: &Stored) -> bool {
        match self.members.roster.seats.iter().find(|seat| seat.account == account) {
            Some(seat) if cx.journal(&account).is_some_and(|it| it.contains(seat.epoch)) => false,
            _ => !self
                .hold_of(carrier)
                .is_some_and(|it| it.wait == Wait::Facts(account) && it.answers > 0),
        }
    }

    fn hold_of(&self, carrier: &Stored) -> Option<&Hold> {
        let (device, lane) = (carrier.entry.device, self.log.lane_of(carrier.seq));
        let hold = self.holds.get(Waiter::Chain(ChainId { chat: self.chat, device, lane }));
        hold.filter(|it| it.n == carrier.entry.n)
    }

    /// Whether `seq` is a place of `generation` in an absence of this account. The generation is
    /// signed, so no false place can put an edit after one that was made since the return.
    fn was_out_at(&self, cx: &Ctx, seq: u64, generation: u64) -> bool {
        let (chat, roster) = (self.chat, &self.members.roster);
        roster.may_have_missed(&cx.me().account, seq)
            && (1..=generation).contains(&roster.generation_at(&cx.db, Position { chat, seq }))
            && Generation::after(&cx.db, chat, generation).is_some_and(|(_, next)| seq < next.seq)
    }

    /// Files each notice in the place of its entry. One of an edit is no news, since it has nothing to show.
    pub fn on_notices(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        let roster = &*self.members.roster;
        for notice in self.repair.notices.on_answer(cx, roster, self.log, answer) {
            let AmendmentNotice { amends, seq, at_ms, account, device, epoch, n, id } = notice;
            // A time of being barred has no known beginning, so the place may be that of a message.
            if roster.could_read(&cx.me().account, seq)
                && history::after(cx, self.chat, seq - 1, 1).pop().is_some_and(|it| it.seq == seq)
            {
                continue;
            }
            let entry =
                Entry { account, device, epoch, n, id, ..Entry::marker(self.chat, Vec::new()) };
            let (prev_seq, hash, hints, seal, uptime) = Default::default();
            let stored =
                Stored { seq, prev_seq, at_ms, hash, entry: entry.into(), hints, seal, uptime };
            let is_news = roster.joined_after(seq).is_some_and(|it| !self.log.is_old(it));
            let arrival =
                if is_news && amends.is_deletion { Arrival::Late } else { Arrival::Overtaken };
            let text = Text::Envelope(Amendment::stand_in(&amends));
            self.shared.history.record(cx, self.log, &stored, text, arrival);
            cx.emit(Event::Chat(ChatEvent::Changed(self.chat)));
        }
    }

    pub(super) fn take_disclosure(&mut self, cx: &mut Ctx, opened: Opened) {
        let Opened { disclosure, missed, envelope, amendment, generation, arrival } = opened;
        let readers = (&mut *self.members, generation);
        self.repair.missed.note_passed(&mut cx.db, readers, amendment, &disclosure);
        let Some(Signed { stored, .. }) = missed else { return };
        let readers = (&mut *self.members, generation);
        self.repair.missed.note_received(&mut cx.db, readers, amendment, disclosure);
        let next = history::after(cx, self.chat, stored.seq - 1, 1).pop();
        if next.as_ref().is_none_or(|held| held.seq != stored.seq) {
            self.shared.history.record(
                cx,
                self.log,
                &stored,
                Text::Envelope(envelope.into()),
                arrival,
            );
            cx.emit(Event::Chat(ChatEvent::Changed(self.chat)));
        } else if next.is_some_and(|held| held.id == stored.entry.id) {
            let at = Position { chat: self.chat, seq: stored.seq };
            if !self.shared.history.supply(cx, at, envelope.into(), arrival)
                && arrival == Arrival::Late
                && !self.members.roster.could_read(&cx.me().account, at.seq)
            {
                self.shared.history.announce(cx, at, amendment.on);
            }
        }
    }
}

/// Takes a message of `chat`, and says whether it was a note that groups share a title.
pub(super) fn note_namesakes(cx: &mut Ctx, chat: ChatId, envelope: &[u8]) -> bool {
    let me = cx.me().account;
    let Some(fields) =
        envelope.strip_prefix(&NAMESAKE).filter(|_| chat == ChatId::direct(&me, &me))
    else {
        return false;
    };
    let Ok((newer, older)) = cbor::from_slice::<(ChatId, Vec<ChatId>)>(fields) else {
        return false;
    };
    for group in older {
        cx.db.put(Table::Namesakes.of(group).bytes(&newer.0), &newer);
    }
    true
}
