//! The code that links a new device, and the offer that it opens.
//!
//! The new device leaves its public keys at the cluster, encrypted under a 128-bit code that only
//! its screen shows. The code is a hash of the offer, so even someone who has seen it can't make it
//! stand for another device. The device's consent names one account, so only that one can add it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use bytes::Bytes;
use data_encoding::{Encoding, Specification};
use lanternpost_crypto::{CryptoRng, Hash, RecoverySecret, Secret};
use lanternpost_identity::{AccountId, Enrolment, FactId};
use lanternpost_wire::{ChatId, HistoryCheckpoint, LogHash, OfferId};
use serde::{Deserialize, Serialize};

use super::payload;
use crate::chat::history_checkpoints::are_few;
use crate::signal::NotedHead;
use crate::{Error, Quorum};

const MAX_LABEL_BYTES: usize = 256;

/// Crockford's base 32, which forgives letter case, spacing and look-alike characters.
static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut spec = Specification::new();
    spec.symbols.push_str("0123456789abcdefghjkmnpqrstvwxyz");
    spec.translate.from.push_str("ABCDEFGHJKMNPQRSTVWXYZOoIiLl");
    spec.translate.to.push_str("abcdefghjkmnpqrstvwxyz001111");
    spec.encoding().expect("the alphabet has 32 distinct symbols")
});

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LinkCode([u8; 16]);

/// Keeps a code from being worked out from the device's public keys.
type Salt = [u8; 16];

/// What a new device tells the device that approves it.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub(super) account: AccountId,
    pub(super) enrolment: Enrolment,
    pub(super) label: String,
}

/// What the author of a device's grant tells the account's devices.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) label: String,
    /// Where each conversation stood, which is where the new device's history ends. One that moved
    /// while this was found out is listed twice, with where it stood before.
    pub(super) heads: Option<Vec<(ChatId, u64)>>,
}

/// What follows the [`Note`] of a fact.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Details {
    /// When it was written, by its author's clock.
    pub(super) at_ms: Option<u64>,
    /// If it brings in a recovery key: the digest in that key's shares, and how many there are.
    pub(super) set: Option<[u8; 3]>,
    pub(super) quorum: Option<Quorum>,
}

type HistoryCheckpoints = BTreeMap<ChatId, Vec<HistoryCheckpoint>>;

/// What follows the [`Details`] of a link, or of a fact that holds a part of a link's heads.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ends {
    /// The running hash at each of the note's heads. A first head may have none.
    pub(super) hashes: Vec<Option<LogHash>>,
    /// The last entries of some conversations.
    pub(super) history_checkpoints: HistoryCheckpoints,
    /// The facts whose notes have the heads for which this one had no room.
    pub(super) parts: Vec<FactId>,
    /// When the store took the latest of all the link's heads.
    pub(super) latest_ms: u64,
}

impl LinkCode {
    /// A new code for `offer`, and what to leave at the cluster.
    pub(super) fn seal(offer: &Offer, rng: &mut impl CryptoRng) -> (Self, Bytes) {
        let mut salt = Salt::default();
        rng.fill_bytes(&mut salt);
        let plaintext = payload::encode(&(offer, salt));
        let code = Self::of(&plaintext);
        (code, code.key().encrypt(&[], &plaintext, rng).into())
    }

    fn of(plaintext: &[u8]) -> Self {
        let hash = Hash::of("lanternpost 1 link code", &[plaintext]);
        Self(std::array::from_fn(|at| hash.0[at]))
    }

