//! One device removes a stolen phone while another adds a laptop, with messages in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use lanternpost_client::{Failover, Secrets, Shaping};
use lanternpost_identity::{Change, Fact, FactId, FactSecrets, FullFact, Journal, MemoryKv};
use lanternpost_store::SavedEntry;

use super::probe::Holder;
use super::{Findings, MESSAGE_BYTES, Scale, gather};
use crate::driver::{Crowd, device_options};
use crate::nodes::Local;
use crate::record::{Arrival, Send};
use crate::schedule::{Add, ChatKind, Remove, Schedule, Start};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, SECOND_US};

// The devices of user 0.
const REMOVER: DeviceNo = 0;
const APPROVERS: [DeviceNo; 2] = [1, 2];
const PHONE: DeviceNo = 3;
const LAPTOP: DeviceNo = 4;

const FRIENDS: u32 = 20;
const IN_FLIGHT: usize = 5_000;
const AFTERWARDS: usize = 1_000;
/// How long after the last send every device must have caught up, the distant ones too (P4).
const CATCH_UP_US: Micros = 30 * SECOND_US;

pub(super) async fn run(nodes: &Local, scale: Scale) -> Result<Findings> {
    let mut schedule = Schedule::default();
    let online = Start::Online;
    schedule.add_user(&[online, online, online, online, Start::Later]);
    let group = schedule.add_chat(ChatKind::Group, (0..=FRIENDS).collect());
    let mut friends = Vec::new();
    for _ in 0..FRIENDS {
        let (user, devices) = schedule.add_user(&[online; 2]);
        let chat = schedule.add_chat(ChatKind::Contacts, vec![user, 0]);
        friends.extend(devices.iter().flat_map(|&device| [(device, chat), (device, group)]));
    }
    let chats = schedule.chats.len() as ChatNo;
    let with = |own: &[DeviceNo]| -> Vec<_> {
        let own = own.iter().flat_map(|&device| (0..chats).map(move |chat| (device, chat)));
        own.chain(friends.iter().copied()).collect()
    };
    let mut write = |senders: &[(DeviceNo, ChatNo)], count: usize| {
        let first = schedule.messages.len() as MessageNo;
        for &(device, chat) in senders.iter().cycle().take(count.max(senders.len())) {
            schedule.add_message(device, chat, MESSAGE_BYTES);
        }
        first..schedule.messages.len() as MessageNo
    };
    let earlier = write(&with(&[REMOVER, PHONE]), scale.of(500));
    // More than are needed, since the first are saved before the removal begins.
    let flight = write(&with(&[REMOVER, APPROVERS[0], APPROVERS[1]]), scale.of(IN_FLIGHT) * 2);
    let later = write(&with(&[REMOVER, APPROVERS[0], APPROVERS[1], LAPTOP]), scale.of(AFTERWARDS));
    let forbidden = schedule.add_message(PHONE, group, MESSAGE_BYTES);

    let (crowd, mut fleet) =
        gather(schedule, |_| device_options(&nodes.file, Failover::default())).await?;
    let clock = &crowd.stage.clock;
    send_all(&crowd, earlier).await;
    // Friends are at all distances, so that their messages reach the store before, during and
    // after the two changes.
    let delay = |step_ms: u32| {
        for &(device, _) in &friends {
            let delay = Duration::from_millis((step_ms * (2 + device - LAPTOP)).into());
            crowd.puppet(device).client.shape(Shaping { delay, ..Shaping::default() });
        }
    };
    delay(15);
    crowd.puppet(LAPTOP).arrive(Arrival::NewDevice, clock.now_us());
    crowd.puppet(PHONE).depart(clock.now_us());
    let add = Add { new: LAPTOP, by: APPROVERS.into() };
    let remove = Remove { target: PHONE, by: REMOVER, seconder: None, forbidden: Some(forbidden) };
    // The add's signers are far away, so that the remover can't have heard of the add.
    let far = Shaping { delay: Duration::from_millis(150), ..Shaping::default() };
    APPROVERS.iter().for_each(|&device| crowd.puppet(device).client.shape(far));
    let removal = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        crowd.remove(&remove).await;
    };
    crowd.add(0, &add, async { _ = tokio::join!(send_all(&crowd, flight), removal) }).await;
    delay(0);
    send_all(&crowd, later).await;
    crowd.drain(&mut fleet).await?;

    let (facts, entries) = copy_store(&crowd, nodes).await?;
    let loot = loot(&crowd, &facts).await?;
    let opened = lanternpost_sim::thief::opens(&loot, &facts, &entries);
    let opened: BTreeSet<_> = opened
        .into_iter()
        .filter_map(|id| crowd.stage.identify(id))
        .map(|(message, _)| message)
        .collect();
    let record = crowd.finish(&mut fleet).await?;

    let phone = record.devices.iter().find(|log| log.device == PHONE);
    let removal = phone.and_then(|log| log.removal).context("the phone was not removed")?;
    let confirmed_us = removal.confirmed_us.context("the removal was not confirmed")?;
    let saved_by =
        |send: &Send, at_us: Micros| send.saved_us.is_some_and(|saved_us| saved_us < at_us);
    let pick = |wanted: &dyn Fn(&Send) -> bool| -> Vec<MessageNo> {
        record.sends.iter().filter(|send| wanted(send)).map(|send| send.message).collect()
    };
    let before = pick(&|send| saved_by(send, removal.begun_us));
    let in_flight =
        pick(&|send| send.begun_us < removal.begun_us && !saved_by(send, removal.begun_us));
    let after = pick(&|send| {
        send.begun_us > confirmed_us && send.device != PHONE && send.saved_us.is_some()
    });
    let opened_of =
        |messages: &[MessageNo]| messages.iter().filter(|message| opened.contains(message)).count();

    let mut found = Findings::default();
    found.check_record(&record);
    found.check("the add and the removal are concurrent", are_concurrent(&facts, &loot.account));
    found.check("enough messages were in flight", in_flight.len() >= scale.of(IN_FLIGHT));
    found.check("enough were sent after the removal", after.len() >= scale.of(AFTERWARDS));
    found.check(
        "the thief opens every earlier message",
        !before.is_empty() && opened_of(&before) == before.len(),
    );
    found.check("the thief opens nothing sent after the removal", opened_of(&after) == 0);
    found.check("every device catches up within 30 s", record.run.drain_us <= CATCH_UP_US);
    found.time("caught_up_ms", record.run.drain_us);
    found.count("messages_before", before.len());
    found.count("messages_in_flight", in_flight.len());
    found.count("messages_after", after.len());
    found.count("thief_opens_of_those_in_flight", opened_of(&in_flight));
    found.time("removal_confirmed_ms", confirmed_us - removal.begun_us);
    Ok(found)
}

