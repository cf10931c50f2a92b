//! A store that goes wrong, as one light device and the checker see it.

use std::collections::HashMap;

use lanternpost_client::cipher::Channel;
use lanternpost_crypto::Secret;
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
    violations_in_turn(&[(mistake, damage)])
}

type Flaws = (fn(&mut Vec<Entry>), fn(&mut Vec<Stored>));

/// The same for several readings of the log, each from its start and with flaws of its own.
fn violations_in_turn(readings: &[Flaws]) -> Vec<Violation> {
    check(&read(readings, None)).0.into_keys().collect()
}

/// With `in_setup`, an earlier run wrote the messages, and so many of the readings come before the phases.
fn read(readings: &[Flaws], in_setup: Option<usize>) -> Record {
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
        let mut id = stage.message_id(message, 0);
        id.0[0] ^= u8::from(in_setup.is_some());
        let (append, end) = writer.sign(0, tip, chat, id, body);
        tip = end;
        ledger.vouch(message, &append.entry, &tip.hash);
        entries.push(Entry::clone(&append.entry));
        let send = Send { saved_us: Some(9), ..stage.schedule.due(message, message.into()) };
        record.sends.extend(in_setup.is_none().then_some(send));
    }

    let mut known = super::inbox::Known::default();
    for (nth, (mistake, damage)) in readings.iter().enumerate() {
        if nth == in_setup.unwrap_or(0) {
            stage.clock.start_at_age(0);
        }
        let (mut entries, mut end) = (entries.clone(), Checkpoint::default());
        mistake(&mut entries);
        let store = |entry: Entry| {
            end = end.next(end.seq + 1, LogHash::step(0, &entry.signature));
            let seal = matches!(entry.body, Body::Key(_)).then(|| first.seals[0].1.clone());
            let (prev_seq, at_ms, hints) = Default::default();
            let entry = entry.into();
            Stored {
                seq: end.seq,
                hash: end.hash,
                entry,
                prev_seq,
                at_ms,
                hints,
                seal,
                uptime: None,
            }
        };
        let mut entries: Vec<_> = entries.into_iter().map(store).collect();
        damage(&mut entries);

        let page = Page { after: 0, until: end.seq, head: end.seq, head_hash: end.hash, entries };
        let (mut device, mut inbox) =
            (Device::new(1, 1, 0, known.clone()), Inbox::new(&ledger, reader));
        *device.known.facts(writer.account) = 1;
        inbox.take_page(&mut device, 0, page);
        inbox.advance(&mut device);
        if in_setup.is_some() {
            known = device.known;
        }
        record.devices.push(device.log);
    }
    record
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
    assert_eq!(violations(|log| log[0].n += 1, |_| {}), [Unreadable, Unsent]);
    assert_eq!(violations(|_| {}, |log| log[2].at_ms += 1), [Unreadable]);
}

#[test]
fn a_missing_key_record_is_caught() {
    assert_eq!(violations(|log| drop(log.remove(0)), |_| {}), [Unreadable]);
}

#[test]
fn a_missing_or_wrong_seal_is_caught() {
    assert_eq!(violations(|_| {}, |log| log[0].seal = None), [Unreadable, Unsent]);
    let for_another = |log: &mut Vec<Stored>| {
        let rng = &mut rand::rng();
        let channel = Channel { chat: log[0].entry.chat, generation: 1 };
        let key = Founder::write_journal("another", 1).unwrap().0.reader().key;
        log[0].seal = Some(channel.seal(&Secret::generate(rng), &key, rng));
    };
    assert_eq!(violations(|_| {}, for_another), [Unreadable, Unsent]);
}

#[test]
fn an_altered_copy_beside_a_sound_one_is_caught() {
    let damage = |log: &mut Vec<Stored>| {
        let mut copy = log[2].clone();
        Arc::make_mut(&mut copy.entry).n += 1;
        log.insert(0, copy);
    };
    assert_eq!(violations(|_| {}, damage), [Unreadable]);
}

#[test]
fn two_readers_with_different_logs_are_caught() {
    let sound: Flaws = (|_| {}, |_| {});
    let forked: Flaws = (|log| log.insert(1, log[0].clone()), |_| {});
    assert_eq!(violations_in_turn(&[forked, forked]), []);
    assert_eq!(violations_in_turn(&[sound, forked]), [Unreadable]);
}

const SOUND: Flaws = (|_| {}, |_| {});

fn violations_of_an_earlier_log(in_setup: Flaws, later: Flaws) -> Vec<Violation> {
    check(&read(&[in_setup, later], Some(1))).0.into_keys().collect()
}

#[test]
fn an_earlier_runs_message_may_come_again_only_as_setup_found_it() {
    assert_eq!(violations_of_an_earlier_log(SOUND, SOUND), []);
    let flaws: [Flaws; 6] = [
        (|log| log[2].n += 1, |_| {}),
        (|log| log.swap(1, 2), |_| {}),
        (|log| log.push(log[2].clone()), |_| {}),
        (|_| {}, |log| Arc::make_mut(&mut log[2].entry).signature.0[0] ^= 1),
        (|_| {}, |log| log[2].at_ms += 1),
        (|_| {}, |log| log[2].hash.0[0] ^= 1),
    ];
    for later in flaws {
        assert_eq!(violations_of_an_earlier_log(SOUND, later), [Unsent]);
    }
    assert_eq!(violations_of_an_earlier_log((|log| drop(log.pop()), |_| {}), SOUND), [Unsent]);
}

#[test]
fn setup_catches_an_altered_message_of_an_earlier_run_and_the_record_keeps_it() {
    let mut lines = Vec::new();
    let mut record = read(&[(|log| log[2].n = 4242, |_| {})], Some(1));
    record.run.phase_ends_us.push(1);
    record.write_lines(&mut lines).unwrap();
    let verdict = check(&Record::read_lines(&lines[..]).unwrap());
    assert_eq!(verdict.total(), 1);
    assert!(verdict.to_string().contains("n: 4242"), "{verdict}");
}
