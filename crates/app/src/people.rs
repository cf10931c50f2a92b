//! Contacts and blocks.

use lanternpost_client::{
    ChatCommand, ChatId, ChatRef, Command as Ask, Contact, Error, HeldFor, Reply,
};
use lanternpost_identity::AccountId;

use crate::account::bare;
use crate::device::{ask, ask_chat};
use crate::index::{Index, Settings, Source, statements_in};
use crate::names::{Purpose, not_the_saved_one, plain};
use crate::note::{Author, Kept, Note, Setting, Tail};
use crate::{App, ContactCommand, ContactStatus, Line, Out, Outcome, Progress};

const BATCH: usize = 1024;

/// What a command asks of a standing.
#[derive(Clone, Copy)]
enum Wanted {
    Exactly(ContactStatus),
    /// It ends a block, and keeps whatever more there is or was under that.
    AtLeast(ContactStatus),
}

impl App {
    pub(crate) async fn manage_contacts(
        &self,
        command: ContactCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            ContactCommand::Add { name } => {
                self.set_standing(&name, ContactStatus::Contact, out).await
            }
            ContactCommand::Remove { name } => {
                let change = |now| match now {
                    ContactStatus::Blocked => Wanted::Exactly(now),
                    _ => Wanted::Exactly(ContactStatus::Stranger),
                };
                self.forget(&name, change, out).await
            }
            ContactCommand::List => {
                let index = self.current_index(out).await?;
                let mut people: Vec<_> = index.settings().people.clone().into_iter().collect();
                people.retain(|(_, person)| person.standing != ContactStatus::Stranger);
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
        standing: ContactStatus,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (index, is_current) = self.current_settings(out).await?;
        let Contact { name, account, .. } = self.look_up(name, &index).await?;
        let now = index.settings().standing(&account);
        let wanted = match standing {
            ContactStatus::Blocked => Wanted::Exactly(standing),
            _ => Wanted::AtLeast(standing),
        };
        // A block replaces whatever there is, so it alone needs no knowledge of that.
        let now = match is_current {
            true => Some(now),
            false if standing == ContactStatus::Blocked => None,
            false => return Err(self.why_settings_lag().await?),
        };
        let standing = self.restand((account, &name), now, wanted).await?;
        if now == Some(ContactStatus::Blocked) && standing != ContactStatus::Blocked {
            let message = format!("you had blocked @{name}, and this has ended the block");
            out.emit(crate::Event::Warning { message }).await?;
        }
        let line = Line::Person { name, account, standing, safety_number: None };
        out.finish([line.backed_up(self.back_up_settings().await?)]).await
    }

    pub(crate) async fn unblock(&self, name: &str, out: &Out) -> Result<Outcome, Error> {
        self.forget(name, |_| Wanted::AtLeast(ContactStatus::Stranger), out).await
    }

    /// Takes back something that was said of everyone who has this name or is saved under it. That
    /// gives no one anything to read, and it is the way out if a saved name is wrong.
    async fn forget(
        &self,
        name: &str,
        change: impl Fn(ContactStatus) -> Wanted,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (index, true) = self.current_settings(out).await? else {
            let status = ask!(self.device, Ask::LocalStatus, Reply::Status(status) => status).await;
            return Err(match status.ok().and_then(|status| status.barred_by) {
                Some(by) => Error::Barred { by },
                None => self.why_settings_lag().await?,
            });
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
            if standing == ContactStatus::Blocked {
                self.forget_under_block(account, index.settings()).await.map_err(after_acting)?;
            }
            let name = name.clone();
            let line = Line::Person { name, account, standing, safety_number: None };
            out.emit(line.backed_up(self.back_up_settings().await?)).await?;
        }
        Ok(Outcome::Done)
    }

    /// Leaves a stranger under a block that has just been saved again. The setting takes the version
    /// that the block had `before`, so it follows all that the block covered, and never lifts it.
    async fn forget_under_block(&self, account: AccountId, before: &Settings) -> Result<(), Error> {
        let Some(block) = before.people.get(&account) else { return Ok(()) };
        let (name, standing) = (block.name.clone(), ContactStatus::Stranger);
        let setting = Setting::Person { account, name, standing };
        let note = Note::Kept(vec![Kept::Versioned { version: block.version.shared(), setting }]);
        let at_ms = lanternpost_platform::unix_time().as_millis() as u64;
        let author = Author { device: self.me().await?.device, at_ms };
        self.tell_self(note.with_tail(&Tail::Authors(vec![Some(author)]))).await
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
            _ if !may_go_on => return Err(self.why_settings_lag().await?),
            now if !verify => now,
            ContactStatus::Blocked => {
                return Err(Error::Invalid("they are blocked; unblock them first".into()));
            }
            now => {
                self.restand((account, &name), Some(now), Wanted::Exactly(ContactStatus::Verified))
                    .await?
            }
        };
        let safety_number = Some(safety_number);
        let line = Line::Person { name, account, standing, safety_number };
        out.finish([line.backed_up(!verify || self.back_up_settings().await?)]).await
    }

