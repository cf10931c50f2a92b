//! Decides whether a device waits for its TLS handshake, or is told when to come back.
//!
//! Waiting costs only a socket, and a refusal costs a third of a handshake, so nearly all keep their places.
//! The others are given times that are closer together than handshakes have lately been. A node that
//! refuses some twice loses less than one whose line runs dry.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// The longest expected wait for which a standby keeps its place. Others need only a free one.
const STANDBY_WAIT_MS: u64 = 100;
/// The soonest and the latest that a device is told to come back.
const RETURN_MS: (u64, u64) = (1_000, lanternpost_wire::Busy::LONGEST_MS);
/// The time between two handshakes is the mean of about this many, and this before the first.
const SAMPLES: f64 = 256.0;
const FIRST_GAP_MS: f64 = 0.3;
/// So many devices are called back for each turn. The pace is measured while a crowd is still being
/// accepted, and a device that two nodes have refused comes back to one.
const CALLED_PER_TURN: f64 = 2.0;
/// What was measured this long ago was of another crowd.
const STALE_MS: u64 = 2_000;

/// The devices that wait for their turns at a handshake. Addresses take turns.
#[derive(Debug)]
pub struct HandshakeQueue {
    most: usize,
    waiting: usize,
    by_address: BTreeMap<IpAddr, usize>,
    gap_ms: f64,
    samples: f64,
    /// When the last turn began, and whether another device was left waiting.
    last_turn: (u64, bool),
    /// The latest time that has been given to a device with no connection, and to a standby.
    booked_ms: [f64; 2],
}

impl Default for HandshakeQueue {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

impl HandshakeQueue {
    /// A device that has waited this long is told that it keeps its place.
    pub const FIRST_WORD_MS: u64 = 100;
    /// It is told again this often, each time that it should wait a little longer than that.
    pub const WORD_GAP_MS: u64 = 4_000;
    /// What it is told.
    pub const WORD_MS: u64 = 5_000;
    /// One that has been told so this often loses its place.
    pub const MOST_WORDS: usize = 6;
    /// No one keeps a place for longer.
    pub const LONGEST_HOLD_MS: u64 =
        Self::FIRST_WORD_MS + Self::MOST_WORDS as u64 * Self::WORD_GAP_MS;

    /// No device is let in behind `most` others.
    pub fn new(most: usize) -> Self {
        let (waiting, by_address, samples, last_turn, booked_ms) = Default::default();
        Self { most, waiting, by_address, gap_ms: FIRST_GAP_MS, samples, last_turn, booked_ms }
    }

    /// Gives a device a place, or else says in how many milliseconds it should come back.
    pub fn enter(&mut self, now_ms: u64, from: IpAddr, is_standby: bool) -> Result<(), u64> {
        if self.waiting == 0 && now_ms >= self.last_turn.0 + STALE_MS {
            (self.gap_ms, self.samples) = (FIRST_GAP_MS, 0.0);
        }
        // So a flood from a few addresses has only those refused.
        let own = self.by_address.get(&from).copied().unwrap_or(0);
        let ahead = self.waiting.min((own + 1) * self.by_address.len());
        if ahead >= self.most || is_standby && ahead as f64 * self.gap_ms > STANDBY_WAIT_MS as f64 {
            return Err(self.put_off(now_ms, is_standby));
        }
        self.waiting += 1;
        *self.by_address.entry(from).or_default() += 1;
        Ok(())
    }

    /// A device has left its place, for its turn or for any other reason.
    pub fn leave(&mut self, from: IpAddr) {
        self.waiting -= 1;
        if let Some(own) = self.by_address.remove(&from).filter(|own| *own > 1) {
            self.by_address.insert(from, own - 1);
        }
    }

    /// One that has just left begins its handshake. Returns how long the others will take, if that is
    /// worth telling it, since its standby would be put off.
    pub fn note_turn(&mut self, now_ms: u64) -> Option<u64> {
        let (last_ms, had_line) =
            std::mem::replace(&mut self.last_turn, (now_ms, self.waiting > 0));
        if had_line {
            // The first guess counts for a few samples, so that one stall does not pass for the pace.
            self.samples = (self.samples.max(8.0) + 1.0).min(SAMPLES);
            let gap_ms = now_ms.saturating_sub(last_ms).min(STALE_MS) as f64;
            self.gap_ms += (gap_ms - self.gap_ms) / self.samples;
        }
        let booked_ms = (self.booked_ms[0] as u64).saturating_sub(now_ms);
        let line_ms = (self.waiting as f64 * self.gap_ms) as u64;
        Some(line_ms.max(booked_ms)).filter(|ms| *ms >= RETURN_MS.0)
    }

