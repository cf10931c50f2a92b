//! What stays unread, and what is named, when a block or a kill has kept a message from being shown.

use futures_util::FutureExt;

use super::*;
use crate::{Command as Order, History};

/// A home in a group of cyd's, with no cluster to save its marks.
struct Reading {
    app: App,
    all: Arc<Mutex<Vec<Message>>>,
    _home: tempfile::TempDir,
}

impl Reading {
    fn new() -> Self {
        let (home, all) = (tempfile::tempdir().unwrap(), Arc::<Mutex<_>>::default());
        Self { app: app_with(home.path(), all.clone()), all, _home: home }
    }

    fn add(&self, message: impl FnOnce(u64) -> Message) {
        let mut all = self.all.lock().unwrap();
        let message = message(all.len() as u64 + 1);
        all.push(Message { device: lanternpost_client::DeviceId(message.account.0), ..message });
    }

    fn say(&self, from: AccountId) {
        self.add(|at| in_group(CYDS_GROUP, from, at, "hello"));
    }

    fn set_bob(&self, standing: ContactStatus) {
        self.add(|at| setting(at, standing));
    }

    async fn sync(&self) -> Vec<serde_json::Value> {
        read_at_most(&self.app, None, usize::MAX).await
    }

    async fn run(&self, order: Order) {
        let (app, (out, mut lines)) = (App { syncs: true, ..self.app.clone() }, Out::channel());
        let printing = async { while lines.recv().await.is_some() {} };
        tokio::join!(app.run(order, out), printing).0.ok();
    }

    async fn history(&self, after: u64, before: u64) {
        let (chat, after, before) = (CYDS_GROUP.to_string(), Some(after), Some(before));
        self.run(Order::History(History { chat, after, before, first: None, last: None })).await;
    }

    async fn see(&self, from: Option<u64>, seq: u64) {
        self.run(Order::Seen { chat: CYDS_GROUP.to_string(), from, seq }).await;
    }

    async fn answer(&self) {
        self.app.mark_printed(CYDS_GROUP).await.ok();
    }

    /// How many messages are unread, and the first.
    async fn unread(&self) -> (usize, Option<u64>) {
        let (index, chat) = (self.app.index().await.unwrap(), CYDS_GROUP.to_string());
        let summary = self.app.summaries(&index, Some(&chat), false).await.unwrap().remove(0);
        (summary.unread, summary.first_unread)
    }
}

#[tokio::test]
async fn neither_the_page_nor_read_marks_what_a_block_hides() {
    for is_page in [true, false] {
        let it = Reading::new();
        it.set_bob(ContactStatus::Blocked);
        for from in [BOB, CYD, BOB, CYD] {
            it.say(from);
            match is_page {
                true => it.see(None, 99).await,
                false => it.run(Order::Read { chat: CYDS_GROUP.to_string(), seq: None }).await,
            }
            assert_eq!(it.unread().await, (0, None));
        }
        it.set_bob(ContactStatus::Stranger);
        assert_eq!(it.unread().await, (2, Some(2)));
    }
}

#[tokio::test]
async fn the_page_marks_only_what_it_has_had_in_sight() {
    let it = Reading::new();
    (0..200).for_each(|n| it.say(AccountId([2 + n % 20; 32])));
    it.see(Some(50), 59).await;
    assert_eq!(it.unread().await, (190, Some(1)));
    it.see(Some(1), 49).await;
    assert_eq!(it.unread().await, (141, Some(60)));
}

#[tokio::test]
async fn a_send_marks_what_history_has_listed_although_a_hidden_reaction_follows_it() {
    let it = Reading::new();
    it.set_bob(ContactStatus::Blocked);
    it.say(BOB);
    let on = crate::Target { seq: 2, id: MessageId([2; 16]) };
    let reaction = Note::Mark { on, kind: MarkKind::Reaction, value: "+".into() };
    it.add(|at| Message { chat: CYDS_GROUP, ..message(BOB, at, reaction.into()) });
    it.sync().await;
    it.set_bob(ContactStatus::Stranger);
    it.answer().await;
    assert_eq!(it.unread().await, (1, Some(2)));
    it.history(0, 99).await;
    it.answer().await;
    assert_eq!(it.unread().await, (0, None));
}

#[tokio::test]
async fn two_listings_mark_nothing_that_a_block_has_hidden_from_the_first() {
    let it = Reading::new();
    it.set_bob(ContactStatus::Blocked);
    [BOB, CYD, BOB].into_iter().for_each(|from| it.say(from));
    it.history(0, 4).await;
    it.set_bob(ContactStatus::Stranger);
    it.history(2, 99).await;
    it.answer().await;
    assert_eq!(it.unread().await, (1, Some(2)));
}

#[tokio::test]
async fn a_killed_readers_message_is_named_although_its_author_is_blocked_since() {
    let it = Reading::new();
    it.say(BOB);
    let (out, mut lines) = Out::channel();
    let mut reader = Reader::new(&it.app, Resume { after: None }, &out).await.unwrap();
    tokio::select! {
        _ = reader.drain().boxed() => panic!("no one has finished the line"),
        _ = lines.recv() => {}
    }
    drop((reader, lines));
    it.set_bob(ContactStatus::Blocked);
    assert_eq!(it.sync().await[0]["messages"][0]["seq"], 1);
    it.set_bob(ContactStatus::Stranger);
    assert!(it.sync().await.is_empty());
    it.answer().await;
    assert_eq!(it.unread().await, (1, Some(1)));
}

#[tokio::test]
async fn what_the_last_release_noted_as_unprinted_stays_unread() {
    for prefix in [&b"hidden1/"[..], b"unprinted1/"] {
        let it = Reading::new();
        [BOB, BOB, CYD, BOB].into_iter().for_each(|from| it.say(from));
        it.sync().await;
        let key = [prefix, CYDS_GROUP.as_ref()].concat();
        let spans =
            BTreeMap::from([(lanternpost_client::DeviceId(BOB.0), (BOB, 2u64, (2u64, 0u64)))]);
        let (mut row, ()) = Row::read(&it.app.device, &key).await.unwrap();
        row.replace(&it.app.device, &spans, Vec::new()).await.unwrap();
        it.answer().await;
        assert_eq!(it.unread().await, (1, Some(2)));
    }
}