    pub(crate) async fn accept(&self, chat: &str, out: &Out) -> Result<Outcome, Error> {
        self.current_index(out).await?;
        // No sync brings a muted group, but its id does.
        if let Ok(ChatRef::Id(_)) = chat.parse() {
            self.reach(chat, Purpose::Accept).await?;
        }
        let info = self.find_request(chat).await?;
        if !info.group {
            return self.set_standing(&info.title, ContactStatus::Contact, out).await;
        }
        self.store(Setting::Accept(info.chat)).await?;
        if let Ok(all) = self.chat_infos().await {
            self.tell_namesakes(&all).await.ok();
        }
        self.tell_stances().await.map_err(after_acting)?;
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
    pub(crate) async fn current_settings(&self, out: &Out) -> Result<(Index, bool), Error> {
        self.current_index(out).await?;
        let is_current = self.read_settings().await?.is_current;
        Ok((self.index().await?, is_current))
    }

    /// The error for a command that needs current settings, and has none.
    pub(crate) async fn why_settings_lag(&self) -> Result<Error, Error> {
        let me = self.me().await?.account;
        let stop = (ChatId::direct(&me, &me), HeldFor::Update);
        Ok(match self.held().await?.into_iter().any(|it| (it.chat, it.waits_for) == stop) {
            true => Error::Unavailable(
                "your contacts and blocks can't be changed here, since a newer version wrote to your chat with yourself; update Lanternpost".into(),
            ),
            false => Error::NotCurrent,
        })
    }

    /// Gives an account a standing. Returns the one that it ends with, since the end of a block brings
    /// back what was under it. It is saved even if the account has it `now`: a restore may have lost
    /// an earlier setting, which another device will give back.
    async fn restand(
        &self,
        (account, name): (AccountId, &str),
        now: Option<ContactStatus>,
        wanted: Wanted,
    ) -> Result<ContactStatus, Error> {
        let (Wanted::Exactly(asked) | Wanted::AtLeast(asked)) = wanted;
        let (mut standing, mut tail) = (asked, None);
        if account == self.me().await?.account {
            let is_so = now == Some(standing);
            return is_so.then_some(standing).ok_or(Error::Invalid("that is your own name".into()));
        }
        if let (Wanted::AtLeast(_), Some(now)) = (wanted, now)
            && ![asked, ContactStatus::Stranger].contains(&now)
        {
            let (under, author) = self.standing_under_block(account).await?;
            let kept = if now == ContactStatus::Blocked { under } else { now };
            if kept != asked
                && (asked == ContactStatus::Stranger || kept == ContactStatus::Verified)
            {
                standing = kept;
                tail = Some(Tail::Repeated { asked, author: author.filter(|_| kept == under) });
            }
        }
        let setting = Setting::Person { account, name: name.to_owned(), standing };
        match tail {
            Some(tail) => self.tell_self(self.versioned(setting).await?.with_tail(&tail)).await?,
            None => self.store(setting).await?,
        }
        let (saved, told) = (lanternpost_platform::Instant::now(), self.tell_stances().await);
        if standing == ContactStatus::Blocked || now == Some(ContactStatus::Blocked) {
            self.outlast_leases(saved).await;
        }
        match told {
            // The devices hide what is blocked, and a later sync tells the cluster.
            Err(Error::Held) if standing == ContactStatus::Blocked => Ok(standing),
            told => told.map(|()| standing).map_err(after_acting),
        }
    }

    /// The standing that the account would have if it had never been blocked, and who gave it that.
    async fn standing_under_block(
        &self,
        account: AccountId,
    ) -> Result<(ContactStatus, Option<Author>), Error> {
        let mut latest = None;
        let (me, mut settings, mut after) = (self.me().await?.account, Settings::default(), 0);
        // Settings that wait for their turn count too, and are not in history yet.
        let mut messages = self.read_settings().await?.early;
        let thefts = self.settings().await?.thefts.clone();
        loop {
            for said in messages.iter().filter(|it| it.account == me).flat_map(statements_in) {
                let is_block = matches!(
                    said.setting,
                    Setting::Person { standing: ContactStatus::Blocked, .. }
                );
                if !is_block && !thefts.void(&said) {
                    if matches!(said.setting, Setting::Person { account: it, .. } if it == account)
                    {
                        let is_original = said.source == Source::Original;
                        latest = latest.max(Some((said.version, is_original, said.author())));
                    }
                    settings.apply((said.version, 0), said.setting);
                }
            }
            let read = ChatCommand::History { chat: me.into(), after, limit: BATCH };
            messages = ask_chat!(self.device, read => Messages).await?;
            let Some(last) = messages.last() else {
                return Ok((settings.standing(&account), latest.and_then(|it| it.2)));
            };
            after = last.seq;
        }
    }
}

/// `Unreachable` and `Unavailable` say that nothing was changed, which is untrue once a command has made its change.
pub(crate) fn after_acting(error: Error) -> Error {
    match error {
        Error::Unreachable | Error::Unavailable(_) | Error::Quarantined => Error::Unconfirmed,
        error => error,
    }
}
