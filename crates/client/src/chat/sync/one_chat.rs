//! Reading one conversation to its end, for a caller who is about to act on it, as on the settings in
//! the account's own. It asks that conversation's shard alone, so no other shard holds it up.

use lanternpost_wire::{Answer, ChatId, PUSH_LEASE_VERSION, Request};

use crate::api::chat::{ChatReply, OwnChatRead};
use crate::calls::{Purpose, Tag};
use crate::chat::calls;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::receiving::early::Rest;
use crate::chat::schedule::Scheduler;
use crate::{CommandId, Ctx, Error, Lost, Reply};

/// How long a caller waits for a shard that says nothing. A failover takes much less.
const PATIENCE_MS: u64 = 3_000;
const MAX_RETRY_MS: u64 = 500;

/// What a caller must know of the conversation's head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// What pushes should have told.
    KnownHead,
    /// One that the node has vouched for beside each message of the inbox.
    HeadForInbox,
    /// What the store says from now on.
    FreshHead,
}

/// Questions for the conversation's head are numbered from 1.
#[derive(Default)]
pub struct OneChat {
    chat: ChatId,
    callers: Vec<Caller>,
    asked: u64,
    answered: u64,
    /// The last question that was asked before pushes were last interrupted.
    outdated: u64,
    /// The last that was asked before an entry came other than as a push under the node's lease.
    unleased: u64,
    is_asking: bool,
    retry: Retry,
}

struct Caller {
    id: CommandId,
    need: Need,
    /// It needs the answer to a later question than this one.
    too_early: u64,
    inbox: u64,
    silent_ms: u64,
    deadline_ms: u64,
    /// The device's whole backlog when the head became known.
    backlog: Option<u64>,
}

impl OneChat {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        !self.is_awaited() && !self.is_asking
    }

    pub fn on_interruption(&mut self) {
        (self.outdated, self.retry) = (self.asked, Retry::default());
        self.on_unleased();
    }

    pub fn on_unleased(&mut self) {
        self.unleased = self.asked;
    }

    pub fn is_awaited(&self) -> bool {
        !self.callers.is_empty()
    }

    pub fn wait(&mut self, cx: &Ctx, inbox: u64, (id, deadline_ms): (CommandId, u64), need: Need) {
        let is_pushed =
            cx.online() && !cx.session.is_in_line() && !cx.removed() && cx.shut_out().is_none();
        let too_early = match need {
            Need::KnownHead => self.outdated,
            Need::HeadForInbox if is_pushed => self.unleased,
            Need::HeadForInbox | Need::FreshHead => self.asked,
        };
        let silent_ms = deadline_ms.min(cx.now_ms + PATIENCE_MS);
        let backlog = None;
        self.callers.push(Caller { id, need, too_early, inbox, silent_ms, deadline_ms, backlog });
    }

    pub fn extend(&mut self, by_ms: u64) {
        for caller in self.callers.iter_mut().filter(|it| it.deadline_ms > 0) {
            caller.deadline_ms = caller.deadline_ms.saturating_add(by_ms);
        }
    }

    /// The store will let nothing be read, so the callers are answered with what the device has.
    pub fn give_up(&mut self) {
        for caller in &mut self.callers {
            (caller.silent_ms, caller.deadline_ms, caller.backlog) = (0, 0, None);
        }
    }

    /// Answers the callers whose wait is over, and asks for the head if any still lacks it.
    pub fn step(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        // No push keeps an answer true while the device waits in line.
        if cx.session.is_in_line() {
            (self.outdated, self.unleased) = (self.asked, self.asked);
        }
        if self.callers.is_empty() {
            return;
        }
        let (chat, knows_heads) = (self.chat, scheduler.shared.listing.is_complete());
        let own = scheduler.get(&cx.db, chat);
        let others_reported = own.holds.unhinted().reduce(|all, it| all && it);
        let is_read = own.log.is_caught_up()
            && own.log.checkpoints.are_sure()
            && own.unsettled.is_empty()
            && others_reported != Some(false);
        let (is_hiding, is_reported) = (own.holds.hide_something(), !own.reported.is_empty());
        let is_hopeless = cx.removed() || cx.shut_out().is_some();
        let (rewinds, head, tip_n) = (own.log.rewinds, own.log.head, own.log.tip.n);
        let has_head =
            |it: &Caller| self.answered > it.too_early || knows_heads && it.need == Need::KnownHead;
        let (early, rest) = match is_hiding && is_read && self.callers.iter().any(has_head) {
            true => scheduler.update(cx, chat, |cx, it, around| it.receiver(around).read_early(cx)),
            false => (Vec::new(), Rest::Nothing),
        };
        let backlog = || scheduler.backlogs().map(|(_, it)| it).fold(0, u64::saturating_add);
        self.callers.retain_mut(|caller| {
            let has_head = has_head(caller);
            let is_done = has_head && is_read;
            if has_head && !is_read {
                caller.backlog.get_or_insert_with(backlog);
            }
            // An answer that is behind others on a slow line is no shard's silence.
            let busy_ms = cx.session.trickled_ms().map_or(0, |at_ms| at_ms + PATIENCE_MS);
            caller.silent_ms = caller.silent_ms.max(busy_ms).min(caller.deadline_ms);
            let due_ms = if has_head { caller.deadline_ms } else { caller.silent_ms };
            if !is_done && !is_hopeless && !alarm.is_due(cx, due_ms) {
                return true;
            }
            let is_reading = !is_done && caller.backlog.is_some_and(|then| backlog() < then);
            let read = ChatReply::OwnChat(OwnChatRead {
                is_current: is_done && rest == Rest::Nothing,
                is_held: is_done && rest == Rest::Withheld && is_reported,
                early: early.clone(),
                inbox: caller.inbox,
            });
            let reply = if is_reading { Err(Error::NotCurrent) } else { Ok(Reply::Chat(read)) };
            cx.reply(caller.id, reply);
            false
        });
        let lacks_head = self.callers.iter().any(|caller| caller.backlog.is_none());
        if lacks_head && cx.online() && !self.is_asking && alarm.is_due(cx, self.retry.due_ms) {
            (self.is_asking, self.asked) = (true, self.asked + 1);
            if cx.session.versions.agreed() < PUSH_LEASE_VERSION {
                self.on_unleased();
            }
            let purpose = Purpose::Open { head, tip_n, for_outbox: false };
            cx.request(Tag::Head { chat, rewinds, purpose }, Request::Open(chat));
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        asked: (Purpose, u64),
        answer: Result<Answer, Lost>,
    ) {
        self.is_asking = false;
        let head = match &answer {
            Ok(Answer::Chat(state)) => Some(state.head),
            _ => calls::is_absent(&answer).then_some(0),
        };
        let is_taken = head.is_some_and(|head| {
            scheduler.update(cx, self.chat, |cx, conversation, around| {
                conversation.on_answer(cx, around, asked, answer);
                conversation.log.head >= head
            })
        });
        match is_taken {
            true => (self.answered, self.retry) = (self.asked, Retry::default()),
            false => self.retry.back_off(cx, 1, MAX_RETRY_MS),
        }
    }
}
