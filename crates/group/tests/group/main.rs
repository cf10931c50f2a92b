//! The rules of groups, against a reference model, forgers and thieves.
#![allow(clippy::unwrap_used)]

mod cast;
mod encoding;
mod properties;
mod reference;
mod rules;
mod story;
mod undoing;
