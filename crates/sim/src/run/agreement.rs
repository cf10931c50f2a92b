//! Once all is mended, every device must come to hold just what the store does, unprompted
//! (P3, P4, P5, P9, P10, P11).

use std::collections::BTreeMap;

use lanternpost_client::{
    ChangeStatus, ChatCommand, ChatEvent, ChatRef, ChatReply, Command, Error, Event, Quorum, Reply,
    Signer, Warning,
};
use lanternpost_identity::{DeviceId, Journal};
use lanternpost_wire::{Answer, Body, Request, Stored};

use super::audit::{Truth, key_record, while_member};
use super::people::recovery_key;
use super::record::{Actor, Hands, Person};
use super::safety::send_number;
use super::{Checked, Run};
use crate::Who;

/// P4.
const AGREE_WITHIN_MS: u64 = 30_000;

impl Run {
    /// Recovers each account that has a thief in it, a removal that would take days, a quarantine that
    /// waits for a device which the owner lacks (S10), or no device left (P10).
    fn take_accounts_back(&mut self) -> Checked {
        // Only a new device that no one approves may wait for good.
        let is_busy = |actor: &Actor| actor.keys.is_some() || actor.id.is_none();
        if self.pending.iter().any(|(_, who, _)| is_busy(&self.actors[who])) {
            return Err("P4: a command is still open".into());
        }
        for (person, journal) in self.audit_journals()?.iter().enumerate() {
            let has = |hands| {
                self.actors.values().any(|actor| actor.hands == hands && is_member(actor, journal))
            };
            if has(Hands::Thief)
                || !has(Hands::Owner)
                || self.has_barred_device(person)?
                || self.awaits_a_lost_device(person, journal)
            {
                self.recover(person)?;
            }
        }
        Ok(())
    }

    fn awaits_a_lost_device(&mut self, person: usize, journal: &Journal) -> bool {
        let is_lost = |id: &DeviceId| {
            !self.actors.values().any(|it| it.hands == Hands::Owner && it.id == Some(*id))
        };
        let Person { account, recovery, .. } = &self.people[person];
        self.new_eras > 0
            && journal.members().iter().any(is_lost)
            && self.world.attendance(*account, recovery).awaited.iter().any(is_lost)
    }

    fn has_barred_device(&mut self, person: usize) -> Checked<bool> {
        let (node, person) = (self.world.node_ids()[0], &self.people[person]);
        match self.world.ask(node, person.account, &person.recovery, Request::Pending) {
            Ok(Answer::Pending(pending)) => Ok(pending.removals.iter().any(|it| it.is_barred)),
            other => Err(format!("P4: the store does not serve: {other:?}")),
        }
    }

    /// Someone deletes a cache, or loses every device (P5, P10, P11).
    pub(super) fn start_afresh(&mut self, mended_ms: u64) -> Checked {
        // All can agree while a node that no one has asked is still on its way back.
        let journals = self.audit_journals().or_else(|_| {
            self.await_every_node(mended_ms)?;
            self.audit_journals()
        })?;
        let who = self.pick_actor(|actor| {
            actor.hands == Hands::Owner && is_member(actor, &journals[actor.person])
        });
        if let Some(who) = who
            && self.world.chance(0.2)
        {
            self.replace_shares(who)?;
        }
        match who {
            Some(who) if self.world.chance(0.3) => self.recover(self.actors[&who].person)?,
            Some(who) => self.rebuild(who),
            None => return Err("P10: no one has a device".into()),
        }
        Ok(())
    }

    pub(super) fn await_agreement(&mut self, since_ms: u64) -> Checked<Truth> {
        self.retry_until(since_ms + AGREE_WITHIN_MS, |run| {
            run.take_accounts_back()?;
            let truth = run.audit()?;
            let owned = run.actors.iter().filter(|(_, actor)| actor.hands == Hands::Owner);
            for who in owned.map(|(who, _)| *who).collect::<Vec<_>>() {
                run.agrees(who, &truth).map_err(|why| format!("{why} (d{})", who.0))?;
            }
            Ok(truth)
        })
    }

    /// Each node must come to give a current answer about each account (P4).
    pub(super) fn await_every_node(&mut self, mended_ms: u64) -> Checked {
        self.retry_until(mended_ms + AGREE_WITHIN_MS, |run| {
            for node in run.world.node_ids() {
                for person in 0..run.people.len() {
                    let keys = run.people[person].recovery.clone();
                    run.read_journal(node, person, &keys)
                        .map_err(|why| format!("{why} (node {node})"))?;
                }
            }
            Ok(())
        })
    }

