//! Counting a conversation's unread messages.

use lanternpost_client::{ChatId, Error};

use crate::index::{Index, ReadMarks, View, Walk};
use crate::note::place;

/// Counting stops here.
pub(crate) const MAX_UNREAD: usize = 1000;

/// How many messages are unread, and the `seq` of the first.
pub(crate) async fn unread(
    index: &Index,
    chat: ChatId,
    marks: &ReadMarks,
) -> Result<(usize, Option<u64>), Error> {
    let answered = index.formerly_answered(chat);
    let is_unread = |post: &View<'_>| {
        let is_read = marks.cover(&post.author().device, (post.at().seq, post.at_ms()));
        post.at().seq > answered && !is_read && !index.is_own(*post) && !index.hides(*post)
    };
    let (mut count, mut first, mut walk) = (0, None, Walk::newest_first(chat));
    while count < MAX_UNREAD {
        let Some(page) = walk.next(index).await? else { return Ok((count, first)) };
        for post in page.posts().rev() {
            if post.at().seq <= answered || marks.cover_all((post.at().seq, post.at_ms())) {
                return Ok((count.min(MAX_UNREAD), first));
            }
            if is_unread(&post) {
                (count, first) = (count + 1, Some(post.at().seq));
            }
        }
    }
    // The first of a long backlog is found from its other end.
    let reached = first.unwrap_or(0);
    let floor = answered.max(reached - place(reached) + marks.lasting().floor());
    let mut walk = Walk::new(chat, floor..reached, false);
    while let Some(page) = walk.next(index).await? {
        if let Some(post) = page.posts().find(is_unread) {
            return Ok((MAX_UNREAD, Some(post.at().seq)));
        }
    }
    Ok((MAX_UNREAD, first))
}
