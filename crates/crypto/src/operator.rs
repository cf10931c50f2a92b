//! Checking what a cluster's operator has signed, and sealing a secret to its authority.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::DhP256HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};

use crate::{Hash, PublicKey, Secret, Signature};

const POINT_BYTES: usize = 65;

/// The public key of a cluster's authority, whose private key no node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OperatorKey {
    /// It is not known, and so nothing verifies.
    #[default]
    Unknown,
    /// An uncompressed point, as the authority's certificate holds it.
    P256([u8; 65]),
    /// A key that signs digests under [`OperatorKey::CONTEXT`]. Its signatures take no randomness,
    /// so a simulated cluster replays exactly.
    Ed25519(PublicKey),
}

impl OperatorKey {
    /// The signing context of an Ed25519 key.
    pub const CONTEXT: &str = "lanternpost 1 operator";

    /// Whether the operator has signed `digest`.
    pub fn verify(&self, digest: &Hash, signature: &[u8]) -> bool {
        match self {
            Self::Unknown => false,
            Self::P256(point) => {
                let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, point);
                key.verify(&digest.0, signature).is_ok()
            }
            Self::Ed25519(key) => signature
                .try_into()
                .is_ok_and(|bytes| key.verify(Self::CONTEXT, &digest.0, &Signature(bytes))),
        }
    }

    /// Seals `secret` to it for the purpose `context`, by HPKE in base mode. `None` unless it is a sound P-256 key.
    pub fn seal(
        &self,
        context: &str,
        secret: &Secret,
        mut rng: &mut (impl CryptoRng + ?Sized),
    ) -> Option<Vec<u8>> {
        let Self::P256(point) = self else { return None };
        let (encapsulation, body) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, DhP256HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(point).ok()?,
                context.as_bytes(),
                secret.as_bytes(),
                &[],
                &mut rng,
            )
            .ok()?;
        Some([&encapsulation.to_bytes()[..], &body].concat())
    }

    /// Opens such a seal with the private key's `scalar`.
    pub fn open(scalar: &[u8], context: &str, seal: &[u8]) -> Option<Secret> {
        let (encapsulation, body) = seal.split_at_checked(POINT_BYTES)?;
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, DhP256HkdfSha256>(
            &OpModeR::Base,
            &Deserializable::from_bytes(scalar).ok()?,
            &Deserializable::from_bytes(encapsulation).ok()?,
            context.as_bytes(),
            body,
            &[],
        );
        Secret::from_plaintext(plaintext.ok()?)
    }
}
