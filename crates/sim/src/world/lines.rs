//! Devices on slow lines, where a frame waits for those before it, and a long one reports its progress.

use std::collections::BTreeMap;

use lanternpost_client::Input;
use lanternpost_node::ConnId;

use super::connections::DOWN;
use super::{Who, World};

/// As a driver does, progress is reported once there have been so many bytes, and at most so often.
const PROGRESS_BYTES: u64 = 4096;
const PROGRESS_EVERY_MS: u64 = 250;

/// Each slow line's two ways.
pub(super) type Lines = BTreeMap<Who, [Way; 2]>;

pub(super) struct Way {
    bytes_per_s: u64,
    free_us: u64,
    carried_bytes: u64,
    reported_ms: u64,
}

impl World {
    /// Puts a device behind a line that carries so many bytes a second, up and down.
    pub fn set_line(&mut self, who: Who, bytes_per_s: [u64; 2]) {
        let way = |bytes_per_s| Way { bytes_per_s, free_us: 0, carried_bytes: 0, reported_ms: 0 };
        self.connections.lines.insert(who, bytes_per_s.map(way));
    }

    /// The bytes that it has carried since, up and down.
    pub fn carried(&self, who: Who) -> [u64; 2] {
        self.connections.lines[&who].each_ref().map(|way| way.carried_bytes)
    }

    /// When a frame will have passed the device's line, or zero if that is not slow.
    pub(super) fn pass_line(
        &mut self,
        (who, conn): (Who, ConnId),
        way: usize,
        bytes: usize,
    ) -> u64 {
        let (now_ms, is_down) = (self.now_ms, way == DOWN);
        let Some(way) = self.connections.lines.get_mut(&who).map(|it| &mut it[way]) else {
            return 0;
        };
        let began_us = way.free_us.max(now_ms * 1_000);
        way.free_us = began_us + bytes as u64 * 1_000_000 / way.bytes_per_s;
        way.carried_bytes += bytes as u64;
        let gap_ms = PROGRESS_EVERY_MS.max(PROGRESS_BYTES * 1_000 / way.bytes_per_s);
        let end_ms = way.free_us / 1_000;
        // A node reports only long frames, and a device's driver counts all that it reads.
        let goes_on = is_down && began_us > now_ms * 1_000;
        let from_ms = if goes_on { way.reported_ms.max(now_ms) } else { began_us / 1_000 };
        let times = Vec::from_iter((from_ms + gap_ms..end_ms).step_by(gap_ms as usize));
        way.reported_ms = times.last().copied().unwrap_or(from_ms);
        for at_ms in times {
            self.after(at_ms - now_ms, move |world| world.reach_device(conn, Input::Progress));
        }
        end_ms
    }
}
