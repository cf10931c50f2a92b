//! The journal's rules, through its public interface.

mod cast;
mod encoding;
mod forge;
mod keys;
mod properties;
mod reference;
mod traps;
mod winner_rules;
