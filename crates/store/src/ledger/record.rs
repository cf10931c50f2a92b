//! What a record holds. It is a CBOR array of parts, and names no rule.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::Hash;
use lanternpost_group::Signer;
use lanternpost_identity::{AccountId, Fact};
use lanternpost_wire::{ChatId, Entry};
use minicbor::{Decode, Encode};

use super::{LedgerClaim, LedgerStep, OpeningDate};
use crate::keys::{InLedger, Space, parses};
use crate::quota::Restrictions;
use crate::{Caller, Times};

/// A replay's command is full once it has this much.
const STEP_BYTES: usize = 128 << 10;

/// One change, or a page of earlier rows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum Part {
    /// Rows of the spaces that the ledger holds as they are.
    #[n(0)]
    Rows(#[n(0)] Vec<Row>),
    /// What an operator has set for an account.
    #[n(1)]
    Restrictions(#[n(0)] AccountId, #[n(1)] Restrictions),
    /// Some of a group's facts, or the end of a chain in any conversation.
    #[n(2)]
    Group(#[n(0)] GroupPart),
    /// Begins a page of earlier rows, which are all that the shard has with keys in this span.
    #[n(3)]
    Span(#[n(0)] Span),
    /// An account's requests for its resignation from a group, just after a device has called them off.
    #[n(4)]
    Withdrawal(#[n(0)] Row),
}

/// Some stored keys.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Span {
    #[cbor(n(0), with = "cbor::bytes")]
    pub after: Bytes,
    /// The last of them, unless they have no end.
    #[cbor(n(1), with = "cbor::bytes")]
    pub through: Option<Bytes>,
}

/// What the ledger holds of a conversation. The rest is derived from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct GroupPart {
    #[n(0)]
    pub chat: ChatId,
    /// Parents first.
    #[cbor(n(1), with = "cbor::bytes")]
    pub facts: Vec<Bytes>,
    /// For those of their signers whom the cluster has lost.
    #[n(2)]
    pub credentials: Vec<(Signer, Vec<Fact>)>,
    /// Those that name a fact.
    #[n(3)]
    pub chain_ends: Vec<Entry>,
    #[cbor(n(4), default)]
    pub endings: Vec<Ending>,
    /// The devices that have written there, with their membership indexes, and whose chain ends are to name facts.
    #[cbor(n(5), default)]
    pub authors: Vec<(Caller, u64)>,
}

/// A chain end, and what leads to it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Ending {
    #[n(0)]
    pub cut: Entry,
    /// Those of the chain's last entries, oldest first.
    #[n(1)]
    pub digests: Vec<Hash>,
}

/// A stored key, and its value unless it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Row {
    #[cbor(n(0), with = "cbor::bytes")]
    pub key: Bytes,
    #[cbor(n(1), with = "cbor::bytes")]
    pub value: Option<Bytes>,
}

/// The bytes are no record that this version can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadRecord;

impl Row {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }
}

impl Part {
    /// Roughly its size.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.iter().map(Row::bytes).sum(),
            Self::Withdrawal(row) => row.bytes(),
            Self::Restrictions(..) => size_of::<(AccountId, Restrictions)>(),
            Self::Group(_) | Self::Span(_) => cbor::to_vec(self).len(),
        }
    }

    /// The same, in the smallest pieces that can be replayed.
    fn split(self) -> Vec<Self> {
        match self {
            Self::Rows(rows) => rows.into_iter().map(|row| Self::Rows(vec![row])).collect(),
            Self::Restrictions(..) | Self::Group(_) | Self::Span(_) | Self::Withdrawal(_) => {
                vec![self]
            }
        }
    }
}

pub(crate) fn encode(parts: &[Part]) -> Bytes {
    cbor::to_vec(&parts).into()
}

pub(crate) fn decode(record: &[u8]) -> Result<Vec<Part>, BadRecord> {
    cbor::from_slice(record).map_err(|_| BadRecord)
}

/// Reads a record from outside. A command can't refuse its rows, so none may be of a kind that no ledger holds.
pub(crate) fn decode_checked(record: &[u8]) -> Result<Vec<Part>, BadRecord> {
    let is_sound = |Row { key, value }: &Row| match Space::find(key) {
        Some((Space::Claim, _)) => value.as_ref().is_none_or(|it| parses::<AccountId>(it)),
        Some((Space::TimeReached, _)) => value.as_ref().is_none_or(|it| parses::<Vec<Times>>(it)),
        Some((_, held)) => held == InLedger::Row && key.len() > size_of::<AccountId>(),
        None => false,
    };
    let parts = decode(record)?;
    let is_bad = |part: &Part| match part {
        Part::Rows(rows) => !rows.iter().all(is_sound),
        Part::Withdrawal(row) => row.key.first() != Some(&(Space::Resignations as u8)),
        _ => false,
    };
    if parts.iter().any(is_bad) { Err(BadRecord) } else { Ok(parts) }
}

/// Fails if a replay would refuse `record`.
pub fn check_record(record: &[u8]) -> Result<(), BadRecord> {
    decode_checked(record).map(drop)
}

/// The steps that install a record on a shard which is about to open under `claim`.
///
/// Records are replayed in order, and up to the last. They may begin with some that the shard has.
pub fn replay_steps(
    claim: LedgerClaim,
    date: OpeningDate,
    record: &[u8],
) -> Result<Vec<LedgerStep>, BadRecord> {
    let (mut steps, mut room_bytes) = (Vec::<Vec<Part>>::new(), 0);
    for part in decode_checked(record)?.into_iter().flat_map(Part::split) {
        if room_bytes == 0 {
            steps.push(Vec::new());
            room_bytes = STEP_BYTES;
        }
        // A new conversation's logs are numbered by its command, so no two may share one.
        let is_last = matches!(&part, Part::Group(it) if !it.facts.is_empty());
        room_bytes = if is_last { 0 } else { room_bytes.saturating_sub(part.bytes()) };
        steps.last_mut().expect("one has been begun").push(part);
    }
    Ok(steps.iter().map(|parts| LedgerStep::Replay { claim, parts: encode(parts), date }).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_no_ledger_holds_is_refused_before_it_is_proposed() {
        let replay = |key: &[u8]| {
            let row = Row { key: key.to_vec().into(), value: Some(vec![1].into()) };
            let date = OpeningDate { era: 0, at_ms: 0 };
            replay_steps(Default::default(), date, &encode(&[Part::Rows(vec![row])])).map(drop)
        };
        let of = |space: Space| space.of(AccountId::default());
        assert_eq!(replay(of(Space::Abandoned).bytes()), Ok(()));
        let others =
            [Space::Abandoned.key(), of(Space::Claim), of(Space::Group), of(Space::Account)];
        for key in others.iter().map(|it| it.bytes()).chain([&[][..]]) {
            assert_eq!(replay(key), Err(BadRecord), "{key:?}");
        }
    }
}