    /// In how many milliseconds a device that has no place should come back. The first are due long
    /// before the line has gone. Standbys come after all, at half the pace.
    pub fn put_off(&mut self, now_ms: u64, is_standby: bool) -> u64 {
        let (now, line_ms) = (now_ms as f64, self.waiting as f64 * self.gap_ms);
        let (from_ms, gap_ms) = match is_standby {
            false => (now + line_ms / 4.0, self.gap_ms / CALLED_PER_TURN),
            true => (self.booked_ms[0].max(now) + line_ms, 2.0 * self.gap_ms),
        };
        let (least_ms, most_ms) = (RETURN_MS.0 as f64, RETURN_MS.1 as f64);
        let booked_ms = &mut self.booked_ms[usize::from(is_standby)];
        *booked_ms = booked_ms.max(from_ms).max(now + least_ms) + gap_ms;
        // Past the latest time it begins again, so that no crowd is given the same one.
        if *booked_ms > now + most_ms {
            *booked_ms = now + most_ms / 2.0;
        }
        (*booked_ms - now) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::{BinaryHeap, VecDeque};
    use std::net::Ipv4Addr;

    use super::*;

    fn address(number: u32) -> IpAddr {
        Ipv4Addr::from_bits(number).into()
    }

    const GAP_MS: u64 = 2;

    /// How long a crowd that comes within a second takes, and how often it is refused. Turns are so many
    /// `times` slower in the first two seconds, in which each refusal is also one of so many `copies`.
    fn serve(places: usize, count: u32, (times, copies): (u64, u32)) -> (u64, u32) {
        let (mut queue, mut line) = (HandshakeQueue::new(places), VecDeque::new());
        let mut due = BinaryHeap::from_iter(
            (0..count).map(|it| Reverse((u64::from(it * 1_000 / count), it))),
        );
        let (mut now_ms, mut refusals) = (0, 0);
        while !due.is_empty() || !line.is_empty() {
            let is_early = now_ms < 2_000;
            while let Some(&Reverse((at_ms, device))) = due.peek()
                && at_ms <= now_ms
            {
                due.pop();
                match queue.enter(now_ms, address(device), false) {
                    Ok(()) => line.push_back(device),
                    Err(wait_ms) => {
                        refusals += 1;
                        (1..copies)
                            .filter(|_| is_early)
                            .for_each(|_| _ = queue.put_off(now_ms, false));
                        due.push(Reverse((now_ms + wait_ms, device)));
                    }
                }
            }
            if let Some(device) = line.pop_front() {
                queue.leave(address(device));
                queue.note_turn(now_ms);
            }
            now_ms += GAP_MS * if is_early { times } else { 1 };
        }
        (now_ms, refusals)
    }

    #[test]
    fn a_crowd_that_obeys_keeps_the_node_busy_and_is_refused_about_once() {
        for (places, count) in [(4_096, 1_000), (4_096, 10_000), (16_384, 10_000), (16_384, 30_000)]
        {
            let (took_ms, refusals) = serve(places, count, (1, 1));
            assert!(took_ms <= u64::from(count) * GAP_MS * 21 / 20, "{count} took {took_ms} ms");
            assert!(refusals <= count.saturating_sub(1_000), "{refusals} refusals of {count}");
        }
    }

    #[test]
    fn a_slow_start_and_devices_that_are_refused_twice_leave_the_node_no_idle_time() {
        for count in [3_000, 6_000, 20_000] {
            let (took_ms, _) = serve(16_384, count, (4, 2));
            assert!(took_ms <= 1_600 + u64::from(count) * GAP_MS, "{count} took {took_ms} ms");
        }
    }

    #[test]
    fn a_flood_from_a_few_addresses_has_no_other_refused() {
        let mut queue = HandshakeQueue::new(4_096);
        let waits = Vec::from_iter(
            (0..200_000).filter_map(|it| queue.enter(0, address(it % 8), false).err()),
        );
        assert!(
            waits.len() > 190_000
                && waits.iter().all(|it| (RETURN_MS.0..=RETURN_MS.1).contains(it))
        );
        assert_eq!([false, true].map(|it| queue.enter(0, address(99), it)), [Ok(()); 2]);
    }

    #[test]
    fn standbys_come_after_devices_that_have_no_connection() {
        let mut queue = HandshakeQueue::new(1_000);
        let last_ms = (0..20_000).filter_map(|it| queue.enter(0, address(it), false).err()).max();
        assert!(queue.enter(0, address(20_000), true).err() > last_ms);
    }
}
