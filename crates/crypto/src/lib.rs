//! Lanternpost's one cipher suite, as thin typed wrappers over library primitives.
//!
//! | Need | Primitive | Types |
//! |---|---|---|
//! | Hashing, key derivation | BLAKE3 | [`struct@Hash`], [`Secret::derive`] |
//! | Signatures | Ed25519 under the ZIP 215 rules | [`SigningKey`], [`PublicKey`] |
//! | Sealing to a public key | HPKE with X-Wing | [`KemPublic`], [`KemSecret`] |
//! | Sealing to a cluster's authority | HPKE with P-256 | [`OperatorKey`] |
//! | Symmetric encryption | XChaCha20-Poly1305 | [`Secret`] |
//! | Files | ChaCha20-Poly1305, with a counter as the nonce | [`FileKey`] |
//! | Recovery | Shamir shares over GF(256), as words | [`RecoverySecret`] |
//!
//! Every operation takes a *context* string that names its purpose, so that bytes made for one
//! purpose mean nothing for another. Randomness is always an argument.

mod file_key;
mod hash;
#[doc(hidden)]
pub mod id;
mod kem;
mod operator;
mod secret;
mod shares;
mod sign;
mod verifier;

pub use file_key::FileKey;
pub use hash::Hash;
pub use id::ParseIdError;
pub use kem::{KemPublic, KemSecret, Seal};
pub use operator::OperatorKey;
pub use rand::CryptoRng;
pub use secret::Secret;
pub use shares::{MAX_SHARES, RecoverySecret, SHARE_WORDS, ShareError, ShareHeader, reworded};
pub use sign::{BatchVerifier, PublicKey, Signature, SigningKey};
pub use verifier::Verifier;
