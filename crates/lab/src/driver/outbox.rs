//! Offers one device's messages in schedule order, again and again until each is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use lanternpost_client::{Content, MessageId, SendStatus};
use tokio::sync::mpsc;

use super::puppet::{Hold, Puppet};
use super::stage::{Stage, plaintext};
use crate::Micros;

/// How often a device looks whether it has heard of a group that it is to send to.
const LOOK_AGAIN_US: Micros = 5_000;
/// The most offers that a device has open at once.
const MAX_OPEN_OFFERS: usize = 256;
/// A send that ends as unconfirmed is offered anew, and judged like a refused one: no device may
/// show it, unless a restore has lost it.
const MAYBE_LOST: &str = "unconfirmed for good, as the cluster may have lost it";

pub(super) enum Job {
    /// The send at this place in the puppet's list has fallen due.
    Send(usize),
    Settled(MessageId, SendStatus),
    Wake,
    Stop,
}

pub(super) struct Outbox {
    stage: Arc<Stage>,
    puppet: Arc<Puppet>,
    /// Places of the sends that wait to be offered, and of all that have not ended.
    waiting: BTreeSet<usize>,
    unfinished: BTreeSet<usize>,
    received: usize,
    offered: BTreeMap<MessageId, usize>,
    answers: FuturesUnordered<BoxFuture<'static, (MessageId, SendStatus)>>,
    /// Set by a refusal: nothing is offered before then, nor until every open offer has ended.
    paused_until_us: Option<Micros>,
    last_begun_us: Micros,
    /// A device with unsaved sends stays connected.
    hold: Option<Hold>,
}

impl Outbox {
    pub fn new(stage: Arc<Stage>, puppet: Arc<Puppet>) -> Self {
        let (waiting, unfinished, offered, answers) = Default::default();
        let (paused_until_us, hold, last_begun_us) = (None, None, Micros::MIN);
        Self {
            stage,
            puppet,
            waiting,
            unfinished,
            received: 0,
            offered,
            answers,
            paused_until_us,
            last_begun_us,
            hold,
        }
    }

    pub async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        loop {
            let pause = self.paused_until_us.filter(|_| self.offered.is_empty());
            let pause: Option<Duration> = pause.map(|until_us| self.stage.clock.until(until_us));
            tokio::select! {
                job = jobs.recv() => match job {
                    Some(Job::Send(place)) => self.receive(place),
                    Some(Job::Settled(id, SendStatus::Unconfirmed)) => {
                        self.settle(id, SendStatus::Refused(MAYBE_LOST.into()))
                    }
                    Some(Job::Settled(id, status)) => self.settle(id, status),
                    Some(Job::Wake) => {}
                    Some(Job::Stop) | None => return,
                },
                Some((id, status)) = self.answers.next() => self.settle(id, status),
                () = async { tokio::time::sleep(pause.unwrap_or_default()).await }, if pause.is_some() => {
                    self.paused_until_us = None;
                }
            }
            self.offer_waiting().await;
        }
    }

    fn receive(&mut self, place: usize) {
        self.puppet.sends.lock()[place].handed_us = self.stage.clock.now_us();
        self.received = place + 1;
        self.waiting.insert(place);
        self.unfinished.insert(place);
        self.hold.get_or_insert_with(|| self.puppet.hold());
    }

    async fn offer_waiting(&mut self) {
        while let Some(&place) = self.waiting.first() {
            let full = self.offered.len() >= MAX_OPEN_OFFERS;
            if full || self.paused_until_us.is_some() || !self.puppet.progress.borrow().member {
                return;
            }
            let send = self.puppet.sends.lock()[place];
            // No one can type into a group that their device does not list yet.
            if let Some(group) =
                self.stage.unfamiliar_group(send.message).filter(|_| self.puppet.is_member())
                && !self.puppet.client.chat_info(group.into()).await.is_ok_and(|info| !info.left)
            {
                self.paused_until_us = Some(self.stage.clock.now_us() + LOOK_AGAIN_US);
                return;
            }
            let content =
                plaintext(send.message, self.stage.schedule.messages[send.message as usize].bytes);
            let id = self.stage.message_id(send.message, send.refusals);
            self.last_begun_us = self.stage.clock.now_us().max(self.last_begun_us + 1);
            self.puppet.sends.lock()[place].begun_us = self.last_begun_us;
            let answer = self.puppet.client.send_with_id(
                self.stage.address(send.message),
                id,
                Content::Bytes(content),
            );
            self.answers.push(Box::pin(async move {
                (
                    id,
                    answer.await.map_or_else(
                        |error| SendStatus::Refused(error.to_string()),
                        |sent| sent.status,
                    ),
                )
            }));
            self.waiting.remove(&place);
            self.offered.insert(id, place);
        }
    }

    fn settle(&mut self, id: MessageId, status: SendStatus) {
        if status == SendStatus::Unconfirmed {
            return;
        }
        let Some(place) = self.offered.remove(&id) else { return };
        let (now_us, member) = (self.stage.clock.now_us(), self.puppet.is_member());
        let mut sends = self.puppet.sends.lock();
        let send = &mut sends[place];
        if let SendStatus::Refused(reason) = status {
            let wait_us = send.refuse();
            if member {
                tracing::debug!(send.device, send.message, send.chat, now_us, reason, "refused");
                self.puppet.refusals.lock().push(reason);
                self.paused_until_us = self.paused_until_us.max(Some(now_us + wait_us));
                self.waiting.insert(place);
                return;
            }
        } else {
            send.saved_us = Some(now_us);
        }
        self.unfinished.remove(&place);
        let finished = self.unfinished.first().copied().unwrap_or(self.received);
        self.puppet.progress.send_modify(|progress| progress.finished = finished);
        if self.unfinished.is_empty() {
            self.hold = None;
        }
    }
}
