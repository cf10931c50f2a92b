//! Sending messages, and replies, reactions, edits and deletions.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, FuturesOrdered};
use lanternpost_client::{
    AccountId, ChatCommand, ChatId, ChatRef, ChatReply, Command, Content, Error, MessageId,
    Outgoing, Reply, SendId, SendKeys, Setback, Upload,
};
use lanternpost_platform::sleep;
use lanternpost_wire::limits::PIPELINE_WINDOW;
use tokio::sync::mpsc;

use crate::device::{ask, ask_chat};
use crate::index::Walk;
use crate::names::Purpose;
use crate::note::{MAX_EMOJI_BYTES, MarkKind, Note};
use crate::{
    App, Line, MessageRef, Out, Outcome, Refusal, Send, SendStatus, Sent, Target, by_part,
};

pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A line to send, or why it cannot be sent.
pub type Input = Result<String, String>;

/// Where texts go, and how their ids follow from the caller's keys if it has any.
pub(crate) struct Destination {
    pub(crate) chat: ChatRef,
    keys: Option<SendKeys>,
}

pub(crate) enum Amend {
    Reply(String),
    React(String),
    Edit(String),
    Delete,
}

/// Reports a send whose conversation was not found. Under a key, an earlier try may have saved it. Its
/// line then has no id, which follows from the conversation, and this try leaves nothing to settle.
pub(crate) async fn report_unplaced(send: &Send, why: &Error, out: &Out) -> Result<Outcome, Error> {
    if send.key.is_none() {
        return report(Sent::refused(next_id(), why), out).await;
    }
    let reason =
        format!("nothing was sent, but an earlier send under this key may have been saved: {why}");
    out.emit(Line::Unplaced { status: SendStatus::Unconfirmed, code: why.into(), reason }).await?;
    Ok(Outcome::Unconfirmed)
}

impl App {
    /// Sends each input, many at a time, and answers with a line for each, in order. With a `key`,
    /// repeating the same inputs saves each at most once.
    pub async fn send_lines(
        &self,
        send: Send,
        mut inputs: mpsc::Receiver<Input>,
        out: Out,
    ) -> Result<Outcome, Error> {
        let (mut worst, mut early) = (Outcome::Done, Vec::new());
        let mut must_await_a_line = name_to_prepare(&send).is_some();
        let (hurried, to) = loop {
            if must_await_a_line {
                let Some(first) = inputs.recv().await else { return Ok(worst) };
                early.push(first);
            }
            let prepared = self.prepare_send(&send).await?;
            early.extend((0..inputs.len()).map_while(|_| inputs.try_recv().ok()));
            match prepared {
                Ok(ready) => break ready,
                Err(why) if send.key.is_some() => return report_unplaced(&send, &why, &out).await,
                Err(why) => {
                    for input in early.drain(..) {
                        let sent = match input {
                            Ok(_) => Sent::refused(next_id(), &why),
                            Err(reason) => Sent::refused(next_id(), &Error::Invalid(reason)),
                        };
                        worst = worst.max(report(sent, &out).await?);
                    }
                    must_await_a_line = true;
                }
            }
        };
        let have_waited = early.len() as u64;
        let mut inputs = stream::iter(early).chain(stream::poll_fn(|cx| inputs.poll_recv(cx)));
        let Send { key, keep_trying, .. } = send;
        // A line that is tried again must not be overtaken by the next.
        let window = if keep_trying { 1 } else { PIPELINE_WINDOW };
        let (mut sends, mut answered) = (FuturesOrdered::new(), None);
        let (mut number, mut worst, mut reading) = (0u64, Ok(worst), true);
        while reading || !sends.is_empty() {
            tokio::select! {
                biased;
                input = inputs.next(), if reading && sends.len() < window => {
                    reading = input.is_some();
                    number += 1;
                    let key = key.as_ref().map(|key| format!("{key}\n{number}"));
                    let app = if number <= have_waited { &hurried } else { self };
                    let send = |text: String| app.submit_message(&to, (text.into(), None), key, keep_trying);
                    sends.extend(input.map(|input| input.map(send)).map(|send| async move {
                        match send {
                            Ok(send) => send.await,
                            Err(reason) => Ok(Sent::refused(next_id(), &Error::Invalid(reason))),
                        }
                    }));
                }
                Some(sent) = sends.next() => {
                    // A line is matched to its input by counting, so none may follow a missing one.
                    let outcome = match worst.clone().and(sent) {
                        Ok(sent) => {
                            answered = answered.or(Sent::saved_in(&sent));
                            report(sent, &out).await
                        }
                        Err(error) => Err(error),
                    };
                    reading &= outcome.is_ok();
                    worst = worst.and_then(|worst| Ok(worst.max(outcome?)));
                }
            }
        }
        self.mark_answered(answered).await;
        worst
    }

