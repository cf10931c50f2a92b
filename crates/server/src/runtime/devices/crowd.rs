//! The devices of a large group, which are served in the time that others leave.
//!
//! One entry has thousands of them written to, and may have each of them call back at once. So both
//! their writes and those calls have lines of their own, and the writes keep pace with the calls.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lanternpost_node::{ConnId, LoadShedder, Parsed, SharedFrame};

use super::{Device, Sockets, slot_of};

/// What one of them is written before the next has its turn.
const TURN_BYTES: usize = 128 * 1024;
/// What a device says within this time of such a write is taken for a reaction to it.
const REACTION: Duration = Duration::from_secs(1);
/// Those calls add at most this part to a round's batch.
const BATCH_SHARE: usize = 4;
/// How soon it looks again if all its devices are behind links that have enough to carry.
const LINK_PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Crowd {
    /// The slots that wait for shared frames alone, each with when it came.
    to_write: VecDeque<(usize, Instant)>,
    awaits_links: bool,
    to_read: VecDeque<(usize, Instant)>,
    /// Their waits say nothing of anyone else's.
    load_shedder: LoadShedder,
    /// When shared frames last had to give way.
    pub relieved: Option<Instant>,
}

impl Crowd {
    pub fn join(&mut self, slot: usize, device: &mut Device, now: Instant) {
        if !std::mem::replace(&mut device.is_in_crowd, true) {
            self.to_write.push_back((slot, now));
        }
    }
}

impl Sockets {
    pub(super) fn send_shared(&mut self, conn: ConnId, frame: SharedFrame) {
        let slot = slot_of(conn);
        if let Some(device) = self.devices.get_mut(slot).filter(|it| it.id == conn && !it.closed) {
            device.stream.push_shared(frame);
            self.crowd.join(slot, device, self.now);
        }
    }

    /// Schedules a connection that may have become readable.
    pub(super) fn schedule_news(&mut self, slot: usize) {
        let device = &mut self.devices[slot];
        if device.crowd_written.is_some_and(|at| self.now < at + REACTION)
            && device.urgent_until.is_none_or(|until| self.now >= until)
            && device.stream.is_readable()
            && !std::mem::replace(&mut device.to_read, true)
        {
            self.crowd.to_read.push_back((slot, self.now));
        }
        self.schedule(slot);
    }

    fn can_read_crowd(&self) -> bool {
        !self.is_cut_off && !self.crowd.to_read.is_empty() && !self.worker.holds_calls()
    }

    /// Adds their calls to a batch that others may fill to `most_bytes`.
    pub(super) fn read_crowd(&mut self, most_bytes: usize, calls: &mut Vec<Parsed>) {
        let swap_lines = |this: &mut Self| {
            std::mem::swap(&mut this.to_read, &mut this.crowd.to_read);
            std::mem::swap(&mut this.load_shedder, &mut this.crowd.load_shedder);
        };
        if self.can_read_crowd() {
            swap_lines(self);
            self.read(self.batch.bytes + most_bytes / BATCH_SHARE, calls);
            swap_lines(self);
        }
    }

    pub fn has_crowd(&self) -> bool {
        !self.is_cut_off && !self.crowd.to_write.is_empty()
    }

    pub(super) fn crowd_due_in(&self) -> Option<Duration> {
        let must_wait = self.crowd.awaits_links && !self.can_read_crowd();
        let due_in = if must_wait { LINK_PAUSE } else { Duration::ZERO };
        (self.has_crowd() || self.can_read_crowd()).then_some(due_in)
    }

    /// Writes shared frames for about this long, or to one device while the crowd's calls wait.
    pub fn write_crowd(&mut self, turn: Duration) {
        let until = Instant::now() + turn;
        self.crowd.awaits_links = self.has_crowd();
        for _ in 0..self.crowd.to_write.len() {
            let Some((slot, since)) = self.crowd.to_write.pop_front_if(|_| !self.is_cut_off) else {
                break;
            };
            let Some(device) = self.devices.get_mut(slot).filter(|it| it.is_in_crowd) else {
                continue;
            };
            // Each would wait there as a copy.
            if device.stream.is_on_crowded_link() {
                self.crowd.to_write.push_back((slot, since));
            } else {
                (device.is_in_crowd, device.crowd_written) = (false, Some(self.now));
                if !device.stream.is_blocked() {
                    // It has waited for the node.
                    device.rearrange_at.iter_mut().for_each(|at| *at += self.now - since);
                }
                self.flush(slot, TURN_BYTES);
                self.crowd.awaits_links = false;
            }
            if self.can_read_crowd() || Instant::now() >= until {
                break;
            }
        }
        self.hand_over(&mut std::iter::empty());
    }
}
