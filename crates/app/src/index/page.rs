//! A run of one conversation's messages, with the edits, reactions and deletions that name them.
//!
//! A page is a join of what was added to it: order and repetition make no difference.
//!
//! It is one row, so it must stay small whatever is sent. Of marks that name no message here, it keeps
//! one for each place, kind and account. It keeps an edit's text only if that edit counts.

use std::borrow::Cow;
use std::collections::BTreeMap;

use lanternpost_client::{ChatId, Message, MessageId, mentions_in};
use lanternpost_identity::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::note::{MAX_EMOJI_BYTES, MarkKind, Target};
use crate::{Body, Placeholder, Quote, Reaction, Shown, ShownFile};

const PLACES: u64 = 256;
const EXCERPT_CHARS: usize = 120;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    authors: Vec<Author>,
    /// In order of [`Post::at`].
    posts: Vec<Post>,
    /// Each account's latest mark of each kind on each message, which need not have arrived.
    marks: BTreeMap<(Target, MarkKind, AccountId), Mark>,
    /// The edits among its places that mention this account, wherever their messages are.
    mentions: BTreeMap<u64, MentioningEdit>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MentioningEdit {
    pub seq: u64,
    pub on: Target,
    pub device: DeviceId,
    pub at_ms: u64,
    /// In the inbox, or zero.
    pub position: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Author {
    pub account: AccountId,
    pub device: DeviceId,
    pub name: String,
}

#[derive(Clone, Serialize, Deserialize)]
struct Post {
    at: Target,
    author: usize,
    at_ms: u64,
    position: u64,
    said: Said,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Said {
    Text { text: String, reply_to: Option<Target> },
    Share,
    Unreadable,
    File { text: String, reply_to: Option<Target>, file: Box<ShownFile> },
}

#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    seq: u64,
    from: String,
    value: String,
    /// Of this edit and those that it has replaced, the place of the first that mentions this account.
    first_mention: Option<u64>,
}

/// One message's marks, on their way to another page.
pub(crate) struct Marks(Vec<((Target, MarkKind, AccountId), Mark)>);

/// A message within its page.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    page: &'a Page,
    post: &'a Post,
}

impl Page {
    /// Which page of its conversation holds the place `seq`.
    pub(crate) fn number(seq: u64) -> u64 {
        seq / PLACES
    }

    /// Returns the place of an edit that came too early for its text to be kept. Add that again.
    pub(crate) fn add_post(&mut self, message: &Message, said: Said) -> Option<u64> {
        let (account, device) = (message.account, message.device);
        let known = self.authors.iter().position(|it| (it.account, it.device) == (account, device));
        let author = known.unwrap_or_else(|| {
            self.authors.push(Author { account, device, name: message.from.clone() });
            self.authors.len() - 1
        });
        let at = Target { seq: message.seq, id: message.id };
        let post = Post { at, author, at_ms: message.at_ms, position: message.position, said };
        match self.posts.binary_search_by_key(&at, |post| post.at) {
            Ok(_) if matches!(post.said, Said::Unreadable) => {}
            Ok(place) => self.posts[place] = post,
            Err(place) => {
                self.posts.insert(place, post);
                return self.marks.get(&(at, MarkKind::Edit, account)).map(|mark| mark.seq);
            }
        }
        None
    }

    /// Drops the placeholder of a message that turned out not to be a post.
    pub(crate) fn remove_post(&mut self, at: Target) {
        self.posts.retain(|post| post.at != at);
    }

    /// Whether it has marks on a message that has yet to come.
    pub(crate) fn awaits(&self, at: Target) -> bool {
        let first = self.marks.range((at, MarkKind::Edit, AccountId::default())..).next();
        first.is_some_and(|((on, ..), _)| *on == at) && self.post(at).is_none()
    }

    /// Takes out a message that has moved to another place, and returns its marks.
    pub(crate) fn take_moved(&mut self, at: Target) -> Marks {
        self.remove_post(at);
        Marks(self.marks.extract_if(.., |(on, ..), _| *on == at).collect())
    }

    /// Puts those marks on the message at its new place, where any that have come are later.
    pub(crate) fn put_moved(&mut self, at: Target, Marks(marks): Marks) {
        for ((_, kind, account), mark) in marks {
            self.marks.entry((at, kind, account)).or_insert(mark);
        }
    }