    pub(crate) async fn send(&self, send: Send, out: &Out) -> Result<Outcome, Error> {
        let text = send.text.clone();
        let text = text.ok_or_else(|| Error::Invalid("there is no text to send".into()))?;
        let (app, to) = match self.prepare_send(&send).await? {
            Ok(ready) => ready,
            Err(why) => return report_unplaced(&send, &why, out).await,
        };
        let sent = app.submit_message(&to, (text.into(), None), send.key, send.keep_trying).await?;
        self.report_answer(sent, out).await
    }

    /// Reports a text's send. If it is saved, what this home has printed of the chat counts as read.
    pub(crate) async fn report_answer(&self, sent: Sent, out: &Out) -> Result<Outcome, Error> {
        let answered = sent.saved_in();
        let outcome = report(sent, out).await;
        self.mark_answered(answered).await;
        outcome
    }

    /// A failure leaves messages unread, and changes nothing for the send.
    async fn mark_answered(&self, chat: Option<ChatId>) {
        if let Some(chat) = chat {
            self.mark_printed(chat).await.ok();
        }
    }

    pub(crate) async fn send_note(
        &self,
        chat: ChatRef,
        note: Note,
        out: &Out,
    ) -> Result<Outcome, Error> {
        report(self.submit(chat, note.into()).await?, out).await
    }

    /// A message that is not deleted, with its conversation and its author.
    pub(crate) async fn find_message(
        &self,
        to: &MessageRef,
        purpose: Purpose,
        out: &Out,
    ) -> Result<(ChatId, Target, AccountId), Error> {
        let index = self.current_index(out).await?;
        let chat = self.find_chat(&to.chat, purpose).await?.chat;
        let (mut walk, mut found) = (Walk::newest_first(chat), Vec::new());
        let typed = to.id.trim();
        let last_byte = typed.get(typed.len().saturating_sub(2)..);
        let last_byte = last_byte.and_then(|hex| u8::from_str_radix(hex, 16).ok());
        while let Some(page) = walk.next(&index).await? {
            let likely =
                page.posts().rev().filter(|post| post.at().id.0.last() == last_byte.as_ref());
            found
                .extend(likely.map(|post| (post.at(), post.author().account, post.text().is_ok())));
        }
        let id = by_part("message", &to.id, found.iter().map(|(at, ..)| at.id))?;
        // Anyone can reuse an id that they have seen, so it means the earliest message.
        let earliest = found.into_iter().rfind(|(at, ..)| at.id == id);
        let (on, author, is_text) = earliest.expect("the id came from this list");
        let gone = || Error::Invalid("that message is deleted or has no text".into());
        is_text.then_some((chat, on, author)).ok_or_else(gone)
    }

