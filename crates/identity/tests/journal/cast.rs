//! Real holders and a store, for scripted schedules.

use lanternpost_identity::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A holder with its own copy of the facts. A clone is the same holder on an old view.
#[derive(Clone)]
pub struct Actor {
    pub ring: Keyring,
    pub journal: Journal,
    pub kv: MemoryKv,
}

pub struct Store {
    pub journal: Journal,
    pub kv: MemoryKv,
    pub rng: ChaCha8Rng,
    /// Every fact admitted.
    pub log: Vec<FullFact>,
    /// Every epoch that has been the sending epoch.
    pub used: Vec<EpochId>,
}

struct NoDisputes;

impl Referee for NoDisputes {}

impl Actor {
    pub fn new(account: AccountId, keys: HolderKeys) -> Self {
        Self {
            ring: Keyring::new(account, keys),
            journal: Journal::new(account),
            kv: MemoryKv::new(),
        }
    }

    pub fn id(&self) -> DeviceId {
        self.ring.id()
    }

    pub fn joining(&self) -> Change {
        Change::DeviceAdded(self.ring.keys().enrol(self.ring.account()))
    }

    /// Takes facts with no store in between.
    pub fn take(&mut self, facts: &[FullFact]) {
        self.journal.insert(&mut self.kv, facts.iter().map(|full| full.fact.clone()));
        let secrets =
            facts.iter().map(|full| (full.fact.id(), full.secrets.for_holder(self.ring.id())));
        self.ring.learn(&mut self.kv, &self.journal, secrets);
    }

    pub fn sync(&mut self, store: &Store) -> &mut Self {
        let ids: Vec<_> = store.journal.facts_since(&self.journal.heads(), Audience::Own);
        self.journal
            .insert(&mut self.kv, ids.iter().filter_map(|id| store.journal.fact(&store.kv, *id)));
        let own =
            |id: &FactId| Some((*id, store.journal.own_secrets(&store.kv, *id, self.ring.id())?));
        self.ring.learn(&mut self.kv, &self.journal, ids.iter().filter_map(own));
        self
    }

    pub fn opens(&self, epoch: EpochId) -> bool {
        self.ring.secret(&self.kv, epoch).is_some()
    }
}

impl Store {
    /// An account with `N` members, all in sync, and its recovery key.
    pub fn with_members<const N: usize>(seed: u64, policy: Policy) -> (Self, [Actor; N], Actor) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (first, recovery) = (HolderKeys::generate(&mut rng), HolderKeys::generate(&mut rng));
        let created = create_account("ada", policy, &first, &recovery, b"first", &mut rng)
            .expect("it is valid");
        let account = created.fact.account();
        let mut store = Self {
            journal: Journal::new(account),
            kv: MemoryKv::new(),
            rng,
            log: Vec::new(),
            used: Vec::new(),
        };
        store.admit(&[created]).expect("it is admitted");
        let mut members = vec![Actor::new(account, first)];
        while members.len() < N {
            let new = store.newcomer();
            members[0].sync(&store);
            let signers: Vec<_> = members.iter().take(policy.grant.into()).collect();
            let signers = &signers[..signers.len().min((members.len() - 1).max(1))];
            store.commit(signers, new.joining());
            members.push(new);
        }
        let mut recovery = Actor::new(account, recovery);
        members.iter_mut().chain([&mut recovery]).for_each(|actor| _ = actor.sync(&store));
        (store, members.try_into().ok().expect("there are N"), recovery)
    }

    pub fn newcomer(&mut self) -> Actor {
        Actor::new(self.journal.account(), HolderKeys::generate(&mut self.rng))
    }

    /// A fact on the view of the first of `signers`, who is its author.
    pub fn try_sign(&mut self, signers: &[&Actor], change: Change) -> Result<FullFact, Invalid> {
        let Actor { ring, journal, kv } = signers[0];
        let mut proposal = ring.propose(kv, journal, change, b"", &mut self.rng);
        signers.iter().for_each(|signer| proposal.attest(signer.ring.keys()));
        ring.author(kv, journal, &proposal, b"", &mut self.rng)
    }

    pub fn sign(&mut self, signers: &[&Actor], change: Change) -> FullFact {
        self.try_sign(signers, change).expect("the change is valid")
    }

    pub fn commit(&mut self, signers: &[&Actor], change: Change) -> Admitted {
        let fact = self.sign(signers, change);
        self.admit(&[fact]).expect("the change is admitted")
    }

    pub fn admit(&mut self, batch: &[FullFact]) -> Result<Admitted, Refusal> {
        let before = (self.journal.root(), self.journal.devices(), self.kv.len());
        let outcome = self.journal.admit_under(&mut NoDisputes, &mut self.kv, batch);
        match &outcome {
            Ok(admitted) => self.log.extend(
                batch.iter().filter(|full| admitted.added.contains(&full.fact.id())).cloned(),
            ),
            Err(_) => {
                assert_eq!(before, (self.journal.root(), self.journal.devices(), self.kv.len()))
            }
        }
        self.used.extend(self.journal.sending_epoch());
        outcome
    }

    /// Submits as a device does: once more with a merge, if it was behind (S2).
    pub fn submit(&mut self, author: &mut Actor, fact: FullFact) -> Result<Admitted, Refusal> {
        match self.admit(std::slice::from_ref(&fact)) {
            Err(Refusal::Behind) => {
                author.sync(self);
                let merge =
                    author.ring.merge_after(&author.kv, &author.journal, &fact, &mut self.rng);
                self.admit(&[fact, merge.map_err(Refusal::Outdated)?])
            }
            outcome => outcome,
        }
    }

    /// A rebuilt `actor` that is given every stored byte.
    pub fn rebuilt(&self, actor: &Actor) -> Actor {
        let mut fresh = Actor::new(self.journal.account(), actor.ring.keys().clone());
        fresh.take(&self.log);
        fresh
    }
}
