//! Checking the signatures of keys that sign again and again, as connected devices do.
//!
//! Decompressing a key is a quarter of a signature's cost in a batch, and only `ed25519-dalek` takes
//! a batch of keys that are already decompressed. Its equation is that of ZIP 215 without the
//! cofactor, so whatever it accepts is valid. What it refuses goes to [`PublicKey::verify`], and the
//! verdicts are always the same as that one's.

use std::sync::OnceLock;

use ed25519_dalek::{Verifier as _, VerifyingKey, verify_batch};

use crate::{Hash, PublicKey, Signature};

/// A public key that is decompressed once, at its first use.
#[derive(Clone, Debug)]
pub struct Verifier {
    key: PublicKey,
    /// `None` within if the key is not a curve point.
    point: OnceLock<Option<VerifyingKey>>,
}

/// A signer, a message and its signature.
type Signed<'a> = (&'a Verifier, &'a [u8], &'a Signature);

impl Verifier {
    /// For signatures by `key`.
    pub fn new(key: PublicKey) -> Self {
        Self { key, point: OnceLock::new() }
    }

    /// The key.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// What [`PublicKey::verify`] says of each signer, message and signature, in order.
    pub fn verdicts(context: &str, batch: &[Signed<'_>]) -> Vec<bool> {
        let all = batch.is_empty() || all_hold(context, batch);
        let judge = |(signer, message, signature): &Signed<'_>| {
            all || signer.key.verify(context, message, signature)
        };
        batch.iter().map(judge).collect()
    }

    fn point(&self) -> Option<VerifyingKey> {
        *self.point.get_or_init(|| VerifyingKey::from_bytes(&self.key.0).ok())
    }
}

fn all_hold(context: &str, batch: &[Signed<'_>]) -> bool {
    let keys: Option<Vec<_>> = batch.iter().map(|(signer, ..)| signer.point()).collect();
    let Some(keys) = keys else { return false };
    let digests: Vec<_> =
        batch.iter().map(|(_, message, _)| Hash::of(context, &[message])).collect();
    let digests: Vec<_> = digests.iter().map(|digest| &digest.0[..]).collect();
    let signatures: Vec<_> = batch.iter().map(|(.., signature)| signature.0.into()).collect();
    match keys[..] {
        [key] => key.verify(digests[0], &signatures[0]).is_ok(),
        _ => verify_batch(&digests, &signatures, &keys).is_ok(),
    }
}
