//! A recipient as it goes to its shard's other replicas, and how two copies become one.
//!
//! The copy that was judged last says who has had what. Any message that only the other has heard of
//! is added to it. So copies may come late, twice or in any order, and no message is lost.

use bytes::Bytes;
use lanternpost_wire::cbor;

use super::{Backoff, FRESH_MS, MANY, RETURN_MS, Recipient, Sleeper};
use crate::wakeup::Saved;

impl Recipient {
    pub fn to_copy(&self) -> Bytes {
        let mut copy = Self { is_known: self.is_settled(), ..self.clone() };
        // Times arrive late by the link's delay, so what a device has had goes by number.
        for sleeper in &mut copy.sleepers {
            let had = self.messages.iter().rfind(|it| it.at_ms <= sleeper.alive_ms);
            let had = had.map_or(0, |it| it.number);
            sleeper.covered = sleeper.covered.max(had);
            sleeper.covered_mention = sleeper.covered_mention.max(had);
        }
        for message in &mut copy.messages {
            if copy.is_known && !copy.sleepers.iter().any(|it| it.lacks(message)) {
                message.entry = None;
            }
        }
        cbor::to_vec(&copy).into()
    }

    /// `sent_ms` is the time on the sender's clock.
    pub fn from_copy(bytes: &[u8], sent_ms: u64, now_ms: u64) -> Option<Self> {
        let mut copy: Self = minicbor::decode(bytes).ok()?;
        let of_messages = copy.messages.iter_mut().flat_map(|it| [&mut it.saved_ms, &mut it.at_ms]);
        let of_sleepers = (copy.sleepers.iter_mut())
            .flat_map(|it| [&mut it.rested_ms, &mut it.return_ms, &mut it.backoff.next_ms]);
        for ms in of_messages.chain(of_sleepers).chain([&mut copy.used_ms]) {
            *ms = ms.saturating_add(now_ms).saturating_sub(sent_ms);
        }
        Some(copy)
    }

    pub fn merge(&mut self, mut other: Self, now_ms: u64) {
        if other.revision > self.revision {
            std::mem::swap(self, &mut other);
            (self.due_ms, self.is_copy) = (other.due_ms, true);
            self.is_known &= other.asked.is_none();
            other.sleepers.iter().filter(|it| it.alive_ms > 0).for_each(|it| self.keep_leaving(it));
        }
        for it in other.messages {
            // An entry that has waited must not look fresh.
            let entry = it.entry.filter(|_| it.at_ms < it.saved_ms + FRESH_MS);
            let age_ms = now_ms.saturating_sub(it.at_ms);
            self.note(&Saved { cause: it.cause, age_ms, entry, id: Some(it.id) }, now_ms);
        }
        self.used_ms = self.used_ms.max(other.used_ms);
    }

    /// Keeps what a gateway has told this node of a device that left.
    fn keep_leaving(&mut self, &Sleeper { device, alive_ms, return_ms, .. }: &Sleeper) {
        let has_room = self.sleepers.len() < MANY;
        let backoff = Backoff { next_ms: return_ms, gap_ms: 0 };
        match self.sleepers.iter_mut().find(|it| it.device == device) {
            // The times of one departure differ between copies, by the delays of their links.
            Some(it) if it.return_ms + RETURN_MS / 2 < return_ms => {
                *it = Sleeper { alive_ms, return_ms, backoff, was_connected: false, ..*it };
            }
            Some(it) => it.alive_ms = alive_ms,
            None if has_room => {
                self.sleepers.push(Sleeper { device, alive_ms, return_ms, ..Sleeper::default() });
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_comes_quicker_than_the_last_keeps_its_gap() {
        let device = Default::default();
        let [mut leader, mut replica] = [(); 2].map(|()| Recipient::default());
        leader.left(&device, 0, 10_000);
        // The gateway's word took longer to reach this one than the copy will.
        replica.left(&device, 0, 10_002);
        leader.revision = (1, 0);
        leader.sleepers[0].backoff = Backoff { next_ms: 90_000, gap_ms: 40_000 };
        replica.merge(Recipient::from_copy(&leader.to_copy(), 50_000, 50_001).unwrap(), 50_001);
        assert_eq!(replica.sleepers[0].backoff.next_ms, 90_001);

        replica.left(&device, 0, 60_000);
        leader.revision = (2, 0);
        replica.merge(Recipient::from_copy(&leader.to_copy(), 60_000, 60_001).unwrap(), 60_001);
        assert_eq!(replica.sleepers[0].backoff.gap_ms, 0, "a later departure was forgotten");
    }
}