    fn retry_until<T>(
        &mut self,
        end_ms: u64,
        mut attempt: impl FnMut(&mut Self) -> Checked<T>,
    ) -> Checked<T> {
        let mut pause_ms = 150;
        loop {
            self.wait(pause_ms.min(end_ms.saturating_sub(self.world.now_ms())));
            let last = self.world.now_ms() >= end_ms;
            match attempt(self) {
                Err(why) if !last => self.world.note(format_args!("* not yet: {why}")),
                Err(why) => {
                    for node in
                        self.world.node_ids().into_iter().flat_map(|id| self.world.lanes(id))
                    {
                        self.world.note(format_args!("{:?}", node.host().status()));
                    }
                    return Err(why);
                }
                outcome => return outcome,
            }
            pause_ms = (2 * pause_ms).min(1_000);
        }
    }

    fn replace_shares(&mut self, who: Who) -> Checked {
        self.mark("the shares were replaced");
        let seen = self.world.events(who).len();
        let person = &mut self.people[self.actors[&who].person];
        let (replace, new) = self.world.replacement(&person.shares, Quorum::default());
        let mut outcome = self.world.call(who, replace.clone());
        // An operator's `trust-disk` may have lost the change, so the user is told to repeat it.
        let is_new_era = |event: &Event| matches!(event, Event::Warning(Warning::StoreRestored));
        if matches!(outcome, Err(Error::Unconfirmed))
            && self.world.events(who)[seen..].iter().any(is_new_era)
        {
            outcome = self.world.call(who, replace.clone());
        }
        // After a new era, the shares wait for the earlier devices, and for three days at most (S10).
        for wait_ms in [0, lanternpost_wire::limits::REMOVAL_WAIT_MS] {
            let why = lanternpost_identity::Refusal::SharesInQuarantine.to_string();
            if self.new_eras > 0 && matches!(&outcome, Err(Error::Refused(it)) if it.contains(&why))
            {
                self.world.skip(wait_ms);
                self.world.run_for(5_000);
                outcome = self.world.call(who, replace.clone());
            }
        }
        let by_shares =
            |event: &Event| matches!(event, Event::Removed { by } if by == &[Signer::Recovery]);
        let is_overtaken = self.world.events(who)[seen..].iter().any(by_shares);
        match outcome {
            Ok(_) => (person.recovery, person.shares) = (recovery_key(&new), new),
            // The checks that follow sign in with the old shares, so those must still work.
            Err(Error::Refused(_) | Error::Removed { .. }) if is_overtaken => {
                self.mark("an unconfirmed recovery landed before the shares were replaced");
            }
            other => return Err(format!("P10: replacing the shares ended as {other:?}")),
        }
        Ok(())
    }

    fn recover(&mut self, person: usize) -> Checked {
        self.mark("an account was recovered");
        let others: Vec<_> = self
            .actors
            .values()
            .filter(|actor| actor.person == person && actor.keys.is_some())
            .filter_map(|actor| actor.id)
            .collect();
        let (who, recover) = self.recovering(person);
        match self.world.call(who, recover) {
            Ok(Reply::Recovered(recovered)) if recovered.status == ChangeStatus::Confirmed => {
                self.confirmed.extend(others);
                self.collect_replies();
                self.send_some(who);
                Ok(())
            }
            Ok(Reply::Recovered(recovered)) => {
                Err(format!("P10: recovery ended as {:?}", recovered.status))
            }
            other => Err(format!("P10: recovery ended as {other:?}")),
        }
    }

    fn agrees(&mut self, who: Who, truth: &Truth) -> Checked {
        let (person, id) = (self.actors[&who].person, self.actors[&who].id);
        let journal = &truth.journals[person];
        let status = match self.world.call(who, Command::LocalStatus) {
            Ok(Reply::Status(status)) => status,
            Err(Error::NoAccount) if !id.is_some_and(|id| journal.is_member(id)) => return Ok(()),
            Err(Error::NoAccount) => {
                self.begin(who, Command::Joined, super::record::Intent::Other);
                return Err("P4: a device that was approved has not joined".into());
            }
            other => return Err(format!("P4: no status: {other:?}")),
        };
        if !journal.is_member(status.device) {
            let told = status.removed || !journal.is_out(status.device);
            return if told { Ok(()) } else { Err("P4: an out device has not noticed".into()) };
        }
        if self.actors[&who].keys.is_none() {
            self.learn_keys(who);
        }
        if (status.root, &status.members, status.removed)
            != (journal.root(), &journal.members(), false)
        {
            return Err("P3: a device's state is not the reduction of the store's facts".into());
        }
        let recovery = self.view(person, &self.people[person].recovery, |id| journal.contains(id));
        if status.key_check.is_none()
            || status.key_check != recovery.ring.key_check(&recovery.kv, journal)
        {
            return Err(
                "P3: the account is unsettled, or a device's key is not the recovery key's".into(),
            );
        }
        if !matches!(self.world.chat(who, ChatCommand::Unsettled), ChatReply::Unsettled(sends) if sends.is_empty())
        {
            return Err("P2: a send is never settled".into());
        }
        if self.pending.iter().any(|(_, owner, _)| *owner == who) {
            return Err("P4: a command is still open".into());
        }
        self.holds_every_message(who, truth)
    }

