//! Leaving a recovery share with a friend, and keeping one for someone.
//!
//! A share travels with the public name of its recovery key. The owner's journal says which key is
//! in force, so both sides can tell when the share has been replaced.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatCommand, ChatId, ChatRef, Command as Ask, Contact, Error, Reply};
use lanternpost_crypto::{RecoverySecret, ShareError};
use lanternpost_identity::AccountId;

use crate::account::bare;
use crate::device::{ask, ask_chat};
use crate::held::despite_held;
use crate::index::statements_in;
use crate::index::{HeldShare, Index};
use crate::note::{Note, Origin, Setting};
use crate::{App, ContactStatus, Entrusted, Event, Line, Out, Outcome, ShareState, invalid};

/// How many messages are read at once.
const BATCH: usize = 512;

impl App {
    pub(crate) async fn entrust(
        &self,
        name: &str,
        share: String,
        out: &Out,
    ) -> Result<Outcome, Error> {
        if let Ok(_) | Err(ShareError::NotEnough { have: 2.., .. }) =
            RecoverySecret::from_shares(&share)
        {
            return Err(invalid(
                "give just one share, and one that cannot recover the account by itself",
            ));
        }
        let number = RecoverySecret::header_of(&share).map_err(invalid)?.number;
        // Another device may have given this friend a share.
        self.read_own_chat(out).await?;
        let index = self.index().await?;
        let (keeper, me) = (self.look_up(name, &index).await?, self.own_contact(&index).await?);
        if keeper.account == me.account {
            return Err(invalid(
                "any of your devices could read that share; give it to someone else",
            ));
        }
        let check = Ask::CheckShare(share.clone());
        if !ask!(self.device, check, Reply::ShareChecked(checked) => checked).await? {
            let message = "this account's shares are too old to be checked one at a time; be sure that this is one of its newest".into();
            out.emit(Event::Warning { message }).await?;
        }
        let origin = Origin { key: me.recovery_key.ok_or(Error::NotCurrent)?, number };
        let earlier = index.shares().given.get(&keeper.account).map(|given| given.origin);
        let name = keeper.name;
        match earlier.filter(|it| *it != Some(origin)).map(|earlier| state(earlier, &me)) {
            Some(ShareState::InForce) => {
                return Err(Error::Refused(format!(
                    "@{name} already keeps one of your shares, and a second could give them the account; choose someone else"
                )));
            }
            Some(ShareState::Unknown) => {
                let message = format!(
                    "@{name} was given a share before; if you have not replaced your shares since, they now have two"
                );
                out.emit(Event::Warning { message }).await?;
            }
            _ => {}
        }
        let plaintext = share.split_whitespace().collect::<Vec<_>>().join(" ").into();
        let seal = Ask::SealFor { name, plaintext };
        let sealed = ask!(self.device, seal, Reply::Bytes(sealed) => sealed).await?;
        self.claim(keeper.account, origin, out).await?;
        let note = Note::Entrusted { keeper: keeper.account, sealed, origin };
        self.send_note(ChatRef::Account(keeper.account), note, out).await
    }

    async fn read_own_chat(&self, out: &Out) -> Result<(), Error> {
        despite_held(self.catch_up(out).await)?;
        let account = self.me().await?.account;
        let own = ChatId::direct(&account, &account);
        if self.held().await?.iter().any(|held| held.chat == own) {
            Err(Error::Held)
        } else {
            Ok(())
        }
    }

    /// Another command may be giving `keeper` a share just now. The first to say so in the own chat wins.
    async fn claim(&self, keeper: AccountId, origin: Origin, out: &Out) -> Result<(), Error> {
        self.store(Setting::Entrusting { keeper, origin }).await?;
        self.read_own_chat(out).await?;
        let (me, mut after) = (self.me().await?.account, 0);
        loop {
            let read = ChatCommand::History { chat: me.into(), after, limit: BATCH };
            let messages = ask_chat!(self.device, read => Messages).await?;
            after = messages.last().ok_or(Error::NotCurrent)?.seq;
            let first =
                messages.iter().flat_map(statements_in).find_map(|said| match said.setting {
                    Setting::Entrusting { keeper: to, origin: it }
                        if (to, it.key) == (keeper, origin.key) =>
                    {
                        Some(it.number)
                    }
                    _ => None,
                });
            match first {
                Some(number) if number == origin.number => return Ok(()),
                Some(number) => {
                    return Err(Error::Refused(format!(
                        "they may already have been sent share {number}, and a second could give them the account; give them that one, or choose someone else"
                    )));
                }
                None => {}
            }
        }
    }

