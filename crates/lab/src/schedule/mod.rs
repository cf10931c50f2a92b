//! The schedule: who does what, when. It follows from the workload alone, and never waits for the product.

mod build;
mod churn;
pub mod draw;
mod population;
#[cfg(test)]
mod tests;
mod timeline;
mod turns;

use rand::SeedableRng;

use crate::record::{Arrival, Membership, Send, Span};
use crate::workload::{Churn, EventKind, Target, Tier, Workload};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, User};

/// Everything that a run will do.
#[derive(Debug, Default, PartialEq)]
pub struct Schedule {
    /// The number of users.
    pub users: u32,
    /// The circles that those users make up, in order, if any: each one's seed and first conversation.
    pub circles: Vec<(u64, ChatNo)>,
    /// Every device, including those that join later.
    pub devices: Vec<Device>,
    /// Every conversation.
    pub chats: Vec<Chat>,
    /// Every message, by its number.
    pub messages: Vec<Message>,
    /// What each sleeper misses during setup.
    pub backlogs: Vec<Backlog>,
    /// What is sent at the end of setup, which the devices that start offline miss.
    pub missed: std::ops::Range<MessageNo>,
    /// The phases' actions, in time order.
    pub steps: Vec<Step>,
    /// The faults to inject, in time order.
    pub faults: Vec<Fault>,
    /// How many zones the nodes are dealt into, or 0 for none.
    pub zones: usize,
    /// When each phase ends.
    pub phase_ends_us: Vec<Micros>,
    /// Arrivals that had no eligible subject.
    pub skipped: u64,
}

/// One device of the schedule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Device {
    /// Its owner.
    pub user: User,
    /// The one-way delay on its link.
    pub delay_ms: u32,
    /// Its state when the first phase begins.
    pub start: Start,
}

/// A device's state when the first phase begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Connected and current.
    Online,
    /// Not connected, and current but for the missed messages.
    Offline,
    /// Offline since before its backlog.
    Asleep,
    /// An operation will add it.
    Later,
}

/// One conversation of the schedule.
#[derive(Clone, Debug, PartialEq)]
pub struct Chat {
    /// What sort it is.
    pub kind: ChatKind,
    /// Its first members. The first of them opens it.
    pub users: Vec<User>,
}

/// A sort of conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChatKind {
    /// Two contacts; opened during setup.
    Contacts,
    /// A stranger and user 0; opened by its first message.
    Strangers,
    /// An ordinary group.
    Group,
    /// The hot group.
    HotGroup,
}

/// One message of the schedule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Message {
    /// Its sender.
    pub device: DeviceNo,
    /// Where it goes.
    pub chat: ChatNo,
    /// The length of its plaintext.
    pub bytes: u32,
    /// Whether it goes to the hot group or to user 0.
    pub hot: bool,
}

/// What one sleeper misses.
#[derive(Clone, Debug, PartialEq)]
pub struct Backlog {
    /// The sleeper.
    pub sleeper: DeviceNo,
    /// The device of the same user that rotates.
    pub rotator: DeviceNo,
    /// The messages, in order.
    pub messages: std::ops::Range<MessageNo>,
    /// The number of rotations spread among them.
    pub epochs: u32,
}

/// An action and when it falls due.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// When it falls due.
    pub at_us: Micros,
    /// What happens.
    pub action: Action,
}

/// What a step does.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A message falls due.
    Send(MessageNo),
    /// A device comes online.
    Connect(DeviceNo, Arrival),
    /// A device closes its connection.
    Disconnect(DeviceNo),
    /// A device loses its connection with no close.
    CutOff(DeviceNo),
    /// A user changes its devices or groups.
    Operate(User, Box<Operation>),
}

/// An identity or membership operation. Each `by` lists member devices to act and co-sign, in order of use.
#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    /// A device joins.
    Add(Add),
    /// A device is removed.
    Remove(Remove),
    /// This device starts a new epoch.
    Rotate(DeviceNo),
    /// An add and a removal, unaware of each other.
    Race(Add, Remove),
    /// Every device is lost, and one is restored.
    Recover {
        /// The restored device.
        new: DeviceNo,
        /// The devices that it replaces.
        lost: Vec<DeviceNo>,
    },
    /// The user leaves a group.
    Leave {
        /// The group.
        chat: ChatNo,
        /// The device that acts.
        by: DeviceNo,
    },
    /// The user, an admin, adds someone to a group.
    Invite {
        /// The group.
        chat: ChatNo,
        /// The device that acts.
        by: DeviceNo,
        /// Who joins.
        joiner: User,
    },
}

