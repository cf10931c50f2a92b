//! Wake-ups amid a story's faults.

use lanternpost_client::Command;
use lanternpost_identity::DeviceId;
use lanternpost_wire::{Entry, Wakeup};

use super::{Checked, Run};
use crate::Who;

impl Run {
    /// The first person also mutes the group, where only mentions then get through.
    pub(super) fn subscribe_all(&mut self) {
        self.actors.keys().for_each(|who| self.world.subscribe(*who));
        let mute = Command::SetMuted { chats: self.groups.clone(), turn: u64::MAX };
        self.world.call(Who(0), mute).expect("the cluster takes it");
    }

    /// P6: no wake-up has carried a message to a device whose removal was confirmed before the send began.
    pub(super) fn check_not_woken(&mut self, removed: Who, device: DeviceId) -> Checked {
        for (_, wakeup) in self.world.take_wakeups(removed) {
            let (Wakeup::Messages { entry: Some(bytes), .. }
            | Wakeup::Mention { entry: Some(bytes), .. }) = wakeup
            else {
                continue;
            };
            let entry: Entry = minicbor::decode(&bytes).expect("a node encoded it");
            let send = self
                .sends
                .iter()
                .position(|it| it.id == Some(entry.id) && it.confirmed_out.contains(&device));
            if let Some(n) = send {
                return Err(format!("P6: a removed device was woken for m{n} (d{})", removed.0));
            }
            self.mark("a device was woken before its removal");
        }
        Ok(())
    }
}
