//! Sending the receipts that this device owes, few and late rather than many.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternpost_client::{ChatCommand, ChatId, Error};
use lanternpost_platform::{Instant, sleep, timeout};
use lanternpost_wire::{DELIVERY_RECEIPT_GAP_MS, MAX_SIGNALS, READ_RECEIPT_GAP_MS};
use serde::{Deserialize, Serialize};

use crate::device::{DeviceStatus, ask_chat};
use crate::index::{Row, Seen};
use crate::names::Welcome;
use crate::note::{Flag, place};
use crate::{App, Switch};

const ROW: &[u8] = b"receipts1";
const READ_GAP: Duration = Duration::from_millis(READ_RECEIPT_GAP_MS);
const DELIVERY_GAP: Duration = Duration::from_millis(DELIVERY_RECEIPT_GAP_MS);
const MAX_GAP: Duration = Duration::from_secs(64);
/// Time for a message that has just come to be read, so that one receipt tells of both.
const READING_TIME: Duration = Duration::from_millis(300);
/// How long receipts may hold up a command. Those that are left go with a later one.
const COMMAND_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Owed {
    /// The position in the inbox up to which `chats` is complete.
    inbox: u64,
    /// Each with the `seq` up to which the user has read here, or zero.
    chats: BTreeMap<ChatId, u64>,
}

impl App {
    /// The user has marked as read what `seen` covers, at the message `seq`.
    pub(crate) async fn owe_read_receipt(
        &self,
        chat: ChatId,
        seq: u64,
        seen: &Seen,
    ) -> Result<(), Error> {
        if self.switch(Flag::NoReceipts).await? == Switch::Off {
            return Ok(());
        }
        let owe = |owed: &mut Owed| {
            let read = owed.chats.entry(chat).or_default();
            *read = (seq - place(seq) + seen.floor()).max(*read);
            Ok(())
        };
        Row::update(&self.device, ROW, owe).await
    }

    /// For a command that is about to end. It never fails for this.
    pub(crate) async fn offer_receipts(&self) {
        if self.syncs && self.device.device_status().borrow().state.is_connected() {
            self.within(COMMAND_PATIENCE).send_receipts(true).await.ok();
        }
    }

    /// Sends receipts for as long as it is polled. It does nothing while there is no news.
    pub(crate) async fn keep_sending_receipts<T>(&self) -> T {
        let (mut device_status, mut gap, mut next_delivery) =
            (self.device.device_status(), READ_GAP, Instant::now());
        let news = |now: &DeviceStatus| (now.chats, now.vault);
        while device_status.wait_for(|now| now.state.is_connected()).await.is_ok() {
            sleep(READING_TIME).await;
            let seen = news(&device_status.borrow_and_update());
            let wait = next_delivery.saturating_duration_since(Instant::now());
            let Ok(has_sent) = self.send_receipts(wait.is_zero()).await else {
                gap = MAX_GAP.min(2 * gap);
                let has_synced = device_status.borrow().state.has_synced();
                timeout(gap, device_status.wait_for(|now| now.state.has_synced() != has_synced))
                    .await
                    .ok();
                continue;
            };
            gap = READ_GAP;
            if has_sent {
                next_delivery = Instant::now() + DELIVERY_GAP;
                sleep(READ_GAP - READING_TIME).await;
            }
            let changed = device_status.wait_for(|now| news(now) != seen);
            if !wait.is_zero() {
                timeout(wait, changed).await.ok();
            } else if changed.await.is_err() {
                break;
            }
        }
        std::future::pending().await
    }

    /// Returns whether any were due. Deliveries alone make them so only if they `count`.
    async fn send_receipts(&self, deliveries_count: bool) -> Result<bool, Error> {
        let (_, stored) = Row::read::<Owed>(&self.device, ROW).await?;
        let grown = ChatCommand::InboxChats { after: stored.inbox };
        let (grown, inbox) = ask_chat!(self.device, grown => InboxChats).await?;
        let mut left = BTreeMap::from_iter(grown.into_iter().map(|chat| (chat, 0)));
        left.extend(&stored.chats);
        left.remove(&self.own_chat_id().await?);
        if !left.values().any(|read| deliveries_count || *read > 0) {
            return Ok(false);
        }
        self.check_settings_known().await?;
        if self.switch(Flag::NoReceipts).await? == Switch::Off {
            left.clear();
        }
        let mut due = Vec::new();
        for (chat, read) in std::mem::take(&mut left) {
            match self.welcomes_signals(chat).await? {
                // It is owed if the user accepts.
                Welcome::Request if read > 0 => drop(left.insert(chat, read)),
                Welcome::Blocked | Welcome::Request => {}
                _ if read == 0 && self.is_read_elsewhere(chat).await? => {}
                Welcome::Known | Welcome::Chosen => due.push((chat, read)),
            }
        }
        let mut is_shed = false;
        for part in due.chunks(MAX_SIGNALS) {
            let mut part = part.to_vec();
            if !is_shed {
                let shed =
                    ask_chat!(self.device, ChatCommand::SendReceipts(part.clone()) => Shed).await?;
                part.retain(|(chat, _)| shed.contains(chat));
                is_shed = !part.is_empty();
            }
            left.extend(part);
        }
        let settle = |owed: &mut Owed| {
            owed.inbox = inbox;
            owed.chats.retain(|chat, read| stored.chats.get(chat) != Some(read));
            left.iter().for_each(|(chat, read)| _ = owed.chats.entry(*chat).or_insert(*read));
            Ok(())
        };
        Row::update(&self.device, ROW, settle).await?;
        if is_shed { Err(Error::Unreachable) } else { Ok(!due.is_empty()) }
    }

    /// The device on which it was all read has said more than this one could.
    async fn is_read_elsewhere(&self, chat: ChatId) -> Result<bool, Error> {
        let info = ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await?;
        Ok(self.settings().await?.read_marks(&info).cover_all((info.last_seq, info.last_at_ms)))
    }
}
