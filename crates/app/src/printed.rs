//! What a home's commands have printed, so that a send marks nothing else as read.
//!
//! `sync` and `watch` have printed the inbox up to the home's place, but for the messages that are
//! noted here before the place passes them. `history` notes what it has listed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_client::{ChatId, Command, DeviceId, Error, Message};
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::index::{Row, scan};
use crate::legacy;

const SCANNED_AT_ONCE: usize = 4096;
/// A listing that is forgotten leaves its messages unread.
const MAX_RUNS: usize = 4096;

/// A message's conversation, and its position in the inbox.
pub(crate) type Place = (ChatId, u64);

/// The messages that the home's place has passed without their being printed. Each has a row.
pub(crate) struct Unprinted<'a>(pub &'a Device);

impl Unprinted<'_> {
    pub(crate) async fn add(&self, messages: Vec<&Message>) -> Result<(), Error> {
        let batch = Vec::from_iter(messages.iter().map(|it| Self::row((it.chat, it.position))));
        if batch.is_empty() {
            return Ok(());
        }
        self.0.call(Command::AppWrite { expect: None, batch }).await.map(drop)
    }

    /// It has been printed after all.
    pub(crate) async fn remove(&self, message: &Message) -> Result<(), Error> {
        legacy::unprinted(self.0, message.chat, Self::row).await?;
        let batch = vec![(Self::key((message.chat, message.position)), None)];
        self.0.call(Command::AppWrite { expect: None, batch }).await.map(drop)
    }

    pub(crate) async fn contains(&self, message: &Message) -> Result<bool, Error> {
        let position = message.position;
        Ok(!self.between(message.chat, position, position).await?.is_empty())
    }

    /// Their positions in one conversation, from `first` to `last`.
    pub(crate) async fn between(
        &self,
        chat: ChatId,
        mut first: u64,
        last: u64,
    ) -> Result<BTreeSet<u64>, Error> {
        legacy::unprinted(self.0, chat, Self::row).await?;
        let mut all = BTreeSet::new();
        loop {
            let [from, to] = [first, last + 1].map(|position| Self::key((chat, position)));
            let rows = scan(self.0, from, to, false, SCANNED_AT_ONCE).await?;
            let ends = rows.iter().filter_map(|(key, _)| key.last_chunk());
            all.extend(ends.map(|bytes| u64::from_be_bytes(*bytes)));
            match all.last().filter(|_| rows.len() == SCANNED_AT_ONCE) {
                Some(reached) => first = reached + 1,
                None => return Ok(all),
            }
        }
    }

    fn row(place: Place) -> (Bytes, Option<Bytes>) {
        (Self::key(place), Some(Bytes::new()))
    }

    fn key((chat, position): Place) -> Bytes {
        [b"unprinted2/", chat.as_ref(), &position.to_be_bytes()].concat().into()
    }
}

/// What `history` has listed of one conversation: for a device and a `seq`, the last `seq` of a run
/// of that device's messages. They come in order, so none can appear inside a run later.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listed(BTreeMap<(DeviceId, u64), u64>);

impl Listed {
    pub(crate) async fn load(device: &Device, chat: ChatId) -> Result<Self, Error> {
        Ok(Row::read(device, &Self::key(chat)).await?.1)
    }

    /// Adds the runs of one listing, and drops those that end at or before the `seq` `read`.
    pub(crate) async fn store(
        device: &Device,
        chat: ChatId,
        runs: &BTreeMap<DeviceId, (u64, u64)>,
        read: u64,
    ) -> Result<(), Error> {
        let add = |all: &mut Self| {
            all.0.retain(|_, last| *last > read);
            runs.iter().for_each(|(device, run)| all.add(*device, *run));
            Ok(())
        };
        Row::update(device, &Self::key(chat), add).await
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, device: DeviceId, seq: u64) -> bool {
        self.0.range((device, 0)..=(device, seq)).next_back().is_some_and(|(_, last)| seq <= *last)
    }

    fn add(&mut self, device: DeviceId, (first, last): (u64, u64)) {
        let met = self.0.extract_if((device, 0)..=(device, last), |_, end| *end >= first);
        let (first, last) = met.fold((first, last), |all, it| (all.0.min(it.0.1), all.1.max(it.1)));
        if self.0.len() >= MAX_RUNS {
            self.0.pop_first();
        }
        self.0.insert((device, first), last);
    }

    fn key(chat: ChatId) -> Vec<u8> {
        [b"listed1/", chat.as_ref()].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listings_add_up_and_leave_what_lies_between_them() {
        let (mut listed, [bob, cyd]) = (Listed::default(), [1, 2].map(|it| DeviceId([it; 32])));
        for run in [(9, 12), (2, 4), (3, 3), (4, 6), (10, 11)] {
            listed.add(bob, run);
        }
        let of = |device| Vec::from_iter((0..14).filter(|seq| listed.contains(device, *seq)));
        assert_eq!((of(bob), of(cyd)), (vec![2, 3, 4, 5, 6, 9, 10, 11, 12], vec![]));
    }
}
