//! Which of a worker's connections is written next, and what gives way when memory is short.
//!
//! Short queues go first, then long ones, and a crowd's shared frames fill the time that is left. A
//! connection is dropped only for what its device has not read, or not finished. What waits for
//! the node is written, or else the device is told to read it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanternpost_edge::websocket;

use super::{BULK_BYTES, Device, Sockets};
use crate::runtime::{allocator, behind};

/// A connection that has bytes waiting and takes none for this long is dropped.
const STALL: Duration = Duration::from_secs(60);
/// A line is behind once bytes have waited for it this long without a break. Its queue is then
/// rearranged this often.
const BEHIND: Duration = Duration::from_millis(500);
const REARRANGE_EVERY: Duration = Duration::from_millis(10);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// How often all queues are looked through while shared frames are short of memory.
const RELIEVE_EVERY: Duration = Duration::from_millis(100);

impl Device {
    fn is_behind(&self, now: Instant) -> bool {
        self.stream.is_blocked() && self.rearrange_at.is_some_and(|at| at <= now + REARRANGE_EVERY)
    }

    /// The memory that it holds by its device's own doing.
    fn blamed_bytes(&self) -> usize {
        self.held_bytes.saturating_sub(if self.stream.is_blocked() {
            0
        } else {
            self.stream.own_bytes()
        })
    }
}

impl Sockets {
    /// Writes to those who have little waiting, and queues the others for [`Sockets::write_bulk`].
    pub(super) fn write(&mut self, most: usize) {
        for _ in 0..most {
            let Some(slot) = self.to_write.pop_front() else { break };
            match self.devices.get(slot) {
                Some(device) if device.stream.unsent_bytes() > BULK_BYTES => {
                    self.bulk.push(slot, self.now)
                }
                _ => self.flush_own(slot),
            }
        }
    }

    pub(super) fn write_bulk(&mut self) {
        for written in 0.. {
            let Some(slot) = self.bulk.next(written, self.now) else { break };
            self.flush_own(slot);
        }
    }

    fn flush_own(&mut self, slot: usize) {
        if let Some(device) = self.devices.get_mut(slot).filter(|device| device.to_write) {
            device.to_write = false;
            self.flush(slot, 0);
        }
    }

    pub(super) fn flush(&mut self, slot: usize, crowd_bytes: usize) {
        let (device, now) = (&mut self.devices[slot], self.now);
        if device.rearrange_at.is_some_and(|at| at <= now) {
            device.stream.queue().rearrange(behind::make_way);
            device.rearrange_at = Some(now + REARRANGE_EVERY);
        }
        let flushed = device.stream.flush_with(&mut self.scratch, websocket::header, crowd_bytes);
        let (is_blocked, has_unsent) = (device.stream.is_blocked(), device.stream.has_unsent());
        device.rearrange_at = is_blocked.then(|| device.rearrange_at.unwrap_or(now + BEHIND));
        device.stalled = match flushed {
            _ if !is_blocked && !device.closed => None,
            Ok(false) if device.stalled.is_some() => device.stalled,
            _ => Some(Instant::now()),
        };
        let overflows = device.stream.own_bytes() > self.shared.settings.limits.device_queue_bytes;
        if overflows {
            self.shared.counters.dropped.fetch_add(1, Relaxed);
        }
        if device.closed && !has_unsent {
            device.stream.finish();
        } else if has_unsent && !is_blocked {
            self.crowd.join(slot, device, now);
        }
        if overflows || flushed.is_err() {
            self.remove(slot);
        } else {
            self.count(slot);
        }
    }

    pub(super) fn drop_stalled(&mut self) {
        let now = self.now;
        if now - self.swept >= SWEEP_EVERY {
            self.swept = now;
            let patience = |device: &Device| if device.closed { SWEEP_EVERY } else { STALL };
            let has_stalled = |it: &Device| it.stalled.is_some_and(|at| now - at > patience(it));
            self.slots(has_stalled).into_iter().for_each(|slot| self.drop_slow(slot));
        }
    }

    /// If the node is past its memory and this worker past its share, frees a quarter of the share.
    pub(super) fn keep_within_budget(&mut self) {
        self.relieve_shared_memory();
        let before = std::mem::replace(&mut self.counted_bytes, self.held_bytes);
        if before != self.held_bytes {
            self.shared.held_bytes.fetch_add(self.held_bytes.wrapping_sub(before), Relaxed);
        }
        let whole = self.shared.settings.limits.socket_bytes();
        let budget = whole / self.shared.pool.workers();
        if self.held_bytes <= budget || self.shared.held_bytes.load(Relaxed) <= whole {
            return;
        }
        if !self.is_cut_off {
            self.slots(|it| it.to_write).into_iter().for_each(|slot| self.flush_own(slot));
        }
        self.give_way(|it| it.stream.is_blocked() && it.stream.own_bytes() > 0, false);
        let is_cut_off = self.is_cut_off;
        let blame = |it: &Device| if is_cut_off { it.held_bytes } else { it.blamed_bytes() };
        let mut slots = self.slots(|it| blame(it) > 0);
        slots.sort_by_cached_key(|slot| blame(&self.devices[*slot]));
        while let Some(slot) = slots.pop_if(|_| self.held_bytes > budget / 4 * 3) {
            self.drop_slow(slot);
        }
        if !allocator::is_roomy(&self.shared.settings.limits) {
            allocator::give_back();
        }
    }

    /// Shared frames cost no one a connection. Slow lines give theirs up first.
    fn relieve_shared_memory(&mut self) {
        let now = self.now;
        if self.worker.shared_memory().is_tight()
            && self.crowd.relieved.is_none_or(|at| now - at >= RELIEVE_EVERY)
        {
            self.crowd.relieved = Some(now);
            self.give_way(|it| it.is_behind(now), true);
            if self.worker.shared_memory().is_full() {
                self.give_way(|it| it.stream.has_unsent(), false);
            }
        }
    }

    /// Has these devices read their pushes instead, and maybe ask for their shared answers again.
    fn give_way(&mut self, is_meant: impl Fn(&Device) -> bool, with_answers: bool) {
        for slot in self.slots(is_meant) {
            let queue = self.devices[slot].stream.queue();
            if with_answers {
                behind::put_off_shared_answers(queue);
            }
            queue.rearrange(behind::make_way);
            self.schedule(slot);
        }
    }

    fn slots(&self, is_meant: impl Fn(&Device) -> bool) -> Vec<usize> {
        self.devices.iter().filter(|(_, device)| is_meant(device)).map(|(slot, _)| slot).collect()
    }

    fn drop_slow(&mut self, slot: usize) {
        self.shared.counters.dropped.fetch_add(1, Relaxed);
        self.remove(slot);
    }
}
