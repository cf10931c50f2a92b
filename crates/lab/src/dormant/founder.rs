//! Enrols an account and founds its conversations with the product's own keys and formats, but with no device.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_client::cipher::{self, Channel, Ratchet};
use lanternpost_client::{Content, bare};
use lanternpost_crypto::{Hash, KemPublic, RecoverySecret, Seal, Secret, Signature, SigningKey};
use lanternpost_group::{self as group, Draft, Fact, Signer, Title};
use lanternpost_identity::{
    AccountId, Change, DeviceId, EpochId, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
    create_account, epoch_kem,
};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, Entry, GroupFactId, KeyRecord, MessageId, Origin,
    Request, RosterEntry, SenderSession, SignUp, Tip,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::line::{Caller, Line};

/// A device that the lab only pretends to have is never restarted, so it has one run.
pub(crate) const RUN: SenderSession = SenderSession { number: 1, tag: [1; 8] };

/// What is kept of an account after its enrolment.
pub(crate) struct Founder {
    pub account: AccountId,
    pub recovery: RecoverySecret,
    /// Each device's key. The account has one fact for each.
    pub devices: Vec<SigningKey>,
    /// Adding devices publishes no other epoch than the first (S3).
    published: Epoch,
    /// The sending epoch.
    latest: EpochId,
    /// The root commitment there.
    pub root: Hash,
}

/// A seat, and the key of its epoch.
pub(crate) struct Reader {
    pub seat: RosterEntry,
    pub key: KemPublic,
}

/// A conversation that awaits its first key record.
pub(crate) struct Registered {
    pub chat: ChatId,
    origin: Origin,
    pub seats: Vec<RosterEntry>,
}

/// What a key record is to say.
pub(crate) struct Seating<'a> {
    pub origin: Origin,
    pub readers: &'a [Reader],
    pub heads: Vec<GroupFactId>,
    pub title: Option<&'a Title>,
    /// The previous generation's key, unless someone joins.
    pub previous: Option<&'a Secret>,
}

struct Epoch {
    id: EpochId,
    key: KemPublic,
    secret: Secret,
    root: Hash,
}

impl Founder {
    /// Signs up, adds the other devices in one batch, and has each begin its run.
    pub async fn enrol(line: &mut Line, name: &str, devices: usize) -> Result<Self> {
        let (founder, FullFact { fact, secrets }, grants) = Self::write_journal(name, devices)?;
        let sign_up = SignUp { fact, secrets, invitation: None };
        line.call(None, Request::SignUp(sign_up.into())).await.context("while signing up")?;
        if !grants.is_empty() {
            let grants = grants.into_iter().map(|full| (full.fact, full.secrets)).collect();
            let answer = line.call(founder.caller(), Request::Submit(grants)).await;
            let answer = answer.context("while adding devices")?;
            ensure!(answer == Answer::Done, "new devices were answered {answer:?}");
        }
        for key in founder.devices.iter().rev() {
            let request = Request::BeginSenderSession { after: SenderSession::default(), run: RUN };
            line.call(Some((founder.account, key)), request).await?;
        }
        Ok(founder)
    }

