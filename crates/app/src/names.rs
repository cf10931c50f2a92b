//! Which conversation a typed name means. Anyone can give a group any name, so that depends on
//! which ones the user has accepted.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternpost_client::{
    ChatCommand, ChatId, ChatInfo, ChatRef, ChatReply, Command as Ask, Error, Reply,
};
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_platform::{Instant, sleep};

use crate::device::ask_chat;
use crate::held::despite_held;
use crate::index::{Row, Settings, Walk};
use crate::unicode::fold;
use crate::{App, ContactStatus};

const BACKLOG_POLL: Duration = Duration::from_millis(25);

/// How far the user has taken a conversation up, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Welcome {
    /// It comes from a blocked account.
    Blocked,
    /// It comes from a stranger.
    Request,
    /// It comes from someone whom the user knows.
    Known,
    /// The user has made it, has accepted it, or has written in it.
    Chosen,
}

/// What a conversation is named for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Read,
    Write,
    Leave,
    Accept,
}

/// Whom the user knows.
pub(crate) struct KnownPeople<'a> {
    me: AccountId,
    settings: &'a Settings,
    written_to: BTreeSet<AccountId>,
}

impl<'a> KnownPeople<'a> {
    pub(crate) fn new(me: AccountId, settings: &'a Settings, all: &[ChatInfo]) -> Self {
        let answered = all.iter().filter(|info| info.answered && !info.group);
        let written_to = answered.flat_map(|info| &info.members).map(|it| it.account).collect();
        Self { me, settings, written_to }
    }

    /// The names of the user's contacts, and of those whom the user has written to.
    fn names(&self, all: &'a [ChatInfo]) -> impl Iterator<Item = &str> {
        let people = self.settings.people.values();
        let contacts = people
            .filter(|it| matches!(it.standing, ContactStatus::Contact | ContactStatus::Verified));
        let members = all.iter().flat_map(|info| &info.members);
        let written_to = members.filter(|it| self.written_to.contains(&it.account));
        contacts.map(|it| it.name.as_str()).chain(written_to.map(|it| it.name.as_str()))
    }

    /// A block hides no one else's messages, so a group that has any is a request at the least.
    pub(crate) async fn welcome(&self, app: &App, info: &ChatInfo) -> Result<Welcome, Error> {
        let welcome = self.welcome_by_host(info);
        if welcome == Welcome::Blocked && info.group {
            let (index, mut walk) = (app.index().await?, Walk::newest_first(info.chat));
            while let Some(page) = walk.next(&index).await? {
                if page.posts().any(|post| !index.hides(post)) {
                    return Ok(Welcome::Request);
                }
            }
        }
        Ok(welcome)
    }

    pub(crate) fn welcome_by_host(&self, info: &ChatInfo) -> Welcome {
        // Who is the admin says nothing: anyone can hand that post to a contact by leaving.
        let other = || info.members.iter().map(|it| it.account).find(|it| *it != self.me);
        let host = if info.group { info.added_by } else { other() };
        let of_host = |account| match self.settings.standing(&account) {
            _ if account == self.me => Welcome::Chosen,
            ContactStatus::Blocked => Welcome::Blocked,
            ContactStatus::Stranger if !self.written_to.contains(&account) => Welcome::Request,
            _ => Welcome::Known,
        };
        match host.map_or(Welcome::Known, of_host) {
            Welcome::Blocked if !info.group => Welcome::Blocked,
            _ if info.answered || self.settings.accepted.contains_key(&info.chat) => {
                Welcome::Chosen
            }
            welcome => welcome,
        }
    }
}

impl App {
    /// The conversation that `typed` means, among those that the device holds.
    pub(crate) async fn find_chat(&self, typed: &str, purpose: Purpose) -> Result<ChatInfo, Error> {
        match typed.parse() {
            Ok(ChatRef::Title(title)) => {
                self.if_fit(pick(self.groups(&title).await?, &title, purpose)?, purpose).await
            }
            Ok(ChatRef::Name(name)) if purpose == Purpose::Write => {
                self.check_recipient(&name).await?;
                ask_chat!(self.device, ChatCommand::Info(ChatRef::Name(name)) => Info).await
            }
            Ok(chat) => ask_chat!(self.device, ChatCommand::Info(chat) => Info).await,
        }
    }

