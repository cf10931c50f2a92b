//! Looking at what the device holds: conversations, history, search and export.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use lanternpost_client::{ChatCommand, ChatId, ChatInfo, Command as Ask, Error, OwnChatRead};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_platform::{Instant, sleep, timeout};
use tokio::sync::oneshot;

use crate::device::{Device, ask_chat};
use crate::flags::is_heeded;
use crate::held::despite_held;
use crate::index::{Index, Walk};
use crate::marking::UnsavedMarks;
use crate::names::{KnownPeople, Welcome};
use crate::restore::or_warn;
use crate::unread::{Unread, unread};
use crate::{App, Chat, Event, Flags, History, Line, Out, Outcome};

const PROGRESS_EVERY: Duration = Duration::from_millis(500);
/// How many more timeouts a backlog may take to shrink, while a long answer is still coming in.
const MAX_TRICKLES: u32 = 6;
/// How often a sync is repeated because the home seems to have changed hands.
const MAX_TAKEOVERS: u32 = 2;
/// How long to wait for another member's name. A restore can lose an account, whose name never comes.
const NAME_PATIENCE: Duration = Duration::from_secs(2);
pub(crate) const SETTINGS_POLL: Duration = Duration::from_millis(100);
const NAME_POLL: Duration = Duration::from_millis(10);

/// The least that each conversation has had left to read, since it was first seen to have any.
#[derive(Default)]
struct Backlogs(BTreeMap<ChatId, u64>);

impl Backlogs {
    fn remain(&self) -> bool {
        self.0.values().any(|left| *left > 0)
    }

    fn have_shrunk(&mut self, now: Vec<(ChatId, u64)>) -> bool {
        let (mut now, mut have_shrunk) = (BTreeMap::from_iter(now), false);
        for (chat, least) in &mut self.0 {
            let left = now.remove(chat).unwrap_or(0);
            have_shrunk |= left < *least;
            *least = left.min(*least);
        }
        self.0.extend(now);
        have_shrunk
    }
}

impl App {
    /// Syncs, and tells the cluster what it lacks. That may unmute conversations, which are then read too.
    pub(crate) async fn catch_up(&self, out: &Out) -> Result<(), Error> {
        let mut takeovers = 0..MAX_TAKEOVERS;
        loop {
            let synced = self.sync_patiently(out).await;
            despite_held(synced.clone())?;
            let (began, given) = (Instant::now(), self.try_to_give_back().await);
            // Another process may just have handed the home over, to a device that has yet to connect.
            let is_sudden = given.is_err() && began.elapsed() < self.device.timeout() / 10;
            if is_sudden
                && !self.device.device_status().borrow().state.has_synced()
                && takeovers.next().is_some()
            {
                continue;
            }
            if !or_warn(given, out).await? {
                Box::pin(self.offer_receipts()).await;
                return synced;
            }
        }
    }

    /// Syncs, for as long as a backlog keeps shrinking. Live messages are no part of one.
    async fn sync_patiently(&self, out: &Out) -> Result<(), Error> {
        let (mut backlogs, mut progressed, mut trickles) = (Backlogs::default(), false, 0);
        let mut syncing = Box::pin(self.device.call(Ask::Sync));
        loop {
            match timeout(PROGRESS_EVERY, &mut syncing).await {
                Ok(Err(Error::NotCurrent)) if std::mem::take(&mut progressed) => {
                    syncing = Box::pin(self.device.call(Ask::Sync));
                }
                // On a slow line, one page can take longer than the timeout.
                Ok(Err(Error::NotCurrent))
                    if trickles < MAX_TRICKLES
                        && backlogs.remain()
                        && self.is_trickling().await =>
                {
                    trickles += 1;
                    syncing = Box::pin(self.device.call(Ask::Sync));
                }
                Ok(synced) => return synced.map(drop),
                Err(_) => {
                    let now = ask_chat!(self.device, ChatCommand::Backlogs => Backlogs).await?;
                    if backlogs.have_shrunk(now) {
                        (progressed, trickles) = (true, 0);
                        let messages = self.index().await?.cursor();
                        out.emit(Event::Progress { messages }).await?;
                    }
                }
            }
        }
    }

    /// Whether part of a long answer has come in the latter half of a timeout that ends now.
    pub(crate) async fn is_trickling(&self) -> bool {
        let ago_ms = ask_chat!(self.device, ChatCommand::Trickle => Trickle).await.ok().flatten();
        ago_ms.is_some_and(|ms| Duration::from_millis(ms) < self.device.timeout() / 2)
    }