/// A device joining its account.
#[derive(Clone, Debug, PartialEq)]
pub struct Add {
    /// The device that joins.
    pub new: DeviceNo,
    /// The device that approves, then the one that co-signs if the policy asks for it.
    pub by: Vec<DeviceNo>,
}

/// A device being removed.
#[derive(Clone, Debug, PartialEq)]
pub struct Remove {
    /// The device that goes.
    pub target: DeviceNo,
    /// The device that removes it.
    pub by: DeviceNo,
    /// The message that the target sends afterwards, if its user has a conversation.
    pub forbidden: Option<MessageNo>,
    /// Signs too, if the account has had a lone removal lately. With no such device, the target does.
    pub seconder: Option<DeviceNo>,
}

impl Operation {
    /// The workload's name for it.
    pub fn kind(&self) -> Churn {
        match self {
            Self::Add(_) => Churn::Add,
            Self::Remove(_) => Churn::Remove,
            Self::Rotate(_) => Churn::Rotate,
            Self::Race(..) => Churn::Race,
            Self::Recover { .. } => Churn::Recover,
            Self::Leave { .. } | Self::Invite { .. } => Churn::Regroup,
        }
    }

    /// The device that it brings in, and those that it takes out.
    pub fn devices(&self) -> (Option<DeviceNo>, &[DeviceNo]) {
        match self {
            Self::Add(add) => (Some(add.new), &[]),
            Self::Remove(remove) => (None, std::slice::from_ref(&remove.target)),
            Self::Race(add, remove) => (Some(add.new), std::slice::from_ref(&remove.target)),
            Self::Recover { new, lost } => (Some(*new), lost),
            Self::Rotate(_) | Self::Leave { .. } | Self::Invite { .. } => (None, &[]),
        }
    }
}

/// A fault to inject into the nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    /// Which fault.
    pub kind: EventKind,
    /// When it begins.
    pub from_us: Micros,
    /// When it ends.
    pub until_us: Micros,
    /// Whether it hits nodes or fronts.
    pub on: Tier,
    /// How its nodes are picked.
    pub target: Target,
    /// How many nodes it hits.
    pub count: u32,
    /// How bad it is, for the kinds that have a size.
    pub size: FaultSize,
}

/// The keys of an event that say how slow it makes a node.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[expect(missing_docs, reason = "the fields are the file's keys")]
pub struct FaultSize {
    pub ms: u32,
    pub every_ms: u32,
    pub share: f64,
    pub mbit_s: Option<f64>,
}

impl Fault {
    /// A fault of one random node, with no size.
    pub fn new(kind: EventKind, from_us: Micros, until_us: Micros) -> Self {
        let (on, target, size) = Default::default();
        Self { kind, from_us, until_us, on, target, count: 1, size }
    }
}

impl Schedule {
    /// Draws the schedule of a workload.
    pub fn of(workload: &Workload) -> Self {
        let mut world =
            population::World::new(workload, draw::Rng::seed_from_u64(workload.seed as u64));
        world.play();
        Self { zones: workload.zones.into(), ..world.schedule }
    }

    /// When the last phase ends.
    pub fn end_us(&self) -> Micros {
        self.phase_ends_us.last().copied().unwrap_or(0)
    }

    /// A user's circle, as a place in `circles`, and its own place in that circle.
    pub fn circle_of(&self, user: User) -> Option<(u32, u32)> {
        let size = self.users.checked_div(self.circles.len() as u32)?;
        Some((user / size, user % size))
    }

    /// The number by which a user is dealt to a generator. A circle stays together.
    pub fn lot(&self, user: User) -> u32 {
        self.circle_of(user).map_or(user, |(circle, _)| circle)
    }

    /// The record of a message that has just fallen due.
    pub fn due(&self, message: MessageNo, due_us: Micros) -> Send {
        let Message { device, chat, hot, .. } = self.messages[message as usize];
        Send {
            message,
            device,
            chat,
            hot,
            due_us,
            handed_us: due_us,
            begun_us: due_us,
            refusals: 0,
            saved_us: None,
        }
    }

    /// The record of a conversation's first members.
    pub fn founders(&self, chat: ChatNo) -> impl Iterator<Item = Membership> {
        let joins = move |&user| Membership {
            chat,
            user,
            joins: true,
            due_us: -NEVER,
            is_retried: false,
            span: Span::SETUP,
        };
        self.chats[chat as usize].users.iter().map(joins)
    }

    /// The user who carries out an action.
    pub fn actor(&self, action: &Action) -> User {
        let device = match *action {
            Action::Operate(user, _) => return user,
            Action::Send(message) => self.messages[message as usize].device,
            Action::Connect(device, _) | Action::Disconnect(device) | Action::CutOff(device) => {
                device
            }
        };
        self.devices[device as usize].user
    }
}