    /// The group that a title has led to, if it may serve for `purpose`.
    async fn if_fit(&self, group: ChatInfo, purpose: Purpose) -> Result<ChatInfo, Error> {
        if matches!(purpose, Purpose::Write | Purpose::Leave) {
            self.check_not_passed_on(&group).await?;
        }
        Ok(group)
    }

    pub(crate) async fn chat_info(&self, typed: &str) -> Result<ChatInfo, Error> {
        self.find_chat(typed, Purpose::Read).await
    }

    /// Where to send.
    pub(crate) async fn destination(&self, typed: &str) -> Result<ChatRef, Error> {
        self.reach(typed, Purpose::Write).await
    }

    /// Where to send a text. A person's name without its `@` may be a slip, so it does not lead to a
    /// group that someone else has given that name, until the user has taken the group up.
    pub(crate) async fn recipient(&self, typed: &str) -> Result<ChatRef, Error> {
        let chat = self.destination(typed).await?;
        let (Ok(ChatRef::Title(title)), ChatRef::Id(id)) = (typed.parse(), &chat) else {
            return Ok(chat);
        };
        let (settings, all, me) =
            (self.settings().await?, self.chat_infos().await?, self.me().await?);
        let (known_people, folded) = (KnownPeople::new(me.account, &settings, &all), fold(&title));
        let is_chosen =
            |it: &ChatInfo| it.chat == *id && known_people.welcome_by_host(it) == Welcome::Chosen;
        if let Some(chosen) = all.iter().find(|it| is_chosen(it))
            && (chosen.former_titles.is_empty() || self.has_named(chosen).await?)
        {
            return Ok(chat);
        }
        match known_people.names(&all).chain([me.name.as_str()]).find(|name| fold(name) == folded) {
            Some(name) => Err(also_a_person(&title, name, *id)),
            None => Ok(chat),
        }
    }

    /// As [`App::find_chat`], but a group that this device has not heard of is looked for first.
    pub(crate) async fn reach(&self, typed: &str, purpose: Purpose) -> Result<ChatRef, Error> {
        let Ok(chat) = typed.parse();
        match &chat {
            ChatRef::Name(name) => return self.check_recipient(name).await.map(|()| chat),
            ChatRef::Account(_) => return Ok(chat),
            ChatRef::Title(title) => return self.reach_title(title, purpose).await.map(Into::into),
            ChatRef::Id(_) => {
                if !matches!(self.chat_info(typed).await, Err(Error::NotFound(_))) {
                    return Ok(chat);
                }
                let open = || self.device.call(Ask::Chat(ChatCommand::Open(chat.clone())));
                tokio::select! {
                    synced = self.device.call(Ask::Sync) => {
                        // A sync that is complete has still passed over a muted group.
                        if synced.is_ok() && self.chat_info(typed).await.is_err() {
                            _ = open().await;
                        }
                        despite_held(synced)?;
                    }
                    Ok(_) = open() => {}
                }
            }
        }
        Ok(self.find_chat(typed, purpose).await?.chat.into())
    }

    /// The group that has this title now, by the word of its own shard.
    pub(crate) async fn reach_title(&self, title: &str, purpose: Purpose) -> Result<ChatId, Error> {
        let deadline = self.deadline();
        let search = self.device.call(Ask::Chat(ChatCommand::FindGroups)).await?;
        let has_all = !matches!(search, Reply::Chat(ChatReply::SomeGroups));
        self.read_known_settings().await?;
        self.until(deadline).check_namesakes(title).await?;
        self.read_namesakes(title, deadline).await?;
        let mut accepted = self.groups(title).await?;
        accepted.retain(|(welcome, _)| *welcome >= Welcome::Known);
        if !pick(accepted, title, purpose).is_ok_and(|info| !info.left) {
            despite_held(self.until(deadline).device.call(Ask::Sync).await)?;
            self.read_namesakes(title, deadline).await?;
        }
        let mut confirmed = None;
        loop {
            let found = pick(self.groups(title).await?, title, purpose)?;
            let chat = self.if_fit(found, purpose).await?.chat;
            if confirmed.replace(chat) == Some(chat) {
                if matches!(purpose, Purpose::Write | Purpose::Leave) {
                    self.pin_title(title, chat, has_all).await?;
                }
                return Ok(chat);
            }
            self.until(deadline).device.call(Ask::Chat(ChatCommand::ConfirmTitle(chat))).await?;
        }
    }