    /// Reads the account's chat with itself, where its settings are, however long that is.
    pub(crate) async fn read_settings(&self) -> Result<OwnChatRead, Error> {
        self.read_settings_by(&self.device).await
    }

    /// Only the wait for the cluster has the time of `device`. The index outlives this call.
    pub(crate) async fn read_settings_by(&self, device: &Device) -> Result<OwnChatRead, Error> {
        self.read_settings_with(device, ChatCommand::ReadOwnChat { anew: true }).await
    }

    /// Repeats `command` for as long as it makes progress.
    pub(crate) async fn read_settings_with(
        &self,
        device: &Device,
        command: ChatCommand,
    ) -> Result<OwnChatRead, Error> {
        loop {
            match ask_chat!(device, command.clone() => OwnChat).await {
                Err(Error::NotCurrent) => {}
                Err(error) => return Err(error),
                Ok(read) => return self.settings_with(&read.early).await.map(|_| read),
            }
        }
    }

    /// Has the cluster confirm the settings, or says why it does not. Only reading a backlog of them
    /// goes on past the `deadline`.
    pub(crate) async fn await_settings(&self, deadline: Instant) -> Result<(), Error> {
        if self.read_settings_by(&self.until(deadline).device).await?.is_current {
            return Ok(());
        }
        let reading = async {
            while self.device.now() < deadline {
                sleep(SETTINGS_POLL).await;
                if self.read_settings_by(&self.until(deadline).device).await?.is_current {
                    return Ok(());
                }
            }
            Err(match self.are_settings_held().await? {
                true => Error::Unavailable(
                    "a new name can't be checked against your contacts while your chat with yourself holds messages back; `sync` says what they wait for".into(),
                ),
                false => Error::Unreachable,
            })
        };
        // A device that may read nothing learns the cause from a sync.
        let is_final = |error: &Error| !error.is_passing() && *error != Error::Held;
        let shut_out = async { self.device.call(Ask::Sync).await.err().filter(is_final) };
        tokio::select! {
            biased;
            Some(error) = shut_out => Err(error),
            read = reading => read,
        }
    }

    /// When a command that begins now is to end, by [`Device::now`].
    pub(crate) fn deadline(&self) -> Instant {
        self.device.now() + self.device.timeout()
    }

    /// The same home, with what is left until `deadline` as its commands' time.
    pub(crate) fn until(&self, deadline: Instant) -> Self {
        let left = deadline.saturating_duration_since(self.device.now());
        Self { device: self.device.with_timeout(left), ..self.clone() }
    }

    /// Whether the account's chat with itself holds messages back.
    pub(crate) async fn are_settings_held(&self) -> Result<bool, Error> {
        let me = self.me().await?.account;
        Ok(self.held().await?.iter().any(|held| held.chat == ChatId::direct(&me, &me)))
    }

    /// Waits for the names of members who have not written. Listing them starts their lookups.
    /// The other devices are then told of any title that two groups share.
    pub(crate) async fn learn_names(&self) -> Result<(), Error> {
        let (started, mut fewest, mut progressed) = (Instant::now(), usize::MAX, Instant::now());
        loop {
            let infos = self.chat_infos().await?;
            let members = infos.iter().flat_map(|info| &info.members);
            let nameless = members.filter(|member| member.name.is_empty()).count();
            if nameless < fewest {
                (fewest, progressed) = (nameless, Instant::now());
            }
            let is_over =
                progressed.elapsed() > NAME_PATIENCE || started.elapsed() > self.device.timeout();
            if nameless == 0 || is_over {
                self.tell_namesakes(&infos).await.ok();
                return Ok(());
            }
            sleep(NAME_POLL).await;
        }
    }

    /// The index, after syncing if that can be done.
    pub(crate) async fn current_index(&self, out: &Out) -> Result<Index, Error> {
        self.try_to_catch_up(out).await?;
        self.index().await
    }

    /// Syncs, unless told not to. A failure is only a warning, and the outcome says which it was.
    pub(crate) async fn try_to_catch_up(&self, out: &Out) -> Result<Outcome, Error> {
        Ok(self.catch_up_or_warn(out).await?.as_ref().map_or(Outcome::Done, Outcome::from))
    }

