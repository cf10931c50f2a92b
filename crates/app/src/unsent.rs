//! Messages that the page has taken from the user, and the cluster has not yet saved.
//!
//! Each is in the vault before its first try, and leaves when it is saved or discarded. Its id never
//! changes, so however often it is tried, at most one copy is saved.

mod doubt;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternpost_client::{
    Attachment, ChatCommand, ChatRef, Content, Error, MessageId, Outgoing, SendId,
};
use lanternpost_platform::{sleep, timeout};

use crate::device::ask_chat;
use crate::files::uploaded;
use crate::index::Row;
use crate::legacy;
use crate::note::{MarkKind, Note};
use crate::queued::{Item, Queued, ROW, Tries};
use crate::sending::RETRY_PAUSE;
use crate::turn::Turn;
use crate::{
    App, Event, Line, Out, Outcome, SendStatus, Sent, ShownFile, Unsent, UnsentStatus, invalid,
};

const LOCK_FILE: &str = "unsent.lock";
const MAX_UNSENT: usize = 1000;
/// A device that is not current may still be able to send, so it tries this often.
const OFFLINE_RETRY: Duration = Duration::from_secs(10);

impl App {
    /// Takes a message. A text comes in place of its chat's draft.
    pub(crate) async fn queue(&self, message: Queued) -> Result<Outcome, Error> {
        message.file.iter().try_for_each(|it| Attachment::check_limits(it.bytes, &message.text))?;
        self.note_replaced(&message, &self.unsent().await?).await?;
        legacy::unsent(&self.device).await?;
        loop {
            let (mut row, mut all) = Row::read::<Vec<Item>>(&self.device, ROW).await?;
            match all.len() {
                _ if all.iter().any(|kept| kept.message.id == message.id) => {}
                MAX_UNSENT.. => {
                    return Err(invalid(format!(
                        "{MAX_UNSENT} messages already wait; discard some"
                    )));
                }
                _ => all.push(Item { message: message.clone(), tries: Tries::default() }),
            }
            // In one write, or a text could be both sent and still in the box.
            if row.replace(&self.device, &all, self.drafts_without(&message).await?).await? {
                return Ok(Outcome::Done);
            }
        }
    }

    /// It writes nothing, so a full disk does not stop it.
    pub(crate) async fn list_unsent(&self, out: &Out) -> Result<Outcome, Error> {
        let mut all = self.unsent().await?;
        if all.iter().any(|item| item.tries.flying)
            && let Turn::Done(left) = self.in_turn(LOCK_FILE, self.unsent()).await?
        {
            all = left;
            doubt_flying(&mut all);
        }
        let (mut index, mut stalled) = (self.index().await?, BTreeSet::new());
        for Item { message, tries } in all {
            let lane = message.lane();
            let Queued { id, chat, text, mut reply_to, mut edit, file } = message;
            if !tries.stopped && (tries.in_doubt || tries.reason.is_some()) {
                stalled.insert(lane.clone());
            }
            let status = match tries {
                Tries { in_doubt: true, .. } => UnsentStatus::Unconfirmed,
                Tries { stopped: true, .. } => UnsentStatus::Refused,
                _ if stalled.contains(&lane) => UnsentStatus::Waiting,
                _ => UnsentStatus::Sending,
            };
            // It would be refused again if it were sent about the same deleted message.
            if let Some(about) = edit.or(reply_to).filter(|_| tries.stopped)
                && self.text_of(&chat, about).await == Ok(None)
            {
                (reply_to, edit) = (None, None);
            }
            let reply_to = self.quote(&mut index, &chat, reply_to).await;
            let edit = self.quote(&mut index, &chat, edit).await;
            let reason = tries.reason;
            let file = file.map(|it| ShownFile::new(it.info, it.bytes));
            let uploaded = uploaded().get(&id).copied();
            let unsent = Unsent { id, chat, text, reply_to, edit, file, uploaded, status, reason };
            out.emit(Line::Unsent(unsent.into())).await?;
        }
        Ok(Outcome::Done)
    }

    pub(crate) async fn discard(
        &self,
        id: MessageId,
        unless_in_doubt: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let removed = self.between_tries(id, unless_in_doubt, Vec::remove).await;
        self.sweep_files(Some(id)).await.ok();
        let item = removed?;
        self.forget_replaced(&item.message).await.ok();
        let message = "it will not be sent again, but may already have been saved".into();
        out.finish(item.tries.in_doubt.then(|| Event::Warning { message }.into())).await
    }

