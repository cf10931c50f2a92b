//! Puts faults on a device's traffic, for tests and load generators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanternpost_platform::Instant;
use lanternpost_wire::{Answer, FromNode, Notice, Request};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::shaping::Shaping;
use super::traffic::Traffic;
use crate::{Input, Options};

const DUPLICATE_AFTER: Duration = Duration::from_millis(100);

/// Sees each frame from a node before the device does. It may edit the frame, and returns whether
/// to pass it on.
pub type Filter = Arc<dyn Fn(&mut FromNode) -> bool + Send + Sync>;

pub(super) struct Shaper {
    pub(super) shaping: Shaping,
    pub(super) filter: Option<Filter>,
    held: BTreeMap<(Instant, u64), Traffic>,
    arrivals: u64,
    rng: SmallRng,
}

impl Shaper {
    pub(super) fn new(options: &Options) -> Self {
        let (shaping, seed) = (options.shaping, options.seed.unwrap_or_else(rand::random));
        let rng = SmallRng::seed_from_u64(seed);
        Self { shaping, filter: None, held: BTreeMap::new(), arrivals: 0, rng }
    }

    /// Returns `traffic` if it is to pass at once.
    pub(super) fn admit(&mut self, mut traffic: Traffic) -> Option<Traffic> {
        if let (Some(filter), Traffic::In(input)) = (&self.filter, &mut traffic)
            && let Input::Frame(_, frame) = &mut **input
            && !filter(frame)
        {
            return None;
        }
        let mut delay = self.shaping.delay;
        if traffic.carries_messages_or_facts() {
            if self.rng.random::<f64>() < self.shaping.reorder_share {
                delay += self.shaping.reorder;
            }
            if self.rng.random::<f64>() < self.shaping.duplicate_share {
                self.hold(delay + DUPLICATE_AFTER, traffic.clone());
            }
        }
        if delay.is_zero() {
            return Some(traffic);
        }
        self.hold(delay, traffic);
        None
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.held.first_key_value().map(|((due, _), _)| *due)
    }

    pub(super) fn pop_due(&mut self) -> Option<Traffic> {
        let first = self.held.first_entry()?;
        (first.key().0 <= Instant::now()).then(|| first.remove())
    }

    fn hold(&mut self, delay: Duration, traffic: Traffic) {
        self.arrivals += 1;
        self.held.insert((Instant::now() + delay, self.arrivals), traffic);
    }
}

impl Traffic {
    fn carries_messages_or_facts(&self) -> bool {
        match self {
            Self::Out(_, call) => matches!(call.request, Request::Append(_) | Request::Submit(_)),
            Self::In(input) => matches!(
                **input,
                Input::Frame(
                    _,
                    FromNode::Notice(Notice::Entry(_) | Notice::Account { .. })
                        | FromNode::Answer { result: Ok(Answer::Page(_) | Answer::Facts(_)), .. }
                )
            ),
        }
    }
}