    pub(super) fn parse(typed: &str) -> Result<Self, Error> {
        let symbols: String = typed.chars().filter(|c| c.is_alphanumeric()).take(64).collect();
        let bytes = BASE32.decode(symbols.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or_else(|| {
            Error::invalid(
                "that is not a link code; copy all 26 letters and digits from the new device",
            )
        })
    }

    pub(super) fn spell(self) -> String {
        let symbols = BASE32.encode(&self.0);
        [0..5, 5..10, 10..16, 16..21, 21..26].map(|group| &symbols[group]).join("-")
    }

    pub(super) fn offer_id(self) -> OfferId {
        let hash = Hash::of("lanternpost 1 offer id", &[&self.0]);
        OfferId(std::array::from_fn(|at| hash.0[at]))
    }

    pub(super) fn open(self, ciphertext: &[u8]) -> Option<Offer> {
        let plaintext = self.key().decrypt(&[], ciphertext)?;
        let (offer, _): (Offer, Salt) = payload::decode(&plaintext)?;
        (Self::of(&plaintext).0 == self.0).then_some(offer)
    }

    fn key(self) -> Secret {
        Secret::from_bytes(Hash::of("lanternpost 1 offer key", &[&self.0]).0)
    }
}

impl Note {
    pub(super) fn encode(&self) -> Bytes {
        payload::encode(self)
    }

    /// For a fact: the note, and then its [`Details`].
    pub(super) fn encode_at(&self, now_ms: u64) -> Bytes {
        payload::encode(&(self, Details { at_ms: Some(now_ms), ..Details::default() }))
    }

    /// For a fact that may link a device.
    pub(super) fn encode_with_ends(&self, now_ms: u64, ends: &Ends) -> Bytes {
        if ends.hashes.is_empty() && ends.parts.is_empty() {
            return self.encode_at(now_ms);
        }
        payload::encode(&(self, Details { at_ms: Some(now_ms), ..Details::default() }, ends))
    }

    /// For a fact that brings in a recovery key.
    pub(super) fn encode_with_shares(
        &self,
        now_ms: u64,
        secret: &RecoverySecret,
        quorum: Quorum,
    ) -> Bytes {
        let (set, quorum) = (Some(secret.set()), Some(quorum));
        payload::encode(&(self, Details { at_ms: Some(now_ms), set, quorum }))
    }

    /// An absent or unreadable note is an empty one.
    pub(super) fn decode(bytes: Option<Vec<u8>>) -> Self {
        Self::decode_with_details(bytes).0
    }

    /// The heads of the note of `link` and of its parts, with their hashes and history checkpoints.
    pub(super) fn decode_heads(
        link: FactId,
        note_of: impl Fn(FactId) -> Option<Vec<u8>>,
    ) -> Option<(Vec<NotedHead>, HistoryCheckpoints)> {
        let (note, _, Ends { hashes, history_checkpoints, parts, latest_ms }) =
            Self::decode_whole(note_of(link));
        // Places with no hashes may have been filled anew, so such a link has no history.
        if hashes.is_empty() && parts.is_empty() {
            return note.heads.map(|_| Default::default());
        }
        let listed = |heads: Vec<_>, hashes: Vec<_>| {
            heads.into_iter().zip(hashes.into_iter().chain(std::iter::repeat(None)))
        };
        let (mut all, mut is_whole) = (Vec::from_iter(listed(note.heads?, hashes)), true);
        for part in BTreeSet::from_iter(parts) {
            let (note, _, ends) = Self::decode_whole(note_of(part));
            is_whole &= note.heads.is_some();
            all.extend(listed(note.heads.unwrap_or_default(), ends.hashes));
        }
        // The history of a part that is lost will be news, which any message may follow. So all the
        // first heads are then 0.
        if !is_whole {
            all.extend(Vec::from_iter(all.iter().map(|((chat, _), _)| ((*chat, 0), None))));
        }
        let noted = |((chat, seq), hash)| NotedHead {
            chat,
            seq,
            hash,
            by_ms: latest_ms,
            lacks_history_checkpoints: history_checkpoints.get(&chat).is_some_and(|it| are_few(it)),
        };
        Some((all.into_iter().map(noted).collect(), history_checkpoints))
    }

    pub(super) fn decode_with_details(bytes: Option<Vec<u8>>) -> (Self, Details) {
        let (note, details, ..) = Self::decode_whole(bytes);
        (note, details)
    }

