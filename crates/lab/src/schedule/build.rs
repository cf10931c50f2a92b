//! Building a schedule by hand, for runs that no workload file can describe.

use super::{Action, Chat, ChatKind, Device, Message, Schedule, Start, Step};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, User};

impl Schedule {
    /// Adds a user with a device for each of `starts`. The first signs up, so it cannot start `Later`.
    pub fn add_user(&mut self, starts: &[Start]) -> (User, Vec<DeviceNo>) {
        let (user, first) = (self.users, self.devices.len() as DeviceNo);
        self.users += 1;
        self.devices.extend(starts.iter().map(|&start| Device { user, delay_ms: 0, start }));
        (user, (first..self.devices.len() as DeviceNo).collect())
    }

    /// Adds a conversation, which the first of `users` opens.
    pub fn add_chat(&mut self, kind: ChatKind, users: Vec<User>) -> ChatNo {
        self.chats.push(Chat { kind, users });
        self.chats.len() as ChatNo - 1
    }

    /// Adds a message. A step or a backlog must then send it.
    pub fn add_message(&mut self, device: DeviceNo, chat: ChatNo, bytes: u32) -> MessageNo {
        let Chat { kind, users } = &self.chats[chat as usize];
        let hot = match kind {
            ChatKind::HotGroup => true,
            ChatKind::Group => false,
            ChatKind::Contacts | ChatKind::Strangers => {
                users.contains(&0) && self.devices[device as usize].user != 0
            }
        };
        self.messages.push(Message { device, chat, bytes, hot });
        self.messages.len() as MessageNo - 1
    }

    /// Adds a step. Steps must end up in time order.
    pub fn add_step(&mut self, at_us: Micros, action: Action) {
        self.steps.push(Step { at_us, action });
    }

    /// Adds a message, and the step that sends it.
    pub fn add_send(&mut self, at_us: Micros, device: DeviceNo, chat: ChatNo, bytes: u32) {
        let message = self.add_message(device, chat, bytes);
        self.add_step(at_us, Action::Send(message));
    }
}
