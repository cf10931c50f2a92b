//! What a signal says. Its device signs that, since every member has the key that encrypts it.

use lanternpost_crypto::{CryptoRng, Secret, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{MessageId, Signal, to_bytes};
use serde::{Deserialize, Serialize};

use super::cipher::Channel;

const SIGNAL_KEY: &str = "lanternpost 1 signal key";
const SIGNATURE: &str = "lanternpost 1 signal signature";
/// Every statement is padded to this, so that its size doesn't tell reading from delivery.
const STATEMENT_BYTES: usize = 64;

/// A message. Its id shows that author and reader mean the same one, since lost places are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// Its place at the store.
    pub seq: u64,
    /// Its id.
    pub id: MessageId,
}

/// The content of a signal. Variants are encoded by position, and an unknown one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// The device has every message from the place `first` up to `delivered`.
    Receipt {
        /// Where that stretch begins.
        first: u64,
        /// Where it ends.
        delivered: Anchor,
        /// How much of it the user has read.
        read: Option<Anchor>,
    },
    /// The user is typing, or has stopped.
    Typing {
        /// Where the log ended then. A later message of the account ends the typing.
        after: u64,
        /// Which of the two.
        is_typing: bool,
    },
}

fn label(signal: &Signal) -> Vec<u8> {
    to_bytes(&(signal.chat, signal.generation, signal.account, signal.device, signal.is_receipt))
}

impl Statement {
    /// Reads one from the start of `bytes`.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// Signs it as a device of `account`, and encrypts it under the `key` of `channel`.
    pub fn seal(
        &self,
        (Channel { chat, generation }, key): (Channel, &Secret),
        (account, signing): (AccountId, &SigningKey),
        rng: &mut impl CryptoRng,
    ) -> Signal {
        let (device, is_receipt) =
            (DeviceId(signing.public().0), matches!(self, Self::Receipt { .. }));
        let ciphertext = Default::default();
        let signal = Signal { chat, account, device, generation, is_receipt, ciphertext };
        let (label, mut bytes) = (label(&signal), to_bytes(self));
        bytes.resize(STATEMENT_BYTES, 0);
        bytes.extend(to_bytes(&signing.sign(SIGNATURE, &[&label[..], &bytes].concat())));
        Signal {
            ciphertext: key.derive(SIGNAL_KEY, &[]).encrypt(&label, &bytes, rng).into(),
            ..signal
        }
    }

    /// Undoes [`seal`](Self::seal). The caller checks that the device belongs to the account.
    pub fn open(signal: &Signal, key: &Secret) -> Option<Self> {
        let label = label(signal);
        let plaintext = key.derive(SIGNAL_KEY, &[]).decrypt(&label, &signal.ciphertext)?;
        let (bytes, signature) = plaintext.split_at_checked(STATEMENT_BYTES)?;
        let signature: Signature = postcard::from_bytes(signature).ok()?;
        let is_signed =
            signal.device.key().verify(SIGNATURE, &[&label, bytes].concat(), &signature);
        Self::parse(bytes).filter(|_| is_signed)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::{ChatId, MAX_SIGNAL_BYTES};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn all_statements_have_one_size_and_a_member_cannot_make_anothers() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let (key, channel) =
            (Secret::generate(rng), Channel { chat: ChatId([1; 16]), generation: 2 });
        let [bo, eve] = [(); 2].map(|()| SigningKey::from_seed(&Secret::generate(rng)));
        let end = Anchor { seq: u64::MAX, id: MessageId([9; 16]) };
        let longest = Statement::Receipt { first: u64::MAX, delivered: end, read: Some(end) };
        let sizes = [longest, Statement::Typing { after: 1, is_typing: true }].map(|statement| {
            let signal = statement.seal((channel, &key), (AccountId([3; 32]), &eve), rng);
            assert_eq!(Statement::open(&signal, &key), Some(statement));

            let signal_key = key.derive(SIGNAL_KEY, &[]);
            let plaintext = signal_key.decrypt(&label(&signal), &signal.ciphertext).unwrap();
            let mut forged = Signal { device: DeviceId(bo.public().0), ..signal.clone() };
            forged.ciphertext = signal_key.encrypt(&label(&forged), &plaintext, rng).into();
            assert_eq!(Statement::open(&forged, &key), None);
            signal.ciphertext.len()
        });
        assert!(sizes[0] == sizes[1] && sizes[0] <= MAX_SIGNAL_BYTES);
    }
}
