//! Plays a schedule on NATS JetStream, and records it as for Lanternpost, so that one checker times both.
//!
//! Each device is one connection. A message is stored in one of eight streams, under its id for deduplication, and
//! republished to the other four devices of its conversation.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_nats::{Client, ConnectOptions, HeaderMap, Request};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use super::CHAT_DEVICES;
use crate::clock::Clock;
use crate::driver::{persist, plaintext};
use crate::record::{self, Arrival, Record, Show, Stay};
use crate::schedule::{Action, Schedule};
use crate::{DeviceNo, MessageNo, Micros, NEVER};

const STREAMS: u32 = 8;
const MESSAGE_ID: &str = "Nats-Msg-Id";
const PATIENCE: Duration = Duration::from_secs(60);
const QUIET: Duration = Duration::from_secs(2);
/// How often connections ping when a node is to fail. At the client's default of a minute, those on a frozen server
/// would never move.
const FAULT_PING: Duration = Duration::from_secs(1);
/// How long a send waits for its answer before it is tried again: short around a fault, and otherwise longer than
/// any queue, so that no message is paid for twice.
const FAULT_RETRY: Duration = Duration::from_millis(250);
const CALM_RETRY: Duration = Duration::from_secs(5);

/// All connections to a JetStream cluster.
pub struct Peer {
    /// What is to happen.
    pub schedule: Schedule,
    /// When things do.
    pub clock: Clock,
    clients: Vec<Client>,
    /// How many of the clients publish.
    publishers: u32,
    shows: Vec<Mutex<Vec<Show>>>,
    sends: Mutex<Vec<record::Send>>,
    sending: TaskTracker,
    listening: Mutex<JoinSet<()>>,
}

fn subject(prefix: &str, device: DeviceNo) -> String {
    format!("{prefix}.{}.{device}", device / CHAT_DEVICES % STREAMS)
}

/// Makes a JetStream request, whose answer has an `error` field if it failed.
async fn ask(client: &Client, subject: String, request: Request) -> Result<()> {
    let answer = client.send_request(subject, request).await?;
    let answer: serde_json::Value = serde_json::from_slice(&answer.payload)?;
    ensure!(answer.get("error").is_none(), "{answer}");
    Ok(())
}

async fn create_streams(addr: &str) {
    let client =
        persist("connecting to NATS", || async { Ok(async_nats::connect(addr).await?) }).await;
    for stream in 0..STREAMS {
        let settings = serde_json::json!({
            "name": format!("S{stream}"),
            "subjects": [format!("in.{stream}.*")],
            "storage": "file",
            "num_replicas": 3,
            "republish": { "src": format!("in.{stream}.*"), "dest": format!("out.{stream}.{{{{wildcard(1)}}}}") },
        });
        let request = || Request::new().payload(settings.to_string().into()).timeout(Some(QUIET));
        persist("creating a stream", || {
            ask(&client, format!("$JS.API.STREAM.CREATE.S{stream}"), request())
        })
        .await;
    }
}

impl Peer {
    /// Creates the streams, and connects and subscribes every device.
    pub async fn connect(
        schedule: Schedule,
        addrs: Vec<String>,
        publishers: Option<u32>,
    ) -> Result<Arc<Self>> {
        timeout(PATIENCE, create_streams(&addrs[0]))
            .await
            .context("the NATS servers did not form a cluster")?;
        let connections = stream::iter(0..schedule.devices.len()).map(|_| {
            let options = ConnectOptions::new().read_buffer_capacity(8_192);
            if schedule.faults.is_empty() { options } else { options.ping_interval(FAULT_PING) }
                .connect(&addrs[..])
        });
        let clients: Vec<_> = connections.buffered(64).try_collect().await?;
        let shows = clients.iter().map(|_| Mutex::default()).collect();
        let (clock, sends, sending, listening) = Default::default();
        let publishers = publishers.unwrap_or(u32::MAX);
        let peer = Arc::new(Self {
            schedule,
            clock,
            clients,
            publishers,
            shows,
            sends,
            sending,
            listening,
        });
        for (device, client) in (0..).zip(&peer.clients) {
            let first = device - device % CHAT_DEVICES;
            let mut subscriptions = Vec::new();
            for other in (first..first + CHAT_DEVICES).filter(|&other| other != device) {
                subscriptions.push(client.subscribe(subject("out", other)).await?);
            }
            client.flush().await?;
            let (listener, mut messages) = (peer.clone(), stream::select_all(subscriptions));
            peer.listening.lock().spawn(async move {
                while let Some(message) = messages.next().await {
                    listener.witness(device, &message);
                }
            });
        }
        Ok(peer)
    }

