//! The recovery secret, split into shares that people can write down.
//!
//! A share is 33 bytes, written as 24 words of the BIP 39 English list:
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | version |
//! | 1 | shares needed (high four bits), this share's number (low four) |
//! | 3 | a digest of the secret, the same in every share of a set |
//! | 24 | the Shamir share |
//! | 4 | a checksum of all the above |

mod words;

use std::collections::BTreeMap;

use rand::CryptoRng;
use vsss_rs::Gf256;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Hash, Secret};

/// The number of words in a share.
pub const SHARE_WORDS: usize = 24;
/// The most shares that a secret can be split into.
pub const MAX_SHARES: u8 = 15;

const VERSION: u8 = 1;
const SECRET_BYTES: usize = 24;
const MAX_TEXT_BYTES: usize = 64 * 1024;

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
    #[error("{have} different share(s) given, but {need} are needed; add another")]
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
    /// and a word may be cut to its first four letters. [`ShareError::NotEnough`] means that all
    /// is well so far, so a prompt can append a line and call again.
    pub fn from_shares(text: &str) -> Result<Self, ShareError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(ShareError::TooLong);
        }
        let scan = words::Scan::of(text);
        Self::combine(&scan.shares).map_err(|error| scan.first_mistake().unwrap_or(error))
    }

    fn combine(shares: &[Share]) -> Result<Self, ShareError> {
        let first = shares.first().ok_or(ShareError::NoShares)?;
        if shares.iter().any(|share| share[0] != VERSION) {
            return Err(ShareError::NewerVersion);
        }
        if shares.iter().any(|share| share[2..5] != first[2..5]) {
            return Err(ShareError::MixedSets);
        }
        let need = usize::from(first[1] >> 4).max(1);
        let by_number: BTreeMap<u8, _> = shares.iter().map(|s| (s[1] & 15, &s[5..])).collect();
        if by_number.len() < need {
            return Err(ShareError::NotEnough { have: by_number.len(), need });
        }
        let points = by_number.iter().take(need).map(|(x, y)| [&[*x], *y].concat());
        let points = Zeroizing::new(points.collect::<Vec<_>>());
        let bytes = Zeroizing::new(match need {
            1 => first[5..].to_vec(),
            _ => Gf256::combine_bytes(&*points).map_err(|_| ShareError::MixedSets)?,
        });
        let secret = bytes.as_slice().try_into().ok().map(Self);
        secret.filter(|secret| secret.set() == first[2..5]).ok_or(ShareError::MixedSets)
    }

    /// What the first share in `text` says of itself.
    pub fn header_of(text: &str) -> Result<ShareHeader, ShareError> {
        match Self::from_shares(text) {
            Ok(_) | Err(ShareError::NotEnough { .. }) => {}
            Err(mistake) => return Err(mistake),
        }
        let scan = words::Scan::of(text);
        let &[_, counts, a, b, c, ..] = &**scan.shares.first().ok_or(ShareError::NoShares)?;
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
