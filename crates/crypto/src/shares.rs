//! The recovery secret, split into shares that people can write down.
//!
//! A share is 33 bytes, written as 24 words of the BIP 39 English list:
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | version: 1 or 2, which differ only in the first word that they give |
//! | 1 | shares needed (high four bits), this share's number (low four) |
//! | 3 | a digest of the secret, the same in every share of a set |
//! | 24 | the Shamir share |
//! | 4 | a checksum of all the above |

mod words;

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use vsss_rs::Gf256;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Hash, Secret};

/// The number of words in a share.
pub const SHARE_WORDS: usize = 24;
/// The most shares that a secret can be split into.
pub const MAX_SHARES: u8 = 15;

const VERSION: u8 = 1;
/// Version 1 begins most shares with "abuse". This one gives "acoustic" to "actual".
const REWORDED: u8 = 2;
const SECRET_BYTES: usize = 24;
const MAX_TEXT_BYTES: usize = 64 * 1024;
/// How many choices of shares are tried, in case some are forged.
const MAX_TRIES: usize = 20_000;

/// Why a secret could not be split or put together. `share` and `word` count from 1, in the order
/// given. No message repeats a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ShareError {
    #[error("recovery needs K of N shares with 1 <= K <= N <= {MAX_SHARES}")]
    BadSplit,
    #[error("the input is over {MAX_TEXT_BYTES} bytes; give only the shares")]
    TooLong,
    #[error("no share was given; a share is {SHARE_WORDS} words")]
    NoShares,
    #[error("too few different shares: {have} so far, but {need} are needed; add another")]
    NotEnough { have: usize, need: usize },
    #[error("word {word} of share {share} is not in the word list; check its spelling")]
    UnknownWord { share: usize, word: usize },
    #[error("share {share} has {words} words, not {SHARE_WORDS}; a word is missing or extra")]
    WordCount { share: usize, words: usize },
    #[error("words {first} and {second} of share {share} are swapped")]
    Swapped { share: usize, first: usize, second: usize },
    #[error("word {word} of share {share} is wrong; compare it with what was written down")]
    WrongWord { share: usize, word: usize },
    #[error("share {share} fails its checksum: several words are wrong or out of order")]
    Checksum { share: usize },
    #[error("these shares belong to different recovery keys; use shares of one set")]
    MixedSets,
    #[error("a share was made by a newer version of Lanternpost; upgrade")]
    NewerVersion,
}

/// What an account's recovery key is derived from.
#[derive(Clone, ZeroizeOnDrop)]
pub struct RecoverySecret([u8; SECRET_BYTES]);

/// The part of a share that tells nothing of the secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareHeader {
    /// See [`RecoverySecret::set`].
    pub set: [u8; 3],
    /// How many shares give the secret back.
    pub need: u8,
    /// Which share this is, counting from 1.
    pub number: u8,
}

/// A share's bytes without its checksum.
type Share = Zeroizing<[u8; 5 + SECRET_BYTES]>;

fn is_known(share: &Share) -> bool {
    [VERSION, REWORDED].contains(&share[0])
}

/// The same shares, with a neutral first word. Programs of protocol version 5 can't read these.
pub fn reworded(shares: &[String]) -> Vec<String> {
    let reword = |mut share: Share| {
        share[0] = REWORDED;
        words::spell(&share)
    };
    shares.iter().flat_map(|text| words::Scan::of(text).shares).map(reword).collect()
}

impl RecoverySecret {
    /// Draws a fresh secret.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut secret = Self([0; SECRET_BYTES]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// The seed of the recovery key.
    pub fn seed(&self) -> Secret {
        Secret::from_bytes(Hash::of("lanternpost recovery seed", &[&self.0]).0)
    }