    pub(crate) fn add_mark(
        &mut self,
        message: &Message,
        on: Target,
        kind: MarkKind,
        value: String,
    ) {
        let (account, seq) = (message.account, message.seq);
        if on.seq >= seq || kind != MarkKind::Edit && value.len() > MAX_EMOJI_BYTES {
            return;
        }
        let author = self.post(on).map(|post| post.author().account);
        let rival = match author {
            Some(_) => on,
            None => self.waiting(on.seq, kind, account).unwrap_or(on),
        };
        if self.marks.get(&(rival, kind, account)).is_none_or(|mark| mark.seq <= seq) {
            let counts = kind != MarkKind::Edit || author == Some(account);
            let value = if counts { value } else { String::new() };
            let replaced = self.marks.remove(&(rival, kind, account)).filter(|_| rival == on);
            let (from, first_mention) =
                (message.from.clone(), replaced.and_then(|it| it.first_mention));
            self.marks.insert((on, kind, account), Mark { seq, from, value, first_mention });
        }
    }

    /// Notes that `edit`, which has been added as a mark `on` a message here, mentions this account.
    pub(crate) fn note_mention(&mut self, edit: &Message, on: Target) {
        if let Some(mark) = self.marks.get_mut(&(on, MarkKind::Edit, edit.account)) {
            mark.first_mention = mark.first_mention.into_iter().chain([edit.seq]).min();
        }
    }

    /// The same, for the page that holds the edit's own place.
    pub(crate) fn add_mentioning_edit(&mut self, edit: &Message, on: Target) {
        let &Message { seq, device, at_ms, position, .. } = edit;
        self.mentions.insert(seq, MentioningEdit { seq, on, device, at_ms, position });
    }

    pub(crate) fn mentioning_edits(&self) -> impl DoubleEndedIterator<Item = MentioningEdit> {
        self.mentions.values().copied()
    }

    /// What an account's mark on the place `seq` names, if that is no message here.
    fn waiting(&self, seq: u64, kind: MarkKind, account: AccountId) -> Option<Target> {
        let first = (Target { seq, id: MessageId([0; 16]) }, MarkKind::Edit, AccountId::default());
        let keys = self.marks.range(first..).map(|(key, _)| *key);
        keys.take_while(|(on, ..)| on.seq == seq)
            .find(|&(on, of, by)| (of, by) == (kind, account) && self.post(on).is_none())
            .map(|(on, ..)| on)
    }

    pub(crate) fn posts(&self) -> impl DoubleEndedIterator<Item = View<'_>> {
        self.posts.iter().map(|post| View { page: self, post })
    }

    pub(crate) fn post(&self, at: Target) -> Option<View<'_>> {
        let place = self.posts.binary_search_by_key(&at, |post| post.at).ok()?;
        Some(View { page: self, post: &self.posts[place] })
    }
}

impl<'a> View<'a> {
    pub(crate) fn at(self) -> Target {
        self.post.at
    }

    pub(crate) fn at_ms(self) -> u64 {
        self.post.at_ms
    }

    /// Its position in the inbox, or zero.
    pub(crate) fn position(self) -> u64 {
        self.post.position
    }

