//! Counting a conversation's unread messages.

use std::collections::BTreeSet;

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

impl Unread {
    fn add(&mut self, index: &Index, post: View<'_>) {
        let seq = post.at().seq;
        self.count = MAX_UNREAD.min(self.count + 1);
        self.first = Some(self.first.map_or(seq, |first| first.min(seq)));
        if self.mention.as_ref().is_none_or(|it| it.seq < seq) && index.mentions_me(post) {
            self.mention = Some(index.start_of(post));
        }
    }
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
    // A message that an edit makes mention this account is unread again, and counts once.
    let (mut unread, mut again) = (Unread::default(), BTreeSet::new());
    while let Some(page) = walk.next(index).await? {
        let late = index
            .late_mentions(chat, &page, |it| !marks.cover(&it.device, (it.seq, it.at_ms)))
            .await?;
        for post in late.iter().map(|it| it.post()) {
            if index.mentions_me(post) && !index.hides(post) && again.insert(post.at()) {
                unread.add(index, post);
            }
        }
        for post in page.posts().rev() {
            if post.at().seq <= answered || marks.cover_all((post.at().seq, post.at_ms())) {
                return Ok(unread);
            }
            let is_deleted = post.text() == Err(Placeholder::Deleted);
            if is_unread(&post) && !is_deleted && !again.contains(&post.at()) {
                unread.add(index, post);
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
