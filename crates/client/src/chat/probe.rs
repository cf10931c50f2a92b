//! Fetches what a held sender lacks, once ordinary reading has passed it by.

use lanternpost_wire::{Answer, ChatId, Denial, End, Failure, Filter, Position, Read, Request};

use super::chain::ChainId;
use super::facts::Author;
use super::held::{Wait, Waiter};
use super::log::Lane;
use super::{Chats, Tag};
use crate::{Ctx, Lost};

const PROBE_ENTRIES: u32 = 256;
const MAX_PROBES: usize = 4;

impl Chats {
    pub(super) fn probe(&mut self, cx: &mut Ctx) {
        let mut open = self.held.all.values().filter(|hold| hold.probing).count();
        let idle = self
            .held
            .all
            .iter()
            .filter(|(_, it)| !it.probing && !matches!(it.wait, Wait::Facts(_)));
        let due: Vec<_> = idle
            .filter(|(_, hold)| self.alarm.is_due(cx, hold.retry.due_ms))
            .map(|(&waiter, hold)| (waiter, hold.wait, hold.n, hold.seq))
            .collect();
        for (waiter, wait, n, seq) in due {
            let chat = waiter.chat();
            let is_first = waiter == Waiter::Roster(chat) && self.is_first_reading(cx, chat);
            let Some(log) = self.logs.get(chat).filter(|_| open < MAX_PROBES) else { continue };
            let asked = match (wait, waiter) {
                (Wait::Gap { until }, Waiter::Chain(id)) if log.has_read(until.min(seq)) => {
                    self.probe_chain(cx, id, until.min(seq));
                    true
                }
                (Wait::Cut { of, by_proof }, Waiter::Chain(id))
                    if log.is_read(id.lane) && log.is_read(Lane::Live) =>
                {
                    match by_proof {
                        true => self.ask_proof(cx, id, &of, n),
                        false => self.probe_cut(cx, id, &of),
                    }
                    true
                }
                (Wait::Record, _)
                    if (is_first || log.is_read(Lane::Live)) && !self.is_reading_control(chat) =>
                {
                    // If the records wait for a fact, more of them would not help.
                    let roster = self.held.get(Waiter::Roster(chat));
                    if !roster.is_some_and(|hold| matches!(hold.wait, Wait::Facts(_))) {
                        self.want_control(cx, chat);
                    }
                    false
                }
                (Wait::Succession, _) => {
                    let first = self.begin_succession(cx, chat);
                    read(cx, waiter, first);
                    true
                }
                (Wait::Key { .. }, _) => false,
                (Wait::Hint { device, target }, _) => {
                    // Its target may well be here, and itself wait for what is being read.
                    let named = Waiter::Chain(ChainId::live(target.chat, device));
                    if self.held.holds(named) && !self.fetches.is_empty() {
                        continue;
                    }
                    match self.logs.get(target.chat).filter(|log| log.head >= target.seq) {
                        Some(log) if !log.has_read(target.seq) => continue,
                        Some(_) => {
                            let after = target.seq.saturating_sub(1);
                            read(cx, waiter, Read { after, ..newest(target.chat, target.seq) });
                        }
                        None => {
                            cx.request(Tag::HintHead(waiter, target), Request::Open(target.chat))
                        }
                    }
                    true
                }
                // The end of the reading that is under way starts another flush.
                _ => continue,
            };
            if asked {
                self.held.get(waiter).into_iter().for_each(|hold| hold.probing = true);
                open += 1;
            } else {
                self.held.probed(cx, waiter, true);
                self.alarm.set(cx.now_ms);
            }
        }
    }

    fn probe_chain(&mut self, cx: &mut Ctx, id: ChainId, until: u64) {
        let after = self.chains.get(&cx.db, id).seq;
        read(cx, Waiter::Chain(id), Read { after, ..newest(id.chat, until.max(after)) });
    }

    fn probe_cut(&mut self, cx: &mut Ctx, id: ChainId, author: &Author) {
        if let Some(cut) = self.counting_cut(cx, id.chat, author) {
            self.probe_chain(cx, id, cut.seq);
        } else {
            let after = self.held.get(Waiter::Chain(id)).map_or(0, |hold| hold.seq);
            let control = Read { after, filter: Filter::Control, ..newest(id.chat, u64::MAX) };
            read(cx, Waiter::Chain(id), control);
        }
    }

    pub(super) fn on_probe(
        &mut self,
        cx: &mut Ctx,
        waiter: Waiter,
        asked: Read,
        answer: Result<Answer, Lost>,
    ) {
        let wait = self.held.get(waiter).map(|hold| hold.wait);
        let hint = match wait {
            Some(Wait::Hint { device, target }) => Some((device, target)),
            _ => None,
        };
        let answered = matches!(answer, Ok(_) | Err(Lost::Failed(Failure::Denied(_))));
        if let Ok(Answer::Page(page)) = answer {
            if asked.filter == Filter::Succession {
                return match self.take_succession(cx, asked, page) {
                    Some(next) => read(cx, waiter, next),
                    None => self.held.probed(cx, waiter, true),
                };
            }
            // A hint that names another device's entry can never be met.
            if let Some((device, target)) = hint.filter(|(_, target)| target.chat == asked.chat)
                && page.entries.iter().any(|it| it.seq == target.seq && it.entry.device != device)
            {
                self.void_hint(device, target);
            }
            if asked.filter == Filter::Control {
                self.take_control(cx, asked.chat, page.entries);
            } else {
                self.take_in(cx, asked.chat, page.entries);
            }
            self.raise_head(cx, asked.chat, page.head, 0);
            // A hole on the way to a cut may be anywhere in the range.
            if matches!(wait, Some(Wait::Cut { .. }))
                && asked.after < page.after
                && page.after < asked.until
            {
                return read(cx, waiter, Read { until: page.after, ..asked });
            }
        }
        self.held.probed(cx, waiter, answered);
    }

    /// A hint is void if its target is beyond all that this account may read.
    pub(super) fn on_hint_head(
        &mut self,
        cx: &mut Ctx,
        waiter: Waiter,
        target: Position,
        answer: Result<Answer, Lost>,
    ) {
        let head = match &answer {
            Ok(Answer::Chat(state)) => Some(state.head),
            Err(Lost::Failed(Failure::Denied(Denial::NoSuchChat | Denial::NotInChat))) => Some(0),
            _ => None,
        };
        if let Some(head) = head {
            self.raise_head(cx, target.chat, head, 0);
            if let (true, Waiter::Chain(id)) = (head < target.seq, waiter) {
                self.void_hint(id.device, target);
            }
        }
        self.held.probed(cx, waiter, head.is_some());
    }
}

fn newest(chat: ChatId, until: u64) -> Read {
    Read { chat, after: 0, until, from: End::Newest, filter: Filter::All, limit: PROBE_ENTRIES }
}

fn read(cx: &mut Ctx, waiter: Waiter, read: Read) {
    cx.request(Tag::Probe(waiter, Box::new(read)), Request::Read(read));
}
