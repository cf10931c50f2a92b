//! Counting a conversation's unread messages.

use lanternpost_client::Error;

use crate::Quote;
use crate::index::{Index, ReadMarks, View, Walk};
use crate::note::place;

/// Counting stops here.
pub(crate) const MAX_UNREAD: usize = 1000;

#[derive(Default)]
pub(crate) struct Unread {
    pub count: usize,
    /// The `seq` of the first.
    pub first: Option<u64>,
    /// The latest of those counted that mentions this account, after its date.
    pub mention: Option<(u64, Quote)>,
}

/// `walk` goes over a whole conversation, newest first.
pub(crate) async fn unread(
    index: &Index,
    mut walk: Walk,
    marks: &ReadMarks,
) -> Result<Unread, Error> {
    let chat = walk.chat;
    let answered = index.formerly_answered(chat);
    let is_unread = |post: &View<'_>| {
        let is_read = marks.cover(&post.author().device, (post.at().seq, post.at_ms()));
        post.at().seq > answered && !is_read && !index.is_own(*post) && !index.hides(*post)
    };
    let mut unread = Unread::default();
    while unread.count < MAX_UNREAD {
        let Some(page) = walk.next(index).await? else { return Ok(unread) };
        for post in page.posts().rev() {
            if post.at().seq <= answered || marks.cover_all((post.at().seq, post.at_ms())) {
                return Ok(unread);
            }
            if is_unread(&post) {
                (unread.count, unread.first) =
                    (MAX_UNREAD.min(unread.count + 1), Some(post.at().seq));
                if unread.mention.is_none() && index.mentions_me(post) {
                    unread.mention = Some((post.at_ms(), index.start_of(post)));
                }
            }
        }
    }
    // The first of a long backlog is found from its other end.
    let reached = unread.first.unwrap_or(0);
    let floor = answered.max(reached - place(reached) + marks.lasting().floor());
    let mut walk = Walk::new(chat, floor..reached, false);
    while let Some(page) = walk.next(index).await? {
        if let Some(post) = page.posts().find(is_unread) {
            return Ok(Unread { first: Some(post.at().seq), ..unread });
        }
    }
    Ok(unread)
}
