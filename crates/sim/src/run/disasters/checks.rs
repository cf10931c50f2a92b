//! What must hold once the cluster has opened again.

use std::collections::BTreeSet;

use lanternpost_client::{ChatReply, Command, Error, Reply, SendStatus};
use lanternpost_store::{Claim, Outcome, Query};
use lanternpost_wire::{Answer, ChatId, End, Filter, MessageId, Read, Request, Role};
use rand::seq::IndexedRandom;

use super::{RESUME_MS, Story};
use crate::Who;
use crate::run::{Checked, groups};

impl Story {
    /// Before any device has signed in, the store has every fact that one was given.
    pub(super) fn check_facts(&mut self) -> Checked {
        let sightings = self.sightings.clone();
        let sightings = sightings.borrow();
        for (&account, ids) in &sightings.account_facts {
            let held =
                self.world.query(&Query::HeldFacts { account, ids: Vec::from_iter(ids.clone()) });
            if held != Some(Ok(Outcome::HeldFacts(ids.len()))) {
                return Err(format!(
                    "P12: {account:?} lacks some of {} facts: {held:?}",
                    ids.len()
                ));
            }
        }
        for (&chat, ids) in sightings.group_facts.iter().filter(|it| !it.1.is_empty()) {
            let lacked =
                self.world.query(&Query::LacksFacts { chat, ids: Vec::from_iter(ids.clone()) });
            if lacked != Some(Ok(Outcome::GroupFactIds(Vec::new()))) {
                return Err(format!("P12: {chat:?} lacks facts: {lacked:?}"));
            }
        }
        for user in &self.users {
            let owner = self.world.query(&Query::Find(Claim::Name(user.name.clone())));
            if owner != Some(Ok(Outcome::Answer(Answer::Account(user.account)))) {
                return Err(format!("P12: {} has lost its name: {owner:?}", user.name));
            }
        }
        for who in self.removed() {
            let (account, key) = (self.keys[&who].0, self.keys[&who].1.id().key());
            match self.world.query(&Query::SignIn { account, key, is_check: None }) {
                Some(Ok(Outcome::Session(session))) if session.role == Role::Out => {}
                other => return Err(format!("P6: d{} was removed, and is {other:?}", who.0)),
            }
        }
        *self.marks.entry("a fact was there before any device").or_default() +=
            sightings.given() as u64;
        Ok(())
    }

    /// One of the removed devices tries to sign in at some node.
    pub(super) fn check_not_let_in(&mut self) -> Checked {
        let Some(&who) = self.removed().choose(&mut self.world.rng) else { return Ok(()) };
        let ((account, keys), node) = (self.keys[&who].clone(), self.pick(&self.world.node_ids()));
        match self.world.ask_all(node, (account, &keys), Vec::new(), 200).pop() {
            Some(Ok(Answer::Welcome(welcome))) if welcome.role != Role::Out => {
                Err(format!("P6: d{} was removed, and is let in as {:?}", who.0, welcome.role))
            }
            _ => Ok(()),
        }
    }

    /// Any one device can send everywhere while all others are off, and no one who is out gets that.
    pub(super) fn check_one_device(&mut self) -> Checked {
        let user = self.pick(&Vec::from_iter(0..self.users.len()));
        let who = self.pick(&self.honest(user));
        self.world.note(format_args!("* d{} alone is switched on", who.0));
        self.world.restart(who);
        let (deadline_ms, timeout_ms) = (self.world.now_ms() + RESUME_MS, self.world.timeout_ms);
        self.world.timeout_ms = RESUME_MS;
        self.catch_up(who)?;
        self.world.timeout_ms = deadline_ms.saturating_sub(self.world.now_ms());
        let sent = self.send_everywhere(user, who, true)?;
        self.world.timeout_ms = timeout_ms;
        self.check_closed_to_outsiders(&sent)
    }

    /// With all honest devices on, each reads what each user sends.
    pub(super) fn check_everyone(&mut self) -> Checked {
        self.world.note(format_args!("* every honest device is switched on"));
        let honest = Vec::from_iter((0..self.users.len()).flat_map(|user| self.honest(user)));
        honest.iter().for_each(|who| self.world.restart(*who));
        self.world.run_for(5_000);
        let mut sent = Vec::new();
        for user in 0..self.users.len() {
            self.catch_up(self.users[user].first)?;
            sent.extend(self.send_everywhere(user, self.users[user].first, false)?);
        }
        for who in honest {
            let synced = self.world.call(who, Command::Sync);
            synced.map_err(|error| format!("P4: d{} is not current: {error:?}", who.0))?;
            for info in groups::groups(&mut self.world, who).iter().filter(|it| !it.left) {
                let history = self.world.history(who, &info.chat.to_string());
                let is_read =
                    |id| history.iter().any(|it| it.id == id && it.content.text().is_some());
                if let Some(it) = sent.iter().find(|it| it.0 == info.chat && !is_read(it.1)) {
                    return Err(format!("P5: d{} can't read {it:?}", who.0));
                }
            }
        }
        self.check_closed_to_outsiders(&sent)?;
        // The follower of a restored cluster is a new one.
        if self.snapshots.is_empty() {
            self.protect();
        }
        Ok(())
    }

    fn honest(&self, user: usize) -> Vec<Who> {
        [vec![self.users[user].first], self.users[user].spares.clone()].concat()
    }

