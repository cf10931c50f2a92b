//! The key that a home is encrypted under, and what protects that key.
//!
//! Each home has a random key. `HOME/key.json` holds it, wrapped under a key from one source, so
//! changing the source rewrites that one file.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::{env, fmt};

use lanternpost_client::Error;
use lanternpost_crypto::{Hash, Secret};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::disk_error;

const FILE: &str = "key.json";
const VERSION: u32 = 1;
const PURPOSE: &str = "lanternpost home key";
const MIN_KEY_CHARS: usize = 32;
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
}

/// Asks a person for the passphrase.
pub type Prompt = Arc<dyn Fn() -> std::io::Result<String> + Send + Sync>;

/// What the caller has to open a home with.
#[derive(Clone, Default)]
pub struct Credentials {
    /// At least 32 characters of random text.
    pub key: Option<Zeroizing<String>>,
    /// The passphrase, if it is already known.
    pub passphrase: Option<Zeroizing<String>>,
    /// Used if the passphrase is needed and not known.
    pub prompt: Option<Prompt>,
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: u32,
    protection: Protection,
    /// Salts the passphrase, and names the keyring's entry.
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    wrapped: Vec<u8>,
}

impl Credentials {
    /// Reads `LANTERNPOST_KEY`, `LANTERNPOST_KEY_FILE` and `LANTERNPOST_PASSPHRASE`.
    ///
    /// One that is set and empty is most likely a secret that failed to load. So it counts as a bad
    /// secret and not as none, which could leave a new home unencrypted.
    pub fn from_env() -> Result<Self, Error> {
        let var = |name| match env::var(name) {
            Err(env::VarError::NotUnicode(_)) => {
                Err(Error::Invalid(format!("{name} is not UTF-8 text; set it to text")))
            }
            value => Ok(value.ok().map(Zeroizing::new)),
        };
        let key = match (var("LANTERNPOST_KEY")?, var("LANTERNPOST_KEY_FILE")?) {
            (Some(key), _) if !key.is_empty() => Some(key),
            (_, Some(path)) if !path.is_empty() => {
                Some(Zeroizing::new(fs::read_to_string(&*path).map_err(|cause| {
                    let named = "named by LANTERNPOST_KEY_FILE";
                    Error::Invalid(format!("cannot read {}, {named}: {cause}", *path))
                })?))
            }
            (key, path) => key.or(path),
        };
        Ok(Self { key, passphrase: var("LANTERNPOST_PASSPHRASE")?, prompt: None })
    }

    /// Opens the home's key. A new home gets one, under the best protection at hand.
    pub fn unlock(&self, home: &Path) -> Result<Secret, Error> {
        if let Some(file) = KeyFile::read(home)? {
            return file.open(self);
        }
        let key = Secret::generate(&mut rand::rng());
        let wrap = |protection| KeyFile::wrap(&key, protection, self);
        let file = match (&self.key, &self.passphrase) {
            (Some(_), _) => wrap(Protection::Key),
            (None, Some(_)) => wrap(Protection::Passphrase),
            (None, None) => wrap(Protection::Keyring).or_else(|_| wrap(Protection::None)),
        }?;
        match file.write(home, false) {
            Err(cause) if cause.kind() == ErrorKind::AlreadyExists => self.unlock(home),
            written => written.map(|()| key).map_err(disk_error(home)),
        }
    }

    /// Opens the home's key, and puts it under `protection` with the credentials `new`.
    pub fn protect(&self, home: &Path, protection: Protection, new: &Self) -> Result<(), Error> {
        let old = KeyFile::read(home)?;
        let key = match &old {
            Some(file) => file.open(self)?,
            None => Secret::generate(&mut rand::rng()),
        };
        KeyFile::wrap(&key, protection, new)?
            .write(home, old.is_some())
            .map_err(disk_error(home))?;
        if let Some(old) = old.filter(|old| old.protection == Protection::Keyring) {
            // An entry that stays behind opens nothing, now that its file is gone.
            keyring_entry(&old.salt).and_then(|entry| entry.delete_credential()).ok();
        }
        Ok(())
    }

    fn wrapping_key(&self, protection: Protection, salt: &[u8]) -> Result<Secret, Error> {
        let hashed = |text: &[u8]| Secret::from_bytes(Hash::of(PURPOSE, &[salt, text]).0);
        match protection {
            Protection::None => Ok(hashed(b"")),
            Protection::Keyring => {
                let stored = keyring_entry(salt).and_then(|entry| entry.get_password());
                Ok(hashed(Zeroizing::new(stored.map_err(keyring_error)?).as_bytes()))
            }
            Protection::Key => {
                match self.key.as_ref().map(|key| key.trim_start_matches('\u{feff}').trim()) {
                    Some(key) if key.len() >= MIN_KEY_CHARS => Ok(hashed(key.as_bytes())),
                    _ => Err(Error::Invalid(format!(
                        "this device needs a key of at least {MIN_KEY_CHARS} random characters; set \
                     LANTERNPOST_KEY or LANTERNPOST_KEY_FILE"
                    ))),
                }
            }
            Protection::Passphrase => stretch(&self.ask_passphrase()?, salt),
        }
    }

