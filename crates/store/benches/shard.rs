//! What one replica pays for a message and for a returning device, on a real disk.
//!
//! `cargo bench -p lanternpost-store -- ACCOUNTS MESSAGES`. Each account has two devices and ten
//! one-to-one conversations, and senders are uniform. One node holds 48 shards, and its clock runs
//! as if 10,000 messages came a second, which decides how often it flushes.

use std::cell::Cell;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use lanternpost_crypto::{Hash, Seal, Signature};
use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_replica::{Disk, Event, Host, JobQueue, Kv, Machine, NodeInfo, ShardId, Tuning};
use lanternpost_store::{
    Applied, Command, Config, DeviceSet, Outcome, Placed, Query, Shard, ShardCursor,
};
use lanternpost_wire::{
    Answer, Append, Audience, Body, ChatId, ENTRY_VERSION, End, Entry, Filter, Hint, KeyRecord,
    MessageId, Origin, Read, RosterEntry, Target, Tip,
};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: u16 = 48;
const PLAINTEXT_BYTES: usize = 100;
/// A nonce, a tag and the content's envelope.
const CIPHER_BYTES: usize = 24 + 16 + 4;
/// Commands in each 10 ms of the node's time.
const BATCH: usize = 100;

thread_local! {
    static APPLYING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static FLUSHING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static WRITING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn timed<T>(total: &'static std::thread::LocalKey<Cell<Duration>>, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    total.set(total.get() + started.elapsed());
    result
}

struct Timed(Shard);

impl Machine for Timed {
    type Config = Config;
    type Output = Applied;

    fn open(config: &Config, shard: ShardId, applied: u64, kv: &Kv) -> Self {
        Self(Shard::open(config, shard, applied, kv))
    }

    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> Applied {
        timed(&APPLYING, || self.0.apply(index, command, kv))
    }

    fn keep(&mut self, kv: &mut Kv) {
        timed(&APPLYING, || self.0.keep(kv));
    }

    fn undo(&mut self) {
        timed(&APPLYING, || self.0.undo());
    }

    fn share(&mut self, config: &Config, replicas: usize) {
        self.0.share(config, replicas);
    }

    fn flush(&mut self, kv: &mut Kv) {
        timed(&FLUSHING, || self.0.flush(kv));
    }
}

struct Bench {
    host: Host<Timed>,
    now_ms: u64,
    open: usize,
    rng: ChaCha8Rng,
}

struct Chat {
    id: ChatId,
    accounts: [AccountId; 2],
    tips: [Tip; 4],
}

impl Bench {
    fn propose(&mut self, command: Command) -> Result<()> {
        self.host.propose(command.shard(SHARDS), command.encode())?;
        self.open += 1;
        if self.open == BATCH { self.pass(10) } else { Ok(()) }
    }

    /// Lets time pass, and does all the work that is due.
    fn pass(&mut self, time_ms: u64) -> Result<()> {
        self.now_ms += time_ms;
        let mut busy = true;
        while std::mem::take(&mut busy) {
            self.host.advance(self.now_ms);
            while let Some(event) = self.host.next_event() {
                busy = true;
                match event {
                    Event::Job(job) if job.queue() == JobQueue::State => {
                        self.host.job_done(timed(&WRITING, || job.run()));
                    }
                    Event::Job(job) => self.host.job_done(job.run()),
                    Event::Applied { output, .. } => match output.work.finish()?? {
                        Outcome::Answer(Answer::Saved(_) | Answer::Published(_)) => self.open -= 1,
                        other => bail!("not saved: {other:?}"),
                    },
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn rest(&mut self) -> Result<()> {
        (0..Tuning::default().flush_every_ms / 5).try_for_each(|_| self.pass(10))?;
        ensure!(self.open == 0, "{} commands were never applied", self.open);
        Ok(())
    }

    fn write(&mut self, chat: &mut Chat, writer: usize, body: Body) -> Result<()> {
        let (account, tip) = (chat.accounts[writer / 2], &mut chat.tips[writer]);
        let seal = || (chat.accounts[1], Seal::junk(&mut self.rng));
        let seals = Vec::from_iter(matches!(body, Body::Key(_)).then(seal));
        let entry = Arc::new(Entry {
            version: ENTRY_VERSION,
            original: None,
            chat: chat.id,
            account,
            device: device(&account, writer % 2),
            epoch: FactId(account.0),
            n: tip.n + 1,
            prev: tip.hash,
            id: MessageId(self.rng.random()),
            body,
            signature: Signature(self.rng.random()),
        });
        *tip = Tip { n: entry.n, hash: entry.hash() };
        let target = Target::new(ChatId(self.rng.random()), 1_000, &tip.hash);
        let hints = vec![Hint { target, audience: Audience::Only(Vec::new()) }];
        let (append, at_ms) = (
            Append {
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
                attempt: 0,
                key_record: Default::default(),
                entry,
                seals,
                hints,
            },
            1 << 41 | self.now_ms,
        );
        self.propose(Command::Append {
            append,
            hash: tip.hash,
            membership_index: 1,
            at_ms,
            uptime: None,
        })
    }

    fn found(&mut self, accounts: [AccountId; 2]) -> Result<Chat> {
        let id = ChatId::direct(&accounts[0], &accounts[1]);
        let device_set = |account: AccountId| {
            let devices = vec![device(&account, 0), device(&account, 1)];
            (account, DeviceSet { index: 1, epoch: FactId(account.0), devices })
        };
        let (shard, device_sets) = (id.shard(SHARDS), accounts.map(device_set).into());
        self.propose(Command::SetDeviceSets {
            sender_sessions: Vec::new(),
            bars: Vec::new(),
            shard,
            device_sets,
        })?;
        let seat =
            |account: AccountId| RosterEntry { account, epoch: FactId(account.0), admin: false };
        let record = KeyRecord {
            generation: 1,
            origin: Origin::Direct,
            roster: accounts.map(seat).into(),
            added: accounts.into(),
            removed: Vec::new(),
            restated: Vec::new(),
            heads: Vec::new(),
            commitment: Hash::default(),
            previous: None,
            info: Bytes::new(),
        };
        let mut chat = Chat { id, accounts, tips: Default::default() };
        self.write(&mut chat, 0, Body::Key(record.into()))?;
        Ok(chat)
    }

    fn chatter(&mut self, chats: &mut [Chat], messages: usize) -> Result<()> {
        for _ in 0..messages {
            let mut ciphertext = vec![0; PLAINTEXT_BYTES + CIPHER_BYTES];
            self.rng.fill_bytes(&mut ciphertext);
            let (chat, writer) = (self.rng.random_range(..chats.len()), self.rng.random_range(..4));
            let body = Body::Message { generation: 1, ciphertext: ciphertext.into() };
            self.write(&mut chats[chat], writer, body)?;
        }
        self.rest()
    }

    /// The mean microseconds of a query about a random conversation: on a lane's thread, and off it.
    fn ask(&mut self, chats: &[Chat], query: impl Fn(&Chat) -> Query) -> Result<[f64; 2]> {
        const TIMES: u32 = 20_000;
        let mut spent = [Duration::ZERO; 2];
        for _ in 0..TIMES {
            let query = query(&chats[self.rng.random_range(..chats.len())]);
            let started = Instant::now();
            let work = self.host.read(query.shard(SHARDS), |shard, kv| shard.0.query(&query, kv));
            let asked = Instant::now();
            match work.context("no replica")?.finish()?? {
                Outcome::ChangesSince { heads, .. } => {
                    let all = matches!(query, Query::ChangesSince { cursor, .. } if cursor.listed().is_none());
                    ensure!(!all || !heads.is_empty(), "nothing moved");
                }
                Outcome::Answer(Answer::Page(page)) => ensure!(page.until == page.head, "too few"),
                other => bail!("not asked for: {other:?}"),
            }
            spent = [spent[0] + (asked - started), spent[1] + asked.elapsed()];
        }
        Ok(spent.map(|time| time.as_secs_f64() * 1e6 / f64::from(TIMES)))
    }
}

fn device(account: &AccountId, number: usize) -> DeviceId {
    DeviceId(Hash::of("device", &[&account.0, &[number as u8]]).0)
}

/// Everything but the log, which is trimmed.
fn state_bytes(dir: &Path) -> u64 {
    let files = walkdir::WalkDir::new(dir.join("state")).into_iter().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

fn main() -> Result<()> {
    let mut sizes = std::env::args().filter_map(|argument| argument.parse().ok());
    let (people, messages) = (sizes.next().unwrap_or(2_000), sizes.next().unwrap_or(1_000_000));
    let dir = tempfile::tempdir()?;
    let me = NodeInfo { id: 1, name: "bench".into(), addr: String::new(), zone: String::new() };
    let (founders, tuning) = (vec![me.clone()], Tuning::default());
    let config = lanternpost_replica::Config {
        me,
        founders,
        shards: SHARDS,
        replicas: 1,
        seed: 1,
        version: lanternpost_wire::VERSION,
        tuning,
    };
    let host = Host::open(config, Config::default(), Disk::open(dir.path())?, 0)?;
    let mut bench = Bench { host, now_ms: 0, open: 0, rng: ChaCha8Rng::seed_from_u64(1) };
    bench.rest()?;

    let accounts: Vec<_> = (0..people).map(|_| AccountId(bench.rng.random())).collect();
    let pairs = (0..people).flat_map(|a| (1..=5).map(move |step| [a, (a + step) % people]));
    let chats = pairs.map(|pair| bench.found(pair.map(|number| accounts[number])));
    let mut chats = chats.collect::<Result<Vec<_>>>()?;
    bench.chatter(&mut chats, messages / 2)?;

    let before_bytes = state_bytes(dir.path());
    let _warm_up = [&APPLYING, &FLUSHING, &WRITING].map(|total| total.take());
    bench.chatter(&mut chats, messages)?;
    let [apply, flush, write] = [&APPLYING, &FLUSHING, &WRITING]
        .map(|total| total.take().as_secs_f64() * 1e6 / messages as f64);
    let stored = state_bytes(dir.path()).saturating_sub(before_bytes) as usize / messages;
    println!("{} conversations, {messages} messages", chats.len());
    println!("a message: apply {apply:.2} µs, write-back {flush:.2} µs, to disk {write:.2} µs");
    println!("stored: {} B beyond the plaintext", stored.saturating_sub(PLAINTEXT_BYTES));

    let moved = |chat: &Chat, cursor| Query::ChangesSince {
        asker: Default::default(),
        backlog: None,
        shard: chat.id.shard(SHARDS),
        account: chat.accounts[0],
        cursor,
    };
    let mut cursors = HashMap::new();
    for chat in &chats {
        let query = moved(chat, ShardCursor::default());
        let work = bench.host.read(query.shard(SHARDS), |shard, kv| shard.0.query(&query, kv));
        if let Outcome::ChangesSince { cursor, .. } = work.context("no replica")?.finish()?? {
            cursors.insert(chat.id, cursor);
        }
    }
    let [all, _] = bench.ask(&chats, |chat| moved(chat, ShardCursor::default()))?;
    let [none, _] = bench.ask(&chats, |chat| moved(chat, cursors[&chat.id]))?;
    println!("what moved at one shard: {all:.1} µs if everything has, {none:.1} µs if nothing has");
    let latest = |chat: &Chat| {
        let (from, filter) = (End::Newest, Filter::All);
        let read =
            Read { chat: chat.id, after: 0, until: u64::MAX, from, filter, limit: 3, bytes: None };
        Query::Read { asker: Default::default(), account: chat.accounts[0], read }
    };
    let [check, read] = bench.ask(&chats, latest)?;
    println!("the latest three entries: check {check:.1} µs, read {read:.1} µs");
    Ok(())
}