    /// Splits into `count` shares, of which any `needed` give the secret back.
    pub fn split(
        &self,
        needed: u8,
        count: u8,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Vec<String>, ShareError> {
        if needed == 0 || needed > count || count > MAX_SHARES {
            return Err(ShareError::BadSplit);
        }
        let points = Zeroizing::new(match needed {
            1 => (1..=count).map(|x| [&[x], &self.0[..]].concat()).collect(),
            _ => Gf256::split_bytes(needed.into(), count.into(), self.0, rng)
                .map_err(|_| ShareError::BadSplit)?,
        });
        let spell = |point: &Vec<u8>| {
            let mut share = Share::default();
            share[..2].copy_from_slice(&[VERSION, needed << 4 | point[0]]);
            share[2..5].copy_from_slice(&self.set());
            share[5..].copy_from_slice(&point[1..]);
            words::spell(&share)
        };
        Ok(points.iter().map(spell).collect())
    }

    /// Finds shares in `text` and combines them.
    ///
    /// Case, spacing, line breaks, numbering and any text around the shares make no difference,
    /// and a word may be cut to its first four letters. Nor do forged shares or those of other
    /// sets, as long as just one set has a quorum. [`ShareError::NotEnough`] means that all
    /// is well so far, so a prompt can append a line and call again.
    pub fn from_shares(text: &str) -> Result<Self, ShareError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(ShareError::TooLong);
        }
        let scan = words::Scan::of(text);
        Self::combine(&scan.shares).map_err(|error| scan.first_mistake().unwrap_or(error))
    }

    fn combine(shares: &[Share]) -> Result<Self, ShareError> {
        let mut sets: BTreeMap<_, Vec<&Share>> = BTreeMap::new();
        for share in shares.iter().filter(|share| is_known(share)) {
            let set = sets.entry((usize::from(share[1] >> 4).max(1), &share[2..5])).or_default();
            set.extend((!set.contains(&share)).then_some(share));
        }
        let search = |((need, _), set): (&(usize, _), &Vec<&Share>)| {
            Self::search(&mut Vec::new(), set, *need, &mut (MAX_TRIES / sets.len()))
        };
        let mut found: Vec<_> = sets.iter().filter_map(search).collect();
        found.dedup_by_key(|secret| secret.seed());
        match (&found[..], sets.first_key_value()) {
            ([secret], _) => Ok(secret.clone()),
            _ if !shares.iter().all(is_known) => Err(ShareError::NewerVersion),
            (_, None) => Err(ShareError::NoShares),
            (_, Some((&(need, _), set))) => {
                let have = set.iter().map(|share| share[1]).collect::<BTreeSet<_>>().len();
                let is_short = sets.len() == 1 && have < need;
                Err(if is_short {
                    ShareError::NotEnough { have, need }
                } else {
                    ShareError::MixedSets
                })
            }
        }
    }

    /// Adds to `chosen` from `rest` until `need` shares give the secret whose digest they carry.
    fn search<'a>(
        chosen: &mut Vec<&'a Share>,
        rest: &[&'a Share],
        need: usize,
        tries: &mut usize,
    ) -> Option<Self> {
        *tries = tries.checked_sub(1)?;
        if chosen.len() == need {
            return Self::interpolate(chosen);
        }
        for (at, share) in rest.iter().enumerate() {
            if chosen.len() + rest.len() - at >= need && chosen.iter().all(|it| it[1] != share[1]) {
                chosen.push(share);
                if let Some(secret) = Self::search(chosen, &rest[at + 1..], need, tries) {
                    return Some(secret);
                }
                chosen.pop();
            }
        }
        None
    }

    fn interpolate(quorum: &[&Share]) -> Option<Self> {
        let points = quorum.iter().map(|share| [&[share[1] & 15], &share[5..]].concat());
        let points = Zeroizing::new(points.collect::<Vec<_>>());
        let bytes = Zeroizing::new(match quorum {
            [only] => only[5..].to_vec(),
            _ => Gf256::combine_bytes(&*points).ok()?,
        });
        let secret = bytes.as_slice().try_into().ok().map(Self);
        secret.filter(|secret| secret.set() == quorum[0][2..5])
    }

    /// What the first share in `text` says of itself, or the first of the set that has a quorum.
    pub fn header_of(text: &str) -> Result<ShareHeader, ShareError> {
        let set = match Self::from_shares(text) {
            Ok(secret) => Some(secret.set()),
            Err(ShareError::NotEnough { .. }) => None,
            Err(mistake) => return Err(mistake),
        };
        let scan = words::Scan::of(text);
        let share = scan.shares.iter().find(|share| set.is_none_or(|set| set == share[2..5]));
        let &[_, counts, a, b, c, ..] = &**share.ok_or(ShareError::NoShares)?;
        Ok(ShareHeader { set: [a, b, c], need: counts >> 4, number: counts & 15 })
    }

    /// The digest that all of this secret's shares carry. It tells sets apart, but proves nothing.
    pub fn set(&self) -> [u8; 3] {
        let [a, b, c, ..] = Hash::of("lanternpost share set", &[&self.0]).0;
        [a, b, c]
    }
}

impl std::fmt::Debug for RecoverySecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("RecoverySecret(..)")
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn reworded_shares_begin_neutrally_and_work_beside_the_first_wording() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let secret = RecoverySecret::generate(rng);
        let old = secret.split(2, 3, rng).unwrap();
        let new = reworded(&old);
        assert!(new.len() == 3 && new.iter().all(|it| it.starts_with("acquire ")));
        let seed = |a, b| RecoverySecret::from_shares(&format!("{a}\n{b}")).map(|it| it.seed());
        for (a, b) in [(&old[0], &old[1]), (&new[0], &new[2]), (&old[1], &new[2])] {
            assert_eq!(seed(a, b), Ok(secret.seed()));
        }
        assert_eq!(seed(&old[0], &new[0]), Err(ShareError::NotEnough { have: 1, need: 2 }));
    }

    #[test]
    fn a_quorum_is_found_among_forged_shares_and_those_of_other_sets() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let [secret, other] = [(); 2].map(|()| RecoverySecret::generate(rng));
        let (real, others) = (secret.split(3, 5, rng).unwrap(), other.split(2, 3, rng).unwrap());
        let forge = |share: &String| {
            let mut share = words::Scan::of(share).shares.remove(0);
            share[9] ^= share[1];
            words::spell(&share)
        };
        let forged: Vec<_> = real.iter().map(forge).collect();
        let seed = |parts: &[&[String]]| {
            RecoverySecret::from_shares(&parts.concat().join("\n")).map(|secret| secret.seed())
        };
        assert_eq!(seed(&[&others[..1], &forged, &real[2..], &forged]), Ok(secret.seed()));
        assert_eq!(seed(&[&forged[..3], &real[3..]]), Err(ShareError::MixedSets));
        assert_eq!(seed(&[&others, &real]), Err(ShareError::MixedSets));
        let header = RecoverySecret::header_of(&[&others[..1], &real].concat().join("\n"));
        assert_eq!(header.map(|it| (it.set, it.need)), Ok((secret.set(), 3)));
    }
}
