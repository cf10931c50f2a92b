//! Messages that the page has taken from the user, and the cluster has not yet saved.
//!
//! Each is in the vault before its first try, and leaves when it is saved or discarded. Its id never
//! changes, so however often it is tried, at most one copy is saved.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternpost_client::{ChatRef, Content, Error, MessageId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::index::Row;
use crate::note::Note;
use crate::sending::RETRY_PAUSE;
use crate::{
    App, Draft, Event, Line, Out, Outcome, SendStatus, Sent, Target, Unsent, UnsentStatus, invalid,
};

const ROW: &[u8] = b"vault/unsent1";
const LOCK_FILE: &str = "unsent.lock";
const MAX_UNSENT: usize = 1000;
/// A device that is not current may still be able to send, so it tries this often.
const OFFLINE_RETRY: Duration = Duration::from_secs(10);

/// The page puts this after the six bytes of time in its messages' ids.
const PAGE_TAG: [u8; 3] = [0xff; 3];

/// Whether the page sent it. Such a message can wait for long, so it says nothing of what was read.
pub(crate) fn is_from_page(id: MessageId) -> bool {
    id.0[6..].starts_with(&PAGE_TAG)
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Item {
    id: MessageId,
    chat: String,
    text: String,
    reply_to: Option<Target>,
    /// Why the last try failed.
    reason: Option<String>,
    /// A try is under way, or was when its process died.
    flying: bool,
    /// Some try may have saved it.
    in_doubt: bool,
    /// Waiting will not help.
    stopped: bool,
}

impl Item {
    /// Notes a try that has not saved it.
    fn note(&mut self, sent: &Sent) {
        let is_final = !sent.is_worth_repeating();
        // The conversation knows of every earlier try, and refuses only if none can have saved it.
        let is_settled = is_final && sent.chat.is_some();
        self.in_doubt = sent.status == SendStatus::Unconfirmed || self.in_doubt && !is_settled;
        (self.flying, self.stopped) = (false, is_final && !self.in_doubt);
        self.reason.clone_from(&sent.reason);
    }
}

impl App {
    /// Takes a message in place of its chat's draft.
    pub(crate) async fn queue(
        &self,
        id: MessageId,
        chat: String,
        text: String,
        reply_to: Option<Target>,
    ) -> Result<Outcome, Error> {
        let (reason, flying, in_doubt, stopped) = Default::default();
        let item = Item { id, chat, text, reply_to, reason, flying, in_doubt, stopped };
        self.change_unsent(|all| match all.len() {
            _ if all.iter().any(|kept| kept.id == id) => Ok(()),
            MAX_UNSENT.. => {
                Err(invalid(format!("{MAX_UNSENT} messages already wait; discard some")))
            }
            _ => {
                all.push(item.clone());
                Ok(())
            }
        })
        .await?;
        self.keep_draft(&item.chat, Draft::default()).await
    }

    pub(crate) async fn list_unsent(&self, out: &Out) -> Result<Outcome, Error> {
        if self.unsent().await?.iter().any(|item| item.flying) {
            self.in_turn(LOCK_FILE, self.take_over_unsent()).await?;
        }
        let (mut index, mut stalled) = (self.index().await?, BTreeSet::new());
        for item in self.unsent().await? {
            if !item.stopped && (item.in_doubt || item.reason.is_some()) {
                stalled.insert(item.chat.clone());
            }
            let status = match item {
                Item { in_doubt: true, .. } => UnsentStatus::Unconfirmed,
                Item { stopped: true, .. } => UnsentStatus::Refused,
                _ if stalled.contains(&item.chat) => UnsentStatus::Waiting,
                _ => UnsentStatus::Sending,
            };
            let reply_to = self.quote(&mut index, &item.chat, item.reply_to).await;
            let Item { id, chat, text, reason, .. } = item;
            out.emit(Line::Unsent(Unsent { id, chat, text, reply_to, status, reason })).await?;
        }
        Ok(Outcome::Done)
    }

    /// Waits for a try that is under way, since the user must hear if that one saves it.
    pub(crate) async fn discard(
        &self,
        id: MessageId,
        unless_in_doubt: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let mut pulse = self.device.pulse();
        loop {
            let take = |all: &mut Vec<Item>| match all.iter().position(|item| item.id == id) {
                Some(at) if unless_in_doubt && all[at].in_doubt => Err(Error::Refused(
                    "a try got no answer meanwhile, so it may have been saved; it has been kept"
                        .into(),
                )),
                Some(at) => Ok((!all[at].flying).then(|| all.remove(at))),
                None => Err(Error::NotFound("it has been saved or discarded meanwhile".into())),
            };
            if let Some(item) = self.change_unsent(take).await? {
                let message = "it will not be sent again, but may already have been saved".into();
                return out.finish(item.in_doubt.then(|| Event::Warning { message }.into())).await;
            }
            pulse.changed().await.map_err(|_| Error::Closed)?;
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

    /// For whoever has the turn: a try that is still noted has died with its process. Gives all ids.
    async fn take_over_unsent(&self) -> Result<BTreeSet<MessageId>, Error> {
        self.change_unsent(|all| {
            all.iter_mut().for_each(|item| item.in_doubt |= std::mem::take(&mut item.flying));
            Ok(all.iter().map(|item| item.id).collect())
        })
        .await
    }

    async fn send_unsent_alone(&self) -> Result<(), Error> {
        let mut pulse = self.device.pulse();
        // If the home is a copy, the original may have saved these since.
        let inherited = self.take_over_unsent().await?;
        let (mut busy, mut tries) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let seen = pulse.borrow_and_update().vault;
            for Item { id, chat, stopped, .. } in self.unsent().await? {
                if !stopped && busy.insert(chat.clone()) {
                    let is_inherited = inherited.contains(&id);
                    tries.push(
                        async move { self.try_unsent(id, is_inherited).await.map(|()| chat) },
                    );
                }
            }
            tokio::select! {
                Some(chat) = tries.next() => drop(busy.remove(&chat?)),
                is_open = async { pulse.wait_for(|now| now.vault != seen).await.is_ok() } => {
                    if !is_open {
                        return Err(Error::Closed);
                    }
                }
            }
        }
    }

    /// Ends when the chat is ready for another try.
    async fn try_unsent(&self, id: MessageId, is_inherited: bool) -> Result<(), Error> {
        let Some(item) = self.change_item(id, |item| item.flying = true).await? else {
            return Ok(());
        };
        let is_new = !is_inherited && !item.in_doubt && item.reason.is_none();
        let sending = async {
            let (chat, content) = self.compose(&item).await?;
            self.submit_with_id(chat, id, content, is_new).await
        };
        let sent = sending.await.unwrap_or_else(|error| Sent::refused(id, &error));
        if sent.status == SendStatus::Saved {
            return self
                .change_unsent(|all| {
                    all.retain(|item| item.id != id);
                    Ok(())
                })
                .await;
        }
        let item = self.change_item(id, |item| item.note(&sent)).await?;
        if item.is_some_and(|item| !item.stopped) {
            sleep(RETRY_PAUSE).await;
            let mut pulse = self.device.pulse();
            timeout(OFFLINE_RETRY, pulse.wait_for(|now| now.has_synced)).await.ok();
        }
        Ok(())
    }

    async fn compose(&self, item: &Item) -> Result<(ChatRef, Content), Error> {
        let (chat, text) = (self.destination(&item.chat).await?, item.text.clone());
        let mut index = self.index().await?;
        if let ChatRef::Name(name) = &chat
            && !item.in_doubt
            && index.settings().blocks_name(name)
        {
            return Err(Error::Refused(format!("you have blocked @{name}; unblock them first")));
        }
        let Some(to) = item.reply_to else { return Ok((chat, text.into())) };
        let page = index.page(self.chat_info(&item.chat).await?.chat, to.seq).await?;
        if !item.in_doubt && page.post(to).is_some_and(|post| post.text().is_err()) {
            return Err(invalid("the message that it replies to has been deleted"));
        }
        Ok((chat, Note::Reply { to, text }.into()))
    }

    /// The messages that the page will try again.
    pub(crate) async fn unsent_ids(&self) -> Result<Vec<MessageId>, Error> {
        let all = self.unsent().await?.into_iter();
        Ok(all.filter(|item| !item.stopped).map(|item| item.id).collect())
    }

    async fn unsent(&self) -> Result<Vec<Item>, Error> {
        Ok(Row::read(&self.device, ROW).await?.1)
    }

    async fn change_unsent<T>(
        &self,
        change: impl Fn(&mut Vec<Item>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        Row::update(&self.device, ROW, change).await
    }

    /// `None` if it has been discarded.
    async fn change_item(
        &self,
        id: MessageId,
        change: impl Fn(&mut Item),
    ) -> Result<Option<Item>, Error> {
        self.change_unsent(|all| {
            Ok(all.iter_mut().find(|item| item.id == id).map(|item| {
                change(item);
                item.clone()
            }))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::{ChatCommand, ChatId, ChatReply, Command, Reply};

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
        app.queue(id, "g".into(), "pay 100".into(), None).await.unwrap();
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
        let sent = Sent { id, chat, status, code, reason };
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

    #[test]
    fn only_the_conversations_own_final_refusal_ends_a_doubt() {
        let (id, chat) = (MessageId([1; 16]), Some(ChatId([2; 16])));
        let (reason, flying, in_doubt, stopped, reply_to) = Default::default();
        let (name, text) = ("g".into(), "hi".into());
        let mut item = Item { id, chat: name, text, reply_to, reason, flying, in_doubt, stopped };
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
}
