//! The code that links a new device, and the offer that it opens.
//!
//! The new device leaves its public keys at the cluster, encrypted under a 128-bit code that only
//! its screen shows. Whoever opens the offer knows that it is that device's. The device's consent
//! names one account, so only someone who was given the code, in that account, can add it.

use std::sync::LazyLock;

use bytes::Bytes;
use data_encoding::{Encoding, Specification};
use lanternpost_crypto::{CryptoRng, Hash, RecoverySecret, Secret};
use lanternpost_identity::{AccountId, Enrolment};
use lanternpost_wire::{ChatId, OfferId};
use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_LABEL_BYTES: usize = 256;

/// Crockford's base 32, which forgives letter case, spacing and look-alike characters.
static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut spec = Specification::new();
    spec.symbols.push_str("0123456789abcdefghjkmnpqrstvwxyz");
    spec.translate.from.push_str("ABCDEFGHJKMNPQRSTVWXYZOoIiLl");
    spec.translate.to.push_str("abcdefghjkmnpqrstvwxyz001111");
    spec.encoding().expect("the alphabet has 32 distinct symbols")
});

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LinkCode([u8; 16]);

/// What a new device tells the device that approves it.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub(super) account: AccountId,
    pub(super) enrolment: Enrolment,
    pub(super) label: String,
}

/// What the author of a device's grant tells the account's devices.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) label: String,
    /// Where each conversation stood, which is where the new device's history ends. One that moved
    /// while this was found out is listed twice, with where it stood before.
    pub(super) heads: Option<Vec<(ChatId, u64)>>,
}

impl LinkCode {
    pub(super) fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut code = Self([0; 16]);
        rng.fill_bytes(&mut code.0);
        code
    }

    pub(super) fn parse(typed: &str) -> Result<Self, Error> {
        let symbols: String = typed.chars().filter(|c| c.is_alphanumeric()).take(64).collect();
        let bytes = BASE32.decode(symbols.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or_else(|| {
            Error::invalid(
                "that is not a link code; copy all 26 letters and digits from the new device",
            )
        })
    }

    pub(super) fn spell(self) -> String {
        let symbols = BASE32.encode(&self.0);
        [0..5, 5..10, 10..16, 16..21, 21..26].map(|group| &symbols[group]).join("-")
    }

    pub(super) fn offer_id(self) -> OfferId {
        let hash = Hash::of("lanternpost 1 offer id", &[&self.0]);
        OfferId(std::array::from_fn(|at| hash.0[at]))
    }

    pub(super) fn seal(self, offer: &Offer, rng: &mut impl CryptoRng) -> Bytes {
        self.key().encrypt(&[], &lanternpost_wire::encode(offer), rng).into()
    }

    pub(super) fn open(self, ciphertext: &[u8]) -> Option<Offer> {
        lanternpost_wire::decode(&self.key().decrypt(&[], ciphertext)?).ok()
    }

    fn key(self) -> Secret {
        Secret::from_bytes(Hash::of("lanternpost 1 offer key", &[&self.0]).0)
    }
}

impl Note {
    pub(super) fn encode(&self) -> Bytes {
        lanternpost_wire::encode(self)
    }

    /// For a fact that brings in a recovery key: the note, and then the digest in its shares.
    pub(super) fn encode_with_set(&self, secret: &RecoverySecret) -> Bytes {
        lanternpost_wire::encode(&(self, secret.set()))
    }

    /// An absent or unreadable note is an empty one.
    pub(super) fn decode(bytes: Option<Vec<u8>>) -> Self {
        Self::decode_with_set(bytes).0
    }

    pub(super) fn decode_with_set(bytes: Option<Vec<u8>>) -> (Self, Option<[u8; 3]>) {
        let bytes = bytes.unwrap_or_default();
        match lanternpost_wire::decode(&bytes) {
            Ok((note, set)) => (note, Some(set)),
            Err(_) => (lanternpost_wire::decode(&bytes).unwrap_or_default(), None),
        }
    }
}

pub(super) fn checked_label(label: &str) -> Result<String, Error> {
    match label.trim() {
        label if label.len() <= MAX_LABEL_BYTES => Ok(label.to_owned()),
        _ => Err(Error::invalid(format!(
            "a device's label is at most {MAX_LABEL_BYTES} bytes; shorten it"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_is_read_as_people_type_it() {
        let code = LinkCode([0; 16]);
        let typed = format!(" {}\n", code.spell().replace('0', "O").replace('-', " \u{2013} "));
        assert_eq!(LinkCode::parse(&typed).unwrap().0, code.0);
        let code = LinkCode::generate(&mut rand::rng());
        assert_eq!(LinkCode::parse(&code.spell().to_uppercase()).unwrap().0, code.0);
        assert!(LinkCode::parse(&code.spell()[1..]).is_err());
        assert!(LinkCode::parse("é".repeat(13).as_str()).is_err());
    }
}
