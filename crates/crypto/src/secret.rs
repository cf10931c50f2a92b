//! Symmetric keys.

use minicbor::{Decode, Encode};
use rand::CryptoRng;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

use crate::{Hash, hash};

const NONCE_BYTES: usize = 24;

/// A 256-bit secret. It is wiped on drop, compared in constant time and never printed.
#[derive(Clone, Serialize, Deserialize, Encode, Decode, ZeroizeOnDrop)]
#[cbor(transparent)]
pub struct Secret(
    #[cbor(n(0), with = "minicbor::bytes")]
    #[serde(with = "crate::id")]
    [u8; 32],
);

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
        let mut sealed = Vec::with_capacity(plaintext.len() + Self::OVERHEAD_BYTES);
        sealed.extend_from_slice(&nonce);
        sealed.extend_from_slice(plaintext);
        let (key, nonce) = self.cipher(&nonce);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(aad), &mut sealed[NONCE_BYTES..]);
        sealed.extend_from_slice(tag.expect("plaintexts are far below the 256 GiB limit").as_ref());
        sealed
    }

    /// Undoes [`encrypt`](Self::encrypt). `None` if the key, `aad` or ciphertext differs.
    pub fn decrypt(&self, aad: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (nonce, msg) = ciphertext.split_first_chunk::<NONCE_BYTES>()?;
        let ((key, nonce), mut plaintext) = (self.cipher(nonce), msg.to_vec());
        let length = key.open_in_place(nonce, Aad::from(aad), &mut plaintext).ok()?.len();
        plaintext.truncate(length);
        Some(plaintext)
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

    /// XChaCha20-Poly1305 as its specification composes it: HChaCha20 of the nonce's first 16
    /// bytes keys ChaCha20-Poly1305, here `ring`'s, which is far faster on short inputs.
    fn cipher(&self, nonce: &[u8; NONCE_BYTES]) -> (LessSafeKey, Nonce) {
        let head: [u8; 16] = std::array::from_fn(|at| nonce[at]);
        let mut tail = [0; 12];
        tail[4..].copy_from_slice(&nonce[16..]);
        let subkey =
            Self(chacha20::hchacha::<chacha20::R20>((&self.0).into(), &head.into()).into());
        let key = UnboundKey::new(&CHACHA20_POLY1305, &subkey.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(tail))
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

#[cfg(test)]
mod tests {
    use chacha20poly1305::aead::{Aead, Payload};
    use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn ciphertexts_equal_those_of_another_implementation() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for length in 0..600 {
            let secret = Secret::generate(&mut rng);
            let msg: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            let aad = &msg[..length / 7];
            let ours = secret.encrypt(aad, &msg, &mut rng);
            let (nonce, body) = ours.split_first_chunk::<NONCE_BYTES>().expect("it has a nonce");
            let other = XChaCha20Poly1305::new((&secret.0).into());
            assert_eq!(
                other.encrypt(nonce.into(), Payload { msg: &msg, aad }).as_deref(),
                Ok(body)
            );
            assert_eq!(secret.decrypt(aad, &ours).as_ref(), Some(&msg));
            assert_eq!(secret.decrypt(aad, &ours[..ours.len() - 1]), None);
        }
    }
}
