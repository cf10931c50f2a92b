//! The read mark that covers what has been shown, and no message that has not.

use std::collections::BTreeMap;

use lanternpost_client::{DeviceId, Received};

use crate::index::Seen;
use crate::note::place;

/// How a message of another account stands with the user.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sight {
    /// An earlier mark covers it.
    Read,
    Shown,
    Unseen,
}

/// For a device and the place of an unseen message, the place up to which its later ones are read.
pub(super) type Stretches = BTreeMap<(DeviceId, u64), u64>;

#[derive(Debug)]
pub(super) struct Mark {
    /// The `seq` at which it was made.
    pub seq: u64,
    pub seen: Seen,
    /// What has been shown beyond an unseen message.
    pub stretches: Stretches,
}

impl Mark {
    /// `messages` are in order, and include every one that is unread. The mark reaches `seq`, or the
    /// last of them that has been seen.
    pub(super) fn covering(
        messages: &[(DeviceId, u64, Sight)],
        received: &Received,
        seq: u64,
    ) -> Self {
        let seq = seq.max(messages.iter().rfind(|it| it.2 != Sight::Unseen).map_or(0, |it| it.1));
        let mut seen = Seen::of(received, seq);
        for &(device, seq, _) in messages.iter().filter(|it| it.2 == Sight::Unseen) {
            seen.stop_at(device, seq - 1);
        }
        let (mut stretches, mut unseen) = (Stretches::new(), BTreeMap::new());
        for &(device, seq, sight) in messages {
            let start = (device, unseen.get(&device).copied().unwrap_or(0));
            match sight {
                Sight::Unseen => _ = unseen.insert(device, place(seq)),
                _ if seen.covers(&device, seq) => {}
                Sight::Read if !stretches.contains_key(&start) => {}
                Sight::Read | Sight::Shown => _ = stretches.insert(start, place(seq)),
            }
        }
        Self { seq, seen, stretches }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_mark_covers_every_shown_message_and_no_unseen_one(
            all in prop::collection::vec((0..12u8, 0..3usize), 0..60),
            seq in 0..70u64,
        ) {
            let sights = [Sight::Read, Sight::Shown, Sight::Unseen];
            let numbered = all.into_iter().zip(1..);
            let all = Vec::from_iter(numbered.map(|((by, it), seq)| (DeviceId([by; 32]), seq, sights[it])));
            let received = Received { up_to: u64::MAX, held: Vec::new() };
            let Mark { seen, stretches, .. } = Mark::covering(&all, &received, seq);
            for (device, seq, sight) in all.into_iter().filter(|it| it.2 != Sight::Read) {
                let is_in = |(&(by, after), &last)| by == device && after < seq && seq <= last;
                let is_covered = seen.covers(&device, seq) || stretches.iter().any(is_in);
                prop_assert_eq!(is_covered, sight == Sight::Shown);
            }
        }
    }
}
