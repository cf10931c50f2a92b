//! Whether the titles that the device holds are the ones that its groups have now.

use lanternpost_wire::{ChatId, Origin};

use crate::Ctx;
use crate::chat::conversation::Conversation;
use crate::chat::schedule::Scheduler;
use crate::chat::sending::GroupRequest;
use crate::chat::sending::job::Task;
use crate::chat::wait::Waiter;

/// The most groups whose key records are read ahead at one time.
const MAX_READS: usize = 8;

impl Conversation {
    /// Whether the store has listed entries that have not been searched for a renaming.
    fn lacks_records(&self) -> bool {
        self.members.roster.is_group() && !self.log.has_control(self.log.listed.min(self.log.head))
    }

    fn is_verifying(&self) -> bool {
        self.members.roster.is_group() && self.holds.contains(Waiter::Roster(self.chat))
    }

    /// The titles that this device's queued changes would give it.
    pub fn coming_titles(&self) -> impl Iterator<Item = &str> {
        self.outbox.iter().flat_map(|it| &it.jobs).filter_map(|job| match &job.task {
            Task::Change(GroupRequest::Create { title, .. } | GroupRequest::Rename(title)) => {
                Some(&*title.text)
            }
            _ => None,
        })
    }

    /// Whether what the device has yet to read or verify may give it another title.
    pub fn may_be_retitled(&self) -> bool {
        let roster = &self.members.roster;
        roster.origin != Some(Origin::Direct)
            && (roster.generation == 0 || self.lacks_records() || self.is_verifying())
    }
}

fn read_records(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId) {
    scheduler.update(cx, chat, |_, it, _| it.fetch.want_control(it.members.roster.seq));
}

/// Whether the device may be about to learn of a new group, or to verify a change to one.
pub fn may_lack_groups(scheduler: &Scheduler) -> bool {
    let is_unread = |it @ Conversation { log, members, holds, reported, .. }: &Conversation| {
        let is_coming = log.head > 0 && !(log.is_caught_up() && holds.is_empty());
        (members.roster.generation == 0 && is_coming || it.is_verifying()) && reported.is_empty()
    };
    !scheduler.shared.listing.has_heard() || scheduler.active().any(|(it, _)| is_unread(it))
}

/// Whether a renaming may lie unread in a group that is within reach. It has those read ahead of
/// their backlogs, since even a few messages can take long on a slow line.
pub fn seek_renamings(cx: &mut Ctx, scheduler: &mut Scheduler) -> bool {
    let all = scheduler.active().map(|(it, _)| it);
    let unread = Vec::from_iter(all.filter(|it| it.lacks_records() && !it.fetch.is_failing()));
    let next = unread.iter().take(MAX_READS);
    let due = Vec::from_iter(next.filter(|it| !it.fetch.is_reading_control()).map(|it| it.chat));
    let is_any_unread = !unread.is_empty();
    due.into_iter().for_each(|chat| read_records(cx, scheduler, chat));
    is_any_unread
}

/// Whether the group's own shard has vouched for its title. If not, that shard is asked.
///
/// A link can be dead unnoticed, so only a question after the serial `since` will do. That is 0 for a
/// caller who has just searched for groups.
pub fn confirm(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId, since: u64) -> bool {
    let knows_heads = scheduler.shared.listing.is_complete() && since == 0;
    let group = scheduler.get(&cx.db, chat);
    let is_listed = knows_heads && group.log.has_control(group.log.muted_head);
    let is_settled = match group.members.roster.generation {
        // The store has lost its key records, and a send writes the next.
        0 => group.log.is_caught_up() && !group.is_verifying(),
        _ => !group.may_be_retitled() && !group.members.lacks_title(),
    };
    if is_listed {
        return is_settled;
    }
    if group.fetch.is_reading_control() {
        return false;
    }
    let is_due = scheduler.shared.titles_asked.get(&chat).is_none_or(|asked| *asked < since);
    if is_due {
        let serial = scheduler.shared.next_serial();
        scheduler.shared.titles_asked.insert(chat, serial);
        read_records(cx, scheduler, chat);
    }
    is_settled && !is_due
}
