//! A host's shares, whose turns come at seeded moments.

use std::collections::BTreeSet;

use lanternpost_replica::{Event, Host, Machine, ShardId, Share, share_of};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::toy::Toy;

pub struct Crew {
    shares: Vec<Share<Toy>>,
    woken: BTreeSet<usize>,
    /// The chance that a share which has been woken takes an offered turn.
    haste: f64,
    rng: ChaCha8Rng,
    /// What the shares' turns have brought. It comes before the hub's events.
    pub events: Vec<Event<<Toy as Machine>::Output>>,
    pub has_woken_hub: bool,
}

impl Crew {
    /// The count of shares is drawn anew at each start.
    pub fn new(host: &mut Host<Toy>, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            shares: host.make_shares(rng.random_range(1..=5)),
            woken: BTreeSet::new(),
            haste: rng.random_range(0.2..1.0),
            rng,
            events: Vec::new(),
            has_woken_hub: false,
        }
    }

    pub fn end_hub_turn(&mut self, host: &mut Host<Toy>) {
        if self.rng.random_bool(0.9) {
            host.spread();
        }
        self.woken.extend(host.shares_to_wake());
    }

    pub fn offer_turns(&mut self) {
        for index in self.woken.clone() {
            if self.rng.random_bool(self.haste) {
                self.turn(index, |_| ());
            }
        }
    }

    /// Makes a request in a turn of the shard's share, if that can take one.
    pub fn ask<R>(&mut self, shard: ShardId, ask: impl FnOnce(&mut Host<Toy>) -> R) -> Option<R> {
        self.turn(share_of(shard, self.shares.len()), ask)
    }

    fn turn<R>(&mut self, index: usize, ask: impl FnOnce(&mut Host<Toy>) -> R) -> Option<R> {
        self.woken.remove(&index);
        self.shares[index].turn(|host| {
            let answer = ask(host);
            host.advance(0);
            self.events.extend(std::iter::from_fn(|| host.next_event()));
            self.woken.extend(host.has_work_left().then_some(index));
            self.has_woken_hub = true;
            answer
        })
    }
}
