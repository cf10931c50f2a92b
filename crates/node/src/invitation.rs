//! Invitations. A node checks one by its tag; the store remembers which have been used.

use lanternpost_crypto::{Hash, Secret};
use rand::CryptoRng;

const NONCE_BYTES: usize = 10;
const TAG_BYTES: usize = 14;

/// Makes an invitation, good for one account on nodes that hold `key`.
pub fn mint_invitation(key: &Secret, rng: &mut (impl CryptoRng + ?Sized)) -> String {
    let mut nonce = [0; NONCE_BYTES];
    rng.fill_bytes(&mut nonce);
    hex::encode([&nonce[..], &tag(key, &nonce).0[..TAG_BYTES]].concat())
}

/// The id under which a genuine invitation is claimed. Spaces, dashes and letter case don't matter.
pub(crate) fn check(key: &Secret, typed: &str) -> Option<Hash> {
    let digits: String = typed.chars().filter(|c| c.is_alphanumeric()).collect();
    let bytes = hex::decode(digits).ok()?;
    let (nonce, given) = bytes.split_at_checked(NONCE_BYTES)?;
    // Comparing digests takes the same time however much of the tag was right.
    let id = |tag: &[u8]| Hash::of("lanternpost 1 invitation id", &[nonce, tag]);
    Some(id(given)).filter(|given| *given == id(&tag(key, nonce).0[..TAG_BYTES]))
}

fn tag(key: &Secret, nonce: &[u8]) -> Hash {
    Hash::of("lanternpost 1 invitation tag", &[key.as_bytes(), nonce])
}
