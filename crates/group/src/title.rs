//! A group's title. A fact holds a commitment to it, and each key record holds it encrypted.

use lanternpost_crypto::{CryptoRng, Hash};

const SALT_BYTES: usize = 32;

/// A title, with the salt that keeps the store from guessing it.
#[derive(Clone, PartialEq, Eq)]
pub struct Title {
    /// What members see.
    pub text: String,
    /// Random.
    pub salt: [u8; SALT_BYTES],
}

impl Title {
    /// Draws a salt for `text`.
    pub fn new(text: impl Into<String>, rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut salt = [0; SALT_BYTES];
        rng.fill_bytes(&mut salt);
        Self { text: text.into(), salt }
    }

    /// What a fact says of it.
    pub fn commitment(&self) -> Hash {
        Hash::of("lanternpost 1 group title", &[&self.salt, self.text.as_bytes()])
    }

    /// What a key record encrypts.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.salt, self.text.as_bytes()].concat()
    }

    /// Undoes [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&salt, text) = bytes.split_first_chunk()?;
        Some(Self { text: str::from_utf8(text).ok()?.to_owned(), salt })
    }
}

impl std::fmt::Debug for Title {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Title").field(&self.commitment()).finish()
    }
}