    pub(crate) fn author(self) -> &'a Author {
        &self.page.authors[self.post.author]
    }

    /// The text as it now stands, or why there is none.
    pub(crate) fn text(self) -> Result<&'a str, Placeholder> {
        let place = |kind| self.own_mark(kind).map(|it| it.seq);
        match &self.post.said {
            _ if self.own_mark(MarkKind::Delete).is_some() => Err(Placeholder::Deleted),
            _ if place(MarkKind::UnreadEdit) > place(MarkKind::Edit) => Err(Placeholder::Outdated),
            Said::Text { text, .. } | Said::File { text, .. } => {
                Ok(self.own_mark(MarkKind::Edit).map_or(text, |it| &it.value))
            }
            Said::Share => Err(Placeholder::Share),
            Said::Unreadable => Err(Placeholder::Unreadable),
        }
    }

    /// The text that it came with, even if it has been edited or deleted.
    pub(crate) fn first_text(self) -> Option<&'a str> {
        match &self.post.said {
            Said::Text { text, .. } | Said::File { text, .. } => Some(text),
            Said::Share | Said::Unreadable => None,
        }
    }

    /// The place of the first of its edits that mentions this account.
    pub(crate) fn first_mentioning_edit(self) -> Option<u64> {
        self.own_mark(MarkKind::Edit)?.first_mention
    }

    fn file(self) -> Option<&'a ShownFile> {
        match &self.post.said {
            Said::File { file, .. } if self.text().is_ok() => Some(file),
            _ => None,
        }
    }

    /// Its text with its file's name, for searches and quotes.
    pub(crate) fn words(self) -> Result<Cow<'a, str>, Placeholder> {
        Ok(match (self.file(), self.text()?) {
            (None, text) => text.into(),
            (Some(file), "") => format!("[{}]", file.name).into(),
            (Some(file), text) => format!("[{}] {text}", file.name).into(),
        })
    }

    /// The place of the edit that gave it its text.
    pub(crate) fn latest_edit(self) -> Option<u64> {
        self.own_mark(MarkKind::Edit).filter(|_| self.text().is_ok()).map(|mark| mark.seq)
    }

    /// The place of the reaction of `account` that counts.
    pub(crate) fn latest_reaction(self, account: AccountId) -> Option<u64> {
        let mark = self.page.marks.get(&(self.at(), MarkKind::Reaction, account));
        mark.filter(|_| self.text().is_ok()).map(|mark| mark.seq)
    }

    pub(crate) fn quote(self) -> Quote {
        let start = |text: Cow<str>| text.chars().take(EXCERPT_CHARS).collect();
        let excerpt = self.words().map_or_else(|placeholder| format!("({placeholder})"), start);
        Quote { id: self.at().id, seq: self.at().seq, from: self.author().name.clone(), excerpt }
    }

    /// The message's line, with the reactions of the accounts that `called` gives a name. Its quote
    /// is still blank.
    pub(crate) fn show(
        self,
        chat: ChatId,
        called: impl Fn(AccountId, &str) -> Option<String>,
    ) -> Shown {
        let (at, text) = (self.at(), self.text());
        let reply_to = match self.post.said {
            Said::Text { reply_to, .. } | Said::File { reply_to, .. } if text.is_ok() => reply_to,
            _ => None,
        };
        let marks = self.page.marks.range((at, MarkKind::Reaction, AccountId::default())..);
        let reactions = marks
            .take_while(|((on, kind, _), _)| (*on, *kind) == (at, MarkKind::Reaction))
            .filter(|(_, mark)| text.is_ok() && !mark.value.is_empty())
            .filter_map(|((.., account), mark)| {
                Some(Reaction { from: called(*account, &mark.from)?, emoji: mark.value.clone() })
            });
        Shown {
            id: at.id,
            chat,
            from: self.author().name.clone(),
            display_name: None,
            device: self.author().device,
            body: text.map_or_else(Body::Event, |text| Body::Text(text.to_owned())),
            file: self.file().cloned(),
            seq: at.seq,
            at_ms: self.post.at_ms,
            edited: text.is_ok() && self.own_mark(MarkKind::Edit).is_some(),
            mentions_me: false,
            mentions: text.map(mentions_in).unwrap_or_default(),
            reply_to: reply_to.map(Quote::from),
            reactions: reactions.collect(),
            position: None,
            excerpt: None,
            title: None,
        }
    }

    /// Only its author's account may edit or delete a message.
    fn own_mark(self, kind: MarkKind) -> Option<&'a Mark> {
        self.page.marks.get(&(self.at(), kind, self.author().account))
    }
}

