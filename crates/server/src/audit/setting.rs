//! A value that must be the same on all nodes, such as the fronts' key. An operator numbers and signs
//! it, and the highest number counts.
//!
//! A secret one is encrypted under a key of its own, which the line holds sealed to the authority.
//! Nodes get that key from the operator, from their tokens or from each other, and keep it in a [`Keyring`].

use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_crypto::{Hash, OperatorKey, Secret};
use lanternpost_wire::AuthorityKey;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::pki::{Authority, Credentials};

const CONTEXT: &str = "lanternpost 7 secret setting";
const KEYRING: &str = "keyring.json";

/// Which setting it is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingName {
    /// The link with which devices join.
    Link,
    /// The fronts' key, in hexadecimal. It is secret.
    FrontKey,
    /// The [way](crate::ledger::Access) to the bucket with this URL, in JSON. It is secret.
    BucketKey(String),
    /// The signer's authority has finished replacing those before it. It has no value.
    Succession,
}

impl std::fmt::Display for SettingName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Link => f.write_str("the link"),
            Self::FrontKey => f.write_str("the fronts' key"),
            Self::BucketKey(url) => write!(f, "the key to {url:?}"),
            Self::Succession => f.write_str("the new authority"),
        }
    }
}

/// One value of a setting, as an operator has signed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// Which setting it is.
    pub name: SettingName,
    /// Higher than any that the signer knew of.
    pub number: u64,
    value: Value,
    /// The signer's public key.
    pub by: String,
    signature: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Value {
    Plain(String),
    Secret { ciphertext: String, key: Hash, sealed_key: String },
}

impl SettingName {
    /// Tells whether two holders have the same value, which no line records.
    pub fn digest_of(&self, text: &str) -> String {
        let name = lanternpost_wire::to_bytes(self);
        hex::encode(&Hash::of("lanternpost 7 unrecorded setting", &[&name, text.as_bytes()]).0[..8])
    }
}

impl Setting {
    /// Signs a value. If it is secret, this also gives its key.
    pub fn new(
        name: SettingName,
        number: u64,
        text: &str,
        signer: &Credentials,
    ) -> Result<(Self, Option<Secret>)> {
        let rng = &mut rand::rng();
        let is_secret = matches!(name, SettingName::FrontKey | SettingName::BucketKey(_));
        let key = is_secret.then(|| Secret::generate(rng));
        let value = match &key {
            None => Value::Plain(text.into()),
            Some(key) => {
                let sealed = OperatorKey::P256(signer.issuer_key()?.0).seal(CONTEXT, key, rng);
                Value::Secret {
                    ciphertext: hex::encode(key.encrypt(CONTEXT.as_bytes(), text.as_bytes(), rng)),
                    key: key.commitment(CONTEXT),
                    sealed_key: hex::encode(
                        sealed.context("the authority's certificate is damaged")?,
                    ),
                }
            }
        };
        let unsigned = Self { name, number, value, by: String::new(), signature: String::new() };
        Ok((unsigned.signed_by(signer)?, key))
    }

    /// The same value and number, on this operator's word.
    pub fn signed_by(self, signer: &Credentials) -> Result<Self> {
        let signature = hex::encode(signer.sign(&self.digest())?);
        Ok(Self { by: signer.public_key()?.to_string(), signature, ..self })
    }

    fn digest(&self) -> Hash {
        let signed = (&self.name, self.number, &self.value);
        Hash::of("lanternpost 7 setting", &[&lanternpost_wire::to_bytes(&signed)])
    }

    pub(super) fn is_signed_by(&self, key: AuthorityKey) -> bool {
        hex::decode(&self.signature)
            .is_ok_and(|it| OperatorKey::P256(key.0).verify(&self.digest(), &it))
    }

    /// Whether it counts in place of `other`. Two with one number are ordered by their values.
    pub fn is_after(&self, other: &Self) -> bool {
        (self.number, &self.value) > (other.number, &other.value)
    }

