//! Hints in postcard records. Those of 0.2.0 name a place, with no hash or rank.

use serde::{Deserialize, Serialize, Serializer};

use crate::{Audience, Hint, LogHash, Position, Target};

/// What follows a hint's place when it is encoded. Version 0.2.0 stored the first two.
#[derive(Serialize, Deserialize)]
pub(crate) enum HintRest<Readers = Vec<[u8; 8]>> {
    Everyone,
    Only(Readers),
    HashedForEveryone(LogHash, u64),
    HashedForOnly(LogHash, u64, Readers),
}

impl From<(Position, HintRest)> for Hint {
    fn from((Position { chat, seq }, rest): (Position, HintRest)) -> Self {
        let (entry, rank, audience) = match rest {
            HintRest::Everyone => (LogHash::default(), 0, Audience::Everyone),
            HintRest::Only(readers) => (LogHash::default(), 0, Audience::Only(readers)),
            HintRest::HashedForEveryone(entry, rank) => (entry, rank, Audience::Everyone),
            HintRest::HashedForOnly(entry, rank, readers) => (entry, rank, Audience::Only(readers)),
        };
        Self { target: Target { chat, seq, entry, rank }, audience }
    }
}

impl Serialize for Hint {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Target { chat, seq, entry, rank } = self.target;
        let rest = match (&self.audience, (entry, rank) == Default::default()) {
            (Audience::Everyone, true) => HintRest::Everyone,
            (Audience::Only(readers), true) => HintRest::Only(readers),
            (Audience::Everyone, false) => HintRest::HashedForEveryone(entry, rank),
            (Audience::Only(readers), false) => HintRest::HashedForOnly(entry, rank, readers),
        };
        (Position { chat, seq }, rest).serialize(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChatId, to_bytes};

    #[test]
    fn a_hint_with_no_hash_is_encoded_as_in_version_0_2_0() {
        let (chat, seq) = (ChatId([1; 16]), 300);
        for audience in [Audience::Everyone, Audience::Only(vec![[2; 8]])] {
            let old = to_bytes(&(Position { chat, seq }, &audience));
            for (entry, rank) in [Default::default(), (LogHash([3; 8]), 4)] {
                let hint =
                    Hint { target: Target { chat, seq, entry, rank }, audience: audience.clone() };
                let new = to_bytes(&hint);
                assert_eq!(new == old, entry == LogHash::default());
                assert_eq!(postcard::from_bytes(&new), Ok(hint));
            }
        }
    }
}
