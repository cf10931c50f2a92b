//! A group's members and admins, as a set of signed facts. The store and devices share these rules.
//!
//! A [`Fact`] names the facts that its author held. A [`Group`] is a set of facts, which grows by
//! union and reduces to one [`State`] in whatever order they came. `docs/groups.md` gives the rules,
//! G1 to G8.
//!
//! The rules know accounts and not devices. [`Group::signers`] and [`Group::doubtful`] say what a
//! device must check against the accounts' journals.

mod change;
mod error;
mod fact;
mod graph;
mod group;
mod log;
mod reduce;
mod state;
mod title;
mod trust;
mod undoing;

pub use change::Change;
pub use error::Invalid;
pub use fact::{Draft, Fact, Signer};
pub use group::Group;
pub use lanternpost_crypto::OperatorKey;
pub use lanternpost_wire::{Closing, GroupFactId as FactId};
pub use log::{Effect, Event, Kind};
pub use state::State;
pub use title::Title;
pub use undoing::Undoing;