    pub(crate) async fn amend(
        &self,
        mut to: MessageRef,
        amend: Amend,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let deadline = self.deadline();
        if let Ok(ChatRef::Title(title)) = to.chat.parse() {
            to.chat = match self.reach_title(&title, Purpose::Write).await {
                Err(why) if refuses_a_lookup(&why) => {
                    return report(Sent::refused(next_id(), &why), out).await;
                }
                chat => chat?.to_string(),
            };
        }
        // A shard that the send does not need can fail the sync, and a backlog can prolong it.
        let half = deadline.saturating_duration_since(self.device.now()) / 2;
        let hurried = self.until(self.device.now() + half);
        let (chat, on, author) = hurried.find_message(&to, Purpose::Write, out).await?;
        let app = self.until(deadline.max(self.device.now() + half));
        let mine = author == self.me().await?.account;
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        let mark = |kind, value| Note::Mark { on, kind, value };
        let note = match amend {
            Amend::Edit(_) | Amend::Delete if !mine => {
                return invalid("only your own messages can be edited or deleted");
            }
            Amend::React(emoji) if emoji.len() > MAX_EMOJI_BYTES => {
                return invalid("a reaction is one emoji; send a reply to say more");
            }
            Amend::Reply(text) => {
                let sent = app.submit(chat.into(), Note::Reply { to: on, text }.into()).await?;
                return self.report_answer(sent, out).await;
            }
            Amend::React(emoji) => mark(MarkKind::Reaction, emoji),
            Amend::Edit(text) => mark(MarkKind::Edit, text),
            Amend::Delete => mark(MarkKind::Delete, String::new()),
        };
        app.send_note(chat.into(), note, out).await
    }

    pub(crate) async fn unsettled(&self, out: &Out) -> Result<Outcome, Error> {
        // An overdue send can pass to the device's list but never back, so this order misses none.
        let mut overdue = BTreeSet::from_iter(self.device.overdue()?);
        let sends = ask_chat!(self.device, ChatCommand::Unsettled => Unsettled).await?;
        sends.iter().for_each(|sent| _ = overdue.remove(&sent.id));
        let sends = sends.into_iter().map(Sent::from).chain(overdue.into_iter().map(unconfirmed));
        out.finish(sends.map(Line::Sent)).await
    }

    /// Starts a send at once. Its id is fixed first, so it can be repeated under a new owner.
    pub(crate) fn submit(
        &self,
        chat: ChatRef,
        content: Content,
    ) -> impl Future<Output = Result<Sent, Error>> + use<> {
        let id = next_id();
        self.start(id, Outgoing::new(chat, SendId::Fresh(id), content))
    }

    /// As [`App::submit`], and also gives why the message was not saved, if that is known.
    pub(crate) async fn submit_with_cause(
        &self,
        chat: ChatRef,
        content: Content,
    ) -> Result<(Sent, Option<Error>), Error> {
        let id = next_id();
        let send = Outgoing::new(chat, SendId::Fresh(id), content);
        fate_of(id, self.device.send(id, Command::Chat(send.into())).await)
    }

    /// As [`App::submit`]. With `keep_trying`, it ends only once the message is saved or can't be.
    /// Its file is then uploaded before each further try.
    pub(crate) fn submit_message<'a>(
        &'a self,
        to: &'a Destination,
        (content, upload): (Content, Option<&'a Upload>),
        key: Option<String>,
        keep_trying: bool,
    ) -> impl Future<Output = Result<Sent, Error>> {
        let (mut id, kind) = match to.keys.as_ref().zip(key) {
            Some((keys, key)) => (keys.id(&key), SendId::Key(key)),
            None => {
                let id = next_id();
                (id, SendId::Fresh(id))
            }
        };
        let mut send = Outgoing::new(to.chat.clone(), kind, content);
        let trying = (keep_trying && !send.is_first()).then(|| self.home.mark_trying(id));
        let begun = trying.transpose().map(|trying| (trying, self.start(id, send.clone())));
        async move {
            let (_trying, mut sending) = begun?;
            loop {
                let sent = sending.await;
                let may_pass = sent.as_ref().map_or_else(Error::may_end, Sent::is_worth_repeating);
                if !(keep_trying && may_pass) || self.is_removed().await {
                    return sent;
                }
                sleep(RETRY_PAUSE).await;
                let setback = sent.as_ref().map_or(Setback::Unconfirmed, Sent::setback);
                if let Some(upload) = upload
                    && let Err(why) = self.transfers().upload(upload, &|_| {}).await
                    && setback == Setback::Refused
                    && !why.may_end()
                {
                    return Ok(Sent::refused(id, &why));
                }
                send = send.after(setback, next_id);
                id = send.id.known().unwrap_or(id);
                sending = self.start(id, send.clone());
            }
        }
    }

