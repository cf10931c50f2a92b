//! Invitations. A node checks one by its signature; the store remembers which are used or revoked.
//!
//! A code is a nonce, its terms, the cluster's era, and the operator's signature on those. The terms
//! are the expiry and a keyed digest of the name, each all zeros if there is none.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::AccountId;
use lanternpost_wire::Denial;
use rand::CryptoRng;

const NONCE_BYTES: usize = 10;
/// All that comes before a signature.
const SIGNED_BYTES: usize = NONCE_BYTES + 16;

/// What invitations are checked with.
#[derive(Clone)]
pub struct InvitationKeys {
    /// The key that all nodes have, and that removed ones keep.
    pub shared: Secret,
    /// Whether the operator has signed a digest. No node can do that.
    pub is_signed: Arc<Verify>,
}

type Verify = dyn Fn(&Hash, &[u8]) -> bool + Send + Sync;

impl fmt::Debug for InvitationKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("InvitationKeys").finish_non_exhaustive()
    }
}

/// A genuine invitation, good for one account.
#[derive(Clone, Debug)]
pub struct Invitation {
    /// What it is claimed under.
    pub id: Hash,
    /// The era for which the operator has signed it.
    pub era: u64,
    pub(crate) code: Bytes,
    nonce: [u8; NONCE_BYTES],
    expires_at_s: u32,
    name: [u8; 4],
}

impl Invitation {
    /// What has claimed an invitation that is revoked. No account has this id.
    pub const REVOKED: AccountId = AccountId([0; _]);

    /// Makes the code of an invitation to a cluster in `era`, whose nodes share `key`.
    pub fn mint<E>(
        (key, era): (&Secret, u64),
        name: Option<&str>,
        expires_at_s: Option<u32>,
        rng: &mut (impl CryptoRng + ?Sized),
        sign: impl FnOnce(&Hash) -> Result<Vec<u8>, E>,
    ) -> Result<String, E> {
        let mut nonce = [0; NONCE_BYTES];
        rng.fill_bytes(&mut nonce);
        let mut body = nonce.to_vec();
        body.extend(expires_at_s.unwrap_or(0).to_be_bytes());
        body.extend(name.map(|name| name_digest(key, &nonce, name)).unwrap_or_default());
        body.extend(era.to_be_bytes());
        body.extend(sign(&signed_id(&body))?);
        Ok(hex::encode(body))
    }

    /// Reads a genuine code. Spaces, dashes and letter case don't matter.
    pub fn parse(keys: &InvitationKeys, typed: &str) -> Option<Self> {
        let digits: String = typed.chars().filter(|c| c.is_alphanumeric()).collect();
        Self::decode(keys, hex::decode(digits).ok()?.into())
    }

    pub(crate) fn decode(keys: &InvitationKeys, code: Bytes) -> Option<Self> {
        let (signed, signature) = code.split_at_checked(SIGNED_BYTES)?;
        let id = Some(signed_id(signed)).filter(|id| (keys.is_signed)(id, signature))?;
        let (&nonce, rest) = signed.split_first_chunk()?;
        let (&expiry, rest) = rest.split_first_chunk()?;
        let (&name, era) = rest.split_first_chunk()?;
        let (expires_at_s, era) =
            (u32::from_be_bytes(expiry), u64::from_be_bytes(era.try_into().ok()?));
        Some(Self { id, era, code, nonce, expires_at_s, name })
    }

    /// The id of a code that has been checked before.
    pub(crate) fn id_of(code: &[u8]) -> Option<Hash> {
        code.get(..SIGNED_BYTES).map(signed_id)
    }

    /// What stands for a code in a cluster that asks for none. It tells only the `era` of the sign-up.
    pub(crate) fn open_code(era: u64) -> Bytes {
        if era == 0 { Bytes::new() } else { Bytes::copy_from_slice(&era.to_be_bytes()) }
    }

    /// The era of the sign-up that used a code of either kind.
    pub(crate) fn era_of(code: &[u8]) -> u64 {
        code.get(..SIGNED_BYTES)
            .unwrap_or(code)
            .last_chunk()
            .map_or(0, |it| u64::from_be_bytes(*it))
    }

    /// Whether its time has passed, at this Unix time.
    pub fn has_expired(&self, now_ms: u64) -> bool {
        self.expires_at_s != 0 && now_ms >= u64::from(self.expires_at_s) * 1000
    }

    /// Why it can begin no sign-up. A new era may have lost its use or its revocation.
    pub(crate) fn lapse(&self, now_ms: u64, present: u64) -> Option<Denial> {
        let why = match self.era {
            _ if self.has_expired(now_ms) => "has expired",
            era if era != present => {
                "is from before the cluster was restored or its disks were trusted"
            }
            _ => return None,
        };
        Some(Denial::InvitationTerms(why.into()))
    }

    pub(crate) fn is_for(&self, key: &Secret, name: &str) -> bool {
        self.name == [0; 4] || self.name == name_digest(key, &self.nonce, name)
    }
}

/// It leaves the signature out, since anyone can turn one signature of some kinds into another.
fn signed_id(signed: &[u8]) -> Hash {
    Hash::of("lanternpost 2 invitation id", &[signed])
}

/// Never all zeros. It is keyed, so another name that fits can only be looked for by asking a node.
fn name_digest(key: &Secret, nonce: &[u8], name: &str) -> [u8; 4] {
    let parts = [key.as_bytes(), nonce, name.as_bytes()];
    let [a, b, c, d, ..] = Hash::of("lanternpost 1 invitation name", &parts).0;
    [a | 1, b, c, d]
}
