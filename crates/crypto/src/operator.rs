//! Checking what a cluster's operator has signed.

use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};

use crate::{Hash, PublicKey, Signature};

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
}
