//! The keys of a holder: a member device or the recovery key.

use lanternpost_crypto::{
    CryptoRng, KemPublic, KemSecret, PublicKey, RecoverySecret, Secret, Signature, SigningKey,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Invalid};

const CONSENT: &str = "lanternpost consent";

lanternpost_crypto::id_type! {
    /// Names a device or a recovery key: its signing public key.
    pub struct DeviceId([u8; 32]);
}

impl DeviceId {
    /// The key that checks this holder's signatures.
    pub fn key(&self) -> PublicKey {
        PublicKey(self.0)
    }
}

/// A holder's two private keys, both derived from one seed. It serialises as that seed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Secret", into = "Secret")]
pub struct HolderKeys {
    seed: Secret,
    signing: SigningKey,
    kem: KemSecret,
}

impl HolderKeys {
    /// Draws the keys of a new device.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Secret::generate(rng).into()
    }

    /// The recovery key that `secret` determines.
    pub fn recovery(secret: &RecoverySecret) -> Self {
        secret.seed().into()
    }

    /// This holder's id.
    pub fn id(&self) -> DeviceId {
        DeviceId(self.signing.public().0)
    }

    /// The key that this holder signs with.
    pub fn signing(&self) -> &SigningKey {
        &self.signing
    }

    /// The key that opens this holder's seals.
    pub fn kem(&self) -> &KemSecret {
        &self.kem
    }

    /// This holder's public keys, with its consent to join `account`.
    pub fn enrol(&self, account: AccountId) -> Enrolment {
        let kem = self.kem.public().clone();
        let consent = self.signing.sign(CONSENT, &[&account.0, kem.as_bytes()].concat());
        Enrolment { id: self.id(), kem, consent }
    }
}

impl From<Secret> for HolderKeys {
    fn from(seed: Secret) -> Self {
        let signing = SigningKey::from_seed(&seed.derive("lanternpost holder signing key", &[]));
        let kem = KemSecret::from_seed(&seed.derive("lanternpost holder kem key", &[]));
        Self { seed, signing, kem }
    }
}

impl From<HolderKeys> for Secret {
    fn from(keys: HolderKeys) -> Self {
        keys.seed
    }
}

impl PartialEq for HolderKeys {
    fn eq(&self, other: &Self) -> bool {
        self.seed == other.seed
    }
}

impl Eq for HolderKeys {}

/// A holder's public keys and its signed consent to join one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Enrolment {
    /// The signing key.
    #[n(0)]
    pub id: DeviceId,
    /// The key that epoch secrets are sealed to.
    #[n(1)]
    pub kem: KemPublic,
    /// The holder's signature over the account and `kem`.
    #[n(2)]
    pub consent: Signature,
}

impl Enrolment {
    /// Checks that the key is fit for use and agreed to join `account`.
    pub fn check(&self, account: AccountId) -> Result<(), Invalid> {
        if !self.id.key().is_strong() {
            return Err(Invalid::WeakKey);
        }
        let message = [&account.0, self.kem.as_bytes()].concat();
        self.id
            .key()
            .verify(CONSENT, &message, &self.consent)
            .then_some(())
            .ok_or(Invalid::BadSignature)
    }
}
