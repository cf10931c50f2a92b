//! Chain ends with the last links of their chains, kept beside the log and in the ledger (D2).
//!
//! A recovery can take a chain end out of a log, together with the entries before it. Only its account can
//! write another. Until it does, an ending lets readers prove the entries that are left.

use lanternpost_identity::DeviceId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Body, ChatId, Entry, Tip, chain_hash};

use super::Chats;
use super::reader::Reader;
use crate::keys::{Space, decode};
use crate::ledger::record::Ending;

/// An ending bridges the loss of so many of a chain's entries, or of so long a time. Every replica reads
/// them from history, which may be cold, before it goes on to the next command. It leaves out those
/// that have moved to a bucket.
const MAX_LINKS: usize = 256;
const MAX_AGE_MS: u64 = 3 * 24 * 3_600_000;

impl Ending {
    pub fn keep(&self, kv: &mut Kv) {
        if let Body::ChainEnd { device, tip, .. } = self.cut.body {
            let key = Space::Ending.of(self.cut.chat).and(device).and(tip.n.to_be_bytes());
            key.and(tip.hash).put(kv, &Tagged(self));
        }
    }

    /// One that leads on from the entry `after_n` of `device`, whose chain in the log reaches `logged`.
    /// It has only the digests that follow both.
    pub(super) fn find(
        (chat, device): (&ChatId, &DeviceId),
        logged: Tip,
        after_n: u64,
        kv: &Kv,
    ) -> Option<Self> {
        Space::Ending.of(chat).and(device).all(kv).find_map(|(_, row)| {
            let Tagged(Self { cut, mut digests }) = decode(&row);
            let Body::ChainEnd { tip, .. } = cut.body else { return None };
            let wanted = usize::try_from(tip.n.checked_sub(after_n.max(logged.n))?).ok()?;
            digests.drain(..digests.len().checked_sub(wanted)?);
            let reached = digests.iter().fold(logged.hash, |hash, it| chain_hash(&hash, it));
            (after_n > logged.n || reached == tip.hash).then_some(Self { cut, digests })
        })
    }
}

impl Chats {
    /// The ending for `cut`, which has been admitted at `at_ms`, unless it ends an empty chain.
    pub(crate) fn ending(&self, cut: &Entry, at_ms: u64, kv: &Kv) -> Option<Ending> {
        let Body::ChainEnd { device, tip: Tip { n: 1.., .. }, .. } = cut.body else { return None };
        let (writer, log) =
            (self.writers.peek(&(cut.chat, device), kv)?, self.logs.peek(&cut.chat, kv)?);
        let mut reader = Reader::new(kv, &self.authors, cut.chat, log.shelf, cut.account);
        let (mut places, mut digests) = (writer.recent().take(MAX_LINKS), Vec::new());
        loop {
            // All that miss are loaded together, so each round takes twice as many.
            let round =
                places.by_ref().take(digests.len() + 1).map(|seq| reader.entry_on_disks(seq, kv));
            let (round, known) = (Vec::from_iter(round), digests.len());
            let round = round.into_iter().map_while(Result::ok);
            let young = round.take_while(|it| at_ms.saturating_sub(it.at_ms) <= MAX_AGE_MS);
            digests.extend(young.map(|it| it.entry.digest()));
            if digests.len() <= 2 * known {
                digests.reverse();
                return Some(Ending { cut: cut.clone(), digests });
            }
        }
    }
}