    fn ask_passphrase(&self) -> Result<Zeroizing<String>, Error> {
        match (&self.passphrase, &self.prompt) {
            (Some(known), _) if !known.is_empty() => Ok(known.clone()),
            (Some(_), _) => {
                Err(Error::Invalid("the passphrase in the environment is empty; set it".into()))
            }
            (None, Some(prompt)) => {
                prompt().map(Zeroizing::new).map_err(|cause| Error::Invalid(cause.to_string()))
            }
            (None, None) => Err(Error::Invalid(
                "this device needs its passphrase; run the command at a terminal without --json, \
                 or set LANTERNPOST_PASSPHRASE"
                    .into(),
            )),
        }
    }
}

impl Protection {
    /// What protects the home now. `None` if no device was ever made there.
    pub fn of(home: &Path) -> Result<Option<Self>, Error> {
        Ok(KeyFile::read(home)?.map(|file| file.protection))
    }
}

impl KeyFile {
    fn read(home: &Path) -> Result<Option<Self>, Error> {
        let path = home.join(FILE);
        let file: Self = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            read => serde_json::from_slice(&read.map_err(disk_error(&path))?)
                .map_err(disk_error(&path))?,
        };
        if file.version == VERSION { Ok(Some(file)) } else { Err(Error::Upgrade) }
    }

    fn wrap(key: &Secret, protection: Protection, with: &Credentials) -> Result<Self, Error> {
        let salt: [u8; 16] = rand::random();
        if protection == Protection::Keyring {
            let password = Zeroizing::new(hex::encode(rand::random::<[u8; 32]>()));
            let stored = keyring_entry(&salt).and_then(|entry| entry.set_password(&password));
            stored.map_err(keyring_error)?;
        }
        let outer = with.wrapping_key(protection, &salt)?;
        let wrapped = outer.wrap(PURPOSE.as_bytes(), key, &mut rand::rng());
        Ok(Self { version: VERSION, protection, salt, wrapped })
    }

    fn open(&self, with: &Credentials) -> Result<Secret, Error> {
        let outer = with.wrapping_key(self.protection, &self.salt)?;
        outer.open_wrapped(PURPOSE.as_bytes(), &self.wrapped).ok_or_else(|| {
            Error::Invalid(format!("the {} does not open this device; check it", self.protection))
        })
    }

    fn write(&self, home: &Path, replace: bool) -> std::io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(home)?;
        fs::set_permissions(home, Permissions::from_mode(0o700))?;
        let mut draft = tempfile::NamedTempFile::new_in(home)?;
        draft.write_all(&serde_json::to_vec_pretty(self)?)?;
        draft.as_file().sync_all()?;
        let path = home.join(FILE);
        if replace { draft.persist(path) } else { draft.persist_noclobber(path) }?;
        File::open(home)?.sync_all()
    }
}

fn stretch(passphrase: &str, salt: &[u8]) -> Result<Secret, Error> {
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

fn keyring_entry(salt: &[u8]) -> keyring::Result<keyring::Entry> {
    keyring::Entry::new("lanternpost", &hex::encode(salt))
}

fn keyring_error(cause: keyring::Error) -> Error {
    Error::Invalid(format!("the system's keyring is not usable ({cause}); log in and unlock it"))
}

impl fmt::Display for Protection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Keyring => "system's keyring",
            Self::Passphrase => "passphrase",
            Self::Key => "key from the environment",
            Self::None => "key in the home",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(text: &str) -> Credentials {
        Credentials { key: Some(text.to_owned().into()), ..Default::default() }
    }

    fn passphrase(text: &str) -> Credentials {
        Credentials { passphrase: Some(text.to_owned().into()), ..Default::default() }
    }

    #[test]
    fn the_key_survives_a_change_of_protection_and_the_old_one_stops_working() {
        let home = tempfile::tempdir().unwrap();
        let (home, text) = (home.path(), "k".repeat(32));
        let secret = key(&text).unlock(home).unwrap();
        assert_eq!(key(&format!("\u{feff}{text}\r\n")).unlock(home).unwrap(), secret);
        assert!(key(&"x".repeat(32)).unlock(home).is_err());

        key(&text).protect(home, Protection::Passphrase, &passphrase("horse")).unwrap();
        assert_eq!(passphrase("horse").unlock(home).unwrap(), secret);
        assert!(passphrase("house").unlock(home).unwrap_err().to_string().contains("passphrase"));
        assert!(key(&text).unlock(home).is_err());
    }

    #[test]
    fn a_short_key_makes_no_home() {
        let home = tempfile::tempdir().unwrap();
        assert!(key("short").unlock(home.path()).is_err());
        assert_eq!(Protection::of(home.path()), Ok(None));
    }
}