    /// Starts one try of the message `id` at once.
    pub(crate) fn start(
        &self,
        id: MessageId,
        send: Outgoing,
    ) -> impl Future<Output = Result<Sent, Error>> + use<> {
        let sending = self.device.send(id, Command::Chat(send.into()));
        async move { Ok(fate_of(id, sending.await)?.0) }
    }

    /// Finds where a send goes, and gives the home to send from. The inner error is why it is refused.
    pub(crate) async fn prepare_send(
        &self,
        send: &Send,
    ) -> Result<Result<(Self, Destination), Error>, Error> {
        let app = match name_to_prepare(send) {
            Some(name) => match self.ready_name(&name, send.keep_trying).await? {
                Ok(app) => app,
                Err(why) => return Ok(Err(why)),
            },
            None => self.clone(),
        };
        match self.await_destination(&send.chat, send.key.is_some(), send.keep_trying).await {
            // Under a key, an earlier try may have saved it.
            Err(why) if send.key.is_none() && refuses_a_lookup(&why) => Ok(Err(why)),
            Err(Error::Unavailable(_) | Error::Quarantined) => Err(Error::NotCurrent),
            Err(
                why @ (Error::Restricted(_)
                | Error::Removed { .. }
                | Error::Barred { .. }
                | Error::AccountLost(_)),
            ) => Ok(Err(why)),
            to => Ok(Ok((app, to?))),
        }
    }

    /// Readies a name within a send's time, and gives the same home with what is left of that. The
    /// inner error is why the send is refused.
    async fn ready_name(
        &self,
        name: &str,
        keep_trying: bool,
    ) -> Result<Result<Self, Error>, Error> {
        let deadline = self.deadline();
        match self.prepare_name(name).await {
            Err(why) if keep_trying && why.may_end() => Ok(Ok(self.clone())),
            Err(why)
                if refuses_a_send(&why)
                    || matches!(why, Error::Unavailable(_) | Error::Quarantined) =>
            {
                Ok(Err(why))
            }
            Err(error) => Err(error),
            // Catching up with a long backlog is no part of that time.
            Ok(()) if keep_trying || deadline <= self.device.now() => Ok(Ok(self.clone())),
            Ok(()) => Ok(Ok(self.until(deadline))),
        }
    }

    async fn await_destination(
        &self,
        typed: &str,
        is_keyed: bool,
        keep_trying: bool,
    ) -> Result<Destination, Error> {
        loop {
            match async {
                self.me().await?;
                let chat = self.recipient(typed).await?;
                let keys = match is_keyed {
                    true => Some(
                        ask_chat!(self.device, ChatCommand::SendKeys(chat.clone()) => SendKeys)
                            .await?,
                    ),
                    false => None,
                };
                Ok::<_, Error>(Destination { chat, keys })
            }
            .await
            {
                Err(error) if keep_trying && error.may_end() => sleep(RETRY_PAUSE).await,
                found => return found,
            }
        }
    }

    /// A removed device can't find out how its unconfirmed sends ended.
    pub(crate) async fn is_removed(&self) -> bool {
        let removed = ask!(self.device, Command::LocalStatus, Reply::Status(it) => it.removed);
        removed.await == Ok(true)
    }
}

/// What the device's answer says of the send `id`, and the cause of its failure.
fn fate_of(id: MessageId, answer: Result<Reply, Error>) -> Result<(Sent, Option<Error>), Error> {
    match answer {
        Ok(Reply::Chat(ChatReply::Sent(sent))) => Ok((sent.clone().into(), sent.cause)),
        Ok(_) => unreachable!("each command has one kind of reply"),
        Err(Error::Unconfirmed) => Ok((unconfirmed(id), None)),
        Err(error) if refuses_a_send(&error) => Ok((Sent::refused(id, &error), Some(error))),
        Err(error) => Err(error),
    }
}