    /// Returns the error that it has warned of.
    pub(crate) async fn catch_up_or_warn(&self, out: &Out) -> Result<Option<Error>, Error> {
        if self.syncs
            && let Err(error) = self.unless_withheld(Box::pin(self.catch_up(out))).await
        {
            let message = format!("using only what this device holds: {error}");
            out.emit(Event::Warning { message }).await?;
            return Ok(Some(error));
        }
        Ok(None)
    }

    pub(crate) async fn chat_infos(&self) -> Result<Vec<ChatInfo>, Error> {
        ask_chat!(self.device, ChatCommand::List => Chats).await
    }

    pub(crate) async fn history(&self, history: History, out: &Out) -> Result<Outcome, Error> {
        self.try_to_catch_up(out).await?;
        let info = match self.chat_info(&history.chat).await {
            // The page opens a chat before anyone has looked its name up.
            Err(Error::NotFound(_)) if !self.syncs && history.chat.trim().starts_with('@') => {
                return Ok(Outcome::Done);
            }
            info => info?,
        };
        let chat = info.chat;
        let mut index = self.index().await?;
        let start = history.after.map_or(0, |after| after.saturating_add(1));
        let mut seqs = start..history.before.unwrap_or(u64::MAX);
        if let Some(count) = history.last {
            seqs.start = start_of_last(&index, chat, seqs.clone(), count).await?;
        }
        let most = history.first.or(history.last).unwrap_or(usize::MAX);
        let Some((runs, written)) = print(&mut index, chat, seqs, most, out).await? else {
            return Ok(Outcome::Done);
        };
        // The page, which does not sync here, says for itself what it has shown.
        if self.syncs && written.await.is_ok() {
            self.note_listed(&info, runs).await.ok();
        }
        Ok(Outcome::Done)
    }

    pub(crate) async fn export(&self, chat: Option<String>, out: &Out) -> Result<Outcome, Error> {
        // An export is taken for the whole history, so one that may not be has not succeeded.
        let (outcome, mut index) = (self.try_to_catch_up(out).await?, self.index().await?);
        if self.syncs {
            self.learn_names().await?;
        }
        for chat in self.summaries(&index, chat.as_deref(), true).await? {
            let id = chat.chat;
            out.emit(Line::Chat(Box::new(chat))).await?;
            print(&mut index, id, 0..u64::MAX, usize::MAX, out).await?;
        }
        Ok(outcome)
    }

    pub(crate) async fn list_chats(&self, requests: bool, out: &Out) -> Result<Outcome, Error> {
        let index = self.current_index(out).await?;
        if self.syncs {
            self.learn_names().await?;
            self.look_for_resignations().await;
        }
        let chats = self.summaries(&index, None, false).await?;
        let chats = chats.into_iter().filter(|chat| chat.request || !requests);
        out.finish(chats.map(|chat| Line::Chat(Box::new(chat)))).await
    }

    pub(crate) async fn selected(&self, only: Option<&str>) -> Result<Vec<ChatInfo>, Error> {
        match only {
            Some(chat) => Ok(vec![self.chat_info(chat).await?]),
            None => self.chat_infos().await,
        }
    }

    /// The conversations worth listing: not those with blocked accounts, nor bare settings. A list
    /// that `is_whole` leaves out no message that is shown, such as one's own to a blocked account.
    pub(crate) async fn summaries(
        &self,
        index: &Index,
        only: Option<&str>,
        is_whole: bool,
    ) -> Result<Vec<Chat>, Error> {
        let (me, unsaved) = (self.me().await?.account, UnsavedMarks::load(&self.device).await?);
        let settings = &*self.settings().await?;
        let infos = self.selected(only).await?;
        let all = if only.is_some() { &self.chat_infos().await? } else { &infos };
        let known_people = KnownPeople::new(me, settings, all);
        let (resignations, mut chats) = (self.resignations().await?, Vec::new());
        for info in infos {
            let welcome = known_people.welcome(self, &info).await?;
            let is_blocked = welcome == Welcome::Blocked;
            if only.is_none() && is_blocked && !is_whole {
                continue;
            }
            let request = welcome <= Welcome::Request && !info.has_quit;
            let own = !info.group && info.members.len() == 1;
            let marks = unsaved.added_to(settings.read_marks(&info), info.chat);
            let walk = Walk::newest_first(info.chat).begun(index).await?;
            let is_heeded = is_heeded(index, walk.clone()).await?;
            let unread = unread(index, walk.clone(), marks).await?;
            let mut chat = summarise(index, walk, me, info, unread, request).await?;
            chat.flags = Flags::of(chat.chat, chat.last_at_ms, is_heeded, settings);
            chat.resigning = resignations.iter().find(|it| it.chat == chat.chat).cloned();
            if only.is_some() || !(own || is_blocked) || chat.last.is_some() {
                chats.push(chat);
            }
        }
        chats.sort_by_key(|it| {
            (it.flags.archived, !it.flags.pinned, std::cmp::Reverse(it.last_at_ms))
        });
        Ok(chats)
    }
}

