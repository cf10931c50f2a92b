//! Learning after a return which of the messages held were edited or deleted meanwhile (D12).
//!
//! Members pass such entries on, but all who have one may have gone. The store's notice is enough for
//! a deletion. For an edit it only hides the old text, until a member supplies the new one.

use lanternpost_identity::AccountId;
use lanternpost_wire::{AMENDS_VERSION, AmendmentNotice, Answer, ChatId, Request};

use crate::calls::Purpose;
use crate::chat::calls;
use crate::chat::common::facts::{Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::log::Log;
use crate::chat::membership::roster::Roster;
use crate::{Ctx, Lost};

const MAX_RETRY_MS: u64 = 1_000;
/// How often a page is fetched while it names a device whose account's facts don't come.
const MAX_TRIES_FOR_FACTS: u32 = 9;

#[derive(Default)]
pub struct Notices {
    /// The place of the last return that has been seen to, once that has been looked up.
    taken_for: Option<u64>,
    fetch: Option<Fetch>,
}

struct Fetch {
    returned: u64,
    after: Option<(u64, AccountId)>,
    is_asking: bool,
    retry: Retry,
}

impl Notices {
    pub fn is_idle(&self) -> bool {
        self.fetch.is_none()
    }

    pub fn resume(&mut self, cx: &Ctx, chat: ChatId) {
        let begin =
            |returned| Fetch { returned, after: None, is_asking: false, retry: <_>::default() };
        self.fetch =
            self.fetch.take().or_else(|| cx.db.get(&Table::NoticesDue.of(chat)).map(begin));
    }

    /// Asks for the next page, if a return has yet to be seen to.
    pub fn step(&mut self, cx: &mut Ctx, roster: &Roster, log: &Log, alarm: &mut Alarm) {
        let (me, chat) = (cx.me().account, log.chat);
        if self.fetch.is_none()
            && roster.has_ever_left(&me)
            && roster.is_member(&me)
            && log.is_caught_up()
            && cx.session.versions.agreed() >= AMENDS_VERSION
            && let Some(returned) = roster.joined_by(u64::MAX)
            && returned != *self.taken_for.get_or_insert_with(|| taken_for(cx, chat))
        {
            cx.db.put(Table::NoticesDue.of(chat), &returned);
            self.resume(cx, chat);
        }
        if let Some(fetch) = self.fetch.as_mut().filter(|it| !it.is_asking)
            && alarm.is_due(cx, fetch.retry.due_ms)
        {
            fetch.is_asking = true;
            calls::call(
                cx,
                log,
                Purpose::Notices,
                Request::Amendments { chat, after: fetch.after },
            );
        }
    }

    /// Returns the notices that count.
    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        roster: &Roster,
        log: &Log,
        answer: Result<Answer, Lost>,
    ) -> Vec<AmendmentNotice> {
        let mut taken = Vec::new();
        let Some(fetch) = &mut self.fetch else { return taken };
        fetch.is_asking = false;
        let page = match answer {
            Ok(Answer::Amendments(page)) => page,
            _ if calls::denial(&answer).is_some() => Default::default(),
            _ => {
                fetch.retry.back_off(cx, 1, MAX_RETRY_MS);
                return taken;
            }
        };
        let (me, mut lacks_facts) = (cx.me().account, false);
        for it in page.notices {
            let is_missed = roster.could_read(&me, it.amends.seq)
                && roster.may_have_missed(&me, it.seq)
                && (it.amends.seq..fetch.returned).contains(&it.seq);
            if !is_missed || !it.is_signed(log.chat) {
                continue;
            }
            match (Author { account: it.account, device: it.device, epoch: it.epoch }).status(cx) {
                AuthorStatus::Member => taken.push(it),
                AuthorStatus::Unknown => {
                    cx.want_facts(it.account);
                    lacks_facts = true;
                }
                // Only the store says that a removed device's notice came before the removal. Such a
                // change counts once a member passes it on and a proof leads from it to the cut.
                AuthorStatus::Out | AuthorStatus::Stranger => {}
            }
        }
        if lacks_facts && fetch.retry.tries < MAX_TRIES_FOR_FACTS {
            fetch.retry.back_off(cx, 0, MAX_RETRY_MS);
        } else if page.next > fetch.after {
            (fetch.after, fetch.retry) = (page.next, Retry::default());
        } else {
            cx.db.put(Table::NoticesTaken.of(log.chat), &fetch.returned);
            cx.db.delete(Table::NoticesDue.of(log.chat));
            (self.taken_for, self.fetch) = (Some(fetch.returned), None);
        }
        taken
    }
}

fn taken_for(cx: &Ctx, chat: ChatId) -> u64 {
    cx.db.get(&Table::NoticesTaken.of(chat)).unwrap_or(0)
}
