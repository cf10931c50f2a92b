//! A tablet returns to a long backlog under many keys, and the store withholds the oldest message.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lanternpost_client::{Config, Failover, Options, Secret};
use lanternpost_wire::{Answer, Body, FromNode, Notice};

use super::probe::Holder;
use super::{Findings, MESSAGE_BYTES, Scale, gather};
use crate::driver::device_options;
use crate::nodes::Local;
use crate::record::Arrival;
use crate::schedule::{Backlog, ChatKind, Schedule, Start};
use crate::{DeviceNo, MessageNo, NEVER, SECOND_US};

const DESKTOP: DeviceNo = 0;
const TABLET: DeviceNo = 1;
const FRIENDS: u32 = 20;
const MESSAGES: usize = 40_000;
const EPOCHS: usize = 300;
/// The backlog's first message, which goes to the group.
const WITHHELD: MessageNo = 0;

pub(super) async fn run(nodes: &Local, scale: Scale) -> Result<Findings> {
    let (messages, epochs) = (scale.of(MESSAGES).max(400), scale.of(EPOCHS));
    let mut schedule = Schedule::default();
    schedule.add_user(&[Start::Online, Start::Asleep]);
    let group = schedule.add_chat(ChatKind::Group, (0..=FRIENDS).collect());
    let mut senders = Vec::new();
    for _ in 0..FRIENDS {
        let (user, devices) = schedule.add_user(&[Start::Online]);
        senders.extend([
            (devices[0], group),
            (devices[0], schedule.add_chat(ChatKind::Contacts, vec![user, 0])),
        ]);
    }
    for &(device, chat) in senders.iter().cycle().take(messages) {
        schedule.add_message(device, chat, MESSAGE_BYTES);
    }
    let backlog = Backlog {
        sleeper: TABLET,
        rotator: DESKTOP,
        messages: 0..messages as MessageNo,
        epochs: epochs as u32,
    };
    schedule.backlogs.push(backlog);
    let gap_sender = senders[0].0;
    let others: BTreeSet<MessageNo> = (0..)
        .zip(&schedule.messages)
        .filter(|(_, m)| m.device != gap_sender)
        .map(|(no, _)| no)
        .collect();
    let reply = schedule.add_message(TABLET, group, MESSAGE_BYTES);

    let home = tempfile::TempDir::with_prefix("lanternpost-lab-tablet-")?;
    let options = |device| {
        let usual = device_options(&nodes.file, Failover::default());
        if device != TABLET {
            return usual;
        }
        let storage = Options::home(home.path(), Secret::generate(&mut rand::rng())).storage;
        Options { storage, config: Config { keep_messages: None, ..usual.config }, ..usual }
    };
    let (crowd, mut fleet) = gather(schedule, options).await?;
    let (stage, tablet) = (crowd.stage.clone(), crowd.puppet(TABLET));
    let clock = &crowd.stage.clock;

    let passes = move |stored: &lanternpost_wire::Stored| {
        stage.identify(stored.entry.id).is_none_or(|(no, _)| no != WITHHELD)
    };
    tablet.client.withhold(Some(Arc::new(move |frame| match frame {
        FromNode::Notice(Notice::Entry(stored)) => passes(stored),
        FromNode::Answer { result: Ok(Answer::Page(page)), .. } => {
            page.entries.retain(&passes);
            true
        }
        _ => true,
    })));
    let woke_us = clock.now_us();
    tablet.arrive(Arrival::Sleeper, woke_us);
    tablet.send(&crowd.stage, reply, woke_us);
    while tablet.shown() < others.len() && clock.now_us() < woke_us + 30 * SECOND_US {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let released_us = clock.now_us();
    tablet.client.withhold(None);
    // The rest must follow unprompted, so the drain, which asks for a sync, waits for it.
    while tablet.shown() < messages && clock.now_us() < released_us + 30 * SECOND_US {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let (unprompted, all_us) = (tablet.shown() >= messages, clock.now_us());
    crowd.drain(&mut fleet).await?;

    let keys = tablet.client.secrets().await?;
    let mut holder = Holder::sign_in(&nodes.file, 0, keys.account, keys.keyring.keys()).await?;
    let generation = |stored: &lanternpost_wire::Stored| match stored.entry.body {
        Body::Message { generation, .. } => Some(generation),
        _ => None,
    };
    let used: BTreeSet<_> =
        holder.entries(crowd.stage.chat(group)).await?.iter().filter_map(generation).collect();
    let record = crowd.finish(&mut fleet).await?;

    let shows = &record
        .devices
        .iter()
        .find(|log| log.device == TABLET)
        .context("the tablet has no log")?
        .shows;
    let early: BTreeSet<_> =
        shows.iter().filter(|show| show.at_us < released_us).map(|show| show.message).collect();
    let others_us = shows
        .iter()
        .filter(|show| others.contains(&show.message))
        .map(|show| show.at_us)
        .max()
        .unwrap_or(NEVER);
    let sent_us = record
        .sends
        .iter()
        .find(|send| send.message == reply)
        .and_then(|send| send.saved_us)
        .unwrap_or(NEVER);

    let mut found = Findings::default();
    found.check_record(&record);
    found.check(
        "the backlog spans enough epochs and channel keys",
        keys.epochs.len() >= epochs && used.len() >= epochs,
    );
    found.check("the withheld message is really held back", !early.contains(&WITHHELD));
    found.check("every other sender's messages show meanwhile", others.is_subset(&early));
    found.check("the rest show unprompted once it is released", unprompted);
    found.check("the tablet sends before it has caught up", sent_us < released_us);
    found.count("messages", messages);
    found.count("channel_keys_in_the_group", used.len());
    found.time("first_send_saved_ms", sent_us - woke_us);
    found.time("other_senders_shown_ms", others_us - woke_us);
    found.time("rest_shown_after_release_ms", all_us - released_us);
    Ok(found)
}