async fn summarise(
    index: &Index,
    mut walk: Walk,
    me: AccountId,
    info: ChatInfo,
    Unread { count, first, mention }: Unread,
    request: bool,
) -> Result<Chat, Error> {
    let ChatInfo { chat, mut title, group, mut members, seniors, left, last_at_ms, .. } = info;
    let mut display_name = None;
    for member in &mut members {
        member.name = index.name_of(member.account, &member.name);
        if !group && member.account != me {
            title = format!("@{}", member.name);
            display_name = index.display_name(&member.account).filter(|_| !request);
        }
    }
    let mut summary = Chat {
        chat,
        title,
        display_name,
        group,
        members,
        seniors,
        left,
        resigning: None,
        request,
        unread: count,
        first_unread: first,
        mention,
        last: None,
        last_at_ms,
        flags: Flags::default(),
    };
    while let Some(page) = walk.next(index).await? {
        if let Some(post) = page.posts().rfind(|post| !index.hides(*post)) {
            (summary.last, summary.last_at_ms) = (Some(index.start_of(post)), post.at_ms());
            break;
        }
    }
    Ok(summary)
}

/// The place at which the last `count` messages within `seqs` begin.
async fn start_of_last(
    index: &Index,
    chat: ChatId,
    seqs: Range<u64>,
    count: usize,
) -> Result<u64, Error> {
    let (mut walk, mut left) = (Walk::new(chat, seqs.clone(), true), count);
    while let Some(page) = walk.next(index).await? {
        for post in page.posts().rev().filter(|it| seqs.contains(&it.at().seq) && !index.hides(*it))
        {
            left = left.saturating_sub(1);
            if left == 0 {
                return Ok(post.at().seq);
            }
        }
    }
    Ok(seqs.start)
}

/// The first and last `seq` of each device.
type Runs = BTreeMap<DeviceId, (u64, u64)>;

