//! Nodes that are slow without having failed.

use lanternpost_replica::{Job, JobQueue};
use lanternpost_wire::NodeId;
use rand::RngExt;

use super::World;

/// What slows one machine. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Drag {
    /// Added to each write to its disk.
    pub disk_ms: u64,
    /// Added to each read of its disk.
    pub read_ms: u64,
    /// Added to each load of rows that a command waits for.
    pub load_ms: u64,
    /// Added to all that it sends.
    pub delay_ms: u64,
    /// The chance that a packet that it sends is lost. It is sent again after 10 ms, and then
    /// after 200 ms, doubling, and holds up its connection meanwhile.
    pub loss: f64,
    /// How much it can send, over all its connections.
    pub kbit_s: Option<u64>,
    /// It is frozen for the first of these times in each of the second.
    pub stutter_ms: Option<(u64, u64)>,
    /// About five times a second, it is frozen or its frames queue for at least this long. One such
    /// stall in eight is twice as long, one in 64 four times, and so on.
    pub noise_ms: u64,
}

impl Drag {
    /// How much later than usual this job begins.
    pub(super) fn job_ms(&self, job: &Job) -> u64 {
        match job.queue() {
            _ if job.writes() => self.disk_ms,
            JobQueue::Load => self.load_ms,
            _ => 0,
        }
    }
}

/// A machine's drag, and what follows from it.
#[derive(Default)]
pub(super) struct Dragging {
    pub drag: Drag,
    /// Names this spell of it.
    spell: u64,
    /// When its link has sent all that it was given but for bulk frames, and when those too.
    free_at_us: u64,
    bulk_free_at_us: u64,
    /// What noise adds to all that it sends.
    queue_ms: u64,
}

impl World {
    /// Slows a machine from now on, in place of whatever slowed it before.
    pub fn set_drag(&mut self, id: NodeId, drag: Drag) {
        self.note(format_args!("node {id} has {drag:?}"));
        let spell = self.next_number();
        let dragging = Dragging { drag, spell, ..Dragging::default() };
        if std::mem::replace(&mut self.slot(id).dragging, dragging).bulk_free_at_us
            > self.now_ms * 1_000
        {
            self.drain_links_of(id);
        }
        self.stutter(id, spell);
        if drag.noise_ms > 0 {
            self.make_noise(id, spell);
        }
    }

    fn make_noise(&mut self, id: NodeId, spell: u64) {
        let (gap_ms, luck) = (self.rng.random_range(0..340), self.rng.random_range(1e-4..1.0_f64));
        self.after(gap_ms, move |world| {
            let is_freeze = world.chance(0.5);
            let dragging = &mut world.slot(id).dragging;
            if dragging.spell != spell {
                return;
            }
            let ms = (dragging.drag.noise_ms as f64 / luck.cbrt()) as u64;
            if is_freeze {
                world.set_frozen(id, true);
            } else {
                dragging.queue_ms = ms;
            }
            world.after(ms, move |world| {
                world.slot(id).dragging.queue_ms = 0;
                if is_freeze {
                    world.set_frozen(id, false);
                }
                world.make_noise(id, spell);
            });
        });
    }

    fn stutter(&mut self, id: NodeId, spell: u64) {
        let dragging = &self.slot(id).dragging;
        if let Some((ms, every_ms)) = dragging.drag.stutter_ms.filter(|_| dragging.spell == spell) {
            self.set_frozen(id, true);
            self.after(ms, move |world| world.set_frozen(id, false));
            self.after(every_ms, move |world| world.stutter(id, spell));
        }
    }

    /// How much later than usual a frame of this size arrives, if a machine sends it now.
    pub(super) fn drag_ms(&mut self, from: NodeId, bytes: usize) -> u64 {
        let now_us = self.now_ms * 1_000;
        let dragging = &mut self.slot(from).dragging;
        // Bulk frames that are on their way take half of the link.
        let halves = if dragging.bulk_free_at_us > now_us.max(dragging.free_at_us) { 2 } else { 1 };
        let sending_us = dragging.occupy(bytes, now_us);
        dragging.free_at_us = now_us.max(dragging.free_at_us) + halves * sending_us;
        (dragging.free_at_us - now_us) / 1_000 + self.flight_ms(from)
    }

    /// The same for a bulk frame, which waits for all that came before it.
    pub(super) fn bulk_drag_ms(&mut self, from: NodeId, bytes: usize) -> u64 {
        let now_us = self.now_ms * 1_000;
        let dragging = &mut self.slot(from).dragging;
        dragging.occupy(bytes, now_us);
        (dragging.bulk_free_at_us - now_us) / 1_000 + self.flight_ms(from)
    }

    fn flight_ms(&mut self, from: NodeId) -> u64 {
        let Dragging { drag, queue_ms, .. } = self.slot(from).dragging;
        let (delay_ms, loss) = (drag.delay_ms + queue_ms, drag.loss);
        let losses = (0..8_u32).take_while(|_| self.chance(loss));
        delay_ms + losses.map(|nth| nth.checked_sub(1).map_or(10, |nth| 200 << nth)).sum::<u64>()
    }
}

impl Dragging {
    /// Gives the link this much more to send, and says how long that takes it.
    fn occupy(&mut self, bytes: usize, now_us: u64) -> u64 {
        let sending_us = self.drag.kbit_s.map_or(0, |kbit_s| bytes as u64 * 8_000 / kbit_s);
        self.bulk_free_at_us = now_us.max(self.bulk_free_at_us) + sending_us;
        sending_us
    }
}
