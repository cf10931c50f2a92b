//! The key by which push services know a cluster (RFC 8292).

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use bytes::Bytes;
use lanternpost_crypto::Secret;
use p256::ecdsa::{Signature, SigningKey, signature::Signer};

/// A cluster's key for push services.
pub struct VapidKey(SigningKey);

impl VapidKey {
    /// Derived from the secret that all nodes share, so it is the same on each and outlasts a restore.
    pub fn of_cluster(secret: &Secret) -> Self {
        // One number in 2^32 is too large for the curve.
        let tries =
            (0..=u8::MAX).map(|count| secret.derive("lanternpost 1 vapid key", &[&[count]]));
        let mut keys = tries.filter_map(|it| SigningKey::from_slice(it.as_bytes()).ok());
        Self(keys.next().expect("one of 256 tries fits"))
    }

    /// The public key, as an uncompressed point.
    pub fn public(&self) -> Bytes {
        Bytes::copy_from_slice(self.0.verifying_key().to_sec1_point(false).as_bytes())
    }

    /// The `Authorization` header for the service at `origin`.
    pub(crate) fn header(&self, origin: &str, contact: &str, expires_s: u64) -> String {
        let claims = serde_json::json!({"aud": origin, "exp": expires_s, "sub": contact});
        let parts = [r#"{"typ":"JWT","alg":"ES256"}"#, &claims.to_string()];
        let signed = parts.map(|it| BASE64.encode(it)).join(".");
        let signature: Signature = self.0.sign(signed.as_bytes());
        let (signature, key) = (BASE64.encode(signature.to_bytes()), BASE64.encode(self.public()));
        format!("vapid t={signed}.{signature}, k={key}")
    }
}
