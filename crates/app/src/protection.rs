//! The ways to protect the key that a home is encrypted under.

use std::fmt;

use icu_normalizer::ComposingNormalizerBorrowed;
use lanternpost_client::Error;
use lanternpost_crypto::Secret;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Argon2id's memory, passes and lanes: the second choice of RFC 9106.
const STRETCH: (u32, u32, u32) = (64 * 1024, 3, 4);

/// What protects a home's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Protection {
    /// The system's keyring
    Keyring,
    /// A passphrase, typed or in LANTERNPOST_PASSPHRASE
    Passphrase,
    /// A key in LANTERNPOST_KEY, or in the file that LANTERNPOST_KEY_FILE names
    Key,
    /// Nothing but the files' permissions
    None,
    /// A key that the browser keeps and does not give out
    #[value(skip)]
    Browser,
}

/// The key that a passphrase gives with `salt`. It is slow on purpose.
pub fn passphrase_key(passphrase: &str, salt: &[u8]) -> Result<Secret, Error> {
    stretch(&composed(passphrase), salt)
}

/// Systems differ in whether they give an accented letter as one character or as two.
pub(crate) fn composed(passphrase: &str) -> Zeroizing<String> {
    ComposingNormalizerBorrowed::new_nfc().normalize(passphrase).into_owned().into()
}

pub(crate) fn stretch(passphrase: &str, salt: &[u8]) -> Result<Secret, Error> {
    use argon2::{Algorithm, Argon2, Params, Version};
    if passphrase.is_empty() {
        return Err(Error::Invalid("the passphrase is empty; type one".into()));
    }
    let mut key = Zeroizing::new([0; 32]);
    Params::new(STRETCH.0, STRETCH.1, STRETCH.2, None)
        .map(|params| Argon2::new(Algorithm::Argon2id, Version::V0x13, params))
        .and_then(|argon| argon.hash_password_into(passphrase.as_bytes(), salt, &mut *key))
        .map_err(|cause| Error::Invalid(format!("cannot use the passphrase: {cause}")))?;
    Ok(Secret::from_bytes(*key))
}

impl fmt::Display for Protection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Keyring => "system's keyring",
            Self::Passphrase => "passphrase",
            Self::Key => "key from the environment",
            Self::None => "key in the home",
            Self::Browser => "browser's own key",
        })
    }
}