/// The name that texts are for, if they are refused while it can't be checked. Those with a key
/// never are, since an earlier try may have saved them.
fn name_to_prepare(send: &Send) -> Option<String> {
    match (send.chat.parse(), &send.key) {
        (Ok(ChatRef::Name(name)), None) => Some(name),
        _ => None,
    }
}

/// Whether this failure to find where a send goes is that send's refusal.
fn refuses_a_lookup(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        NotCurrent
            | Unreachable
            | Removed { .. }
            | Barred { .. }
            | AccountLost(_)
            | Restricted(_)
            | Unavailable(_)
            | Quarantined
    )
}

/// Whether it is an answer about one send, and not the end of the command.
fn refuses_a_send(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        Removed { .. }
            | Barred { .. }
            | AccountLost(_)
            | Refused(_)
            | Restricted(_)
            | HomeInUse(_)
            | Unreachable
    )
}

/// The time, a set bit, then random bits. Rising ids are the cheapest for recipients to index.
pub(crate) fn next_id() -> MessageId {
    static LAST: Mutex<u128> = Mutex::new(0);
    let now_ms = lanternpost_platform::unix_time().as_millis();
    let mut last = LAST.lock().unwrap_or_else(PoisonError::into_inner);
    *last = (now_ms << 80 | 1 << 79).max(*last) + 1 + u128::from(rand::random::<u64>());
    MessageId(last.to_be_bytes())
}

fn unconfirmed(id: MessageId) -> Sent {
    Sent { id, chat: None, status: SendStatus::Unconfirmed, code: None, reason: None, key: None }
}

impl Sent {
    pub(crate) fn refused(id: MessageId, error: &Error) -> Self {
        let (code, reason) = (Some(error.into()), Some(error.to_string()));
        Self { id, chat: None, status: SendStatus::Refused, code, reason, key: None }
    }

    fn setback(&self) -> Setback {
        match (self.status, self.code) {
            (SendStatus::Refused, _) => Setback::Refused,
            // An unconfirmed send has a code only if the cluster may have lost it.
            (_, Some(_)) => Setback::MaybeLost,
            (_, None) => Setback::Unconfirmed,
        }
    }

    fn saved_in(&self) -> Option<ChatId> {
        self.chat.filter(|_| self.status == SendStatus::Saved)
    }

    /// Whether the same send might yet be saved.
    pub(crate) fn is_worth_repeating(&self) -> bool {
        self.status != SendStatus::Saved && self.code.is_none_or(|it| it == Refusal::Unavailable)
    }
}

impl From<&Error> for Refusal {
    fn from(error: &Error) -> Self {
        match error {
            _ if error.may_end() => Self::Unavailable,
            Error::Removed { .. } => Self::Removed,
            Error::Refused(_) | Error::KeyUsed { .. } | Error::AccountLost(_) | Error::Upgrade => {
                Self::Denied
            }
            _ => Self::Invalid,
        }
    }
}

async fn report(sent: Sent, out: &Out) -> Result<Outcome, Error> {
    let outcome = sent.status.into();
    out.emit(Line::Sent(sent)).await?;
    Ok(outcome)
}

