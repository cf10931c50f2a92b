//! Leaving a recovery share with a friend, and keeping one for someone.
//!
//! A share travels with the public name of its recovery key. The owner's journal says which key is
//! in force, so both sides can tell when the share has been replaced.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatCommand, ChatId, ChatRef, Command as Ask, Contact, Error, Reply};
use lanternpost_crypto::{RecoverySecret, ShareError};

use crate::account::bare;
use crate::device::{ask, ask_chat};
use crate::held::despite_held;
use crate::index::{HeldShare, Index};
use crate::note::{Note, Origin};
use crate::turn::Turn;
use crate::{App, Entrusted, Event, Line, Out, Outcome, ShareState, invalid};

impl App {
    /// One at a time, since each must see whom the others have given a share.
    pub(crate) async fn entrust(
        &self,
        name: &str,
        share: String,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match self.in_turn("entrust.lock", self.entrust_alone(name, share, out)).await? {
            Turn::Done(outcome) => Ok(outcome),
            Turn::Taken => Err(Error::Refused(
                "another share is being entrusted from this device; try again when that has ended"
                    .into(),
            )),
            Turn::GivenUp => Err(Error::Unconfirmed),
        }
    }

    async fn entrust_alone(&self, name: &str, share: String, out: &Out) -> Result<Outcome, Error> {
        if let Ok(_) | Err(ShareError::NotEnough { have: 2.., .. }) =
            RecoverySecret::from_shares(&share)
        {
            return Err(invalid(
                "give just one share, and one that cannot recover the account by itself",
            ));
        }
        let number = RecoverySecret::header_of(&share).map_err(invalid)?.number;
        // Another device may have given this friend a share.
        despite_held(self.catch_up(out).await)?;
        let account = self.me().await?.account;
        if self.held().await?.iter().any(|held| held.chat == ChatId::direct(&account, &account)) {
            return Err(Error::Held);
        }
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
        let note = Note::Entrusted { keeper: keeper.account, sealed, origin };
        self.send_note(ChatRef::Account(keeper.account), note, out).await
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
        let index = self.current_index(out).await?;
        let mut by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for held in index.held_shares().await? {
            by_owner.entry(held.share.from.clone()).or_default().push(held);
        }
        for (from, all) in by_owner {
            let owner = self.look_up(&from, &index).await.ok();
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
        let (index, name) = (self.current_index(out).await?, bare(name));
        let mut all = index.held_shares().await?;
        all.retain(|held| held.share.from.eq_ignore_ascii_case(&name));
        let missing = format!("you keep no share from @{name}; see `lanternpost shares held`");
        let (mut shown, mut failure) = (BTreeSet::new(), Error::NotFound(missing));
        let owner = if all.is_empty() { None } else { self.look_up(&name, &index).await.ok() };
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
    use super::*;

    #[tokio::test]
    async fn a_home_entrusts_one_share_at_a_time() {
        let (home, (out, _lines)) = (tempfile::tempdir().unwrap(), Out::channel());
        let (first, mut calls) = tokio::sync::mpsc::unbounded_channel();
        let mut waiting = crate::model::app(home.path(), |_| Err(Error::Closed));
        waiting.device = crate::device::Device::answered_by(home.path(), move |_| {
            first.send(()).ok();
            std::future::pending()
        });
        let shares = RecoverySecret::generate(&mut rand::rng()).split(2, 3, &mut rand::rng());
        let [one, two, _] = shares.unwrap().try_into().unwrap();
        let second = async {
            calls.recv().await;
            crate::model::app(home.path(), |_| Err(Error::Closed)).entrust("bo", two, &out).await
        };
        tokio::select! {
            _ = waiting.entrust("bo", one, &out) => panic!("its device never answers"),
            ended = second => assert!(ended.unwrap_err().to_string().contains("another share")),
        }
    }
}