    /// The account, its first fact, and a fact for each further device. All follow from the arguments.
    pub fn write_journal(name: &str, devices: usize) -> Result<(Self, FullFact, Vec<FullFact>)> {
        let rng =
            &mut ChaCha20Rng::from_seed(Hash::of("lanternpost lab keys", &[name.as_bytes()]).0);
        let recovery = RecoverySecret::generate(rng);
        let keys: Vec<_> = (0..devices).map(|_| HolderKeys::generate(rng)).collect();
        let holder = HolderKeys::recovery(&recovery);
        let first = create_account(name, Policy::default(), &keys[0], &holder, &[], rng)?;
        let (account, id) = (first.fact.account(), first.fact.id());
        let (keyring, mut journal) =
            (Keyring::new(account, keys[0].clone()), Journal::new(account));
        let mut kv = MemoryKv::new();
        keyring.accept(&mut kv, &mut journal, &first);
        let published = || {
            let (key, secret) = (first.fact.epoch_key()?.clone(), keyring.secret(&kv, id)?);
            Some(Epoch { id, key, secret, root: journal.root_at(id)? })
        };
        let published = published().context("a device can't open its own first fact")?;
        let (mut grants, mut latest) = (Vec::new(), id);
        for new in &keys[1..] {
            let change = Change::DeviceAdded(new.enrol(account));
            let mut proposal = keyring.propose(&kv, &journal, change, &[], rng);
            if journal.signatures_missing(&proposal, Some(keyring.id()))? > 0 {
                proposal.attest(&keys[1]);
            }
            let grant = keyring.author(&kv, &journal, &proposal, &[], rng)?;
            keyring.accept(&mut kv, &mut journal, &grant);
            latest = grant.fact.id();
            grants.push(grant);
        }
        let devices = keys.iter().map(|keys| keys.signing().clone()).collect();
        let root = journal.root_at(latest).context("a journal lacks its last fact")?;
        Ok((Self { account, recovery, devices, published, latest, root }, first, grants))
    }