    pub(crate) async fn list_entrusted(&self, out: &Out) -> Result<Outcome, Error> {
        let entrusted = self.entrusted(&self.current_index(out).await?).await?;
        out.finish(entrusted.into_iter().map(Line::Entrusted)).await
    }

    /// Follows a replacement of the shares, which stands even if this can't be found out.
    pub(crate) async fn tell_of_dead_shares(&self, out: &Out) -> Result<Outcome, Error> {
        let entrusted = async { self.entrusted(&self.index().await?).await }.await;
        let keepers: Vec<_> = entrusted.iter().flatten().map(|it| format!("@{}", it.to)).collect();
        if !keepers.is_empty() {
            let keepers = keepers.join(", ");
            let message =
                format!("what you entrusted to {keepers} no longer works; entrust new shares");
            out.emit(Event::Warning { message }).await?;
        }
        Ok(Outcome::Done)
    }

    /// A line for each owner, about the latest of their shares that is in the best state.
    pub(crate) async fn list_held(&self, out: &Out) -> Result<Outcome, Error> {
        let (index, synced) = self.index_with_shares(None, out).await?;
        let mut by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for held in index.held_shares().await? {
            by_owner.entry(held.share.from.clone()).or_default().push(held);
        }
        for (from, all) in by_owner {
            let owner = self.look_up(&from, &index).await.ok().filter(|_| synced == Outcome::Done);
            let states = all.iter().map(|it| (held_state(it.origin, &owner), it.share.at_ms));
            let rank = |(state, _): &(ShareState, u64)| {
                (matches!(state, ShareState::InForce), matches!(state, ShareState::Unknown))
            };
            if let Some((state, at_ms)) = states.max_by_key(rank) {
                out.emit(Line::HeldShare { from, at_ms, state, share: None }).await?;
            }
        }
        Ok(Outcome::Done)
    }

