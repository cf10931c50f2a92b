//! What one busy account does to the latency of someone else's sends.
//!
//! Run by hand: `cargo test --release -p lanternpost-devcluster neighbours -- --ignored --nocapture`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lanternpost_client::{
    ChatId, ChatRef, Client, Content, Options, Person, Probe, SendStatus, SignUp,
};
use lanternpost_identity::{
    Change, FullFact, HolderKeys, Journal, Keyring, MAX_MEMBERS, MemoryKv, Policy, Proposal,
};
use lanternpost_wire::limits::{MAX_PROPOSALS, MAX_SUBMITTED_FACTS, MAX_TEXT_BYTES, PAGE_ENTRIES};
use lanternpost_wire::{Answer, Cast, ClusterFile, End, Failure, Filter, Read, Request};

use crate::world::{Cluster, PATIENCE, read_cluster_file};

const LONG_JOURNAL: usize = 30_000;
const CONNECTIONS: usize = 4;
const WINDOW: Duration = Duration::from_secs(4);

/// An account whose facts are written by hand. A clone stays behind.
#[derive(Clone)]
struct Busy {
    client: Client,
    devices: Vec<Keyring>,
    journal: Journal,
    kv: MemoryKv,
}

async fn sign_up(cluster: &ClusterFile, name: &str) -> Client {
    let client = Client::open(Options::memory(cluster.clone()), |_| ()).unwrap();
    client.sign_up(SignUp::new(name, "first")).await.unwrap();
    client.with_timeout(PATIENCE)
}

fn submission(batch: &[FullFact]) -> Request {
    Request::Submit(batch.iter().map(|full| (full.fact.clone(), full.secrets.clone())).collect())
}

async fn patiently(probe: &mut Probe, request: Request) -> Answer {
    loop {
        match probe.call(request.clone()).await {
            Err(Failure::Unavailable { .. }) => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            answer => return answer.unwrap(),
        }
    }
}

fn policy(number: usize) -> Change {
    let policy = Policy { grant: 1 + (number % 2) as u8, revoke: 1 };
    Change::PolicyChanged { policy, recovery: None }
}

impl Busy {
    async fn new(cluster: &ClusterFile, name: &str) -> (Self, Probe) {
        let client = sign_up(cluster, name).await;
        let secrets = client.secrets().await.unwrap();
        let (journal, kv) = (Journal::new(secrets.account), MemoryKv::new());
        let mut busy = Self { client, devices: vec![secrets.keyring], journal, kv };
        busy.client.set_online(false);
        let mut probe = busy.connect(cluster, 0, 0).await;
        let facts = probe.call(Request::Facts { account: secrets.account, after: 0 }).await;
        let Ok(Answer::Facts(page)) = facts else { panic!("no facts") };
        busy.journal.insert(&mut busy.kv, page.facts);
        let first = probe.call(Request::Secrets(busy.journal.heads())).await;
        let Ok(Answer::Secrets(first)) = first else { panic!("no secrets") };
        busy.devices[0].learn(&mut busy.kv, &busy.journal, first);
        (busy, probe)
    }

    async fn connect(&self, cluster: &ClusterFile, node: usize, device: usize) -> Probe {
        let addr = &cluster.nodes[node % cluster.nodes.len()].addr;
        let mut probe = Probe::connect(cluster, addr).await.unwrap();
        probe.sign_in(self.journal.account(), self.devices[device].keys().signing()).await.unwrap();
        probe
    }

    /// Signed by every device.
    fn propose(&self, change: Change) -> Proposal {
        let first = &self.devices[0];
        let mut proposal = first.propose(&self.kv, &self.journal, change, &[], &mut rand::rng());
        self.devices.iter().for_each(|device| proposal.attest(device.keys()));
        proposal
    }

    fn write(&mut self, change: Change) -> FullFact {
        let (first, proposal) = (&self.devices[0], self.propose(change));
        let full = first.author(&self.kv, &self.journal, &proposal, &[], &mut rand::rng()).unwrap();
        first.accept(&mut self.kv, &mut self.journal, &full);
        full
    }

    async fn commit(&mut self, probe: &mut Probe, changes: impl Iterator<Item = Change>) {
        let batch: Vec<_> = changes.map(|change| self.write(change)).collect();
        assert_eq!(patiently(probe, submission(&batch)).await, Answer::Done);
    }

    /// A batch that is refused only at its last fact, and so costs as much each time.
    fn flawed_batch(mut self, count: usize) -> Vec<Request> {
        let mut batch: Vec<_> = (0..count).map(|number| self.write(policy(number))).collect();
        batch[count - 1].secrets.note.push(0);
        vec![submission(&batch)]
    }
}

struct Bystander {
    cluster: ClusterFile,
    client: Client,
    groups: Vec<ChatId>,
}