    pub fn caller(&self) -> Caller<'_> {
        Some((self.account, &self.devices[0]))
    }

    /// The id of its `nth` device.
    pub fn device(&self, nth: usize) -> DeviceId {
        DeviceId(self.devices[nth].public().0)
    }

    pub fn reader(&self) -> Reader {
        let seat = RosterEntry { account: self.account, epoch: self.published.id, admin: false };
        Reader { seat, key: self.published.key.clone() }
    }

    /// Registers a new conversation of `accounts`, of which this is the first. A group has a `nonce`.
    pub async fn register(
        &self,
        line: &mut Line,
        accounts: Vec<AccountId>,
        nonce: Option<[u8; 16]>,
    ) -> Result<Registered> {
        let creator = self.account;
        let (chat, origin) = match nonce {
            Some(nonce) => (ChatId::group(&creator, &nonce), Origin::Group { creator, nonce }),
            None => (ChatId::direct(&creator, &accounts[1]), Origin::Direct),
        };
        let answer = line.call(self.caller(), Request::Register { chat, accounts }).await?;
        let Answer::Published(epochs) = answer else { bail!("members were answered {answer:?}") };
        let seat = |(account, epoch)| RosterEntry { account, epoch, admin: false };
        Ok(Registered { chat, origin, seats: epochs.into_iter().map(seat).collect() })
    }

    /// Writes that conversation's first key record, unless it has one. A group needs a title.
    pub async fn found(
        &self,
        line: &mut Line,
        &Registered { chat, origin, .. }: &Registered,
        readers: &[Reader],
        title: Option<&str>,
    ) -> Result<()> {
        let title = title.map(|text| Title::new(text, &mut rand::rng()));
        let facts = match (origin, &title) {
            (Origin::Group { nonce, .. }, Some(title)) => self.first_facts(nonce, title, readers),
            _ => Vec::new(),
        };
        let heads = Vec::from_iter(facts.last().map(Fact::id));
        let seating = Seating { origin, readers, heads, title: title.as_ref(), previous: None };
        let (append, _) =
            self.key_record(0, Tip::default(), Channel { chat, generation: 1 }, seating);
        let facts: Vec<_> = facts.iter().map(|fact| fact.bytes().clone()).collect();
        let request = if facts.is_empty() {
            Request::Append(append)
        } else {
            Request::ChangeGroup { append, facts }
        };
        match line.call(self.caller(), request).await? {
            Answer::Saved(_) => Ok(()),
            Answer::Stale(stale) if stale.generation > 0 => Ok(()),
            other => bail!("a key record was answered {other:?}"),
        }
    }

    fn first_facts(&self, nonce: [u8; 16], title: &Title, members: &[Reader]) -> Vec<Fact> {
        let signer = Signer { account: self.account, device: self.device(0), epoch: self.latest };
        let after = |parent: &Fact, change| {
            let (chat, parents) = (parent.chat(), vec![parent.id()]);
            Fact::sign(Draft { chat, parents, era: 0, at_ms: 0, signer, change }, &self.devices[0])
        };
        let root = Fact::create(self.account, nonce);
        let naming = after(&root, group::Change::Rename(title.commitment()));
        let others = members[1..].iter().map(|member| member.seat.account).collect();
        let joining = after(&naming, group::Change::Add(others));
        vec![root, naming, joining]
    }

    /// The key of a record that this account writes.
    pub fn channel_key(&self, channel: Channel, roster_digest: &Hash) -> Secret {
        channel.derive(&self.published.secret, &self.published.root, roster_digest)
    }

    /// The key of a record that another account has written.
    pub fn unseal(&self, channel: Channel, seal: &Seal) -> Option<Secret> {
        channel.unseal(seal, &epoch_kem(&self.published.secret))
    }

    /// A key record by its `nth` device, as for [`Self::sign`].
    pub fn key_record(
        &self,
        nth: usize,
        after: Tip,
        channel: Channel,
        Seating { origin, readers, heads, title, previous }: Seating<'_>,
    ) -> (Append, Tip) {
        let rng = &mut rand::rng();
        let roster: Vec<_> = readers.iter().map(|reader| reader.seat).collect();
        let digest = cipher::roster_digest(&roster);
        let key = self.channel_key(channel, &digest);
        let others = readers.iter().filter(|it| it.seat.account != self.account);
        let seals = others.map(|it| (it.seat.account, channel.seal(&key, &it.key, rng))).collect();
        let joining = roster.iter().filter(|_| channel.generation == 1 && heads.is_empty());
        let record = KeyRecord {
            generation: channel.generation,
            origin,
            added: joining.map(|seat| seat.account).collect(),
            roster,
            removed: Vec::new(),
            restated: Vec::new(),
            heads,
            commitment: cipher::commitment(&key, &digest),
            previous: previous.map(|previous| channel.link(&key, previous, rng)),
            info: match title {
                Some(title) => channel.encrypt_salted_title(&key, title, rng),
                None => channel.encrypt_title(&key, "", rng),
            },
        };
        let (id, body) = (MessageId(rand::random()), Body::Key(Box::new(record)));
        let (append, tip) = self.sign(nth, after, channel.chat, id, body);
        (Append { seals, ..append }, tip)
    }

    /// A message by its `nth` device under a channel's key, as for [`Self::sign`]. `None` if it is too long.
    pub fn message(
        &self,
        nth: usize,
        after: Tip,
        (channel, key): (Channel, &Secret),
        id: MessageId,
        plaintext: Vec<u8>,
    ) -> Option<(Append, Tip)> {
        let envelope = bare::envelope(&Content::Bytes(plaintext))?;
        let at = Ratchet { root: self.root, device: self.device(nth), n: after.n + 1, id };
        let ciphertext = channel.encrypt(key, &at, &envelope, &mut rand::rng());
        let body = Body::Message { generation: channel.generation, ciphertext };
        Some(self.sign(nth, after, channel.chat, id, body))
    }

    /// The entry of its `nth` device that follows `after` in that device's chain, and the chain's new end.
    pub fn sign(
        &self,
        nth: usize,
        after: Tip,
        chat: ChatId,
        id: MessageId,
        body: Body,
    ) -> (Append, Tip) {
        let mut entry = Entry {
            version: ENTRY_VERSION,
            original: None,
            chat,
            account: self.account,
            device: self.device(nth),
            epoch: self.latest,
            n: after.n + 1,
            prev: after.hash,
            id,
            body,
            signature: Signature([0; 64]),
        };
        let tip = entry.sign(&self.devices[nth]);
        let (seals, hints, key_record) = Default::default();
        (
            Append {
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
                attempt: 0,
                entry: Arc::new(entry),
                seals,
                hints,
                key_record,
            },
            tip,
        )
    }
}