impl From<Target> for Quote {
    fn from(Target { seq, id }: Target) -> Self {
        Self { id, seq, from: String::new(), excerpt: String::new() }
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::Content;
    use proptest::prelude::*;

    use super::*;

    const ORIGINAL: Target = Target { seq: 1, id: MessageId([1; 16]) };
    /// The place, the sender, and the mark. The first is the message itself, from account 1.
    const STEPS: [(u8, u8, Option<MarkKind>, &str); 9] = [
        (1, 1, None, "frist"),
        (2, 1, Some(MarkKind::Edit), "fist"),
        (3, 1, Some(MarkKind::Edit), "first"),
        (4, 2, Some(MarkKind::Edit), "forged"),
        (5, 2, Some(MarkKind::Delete), ""),
        (6, 2, Some(MarkKind::Reaction), "👍"),
        (7, 2, Some(MarkKind::Reaction), "🎉"),
        (8, 3, Some(MarkKind::Reaction), "👎"),
        (9, 3, Some(MarkKind::Reaction), ""),
    ];

    fn message(seq: u8, sender: u8) -> Message {
        Message {
            id: MessageId([seq; 16]),
            chat: ChatId::default(),
            seq: seq.into(),
            account: AccountId([sender; 32]),
            from: format!("user{sender}"),
            device: DeviceId::default(),
            n: 0,
            at_ms: 0,
            content: Content::Unreadable,
            position: 0,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        }
    }

    fn fold(steps: &[(u8, u8, Option<MarkKind>, &str)]) -> Shown {
        let mut page = Page::default();
        for &step in steps {
            let mut next = Some(step);
            while let Some((seq, sender, kind, text)) = next.take() {
                let (message, text) = (message(seq, sender), text.to_owned());
                if let Some(kind) = kind {
                    page.add_mark(&message, ORIGINAL, kind, text);
                } else if let Some(again) =
                    page.add_post(&message, Said::Text { text, reply_to: None })
                {
                    next = steps.iter().copied().find(|step| u64::from(step.0) == again);
                }
            }
        }
        page.post(ORIGINAL).unwrap().show(ChatId::default(), |_, name| Some(name.into()))
    }

    #[test]
    fn an_unread_edit_hides_the_text_until_it_or_a_later_one_is_read() {
        let unread = |sender| (3, sender, Some(MarkKind::UnreadEdit), "");
        let body = |mark, edits: usize| fold(&[&STEPS[..=edits], &[mark]].concat()).body;
        assert_eq!(
            [body(unread(1), 0), body(unread(1), 1)],
            [(); 2].map(|()| Body::Event(Placeholder::Outdated))
        );
        assert_eq!(body(unread(1), 2), Body::Text("first".into()));
        assert_eq!(body(unread(2), 0), Body::Text("frist".into()));
    }

    #[test]
    fn marks_that_do_not_count_leave_a_page_small() {
        let mut page = Page::default();
        page.add_post(&message(1, 1), Said::Text { text: "hi".into(), reply_to: None });
        for seq in 3..=u8::MAX {
            let nothing = |place| Target { seq: place, id: MessageId([seq; 16]) };
            for on in [ORIGINAL, nothing(1), nothing(2)] {
                page.add_mark(&message(seq, 2), on, MarkKind::Edit, "x".repeat(60_000));
                page.add_mark(&message(seq, 2), on, MarkKind::Reaction, "x".repeat(64));
            }
        }
        let bytes = postcard::to_stdvec(&page).unwrap().len();
        assert!(bytes < 1_000, "{bytes} bytes");
        assert_eq!(page.post(ORIGINAL).unwrap().text(), Ok("hi"));
    }

    #[test]
    fn a_message_that_moves_leaves_nothing_behind_and_stays_deleted() {
        let (mut old, mut new) = (Page::default(), Page::default());
        let (moved, text) = (Target { seq: 9, ..ORIGINAL }, || "oops".to_owned());
        old.add_post(&message(1, 1), Said::Text { text: text(), reply_to: None });
        old.add_mark(&message(2, 1), ORIGINAL, MarkKind::Delete, String::new());
        new.put_moved(moved, old.take_moved(ORIGINAL));
        new.add_post(
            &Message { seq: 9, ..message(1, 1) },
            Said::Text { text: text(), reply_to: None },
        );
        assert!(old.posts.is_empty() && old.marks.is_empty());
        assert_eq!(new.post(moved).unwrap().text(), Err(Placeholder::Deleted));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn any_order_and_repetition_gives_one_result(steps in Just(STEPS.repeat(2)).prop_shuffle()) {
            let shown = fold(&steps);
            prop_assert_eq!(shown.body, Body::Text("first".into()));
            prop_assert_eq!(shown.reactions, [Reaction { from: "user2".into(), emoji: "🎉".into() }]);
        }

        #[test]
        fn a_deletion_wins_in_any_order(steps in Just([
            &STEPS[..],
            &[(10, 1, Some(MarkKind::Delete), ""), (11, 1, Some(MarkKind::Edit), "back")],
        ].concat()).prop_shuffle()) {
            let shown = fold(&steps);
            prop_assert_eq!(shown.body, Body::Event(Placeholder::Deleted));
            prop_assert!(shown.reactions.is_empty() && !shown.edited);
        }
    }
}