    /// The request that `typed` means. A stranger can name a group after someone who has just written.
    pub(crate) async fn find_request(&self, typed: &str) -> Result<ChatInfo, Error> {
        let info = self.find_chat(typed, Purpose::Accept).await?;
        let Ok(ChatRef::Title(title)) = typed.parse() else { return Ok(info) };
        let all = self.chat_infos().await?;
        let people = all.iter().filter(|it| !it.group).flat_map(|it| &it.members);
        match people.map(|it| &it.name).find(|name| fold(name) == fold(&title)) {
            Some(name) => Err(also_a_person(&title, name, info.chat)),
            None => Ok(info),
        }
    }

    /// Reads the settings that the device knows it lacks.
    async fn read_known_settings(&self) -> Result<(), Error> {
        let me = self.me().await?.account;
        let backlogs = ask_chat!(self.device, ChatCommand::Backlogs => Backlogs).await?;
        if backlogs.iter().any(|(chat, _)| *chat == ChatId::direct(&me, &me)) {
            self.read_settings().await?;
        }
        Ok(())
    }

    /// If several groups have this `title`, waits for whatever shows how welcome each is: its own
    /// messages, those with whoever added this account, and the settings.
    async fn read_namesakes(&self, title: &str, deadline: Instant) -> Result<(), Error> {
        let (me, folded) = (self.me().await?.account, fold(title));
        let mut namesakes = self.chat_infos().await?;
        namesakes.retain(|info| info.group && fold(&info.title) == folded);
        if namesakes.len() < 2 {
            return Ok(());
        }
        let hosts = namesakes.iter().filter_map(|info| info.added_by).chain([me]);
        let direct = hosts.map(|host| ChatId::direct(&me, &host));
        let needed: BTreeSet<_> = direct.chain(namesakes.iter().map(|info| info.chat)).collect();
        loop {
            let backlogs = ask_chat!(self.device, ChatCommand::Backlogs => Backlogs).await?;
            if !backlogs.iter().any(|(chat, _)| needed.contains(chat)) {
                return Ok(());
            }
            if self.device.now() >= deadline {
                return Err(unread_namesakes(title, namesakes.iter().map(|it| it.chat).collect()));
            }
            sleep(BACKLOG_POLL).await;
        }
    }

    /// As [`App::check_names`], for a name that may not have been used before.
    async fn check_recipient(&self, name: &str) -> Result<(), Error> {
        self.prepare_name(name).await?;
        self.check_names(&[name.to_owned()]).await
    }

    /// Looks a name up, and then reads the settings, unless that has been done on this device. So
    /// only a name's first use depends on their shard. Later ones go by those that the device has.
    pub(crate) async fn prepare_name(&self, typed: &str) -> Result<(), Error> {
        let (name, deadline) = (plain(typed), self.deadline());
        if name == self.me().await?.name {
            return Ok(());
        }
        let hash = Hash::of("lanternpost used name", &[name.as_bytes()]);
        let (mut row, is_used) =
            Row::read::<bool>(&self.device, &[&b"named/"[..], &hash.0].concat()).await?;
        if !is_used {
            self.device.call(Ask::Chat(ChatCommand::Info(ChatRef::Name(name)))).await?;
            self.await_settings(deadline).await?;
            row.replace(&self.device, &true, Vec::new()).await?;
        }
        Ok(())
    }