    /// It stays listed, so its text is safe until the page has put that in a draft.
    pub(crate) async fn withdraw(&self, id: MessageId) -> Result<Outcome, Error> {
        self.between_tries(id, true, |all, at| {
            let tries = &mut all[at].tries;
            if !std::mem::replace(&mut tries.stopped, true) {
                tries.reason = Some("you took it back to edit it".into());
            }
            Outcome::Done
        })
        .await
    }

    /// Waits for a try that is under way, since the user must hear if that one saves it.
    async fn between_tries<T>(
        &self,
        id: MessageId,
        unless_in_doubt: bool,
        change: impl Fn(&mut Vec<Item>, usize) -> T,
    ) -> Result<T, Error> {
        let mut device_status = self.device.device_status();
        let change = |all: &mut Vec<Item>| match all.iter().position(|it| it.message.id == id) {
            Some(at) if unless_in_doubt && all[at].tries.in_doubt => Err(Error::Refused(
                "a try got no answer meanwhile, so it may have been saved; it has been kept".into(),
            )),
            Some(at) => Ok((!all[at].tries.flying).then(|| change(all, at))),
            None => Err(Error::NotFound("it has been saved or discarded meanwhile".into())),
        };
        loop {
            if let Some(changed) = self.change_unsent(change).await? {
                return Ok(changed);
            }
            device_status.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    /// Sends the page's messages, each chat's in order, until it is dropped.
    pub async fn send_unsent(&self) -> Infallible {
        loop {
            // One process does this for all. After a failure of the disk or the owner it starts over.
            self.in_turn(LOCK_FILE, self.send_unsent_alone()).await.ok();
            sleep(RETRY_PAUSE).await;
        }
    }

    /// For whoever has the turn. Gives all ids.
    async fn take_over_unsent(&self) -> Result<BTreeSet<MessageId>, Error> {
        self.change_unsent(|all| {
            doubt_flying(all);
            Ok(all.iter().map(|item| item.message.id).collect())
        })
        .await
    }

    async fn send_unsent_alone(&self) -> Result<(), Error> {
        let mut device_status = self.device.device_status();
        // If the home is a copy, the original may have saved these since.
        let inherited = self.take_over_unsent().await?;
        self.sweep_files(None).await.ok();
        let (mut busy, mut tries) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let seen = device_status.borrow_and_update().vault;
            for item in self.unsent().await? {
                let (id, lane) = (item.message.id, item.message.lane());
                if !item.tries.stopped && busy.insert(lane.clone()) {
                    let is_inherited = inherited.contains(&id);
                    tries.push(async move {
                        let uploaded = self.upload_while_wanted(&item.message).await;
                        self.try_unsent(id, is_inherited, uploaded).await.map(|()| lane)
                    });
                }
            }
            tokio::select! {
                Some(lane) = tries.next() => drop(busy.remove(&lane?)),
                is_open = async { device_status.wait_for(|now| now.vault != seen).await.is_ok() } => {
                    if !is_open {
                        return Err(Error::Closed);
                    }
                }
            }
        }
    }

    /// An upload is no try, so its message can be discarded at any moment.
    async fn upload_while_wanted(&self, message: &Queued) -> Result<(), Error> {
        let (Some(file), mut device_status) = (&message.file, self.device.device_status()) else {
            return Ok(());
        };
        let unwanted = async {
            loop {
                let seen = device_status.borrow_and_update().vault;
                if !self.unsent_ids().await?.contains(&message.id) {
                    return Ok(());
                }
                device_status.wait_for(|now| now.vault != seen).await.map_err(|_| Error::Closed)?;
            }
        };
        tokio::select! {
            uploaded = self.upload_waiting(message, file) => uploaded,
            ended = unwanted => ended,
        }
    }

    /// Ends when the lane is ready for another try.
    async fn try_unsent(
        &self,
        id: MessageId,
        is_inherited: bool,
        uploaded: Result<(), Error>,
    ) -> Result<(), Error> {
        if uploaded == Err(Error::Closed) {
            return uploaded;
        }
        // Composing can wait for the cluster, but sends nothing, so an end during it must leave no doubt.
        let Some(item) = self.change_item(id, |_| {}).await? else { return Ok(()) };
        let unwanted = self.check_wanted(&item).await.err();
        let composed = match unwanted.clone() {
            Some(why) => Err(why),
            None => self.compose(&item).await,
        };
        let item = self.change_item(id, |tries| tries.flying = !tries.stopped).await?;
        let Some(item) = item.filter(|item| item.tries.flying) else { return Ok(()) };
        let is_new = !is_inherited && !item.tries.in_doubt && item.tries.reason.is_none();
        let kind = if is_new { SendId::Fresh(id) } else { SendId::InHome(id) };
        let sending = async {
            if let Some(why) = unwanted.filter(|why| item.tries.in_doubt && !why.may_end()) {
                return self.end_of_tries(&item.message, why).await;
            }
            let (chat, content) = composed?;
            // Otherwise an earlier try may have saved it, which only the conversation can say.
            if !is_inherited && !item.tries.in_doubt {
                uploaded.clone()?;
            }
            let sent = self.start(id, Outgoing::new(chat, kind, content)).await?;
            Ok(match uploaded.err().filter(|_| sent.status == SendStatus::Refused) {
                Some(why) => Sent { chat: sent.chat, ..Sent::refused(id, &why) },
                None => sent,
            })
        };
        let sent = sending.await.unwrap_or_else(|error| Sent::refused(id, &error));
        if sent.status == SendStatus::Saved {
            self.change_unsent(|all| {
                all.retain(|item| item.message.id != id);
                Ok(())
            })
            .await?;
            self.forget_replaced(&item.message).await.ok();
            if item.message.file.is_some() {
                self.drop_pieces(id).await.ok();
            }
            return Ok(());
        }
        let item = self.change_item(id, |tries| tries.note(&sent)).await?;
        if item.is_some_and(|item| !item.tries.stopped) {
            sleep(RETRY_PAUSE).await;
            let mut device_status = self.device.device_status();
            timeout(OFFLINE_RETRY, device_status.wait_for(|now| now.state.has_synced())).await.ok();
        }
        Ok(())
    }

    /// Fails if it would go against something that the user has done since on another device.
    async fn check_wanted(&self, Item { message, tries }: &Item) -> Result<(), Error> {
        // Such a try can save nothing, and tells how the earlier ones ended.
        if tries.in_doubt && self.is_removed().await {
            return Ok(());
        }
        if let ChatRef::Name(name) = self.destination(&message.chat).await? {
            self.check_not_blocked(&name).await?;
        }
        self.check_not_edited(message).await
    }

    async fn compose(&self, Item { message, tries }: &Item) -> Result<(ChatRef, Content), Error> {
        let (chat, text) = (self.destination(&message.chat).await?, message.text.clone());
        let mut index = self.index().await?;
        let content = match (&message.file, message.edit, message.reply_to) {
            (Some(file), ..) => self.attach(message, file).await?.into(),
            (_, Some(on), _) => Note::Mark { on, kind: MarkKind::Edit, value: text }.into(),
            (_, _, Some(to)) => Note::Reply { to, text }.into(),
            _ => text.into(),
        };
        let Some(to) = message.edit.or(message.reply_to) else { return Ok((chat, content)) };
        let verb = if message.edit.is_some() { "edits" } else { "replies to" };
        let page = index.page(self.chat_info(&message.chat).await?.chat, to.seq).await?;
        if !tries.in_doubt && page.post(to).is_some_and(|post| post.text().is_err()) {
            return Err(invalid(format!("the message that it {verb} has been deleted")));
        }
        Ok((chat, content))
    }

    /// Another device may have blocked `name` while this one was away. So the settings must be
    /// current, or else the account's shard must know of no block that they lack.
    async fn check_not_blocked(&self, name: &str) -> Result<(), Error> {
        let read =
            ask_chat!(self.device, ChatCommand::ReadOwnChat { anew: false } => OwnChat).await?;
        let settings = self.settings_with(&read.early).await?;
        if settings.blocks_name(name) {
            return Err(Error::Refused(format!("you have blocked @{name}; unblock them first")));
        }
        let is_sure =
            read.is_current || self.told_blocks().await?.all.iter().all(|it| settings.blocks(it));
        if is_sure { Ok(()) } else { Err(Error::Unreachable) }
    }

    /// The messages that the page will try again.
    pub(crate) async fn unsent_ids(&self) -> Result<Vec<MessageId>, Error> {
        let all = self.unsent().await?.into_iter();
        Ok(all.filter(|item| !item.tries.stopped).map(|item| item.message.id).collect())
    }

    pub(crate) async fn unsent(&self) -> Result<Vec<Item>, Error> {
        legacy::unsent(&self.device).await?;
        Ok(Row::read(&self.device, ROW).await?.1)
    }

    async fn change_unsent<T>(
        &self,
        change: impl Fn(&mut Vec<Item>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        legacy::unsent(&self.device).await?;
        Row::update(&self.device, ROW, change).await
    }

    /// `None` if it has been discarded.
    async fn change_item(
        &self,
        id: MessageId,
        change: impl Fn(&mut Tries),
    ) -> Result<Option<Item>, Error> {
        self.change_unsent(|all| {
            Ok(all.iter_mut().find(|item| item.message.id == id).map(|item| {
                change(&mut item.tries);
                item.clone()
            }))
        })
        .await
    }
}

/// While no process has the turn, a try that is still noted has died with its process.
fn doubt_flying(all: &mut [Item]) {
    for Item { tries, .. } in all {
        tries.in_doubt |= std::mem::take(&mut tries.flying);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use lanternpost_client::{ChatId, ChatInfo, ChatReply, Command, OwnChatRead, Reply};

    use super::*;

    /// An app with a waiting message, whose next try has left.
    async fn with_a_retry(home: &std::path::Path, id: MessageId) -> App {
        let app = crate::model::app(home, |command| match command {
            Command::Chat(ChatCommand::Era) => Ok(Reply::Chat(ChatReply::Era(0))),
            Command::Chat(ChatCommand::Recorded { .. }) => {
                Ok(Reply::Chat(ChatReply::Recorded(Vec::new())))
            }
            _ => Err(Error::Unreachable),
        });
        let (chat, text) = ("g".into(), "pay 100".into());
        app.queue(Queued { id, chat, text, reply_to: None, edit: None, file: None }).await.unwrap();
        let refused = Sent::refused(id, &Error::Unreachable);
        app.change_item(id, |item| item.note(&refused)).await.unwrap();
        app.change_item(id, |item| item.flying = true).await.unwrap();
        app
    }

    #[tokio::test]
    async fn a_waiting_message_is_not_discarded_unasked_once_a_try_may_have_saved_it() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let (app, (out, _lines)) = (with_a_retry(home.path(), id).await, Out::channel());
        let (status, chat, code, reason) = (SendStatus::Unconfirmed, None, None, None);
        let sent = Sent { id, chat, status, code, reason, key: None };
        app.change_item(id, |item| item.note(&sent)).await.unwrap();
        assert!(app.discard(id, true, &out).await.is_err());
        assert_eq!(app.unsent_ids().await, Ok(vec![id]));
        assert!(app.discard(id, false, &out).await.is_ok());
        assert_eq!(app.unsent_ids().await, Ok(Vec::new()));
    }

    #[tokio::test]
    async fn a_message_whose_retry_died_with_its_process_is_listed_as_unconfirmed() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let (app, (out, mut lines)) = (with_a_retry(home.path(), id).await, Out::channel());
        let (listed, line) = tokio::join!(app.list_unsent(&out), async {
            timeout(OFFLINE_RETRY, lines.recv()).await
        });
        listed.unwrap();
        assert_eq!(serde_json::to_value(line.unwrap()).unwrap()["status"], "unconfirmed");
    }

    #[tokio::test]
    async fn a_withdrawn_message_is_kept_and_is_not_tried_by_a_sender_that_had_chosen_it() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let app = with_a_retry(home.path(), id).await;
        app.change_item(id, |tries| tries.flying = false).await.unwrap();
        app.withdraw(id).await.unwrap();
        let withdrawn = app.unsent().await.unwrap();
        app.try_unsent(id, false, Ok(())).await.unwrap();
        assert!(app.unsent().await.unwrap() == withdrawn);
        assert_eq!(withdrawn[0].message.text, "pay 100");
        assert_eq!(app.unsent_ids().await, Ok(Vec::new()));
    }

