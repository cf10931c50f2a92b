//! An account is a grow-only set of signed [`Fact`]s. This crate reduces such a set to the
//! account's state, with the same code on devices and in the store, and opens the account's keys.
//!
//! | To | Use |
//! |---|---|
//! | Start an account | [`create_account`] |
//! | Follow any account | [`Journal::load`], [`Journal::insert`] and the journal's queries |
//! | Guard an account at the store | [`Journal::admit`], [`Journal::facts_since`] |
//! | Open one's own epochs | [`Keyring::learn`], [`Keyring::secret`] |
//! | Change one's own account | [`Keyring::propose`], [`Keyring::author`] |
//!
//! Nothing here has I/O, a clock or its own randomness. Facts and checkpoints go to a [`Kv`] that
//! the caller provides. Rule numbers such as J4 refer to `docs/accounts.md`.

mod author;
mod change;
mod error;
mod fact;
mod holder;
mod ids;
mod journal;
mod keyring;
mod kv;
mod limits;
mod proposal;
pub mod sabotage;
mod secrets;

pub use author::create_account;
pub use change::{Change, MAX_NAME_BYTES, Policy, is_valid_name};
pub use error::{Corrupt, Invalid, Refusal};
pub use fact::{FACT_VERSION, Fact, PolicyDate};
pub use holder::{DeviceId, Enrolment, HolderKeys};
pub use ids::{AccountId, EpochId, FactId};
pub use journal::{
    Admitted, Audience, Candidate, DeviceInfo, DeviceState, Holders, Inserted, Journal, MAX_HEADS,
    MAX_TIPS, Publication, Referee,
};
pub use keyring::{Keyring, epoch_kem};
pub use kv::{Kv, MemoryKv};
pub use limits::MAX_MEMBERS;
pub use limits::MAX_NOTE_BYTES;
pub use proposal::{Attestation, Proposal, ProposalId};
pub use secrets::{FactSecrets, FullFact, Link, MAX_LINKS, OwnSecrets};

/// The canonical encoding of `value`.
fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types always encode")
}

/// Whether `items` is in strictly ascending order of `key`, and so has no repeats.
fn ascending<T, K: Ord>(items: &[T], key: impl Fn(&T) -> K) -> bool {
    items.is_sorted_by(|a, b| key(a) < key(b))
}