    /// Whether the message's key was sealed only to epochs that the thief spoiled, so that no one
    /// can repair it (K7).
    fn is_beyond_repair(&self, log: &BTreeMap<u64, Stored>, seq: u64) -> bool {
        let record = log.range(..seq).rev().find_map(|(_, stored)| key_record(&stored.entry));
        record.is_some_and(|it| it.roster.iter().all(|seat| self.spoiled.contains(&seat.epoch)))
    }

    fn holds_every_message(&mut self, who: Who, truth: &Truth) -> Checked {
        let account = self.people[self.actors[&who].person].account;
        for (&chat, log) in &truth.logs {
            let messages = while_member(log, account)
                .filter(|stored| matches!(stored.entry.body, Body::Message { .. }));
            let mut expected: Vec<_> =
                messages.map(|stored| (stored.seq, stored.entry.id)).collect();
            let history = match self.world.call(
                who,
                Command::Chat(ChatCommand::History {
                    chat: ChatRef::Id(chat),
                    after: 0,
                    limit: 10_000,
                }),
            ) {
                Ok(Reply::Chat(ChatReply::Messages(history))) => history,
                _ => Vec::new(),
            };
            // Both keep the ledger away for long enough that a pending removal bars a member.
            if matches!(self.mode, super::Mode::Outages | super::Mode::History) {
                let excused = self.wire.borrow().bars.excused(account, log);
                let is_held = |seq| history.iter().any(|it| it.seq == seq);
                expected.retain(|&(seq, _)| !excused.contains(&seq) || is_held(seq));
            }
            if !history.iter().map(|message| (message.seq, message.id)).eq(expected.iter().copied())
            {
                let (held, saved): (Vec<_>, Vec<_>) = (
                    history.iter().map(|message| message.seq).collect(),
                    expected.iter().map(|(seq, _)| *seq).collect(),
                );
                return Err(format!("P5: history differs: {chat:?} holds {held:?}, not {saved:?}"));
            }
            for message in &history {
                let Some(n) = send_number(message) else {
                    if self.is_beyond_repair(log, message.seq) {
                        self.mark("a message sealed to a spoiled epoch was beyond repair");
                        continue;
                    }
                    return Err(format!("P5: a message is unreadable: {chat:?} {}", message.seq));
                };
                let send = &mut self.sends[n];
                if *send.id.get_or_insert(message.id) != message.id || send.chat != chat {
                    return Err(format!(
                        "P8: a send was saved twice, or in another conversation: m{n}"
                    ));
                }
                let due = send.who != who
                    && self.actors[&who].live_since.is_some_and(|since| since < send.begun);
                let reports = |event: &Event| matches!(event, Event::Chat(ChatEvent::Message(shown)) if shown.id == message.id);
                if due && !self.world.events(who).iter().any(reports) {
                    return Err(format!("P9: a message is in history but was never shown: m{n}"));
                }
            }
        }
        Ok(())
    }
}

fn is_member(actor: &Actor, journal: &Journal) -> bool {
    actor.keys.as_ref().is_some_and(|keys| journal.is_member(keys.id()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Mode, World};

    /// A story in which each of these nodes has been cut off from all others for a second.
    fn cut_off(nodes: impl Fn(&World) -> Vec<u16>) -> Run {
        let mut run = Run::new(Mode::Cluster, 0);
        run.introduce_people();
        nodes(&run.world).into_iter().for_each(|node| run.world.partition(&[node]));
        run.wait(1_000);
        run
    }

    #[test]
    fn nodes_have_the_promised_time_to_serve_again() {
        let mut run = cut_off(World::node_ids);
        run.world.after(2_000, World::heal);
        assert_eq!(run.start_afresh(run.world.now_ms()), Ok(()));
    }

    #[test]
    fn one_node_that_is_back_too_late_is_noticed() {
        let mut run = cut_off(|_| vec![3]);
        run.world.after(AGREE_WITHIN_MS + 10_000, World::heal);
        let why = run.await_every_node(run.world.now_ms()).unwrap_err();
        assert!(why.starts_with("P4") && why.ends_with("(node 3)"), "{why}");
    }
}
