//! A cluster of shards, each with replicas that must always agree.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use lanternpost_identity::AccountId;
use lanternpost_replica::{Kv, Machine, ShardId};
use lanternpost_store::{
    Change, Command, Config, Outcome, Placed, Query, Reply, Shard, ShardCursor, Telling, Work,
    Written,
};
use lanternpost_wire::{Answer, ChatId, Denial, End, Filter, Head, Page, Read, to_bytes};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::ledger::Ledger;

pub const SHARDS: u16 = 4;
/// The first byte of the keys that say what an account may read.
const ACCESS_SPACE: u8 = 11;
const TINY: Config = Config { cache_bytes: 2048 };

pub struct World {
    shards: Vec<Pair>,
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    /// Whether commands are written as version 0.2.0 wrote them.
    pub is_before_upgrade: bool,
    /// The active version.
    pub version: lanternpost_wire::Version,
    /// What the last command gave for delivery.
    pub change: Option<Change>,
    /// How long the last command took the replica that never restarts.
    pub took: Duration,
    /// The last command, as it went into the log.
    pub logged: Vec<u8>,
    pub ledger: Ledger,
    /// What the last command has applied of the prepared changes.
    pub written: Option<Written>,
}

/// `steady` flushes only at the end. `forgetful` keeps evicting, restarts every few commands, and makes a dry
/// run of each. `witness` answers no query, and flushes only to have its keys compared.
struct Pair {
    index: u64,
    steady: (Shard, Kv),
    forgetful: (Shard, Kv),
    witness: (Shard, Kv),
}

/// A copy may be pieced together from any replicas that have applied the same commands.
fn compare_keys(replicas: [&mut (Shard, Kv); 2]) {
    let [first, second] = replicas.map(|(shard, kv)| {
        shard.flush(kv);
        BTreeSet::from_iter(kv.scan(&[], None, usize::MAX))
    });
    let odd: Vec<_> = first.symmetric_difference(&second).take(4).collect();
    assert!(odd.is_empty(), "the replicas' keys differ: {odd:?}");
}

