//! Opens the rows that earlier releases stored.

#[cfg(not(target_family = "wasm"))]
mod v1_passphrases;
mod v1_unsent;
mod v5_thefts;
mod v5_unprinted;
mod v6_undoings;

#[cfg(not(target_family = "wasm"))]
pub(crate) use v1_passphrases::passphrase_forms;
pub(crate) use v1_unsent::unsent;
pub(crate) use v5_thefts::{OLD_ROW as THEFTS_ROW, thefts};
pub(crate) use v5_unprinted::unprinted;
pub(crate) use v6_undoings::{OLD_ROW as UNDOINGS_ROW, undoings};
