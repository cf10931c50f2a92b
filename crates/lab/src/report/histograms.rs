//! A run's times as histograms for each second. Unlike percentiles, those of several runs can be added up.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::timing::Delivery;
use crate::record::{Arrival, Record};
use crate::{Micros, NEVER, SECOND_US};

/// So a bucket is 4.4% wide.
const BUCKETS_PER_DOUBLING: f64 = 16.0;
/// The bucket of what never happened.
const INFINITE: u16 = 999;

/// By what was timed, and then by the second in which it began: how many times fell in each bucket.
/// Bucket `b` ends at `2^(b/16)` µs.
#[derive(Debug, Default, Serialize)]
pub struct Histograms {
    histograms: BTreeMap<&'static str, BTreeMap<Micros, BTreeMap<u16, u32>>>,
}

fn bucket(took_us: Micros) -> u16 {
    match took_us {
        NEVER => INFINITE,
        _ => ((took_us.max(1) as f64).log2() * BUCKETS_PER_DOUBLING).ceil() as u16,
    }
}

impl Histograms {
    /// Counts the times of a record's phases, whose `deliveries` a report has worked out.
    pub fn of(record: &Record, deliveries: &[Delivery]) -> Self {
        let mut all = Self::default();
        for &Delivery { due_us, took_us, .. } in deliveries {
            all.add("shown", due_us, (took_us != NEVER).then(|| due_us + took_us));
        }
        for send in &record.sends {
            all.add("lag", send.due_us, Some(send.handed_us));
            send.saved_us.inspect(|&at_us| all.add("saved", send.due_us, Some(at_us)));
        }
        for device in &record.devices {
            for stay in device.stays.iter().filter(|stay| stay.current_us.is_some()) {
                let name = if stay.arrival == Arrival::Storm { "storm" } else { "return" };
                all.add(name, stay.from_us, stay.current_us);
            }
            for outage in &device.outages {
                all.add("failover", outage.begun_us, outage.confirmed_us);
            }
        }
        all
    }

    fn add(&mut self, name: &'static str, from_us: Micros, until_us: Option<Micros>) {
        if from_us >= 0 {
            let second = self.histograms.entry(name).or_default().entry(from_us / SECOND_US);
            let took_us = until_us.map_or(NEVER, |until_us| until_us - from_us);
            *second.or_default().entry(bucket(took_us)).or_default() += 1;
        }
    }
}

impl fmt::Display for Histograms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("--json also gives the histograms by which parts are added up")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_ends_no_earlier_than_its_times_and_under_a_twentieth_later() {
        for took_us in [1, 2, 999, 1_024, 25_000, 300 * SECOND_US] {
            let end_us = (f64::from(bucket(took_us)) / BUCKETS_PER_DOUBLING).exp2();
            assert!((1.0..1.05).contains(&(end_us / took_us as f64)), "{took_us}");
        }
        assert_eq!(bucket(NEVER), INFINITE);
    }
}