    /// Version 0.2 wrote the set alone, or nothing. Details are always longer than a set.
    fn decode_whole(bytes: Option<Vec<u8>>) -> (Self, Details, Ends) {
        let bytes = bytes.unwrap_or_default();
        let with_set = |(note, set)| (note, Details { set: Some(set), ..Details::default() });
        let unhashed = payload::decode(&bytes)
            .map(with_set)
            .or_else(|| payload::decode(&bytes))
            .or_else(|| Some((payload::decode(&bytes)?, Details::default())));
        let whole = unhashed.map(|(note, details)| (note, details, Ends::default()));
        whole.or_else(|| payload::decode(&bytes)).unwrap_or_default()
    }
}

pub(super) fn checked_label(label: &str) -> Result<String, Error> {
    match label.trim() {
        label if label.len() <= MAX_LABEL_BYTES => Ok(label.to_owned()),
        _ => Err(Error::invalid(format!(
            "a device's label is at most {MAX_LABEL_BYTES} bytes; shorten it"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_of_every_version_are_told_apart() {
        let note = Note { label: "phone".into(), heads: None };
        let read = |bytes: Bytes| {
            let (note, details) = Note::decode_with_details(Some(bytes.into()));
            assert_eq!(note.label, "phone");
            (details.at_ms, details.set)
        };
        assert_eq!(read(note.encode()), (None, None));
        assert_eq!(read(payload::encode(&(&note, [0u8; 3]))), (None, Some([0; 3])));
        assert_eq!(read(note.encode_at(0)), (Some(0), None));
        let ends = Ends { hashes: vec![None], ..Ends::default() };
        assert_eq!(read(note.encode_with_ends(0, &ends)), (Some(0), None));
    }

    #[test]
    fn a_link_whose_note_has_no_hashes_has_no_history() {
        let note = Note { label: "phone".into(), heads: Some(vec![(ChatId([1; 16]), 9)]) };
        let heads = |bytes: Bytes| {
            Note::decode_heads(FactId([0; 32]), |_| Some(bytes.to_vec())).map(|it| it.0.len())
        };
        assert_eq!(heads(note.encode()), Some(0));
        let ends = Ends { hashes: vec![Some(Default::default())], ..Ends::default() };
        assert_eq!(heads(note.encode_with_ends(0, &ends)), Some(1));
    }

    #[test]
    fn a_code_opens_no_offer_but_the_one_that_it_was_made_from() {
        let (rng, account) = (&mut rand::rng(), AccountId([1; 32]));
        let [own, strangers] = [(); 2].map(|()| {
            let enrolment = lanternpost_identity::HolderKeys::generate(rng).enrol(account);
            Offer { account, enrolment, label: "phone".into() }
        });
        let (code, ciphertext) = LinkCode::seal(&own, rng);
        assert_eq!(code.open(&ciphertext).map(|offer| offer.enrolment), Some(own.enrolment));
        let plaintext = code.key().decrypt(&[], &ciphertext).unwrap();
        let (_, salt): (Offer, Salt) = payload::decode(&plaintext).unwrap();
        let swapped = code.key().encrypt(&[], &payload::encode(&(strangers, salt)), rng);
        assert!(code.open(&swapped).is_none());
    }

    #[test]
    fn a_code_is_read_as_people_type_it() {
        let code = LinkCode([0; 16]);
        let typed = format!(" {}\n", code.spell().replace('0', "O").replace('-', " \u{2013} "));
        assert_eq!(LinkCode::parse(&typed).unwrap().0, code.0);
        let code = LinkCode(rand::random());
        assert_eq!(LinkCode::parse(&code.spell().to_uppercase()).unwrap().0, code.0);
        assert!(LinkCode::parse(&code.spell()[1..]).is_err());
        assert!(LinkCode::parse("é".repeat(13).as_str()).is_err());
    }
}
