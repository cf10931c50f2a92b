//! Sealing a secret to a public key: HPKE in base mode with X-Wing (X25519 and ML-KEM-768),
//! SHAKE256 and ChaCha20-Poly1305.

use std::sync::Arc;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::KdfShake256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use minicbor::{Decode, Encode};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{Hash, Secret};

const PUBLIC_BYTES: usize = 1216;
const ENCAPSULATION_BYTES: usize = 1120;
const SEAL_BYTES: usize = ENCAPSULATION_BYTES + 32 + 16;

/// A public key that secrets can be sealed to. Clones share their bytes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct KemPublic(
    #[cbor(n(0), with = "crate::id::long")]
    #[serde(with = "crate::id::long")]
    Arc<[u8; PUBLIC_BYTES]>,
);

/// A [`Secret`] that only one [`KemSecret`] opens. Clones share their bytes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Seal(
    #[cbor(n(0), with = "crate::id::long")]
    #[serde(with = "crate::id::long")]
    Arc<[u8; SEAL_BYTES]>,
);

/// The private key that opens seals.
#[derive(Clone)]
pub struct KemSecret {
    key: Arc<<XWing as Kem>::PrivateKey>,
    public: KemPublic,
}

impl KemSecret {
    /// Draws a fresh key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&Secret::generate(rng))
    }

    /// The key that `seed` determines.
    pub fn from_seed(seed: &Secret) -> Self {
        let (key, public) = XWing::derive_keypair(seed.as_bytes());
        let mut bytes = [0; PUBLIC_BYTES];
        public.write_exact(&mut bytes);
        Self { key: Arc::new(key), public: KemPublic(Arc::new(bytes)) }
    }

    /// The matching public key.
    pub fn public(&self) -> &KemPublic {
        &self.public
    }

    /// Opens a seal made for this key with the same `context` and `aad`.
    pub fn open(&self, context: &str, aad: &[u8], seal: &Seal) -> Option<Secret> {
        let (encapsulation, body) = seal.0.split_at(ENCAPSULATION_BYTES);
        let encapsulation = Deserializable::from_bytes(encapsulation).ok()?;
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, KdfShake256, XWing>(
            &OpModeR::Base,
            &self.key,
            &encapsulation,
            context.as_bytes(),
            body,
            aad,
        );
        Secret::from_plaintext(plaintext.ok()?)
    }
}

impl KemPublic {
    /// Seals `secret` to this key for the purpose `context`, bound to `aad`.
    ///
    /// A malformed key gets a seal that nothing opens, just as a key whose private half was thrown
    /// away would. So publishing one harms only its owner, and never stops a sender.
    pub fn seal(
        &self,
        context: &str,
        aad: &[u8],
        secret: &Secret,
        mut rng: &mut (impl CryptoRng + ?Sized),
    ) -> Seal {
        let mut bytes = [0; SEAL_BYTES];
        let sealed = Deserializable::from_bytes(&self.0[..]).and_then(|key| {
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, KdfShake256, XWing>(
                &OpModeS::Base,
                &key,
                context.as_bytes(),
                secret.as_bytes(),
                aad,
                &mut rng,
            )
        });
        if let Ok((encapsulation, body)) = sealed {
            encapsulation.write_exact(&mut bytes[..ENCAPSULATION_BYTES]);
            bytes[ENCAPSULATION_BYTES..].copy_from_slice(&body);
        }
        Seal(Arc::new(bytes))
    }

    /// The key's encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0[..]
    }
}

impl Seal {
    /// The seal's encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0[..]
    }

    /// A seal of random bytes, which nothing opens: what a hostile member might publish.
    pub fn junk(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut bytes = [0; SEAL_BYTES];
        rng.fill_bytes(&mut bytes);
        Self(Arc::new(bytes))
    }
}

fn fingerprint(f: &mut std::fmt::Formatter<'_>, name: &str, bytes: &[u8]) -> std::fmt::Result {
    write!(f, "{name}({:.8})", Hash::of("lanternpost fingerprint", &[bytes]))
}

impl std::fmt::Debug for KemPublic {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        fingerprint(f, "KemPublic", self.as_bytes())
    }
}

impl std::fmt::Debug for KemSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        fingerprint(f, "KemSecret", self.public.as_bytes())
    }
}

impl std::fmt::Debug for Seal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        fingerprint(f, "Seal", self.as_bytes())
    }
}
