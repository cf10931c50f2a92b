//! Stands in for the shaper without the `testing` feature: all traffic passes at once.

use lanternpost_platform::Instant;

use super::traffic::Traffic;
use crate::Options;

pub(super) struct Shaper;

impl Shaper {
    pub(super) fn new(_: &Options) -> Self {
        Self
    }

    pub(super) fn admit(&mut self, traffic: Traffic) -> Option<Traffic> {
        Some(traffic)
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        None
    }

    pub(super) fn pop_due(&mut self) -> Option<Traffic> {
        None
    }
}
