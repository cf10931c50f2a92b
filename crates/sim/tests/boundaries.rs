//! Signed-in calls whose numbers, lists and cursors are at their limits, against real shards.
//!
//! A panic in a command or a gateway ends the test. One in a query shows as an unknown outcome,
//! which nothing else causes on a sound cluster. `BOUNDARY_SEEDS=1000` runs it for longer.

use bytes::Bytes;
use lanternpost_client::{ChatCommand, ChatRef};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, Fact, FactId, HolderKeys};
use lanternpost_sim::{Setup, World};
use lanternpost_wire::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CALLS_PER_SEED: usize = 2_000;
const CURSOR_VERSION: u8 = 3;

/// Draws calls about things that exist, so that they get past the first check.
struct Draw {
    rng: ChaCha8Rng,
    callers: Vec<(AccountId, HolderKeys)>,
    chats: Vec<ChatId>,
    facts: Vec<Fact>,
    file: FileId,
}

/// One shard with groups, a member that has left, a removed device that wrote, and a file.
fn scene(seed: u64) -> (World, Draw) {
    let mut world = World::with(seed, Setup { shards: 1, ..Setup::default() });
    let [ada, bo, cy] = ["ada", "bo", "cy"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[ada]);
    let callers = Vec::from([ada, bo, cy, phone].map(|who| world.keys(who)));
    let mut chats = vec![ChatId::direct(&callers[0].0, &callers[1].0)];
    world.say(ada, "@bo", "hello");
    for title in ["one", "two"] {
        chats.push(world.create_group(ada, title, &["bo", "cy"]));
        for who in [ada, bo, cy, phone] {
            world.sync(who);
            world.say(who, title, "hello");
        }
    }
    world.chat(cy, ChatCommand::LeaveGroup(ChatRef::Id(chats[1])));
    world.remove(&[ada], phone);
    world.say(ada, "@bo", "again");
    let upload = world.new_upload(ada, chats[0], 2);
    assert_eq!(upload.complete(&mut world, 1).and_then(|()| upload.send(&mut world, 1)), Ok(()));
    [ada, bo, cy, phone].into_iter().for_each(|who| world.crash(who));
    let mut facts = Vec::new();
    for (account, keys) in &callers[..3] {
        match world.ask(1, *account, keys, Request::Facts { account: *account, after: 0 }) {
            Ok(Answer::Facts(page)) => facts.extend(page.facts),
            other => panic!("no facts: {other:?}"),
        }
    }
    (world, Draw { rng: ChaCha8Rng::seed_from_u64(seed), callers, chats, facts, file: upload.id() })
}