/// Hands the messages to their devices at once, and waits until all are saved.
async fn send_all(crowd: &Crowd, messages: Range<MessageNo>) {
    let stage = &crowd.stage;
    let mut handed = BTreeMap::new();
    for message in messages {
        let device = stage.schedule.messages[message as usize].device;
        handed.insert(device, crowd.puppet(device).send(stage, message, stage.clock.now_us()));
    }
    join_all(handed.into_iter().map(|(device, count)| crowd.puppet(device).finished(count))).await;
}

/// What the phone holds, and every epoch that was sealed to it, whether or not it fetched that.
async fn loot(crowd: &Crowd, facts: &[FullFact]) -> Result<Secrets> {
    let mut loot = crowd.puppet(PHONE).client.secrets().await?;
    let mut journal = Journal::new(loot.account);
    let own = facts.iter().map(|full| full.fact.clone()).filter(|f| f.account() == loot.account);
    journal.insert(&mut MemoryKv::new(), own);
    let mut epochs = crowd.puppet(REMOVER).client.secrets().await?.epochs;
    epochs.retain(|(epoch, _)| journal.is_member_at(loot.device, *epoch) == Some(true));
    loot.epochs.extend(epochs);
    Ok(loot)
}

/// Every fact and entry in the store, with the seals of every device that is still a member.
async fn copy_store(crowd: &Crowd, nodes: &Local) -> Result<(Vec<FullFact>, Vec<SavedEntry>)> {
    let schedule = &crowd.stage.schedule;
    let (mut facts, mut entries) = (BTreeMap::<FactId, FullFact>::new(), BTreeMap::new());
    for (device, planned) in (0..).zip(&schedule.devices).filter(|(device, _)| *device != PHONE) {
        let secrets = crowd.puppet(device).client.secrets().await?;
        let mut holder =
            Holder::sign_in(&nodes.file, 0, secrets.account, secrets.keyring.keys()).await?;
        let journal = holder.facts(0).await?;
        for (fact, (_, own)) in journal.iter().zip(holder.secrets(&journal).await?) {
            let bare = || FullFact {
                fact: fact.clone(),
                secrets: FactSecrets {
                    seals: Vec::new(),
                    links: own.links.clone(),
                    note: own.note.clone(),
                },
            };
            let seals = &mut facts.entry(fact.id()).or_insert_with(bare).secrets.seals;
            seals.extend(own.seal.map(|seal| (secrets.device, seal)));
        }
        for (chat, _) in
            (0..).zip(&schedule.chats).filter(|(_, chat)| chat.users.contains(&planned.user))
        {
            for stored in holder.entries(crowd.stage.chat(chat)).await? {
                let saved = entries.entry((chat, stored.seq)).or_insert_with(|| SavedEntry {
                    bars: Vec::new(),
                    seq: stored.seq,
                    prev_seq: stored.prev_seq,
                    at_ms: stored.at_ms,
                    hash: stored.hash,
                    entry: stored.entry,
                    hints: Vec::new(),
                    seals: Vec::new(),
                    uptime: None,
                });
                saved.seals.extend(stored.seal.map(|seal| (secrets.account, seal)));
            }
        }
    }
    Ok((facts.into_values().collect(), entries.into_values().collect()))
}

/// Whether the account's last add and its removal each lack the other in their past.
fn are_concurrent(facts: &[FullFact], account: &lanternpost_identity::AccountId) -> bool {
    let own = || facts.iter().map(|full| &full.fact).filter(|fact| fact.account() == *account);
    let Some(removal) = own().find(|fact| matches!(fact.change(), Some(Change::DevicesRemoved(_))))
    else {
        return false;
    };
    own().any(|fact: &Fact| {
        matches!(fact.change(), Some(Change::DeviceAdded(_))) && fact.parents() == removal.parents()
    })
}
