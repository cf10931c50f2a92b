//! Signatures. Single and batch verification follow ZIP 215, so their verdicts always agree.
//!
//! What is signed is `Hash::of(context, [message])`.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand::CryptoRng;

use crate::{Hash, Secret};

crate::id_type! {
    /// An Ed25519 public key, not yet checked.
    pub struct PublicKey([u8; 32]);
}

crate::id_type! {
    /// An Ed25519 signature.
    pub struct Signature([u8; 64]);
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// Draws a fresh key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&Secret::generate(rng))
    }

    /// The key that `seed` determines.
    pub fn from_seed(seed: &Secret) -> Self {
        Self((*seed.as_bytes()).into())
    }

    /// The matching public key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `message` for the purpose `context`.
    pub fn sign(&self, context: &str, message: &[u8]) -> Signature {
        Signature(self.0.sign(&Hash::of(context, &[message]).0).to_bytes())
    }
}

impl Drop for SigningKey {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("SigningKey").field(&self.public()).finish()
    }
}

impl PublicKey {
    /// Whether this key signed `message` for the purpose `context`.
    pub fn verify(&self, context: &str, message: &[u8], signature: &Signature) -> bool {
        let digest = Hash::of(context, &[message]);
        VerificationKey::try_from(self.0)
            .is_ok_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok())
    }

    /// Whether the key is fit to enrol: a curve point that is not of small order. Anyone can sign
    /// for a point of small order.
    pub fn is_strong(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

/// Checks many signatures at once, at about half the cost, and less when keys repeat.
#[derive(Default)]
pub struct BatchVerifier(Vec<batch::Item>);

impl BatchVerifier {
    /// An empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues one signature.
    pub fn push(&mut self, key: &PublicKey, context: &str, message: &[u8], signature: &Signature) {
        let digest = Hash::of(context, &[message]);
        self.0.push((VerificationKeyBytes::from(key.0), signature.0.into(), &digest.0).into());
    }

    /// One verdict for each signature, in the order queued.
    pub fn verdicts(self, rng: &mut (impl CryptoRng + ?Sized)) -> Vec<bool> {
        if self.0.len() > 1 {
            let mut batch = batch::Verifier::new();
            self.0.iter().for_each(|item| batch.queue(item.clone()));
            if batch.verify(rng).is_ok() {
                return vec![true; self.0.len()];
            }
        }
        self.0.into_iter().map(|item| item.verify_single().is_ok()).collect()
    }
}
