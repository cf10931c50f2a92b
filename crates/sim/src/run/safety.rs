//! What must never happen, whatever the timing (P1, P2, P6, P7, P8).

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatEvent, Event, Message, Secrets, SendStatus};
use lanternpost_identity::{Journal, Keyring};
use lanternpost_store::SavedEntry;
use lanternpost_wire::{Body, Stored};

use super::audit::{Logs, Truth, key_record};
use super::record::Actor;
use super::{Checked, Run};
use crate::SendOrder;

/// Which send a message is, by its text.
pub(super) fn send_number(message: &Message) -> Option<usize> {
    message.content.text()?.strip_prefix('m')?.split(' ').next()?.parse().ok()
}

/// Entries that are written while a group has no members, such as cuts, are given to no reader.
/// Only those may be missing.
fn first_after_a_gap(log: &BTreeMap<u64, Stored>, new_eras: u64) -> Option<u64> {
    let (mut last, mut members) = (0, BTreeSet::new());
    for (&seq, stored) in log {
        let begins = |era: u64| seq - 1 == era << lanternpost_wire::ERA_SHIFT;
        // Its hash shows that no entry lay between.
        let before = log.get(&last).map(Stored::checkpoint).unwrap_or_default();
        let has_skipped = seq > last + lanternpost_wire::LEAST_SKIP
            && before.next(seq, stored.step()) == stored.checkpoint();
        let follows = seq == last + 1 || has_skipped || (1..=new_eras).any(begins);
        if !follows && (last == 0 || !members.is_empty()) {
            return Some(seq);
        }
        if let Some(record) = key_record(&stored.entry) {
            members = record.roster.iter().map(|seat| seat.account).collect();
        }
        members.retain(|member| stored.entry.leaver() != Some(*member));
        last = seq;
    }
    None
}

impl Run {
    /// P8, and that nothing was shown that its sender did not send.
    pub(super) fn check_what_devices_did(&self) -> Checked {
        for (&who, actor) in &self.actors {
            let events = self.world.events(who);
            let bounds: Vec<_> = [0]
                .into_iter()
                .chain(actor.rewinds.iter().copied())
                .chain([events.len()])
                .collect();
            for span in bounds.windows(2) {
                self.check_shown(&events[span[0]..span[1]])
                    .map_err(|why| format!("{why} (d{})", who.0))?;
            }
        }
        Ok(())
    }

    fn check_shown(&self, events: &[Event]) -> Checked {
        let (mut ids, mut texts, mut order) =
            (BTreeSet::new(), BTreeSet::new(), SendOrder::default());
        let honest_store = self.wire.borrow().liar.is_none();
        for event in events {
            let Event::Chat(ChatEvent::Message(message)) = event else { continue };
            if !ids.insert(message.id) {
                return Err(format!(
                    "P8: a message was shown twice: {:?} {}",
                    message.chat, message.seq
                ));
            }
            if !self.wire.borrow().entries.iter().any(|SavedEntry { entry, .. }| {
                (entry.id, entry.n, entry.device) == (message.id, message.n, message.device)
            }) {
                return Err(format!(
                    "P7: a message was shown that no device signed: {:?}",
                    message.id
                ));
            }
            let Some(n) = send_number(message) else { continue };
            let send = &self.sends[n];
            if self.actors[&send.who].id.is_some_and(|id| id != message.device)
                || send.chat != message.chat
            {
                return Err(format!("P7: a message was shown as another's, or elsewhere: m{n}"));
            }
            if !texts.insert(n) {
                return Err(format!("P8: a message was shown twice: m{n}"));
            }
            // No two moments are equal, so the number only names the send.
            let saved =
                send.answer.as_ref().filter(|_| honest_store && send.saved_before(u64::MAX));
            order
                .show(send.who, send.chat, (send.begun, n), saved.map(|(at, _)| (*at, usize::MAX)))
                .map_err(|late| format!("{late}: m{} before m{n}", late.by.1))?;
        }
        Ok(())
    }

    /// P1, P2 and P7: what users were told is what the store holds.
    pub(super) fn check_answers(&self, truth: &Truth) -> Checked {
        let mut saved = BTreeSet::new();
        for (chat, log) in &truth.logs {
            if let Some(seq) = first_after_a_gap(log, self.new_eras)
                && !(self.mode == super::Mode::Outages
                    && self.wire.borrow().bars.may_cover_all(log, seq))
            {
                return Err(format!("P1: a log has a gap: {chat:?}, before {seq}"));
            }
            let messages =
                log.values().filter(|stored| matches!(stored.entry.body, Body::Message { .. }));
            if let Some(again) = messages.into_iter().find(|stored| !saved.insert(stored.entry.id))
            {
                return Err(format!("P8: a message was saved twice: {chat:?} {}", again.seq));
            }
        }
        for (n, send) in self.sends.iter().enumerate() {
            let held = send.id.is_some_and(|id| saved.contains(&id));
            let settled = self.world.events(send.who).iter().filter_map(|event| match event {
                Event::Chat(ChatEvent::Settled { id, status, .. }) if Some(*id) == send.id => {
                    Some(status)
                }
                _ => None,
            });
            for status in send.answer.iter().map(|(_, status)| status).chain(settled) {
                match status {
                    SendStatus::Saved if !held => {
                        return Err(format!("P1: a saved message is lost: m{n}"));
                    }
                    SendStatus::Refused(why) if held => {
                        return Err(format!("P2: a refused message was saved: m{n}, {why}"));
                    }
                    _ => {}
                }
            }
            if held && self.actors[&send.who].id.is_some_and(|id| send.confirmed_out.contains(&id))
            {
                return Err(format!("P7: a removed device's message was saved: m{n}"));
            }
        }
        for (person, journal) in truth.journals.iter().enumerate() {
            if journal.members().iter().any(|id| self.confirmed.contains(id)) {
                return Err(format!("P6: a removed device is a member of {}", journal.name()));
            }
            self.check_members_open(person, truth)?;
        }
        Ok(())
    }

