//! Opens the rows that earlier releases stored.

mod v1_unsent;

pub(crate) use v1_unsent::unsent;