    #[tokio::test]
    async fn a_text_to_a_person_waits_until_the_latest_blocks_are_known() {
        let is_online = Arc::new(AtomicBool::new(true));
        let line = is_online.clone();
        let home = tempfile::tempdir().unwrap();
        let app = crate::model::app(home.path(), move |command| {
            let Command::Chat(command) = command else { return Err(Error::Unreachable) };
            Ok(Reply::Chat(match command {
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                ChatCommand::ReadOwnChat { .. } => {
                    let is_current = is_online.load(Ordering::Relaxed);
                    let (is_held, early, inbox) = Default::default();
                    ChatReply::OwnChat(OwnChatRead { is_current, is_held, early, inbox })
                }
                ChatCommand::Info(_) => ChatReply::Info(ChatInfo {
                    seniors: Vec::new(),
                    former_titles: Vec::new(),
                    chat: ChatId([2; 16]),
                    title: "@bob".into(),
                    group: false,
                    creator: None,
                    added_by: None,
                    has_quit: false,
                    was_demoted: false,
                    members: Vec::new(),
                    left: false,
                    answered: true,
                    last_seq: 2,
                    last_at_ms: 0,
                }),
                _ => return Err(Error::Unreachable),
            }))
        });
        let (id, chat, text) = (MessageId([1; 16]), "@bob".into(), "my address".into());
        let message = Queued { id, chat, text, reply_to: None, edit: None, file: None };
        let item = Item { message, tries: Tries::default() };
        assert_eq!(app.check_wanted(&item).await.err(), None);
        line.store(false, Ordering::Relaxed);
        assert_eq!(app.check_wanted(&item).await.err(), Some(Error::Unreachable));
    }