impl Draw {
    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.rng).expect("there are some").clone()
    }

    fn number(&mut self) -> u64 {
        let edge = self.pick(&[0, 0, 1 << 16, 1 << 31, 1 << 32, 1 << 48, 1u64 << 63]);
        match self.rng.random_range(0..4) {
            0 => self.rng.random_range(0..8),
            1 => self.rng.random_range(0..100),
            _ => edge.wrapping_add_signed(self.pick(&[-2, -1, -1, 0, 1])),
        }
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.pick(&[0, 1, 1, 2, 3, 64, 65])).map(|_| item(self)).collect()
    }

    fn maybe<T>(&mut self, item: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.rng.random_bool(0.7).then(|| item(self))
    }

    fn bytes(&mut self) -> Bytes {
        self.list(|it| it.number() as u8).into()
    }

    fn caller(&mut self) -> &(AccountId, HolderKeys) {
        self.callers.choose(&mut self.rng).expect("there are some")
    }

    fn account(&mut self) -> AccountId {
        self.caller().0
    }

    fn device(&mut self) -> DeviceId {
        self.caller().1.id()
    }

    fn chat(&mut self) -> ChatId {
        *self.chats.choose(&mut self.rng).expect("there are some")
    }

    fn fact(&mut self) -> Fact {
        self.facts.choose(&mut self.rng).expect("there are some").clone()
    }

    fn epoch(&mut self) -> FactId {
        self.fact().id()
    }

    fn lost_fact(&mut self) -> LostFact {
        LostFact { fact: self.fact(), secrets: Default::default(), receipt: Default::default() }
    }

    fn tip(&mut self) -> Tip {
        Tip { n: self.number(), hash: Hash::default() }
    }

    fn position(&mut self) -> Position {
        Position { chat: self.chat(), seq: self.number() }
    }

    fn session(&mut self) -> SenderSession {
        SenderSession { number: self.number(), tag: [0; 8] }
    }

    fn changes_since(&mut self) -> Request {
        let commit = |it: &mut Self| (it.number(), LogHash::default());
        let listed = self.maybe(|it| (it.chat(), it.number(), commit(it)));
        let shard = self.pick(&[0, 0, 0, 0, 1, u16::MAX]);
        let place = (shard, listed, self.maybe(commit), self.maybe(commit));
        let cursor = to_bytes(&(CURSOR_VERSION, vec![place; self.pick(&[1, 1, 1, 2])])).into();
        let backlog = self.maybe(|it| WantedBacklog {
            after_ms: it.number(),
            places: it.list(Self::position),
            bytes: it.number() as u32,
        });
        Request::ChangesSince { cursor, backlog }
    }

    fn read(&mut self) -> Read {
        use Filter::{All, Control, HistoryCheckpoints, Succession};
        Read {
            chat: self.chat(),
            after: self.number(),
            until: self.number(),
            from: self.pick(&[End::Oldest, End::Newest]),
            filter: self.pick(&[All, Control, Succession, HistoryCheckpoints]),
            limit: self.number() as u32,
            bytes: self.maybe(|it| it.number() as u32),
        }
    }

    fn cast(&mut self, account: AccountId, keys: &HolderKeys, held: &[HeldBallot]) -> Cast {
        let round = Round { proposal: Default::default(), number: self.number() };
        Cast::next(account, keys.signing(), held, |ballot| {
            ballot.number = self.maybe(|_| ballot.number).unwrap_or_else(|| self.number());
            ballot.approvals = self.list(|it| Approval { round, era: it.number(), adds: None });
            match self.rng.random_range(0..4) {
                0 => Act::Renew,
                1 => ballot.ask(&self.list(|_| DeviceId::default())),
                2 => ballot.spare(&self.list(Self::device)),
                _ => ballot.decline(round),
            }
        })
    }

    /// An entry that is right for `state`, but for a few of its numbers.
    fn append(&mut self, mut entry: Entry, keys: &HolderKeys, state: &ChatState) -> Append {
        let mostly =
            |it: &mut Self, right| if it.rng.random_bool(0.8) { right } else { it.number() };
        let Body::Key(mut record) = entry.body else { panic!("not a key record") };
        let generation = mostly(self, record.generation);
        record.generation = mostly(self, record.generation.wrapping_add(1));
        let (group, account, epoch) = (self.chat(), self.account(), self.epoch());
        let bodies = [
            Body::Message { generation, ciphertext: vec![0; 60].into() },
            Body::Message { generation, ciphertext: self.bytes() },
            Body::ChainEnd { device: self.device(), tip: self.tip(), last_fact: None },
            Body::KeyRequest { generation, epoch },
            Body::KeyRepair { generation, account, epoch },
            Body::GroupKeyRequest { group, generation, epoch },
            Body::GroupKeyRepair { group, generation, account, epoch },
            Body::LeaveAt { generation, record_seq: self.number() },
            Body::Group { heads: record.heads.clone() },
            Body::Key(record),
        ];
        (entry.body, entry.original) = (self.pick(&bodies), None);
        (entry.n, entry.prev) = (mostly(self, state.tip.n + 1), state.tip.hash);
        entry.id = MessageId(self.rng.random());
        entry.sign(keys.signing());
        let hint = |it: &mut Self| {
            let (chat, seq, rank) = (it.chat(), it.number(), it.number());
            let target = Target { chat, seq, entry: LogHash::default(), rank };
            Hint { target, audience: Audience::Everyone }
        };
        Append {
            attempt: mostly(self, state.attempt.into()) as u32,
            entry: entry.into(),
            seals: Vec::new(),
            hints: self.list(hint),
            key_record: LogHash::default(),
            run: self.maybe(Self::number).filter(|_| self.rng.random()),
            is_quiet: self.maybe(|it| it.rng.random()),
            read_to: self.maybe(Self::number),
            file: self.rng.random_bool(0.1).then_some(self.file),
            amends: None,
        }
    }

    /// `ask` makes a call as the same device.
    fn call(
        &mut self,
        (own, keys): (AccountId, &HolderKeys),
        mut ask: impl FnMut(Request) -> Result<Answer, Failure>,
    ) -> Option<Request> {
        let (chat, account, file, number) = (self.chat(), self.account(), self.file, self.number());
        Some(match self.rng.random_range(0..64) {
            0 => Request::Facts { account, after: number },
            1 => Request::Secrets(self.list(Self::epoch)),
            2 => Request::SecretsFor { holder: self.device(), epochs: self.list(Self::epoch) },
            3 => Request::Submit(self.list(|it| (it.fact(), Default::default()))),
            4 => Request::Resubmit(self.list(|it| (it.fact(), Default::default()))),
            5 => Request::GiveBack(self.lost_fact().into()),
            6 => Request::GiveBackTogether(self.list(Self::lost_fact)),
            7 => Request::Register { chat, accounts: self.list(Self::account) },
            8 => Request::CancelAttempts { chat, attempt: number as u32 },
            9 => Request::BeginSenderSession { after: self.session(), run: self.session() },
            10 => {
                let (after, run) = (self.session(), self.session());
                let begun = ask(Request::BeginSenderSession { after, run });
                let Ok(Answer::SenderSession(after)) = begun else { return None };
                Request::BeginSenderSession { after, run }
            }
            11 => Request::EndSenderSessions { before: number },
            12 => {
                let stance = self.pick(&[Stance::Stranger, Stance::Known, Stance::Blocked]);
                Request::SetStance { account, stance, turn: number }
            }
            13 => Request::SetMuted { chats: self.list(Self::chat), turn: number },
            14 => Request::Acquaintances { after: self.maybe(|_| AccountId([number as u8; 32])) },
            15 => {
                let after = FactCursor { count: number, hash: Hash::default() };
                Request::GroupFacts { chat, after, bytes: None }
            }
            16 => {
                let listed =
                    ask(Request::GroupFacts { chat, after: Default::default(), bytes: None });
                let Ok(Answer::GroupFacts(page)) = listed else { return None };
                let renumber = |held| HeldFact { seq: self.number(), ..held };
                let facts = page.facts.into_iter().map(renumber).collect();
                Request::ReturnFacts { chat: self.chat(), facts, cuts: Vec::new(), seats: None }
            }
            17 => {
                let piece = |it: &mut Self| Piece { bytes: it.number() as u32, ..Piece::of(b"") };
                Request::StoreFile { chat, pieces: self.list(piece) }
            }
            18 => Request::PutPiece { chat, file, index: number as u32, ciphertext: self.bytes() },
            19 => Request::GetPiece { chat, file, index: number as u32 },
            20 => Request::Signals(self.list(|it| Signal {
                chat,
                account: own,
                device: keys.id(),
                generation: it.number(),
                is_receipt: it.rng.random(),
                ciphertext: it.bytes(),
            })),
            21 => Request::Subscribe(self.maybe(|it| Subscription {
                endpoint: format!("https://push.example:{number}/"),
                p256dh: it.bytes(),
                auth: [0; 16],
            })),
            22 => Request::ChangesSince { cursor: self.bytes(), backlog: None },
            23..=24 => self.pick(&[
                Request::Proposals,
                Request::Removal,
                Request::StanceTurn,
                Request::PushKey,
                Request::HoldFacts,
                Request::Standby(number as u16),
                Request::Foreground(number == 0),
                Request::BackedUp(chat),
                Request::Accept(chat),
                Request::WatchSignals(chat),
            ]),
            25..=26 => Request::EarlierEntries(self.position()),
            27..=28 => {
                let checkpoint =
                    |it: &mut Self| Checkpoint { seq: it.number(), hash: LogHash::default() };
                Request::Check { chat, checkpoints: self.list(checkpoint) }
            }
            29..=31 => {
                let until = self.maybe(|it| ChainPlace { seq: it.number(), tip: it.tip() });
                Request::Proof { chat, device: self.device(), after_n: number, until }
            }
            32..=34 => {
                let Ok(Answer::Pending(pending)) = ask(Request::Pending) else { return None };
                let cast = self.cast(own, keys, &pending.ballots);
                self.pick(&[Request::Cast(cast.into()), Request::ReturnBallots(pending.ballots)])
            }
            35..=40 => Request::Read(self.read()),
            41..=49 => {
                let Ok(Answer::Chat(state)) = ask(Request::Open(chat)) else { return None };
                let epoch = self.facts.iter().rfind(|fact| fact.account() == own)?.id();
                let record = Entry::clone(&state.key.as_ref()?.entry);
                let entry = Entry { account: own, device: keys.id(), epoch, ..record };
                Request::Append(self.append(entry, keys, &state))
            }
            _ => self.changes_since(),
        })
    }
}

#[test]
fn every_call_with_boundary_values_gets_a_definite_answer() {
    let seeds = std::env::var("BOUNDARY_SEEDS")
        .map_or(4, |count| count.parse().expect("the story has set it up"));
    let (mut saved, mut listed) = (0, 0);
    for seed in 0..seeds {
        let (mut world, mut draw) = scene(seed);
        for _ in 0..CALLS_PER_SEED {
            let ((account, keys), node) = (draw.caller().clone(), draw.pick(&[1, 2, 3]));
            let mut ask = |request: Request| {
                let answer = world.ask(node, account, &keys, request.clone());
                assert_ne!(answer, Err(Failure::Unknown), "seed {seed}: {request:?}");
                answer
            };
            match draw.call((account, &keys), &mut ask).map(ask) {
                Some(Ok(Answer::Saved(_))) => saved += 1,
                Some(Ok(Answer::ChangesSince(changes))) => listed += changes.heads.len(),
                _ => {}
            }
        }
        assert!(world.is_serving(), "seed {seed}");
    }
    assert!(saved > 20 && listed > 20, "too few calls got through: {saved} and {listed}");
}
