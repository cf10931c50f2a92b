//! A store that goes wrong, as one light device and the checker see it.

use std::collections::HashMap;

use lanternpost_client::cipher::Channel;
use lanternpost_wire::{Body, ChatId, Checkpoint, Entry, LogHash, Origin, Page, Stored, Tip};

use super::commons::{Accounts, Ledger};
use super::device::Device;
use super::inbox::Inbox;
use super::*;
use crate::check::Violation::{self, *};
use crate::check::check;
use crate::dormant::{Founder, Seating};
use crate::record::Send;
use crate::schedule::ChatKind;

/// One device writes a key record and three messages. The store applies `mistake` before it numbers and
/// hashes them, and `damage` afterwards. Another device reads the result.
fn violations(mistake: fn(&mut Vec<Entry>), damage: fn(&mut Vec<Stored>)) -> Vec<Violation> {
    let mut schedule = Schedule::default();
    let users = [(); 2].map(|()| schedule.add_user(&[Start::Online]).0);
    schedule.add_chat(ChatKind::Contacts, users.into());
    let messages = [(); 3].map(|()| schedule.add_message(0, 0, 8));
    let founders = ["writer", "reader"].map(|name| Founder::write_journal(name, 1).unwrap().0);
    let ids = founders.each_ref().map(|founder| founder.account);
    let (stage, chat) = (Arc::new(Stage::new(schedule, 1)), ChatId::direct(&ids[0], &ids[1]));
    stage.accounts.set(ids.into()).unwrap();
    stage.chats.set(vec![chat]).unwrap();
    let accounts = Accounts::new(HashMap::from_iter(ids.into_iter().zip(founders)));
    let ledger = Ledger::new(stage.clone(), Arc::new(accounts));
    let [writer, reader] = ids.map(|id| &ledger.accounts.light[&id]);

    let (origin, readers) = (Origin::Direct, &[writer.reader(), reader.reader()]);
    let seating = Seating { origin, readers, heads: Vec::new(), title: None, previous: None };
    let (first, mut tip) =
        writer.key_record(0, Tip::default(), Channel { chat, generation: 1 }, seating);
    let mut entries = vec![Entry::clone(&first.entry)];
    let mut record = Record::default();
    record.memberships.extend(stage.schedule.founders(0));
    for message in messages {
        let body = Body::Message { generation: 1, ciphertext: "as it was sent".into() };
        let (append, end) = writer.sign(0, tip, chat, stage.message_id(message, 0), body);
        tip = end;
        ledger.vouch(message, &append.entry, &tip.hash);
        entries.push(Entry::clone(&append.entry));
        record
            .sends
            .push(Send { saved_us: Some(9), ..stage.schedule.due(message, message.into()) });
    }

    mistake(&mut entries);
    let mut end = Checkpoint::default();
    let store = |entry: Entry| {
        end = end.next(end.seq + 1, LogHash::step(0, &entry.signature));
        let (prev_seq, at_ms, hints, seal) = Default::default();
        Stored { seq: end.seq, hash: end.hash, entry: entry.into(), prev_seq, at_ms, hints, seal }
    };
    let mut entries: Vec<_> = entries.into_iter().map(store).collect();
    damage(&mut entries);

    let page = Page { after: 0, until: end.seq, head: end.seq, head_hash: end.hash, entries };
    let (mut device, mut inbox) =
        (Device::new(1, 1, 0, Default::default()), Inbox::new(&ledger, reader));
    inbox.take_page(&mut device, 0, page);
    inbox.advance(&mut device);
    record.devices.push(device.log);
    check(&record).0.into_keys().collect()
}

#[test]
fn a_sound_log_passes_even_if_it_arrives_twice_and_backwards() {
    assert_eq!(violations(|_| {}, |_| {}), []);
    assert_eq!(
        violations(|_| {}, |log| *log = log.iter().chain(&*log).rev().cloned().collect()),
        []
    );
}

#[test]
fn a_missing_entry_is_caught() {
    assert_eq!(violations(|log| drop(log.remove(2)), |_| {}), [Missing]);
    assert_eq!(violations(|log| drop(log.pop()), |_| {}), [Missing]);
    assert_eq!(violations(|_| {}, |log| drop(log.remove(2))), [Missing, Unreadable]);
}

#[test]
fn a_repeated_entry_is_caught() {
    assert_eq!(violations(|log| log.push(log[2].clone()), |_| {}), [Duplicate]);
}

#[test]
fn reordered_entries_are_caught() {
    assert_eq!(violations(|log| log.swap(1, 2), |_| {}), [OutOfOrder]);
}

#[test]
fn an_altered_entry_is_caught() {
    let mistakes: [fn(&mut Vec<Entry>); 3] = [
        |log| log[2].body = Body::Message { generation: 1, ciphertext: "as it was bent".into() },
        |log| log[2].n += 1,
        |log| log[2].signature.0[0] ^= 1,
    ];
    for mistake in mistakes {
        assert_eq!(violations(mistake, |_| {}), [Unreadable]);
    }
    assert_eq!(violations(|log| log[2].id.0[0] ^= 1, |_| {}), [Missing, Unsent]);
    assert_eq!(violations(|log| log[0].n += 1, |_| {}), [Unsent]);
    assert_eq!(violations(|_| {}, |log| log[2].at_ms += 1), [Unreadable]);
}
