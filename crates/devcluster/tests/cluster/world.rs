//! A cluster, people who keep sending on it, and the check of what it kept.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanternpost_admin::ClusterStatus;
use lanternpost_client::{
    ChatEvent, ChatRef, Client, Content, Event, MessageId, Options, Probe, SendStatus, Sent, SignUp,
};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::Report;
use lanternpost_wire::{ClusterFile, Failure, Outage, Request};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_lanternpost-node");
/// How long anything that must happen may take, on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A local cluster that shows its logs if a test fails.
pub struct Cluster {
    inner: LocalCluster,
    _dir: TempDir,
}

impl Cluster {
    pub fn new(nodes: usize) -> Self {
        Self::with(nodes, |_| ())
    }

    pub fn with(nodes: usize, change: impl FnOnce(&mut LocalOptions)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut options = LocalOptions::new(PROGRAM, dir.path(), nodes);
        options.shards = 12;
        change(&mut options);
        Self { inner: LocalCluster::start(options).unwrap(), _dir: dir }
    }

    /// Starts a node again, and waits until it holds all its replicas.
    pub fn revive(&mut self, index: usize) {
        self.restart(index).unwrap();
        self.wait_ready(PATIENCE).unwrap();
        self.wait_settled(PATIENCE).unwrap();
    }

    /// The first status of which `holds` is true. Nodes that answer too late mean "not yet".
    pub fn wait_for_status(
        &self,
        what: &str,
        mut holds: impl FnMut(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let mut found = None;
        wait_until(what, || {
            found = self.status().ok().filter(&mut holds);
            found.is_some()
        });
        found.unwrap()
    }

    /// The first status in which so many nodes have answered in time, and no shard is between leaders.
    pub fn status_from(&self, nodes: usize) -> ClusterStatus {
        self.wait_for_status("the nodes report", |status| {
            status.nodes.iter().filter(|node| node.report.is_some()).count() >= nodes
                && status.nodes.iter().map(|node| node.leads).sum::<usize>() == status.shards
        })
    }

    /// Waits until every node knows each shard to be led by its first home. Until then a settled
    /// cluster still hands shards over, and for a moment each of those has no leader.
    pub fn wait_for_last_hand_over(&self) {
        self.wait_for_status("each shard is led by its first home", |status| {
            status.nodes.iter().all(|node| {
                let Some(Report { map: Some(map), status, .. }) = &node.report else {
                    return false;
                };
                map.placement.iter().map(|homes| homes.first().copied()).eq(status.leaders.clone())
            })
        });
    }
}

impl std::ops::Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.inner
    }
}

impl std::ops::DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.inner
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{}",
                self.status().map_or_else(|error| error.to_string(), |status| status.to_string())
            );
            for (index, node) in self.nodes().iter().enumerate() {
                eprintln!("--- {}\n{}", node.name, self.log_tail(index));
            }
        }
    }
}