impl Drop for Pair {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            compare_keys([&mut self.steady, &mut self.forgetful]);
            compare_keys([&mut self.steady, &mut self.witness]);
        }
    }
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut world = Self::without_ledger(seed);
        if crate::HAS_LEDGER {
            world.open_ledger();
        }
        world
    }

    pub fn without_ledger(seed: u64) -> Self {
        let replica = |config: &Config, id| {
            let kv = Kv::in_memory();
            (Shard::open(config, id, 0, &kv), kv)
        };
        let pair = |id| Pair {
            index: 0,
            steady: replica(&Config::default(), id),
            forgetful: replica(&TINY, id),
            witness: replica(&Config::default(), id),
        };
        let (shards, rng) = ((0..SHARDS).map(pair).collect(), ChaCha8Rng::seed_from_u64(seed));
        Self {
            shards,
            rng,
            now_ms: 1_800_000_000_000,
            is_before_upgrade: false,
            change: None,
            took: Duration::ZERO,
            logged: Vec::new(),
            ledger: Ledger::default(),
            written: None,
            version: lanternpost_wire::VERSION,
        }
    }

    /// A reply that is held comes once the ledger has been written, unless that is paused.
    pub fn apply(&mut self, command: Command) -> Reply {
        let shard = command.shard(SHARDS);
        let (reply, held) = self.apply_alone(command);
        if self.ledger.is_paused {
            return if held.is_some() { Ok(Outcome::Unwritten(Default::default())) } else { reply };
        }
        let mut late = self.write_records(shard).into_iter();
        late.find(|(change, _)| Some((*change, true)) == held).map_or(reply, |(_, late)| late)
    }

    /// The replica of a shard that never restarts.
    pub fn replica(&self, shard: ShardId) -> &(Shard, Kv) {
        &self.shards[usize::from(shard)].steady
    }

    /// Also returns the change that the reply is held for, and whether that is the command's own.
    pub fn apply_alone(&mut self, command: Command) -> (Reply, Option<(u64, bool)>) {
        let id = command.shard(SHARDS);
        let Pair { index, steady, forgetful, witness } = &mut self.shards[usize::from(id)];
        *index += 1;
        let bytes = if self.is_before_upgrade { as_of_0_2_0(&command) } else { command.encode() };
        let offered = lanternpost_store::Offered::parse(&bytes).filter(|_| !self.is_before_upgrade);
        let bytes = offered.map_or(bytes, |it| steady.0.redact(&it, &steady.1));
        let bytes = Command::stamp(bytes, self.version);
        self.logged = bytes.to_vec();
        forgetful.1.test_dry_run(|kv| drop(forgetful.0.apply(*index, &bytes, kv)));
        forgetful.0.undo();
        let memory = |shard: &Shard| {
            (shard.log_hash(), shard.last_entry(), shard.pending(8), shard.ledger())
        };
        assert_eq!(memory(&steady.0), memory(&forgetful.0), "a dry run has left a trace");
        let [second, first] = [&mut *forgetful, steady].map(|(shard, kv)| {
            let started = Instant::now();
            let applied = shard.apply(*index, &bytes, kv);
            self.took = started.elapsed();
            let answer = match applied.work {
                Work::Held(held) => (held.reply, Some((held.change, held.is_new))),
                work => (work.finish().unwrap(), None),
            };
            (answer, applied.change, applied.written)
        });
        assert_eq!(first, second, "the replicas differ");
        witness.0.apply(*index, &bytes, &mut witness.1);
        if index.is_multiple_of(15) && *index < 1_000 {
            compare_keys([witness, forgetful]);
        }
        if index.is_multiple_of(5) {
            let (shard, kv) = forgetful;
            shard.flush(kv);
            *shard = Shard::open(&TINY, id, *index, kv);
        }
        (self.change, self.written) = (first.1, first.2);
        first.0
    }

    /// Takes from what `account` may read the generation of its leaving, which 0.2.0 did not store.
    pub fn forget_generation_left(&mut self, account: AccountId) {
        let prefix = [&[ACCESS_SPACE], &account.0[..]].concat();
        for Pair { steady, forgetful, witness, .. } in &mut self.shards {
            for (_, kv) in [steady, forgetful, witness] {
                for (key, value) in kv.scan(&prefix, None, 8) {
                    // It is the last field, and a small one takes a byte.
                    kv.put(&key, value.slice(..value.len() - 1));
                }
            }
        }
    }

    /// The last record of each of a shard's history logs.
    pub fn last_records(&self, shard: ShardId) -> Vec<(u64, Vec<u8>)> {
        let Pair { index, steady: (_, kv), .. } = &self.shards[usize::from(shard)];
        let last = |log| Some((log, kv.records(log, 0..u64::MAX, usize::MAX).pop()?.1.into()));
        (0..4 * (index + 1)).filter_map(last).collect()
    }

    pub fn query(&mut self, query: Query) -> Reply {
        let Pair { steady, forgetful, .. } = &mut self.shards[usize::from(query.shard(SHARDS))];
        let [first, second] =
            [steady, forgetful].map(|(shard, kv)| shard.query(&query, kv).finish().unwrap());
        assert_eq!(first, second, "the replicas differ");
        first
    }

    pub fn run(&mut self, command: Command) -> Result<Answer, Denial> {
        self.apply(command).map(answer)
    }

    pub fn ask(&mut self, query: Query) -> Result<Answer, Denial> {
        self.query(query).map(answer)
    }

    pub fn pending(&self) -> Vec<Telling> {
        let owed = |pair: &Pair| {
            assert_eq!(pair.steady.0.pending(8), pair.forgetful.0.pending(8));
            pair.steady.0.pending(8)
        };
        self.shards.iter().flat_map(owed).collect()
    }

    /// Empties every outbox.
    pub fn tell(&mut self) {
        while let Some(Telling { tell, told, .. }) = self.pending().pop() {
            self.apply(tell).unwrap();
            self.apply(told).unwrap();
        }
    }

    /// Registers at the account, and returns the second half of the registration.
    pub fn begin_registration(&mut self, account: AccountId, at: ShardId) -> Command {
        let Ok(Outcome::DeviceSet(device_set, bars, sender_sessions)) =
            self.apply(Command::Register { account, at })
        else {
            panic!("the account exists");
        };
        Command::SetDeviceSets {
            sender_sessions,
            bars,
            shard: at,
            device_sets: vec![(account, device_set)],
        }
    }

    pub fn register(&mut self, account: AccountId, chat: ChatId) {
        let set = self.begin_registration(account, chat.shard(SHARDS));
        self.apply(set).unwrap();
    }

    pub fn read(&mut self, account: AccountId, read: Read) -> Result<Page, Denial> {
        self.ask(Query::Read { asker: Default::default(), account, read }).map(
            |answer| match answer {
                Answer::Page(page) => page,
                other => panic!("not a page: {other:?}"),
            },
        )
    }

    /// The places that `account` can read.
    pub fn readable(&mut self, account: AccountId, chat: ChatId) -> Vec<u64> {
        let page = self.read(account, everything(chat)).unwrap();
        page.entries.iter().map(|stored| stored.seq).collect()
    }

    /// What has grown at one shard, and the next cursor.
    pub fn moved(
        &mut self,
        shard: ShardId,
        account: AccountId,
        cursor: ShardCursor,
    ) -> (Vec<Head>, ShardCursor) {
        match self.query(Query::ChangesSince {
            asker: Default::default(),
            shard,
            account,
            cursor,
            backlog: None,
        }) {
            Ok(Outcome::ChangesSince { heads, cursor, .. }) => (heads, cursor),
            other => panic!("not what moved: {other:?}"),
        }
    }
}

pub fn everything(chat: ChatId) -> Read {
    Read {
        chat,
        after: 0,
        until: u64::MAX,
        from: End::Oldest,
        filter: Filter::All,
        limit: 4096,
        bytes: None,
    }
}

fn answer(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Answer(answer) => answer,
        other => panic!("not an answer: {other:?}"),
    }
}

fn as_of_0_2_0(command: &Command) -> bytes::Bytes {
    let bytes = match command {
        Command::Append { append: it, hash, membership_index, at_ms, .. } => {
            let append = (it.attempt, &it.entry, &it.seals, &it.hints);
            to_bytes(&(1u8, 0u8, append, hash, membership_index, at_ms))
        }
        Command::CancelAttempts { chat, caller, membership_index, attempt } => {
            to_bytes(&(1u8, 1u8, chat, caller, membership_index, attempt))
        }
        Command::Claim { claim, account } => to_bytes(&(1u8, 2u8, claim, account)),
        Command::Create { account, fact, secrets } => to_bytes(&(1u8, 3u8, account, fact, secrets)),
        Command::Register { account, at } => to_bytes(&(1u8, 8u8, account, at)),
        Command::SetDeviceSets { shard, device_sets, .. } => {
            to_bytes(&(1u8, 9u8, shard, device_sets))
        }
        Command::Told { shard, at, accounts } => to_bytes(&(1u8, 10u8, shard, at, accounts)),
        other => panic!("no test has needed {other:?} in that form"),
    };
    bytes.into()
}