    /// Refuses a name that leads this device to another account than the user has saved under it.
    pub(crate) async fn check_names(&self, names: &[String]) -> Result<(), Error> {
        let (settings, me) = (self.settings().await?, self.me().await?);
        for name in names.iter().map(|name| plain(name)).filter(|name| *name != me.name) {
            for saved in settings.named(&name) {
                let info = ChatCommand::Info(ChatRef::Name(name.clone()));
                let found = ask_chat!(self.device, info => Info).await?.chat;
                if found != ChatId::direct(&me.account, &saved) {
                    return Err(not_the_saved_one(&name));
                }
            }
        }
        Ok(())
    }

    /// The groups of this `title` that the user can see.
    async fn groups(&self, title: &str) -> Result<Vec<(Welcome, ChatInfo)>, Error> {
        let (settings, all) = (self.settings().await?, self.chat_infos().await?);
        let known_people = KnownPeople::new(self.me().await?.account, &settings, &all);
        let (mut groups, folded) = (Vec::new(), fold(title));
        for info in all.into_iter().filter(|info| info.group && fold(&info.title) == folded) {
            let welcome = known_people.welcome(self, &info).await?;
            groups.extend((welcome > Welcome::Blocked).then_some((welcome, info)));
        }
        Ok(groups)
    }
}

/// An account's name as the cluster has it.
pub(crate) fn plain(typed: &str) -> String {
    typed.trim().trim_start_matches('@').to_ascii_lowercase()
}

fn also_a_person(title: &str, name: &str, id: ChatId) -> Error {
    Error::Invalid(format!(
        "{title:?} is both a person and a group that you have not accepted under that name; write @{name} for the person, or use the group's id: {id}"
    ))
}

pub(crate) fn not_the_saved_one(name: &str) -> Error {
    Error::Refused(format!(
        "the cluster gives a different account for @{name} than the one you saved; do not trust it. If what you saved is wrong, `unblock` and `contact remove` drop it"
    ))
}

/// A group that the user has left keeps its name against any that is less welcome.
fn pick(
    mut groups: Vec<(Welcome, ChatInfo)>,
    title: &str,
    purpose: Purpose,
) -> Result<ChatInfo, Error> {
    let rank = |(welcome, info): &(Welcome, ChatInfo)| match purpose {
        Purpose::Accept => (!info.left && *welcome < Welcome::Chosen, *welcome, !info.left),
        Purpose::Read | Purpose::Write | Purpose::Leave => (false, *welcome, !info.left),
    };
    let best = groups.iter().map(rank).max();
    let is_rival = |(welcome, info): &(Welcome, ChatInfo)| {
        let best_is_open = best.is_some_and(|(.., open)| open);
        best_is_open && !info.left && (purpose == Purpose::Accept || *welcome >= Welcome::Known)
    };
    groups.retain(|group| Some(rank(group)) == best || is_rival(group));
    let ids = || groups.iter().map(|(_, it)| it.chat.to_string()).collect::<Vec<_>>().join(", ");
    match &groups[..] {
        [] => {
            Err(Error::NotFound(format!("no group is named {title:?}; write @name for a person")))
        }
        [(Welcome::Request, info)] if purpose == Purpose::Write && !info.left => {
            Err(Error::NotFound(format!(
                "the only group named {title:?} is a stranger's request; see who is in it with `requests`, then accept it or use its id: {}",
                ids()
            )))
        }
        [(_, info)] => Ok(info.clone()),
        _ => Err(Error::Invalid(format!(
            "several groups are named {title:?}; use one of their ids: {}",
            ids()
        ))),
    }
}

