//! Opens the rows that earlier releases stored.

mod v1_passphrases;
mod v1_unsent;

pub(crate) use v1_passphrases::passphrase_forms;
pub(crate) use v1_unsent::unsent;