    /// Every share that `name` has entrusted, oldest first. What is no share is left out.
    pub(crate) async fn reveal(&self, name: &str, out: &Out) -> Result<Outcome, Error> {
        let name = bare(name);
        let (index, synced) = self.index_with_shares(Some(&name), out).await?;
        let mut all = index.held_shares().await?;
        all.retain(|held| held.share.from.eq_ignore_ascii_case(&name));
        let missing = format!("you keep no share from @{name}; see `lanternpost shares held`");
        let mut failure =
            if synced == Outcome::Done { Error::NotFound(missing) } else { Error::NotCurrent };
        let mut shown = BTreeSet::new();
        let owner = if all.is_empty() || synced != Outcome::Done {
            None
        } else {
            self.look_up(&name, &index).await.ok()
        };
        for held in all {
            let HeldShare { from, at_ms, sealed, .. } = held.share;
            let share = match ask!(self.device, Ask::Unseal(sealed), Reply::Bytes(it) => it).await {
                Ok(words) => String::from_utf8_lossy(&words).into_owned(),
                Err(unreadable @ Error::Invalid(_)) => {
                    failure = unreadable;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let is_share =
                matches!(RecoverySecret::header_of(&share), Ok(_) | Err(ShareError::NewerVersion));
            if is_share && shown.insert(share.clone()) {
                let state = held_state(held.origin, &owner);
                out.emit(Line::HeldShare { from, at_ms, state, share: Some(share) }).await?;
            }
        }
        if shown.is_empty() { Err(failure) } else { Ok(Outcome::Done) }
    }

    /// The index, with the shares of `only`, or of everyone. A share is a message, and no sync
    /// fetches those of a blocked account. The outcome says whether the index is current.
    async fn index_with_shares(
        &self,
        only: Option<&str>,
        out: &Out,
    ) -> Result<(Index, Outcome), Error> {
        let outcome = self.try_to_catch_up(out).await?;
        let (index, me) = (self.index().await?, self.me().await?.account);
        let mut has_asked = false;
        for (account, person) in &index.settings().people {
            let is_meant = only.is_none_or(|name| person.name.eq_ignore_ascii_case(name));
            if is_meant && person.standing == ContactStatus::Blocked {
                let read = ChatCommand::ReadMuted(ChatId::direct(&me, account));
                has_asked |= ask_chat!(self.device, read => Unread).await?;
            }
        }
        if !has_asked {
            return Ok((index, outcome));
        }
        let outcome = Self { syncs: true, ..self.clone() }.try_to_catch_up(out).await?;
        Ok((self.index().await?, outcome))
    }

    async fn entrusted(&self, index: &Index) -> Result<Vec<Entrusted>, Error> {
        let mut all = Vec::new();
        for (&keeper, given) in &index.shares().given {
            let chat = ask_chat!(self.device, ChatCommand::Info(keeper.into()) => Info).await?;
            let (to, number) = (bare(&chat.title), given.origin.map(|origin| origin.number));
            let state = state(given.origin, &self.own_contact(index).await?);
            all.push(Entrusted { to, number, at_ms: given.at_ms, state });
        }
        Ok(all)
    }

    async fn own_contact(&self, index: &Index) -> Result<Contact, Error> {
        self.look_up(&self.me().await?.name, index).await
    }
}

fn state(origin: Option<Origin>, owner: &Contact) -> ShareState {
    match origin {
        Some(origin) if Some(origin.key) != owner.recovery_key => ShareState::Replaced,
        None if owner.shares_replaced => ShareState::Unknown,
        _ => ShareState::InForce,
    }
}

fn held_state(origin: Option<Origin>, owner: &Option<Contact>) -> ShareState {
    owner.as_ref().map_or(ShareState::Unknown, |owner| state(origin, owner))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, Mutex};

    use lanternpost_client::{ChatReply, DeviceId, Message, SendStatus, Sent};

    use super::*;

    /// A device of an account whose own chat is `log`.
    fn device(log: &Arc<Mutex<Vec<Message>>>) -> App {
        let (log, me) = (log.clone(), AccountId([1; 32]));
        crate::model::app(Path::new("unused"), move |command| {
            let (mut log, chat) = (log.lock().unwrap(), ChatId::direct(&me, &me));
            let command = match command {
                Ask::Chat(command) => command,
                Ask::Sync => return Ok(Reply::Done),
                _ => return Err(Error::Unreachable),
            };
            Ok(Reply::Chat(match command {
                ChatCommand::Submit(lanternpost_client::Outgoing {
                    id: lanternpost_client::SendId::Fresh(id),
                    content,
                    ..
                }) => {
                    let seq = log.len() as u64 + 1;
                    log.push(Message {
                        id,
                        chat,
                        seq,
                        account: me,
                        from: "ada".into(),
                        device: DeviceId::default(),
                        n: seq,
                        at_ms: 0,
                        content,
                        position: 0,
                        former_seqs: Vec::new(),
                        is_repair: false,
                        trail: Default::default(),
                    });
                    ChatReply::Sent(Sent {
                        id,
                        chat,
                        status: SendStatus::Saved,
                        cause: None,
                        key: None,
                    })
                }
                ChatCommand::History { after, .. } => {
                    ChatReply::Messages(log[after as usize..].iter().take(1).cloned().collect())
                }
                ChatCommand::Held => ChatReply::Held(Vec::new()),
                ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        })
    }

    #[tokio::test]
    async fn of_two_devices_that_have_sent_nothing_yet_only_one_may_give_a_friend_a_share() {
        let (log, (out, _lines)) = (Arc::default(), Out::channel());
        let [phone, laptop] = [(); 2].map(|()| device(&log));
        let [bo, cy] = [2, 3].map(|byte| AccountId([byte; 32]));
        let share = |key, number| Origin { key: DeviceId([key; 32]), number };
        assert_eq!(phone.claim(bo, share(1, 1), &out).await, Ok(()));
        assert!(matches!(laptop.claim(bo, share(1, 2), &out).await, Err(Error::Refused(_))));
        for (keeper, origin) in [(bo, share(1, 1)), (cy, share(1, 2)), (bo, share(2, 2))] {
            assert_eq!(laptop.claim(keeper, origin, &out).await, Ok(()));
        }
    }
}
