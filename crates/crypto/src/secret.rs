//! Symmetric keys.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

use crate::{Hash, hash};

const NONCE_BYTES: usize = 24;

/// A 256-bit secret. It is wiped on drop, compared in constant time and never printed.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Secret(#[serde(with = "crate::id")] [u8; 32]);

impl Secret {
    /// How much longer a ciphertext is than its plaintext.
    pub const OVERHEAD_BYTES: usize = NONCE_BYTES + 16;

    /// Draws a fresh secret.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Wraps bytes that are already secret and uniform.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The secret itself.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// An independent secret for the purpose `context` and the inputs `parts`.
    pub fn derive(&self, context: &str, parts: &[&[u8]]) -> Self {
        Self(hash::absorb(&mut blake3::Hasher::new_keyed(&self.0), context, parts))
    }

    /// A public digest that binds to this secret and reveals nothing of it.
    pub fn commitment(&self, context: &str) -> Hash {
        Hash(self.derive("lanternpost commitment", &[context.as_bytes()]).0)
    }

    /// Encrypts under a random nonce, authenticating `aad` too.
    pub fn encrypt(
        &self,
        aad: &[u8],
        plaintext: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<u8> {
        let mut nonce = [0; NONCE_BYTES];
        rng.fill_bytes(&mut nonce);
        let body = self.cipher().encrypt(&nonce.into(), Payload { msg: plaintext, aad });
        [&nonce[..], &body.expect("plaintexts are far below the cipher's 256 GiB limit")].concat()
    }

    /// Undoes [`encrypt`](Self::encrypt). `None` if the key, `aad` or ciphertext differs.
    pub fn decrypt(&self, aad: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (nonce, msg) = ciphertext.split_first_chunk::<NONCE_BYTES>()?;
        self.cipher().decrypt(nonce.into(), Payload { msg, aad }).ok()
    }

    /// Encrypts another secret under this one.
    pub fn wrap(&self, aad: &[u8], inner: &Secret, rng: &mut (impl CryptoRng + ?Sized)) -> Vec<u8> {
        self.encrypt(aad, &inner.0, rng)
    }

    /// Undoes [`wrap`](Self::wrap).
    pub fn open_wrapped(&self, aad: &[u8], wrapped: &[u8]) -> Option<Secret> {
        Self::from_plaintext(self.decrypt(aad, wrapped)?)
    }

    pub(crate) fn from_plaintext(bytes: Vec<u8>) -> Option<Self> {
        zeroize::Zeroizing::new(bytes).as_slice().try_into().ok().map(Self)
    }

    fn cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new((&self.0).into())
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for Secret {}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}