impl Bystander {
    /// Sends to every shard in turn, while `busy` makes `requests` as fast as they are answered.
    async fn measure(&self, what: &str, busy: &Busy, requests: Vec<Request>) {
        let (mut floods, served) = (Vec::new(), Arc::new(AtomicUsize::new(0)));
        for number in 0..CONNECTIONS.min(CONNECTIONS * requests.len()) {
            let (mut probe, requests) =
                (busy.connect(&self.cluster, number, 0).await, requests.clone());
            let served = served.clone();
            floods.push(tokio::spawn(async move {
                for request in requests.into_iter().cycle() {
                    let refused =
                        matches!(probe.call(request).await, Err(Failure::Unavailable { .. }));
                    served.fetch_add(usize::from(!refused), Relaxed);
                }
            }));
        }
        let (started, mut times) = (Instant::now(), Vec::new());
        for chat in self.groups.iter().cycle().take_while(|_| started.elapsed() < WINDOW) {
            let begun = Instant::now();
            let sent = self.client.send(ChatRef::Id(*chat), "hello".into()).await.unwrap();
            assert_eq!(sent.status, SendStatus::Saved);
            times.push(begun.elapsed());
        }
        floods.iter().for_each(tokio::task::JoinHandle::abort);
        times.sort();
        let [p50, p99, worst] =
            [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!(
            "{what}, {served:?} served: {} sends, p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}",
            times.len()
        );
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn latency_beside_a_busy_account() {
    let mut nodes = Cluster::new(3);
    let cluster = read_cluster_file(&nodes.cluster_file());
    let client = sign_up(&cluster, "bystander").await;
    let (mut crowded, mut probe) = Busy::new(&cluster, "crowded").await;
    sign_up(&cluster, "friend").await.close().await;
    let mut groups = Vec::new();
    for number in 0..24 {
        let people = vec![Person::Name("friend".into())];
        groups.push(client.create_group(format!("group {number}"), people).await.unwrap());
    }
    let bystander = Bystander { cluster: cluster.clone(), client, groups };
    bystander.measure("nothing", &crowded, Vec::new()).await;

    let (reader, _) = Busy::new(&cluster, "reader").await;
    reader.client.set_online(true);
    let chat = reader.client.open_chat(ChatRef::Name("friend".into())).await.unwrap();
    for _ in 0..16 {
        let text = Content::Text("x".repeat(MAX_TEXT_BYTES));
        reader.client.send(ChatRef::Id(chat), text).await.unwrap();
    }
    let (from, filter, limit) = (End::Oldest, Filter::All, PAGE_ENTRIES);
    let read =
        Request::Read(Read { chat, after: 0, until: u64::MAX, from, filter, limit, bytes: None });
    bystander.measure("full pages", &reader, vec![read]).await;

    let account = crowded.journal.account();
    for _ in 1..MAX_MEMBERS {
        let keys = HolderKeys::generate(&mut rand::rng());
        crowded.commit(&mut probe, [Change::DeviceAdded(keys.enrol(account))].into_iter()).await;
        crowded.devices.push(Keyring::new(account, keys));
    }
    for count in [MAX_SUBMITTED_FACTS, 10] {
        let what = format!("batches of {count} facts signed by all");
        bystander.measure(&what, &crowded, crowded.clone().flawed_batch(count)).await;
    }
    let batch = crowded.clone().flawed_batch(10);
    restart_with_rate(&mut nodes, u32::MAX);
    bystander.measure("batches of 10, with no limit on signatures", &crowded, batch).await;
    let mut probe = crowded.connect(&cluster, 0, 0).await;
    for device in 0..MAX_MEMBERS {
        let mut own = crowded.connect(&cluster, device, device).await;
        let mut after = 0;
        for _ in 0..MAX_PROPOSALS {
            crowded.commit(&mut probe, [Change::EpochRotated].into_iter()).await;
            let signed = crowded.propose(policy(0));
            for copy in [Proposal { attestations: Vec::new(), ..signed.clone() }, signed] {
                let key = crowded.devices[device].keys().signing();
                let cast = Cast::next(account, key, &[], |it| {
                    it.number = after + 1;
                    it.approve(&copy, 0, 0)
                });
                patiently(&mut own, Request::Cast(Cast { after, ..cast }.into())).await;
                after += 1;
            }
        }
    }
    let rotations = (0..2_000).map(|_| submission(&[crowded.write(Change::EpochRotated)]));
    let rotations = rotations.collect();
    let usual_per_s = lanternpost_node::Limits::default().account_signatures_per_s;
    restart_with_rate(&mut nodes, usual_per_s);
    bystander.measure("rotations while the most proposals wait", &crowded, rotations).await;

    restart_with_rate(&mut nodes, u32::MAX);
    let (mut old, mut probe) = Busy::new(&cluster, "old").await;
    let early = old.clone();
    while old.journal.len() < LONG_JOURNAL {
        old.commit(&mut probe, (0..MAX_SUBMITTED_FACTS).map(policy)).await;
    }
    let batch = early.flawed_batch(MAX_SUBMITTED_FACTS);
    bystander.measure("batches dated back, with no limit on signatures", &old, batch.clone()).await;
    restart_with_rate(&mut nodes, usual_per_s);
    bystander.measure("batches dated back behind a long journal", &old, batch).await;
}

fn restart_with_rate(nodes: &mut Cluster, signatures_per_s: u32) {
    nodes.stop_all().unwrap();
    for node in 0..3 {
        nodes.configure(node, |it| it.load.account_signatures_per_s = signatures_per_s).unwrap();
        nodes.restart(node).unwrap();
    }
    std::thread::sleep(Duration::from_secs(5));
}