    fn removed(&self) -> Vec<Who> {
        self.removals.iter().filter(|it| *it.1).map(|it| *it.0).collect()
    }

    /// Whether the group's admin is someone else, with a removal that was never confirmed. That can stop
    /// the group until the admin connects, with no loss at all.
    fn awaits_admin(&self, chat: &str, user: usize) -> bool {
        let admin = self.groups.iter().find(|it| it.0.to_string() == chat && it.1 != user);
        let mut unconfirmed = self.removals.iter().filter(|it| !it.1).map(|it| self.keys[it.0].0);
        admin.is_some_and(|it| unconfirmed.any(|account| account == self.users[it.1].account))
    }

    fn catch_up(&mut self, who: Who) -> Checked {
        // A removed device's last messages wait for their chain's end, which only its account can write.
        let account = self.keys[&who].0;
        let mut unconfirmed = self.removals.iter().filter(|it| !it.1).map(|it| self.keys[it.0].0);
        let may_wait = unconfirmed.any(|it| it != account);
        match self.world.call(who, Command::Sync) {
            Ok(_) => {}
            Err(Error::Held) if may_wait => {
                self.mark("a removal that was never confirmed held messages back")
            }
            Err(error) => return Err(format!("P4: d{} can't sync: {error:?}", who.0)),
        }
        Ok(())
    }

    /// To each of its groups, and to every user.
    fn send_everywhere(
        &mut self,
        user: usize,
        who: Who,
        is_alone: bool,
    ) -> Checked<Vec<(ChatId, MessageId)>> {
        let mut chats = Vec::from_iter(self.users.iter().map(|it| format!("@{}", it.name)));
        let own = groups::groups(&mut self.world, who).into_iter().filter(|it| !it.left);
        let own = BTreeSet::from_iter(own.map(|it| it.chat));
        // A leaving that was under way may be finished at any time.
        let stays = |chat: &&ChatId| own.contains(chat) && !self.ended.contains(&(**chat, user));
        chats.extend(self.groups.iter().map(|it| &it.0).filter(stays).map(ChatId::to_string));
        let tickets =
            Vec::from_iter(chats.iter().map(|it| self.world.start_send(who, it, "after")));
        let mut sent = Vec::new();
        for (ticket, chat) in tickets.into_iter().zip(chats) {
            let why = match self.world.finish(ticket) {
                Ok(Reply::Chat(ChatReply::Sent(it))) if it.status == SendStatus::Saved => {
                    sent.push((it.chat, it.id));
                    continue;
                }
                Ok(Reply::Chat(reply)) => format!("{reply:?}"),
                other => format!("{other:?}"),
            };
            if !(is_alone
                && self.awaits_admin(&chat, user)
                && why.contains("a removed device changed this group"))
            {
                return Err(format!("P4: d{} can't send to {chat}: {why}", who.0));
            }
            self.mark("a removal that was never confirmed stopped a group");
        }
        Ok(sent)
    }

    /// No removed device or member can fetch these messages, or open them if it had every byte.
    fn check_closed_to_outsiders(&mut self, sent: &[(ChatId, MessageId)]) -> Checked {
        let removed = self.removed().into_iter().map(|who| (who, None));
        let expelled =
            self.expelled.iter().map(|(chat, user)| (self.users[*user].first, Some(*chat)));
        for (who, only) in Vec::from_iter(removed.chain(expelled)) {
            let closed =
                Vec::from_iter(sent.iter().filter(|it| only.is_none_or(|chat| chat == it.0)));
            let (account, keys) = self.keys[&who].clone();
            let read = |chat| {
                let (from, filter) = (End::Newest, Filter::All);
                Request::Read(Read {
                    chat,
                    after: 0,
                    until: u64::MAX,
                    from,
                    filter,
                    limit: 64,
                    bytes: None,
                })
            };
            let reads = BTreeSet::from_iter(closed.iter().map(|it| it.0)).into_iter().map(read);
            let answers = self.world.ask_all(1, (account, &keys), reads.collect(), 5_000);
            let fetched = answers.into_iter().flat_map(|answer| match answer {
                Ok(Answer::Page(page)) => page.entries,
                _ => Vec::new(),
            });
            let mut got = BTreeSet::from_iter(fetched.map(|it| it.entry.id));
            got.extend(self.opened_by(who));
            if let Some(it) = closed.iter().find(|it| got.contains(&it.1)) {
                return Err(format!("P6: d{} is out, and gets {it:?}", who.0));
            }
            *self.marks.entry("someone who was out got nothing").or_default() +=
                closed.len() as u64;
        }
        Ok(())
    }

    fn opened_by(&mut self, who: Who) -> BTreeSet<MessageId> {
        let (account, keys) = self.keys[&who].clone();
        let (facts, epochs, channel_keys) = Default::default();
        let (device, keyring) = (keys.id(), lanternpost_identity::Keyring::new(account, keys));
        let secrets =
            lanternpost_client::Secrets { account, device, keyring, facts, epochs, channel_keys };
        let sightings = self.sightings.borrow();
        let saved = sightings
            .offered_entries
            .iter()
            .filter(|it| sightings.saved.contains(&it.entry.signature));
        crate::thief::opens(&secrets, &sightings.offered_facts, &Vec::from_iter(saved.cloned()))
    }
}
