//! Counting a conversation's unread messages.

use lanternpost_client::{ChatId, DeviceId, Error};

use crate::index::{Index, ReadMarks, View, Walk};
use crate::{Placeholder, Quote, gaps};

/// The count goes no higher. A mention is looked for among all unread messages.
pub(crate) const MAX_UNREAD: usize = 1000;

#[derive(Default)]
pub(crate) struct Unread {
    pub count: usize,
    /// The `seq` of the first.
    pub first: Option<u64>,
    /// The latest that mentions this account.
    pub mention: Option<Quote>,
}

/// `walk` goes over a whole conversation, newest first.
pub(crate) async fn unread(
    index: &Index,
    mut walk: Walk,
    mut marks: ReadMarks,
) -> Result<Unread, Error> {
    let chat = walk.chat;
    pass_over_blocked(index, chat, &mut marks).await?;
    gaps::heed(index, chat, &mut marks).await?;
    let answered = index.formerly_answered(chat);
    let is_unread = |post: &View<'_>| {
        let is_read = marks.cover(&post.author().device, (post.at().seq, post.at_ms()));
        post.at().seq > answered && !is_read && !index.is_own(*post) && !index.hides(*post)
    };
    let mut unread = Unread::default();
    while let Some(page) = walk.next(index).await? {
        for post in page.posts().rev() {
            if post.at().seq <= answered || marks.cover_all((post.at().seq, post.at_ms())) {
                return Ok(unread);
            }
            if is_unread(&post) && post.text() != Err(Placeholder::Deleted) {
                (unread.count, unread.first) =
                    (MAX_UNREAD.min(unread.count + 1), Some(post.at().seq));
                if unread.mention.is_none() && index.mentions_me(post) {
                    unread.mention = Some(index.start_of(post));
                }
            }
        }
    }
    Ok(unread)
}

/// A mark stops at a blocked device's first hidden message, however long ago that came. This makes
/// `marks` cover such devices, so that no walk goes back there, and returns where they had stopped.
pub(crate) async fn pass_over_blocked(
    index: &Index,
    chat: ChatId,
    marks: &mut ReadMarks,
) -> Result<Vec<(DeviceId, u64)>, Error> {
    let mut passed = Vec::new();
    for (device, end) in marks.stops() {
        let page = Walk::new(chat, end + 1..end + 1, false).next(index).await?.unwrap_or_default();
        if page.posts().any(|post| post.author().device == device && index.hides(post)) {
            marks.pass_over(&device);
            passed.push((device, end));
        }
    }
    Ok(passed)
}
