//! Edits that make a message mention this account for the first time. Each is news at its own place,
//! however long ago the message came.

use std::sync::Arc;

use lanternpost_client::{ChatId, Error};

use super::page::MentioningEdit;
use super::{Index, Page, View};

pub(crate) struct LateMention {
    pub edit: MentioningEdit,
    /// That of the edited message.
    page: Arc<Page>,
}

impl LateMention {
    pub(crate) fn post(&self) -> View<'_> {
        self.page.post(self.edit.on).expect("it was found on this page")
    }
}

impl Index {
    /// Those among the places of `page` that are wanted, newest first.
    pub(crate) async fn late_mentions(
        &self,
        chat: ChatId,
        page: &Page,
        is_wanted: impl Fn(&MentioningEdit) -> bool,
    ) -> Result<Vec<LateMention>, Error> {
        let (mut all, wanted) = (Vec::new(), page.mentioning_edits().rev().filter(is_wanted));
        for edit in Vec::from_iter(wanted) {
            let place = (chat, Page::number(edit.on.seq));
            let page = match self.unsaved.get(&place) {
                Some(page) => page.clone(),
                None => self.stored(place).await?,
            };
            let is_first = |post: View<'_>| {
                post.first_mentioning_edit() == Some(edit.seq) && !self.came_with_mention(post)
            };
            if page.post(edit.on).is_some_and(is_first) {
                all.push(LateMention { edit, page });
            }
        }
        Ok(all)
    }
}
