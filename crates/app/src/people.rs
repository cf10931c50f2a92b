//! Contacts, blocks and read marks.

use lanternpost_client::{ChatCommand, Command as Ask, Contact, Error, Message, Reply};
use lanternpost_identity::AccountId;

use crate::account::bare;
use crate::device::{ask, ask_chat};
use crate::index::{Index, Settings};
use crate::names::{Purpose, not_the_saved_one, plain};
use crate::note::{Kept, Note, Setting, place};
use crate::{App, ContactCommand, Line, Out, Outcome, Progress, SendStatus, Standing};

const BATCH: usize = 1024;

impl App {
    pub(crate) async fn manage_contacts(
        &self,
        command: ContactCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            ContactCommand::Add { name } => self.set_standing(&name, Standing::Contact, out).await,
            ContactCommand::Remove { name } => {
                let change = |now| if now == Standing::Blocked { now } else { Standing::Stranger };
                self.forget(&name, change, out).await
            }
            ContactCommand::List => {
                let index = self.current_index(out).await?;
                let mut people: Vec<_> = index.settings().people.clone().into_iter().collect();
                people.retain(|(_, person)| person.standing != Standing::Stranger);
                people.sort_by(|(_, a), (_, b)| a.name.cmp(&b.name));
                let lines = people.into_iter().map(|(account, it)| Line::Person {
                    name: it.name,
                    account,
                    standing: it.standing,
                    safety_number: None,
                });
                out.finish(lines).await
            }
        }
    }

    pub(crate) async fn set_standing(
        &self,
        name: &str,
        standing: Standing,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (index, is_current) = self.current_settings(out).await?;
        let Contact { name, account, .. } = self.look_up(name, &index).await?;
        let now = index.settings().standing(&account);
        let wanted = match (now, standing) {
            (Standing::Verified, Standing::Contact) => now,
            _ => standing,
        };
        // A block replaces whatever there is, so it alone needs no knowledge of that.
        let now = match is_current {
            true => Some(now),
            false if standing == Standing::Blocked => None,
            false => return Err(Error::NotCurrent),
        };
        let standing = self.restand((account, &name), now, wanted).await?;
        let line = Line::Person { name, account, standing, safety_number: None };
        out.finish([line.backed_up(self.back_up_settings().await?)]).await
    }

    pub(crate) async fn unblock(&self, name: &str, out: &Out) -> Result<Outcome, Error> {
        let change = |now| if now == Standing::Blocked { Standing::Stranger } else { now };
        self.forget(name, change, out).await
    }

    /// Takes back something that was said of everyone who has this name or is saved under it. That
    /// gives no one anything to read, and it is the way out if a saved name is wrong.
    async fn forget(
        &self,
        name: &str,
        change: impl Fn(Standing) -> Standing,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (index, true) = self.current_settings(out).await? else {
            let status = ask!(self.device, Ask::LocalStatus, Reply::Status(status) => status).await;
            let by = status.ok().and_then(|status| status.barred_by);
            return Err(by.map_or(Error::NotCurrent, |by| Error::Barred { by }));
        };
        let name = plain(name);
        let mut accounts: Vec<_> = index.settings().named(&name).collect();
        match self.contact(&name).await {
            Ok(found) if !accounts.contains(&found.account) => accounts.push(found.account),
            Err(error) if accounts.is_empty() => return Err(error),
            _ => {}
        }
        for account in accounts {
            let now = index.settings().standing(&account);
            let standing = self.restand((account, &name), Some(now), change(now)).await?;
            if standing == Standing::Blocked {
                self.forget_under_block(account, index.settings()).await.map_err(after_acting)?;
            }
            let name = name.clone();
            let line = Line::Person { name, account, standing, safety_number: None };
            out.emit(line.backed_up(self.back_up_settings().await?)).await?;
        }
        Ok(Outcome::Done)
    }

    /// Leaves a stranger under a block that has just been saved again. The setting takes the place
    /// that the block had `before`, so it follows all that the block covered, and never lifts it.
    async fn forget_under_block(&self, account: AccountId, before: &Settings) -> Result<(), Error> {
        let Some(block) = before.people.get(&account) else { return Ok(()) };
        let (name, standing) = (block.name.clone(), Standing::Stranger);
        let setting = Setting::Person { account, name, standing };
        self.note_to_self(Note::Kept(vec![Kept::Setting { seq: place(block.seq), setting }])).await
    }

    pub(crate) async fn safety(
        &self,
        name: &str,
        verify: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (index, may_go_on) = match verify {
            true => self.current_settings(out).await?,
            false => (self.current_index(out).await?, true),
        };
        let Contact { name, account, safety_number, .. } = self.look_up(name, &index).await?;
        let standing = match index.settings().standing(&account) {
            _ if !may_go_on => return Err(Error::NotCurrent),
            now if !verify => now,
            Standing::Blocked => {
                return Err(Error::Invalid("they are blocked; unblock them first".into()));
            }
            now => self.restand((account, &name), Some(now), Standing::Verified).await?,
        };
        let safety_number = Some(safety_number);
        let line = Line::Person { name, account, standing, safety_number };
        out.finish([line.backed_up(!verify || self.back_up_settings().await?)]).await
    }

    pub(crate) async fn accept(&self, chat: &str, out: &Out) -> Result<Outcome, Error> {
        self.current_index(out).await?;
        let info = self.find_chat(chat, Purpose::Accept).await?;
        if !info.group {
            return self.set_standing(&info.title, Standing::Contact, out).await;
        }
        self.store(Setting::Accept(info.chat)).await?;
        self.tell_stances().await.map_err(after_acting)?;
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    pub(crate) async fn mark_read(
        &self,
        chat: &str,
        seq: Option<u64>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        // No sync first: that would mark messages which no one has seen.
        let (index, info) = (self.index().await?, self.chat_info(chat).await?);
        let mut seq = info.last_seq.min(seq.unwrap_or(u64::MAX));
        // A mark covers every lower place, so it stops short of a message that is yet to be shown.
        let awaited = ask_chat!(self.device, ChatCommand::FirstAwaited(info.chat) => Place).await?;
        if let Some(first) = awaited {
            seq = place(seq).min(first.saturating_sub(1));
        }
        if !index.settings().has_read(&info, (seq, u64::MAX)) {
            self.store(Setting::Read { chat: info.chat, seq }).await?;
        }
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    /// Looks a name up, and checks it against what the account's other devices know by that name.
    pub(crate) async fn look_up(&self, name: &str, index: &Index) -> Result<Contact, Error> {
        let (found, me) = (self.contact(name).await?, self.me().await?.account);
        if found.account != me && index.settings().named(&found.name).any(|it| it != found.account)
        {
            return Err(not_the_saved_one(&found.name));
        }
        Ok(found)
    }

    async fn contact(&self, name: &str) -> Result<Contact, Error> {
        ask!(self.device, Ask::Contact { name: bare(name) }, Reply::Contact(found) => found).await
    }

    /// The index, and whether the cluster has just confirmed that it has every setting.
    async fn current_settings(&self, out: &Out) -> Result<(Index, bool), Error> {
        self.current_index(out).await?;
        let is_current = self.read_settings().await?.is_current;
        Ok((self.index().await?, is_current))
    }

    /// Gives an account a standing. Returns the one that it ends with, since the end of a block brings
    /// back what was under it. It is saved even if the account has it `now`: a restore may have lost
    /// an earlier setting, which another device will give back.
    async fn restand(
        &self,
        (account, name): (AccountId, &str),
        now: Option<Standing>,
        mut standing: Standing,
    ) -> Result<Standing, Error> {
        if account == self.me().await?.account {
            let is_so = now == Some(standing);
            return is_so.then_some(standing).ok_or(Error::Invalid("that is your own name".into()));
        }
        if now == Some(Standing::Blocked) && standing != Standing::Blocked {
            let before = self.standing_under_block(account).await?;
            if standing == Standing::Stranger || before == Standing::Verified {
                standing = before;
            }
        }
        self.store(Setting::Person { account, name: name.to_owned(), standing }).await?;
        match self.tell_stances().await {
            // The devices hide what is blocked, and a later sync tells the cluster.
            Err(Error::Held) if standing == Standing::Blocked => Ok(standing),
            told => told.map(|()| standing).map_err(after_acting),
        }
    }

    /// The standing that the account would have if it had never been blocked.
    async fn standing_under_block(&self, account: AccountId) -> Result<Standing, Error> {
        let (me, mut settings, mut after) = (self.me().await?.account, Settings::default(), 0);
        // Settings that wait for their turn count too, and are not in history yet.
        let mut messages = self.read_settings().await?.early;
        loop {
            for (seq, setting) in
                messages.iter().filter(|it| it.account == me).flat_map(settings_in)
            {
                if !matches!(setting, Setting::Person { standing: Standing::Blocked, .. }) {
                    settings.apply((seq, 0), setting);
                }
            }
            let read = ChatCommand::History { chat: me.into(), after, limit: BATCH };
            messages = ask_chat!(self.device, read => Messages).await?;
            let Some(last) = messages.last() else { return Ok(settings.standing(&account)) };
            after = last.seq;
        }
    }

    pub(crate) async fn store(&self, setting: Setting) -> Result<(), Error> {
        self.note_to_self(Note::Setting(setting)).await
    }

    pub(crate) async fn note_to_self(&self, note: Note) -> Result<(), Error> {
        let own = self.me().await?.account.into();
        let sent = self.submit(own, note.into()).await?;
        match sent.status {
            SendStatus::Saved => Ok(()),
            SendStatus::Refused => Err(Error::Refused(sent.reason.unwrap_or_default())),
            SendStatus::Unconfirmed => Err(Error::Unconfirmed),
        }
    }
}

/// The settings that one of the account's own messages makes or gives back, each with its place.
pub(crate) fn settings_in(message: &Message) -> Vec<(u64, Setting)> {
    let given_back = |kept| match kept {
        Kept::Setting { seq, setting } => Some((seq.min(place(message.seq)), setting)),
        Kept::Share { .. } | Kept::Entrusted { .. } => None,
    };
    match Note::parse(&message.content) {
        Some(Note::Setting(setting)) => vec![(message.seq, setting)],
        Some(Note::Kept(all)) => all.into_iter().filter_map(given_back).collect(),
        _ => Vec::new(),
    }
}

/// `Unreachable` says that nothing was changed, which is untrue once a command has made its change.
pub(crate) fn after_acting(error: Error) -> Error {
    if error == Error::Unreachable { Error::Unconfirmed } else { error }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, Mutex};

    use lanternpost_client::{ChatId, ChatInfo, ChatReply};

    use super::*;

    /// The place that `read` marks in a chat whose last message is at 9.
    async fn marked(awaited: Option<u64>) -> Option<u64> {
        let marked = Arc::new(Mutex::new(None));
        let kept = marked.clone();
        let app = crate::model::app(Path::new("unused"), move |command| {
            let Ask::Chat(command) = command else { return Err(Error::Unreachable) };
            Ok(Reply::Chat(match command {
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                ChatCommand::FirstAwaited(_) => ChatReply::Place(awaited),
                ChatCommand::Info(_) => ChatReply::Info(ChatInfo {
                    chat: ChatId([7; 16]),
                    title: "@bob".into(),
                    group: false,
                    creator: None,
                    added_by: None,
                    has_quit: false,
                    members: Vec::new(),
                    left: false,
                    answered: false,
                    last_seq: 9,
                    last_at_ms: 0,
                }),
                ChatCommand::SendNew { content, .. } => {
                    if let Some(Note::Setting(Setting::Read { seq, .. })) = Note::parse(&content) {
                        *kept.lock().unwrap() = Some(seq);
                    }
                    return Err(Error::Unreachable);
                }
                _ => return Err(Error::Unreachable),
            }))
        });
        app.mark_read("@bob", None, &Out::channel().0).await.ok();
        *marked.lock().unwrap()
    }

    #[tokio::test]
    async fn a_read_mark_stops_short_of_a_message_that_waits() {
        for (awaited, place) in [(None, 9), (Some(12), 9), (Some(8), 7)] {
            assert_eq!(marked(awaited).await, Some(place));
        }
    }
}