    fn witness(&self, device: DeviceNo, shown: &async_nats::Message) {
        let at_us = self.clock.now_us();
        let id = shown
            .headers
            .as_ref()
            .and_then(|headers| headers.get(MESSAGE_ID)?.as_str().parse().ok());
        let message = id.unwrap_or(MessageNo::MAX);
        let planned = self.schedule.messages.get(message as usize);
        let intact =
            planned.is_some_and(|planned| shown.payload == plaintext(message, planned.bytes));
        self.shows[device as usize].lock().push(Show {
            seq: 0,
            message,
            offer: 0,
            history: false,
            intact,
            at_us,
        });
    }

    /// Begins to make the schedule's sends, each at its time.
    pub fn play(self: &Arc<Self>) -> JoinHandle<()> {
        let peer = self.clone();
        tokio::task::spawn_blocking(move || {
            for step in &peer.schedule.steps {
                if let Action::Send(message) = step.action {
                    std::thread::sleep(peer.clock.until(step.at_us));
                    tokio::spawn(peer.clone().send(message, step.at_us));
                }
            }
        })
    }

    /// Publishes a message until it is stored.
    pub async fn send(self: Arc<Self>, message: MessageNo, due_us: Micros) {
        let _open = self.sending.token();
        let now_us = self.clock.now_us();
        let mut send = record::Send {
            handed_us: now_us,
            begun_us: now_us,
            ..self.schedule.due(message, due_us)
        };
        let mut headers = HeaderMap::new();
        headers.insert(MESSAGE_ID, message.to_string());
        let retry = if self.schedule.faults.is_empty() { CALM_RETRY } else { FAULT_RETRY };
        let payload = plaintext(message, self.schedule.messages[message as usize].bytes);
        let request = || {
            Request::new()
                .headers(headers.clone())
                .payload(payload.clone().into())
                .timeout(Some(retry))
        };
        let client = &self.clients[(send.device % self.publishers) as usize];
        let publish = async {
            while ask(client, subject("in", send.device), request()).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        send.saved_us = timeout(PATIENCE, publish).await.ok().map(|()| self.clock.now_us());
        self.sends.lock().push(send);
    }

    /// Waits for the last sends and deliveries, closes the connections, and gives the record.
    pub async fn finish(self: Arc<Self>) -> Record {
        self.sending.close();
        self.sending.wait().await;
        sleep(QUIET).await;
        let mut record =
            Record { sends: std::mem::take(&mut self.sends.lock()), ..Record::default() };
        record.run.phase_ends_us.clone_from(&self.schedule.phase_ends_us);
        record.memberships.extend(
            (0..self.schedule.chats.len() as u32).flat_map(|chat| self.schedule.founders(chat)),
        );
        for ((device, planned), shows) in (0..).zip(&self.schedule.devices).zip(&self.shows) {
            let stays = vec![Stay {
                arrival: Arrival::Setup,
                from_us: -NEVER,
                until_us: None,
                current_us: None,
            }];
            let shows = std::mem::take(&mut *shows.lock());
            record.devices.push(record::Device {
                outages: Vec::new(),
                device,
                user: planned.user,
                stays,
                removal: None,
                shows,
                evidence: Vec::new(),
            });
        }
        self.listening.lock().abort_all();
        // Connections close once dropped. One that lost its server first would redial through the next run.
        drop(self);
        sleep(QUIET).await;
        record
    }
}
