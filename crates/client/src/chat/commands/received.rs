//! Which of a conversation's messages the device has, so that an app marks no others as read.

use lanternpost_wire::ChatId;

use crate::Ctx;
use crate::api::chat::Received;
use crate::calls::Lane;
use crate::chat::schedule::Scheduler;

pub fn received(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId) -> Received {
    let it = scheduler.get(&cx.db, chat);
    let ((cursor, head), waiting) =
        (it.log.unread(Lane::Live), Vec::from_iter(it.holds.held_devices()));
    let mut last_shown = |device| {
        scheduler.update(cx, chat, |cx, it, _| it.chains.end_of(&cx.db, device).max(it.log.split))
    };
    let held = waiting.into_iter().map(|(device, first)| {
        (device, first.map_or_else(|| last_shown(device), |seq| seq.saturating_sub(1)))
    });
    Received { up_to: if cursor < head { cursor } else { u64::MAX }, held: held.collect() }
}
