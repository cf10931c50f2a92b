//! What a large group, or a crowd of readers, costs a node.

use lanternpost_crypto::{Hash, Seal, Signature};
use lanternpost_group::{Draft, Fact, Signer};
use lanternpost_identity::{
    AccountId, Change, EpochId, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
    create_account,
};
use lanternpost_wire::{
    Answer, Append, BINDING_LABEL, Body, ChatId, ENTRY_VERSION, Entry, Failure, FromNode,
    KeyRecord, MessageId, Notice, Origin, Request, RosterEntry, SignIn, SignUp, Tip, encode,
};

use crate::raw::{Guest, metric};
use crate::world::{Cluster, wait_until};

/// An account with one key, and no device behind it.
struct Person {
    keys: HolderKeys,
    first: FullFact,
    tip: Tip,
}

/// Asks until the node has an answer, and passes over its notices.
fn ask(guest: &mut Guest, request: &Request) -> Answer {
    let mut answer = None;
    wait_until("a call is answered", || {
        let call = guest.send(request.clone()).unwrap();
        let result = std::iter::repeat_with(|| guest.receive()).find_map(|it| match it {
            FromNode::Answer { id, result } if id == call => Some(result),
            _ => None,
        });
        assert!(!matches!(result, Some(Err(Failure::Denied(_)))), "{result:?}");
        answer = result.and_then(Result::ok);
        answer.is_some()
    });
    answer.unwrap()
}

impl Person {
    fn sign_up(cluster: &Cluster, number: usize) -> Self {
        let ([keys, recovery], rng) =
            ([(); 2].map(|()| HolderKeys::generate(&mut rand::rng())), &mut rand::rng());
        let first = create_account(
            &format!("person{number}"),
            Policy::default(),
            &keys,
            &recovery,
            &[],
            rng,
        )
        .unwrap();
        let FullFact { fact, secrets } = first.clone();
        let sign_up = SignUp { fact, secrets, invitation: None };
        ask(&mut Guest::connect(cluster), &Request::SignUp(sign_up.into()));
        Self { keys, first, tip: Tip::default() }
    }

    fn account(&self) -> AccountId {
        self.first.fact.account()
    }

    fn epoch(&self) -> EpochId {
        self.first.fact.id()
    }

    fn connect(&self, cluster: &Cluster) -> Guest {
        let mut guest = Guest::connect(cluster);
        let tls = &guest.socket.get_ref().conn;
        let binding = tls.export_keying_material([0; 32], BINDING_LABEL, None).unwrap();
        ask(
            &mut guest,
            &Request::SignIn(SignIn::new(self.account(), self.keys.signing(), &binding)),
        );
        guest
    }

    fn sign(&mut self, chat: ChatId, body: Body) -> Append {
        let mut entry = Entry {
            version: ENTRY_VERSION,
            original: None,
            chat,
            account: self.account(),
            device: self.keys.id(),
            epoch: self.epoch(),
            n: self.tip.n + 1,
            prev: self.tip.hash,
            id: MessageId(rand::random()),
            body,
            signature: Signature([0; 64]),
        };
        self.tip = entry.sign(self.keys.signing());
        let (run, is_quiet, read_to, file, amends, attempt, key_record, seals, hints) =
            Default::default();
        let entry = entry.into();
        Append { run, is_quiet, read_to, file, amends, attempt, key_record, entry, seals, hints }
    }

    /// Adds so many facts to its journal.
    fn rotate(&self, guest: &mut Guest, facts: usize) {
        let (keyring, rng) = (Keyring::new(self.account(), self.keys.clone()), &mut rand::rng());
        let (mut kv, mut journal) = (MemoryKv::new(), Journal::new(self.account()));
        keyring.accept(&mut kv, &mut journal, &self.first);
        for _ in 0..facts {
            let proposal = keyring.propose(&kv, &journal, Change::EpochRotated, &[], rng);
            let full = keyring.author(&kv, &journal, &proposal, &[], rng).unwrap();
            keyring.accept(&mut kv, &mut journal, &full);
            assert_eq!(ask(guest, &Request::Submit(vec![(full.fact, full.secrets)])), Answer::Done);
        }
    }
}