pub fn read_cluster_file(path: &Path) -> ClusterFile {
    ClusterFile::parse(&std::fs::read_to_string(path).unwrap()).unwrap()
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// How each send ended, by sender, in the order of sending.
#[derive(Default)]
struct Ledger {
    sent: BTreeMap<usize, Vec<Sent>>,
    settled: BTreeMap<MessageId, SendStatus>,
    shown: BTreeMap<usize, Vec<MessageId>>,
    /// The address of the node at which each person is signed in.
    gateways: BTreeMap<usize, String>,
}

/// People in a ring, each of whom writes to the next.
pub struct People {
    pub runtime: Runtime,
    pub clients: Vec<Client>,
    ledger: Arc<Mutex<Ledger>>,
    stop: Arc<AtomicBool>,
    senders: Vec<JoinHandle<()>>,
}

fn name(person: usize) -> String {
    format!("person{person}")
}

impl People {
    pub fn sign_up(cluster_file: &Path, count: usize) -> Self {
        Self::invited(cluster_file, vec![None; count])
    }

    /// Signs up at least three people, and has each send one message.
    pub fn invited(cluster_file: &Path, invitations: Vec<Option<String>>) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let ledger = Arc::<Mutex<Ledger>>::default();
        let clients = runtime.block_on(async {
            let mut clients = Vec::new();
            for (person, invitation) in invitations.into_iter().enumerate() {
                let ledger = ledger.clone();
                let record = move |event| match event {
                    Event::Chat(ChatEvent::Settled { id, status, .. }) => {
                        drop(ledger.lock().unwrap().settled.insert(id, status))
                    }
                    Event::Chat(ChatEvent::Message(message)) => {
                        ledger.lock().unwrap().shown.entry(person).or_default().push(message.id)
                    }
                    Event::Online { node } => {
                        drop(ledger.lock().unwrap().gateways.insert(person, node))
                    }
                    Event::Offline => drop(ledger.lock().unwrap().gateways.remove(&person)),
                    _ => {}
                };
                let client =
                    Client::open(options(cluster_file), record).unwrap().with_timeout(PATIENCE);
                client
                    .sign_up(SignUp { invitation, ..SignUp::new(name(person), "first") })
                    .await
                    .unwrap();
                clients.push(client);
            }
            clients
        });
        let people = Self { runtime, clients, ledger, stop: Arc::default(), senders: Vec::new() };
        people.all_send();
        people
    }

    /// Waits until everyone is signed in at `addr`, and that node no longer holds calls in hope of a leader.
    pub fn wait_until_stranded_at(&self, cluster_file: &Path, addr: &str) {
        let file = read_cluster_file(cluster_file);
        let ask = || async {
            let mut probe = Probe::connect(&file, addr).await.ok()?;
            probe.call(Request::FindName("nobody".into())).await.err()
        };
        wait_until("the node refuses for want of a majority", || {
            let failure = self.runtime.block_on(ask());
            matches!(failure, Some(Failure::Unavailable { why: Outage::NoMajority, .. }))
        });
        wait_until("everyone is signed in there", || {
            let ledger = self.ledger.lock().unwrap();
            ledger.gateways.values().filter(|node| *node == addr).count() == self.clients.len()
        });
    }

    pub fn chat_of(&self, person: usize) -> ChatRef {
        ChatRef::Name(name((person + 1) % self.clients.len()))
    }

    /// Sends one message, and returns how that ended within `timeout`.
    pub fn send(&self, person: usize, timeout: Duration) -> SendStatus {
        let sending = self.clients[person]
            .with_timeout(timeout)
            .send(self.chat_of(person), Content::Text("hello".into()));
        let sent = self.runtime.block_on(sending).unwrap();
        self.ledger.lock().unwrap().sent.entry(person).or_default().push(sent.clone());
        sent.status
    }

    /// Has everyone send one message, which must be saved.
    pub fn all_send(&self) {
        (0..self.clients.len())
            .for_each(|person| assert_eq!(self.send(person, PATIENCE), SendStatus::Saved));
    }

    /// Has everyone keep four sends of `bytes` in flight, with a `pause` between rounds and the
    /// default timeout, until [`People::stop`].
    pub fn start(&mut self, bytes: usize, pause: Duration) {
        self.stop.store(false, Relaxed);
        for (person, client) in self.clients.iter().enumerate() {
            let client = client.with_timeout(Duration::from_secs(10));
            let (chat, ledger, stop) =
                (self.chat_of(person), self.ledger.clone(), self.stop.clone());
            self.senders.push(self.runtime.spawn(async move {
                while !stop.load(Relaxed) {
                    for sending in [(); 4]
                        .map(|()| client.send(chat.clone(), Content::Text("x".repeat(bytes))))
                    {
                        let sent = sending.await.unwrap();
                        ledger.lock().unwrap().sent.entry(person).or_default().push(sent);
                    }
                    tokio::time::sleep(pause).await;
                }
            }));
        }
    }

    pub fn start_chatting(&mut self) {
        self.start(300, Duration::from_millis(20));
    }

    pub fn stop(&mut self) {
        self.stop.store(true, Relaxed);
        self.senders.drain(..).for_each(|sender| self.runtime.block_on(sender).unwrap());
    }

    fn saved_by(&self, person: usize) -> usize {
        self.ledger.lock().unwrap().sent[&person]
            .iter()
            .filter(|sent| sent.status == SendStatus::Saved)
            .count()
    }

    /// Waits until everyone has had `more` further messages saved.
    pub fn wait_for_saves(&self, more: usize) {
        let targets: Vec<usize> =
            (0..self.clients.len()).map(|person| self.saved_by(person) + more).collect();
        wait_until("everyone's sends are saved", || {
            targets.iter().enumerate().all(|(person, &target)| self.saved_by(person) >= target)
        });
    }

    pub fn assert_no_send_failed(&self) {
        let ledger = self.ledger.lock().unwrap();
        let failed: Vec<&Sent> = ledger
            .sent
            .values()
            .flatten()
            .filter(|sent| sent.status != SendStatus::Saved)
            .collect();
        assert!(failed.is_empty(), "{} sends failed, the first as {:?}", failed.len(), failed[0]);
    }

    /// The ids of a person's saved messages, in order, once every send has been settled.
    pub fn saved(&self, person: usize) -> Vec<MessageId> {
        let outcomes = || -> Vec<(MessageId, SendStatus)> {
            let ledger = self.ledger.lock().unwrap();
            let outcome = |sent: &Sent| {
                (sent.id, ledger.settled.get(&sent.id).unwrap_or(&sent.status).clone())
            };
            ledger.sent[&person].iter().map(outcome).collect()
        };
        wait_until("every send is settled", || {
            outcomes().iter().all(|(_, status)| *status != SendStatus::Unconfirmed)
        });
        outcomes()
            .into_iter()
            .filter(|(_, status)| *status == SendStatus::Saved)
            .map(|(id, _)| id)
            .collect()
    }

    pub fn wait_until_shown(&self, sender: usize, id: MessageId) {
        let next = (sender + 1) % self.clients.len();
        wait_until("it is shown", || self.ledger.lock().unwrap().shown[&next].contains(&id));
    }

    /// What the cluster holds of a person's conversation, read by a device that has no cache.
    pub fn stored(&self, cluster_file: &Path, person: usize) -> Vec<MessageId> {
        self.runtime.block_on(async {
            let mut options = options(cluster_file);
            options.config.report_history = true;
            let (history, mut loaded) = tokio::sync::mpsc::unbounded_channel();
            let record = move |event| {
                if let Event::Chat(ChatEvent::History(message)) = event {
                    history.send((message.chat, message.seq, message.id)).ok();
                }
            };
            let reader = Client::open(options, record).unwrap().with_timeout(10 * PATIENCE);
            let linking = reader.link(name(person), "reader").await.unwrap();
            self.clients[person].approve(linking.code).await.unwrap();
            reader.joined().await.unwrap();
            reader.sync().await.unwrap();
            let chat = reader.chat_info(self.chat_of(person)).await.unwrap().chat;
            reader.close().await;
            let mut messages: Vec<_> = std::iter::from_fn(|| loaded.try_recv().ok())
                .filter(|message| message.0 == chat)
                .collect();
            messages.sort();
            messages.into_iter().map(|message| message.2).collect()
        })
    }

    /// Checks that exactly the saved messages were shown, once and in order, and are still stored.
    pub fn check(mut self, cluster_file: &Path) {
        self.stop();
        for person in 0..self.clients.len() {
            let (saved, next) = (self.saved(person), (person + 1) % self.clients.len());
            let shown =
                || self.ledger.lock().unwrap().shown.get(&next).cloned().unwrap_or_default();
            wait_until("all that was saved is shown", || shown().len() >= saved.len());
            assert!(shown() == saved, "person {next} was not shown just what was saved");
            let stored = self.stored(cluster_file, person);
            assert!(
                stored == saved,
                "{} of person {person}'s messages were saved, but {} are stored",
                saved.len(),
                stored.len()
            );
        }
    }
}

fn options(cluster_file: &Path) -> Options {
    let mut options = Options::memory(read_cluster_file(cluster_file));
    options.config.keep_messages = Some(8);
    options
}
