//! An operator who replaces programs in any order, and activates the next version whenever a node lets it.

use lanternpost_wire::{VERSION, next};
use rand::RngExt;

use super::Run;
use super::record::Actor;

const ACTIVATED: &str = "the next version was activated";

impl Run {
    pub(super) fn upgrade_step(&mut self) {
        let ids = self.world.node_ids();
        let is_old = |id: &&u16| self.world.installed(**id) == VERSION;
        let (old, any) = (ids.iter().find(is_old), ids[self.world.rng.random_range(0..ids.len())]);
        match (self.world.rng.random_range(0..20), old) {
            (0..=6, Some(&id)) => self.replace_program(id, next::VERSION),
            (7, _) if self.world.installed(any) > VERSION => {
                self.mark(match self.marks.contains_key(ACTIVATED) {
                    true => "a node went back too late",
                    false => "a node went back",
                });
                self.replace_program(any, VERSION);
            }
            (8..=9, _) => {
                if let Some(who) = self.pick_actor(Actor::is_active) {
                    self.mark("a device was updated");
                    self.world.config(who).version = Some(next::VERSION);
                    self.world.restart(who);
                }
            }
            _ if self.world.activate(any, next::VERSION) => self.mark(ACTIVATED),
            _ => {}
        }
    }

    /// Replaces the programs that can no longer run. Without an activation, the versions stay mixed.
    pub(super) fn finish_upgrade(&mut self) {
        for id in self.world.node_ids() {
            if self.marks.contains_key(ACTIVATED) && self.world.installed(id) == VERSION {
                self.replace_program(id, next::VERSION);
            }
        }
    }

    fn replace_program(&mut self, id: u16, version: u16) {
        self.world.install(id, version);
        if self.world.node(id).is_some() {
            self.world.kill_node(id);
        }
        let down_ms = self.world.rng.random_range(0..100);
        self.world.after(down_ms, move |world| world.start_node(id));
    }
}