impl From<SendStatus> for Outcome {
    fn from(status: SendStatus) -> Self {
        match status {
            SendStatus::Saved => Self::Done,
            SendStatus::Refused => Self::Refused,
            SendStatus::Unconfirmed => Self::Unconfirmed,
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::Limit;

    use super::*;

    #[tokio::test]
    async fn keeping_on_trying_saves_a_text_that_a_restore_may_have_lost() {
        use lanternpost_client::{ChatId, SendStatus as Ended};
        let first = std::sync::OnceLock::new();
        let app = crate::model::app(std::path::Path::new("unused"), move |command| {
            let lost = Some(Error::Unavailable("lost".into()));
            let Command::Chat(ChatCommand::Submit(send)) = command else {
                return Err(Error::Closed);
            };
            let (id, status, cause) = match (send.id, send.resumes) {
                (SendId::Fresh(id), false) => (id, Ended::Unconfirmed, lost),
                (SendId::InHome(id), _) => (id, Ended::Saved, None),
                _ => return Err(Error::Invalid("this would never save it".into())),
            };
            assert_eq!(id, *first.get_or_init(|| id));
            let sent =
                lanternpost_client::Sent { id, chat: ChatId([1; 16]), status, cause, key: None };
            Ok(Reply::Chat(ChatReply::Sent(sent)))
        });
        let to = Destination { chat: ChatRef::Id(ChatId([1; 16])), keys: None };
        let sent = app.submit_message(&to, ("hello".into(), None), None, true).await;
        assert_eq!(sent.map(|it| it.status), Ok(SendStatus::Saved));
    }

    /// A device that only notes the time which each sync is given.
    struct Stopwatch(std::sync::mpsc::Sender<Duration>);

    impl crate::device::Handle for Stopwatch {
        fn submit(
            &self,
            command: Command,
            _: Option<MessageId>,
            limit: Duration,
        ) -> crate::device::Answer {
            if matches!(command, Command::Sync) {
                self.0.send(limit).unwrap();
            }
            Box::pin(async { Err(Error::Unreachable) })
        }

        fn close(&self) -> futures_util::future::BoxFuture<'_, ()> {
            Box::pin(async {})
        }
    }

    #[tokio::test]
    async fn a_reply_gives_its_sync_no_more_than_half_of_its_time() {
        let ((note, limits), (out, _lines)) = (std::sync::mpsc::channel(), Out::channel());
        let mut app = crate::model::app(std::path::Path::new("unused"), |_| Err(Error::Closed));
        app.device =
            crate::device::Device::new(Stopwatch(note), app.device.device_status(), App::TIMEOUT);
        app.syncs = true;
        let to = MessageRef { chat: "@bob".into(), id: "abcd".into() };
        assert!(app.amend(to, Amend::Reply("hi".into()), &out).await.is_err());
        assert!(limits.try_recv().unwrap() <= App::TIMEOUT / 2);
    }

    #[tokio::test]
    async fn an_offline_reply_by_title_is_refused() {
        let (out, _lines) = Out::channel();
        let app = crate::model::app(std::path::Path::new("unused"), |_| Err(Error::Unreachable));
        let to = MessageRef { chat: "club".into(), id: "abcd".into() };
        assert_eq!(app.amend(to, Amend::Reply("hi".into()), &out).await, Ok(Outcome::Refused));
    }

    #[tokio::test]
    async fn a_key_whose_chat_may_not_be_looked_up_is_given_no_id() {
        let (out, mut lines) = Out::channel();
        let suspended = |_| Err(Error::Restricted(Limit::Suspended));
        let app = crate::model::app(std::path::Path::new("unused"), suspended);
        let send = Send { chat: "@bob".into(), key: Some("7".into()), ..Send::default() };
        let outcome = app.send(Send { text: Some("hi".into()), ..send }, &out).await;
        assert_eq!(outcome, Ok(Outcome::Unconfirmed));
        drop(out);
        let line = serde_json::to_value(lines.recv().await).unwrap();
        assert_eq!([&line["status"], &line["code"]], ["unconfirmed", "unavailable"]);
        assert!(line.get("id").is_none());
        assert!(lines.recv().await.is_none());
    }

    #[test]
    fn a_refusal_that_someone_can_lift_is_worth_repeating() {
        let is_repeated = |why| Sent::refused(next_id(), &why).is_worth_repeating();
        assert!(is_repeated(Error::Restricted(Limit::Suspended)));
        assert!(is_repeated(Error::Restricted(Limit::Total { bytes: 1 })));
        assert!(is_repeated(Error::Barred { by: Default::default() }));
        assert!(!is_repeated(Error::Refused("this account is not in the conversation".into())));
        assert!(!is_repeated(Error::Removed { by: Vec::new() }));
    }
}