/// Has the first of these people found a group of them all.
fn found(people: &mut [Person], guest: &mut Guest) -> ChatId {
    let accounts = Vec::from_iter(people.iter().map(Person::account));
    let seat = |it: &Person| RosterEntry { account: it.account(), epoch: it.epoch(), admin: false };
    let (roster, founder) = (people.iter().map(seat).collect(), &mut people[0]);
    let (creator, nonce) = (founder.account(), [0; 16]);
    let root = Fact::create(creator, nonce);
    let signer = Signer { account: creator, device: founder.keys.id(), epoch: founder.epoch() };
    let (chat, parents) = (root.chat(), vec![root.id()]);
    let change = lanternpost_group::Change::Add(accounts[1..].into());
    let draft = Draft { chat, parents, era: 0, at_ms: 0, signer, change };
    let joining = Fact::sign(draft, founder.keys.signing());
    let record = KeyRecord {
        generation: 1,
        origin: Origin::Group { creator, nonce },
        roster,
        added: Vec::new(),
        removed: Vec::new(),
        restated: Vec::new(),
        heads: vec![joining.id()],
        commitment: Hash::default(),
        previous: None,
        info: Default::default(),
    };
    let mut append = founder.sign(chat, Body::Key(record.into()));
    append.seals = accounts[1..].iter().map(|it| (*it, Seal::junk(&mut rand::rng()))).collect();
    ask(guest, &Request::Register { chat, accounts });
    let facts = vec![root.bytes().clone(), joining.bytes().clone()];
    assert!(matches!(ask(guest, &Request::ChangeGroup { append, facts }), Answer::Saved(_)));
    chat
}

#[test]
fn a_long_text_reaches_a_group_whose_copies_would_pass_the_nodes_budget() {
    lanternpost_server::raise_open_file_limit();
    let cluster = Cluster::with(1, |options| options.limits.memory_mib = 64);
    let mut people = Vec::from_iter((0..80).map(|number| Person::sign_up(&cluster, number)));
    let mut founder = people[0].connect(&cluster);
    let chat = found(&mut people, &mut founder);
    for person in &people[1..] {
        ask(&mut person.connect(&cluster), &Request::Accept(chat));
    }
    let each = people[1..].iter().flat_map(|it| [it; 5]);
    let mut readers = Vec::from_iter(each.map(|it| it.connect(&cluster)));
    let ciphertext = Vec::from_iter((0..60_000).map(|at| (at % 251) as u8)).into();
    let text = people[0].sign(chat, Body::Message { generation: 1, ciphertext });
    assert!(matches!(ask(&mut founder, &Request::Append(text.clone())), Answer::Saved(_)));
    for reader in &mut readers {
        let pushed = std::iter::repeat_with(|| reader.receive()).find_map(|it| match it {
            FromNode::Notice(Notice::Entry(stored)) => Some(stored.entry),
            _ => None,
        });
        assert!(pushed == Some(text.entry.clone()));
    }
    assert_eq!(metric(&cluster, "lanternpost_slow_devices_total"), 0.0);
}

#[test]
fn long_journals_that_many_accounts_ask_for_and_never_read_hold_bounded_memory() {
    const BUDGET_MIB: u64 = 128;
    let mut cluster = Cluster::with(3, |options| options.limits.memory_mib = BUDGET_MIB);
    let people = Vec::from_iter((0..25).map(|number| Person::sign_up(&cluster, number)));
    let (mut own, account) = (people[0].connect(&cluster), people[0].account());
    people[0].rotate(&mut own, 250);
    let page = ask(&mut people[1].connect(&cluster), &Request::Facts { account, after: 50 });
    assert!(encode(&page).len() > lanternpost_wire::limits::JOURNAL_PAGE_BYTES);

    // The first page is kept, a later one is fetched for several at once, and no two of the rest are alike.
    for afters in [0..1, 1..2, 1..50] {
        let calls = || metric(&cluster, "lanternpost_calls_total");
        let askers = people[1..].iter().flat_map(|it| [it; 4]);
        let mut askers = Vec::from_iter(askers.map(|it| it.connect(&cluster)));
        let before = calls();
        for asker in &mut askers {
            for after in afters.clone().cycle().take(1_000) {
                asker.send(Request::Facts { account, after });
            }
        }
        let ended = || metric(&cluster, "lanternpost_open_calls") == 0.0;
        wait_until("it has answered or hung up", || calls() > before + 1_000.0 && ended());
        ask(&mut own, &Request::Facts { account, after: 250 });
    }
    for node in 0..3 {
        let peak_mib = cluster.usage(node).peak_memory_bytes >> 20;
        println!("at most {peak_mib} MiB");
        assert!(peak_mib < 2 * BUDGET_MIB);
    }
}