    #[tokio::test]
    async fn a_try_that_ends_before_it_could_send_leaves_no_doubt() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let (note, mut asked) = tokio::sync::mpsc::unbounded_channel();
        let app = crate::model::app(home.path(), move |_| {
            note.send(()).ok();
            Err(Error::Unreachable)
        });
        let (chat, text) = ("@bob".into(), "my address".into());
        let message = Queued { id, chat, text, reply_to: None, edit: None, file: None };
        let item = Item { message, tries: Tries::default() };
        app.change_unsent(|all| Ok(std::mem::replace(all, vec![item.clone()]))).await.unwrap();
        tokio::select! {
            biased;
            _ = asked.recv() => {}
            _ = app.try_unsent(id, false, Ok(())) => panic!("it asked the device nothing"),
        }
        app.take_over_unsent().await.unwrap();
        assert!(app.unsent().await.unwrap() == [item]);
    }

    #[test]
    fn only_the_conversations_own_final_refusal_ends_a_doubt() {
        let (id, chat) = (MessageId([1; 16]), Some(ChatId([2; 16])));
        let mut item = Tries::default();
        let denied = Sent::refused(id, &Error::Refused("not a member".into()));
        let tries = [
            (Sent { chat, status: SendStatus::Unconfirmed, code: None, ..denied.clone() }, true),
            (Sent { chat, ..Sent::refused(id, &Error::Unreachable) }, true),
            (denied.clone(), true),
            (Sent { chat, ..denied }, false),
        ];
        for (sent, is_open) in tries {
            item.note(&sent);
            assert_eq!((item.in_doubt, item.stopped), (is_open, !is_open));
        }
    }

    /// The same home, on a disk that takes only so many more writes.
    fn filling(app: &App, room: usize) -> App {
        let (device, room) = (app.device.clone(), std::sync::Mutex::new(0..room));
        let device = crate::device::Device::answered_by(move |command| {
            let is_full = matches!(command, Command::AppWrite { .. })
                && room.lock().unwrap().next().is_none();
            let device = device.clone();
            async move { if is_full { Err(Error::Closed) } else { device.call(command).await } }
        });
        App { device, ..app.clone() }
    }

    #[tokio::test]
    async fn a_full_disk_does_not_stop_the_list() {
        let (home, id) = (tempfile::tempdir().unwrap(), MessageId([1; 16]));
        let (app, (out, _lines)) = (with_a_retry(home.path(), id).await, Out::channel());
        app.index().await.unwrap();
        assert_eq!(filling(&app, 0).list_unsent(&out).await, Ok(Outcome::Done));
    }

    #[tokio::test]
    async fn a_text_is_either_a_draft_or_waits_wherever_the_writing_stops() {
        for room in 0..3 {
            let home = tempfile::tempdir().unwrap();
            let app = with_a_retry(home.path(), MessageId([1; 16])).await;
            let (id, chat, text) = (MessageId([2; 16]), "g".to_owned(), "once".to_owned());
            let draft = crate::command::Draft { text: text.clone(), ..Default::default() };
            app.keep_draft(&chat, draft).await.unwrap();
            let message = Queued { id, chat, text, reply_to: None, edit: None, file: None };
            filling(&app, room).queue(message).await.ok();
            let (out, mut lines) = Out::channel();
            app.list_drafts(&out).await.unwrap();
            drop(out);
            assert_ne!(lines.recv().await.is_some(), app.unsent_ids().await.unwrap().contains(&id));
        }
    }
}
