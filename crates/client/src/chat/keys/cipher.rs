//! How channel keys are derived, sealed and linked (K3), and messages encrypted (K4).
//!
//! A device calls these by itself. They are public for test vectors, and for tests that play a
//! thief or a hostile member.

use bytes::Bytes;
use lanternpost_crypto::{CryptoRng, Hash, KemPublic, KemSecret, Seal, Secret};
use lanternpost_group::{FactId, Title};
use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, MessageId, RosterEntry, to_bytes};

const ROSTER: &str = "lanternpost 1 roster";
const CHANNEL_KEY: &str = "lanternpost 1 channel key";
const ROSTER_KEY: &str = "lanternpost 1 roster key";
const ROSTER_COMMITMENT: &str = "lanternpost 1 roster key commitment";
const SEAL: &str = "lanternpost 1 channel key seal";
const LINK_KEY: &str = "lanternpost 1 link key";
const INFO_KEY: &str = "lanternpost 1 info key";
const RATCHET_KEY: &str = "lanternpost 1 ratchet key";
/// The first byte of a key record's `info`.
const PLAIN_TITLE: u8 = 1;
const SALTED_TITLE: u8 = 2;
/// The first byte of an envelope, and those that take its place in a message that is a [`Sequel`].
const ENVELOPE: u8 = 1;
const IN_GENERATION: u8 = 0x81;
const AFTER_FACT: u8 = 0x82;

/// When a message's device sent its last one in the group. It shows someone who has joined that
/// there is an earlier message for them, wherever the store says that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    /// Under the same key.
    InGeneration,
    /// Under a key whose record names this fact.
    AfterFact(FactId),
}

impl Sequel {
    /// What is encrypted in place of `envelope`.
    pub fn wrap(self, envelope: &[u8]) -> Vec<u8> {
        match (self, envelope) {
            (Self::InGeneration, [ENVELOPE, rest @ ..]) => [&[IN_GENERATION], rest].concat(),
            (Self::AfterFact(fact), _) => [&[AFTER_FACT], &fact.0[..], envelope].concat(),
            _ => envelope.to_vec(),
        }
    }

    fn unwrap(mut plaintext: Vec<u8>) -> (Vec<u8>, Option<Self>) {
        if plaintext.first() == Some(&IN_GENERATION) {
            plaintext[0] = ENVELOPE;
            return (plaintext, Some(Self::InGeneration));
        }
        match plaintext.strip_prefix(&[AFTER_FACT]).and_then(<[u8]>::split_first_chunk) {
            Some((fact, envelope)) => (envelope.to_vec(), Some(Self::AfterFact(FactId(*fact)))),
            None => (plaintext, None),
        }
    }
}

/// One generation of one conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel {
    /// The conversation.
    pub chat: ChatId,
    /// From 1.
    pub generation: u64,
}

/// What singles out one message's ratchet key.
#[derive(Clone, Copy, Debug)]
pub struct Ratchet {
    /// The root commitment of the sender's account at the epoch that the entry names.
    pub root: Hash,
    /// The sender.
    pub device: DeviceId,
    /// The entry's `n`.
    pub n: u64,
    /// The entry's id, which the ciphertext is bound to.
    pub id: MessageId,
}

/// The digest of a key record's seats, in their order.
pub fn roster_digest(roster: &[RosterEntry]) -> Hash {
    Hash::of(ROSTER, &[&to_bytes(roster)])
}

/// What a key record publishes of its key. Only someone who holds the key can state it for a roster.
/// Otherwise a record with other seats could copy it and a seal, and that seal's reader would pass
/// the key on to them.
pub fn commitment(key: &Secret, roster_digest: &Hash) -> Hash {
    key.derive(ROSTER_KEY, &[&roster_digest.0]).commitment(ROSTER_COMMITMENT)
}

impl Channel {
    /// The channel key, from the secret and root commitment of the author's seated epoch.
    pub fn derive(self, epoch_secret: &Secret, root: &Hash, roster_digest: &Hash) -> Secret {
        epoch_secret.derive(CHANNEL_KEY, &[&root.0, &self.label(), &roster_digest.0])
    }

    /// Seals the channel key to an epoch.
    pub fn seal(self, key: &Secret, to: &KemPublic, rng: &mut impl CryptoRng) -> Seal {
        to.seal(SEAL, &self.label(), key, rng)
    }