/// Returns what it has emitted, if anything, and a receipt that ends well once all that is written out.
async fn print(
    index: &mut Index,
    chat: ChatId,
    seqs: Range<u64>,
    mut most: usize,
    out: &Out,
) -> Result<Option<(Runs, oneshot::Receiver<()>)>, Error> {
    let (mut walk, mut runs) = (Walk::new(chat, seqs.clone(), false), Runs::new());
    let mut last = None;
    while most > 0
        && let Some(page) = walk.next(index).await?
    {
        for post in page.posts() {
            if most > 0 && seqs.contains(&post.at().seq) && !index.hides(post) {
                if let Some(earlier) = last.replace(index.show(chat, post).await?) {
                    out.emit(earlier).await?;
                }
                let seq = post.at().seq;
                runs.entry(post.author().device).or_insert((seq, seq)).1 = seq;
                most -= 1;
            }
        }
    }
    let Some(last) = last else { return Ok(None) };
    Ok(Some((runs, out.emit_with_receipt(last.into()).await?)))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use lanternpost_client::{ChatMember, ChatReply, Content, Message, MessageId, Reply};

    use super::*;
    use crate::ContactStatus;
    use crate::device::Device;
    use crate::note::{Note, Setting};

    /// How a sync ends, and after how many timeouts, if its one page takes `needed` of them.
    async fn slow_sync(needed: u32, ago_ms: Option<u64>) -> (Result<(), Error>, u32) {
        let (tries, home) = (Arc::new(AtomicU32::new(0)), Path::new("unused"));
        let (counted, polled) = (tries.clone(), Arc::new(tokio::sync::Notify::new()));
        let device = Device::answered_by(move |command| {
            let (counted, polled) = (counted.clone(), polled.clone());
            async move {
                match command {
                    Ask::Sync => {
                        polled.notified().await;
                        let has_come = counted.fetch_add(1, Relaxed) + 1 >= needed;
                        has_come.then_some(Reply::Done).ok_or(Error::NotCurrent)
                    }
                    Ask::Chat(ChatCommand::Trickle) => Ok(Reply::Chat(ChatReply::Trickle(ago_ms))),
                    _ => {
                        polled.notify_one();
                        Ok(Reply::Chat(ChatReply::Backlogs(vec![(ChatId([1; 16]), 1_500)])))
                    }
                }
            }
        });
        let app = App { device, ..crate::model::app(home, |_| Err(Error::Closed)) };
        let (out, _lines) = Out::channel();
        (app.sync_patiently(&out).await, tries.load(Relaxed))
    }

    #[tokio::test]
    async fn a_sync_outlasts_its_timeout_only_while_a_page_comes_in_and_not_for_ever() {
        assert_eq!(slow_sync(3, Some(100)).await, (Ok(()), 3));
        for ago_ms in [None, Some(3_600_000)] {
            assert_eq!(slow_sync(3, ago_ms).await, (Err(Error::NotCurrent), 1));
        }
        assert_eq!(slow_sync(99, Some(100)).await, (Err(Error::NotCurrent), 1 + MAX_TRICKLES));
    }

    #[tokio::test]
    async fn an_export_has_ones_own_messages_to_a_blocked_account_and_none_of_theirs() {
        let [me, bob, pest] = [1, 2, 3].map(|byte| AccountId([byte; 32]));
        let block = |account| {
            let (name, standing) = (String::new(), ContactStatus::Blocked);
            (me, me, Content::from(Note::Setting(Setting::Person { account, name, standing })))
        };
        let said = [(me, bob, "mine"), (bob, bob, "his"), (pest, pest, "spam")];
        let said = said.map(|(account, with, text)| (account, with, text.into()));
        let all = said.into_iter().chain([bob, pest].map(block)).zip(1..);
        let all = Vec::from_iter(all.map(|((account, with, content), position)| Message {
            id: MessageId([position as u8; 16]),
            chat: ChatId::direct(&me, &with),
            seq: position,
            account,
            from: "name".into(),
            device: Default::default(),
            n: position,
            at_ms: 0,
            content,
            position,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        }));
        let info = move |with| ChatInfo {
            seniors: Vec::new(),
            former_titles: Vec::new(),
            chat: ChatId::direct(&me, &with),
            title: String::new(),
            group: false,
            creator: None,
            added_by: None,
            has_quit: false,
            was_demoted: false,
            members: [me, with]
                .map(|account| ChatMember { account, name: "name".into(), admin: false })
                .into(),
            left: false,
            answered: with == bob,
            last_seq: 0,
            last_at_ms: 0,
        };
        let app = crate::model::app(Path::new("unused"), move |command| {
            let since = |after| all.iter().filter(move |it| it.position > after).cloned();
            let Ask::Chat(command) = command else { return Err(Error::Unreachable) };
            Ok(Reply::Chat(match command {
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::Recorded { after, .. } => {
                    ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
                }
                ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
                ChatCommand::List => ChatReply::Chats([bob, pest].map(info).into()),
                _ => return Err(Error::Unreachable),
            }))
        });
        assert!(app.summaries(&app.index().await.unwrap(), None, false).await.unwrap().is_empty());
        let (out, mut lines) = Out::channel();
        let reading = async {
            let mut texts = Vec::new();
            while let Some(line) = lines.recv().await {
                texts.push(serde_json::to_value(line).unwrap()["text"].as_str().map(String::from));
            }
            texts
        };
        let (outcome, texts) = tokio::join!(async move { app.export(None, &out).await }, reading);
        assert_eq!((outcome, texts), (Ok(Outcome::Done), vec![None, Some("mine".into())]));
    }

    #[test]
    fn a_backlog_counts_as_progress_once_and_live_traffic_never_renews_it() {
        let (old, busy, mut backlogs) = (ChatId([1; 16]), ChatId([2; 16]), Backlogs::default());
        assert!(!backlogs.have_shrunk(vec![(old, 900), (busy, 1)]));
        assert!(backlogs.have_shrunk(vec![(old, 400)]));
        for gap in [3, 1, 2, 0] {
            assert!(!backlogs.have_shrunk(vec![(old, 400), (busy, gap)]));
        }
        assert!(backlogs.have_shrunk(Vec::new()));
        assert!(!backlogs.have_shrunk(Vec::new()));
    }
}