pub(crate) fn unread_namesakes(title: &str, chats: Vec<ChatId>) -> Error {
    let ids = Vec::from_iter(chats.iter().map(ChatId::to_string)).join(", ");
    Error::Unavailable(format!(
        "several groups are named {title:?}, and this device has not read them all yet; try again, or use one of their ids: {ids}"
    ))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

    use lanternpost_client::{Message, MessageId, OwnChatRead};
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::device::Device;
    use crate::note::{Note, Setting, Title};

    fn in_group(seq: u64) -> Message {
        Message {
            id: MessageId(u128::from(seq).to_be_bytes()),
            chat: ChatId([7; 16]),
            seq,
            account: AccountId([3; 32]),
            from: "cyd".into(),
            device: Default::default(),
            n: seq,
            at_ms: 0,
            content: "old".into(),
            position: 0,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        }
    }

    fn book(id: u8, answered: bool) -> ChatInfo {
        ChatInfo {
            seniors: Vec::new(),
            former_titles: Vec::new(),
            chat: ChatId([id; 16]),
            title: "book".into(),
            group: true,
            creator: None,
            added_by: Some(AccountId([id; 32])),
            has_quit: false,
            was_demoted: false,
            members: Vec::new(),
            left: false,
            answered,
            last_seq: 0,
            last_at_ms: 0,
        }
    }

    #[tokio::test]
    async fn a_muted_group_is_found_by_its_id_although_the_sync_ends_first() {
        let (chat, folder) = (ChatId([7; 16]), Path::new("unused"));
        let (missed, is_open) = (CancellationToken::new(), Arc::new(AtomicBool::new(false)));
        let has_synced = Arc::new(AtomicBool::new(false));
        let device = Device::answered_by(move |command| {
            let (missed, is_open, has_synced) =
                (missed.clone(), is_open.clone(), has_synced.clone());
            async move {
                Ok(Reply::Chat(match command {
                    Ask::Sync => {
                        has_synced.store(true, Ordering::Relaxed);
                        return Ok(Reply::Done);
                    }
                    // The group comes only once it has been looked for in vain after the sync.
                    Ask::Chat(ChatCommand::Open(_)) => {
                        missed.cancelled().await;
                        is_open.store(true, Ordering::Relaxed);
                        ChatReply::Chat(chat)
                    }
                    _ if is_open.load(Ordering::Relaxed) => ChatReply::Info(book(7, false)),
                    _ => {
                        if has_synced.load(Ordering::Relaxed) {
                            missed.cancel();
                        }
                        return Err(Error::NotFound("chat".into()));
                    }
                }))
            }
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        assert_eq!(app.destination(&chat.to_string()).await, Ok(chat.into()));
    }

    #[tokio::test]
    async fn a_name_is_checked_without_the_backlog_of_another_conversation() {
        const BACKLOG: u64 = 4_000;
        let read = Arc::new(AtomicU64::new(0));
        let count = read.clone();
        let app = crate::model::app(Path::new("unused"), move |command| {
            let Ask::Chat(command) = command else { return Ok(Reply::Done) };
            Ok(Reply::Chat(match command {
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::Info(_) => ChatReply::Info(book(2, true)),
                ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
                ChatCommand::ReadOwnChat { .. } => {
                    let (is_current, early) = (true, Vec::new());
                    ChatReply::OwnChat(OwnChatRead { is_current, is_held: false, early, inbox: 0 })
                }
                ChatCommand::Recorded { only: Some(_), .. } => {
                    ChatReply::Recorded(vec![(BACKLOG, in_group(BACKLOG))])
                }
                ChatCommand::Recorded { after, limit, .. } => {
                    let seqs = after + 1..=BACKLOG.min(after + limit as u64);
                    count.fetch_max(*seqs.end(), Ordering::Relaxed);
                    ChatReply::Recorded(seqs.map(|seq| (seq, in_group(seq))).collect())
                }
                _ => return Err(Error::Unreachable),
            }))
        });
        app.destination("@bob").await.unwrap();
        assert!(read.load(Ordering::Relaxed) < BACKLOG, "it went through a group's whole backlog");
    }

    #[tokio::test]
    async fn a_title_that_a_newer_group_shares_sends_nothing_while_that_ones_shard_is_down() {
        let (me, newer) = (AccountId([1; 32]), ChatId([3; 16]));
        let setting = Setting::Namesake { title: Title::of("Book"), chat: newer };
        let content = Note::Set { replaces: Default::default(), setting }.into();
        let told = Message { chat: ChatId::direct(&me, &me), account: me, content, ..in_group(1) };
        let app = crate::model::app(Path::new("unused"), move |command| {
            let Ask::Chat(command) = command else { return Err(Error::NotCurrent) };
            Ok(Reply::Chat(match command {
                ChatCommand::FindGroups => ChatReply::Done,
                ChatCommand::Namesakes(_) => ChatReply::Namesakes(Vec::new()),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(vec![(1, told.clone())]),
                ChatCommand::List => ChatReply::Chats(vec![book(2, true)]),
                ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        assert_eq!(app.destination("book").await, Err(unread_namesakes("book", vec![newer])));
    }

    #[tokio::test]
    async fn a_namesake_that_only_a_program_on_the_library_has_told_of_counts_too() {
        let newer = ChatId([3; 16]);
        let app = crate::model::app(Path::new("unused"), move |command| {
            let Ask::Chat(command) = command else { return Err(Error::NotCurrent) };
            Ok(Reply::Chat(match command {
                ChatCommand::FindGroups => ChatReply::Done,
                ChatCommand::Namesakes(ChatId([2, ..])) => ChatReply::Namesakes(vec![newer]),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                ChatCommand::List => ChatReply::Chats(vec![book(2, true)]),
                ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        assert_eq!(app.destination("book").await, Err(unread_namesakes("book", vec![newer])));
    }

    #[tokio::test]
    async fn a_name_is_not_given_to_one_group_while_another_of_that_name_is_unread() {
        // The account has written in both, and the second is read a little at each look.
        let unread = AtomicU64::new(3);
        let app = crate::model::app(Path::new("unused"), move |command| {
            let left = unread.load(Ordering::Relaxed);
            let Ask::Chat(command) = command else { return Ok(Reply::Done) };
            Ok(Reply::Chat(match command {
                ChatCommand::FindGroups => ChatReply::Done,
                ChatCommand::Namesakes(_) => ChatReply::Namesakes(Vec::new()),
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                ChatCommand::List => ChatReply::Chats(vec![book(2, true), book(3, left == 0)]),
                ChatCommand::Backlogs => {
                    unread.store(left.saturating_sub(1), Ordering::Relaxed);
                    ChatReply::Backlogs(Vec::from_iter(
                        (left > 0).then_some((ChatId([3; 16]), left)),
                    ))
                }
                _ => return Err(Error::Unreachable),
            }))
        });
        let found = app.destination("book").await;
        assert!(matches!(&found, Err(Error::Invalid(why)) if why.contains("several")), "{found:?}");
    }

    #[tokio::test]
    async fn while_a_shard_is_down_a_title_leads_only_where_it_has_led_before() {
        let (is_down, group) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicU64::new(2)));
        let (shard, known) = (is_down.clone(), group.clone());
        let app = crate::model::app(Path::new("unused"), move |command| {
            let Ask::Chat(command) = command else {
                let mut status = crate::model::status(true);
                status.epoch = 3;
                return Ok(Reply::Status(status));
            };
            Ok(Reply::Chat(match command {
                ChatCommand::FindGroups if shard.load(Ordering::Relaxed) => ChatReply::SomeGroups,
                ChatCommand::FindGroups | ChatCommand::ConfirmTitle(_) => ChatReply::Done,
                ChatCommand::Namesakes(_) => ChatReply::Namesakes(Vec::new()),
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                ChatCommand::List => {
                    ChatReply::Chats(vec![book(known.load(Ordering::Relaxed) as u8, true)])
                }
                ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        assert!(matches!(app.destination("book").await, Err(Error::Unavailable(_))));
        for is_down_now in [false, true] {
            is_down.store(is_down_now, Ordering::Relaxed);
            assert_eq!(app.destination("Book").await, Ok(ChatId([2; 16]).into()));
        }
        group.store(3, Ordering::Relaxed);
        assert!(matches!(app.destination("book").await, Err(Error::Unavailable(_))));
    }
}
