//! The key that a home is encrypted under, and what protects that key.
//!
//! Each home has a random key. `HOME/key.json` holds it, wrapped under a key from one source.
//! Changing the source draws a new key, so that nothing which opened the home before does so after.

mod change;
#[cfg(test)]
mod tests;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{env, thread};

use lanternpost_client::Error;
use lanternpost_crypto::{Hash, Secret};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::change::settle;
use super::rendezvous::Rendezvous;
use crate::disk_error;
use crate::protection::{Protection, composed, passphrase_key, stretch};

const FILE: &str = "key.json";
const VERSION: u32 = 1;
const PURPOSE: &str = "lanternpost home key";
const MIN_KEY_CHARS: usize = 32;
/// Long enough for a person to answer the keyring's own prompt.
const KEYRING_WAIT: Duration = Duration::from_secs(45);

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

/// Why a key was not wrapped. A new home does without a keyring only if the system has none to use.
#[derive(Debug)]
enum Unwrapped {
    NoKeyring(keyring::Error),
    Failed(Error),
}

impl From<Unwrapped> for Error {
    fn from(why: Unwrapped) -> Self {
        match why {
            Unwrapped::NoKeyring(cause) => keyring_error(cause),
            Unwrapped::Failed(error) => error,
        }
    }
}

impl Credentials {
    /// Reads `LANTERNPOST_KEY`, `LANTERNPOST_KEY_FILE` and `LANTERNPOST_PASSPHRASE`.
    ///
    /// One that is set and empty is most likely a secret that failed to load. So it counts as a bad
    /// secret and not as none, which could leave a new home unencrypted.
    pub fn from_env() -> Result<Self, Error> {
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

    /// Reads `LANTERNPOST_NEW_KEY` and `LANTERNPOST_NEW_PASSPHRASE`.
    pub fn new_from_env() -> Result<Self, Error> {
        let (key, passphrase) = (var("LANTERNPOST_NEW_KEY")?, var("LANTERNPOST_NEW_PASSPHRASE")?);
        Ok(Self { key, passphrase, prompt: None })
    }

    /// Opens the home's key. A new home gets one, under the best protection at hand.
    pub fn unlock(&self, home: &Path) -> Result<Secret, Error> {
        let file = match KeyFile::read(home)? {
            Some(file) => file,
            None => {
                let key = Secret::generate(&mut rand::rng());
                let file = match KeyFile::wrap(&key, self.best_protection(), self) {
                    Err(Unwrapped::NoKeyring(_)) => KeyFile::wrap(&key, Protection::None, self),
                    wrapped => wrapped,
                }?;
                let Err(cause) = file.create(home) else { return Ok(key) };
                // Another command may have been quicker.
                KeyFile::read(home)?.ok_or_else(|| disk_error(home)(cause))?
            }
        };
        self.check_needed(home)?;
        file.open(self)
    }

    /// Gives a new home its key, with a person at hand. If there is no secret and no keyring, `choose`
    /// asks for a passphrase, which these credentials then hold.
    pub fn prepare(
        &mut self,
        home: &Path,
        choose: impl FnOnce() -> std::io::Result<String>,
    ) -> Result<(), Error> {
        if KeyFile::read(home)?.is_some() {
            return Ok(());
        }
        let key = Secret::generate(&mut rand::rng());
        let file = match KeyFile::wrap(&key, self.best_protection(), self) {
            Err(Unwrapped::NoKeyring(_)) => {
                let chosen = choose().map_err(|cause| Error::Invalid(cause.to_string()))?;
                self.passphrase = Some(chosen.into());
                KeyFile::wrap(&key, Protection::Passphrase, self)
            }
            wrapped => wrapped,
        }?;
        file.create(home).map_err(disk_error(home))
    }

    fn best_protection(&self) -> Protection {
        match (&self.key, &self.passphrase) {
            (Some(_), _) => Protection::Key,
            (None, Some(_)) => Protection::Passphrase,
            (None, None) => Protection::Keyring,
        }
    }

    /// Whoever gives a secret takes the home to be shut without it.
    pub(crate) fn check_needed(&self, home: &Path) -> Result<(), Error> {
        let given = match (&self.key, &self.passphrase) {
            (Some(_), _) => "key",
            (None, Some(_)) => "passphrase",
            (None, None) => return Ok(()),
        };
        match Protection::of(home)? {
            Some(Protection::None | Protection::Keyring) => Err(Error::Invalid(format!(
                "a {given} is given in the environment, but {} opens without it; run `lanternpost \
                 protect {given}` on that home, or give none",
                home.display()
            ))),
            _ => Ok(()),
        }
    }

    /// Encrypts the home under a new key, which `protection` guards with the credentials `new`. No
    /// process may have the home open.
    pub fn protect(&self, home: &Path, protection: Protection, new: &Self) -> Result<(), Error> {
        let key = Secret::generate(&mut rand::rng());
        if KeyFile::read(home)?.is_none() {
            return KeyFile::wrap(&key, protection, new)?.create(home).map_err(disk_error(home));
        }
        let in_use = || Error::HomeInUse(home.display().to_string());
        let _lock = Rendezvous::claim(home)?.ok_or_else(in_use)?;
        settle(home)?;
        let old = KeyFile::read(home)?.ok_or(Error::NoAccount)?;
        change::run(home, &old.open(self)?, &key, &KeyFile::wrap(&key, protection, new)?)?;
        if old.protection == Protection::Keyring {
            // An entry that stays behind opens nothing, now that its key is no longer used.
            ask_keyring(&old.salt, |entry| entry.delete_credential()).ok();
        }
        Ok(())
    }

    fn wrapping_key(&self, protection: Protection, salt: &[u8]) -> Result<Secret, Error> {
        let hashed = |text: &[u8]| Secret::from_bytes(Hash::of(PURPOSE, &[salt, text]).0);
        match protection {
            Protection::None => Ok(hashed(b"")),
            Protection::Keyring => {
                let stored = ask_keyring(salt, |entry| entry.get_password())?;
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
            Protection::Passphrase => passphrase_key(&self.ask_passphrase()?, salt),
            Protection::Browser => Err(crate::invalid("only a browser can use this protection")),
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
        // A key is made before its vault, so this must be looked at first.
        let has_vault = home.join("vault.db").exists();
        let file: Self = match change::decided(home)?.ok_or_else(|| fs::read(&path)) {
            Ok(next) => next,
            Err(Err(cause)) if cause.kind() == ErrorKind::NotFound => {
                let problem = match fs::read_link(&path) {
                    Ok(target) => format!("a link to {}, which is missing", target.display()),
                    Err(_) if has_vault && !Rendezvous::was_ever_claimed(home) => {
                        return Err(Error::Invalid(format!(
                            "{} seems to have been made by a program on the client library, which keeps its own key; use that program, or link another home. If a command made it, put back its missing {FILE}",
                            home.display()
                        )));
                    }
                    Err(_) if has_vault => "missing".into(),
                    Err(_) => return Ok(None),
                };
                return Err(Error::Invalid(format!(
                    "this device's key, {}, is {problem}; put it back, or use another home",
                    path.display()
                )));
            }
            Err(read) => serde_json::from_slice(&read.map_err(disk_error(&path))?)
                .map_err(disk_error(&path))?,
        };
        if file.version == VERSION { Ok(Some(file)) } else { Err(Error::Upgrade) }
    }

    fn wrap(key: &Secret, protection: Protection, with: &Credentials) -> Result<Self, Unwrapped> {
        let salt: [u8; 16] = rand::random();
        if protection == Protection::Keyring {
            let password = Zeroizing::new(hex::encode(rand::random::<[u8; 32]>()));
            let stored = ask_keyring(&salt, move |entry| entry.set_password(&password));
            stored.map_err(Unwrapped::Failed)?.map_err(Unwrapped::NoKeyring)?;
        }
        let outer = with.wrapping_key(protection, &salt).map_err(Unwrapped::Failed)?;
        let wrapped = outer.wrap(PURPOSE.as_bytes(), key, &mut rand::rng());
        Ok(Self { version: VERSION, protection, salt, wrapped })
    }

    fn open(&self, with: &Credentials) -> Result<Secret, Error> {
        let open = |outer: Secret| outer.open_wrapped(PURPOSE.as_bytes(), &self.wrapped);
        let key = match self.protection {
            Protection::Passphrase => {
                let try_form =
                    |form: &Zeroizing<String>| stretch(form, &self.salt).map(open).transpose();
                let typed = with.ask_passphrase()?;
                let forms = crate::legacy::passphrase_forms(composed(&typed), typed);
                forms.iter().find_map(try_form).transpose()?
            }
            other => open(with.wrapping_key(other, &self.salt)?),
        };
        key.ok_or_else(|| {
            Error::Invalid(format!("the {} does not open this device; check it", self.protection))
        })
    }

    fn create(&self, home: &Path) -> std::io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(home)?;
        fs::set_permissions(home, Permissions::from_mode(0o700))?;
        let mut draft = tempfile::NamedTempFile::new_in(home)?;
        draft.write_all(&serde_json::to_vec_pretty(self)?)?;
        draft.as_file().sync_all()?;
        crate::new_file::persist_new(draft.into_temp_path(), &home.join(FILE))?;
        File::open(home)?.sync_all()
    }
}

fn var(name: &str) -> Result<Option<Zeroizing<String>>, Error> {
    match env::var(name) {
        Err(env::VarError::NotUnicode(_)) => {
            Err(Error::Invalid(format!("{name} is not UTF-8 text; set it to text")))
        }
        value => Ok(value.ok().map(Zeroizing::new)),
    }
}

/// The keyring's answer, or an error if it gives none.
fn ask_keyring<T: Send + 'static>(
    salt: &[u8],
    ask: impl FnOnce(keyring::Entry) -> keyring::Result<T> + Send + 'static,
) -> Result<keyring::Result<T>, Error> {
    let name = hex::encode(salt);
    within(KEYRING_WAIT, move || keyring::Entry::new("lanternpost", &name).and_then(ask))
}

/// A call to the keyring can't be broken off, so a silent one is left behind on its thread.
fn within<T: Send + 'static>(
    limit: Duration,
    ask: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    let (answer, answered) = mpsc::channel();
    thread::spawn(move || answer.send(ask()).ok());
    answered.recv_timeout(limit).map_err(|_| {
        Error::Invalid(format!(
            "the system's keyring did not answer in {} s; unlock it, or give a new home another \
             protection with `lanternpost protect`",
            limit.as_secs()
        ))
    })
}

fn keyring_error(cause: keyring::Error) -> Error {
    Error::Invalid(format!("the system's keyring is not usable ({cause}); log in and unlock it"))
}