    /// Whether `key` opens it.
    pub fn has_key(&self, key: &Secret) -> bool {
        matches!(&self.value, Value::Secret { key: named, .. } if *named == key.commitment(CONTEXT))
    }

    /// Its key, if it is secret.
    pub fn unseal(&self, authority: &Authority) -> Option<Secret> {
        let Value::Secret { sealed_key, .. } = &self.value else { return None };
        authority.open(CONTEXT, &hex::decode(sealed_key).ok()?).filter(|it| self.has_key(it))
    }

    /// Its value, unless that is secret and `keyring` lacks its key.
    pub fn open(&self, keyring: &Keyring) -> Option<String> {
        match &self.value {
            Value::Plain(text) => Some(text.clone()),
            Value::Secret { ciphertext, .. } => {
                let key = keyring.0.iter().find(|it| self.has_key(it))?;
                String::from_utf8(key.decrypt(CONTEXT.as_bytes(), &hex::decode(ciphertext).ok()?)?)
                    .ok()
            }
        }
    }
}

/// The keys of secret settings that one holder has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keyring(pub Vec<Secret>);

impl Keyring {
    /// Reads a folder's. One that is damaged counts as empty, since nodes and the authority have its keys.
    pub fn load(dir: &Path) -> Self {
        files::read_json(&dir.join(KEYRING)).unwrap_or_default()
    }

    /// Writes it into a folder, unless it is empty.
    pub fn save(&self, dir: &Path) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { files::write_json(&dir.join(KEYRING), self) }
    }

    /// Returns whether any was news.
    pub fn add(&mut self, keys: Self) -> bool {
        let before = self.0.len();
        for key in keys.0 {
            if !self.0.contains(&key) {
                self.0.push(key);
            }
        }
        self.0.len() > before
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::Certified;

    use super::*;
    use crate::audit::{AuditLog, Entry, Standing};
    use crate::pki::{Keys, OperatorName};

    #[test]
    fn only_its_key_or_the_same_or_a_later_authority_opens_a_secret() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let first = Authority::create(dir.path())?;
        let second = first.successor()?;
        let ada = second.issue_operator(&OperatorName::founder())?;
        let (setting, key) = Setting::new(SettingName::FrontKey, 1, "hidden", &ada)?;
        let line = Entry::Setting(setting.clone()).line();
        assert!(!line.contains("hidden") && !line.contains(&hex::encode("hidden")));
        assert_eq!(setting.open(&Keyring::default()), None);
        assert_eq!(setting.open(&Keyring(Vec::from_iter(key.clone()))).unwrap(), "hidden");
        assert_eq!(setting.unseal(&first).or(setting.unseal(&first.successor()?)), None);
        for authority in [second.successor()?, second] {
            assert_eq!(setting.unseal(&authority), key);
        }
        Ok(())
    }

    #[test]
    fn the_highest_number_that_an_operator_has_signed_counts_in_any_order() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let authority = Authority::create(dir.path())?;
        let ada = authority.issue_operator(&OperatorName::founder())?;
        let node = authority.issue_node(Certified { id: 1, era: Some(0) })?;
        let line = |number, text, signer| {
            Entry::Setting(Setting::new(SettingName::Link, number, text, signer).unwrap().0).line()
        };
        let mut lines = vec![
            line(1, "z", &ada),
            line(2, "a", &ada),
            line(2, "b", &ada),
            line(3, "node's", &node),
        ];
        lines.push(line(1, "raised", &ada).replace(r#""number":1"#, r#""number":9"#));
        lines.extend([&ada, &node].map(|it| Entry::operator(&it.chain().unwrap()).line()));
        for _ in 0..lines.len() {
            lines.rotate_left(1);
            let mut log = AuditLog::default();
            log.add(lines.clone());
            let standing = Standing::of(&log, &*Keys::new(node.clone())?);
            assert_eq!(
                standing.settings[&SettingName::Link].open(&Keyring::default()).unwrap(),
                "b"
            );
        }
        Ok(())
    }
}
