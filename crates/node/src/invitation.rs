//! Invitations. A node checks one by its tag; the store remembers which are used or revoked.
//!
//! A code is a nonce, its terms if it has any, and a tag on both. The terms are the expiry and a
//! keyed digest of the name, each all zeros if there is none.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::AccountId;
use rand::CryptoRng;

const NONCE_BYTES: usize = 10;
const TAG_BYTES: usize = 14;

/// A genuine invitation, good for one account.
#[derive(Clone, Copy, Debug)]
pub struct Invitation {
    /// What it is claimed under.
    pub id: Hash,
    nonce: [u8; NONCE_BYTES],
    expires_at_s: u32,
    name: [u8; 4],
}

impl Invitation {
    /// What has claimed an invitation that is revoked. No account has this id.
    pub const REVOKED: AccountId = AccountId([0; _]);

    /// Makes the code of an invitation for nodes that hold `key`.
    pub fn mint(
        key: &Secret,
        name: Option<&str>,
        expires_at_s: Option<u32>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> String {
        let mut nonce = [0; NONCE_BYTES];
        rng.fill_bytes(&mut nonce);
        let mut body = nonce.to_vec();
        if name.is_some() || expires_at_s.is_some() {
            body.extend(expires_at_s.unwrap_or(0).to_be_bytes());
            body.extend(name.map(|name| name_digest(key, &nonce, name)).unwrap_or_default());
        }
        hex::encode([&body, &tag(key, &body).0[..TAG_BYTES]].concat())
    }

    /// Reads a code that was made under `key`. Spaces, dashes and letter case don't matter.
    pub fn parse(key: &Secret, typed: &str) -> Option<Self> {
        let digits: String = typed.chars().filter(|c| c.is_alphanumeric()).collect();
        let bytes = hex::decode(digits).ok()?;
        let (body, given) = bytes.split_last_chunk::<TAG_BYTES>()?;
        let (&nonce, terms) = body.split_first_chunk()?;
        let (expires_at_s, name) = match terms.split_first_chunk() {
            Some((expiry, name)) => (u32::from_be_bytes(*expiry), name.try_into().ok()?),
            None => Default::default(),
        };
        // Comparing digests takes the same time however much of the tag was right.
        let id_by = |tag: &[u8]| Hash::of("lanternpost 1 invitation id", &[body, tag]);
        let id = id_by(given);
        (id == id_by(&tag(key, body).0[..TAG_BYTES])).then_some(Self {
            id,
            nonce,
            expires_at_s,
            name,
        })
    }

    /// Whether its time has passed, at this Unix time.
    pub fn has_expired(&self, now_ms: u64) -> bool {
        self.expires_at_s != 0 && now_ms >= u64::from(self.expires_at_s) * 1000
    }

    pub(crate) fn is_for(&self, key: &Secret, name: &str) -> bool {
        self.name == [0; 4] || self.name == name_digest(key, &self.nonce, name)
    }
}

fn tag(key: &Secret, body: &[u8]) -> Hash {
    Hash::of("lanternpost 1 invitation tag", &[key.as_bytes(), body])
}

/// Never all zeros. It is keyed, so another name that fits can only be looked for by asking a node.
fn name_digest(key: &Secret, nonce: &[u8], name: &str) -> [u8; 4] {
    let parts = [key.as_bytes(), nonce, name.as_bytes()];
    let [a, b, c, d, ..] = Hash::of("lanternpost 1 invitation name", &parts).0;
    [a | 1, b, c, d]
}