    /// P5, P11: from the stored facts alone, each member opens every epoch that a key was sealed to.
    fn check_members_open(&self, person: usize, truth: &Truth) -> Checked {
        let journal = &truth.journals[person];
        let records = truth
            .logs
            .values()
            .flat_map(|log| log.values())
            .filter_map(|stored| key_record(&stored.entry));
        let seats = records
            .flat_map(|record| &record.roster)
            .filter(|seat| seat.account == journal.account());
        let used: BTreeSet<_> =
            seats.map(|seat| seat.epoch).filter(|epoch| !self.spoiled.contains(epoch)).collect();
        for (who, actor) in &self.actors {
            if let Some(keys) = actor.keys.as_ref().filter(|keys| journal.is_member(keys.id())) {
                let view = self.view(person, keys, |id| journal.contains(id));
                if let Some(epoch) = used.iter().find(|epoch| !view.opens(**epoch)) {
                    return Err(format!(
                        "P5: a member can't open a used epoch: {epoch:?} (d{})",
                        who.0
                    ));
                }
            }
        }
        Ok(())
    }

    /// P6. With every byte that was ever sent, a removed device reads nothing from a sender that
    /// knew of the removal. With every byte that was saved, it reads nothing that was begun after
    /// the removal was confirmed.
    pub(super) fn check_secrecy(&mut self, journals: &[Journal], logs: &Logs) -> Checked {
        let (facts, sent) = (self.wire.borrow().facts.clone(), self.wire.borrow().entries.clone());
        let stored: BTreeSet<_> = logs
            .values()
            .flat_map(|log| log.values())
            .map(|stored| stored.entry.signature)
            .collect();
        let saved: Vec<_> =
            sent.iter().filter(|copy| stored.contains(&copy.entry.signature)).cloned().collect();
        // A thief can pass on whatever its own device may read, so what it offers proves nothing.
        let thefts = self.wire.borrow().thefts.clone();
        let by_owner = |(at, copy): &(usize, SavedEntry)| {
            thefts.get(&copy.entry.device).is_none_or(|stolen| at < stolen)
        };
        let sent: Vec<_> = sent
            .into_iter()
            .enumerate()
            .filter(by_owner)
            .map(|(_, copy)| copy)
            .chain(saved.clone())
            .collect();
        for thief in self.actors.keys().copied().collect::<Vec<_>>() {
            let Actor { person, keys: Some(keys), .. } = &self.actors[&thief] else { continue };
            let (account, device) = (journals[*person].account(), keys.id());
            if !journals[*person].is_out(device) {
                continue;
            }
            let bare = Secrets {
                account,
                device,
                keyring: Keyring::new(account, keys.clone()),
                facts: Vec::new(),
                epochs: Vec::new(),
                channel_keys: Vec::new(),
            };
            let secrets = self
                .world
                .with_device(thief, |device, _| device.secrets().ok())
                .flatten()
                .unwrap_or(bare);
            let [(of_sent, keys), (of_saved, _)] = [&sent, &saved]
                .map(|entries| crate::thief::opens_with_keys(&secrets, &facts, entries));
            self.check_signals_closed_to(thief, device, &keys)?;
            self.check_not_woken(thief, device)?;
            let mut closed = 0;
            for (n, send) in self.sends.iter().enumerate().filter(|(_, send)| send.who != thief) {
                for (barred, read, whose) in [
                    (&send.known_out, &of_sent, "the sender knew of"),
                    (&send.confirmed_out, &of_saved, "was confirmed"),
                ] {
                    if barred.contains(&device) && send.id.is_some_and(|id| read.contains(&id)) {
                        return Err(format!(
                            "P6: a device reads a message after a removal that {whose}: m{n} (d{})",
                            thief.0
                        ));
                    }
                    closed += u64::from(barred.contains(&device));
                }
            }
            *self.marks.entry("a removed device failed to read a later message").or_default() +=
                closed;
            *self.marks.entry("a removed device read an earlier message").or_default() +=
                of_saved.len() as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::{ChatCommand, ChatRef, Command};

    use super::*;
    use crate::World;
    use crate::run::audit::logs_of;

    #[test]
    fn a_gap_is_noticed_although_someone_has_left() {
        let mut world = World::new(1, 1);
        let [ada, bob, _] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
        let chat = world.create_group(ada, "three", &["bob", "cyd"]);
        world.run_for(1_000);
        let leave = ChatCommand::LeaveGroup(ChatRef::Id(chat));
        world.call(bob, Command::Chat(leave)).unwrap();
        for text in ["one", "two"] {
            assert_eq!(world.send(ada, &chat.to_string(), text).status, SendStatus::Saved);
        }
        let (account, keys) = world.keys(ada);
        let log = logs_of(&mut world, account, &keys).unwrap().remove(&chat).unwrap();
        let mut log: BTreeMap<_, _> = log.into_iter().map(|stored| (stored.seq, stored)).collect();
        assert_eq!(first_after_a_gap(&log, 0), None);

        let last = *log.keys().last().unwrap();
        log.remove(&(last - 1));
        assert_eq!(first_after_a_gap(&log, 0), Some(last));
    }
}