    /// Undoes [`seal`](Self::seal). The caller checks the result against the commitment.
    pub fn unseal(self, seal: &Seal, with: &KemSecret) -> Option<Secret> {
        with.open(SEAL, &self.label(), seal)
    }

    /// Encrypts the previous generation's key under this one's.
    pub fn link(self, key: &Secret, previous: &Secret, rng: &mut impl CryptoRng) -> Bytes {
        key.derive(LINK_KEY, &[]).wrap(&self.label(), previous, rng).into()
    }

    /// Undoes [`link`](Self::link). The caller checks the result against the commitment.
    pub fn follow(self, key: &Secret, link: &[u8]) -> Option<Secret> {
        key.derive(LINK_KEY, &[]).open_wrapped(&self.label(), link)
    }

    /// A key record's `info`, where no fact commits to a title.
    pub fn encrypt_title(self, key: &Secret, title: &str, rng: &mut impl CryptoRng) -> Bytes {
        self.encrypt_info(key, PLAIN_TITLE, title.as_bytes(), rng)
    }

    /// Undoes [`encrypt_title`](Self::encrypt_title).
    pub fn decrypt_title(self, key: &Secret, info: &[u8]) -> Option<String> {
        String::from_utf8(self.decrypt_info(key, PLAIN_TITLE, info)?).ok()
    }

    /// A key record's `info`, which opens a fact's commitment.
    pub fn encrypt_salted_title(
        self,
        key: &Secret,
        title: &Title,
        rng: &mut impl CryptoRng,
    ) -> Bytes {
        self.encrypt_info(key, SALTED_TITLE, &title.to_bytes(), rng)
    }

    /// Undoes [`encrypt_salted_title`](Self::encrypt_salted_title).
    pub fn decrypt_salted_title(self, key: &Secret, info: &[u8]) -> Option<Title> {
        Title::from_bytes(&self.decrypt_info(key, SALTED_TITLE, info)?)
    }

    /// Encrypts a message's envelope.
    pub fn encrypt(
        self,
        key: &Secret,
        at: &Ratchet,
        envelope: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Bytes {
        at.key(key).encrypt(&self.message_label(at), envelope, rng).into()
    }

    /// Undoes [`encrypt`](Self::encrypt).
    pub fn decrypt(self, key: &Secret, at: &Ratchet, ciphertext: &[u8]) -> Option<Vec<u8>> {
        self.decrypt_alone(&at.key(key), at, ciphertext)
    }

    /// The same, with only that message's [ratchet key](Ratchet::key).
    pub fn decrypt_alone(self, key: &Secret, at: &Ratchet, ciphertext: &[u8]) -> Option<Vec<u8>> {
        Some(Sequel::unwrap(key.decrypt(&self.message_label(at), ciphertext)?).0)
    }

    /// As [`decrypt`](Self::decrypt), with what the message says of the one before it.
    pub fn decrypt_sequel(
        self,
        key: &Secret,
        at: &Ratchet,
        ciphertext: &[u8],
    ) -> Option<(Vec<u8>, Option<Sequel>)> {
        at.key(key).decrypt(&self.message_label(at), ciphertext).map(Sequel::unwrap)
    }

    fn encrypt_info(self, key: &Secret, kind: u8, bytes: &[u8], rng: &mut impl CryptoRng) -> Bytes {
        key.derive(INFO_KEY, &[]).encrypt(&self.label(), &[&[kind], bytes].concat(), rng).into()
    }

    fn decrypt_info(self, key: &Secret, kind: u8, info: &[u8]) -> Option<Vec<u8>> {
        let info = key.derive(INFO_KEY, &[]).decrypt(&self.label(), info)?;
        Some(info.strip_prefix(&[kind])?.to_vec())
    }

    fn label(self) -> [u8; 24] {
        let mut label = [0; 24];
        label[..16].copy_from_slice(&self.chat.0);
        label[16..].copy_from_slice(&self.generation.to_be_bytes());
        label
    }

    fn message_label(self, at: &Ratchet) -> [u8; 40] {
        let mut label = [0; 40];
        label[..24].copy_from_slice(&self.label());
        label[24..].copy_from_slice(&at.id.0);
        label
    }
}

impl Ratchet {
    /// The ratchet key under `channel_key`. Any `n` is reached directly.
    pub fn key(&self, channel_key: &Secret) -> Secret {
        channel_key.derive(RATCHET_KEY, &[&self.root.0, &self.device.0, &self.n.to_be_bytes()])
    }
}
