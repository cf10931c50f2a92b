//! Enrols an account and founds its conversations with the product's own keys and formats, but with no device.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_client::cipher::{self, Channel};
use lanternpost_crypto::{Hash, KemPublic, RecoverySecret, Secret, Signature};
use lanternpost_group::{self as group, Draft, Fact, Signer, Title};
use lanternpost_identity::{
    AccountId, Change, EpochId, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
    create_account,
};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, Entry, KeyRecord, Members, MessageId, Origin,
    Request, Seat, SignUp,
};

use super::line::{Caller, Line};

/// What is kept of an account between its enrolment and the founding of its conversations.
pub(super) struct Founder {
    pub account: AccountId,
    pub recovery: RecoverySecret,
    first_device: HolderKeys,
    /// Adding devices publishes no other epoch than the first (S3).
    published: Epoch,
    /// The sending epoch.
    latest: EpochId,
}

struct Epoch {
    id: EpochId,
    key: KemPublic,
    secret: Secret,
    root: Hash,
}

impl Founder {
    /// Signs up, and adds the other devices in one batch.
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
        Ok(founder)
    }

    /// The account, its first fact, and a fact for each further device.
    fn write_journal(name: &str, devices: usize) -> Result<(Self, FullFact, Vec<FullFact>)> {
        let rng = &mut rand::rng();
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
        let first_device = keys[0].clone();
        Ok((Self { account, recovery, first_device, published, latest }, first, grants))
    }

    fn caller(&self) -> Caller<'_> {
        Some((self.account, self.first_device.signing()))
    }

    /// Founds a conversation of `members`, of whom this account is the first. With a title, it is a group.
    pub async fn found(
        &self,
        line: &mut Line,
        members: &[&Self],
        title: Option<&str>,
    ) -> Result<()> {
        let (creator, nonce) = (self.account, rand::random());
        let (chat, origin) = match title {
            Some(_) => (ChatId::group(&creator, &nonce), Origin::Group { creator, nonce }),
            None => (ChatId::direct(&creator, &members[1].account), Origin::Direct),
        };
        let accounts = members.iter().map(|member| member.account).collect();
        line.call(self.caller(), Request::Register { chat, accounts }).await?;
        let title = title.map(|text| Title::new(text, &mut rand::rng()));
        let facts =
            title.as_ref().map(|it| self.first_facts(nonce, it, members)).unwrap_or_default();
        let append = self.first_record(chat, origin, members, title.as_ref().zip(facts.last()))?;
        let facts: Vec<_> = facts.iter().map(|fact| fact.bytes().clone()).collect();
        let request = if facts.is_empty() {
            Request::Append(append)
        } else {
            Request::ChangeGroup { append, facts }
        };
        match line.call(self.caller(), request).await? {
            Answer::Saved(_) => Ok(()),
            other => bail!("a key record was answered {other:?}"),
        }
    }

    fn first_facts(&self, nonce: [u8; 16], title: &Title, members: &[&Self]) -> Vec<Fact> {
        let signer =
            Signer { account: self.account, device: self.first_device.id(), epoch: self.latest };
        let after = |parent: &Fact, change| {
            let (chat, parents) = (parent.chat(), vec![parent.id()]);
            Fact::sign(
                Draft { chat, parents, era: 0, at_ms: 0, signer, change },
                self.first_device.signing(),
            )
        };
        let root = Fact::create(self.account, nonce);
        let naming = after(&root, group::Change::Rename(title.commitment()));
        let others = members[1..].iter().map(|member| member.account).collect();
        let joining = after(&naming, group::Change::Add(others));
        vec![root, naming, joining]
    }

    /// A `group` has a title and a last fact.
    fn first_record(
        &self,
        chat: ChatId,
        origin: Origin,
        members: &[&Self],
        group: Option<(&Title, &Fact)>,
    ) -> Result<Append> {
        let rng = &mut rand::rng();
        let added: Vec<_> = members.iter().map(|member| member.account).collect();
        let seated = Members::founded(origin, &self.account, &added)?.list;
        let roster = seated.iter().map(|seat| {
            let member = members.iter().find(|member| member.account == seat.account)?;
            Some(Seat { account: seat.account, epoch: member.published.id, admin: false })
        });
        let roster: Vec<_> = roster.collect::<Option<_>>().context("a seat has no member")?;
        let (channel, digest) = (Channel { chat, generation: 1 }, cipher::roster_digest(&roster));
        let key = channel.derive(&self.published.secret, &self.published.root, &digest);
        let seal = |other: &&Self| (other.account, channel.seal(&key, &other.published.key, rng));
        let seals = members[1..].iter().map(seal).collect();
        let record = KeyRecord {
            generation: channel.generation,
            origin,
            roster,
            added: if group.is_some() { Vec::new() } else { added },
            removed: Vec::new(),
            restated: Vec::new(),
            heads: Vec::from_iter(group.map(|(_, head)| head.id())),
            commitment: cipher::commitment(&key, &digest),
            previous: None,
            info: match group {
                Some((title, _)) => channel.encrypt_salted_title(&key, title, rng),
                None => channel.encrypt_title(&key, "", rng),
            },
        };
        let mut entry = Entry {
            version: ENTRY_VERSION,
            original: None,
            chat,
            account: self.account,
            device: self.first_device.id(),
            epoch: self.latest,
            n: 1,
            prev: Hash::default(),
            id: MessageId(rand::random()),
            body: Body::Key(Box::new(record)),
            signature: Signature([0; 64]),
        };
        entry.sign(self.first_device.signing());
        let (entry, hints, key_record) = (Arc::new(entry), Vec::new(), Default::default());
        Ok(Append { run: None, attempt: 0, entry, seals, hints, key_record })
    }
}
